//! What a shard has that seldom changes, and the *catalogue*, which keeps that out of each log's snapshot.
//!
//! A node of a small cluster has a sealed file for each of a thousand shards and each day of a year. A log
//! names a catalogue, and lists only what has changed since that was written.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Pruned, Totals};
use serde::{Deserialize, Serialize};

use crate::files::{Directory, FileName};
use crate::log::LogWriter;
use crate::sealed::Sealed;

/// One shard's sealed files and pruned epochs.
#[derive(Clone, Default)]
pub(crate) struct Past {
    files: BTreeMap<Epoch, Sealed>,
    /// The sums over `files`.
    totals: Totals,
    blocks: u64,
    pub pruned: Pruned,
}

/// What leads from one [`Past`] to another. `None` removes an entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct Difference {
    files: Vec<(Epoch, Option<Sealed>)>,
    pruned_below: Epoch,
    pruned: Vec<(Epoch, Option<Totals>)>,
}

impl Past {
    pub fn files(&self) -> &BTreeMap<Epoch, Sealed> {
        &self.files
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    /// Returns the file that the epoch had before.
    pub fn set(&mut self, epoch: Epoch, file: Option<Sealed>) -> Option<Sealed> {
        let earlier = self.files.remove(&epoch);
        if let Some(Sealed { totals, blocks, .. }) = earlier {
            (self.totals, self.blocks) = (self.totals.without(totals), self.blocks - blocks);
        }
        if let Some(file) = file {
            self.totals.join(file.totals);
            self.blocks += file.blocks;
            self.files.insert(epoch, file);
        }
        earlier
    }

    pub fn apply(&mut self, Difference { files, pruned_below, pruned }: Difference) {
        files.into_iter().for_each(|(epoch, file)| _ = self.set(epoch, file));
        self.pruned.below = pruned_below;
        for (epoch, totals) in pruned {
            self.pruned.totals.remove(&epoch);
            self.pruned.totals.extend(totals.map(|totals| (epoch, totals)));
        }
    }

    fn since(&self, earlier: &Self) -> Difference {
        Difference {
            files: changes(&earlier.files, &self.files),
            pruned_below: self.pruned.below,
            pruned: changes(&earlier.pruned.totals, &self.pruned.totals),
        }
    }

    fn entries(&self) -> usize {
        self.files.len() + self.pruned.totals.len()
    }
}

fn changes<T: Copy + PartialEq>(
    from: &BTreeMap<Epoch, T>,
    to: &BTreeMap<Epoch, T>,
) -> Vec<(Epoch, Option<T>)> {
    let (mut from, mut changes) = (from.iter().peekable(), Vec::new());
    for (epoch, entry) in to {
        while let Some((gone, _)) = from.next_if(|(earlier, _)| *earlier < epoch) {
            changes.push((*gone, None));
        }
        if from.next_if(|(same, _)| *same == epoch) != Some((epoch, entry)) {
            changes.push((*epoch, Some(*entry)));
        }
    }
    changes.extend(from.map(|(gone, _)| (*gone, None)));
    changes
}

/// Each shard's past, shared with the shard until that changes.
pub(crate) type Pasts = BTreeMap<ShardId, Arc<Past>>;

/// The pasts as a file has them. The default is empty, and has no file.
#[derive(Default)]
pub(crate) struct Catalogue {
    pub name: Option<FileName>,
    pub pasts: Pasts,
}

impl Catalogue {
    /// It is one frame of a log, and durable once this returns.
    pub fn write(directory: &dyn Directory, name: FileName, pasts: Pasts) -> io::Result<Self> {
        let content = postcard::to_stdvec(&Self::default().differences(&pasts));
        LogWriter::create(directory, name, &content.expect("every field has a known length"))?;
        Ok(Self { name: Some(name), pasts })
    }

    pub fn from_content(name: FileName, content: &[u8]) -> postcard::Result<Self> {
        let mut pasts = Pasts::new();
        for (shard, difference) in postcard::from_bytes::<Vec<_>>(content)? {
            Arc::make_mut(pasts.entry(shard).or_default()).apply(difference);
        }
        Ok(Self { name: Some(name), pasts })
    }

    /// What a snapshot must list beside this catalogue.
    pub fn differences(&self, pasts: &Pasts) -> Vec<(ShardId, Difference)> {
        let nothing = Past::default();
        let since = |id| self.pasts.get(id).map_or(&nothing, Arc::as_ref);
        self.changed(pasts).map(|(id, past)| (*id, past.since(since(id)))).collect()
    }

    /// How many entries it takes to work that out.
    pub fn lag(&self, pasts: &Pasts) -> usize {
        self.changed(pasts).map(|(_, past)| past.entries()).sum()
    }

    fn changed<'a>(&self, pasts: &'a Pasts) -> impl Iterator<Item = (&'a ShardId, &'a Arc<Past>)> {
        pasts.iter().filter(|(id, past)| self.pasts.get(id).is_none_or(|it| !Arc::ptr_eq(it, past)))
    }
}
