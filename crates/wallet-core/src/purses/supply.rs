//! Opening lanes for the calls that wait: renewals, splits side by side, and draws (F3, F13).
//!
//! A paid call locks its whole lane, so a burst needs a lane for each call. All that is lacking is
//! planned at once, for all calls of one need, and takes one round of splits or a draw and one round.

use super::lanes::{Place, Shelf};
use super::note::{MOST, money};
use super::pace::Progress;
use super::{Key, Mark, Purpose, Purses, Unpaid, limits};
use crate::money::round_reserves;

/// Beyond their reserves, calls lock about this fraction of a device's money at most. What is left of it is the slack.
const LOCKED_SHARE: u64 = 2;
/// One call takes at most this fraction of the slack, so that lanes shrink by degrees.
const SLACK_SHARE: u64 = 4;
/// The reserves that a draw takes after a purse that was soon used up.
const WORN_RESERVES: u64 = 256;

/// The smallest lane that is opened for calls of `need`. One with no more would be worn by its first.
fn least(need: u64) -> u64 {
    need + need / 4
}

fn power_of_two_within(most: usize) -> usize {
    most.checked_ilog2().map_or(0, |power| 1 << power)
}

impl Purses {
    /// Gives lanes to the calls that wait, and starts what the others need.
    pub(super) fn serve(&mut self) {
        if self.calls.waiting() > 0 {
            self.stop_calls_if_ended();
            self.keep_within_the_cap();
            self.spare_the_rest();
            if self.common.live.has_an_unlisted_purse {
                if !self.is_caught_up() && self.jobs.trouble.since.is_none() {
                    return;
                }
                self.review_held(false);
                // Catching up has failed, and a closing may have shown these tickets.
                for purse in self.unlisted_purses() {
                    for key in self.lanes.keys_at(Place::Held(purse)) {
                        self.lanes.edit(key, |lane| lane.is_shown = true);
                    }
                }
                self.common.live.has_an_unlisted_purse = false;
            }
            if self.await_witnesses() == Progress::Working {
                return;
            }
            let (favoured, mut needs) = (self.calls.favoured, self.calls.needs());
            let tick = |it: &Self, need| it.calls.oldest(need).map(|(_, call)| call.tick);
            // The largest go first, or smaller ones would split their lanes.
            for &need in needs.iter().rev() {
                if favoured.is_none() || tick(self, need) <= favoured {
                    self.multiply(need, self.wanted(need), true);
                    // A lane that is too large is still better than none.
                    self.assign(need, self.coming(need) == 0);
                }
            }
            needs.retain(|need| self.calls.waiting_for(*need) > 0);
            needs.sort_by_key(|need| tick(self, *need));
            let may_scan = !needs.is_empty() && self.may_scan();
            self.calls.favoured.take_if(|_| may_scan || needs.is_empty());
            for need in needs {
                let progress = self.find_money(need, may_scan);
                if progress == Progress::Working || self.calls.favoured.is_some() {
                    break;
                }
            }
            if self.calls.favoured != favoured {
                self.tick();
            }
        }
        match self.calls.just_served.take() {
            Some(need) if self.stays => self.work_ahead(need),
            Some(_) => self.start_upkeep(),
            None => {}
        }
    }

    /// Lowers the reserves that today's cap has no room for.
    fn keep_within_the_cap(&mut self) {
        let room = money(self.scene.room.nanos().saturating_sub(self.tools_prices()));
        for need in self.calls.needs() {
            while let Some((id, call)) = self.calls.oldest(need).filter(|it| it.1.reserve > room) {
                match round_reserves(call.demand.price, room).next() {
                    Some(it) => self.calls.enqueue(id, it, it.nanos() + self.scene.cost(0)),
                    None => self.turn_away(id, Unpaid::OverCap),
                }
            }
        }
    }

    /// The calls of `need` that the cap would let run now.
    pub(super) fn wanted(&self, need: u64) -> usize {
        let Some((_, call)) = self.calls.oldest(need) else { return 0 };
        let room = self.scene.room.nanos().saturating_sub(self.lanes.reserved());
        let allowed = room.checked_div(call.reserve.nanos()).unwrap_or(u64::MAX);
        self.calls.waiting_for(need).min(allowed.try_into().unwrap_or(usize::MAX))
    }

    /// The lanes that jobs are opening for calls of `need`.
    pub(super) fn coming(&self, need: u64) -> usize {
        let jobs = self.jobs.built_ins().filter(|(_, it)| it.yields.0 == need);
        jobs.filter(|(key, _)| !self.is_aside(&self.lanes[*key])).map(|(_, it)| it.yields.1).sum()
    }

    /// How many of `wanted` lanes are neither ready nor coming.
    pub(super) fn lacking(&self, need: u64, wanted: usize) -> usize {
        self.lacking_beside(self.lanes.fitting(need), need, wanted)
    }

    fn lacking_beside(&self, ready: impl Iterator, need: u64, wanted: usize) -> usize {
        match wanted - ready.take(wanted).count() {
            0 => 0,
            unready => unready.saturating_sub(self.coming(need)),
        }
    }

    /// How much more calls may lock beyond their reserves (F3).
    fn slack(&self) -> u64 {
        (self.at_hand() / LOCKED_SHARE).saturating_sub(self.lanes.locked_in_vain())
    }

    /// The calls that are open beyond [`limits::THRONG`].
    fn throng(&self) -> usize {
        self.lanes.paying().saturating_sub(limits::THRONG)
    }

    /// The most of the `slack` that one more call may lock. A fixed share would leave none after a hundred calls.
    fn share_of(&self, slack: u64) -> u64 {
        slack / (SLACK_SHARE + self.throng() as u64)
    }

    /// The ready lanes that calls of `need` can take in turn: those within the slack, and those too small to split.
    pub(super) fn snug(&self, need: u64) -> impl Iterator<Item = (u64, Key)> {
        let (mut slack, divisible) = (self.slack(), 2 * least(need) + self.scene.cost(2));
        self.lanes.fitting(need).filter(move |(value, _)| {
            let is_snug = *value < divisible || value - need <= self.share_of(slack);
            slack = slack.saturating_sub(if is_snug { value - need } else { 0 });
            is_snug
        })
    }

    /// Keeps some lanes ready, so that the next calls wait for no split.
    fn work_ahead(&mut self, need: u64) {
        let paying = self.lanes.paying();
        let spare = 1 + (paying / 4).min(limits::PURSE_LANES);
        let is_rich =
            || self.at_hand() / (4 * (paying + spare) as u64) >= least(need).saturating_mul(2);
        if self.calls.waiting() > 0 {
            return;
        }
        if self.scene.homes.are_in_use() {
            // A lane is locked until its ticket is back from far away, long after its call's answer.
            let spare =
                spare + if self.scene.homes.stays_near { limits::NEAR_LANES / 2 } else { 1 };
            let ready = self.lanes.shelf(Shelf::Ready, need).take(spare).count();
            let lacking = (spare - ready).saturating_sub(self.coming(need));
            if lacking > 0 && is_rich() && !self.open_at_homes(need, lacking) && paying > 1 {
                self.draw(need, spare);
            }
        } else if is_rich() {
            self.multiply(need, spare, self.throng() > 0);
            if paying > 1 && self.lacking(need, spare) > 0 {
                self.draw(need, spare);
            }
        }
    }

    /// Starts one renewal or split that gives calls of `need` lanes with homes. False if only a new purse could.
    fn open_at_homes(&mut self, need: u64, lacking: usize) -> bool {
        let room = |key: Key| self.room_at_homes(&self.lanes[key]);
        let whole = |shelf| {
            let fitting = self.lanes.shelf(shelf, least(need) + self.scene.cost(0));
            fitting.take(2 * limits::DRAW_LANES).find(|it| it.0 <= room(it.1)).map(|it| it.1)
        };
        let fewest = if self.scene.homes.stays_near { limits::NEAR_LANES } else { 2 };
        let wanted = fewest.max(lacking + self.throng() / 8);
        let plan = |key: Key| {
            let most = power_of_two_within((room(key) / self.smallest(need).max(1)) as usize);
            let (count, each) =
                self.plan_split(key, need, wanted.min(most)).filter(|_| most > 0)?;
            Some(((count, each.min(room(key) / count as u64)), key))
        };
        let large = |shelf| self.divisible(shelf, need).take(limits::DRAW_LANES);
        // The last lane that is ready stays, for the next call.
        let has_others = self.lanes.shelf(Shelf::Ready, need).nth(1).is_some();
        let lanes = large(Shelf::Spare).chain(large(Shelf::Ready).filter(|_| has_others));
        let split = lanes.map(|it| it.1).chain(self.free_heads()).filter_map(plan).max();
        match (whole(Shelf::Dull), split, whole(Shelf::Spare)) {
            (Some(key), ..) | (_, None, Some(key)) => self.turn(key).yields = (need, 1),
            (_, Some((split, key)), _) => {
                self.split(key, Purpose::Split, split, Mark::SamePurse).yields = (need, split.0);
            }
            _ => return self.coming(need) > 0,
        }
        true
    }

    /// The lanes on a shelf that are large enough to split, and whose purses are not full. The largest comes first.
    fn divisible(&self, shelf: Shelf, need: u64) -> impl Iterator<Item = (u64, Key)> {
        let has_room = |key: Key| self.lanes.sum(self.lanes[key].place).lanes < limits::PURSE_LANES;
        self.lanes.shelf(shelf, 2 * least(need)).rev().filter(move |it| has_room(it.1))
    }

    fn free_heads(&self) -> impl Iterator<Item = Key> {
        let heads = self.held.keys().filter_map(|id| self.lanes.head_of(*id, Place::Held(*id)));
        heads.filter(|key| {
            self.lanes[*key].is_free(&self.scene) && self.scene.is_current(self.lanes[*key].born())
        })
    }

    /// Starts renewals and splits in the held purses, until `wanted` lanes are ready or coming.
    fn multiply(&mut self, need: u64, wanted: usize, may_take_ready: bool) {
        let mut lacking = match may_take_ready {
            true => self.lacking_beside(self.snug(need), need, wanted),
            false => self.lacking(need, wanted),
        };
        while lacking > 0 {
            let gained = (self.renew_dull(need, lacking))
                .or_else(|| self.split_a_head(need, lacking))
                .or_else(|| may_take_ready.then(|| self.split_ready(need, lacking)).flatten());
            let Some(gained) = gained else { return };
            lacking = lacking.saturating_sub(gained);
        }
    }

    fn renew_dull(&mut self, need: u64, lacking: usize) -> Option<usize> {
        let fitting = || self.lanes.shelf(Shelf::Dull, need + self.scene.cost(0));
        let (smallest, largest) = (fitting().next()?.1, fitting().next_back()?.1);
        if let Some(split) = self.plan_split(largest, need, lacking - 1).filter(|_| lacking > 1) {
            self.split(largest, Purpose::Split, split, Mark::SamePurse).yields =
                (need, split.0 + 1);
            return Some(split.0 + 1);
        }
        self.turn(smallest).yields = (need, 1);
        Some(1)
    }

    fn split_a_head(&mut self, need: u64, lacking: usize) -> Option<usize> {
        // A burst arrives call by call, and has mostly grown by the time that a split is back.
        let expected = if self.stays { self.lanes.paying().max(3) } else { 0 };
        let usable = self.free_heads();
        let splits =
            usable.filter_map(|key| Some((self.plan_split(key, need, lacking + expected)?, key)));
        let (split, key) = splits.max()?;
        self.split(key, Purpose::Split, split, Mark::SamePurse).yields = (need, split.0);
        Some(split.0)
    }

    fn split_ready(&mut self, need: u64, lacking: usize) -> Option<usize> {
        let wanted = lacking + self.throng() / 8;
        let large = |shelf| self.divisible(shelf, need).take(2 * limits::DRAW_LANES);
        let (split, key) = (large(Shelf::Spare).chain(large(Shelf::Ready)))
            .find_map(|(_, key)| Some((self.plan_split(key, need, wanted)?, key)))?;
        self.split(key, Purpose::Split, split, Mark::SamePurse).yields = (need, split.0 + 1);
        Some(split.0)
    }

    /// The lanes that a held purse can still open.
    pub(super) fn room_in(&self, place: Place) -> usize {
        let opening = self.jobs.built_ins().filter(|(key, _)| self.lanes[*key].place == place);
        let lanes = self.lanes.sum(place).lanes + opening.map(|(_, it)| it.opens).sum::<usize>();
        limits::PURSE_LANES
            .saturating_sub(lanes)
            .min(limits::DEVICE_LANES.saturating_sub(self.lanes.len()))
    }

    /// What a head keeps for the pages of so many lanes.
    pub(super) fn kept_for_pages(&self, lanes: usize) -> u64 {
        limits::PAGES_KEPT * self.scene.page_cost(lanes * limits::TIP_BYTES)
    }

    /// The count and the size of the lanes that a split should open. Unless it is of a head, what it
    /// leaves is one more.
    fn plan_split(&self, key: Key, need: u64, wanted: usize) -> Option<(usize, u64)> {
        let (lane, lane_fee) = (&self.lanes[key], self.scene.lane_fee.nanos());
        let most =
            wanted.next_power_of_two().min(limits::SPLIT_LANES).min(self.room_in(lane.place));
        let keeping = |kept: u64, own_share: u64| {
            let value = lane.value().checked_sub(kept + self.scene.cost(0))?;
            let affordable =
                (value / (self.smallest(need) + lane_fee).max(1)).checked_sub(own_share)?;
            let count = power_of_two_within(affordable.min(most as u64) as usize) as u64;
            let each = (value - lane_fee * count).checked_div(count + own_share)?;
            (count > 0).then(|| (count as usize, each.min(self.lane_size(need))))
        };
        if lane.is_head() {
            return keeping(self.kept_for_pages(self.lanes.sum(lane.place).lanes + most), 0);
        }
        // If the purse's largest call could no longer take the lane, it would merge again what this splits.
        let large = if let Place::Held(purse) = lane.place { self.held[&purse].need } else { 0 };
        // Both sides wear down, so each gets half of what is to spare.
        let spare = lane.value().saturating_sub(large + least(need) * most as u64);
        let sparing =
            keeping(large + spare / 2, 0).filter(|it| large > least(need) && it.0 == most);
        sparing.or_else(|| keeping(0, 1))
    }

    /// The smallest lane that is worth opening now. Each costs three spends once it is worn, so a device that has
    /// many and keeps no call waiting would rather draw again.
    fn smallest(&self, need: u64) -> u64 {
        let size = self.lane_size(need);
        let can_wait = self.calls.waiting() == 0
            && self.lanes.len() >= limits::MANY_LANES
            && self.lanes.sum(Place::Common).value / limits::DRAW_SHARE >= size;
        least(need).max(if can_wait { size / 2 } else { 0 })
    }

    /// Large enough for many calls, for as long as most of the money stays out of the lanes that calls lock.
    pub(super) fn lane_size(&self, need: u64) -> u64 {
        let crowd = (self.lanes.paying() + self.calls.waiting()).max(4) as u64;
        let fair = self.at_hand() / crate::limits::WORKING_SHARE / crowd;
        let ample = need.saturating_mul(crate::limits::WORKING_RESERVES);
        // Half of what is snug, or the split's own fee would make the new lane too large.
        let snug = need.saturating_add(self.share_of(self.slack()) / 2);
        fair.min(ample).min(snug).max(least(need)).min(self.sparing_size(need).unwrap_or(u64::MAX))
    }

    /// Whether the built-in calls that are out in held purses leave enough for `lacking` more lanes.
    pub(super) fn will_multiply(&self, need: u64, lacking: usize) -> bool {
        let spare = self.jobs.built_ins().filter_map(|(key, spending)| {
            let lane = &self.lanes[key];
            let is_of_use = matches!(lane.place, Place::Held(_))
                && lane.live.call.is_none()
                && lane.live.pause.setbacks == 0
                && !self.is_aside(lane)
                && (spending.opens == 0 || self.room_in(lane.place) > 0);
            let given = spending.yields.0.saturating_mul(2 * spending.yields.1 as u64);
            is_of_use.then(|| lane.value().saturating_sub(given) / (2 * need).max(1))
        });
        spare.sum::<u64>() >= lacking as u64
    }

    /// The least that a device draws whose calls have quickly used up a purse, unless others have purses. An eighth
    /// of the rest would last even less long, and each such purse ends in a closing.
    fn after_wear(&self, need: u64) -> u64 {
        let is_worn = self.lanes.paying() == 0
            && self.held.values().any(|it| it.need >= need && it.has_paid_for_few_calls())
            && self.others().next().is_none();
        if is_worn { need.saturating_mul(WORN_RESERVES) } else { 0 }
    }

    /// A purse has only so many lanes, so what it holds beyond their reserves can serve no further call. Each one that a
    /// throng draws is smaller than the last, down to what fills its lanes.
    fn most_to_draw(&self, need: u64) -> u64 {
        if self.lanes.paying() + self.calls.waiting() <= limits::THRONG / 2 {
            return u64::MAX;
        }
        let share = self.lanes.sum(Place::Common).value / (4 * self.held.len().max(1) as u64);
        share.max(least(need).saturating_mul(limits::PURSE_LANES as u64))
    }

    /// Draws a purse for `lacking` calls of `need`, and for all others that wait. False if no lane of the
    /// common purse can give even one of them a lane now.
    pub(super) fn draw(&mut self, need: u64, lacking: usize) -> bool {
        if self.jobs.count(Purpose::Draw) > 0 {
            return true;
        }
        let scene = &self.scene;
        let is_full = self.common.listing.purses.len() >= limits::PURSES
            || self.is_ended()
            || self.lanes.len() + limits::DRAW_LANES > limits::DEVICE_LANES;
        let largest = self.drawable().map(|lane| (lane.value(), lane.key)).max();
        let Some((value, key)) = largest.filter(|it| it.0 >= need + 2 * scene.cost(1) && !is_full)
        else {
            return false;
        };
        let for_head = self.kept_for_pages(2 * limits::DRAW_LANES);
        let spare = value.saturating_sub(scene.cost(limits::DRAW_LANES) + self.kept_in_common());
        let others =
            self.calls.needs().into_iter().filter(|it| *it != need && 2 * least(*it) <= spare);
        let others = others.map(|it| (it, self.lacking(it, self.wanted(it)))).filter(|it| it.1 > 0);
        let classes = Vec::from_iter(others.chain([(need, lacking)]));
        let in_lanes_of = |size: &dyn Fn(u64) -> u64| {
            let each = classes.iter().map(|it| (size(it.0), it.1.min(limits::PURSE_LANES) as u64));
            each.map(|it| it.0.saturating_mul(it.1)).fold(0, u64::saturating_add).min(MOST)
        };
        let (wanted, bare) =
            (in_lanes_of(&|it| self.lane_size(it) + scene.cost(0)), in_lanes_of(&least));
        let each = classes.iter().map(|it| least(it.0)).fold(for_head, u64::max);
        let share = self.lanes.sum(Place::Common).value / limits::DRAW_SHARE;
        // A split's count is a power of two, so up to half of a lane is left over.
        let ample = (2 * wanted).min(spare - spare / 3).max(wanted + wanted / 7);
        // What one device takes to spare, another may lack. That one would then close its purse.
        let ample = if self.others().next().is_some() { ample.min(bare + bare / 7) } else { ample };
        // A burst is served sooner from a purse with plenty. A queue that lasts would have that locked in vain in each.
        let plenty = if self.lanes.paying() < limits::PURSE_LANES { 3 * bare } else { bare };
        let most = self.most_to_draw(need).max(plenty);
        let amount = share.max(ample + for_head).min(most);
        let amount = amount.max(self.after_wear(need)).max(2 * each).min(spare);
        let split = match [8, 4, 2].into_iter().find(|count| amount / count >= each) {
            Some(count) => (count as usize, amount / count),
            None if need == 0 => return false,
            // Lanes are equal, so most of the money goes to the head alone, which then splits.
            None => (1, amount.max(least(need) + for_head).min(value - scene.cost(1))),
        };
        self.split(key, Purpose::Draw, split, Mark::NewPurse);
        true
    }
}
