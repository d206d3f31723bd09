//! Closing a purse, this device's or another's, and moving its money to the common purse (F5).

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;

use super::closure::{Closure, Pace, Stage};
use super::goals::Wish;
use super::held::calls_per_page;
use super::jobs::{Cause, Task};
use super::lanes::{Lane, Place};
use super::note::{Tip, lane_of};
use super::pace::Progress;
use super::pages::{Listed, Start};
use super::repair::Sign;
use super::search::Subject;
use super::{Key, Mark, Notes, Purpose, PurseId, Purses, limits};

impl Purses {
    fn begin_closing(&mut self, purse: PurseId, basis: Option<u64>, stage: Stage) {
        assert!(!self.held.contains_key(&purse), "no call is paid from a purse that is closing");
        let (epoch, key, pace) = (self.scene.epoch, self.new_key(), Pace::UnderWay);
        self.closings.insert(purse, Closure { basis, epoch, key, pace, ..Closure::default() });
        self.set_stage(purse, stage);
    }

    fn edit_closure(&mut self, purse: PurseId) -> &mut Closure {
        let closure = self.closings.get_mut(&purse).expect("it is being closed");
        self.dirty.insert(closure.key, Some(purse));
        closure
    }

    fn set_stage(&mut self, purse: PurseId, stage: Stage) {
        self.edit_closure(purse).stage = stage;
        if matches!(stage, Stage::Find | Stage::FindAgain) {
            self.search(Subject::Purse(purse));
        }
        self.is_stirred = true;
        self.tick();
    }

    /// Its holder knows its lanes, and so looks up no call.
    pub(super) fn close_own(&mut self, purse: PurseId) {
        self.let_go(purse);
        for key in self.lanes.keys_at(Place::Held(purse)) {
            self.lanes.move_to(key, Place::Closing(purse));
        }
        self.begin_closing(purse, None, Stage::Own);
    }

    /// For an own closing with an expired lane. This copy may be old, and the store may have forgotten how the
    /// money moved on. So its lanes count only if the purse turns out to have no page.
    pub(super) fn distrust(&mut self, purse: PurseId) {
        // The purse's pages are older than its rest, and lead to money that has left it.
        if self.closings[&purse].basis.is_some() {
            return self.discard(purse);
        }
        self.edit_closure(purse).epoch = self.scene.epoch;
        self.set_stage(purse, Stage::Find);
    }

    /// Whether a closing's lanes say how much is in its purse. Half followed, they may lack a transfer.
    pub(super) fn knows_all_of(&self, purse: PurseId) -> bool {
        let Some(closure) = self.closings.get(&purse) else { return false };
        let mut lanes = self.lanes.at(Place::Closing(purse));
        let is_alive = |lane: &Lane| self.scene.is_alive(lane.born());
        let is_followed =
            |lane: &Lane| (!lane.is_unchecked || lane.live.is_running) && !self.is_tracing(lane);
        match closure.stage {
            Stage::Own => lanes.all(is_alive),
            Stage::Sweep => {
                lanes.all(is_followed) && self.unchecked_returns(purse).next().is_none()
            }
            Stage::Stop(_) => !lanes.any(is_alive),
            Stage::Find | Stage::Seed | Stage::FindAgain => false,
        }
    }

    /// What another closer has moved out of a purse. It may have paid for pages that list nothing.
    fn unchecked_returns(&self, purse: PurseId) -> impl Iterator<Item = &Lane> {
        let lanes = self.lanes.at(Place::Returning(purse));
        lanes.filter(|it| it.is_unchecked && it.attempts.is_empty())
    }

    pub(super) fn lapsed_lanes(&self, purse: PurseId) -> impl Iterator<Item = &Lane> {
        let lanes = self.lanes.at(Place::Closing(purse));
        lanes.filter(|it| !self.scene.is_alive(it.born()))
    }

    /// What a closing has found and not yet put on a page, if it knows.
    pub(super) fn left_in(&self, purse: PurseId) -> Option<u64> {
        let places = [Place::Closing(purse), Place::Returning(purse)];
        let is_sweeping = self.closings.get(&purse)?.is_sweeping();
        (is_sweeping && self.knows_all_of(purse))
            .then(|| places.iter().map(|it| self.lanes.sum(*it).value).sum())
    }

    /// Whether only a page is lacking to strike out a purse that has no money.
    pub(super) fn is_emptied(&self, purse: PurseId) -> bool {
        self.left_in(purse) == Some(0)
    }

    /// Whether the lanes of a closing are known.
    pub(super) fn has_lanes(&self, purse: PurseId) -> bool {
        let is_open = |it: &Closure| !matches!(it.stage, Stage::Find | Stage::Seed);
        self.closings.get(&purse).is_some_and(is_open)
            || self.lanes.sum(Place::Closing(purse)).lanes > 0
    }

    pub(super) fn close_other(&mut self, purse: PurseId) {
        let listed = &self.common.listing.purses[&purse];
        match listed.start.clone() {
            Start::Rest(page, tips) if !planted!(self, ReadsARestsOldPages) => {
                self.begin_closing(purse, Some(page), Stage::Sweep);
                self.open_lanes(purse, tips);
            }
            _ => self.begin_closing(purse, listed.basis(), Stage::Find),
        }
    }

    fn open_lanes(&mut self, purse: PurseId, tips: Vec<Tip>) {
        self.mind(Sign::FollowedAnew(purse));
        self.abandon(Place::Closing(purse));
        self.abandon(Place::Returning(purse));
        tips.into_iter().for_each(|tip| _ = self.put(Place::Closing(purse), tip, false));
    }

    /// Forgets a closing. What it has moved is found again by the next.
    pub(super) fn discard(&mut self, purse: PurseId) {
        if let Some(closure) = self.closings.remove(&purse) {
            self.dirty.insert(closure.key, Some(purse));
            self.searches.remove(&Subject::Purse(purse));
            self.open_lanes(purse, Vec::new());
        }
    }

    /// Whether a closing goes on once a page has listed its rest. Only this device knows what its calls there cost.
    pub(super) fn keeps_its_rest(&self, purse: PurseId) -> bool {
        let has_a_spend = self.lanes.at(Place::Closing(purse)).any(|it| !it.attempts.is_empty());
        (self.closings[&purse].is_own() || has_a_spend) && !planted!(self, ForgetsItsRest)
    }

    /// For when this device's page has listed what a closing moved. The closings with these keys go on.
    pub(super) fn struck_out(&mut self, purse: PurseId, going_on: &[Key]) {
        // Its rest counts none of these, though one epoch is left before they can be written off.
        let lapsed = self.lapsed_lanes(purse).filter(|it| it.is_still()).map(Lane::value).sum();
        self.report_loss(purse, lapsed, 0, 0);
        match self.closings.get(&purse).is_some_and(|it| going_on.contains(&it.key)) {
            true => self.go_on_from_rest(purse),
            false => self.discard(purse),
        }
        self.lose(purse);
        self.others.surveyed.remove(&purse);
    }

    fn go_on_from_rest(&mut self, purse: PurseId) {
        let basis = self.common.listing.purses[&purse].basis();
        let closure = self.edit_closure(purse);
        let stage = if closure.is_own() { Stage::Own } else { Stage::Sweep };
        closure.basis = basis;
        if closure.is_finished() {
            closure.pace = Pace::HeldUp;
        }
        self.set_stage(purse, stage);
    }

    /// For when a page that was read lists a closing's purse anew, or no more. It may be this device's own page,
    /// whose answer was lost. It has these `common` lanes.
    pub(super) fn overtaken(&mut self, purse: PurseId, common: &[Tip]) {
        let listed = self.common.listing.purses.get(&purse).filter(|_| self.keeps_its_rest(purse));
        let Some(Listed { start: Start::Rest(_, tips), .. }) = listed else {
            return self.discard(purse);
        };
        let own = BTreeSet::from_iter(self.lanes.at(Place::Closing(purse)).map(|it| it.ticket()));
        let is_here =
            |it: TicketId| own.contains(&it) || it.next().is_some_and(|it| own.contains(&it));
        let is_taken_in =
            |lane: &Lane| common.iter().any(|it| lane_of(it.ticket()) == lane_of(lane.ticket()));
        // A move that the page lacks is found only by following the rest from its start.
        if self.closings[&purse].is_own()
            && own.len() == tips.len()
            && tips.iter().map(Tip::ticket).all(is_here)
            && self.lanes.at(Place::Returning(purse)).all(is_taken_in)
        {
            self.abandon(Place::Returning(purse));
            self.go_on_from_rest(purse);
        } else {
            self.discard(purse);
            self.close_other(purse);
        }
    }

    /// Takes in the `tips` of a purse's newest page, if a closing has searched for that.
    pub(super) fn closing_found(&mut self, purse: PurseId, tips: Option<Vec<Tip>>) {
        match (self.closings.get(&purse).map(|it| it.stage), tips) {
            (Some(Stage::Find), None) if self.has_lanes(purse) => {
                self.doubt_all(Place::Closing(purse));
                self.set_stage(purse, Stage::Stop(0));
            }
            (Some(Stage::Find), None) => self.set_stage(purse, Stage::Seed),
            (Some(Stage::FindAgain), None) => self.set_stage(purse, Stage::Sweep),
            (Some(stage @ (Stage::Find | Stage::FindAgain)), Some(tips)) => {
                self.open_lanes(purse, tips);
                // A page lists the head as it was before it paid for that page.
                let next = if stage == Stage::Find { Stage::Stop(1) } else { Stage::Sweep };
                self.set_stage(purse, next);
            }
            _ => {}
        }
    }

    fn is_seeding(&self, purse: PurseId) -> bool {
        self.closings.get(&purse).is_some_and(|it| it.stage == Stage::Seed)
    }

    pub(super) fn seed_found(&mut self, purse: PurseId, notes: Notes) {
        if notes.lanes.first().map(|head| head.ticket) != Some(purse) {
            return self.seed_not_found(purse, true);
        }
        if self.is_seeding(purse) {
            self.open_lanes(purse, notes.lanes.into_iter().map(Tip::from).collect());
            self.set_stage(purse, Stage::Stop(0));
        }
    }

    pub(super) fn seed_not_found(&mut self, purse: PurseId, is_answer: bool) {
        if !self.is_seeding(purse) {
            return;
        }
        if is_answer && self.scene.is_beyond_recall(purse.opened()) {
            return self.set_stage(purse, Stage::Sweep);
        }
        self.closings.get_mut(&purse).expect("it was just there").pause.fail(self.now);
        self.fail(Cause::Passing, true);
        if is_answer {
            // The store has forgotten the draw, so only a page from its holder can help.
            self.set_stage(purse, Stage::Find);
        }
    }

    /// Whether a lane may be looked up or spent yet.
    pub(super) fn may_follow(&self, lane: &Lane) -> bool {
        let Place::Closing(purse) = lane.place else { return true };
        match self.closings[&purse].stage {
            Stage::Stop(_) => lane.is_head() && self.may_pay(),
            Stage::Sweep | Stage::Own => {
                self.may_pay() && !self.is_withheld(purse) || !lane.attempts.is_empty()
            }
            _ => false,
        }
    }

    /// Whether a closing has met far more calls than a last page should lack. Each look-up links one, and a
    /// provider can deny a page to bring that about. So it goes on only at the owner's word, or to keep the
    /// money from expiring.
    pub(super) fn is_withheld(&self, purse: PurseId) -> bool {
        let (Closure { walked, lanes, .. }, scene) = (self.closings[&purse], &self.scene);
        let is_young = |it: &Listed| scene.epoch < it.fresh + 2 * scene.period_length();
        walked > 2 * calls_per_page(lanes)
            && self.common.listing.purses.get(&purse).is_some_and(is_young)
            && !self.wishes.values().any(Wish::insists)
    }

    pub(super) fn count_walk(&mut self, purse: PurseId) {
        let lanes = self.lanes.sum(Place::Closing(purse)).lanes as u32;
        let closure = self.edit_closure(purse);
        (closure.walked, closure.lanes) = (closure.walked + 1, closure.lanes.max(lanes));
    }

    /// For each spend that is followed in a closing. False if that has ended it.
    pub(super) fn closing_met(
        &mut self,
        purse: PurseId,
        is_head: bool,
        is_foreign: bool,
        has_won: bool,
    ) -> bool {
        match self.closings[&purse].stage {
            // Another copy may have gone far, and its pages spare the walk.
            Stage::Own if is_foreign => self.discard(purse),
            Stage::Stop(spare) if is_head && has_won => self.stopped(purse, spare),
            Stage::Stop(spare) if is_head => {
                self.set_stage(purse, Stage::Stop(spare.saturating_sub(1)))
            }
            _ => {}
        }
        self.closings.contains_key(&purse)
    }

    fn stopped(&mut self, purse: PurseId, spare: i8) {
        self.set_stage(purse, if spare < 0 { Stage::FindAgain } else { Stage::Sweep });
    }

    /// Takes each closing one step on.
    pub(super) fn advance_closings(&mut self) -> Progress {
        let mut all = Progress::Done;
        for purse in Vec::from_iter(self.closings.keys().copied()) {
            let (progress, is_finished) = self.advance_closing(purse);
            let is_stuck =
                |it: &Closure| it.pause.is_on() || self.is_search_stuck(Subject::Purse(purse));
            let is_under_way = progress == Progress::Working
                && self.closings.get(&purse).is_some_and(|it| !is_stuck(it))
                && !self.lanes.at(Place::Closing(purse)).any(|it| self.is_stuck(it));
            if let Some(closure) = self.closings.get_mut(&purse) {
                closure.pace = match (is_finished, is_under_way) {
                    (true, _) => Pace::Finished,
                    (_, true) => Pace::UnderWay,
                    _ => Pace::HeldUp,
                };
            }
            all = all.max(progress);
        }
        all
    }

    /// Whether a lane has failed again and again, or waits for one that has.
    fn is_stuck(&self, lane: &Lane) -> bool {
        let source = lane.tip.hold.and_then(|source| self.lanes.find(source.ticket));
        let has_failed = |lane: &Lane| lane.live.pause.setbacks >= 2 && !lane.live.is_running;
        has_failed(lane) || source.is_some_and(|key| has_failed(&self.lanes[key]))
    }

    fn advance_closing(&mut self, purse: PurseId) -> (Progress, bool) {
        let (Closure { basis, epoch, stage, pause, .. }, place) =
            (self.closings[&purse], Place::Closing(purse));
        // What it began from may be so old that the store has forgotten how the money moved on.
        let has_expired = self.lanes.at(place).any(|it| !self.scene.is_alive(it.born()));
        let is_old = self.scene.epoch > epoch.saturating_add(2 * self.scene.period_length());
        let listed = self.common.listing.purses.get(&purse);
        let is_listed = listed.map(Listed::basis) == Some(basis);
        if stage == Stage::Own && has_expired && !planted!(self, TrustsAnOldCopy) {
            self.distrust(purse);
            return (Progress::Working, false);
        }
        if stage != Stage::Own && is_old || !is_listed && self.is_caught_up() {
            self.discard(purse);
            return (Progress::Working, false);
        }
        match (stage, listed.map(|it| (it.born, &it.start))) {
            (Stage::Sweep | Stage::Own, _) if self.is_withheld(purse) => {
                return (Progress::Done, false);
            }
            (Stage::Sweep | Stage::Own, _) => {
                let (progress, is_finished) = self.sweep(purse);
                return (progress.max(Progress::working_if(!is_listed)), is_finished && is_listed);
            }
            (Stage::Find | Stage::FindAgain, _)
                if !self.searches.contains_key(&Subject::Purse(purse)) =>
            {
                self.search(Subject::Purse(purse));
            }
            (Stage::Seed, Some((born, &Start::Draw(draw)))) => {
                let is_out =
                    self.jobs.chores().any(|task| matches!(task, Task::Seed(it) if *it == purse));
                if !is_out && self.is_over(pause) {
                    self.look_up(Task::Seed(purse), draw, (born, born));
                }
            }
            (Stage::Seed, _) => self.set_stage(purse, Stage::Sweep),
            (Stage::Stop(spare), _) => {
                match self.lanes.head_of(purse, place).map(|key| (key, &self.lanes[key])) {
                    // A smaller one cannot be refilled, and another closing may be counting it as dust.
                    Some((key, head))
                        if self.can_turn(head) && head.value() > self.scene.cost(1) =>
                    {
                        self.built_in(key, Purpose::Cancel, None);
                    }
                    Some((_, head)) if !head.is_still() && !self.is_stuck(head) => {}
                    _ => self.stopped(purse, spare),
                }
            }
            _ => {}
        }
        (Progress::Working, false)
    }

    fn calls_in(&self, purse: PurseId) -> usize {
        let lanes = self.lanes.at(Place::Held(purse)).chain(self.lanes.at(Place::Closing(purse)));
        lanes.filter(|it| it.live.paying.is_some() || it.live.is_running).count()
    }

    /// Whether the next page has room for the lanes that calls have in a purse. Until then no closing frees any of it.
    pub(super) fn can_list_rest(&self, purse: PurseId) -> bool {
        let busy = self.calls_in(purse);
        let listed = self.common.listing.purses.get(&purse).map_or(0, Listed::lanes);
        let moved = self.lanes.sum(Place::Returning(purse)).lanes.max(1);
        busy == 0
            || self.sheet_bytes() + (busy + moved).saturating_sub(listed) * limits::TIP_BYTES
                <= limits::SHEET_BYTES
    }

    fn sweep(&mut self, purse: PurseId) -> (Progress, bool) {
        let place = Place::Closing(purse);
        self.merge_all(place, |_| true);
        // Some of so many calls are always just ending, so a crossing takes the common purse's money first (F24).
        let is_uncrossed =
            |it: &Lane| !self.scene.is_current(it.born()) && it.value() > self.kept_in_common();
        let calls = self.calls_in(purse);
        let is_busy = calls > 0 && calls.max(self.lanes.paying()) > limits::THRONG / 2;
        let gives_way = is_busy && self.lanes.at(Place::Common).any(is_uncrossed);
        // Each move would need room on the page too, until none could list them all.
        if (gives_way || !self.can_list_rest(purse)) && !planted!(self, MovesEachLaneAlone) {
            return (Progress::Blocked, false);
        }
        let lanes = || self.lanes.at(place).chain(self.unchecked_returns(purse));
        if lanes().any(|it| self.progress_of(it) == Progress::Working && !self.is_stuck(it)) {
            return (Progress::Working, false);
        }
        let left = self.progress_at(place);
        // Unless somebody waits, a rest's lanes share one move and one page.
        let can_wait = self.closings[&purse].basis.is_some()
            && left == Progress::Blocked
            && self.calls.waiting() == 0
            && self.wishes.is_empty();
        let movable = self.lanes.at(place).find(|it| it.is_movable(&self.scene) && !can_wait);
        if let Some((key, value)) = movable.map(|lane| (lane.key, lane.value())) {
            self.split(key, Purpose::Return, (1, value - self.scene.cost(1)), Mark::Common);
            return (Progress::Working, false);
        }
        // A page that would only list the same lanes as a rest is not worth its price.
        let is_outdated = |it: &Listed| it.basis().is_none() || it.fresh < self.oldest_in(place);
        let is_finished = match left {
            _ if self.lanes.sum(Place::Returning(purse)).lanes > 0 => true,
            Progress::Done => true,
            Progress::Blocked => self.common.listing.purses.get(&purse).is_some_and(is_outdated),
            Progress::Working => false,
        };
        (left, is_finished)
    }

    /// What takes the place of a finished closing's purse on this page. `None` if only dust is left.
    pub(super) fn rest_of(&self, purse: PurseId, page: u64) -> Option<Listed> {
        let (scene, lanes) = (&self.scene, || self.lanes.at(Place::Closing(purse)));
        if lanes().all(|it| self.is_dust(it)) || planted!(self, DropsABusyLane) {
            return None;
        }
        let counts = |lane: &&Lane| !lane.is_still() || scene.is_alive(lane.born());
        let returned = self.lanes.sum(Place::Returning(purse)).value;
        let most = match self.common.listing.purses.get(&purse) {
            // A lane that is not followed to its end may have been sent more.
            Some(listed) if !self.knows_all_of(purse) => {
                listed.most.saturating_sub(returned).max(4 * scene.merge_cost())
            }
            _ => lanes().filter(counts).map(Lane::value).sum(),
        };
        let tips = self.lanes.tips_at(Place::Closing(purse));
        Some(Listed {
            born: purse.opened(),
            most,
            fresh: self.oldest_in(Place::Closing(purse)),
            start: Start::Rest(page, tips),
        })
    }
}
