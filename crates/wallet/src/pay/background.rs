//! What a wallet that stays running does between calls.

use std::convert::Infallible;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Element;
use tokio::time::sleep;

use super::{call, jobs};
use crate::clock::wall;
use crate::core::lanes::{Demand, Millis, Plan, Purpose, Step};
use crate::error::Result;
use crate::generations::crossing;
use crate::limits;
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
    let _scheduled = wallet.ledger.schedule();
    tokio::select! {
        never = follow_schedule(wallet) => never,
        never = keep_up(wallet) => never,
        never = keep_reading(wallet) => never,
        never = keep_proofs_ready(wallet) => never,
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
        // While the schedule is failing, chores would add fetches of their own.
        if wallet.ledger.is_fresh() {
            let chores = jobs::work_through(wallet, |lanes, scene| lanes.upkeep(true, scene)).await;
            complain(wallet, &mut complaint, chores.map(drop));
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

async fn keep_proofs_ready(wallet: &Wallet) -> Infallible {
    let (mut changes, mut complaint) = (wallet.home.desk.changes(), None);
    loop {
        changes.mark_unchanged();
        let prepared = prepare_expected(wallet).await;
        complain(wallet, &mut complaint, prepared);
        let _ = changes.changed().await;
    }
}

/// Prepares the proof that the next call would need, for each reserve that was used lately.
async fn prepare_expected(wallet: &Wallet) -> Result<()> {
    wallet.proofs.provers.current().await?;
    let mut wanted = Vec::new();
    for tier in wallet.proofs.expected() {
        // Calls that are waiting now need the cores more.
        if wallet.home.desk.queue() > 0 || !wallet.ledger.is_fresh() {
            return Ok(());
        }
        let fee = wallet.up_to_date().await?.base_fee();
        let state = wallet.home.state.snapshot().await?;
        let scene = jobs::scene(wallet, &state, fee);
        let (digest, prepared) = (Element::default(), Vec::new());
        let demand = Demand {
            price: tier,
            tier,
            digest,
            since: scene.now,
            shares: wallet.home.options.parallel,
            queue: 1,
            prepared,
        };
        let Ok(Plan::Pay { lane, reserve }) = call::decide(wallet, &state, &scene, &demand) else {
            continue;
        };
        let step = Step::Pay { lane, reserve, purpose: Purpose::Call };
        if let Some(draft) = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch)) {
            wanted
                .push(wallet.proofs.prepare_ahead(&state, wallet.ledger.fallback(), &draft).await?);
        }
    }
    let busy = wallet.home.desk.busy();
    wallet.proofs.keep(&wanted, |lane| busy.contains_key(&lane));
    Ok(())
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
