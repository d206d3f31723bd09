//! Pages: filed once, kept as spends are, and refused first (S22 to S24).

use std::fs;
use std::time::Duration;

use quietmeter_protocol::{Epoch, FiledPage, Filing, Page, PageName};
use quietmeter_store_client::{Named, PageClient, Unavailable};
use quietmeter_store_core::limits::{PAGE_BYTES_READ_PER_SECOND, SAVED_UP_PAGE_READING};
use quietmeter_testkit::until;
use tokio::time::Instant;

use crate::epochs::{epoch, sealed_files, until_sealed_alike};
use crate::filling::leave;
use crate::support::calls::pay_many;
use crate::support::{Cluster, Plan};

async fn client(cluster: &Cluster) -> PageClient {
    cluster.gateway().await.pages(&[3; 32])
}

fn filing(name: PageName, bytes: usize) -> Filing {
    let page = Page::new(Vec::from_iter(rand::random_iter().take(bytes))).unwrap();
    Filing { name, floor: 0, page }
}

fn fresh(bytes: usize) -> Filing {
    filing(PageName(rand::random()), bytes)
}

/// Asks again, as a wallet would, until the store has said which page the name has.
async fn decided<F>(ask: impl Fn() -> F) -> Option<FiledPage>
where
    F: Future<Output = Result<Named, Unavailable>>,
{
    let mut said = Named::InProgress;
    until("the name is decided", async || {
        said = ask().await.unwrap_or(Named::InProgress);
        said != Named::InProgress
    })
    .await;
    if let Named::Page(page) = said { Some(page) } else { None }
}

async fn file_all(pages: &PageClient, epoch: Epoch) -> Vec<(PageName, FiledPage)> {
    let mut filed = Vec::new();
    for filing in (0..48).map(|number| fresh(512 << (number % 8))) {
        let page = FiledPage { epoch, page: filing.page.clone() };
        assert_eq!(decided(|| pages.file(&filing, epoch)).await.as_ref(), Some(&page));
        filed.push((filing.name, page));
    }
    filed
}

async fn check(cluster: &Cluster, filed: &[(PageName, FiledPage)]) {
    let (pages, today) = (client(cluster).await, epoch(cluster).await);
    for (name, page) in filed {
        assert_eq!(decided(|| pages.read(name, 0)).await.as_ref(), Some(page));
        let rival = filing(*name, 512);
        assert_eq!(decided(|| pages.file(&rival, today)).await.as_ref(), Some(page));
        assert_eq!(decided(|| pages.read(name, page.epoch + 1)).await, None);
    }
}

#[tokio::test]
async fn rivals_are_told_of_one_page_and_the_later_to_file_sees_the_others() {
    let cluster = Cluster::start(Plan::default()).await;
    let gateways = [client(&cluster).await, client(&cluster).await];
    for _ in 0..40 {
        let (shared, own) = (PageName(rand::random()), [fresh(512), fresh(512)]);
        let copy = async |me: usize| {
            let (pages, rival) = (&gateways[me], filing(shared, 1024));
            decided(|| pages.file(&own[me], 1)).await.unwrap();
            let sees_other = decided(|| pages.read(&own[1 - me].name, 0)).await.is_some();
            let winner = decided(|| pages.file(&rival, 1)).await.unwrap();
            (sees_other, winner.page == rival.page, winner)
        };
        let (one, other) = tokio::join!(copy(0), copy(1));
        assert!((one.0 || other.0) && one.1 != other.1 && one.2 == other.2, "{one:?} {other:?}");
    }
    assert_eq!(cluster.audit().await, Default::default());
}

#[tokio::test]
async fn pages_outlast_blank_disks_sealing_rot_and_moves_and_are_in_no_audit() {
    let plan = Plan { epoch: Duration::from_millis(500), lifetime: 9999, ..Plan::default() };
    let mut cluster = Cluster::start(plan).await;
    let first = epoch(&cluster).await;
    let history = pay_many(&cluster.gateway().await, 300, first).await;
    let mut filed = file_all(&client(&cluster).await, first).await;
    until_sealed_alike(&cluster).await;

    // The first block of the largest file is in its long area, which only the scrubber reads now.
    let size = |path: &std::path::PathBuf| path.metadata().map_or(0, |it| it.len());
    let largest = sealed_files(&cluster.data_dir(0)).into_iter().max_by_key(size).unwrap();
    let file = fs::File::options().write(true).open(largest).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"rotten", 100).unwrap();
    until_sealed_alike(&cluster).await;
    cluster.until_caught_up().await;

    filed.extend(file_all(&client(&cluster).await, epoch(&cluster).await).await);
    for index in 0..3 {
        cluster.stop_store(index).await;
        fs::remove_dir_all(cluster.data_dir(index)).unwrap();
        cluster.start_store(index);
        cluster.until_caught_up().await;
    }
    let newcomer = cluster.add_store().await;
    until("seats have moved", async || cluster.seats(newcomer) > 0).await;
    cluster.until_caught_up().await;
    check(&cluster, &filed).await;
    history.check_audit(&cluster).await;
}

#[tokio::test]
async fn a_page_is_pruned_after_a_lifetime_and_its_name_is_free_again() {
    let plan = Plan { epoch: Duration::from_millis(500), lifetime: 8, ..Plan::default() };
    let cluster = Cluster::start(plan).await;
    let (pages, name) = (client(&cluster).await, PageName(rand::random()));
    for _ in 0..2 {
        let next = filing(name, 2048);
        until("the page is filed", async || {
            let today = epoch(&cluster).await;
            let said = pages.file(&Filing { floor: today - 1, ..next.clone() }, today).await;
            matches!(said, Ok(Named::Page(filed)) if filed.page == next.page)
        })
        .await;
        until("it is pruned", async || pages.read(&name, 0).await == Ok(Named::Free)).await;
    }
    assert_eq!(cluster.audit().await, Default::default());
}

#[tokio::test]
async fn filling_disks_refuse_pages_while_they_still_take_calls_and_reads() {
    let cluster = Cluster::start(Plan { devices: true, ..Plan::default() }).await;
    let (pages, [early, late]) = (client(&cluster).await, [fresh(512), fresh(512)]);
    let filed = decided(|| pages.file(&early, 1)).await;
    (0..3).for_each(|index| leave(&cluster, index, 230 << 20));
    until("pages are refused", async || pages.check_room(&late.name).await.is_err()).await;
    assert_eq!(pages.file(&late, 1).await, Err(Unavailable::Overloaded));
    pay_many(&cluster.gateway().await, 100, 1).await.check_audit(&cluster).await;
    assert_eq!(decided(|| pages.read(&early.name, 0)).await, filed);

    (0..2).for_each(|index| leave(&cluster, index, 1 << 30));
    assert_eq!(decided(|| pages.file(&late, 1)).await.unwrap().page, late.page);
}

#[tokio::test]
async fn a_flood_of_reads_gets_only_so_many_bytes() {
    let cluster = Cluster::start(Plan::default()).await;
    let (pages, large) = (client(&cluster).await, fresh(Page::MAX_BYTES));
    decided(|| pages.file(&large, 1)).await.unwrap();
    let (began, mut bytes) = (Instant::now(), 0);
    for read in Vec::from_iter((0..5000).map(|_| pages.read(&large.name, 0))) {
        match read.await {
            Ok(Named::Page(_)) => bytes += Page::MAX_BYTES as u64,
            said => assert!(said.is_err(), "{said:?}"),
        }
    }
    let allowed = began.elapsed().as_millis() as u64 + 2 * SAVED_UP_PAGE_READING;
    assert!((1..=3 * allowed * PAGE_BYTES_READ_PER_SECOND / 1000).contains(&bytes), "{bytes}");
}
