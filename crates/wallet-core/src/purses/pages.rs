//! What pages are called, what they say, and how they are encrypted (F1).

use std::collections::BTreeMap;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Filing, Money, Page, PageName};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Scene;
use super::allowances::Allowances;
use super::annex::Annex;
use super::encoding::encode;
use super::limits::TIP_BYTES;
use super::note::{Address, Note, Tip};

const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
/// The most text that a page holds.
pub(super) const TEXT_BYTES: usize = Page::MAX_BYTES - NONCE_BYTES - TAG_BYTES;

/// In place of the page that listed a rest, for the money of a payout that has come back.
pub(super) const RETURNED: u64 = u64::MAX;

/// A purse is named by the first ticket of its first lane, the head.
pub type PurseId = TicketId;

/// Which page of an account is meant. Stored pages are found by this form, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PageId {
    /// Page 0 has the lineage 0, and its text gives that of the pages after it.
    Common {
        lineage: u64,
        number: u64,
    },
    Signpost {
        period: u32,
    },
    Purse {
        purse: PurseId,
        period: u32,
        count: u64,
    },
    /// Some deposits of a common page that was filed in this epoch, by a hash of their text.
    Overflow {
        epoch: Epoch,
        hash: [u8; 16],
    },
}

impl PageId {
    pub(super) const FIRST: Self = Self::Common { lineage: 0, number: 0 };

    /// The page so many further on in its series.
    pub(super) fn plus(self, pages: u64) -> Self {
        match self {
            Self::Common { lineage, number } => Self::Common { lineage, number: number + pages },
            Self::Purse { purse, period, count } => {
                Self::Purse { purse, period, count: count + pages }
            }
            Self::Signpost { .. } => unreachable!("a signpost names the page that it stands for"),
            Self::Overflow { .. } => unreachable!("an overflow page is in no series"),
        }
    }

    /// Whether it is a common page, or a part of one.
    pub(super) fn is_common(self) -> bool {
        matches!(self, Self::Common { .. } | Self::Overflow { .. })
    }
}

/// A page that is to be filed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paper {
    pub id: PageId,
    pub floor: Epoch,
    pub text: Vec<u8>,
}

/// What a page says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a search holds one or two")]
pub(super) enum Text {
    Common(Sheet),
    Purse(Vec<Tip>),
}

/// All of an account's money can be found by following the spends of these tips, and of these purses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sheet {
    /// Drawn for page 0. After a lifetime with no page the numbers begin again, under new names.
    pub lineage: u64,
    pub number: u64,
    /// That of the page with this number, also in a signpost.
    pub epoch: Epoch,
    pub tips: Vec<Tip>,
    pub listing: Listing,
    #[serde(skip)]
    pub annex: Box<Annex>,
    /// The pages with more of its deposits that have yet to be read.
    #[serde(skip)]
    pub overflow: Vec<PageId>,
}

/// What the common purse knows besides its lanes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Listing {
    pub purses: BTreeMap<PurseId, Listed>,
    /// The deposits whose money has been taken in, with their amounts. A ticket that is not its lane's first stands
    /// for a note from another account.
    pub leaves: BTreeMap<TicketId, Money>,
    /// Expired deposits that were opened before this epoch may have been left out, for room.
    pub whole_from: Epoch,
    pub gates: BTreeMap<TicketId, Gate>,
    pub payouts: BTreeMap<PurseId, Payout>,
    pub references: BTreeMap<[u8; 16], Reference>,
    /// The payouts that are closed and have not come back, in nano-dollars.
    pub withdrawn: u64,
    /// The part of those whose fate was never learnt.
    pub in_doubt: u64,
    /// What has been dropped from the common purse or left in closed ones, since it was too small to move.
    pub dust: u64,
    pub allowances: Box<Allowances>,
    /// Pages and records have these after the rest, in versions of their own.
    #[serde(skip)]
    pub rooms: Rooms,
}

impl Listing {
    /// The most that it takes of a packed page, but for the purses that have been drawn.
    pub fn bytes(&self) -> usize {
        let rests = self.purses.values().map(Listed::lanes).sum::<usize>();
        (rests + 2 * self.payouts.len()) * TIP_BYTES
            + self.allowances.bytes()
            + self.own_leaves_bytes()
            + self.rooms_bytes()
            + 24 * self.gates.values().filter(|it| **it != Gate::Used).count()
            + self.gates.len() / 8
            + 44 * self.references.len()
    }

    /// Whether it lists a purse that no closing has left a rest of.
    pub fn is_drawn(&self, purse: PurseId) -> bool {
        self.purses.get(&purse).is_some_and(|it| it.basis().is_none())
    }

    pub fn leaves_bytes(&self) -> usize {
        self.leaves.iter().map(|(ticket, amount)| leaf_bytes(*ticket, *amount)).sum()
    }
}

/// What a deposit takes of a page, where a byte has seven bits of a number.
pub(super) fn leaf_bytes(ticket: TicketId, amount: Money) -> usize {
    let numbers = [ticket.opened().into(), ticket.lane(), ticket.index().into(), amount.nanos()];
    numbers.into_iter().map(|it: u64| 1 + it.max(1).ilog2() as usize / 7).sum()
}

/// A purse, as the common purse knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Listed {
    /// The epoch of its draw.
    pub born: Epoch,
    /// It holds no more than this.
    pub most: u64,
    /// Its newest page lists no note that is older.
    pub fresh: Epoch,
    pub start: Start,
}

/// Where the following of a purse begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Start {
    /// At its newest page, or else at the lanes that this spend opened.
    Draw(Address),
    /// At the lanes that a closing could not move, as the common page of this number first listed them.
    Rest(u64, Vec<Tip>),
}

impl Listed {
    /// The page that listed its rest. A closing is good only for the listing that it began from.
    pub fn basis(&self) -> Option<u64> {
        if let Start::Rest(page, _) = self.start { Some(page) } else { None }
    }

    pub fn is_a_returned_payout(&self) -> bool {
        self.basis() == Some(RETURNED)
    }

    /// Whether its `most` holds for another slot's listing of the purse too. Each slot counts what expires by itself.
    pub fn bounds(&self, other: &Self, scene: &Scene) -> bool {
        self.basis() == other.basis() && scene.is_alive(self.fresh)
    }

    /// The lanes that it takes room for in a page.
    pub fn lanes(&self) -> usize {
        if let Start::Rest(_, tips) = &self.start { tips.len() } else { 0 }
    }
}

/// A payout whose ticket has no refund ticket yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Payout {
    pub note: Note,
    /// `None` unless it is known to have been made.
    pub paid: Option<Paid>,
    /// The epoch in which a gateway last answered about it.
    pub asked_in: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Paid {
    pub epoch: Epoch,
    pub counterfoil: Option<Counterfoil>,
}

/// A payee's reference, which a page has bound to one payout.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Reference {
    pub payout: PurseId,
    pub amount: Money,
    /// When the payout was found to be redeemed, or beyond asking about.
    pub closed_in: Option<Epoch>,
}

/// The tickets whose spends are to leave room. Each is a room, with its note, or a gate.
///
/// A page lists a gate here before anything is sent to it. Earlier releases stop at that page, and so never take the
/// transfer for a merge's, or use the gate up.
pub(super) type Rooms = BTreeMap<TicketId, Option<Note>>;

/// A gate is used up by whatever passes, so one lane at a time may send to it (F9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Gate {
    GivenTo(TicketId),
    Used,
}

/// That of the page which holds so many bytes of text.
pub(super) fn length_for(text: usize) -> usize {
    Page::length_for(text + NONCE_BYTES + TAG_BYTES).unwrap_or(Page::MAX_BYTES)
}

/// Names and encrypts an account's pages.
#[derive(Clone)]
pub struct PageKeys(Zeroizing<[u8; 32]>);

impl PageKeys {
    pub fn new(account_key: &[u8; 32]) -> Self {
        Self(Zeroizing::new(*account_key))
    }

    fn derive(&self, context: &str, id: &PageId) -> Zeroizing<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        Zeroizing::new(*hasher.update(&*self.0).update(&encode(id)).finalize().as_bytes())
    }

    /// Each page has a key of its own, so that none can be served in another's place.
    fn cipher(&self, id: &PageId) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new((&*self.derive("quietmeter page key 1", id)).into())
    }

    pub fn name(&self, id: &PageId) -> PageName {
        PageName(*self.derive("quietmeter page name 1", id))
    }

    pub fn filing(&self, Paper { id, floor, text }: &Paper) -> Filing {
        assert!(text.len() <= TEXT_BYTES, "the rules file no page that is too long");
        let mut padded = Zeroizing::new(text.clone());
        padded.resize(length_for(text.len()) - NONCE_BYTES - TAG_BYTES, 0);
        // Hashing the text keeps a restored snapshot, whose randomness repeats, from using one nonce twice.
        let mut hasher = blake3::Hasher::new_keyed(&self.derive("quietmeter page nonce 1", id));
        let nonce = *hasher.update(text).finalize().as_bytes().first_chunk().expect("it is longer");
        let nonce: [u8; NONCE_BYTES] = nonce;
        let sealed = self.cipher(id).encrypt(&nonce.into(), &**padded).expect("it is short");
        let page = Page::new([&nonce[..], &sealed].concat()).expect("it was padded");
        Filing { name: self.name(id), floor: *floor, page }
    }

    /// The text, with its padding. `None` if this account did not write that page.
    pub fn open(&self, id: &PageId, page: &Page) -> Option<Vec<u8>> {
        let (nonce, sealed) = page.as_bytes().split_first_chunk::<NONCE_BYTES>()?;
        self.cipher(id).decrypt(nonce.into(), sealed).ok()
    }
}
