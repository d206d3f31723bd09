//! Notices and switches: who may make them, when they take effect, and that a restore forgets none.

use std::path::PathBuf;
use std::time::Duration;

use quietmeter_ledger::{backup, restore};
use quietmeter_ledger_client::{Error, LedgerClient};
use quietmeter_protocol::{Chain, HeadKey, Keys, Notices, Scheme, Setup};
use quietmeter_shardmap::{Command, NodeId, Showing};
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;

use crate::harness::{Cluster, head_key};

/// A chain that announces one generation for each mark.
pub fn announced(cluster: &Cluster, marks: &[u8]) -> Notices {
    let (deployment, key) = (&cluster.deployment, HeadKey::from_seed(&[8; 32]));
    let first = Notices::begin(deployment, &head_key(), key.public(), [0; 32]).unwrap();
    marks.iter().fold(first, |chain, mark| {
        let spend = Setup { verifying_key: vec![*mark], proving_key_sha256: [*mark; 32] };
        let keys = Keys {
            scheme: Scheme::Groth16,
            refund_key: [*mark; 32],
            voucher_key: [0; 32],
            bridge: spend.clone(),
            spend,
        };
        chain.announce(deployment, &key, keys).unwrap()
    })
}

fn is_refused<T>(outcome: Result<T, Error>, cause: &str) -> bool {
    matches!(outcome, Err(Error::Refused(said)) if said.contains(cause))
}

#[tokio::test]
async fn a_switch_waits_for_its_epoch_unless_hurried_and_a_repeat_changes_nothing() {
    let cluster = Cluster::founded(3).await;
    let (operator, gateway) = (cluster.operator(), cluster.client("gateway", Role::Gateway));
    let mut window = gateway.watch_heads(&cluster.deployment).await;
    assert!(is_refused(operator.switch(1, true).await, "not the next"));
    gateway.offer_notices(announced(&cluster, &[2, 3]).chain()).await.unwrap();
    assert!(is_refused(gateway.switch(1, true).await, "no right"));
    assert!(is_refused(operator.switch(2, true).await, "not the next"));
    let rival = announced(&cluster, &[2, 4]);
    assert!(is_refused(gateway.offer_notices(rival.chain()).await, "with the number 2"));

    let planned = operator.switch(1, false).await.unwrap();
    let seen = window.wait_for(|it| *it.notices().chain() == planned).await.unwrap().clone();
    assert_eq!((seen.newest().epoch, seen.generation()), (1, 0));
    assert!(is_refused(operator.switch(2, true).await, "not the next"));
    for _ in 0..2 {
        assert_eq!(operator.switch(1, true).await.unwrap(), planned);
        assert_eq!(operator.head().await.unwrap().epoch, 2);
    }
    operator.switch(2, true).await.unwrap();
    let in_step = window.wait_for(|it| {
        assert_eq!(it.generation() + 1, it.newest().epoch);
        it.generation() == 2
    });
    assert_eq!(in_step.await.unwrap().heads().last().unwrap().generation(), 2);
}

#[tokio::test]
async fn a_switch_in_an_epoch_that_has_begun_is_refused() {
    let mut cluster = Cluster::new(3, 100);
    cluster.found(3).await;
    let operator = cluster.operator();
    eventually("epoch 2", async || (operator.head().await.ok()?.epoch >= 2).then_some(())).await;
    let late = announced(&cluster, &[2]).switch(&cluster.deployment, &head_key(), 2).unwrap();
    assert!(is_refused(operator.offer_notices(late.chain()).await, "reached without one"));
}

/// Backs up, switches, and loses every disk. A store node has kept the chain in the file `notices`.
async fn lost_after_a_switch(epoch_ms: u64) -> (Cluster, PathBuf, Notices) {
    let mut cluster = Cluster::new(3, epoch_ms);
    cluster.found(3).await;
    let (file, operator) = (cluster.directory.path().join("backup"), cluster.operator());
    backup(&operator, &file).await.unwrap();
    operator.offer_notices(announced(&cluster, &[2]).chain()).await.unwrap();
    let kept = cluster.directory.path().join("notices");
    let keeper =
        tokio::spawn(cluster.client("store-0", Role::Store).keep_notices(kept.clone(), |_| ()));
    let notices = operator.switch(1, true).await.unwrap().verify(&cluster.deployment).unwrap();
    eventually("the copy", async || kept.exists().then_some(())).await;
    keeper.abort();
    cluster.stop_all().await;
    (0..3).for_each(|node| cluster.wipe(node));
    (cluster, file, notices)
}

async fn chain_of(client: &LedgerClient) -> Chain {
    client.offer_notices(&Chain::default()).await.unwrap()
}

#[tokio::test]
async fn a_restore_takes_the_notices_that_the_keepers_heads_call_for() {
    let (mut cluster, file, notices) = lost_after_a_switch(crate::harness::DAY_MS).await;
    restore(&cluster.config(0), &file, None).await.unwrap();
    cluster.start_restored().await;
    assert_eq!(cluster.operator().watch_heads(&cluster.deployment).await.borrow().generation(), 1);
    assert_eq!(chain_of(&cluster.operator()).await, *notices.chain());
}

#[tokio::test]
async fn with_no_gateway_left_the_epoch_stands_still_and_one_store_node_brings_the_switch_back() {
    let (mut cluster, file, notices) = lost_after_a_switch(20).await;
    restore(&cluster.config(0), &file, None).await.unwrap();
    cluster.start_all();
    cluster.all_ready().await;
    let (operator, first) = (cluster.operator(), notices.schedule().first_epoch(1).unwrap());
    let epoch = async || operator.status().await.unwrap().head.epoch;
    let restored = epoch().await;
    let hasty = operator.clone().with_patience(Duration::from_millis(200));
    assert!(matches!(hasty.switch(1, true).await, Err(Error::Unavailable(_))));
    assert_eq!(epoch().await, restored);

    for number in [2, 1, 0] {
        let (store, node) =
            (cluster.client(&format!("store-{number}"), Role::Store), NodeId(number));
        if number == 0 {
            store.return_notices(&cluster.directory.path().join("notices")).await;
        }
        let after = store.watch_map().await.borrow().node(node).unwrap().incarnation;
        let showing = Showing { epoch: first + 1, ..Default::default() }.into();
        store.change_map(Command::Show { node, nonce: 1, after, showing }).await.unwrap();
    }
    assert_eq!(chain_of(&operator).await, *notices.chain());
    assert_eq!(operator.watch_heads(&cluster.deployment).await.borrow().generation(), 1);
}
