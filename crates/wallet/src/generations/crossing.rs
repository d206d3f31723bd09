//! What a process does around a crossing (K7): getting ready for it, and saying how far it is.

use std::convert::Infallible;

use parking_lot::Mutex;
use quietmeter_protocol::{Dollars, Generation, Statement};
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::money::Remainder;

use crate::clock::wall;
use crate::limits;
use crate::notes::device::Device;
use crate::pay::background::until_next_fetch;
use crate::platform::sleep;
use crate::wallet::Wallet;

#[derive(Default)]
pub(crate) struct Crossing {
    /// Whether the owner has heard that purses are crossing, and not yet that they have.
    are_purses_crossing: Mutex<bool>,
}

/// Call before and after each of the purses' built-in calls.
pub(crate) fn report_on_purses(device: &Device) {
    let (wallet, options) = (&device.wallet, &device.wallet.home.options);
    let mut are_crossing = wallet.crossing.are_purses_crossing.lock();
    let (remainder, generation) = device.remainder();
    match (remainder, std::mem::replace(&mut *are_crossing, remainder.is_some())) {
        (Some(remainder), false) => options.say(format_args!(
            "the provider has changed its refund key. Moving to the new one: {}",
            describe(remainder)
        )),
        // An import may still need the old keys, and concludes by itself.
        (None, true) if !wallet.importer.is_under_way() => conclude(wallet, generation),
        _ => {}
    }
}

pub(crate) fn conclude(wallet: &Wallet, generation: Generation) {
    wallet.home.options.say("the balance has moved to the new refund key");
    wallet.provers.drop_all_before(generation);
}

pub(crate) fn describe(Remainder { amount, lanes, open }: Remainder) -> String {
    let plural = if lanes == 1 { "" } else { "s" };
    let waiting = match open {
        0 => String::new(),
        _ => format!(", of which {open} must first end a call or a payout"),
    };
    format!("{} to go, in {lanes} lane{plural}{waiting}", Dollars(amount.into()))
}

/// Fetches the notices each minute, and the keys of a switch that is planned, so that the calls at the
/// switch need not wait for them. What fails here is tried again when it is needed.
pub(crate) async fn look_ahead(wallet: &Wallet) -> Infallible {
    let mut kept = 0;
    loop {
        let fetch = async {
            let newest = wallet.home.fetch_notices().await?.schedule().newest();
            if newest > wallet.home.state.snapshot().await?.generation().max(kept) {
                for statement in [Statement::Bridge, Statement::Spend] {
                    wallet.provers.keep(newest, statement).await?;
                }
            }
            Result::<_>::Ok(newest)
        };
        kept = fetch.await.unwrap_or(kept);
        sleep(until_next_fetch(wall(), limits::PRICE_AGE)).await;
    }
}
