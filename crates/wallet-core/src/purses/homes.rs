//! Which tickets get a home, and what becomes of their lanes when it fails or closes (F16 to F18).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::jobs::Task;
use super::lanes::{Lane, Place, Shelf, keys};
use super::{JobId, Key, Mark, Purpose, Purses, Send, limits};
use crate::{Millis, after};

/// The homes, as one wallet can use them. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Homes {
    /// The open ones that a relay in their region leads to, nearest first.
    pub open: Vec<u64>,
    /// The owner has chosen the nearest. Otherwise each ticket gets one by chance.
    pub stays_near: bool,
    pub closed: Arc<BTreeSet<u64>>,
    /// Those whose relays have all failed lately.
    pub out_of_reach: Vec<u64>,
    /// Those at which a spend has failed, each with when it is tried again. The purses fill this in.
    pub failed: BTreeMap<u64, Millis>,
}

impl Homes {
    /// Whether its lanes are set aside, and it gets no ticket.
    pub(super) fn avoids(&self, home: u64) -> bool {
        self.failed.contains_key(&home)
            || self.out_of_reach.contains(&home)
            || self.closed.contains(&home)
    }

    fn usable(&self) -> impl Iterator<Item = u64> {
        self.open.iter().copied().filter(|home| !self.avoids(*home))
    }

    pub(super) fn are_in_use(&self) -> bool {
        self.usable().next().is_some()
    }
}

/// What a device that stays has yet to do about homes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Live {
    /// It has had a lane at a home since the process began.
    has_moved_in: bool,
    /// When the next lane of a closed home is renewed.
    rescue_at: Option<Millis>,
}

impl Purses {
    /// How much of a lane's money may go to homes. Half of each purse stays out of them (F16).
    pub(super) fn room_at_homes(&self, lane: &Lane) -> u64 {
        let is_for_calls = matches!(lane.place, Place::Held(_))
            && self.scene.is_current(lane.born())
            && self.scene.homes.are_in_use();
        let sum = self.lanes.sum(lane.place);
        let most = if planted!(self, GivesAllAHome) { sum.value } else { sum.value / 2 };
        if is_for_calls { (most + lane.at_homes()).saturating_sub(sum.at_homes) } else { 0 }
    }

    fn choose_home(&mut self) -> u64 {
        let homes = &self.scene.homes;
        let among = homes.usable().take(if homes.stays_near { 1 } else { usize::MAX });
        Vec::from_iter(among).choose(&mut self.random).copied().unwrap_or(0)
    }

    /// Gives homes to the lanes that a spend opens, and returns that of its own next ticket, which holds up to `left`.
    pub(super) fn give_homes(
        &mut self,
        key: Key,
        purpose: Purpose,
        send: &mut Option<Send>,
        left: u64,
    ) -> u64 {
        use Purpose::{Call, Cancel, Renew, Signed, Split};
        let (lane, mut given, mut next) = (&self.lanes[key], 0, 0);
        let (room, is_head) = (self.room_at_homes(lane), lane.is_head());
        if room == 0 || !matches!(purpose, Call | Signed | Renew | Cancel | Split) {
            return 0;
        }
        if let Some(split) = send.as_mut().filter(|it| it.total() <= room) {
            given = split.total();
            if let Send::Split { home, mark: Mark::SamePurse, .. } = split {
                *home = self.choose_home();
            }
        }
        if !is_head && given + left <= room {
            (given, next) = (given + left, self.choose_home());
        }
        self.lanes.touch(key, |live| live.going_to_homes = given);
        next
    }

    /// Tells of a spend that has been refused as unavailable, or has met silence, and is still being offered.
    /// New calls need not wait to find the same.
    pub fn missed(&mut self, job: JobId, now: Millis) {
        self.now = now;
        if let Some(Task::Spend(key, _)) = self.jobs.get(job).map(|job| &job.task) {
            self.set_aside(self.lanes[*key].home());
        }
    }

    pub(super) fn set_aside(&mut self, home: u64) {
        if home != 0 && !planted!(self, KeepsToAFailedHome) {
            self.set_failed(home, Some(after(self.now, limits::HOME_REST)));
        }
    }

    /// For a built-in call that has won its ticket at `home`.
    pub(super) fn home_works(&mut self, home: u64) {
        self.set_failed(home, None);
    }

    fn set_failed(&mut self, home: u64, until: Option<Millis>) {
        let failed = &mut self.scene.homes.failed;
        let before = failed.remove(&home).is_some();
        failed.extend(until.map(|until| (home, until)));
        if before != until.is_some() {
            self.lanes.observe(self.scene.clone());
            self.tick();
        }
    }

    /// A home that has failed gets calls again once a renewal has worked there. No call is the test.
    pub(super) fn try_failed_homes(&mut self) {
        for (home, until) in self.scene.homes.failed.clone() {
            if !self.has_come(until) {
                continue;
            }
            let there = keys(self.held_lanes().filter(|it| it.home() == home));
            if !self.stays || self.scene.homes.closed.contains(&home) || there.is_empty() {
                self.set_failed(home, None);
                continue;
            }
            if let Some(key) = there.into_iter().find(|key| self.can_turn(&self.lanes[*key])) {
                self.turn(key);
            }
            self.set_aside(home);
        }
    }

    /// Renews the lanes of closed homes, one by one. A run of them would show whose they are.
    pub(super) fn leave_closed_homes(&mut self) {
        let is_due = |key: &Key| {
            let lane = &self.lanes[*key];
            self.scene.homes.closed.contains(&lane.home()) && self.can_turn(lane)
        };
        let Some(key) = self.lanes.shelf(Shelf::Aside, 0).rev().map(|it| it.1).find(is_due) else {
            return;
        };
        let (now, spread) = (self.now, limits::HOME_REST.as_millis() as Millis);
        let at =
            *self.homes.rescue_at.get_or_insert_with(|| now + self.random.random_range(0..=spread));
        if self.has_come(at) {
            self.homes.rescue_at = None;
            self.turn(key);
        }
    }

    /// Gives two lanes homes before the first call, whose need is not known yet.
    pub(super) fn move_in(&mut self) {
        if self.homes.has_moved_in || !self.scene.homes.are_in_use() || self.held.is_empty() {
            return;
        }
        self.homes.has_moved_in = true;
        for _ in self.lanes.shelf(Shelf::Ready, 0).count()..2 {
            let fits = |(value, key): &(u64, Key)| *value <= self.room_at_homes(&self.lanes[*key]);
            let spare = self.lanes.shelf(Shelf::Spare, self.scene.merge_cost()).rev().find(fits);
            spare.into_iter().for_each(|(_, key)| _ = self.turn(key));
        }
    }
}
