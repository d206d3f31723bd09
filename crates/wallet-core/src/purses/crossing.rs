//! Taking the money into a new generation of notes (K5, K6, F9).
//!
//! A gate is used up by whatever passes. So the old generation's money is first gathered in one lane, and a page gives
//! that lane its gates. A lane's spends are in one order for all copies, so each copy that could send to a gate has seen
//! whether it has been sent to. What calls or payouts hold up follows later, by the [room](super::rooms) that was left.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation};

use super::amending::Amendment;
use super::lanes::{Lane, Place};
use super::note::{MOST, Tip, lane_of, money};
use super::pace::Progress;
use super::pages::{Gate, Listed};
use super::{Funds, Key, Mark, Notes, Purpose, PurseId, Purses, Send, Tick, limits};
use crate::money::Remainder;
use crate::{Millis, after};

/// When a device noticed that there is money to take into a `generation`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Noticed {
    generation: Generation,
    tick: Tick,
    at: Millis,
}

/// How far an old generation's money has got. It follows afresh from the lanes at each step.
enum Stage {
    /// Others still hold these purses of it.
    Scattered(Vec<PurseId>),
    /// More of it is moments away, which spares a second crossing.
    Coming,
    /// All that is free is in the common purse. Calls, payouts or allowances hold up the rest.
    InPart,
    Whole,
}

/// The smallest of `gates` that has room for `amount`, or else the largest. Each has whether its deposit may be lost, and
/// its room, and they are in order. Money stays at a lost deposit's gate, so all others are filled first.
fn choose(gates: &mut Vec<(bool, u64, TicketId)>, amount: u64) -> Option<(u64, TicketId)> {
    let is_lost = gates.first()?.0;
    let best = &gates[..gates.partition_point(|it| it.0 == is_lost)];
    let at = best.iter().position(|it| it.1 >= amount).unwrap_or(best.len() - 1);
    let (_, room, gate) = gates.remove(at);
    Some((room, gate))
}

/// Money that has come from an allowance has none, nor has that which has gone into one.
fn gate_of(listed: TicketId, switch: Epoch) -> Option<TicketId> {
    listed.gate(switch).filter(|_| listed.index() == 0)
}

impl Purses {
    pub(super) fn may_hold_money(&self, purse: &Listed) -> bool {
        purse.basis().is_none() || purse.most > self.scene.merge_cost()
    }

    /// A planted mistake, by which the model also stalls a visit.
    fn waits_in_vain(&self) -> bool {
        [planted!(self, WaitsForAPageInVain), planted!(self, LeavesAStalledVisit)].contains(&true)
    }

    fn old_generations(&self) -> BTreeSet<Generation> {
        if self.scene.generation() == 0 {
            return BTreeSet::new();
        }
        let lanes = self.lanes.at(Place::Common).filter(|it| !self.is_unfunded(it));
        let lanes = lanes.filter(|it| it.tip.hold.is_some() || self.scene.is_worth_moving(&it.tip));
        let purses = self
            .common
            .listing
            .purses
            .iter()
            .filter(|it| !self.is_emptied(*it.0) || self.waits_in_vain());
        let purses = purses.map(|it| it.1).filter(|it| self.may_hold_money(it));
        let births = lanes
            .map(|it| it.born())
            .chain(purses.map(|it| it.born))
            .chain(self.common.listing.allowances.births())
            .chain(self.common.listing.payouts.keys().map(|it| it.opened()));
        births
            .filter(|born| !self.scene.is_current(*born))
            .map(|born| self.scene.schedule.of(born))
            .collect()
    }

    /// Whether some money has yet to cross into this generation.
    pub fn has_old_money(&self) -> bool {
        !self.old_generations().is_empty()
    }

    /// The same, in an account that has gates. An allowance has none.
    pub(super) fn will_cross(&self) -> bool {
        self.has_old_money() && self.has_deposits()
    }

    /// What has yet to reach the current generation, if anything has.
    pub fn remainder(&self) -> Option<Remainder> {
        let is_a_gate = |it: &Lane| {
            matches!(it.tip.funds, Funds::Gate { .. } | Funds::Room(_))
                && self.scene.is_worth_moving(&it.tip)
                && !self.is_unfunded(it)
        };
        if !self.has_old_money() && !self.lanes.at(Place::Common).any(is_a_gate) {
            return None;
        }
        let others = self.others().filter(|it| !self.scene.is_current(it.1.born));
        let mut rest = Remainder { amount: others.map(|it| it.1.most).sum(), lanes: 0, open: 0 };
        for lane in self.lanes.iter().filter(|it| it.place != Place::Loose) {
            if is_a_gate(lane) || !self.scene.is_current(lane.born()) {
                let payout = self.common.listing.payouts.get(&lane.ticket());
                let is_withdrawn = payout.is_some_and(|it| it.paid.is_some());
                rest.amount += if is_withdrawn { 0 } else { lane.value() };
                rest.lanes += 1;
                rest.open +=
                    usize::from(lane.place == Place::Payout || lane.open_calls().next().is_some());
            }
        }
        Some(rest)
    }

    /// The next step for the oldest generation whose money can move. The closings and payouts are `gathering`.
    pub(super) fn cross(&mut self, gathering: Progress) -> Progress {
        let old =
            Vec::from_iter(self.held.keys().copied().filter(|id| {
                !self.scene.is_current(id.opened()) && id.opened() <= self.scene.epoch
            }));
        let gathering = gathering.max(Progress::working_if(!old.is_empty()));
        old.into_iter().for_each(|purse| self.close_own(purse));
        let (generations, current) = (self.old_generations(), self.scene.generation());
        if generations.first().is_none_or(|oldest| *oldest > current) {
            return Progress::Done;
        }
        let known = self.common.live.crossing.filter(|it| it.generation == current);
        let noticed = known.unwrap_or_else(|| Noticed {
            generation: current,
            tick: self.tick(),
            at: self.now,
        });
        self.common.live.crossing = Some(noticed);
        if self.catch_up(noticed.tick) == Progress::Working {
            return Progress::Working;
        }
        // Holders close their own purses, which looks up none of their calls.
        let is_new = self.scene.schedule.first_epoch(current) == Some(self.scene.epoch);
        let grace =
            if is_new && self.stays { after(noticed.at, limits::SWITCH_GRACE) } else { noticed.at };
        let mut earlier = Progress::Done;
        for generation in generations.into_iter().filter(|it| *it < current) {
            earlier = earlier.max(match self.stage_of(generation, gathering, earlier) {
                Stage::Scattered(purses) => {
                    if self.has_adopted() && self.has_come(grace) {
                        purses.into_iter().for_each(|purse| self.close_other(purse));
                    }
                    Progress::Working
                }
                Stage::Coming => Progress::Blocked,
                Stage::InPart => self.send_gathered(generation, false).max(Progress::Blocked),
                Stage::Whole => self.send_gathered(generation, true),
            });
            if earlier == Progress::Working {
                break;
            }
        }
        earlier
    }

    /// The `earlier` generations' money has yet to pass through this one, unless they are done.
    fn stage_of(&self, generation: Generation, gathering: Progress, earlier: Progress) -> Stage {
        let is_of_it = |born| self.scene.schedule.of(born) == generation;
        let others = self.others().filter(|(_, it)| is_of_it(it.born) && self.may_hold_money(it));
        let others = Vec::from_iter(others.map(|(id, _)| id));
        if !others.is_empty() {
            return Stage::Scattered(others);
        }
        // They say themselves how they stand.
        let payouts = self.common.listing.payouts.keys();
        // One that no lane can pay a page for would be waited for in vain.
        let can_file =
            || !matches!(self.payer(self.common_page_cost()), Err(None)) || self.waits_in_vain();
        let closings = self.closings.iter().filter(|it| !it.1.is_finished() || can_file());
        let is_closing =
            closings.map(|it| it.0).chain(payouts).any(|purse| is_of_it(purse.opened()))
                && !planted!(self, CrossesBeforeAllIsGathered);
        let is_allowed = self.common.listing.allowances.births().any(is_of_it)
            && !planted!(self, CrossesBeforeARecall);
        if !is_closing && !is_allowed && earlier == Progress::Done {
            return Stage::Whole;
        }
        let is_coming = gathering == Progress::Working
            || self.closings.values().any(|it| it.is_finished()) && can_file()
            || !self.are_recalls_blocked(is_of_it);
        if is_coming { Stage::Coming } else { Stage::InPart }
    }

    /// Unless the money in the common purse `is_whole`, more of that `generation` will follow.
    fn send_gathered(&mut self, generation: Generation, is_whole: bool) -> Progress {
        let scene = self.scene.clone();
        let is_of_it = |born| scene.schedule.of(born) == generation;
        self.merge_all(Place::Common, |lane| is_of_it(lane.born()));
        // What waits for a lost deposit can follow through that deposit's next gate.
        let lanes = self.lanes.at(Place::Common);
        let lanes = lanes.filter(|it| is_of_it(it.born()) && !self.is_unfunded(it));
        let progress = Progress::of(lanes.clone().map(|it| self.progress_of(it)));
        if progress != Progress::Done || lanes.clone().any(|it| self.is_entering(it)) {
            return progress.max(Progress::Blocked);
        }
        let mut lanes = Vec::from_iter(lanes.filter(|it| it.is_movable(&scene)));
        lanes.sort_by_cached_key(|it| (self.has_a_gate(it), it.value()));
        match lanes[..] {
            // The money is more than one lane holds. Unless each gate is filled, the last of it would find none.
            [source, .., sender]
                if sender.value() + scene.merge_cost() < MOST && !planted!(self, WastesAGate) =>
            {
                self.hold(sender.key, source.key);
                Progress::Working
            }
            [.., sender] => self.send_to_a_gate(sender.key, generation + 1, is_whole),
            [] => Progress::Done,
        }
    }

    fn send_to_a_gate(&mut self, key: Key, generation: Generation, is_whole: bool) -> Progress {
        // Sending is quicker than entering, and a page must be able to list every gate that has yet to enter.
        let is_crowded = self.lanes.sum(Place::Common).lanes > limits::CROWD;
        if is_crowded && self.progress_at(Place::Common) == Progress::Working {
            return Progress::Working;
        }
        let (lane, scene, listing) = (&self.lanes[key], &self.scene, &self.common.listing);
        let (name, amount) = (lane_of(lane.ticket()), lane.value() - scene.cost(1));
        let switch = scene.schedule.first_epoch(generation).expect("it has begun");
        let gates = |state: Option<&Gate>| {
            let of_leaves = listing.leaves.iter().filter_map(|(it, leaf)| {
                Some((
                    !self.common.live.in_the_tree.contains(it),
                    leaf.nanos().min(MOST),
                    gate_of(*it, switch)?,
                ))
            });
            let rooms = listing.rooms.values().flatten().filter(|it| it.ticket.opened() == switch);
            let all = of_leaves.chain(rooms.map(|it| (false, it.amount.nanos(), it.ticket)));
            let worthy =
                all.filter(|it| it.1 > scene.merge_cost() && listing.gates.get(&it.2) == state);
            let mut gates = Vec::from_iter(worthy);
            gates.sort();
            gates
        };
        let mut given = gates(Some(&Gate::GivenTo(name)));
        // So little is worth no page. If it has its gate already, it goes, and only dust stays behind.
        let least = if is_whole { scene.merge_cost() } else { self.kept_in_common() };
        // A gate that is entering may leave the room that this needs.
        let is_room_coming = listing.rooms.keys().any(|it| {
            it.opened() == switch
                && self.lanes.find(*it).is_some_and(|it| self.is_entering(&self.lanes[it]))
        });
        if given.is_empty() && (amount <= least || is_room_coming) {
            return if is_room_coming { Progress::Blocked } else { Progress::Done };
        }
        let (mut lacking, mut gifts, mut ajar) = (amount, Vec::new(), None);
        let mut free = if given.is_empty() { gates(None) } else { Vec::new() };
        // Filling the last room first keeps a page to one for each generation.
        if !is_whole && free.iter().any(|it| listing.rooms.contains_key(&it.2)) {
            free.retain(|it| listing.rooms.contains_key(&it.2));
        }
        while lacking > 0
            && gifts.len() < limits::GIFTS
            && let Some((width, gate)) = choose(&mut free, lacking)
        {
            gifts.push((gate, name));
            lacking = lacking.saturating_sub(width + if is_whole { 0 } else { scene.cost(1) });
            // A gate that was given and never sent to would be lost with its lane, so fees must not use up its share.
            if !is_whole && lacking <= least {
                (lacking, ajar) = (0, Some(gate));
            }
        }
        if !gifts.is_empty() {
            return self.file_common(Amendment::giving(gifts, ajar)).unwrap_or(Progress::Done);
        }
        let Some((width, gate)) = choose(&mut given, amount) else { return Progress::Done };
        let room = listing.room(gate).cloned();
        let leaves_room = room.is_some() || !is_whole && amount < width;
        if leaves_room && !listing.rooms.contains_key(&gate) {
            let amendment = Amendment::giving(vec![(gate, name)], Some(gate));
            return self.file_common(amendment).unwrap_or(Progress::Done);
        }
        let mark = if leaves_room { Mark::Room } else { Mark::Gate };
        let send = Send::Gate { gate, room, amount: money(amount.min(width)), mark };
        self.built_in(key, Purpose::Cross, Some(send));
        Progress::Working
    }

    fn is_entering(&self, lane: &Lane) -> bool {
        lane.tip.is_entry() && self.scene.is_worth_moving(&lane.tip) && !self.is_unfunded(lane)
    }

    fn deposit_of(&self, gate: TicketId) -> Option<TicketId> {
        self.common
            .listing
            .leaves
            .keys()
            .find(|it| gate_of(**it, gate.opened()) == Some(gate))
            .copied()
    }

    fn funds_at(&self, gate: TicketId) -> Option<Funds> {
        match self.common.listing.room(gate) {
            Some(room) => Some(Funds::Room(room.clone())),
            None => Some(Funds::Gate { ticket: gate, deposit: self.deposit_of(gate)? }),
        }
    }

    /// False if this sends to a room, or to the gate of a deposit, that only a later page lists.
    pub(super) fn knows_the_gate_of(&self, notes: &Notes) -> bool {
        notes.crossing().is_none_or(|it| self.funds_at(it.to).is_some())
    }

    /// For the `notes` of each ticket that is followed.
    pub(super) fn follow_crossing(&mut self, spent: TicketId, notes: &Notes, is_sure: bool) {
        self.follow_room(spent, notes);
        let Some(transfer) = notes.crossing() else { return };
        let Some(funds) = self.funds_at(transfer.to) else { return };
        let listing = &mut self.edit_common().listing;
        listing.gates.insert(transfer.to, Gate::Used);
        match notes.mark() {
            Some(Mark::Room) => _ = listing.rooms.entry(transfer.to).or_default(),
            _ => listing.forget_room(transfer.to),
        }
        self.put(Place::Common, Tip { incoming: Some(transfer.clone()), ..funds.into() }, is_sure);
    }
}
