//! What a caller can make a node read by sending one renewal many times (S6).

use std::time::{Duration, Instant};

use quietmeter_protocol::{Claim, Epoch, Record};
use quietmeter_store_client::{ClaimOutcome, Claimed, StoreClient, Unavailable};
use tokio::task::JoinSet;

use crate::searches::aged_on;
use crate::support::calls::{History, fresh_claim, money, win};
use crate::support::{Cluster, Plan};

const EPOCHS: Epoch = 40;
const HONEST: u32 = 20;
/// Their searches would be more than twice what the renewals' queue holds.
const REPLAYS: usize = 2000;
/// An epoch that no test lasts long enough to seal.
const UNSEALED: Epoch = 9000;

fn renewal(of: Claim) -> Claim {
    Claim { salt: rand::random(), epoch: UNSEALED, floor: 0, ..of }
}

/// Sealed files are about as slow as cold ones.
async fn start(epochs: Epoch) -> (Cluster, StoreClient, History) {
    let aged =
        aged_on(Plan { devices: true, epochs_ahead: UNSEALED, ..Plan::default() }, epochs).await;
    for device in &aged.0.devices {
        device.state().sealed_read_takes = Duration::from_micros(100);
    }
    aged
}

/// Sends honest renewals right behind a flood of `replayed`, and sees them all win. Returns them, still
/// running, and what the replays were told unless that was `Overloaded`.
async fn renew_amid(gateway: &StoreClient, replayed: Claim) -> (Vec<Claimed>, Vec<ClaimOutcome>) {
    let replays = gateway.claim_all([replayed; REPLAYS]);
    let (mut won, mut answers) = (Vec::new(), Vec::new());
    for honest in gateway.claim_all((0..HONEST).map(|_| renewal(fresh_claim(1)))) {
        match honest.await {
            Ok(ClaimOutcome::Won(claimed)) => won.push(claimed),
            other => panic!("an honest renewal ended in {other:?}"),
        }
    }
    for replay in replays {
        match replay.await {
            Err(Unavailable::Overloaded) => {}
            answer => answers.push(answer.unwrap()),
        }
    }
    (won, answers)
}

async fn replays_cost_one_search(cluster: &Cluster, gateway: &StoreClient, spent: (Claim, Record)) {
    cluster.devices.iter().for_each(|device| device.state().sealed_reads = 0);
    let (replayed, mut running) = (renewal(spent.0), Vec::new());
    for _ in 0..2 {
        let (won, answers) = renew_amid(gateway, replayed).await;
        running.extend(won);
        assert!(!answers.is_empty());
        assert!(answers.iter().all(|it| matches!(it, ClaimOutcome::Settled(it) if *it == spent.1)));
    }
    // One at a time, so that none can share another's search.
    for _ in 0..20 {
        let answer = gateway.claim(replayed).await;
        assert!(matches!(answer, Ok(ClaimOutcome::Settled(refund)) if refund == spent.1));
    }
    for device in &cluster.devices {
        // The search to spare is for what replicas may still be copying from each other.
        let (reads, searches) = (device.state().sealed_reads, running.len() as u32 + 2);
        assert!(reads <= searches * EPOCHS, "{reads} reads");
    }
}

#[tokio::test]
async fn replays_of_a_settled_renewal_keep_no_other_out() {
    let (cluster, gateway, _) = start(EPOCHS).await;
    let claim = renewal(fresh_claim(1));
    let refund = win(&gateway, claim).await.settle(money(0)).await.unwrap();
    replays_cost_one_search(&cluster, &gateway, (claim, refund)).await;
}

#[tokio::test]
async fn replays_of_a_ticket_that_was_spent_long_ago_keep_no_renewal_out() {
    let (cluster, gateway, history) = start(EPOCHS).await;
    replays_cost_one_search(&cluster, &gateway, history.settled[0].clone()).await;
}

#[tokio::test]
async fn copies_of_a_renewal_that_has_yet_to_settle_keep_no_other_out() {
    let (_cluster, gateway, _) = start(EPOCHS).await;
    let copied = renewal(fresh_claim(1));
    let (first, second) = (renew_amid(&gateway, copied).await, renew_amid(&gateway, copied).await);
    let answers = first.1.iter().chain(&second.1);
    assert!(answers.filter(|answer| matches!(answer, ClaimOutcome::Won(_))).count() <= 1);
}

#[tokio::test]
async fn a_replica_that_missed_a_renewals_claim_searches_for_its_accept_on_another_thread() {
    let round_trips = [0, 0, 60].map(Duration::from_millis).into();
    let plan = Plan { round_trips, devices: true, epochs_ahead: UNSEALED, ..Plan::default() };
    let (mut cluster, gateway, _) = aged_on(plan, EPOCHS).await;
    let mut running = Vec::new();
    for _ in 0..HONEST {
        running.push(win(&gateway, renewal(fresh_claim(1))).await);
    }
    cluster.stop_store(0).await;
    cluster.devices[2].state().sealed_reads_while_serving = 0;
    for settling in Vec::from_iter(running.into_iter().map(|claimed| claimed.settle(money(0)))) {
        settling.await.unwrap();
    }
    let reads = cluster.devices[2].state().sealed_reads_while_serving;
    assert!(reads < EPOCHS, "{reads} reads on the serving thread");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn what_a_flood_of_replays_costs_renewals() {
    let (_cluster, gateway, history) = start(365).await;
    let (live, sealed) = (renewal(fresh_claim(1)), renewal(history.settled[0].0));
    win(&gateway, live).await.settle(money(0)).await.unwrap();
    for (name, replayed) in [("no", None), ("live", Some(live)), ("sealed", Some(sealed))].repeat(2)
    {
        let mut renewals = JoinSet::new();
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        for tick in 0..5000 {
            ticks.tick().await;
            drop(gateway.claim_all([replayed; 2].into_iter().flatten()));
            if tick % 50 == 0 {
                let (begun, claim) = (Instant::now(), gateway.claim(renewal(fresh_claim(1))));
                renewals.spawn(async move {
                    let Ok(ClaimOutcome::Won(claimed)) = claim.await else { return None };
                    let wait = begun.elapsed();
                    claimed.settle(money(0)).await.ok().map(|_| wait)
                });
            }
        }
        let mut waits: Vec<_> = renewals.join_all().await.into_iter().flatten().collect();
        waits.sort();
        let (served, median) = (waits.len(), waits.get(waits.len() / 2));
        println!("{name} replays: {served} of 100 renewals served, median {median:.0?}");
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
}
