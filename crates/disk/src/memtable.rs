//! The newest settlements of one shard and epoch, in the order of their arrival (O3).

use std::ops::Range;

use quietmeter_store_core::{Key, Settlement};
use rustc_hash::FxHashMap;

use crate::merge::Stream;

/// A live settlement, with its number in the order of arrival. In a table that is its batch's first.
#[derive(Clone)]
pub(crate) struct Entry {
    pub settlement: Settlement,
    pub arrival: u64,
}

#[derive(Default)]
pub(crate) struct Memtable {
    entries: Vec<(Key, Entry)>,
    /// An unkeyed hasher is safe, because keys are secret hashes already.
    places: FxHashMap<Key, u32>,
    long_bytes: u64,
}

impl Memtable {
    pub fn len(&self) -> u64 {
        self.entries.len() as u64
    }

    /// Those of all its settlements.
    pub fn long_bytes(&self) -> u64 {
        self.long_bytes
    }

    /// Oldest first.
    pub fn entries(&self) -> &[(Key, Entry)] {
        &self.entries
    }

    /// It must not be empty.
    pub fn first_arrival(&self) -> u64 {
        self.entries[0].1.arrival
    }

    pub fn push(&mut self, key: Key, entry: Entry) {
        self.long_bytes += entry.settlement.long_bytes() as u64;
        self.places.insert(key, self.entries.len() as u32);
        self.entries.push((key, entry));
    }

    pub fn get(&self, key: Key) -> Option<Settlement> {
        self.places.get(&key).map(|&place| self.entries[place as usize].1.settlement.clone())
    }

    /// The `limit` lowest keys above `after` among `arrivals`, ascending.
    pub fn stream(
        &self,
        arrivals: &Range<u64>,
        after: Option<Key>,
        limit: usize,
    ) -> Stream<'_, Entry> {
        let place = |arrival| self.entries.partition_point(|(_, entry)| entry.arrival < arrival);
        let keys = (place(arrivals.start)..place(arrivals.end))
            .map(|place| (self.entries[place].0, place));
        let mut keys: Vec<_> = keys.filter(|&(key, _)| Some(key) > after).collect();
        if keys.len() > limit {
            keys.select_nth_unstable(limit);
            keys.truncate(limit);
        }
        keys.sort_unstable();
        Box::new(keys.into_iter().map(|(_, place)| Ok(self.entries[place].clone())))
    }
}
