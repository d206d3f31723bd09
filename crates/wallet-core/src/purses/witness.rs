//! Noticing that the saved purses are out of date, as after a disk snapshot was put back (F19).
//!
//! The *witness* is the lane that a call like the last would take. If any history has gone on from these records, it
//! has most likely spent that ticket. A look-up keeps a ticket from paying for a call, so the next call has it renewed.
//! Otherwise it would stay unspent in every history, and show nothing.

use super::lanes::{Lane, Place};
use super::pace::Progress;
use super::{JobId, Key, Purses, Tick, limits};
use crate::{Millis, after};

#[derive(Debug, Default)]
pub(super) struct Live {
    /// The witness may have been looked up since a call last saw to it.
    pub may_be_shown: bool,
    was_asked_at_start: bool,
    has_had_a_call: bool,
    renewals: Vec<JobId>,
    /// Since when calls have waited for it.
    awaited: Option<Millis>,
}

impl Purses {
    fn witness(&self) -> Option<Key> {
        self.lane_for(self.held.values().max_by_key(|it| it.used_at)?.need)
    }

    /// The lane that a call of `need` would take.
    fn lane_for(&self, need: u64) -> Option<Key> {
        let scene = &self.scene;
        let may_pay = |it: &Lane| {
            !it.is_head() && it.attempts.is_empty() && it.live.call.is_none() && it.value() >= need
        };
        let rank = |it: &Lane| {
            (self.is_aside(it), !scene.is_fresh(it.tip.born()), it.home() == 0, it.value())
        };
        self.held_lanes()
            .filter(|it| may_pay(it.1))
            .min_by_key(|it| (rank(it.1), it.0))
            .map(|it| it.0)
    }

    /// Looks the witness up. A process that has lately paid has made the same test, and so saves the renewal.
    pub(super) fn ask_witness(&mut self, since: Tick) -> Progress {
        let Some(key) = self.witness().filter(|_| self.calls.least_need(self.now).is_none()) else {
            return Progress::Done;
        };
        let ticket = self.lanes[key].ticket();
        self.witness.may_be_shown = true;
        self.look_once(since, |lane| lane.ticket() == ticket)
    }

    /// For a device that stays. No command can ask about its lanes while it has them.
    pub(super) fn ask_witness_once(&mut self) {
        if !std::mem::replace(&mut self.witness.was_asked_at_start, true) {
            let tick = self.tick();
            self.ask_witness(tick);
        }
    }

    /// Spends a head if the process's first call will not take the witness. Every check looks the heads up.
    fn leave_a_trace(&mut self) {
        let (witness, needs) = (self.witness(), self.calls.needs());
        let lanes = Vec::from_iter(needs.into_iter().map(|need| self.lane_for(need)));
        if witness.is_some() && lanes.contains(&witness) {
            return;
        }
        // With no lane that is large enough, it will merge those of the richest purse.
        let richest =
            self.held.keys().map(|it| Place::Held(*it)).max_by_key(|it| self.lanes.sum(*it).value);
        let place = lanes.into_iter().flatten().next().map(|key| self.lanes[key].place).or(richest);
        if let Some(place @ Place::Held(purse)) = place
            && let Some(head) = self.lanes.head_of(purse, place)
            && self.can_turn(&self.lanes[head])
            && self.scene.is_current(purse.opened())
        {
            self.turn(head);
            self.witness.renewals.extend(self.lanes[head].live.job);
        }
    }

    /// Renews a witness that was looked up, once a call is about to pass it over. The call waits for that, or
    /// the process could end first. A device that stays holds its calls up only for a moment.
    pub(super) fn renew_witness(&mut self) -> Progress {
        if !std::mem::replace(&mut self.witness.has_had_a_call, true) {
            self.leave_a_trace();
        }
        let has_a_lane = |need: &u64| self.lanes.fitting(*need).next().is_some();
        let mut is_asking = false;
        if self.witness.may_be_shown && self.calls.needs().first().is_some_and(has_a_lane) {
            match self.witness().map(|key| (key, &self.lanes[key])) {
                Some((_, lane)) if lane.is_unchecked => {
                    is_asking =
                        lane.is_busy() && lane.live.pause.setbacks == 0 && !lane.live.is_running
                }
                Some((key, lane))
                    if lane.is_shown && self.can_turn(lane) && !self.is_aside(lane) =>
                {
                    self.turn(key);
                    self.witness.renewals.extend(self.lanes[key].live.job);
                    self.witness.may_be_shown = false;
                }
                _ => self.witness.may_be_shown = false,
            }
        }
        self.witness.renewals.retain(|job| self.jobs.get(*job).is_some());
        if self.witness.renewals.is_empty() && !is_asking {
            self.witness.awaited = None;
            return Progress::Done;
        }
        let since = *self.witness.awaited.get_or_insert(self.now);
        Progress::working_if(!self.stays || !self.has_come(after(since, limits::WITNESS_TIME)))
    }
}
