//! Taking money out of the wallet (W1 to W3).
//!
//! A payout spends a lane that holds exactly its amount, and gets no refund ticket while its voucher
//! may be redeemed. The lane stays, worth nothing, so that it can be proved again. It is not looked up
//! until its generation has ended, since the provider knows whose payout it is.

use std::cmp::Reverse;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, PAYOUT_UNIT, Payee, Voucher};
use serde::{Deserialize, Serialize};

use super::crossing::Urgency;
use super::{
    Attempt, Job, Lane, LaneId, Lanes, Look, Millis, Plan, Purpose, Scene, Settled, Status, lane_of,
};

/// What the owner has asked for. It is saved before its spend leaves, and forgotten if its ticket
/// turns out not to have been paid out, so that one payee never has two.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    pub payee: Payee,
    pub amount: Money,
    pub ticket: TicketId,
    pub voucher: Option<Voucher>,
}

/// A change in what has been paid out. The payee is unknown if another copy chose it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum PayoutNews {
    Made(Option<Payee>, u64),
    Lapsed(Option<Payee>, u64),
}

impl Lanes {
    pub fn withdrawal(&self, payee: &Payee) -> Option<&Withdrawal> {
        self.withdrawals.iter().find(|it| it.payee == *payee)
    }

    /// Those that were paid out, or may have been, and whose vouchers the owner has yet to be given.
    pub fn unfinished_withdrawals(&self) -> impl Iterator<Item = &Withdrawal> {
        let is_out = |lane: &Lane| lane.paid_out || lane.pending() > 0;
        let unfinished = self.withdrawals.iter().filter(|it| it.voucher.is_none());
        unfinished.filter(move |it| self.holding(it.ticket).is_some_and(is_out))
    }

    /// Whether a gateway could still be asked for its voucher.
    pub fn can_prove(&self, withdrawal: &Withdrawal, scene: &Scene) -> bool {
        self.holding(withdrawal.ticket).is_some_and(|lane| lane.is_provable(scene))
    }

    /// The amount of a payout that another copy made, and for which this one can get a voucher.
    pub fn unclaimed_payouts<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = Money> {
        self.unclaimed(scene).filter_map(|lane| Money::from_nanos(lane.funds()))
    }

    /// Every payout that has not lapsed, in nano-dollars.
    pub fn withdrawn(&self) -> u64 {
        let open = self.lanes.values().filter(|lane| lane.paid_out);
        self.closed_payouts + open.map(Lane::funds).sum::<u64>()
    }

    /// What must come before any payout: catching up, crossing, and ending holds.
    pub fn before_payout(&self, scene: &Scene) -> Plan {
        let release = || self.release(self.with_status(Status::Idle, scene), scene).map(Plan::from);
        let plan = self.catch_up(scene).or_else(|| self.cross(Urgency::Urgent, scene));
        plan.or_else(release).unwrap_or(Plan::Nothing)
    }

    /// The largest payout that the idle lanes can make, after the fees for gathering it.
    pub fn most_payable(&self, scene: &Scene) -> Money {
        let (fee, unit, lanes) = (scene.fee.nanos(), PAYOUT_UNIT.nanos(), self.payable(scene));
        let exact = lanes.iter().filter(|lane| lane.value().is_multiple_of(unit));
        let exact = exact.filter(|lane| lane.attempts.is_empty()).map(|lane| lane.value()).max();
        let mergeable = lanes.iter().skip(1).filter(|lane| lane.is_worth_moving(scene));
        let merged = lanes.first().map_or(0, |largest| largest.value())
            + mergeable.map(|lane| lane.value() - 2 * fee).sum::<u64>();
        let split = merged.saturating_sub(fee).min(Money::MAX.nanos()) / unit * unit;
        Money::from_nanos(split.max(exact.unwrap_or(0))).expect("it is at most the largest amount")
    }

    /// The next step towards a payout of `amount`. [`Plan::Nothing`] means too little money.
    pub fn plan_payout(&self, payee: &Payee, amount: Money, since: Millis, scene: &Scene) -> Plan {
        let pay = |lane: &Lane| match scene.busy.contains_key(&lane.id()) {
            true => Plan::Wait,
            false => Plan::Pay { lane: lane.id(), reserve: amount },
        };
        match self.before_payout(scene) {
            Plan::Nothing => {}
            plan => return plan,
        }
        if let Some(begun) = self.withdrawal(payee) {
            return self.holding(begun.ticket).map_or(Plan::Nothing, pay);
        }
        let (lanes, amount) = (self.payable(scene), amount.nanos());
        // A ticket that gateways have seen with a request would tie that request to the payee.
        let is_exact = |lane: &&Lane| lane.value() == amount && lane.attempts.is_empty();
        let unclaimed = self.unclaimed(scene).find(|lane| lane.funds() == amount);
        if let Some(lane) = unclaimed.or(lanes.iter().copied().find(is_exact)) {
            return pay(lane);
        }
        if self.most_payable(scene).nanos() < amount || lanes.is_empty() {
            let is_coming = self.with_status(Status::Returning, scene).next().is_some();
            return if is_coming { Plan::Wait } else { self.collect(since, scene) };
        }
        let split =
            Money::from_nanos(amount).map(|amount| Job::Split { lane: lanes[0].id(), amount });
        let job = match lanes[0].value() >= amount + scene.fee.nanos() {
            true => split,
            false => lanes.get(1).and_then(|next| lanes[0].merge_from(next)),
        };
        job.map_or(Plan::Nothing, Plan::from)
    }

    /// Notes that `lane` is to be paid out to `payee`, and returns its ticket. `None` if either of the
    /// two is spoken for.
    pub fn assign(&mut self, payee: &Payee, lane: LaneId, amount: Money) -> Option<TicketId> {
        let lane = self.lanes.get(&lane).filter(|lane| lane.funds() == amount.nanos())?;
        let (ticket, is_untouched) = (lane.ticket, lane.attempts.is_empty() && !lane.paid_out);
        // A process that was killed before its spend could leave has no claim on the lane.
        self.withdrawals.retain(|it| it.ticket != ticket || !is_untouched);
        match self.withdrawals.iter().find(|it| it.payee == *payee || it.ticket == ticket) {
            Some(begun) => (begun.payee == *payee && begun.ticket == ticket).then_some(ticket),
            None => {
                let payee = payee.clone();
                self.withdrawals.push(Withdrawal { payee, amount, ticket, voucher: None });
                Some(ticket)
            }
        }
    }

    /// Has the payout for `old` get a voucher for `new` in its place.
    pub fn reassign(&mut self, old: &Payee, new: &Payee) {
        for withdrawal in self.withdrawals.iter_mut().filter(|it| it.payee == *old) {
            (withdrawal.payee, withdrawal.voucher) = (new.clone(), None);
        }
    }

    /// Drops a withdrawal that no gateway can have accepted, so that its lane is free again.
    pub fn abandon_withdrawal(&mut self, payee: &Payee) {
        let is_untouched = |lane: &Lane| !lane.paid_out && lane.pending() == 0;
        let ticket = self.withdrawal(payee).map(|it| it.ticket);
        let ticket = ticket.filter(|ticket| self.holding(*ticket).is_some_and(is_untouched));
        self.withdrawals.retain(|it| Some(it.ticket) != ticket);
    }

    /// Saves the checked voucher of `ticket`.
    pub fn keep_voucher(&mut self, ticket: TicketId, voucher: &Voucher) {
        let is_it = |it: &&mut Withdrawal| it.ticket == ticket && it.payee == *voucher.payee();
        self.withdrawals.iter_mut().filter(is_it).for_each(|it| it.voucher = Some(voucher.clone()));
    }

    /// Takes in a gateway's word that `ticket` was paid out.
    pub fn paid_out(&mut self, ticket: TicketId, now: Millis) -> Settled {
        let Some(lane) = self.at(ticket) else { return Settled::default() };
        let is_news = !std::mem::replace(&mut lane.paid_out, true);
        let is_own = lane.attempts.iter().any(|attempt| attempt.purpose == Purpose::Payout);
        let (amount, by_a_copy) = (lane.funds(), is_news && !is_own);
        let fell_behind = by_a_copy && !lane.unchecked;
        self.news_in_pass |= by_a_copy;
        if fell_behind {
            self.fall_behind();
        }
        let lane = self.at(ticket).expect("it was just there");
        (lane.unchecked, lane.failed_at, lane.held_for) = (false, None, None);
        (lane.left_behind, lane.look) = (false, Some(Look { at: now, in_progress: false }));
        // It will send nothing.
        for target in self.lanes.values_mut() {
            target.held_for.take_if(|source| *source == ticket);
        }
        self.tidy_up();
        let payout = is_news.then(|| PayoutNews::Made(self.payee_of(ticket), amount));
        Settled { payout, fell_behind, ..Settled::default() }
    }

    /// Takes in that a ticket is not found, if it was paid out. After a lifetime that is as it should
    /// be. Before, the word that it was paid out counts for nothing unless a voucher came with it.
    pub fn payout_not_found(&mut self, ticket: TicketId, scene: &Scene) -> Option<PayoutNews> {
        let payee = self.payee_of(ticket);
        let has_voucher =
            self.withdrawals.iter().any(|it| it.ticket == ticket && it.voucher.is_some());
        let lane = self.at(ticket).filter(|lane| lane.paid_out)?;
        if !has_voucher && scene.epoch <= lane.born.saturating_add(scene.lifetime) {
            lane.paid_out = false;
            return Some(PayoutNews::Lapsed(payee, lane.funds()));
        }
        (lane.unchecked, lane.look) = (false, Some(Look { at: scene.now, in_progress: false }));
        // In an ended generation it would otherwise hold up the crossing for good.
        if !lane.is_provable(scene) {
            self.closed_payouts += self.lanes.remove(&lane_of(ticket)).map_or(0, |it| it.funds());
        }
        self.tidy_up();
        None
    }

    /// For `settle`, before it moves the lane on to a ticket that holds `left`.
    pub(super) fn close_payout(
        &mut self,
        spent: TicketId,
        own: Option<&(Attempt, Money)>,
        left: Money,
    ) -> Option<PayoutNews> {
        let (lane, payee) = (self.holding(spent)?, self.payee_of(spent));
        let own = own.filter(|(attempt, _)| attempt.purpose == Purpose::Payout);
        let redeemed = match lane.paid_out {
            true => lane.funds().saturating_sub(left.nanos()),
            false => own.map_or(0, |(_, charge)| charge.nanos()),
        };
        let news = match lane.paid_out {
            true => (left > Money::ZERO).then_some(PayoutNews::Lapsed(payee, left.nanos())),
            false => (redeemed > 0).then_some(PayoutNews::Made(payee, redeemed)),
        };
        self.closed_payouts += redeemed;
        self.withdrawals.retain(|it| it.ticket != spent || redeemed > 0);
        news
    }

    fn holding(&self, ticket: TicketId) -> Option<&Lane> {
        self.lanes.get(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    fn payee_of(&self, ticket: TicketId) -> Option<Payee> {
        self.withdrawals.iter().find(|it| it.ticket == ticket).map(|it| it.payee.clone())
    }

    fn unclaimed<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = &'a Lane> {
        let paid_out = self.lanes.values().filter(|lane| lane.paid_out && lane.is_provable(scene));
        paid_out.filter(|lane| self.payee_of(lane.ticket).is_none())
    }

    /// Largest first.
    fn payable(&self, scene: &Scene) -> Vec<&Lane> {
        let idle = self.lanes.values().filter(|lane| self.status(lane, scene) == Status::Idle);
        let mut lanes: Vec<_> = idle.filter(|lane| lane.is_provable(scene)).collect();
        lanes.sort_by_key(|lane| Reverse(lane.value()));
        lanes
    }
}

impl Lane {
    /// Whether a payout of it could be proved now.
    fn is_provable(&self, scene: &Scene) -> bool {
        self.is_current(scene) && scene.epoch <= self.born.saturating_add(scene.lifetime)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::Totals;
    use super::super::tests::{CENT, DOLLAR, funded, run_with_faults_in};
    use crate::core::model::{FEE, Goal, World, money};

    fn withdraw(world: &mut World, payee: u64, amount: u64) {
        world.start(Goal::Withdraw(payee, money(amount), world.now));
        world.finish();
    }

    #[test]
    fn money_is_conserved_and_a_payee_gets_one_payout_through_any_faults() {
        use rayon::prelude::*;
        let seeds = std::env::var("WALLET_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
        let run = |seed: u64| {
            let mut world = run_with_faults_in(seed, seed % 4 < 2, |world| world.payees = 30);
            for _ in 0..3 {
                world.now += 10_000_000;
                world.start(Goal::Upkeep);
                world.finish();
            }
            let Totals { balance, pending, expired, unresolved, .. } = world.totals();
            let store = &world.store;
            let paid_out: u64 = store.payouts.values().map(|(_, amount)| amount).sum();
            let all = balance + expired + unresolved + store.charged + paid_out;
            assert_eq!((all, pending), (store.deposited, 0), "seed {seed}");
            // A backup knows nothing of the payees that came after it.
            if !seed.is_multiple_of(2) {
                let payees = store.payouts.values().map(|(digest, _)| *digest.as_bytes());
                assert_eq!(BTreeSet::from_iter(payees).len(), store.payouts.len(), "seed {seed}");
                assert_eq!(world.lanes.withdrawn(), paid_out, "seed {seed}");
            }
            (store.payouts.len(), store.lapses)
        };
        let add = |one: (usize, usize), other: (usize, usize)| (one.0 + other.0, one.1 + other.1);
        let (payouts, lapses) = (0..seeds).into_par_iter().map(run).reduce(|| (0, 0), add);
        println!("{payouts} payouts, and {lapses} that lapsed");
        assert!(payouts.min(10 * lapses) as u64 > seeds, "the faults left too little to check");
    }

    #[test]
    fn a_whole_deposit_leaves_for_nothing_and_a_part_for_one_fee() {
        for (amount, fees) in [(DOLLAR, 0), (CENT, FEE)] {
            let mut world = funded(DOLLAR);
            withdraw(&mut world, 1, amount);
            assert_eq!((world.lanes.withdrawn(), world.store.charged), (amount, fees));
            assert_eq!(world.totals().balance, DOLLAR - amount - fees);
        }
    }

    #[test]
    fn a_payout_is_not_looked_up_until_its_generation_has_ended() {
        let mut world = funded(DOLLAR);
        withdraw(&mut world, 1, DOLLAR);
        for switches in [false, true] {
            world.now += 10_000_000;
            if switches {
                world.switch();
            }
            for goal in [Goal::Upkeep, Goal::Check(world.now)] {
                world.start(goal);
                world.finish();
            }
            assert_eq!(world.looks > 0, switches);
        }
    }
}
