//! Merges, and the other work that single lanes need: look-ups, and taking back open calls.
//!
//! A merge's first half issues its target, and names the source in its memo. So every copy of the
//! wallet that reaches the target learns of the hold. None spends the target until the source is
//! settled, and for that reason any of them may make the second half (F11).

use super::jobs::Task;
use super::lanes::{Lane, Place, keys};
use super::note::{Address, MOST, money};
use super::pace::Progress;
use super::repair::Sign;
use super::{Key, Notes, Purpose, Purses, Send, Tick, limits};

impl Purses {
    /// Does what each lane needs by itself.
    pub(super) fn attend(&mut self, is_it: impl Fn(&Lane) -> bool) {
        for key in self.lanes.needing_attention() {
            let Some(lane) = self.lanes.get(key) else { continue };
            if lane.is_busy() || lane.live.pause.is_on() || !is_it(lane) || !self.may_follow(lane) {
                continue;
            }
            let (is_loose, born) = (lane.place == Place::Loose, lane.born());
            let has_expired = self.scene.is_beyond_recall(born);
            if is_loose && lane.open_attempts().next().is_none() {
                self.lanes.remove(key);
            } else if lane.is_unchecked || has_expired {
                // A newer page may know where its money has gone.
                let is_common = matches!(lane.place, Place::Common | Place::Arriving(..));
                if !(has_expired && is_common && self.common.is_behind) && self.may_look(born) {
                    self.look(key);
                }
            } else if let Some(source) = lane.tip.hold {
                self.finish_merge(key, source);
            } else if lane.open_calls().next().is_some() {
                if self.may_pay() && self.can_turn(lane) {
                    self.built_in(key, Purpose::Cancel, None);
                }
            } else if is_loose {
                self.lanes.remove(key);
            }
        }
    }

    pub(super) fn can_turn(&self, lane: &Lane) -> bool {
        lane.is_free(&self.scene) && lane.value() >= self.scene.cost(0)
    }

    /// How soon a lane will be free.
    pub(super) fn progress_of(&self, lane: &Lane) -> Progress {
        let own = lane.progress(&self.scene);
        let Some(source) = lane.tip.hold.filter(|_| own == Progress::Working && lane.is_still())
        else {
            return own;
        };
        match self.source_in(lane.place, source) {
            _ if !self.may_pay() => Progress::Blocked,
            Some(key) if self.can_turn(&self.lanes[key]) => Progress::Working,
            Some(key) => self.progress_of(&self.lanes[key]).max(Progress::Blocked),
            // It waits for all other lanes to have been looked up, and for the newest head.
            None if self.scene.epoch < self.common.floor.unwrap_or(0) => Progress::Blocked,
            None => own,
        }
    }

    pub(super) fn progress_at(&self, place: Place) -> Progress {
        Progress::of(self.lanes.at(place).map(|lane| self.progress_of(lane)))
    }

    /// Whether a lane is held for a source that is on no known lane, and can be asked about.
    pub(super) fn is_tracing(&self, lane: &Lane) -> bool {
        let born = lane.born();
        lane.tip.hold.is_some_and(|source| self.source_in(lane.place, source).is_none())
            && self.scene.is_alive(born)
            && self.scene.epoch >= self.common.floor.unwrap_or(0).max(born)
    }

    fn source_in(&self, place: Place, source: Address) -> Option<Key> {
        let is_it = |lane: &Lane| lane.place == place && lane.tip.address() == Some(source);
        self.lanes.find(source.ticket).filter(|key| is_it(&self.lanes[*key]))
    }

    /// Starts merges in pairs among free lanes of one purse, and says how many.
    pub(super) fn merge(&mut self, mut lanes: Vec<Key>, most: usize) -> usize {
        // A copy may drop a lane as dust, so nothing larger is sent to one. A head is never a source.
        lanes.retain(|key| !self.lanes[*key].tip.is_entry());
        let is_kept = |lane: &Lane| lane.is_head() && matches!(lane.place, Place::Held(_));
        lanes.sort_by_key(|key| (is_kept(&self.lanes[*key]), self.lanes[*key].value()));
        let (mut started, mut rest) = (0, &lanes[..]);
        while let ([others @ .., source, target], true) = (rest, started < most) {
            if self.lanes[*source].value() + self.lanes[*target].value() > MOST {
                rest = &rest[..rest.len() - 1];
                continue;
            }
            self.hold(*target, *source);
            (started, rest) = (started + 1, others);
        }
        started
    }

    /// Merges all of a purse's lanes that can be moved now.
    pub(super) fn merge_all(&mut self, place: Place, is_it: impl Fn(&Lane) -> bool) -> usize {
        let lanes = self.lanes.at(place).filter(|it| it.is_movable(&self.scene) && is_it(it));
        let room = limits::CHORES.saturating_sub(self.jobs.count(Purpose::Merge));
        self.merge(keys(lanes), room.max(1))
    }

    /// A source first leaves its home, whose failure would otherwise block the target too (F16).
    pub(super) fn hold(&mut self, target: Key, source: Key) {
        if self.lanes[source].home() != 0 && !planted!(self, HoldsForASourceWithAHome) {
            self.built_in(source, Purpose::Merge, None);
            return;
        }
        let note = self.lanes[source].tip.funds.note().expect("an entry is no source").clone();
        self.built_in(target, Purpose::Merge, Some(Send::Hold { source: note })).source =
            Some(source);
        let job = self.lanes[target].live.job;
        self.lanes.touch(source, |live| live.job = job);
    }

    fn finish_merge(&mut self, key: Key, source: Address) {
        let (lane, scene) = (&self.lanes[key], &self.scene);
        let (place, born) = (lane.place, lane.born());
        if born > scene.epoch || !scene.is_alive(born) {
            return;
        }
        if planted!(self, SpendsAHeldLane)
            && self.source_in(place, source).is_some_and(|it| self.lanes[it].is_unchecked)
        {
            return self.lanes.end_hold(key, None);
        }
        let Some(from) = self.source_in(place, source) else { return self.trace(key, source) };
        let from_lane = &self.lanes[from];
        if !self.may_pay() || !from_lane.is_free(scene) {
            return;
        }
        let amount = from_lane.value().saturating_sub(scene.cost(1)).min(MOST - lane.value());
        if amount > 0 && !(from_lane.is_head() && matches!(place, Place::Held(_))) {
            let target = lane.tip.funds.note().expect("a spend has issued it").clone();
            self.built_in(
                from,
                Purpose::Merge,
                Some(Send::Merge { target, amount: money(amount) }),
            );
        } else if self.can_turn(from_lane) {
            self.built_in(from, Purpose::Cancel, None);
        } else if self.is_dust(from_lane) {
            self.write_off(from, false);
            self.tick();
        }
    }

    /// Looks up a source that is on no known lane. It may have been settled, or not be reached yet.
    fn trace(&mut self, key: Key, source: Address) {
        let (place, missed) = (self.lanes[key].place, self.lanes[key].live.source_missed);
        let is_passing = missed.is_some_and(|missed| self.pass_over(place, missed));
        let (lane, epoch) = (&self.lanes[key], self.scene.epoch);
        // A search that stopped short of the newest page's epoch could miss the source's spend.
        if is_passing || epoch < self.common.floor.unwrap_or(0) || !self.may_look(lane.born()) {
            return;
        }
        // A transfer is filed no earlier than its target was issued, and nothing else matters here.
        self.look_up(Task::Trace(key), source, (lane.born(), epoch));
    }

    /// Has each of a purse's lanes followed to its end by a look-up that began after `since`. False once all are.
    ///
    /// Nothing else will do. However late an earlier look-up or an own spend is answered, the lane may have moved on
    /// before then.
    fn pass_over(&mut self, place: Place, since: Tick) -> bool {
        let mut is_passing = place == Place::Common && self.common.is_behind;
        for key in self.lanes.keys_at(place) {
            let Lane { is_unchecked, ref live, .. } = self.lanes[key];
            let is_followed =
                live.followed > since || planted!(self, TrustsAnEarlierLookUp) && live.is_running;
            is_passing |= !is_followed || is_unchecked && !live.is_running;
            if !is_followed && !is_unchecked {
                self.doubt(key);
            }
        }
        is_passing
    }

    pub(super) fn source_settled(&mut self, key: Key, notes: &Notes) {
        let (lane, transfer) = (&self.lanes[key], notes.sent_to(&self.lanes[key].tip));
        if let Some(source) = lane.tip.hold.filter(|_| transfer.is_some()) {
            self.mind(Sign::Half(lane.place, source.nullifier, None));
        }
        self.doubt_source_of(key);
        self.lanes.end_hold(key, transfer);
    }

    /// For when a held lane's source turns out to have been spent. Its lane may have been looked up just before, and its
    /// money would then count at both ends.
    pub(super) fn doubt_source_of(&mut self, key: Key) {
        let Lane { place, ref tip, .. } = self.lanes[key];
        if let Some(behind) = tip.hold.and_then(|it| self.lanes.leading_to(it.ticket, place)) {
            self.doubt(behind);
        }
    }

    /// A source is older than the hold that names it. So a pass over all of the purse's lanes that began
    /// afterwards has reached it, unless it was settled with no transfer, or dropped as dust.
    pub(super) fn source_not_found(&mut self, key: Key, began: Tick) {
        let lane = &self.lanes[key];
        let (place, missed) = (lane.place, lane.live.source_missed);
        let Some(source) = lane.tip.hold else { return };
        if self.source_in(place, source).is_some() {
            return;
        }
        let is_whole = matches!(place, Place::Held(_) | Place::Loose)
            || missed.is_some_and(|missed| missed < began)
            || planted!(self, TakesAnUnknownSourceForDust);
        if is_whole {
            return self.lanes.end_hold(key, None);
        }
        if place == Place::Common {
            self.fall_behind();
        }
        let tick = self.tick();
        self.lanes.touch(key, |live| live.source_missed = Some(tick));
    }

    /// For when `source` has been settled, with these `notes` if they can be read.
    pub(super) fn end_holds(&mut self, place: Place, source: Address, notes: Option<&Notes>) {
        let mut transfer = notes.and_then(Notes::merged);
        let target = transfer.as_ref().and_then(|it| self.lanes.leading_to(it.to, place));
        // The first half has been made, by a copy that knew more.
        if let Some(key) = target
            .filter(|key| Some(self.lanes[*key].ticket()) != transfer.as_ref().map(|it| it.to))
        {
            self.doubt(key);
        }
        for key in self.lanes.held_for(source.ticket) {
            let lane = &self.lanes[key];
            if lane.tip.hold == Some(source) {
                let incoming = notes.and_then(|it| it.sent_to(&lane.tip));
                transfer.take_if(|_| incoming.is_some() && lane.place == place);
                self.lanes.end_hold(key, incoming);
            }
        }
        transfer
            .inspect(|it| self.mind(Sign::Half(place, source.nullifier, Some(it.amount.nanos()))));
    }
}
