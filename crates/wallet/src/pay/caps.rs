//! The owner's caps, and the turn of calls that wait for money.

use quietmeter_protocol::Money;
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::reserves::round_reserves;
use quietmeter_wallet_core::lanes::{Busy, Demand, Draft, Plan, Scene, lane_of};
use quietmeter_wallet_core::stored::State;

use crate::clock::relay_date;
use crate::wallet::Wallet;

/// The public tier for `price` (P2), or a round amount where no tier will do.
pub(crate) fn tier_for(wallet: &Wallet, price: Money) -> Money {
    let tier = wallet.home.identity.deployment.tier_for(price);
    at_most(wallet.home.options.max_call.unwrap_or(Money::MAX), price, tier)
}

pub(super) fn at_most(most: Money, price: Money, tier: Option<Money>) -> Money {
    let tier = tier.filter(|tier| *tier <= most);
    tier.or_else(|| round_reserves(price, most).next()).unwrap_or(price)
}

/// What the day's charges leave of `cap`.
pub(crate) fn room(cap: Option<Money>, state: &State, now: Millis) -> Money {
    let Some(cap) = cap else { return Money::MAX };
    cap.saturating_sub(
        Money::from_nanos(state.history.charged_today(now, relay_date())).unwrap_or(Money::MAX),
    )
}

/// What a call of this price and tier may reserve of the owner's cap for the day.
pub(crate) fn tier_for_today(
    wallet: &Wallet,
    state: &State,
    (price, tier): (Money, Money),
    now: Millis,
) -> Result<Money> {
    let cap = wallet.home.options.max_day;
    let room = room(cap, state, now);
    match cap.filter(|_| price > room) {
        Some(cap) => {
            Err(Error::DayCap { price, spent: state.history.charged_today(now, relay_date()), cap })
        }
        None => Ok(at_most(room, price, Some(tier))),
    }
}

/// The lanes' plan, within the owner's cap for the day.
pub(crate) fn decide(
    wallet: &Wallet,
    state: &State,
    scene: &Scene,
    demand: Demand,
) -> Result<Plan> {
    let (cap, leases) = (wallet.home.options.max_day, &wallet.home.lane_leases);
    let tier = tier_for_today(wallet, state, (demand.price, demand.tier), scene.now)?;
    let room = room(cap, state, scene.now);
    if let Some(dearer) = leases.longest_waiting_above(demand.tier, demand.since) {
        let reserve = at_most(room, dearer.price, Some(dearer.tier));
        let room = room.nanos().saturating_sub(reserve.nanos() - dearer.price.nanos());
        if state.lanes.is_overtaken(dearer.price, room, dearer.since, scene) {
            return Ok(Plan::Wait);
        }
    }
    if cap.is_some() {
        // This process's calls count from when they have a lane, and others' once they are saved.
        let elsewhere = state.lanes.reserved(|lane| scene.busy.get(&lane) != Some(&Busy::Paying));
        let open = (leases.reserved() + elsewhere).max(state.lanes.reserved(|_| true));
        // Open reserves are mostly refunded, so they delay a call and do not refuse it.
        if tier.nanos() + open > room.nanos() {
            return Ok(state.lanes.free_a_reserve(demand.since, scene));
        }
    }
    Ok(state.lanes.plan(&Demand { tier, ..demand }, scene))
}

/// Whether `draft` still keeps within the day's `cap`. Other processes may have saved their spends
/// since it was decided on, so this is asked under the lock in which it is saved.
pub(crate) fn allows(cap: Option<Money>, state: &State, draft: &Draft, now: Millis) -> bool {
    let (lanes, own) = (&state.lanes, lane_of(draft.ticket));
    cap.is_none()
        || !draft.purpose.is_call()
        || draft.reserve.nanos() <= lanes.reserved(|lane| lane == own)
        || draft.reserve.nanos() + lanes.reserved(|lane| lane != own)
            <= room(cap, state, now).nanos()
}
