//! What a process does around a crossing (K7): getting ready for it, and saying how far it is.

use std::convert::Infallible;

use parking_lot::Mutex;
use quietmeter_protocol::{Dollars, Generation, Money, Statement};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::lanes::Remainder;
use quietmeter_wallet_core::stored::State;

use crate::clock::wall;
use crate::limits;
use crate::notes::device::Device;
use crate::pay::background::until_next_fetch;
use crate::pay::jobs;
use crate::platform::{Instant, sleep};
use crate::wallet::Wallet;

#[derive(Default)]
pub(crate) struct Crossing {
    catching_up: tokio::sync::Mutex<()>,
    /// The generation in which this process has caught up. It is never saved: what is on disk may be
    /// a snapshot.
    caught_up_in: Mutex<Generation>,
    /// When the owner last heard of the crossing that is under way.
    reported: Mutex<Option<Instant>>,
    /// Whether the owner has heard that purses are crossing, and not yet that they have.
    are_purses_crossing: Mutex<bool>,
}

impl Crossing {
    pub fn is_ready_in(&self, generation: Generation) -> bool {
        *self.caught_up_in.lock() == generation
    }
}

/// Finds the path of every deposit, and has the wallet catch up as a backup does.
pub(crate) async fn catch_up(wallet: &Wallet, fee: Money) -> Result<()> {
    let (crossing, home) = (&wallet.crossing, &wallet.home);
    let _turn = crossing.catching_up.lock().await;
    let state = home.state.snapshot().await?;
    let scene = jobs::scene(wallet, &state, fee);
    let generation = scene.generation();
    let remainder = state.lanes.remainder(&scene).filter(|_| !crossing.is_ready_in(generation));
    let Some(remainder) = remainder else { return Ok(()) };
    if crossing.reported.lock().replace(Instant::now()).is_none() {
        home.options.say(format_args!(
            "the provider has changed its refund key. Moving to the new one, for about two base fees \
             a lane and two to five a deposit: {}",
            describe(remainder)
        ));
    }
    wallet.ledger.find_dropped_paths().await?;
    let fall_behind = move |state: &mut State| {
        state.lanes.catch_up_to_cross(&scene);
        // Every wallet crosses at once, so a long search waits for a sign of another copy.
        if !scene.may_miss_a_deposit {
            state.deposits.ask_for(Rescan::Everything);
        }
        Ok(())
    };
    home.state.change(fall_behind).await?;
    *crossing.caught_up_in.lock() = generation;
    Ok(())
}

/// Call after each round of jobs. It does nothing unless a crossing is under way.
pub(crate) async fn report(wallet: &Wallet, fee: Money) -> Result<()> {
    if wallet.crossing.reported.lock().is_none() {
        return Ok(());
    }
    let state = wallet.home.state.snapshot().await?;
    let scene = jobs::scene(wallet, &state, fee);
    let (options, mut reported) = (&wallet.home.options, wallet.crossing.reported.lock());
    match (state.lanes.remainder(&scene), *reported) {
        (Some(remainder), Some(last)) if last.elapsed() > limits::CROSSING_NEWS => {
            options.say(format_args!("moving to the new refund key: {}", describe(remainder)));
            *reported = Some(Instant::now());
        }
        (None, Some(_)) if !state.is_behind() => {
            conclude(wallet, scene.generation());
            *reported = None;
        }
        _ => {}
    }
    Ok(())
}

/// The same for purses. Call before and after each of their built-in calls.
pub(crate) fn report_on_purses(device: &Device) {
    let (wallet, options) = (&device.wallet, &device.wallet.home.options);
    let mut are_crossing = wallet.crossing.are_purses_crossing.lock();
    let (remainder, generation) = device.remainder();
    match (remainder, std::mem::replace(&mut *are_crossing, remainder.is_some())) {
        (Some(remainder), false) => options.say(format_args!(
            "the provider has changed its refund key. Moving to the new one: {}",
            describe(remainder)
        )),
        (None, true) => conclude(wallet, generation),
        _ => {}
    }
}

fn conclude(wallet: &Wallet, generation: Generation) {
    wallet.home.options.say("the balance has moved to the new refund key");
    wallet.proofs.provers.drop_all_before(generation);
}

fn describe(Remainder { amount, lanes, open }: Remainder) -> String {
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
                    wallet.proofs.provers.keep(newest, statement).await?;
                }
            }
            Result::<_>::Ok(newest)
        };
        kept = fetch.await.unwrap_or(kept);
        sleep(until_next_fetch(wall(), limits::PRICE_AGE)).await;
    }
}
