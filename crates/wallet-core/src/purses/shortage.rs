//! Finding money for calls that no split or draw can serve, by the cheapest way that can be enough:
//! merges in one purse, merges in the common purse, waiting for running calls, closing this device's
//! purses, closing others', and last a reserve below the tier.

use std::cmp::Reverse;

use quietmeter_protocol::Money;

use super::lanes::{Lane, Place};
use super::note::{MOST, money};
use super::pace::Progress;
use super::{Key, Mark, Purpose, PurseId, Purses, Tick, Unpaid, limits};
use crate::lanes::reserves::round_reserves;
use crate::limits::{LONG_CALL, TIER_PATIENCE};
use crate::{Millis, after, elapsed};

/// What merges would make of some lanes, in nano-dollars.
#[derive(Clone, Copy, Debug, Default)]
struct Stock {
    /// Of those that are free, or will be within moments.
    soon: u64,
    /// Of those that calls have.
    later: u64,
}

impl Purses {
    /// What a lane adds to another of this generation that it is merged into.
    fn net(&self, lane: &Lane) -> u64 {
        let counts = self.scene.is_alive(lane.tip.born()) && self.scene.is_current(lane.tip.born());
        if counts { lane.value().saturating_sub(self.scene.merge_cost()) } else { 0 }
    }

    fn stock(&self, place: Place) -> Stock {
        let mut stock = Stock::default();
        for (_, lane) in self.lanes.at(place) {
            let is_blocked = self.progress_of(lane) == Progress::Blocked;
            *if is_blocked { &mut stock.later } else { &mut stock.soon } += self.net(lane);
        }
        stock
    }

    /// For the calls of `need` that are left once ready lanes have been given out and others split.
    pub(super) fn find_money(&mut self, need: u64) -> Progress {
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
        if self.draw(need, lacking) {
            return Progress::Working;
        }
        self.hurry();
        let collecting = self.collect(tick);
        for purse in Vec::from_iter(self.held.keys().copied()) {
            if self.gather_in(purse, need, lacking) {
                self.calls.favoured = Some(tick).filter(|_| self.coming(need) == 0);
                return Progress::Working;
            }
        }
        let (common, tending) = (self.stock(Place::Common), self.tend_common());
        let has_room = self.common.listing.purses.len() < limits::PURSES;
        if common.soon >= need && has_room && self.lanes.len() < limits::DEVICE_LANES / 2 {
            let scene = self.scene.clone();
            let merges = self.merge_all(Place::Common, |lane| scene.is_current(lane.tip.born()));
            if merges > 0 || self.progress_at(Place::Common) == Progress::Working {
                return Progress::Working;
            }
        }
        match collecting.max(tending) {
            Progress::Working => Progress::Working,
            _ if self.coming(need) > 0 => Progress::Done,
            _ => self.widen(need, common, tending),
        }
    }

    /// Merges as few of a held purse's lanes as make up the `lacking` ones. False if it has too little.
    fn gather_in(&mut self, purse: PurseId, need: u64, lacking: usize) -> bool {
        let place = Place::Held(purse);
        // One lane is no source, and pays for the last split or renewal instead.
        let is_enough = |net: u64, cost: u64| net > 0 && net + cost >= need;
        if !is_enough(self.stock(place).soon, self.scene.cost(1)) {
            return false;
        }
        let free =
            self.lanes.at(place).filter(|(_, it)| it.is_free(&self.scene) && self.net(it) > 0);
        let mut free = Vec::from_iter(free.map(|(key, lane)| (self.net(lane), key)));
        free.sort_by_key(|it| Reverse(*it));
        let is_merging = |(key, it): &(Key, &super::spend::Spending)| {
            it.purpose == Purpose::Merge && self.lanes[*key].place == place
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
    fn widen(&mut self, need: u64, common: Stock, tending: Progress) -> Progress {
        let (id, call) = self.calls.oldest(need).expect("the caller has just seen it");
        let (tick, since, price) = (call.tick, call.since, call.demand.price.nanos());
        let starved = self.calls.starved_since(need).unwrap_or(since);
        let is_patient = !self.has_come(after(starved, TIER_PATIENCE));
        let will_return = |lane: &Lane| lane.live.paying.is_some() && lane.value() >= need;
        if is_patient
            && self
                .held
                .keys()
                .any(|id| self.lanes.at(Place::Held(*id)).any(|it| will_return(it.1)))
        {
            return self.wait_for_calls(tick, since, need);
        }

        // A closing costs a move and a merge, and the draw after it needs pages.
        let (toll, pages) =
            (self.scene.cost(1) + self.scene.merge_cost(), 2 * self.common_page_cost());
        let stocks = self.held.keys().map(|id| (self.stock(Place::Held(*id)), *id));
        let mut own = Vec::from_iter(stocks.map(|(it, id)| (it.soon.saturating_sub(toll), it, id)));
        own.sort_by_key(|it| Reverse(it.0));
        let soon = common.soon + own.iter().map(|it| it.0).sum::<u64>();
        let closing = self.closings.keys().map(|id| self.stock(Place::Closing(*id)).later);
        let later = closing.chain(own.iter().map(|it| it.1.later)).sum::<u64>() + common.later;
        let has_room = self.common.listing.purses.len() < limits::PURSES;
        if soon >= need + pages
            && need < MOST / 2
            && own.first().is_some_and(|it| it.0 > 0)
            && has_room
        {
            if !self.calls.may_close_own(id) {
                self.turn_away(id, Unpaid::Stuck);
                return Progress::Done;
            }
            let mut sum = common.soon;
            for (net, _, purse) in own {
                self.close_own(purse);
                sum += net;
                if sum >= need + pages {
                    break;
                }
            }
            return Progress::Working;
        }
        let in_one_purse = own.iter().map(|it| it.1.soon + it.1.later).max().unwrap_or(0);
        let most = (soon + later).saturating_sub(pages).max(in_one_purse);
        if is_patient && later > 0 && most >= need {
            return self.wait_for_calls(tick, since, need);
        }

        // Only now is the common purse read for a call: another device may have put money there.
        if self.catch_up(tick) == Progress::Working {
            return Progress::Working;
        }
        if self.cancel_payouts() == Progress::Working {
            return Progress::Working;
        }
        let others = self.others().map(|(id, it)| (it.born, id, it.most.saturating_sub(toll)));
        let mut others = Vec::from_iter(others.filter(|it| it.2 > 0 || !has_room));
        others.sort();
        let within_reach = soon + others.iter().map(|it| it.2).sum::<u64>();
        if within_reach >= need + pages && need < MOST / 2 && !others.is_empty() {
            if self.has_adopted() {
                let mut sum = soon;
                for (_, purse, most) in others {
                    self.close_other(purse);
                    sum += most;
                    if sum >= need + pages {
                        break;
                    }
                }
            }
            return Progress::Working;
        }

        let free = self.held.keys().flat_map(|id| self.lanes.at(Place::Held(*id)));
        let is_ready = |it: &Lane| {
            !it.is_head()
                && it.is_free(&self.scene)
                && it.is_plain(&self.scene)
                && it.attempts.is_empty()
        };
        let in_one_lane =
            free.filter(|it| is_ready(it.1)).map(|it| it.1.value()).max().unwrap_or(0);
        let in_one_purse = own.iter().map(|it| it.1.soon).fold(common.soon, u64::max);
        let attainable = within_reach.saturating_sub(pages).max(in_one_purse).max(in_one_lane);
        if self.lower_reserve(need, attainable) {
            return Progress::Done;
        }
        if later > 0 && (within_reach + later).saturating_sub(pages).max(most) >= price {
            return self.wait_for_calls(tick, since, price);
        }
        if self.closings.keys().any(|purse| self.is_withheld(*purse)) {
            self.turn_away(id, Unpaid::Withheld);
        } else if tending != Progress::Blocked || !self.has_old_money() {
            self.turn_away(id, Unpaid::Short);
        }
        Progress::Done
    }

    /// What merges would make of the common purse's lanes.
    pub(super) fn in_common(&self) -> u64 {
        self.stock(Place::Common).soon
    }

    /// Closes purses until the common one will have `amount`: this device's first, and then the oldest.
    /// It closes none if all would be too little.
    pub(super) fn close_for(&mut self, amount: u64) -> Progress {
        let own = self.held.keys().map(|id| (0, *id, self.lanes.sum(Place::Held(*id)).value));
        let others = self.others().filter(|it| self.may_hold_money(it.1));
        let mut purses = Vec::from_iter(own.chain(others.map(|(id, it)| (it.born, id, it.most))));
        purses.sort();
        let closing = self.closings.keys().map(|id| self.lanes.sum(Place::Closing(*id)).value);
        let mut sum = self.in_common();
        if sum + purses.iter().map(|it| it.2).chain(closing).sum::<u64>() < amount {
            return Progress::Done;
        }
        if purses.is_empty() {
            return Progress::of(
                self.closings.keys().map(|id| self.progress_at(Place::Closing(*id))),
            );
        }
        for (_, purse, most) in purses {
            if self.held.contains_key(&purse) {
                self.close_own(purse);
            } else if self.has_adopted() {
                self.close_other(purse);
            }
            sum += most;
            if sum >= amount {
                break;
            }
        }
        Progress::Working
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
        self.lanes.iter().map(|(_, lane)| lane).filter(stays).map(measure).sum()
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
