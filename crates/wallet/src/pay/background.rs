//! What a wallet that stays running does between calls.

use std::convert::Infallible;
use std::time::Duration;

use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::Result;

use crate::clock::wall;
use crate::generations::crossing;
use crate::import;
use crate::limits;
use crate::notes::goals;
use crate::platform::sleep;
use crate::wallet::Wallet;

/// How long ago the clock's present period began.
fn into_period(now: Millis, period: Duration) -> Duration {
    Duration::from_millis(now % period.as_millis() as u64)
}

/// The wait for a random moment in the first quarter of the clock's next period.
pub(crate) fn until_next_fetch(now: Millis, period: Duration) -> Duration {
    period - into_period(now, period) + period.mul_f64(rand::random::<f64>() / 4.0)
}

pub(crate) async fn run(wallet: &Wallet) -> Infallible {
    let (_scheduled, mut complaint) = (wallet.ledger.schedule(), None);
    wallet.home.gateways.expect_a_call();
    tokio::select! {
        never = follow_schedule(wallet) => never,
        never = keep_up(wallet) => never,
        never = wallet.home.watch_homes() => never,
        never = keep_reading(wallet) => never,
        never = load_the_key(wallet) => never,
        never = goals::keep_warm(wallet, |outcome| complain(wallet, &mut complaint, outcome)) => never,
        never = crossing::look_ahead(wallet) => never,
    }
}

/// Every wallet fetches in the same part of each period, whatever it is doing. So neither the
/// fetches nor the roots and prices that it then knows say which wallet it is (P3).
async fn follow_schedule(wallet: &Wallet) -> Infallible {
    let (period, mut complaint) = (wallet.ledger.period(), None);
    loop {
        let fetched = tokio::try_join!(
            wallet.ledger.confirm(Duration::ZERO),
            wallet.prices.get(into_period(wall(), limits::PRICE_AGE))
        );
        complain(wallet, &mut complaint, fetched.map(drop));
        sleep(until_next_fetch(wall(), period)).await;
    }
}

async fn keep_up(wallet: &Wallet) -> Infallible {
    let mut complaint = None;
    loop {
        sleep(wallet.ledger.period().min(limits::UPKEEP_PERIOD)).await;
        // While the schedule is failing, upkeep would add fetches of their own.
        if wallet.ledger.is_fresh() {
            let done = async {
                wallet.caught_up().await?;
                import::tend(wallet, Duration::MAX).await.map(drop)
            };
            let done = done.await;
            complain(wallet, &mut complaint, done);
        }
    }
}

/// Reads the leaves that following the tree has passed over, while calls go on.
async fn keep_reading(wallet: &Wallet) -> Infallible {
    let mut complaint = None;
    loop {
        sleep(wallet.ledger.period().min(limits::UPKEEP_PERIOD)).await;
        if wallet.ledger.is_fresh() {
            complain(wallet, &mut complaint, wallet.ledger.read_backlog().await.map(drop));
        }
        if complaint.is_some() {
            sleep(wallet.ledger.period()).await;
        }
    }
}

async fn load_the_key(wallet: &Wallet) -> Infallible {
    complain(wallet, &mut None, wallet.provers.load_current().await);
    std::future::pending().await
}

/// Reports a failure once, until it changes.
fn complain(
    wallet: &Wallet,
    last: &mut Option<std::mem::Discriminant<crate::Error>>,
    outcome: Result<()>,
) {
    let kind = outcome.as_ref().err().map(std::mem::discriminant);
    if let Err(cause) = outcome
        && kind != *last
    {
        wallet.home.options.say(cause);
    }
    *last = kind;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_fetch_depends_on_the_clock_and_not_on_when_the_last_one_ended() {
        for now in (70_000..80_000).step_by(7) {
            let at = now + until_next_fetch(now, Duration::from_secs(10)).as_millis() as u64;
            assert!((80_000..=82_500).contains(&at), "{at} follows {now}");
        }
    }
}
