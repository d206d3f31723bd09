//! Sealing, scrubbing and pruning while epochs turn.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quietmeter_disk::Space;
use quietmeter_protocol::{Claim, Epoch};
use quietmeter_store_client::{ClaimOutcome, Unavailable};
use quietmeter_testkit::until;

use crate::support::calls::{History, pay_many};
use crate::support::{Cluster, Plan};

const EPOCH: Duration = Duration::from_millis(500);

pub async fn epoch(cluster: &Cluster) -> Epoch {
    cluster.ledger.head().await.unwrap().epoch
}

pub fn sealed_files(dir: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|kind| kind == "sealed")).collect()
}

/// A file may be replaced while this reads, so callers wait for the answer that they expect.
fn sealed_contents(dir: &Path) -> BTreeSet<Vec<u8>> {
    sealed_files(dir).into_iter().filter_map(|path| fs::read(path).ok()).collect()
}

pub async fn until_sealed_alike(cluster: &Cluster) {
    until("every replica has the same sealed files", async || {
        let [a, b, c] = [0, 1, 2].map(|index| sealed_contents(&cluster.data_dir(index)));
        a.len() == cluster.seats(0) && a == b && b == c
    })
    .await;
}

#[tokio::test]
async fn sealed_files_are_copied_to_a_blank_disk_and_repaired_when_they_rot() {
    let mut cluster =
        Cluster::start(Plan { epoch: EPOCH, lifetime: 9999, ..Plan::default() }).await;
    let gateway = cluster.gateway().await;
    let history = pay_many(&gateway, 3000, epoch(&cluster).await).await;
    until_sealed_alike(&cluster).await;

    for index in 0..3 {
        cluster.stop_store(index).await;
        fs::remove_dir_all(cluster.data_dir(index)).unwrap();
        cluster.start_store(index);
        cluster.until_caught_up().await;
    }
    until_sealed_alike(&cluster).await;

    // Nothing reads these files meanwhile, so only the scrubber can notice.
    for index in 0..3 {
        let path = sealed_files(&cluster.data_dir(index)).swap_remove(0);
        let mut bytes = fs::read(&path).unwrap();
        bytes[5000] ^= 1;
        std::io::Write::write_all(&mut fs::File::options().write(true).open(path).unwrap(), &bytes)
            .unwrap();
        until_sealed_alike(&cluster).await;
        cluster.until_caught_up().await;
    }
    history.check(&cluster).await;

    // A wallet that renews on an old floor must meet its own earlier spend.
    let (claim, refund) = history.settled[0].clone();
    let renewal = gateway.claim(Claim { epoch: epoch(&cluster).await, floor: 0, ..claim }).await;
    assert!(matches!(renewal, Ok(ClaimOutcome::Settled(found)) if found == refund));
}

#[tokio::test]
async fn pruning_frees_the_disk_keeps_the_totals_and_reopens_nothing() {
    let mut cluster = Cluster::start(Plan { epoch: EPOCH, lifetime: 4, ..Plan::default() }).await;
    let gateway = cluster.gateway().await;
    let mut history = History::default();
    for round in 0..9 {
        cluster.stop_store(round % 3).await;
        history.absorb(pay_many(&gateway, 300, epoch(&cluster).await).await);
        if round % 2 == 1 {
            fs::remove_dir_all(cluster.data_dir(round % 3)).unwrap();
        }
        cluster.start_store(round % 3);
        cluster.until_caught_up().await;
        history.check_audit(&cluster).await;
        let now = epoch(&cluster).await;
        until("the epoch turns", async || epoch(&cluster).await > now).await;
    }
    let last = epoch(&cluster).await;
    until("every spend is behind the horizon", async || {
        cluster.maps.borrow().shards().all(|(_, shard)| shard.horizon > last)
            && (0..3).all(|index| sealed_files(&cluster.data_dir(index)).is_empty())
    })
    .await;

    history.check_audit(&cluster).await;
    let replays = gateway.claim_all(history.settled.iter().map(|(claim, _)| *claim));
    for ((_, refund), replay) in history.settled.iter().zip(replays) {
        match replay.await {
            Err(Unavailable::Expired) => {}
            Ok(ClaimOutcome::Settled(found)) => assert_eq!(found, *refund),
            other => panic!("a pruned spend ended in {other:?}"),
        }
    }
}

#[tokio::test]
async fn a_node_with_no_room_for_its_peers_portions_still_prunes() {
    let plan = Plan { epoch: EPOCH, lifetime: 30, devices: true, ..Plan::default() };
    let cluster = Cluster::start(plan).await;
    let (gateway, dir) = (cluster.gateway().await, cluster.data_dir(0));
    pay_many(&gateway, 300, epoch(&cluster).await).await;
    until("it has sealed them", async || !sealed_files(&dir).is_empty()).await;
    cluster.devices[0].state().space = Some(Space { free: 1 << 20, total: 1 << 40 });
    // Calls that it misses, for longer than it takes to notice how full it is.
    let until_epoch = epoch(&cluster).await + 6;
    while epoch(&cluster).await < until_epoch {
        pay_many(&gateway, 30, epoch(&cluster).await).await;
    }
    until("it has pruned what it held", async || sealed_files(&dir).is_empty()).await;
}
