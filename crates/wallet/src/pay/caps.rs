//! The owner's caps.

use quietmeter_protocol::Money;
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::round_reserves;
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

/// The provider names the base fee, so the owner's cap for a call holds for it too.
pub(crate) fn check_fee(wallet: &Wallet, fee: Money) -> Result<()> {
    match wallet.home.options.max_call.filter(|cap| fee > *cap) {
        Some(cap) => Err(Error::CallCap { price: fee, cap, is_mostly_output: false }),
        None => Ok(()),
    }
}
