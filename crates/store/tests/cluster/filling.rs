//! Disks that fill up.

use quietmeter_disk::Space;
use quietmeter_store_client::ClaimOutcome;
use quietmeter_testkit::until;

use crate::support::calls::{fresh_claim, money, pay_many, win};
use crate::support::{Cluster, Plan};

pub fn leave(cluster: &Cluster, index: usize, free: u64) {
    cluster.devices[index].state().space = Some(Space { free, total: 1 << 40 });
}

#[tokio::test]
async fn one_full_disk_refuses_no_call_and_three_refuse_only_new_claims_until_there_is_room() {
    let mut cluster = Cluster::start(Plan { devices: true, ..Plan::default() }).await;
    let gateway = cluster.gateway().await;
    leave(&cluster, 0, 1 << 20);
    let mut history = pay_many(&gateway, 2000, 1).await;
    assert_eq!(history.refusals, 0);

    let claim = fresh_claim(1);
    let running = win(&gateway, claim).await;
    (0..3).for_each(|index| leave(&cluster, index, 100 << 20));
    until("claims are refused", async || match gateway.claim(fresh_claim(1)).await {
        Ok(ClaimOutcome::Won(won)) => {
            history.settled.push((*won.claim(), won.settle(money(1)).await.unwrap()));
            false
        }
        _ => true,
    })
    .await;
    history.settled.push((claim, running.settle(money(1)).await.unwrap()));
    cluster.stop_store(0).await;
    cluster.start_store(0);
    cluster.until_caught_up().await;

    (0..3).for_each(|index| leave(&cluster, index, 1 << 30));
    history.absorb(pay_many(&gateway, 200, 1).await);
    history.check_replays(&gateway).await;
}
