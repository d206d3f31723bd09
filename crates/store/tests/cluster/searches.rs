//! Renewals and look-ups that reach back through many sealed epochs (S6).

use std::time::{Duration, Instant};

use quietmeter_protocol::{Claim, Epoch};
use quietmeter_store_client::{ClaimOutcome, LookUp, StoreClient, Unavailable};
use quietmeter_testkit::until;
use tokio::task::JoinSet;

use crate::epochs::sealed_files;
use crate::support::calls::{History, fresh_claim, money, win};
use crate::support::{Cluster, Plan};

/// One shard, with one spend in each epoch up to `last`, all sealed.
async fn aged(last: Epoch) -> (Cluster, StoreClient, History) {
    aged_on(Plan::default(), last).await
}

pub async fn aged_on(plan: Plan, last: Epoch) -> (Cluster, StoreClient, History) {
    let (epoch, scrub_interval) = (Duration::from_millis(50), Duration::from_secs(3600));
    let plan = Plan { epoch, lifetime: 9999, shards: Some(1), scrub_interval, ..plan };
    let cluster = Cluster::start(plan).await;
    let (gateway, mut history) = (cluster.gateway().await, History::default());
    for epoch in 1..=last {
        history.pay(&gateway, fresh_claim(epoch)).await;
    }
    until("every epoch is sealed", async || {
        (0..3).all(|index| sealed_files(&cluster.data_dir(index)).len() == last as usize)
    })
    .await;
    (cluster, gateway, history)
}

#[tokio::test]
async fn a_rush_of_renewals_is_served_amid_a_flood_of_look_ups() {
    const EPOCHS: Epoch = 40;
    let (_cluster, gateway, history) = aged(EPOCHS).await;
    let renew = |claim| Claim { epoch: EPOCHS + 1, floor: 0, ..claim };
    let look_up = |_| gateway.look_up(fresh_claim(1).nullifier, 0..=EPOCHS);
    let flood: Vec<_> = (0..1000).map(look_up).collect();
    // These alone are more reads than a serving thread may make.
    let fresh = gateway.claim_all((0..150).map(|_| renew(fresh_claim(1))));
    let spent = gateway.claim_all(history.settled.iter().map(|(claim, _)| renew(*claim)));

    for renewal in fresh {
        let outcome = renewal.await;
        assert!(matches!(outcome, Ok(ClaimOutcome::Won(_))), "{outcome:?}");
    }
    for (renewal, (_, refund)) in spent.into_iter().zip(&history.settled) {
        assert!(matches!(renewal.await, Ok(ClaimOutcome::Settled(found)) if found == *refund));
    }
    for look_up in flood {
        assert!(matches!(look_up.await, Ok(LookUp::NotFound) | Err(Unavailable::Overloaded)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn what_a_flood_of_look_ups_costs_ordinary_calls() {
    const EPOCHS: Epoch = 365;
    const SECONDS: usize = 4;
    let (_cluster, gateway, _) = aged(EPOCHS).await;
    for look_ups_a_second in [0, 2000].repeat(4) {
        let (mut calls, mut look_ups) = (JoinSet::new(), JoinSet::new());
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        for _ in 0..SECONDS * 1000 {
            ticks.tick().await;
            for _ in 0..look_ups_a_second / 1000 {
                look_ups.spawn(gateway.look_up(fresh_claim(1).nullifier, 0..=EPOCHS));
            }
            let gateway = gateway.clone();
            calls.spawn(async move {
                let begun = Instant::now();
                let claimed = win(&gateway, fresh_claim(9000)).await;
                let wait = begun.elapsed();
                claimed.settle(money(1)).await.unwrap();
                wait
            });
        }
        let mut waits = calls.join_all().await;
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        let served = look_ups.join_all().await.iter().flatten().count() / SECONDS;
        println!("{served} of {look_ups_a_second} look-ups/s: claims p50 {p50:.1?}, p99 {p99:.1?}");
    }
}
