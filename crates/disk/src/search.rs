//! Searches of sealed files that another thread makes on the node's behalf.
//!
//! A sealed file never changes, and one [`Disk`](crate::Disk) never uses a name twice. So what a file
//! says of a key stays true, and a file that was sealed again meanwhile is simply read again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quietmeter_store_core::{Key, Kind, Settlement, Slot};

use crate::blocks::Label;
use crate::files::Directory;
use crate::limits::MAX_HITS;
use crate::sealed::Sealed;

/// Reads that have yet to be made.
pub struct SealedReads {
    pub(crate) directory: Arc<dyn Directory>,
    pub(crate) key: Key,
    /// Newest first.
    pub(crate) files: Vec<Sealed>,
}

/// What some sealed files of one shard hold for one key.
pub struct Findings {
    key: Key,
    /// Newest first.
    files: Vec<(Label, Option<Settlement>)>,
}

/// The last settlements that searches found, each with its file. A spent ticket can be proved again
/// and sent for ever, at no cost. It never says that a key is absent, so no grant rests on it.
#[derive(Default)]
pub(crate) struct Hits {
    found: BTreeMap<Slot, (Label, Settlement)>,
    /// Oldest first.
    order: VecDeque<Slot>,
}

impl SealedReads {
    /// Blocks for the reads. It stops at damage, which the node then meets for itself.
    pub fn run(self) -> Findings {
        let mut files = Vec::with_capacity(self.files.len());
        for sealed in self.files {
            let Ok(found) = sealed.get(&*self.directory, self.key) else { break };
            let is_found = found.is_some();
            files.push((sealed.label, found));
            if is_found {
                break;
            }
        }
        Findings { key: self.key, files }
    }
}

impl Findings {
    /// What reading `sealed` for `key` would give, if that very read was made.
    pub(crate) fn of(&self, sealed: &Sealed, key: Key) -> Option<Option<Settlement>> {
        let files = (self.key == key).then_some(&self.files)?;
        let at = files.binary_search_by(|(label, _)| sealed.label.cmp(label)).ok()?;
        Some(files[at].1.clone())
    }
}

impl Hits {
    pub fn note(&mut self, findings: &Findings) {
        let Some(&(label, Some(ref settlement))) = findings.files.last() else { return };
        // Pages are large, each try at filing one is paid for, and a name may get a newer one.
        if settlement.kind == Kind::Page {
            return;
        }
        let slot = Slot { shard: label.shard, key: findings.key };
        if self.found.insert(slot, (label, settlement.clone())).is_some() {
            return;
        }
        if self.order.len() == MAX_HITS
            && let Some(oldest) = self.order.pop_front()
        {
            self.found.remove(&oldest);
        }
        self.order.push_back(slot);
    }

    pub fn get(&self, slot: Slot) -> Option<(Label, Settlement)> {
        self.found.get(&slot).cloned()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Element, Money};
    use quietmeter_shardmap::ShardId;

    use super::*;
    use crate::{FileKind, FileName};

    #[test]
    fn the_oldest_hit_makes_room() {
        let (shard, file) = (ShardId(0), FileName { number: 1, kind: FileKind::Sealed });
        let (label, money) = (Label { shard, epoch: 1, file }, Money::ZERO);
        let found = Settlement {
            salt: 0,
            state: Element::default().into(),
            refund: money,
            charge: money,
            epoch: 1,
            kind: Kind::Call,
            posting: None,
        };
        let key = |number: usize| Key::from(*(number as u128).to_le_bytes().first_chunk().unwrap());
        let mut hits = Hits::default();
        for number in (0..=MAX_HITS).flat_map(|number| [number; 2]) {
            hits.note(&Findings { key: key(number), files: vec![(label, Some(found.clone()))] });
        }
        assert_eq!((hits.found.len(), hits.order.len()), (MAX_HITS, MAX_HITS));
        let is_kept = |number| hits.get(Slot { shard, key: key(number) }).is_some();
        assert_eq!([0, 1, MAX_HITS].map(is_kept), [false, true, true]);
    }
}
