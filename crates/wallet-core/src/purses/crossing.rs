//! Taking the money into a new generation of notes (K5, K6, F9).
//!
//! A gate is used up by whatever passes. So all of the old generation's money is first gathered in one
//! lane, and a page gives that lane its gates. A lane's spends are in one order for all copies, so each
//! copy that could send to a gate has seen whether it has been sent to.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation};

use super::amending::Amendment;
use super::lanes::{Lane, Place};
use super::note::{MOST, Tip, lane_of, money};
use super::pace::Progress;
use super::pages::{Gate, Listed};
use super::{Funds, Key, Lead, Mark, Notes, Purpose, Purses, Send, Transfer, limits};
use crate::after;
use crate::lanes::Remainder;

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
        let lanes = self.lanes.at(Place::Common).map(|it| it.1).filter(|it| !self.is_unfunded(it));
        let lanes = lanes.filter(|it| it.tip.hold.is_some() || self.scene.is_worth_moving(&it.tip));
        let purses = self
            .common
            .listing
            .purses
            .iter()
            .filter(|it| !self.is_emptied(*it.0) || self.waits_in_vain());
        let purses = purses.map(|it| it.1).filter(|it| self.may_hold_money(it));
        let births = lanes
            .map(|it| it.tip.born())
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

    /// What has yet to reach the current generation, if anything has.
    pub fn remainder(&self) -> Option<Remainder> {
        let is_a_gate = |it: &Lane| {
            matches!(it.tip.funds, Funds::Gate { .. })
                && self.scene.is_worth_moving(&it.tip)
                && !self.is_unfunded(it)
        };
        if !self.has_old_money() && !self.lanes.at(Place::Common).any(|it| is_a_gate(it.1)) {
            return None;
        }
        let others = self.others().filter(|it| !self.scene.is_current(it.1.born));
        let mut rest = Remainder { amount: others.map(|it| it.1.most).sum(), lanes: 0, open: 0 };
        for (_, lane) in self.lanes.iter().filter(|it| it.1.place != Place::Loose) {
            if is_a_gate(lane) || !self.scene.is_current(lane.tip.born()) {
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

    /// The next step for the oldest generation whose money can move.
    pub(super) fn cross(&mut self) -> Progress {
        let old =
            Vec::from_iter(self.held.keys().copied().filter(|id| {
                !self.scene.is_current(id.opened()) && id.opened() <= self.scene.epoch
            }));
        old.into_iter().for_each(|purse| self.close_own(purse));
        let (generations, current) = (self.old_generations(), self.scene.generation());
        if generations.first().is_none_or(|oldest| *oldest > current) {
            return Progress::Done;
        }
        if self.common.live.crossing.is_none_or(|it| it.0 != current) {
            self.common.live.crossing = Some((current, self.tick(), self.now));
        }
        let (_, since, noticed) = self.common.live.crossing.expect("it was just set");
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        // Holders close their own purses, which looks up none of their calls.
        let is_new = self.scene.schedule.first_epoch(current) == Some(self.scene.epoch);
        let grace =
            if is_new && self.stays { after(noticed, limits::SWITCH_GRACE) } else { noticed };
        for generation in generations.into_iter().filter(|it| *it < current) {
            let progress = self.cross_from(generation, grace);
            if progress != Progress::Done {
                return progress;
            }
        }
        Progress::Done
    }

    fn cross_from(&mut self, generation: Generation, grace: crate::Millis) -> Progress {
        let scene = self.scene.clone();
        let is_of_it = |born| scene.schedule.of(born) == generation;
        let others = self.others().filter(|(_, it)| is_of_it(it.born) && self.may_hold_money(it));
        let others = Vec::from_iter(others.map(|(id, _)| id));
        if !others.is_empty() {
            if self.has_adopted() && self.has_come(grace) {
                others.into_iter().for_each(|purse| self.close_other(purse));
            }
            return Progress::Working;
        }
        // They say themselves how they stand.
        let payouts = self.common.listing.payouts.keys();
        // One that no lane can pay a page for would be waited for in vain.
        let can_file =
            || !matches!(self.payer(self.common_page_cost()), Err(None)) || self.waits_in_vain();
        let closings = self.closings.iter().filter(|it| !it.1.is_finished || can_file());
        let is_closing =
            closings.map(|it| it.0).chain(payouts).any(|purse| is_of_it(purse.opened()));
        if is_closing && !planted!(self, CrossesBeforeAllIsGathered) {
            return Progress::Blocked;
        }
        if self.common.listing.allowances.births().any(is_of_it)
            && !planted!(self, CrossesBeforeARecall)
        {
            return Progress::Blocked;
        }
        self.merge_all(Place::Common, |lane| is_of_it(lane.tip.born()));
        // What waits for a lost deposit can follow through that deposit's next gate.
        let lanes = self.lanes.at(Place::Common);
        let lanes = lanes.filter(|it| is_of_it(it.1.tip.born()) && !self.is_unfunded(it.1));
        let progress = Progress::of(lanes.clone().map(|it| self.progress_of(it.1)));
        let is_entering = |lane: &Lane| lane.tip.is_entry() && scene.is_worth_moving(&lane.tip);
        if progress != Progress::Done || lanes.clone().any(|it| is_entering(it.1)) {
            return progress.max(Progress::Blocked);
        }
        let has_a_gate = |lane: &Lane| {
            let given = Gate::GivenTo(lane_of(lane.ticket()));
            self.common.listing.gates.values().any(|it| *it == given)
        };
        let mut lanes = Vec::from_iter(lanes.filter(|it| it.1.is_movable(&scene)));
        lanes.sort_by_cached_key(|it| (has_a_gate(it.1), it.1.value()));
        match lanes[..] {
            // The money is more than one lane holds. Unless each gate is filled, the last of it would find none.
            [(source, _), .., (sender, lane)]
                if lane.value() + scene.merge_cost() < MOST && !planted!(self, WastesAGate) =>
            {
                self.hold(sender, source);
                Progress::Working
            }
            [.., (sender, _)] => self.send_to_a_gate(sender, generation + 1),
            [] => Progress::Done,
        }
    }

    fn send_to_a_gate(&mut self, key: Key, generation: Generation) -> Progress {
        // Sending is quicker than entering, and a page must be able to list every gate that has yet to enter.
        let is_crowded = self.lanes.sum(Place::Common).lanes > limits::CROWD;
        if is_crowded && self.progress_at(Place::Common) == Progress::Working {
            return Progress::Working;
        }
        let (lane, scene, listing) = (&self.lanes[key], &self.scene, &self.common.listing);
        let (name, amount) = (lane_of(lane.ticket()), lane.value() - scene.cost(1));
        let switch = scene.schedule.first_epoch(generation).expect("it has begun");
        let gates = |state: Option<&Gate>| {
            let all = listing.leaves.iter().filter_map(|(it, leaf)| {
                Some((
                    !self.common.live.in_the_tree.contains(it),
                    leaf.nanos().min(MOST),
                    gate_of(*it, switch)?,
                ))
            });
            let worthy =
                all.filter(|it| it.1 > scene.merge_cost() && listing.gates.get(&it.2) == state);
            let mut gates = Vec::from_iter(worthy);
            gates.sort();
            gates
        };
        let mut given = gates(Some(&Gate::GivenTo(name)));
        // So little is worth no page. If it has its gate already, it goes, and only dust stays behind.
        if amount <= scene.merge_cost() && given.is_empty() {
            return Progress::Done;
        }
        let (mut lacking, mut gifts) = (amount, Vec::new());
        let mut free = if given.is_empty() { gates(None) } else { Vec::new() };
        while lacking > 0
            && gifts.len() < limits::GIFTS
            && let Some((room, gate)) = choose(&mut free, lacking)
        {
            gifts.push((gate, name));
            lacking = lacking.saturating_sub(room);
        }
        if !gifts.is_empty() {
            return self.file_common(Amendment::giving(gifts)).unwrap_or(Progress::Done);
        }
        let Some((room, gate)) = choose(&mut given, amount) else { return Progress::Done };
        self.built_in(
            key,
            Purpose::Cross,
            Some(Send::Gate { gate, amount: money(amount.min(room)) }),
        );
        Progress::Working
    }

    fn deposit_of(&self, gate: TicketId) -> Option<TicketId> {
        self.common
            .listing
            .leaves
            .keys()
            .find(|it| gate_of(**it, gate.opened()) == Some(gate))
            .copied()
    }

    /// False if this sends to the gate of a deposit that only a later page lists.
    pub(super) fn knows_the_gate_of(&self, notes: &Notes) -> bool {
        let transfer =
            notes.transfer.as_ref().filter(|_| notes.lead == Some(Lead::Mark(Mark::Gate)));
        transfer.is_none_or(|it| self.deposit_of(it.to).is_some())
    }

    pub(super) fn sent_to_gate(&mut self, transfer: Transfer, is_sure: bool) {
        let ticket = transfer.to;
        let Some(deposit) = self.deposit_of(ticket) else { return };
        self.edit_common().listing.gates.insert(ticket, Gate::Used);
        let tip = Tip { incoming: Some(transfer), ..Funds::Gate { ticket, deposit }.into() };
        self.put(Place::Common, tip, is_sure);
    }
}
