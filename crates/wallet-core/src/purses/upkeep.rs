//! Work that no call is waiting for: the owner's goals, and the upkeep of each period (D7).

use quietmeter_protocol::Epoch;

use super::common::Amendment;
use super::jobs::{Cause, Task};
use super::lanes::{Lane, Place};
use super::pace::{Backoff, Progress};
use super::pages::{Sheet, TEXT_BYTES, Text};
use super::stored::encode;
use super::withdrawing::{Withdrawal, Withdrawn};
use super::{CallId, Effect, PageId, Paper, PurseId, Purses, Tick, limits};
use crate::{Millis, after};

/// Names the upkeep that a call has begun.
const UNASKED: CallId = CallId::MAX;

/// What the owner can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// All that is due. It waits for no call, and stops at its first failure.
    Upkeep,
    /// Fetches the refunds that may be waiting. It pays no fee.
    Collect,
    /// Collects, and finds out what other copies have done. It pays no fee. If it `is_thorough` it looks
    /// up every lane, and each then needs a built-in call before it pays for another.
    Check { is_thorough: bool },
    /// Takes back the spends that have not arrived.
    Cancel,
    /// Gives all the money a whole lifetime.
    Renew,
    /// Closes every purse, so that the balance is exact.
    Gather,
}

#[derive(Clone, Debug)]
pub(super) enum Aim {
    /// With the purses that it is to close, once it has chosen them. Calls may draw others meanwhile.
    Goal(Goal, Option<Vec<PurseId>>),
    Withdraw(Box<Withdrawal>),
}

#[derive(Clone, Debug)]
pub(super) struct Wish {
    pub aim: Aim,
    tick: Tick,
    since: Millis,
    epoch: Epoch,
}

impl Wish {
    pub fn may_pay(&self) -> bool {
        !matches!(self.aim, Aim::Goal(Goal::Collect | Goal::Check { .. }, _))
    }

    /// Whether it needs all of the money, whatever has to be looked up for that.
    pub fn insists(&self) -> bool {
        self.is(Goal::Gather) || self.is(Goal::Renew) || matches!(self.aim, Aim::Withdraw(_))
    }

    fn is(&self, goal: Goal) -> bool {
        matches!(self.aim, Aim::Goal(it, _) if it == goal)
    }
}

impl Purses {
    /// Works towards a goal until [`Effect::Done`], or until it is released.
    pub fn want(&mut self, id: CallId, goal: Goal, now: Millis) {
        self.wish(id, Aim::Goal(goal, None), now);
    }

    /// Begins the upkeep that is due, beside a call. Otherwise a program that only ever calls would file no
    /// page, and let most of its money expire.
    pub(super) fn start_upkeep(&mut self) {
        let start = self.scene.period_start();
        let is_due = self.common.signposted < Some(self.scene.period())
            || self.held.iter().any(|(id, it)| it.paged_oldest < start || self.is_page_due(*id));
        if is_due
            && !self.wishes.contains_key(&UNASKED)
            && self.common.live.unasked.until() <= Some(self.now)
        {
            self.want(UNASKED, Goal::Upkeep, self.now);
        }
    }

    pub(super) fn wish(&mut self, id: CallId, aim: Aim, now: Millis) {
        self.now = now;
        let wish = Wish { aim, tick: self.tick(), since: now, epoch: self.scene.epoch };
        self.wishes.insert(id, wish);
    }

    pub(super) fn pursue_goals(&mut self) {
        if self.wishes.is_empty() {
            return;
        }
        self.hurry();
        for (goal, mut wish) in self.wishes.clone() {
            let (before, Wish { tick, since, epoch, .. }) = (self.ticks, &wish);
            let began = (*tick, *since, *epoch);
            let end = match &mut wish.aim {
                Aim::Goal(aim, purses) => {
                    let progress = self.pursue(*aim, purses, began);
                    let waits =
                        progress == Progress::Blocked && matches!(aim, Goal::Renew | Goal::Gather);
                    (progress != Progress::Working && !waits)
                        .then_some(Effect::Done { goal, is_whole: true })
                }
                Aim::Withdraw(run) => {
                    let result = self.advance_withdrawal(run, began.0, began.1);
                    result.map(|result| Effect::Withdrawn { goal, result })
                }
            };
            // A step that has changed something may have left more to do.
            match end.filter(|_| self.ticks == before) {
                Some(end) => self.end_wish(goal, end),
                None => _ = self.wishes.insert(goal, wish),
            }
        }
    }

    fn end_wish(&mut self, id: CallId, end: Effect) {
        self.wishes.remove(&id);
        match end {
            _ if id != UNASKED => self.effects.push(end),
            Effect::Done { is_whole: true, .. } => self.common.live.unasked = Backoff::default(),
            _ => self.common.live.unasked.fail(self.now),
        }
    }

    fn pursue(
        &mut self,
        goal: Goal,
        purses: &mut Option<Vec<PurseId>>,
        (tick, since, epoch): (Tick, Millis, Epoch),
    ) -> Progress {
        match goal {
            Goal::Upkeep => {
                let length = self.scene.period_length();
                let (pages, upkeep) =
                    (self.file_due_pages(false), self.upkeep(epoch / length * length));
                let open = self
                    .lanes
                    .iter()
                    .map(|it| it.1)
                    .filter(|it| !it.attempts.is_empty() || it.tip.hold.is_some());
                let is_open =
                    |it: &&Lane| self.may_follow(it) && (!it.is_still() || it.tip.hold.is_some());
                Progress::of(
                    open.filter(is_open).map(|it| self.progress_of(it)).chain([pages, upkeep]),
                )
            }
            Goal::Collect => self.collect(tick),
            Goal::Check { is_thorough } => self.collect(tick).max(self.check(tick, is_thorough)),
            Goal::Cancel => match self.collect(tick) {
                Progress::Working => Progress::Working,
                _ => self
                    .take_back(|lane| lane.open_calls().all(|it| it.at <= since))
                    .max(self.cancel_payouts()),
            },
            Goal::Renew => self.renew_all(tick, epoch),
            Goal::Gather => self.gather(purses, tick),
        }
    }

    /// Tells those who wait of the jobs that keep failing.
    pub(super) fn report_trouble(&mut self) {
        let Some((cause, holds_up_calls)) = self.trouble.news.take() else { return };
        let (since, is_lasting) = (self.trouble.since.unwrap_or(self.now), cause == Cause::Lasting);
        if holds_up_calls {
            self.give_up_calls(since, is_lasting);
        }
        for (goal, wish) in self.wishes.clone() {
            // A voucher does not wait for the page that keeps its counterfoil.
            let (end, is_hasty) = match &wish.aim {
                Aim::Goal(aim, _) => (Effect::Done { goal, is_whole: false }, *aim == Goal::Upkeep),
                Aim::Withdraw(run) => {
                    match self.voucher(&run.order.payee).filter(|_| run.has_drawn()) {
                        Some(it) => (
                            Effect::Withdrawn { goal, result: Withdrawn::Voucher(it.clone()) },
                            true,
                        ),
                        None => (Effect::Withdrawn { goal, result: Withdrawn::Failed }, false),
                    }
                }
            };
            if is_lasting || is_hasty || self.now >= after(since.max(wish.since), self.patience) {
                self.end_wish(goal, end);
            }
        }
    }

    /// Looks up each of these lanes once from `since` on, unless a call has it.
    fn look_once(&mut self, since: Tick, is_it: impl Fn(&Lane) -> bool) -> Progress {
        let lanes = self
            .lanes
            .iter()
            .filter(|(_, it)| is_it(it) && it.live.paying.is_none() && self.may_follow(it));
        let mut progress = Progress::Done;
        for key in Vec::from_iter(lanes.map(|it| it.0)) {
            if self.lanes[key].live.doubted < since && !self.lanes[key].is_busy() {
                self.doubt(key);
                self.lanes.touch(key, |live| live.is_running = false);
            }
            let lane = &self.lanes[key];
            if lane.is_unchecked {
                progress = progress.max(lane.progress(&self.scene));
            }
        }
        progress
    }

    /// Fetches the refunds that may be waiting. Gateways have seen those tickets, or soon will.
    pub(super) fn collect(&mut self, since: Tick) -> Progress {
        self.look_once(since, |lane| lane.open_attempts().next().is_some())
    }

    /// Cancels the open calls of these lanes, unless a call has them.
    pub(super) fn take_back(&mut self, is_it: impl Fn(&Lane) -> bool) -> Progress {
        let open = self.lanes.iter().filter(|(_, it)| {
            it.open_calls().next().is_some()
                && it.live.paying.is_none()
                && self.may_follow(it)
                && is_it(it)
        });
        let mut progress = Progress::Done;
        for key in Vec::from_iter(open.map(|it| it.0)) {
            self.lanes.touch(key, |live| live.is_abandoned = true);
            let lane = &self.lanes[key];
            progress = progress.max(if self.can_turn(lane) {
                Progress::Working
            } else {
                lane.progress(&self.scene)
            });
        }
        progress
    }

    /// No ticket that this looks up pays for a call, unless it `is_thorough`.
    fn check(&mut self, since: Tick, is_thorough: bool) -> Progress {
        let is_due = move |lane: &Lane| {
            matches!(lane.place, Place::Held(_)) && (is_thorough || lane.is_head())
        };
        let own = self.look_once(since, |lane| {
            is_due(lane) || matches!(lane.place, Place::Arriving(..)) && !lane.tip.is_entry()
        });
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        self.review_held(false);
        let payouts =
            Vec::from_iter(self.common.listing.payouts.keys().copied().filter(|_| is_thorough));
        let payouts = Progress::of(payouts.into_iter().map(|it| self.check_payout(it, since)))
            .max(self.reclaim());
        let others = Vec::from_iter(self.others().map(|(id, _)| id));
        let is_expiring = |lane: &Lane| {
            !matches!(lane.place, Place::Loose | Place::Payout)
                && self.may_follow(lane)
                && self.scene.is_beyond_recall(lane.tip.born())
        };
        let expiring = Progress::working_if(self.lanes.iter().any(|it| is_expiring(it.1)));
        Progress::of(
            others
                .into_iter()
                .map(|purse| self.survey(purse, since))
                .chain([own, expiring, payouts]),
        )
    }

    /// For a device that stays.
    pub(super) fn tend(&mut self) {
        self.file_due_pages(true);
        self.merge_worn();
        if std::mem::take(&mut self.is_stirred) {
            self.upkeep(self.scene.period_start());
            self.merge_idle();
            // The first call then waits for no draw, and no time ties it to the deposit's entry.
            let is_without =
                self.held.is_empty() && self.closings.is_empty() && self.wishes.is_empty();
            if is_without && !self.common.live.has_drawn && self.calls.waiting() == 0 {
                self.draw(0, 0);
            }
            self.wake(after(self.now, limits::TENDING));
        }
    }

    /// All that is due in the period that began with the epoch `before`.
    fn upkeep(&mut self, before: Epoch) -> Progress {
        self.review_held(true);
        let (own, common) = (self.renew_held(before), self.tend_common());
        if self.lanes.sum(Place::Common).lanes > limits::COMMON_LANES && self.calls.waiting() == 0 {
            self.merge_common();
        }
        // This waits for no reading, so that it is done even by a process that never lives long.
        self.renew(
            Place::Common,
            (self.scene.epoch + 1).saturating_sub(self.scene.lifetime.div_ceil(2)),
        );
        let period = self.scene.period();
        if self.common.signposted >= Some(period) || own.max(common) == Progress::Working {
            return own.max(common);
        }
        let signpost = match self.common.live.upkeep.filter(|it| it.0 == period) {
            Some((_, since)) => {
                let old = (self.scene.epoch + 1).saturating_sub(2 * self.scene.period_length());
                self.keep(since, before, old)
            }
            None => self.read_signpost(period),
        };
        Progress::of([own, common, signpost])
    }

    pub(super) fn merge_common(&mut self) -> Progress {
        let scene = self.scene.clone();
        self.merge_all(Place::Common, |lane| scene.is_current(lane.tip.born()));
        self.progress_at(Place::Common)
    }

    fn read_signpost(&mut self, period: u32) -> Progress {
        let is_out = self.jobs.chores().any(|task| matches!(task, Task::Signpost(_)));
        if !is_out && self.is_over(self.common.live.pause) {
            let (job, page) = (self.start(Task::Signpost(period)), PageId::Signpost { period });
            self.effects.push(Effect::Read { job, page, from: self.scene.period_start() });
        }
        Progress::Working
    }

    pub(super) fn signpost_read(&mut self, period: u32, page: Option<Option<Text>>) {
        self.common.live.pause = Backoff::default();
        let Some(text) = page else { return self.common.live.upkeep = Some((period, self.tick())) };
        self.saw_signpost(period);
        if let Some(Text::Common(Sheet { lineage, number, .. })) = text {
            let last = self.common.last;
            if last.is_none_or(|last| last.0 != lineage) {
                self.edit_common().floor = None;
            }
            if last.is_none_or(|last| last.0 != lineage || last.1 < number) {
                self.fall_behind();
            }
        }
    }

    /// The epoch before which a renewal that is under way leaves no note, if one is.
    fn renewing_from(&self) -> Option<Epoch> {
        self.wishes.values().filter(|it| it.is(Goal::Renew)).map(|it| it.epoch).max()
    }

    /// Whether the last common page, or a note in it, is older than this period or a renewal allows.
    pub(super) fn is_page_stale(&self) -> bool {
        let before = self.renewing_from().unwrap_or(0).max(self.scene.period_start());
        self.common.last.is_none()
            || self.common.floor.unwrap_or(0).min(self.common.paged_oldest) < before
    }

    /// Closes the purses with notes from before the epoch `old`, renews the common lanes from `before`
    /// that one, files a page, and then this period's signpost.
    fn keep(&mut self, since: Tick, before: Epoch, old: Epoch) -> Progress {
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        let is_old =
            |it: &Self, fresh: Epoch, born: Epoch| fresh < old && it.scene.is_current(born);
        let aged = self.others().filter(|(_, it)| is_old(self, it.fresh, it.born));
        let mut progress = Progress::Done;
        for purse in Vec::from_iter(aged.map(|(id, _)| id)) {
            if self.has_adopted() && self.survey(purse, since) == Progress::Done {
                self.close_other(purse);
            }
            progress = Progress::Working;
        }
        let listed = &self.common.listing.purses;
        let is_closing = self
            .closings
            .keys()
            .filter_map(|id| listed.get(id))
            .any(|it| is_old(self, it.fresh, it.born));
        let is_holding =
            self.held.iter().any(|(id, it)| is_old(self, it.paged_oldest, id.opened()));
        if (is_closing || is_holding) && !planted!(self, SignpostsFirst) {
            progress = progress.max(Progress::Blocked);
        }
        progress = progress.max(self.renew(Place::Common, before));
        if progress != Progress::Done && !planted!(self, SignpostsFirst) {
            return progress;
        }
        let is_stale = self.common.last.is_none()
            || self.common.floor.unwrap_or(0).min(self.common.paged_oldest) < before;
        let filing = match is_stale {
            true => self.file_common(Amendment::default()),
            false if self.common.signposted >= Some(self.scene.period()) => Some(Progress::Done),
            false => self.file_signpost(),
        };
        filing.unwrap_or_else(|| self.close_for_fees())
    }

    fn file_signpost(&mut self) -> Option<Progress> {
        let is_out = self.jobs.is_filing(|page| !matches!(page, PageId::Purse { .. }));
        if is_out || !self.is_over(self.common.live.pause) {
            return Some(Progress::Working);
        }
        let ((lineage, number), epoch) = self.common.last.zip(self.common.floor)?;
        let (tips, listing) = (self.lanes.tips_at(Place::Common), self.common.listing.clone());
        let text = encode(&Text::Common(Sheet { lineage, number, epoch, tips, listing }));
        let payer = match self.payer(self.scene.page_cost(text.len())) {
            Ok(payer) if text.len() <= TEXT_BYTES => payer,
            Ok(_) => return None,
            Err(progress) => return progress,
        };
        let (id, floor) =
            (PageId::Signpost { period: self.scene.period() }, self.scene.period_start());
        self.file(payer, Paper { id, floor, text }, epoch, Amendment::default());
        Some(Progress::Working)
    }

    /// For when no lane at hand can pay for a page.
    pub(super) fn close_for_fees(&mut self) -> Progress {
        let enough = 2 * self.kept_in_common();
        let own =
            self.held.keys().find(|id| self.lanes.sum(Place::Held(**id)).value > enough).copied();
        let other =
            self.others().filter(|(_, it)| it.most > enough).map(|(id, it)| (it.born, id)).min();
        match (own, other) {
            _ if self.closings.values().any(|it| !it.is_finished) => return Progress::Blocked,
            (Some(purse), _) => self.close_own(purse),
            (None, Some((_, purse))) => self.close_other(purse),
            (None, None) => return Progress::Done,
        }
        Progress::Working
    }

    fn renew_all(&mut self, since: Tick, epoch: Epoch) -> Progress {
        if self.catch_up(since).max(self.collect(since)) == Progress::Working {
            return Progress::Working;
        }
        self.review_held(false);
        match (self.renew_held(epoch), self.tend_common()) {
            (Progress::Working, _) | (_, Progress::Working) => Progress::Working,
            (_, common) => self.keep(since, epoch, epoch).max(if self.has_old_money() {
                common
            } else {
                Progress::Done
            }),
        }
    }

    pub(super) fn gather(&mut self, purses: &mut Option<Vec<PurseId>>, since: Tick) -> Progress {
        if self.catch_up(since) == Progress::Working
            || self.others().next().is_some() && !self.has_adopted()
        {
            return Progress::Working;
        }
        let listed = &self.common.listing.purses;
        for purse in purses.get_or_insert_with(|| listed.keys().copied().collect()).clone() {
            if self.held.contains_key(&purse) {
                self.close_own(purse);
            } else if self.others().any(|(id, it)| id == purse && self.may_hold_money(it)) {
                self.close_other(purse);
            }
        }
        let moving = self.tend_common().max(self.cancel_payouts());
        moving.max(self.merge_common())
    }
}
