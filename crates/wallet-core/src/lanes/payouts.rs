//! Taking money out of the wallet (W1 to W3, W6, W8 to W11).
//!
//! A payout spends a lane that holds exactly its amount, and gets no refund ticket while its voucher
//! may be redeemed. The lane stays, worth nothing, so that it can be proved again. It is looked up
//! only when that could bring its money back, since the provider knows whose payout it is.

mod before_slips;
mod fate;
#[cfg(test)]
mod reference_tests;
mod slips;
#[cfg(test)]
mod tests;
mod withdrawing;

use std::cmp::Reverse;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, PAYOUT_UNIT, Payee, Voucher};
use serde::{Deserialize, Serialize};

pub use self::fate::{EmptyClaim, PayoutNews};
pub(super) use self::fate::{OpenPayout, PayoutSigns, PayoutState, Redeemed};
pub use self::slips::{Reading, Slip};
pub use self::withdrawing::{Action, Fate, IsFor, Order, Payout, Proof, Refusal, Withdrawing};
use super::crossing::Urgency;
use super::{Job, Lane, Lanes, Millis, Plan, Purpose, Scene, Status, lane_of};

/// What is known of payouts, besides the lanes of those that are open.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Payouts {
    pub withdrawals: Vec<Withdrawal>,
    /// Those that this copy has sent, or has caught up for.
    pub slips: Vec<Slip>,
    /// The payouts whose lanes are gone, in nano-dollars.
    pub closed: u64,
    /// The part of those whose fate the wallet never learnt.
    pub in_doubt: u64,
    pub redeemed: Vec<Redeemed>,
    /// A release that filed no slips has had these lanes, and a copy that still ran it may have made a payout.
    pub is_inherited: bool,
    /// The epoch in which they first caught up for that.
    pub first_caught_up: Option<Epoch>,
}

/// What the owner has asked for. It is saved before its slip leaves, and forgotten if its ticket
/// turns out not to have been paid out. One ticket has several if its payout was given other references.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub payee: Payee,
    pub amount: Money,
    pub ticket: TicketId,
    pub voucher: Option<Voucher>,
}

impl Lanes {
    pub fn withdrawal(&self, payee: &Payee) -> Option<&Withdrawal> {
        self.payouts.withdrawals.iter().find(|it| it.payee == *payee)
    }

    /// Those that were paid out, or may have been, and whose vouchers the owner has yet to be given.
    pub fn unfinished_withdrawals(&self) -> impl Iterator<Item = &Withdrawal> {
        let is_out = |lane: &Lane| lane.is_paid_out() || lane.pending() > 0;
        let unfinished = self.payouts.withdrawals.iter().filter(|it| it.voucher.is_none());
        unfinished.filter(move |it| self.holding(it.ticket).is_some_and(is_out))
    }

    /// The withdrawal for `payee`, unless its ticket is known not to have been paid out.
    pub fn binding_withdrawal(&self, payee: &Payee) -> Option<&Withdrawal> {
        self.withdrawal(payee).filter(|it| !self.is_untouched(it.ticket))
    }

    /// Every payout that has not lapsed, in nano-dollars.
    pub fn withdrawn(&self) -> u64 {
        let open = self.lanes.values().filter(|lane| lane.is_paid_out());
        self.payouts.closed + open.map(Lane::funds).sum::<u64>()
    }

    /// The part of that which may have lapsed or been voided, and which nobody can be asked about.
    pub fn withdrawn_in_doubt(&self) -> u64 {
        self.payouts.in_doubt
    }

    /// What must come before any payout: catching up, crossing, and ending holds.
    fn before_payout(&self, scene: &Scene) -> Plan {
        let release = || self.release(self.with_status(Status::Idle, scene), scene).map(Plan::from);
        let plan = self.catch_up(scene).or_else(|| self.cross(Urgency::Urgent, scene));
        plan.or_else(release).unwrap_or(Plan::Nothing)
    }

    /// Asks once, from `since` on, whether the payout of `ticket` has ended.
    fn check_payout(&self, ticket: TicketId, since: Millis, scene: &Scene) -> Plan {
        let is_due = |lane: &&Lane| lane.is_paid_out() && !lane.was_asked_about(since, scene);
        match self.holding(ticket).filter(is_due) {
            Some(lane) if scene.busy.contains_key(&lane.id()) => Plan::Wait,
            Some(lane) => Job::Look { lane: lane.id() }.into(),
            None => Plan::Nothing,
        }
    }

    /// What must come before all of the balance can be named: every call has ended, and its refund is in.
    fn gather_all(&self, since: Millis, scene: &Scene) -> Plan {
        match self.collect(since, scene) {
            Plan::Nothing if self.is_in_use(scene) => Plan::Wait,
            plan => plan,
        }
    }

    /// The money of the lanes that cannot be moved just now, in nano-dollars.
    pub fn tied_up(&self, scene: &Scene) -> u64 {
        let is_tied =
            |lane: &&Lane| !matches!(self.status(lane, scene), Status::Idle | Status::Expired);
        self.lanes.values().filter(is_tied).map(Lane::value).sum()
    }

    /// The largest payout that the idle lanes can make, after the fees for gathering it.
    pub fn most_payable(&self, scene: &Scene) -> Money {
        let gathered = self.most_gathered(scene);
        let exact = self.payable(scene).into_iter().filter(|lane| lane.is_exact());
        let exact = exact.filter(|lane| gathered == 0 || !lane.is_ageing(scene)).map(Lane::value);
        Money::from_nanos(exact.fold(gathered, u64::max)).expect("it is at most the largest amount")
    }

    /// The next step towards a payout of `amount`. [`Plan::Nothing`] means too little money in the lanes
    /// that can be moved.
    fn plan_payout(&self, reserve: Money, since: Millis, scene: &Scene) -> Plan {
        let (lanes, amount, gathered) =
            (self.payable(scene), reserve.nanos(), self.most_gathered(scene));
        let exact = lanes.iter().filter(|lane| lane.is_exact() && lane.value() == amount);
        // A payout can be proved again only while its ticket lives, so an old one is the last resort.
        // So is one that another reference's slip may name, since that reference is then used up.
        let is_new = |lane: &Lane| !lane.is_ageing(scene) && lane.attempts.is_empty();
        let exact = exact.filter(|lane| gathered < amount || is_new(lane));
        if let Some(lane) = exact.max_by_key(|lane| (lane.attempts.is_empty(), lane.born)) {
            return Plan::Pay { lane: lane.id(), reserve };
        }
        if gathered < amount {
            let is_coming = self.with_status(Status::Returning, scene).next().is_some()
                || self.is_in_use(scene) && gathered + self.tied_up(scene) >= amount;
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

    /// Notes that `proof` of `payout` is about to be sent for `payee`. If this returns false, one of
    /// the two has been spoken for meanwhile, and nothing must be sent.
    #[must_use]
    pub fn assign(
        &mut self,
        payee: &Payee,
        Payout { ticket, amount }: Payout,
        proof: Proof,
    ) -> bool {
        let is_free = self.holding(ticket).is_some_and(|lane| lane.funds() == amount.nanos())
            && !self.is_bound_to_another(ticket, payee)
            && self.withdrawal(payee).is_none_or(|it| it.voucher.is_none());
        if !is_free {
            return false;
        }
        // A run that stopped before its payout could leave has no claim on the lane.
        let is_untouched = self.is_untouched(ticket);
        self.payouts
            .withdrawals
            .retain(|it| it.payee != *payee && !(it.ticket == ticket && is_untouched));
        self.payouts.withdrawals.push(Withdrawal {
            payee: payee.clone(),
            amount,
            ticket,
            voucher: None,
        });
        if let Proof::ForSlip(slip, _) = proof
            && !self.payouts.slips.contains(&slip)
        {
            assert!((slip.ticket, slip.amount) == (ticket, amount), "the slip is another payout's");
            self.payouts.slips.push(slip);
        }
        true
    }

    /// Drops a withdrawal that no gateway can have accepted, so that the next run chooses afresh.
    pub fn abandon_withdrawal(&mut self, payee: &Payee) {
        if self.binding_withdrawal(payee).is_none() {
            self.payouts.withdrawals.retain(|it| it.payee != *payee);
        }
    }

    /// Saves the checked voucher of `ticket`. Another process may have chosen again for its payee meanwhile.
    pub fn keep_voucher(&mut self, ticket: TicketId, voucher: &Voucher) {
        let (payee, amount) = (voucher.payee().clone(), voucher.amount());
        // Otherwise that process has seen the payout come back, or has yet to hear whose it was.
        if self.holding(ticket).is_some()
            || self.withdrawal(&payee).is_some_and(|it| it.ticket == ticket)
        {
            self.payouts.withdrawals.retain(|it| it.payee != payee);
            self.payouts.withdrawals.push(Withdrawal {
                payee,
                amount,
                ticket,
                voucher: Some(voucher.clone()),
            });
        }
    }

    /// Whether `ticket` is unspent, and no spend of it is out.
    fn is_untouched(&self, ticket: TicketId) -> bool {
        self.holding(ticket).is_some_and(|lane| !lane.is_paid_out() && lane.pending() == 0)
    }

    /// Whether a payout of `ticket` is out for another reference, and is undecided.
    fn is_bound_to_another(&self, ticket: TicketId, payee: &Payee) -> bool {
        !(self.is_paid_out(ticket) || self.is_untouched(ticket))
            && self.payouts.withdrawals.iter().any(|it| it.ticket == ticket && it.payee != *payee)
    }

    fn holding(&self, ticket: TicketId) -> Option<&Lane> {
        self.lanes.get(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    /// The latest of its references.
    fn payee_of(&self, ticket: TicketId) -> Option<Payee> {
        self.payouts.withdrawals.iter().rfind(|it| it.ticket == ticket).map(|it| it.payee.clone())
    }

    /// Whether a running call or job has some of the money.
    fn is_in_use(&self, scene: &Scene) -> bool {
        let is_used = |lane| matches!(self.status(lane, scene), Status::Paying | Status::Returning);
        self.lanes.values().any(|lane| lane.value() > 0 && is_used(lane))
    }

    /// The most that merges and a split can put in a new lane, in nano-dollars that make whole cents.
    fn most_gathered(&self, scene: &Scene) -> u64 {
        let (fee, unit, lanes) = (scene.fee.nanos(), PAYOUT_UNIT.nanos(), self.payable(scene));
        let mergeable = lanes.iter().skip(1).filter(|lane| lane.is_worth_moving(scene));
        let merged = lanes.first().map_or(0, |largest| largest.value())
            + mergeable.map(|lane| lane.value() - 2 * fee).sum::<u64>();
        merged.saturating_sub(fee).min(Money::MAX.nanos()) / unit * unit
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

    /// Whether it could be paid out as it is.
    fn is_exact(&self) -> bool {
        self.funds().is_multiple_of(PAYOUT_UNIT.nanos())
            && self.hides_its_calls()
            && self.pending() == 0
    }

    /// A ticket that gateways have seen with a call would tie that call to the payee.
    fn hides_its_calls(&self) -> bool {
        self.attempts.iter().all(|attempt| attempt.purpose == Purpose::Payout)
    }
}
