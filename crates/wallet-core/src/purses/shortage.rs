//! Finding money for calls that no split or draw can serve, by the cheapest way that can be enough:
//! merges in one purse, merges in the common purse, waiting for running calls, closing this device's
//! purses, closing others', and last a reserve below the tier.

use std::cmp::Reverse;

use quietmeter_protocol::Money;

use super::lanes::{Lane, Place};
use super::note::{MOST, money};
use super::pace::{Backoff, Progress};
use super::sparing::REFUND_TIME;
use super::spend::Spending;
use super::{Key, Mark, Purpose, PurseId, Purses, Tick, Unpaid, limits};
use crate::limits::{IDLE, LONG_CALL, TIER_PATIENCE};
use crate::money::round_reserves;
use crate::{Millis, after, elapsed};

/// What merges would make of some lanes, in nano-dollars.
#[derive(Clone, Copy, Debug, Default)]
struct Stock {
    /// Of those that are free, or will be within moments.
    soon: u64,
    /// Of those that calls have.
    later: u64,
}

/// What this device could raise without another's purse.
#[derive(Debug, Default)]
struct Means {
    common: u64,
    /// What closing each of its purses would bring now, richest first.
    own: Vec<(u64, PurseId)>,
    /// What calls have, in all purses.
    later: u64,
    /// The part of that which another device's calls have. That one's next calls will mostly take it first.
    contested: u64,
    /// The most that one of its purses has now, and once its calls have ended.
    in_one_purse: Stock,
}

impl Purses {
    /// What a lane adds to another of this generation that it is merged into.
    fn net(&self, lane: &Lane) -> u64 {
        let counts = self.scene.is_usable(lane.born());
        if counts { lane.value().saturating_sub(self.scene.merge_cost()) } else { 0 }
    }

    fn stock(&self, place: Place) -> Stock {
        let mut stock = Stock::default();
        for lane in self.lanes.at(place) {
            let is_blocked = self.progress_of(lane) == Progress::Blocked;
            *if is_blocked { &mut stock.later } else { &mut stock.soon } +=
                self.net(lane).saturating_sub(self.tools_price(lane));
        }
        stock
    }

    /// For the calls of `need` that are left once ready lanes have been given out and others split.
    pub(super) fn find_money(&mut self, need: u64, may_scan: bool) -> Progress {
        let Some((_, call)) = self.calls.oldest(need) else { return Progress::Done };
        let (tick, since, reserve, wanted) =
            (call.tick, call.since, call.reserve, self.wanted(need));
        if wanted == 0 {
            return self.free_a_reserve(tick, since, reserve);
        }
        let lacking = self.lacking(need, wanted);
        if lacking == 0 || self.will_multiply(need, lacking) {
            return Progress::Done;
        }
        if self.draw(need, lacking) || !may_scan {
            return Progress::Working;
        }
        self.hurry();
        let collecting = self.collect(tick);
        if self.gather_for((need, lacking, tick), false) {
            return Progress::Working;
        }
        let (common, tending) = (self.stock(Place::Common), self.tend_common());
        let has_room = self.common.listing.purses.len() < limits::PURSES;
        if common.soon >= need && has_room && self.lanes.len() < limits::DEVICE_LANES / 2 {
            let scene = self.scene.clone();
            let merges = self.merge_all(Place::Common, |lane| scene.is_current(lane.born()));
            if merges > 0 || self.progress_at(Place::Common) == Progress::Working {
                return Progress::Working;
            }
        }
        // The lanes that are set aside come last, and not while a running call will free another.
        let will_return = |lane: &Lane| {
            lane.live.paying.is_some_and(|it| elapsed(it.1, self.now) < TIER_PATIENCE)
                && lane.value() >= need + self.tools_price(lane)
                && !self.is_aside(lane)
        };
        if self.held_lanes().any(|it| self.is_aside(it)) {
            if self.coming(need) > 0 || self.held_lanes().any(will_return) {
                self.wake(after(self.now, TIER_PATIENCE));
                return Progress::Done;
            } else if self.gather_for((need, lacking, tick), true) {
                return Progress::Working;
            }
        }
        match collecting.max(tending) {
            Progress::Working => Progress::Working,
            _ if self.coming(need) > 0 => Progress::Done,
            _ => self.widen(need, tending),
        }
    }

    pub(super) fn is_aside(&self, lane: &Lane) -> bool {
        self.scene.homes.avoids(lane.home())
    }

    /// False if no held purse has enough, with or without the lanes that are set aside.
    fn gather_for(&mut self, (need, lacking, tick): (u64, usize, Tick), with_all: bool) -> bool {
        let purses = Vec::from_iter(self.held.keys().copied());
        let is_found = purses.into_iter().any(|it| self.gather_in(it, need, lacking, with_all));
        if is_found {
            self.calls.favoured = Some(tick).filter(|_| self.coming(need) == 0 && !with_all);
        }
        is_found
    }

    /// Merges as few of a held purse's lanes as make up the `lacking` ones. False if it has too little.
    fn gather_in(&mut self, purse: PurseId, need: u64, lacking: usize, with_all: bool) -> bool {
        let place = Place::Held(purse);
        // One lane is no source, and pays for the last split or renewal instead.
        let is_enough = |net: u64, cost: u64| net > 0 && net + cost >= need;
        let lanes = self.lanes.at(place).filter(|it| with_all || !self.is_aside(it));
        let soon = lanes.clone().filter(|it| self.progress_of(it) != Progress::Blocked);
        if !is_enough(soon.map(|it| self.net(it)).sum(), self.scene.cost(1)) {
            return false;
        }
        let free = lanes.filter(|it| it.is_free(&self.scene) && self.net(it) > 0);
        let mut free = Vec::from_iter(free.map(|lane| (self.net(lane), lane.key)));
        free.sort_by_key(|it| Reverse(*it));
        let is_merging = |(key, it): &(Key, &Spending)| {
            let lane = &self.lanes[*key];
            let is_of_use = match self.is_aside(lane) {
                true => with_all && (it.purpose == Purpose::Merge || it.yields.0 == need),
                false => it.purpose == Purpose::Merge,
            };
            is_of_use && lane.place == place
        };
        let merges = lacking.saturating_sub(self.jobs.built_ins().filter(is_merging).count());
        if merges == 0 || !is_enough(free.iter().map(|it| it.0).sum(), self.scene.cost(1)) {
            return true;
        }
        let ((net, largest), has_room) = (free[0], self.room_in(place) > 0);
        if is_enough(net, self.scene.cost(1)) && self.lanes[largest].is_head() {
            if has_room {
                // The head gives up what it kept for pages.
                let each = self.lane_size(need).min(net + self.scene.cost(1));
                self.split(largest, Purpose::Split, (1, each), Mark::SamePurse).yields = (need, 1);
                return true;
            }
            let smallest = free.iter().skip(1).rev().take(2).map(|it| it.1).collect();
            return self.merge(smallest, 1) > 0;
        }
        if is_enough(net, self.scene.cost(1)) && self.is_aside(&self.lanes[largest]) {
            self.turn(largest).yields = (need, 1);
            return true;
        }
        let (mut sum, wanted) = (self.scene.cost(1), need.saturating_mul(lacking as u64));
        let is_needed = |(net, _): &&(u64, Key)| {
            sum += net;
            sum - net < wanted
        };
        let needed = free.iter().take_while(is_needed).map(|it| it.1).collect();
        self.merge(
            needed,
            if lacking == 1 { limits::PURSE_LANES } else { merges.max(limits::CHORES) },
        ) > 0
    }

    /// For when no one purse has enough that is free.
    fn widen(&mut self, need: u64, tending: Progress) -> Progress {
        let (id, call) = self.calls.oldest(need).expect("the caller has just seen it");
        let (tick, since, price) = (call.tick, call.since, call.demand.price.nanos());
        let starved = self.calls.starved_since(need).unwrap_or(since);
        let is_patient = !self.has_come(after(starved, TIER_PATIENCE));
        let will_return = |lane: &Lane| {
            lane.live.paying.is_some() && lane.value() >= need + self.tools_price(lane)
        };
        if is_patient && self.held_lanes().any(will_return) {
            return match self.claim_a_share(need, tick) {
                Progress::Done => self.wait_for_calls(tick, since, need),
                claiming => claiming,
            };
        }

        // The draw after a closing needs pages, and no lane could hold much more than this.
        let (means, pages) = (self.means(), 2 * self.common_page_cost());
        let wanted = if need < MOST / 2 { need + pages } else { u64::MAX };
        let has_room = self.common.listing.purses.len() < limits::PURSES;
        let soon = means.common + means.own.iter().map(|it| it.0).sum::<u64>();
        if soon >= wanted && soon > means.common && has_room {
            // A closing would take back what was drawn for that call, which would then draw it again.
            if self.is_serving_a_call_before(tick) {
                return Progress::Done;
            }
            if !self.calls.may_close_own(id) {
                self.turn_away(id, Unpaid::Stuck);
                return Progress::Done;
            }
            return self.close_until(&means.own, wanted.saturating_sub(means.common));
        }
        let with_calls = (soon + means.later).saturating_sub(pages).max(means.in_one_purse.later);
        if is_patient && means.later > means.contested && with_calls >= need + means.contested {
            return self.wait_for_calls(tick, since, need);
        }

        // Only now is the common purse read for a call: another device may have put money there.
        if self.catch_up(tick) == Progress::Working || self.cancel_payouts() == Progress::Working {
            return Progress::Working;
        }
        let others =
            Vec::from_iter(self.others_by_age().into_iter().filter(|it| it.0 > 0 || !has_room));
        let within_reach = soon + others.iter().map(|it| it.0).sum::<u64>();
        if within_reach >= wanted && !others.is_empty() {
            return self.close_until(&others, wanted.saturating_sub(soon));
        }

        let in_one_lane = self.lanes.fitting(0).map(|it| it.0).max().unwrap_or(0);
        let unclosed = means.in_one_purse.soon.max(means.common).max(in_one_lane);
        if self.lower_reserve(need, within_reach.saturating_sub(pages).max(unclosed)) {
            return Progress::Done;
        }
        let at_last = (within_reach + means.later).saturating_sub(pages).max(with_calls);
        if means.later > 0 && at_last >= price {
            return self.wait_for_calls(tick, since, price);
        }
        if self.tools_prices() > 0 && !self.has_come(after(since, REFUND_TIME)) {
            return Progress::Blocked;
        }
        if self.closings.keys().any(|purse| self.is_withheld(*purse)) {
            self.turn_away(id, Unpaid::Withheld);
        } else if tending != Progress::Blocked || !self.will_cross() {
            self.turn_away(id, Unpaid::Short);
        }
        Progress::Done
    }

    /// Whether a lane is being made for a call that came before `tick`.
    fn is_serving_a_call_before(&self, tick: Tick) -> bool {
        let is_earlier = |need: &u64| self.calls.oldest(*need).is_some_and(|it| it.1.tick < tick);
        let mut earlier = self.calls.needs().into_iter().filter(is_earlier);
        earlier.any(|need| self.coming(need) > 0 || self.will_multiply(need, 1))
    }

    /// For a device whose calls take turns at too few lanes. It closes a purse that has more than all of its own.
    /// It does so ever more seldom, since there may be too little for all.
    fn claim_a_share(&mut self, need: u64, since: Tick) -> Progress {
        let (now, until) = (self.now, self.calls.claims.until().unwrap_or(0));
        if now >= after(until, IDLE) {
            self.calls.claims = Backoff::default();
        }
        let richest = self.others_by_age().into_iter().max();
        let is_short = 2 * self.wanted(need) >= self.lanes.paying() && now >= until;
        match richest.filter(|it| is_short && it.0 > self.at_hand() + need) {
            None => Progress::Done,
            Some(_) if self.catch_up(since) == Progress::Working => Progress::Working,
            Some(_) if !self.has_adopted() => Progress::Working,
            Some((_, purse)) => {
                self.calls.claims.begin(limits::CLAIM_PAUSE, now);
                self.close_other(purse);
                Progress::Working
            }
        }
    }

    pub(super) fn held_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.held.keys().flat_map(|id| self.lanes.at(Place::Held(*id)))
    }

    /// What closing a purse costs besides its merges: a move, and one more merge.
    fn toll(&self) -> u64 {
        self.scene.cost(1) + self.scene.merge_cost()
    }

    fn means(&self) -> Means {
        let common = self.stock(Place::Common);
        let mut means = Means { common: common.soon, later: common.later, ..Means::default() };
        for (purse, closure) in &self.closings {
            let later = self.stock(Place::Closing(*purse)).later;
            means.later += later;
            means.contested += if closure.is_own() { 0 } else { later };
        }
        for purse in self.held.keys() {
            let Stock { soon, later } = self.stock(Place::Held(*purse));
            match self.can_list_rest(*purse) {
                true => means.own.push((soon.saturating_sub(self.toll()), *purse)),
                false => means.later += soon,
            }
            means.later += later;
            let most = means.in_one_purse;
            means.in_one_purse =
                Stock { soon: most.soon.max(soon), later: most.later.max(soon + later) };
        }
        means.own.sort_by_key(|it| Reverse(*it));
        means
    }

    /// The most that closing each of the others' purses can bring, oldest first.
    fn others_by_age(&self) -> Vec<(u64, PurseId)> {
        let mut others =
            Vec::from_iter(self.others().map(|(id, it)| (it.most.saturating_sub(self.toll()), id)));
        // Of those of one epoch, the richest is the likeliest to have lanes that no call needs.
        others.sort_by_key(|(most, id)| (id.opened(), Reverse(*most)));
        others
    }

    /// Closes one of these purses, and as many more, in their order, as bring `amount`.
    fn close_until(&mut self, purses: &[(u64, PurseId)], mut amount: u64) -> Progress {
        for &(net, purse) in purses {
            if self.held.contains_key(&purse) {
                self.close_own(purse);
            } else if self.has_adopted() {
                self.close_other(purse);
            }
            amount = amount.saturating_sub(net);
            if amount == 0 {
                break;
            }
        }
        Progress::Working
    }

    /// What merges would make of the common purse's lanes.
    pub(super) fn in_common(&self) -> u64 {
        self.stock(Place::Common).soon
    }

    /// Closes purses until the common one will have `amount`: this device's first, and then the oldest.
    /// It closes none if all would be too little.
    pub(super) fn close_for(&mut self, amount: u64) -> Progress {
        let own = self.held.keys().map(|id| (self.lanes.sum(Place::Held(*id)).value, *id));
        let others = self.others_by_age().into_iter().filter(|it| it.0 > 0);
        let (purses, lacking) =
            (Vec::from_iter(own.chain(others)), amount.saturating_sub(self.in_common()));
        let closing = self.closings.keys().map(|id| Place::Closing(*id));
        let coming = closing.clone().map(|it| self.lanes.sum(it).value).sum::<u64>();
        if coming + purses.iter().map(|it| it.0).sum::<u64>() < lacking {
            Progress::Done
        } else if purses.is_empty() {
            Progress::of(closing.map(|it| self.progress_at(it)))
        } else {
            self.close_until(&purses, lacking)
        }
    }

    /// The last of the money. A round reserve says less about the wallet than its balance would.
    fn lower_reserve(&mut self, need: u64, attainable: u64) -> bool {
        let (id, call) = self.calls.oldest(need).expect("the caller has just seen it");
        let most = money(attainable.min(need.saturating_sub(1)).min(MOST));
        let rounder = round_reserves(call.demand.price, most.min(call.reserve));
        let lower = [call.reserve].into_iter().filter(|it| *it <= most).chain(rounder).next();
        let Some(reserve) = lower.filter(|it| it.nanos() < need) else { return false };
        self.calls.enqueue(id, reserve, reserve.nanos());
        self.tick();
        true
    }

    /// What the calls hold that came before `since`, or have run for long. No call is held back for them.
    fn staying(&self, since: Millis, measure: impl Fn(&Lane) -> u64) -> u64 {
        let stays = |lane: &&Lane| match lane.live.paying {
            Some((_, began)) => began < since || elapsed(began, self.now) > LONG_CALL,
            None => lane.progress(&self.scene) == Progress::Blocked,
        };
        self.lanes.iter().filter(stays).map(measure).sum()
    }

    /// Holds later calls back if the end of those that overtook this one would be enough.
    fn wait_for_calls(&mut self, tick: Tick, since: Millis, need: u64) -> Progress {
        let has_rivals = self.calls.needs().first().is_some_and(|it| *it < need);
        if has_rivals && self.at_hand().saturating_sub(self.staying(since, Lane::value)) >= need {
            self.calls.favoured = Some(tick);
        }
        Progress::Blocked
    }

    /// For a call that only open reserves keep over the cap. Ignoring one that nobody attends to will not
    /// do, since a relay may still deliver its spend.
    fn free_a_reserve(&mut self, tick: Tick, since: Millis, reserve: Money) -> Progress {
        self.hurry();
        self.collect(tick);
        self.take_back(|lane| !lane.is_promised());
        if self.staying(since, Lane::reserved) + reserve.nanos() <= self.scene.room.nanos() {
            self.calls.favoured = Some(tick);
        }
        Progress::Blocked
    }
}
