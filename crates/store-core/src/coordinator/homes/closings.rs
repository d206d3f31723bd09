//! H7: which closings are old enough to heed.
//!
//! Another gateway may have started a call just before it heard of the closing. Its second claim
//! must reach the spread shard before a barred spend does.

use std::collections::VecDeque;

use quietmeter_protocol::Home;
use quietmeter_shardmap::{ShardMap, Version};

use crate::Tick;
use crate::limits::CLOSING_HEEDED_AFTER;

/// Oldest first, from the last map that is old enough.
#[derive(Default)]
pub(super) struct Closings(VecDeque<Seen>);

struct Seen {
    since: Tick,
    version: Version,
    homes: Vec<Home>,
}

impl Seen {
    fn is_old(&self, now: Tick) -> bool {
        now >= self.since + CLOSING_HEEDED_AFTER
    }
}

impl Closings {
    pub fn note(&mut self, now: Tick, map: &ShardMap) {
        let version = map.version();
        if self.0.back().is_none_or(|last| last.version < version) {
            self.0.push_back(Seen {
                since: now,
                version,
                homes: map.homes().map(|(name, _)| name).collect(),
            });
        }
        while self.0.get(1).is_some_and(|next| next.is_old(now)) {
            self.0.pop_front();
        }
    }

    /// The homes whose closing, if they have closed, is too recent.
    pub fn recent(&self) -> impl Iterator<Item = Home> {
        self.0.iter().flat_map(|seen| &seen.homes).copied()
    }

    pub fn is_heeded(&self, now: Tick, home: Home) -> bool {
        let old = self.0.front().filter(|seen| seen.is_old(now));
        old.is_some_and(|seen| u64::from(home) <= seen.version && !seen.homes.contains(&home))
    }
}
