//! Values that servers must not keep, and a search for them in the forms that a program would write.

use std::collections::BTreeSet;

use aho_corasick::AhoCorasick;
use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use sha2::{Digest, Sha256};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Address,
    Header,
    Prompt,
    Path,
    Query,
    Digest,
    Nullifier,
    Proof,
    Commitment,
    Root,
    Gateway,
    Ticket,
    /// A sealed request, which a relay and a gateway could both recognize.
    Seal,
    SealingKey,
}

#[derive(Default)]
pub struct Marks(Vec<(Kind, Vec<u8>)>);

pub struct Scanner {
    patterns: AhoCorasick,
    kinds: Vec<Kind>,
}

impl Marks {
    pub fn add(&mut self, kind: Kind, value: impl AsRef<[u8]>) {
        self.0.push((kind, value.as_ref().into()));
    }

    /// A new word that occurs nowhere else.
    pub fn word(&mut self, kind: Kind) -> String {
        let word: String = (0..16).map(|_| rand::random_range('a'..='z')).collect();
        self.add(kind, &word);
        word
    }

    /// The first mark of each kind.
    pub fn examples(&self) -> Vec<(Kind, Vec<u8>)> {
        let mut seen = BTreeSet::new();
        self.0.iter().filter(|(kind, _)| seen.insert(*kind)).cloned().collect()
    }

    pub fn search(&self) -> Scanner {
        let forms = |(kind, value): &(Kind, Vec<u8>)| {
            let kind = *kind;
            forms(value).into_iter().map(move |form| (kind, form))
        };
        let (kinds, forms): (Vec<_>, Vec<_>) = self.0.iter().flat_map(forms).unzip();
        Scanner { patterns: AhoCorasick::new(forms).expect("the patterns are few"), kinds }
    }
}

impl Scanner {
    pub fn kinds_in(&self, bytes: &[u8]) -> BTreeSet<Kind> {
        self.patterns.find_overlapping_iter(bytes).map(|it| self.kinds[it.pattern()]).collect()
    }

    pub fn patterns(&self) -> usize {
        self.kinds.len()
    }
}

/// Only the ends of a long value are looked for, so that a shortened copy is found too.
fn forms(value: &[u8]) -> BTreeSet<Vec<u8>> {
    let reversed: Vec<_> = value.iter().rev().copied().collect();
    let hashes = [Sha256::digest(value).to_vec(), blake3::hash(value).as_bytes().to_vec()];
    let mut forms = BTreeSet::new();
    for whole in [value, &reversed, &hashes[0], &hashes[1]] {
        // A short value, such as an address or a name, is telling only when it is whole.
        let kept = if whole.len() < 16 { whole.len() } else { 8 };
        for bytes in [&whole[..kept], &whole[whole.len() - kept..]] {
            forms.extend(encodings(bytes));
        }
    }
    forms
}

fn encodings(bytes: &[u8]) -> Vec<Vec<u8>> {
    let each = |write: fn(&u8) -> String, between| {
        bytes.iter().map(write).collect::<Vec<_>>().join(between)
    };
    let mut texts = vec![
        hex::encode(bytes),
        hex::encode_upper(bytes),
        each(|byte| format!("%{byte:02X}"), ""),
        each(|byte| format!("{byte:02x}"), ":"),
        each(u8::to_string, ", "),
        each(u8::to_string, ","),
        bytes.escape_ascii().to_string(),
        bytes.to_ascii_uppercase().escape_ascii().to_string(),
        bytes.iter().fold(0u128, |sum, &byte| sum << 8 | u128::from(byte)).to_string(),
    ];
    // Inside longer base64, a value may start at any of three offsets and share its end letters.
    for engine in [STANDARD_NO_PAD, URL_SAFE_NO_PAD] {
        for offset in 0..3 {
            let text = engine.encode([&[0; 2][..offset], bytes].concat());
            texts.push(text[(8 * offset).div_ceil(6)..8 * (offset + bytes.len()) / 6].into());
        }
    }
    let utf16 = bytes.iter().flat_map(|&byte| [byte, 0]).collect();
    // Shorter text would match by chance.
    let texts = texts.into_iter().filter(|text| text.len() >= 8).map(String::into_bytes);
    texts.chain([bytes.to_vec(), utf16]).collect()
}
