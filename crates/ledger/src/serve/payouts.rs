//! Questions about payouts, from gateways, billing and the operator alike.

use bytes::Bytes;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_client::{
    Closure, Fate, IfExpired, IfOpen, Pause, PayoutAnswer, PayoutQuestion, PayoutSetting,
    PayoutStatus, Unpaid, Verdict, VoucherRefusal,
};
use quietmeter_ledger_core::payouts::{
    Asked, Entry, Payouts, Return, Stub, UNFINISHED_RESTORE, Voider,
};
use quietmeter_ledger_core::state::{Change, Outcome, State};
use quietmeter_protocol::{Epoch, Generation, Money, PaidTo, Voucher, VoucherId};
use quietmeter_transport::Role;

use crate::disk::Reading;
use crate::limits::LEAVES_PER_MESSAGE;
use crate::node::Node;
use crate::raft::copy::{Part, serve_part};
use crate::raft::peers::{mismatch, refused, unavailable};

const MAY_LACK_REDEMPTIONS: &str = "the restored ledger may lack redemptions";

/// A gateway can sign vouchers, so it must never be able to redeem one (W3).
pub fn is_allowed(role: Role, question: &PayoutQuestion) -> bool {
    use PayoutQuestion::*;
    match question {
        Status => matches!(role, Role::Gateway | Role::Billing | Role::Operator),
        Fate(..) | Close(_) | Renew(_) | RedeemedBefore(_) => role == Role::Gateway,
        Return(..) | ReturnOf(..) | ToldBefore(_) => role == Role::Gateway,
        Remind(never) | Recall(never) => match *never {},
        Check(_) | Redeem(_) | Replay(_) | Confirm(_) | Void(..) | ReplayVoids(_) | Voids => {
            matches!(role, Role::Billing | Role::Operator)
        }
        Set(_) | Backup(_) | VoidedByEpoch => role == Role::Operator,
    }
}

pub async fn answer(node: &Node, question: PayoutQuestion) -> Response {
    Ok(Success::Payouts(match question {
        PayoutQuestion::Status => PayoutAnswer::Status(status(node).await?),
        PayoutQuestion::Fate(generation, id) => {
            PayoutAnswer::Fate(fate(node, generation, id).await?)
        }
        PayoutQuestion::Close(payout) => {
            PayoutAnswer::Closed(close_for_gateway(node, payout, false).await?)
        }
        PayoutQuestion::Renew(payout) => {
            PayoutAnswer::Closed(close_for_gateway(node, payout, true).await?)
        }
        PayoutQuestion::Return(payout, how) => {
            give_back(node, Asked { payout, how, made_in: None }).await?
        }
        PayoutQuestion::ReturnOf(payout, how, epoch) => {
            give_back(node, Asked { payout, how, made_in: Some(epoch) }).await?
        }
        PayoutQuestion::ToldBefore(position) => {
            let (payouts, stubs, start) = stubs_before(node, position).await?;
            PayoutAnswer::Told(payouts.tellings(&stubs), start)
        }
        PayoutQuestion::RedeemedBefore(position) => {
            let (_, stubs, start) = stubs_before(node, position).await?;
            let redeemed = stubs.iter().filter(|stub| stub.voider().is_none());
            PayoutAnswer::Redeemed(redeemed.map(|stub| stub.id).collect(), Bytes::new(), start)
        }
        PayoutQuestion::Remind(never) | PayoutQuestion::Recall(never) => match never {},
        PayoutQuestion::Void(voucher, if_expired) => {
            PayoutAnswer::Vouchers(vec![void(node, &voucher, if_expired).await?])
        }
        PayoutQuestion::ReplayVoids(vouchers) => {
            PayoutAnswer::Vouchers(replay(node, &vouchers, Closed::Voided).await?)
        }
        PayoutQuestion::Voids => {
            let state = &node.replica()?.agreed().await?.state;
            let payouts = &state.added.payouts;
            PayoutAnswer::Voids(payouts.voids.clone(), payouts.may_lack_voids(state.now()))
        }
        PayoutQuestion::VoidedByEpoch => {
            PayoutAnswer::VoidedByEpoch(node.replica()?.agreed().await?.state.added.voided.clone())
        }
        PayoutQuestion::Check(voucher) => {
            PayoutAnswer::Vouchers(vec![check(node, &voucher).await?])
        }
        PayoutQuestion::Redeem(voucher) => {
            PayoutAnswer::Vouchers(vec![redeem(node, &voucher).await?])
        }
        PayoutQuestion::Replay(vouchers) => {
            PayoutAnswer::Vouchers(replay(node, &vouchers, Closed::Sent).await?)
        }
        PayoutQuestion::Confirm(vouchers) => {
            PayoutAnswer::Vouchers(replay(node, &vouchers, Closed::Redeemed).await?)
        }
        PayoutQuestion::Set(setting) => {
            set(node, setting).await?;
            PayoutAnswer::Status(status(node).await?)
        }
        PayoutQuestion::Backup(range) => {
            return serve_part(&node.disk, Part::Stubs(range)).await.map(Success::Backup);
        }
    }))
}

/// A stale state could call an id lapsed that was redeemed just before the switch. Whoever asks this
/// signs a lapse with the payout's own epoch, so that is recorded first.
async fn fate(node: &Node, generation: Generation, id: VoucherId) -> Result<Fate, Failure> {
    let agreed = node.replica()?.agreed().await?;
    check_rule(&agreed.state, generation, false)?;
    let read = move |disk: &Reading| {
        let (payouts, now) = (&agreed.state.added.payouts, agreed.state.now());
        Ok((
            payouts.fate(generation, &id, now, disk)?,
            payouts.is_untold(generation, &id, now, disk)?,
        ))
    };
    let (fate, is_untold) = node.disk.read(read).await.map_err(unavailable)?;
    if !is_untold {
        return Ok(fate);
    }
    propose(node, Entry::Tell(Unpaid { id, generation, amount: Money::ZERO }, None)).await?;
    Box::pin(self::fate(node, generation, id)).await
}

/// Anyone who knows a payout's nullifier can bring this about, so what would fail stays out of the log.
async fn close_for_gateway(
    node: &Node,
    payout: Unpaid,
    renews: bool,
) -> Result<Option<Closure>, Failure> {
    if let closed @ Some(_) = closure(node, payout).await? {
        return Ok(closed);
    }
    let current = node.replica()?.current().await?;
    let (state, now) = (&current.clone().state, current.state.now());
    let read = move |disk: &Reading| {
        current.state.added.payouts.is_untold(payout.generation, &payout.id, now, disk)
    };
    let is_untold = node.disk.read(read).await.map_err(unavailable)?;
    // A wallet that has yet to see this epoch can spend credit of the one before.
    let (payouts, epoch) = (&state.added.payouts, state.head().epoch - 1);
    let (entry, is_taken) = match renews {
        _ if is_untold => (Entry::Tell(payout, renews.then_some(epoch)), true),
        true => (Entry::Renew(payout, epoch), payouts.takes_renewals(now)),
        false => (Entry::Void(Voider::Gateway, payout), payouts.takes_old_voids(now)),
    };
    if !is_taken {
        return Ok(None);
    }
    propose(node, entry).await?;
    closure(node, payout).await
}

async fn closure(node: &Node, payout: Unpaid) -> Result<Option<Closure>, Failure> {
    let agreed = node.replica()?.agreed().await?;
    check_rule(&agreed.state, payout.generation, false)?;
    let read =
        move |disk: &Reading| agreed.state.added.payouts.closed(payout, agreed.state.now(), disk);
    Ok(node.disk.read(read).await.map_err(unavailable)?.map(|(fate, stub)| match fate {
        Fate::Redeemed => redeemed(&stub),
        _ => lapsed(stub.renewed_in()),
    }))
}

/// W12. Here too, what would change nothing stays out of the log.
async fn give_back(node: &Node, asked: Asked) -> Result<PayoutAnswer, Failure> {
    let agreed = node.replica()?.agreed().await?;
    check_rule(&agreed.state, asked.payout.generation, true)?;
    let read = move |disk: &Reading| {
        let (added, now) = (&agreed.state.added, agreed.state.now());
        let last = added.schedule.last_epoch(asked.payout.generation);
        let found = added.payouts.returned(&asked, last, now, disk)?;
        Ok((found, added.payouts.would_give_back(found, &asked, now)))
    };
    match node.disk.read(read).await.map_err(unavailable)? {
        (_, true) => {
            propose(node, asked.into()).await?;
            Box::pin(give_back(node, Asked { how: IfOpen::Leave, ..asked })).await
        }
        (Return::Undated, _) => Ok(PayoutAnswer::Undated),
        (Return::Open, _) => Ok(PayoutAnswer::Closed(None)),
        (Return::Redeemed(stub), _) => Ok(PayoutAnswer::Closed(Some(redeemed(&stub)))),
        (Return::In(epoch), _) => Ok(PayoutAnswer::Closed(Some(lapsed(epoch)))),
        (Return::Unknown | Return::Untold, _) => Err(refused(MAY_LACK_REDEMPTIONS)),
    }
}

/// Told of under both rules, one payout could get two tickets.
fn check_rule(state: &State, generation: Generation, has_notes: bool) -> Result<(), Failure> {
    let fits = state.has_notes(generation) == has_notes;
    fits.then_some(()).ok_or_else(|| refused("that question is for a generation of another scheme"))
}

fn redeemed(stub: &Stub) -> Closure {
    let paid_to = Some(PaidTo { id: stub.id.0, payee_hash: stub.payee });
    Closure { fate: Fate::Redeemed, paid_to, renewed_in: None, reminder: Bytes::new() }
}

fn lapsed(renewed_in: Option<Epoch>) -> Closure {
    Closure { fate: Fate::Lapsed, paid_to: None, renewed_in, reminder: Bytes::new() }
}

/// A page of the list, with the state that it belongs to and its first position.
async fn stubs_before(node: &Node, position: u64) -> Result<(Payouts, Vec<Stub>, u64), Failure> {
    let payouts = node.replica()?.agreed().await?.state.added.payouts.clone();
    if payouts.pause == Some(Pause::Restored) {
        return Err(refused(MAY_LACK_REDEMPTIONS));
    }
    let end = position.min(payouts.tally.count);
    let start = end.saturating_sub(LEAVES_PER_MESSAGE);
    let stubs = node.disk.read(move |disk| disk.stubs(start..end)).await.map_err(unavailable)?;
    Ok((payouts, stubs, start))
}

async fn is_open(node: &Node, stub: Stub) -> Result<bool, Failure> {
    let agreed = node.replica()?.agreed().await?;
    let read =
        move |disk: &Reading| agreed.state.added.payouts.is_open(&stub, agreed.state.now(), disk);
    node.disk.read(read).await.map_err(unavailable)
}

/// The entry for `Resume` is older than voids, and must keep its effect. So their rule is applied here.
async fn set(node: &Node, setting: PayoutSetting) -> Result<(), Failure> {
    // It takes effect whatever the keepers do, though it succeeds only once they have it.
    if setting == PayoutSetting::Off {
        return node.replica()?.forward(Change::Payouts(Entry::Set(setting))).await.map(drop);
    }
    let state = &node.replica()?.agreed().await?.state;
    let (payouts, now) = (&state.added.payouts, state.now());
    if matches!(setting, PayoutSetting::Resume { .. }) && payouts.pause == Some(Pause::Restored) {
        if now.is_unsure {
            return Err(refused(UNFINISHED_RESTORE));
        }
        if payouts.awaits_a_switch(now) {
            return Err(refused(
                "the refund key is over half a lifetime old, so gateways may have voided vouchers \
                 since the backup, and those would be paid too: replay billing's vouchers, run \
                 `quietmeter rotate --now`, and resume again",
            ));
        }
    }
    propose(node, Entry::Set(setting)).await.map(drop)
}

async fn status(node: &Node) -> Result<PayoutStatus, Failure> {
    let state = &node.replica()?.agreed().await?.state;
    let (payouts, now) = (&state.added.payouts, state.now());
    Ok(PayoutStatus {
        daily_limit: payouts.daily_limit,
        pause: payouts.pause,
        redemptions: payouts.redemptions(),
        recent: payouts.recent(now),
        redeemed: payouts.redeemed.clone(),
        generation: now.generation,
        since: state.added.schedule.first_epoch(now.generation).unwrap_or_default(),
    })
}

/// What [`redeem`] would say.
pub async fn check(node: &Node, voucher: &Voucher) -> Result<Verdict, Failure> {
    let Some(stub) = genuine(node, std::slice::from_ref(voucher)).await?[0] else {
        return Ok(Err(VoucherRefusal::InvalidVoucher));
    };
    let agreed = node.replica()?.agreed().await?;
    let read =
        move |disk: &Reading| agreed.state.added.payouts.check(&stub, agreed.state.now(), disk);
    node.disk.read(read).await.map_err(unavailable)
}

/// Returns once a majority has worked out the same verdict.
pub async fn redeem(node: &Node, voucher: &Voucher) -> Result<Verdict, Failure> {
    match genuine(node, std::slice::from_ref(voucher)).await?[0] {
        Some(stub) => close(node, Entry::Redeem(stub)).await,
        None => Ok(Err(VoucherRefusal::InvalidVoucher)),
    }
}

/// Likewise. It works whether payouts are on or off.
pub async fn void(
    node: &Node,
    voucher: &Voucher,
    if_expired: IfExpired,
) -> Result<Verdict, Failure> {
    let Some(stub) = genuine(node, std::slice::from_ref(voucher)).await?[0] else {
        return Ok(Err(VoucherRefusal::InvalidVoucher));
    };
    if if_expired == IfExpired::Refuse
        && node.replica()?.applied().state.may_have_expired_payouts()
        && is_open(node, stub).await?
    {
        return Ok(Err(VoucherRefusal::MayHaveExpired));
    }
    close(node, Entry::Void(Voider::Billing, stub.into())).await
}

async fn close(node: &Node, entry: Entry) -> Result<Verdict, Failure> {
    propose(node, entry).await?.pop().ok_or_else(mismatch)
}

/// What the lost ledger had done with the vouchers of a replay.
#[derive(Clone, Copy)]
pub enum Closed {
    /// It had redeemed those that reached it.
    Sent,
    Redeemed,
    Voided,
}

/// Tells a restored ledger of vouchers that the lost one had closed.
pub async fn replay(
    node: &Node,
    vouchers: &[Voucher],
    how: Closed,
) -> Result<Vec<Verdict>, Failure> {
    if vouchers.len() > BATCH {
        return Err(refused(format!("one message holds at most {BATCH} vouchers")));
    }
    let stubs = genuine(node, vouchers).await?;
    let all = stubs.iter().flatten().copied();
    let entry = match how {
        Closed::Sent => Entry::Replay(all.collect()),
        Closed::Redeemed => Entry::Confirm(all.collect()),
        Closed::Voided => Entry::ReplayVoids(all.map(Unpaid::from).collect()),
    };
    let mut verdicts = propose(node, entry).await?.into_iter();
    let invalid = Some(Err(VoucherRefusal::InvalidVoucher));
    let verdict = |stub: &Option<Stub>| stub.map_or(invalid, |_| verdicts.next());
    stubs.iter().map(verdict).collect::<Option<_>>().ok_or_else(mismatch)
}

/// The stub of each voucher that its generation's key has signed.
async fn genuine(node: &Node, vouchers: &[Voucher]) -> Result<Vec<Option<Stub>>, Failure> {
    let state = &node.replica()?.current().await?.state;
    let notices = crate::serve::notices::checked(node, state)?;
    let stub = |voucher: &Voucher| match notices.voucher_key(voucher.generation()) {
        Some(key) => Ok(voucher.verify(&state.deployment, &key).ok().map(|()| voucher.into())),
        None if state.now().is_unsure => {
            Err(unavailable("the restored ledger waits for the store nodes to tell its notices"))
        }
        None => Ok(None),
    };
    vouchers.iter().map(stub).collect()
}

async fn propose(node: &Node, entry: Entry) -> Result<Vec<Verdict>, Failure> {
    match node.replica()?.propose(Change::Payouts(entry)).await? {
        Outcome::Payouts(outcome) => outcome.map_err(refused),
        _ => Err(mismatch()),
    }
}
