//! The side of [the seam](super::money) for lanes of Groth16 tickets.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Money, Refund};
use quietmeter_wallet_core::consent::keeps_credit_alive;
use quietmeter_wallet_core::delivery::Delivery;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{
    Demand, Draft, Job, Lanes, Plan, Purpose, Scene, Step, lane_of,
};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;

use super::deliver::IfRunning;
use super::jobs::{self, Next};
use super::money::{Book, Charged, Found, Held, Lane, Need, Search, Sent, Signed};
use super::once::Guest;
use super::patience::{Patience, Tally};
use super::{caps, takeover};
use crate::clock::now;
use crate::disk::leases::{Place, Wish};
use crate::home::Home;
use crate::limits;
use crate::wallet::Wallet;

/// A call among those that need a lane.
pub(crate) struct Queuing {
    pub place: Place,
    /// See [`Demand::shares`].
    shares: bool,
    tally: Tally,
    pub has_waited: bool,
}

/// A draft, and the state that it was made from.
pub(crate) struct Drafted {
    state: Arc<State>,
    draft: Draft,
}

/// Splits, merges, renews or waits once, unless a lane can pay.
pub(super) async fn search(
    wallet: &Wallet,
    Search { began, since, among_lanes }: &mut Search,
    Need { digest, purpose, price, tier, prices, .. }: Need<'_>,
    patience: &mut Patience,
) -> Result<Found> {
    let (home, since, fee) = (&wallet.home, *since, prices.base_fee());
    let Some(Queuing { place, shares, tally, has_waited }) = among_lanes else {
        let place = home.lane_leases.join_queue(Wish { price, tier, since })?;
        let shares = home.options.parallel || purpose == Purpose::Signed;
        *among_lanes = Some(Queuing { place, shares, tally: Tally::default(), has_waited: false });
        return Ok(Found::NotYet);
    };
    let (own, is_shared) = (wallet.clone(), *shares);
    let plan = move |state: &State, scene: &Scene| {
        let ((queue, crowd), prepared) =
            (own.home.lane_leases.demand(tier), own.proofs.lanes_ready(tier));
        let demand =
            Demand { price, tier, digest, since, shares: is_shared, queue, crowd, prepared };
        caps::decide(&own, state, scene, demand)
    };
    let next = jobs::next(wallet, fee, plan).await?;
    if !matches!(next, Next::Wait) {
        place.step_aside();
    }
    match next {
        Next::Pay { lane, reserve, lease } => {
            let lane = Lane::Leased { id: lane, _lease: vec![lease] };
            return Ok(Found::Lane(Held { reserve, fee, lane }));
        }
        Next::Run(jobs) => {
            tally.count(&jobs, wallet);
            match jobs::run(wallet, jobs, fee).await {
                // The lane is left open, and there may be others.
                Err(Error::InProgress) => {}
                // The app's own request has not left, so it may be sent again.
                Err(Error::Unsettled) => {
                    let cause = "a built-in call went unanswered".into();
                    patience.endure(Error::Unreachable(cause)).await?;
                }
                Ok(paid) => patience.succeeded(&paid),
                Err(cause) => drop(patience.endure(cause).await?),
            }
        }
        Next::Wait => {
            (*shares, *has_waited) = (true, true);
            if began.elapsed() > limits::QUEUE_NEWS && home.lane_leases.is_due_news() {
                let queue = home.lane_leases.queue();
                home.options.say(format_args!("calls waiting for money to come free: {queue}"));
            }
            takeover::consider(wallet, fee, began.elapsed());
            place.park().await;
        }
        Next::Nothing => return Ok(Found::Short),
    }
    Ok(Found::NotYet)
}

pub(super) async fn lease_to_close(
    wallet: &Wallet,
    ticket: TicketId,
    fee: Money,
) -> Result<Option<Lane>> {
    let lane = lane_of(ticket);
    let plan = move |state: &State, scene: &Scene| {
        let is_free = state.lanes.is_next(ticket) && !scene.busy.contains_key(&lane);
        Ok(if is_free { Job::Turn { lane, purpose: Purpose::Cancel }.into() } else { Plan::Wait })
    };
    let Next::Run(mut leased) = jobs::next(wallet, fee, plan).await? else { return Ok(None) };
    Ok(leased.pop().map(|(_, leases)| Lane::Leased { id: lane, _lease: leases }))
}

/// `None` if the step is no longer possible. The caller holds the lease of its lane.
pub(super) async fn prove<'a>(
    wallet: &Wallet,
    step: Step,
    fee: Money,
    request: &'a Request,
) -> Result<Option<Signed<'a>>> {
    let state = wallet.home.state.snapshot().await?;
    let scene = jobs::scene(wallet, &state, fee);
    let Some(draft) = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch)) else {
        return Ok(None);
    };
    let Draft { ticket, purpose, .. } = draft;
    if !purpose.is_call() && purpose != Purpose::Payout {
        let prices = wallet.prices.get(Duration::MAX).await?;
        wallet.prices.consent.check_fee(&prices, fee, keeps_credit_alive(step, &draft)).await?;
    }
    let digest = request.digest(&wallet.home.identity.id);
    let spend = wallet.proofs.prove(&state, wallet.ledger.fallback(), &draft, digest).await?;
    let generation = scene.name_of(draft.generation);
    let sent = Sent { ticket, claim: spend.claim, generation, purpose, book: Book::Lanes };
    let drafted = Some(Drafted { state, draft });
    Ok(Some(Signed {
        wallet: wallet.clone(),
        request,
        sent,
        spend,
        drafted,
        region: None,
        is_first: false,
        room: None,
    }))
}

fn drafted<'a>(signed: &'a Signed) -> &'a Drafted {
    signed.drafted.as_ref().expect("a lane's spend has its draft")
}

pub(super) async fn save(signed: &Signed<'_>, guest: Option<&Guest>) -> Result<bool> {
    let Signed { wallet, request, spend, .. } = signed;
    let (home, draft, claim) = (&wallet.home, drafted(signed).draft.clone(), spend.claim);
    let (path, digest) = (request.path().to_owned(), request.digest(&home.identity.id));
    let (model, cap) = (request.model(), home.options.max_day);
    let (leases, guest) = (home.lane_leases.clone(), guest.cloned());
    let room = signed.room.clone();
    let begin = move |state: &mut State| {
        state.check_not_halted()?;
        let has_begun = !leases.is_taken_over(lane_of(draft.ticket))
            && caps::allows(cap, state, &draft, now())
            && room.is_none_or(|it| it.admit(state, draft.ticket, &claim))
            && state.lanes.begin(&draft, claim, (&path, model, digest), now());
        if let Some(guest) = guest.filter(|_| has_begun) {
            guest.spends(&mut state.once, draft.ticket, claim.salt)?;
        }
        Ok(has_begun)
    };
    home.state.change(begin).await
}

/// The charge, if this spend is what a refund ticket settles that another process took in first. It must
/// not pass for another copy's, or the call would be paid for again.
pub(super) fn collected_elsewhere(
    signed: &Signed,
    refund: &Refund,
    if_running: IfRunning,
) -> Result<Option<Charged>> {
    let Sent { ticket, claim, purpose, .. } = signed.sent;
    if refund.salt == claim.salt {
        let digest = signed.request.digest(&signed.wallet.home.identity.id);
        return Ok(Some(Charged {
            purpose,
            digest,
            charge: claim.reserve.saturating_sub(refund.amount),
        }));
    }
    // An earlier spend may be one of this very call, or of the call that this one closes.
    let is_earlier = drafted(signed).state.lanes.has_saved(ticket, refund.salt);
    match is_earlier && if_running == IfRunning::Wait {
        true => Err(Error::Unsettled),
        false => Ok(None),
    }
}

pub(super) async fn give_up(
    home: &Home,
    ticket: TicketId,
    delivery: Delivery,
    failure: Option<&Error>,
) -> Result<()> {
    let is_unreachable = failure
        .map(|it| it.code() == Some(Code::ShardUnavailable) || matches!(it, Error::Unsettled));
    let note = move |lanes: &mut Lanes| {
        delivery.give_up(lanes, now());
        match is_unreachable {
            None => lanes.in_progress(ticket, now()),
            Some(true) => lanes.unreachable(ticket, now()),
            Some(false) => {}
        }
    };
    home.state.note(note).await
}
