//! Learning how the store has decided a spend.

use quietmeter_protocol::Money;
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::{Error, Result};

use super::money::Sent;
use crate::clock::now;
use crate::limits;
use crate::net::gateways::{Found, Gateways};
use crate::platform::sleep;

/// Waits while the spend is in progress, until `deadline`.
pub(crate) async fn await_decision(
    gateways: &Gateways,
    sent: &Sent,
    deadline: Millis,
) -> Result<Found> {
    let mut pause = limits::POLL;
    loop {
        // Another proof of the ticket may be the one running, filed in the epoch before.
        let epochs = (sent.claim.epoch.saturating_sub(1), sent.claim.epoch);
        match gateways.look_up(sent.sought(), epochs).await {
            Ok(Found::InProgress) | Err(_) if now() > deadline => return Err(Error::Unsettled),
            Ok(Found::InProgress) | Err(_) => sleep(pause).await,
            Ok(found) => return Ok(found),
        }
        pause = (2 * pause).min(limits::LOOK_AGAIN);
    }
}

/// Whether a charge says that the caller had left before any backend was called.
pub(crate) fn says_unrun(charge: Money, base_fee: Money) -> bool {
    charge != Money::ZERO && charge.nanos() + 1 == base_fee.nanos()
}
