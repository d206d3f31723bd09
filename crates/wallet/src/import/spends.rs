//! The built-in calls that merge old lanes and send them to gates, which are the wallet's only proofs by Groth16.

use std::time::Duration;

use quietmeter_protocol::api::{Code, ErrorDetail};
use quietmeter_protocol::{Claim, Element, RefundTicket, Spend, Statement};
use quietmeter_scheme::Witness;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_import::{Draft, Purpose, Settled, Step, salts};

use super::looks::{absorb, paid_out};
use super::turn::Turn;
use super::view;
use crate::disk::files::Name;
use crate::home::blocking;
use crate::limits;
use crate::net::gateways::{lift_ticket, refusal_in, retry_after, stranger, ticket_in};
use crate::net::round::{Miss, persist};
use crate::pay::caps::check_fee;
use crate::platform::Instant;
use crate::platform::proving::by_groth16;
use crate::wallet::Wallet;

/// Makes `step`, and the second half if it is the first of a merge. [`Error::InProgress`] if it cannot be made now.
pub(super) async fn make(
    wallet: &Wallet,
    mut step: Step,
    turn: &Turn,
    base_fees: &mut usize,
) -> Result<()> {
    loop {
        let settled = spend(wallet, step, turn).await?;
        *base_fees += usize::from(settled.own.is_some_and(|it| !it.0.purpose.is_call()));
        let Some(hold) = settled.hold else { return Ok(()) };
        step = Step::Merge(hold);
    }
}

async fn spend(wallet: &Wallet, step: Step, turn: &Turn) -> Result<Settled> {
    let (state, scene) = view(wallet).await?;
    let draft = state.lanes.draft(step, &scene).ok_or(Error::InProgress)?;
    // Nothing in an ended generation can be renewed.
    let keeps_credit_alive = draft.named < draft.epoch || draft.purpose != Purpose::Merge;
    let prices = wallet.prices.get(Duration::MAX).await?;
    wallet.prices.consent.check_fee(&prices, scene.fee, keeps_credit_alive).await?;
    check_fee(wallet, scene.fee)?;

    let request = Request::built_in(draft.is_gate);
    let digest = request.digest(&wallet.home.identity.id);
    let spend = by_groth16(prove(wallet, &state, &draft, digest)).await?;
    let (spent, claim, lock) = ((draft.ticket, draft.generation), spend.claim, turn.file.clone());
    let begin = move |state: &mut State| {
        state.check_not_halted()?;
        let has_begun = !lock.is_taken_over() && state.lanes.begin(&draft, claim, digest);
        has_begun.then_some(()).ok_or(Error::InProgress)
    };
    wallet.home.state.change(begin).await?;

    match deliver(wallet, &request, &spend).await? {
        Ok(ticket) => absorb(wallet, spent, ticket, Some(claim.salt)).await,
        Err(refusal) if refusal.code == Code::PaidOut => {
            paid_out(wallet, spent.0, refusal.payout.as_deref()).await.and(Err(Error::InProgress))
        }
        Err(refusal) => {
            wallet.heed(refusal.code).await;
            Err(Error::Refused(refusal))
        }
    }
}

async fn prove(wallet: &Wallet, state: &State, draft: &Draft, digest: Element) -> Result<Spend> {
    let (identity, deposits) = (&wallet.home.identity, &state.deposits);
    let fallback = wallet.ledger.fallback();
    let newest = match &fallback {
        Some(fallback) => Some((fallback.head.height, &fallback.tree)),
        None => deposits.head.map(|head| (head.height, deposits.tracker.frontier())),
    };
    let leaf = draft.leaf(deposits.paths.iter().map(|(_, ticket)| *ticket));
    let (height, (deposit_ticket, path)) = newest
        .and_then(|(height, tree)| Some((height, deposits.path(leaf, tree)?)))
        .ok_or_else(|| match fallback {
            // The deposit is too new for the gateways.
            Some(_) => Error::NoProgress,
            None => wallet.home.files.damaged(Name::State, "it has no path to the deposit tree"),
        })?;
    let witness = Witness {
        secret: identity.secret.clone(),
        ticket: draft.ticket,
        deposit_ticket,
        path,
        carried: draft.carried,
        transferred: draft.incoming.map(|transfer| (transfer.from, transfer.ticket)),
        send: draft.send,
        reserve: draft.reserve,
        epoch: draft.named,
        floor: identity.floor(&state.schedule, draft.born, draft.epoch),
    };
    let statement = if draft.is_gate { Statement::Bridge } else { Statement::Spend };
    let prover = wallet.provers.of_groth16(draft.generation, statement).await?;
    let prove = move || {
        let Witness { secret, ticket, epoch, .. } = &witness;
        prover.prove(
            &witness,
            salts::spend::draw(secret, *ticket, *epoch, &witness.state()?),
            digest,
        )
    };
    let (claim, proof) = blocking(prove).await.map_err(|it| Error::Proof(it.to_string()))?;
    // It is filed under today's epoch, even if its proof names an earlier one (K3).
    Ok(Spend { height, claim: Claim { epoch: draft.epoch, ..claim }, proof })
}

/// Offers a saved spend until its ticket has a refund ticket, or a gateway refuses it for good. After any other end,
/// the next run looks it up.
async fn deliver(
    wallet: &Wallet,
    request: &Request,
    spend: &Spend,
) -> Result<Result<RefundTicket, ErrorDetail>> {
    let (gateways, began) = (&wallet.home.gateways, Instant::now());
    let offer = |hop| async move {
        let reply = gateways.exchange(&hop, request.to_http(Some(spend)), limits::REFUSAL_BYTES);
        let (mut head, body) = reply.await?.into_parts();
        lift_ticket(&mut head.headers, &body);
        match (ticket_in(&head.headers), refusal_in(&body)) {
            (Some(ticket), _) => Ok(Ok(ticket)),
            (None, Some(refusal)) if refusal.retryable => {
                Err(Miss::Refused(refusal, Some(retry_after(&head.headers))))
            }
            (None, Some(refusal)) => Ok(Err(refusal)),
            (None, None) => Err(stranger(head.status).into()),
        }
    };
    let again = |asked: Option<Duration>| {
        Some(asked.unwrap_or(limits::LOOK_AGAIN))
            .filter(|_| began.elapsed() < limits::SPEND_RETRY_TIME)
    };
    match persist(|| gateways.for_spend(spend.claim.nullifier, None), offer, again).await {
        Ok(said) => Ok(said),
        Err(cause) => match Error::from(cause) {
            Error::Refused(refusal) if refusal.code == Code::InProgress => Err(Error::InProgress),
            cause => Err(cause),
        },
    }
}
