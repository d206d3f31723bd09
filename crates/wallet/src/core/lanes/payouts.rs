//! Taking money out of the wallet (W1 to W3, W6, W8).
//!
//! A payout spends a lane that holds exactly its amount, and gets no refund ticket while its voucher
//! may be redeemed. The lane stays, worth nothing, so that it can be proved again. It is looked up
//! only when that could bring its money back, since the provider knows whose payout it is.

mod counterfoils;
mod fate;
#[cfg(test)]
mod tests;
mod witnesses;

use std::cmp::Reverse;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, PAYOUT_UNIT, PaidTo, Payee, Voucher};
use serde::{Deserialize, Serialize};

pub(crate) use self::fate::{EmptyClaim, PayoutNews};
pub(super) use self::fate::{PayoutNotes, RedeemedElsewhere};
use super::crossing::Urgency;
use super::{Job, Lane, LaneId, Lanes, Millis, Plan, Scene, Status, lane_of};

/// What the owner has asked for. It is saved before its spend leaves, and forgotten if its ticket
/// turns out not to have been paid out, so that one payee never has two. One ticket has several if its
/// payout was given other references.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    pub payee: Payee,
    pub amount: Money,
    pub ticket: TicketId,
    pub voucher: Option<Voucher>,
    /// It may have been given another reference with no witness spent: by 0.3.0, which spent none, or
    /// before money came in.
    #[serde(default)]
    may_lack_a_witness: bool,
}

/// A payout to which another copy may have given a reference that this one has yet to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FoundPayout {
    pub ticket: TicketId,
    pub amount: Money,
    /// Its claim, if that can tell for which payee it was made.
    pub marked: Option<EmptyClaim>,
    /// The wallet knows one of its references.
    pub is_named: bool,
    /// As far as the wallet knows, it has not been redeemed.
    pub is_open: bool,
    pub paid_to: Option<PaidTo>,
}

impl FoundPayout {
    /// Whether nothing rules out that a withdrawal of `amount`, or of all, repeats it. Its salt names only
    /// its first reference, so that takes knowing whom it has paid.
    pub fn may_be_meant_by(&self, amount: Option<Money>) -> bool {
        self.paid_to.is_none() && amount.is_none_or(|asked| asked == self.amount)
    }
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

    pub fn found_payouts(&self) -> impl Iterator<Item = FoundPayout> {
        let open = self.lanes.values().filter(|lane| lane.may_be_paid_out()).filter_map(|lane| {
            let marked = lane.payout.claim.filter(|claim| claim.is_marked);
            let amount = Money::from_nanos(lane.funds()).filter(|it| *it > Money::ZERO)?;
            let (ticket, is_named) = (lane.ticket, self.payee_of(lane.ticket).is_some());
            let found =
                FoundPayout { ticket, amount, marked, is_named, is_open: true, paid_to: None };
            (!is_named || lane.payout.is_anothers).then_some(found)
        });
        let redeemed = self.redeemed_elsewhere.iter().filter(|it| !it.is_presumed_own).map(|it| {
            let RedeemedElsewhere { ticket, amount, claim, paid_to, .. } = *it;
            let marked = claim.is_marked.then_some(claim);
            let is_named = self.payee_of(ticket).is_some();
            FoundPayout { ticket, amount, marked, is_named, is_open: false, paid_to }
        });
        open.chain(redeemed)
    }

    /// Every payout that has not lapsed, in nano-dollars.
    pub fn withdrawn(&self) -> u64 {
        let open = self.lanes.values().filter(|lane| lane.paid_out);
        self.closed_payouts + open.map(Lane::funds).sum::<u64>()
    }

    /// The part of that which may have lapsed or been voided, and which nobody can be asked about.
    pub fn withdrawn_in_doubt(&self) -> u64 {
        self.payouts_in_doubt
    }

    /// What must come before any payout: catching up, crossing, and ending holds.
    pub fn before_payout(&self, scene: &Scene) -> Plan {
        let release = || self.release(self.with_status(Status::Idle, scene), scene).map(Plan::from);
        let plan = self.catch_up(scene).or_else(|| self.cross(Urgency::Urgent, scene));
        plan.or_else(release).unwrap_or(Plan::Nothing)
    }

    /// Asks once, from `since` on, whether the payout for `payee` has ended. Its voucher may be void.
    pub fn check_payout(&self, payee: &Payee, since: Millis, scene: &Scene) -> Option<Plan> {
        self.check_ticket(self.withdrawal(payee)?.ticket, since, scene)
    }

    /// The same for the payout of `ticket`.
    pub fn check_ticket(&self, ticket: TicketId, since: Millis, scene: &Scene) -> Option<Plan> {
        let lane = self.holding(ticket)?;
        let look = match scene.busy.contains_key(&lane.id()) {
            true => Plan::Wait,
            false => Job::Look { lane: lane.id() }.into(),
        };
        (lane.paid_out && !lane.was_asked_about(since, scene)).then_some(look)
    }

    /// What must come before all of the balance can be named: every call has ended, and its refund is in.
    pub fn gather_all(&self, since: Millis, scene: &Scene) -> Plan {
        match self.collect(since, scene) {
            Plan::Nothing if self.is_in_use(scene) => Plan::Wait,
            plan => plan,
        }
    }

    /// The money of the lanes that cannot be moved just now, in nano-dollars.
    pub fn tied_up(&self, scene: &Scene) -> u64 {
        let is_tied = |lane: &&Lane| {
            !matches!(self.status(lane, scene), Status::Idle | Status::Expired)
                && !lane.may_be_paid_out()
        };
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
            let lane = self.holding(begun.ticket).filter(|lane| lane.is_provable(scene));
            return lane.map_or(Plan::Nothing, pay);
        }
        if let Some(lane) = self.expired_witness(since, scene) {
            return Job::Look { lane: lane.id() }.into();
        }
        let (lanes, amount, gathered) =
            (self.payable(scene), amount.nanos(), self.most_gathered(scene));
        let exact = lanes.iter().filter(|lane| lane.is_exact() && lane.value() == amount);
        // A payout can be proved again only while its ticket lives, so an old one is the last resort.
        let exact = exact.filter(|lane| gathered < amount || !lane.is_ageing(scene));
        if let Some(lane) = exact.max_by_key(|lane| lane.born) {
            return pay(lane);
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

    /// Notes that `lane` is to be paid out to `payee`, and returns its ticket. `None` if either of the
    /// two is spoken for.
    pub fn assign(&mut self, payee: &Payee, lane: LaneId, amount: Money) -> Option<TicketId> {
        let lane = self.lanes.get(&lane).filter(|lane| lane.funds() == amount.nanos())?;
        let (ticket, is_untouched) = (lane.ticket, lane.attempts.is_empty() && !lane.paid_out);
        if let Some(begun) = self.withdrawal(payee) {
            return (begun.ticket == ticket).then_some(ticket);
        }
        // A process that was killed before its spend could leave has no claim on the lane.
        self.withdrawals.retain(|it| it.ticket != ticket || !is_untouched);
        if self.payee_of(ticket).is_some() {
            return None;
        }
        self.name_payout(payee, ticket, amount);
        self.is_inherited = false;
        Some(ticket)
    }

    /// Makes `payee` a reference of the payout of `ticket`, beside any others. A payee that has a payout
    /// keeps that one.
    pub fn name_payout(&mut self, payee: &Payee, ticket: TicketId, amount: Money) {
        let is_redeemed = self.redeemed_elsewhere.iter().any(|it| it.ticket == ticket);
        if self.withdrawal(payee).is_none() && (is_redeemed || self.holding(ticket).is_some()) {
            let payee = payee.clone();
            self.withdrawals.push(Withdrawal {
                payee,
                amount,
                ticket,
                voucher: None,
                may_lack_a_witness: false,
            });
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

    fn holding(&self, ticket: TicketId) -> Option<&Lane> {
        self.lanes.get(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    /// The latest of its references.
    fn payee_of(&self, ticket: TicketId) -> Option<Payee> {
        self.withdrawals.iter().rfind(|it| it.ticket == ticket).map(|it| it.payee.clone())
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

    /// Whether it could be paid out as it is. A ticket that gateways have seen with a request would tie
    /// that request to the payee.
    fn is_exact(&self) -> bool {
        self.funds().is_multiple_of(PAYOUT_UNIT.nanos()) && self.attempts.is_empty()
    }

    fn may_be_paid_out(&self) -> bool {
        self.paid_out || self.payout.is_rumoured && self.is_exact()
    }
}
