//! What a proxy knows of its apps. That is not worth a sync: a roll that has gone back in time only keeps entries for longer.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Millis, elapsed, limits};

/// Names one run of a proxy. It is random.
pub type ProxyId = u64;

/// One request of an app to a proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub proxy: ProxyId,
    pub number: u64,
    /// The app may outlive that proxy, and repeat at another what this one has told it is lost. Any app
    /// may repeat a call that was still open when its proxy went.
    pub has_heirs: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The number of the next visit.
    next: u64,
    /// The visits whose apps have neither had their replies nor left.
    waiting: BTreeSet<u64>,
    /// Those whose answers were lost for good, and when. The oldest comes first.
    cut: Vec<(u64, Millis)>,
    /// Those whose answers a repeat may yet collect, until the state has that.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lost: BTreeSet<u64>,
}

/// What a roll says of one visit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    Waiting,
    Cut(Millis),
    Lost,
    Left,
}

impl Roll {
    /// Numbers a new visit.
    pub fn arrive(&mut self) -> u64 {
        self.waiting.insert(self.next);
        self.next += 1;
        self.next - 1
    }

    /// Call before the app hears that its answer is lost for good.
    pub fn cut(&mut self, number: u64, now: Millis) {
        if self.waiting.remove(&number) {
            self.cut.push((number, now));
        }
    }

    /// Call before every app that still waits hears that.
    pub fn cut_all(&mut self, now: Millis) {
        self.cut.extend(std::mem::take(&mut self.waiting).into_iter().map(|number| (number, now)));
    }

    /// Call before the app hears that its repeat is to collect the answer.
    pub fn lose(&mut self, number: u64) {
        if self.waiting.remove(&number) {
            self.lost.insert(number);
        }
    }

    /// Call once a saved state has heard of that.
    pub fn forget_loss(&mut self, number: u64) {
        self.lost.remove(&number);
    }

    /// Call once the app has hung up, or the end of its reply has left.
    pub fn leave(&mut self, number: u64, now: Millis) {
        self.waiting.remove(&number);
        self.cut.retain(|(_, at)| elapsed(*at, now) < limits::CUT_MEMORY);
    }

    pub fn has_cuts(&self) -> bool {
        !self.cut.is_empty()
    }

    /// Gives the mark of any visit. One that it has yet to number counts as waiting.
    pub(super) fn marks(&self) -> impl Fn(u64) -> Mark {
        let cuts = std::collections::BTreeMap::from_iter(self.cut.iter().copied());
        move |number| match cuts.get(&number) {
            Some(at) => Mark::Cut(*at),
            None if self.lost.contains(&number) => Mark::Lost,
            None if number >= self.next || self.waiting.contains(&number) => Mark::Waiting,
            None => Mark::Left,
        }
    }
}
