//! The bytes of a record that the store keeps and never reads.

use std::fmt;
use std::sync::Arc;

use quietmeter_protocol::{Annex, Element, Page};

use crate::limits::MAX_SPEND_STATE_BYTES;

/// What a record is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A spend whose winner runs a call. A recovery settles any spend as this.
    Call,
    /// A spend whose winner runs no backend. Its reserve buys nothing, and is owed to the spender (W1).
    Payout,
    /// No spend at all. Its state is a wallet's page, it has no money, and nothing signs it (S22).
    Page,
}

impl Kind {
    /// In the order of their discriminants, which are stored.
    pub const ALL: [Self; 3] = [Self::Call, Self::Payout, Self::Page];

    /// Whether a record of this kind may have a state of so many bytes.
    pub fn holds(self, bytes: usize) -> bool {
        let most = if self == Self::Page { Page::MAX_BYTES } else { MAX_SPEND_STATE_BYTES };
        (State::HEAD_BYTES..=most).contains(&bytes)
    }
}

/// A *head* of 32 bytes, which is all that a paid call has, and an *annex* of any that follow.
/// Clones share the annex, and a state without one allocates nothing.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    head: [u8; Self::HEAD_BYTES],
    /// Never empty. A slice would make the pointer, and so every record in memory, 8 bytes longer.
    annex: Option<Arc<Vec<u8>>>,
}

impl State {
    pub const HEAD_BYTES: usize = 32;
    /// A head is *short* if its last eight bytes, as a number, are below this. Every element is. A disk
    /// keeps one in 255 bits, and can use this very number to say that a state is kept elsewhere.
    pub const SHORT_BELOW: u64 = u64::MAX >> 1;

    #[inline]
    pub fn new(head: [u8; Self::HEAD_BYTES], annex: &[u8]) -> Self {
        Self { head, annex: (!annex.is_empty()).then(|| Arc::new(annex.into())) }
    }

    /// `None` if they are too few for a head.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.split_first_chunk().map(|(head, annex)| Self::new(*head, annex))
    }

    pub fn head(&self) -> &[u8; Self::HEAD_BYTES] {
        &self.head
    }

    pub fn annex(&self) -> &[u8] {
        self.annex.as_deref().map_or(&[], Vec::as_slice)
    }

    /// How many it has in all.
    pub fn bytes(&self) -> usize {
        Self::HEAD_BYTES + self.annex().len()
    }

    /// Whether it is a short head and no more.
    #[inline]
    pub fn is_short(&self) -> bool {
        self.annex.is_none() && u64::from_le_bytes(self.head.as_chunks().0[3]) < Self::SHORT_BELOW
    }

    pub(crate) fn to_spent(&self) -> Option<(Element, Annex)> {
        Element::from_bytes(self.head).zip(Annex::from_bytes(self.annex()))
    }

    pub(crate) fn to_page(&self) -> Option<Page> {
        Page::new([&self.head, self.annex()].concat()).ok()
    }
}

impl From<Element> for State {
    fn from(element: Element) -> Self {
        Self { head: *element.as_bytes(), annex: None }
    }
}

impl From<&Page> for State {
    fn from(page: &Page) -> Self {
        Self::from_bytes(page.as_bytes()).expect("a page is longer than a head")
    }
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.head.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
        self.annex.iter().try_for_each(|annex| write!(f, " and {} bytes", annex.len()))
    }
}
