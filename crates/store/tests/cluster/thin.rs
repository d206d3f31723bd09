//! Copies over a line on which one portion takes longer than a ping may.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quietmeter_shardmap::{Bench, ShardMap};

use crate::support::calls::pay_many;
use crate::support::thin::Line;
use crate::support::{Cluster, Plan};

#[tokio::test]
async fn a_refill_over_a_thin_line_fetches_little_twice() {
    const CALLS: usize = 25_000;
    /// A settlement takes 64 bytes of a portion.
    const ONE_COPY: u64 = CALLS as u64 * 64;
    let line = Arc::new(Line::default());
    let plan = Plan { shards: Some(1), line: Some(line.clone()), ..Plan::default() };
    let mut cluster = Cluster::start(plan).await;
    let gateway = cluster.gateway().await;
    let history = pay_many(&gateway, CALLS, 1).await;
    // That leaves one source, and nobody else who reads over the line.
    cluster.stop_store(1).await;
    let is_covered = |map: &Arc<ShardMap>| {
        map.shards().flat_map(|(_, shard)| &shard.seats).any(|seat| seat.bench == Bench::Covered)
    };
    cluster.maps.wait_for(is_covered).await.unwrap();
    cluster.stop_store(2).await;
    fs::remove_dir_all(cluster.data_dir(2)).unwrap();

    line.rate.store(100_000, Ordering::Relaxed);
    cluster.start_store(2);
    cluster.until_caught_up().await;
    line.rate.store(0, Ordering::Relaxed);
    let carried = line.carried.load(Ordering::Relaxed);
    assert!((ONE_COPY / 2..ONE_COPY * 3 / 2).contains(&carried), "it carried {carried} bytes");
    history.check_audit(&cluster).await;
}
