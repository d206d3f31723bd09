//! Puts the deposits since a backup back in their order, from gateways' tiles and billing's records.
//!
//! Billing cannot always know the order: two requests are funded interleaved, and an answer may never
//! come. Tiles know it, but not the payments. Nothing here is trusted until it leads to a signed root.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use quietmeter_credit::tree::{Leaf, TILE_WIDTH, TileId};
use quietmeter_ledger_client::Deposit;
use quietmeter_ledger_core::deposit::{Deposits, Order, Payment};
use quietmeter_ledger_core::state::Leaves;
use quietmeter_protocol::{DeploymentId, DepositCode, Head};

use crate::disk::{Disk, Reading};

const TILES_AT_ONCE: usize = 16;

/// One deposit as billing remembers it. It prints as its code.
pub struct Record {
    code: DepositCode,
    pub leaf: Leaf,
    pub payment: Option<Payment>,
    /// `None` if billing was refused, got no answer, or kept none.
    pub index: Option<u64>,
}

impl Record {
    pub fn deposit(&self) -> Deposit {
        Deposit { code: self.code, amount: self.leaf.amount }
    }

    /// The same for each record of one code and amount.
    pub fn key(&self) -> Key {
        self.leaf.to_bytes()
    }

    pub fn cannot_have_been_made(&self) -> String {
        format!("{self} cannot have been made: leave it out")
    }
}

type Key = [u8; Leaf::BYTES];

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "billing's deposit of {} to {}", self.leaf.amount, self.code)
    }
}

/// Those with an index come first, in its order. Each file may hold several lists, end to end.
pub fn parse(files: &[Vec<u8>], deployment: &DeploymentId) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for file in files {
        let text = str::from_utf8(file).context("billing's records are not text in UTF-8")?;
        let text = text.trim_start_matches('\u{feff}');
        for list in serde_json::Deserializer::from_str(text).into_iter::<Deposits>() {
            for item in list.context("billing's records are malformed")?.deposits {
                let bad = || format!("billing's records have a bad code, {:?}", item.code);
                let code: DepositCode = item.code.parse().with_context(bad)?;
                let Order { deposit, payment } = item.order(code);
                let leaf = Leaf { commitment: code.commitment, amount: deposit.amount };
                let record = Record { code, leaf, payment, index: item.index };
                ensure!(code.is_for(deployment), "{record} is for another deployment");
                records.push(record);
            }
        }
    }
    records.sort_by_key(|record| record.index.unwrap_or(u64::MAX));
    Ok(records)
}

/// The deposits that lie between a file and the newest head, as far as they are known.
pub struct Later {
    pub from: u64,
    /// From index `from` on, up to the first that is not known.
    pub ordered: Vec<(Leaf, Option<Payment>)>,
    /// How many came from tiles alone.
    pub unrecorded: u64,
    /// How many places nothing was found for.
    missing: u64,
    /// Whether some were placed only by their order in billing's lists.
    is_guess: bool,
}

impl Later {
    /// For a file of `from` deposits. A place is filled from a tile, or else by the record with its
    /// index, or else by the next record that has no place.
    pub async fn gather<F: Future<Output = Option<Bytes>>>(
        disk: &Disk,
        from: u64,
        heads: &[Head],
        records: &[Record],
        tile: &impl Fn(TileId) -> F,
    ) -> Result<Self> {
        let sizes: BTreeSet<u64> = heads.iter().map(|head| head.size).collect();
        let places = from..sizes.last().copied().unwrap_or_default();
        let mut placed = from_tiles(places.clone(), &sizes, tile).await;
        let key = |leaf: &Leaf| *leaf.commitment.0.as_bytes();
        let mut known: HashSet<_> = placed.values().map(key).collect();
        let leaves: Vec<Leaf> = records.iter().map(|record| record.leaf).collect();
        let in_file = move |disk: &Reading| {
            let tree = disk.tree()?;
            let find = |leaf: &Leaf| Ok(tree.find(&leaf.commitment, from)?.is_some());
            leaves.iter().map(find).collect::<std::io::Result<Vec<bool>>>()
        };
        let mut unplaced = Vec::new();
        for (record, in_file) in records.iter().zip(disk.read(in_file).await?) {
            if in_file || !known.insert(key(&record.leaf)) {
                continue;
            }
            match record.index {
                Some(index) => drop(placed.entry(index).or_insert(record.leaf)),
                None => unplaced.push(record.leaf),
            }
        }

        // Where two records name one code, that with an index is the one that was funded.
        let payments: HashMap<_, _> =
            records.iter().rev().map(|record| (record.key(), record.payment)).collect();
        let gaps = places.clone().filter(|index| !placed.contains_key(index)).count();
        let (missing, is_guess) =
            (gaps.saturating_sub(unplaced.len()), gaps.min(unplaced.len()) > 0);
        let mut unplaced = unplaced.into_iter();
        let ordered = places.map_while(|index| placed.remove(&index).or_else(|| unplaced.next()));
        let ordered: Vec<Leaf> = ordered.collect();
        Ok(Self {
            from,
            unrecorded: ordered.iter().filter(|it| !payments.contains_key(&it.to_bytes())).count()
                as u64,
            ordered: ordered
                .iter()
                .map(|it| (*it, payments.get(&it.to_bytes()).copied().flatten()))
                .collect(),
            missing: missing as u64,
            is_guess,
        })
    }

    /// What to tell an operator when the deposits are right up to `suspects`, and not through them.
    pub fn fault(&self, suspects: Range<u64>, is_short: bool) -> String {
        let gap = self.from + self.ordered.len() as u64;
        let suspects = if is_short && !self.is_guess { gap..gap + 1 } else { suspects };
        let place = match suspects.end - suspects.start {
            1 => format!("at index {}", suspects.start),
            _ => format!("between indexes {} and {}", suspects.start, suspects.end - 1),
        };
        let tiles = "name a gateway that has kept running, with --gateway, so that its tiles give";
        match self.missing {
            0 if self.is_guess => format!(
                "the deposits do not lead to the signed root: one {place} is out of order, was \
                 refused or has the wrong amount; give each its `index`, or {tiles} their order"
            ),
            0 => format!(
                "the deposits do not lead to the signed root: one {place} has the wrong code, \
                 amount or index"
            ),
            1 => format!("one deposit is missing, {place}: have billing supply it, or {tiles} it"),
            missing => format!(
                "{missing} deposits are missing, the first {place}: have billing supply them, or \
                 {tiles} them"
            ),
        }
    }
}

/// The deposits in `places` of which a gateway has the tile, in a tree of one of these `sizes`.
async fn from_tiles<F: Future<Output = Option<Bytes>>>(
    places: Range<u64>,
    sizes: &BTreeSet<u64>,
    tile: &impl Fn(TileId) -> F,
) -> BTreeMap<u64, Leaf> {
    let fetch = async |number: u64| {
        let first = number * TILE_WIDTH;
        let widths = sizes.range(first.max(places.start) + 1..);
        let widths: BTreeSet<u64> = widths.map(|size| TILE_WIDTH.min(size - first)).collect();
        // The ledger may have been lost before any gateway had the newest heads' tiles.
        for width in widths.into_iter().rev() {
            let name = match width {
                TILE_WIDTH => format!("0/{number}"),
                _ => format!("0/{number}.{width}"),
            };
            let id = name.parse().expect("a signed head's tree has this tile");
            if let Some(bytes) = tile(id).await {
                return (first, bytes);
            }
        }
        (first, Bytes::new())
    };
    let numbers = places.start / TILE_WIDTH..places.end.div_ceil(TILE_WIDTH);
    let numbers = numbers.filter(|_| !places.is_empty());
    let mut tiles = stream::iter(numbers).map(fetch).buffered(TILES_AT_ONCE);
    let mut leaves = BTreeMap::new();
    while let Some((first, bytes)) = tiles.next().await {
        let entries = (first..).zip(bytes.as_chunks().0).filter(|(at, _)| places.contains(at));
        leaves.extend(entries.filter_map(|(at, bytes)| Some((at, Leaf::from_bytes(bytes)?))));
    }
    leaves
}
