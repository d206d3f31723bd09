//! The sealing keys, which no disk holds, through a restart of every node.

use std::time::{Duration, Instant};

use quietmeter_ledger::backup;
use quietmeter_ledger_client::limits::KEYS_RETURNED_WITHIN;
use quietmeter_protocol::HeadKey;
use quietmeter_seal::KeyRing;
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;

use crate::harness::{Cluster, DAY_MS, head_key};
use quietmeter_ledger::restore;

/// The keys after a restart of the ledger, through which a gateway keeps offering `held`.
async fn after_a_restart(cluster: &mut Cluster, held: &KeyRing) -> KeyRing {
    after_an_offer(cluster, held, Duration::ZERO).await
}

async fn after_an_offer(cluster: &mut Cluster, held: &KeyRing, age: Duration) -> KeyRing {
    cluster.stop_all().await;
    cluster.start_all();
    let gateway = cluster.client("gateway", Role::Gateway).with_patience(Duration::from_secs(1));
    eventually("sealing keys", async || {
        let _ = gateway.return_sealing_keys(held, age).await;
        let news = gateway.sealing_keys(Some(held.fingerprint())).await.ok()?;
        Some(news.map_or(held.clone(), |ring| *ring))
    })
    .await
}

#[tokio::test]
async fn a_gateway_can_hand_back_the_last_keys_and_no_others() {
    let mut cluster = Cluster::founded(1).await;
    let first =
        *cluster.client("gateway", Role::Gateway).sealing_keys(None).await.unwrap().unwrap();
    assert!(after_a_restart(&mut cluster, &first).await == first);

    let other = KeyRing::generate(1, 9, &head_key(), &cluster.deployment.id());
    let second = after_a_restart(&mut cluster, &other).await;
    assert!(second != other && second.current().number() > first.current().number());
    let third = after_a_restart(&mut cluster, &first).await;
    assert!(third.current().number() > second.current().number());
}

#[tokio::test]
async fn a_gateway_without_keys_does_not_end_the_wait_for_the_old_ones() {
    let mut cluster = Cluster::founded(1).await;
    let newcomer = cluster.client("gateway", Role::Gateway);
    let first = newcomer.sealing_keys(None).await.unwrap().unwrap();
    cluster.stop_all().await;
    let stopped = Instant::now();
    cluster.start_all();
    let second = eventually("new keys", async || newcomer.sealing_keys(None).await.ok()?).await;
    assert!(second != first && stopped.elapsed() >= KEYS_RETURNED_WITHIN);
}

#[tokio::test]
async fn a_restored_ledger_takes_back_true_keys_once_it_knows_who_is_revoked() {
    let id = Cluster::new(1, DAY_MS).deployment.id();
    let [expired, good] = [0, 9].map(|last| KeyRing::generate(7, last, &head_key(), &id));
    let forged = KeyRing::generate(7, 9, &HeadKey::from_seed(&[99; 32]), &id);
    for (held, minutes_old, hears_a_store, is_taken) in [
        (&good, 59, true, true),
        (&good, 61, true, false),
        (&good, 0, false, false),
        (&expired, 0, true, false),
        (&forged, 0, true, false),
    ] {
        let mut cluster = Cluster::founded(1).await;
        let file = cluster.directory.path().join("backup");
        backup(&cluster.operator(), &file).await.unwrap();
        cluster.stop_all().await;
        cluster.wipe(0);
        restore(&cluster.config(0), &file, None).await.unwrap();
        cluster.stop_keepers();
        let store = cluster.client("store-0", Role::Store);
        let calls = hears_a_store.then(|| tokio::spawn(async move { store.watch_map().await }));
        let after = after_an_offer(&mut cluster, held, Duration::from_mins(minutes_old)).await;
        // Keys that are taken when they are due turn at once, so only their numbers show it.
        assert_eq!((7..=8).contains(&after.current().number()), is_taken);
        calls.iter().for_each(|it| it.abort());
    }
}
