//! What the ledger signs for gateways and store nodes to keep, and takes back from them after a restore (W7).
//!
//! A stolen gateway can leave something out, as a restart does, and cannot make anything up.

use bytes::Bytes;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_client::{
    Closure, Pause, PayoutAnswer, SignedFate, SignedRecap, Unpaid, Verdict,
};
use quietmeter_ledger_core::payouts::{Ended, Entry, Stub, Voider};
use quietmeter_protocol::{Deployment, Document, PaidTo};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::payouts::propose;
use crate::disk::Reading;
use crate::limits::LEAVES_PER_MESSAGE;
use crate::node::Node;
use crate::raft::peers::{refused, unavailable};

/// A restored ledger whose own total has come to `ended` knows that it lacks nothing of those generations.
#[derive(Serialize, Deserialize)]
struct Recap {
    ended: Ended,
    redeemed: Vec<Stub>,
}

/// Anyone who knows a payout's nullifier can bring this about, so what would fail stays out of the log.
pub async fn close_for_gateway(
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
    let read = move |disk: &Reading| {
        let (payouts, now) = (&agreed.state.added.payouts, agreed.state.now());
        let Some((fate, stub)) = payouts.closed(payout, now, disk)? else { return Ok(None) };
        Ok(Some((fate, stub, payouts.reminders(&payout.id, stub, disk)?)))
    };
    Ok(node.disk.read(read).await.map_err(unavailable)?.map(|(fate, stub, reminders)| Closure {
        fate,
        paid_to: stub
            .voider()
            .is_none()
            .then_some(PaidTo { id: stub.id.0, payee_hash: stub.payee }),
        renewed_in: stub.renewed_in(),
        signed: SignedFate(sign(node, Document::Fate, &reminders)),
    }))
}

pub async fn redeemed_before(node: &Node, position: u64) -> Result<PayoutAnswer, Failure> {
    let state = &node.replica()?.agreed().await?.state;
    let payouts = &state.added.payouts;
    if payouts.pause == Some(Pause::Restored) {
        return Err(refused("the restored ledger may lack redemptions"));
    }
    let end = position.min(payouts.tally.count);
    let start = end.saturating_sub(LEAVES_PER_MESSAGE);
    let mut redeemed =
        node.disk.read(move |disk| disk.stubs(start..end)).await.map_err(unavailable)?;
    redeemed.retain(|stub| stub.voider().is_none());
    let ids = redeemed.iter().map(|stub| stub.id).collect();
    let recap = Recap { ended: payouts.ended_before(state.generation()), redeemed };
    Ok(PayoutAnswer::Redeemed(ids, SignedRecap(sign(node, Document::Recap, &recap)), start))
}

pub async fn remind(node: &Node, fates: Vec<SignedFate>) -> Result<Vec<Verdict>, Failure> {
    if fates.len() > BATCH {
        return Err(refused(format!("one message holds at most {BATCH} fates")));
    }
    let deployment = node.config.deployment.clone();
    let read =
        move |SignedFate(signed)| verified::<Vec<Stub>>(&deployment, Document::Fate, &signed);
    record_forgotten(node, fates.into_iter().filter_map(read).flatten()).await
}

/// Returns whether the ledger has no use for the older pages.
pub async fn recall(node: &Node, SignedRecap(page): SignedRecap) -> Result<bool, Failure> {
    let Some(Recap { ended, redeemed }) = verified(&node.config.deployment, Document::Recap, &page)
    else {
        return Ok(true);
    };
    record_forgotten(node, redeemed.into_iter()).await?;
    let state = &node.replica()?.current().await?.state;
    let payouts = &state.added.payouts;
    if payouts.pause != Some(Pause::Restored) || payouts.first_unended(state.now()) >= ended.next {
        return Ok(true);
    }
    let is_whole = payouts.ended_before(ended.next) == ended;
    if is_whole {
        propose(node, Entry::Recall(ended)).await?;
    }
    Ok(is_whole)
}

/// `stubs` is drawn on another thread, since it may check many signatures.
async fn record_forgotten(
    node: &Node,
    stubs: impl Iterator<Item = Stub> + Clone + Send + 'static,
) -> Result<Vec<Verdict>, Failure> {
    let current = node.replica()?.current().await?;
    let sift = move |disk: &Reading| {
        let (state, mut forgotten) = (&current.state, Vec::new());
        for stub in stubs.clone() {
            if state.added.payouts.has_forgotten(&stub, state.now(), disk)? {
                forgotten.push(stub);
            }
        }
        Ok(forgotten)
    };
    let mut verdicts = Vec::new();
    for batch in node.disk.read(sift).await.map_err(unavailable)?.chunks(BATCH) {
        verdicts.extend(propose(node, Entry::Remind(batch.to_vec())).await?);
    }
    Ok(verdicts)
}

fn sign(node: &Node, kind: Document, content: &impl Serialize) -> Bytes {
    let content = postcard::to_stdvec(content).expect("it is plain data");
    kind.sign(&node.config.head_key, &node.config.deployment.id(), &content).into()
}

fn verified<T: DeserializeOwned>(
    deployment: &Deployment,
    kind: Document,
    signed: &[u8],
) -> Option<T> {
    postcard::from_bytes(kind.verify(signed, &deployment.id(), &deployment.head_key).ok()?).ok()
}
