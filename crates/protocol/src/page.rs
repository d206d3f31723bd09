//! Pages: bytes that a wallet pays the store to keep for a lifetime, each filed once under a name.
//!
//! Servers read nothing in a page, and sign none. The wallet pads and encrypts it.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::api::PAGES_PATH;
use crate::wire::Reader;
use crate::{DecodeError, Deployment, Epoch, Money};

const VERSION: u8 = 1;

/// The key under which gateways file pages, from the seed of generation 0. No switch changes it, or
/// a name would be free again in each generation.
pub fn page_key(first_seed: &[u8; 32]) -> [u8; 32] {
    Sha256::new_with_prefix(b"quietmeter page key").chain_update(first_seed).finalize().into()
}

/// What a page is filed under. Whoever knows a name can read its page, or take it if it is free, so
/// a wallet derives it from a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageName(pub [u8; 32]);

impl PageName {
    /// The target of a `GET` for the page that was filed in epoch `from` or later.
    pub fn path(&self, from: Epoch) -> String {
        format!("{PAGES_PATH}/{}?from={from}", hex::encode(self.0))
    }

    /// The name and epoch of which this is the [`path`](Self::path).
    pub fn at(target: &str) -> Option<(Self, Epoch)> {
        let (name, from) =
            target.strip_prefix(PAGES_PATH)?.strip_prefix('/')?.split_once("?from=")?;
        let (name, from) = (Self(hex::FromHex::from_hex(name).ok()?), from.parse().ok()?);
        (name.path(from) == target).then_some((name, from))
    }
}

/// Bytes of one of eight lengths, which double from 512 to 65,536. Any length would mark its owner.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Page(Arc<[u8]>);

impl Page {
    pub const MIN_BYTES: usize = 512;
    pub const MAX_BYTES: usize = 64 << 10;
    /// No page costs more, unless one base fee does. Wallets file pages without asking, or credit would expire.
    pub const MOST_NANOS: u64 = 10_000_000;
    /// What a spend's record takes on disk, for its base fee.
    const BYTES_PER_FEE: usize = 62;

    pub fn new(bytes: impl Into<Arc<[u8]>>) -> Result<Self, DecodeError> {
        let bytes = bytes.into();
        let is_whole = Self::length_for(bytes.len()) == Some(bytes.len());
        is_whole.then_some(Self(bytes)).ok_or(DecodeError::Range("page's length"))
    }

    /// The length of the smallest page that holds so many bytes.
    pub fn length_for(bytes: usize) -> Option<usize> {
        (bytes <= Self::MAX_BYTES).then(|| bytes.max(Self::MIN_BYTES).next_power_of_two())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// What filing it costs, the spend's own base fee included.
    pub fn price(&self, base_fee: Money) -> Money {
        Self::price_for(self.0.len(), base_fee)
    }

    /// The same for any page of this length.
    pub fn price_for(length: usize, base_fee: Money) -> Money {
        let fees = base_fee.nanos().saturating_mul(Self::fees_for(length));
        Money::from_nanos(fees.min(Self::MOST_NANOS)).expect("it is small").max(base_fee)
    }

    /// The most base fees that a page of this length costs.
    fn fees_for(length: usize) -> u64 {
        1 + length.div_ceil(Self::BYTES_PER_FEE) as u64
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Page({} bytes)", self.0.len())
    }
}

/// The fixed part of a record that ends in a page, and that page.
fn open(bytes: &[u8], fixed: usize) -> Result<(Reader<'_>, Page), DecodeError> {
    let (head, page) = bytes.split_at(fixed.min(bytes.len()));
    Ok((Reader::open(head, VERSION, fixed)?, Page::new(page)?))
}

/// The body of a `POST` to [`PAGES_PATH`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filing {
    pub name: PageName,
    /// The name is taken if it has a page from this epoch on. With 0 that is any page that still lasts.
    pub floor: Epoch,
    pub page: Page,
}

impl Filing {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&[VERSION], &self.name.0[..], &self.floor.to_le_bytes(), self.page.as_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (mut reader, page) = open(bytes, 1 + 32 + 4)?;
        Ok(Self { name: PageName(reader.bytes()), floor: reader.u32(), page })
    }
}

impl Deployment {
    /// Where the store begins to search for a page in `epoch`: the highest floor on offer that reaches
    /// `wanted`, or else the lowest. A floor is stored, and any other would date the page before.
    pub fn page_floor(&self, epoch: Epoch, wanted: Epoch) -> Epoch {
        let reaching = self.floors(epoch).find(|floor| *floor <= wanted);
        reaching.unwrap_or(epoch.saturating_sub(self.lifetime()))
    }
}

/// The reply to a [`Filing`], as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilingReply {
    pub outcome: FilingOutcome,
}

/// Each costs the page's price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FilingOutcome {
    /// The name's page has these very bytes.
    Filed,
    /// It has others.
    Taken,
    /// The store did not say. The page may be filed now, later or never.
    Unknown,
}

/// The reply to a `GET` of a [`PageName::path`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FiledPage {
    /// That of the spend which paid for it. It lasts until a lifetime later.
    pub epoch: Epoch,
    pub page: Page,
}

impl FiledPage {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&[VERSION], &self.epoch.to_le_bytes()[..], self.page.as_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (mut reader, page) = open(bytes, 1 + 4)?;
        Ok(Self { epoch: reader.u32(), page })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_eight_lengths_are_pages_and_each_costs_a_fee_for_62_bytes() {
        let pages = (0..=2 * Page::MAX_BYTES).step_by(128).flat_map(|n| Page::new(vec![0; n]));
        let fee = Money::from_nanos(1).unwrap();
        let prices: Vec<_> = pages.map(|page| page.price(fee).nanos()).collect();
        assert_eq!(prices, [10, 18, 35, 68, 134, 266, 530, 1059]);
        assert_eq!(Page::new(vec![0; 512]).unwrap().price(Money::MAX), Money::MAX);
    }

    #[test]
    fn no_page_costs_over_a_cent_while_the_base_fee_does_not() {
        let (page, fee) = (Page::new(vec![0; Page::MAX_BYTES]).unwrap(), "0.0099".parse().unwrap());
        assert_eq!(page.price(fee), "0.01".parse().unwrap());
    }

    #[test]
    fn each_format_has_one_spelling() {
        let (name, page) = (PageName([0xab; 32]), Page::new(vec![7; 1024]).unwrap());
        let filing = Filing { name, floor: 9, page: page.clone() };
        let bytes = filing.to_bytes();
        assert_eq!(Filing::from_bytes(&bytes), Ok(filing));
        let whole = |length: &usize| Filing::from_bytes(&bytes[..*length]).is_ok();
        assert_eq!(Vec::from_iter((0..bytes.len()).filter(whole)), [37 + 512]);
        let filed = FiledPage { epoch: 9, page };
        assert_eq!(FiledPage::from_bytes(&filed.to_bytes()), Ok(filed));

        let path = name.path(9);
        assert_eq!(PageName::at(&path), Some((name, 9)));
        for (from, to) in [("=9", "=09"), ("=9", "=+9"), ("ab?", "AB?"), ("ab?", "?"), ("9", "9&")]
        {
            assert_eq!(PageName::at(&path.replace(from, to)), None, "{to}");
        }
    }
}
