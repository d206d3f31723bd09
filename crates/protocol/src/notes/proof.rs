//! A whole spend of notes, cut into its parts.

use std::ops::Range;
use std::sync::Arc;

use super::{Annex, Counts, Terms, Word, nullifier};
use crate::{Claim, DecodeError, Element, Height};

/// A re-randomized tree proof: `A`, `C`, `T` and `S` in G1, and `B` in G2, all uncompressed.
pub const SHOWING_BYTES: usize = 576;
/// Where `S` is in those. Version 4 leaves it out.
pub const COMMITMENT: Range<usize> = 288..384;

const WORD: usize = size_of::<Word>();

/// The bytes of a spend of notes. Its terms and length are checked, and none of its points is the
/// identity (N1). Whether its other words are points and scalars is the verifier's to check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NoteProof(Arc<Parts>);

#[derive(Debug, PartialEq, Eq)]
struct Parts {
    terms: Terms,
    claim: Claim,
    bytes: Vec<u8>,
    /// Where the points, the announcements, the showing and the responses begin.
    starts: [usize; 4],
}

impl NoteProof {
    /// Reads a whole spend.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (terms, start) = Terms::read(bytes)?;
        let Counts { points, announcements, responses } = terms.counts();
        let showing = start + WORD * (points + announcements);
        let (end, own) = match terms.height {
            Some(_) if terms.version.has_unread_points() => (showing + SHOWING_BYTES, 1),
            Some(_) => (showing + SHOWING_BYTES - COMMITMENT.len(), 1),
            None => (showing, 0),
        };
        let expected = end + WORD * (own + responses);
        if bytes.len() != expected {
            return Err(DecodeError::Length { expected, found: bytes.len() });
        }
        // The identity would pass for a note with any contents, and for any entry of a table.
        let (words, _) = bytes[start..showing].as_chunks();
        if words.contains(&[0; WORD]) {
            return Err(DecodeError::Range("point"));
        }
        let Terms { salt, epoch, floor, reserve, .. } = terms;
        let state = Element::from_bytes(words[0]).ok_or(DecodeError::Range("state"))?;
        let nullifier = nullifier(terms.source, &terms.name);
        let claim = Claim { nullifier, salt, state, reserve, epoch, floor };
        let starts = [start, start + WORD * points, showing, end];
        Ok(Self(Arc::new(Parts { terms, claim, bytes: bytes.into(), starts })))
    }

    /// What it says in the clear.
    pub fn terms(&self) -> &Terms {
        &self.0.terms
    }

    /// What the store is to keep of it, beside its [annex](Self::annex).
    pub fn claim(&self) -> Claim {
        self.0.claim
    }

    /// What it sends.
    pub fn annex(&self) -> Annex {
        let sent = &self.points()[1..self.terms().states()];
        let annex = |(sending, memo)| Annex::new(sending, sent, &memo);
        self.terms().sending.map(annex).unwrap_or_default()
    }

    /// All that follows the terms.
    pub fn body(&self) -> &[u8] {
        &self.0.bytes[self.0.starts[0]..]
    }

    /// The new state first.
    pub fn points(&self) -> &[Word] {
        self.part(0).as_chunks().0
    }

    /// One for each equation.
    pub fn announcements(&self) -> &[Word] {
        self.part(1).as_chunks().0
    }

    /// The tree proof, and the response for its blind.
    pub fn showing(&self) -> Option<(&[u8], &Word)> {
        self.terms()
            .height
            .map(|_| self.part(2))
            .zip(self.0.bytes[self.0.starts[3]..].first_chunk())
    }

    /// One for each secret.
    pub fn responses(&self) -> &[Word] {
        let (all, _) = self.0.bytes[self.0.starts[3]..].as_chunks();
        &all[usize::from(self.terms().height.is_some())..]
    }

    /// All that comes before the responses, which is what the challenge hashes.
    pub fn challenged(&self) -> &[u8] {
        &self.0.bytes[..self.0.starts[3]]
    }

    /// The spend's bytes, with the height and the fields of `claim` in place of its own.
    pub(crate) fn to_bytes(&self, height: Height, claim: &Claim) -> Vec<u8> {
        let Claim { salt, state, reserve, epoch, floor, .. } = *claim;
        let height = self.terms().height.map(|_| height);
        let terms = Terms { salt, epoch, floor, reserve, height, ..*self.terms() };
        [&terms.to_bytes()[..], state.as_bytes(), &self.body()[WORD..]].concat()
    }

    fn part(&self, which: usize) -> &[u8] {
        &self.0.bytes[self.0.starts[which]..self.0.starts[which + 1]]
    }
}
