//! A checked copy of the tree's tiles, for whoever serves them to wallets.
//!
//! It is filled from the top down. The tiles at the right edge are checked together against a signed
//! root, and each full tile against its entry in the tile above. So the newest tiles can be served
//! first, and nothing is ever served that a signed root does not vouch for.

use std::collections::BTreeMap;

use blstrs::Scalar;
use bytes::Bytes;
use quietmeter_protocol::{Head, Root};

use super::{ARITY, Frontier, TILE_LEVELS, TILE_WIDTH, TileId, Tiles, TreeError, parent};

/// It has no socket or clock: ask it for an [`Errand`], fetch that errand's tiles, have the errand
/// check them, and give the result to [`Mirror::keep`].
#[derive(Clone, Debug)]
pub struct Mirror {
    /// The widest copy of each tile, by level and index. Every narrower name is a prefix of it.
    levels: [BTreeMap<u64, Bytes>; TILE_LEVELS],
    /// The size and root of the tree whose edge was checked last.
    tree: Option<(u64, Root)>,
    /// How many of the newest full tiles of deposits are kept. The levels above are always kept.
    room: u64,
    /// Counts the times that it has started again, which voids the errands that were out.
    history: u64,
}

/// Tiles to fetch, and what they must hash to.
#[derive(Debug)]
pub struct Errand {
    ids: Vec<TileId>,
    goal: Goal,
    history: u64,
}

#[derive(Debug)]
enum Goal {
    /// With those of the edge's tiles that have not changed.
    Edge { size: u64, root: Root, held: Tiles },
    /// The entry above each tile.
    Entries(Vec<Bytes>),
}

/// Tiles that a signed root vouches for. Only [`Errand::check`] makes one.
#[derive(Debug)]
pub struct Checked {
    tiles: Tiles,
    tree: Option<(u64, Root)>,
    history: u64,
}

impl Mirror {
    /// Keeps the newest `deposits`, at 40 bytes each, and an eighth of a byte for each older one.
    pub fn new(deposits: u64) -> Self {
        let room = deposits.div_ceil(TILE_WIDTH);
        Self { levels: Default::default(), tree: None, room, history: 0 }
    }

    /// The number of deposits in the tree that it follows.
    pub fn size(&self) -> u64 {
        self.tree.map_or(0, |(size, _)| size)
    }

    /// The bytes of a tile of any width, if it is held.
    pub fn tile(&self, id: TileId) -> Option<Bytes> {
        let (range, widest) = (id.byte_range(), self.levels[id.level()].get(&id.index())?);
        let length = (range.end - range.start) as usize;
        (length <= widest.len()).then(|| widest.slice(..length))
    }

    /// What moves it on to `head`, whose signature the caller has checked. `None` if it is there
    /// already. A smaller tree is checked too, since a restored ledger's need not be part of this one.
    pub fn edge(&self, head: &Head) -> Option<Errand> {
        if self.tree == Some((head.size, head.root)) {
            return None;
        }
        Some(self.edge_with(head, |id| self.tile(id)))
    }

    /// The same, for when [`Self::edge`] has failed its check. This fetches the unchanged tiles too,
    /// in case it is they that do not fit, as after a ledger was restored without its last deposits.
    pub fn whole_edge(&self, head: &Head) -> Errand {
        self.edge_with(head, |_| None)
    }

    fn edge_with(&self, head: &Head, held: impl Fn(TileId) -> Option<Bytes>) -> Errand {
        let mut ids = Frontier::tiles(head.size);
        let held: Tiles = ids.iter().filter_map(|id| Some((*id, held(*id)?.into()))).collect();
        ids.retain(|id| !held.contains_key(id));
        let goal = Goal::Edge { size: head.size, root: head.root, held };
        Errand { ids, goal, history: self.history }
    }

    /// Up to `most` of the full tiles that it lacks above the deposits from index `from` on, the
    /// highest and then the newest first. `None` once it lacks none.
    pub fn gaps(&self, from: u64, most: usize) -> Option<Errand> {
        let full_tiles = |level: usize| {
            let span = TILE_WIDTH.pow(level as u32 + 1);
            let first = if level == 0 { self.oldest_kept() } else { 0 };
            (first.max(from / span)..self.size() / span).rev().map(move |i| TileId::full(level, i))
        };
        let lacking = (0..TILE_LEVELS - 1).rev().flat_map(full_tiles);
        let lacking = lacking.filter(|id| self.tile(*id).is_none());
        let checkable = lacking.filter_map(|id| Some((id, self.entry_above(id)?)));
        let (ids, entries): (Vec<_>, _) = checkable.take(most).unzip();
        (!ids.is_empty()).then_some(Errand {
            ids,
            goal: Goal::Entries(entries),
            history: self.history,
        })
    }

    /// What brings and checks the whole of a tile that it has no room for. `None` for any other tile.
    pub fn forgotten(&self, id: TileId) -> Option<Errand> {
        let entry = (id.level() == 0 && id.index() < self.oldest_kept())
            .then(|| self.entry_above(id))??;
        let (ids, goal) = (vec![TileId::full(0, id.index())], Goal::Entries(vec![entry]));
        Some(Errand { ids, goal, history: self.history })
    }

    fn entry_above(&self, id: TileId) -> Option<Bytes> {
        let above = self.levels[id.level() + 1].get(&(id.index() / TILE_WIDTH))?;
        let start = (id.index() % TILE_WIDTH) as usize * 32;
        (start < above.len()).then(|| above.slice(start..start + 32))
    }

    fn oldest_kept(&self) -> u64 {
        (self.size() / TILE_WIDTH).saturating_sub(self.room)
    }

    /// Takes in an errand's tiles. If they contradict what is held, then the ledger has signed
    /// another history, and the mirror empties itself to follow that one.
    pub fn keep(&mut self, checked: Checked) {
        if checked.history != self.history {
            return;
        }
        let contradicts = |(id, tile): (&TileId, &Vec<u8>)| {
            let held = self.levels[id.level()].get(&id.index());
            held.is_some_and(|held| !tile.starts_with(held) && !held.starts_with(tile))
        };
        if checked.tiles.iter().any(contradicts) {
            (self.levels, self.tree, self.history) = (Default::default(), None, self.history + 1);
            return;
        }
        for (id, tile) in checked.tiles {
            if self.tile(id).is_none() {
                self.levels[id.level()].insert(id.index(), tile.into());
            }
        }
        self.tree = checked.tree.or(self.tree);
        self.levels[0] = self.levels[0].split_off(&self.oldest_kept());
    }
}

impl Errand {
    /// What to fetch. It may be nothing.
    pub fn tiles(&self) -> &[TileId] {
        &self.ids
    }

    /// Costs a few milliseconds for each tile, so keep it off threads that serve calls.
    pub fn check(self, mut fetched: Tiles) -> Result<Checked, TreeError> {
        fetched.retain(|id, _| self.ids.contains(id));
        let tree = match self.goal {
            Goal::Edge { size, root, held } => {
                fetched.extend(held);
                if Frontier::from_tiles(size, &fetched)?.root() != root {
                    return Err(TreeError::WrongRoot);
                }
                Some((size, root))
            }
            Goal::Entries(entries) => {
                for (id, entry) in self.ids.iter().zip(entries) {
                    if top(*id, &fetched)?.to_bytes_le() != *entry {
                        return Err(TreeError::WrongRoot);
                    }
                }
                None
            }
        };
        Ok(Checked { tiles: fetched, tree, history: self.history })
    }
}

/// The node over the whole of a full tile.
fn top(id: TileId, tiles: &Tiles) -> Result<Scalar, TreeError> {
    let nodes = id.nodes(tiles)?;
    let highest = nodes.last_chunk::<ARITY>().expect("a full tile has a highest family");
    Ok(parent(highest.map(|node| node.hash)))
}
