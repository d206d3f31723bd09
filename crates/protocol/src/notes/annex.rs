//! What a spend that sends money adds to its record.

use std::sync::Arc;

use super::Word;
use crate::DecodeError;

/// How much was sent and where to, under a pad that only the owner can remove.
pub const MEMO_BYTES: usize = 52;

const TRANSFER: u8 = 0xff;

/// How a spend sends money beyond its own lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sending {
    /// To a ticket that exists (N4).
    Transfer,
    /// To so many new lanes, in equal parts (N6).
    Split(u8),
}

impl Sending {
    /// The lanes of one split.
    pub const MOST_LANES: u8 = 64;
    /// The states of one split. Further lanes take them in turn.
    pub const MOST_STATES: usize = 8;

    /// N14: `None` unless `count` is a power of two, up to [`Self::MOST_LANES`].
    pub fn split(count: u8) -> Option<Self> {
        (count.is_power_of_two() && count <= Self::MOST_LANES).then_some(Self::Split(count))
    }

    /// How many notes it makes.
    pub fn notes(self) -> usize {
        match self {
            Self::Transfer => 1,
            Self::Split(count) => count.into(),
        }
    }

    /// How many states those notes share.
    pub fn states(self) -> usize {
        self.notes().min(Self::MOST_STATES)
    }

    /// The byte that stands for it in a spend, an annex and a refund ticket.
    pub fn to_byte(sending: Option<Self>) -> u8 {
        match sending {
            None => 0,
            Some(Self::Split(count)) => count,
            Some(Self::Transfer) => TRANSFER,
        }
    }

    pub(crate) fn from_byte(byte: u8) -> Result<Option<Self>, DecodeError> {
        match byte {
            0 => Ok(None),
            TRANSFER => Ok(Some(Self::Transfer)),
            count => Self::split(count).map(Some).ok_or(DecodeError::Range("count of lanes")),
        }
    }

    /// The length of its annex.
    pub(crate) fn annex_bytes(self) -> usize {
        1 + size_of::<Word>() * self.states() + MEMO_BYTES
    }
}

/// The [`Sending`], the states of what was sent, and the memo. It is empty for a spend that sends
/// nothing, and for every spend of the first scheme. Clones share its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Annex(Option<Arc<Vec<u8>>>);

impl Annex {
    /// That of a split into eight or more.
    pub const MAX_BYTES: usize = 1 + size_of::<Word>() * Sending::MOST_STATES + MEMO_BYTES;

    /// # Panics
    ///
    /// Unless there are as many `states` as `sending` calls for.
    pub fn new(sending: Sending, states: &[Word], memo: &[u8; MEMO_BYTES]) -> Self {
        let bytes = [&[Sending::to_byte(Some(sending))], states.as_flattened(), memo].concat();
        Self::from_bytes(&bytes).expect("the sending fixes the number of states")
    }

    /// No bytes are the empty annex.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let Some(first) = bytes.first() else { return Some(Self::default()) };
        let fits = Sending::from_byte(*first).ok()??.annex_bytes() == bytes.len();
        fits.then(|| Self(Some(Arc::new(bytes.into()))))
    }

    /// As the store keeps it.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// `None` for the empty one.
    pub fn sending(&self) -> Option<Sending> {
        Sending::from_byte(*self.as_bytes().first()?).expect("it was checked")
    }

    /// The commitments to what was sent.
    pub fn states(&self) -> &[Word] {
        let count = self.sending().map_or(0, Sending::states);
        self.as_bytes().get(1..).map_or(&[], |rest| &rest.as_chunks().0[..count])
    }

    /// `None` for the empty one.
    pub fn memo(&self) -> Option<&[u8; MEMO_BYTES]> {
        self.as_bytes().last_chunk()
    }
}
