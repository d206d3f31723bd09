//! What the owner can ask for, and the next step towards each.

use quietmeter_protocol::{Epoch, Money};

use super::jobs::Cause;
use super::lanes::{Lane, Place, keys};
use super::note::MOST;
use super::pace::{Backoff, Progress};
use super::withdrawing::{Withdrawal, Withdrawn};
use super::{AllowanceOrder, CallId, Effect, Purpose, PurseId, Purses, Tick};
use crate::money::Order;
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
    Check {
        is_thorough: bool,
    },
    /// A thorough check that also follows others' purses, which links the calls that their pages lack.
    Count,
    /// Follows only the rests of closed purses, whose calls the end of their closing will link anyway.
    CountRests,
    /// Takes back the spends that have not arrived.
    Cancel,
    /// The same, but only for the calls that were [lost on their way](Purses::has_lost_calls).
    CancelLost,
    /// Gives all the money a whole lifetime.
    Renew,
    /// Closes every purse, so that the balance is exact. It ends early if it
    /// [awaits only an unsent spend](Purses::awaits_only_an_unsent_spend).
    Gather,
    Allowances(AllowanceOrder),
}

#[derive(Clone, Debug)]
enum Aim {
    /// With the purses that it is to close, once it has chosen them. Calls may draw others meanwhile.
    Goal(Goal, Option<Vec<PurseId>>),
    Withdraw(Box<Withdrawal>),
}

#[derive(Clone, Debug)]
pub(super) struct Wish {
    aim: Aim,
    tick: Tick,
    since: Millis,
    epoch: Epoch,
}

impl Wish {
    pub fn may_pay(&self) -> bool {
        match self.aim {
            Aim::Goal(Goal::Allowances(order), _) => order.may_pay(),
            Aim::Goal(Goal::Collect | Goal::Check { .. } | Goal::Count | Goal::CountRests, _) => {
                false
            }
            _ => true,
        }
    }

    /// Whether it needs all of the money, whatever has to be looked up for that.
    pub fn insists(&self) -> bool {
        self.is(Goal::Gather)
            || self.is(Goal::Renew)
            || matches!(self.aim, Aim::Withdraw(_) | Aim::Goal(Goal::Allowances(_), _))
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

    /// Works towards a voucher until [`Effect::Withdrawn`], or until `id` is released. `most` is the largest
    /// payout that the provider makes, if it has been asked.
    pub fn withdraw(&mut self, id: CallId, order: Order, most: Option<Money>, now: Millis) {
        self.wish(id, Aim::Withdraw(Withdrawal::new(order, most).into()), now);
    }

    pub(super) fn is_withdrawing(&self) -> bool {
        self.wishes.values().any(|it| matches!(it.aim, Aim::Withdraw(_)))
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

    fn wish(&mut self, id: CallId, aim: Aim, now: Millis) {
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
                    let waits = progress == Progress::Blocked
                        && (*aim == Goal::Renew
                            || *aim == Goal::Gather && !self.awaits_only_an_unsent_spend());
                    (progress != Progress::Working && !waits)
                        .then_some(Effect::Done { goal, is_whole: true })
                }
                Aim::Withdraw(run) => {
                    let result = self.advance_withdrawal(run, began.0, began.1).err().flatten();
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
                let pages =
                    if self.is_fee_refused { Progress::Done } else { self.file_due_pages(false) };
                let upkeep = self.upkeep(epoch / length * length);
                let open =
                    self.lanes.iter().filter(|it| !it.attempts.is_empty() || it.tip.hold.is_some());
                let is_open =
                    |it: &&Lane| self.may_follow(it) && (!it.is_still() || it.tip.hold.is_some());
                Progress::of(
                    open.filter(is_open).map(|it| self.progress_of(it)).chain([pages, upkeep]),
                )
            }
            Goal::Collect => self.collect(tick),
            Goal::Check { is_thorough } => self.collect(tick).max(self.check(tick, is_thorough)),
            Goal::Count => match self.collect(tick).max(self.check(tick, true)) {
                Progress::Working => Progress::Working,
                _ if self.others().next().is_some() && self.others.adopted_at < Some(since) => {
                    self.others.adopted_at = None;
                    Progress::working_if(!self.has_adopted())
                }
                _ => self.count(goal, tick),
            },
            Goal::CountRests => self.count(goal, tick),
            Goal::Cancel => match self.collect(tick) {
                Progress::Working => Progress::Working,
                _ => Progress::of([
                    self.take_back(|lane| lane.open_calls().all(|it| it.at <= since)),
                    self.cancel_built_ins(since),
                    self.cancel_payouts(),
                ]),
            },
            Goal::CancelLost => self.take_back(|lane| lane.live.is_abandoned),
            Goal::Renew => self.renew_all(tick, epoch),
            Goal::Gather => self.look_once(tick, Lane::is_promised).max(self.gather(purses, tick)),
            Goal::Allowances(order) => self.pursue_allowances(order, purses, tick),
        }
    }

    /// Tells those who wait of the jobs that keep failing.
    pub(super) fn report_trouble(&mut self) {
        let Some((cause, holds_up_calls)) = self.jobs.trouble.news.take() else { return };
        let (since, is_lasting) =
            (self.jobs.trouble.since.unwrap_or(self.now), cause == Cause::Lasting);
        if holds_up_calls {
            self.give_up_calls(since, is_lasting);
        }
        for (goal, wish) in self.wishes.clone() {
            let (end, is_hasty) = match &wish.aim {
                Aim::Goal(aim, _) => {
                    let is_hasty = *aim == Goal::Upkeep && goal != UNASKED;
                    (Effect::Done { goal, is_whole: false }, is_hasty)
                }
                // A voucher does not wait for the page that keeps its counterfoil.
                Aim::Withdraw(run) => {
                    let voucher = self.voucher(&run.order.payee).filter(|_| run.has_drawn());
                    let result = voucher.cloned().map_or(Withdrawn::Failed, Withdrawn::Voucher);
                    (Effect::Withdrawn { goal, result }, voucher.is_some())
                }
            };
            if is_lasting || is_hasty || self.now >= after(since.max(wish.since), self.patience) {
                self.end_wish(goal, end);
            }
        }
    }

    /// Looks up each of these lanes once from `since` on, unless a call has it.
    pub(super) fn look_once(&mut self, since: Tick, is_it: impl Fn(&Lane) -> bool) -> Progress {
        let lanes = self
            .lanes
            .iter()
            .filter(|it| is_it(it) && it.live.paying.is_none() && self.may_follow(it));
        let mut progress = Progress::Done;
        for key in keys(lanes) {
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

    /// Whether a call that was given up has never arrived. Only a cancel brings its reserve back.
    pub fn has_lost_calls(&self) -> bool {
        self.lanes.iter().any(Lane::has_a_lost_call)
    }

    /// Cancels the open calls of these lanes, unless a call has them.
    pub(super) fn take_back(&mut self, is_it: impl Fn(&Lane) -> bool) -> Progress {
        let open = self.lanes.iter().filter(|it| {
            it.open_calls().next().is_some()
                && it.live.paying.is_none()
                && self.may_follow(it)
                && is_it(it)
        });
        let mut progress = Progress::Done;
        for key in keys(open) {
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

    /// Shuts out the built-in calls from `since` or before that have not arrived. Their fees are pending.
    pub(super) fn cancel_built_ins(&mut self, since: Millis) -> Progress {
        let is_open = |lane: &&Lane| {
            lane.open_attempts().next().is_some_and(|it| it.at <= since && !it.purpose.is_call())
                && lane.open_calls().next().is_none()
                && !matches!(lane.place, Place::Payout | Place::Loose)
                && self.may_follow(lane)
        };
        let mut progress = Progress::Done;
        for key in keys(self.lanes.iter().filter(is_open)) {
            // A lane that is too large to spend plainly enters by itself.
            if self.can_turn(&self.lanes[key]) && self.lanes[key].value() <= MOST {
                self.built_in(key, Purpose::Cancel, None);
            }
            progress = progress.max(self.progress_of(&self.lanes[key]));
        }
        progress
    }

    /// One that `is_thorough` also asks about payouts, and about every lane even just after a call.
    pub(super) fn check(&mut self, since: Tick, is_thorough: bool) -> Progress {
        let is_due = move |lane: &Lane| {
            matches!(lane.place, Place::Held(_))
                && (is_thorough || lane.is_head() || !lane.attempts.is_empty())
        };
        let own = self.look_once(since, |lane| {
            is_due(lane) || matches!(lane.place, Place::Arriving(..)) && !lane.tip.is_entry()
        });
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        self.review_held(false);
        let own = if own == Progress::Working { own } else { own.max(self.ask_witnesses(since)) };
        let payouts =
            Vec::from_iter(self.common.listing.payouts.keys().copied().filter(|_| is_thorough));
        let payouts = Progress::of(payouts.into_iter().map(|it| self.check_payout(it, since)))
            .max(self.reclaim())
            .max(self.make_up())
            .max(self.count_lapsed_allowances(since));
        let others = Vec::from_iter(self.others().map(|(id, _)| id));
        let is_open = |lane: &Lane| match lane.place {
            Place::Loose | Place::Payout => false,
            // Its source may have been followed before it, and only a look-up finds the transfer then.
            Place::Common if self.is_tracing(lane) => true,
            _ => self.may_follow(lane) && self.scene.is_beyond_recall(lane.born()),
        };
        let is_open = self.lanes.iter().any(is_open) || !self.searches.is_empty();
        let surveys = others.into_iter().map(|purse| self.survey(purse, since));
        Progress::of(surveys.chain([own, Progress::working_if(is_open), payouts]))
    }

    /// Whether a closing is held up by a signed spend that a look-up has not found, and by no call. Its sender tells
    /// nobody when it leaves, so waiting would not help.
    pub fn awaits_only_an_unsent_spend(&self) -> bool {
        let closing = || self.lanes.iter().filter(|it| matches!(it.place, Place::Closing(_)));
        closing().any(|it| it.is_promised() && !it.is_unchecked)
            && !closing().any(|it| it.live.is_running || it.live.paying.is_some())
    }

    pub(super) fn has_a_wish_from(&self, tick: Tick) -> bool {
        self.wishes.values().any(|it| it.tick == tick)
    }

    pub(super) fn is_counting(&self) -> bool {
        self.wishes.values().any(|it| it.is(Goal::Count))
    }

    /// When the renewal began that is under way, if one is.
    pub(super) fn renewing_since(&self) -> Option<Tick> {
        self.wishes.values().filter(|it| it.is(Goal::Renew)).map(|it| it.tick).max()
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
            } else if self
                .others()
                .any(|(id, it)| id == purse && (self.may_hold_money(it) || it.most > 0))
            {
                self.close_other(purse);
            }
        }
        let moving = self.tend_common().max(self.cancel_payouts());
        moving.max(self.merge_common())
    }
}
