//! The streams that wait for room on their connection.
//!
//! Waking thousands for each write would take more time than their pieces do, and the connection would
//! never catch up. So only those are woken that the queue has room for.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use crate::limits::{BULK_STREAMS_AT_ONCE, FRAME_BYTES};

#[derive(Default)]
pub struct Blocked {
    /// By their places: the id and the bytes of those with a frame at most, and of those with more.
    waiting: [BTreeMap<NonZeroU64, (u32, usize)>; 2],
    places: u64,
}

impl Blocked {
    /// A stream that has a `place` keeps it, so that long bodies leave one after another. Side by side,
    /// they would all take the peer's memory and none would be whole.
    pub fn add(&mut self, id: u32, bytes: usize, place: &mut Option<NonZeroU64>) {
        self.leave(*place);
        self.places += 1;
        let place = *place.get_or_insert(self.places.try_into().expect("it counts from 1"));
        self.waiting[usize::from(bytes > FRAME_BYTES)].insert(place, (id, bytes));
    }

    pub fn leave(&mut self, place: Option<NonZeroU64>) {
        if let Some(place) = place {
            self.waiting.iter_mut().for_each(|streams| _ = streams.remove(&place));
        }
    }

    pub fn count(&self) -> usize {
        self.waiting.iter().map(BTreeMap::len).sum()
    }

    /// Long pieces go first, since they need a queue that is nearly empty.
    pub fn release(&mut self, mut room: usize, mut wake: impl FnMut(u32)) {
        let [short, long] = &mut self.waiting;
        let long = std::iter::from_fn(|| long.pop_first()).take(BULK_STREAMS_AT_ONCE);
        long.for_each(|(_, (id, _))| wake(id));
        while room > 0
            && let Some((_, (id, bytes))) = short.pop_first()
        {
            room = room.saturating_sub(bytes);
            wake(id);
        }
    }
}
