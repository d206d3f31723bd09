//! Questions about payouts, from gateways, billing and the operator alike.

use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_client::{
    PayoutAnswer, PayoutQuestion, PayoutStatus, Verdict, VoucherRefusal,
};
use quietmeter_protocol::Voucher;
use quietmeter_transport::Role;

use super::{Entry, Stub};
use crate::copy::{Part, serve_part};
use crate::disk::Reading;
use crate::node::Node;
use crate::peers::{mismatch, refused, unavailable};
use crate::state::{Change, Outcome};

/// A gateway can sign vouchers, so it must never be able to redeem one (W3).
pub fn is_allowed(role: Role, question: &PayoutQuestion) -> bool {
    use PayoutQuestion::{Backup, Check, Fate, Redeem, Replay, Set, Status};
    match question {
        Status => matches!(role, Role::Gateway | Role::Billing | Role::Operator),
        Fate(..) => role == Role::Gateway,
        Check(_) | Redeem(_) | Replay(_) => matches!(role, Role::Billing | Role::Operator),
        Set(_) | Backup(_) => role == Role::Operator,
    }
}

pub async fn answer(node: &Node, question: PayoutQuestion) -> Response {
    Ok(Success::Payouts(match question {
        PayoutQuestion::Status => PayoutAnswer::Status(status(node).await?),
        PayoutQuestion::Fate(generation, id) => {
            // A stale state could call an id lapsed that was redeemed just before the switch.
            let agreed = node.replica()?.agreed().await?;
            let read = move |disk: &Reading| {
                agreed.state.added.payouts.fate(generation, &id, agreed.state.now(), disk)
            };
            PayoutAnswer::Fate(node.disk.read(read).await.map_err(unavailable)?)
        }
        PayoutQuestion::Check(voucher) => {
            PayoutAnswer::Vouchers(vec![check(node, &voucher).await?])
        }
        PayoutQuestion::Redeem(voucher) => {
            PayoutAnswer::Vouchers(vec![redeem(node, &voucher).await?])
        }
        PayoutQuestion::Replay(vouchers) => PayoutAnswer::Vouchers(replay(node, &vouchers).await?),
        PayoutQuestion::Set(setting) => {
            propose(node, Entry::Set(setting)).await?;
            PayoutAnswer::Status(status(node).await?)
        }
        PayoutQuestion::Backup(range) => {
            return serve_part(&node.disk, Part::Stubs(range)).await.map(Success::Backup);
        }
    }))
}

async fn status(node: &Node) -> Result<PayoutStatus, Failure> {
    let state = &node.replica()?.agreed().await?.state;
    let (payouts, now) = (&state.added.payouts, state.now());
    Ok(PayoutStatus {
        daily_limit: payouts.daily_limit,
        pause: payouts.pause,
        redemptions: payouts.tally.count,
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
        Some(stub) => propose(node, Entry::Redeem(stub)).await?.pop().ok_or_else(mismatch),
        None => Ok(Err(VoucherRefusal::InvalidVoucher)),
    }
}

/// Tells a restored ledger of vouchers that the lost one had redeemed.
pub async fn replay(node: &Node, vouchers: &[Voucher]) -> Result<Vec<Verdict>, Failure> {
    if vouchers.len() > BATCH {
        return Err(refused(format!("one message holds at most {BATCH} vouchers")));
    }
    let stubs = genuine(node, vouchers).await?;
    let entry = Entry::Replay(stubs.iter().flatten().copied().collect());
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
