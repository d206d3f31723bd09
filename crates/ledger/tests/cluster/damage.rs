//! One node goes wrong while it runs. It is the one that stops, and it mends itself.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use quietmeter_ledger_client::{Error, Receipt};
use quietmeter_testkit::until;
use redb::{Database, TableDefinition};

use crate::harness::{Cluster, DAY_MS};

const DEPOSITS: u64 = 300;
/// The deposit that billing repeats.
const REPEATED: u64 = 290;
const NEVER: Duration = Duration::from_hours(1);

async fn funded(scrub_interval: Duration) -> Cluster {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.scrub_interval = scrub_interval;
    cluster.found(3).await;
    cluster.fund(0..DEPOSITS).await;
    for node in 0..3 {
        cluster.check(node, DEPOSITS).await;
    }
    cluster
}

/// Restarts leaders until node 0 leads, or until it does not.
async fn arrange(cluster: &mut Cluster, leads: bool) {
    cluster.all_ready().await;
    let mut leader = cluster.leader().await;
    while (leader == 0) != leads {
        cluster.stop(leader).await;
        cluster.start(leader);
        cluster.all_ready().await;
        leader = cluster.leader().await;
    }
}

/// Leaves node 0 with sound checksums over an index that lacks a deposit, as a fault in memory would.
async fn forget_a_deposit(cluster: &mut Cluster) {
    cluster.stop(0).await;
    let database = Database::open(cluster.file(0)).unwrap();
    let writing = database.begin_write().unwrap();
    let mut index =
        writing.open_table(TableDefinition::<&[u8; 32], u32>::new("positions")).unwrap();
    index.remove(cluster.deposit(REPEATED).code.commitment.0.as_bytes()).unwrap().unwrap();
    drop(index);
    writing.commit().unwrap();
    drop(database);
    cluster.start(0);
}

/// Flips a bit of the repeated deposit's commitment, wherever its amount does not follow it.
fn flip_in_index(cluster: &Cluster) {
    let (bytes, deposit) = (fs::read(cluster.file(0)).unwrap(), cluster.deposit(REPEATED));
    let file = fs::File::options().write(true).open(cluster.file(0)).unwrap();
    for (at, found) in bytes.windows(40).enumerate() {
        let (key, rest) = found.split_at(32);
        if key == deposit.code.commitment.0.as_bytes()
            && rest != deposit.amount.nanos().to_le_bytes()
        {
            file.write_all_at(&[1], at as u64 + 20).unwrap();
        }
    }
}

fn was_replaced(cluster: &Cluster, node: usize) -> bool {
    cluster.file(node).with_extension("damaged").exists()
}

async fn repeat_changes_nothing(cluster: &Cluster) {
    let receipt = cluster.operator().deposit(cluster.deposit(REPEATED)).await.unwrap();
    assert_eq!(receipt, Receipt { index: REPEATED, repeated: true });
    cluster.fund(DEPOSITS..DEPOSITS + 1).await;
    for node in 0..3 {
        cluster.check(node, DEPOSITS + 1).await;
    }
    assert!(!was_replaced(cluster, 1) && !was_replaced(cluster, 2));
}

#[tokio::test]
async fn a_bit_that_flips_in_a_running_node_s_index_funds_no_code_twice() {
    for leads in [false, true] {
        let mut cluster = funded(NEVER).await;
        cluster.stop(0).await;
        cluster.start(0);
        arrange(&mut cluster, leads).await;
        flip_in_index(&cluster);
        repeat_changes_nothing(&cluster).await;
    }
}

#[tokio::test]
async fn a_scrub_finds_a_flipped_bit_that_nobody_reads() {
    let mut cluster = funded(Duration::from_millis(100)).await;
    cluster.stop(0).await;
    cluster.start(0);
    cluster.all_ready().await;
    flip_in_index(&cluster);
    until("the node gives up its file", async || was_replaced(&cluster, 0)).await;
    repeat_changes_nothing(&cluster).await;
}

#[tokio::test]
async fn a_scrub_mends_an_index_in_place() {
    let mut cluster = funded(Duration::from_millis(100)).await;
    forget_a_deposit(&mut cluster).await;
    let (client, code) = (cluster.operator_at(0), cluster.deposit(REPEATED).code);
    let right = cluster.operator_at(1).check_code(code).await.unwrap();
    until("the deposit is found", async || client.check_code(code).await.unwrap() == right).await;
    repeat_changes_nothing(&cluster).await;
    assert!(!was_replaced(&cluster, 0));
}

#[tokio::test]
async fn a_node_that_works_out_another_tree_gives_way_even_if_it_leads() {
    for leads in [false, true] {
        let mut cluster = funded(NEVER).await;
        forget_a_deposit(&mut cluster).await;
        arrange(&mut cluster, leads).await;
        repeat_changes_nothing(&cluster).await;
        assert!(was_replaced(&cluster, 0));
    }
}

#[tokio::test]
async fn two_nodes_that_differ_publish_nothing_until_the_third_returns() {
    for leads in [false, true] {
        let mut cluster = funded(NEVER).await;
        forget_a_deposit(&mut cluster).await;
        arrange(&mut cluster, leads).await;
        let gateway = cluster.operator().watch_heads(&cluster.deployment).await;
        let away = if cluster.leader().await == 2 { 1 } else { 2 };
        cluster.stop(away).await;
        let impatient = cluster.operator().with_patience(Duration::from_secs(3));
        let repeat = impatient.deposit(cluster.deposit(REPEATED)).await;
        assert!(matches!(repeat, Err(Error::Unavailable(_))), "{repeat:?}");
        assert_eq!(gateway.borrow().newest().size, DEPOSITS);
        cluster.start(away);
        repeat_changes_nothing(&cluster).await;
    }
}

#[tokio::test]
async fn a_running_node_whose_file_is_deleted_copies_the_others() {
    for leads in [false, true] {
        let mut cluster = funded(NEVER).await;
        arrange(&mut cluster, leads).await;
        fs::remove_file(cluster.file(0)).unwrap();
        until("the node has a file again", async || cluster.file(0).exists()).await;
        cluster.all_ready().await;
        repeat_changes_nothing(&cluster).await;
    }
}
