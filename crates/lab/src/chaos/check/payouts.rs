//! W1 to W5, one ticket at a time: a voucher is paid once, and never for a served call.

use std::collections::HashMap;

use quietmeter_ledger_client::{Redemption, Verdict, VoucherRefusal};
use quietmeter_protocol::{Claim, Money, Nullifier, RefundTicket, Voucher, void_ages};

use super::super::history::{Cashing, Event, Micros};
use super::{Findings, Index, Promise};

/// What the tickets that were offered as payouts came to, in nano-dollars.
#[derive(Default)]
pub(super) struct Sums {
    pub charged: u128,
    pub paid_out: u128,
}

#[derive(Default)]
struct Tale<'a> {
    offers: Vec<&'a Claim>,
    is_served: bool,
    vouchers: Vec<&'a Voucher>,
    tickets: Vec<(&'a RefundTicket, Micros)>,
    forgotten: Option<Micros>,
}

pub(super) fn check(index: &Index<'_>, findings: &mut Findings) -> Sums {
    let mut tales = HashMap::<Nullifier, Tale<'_>>::new();
    let mut verdicts = HashMap::<_, Vec<(&Voucher, Verdict)>>::new();
    for event in index.events {
        let Event::Payout(step) = event else { continue };
        match step {
            Cashing::Offered(claim) => tales.entry(claim.nullifier).or_default().offers.push(claim),
            Cashing::Served(of) => tales.entry(*of).or_default().is_served = true,
            Cashing::Voucher(of, voucher) => tales.entry(*of).or_default().vouchers.push(voucher),
            Cashing::Ticket(it, at) => {
                tales.entry(it.refund.nullifier).or_default().tickets.push((it, *at))
            }
            Cashing::Forgotten { nullifier, at } => {
                tales.entry(*nullifier).or_default().forgotten = Some(*at);
            }
            Cashing::Verdict(of, verdict) => {
                verdicts.entry(of.id().0).or_default().push((of, *verdict))
            }
            Cashing::Resumed => {}
        }
    }
    let mut sums = Sums::default();
    for (nullifier, tale) in &tales {
        let mut require = |holds: bool, promise: Promise, what: &str| {
            findings.require(holds, promise, || format!("{}: {what}", nullifier.0));
        };
        let reserve = tale.offers.first().map_or(Money::ZERO, |claim| claim.reserve);
        let is_alone = tale.tickets.iter().all(|(ticket, _)| *ticket == tale.tickets[0].0);
        require(is_alone, Promise::OneTicket, "it got two different tickets");
        let refund = tale.tickets.first().map(|(ticket, _)| ticket.refund.amount);
        let Some(first) = tale.vouchers.first() else {
            require(refund.is_some(), Promise::NoStrandedRefund, "it got no ticket and no voucher");
            let charge = reserve.saturating_sub(refund.unwrap_or(reserve)).nanos();
            require(charge <= index.base_fee, Promise::PaidOnce, "its reserve went to nobody");
            sums.charged += u128::from(charge);
            continue;
        };
        let is_same = |it: &&Voucher| (it.id(), it.amount()) == (first.id(), reserve);
        require(tale.vouchers.iter().all(is_same), Promise::PaidOnce, "its vouchers differ");
        require(!tale.is_served, Promise::PaidOnce, "a served call was cashed");
        let verdicts = verdicts.get(&first.id().0).map_or(&[][..], Vec::as_slice);
        let may_lapse =
            (first.generation() as usize) < index.switches.len() || was_voided(tale, index);
        let due = if was_paid(verdicts, may_lapse, &mut require) { Money::ZERO } else { reserve };
        sums.paid_out += u128::from(reserve.saturating_sub(due).nanos());
        let is_right = refund.is_none_or(|refund| refund == due);
        require(is_right, Promise::PaidOnce, "it was both paid and refunded, or neither");
        let expired = |at| {
            let first = tale.offers.iter().map(|claim| claim.epoch).min().unwrap_or(0);
            index.ledger_after(at).is_none_or(|head| head.epoch > first + index.lifetime)
        };
        require(tale.forgotten.is_none_or(expired), Promise::NeverForgotten, "it was not found");
    }
    sums
}

/// Whether its refund ticket came when the payout was old enough for a gateway to void it (W6).
fn was_voided(tale: &Tale<'_>, index: &Index<'_>) -> bool {
    let is_old = |(ticket, at): &(&RefundTicket, Micros)| {
        // With notes, its ticket can name a later epoch than its own (W12).
        let own = tale.offers.iter().find(|claim| claim.salt == ticket.refund.salt);
        let from = own.map_or(ticket.refund.epoch, |it| it.epoch) + void_ages(index.lifetime).start;
        index.ledger_after(*at).is_some_and(|head| head.epoch >= from)
    };
    tale.tickets.first().is_some_and(is_old)
}

/// An answer that was lost makes every later one a repeat, so `Redeemed` need not be among them.
fn was_paid(
    verdicts: &[(&Voucher, Verdict)],
    may_lapse: bool,
    require: &mut impl FnMut(bool, Promise, &str),
) -> bool {
    let count = |wanted| verdicts.iter().filter(|(_, verdict)| *verdict == wanted).count();
    require(count(Ok(Redemption::Redeemed)) <= 1, Promise::PaidOnce, "it was redeemed twice");
    let paid = verdicts.iter().find(|(_, verdict)| verdict.is_ok()).map(|(voucher, _)| voucher);
    let has_ended = paid.is_some() || count(Err(VoucherRefusal::Lapsed)) > 0;
    require(has_ended, Promise::PaidOnce, "its voucher was neither redeemed nor lapsed");
    for (voucher, verdict) in verdicts {
        let is_right = match verdict {
            Ok(_) => Some(voucher) == paid,
            Err(VoucherRefusal::Lapsed) => may_lapse && paid.is_none(),
            Err(refusal) => *refusal == VoucherRefusal::OtherPayee,
        };
        require(is_right, Promise::PaidOnce, &format!("billing was told {verdict:?}"));
    }
    paid.is_some()
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, Element, PAYOUT_UNIT, Refund, VoucherKey};

    use super::*;

    #[test]
    fn each_way_of_paying_twice_is_found() {
        let (nullifier, state) = (Nullifier(Element::from(1)), Element::from(2));
        let claim = Claim { nullifier, salt: 3, state, reserve: PAYOUT_UNIT, epoch: 5, floor: 4 };
        let voucher = |seed, payee: &str| {
            let key = VoucherKey::new(0, [seed; 32]);
            key.sign(&DeploymentId([0; 32]), nullifier, PAYOUT_UNIT, payee.parse().unwrap())
        };
        let ticket = |charge| {
            let refund = Refund::after(&claim, charge).unwrap();
            Cashing::Ticket(
                RefundTicket { refund, signature: quietmeter_protocol::Signature::Schnorr([0; _]) },
                0,
            )
        };
        let violations = |more: Cashing| {
            let redeemed = Cashing::Verdict(voucher(1, "a"), Ok(Redemption::Redeemed));
            let steps = [Cashing::Offered(claim), Cashing::Voucher(nullifier, voucher(1, "a"))];
            let events =
                Vec::from_iter(steps.into_iter().chain([redeemed, more]).map(Event::Payout));
            let mut findings = Findings::default();
            check(&Index::new(&events), &mut findings);
            findings.0.len()
        };
        assert_eq!(violations(ticket(PAYOUT_UNIT)), 0);
        for wrong in [
            ticket(Money::ZERO),
            Cashing::Served(nullifier),
            Cashing::Verdict(voucher(1, "b"), Err(VoucherRefusal::Lapsed)),
            Cashing::Voucher(nullifier, voucher(2, "a")),
            Cashing::Verdict(voucher(1, "a"), Ok(Redemption::Redeemed)),
            Cashing::Verdict(voucher(1, "b"), Ok(Redemption::AlreadyRedeemed)),
        ] {
            assert_eq!(violations(wrong.clone()), 1, "{wrong:?}");
        }
    }
}
