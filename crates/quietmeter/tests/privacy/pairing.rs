//! Someone with every disk and key tries to tell the order of the calls, and to pair one wallet's (P1).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, NodeRole};
use quietmeter_disk::{Config, Disk};
use quietmeter_lab::{CHAT, Terms, chat, eventually};
use quietmeter_protocol::api::BUILT_IN_PATH;
use quietmeter_protocol::{Claim, Element, Money, Nullifier};
use quietmeter_shardmap::{Layout, ShardId};
use quietmeter_store_core::{Key, Kind, Locator, Settlement, Slot, Storage};
use quietmeter_wallet::{Request, Wallet};
use tempfile::TempDir;

use crate::guessers::{
    Aim, BY_ALL_BUT_AMOUNTS, BY_AMOUNTS, Files, NUMBER, PLACE, Record, Truth, links, locate,
};
use crate::tap::{Recording, Tap, URLS};
use crate::{common, fund, read_files, short_epochs, stop_time, until_sealed};

const DEPOSITS: [&str; 6] = ["0.25", "1", "7.5", "40", "333", "5000"];
/// By each wallet, first while it is alone and then while all are busy.
const CALLS: usize = 12;
const MINUTE: Duration = Duration::from_secs(60);

type Truths = BTreeMap<Key, Truth>;

/// Real wallets and nodes with their default settings, in traffic too thin to close a batch.
#[tokio::test(flavor = "multi_thread")]
async fn a_minute_after_a_call_no_disk_of_a_cluster_places_it() -> Result<()> {
    let mut testbed = common::start(short_epochs()).await;
    let tap = Tap::new(&testbed)?;
    let wallets = try_join_all(DEPOSITS.map(async |amount| {
        let (setup, sent) = tap.line(URLS).await?;
        let wallet = Wallet::init(&testbed.scratch(amount), setup).await?;
        fund(&testbed, &wallet, amount).await.map(|()| (wallet, sent))
    }))
    .await?;
    for (wallet, _) in &wallets {
        wallet.balance().await?;
    }
    // Nothing is sealed until the epoch moves on.
    stop_time(&mut testbed);
    let (mut truths, bundle) = (Truths::new(), testbed.operator.cluster.bundle_path("gateway-0"));
    let locator = Locator::new(&*Bundle::open(&bundle)?.store_key()?);
    let stores = testbed.processes.iter().filter(|it| it.node.role == NodeRole::Store);
    let stores: Vec<_> = stores.map(|store| store.data_dir.clone()).collect();
    let mut old_logs = vec![BTreeMap::new(); stores.len()];
    let mut note = |wallets: &[(Wallet, Recording)]| {
        let start = truths.len();
        for (wallet, (_, sent)) in wallets.iter().enumerate() {
            for (turn, spend) in sent.take().into_iter().filter_map(|it| it.spend()).enumerate() {
                let key = locator.slot(&spend.claim.nullifier, Layout::of(1)).key;
                truths.insert(key, Truth { wallet, time: start + turn });
            }
        }
    };
    let calls = async {
        for (wallet, _) in &wallets {
            work(wallet).await?;
            note(&wallets);
        }
        try_join_all(wallets.iter().map(|(wallet, _)| work(wallet))).await?;
        note(&wallets);
        anyhow::Ok(Instant::now())
    };
    let last_call = tokio::select! {
        ended = calls => ended?,
        failed = keep_logs(&stores, &mut old_logs) => return failed,
    };
    assert!(truths.len() >= 2 * CALLS * DEPOSITS.len());

    // The thief comes after a minute, or sooner if no log is left to wait for.
    let live = steal(&stores, &truths, |it| !it.is_logged || last_call.elapsed() >= MINUTE).await?;
    let every_guess = [&BY_ALL_BUT_AMOUNTS[..], &BY_AMOUNTS].concat();
    for records in &live {
        assert_eq!(links("live", records, &every_guess), []);
    }
    // O4: no batch has closed, and the sum of a peer's first few arrivals would tell which they are.
    for store in &stores {
        let (_copy, mut disk) = open_copy(&read_files(store)?)?;
        let mut cursors =
            disk.load().into_values().flat_map(|it| it.progress.cursors.into_values());
        assert!(cursors.all(|cursor| cursor.count == 0));
    }
    let mut found_in_logs = Vec::new();
    for (mut leaky, logs) in live.into_iter().zip(old_logs) {
        leaky.iter_mut().for_each(|it| it.place = None);
        locate(&mut leaky, &logs.into_iter().collect());
        leaky.retain(|it| it.is_logged);
        found_in_logs.extend(links("planted, the old logs", &leaky, &every_guess));
    }
    assert!(found_in_logs.contains(&(PLACE, Aim::Placing)), "a log that was kept was missed");

    testbed.processes.iter_mut().try_for_each(|process| process.start())?;
    testbed.until_healthy().await?;
    until_sealed(&testbed, truths.len()).await?;
    let sealed = steal(&stores, &truths, |it| it.place.is_none()).await?;
    for records in &sealed {
        assert_eq!(links("sealed", records, &every_guess), []);
    }
    for (guess, plant) in PLANTS {
        let mut leaky = sealed[0].clone();
        leaky.iter_mut().for_each(plant);
        let found = links(&format!("planted in the {guess}"), &leaky, &every_guess);
        assert!(found.contains(&(guess, Aim::Neighbours)), "a leak in the {guess} was missed");
    }
    Ok(())
}

/// One node's engine with its default batches, and wallets whose conversations grow dearer by turns.
#[test]
fn nor_does_a_disk_place_the_turns_of_conversations_in_thin_or_heavy_traffic() -> Result<()> {
    for (traffic, wallets, calls) in [("thin", 48, 3_000), ("heavy", 500, 140_000)] {
        let records = converse(hasty, wallets, calls)?;
        // In each shard, the first batch has number 0 and each later one a higher number.
        let mut by_shard = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for record in records {
            by_shard
                .entry(record.shard)
                .or_default()
                .entry(record.number)
                .or_default()
                .push(record);
        }
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (batch, records) in by_shard.into_values().flat_map(|it| it.into_values().enumerate()) {
            batches.entry(batch).or_default().extend(records);
        }
        assert_eq!(batches.len() > 1, traffic == "heavy");
        assert!(
            batches.values().rev().skip(1).all(|closed| (65_536..=131_172).contains(&closed.len()))
        );
        for batch in batches.values() {
            assert_eq!(links(traffic, batch, &BY_ALL_BUT_AMOUNTS), []);
        }
    }

    let (mut numbered, mut arrivals) = (converse(hasty, 48, 3_000)?, BTreeMap::new());
    numbered.sort_by_key(|it| it.truth.time);
    for record in &mut numbered {
        record.number = Some(*arrivals.entry(record.shard).and_modify(|it| *it += 1).or_insert(0));
    }
    numbered.sort_by_key(|it| it.place);
    let found = links("planted, numbers", &numbered, &BY_ALL_BUT_AMOUNTS);
    assert!(
        found.contains(&(NUMBER, Aim::Placing)) && found.contains(&(NUMBER, Aim::Conversation))
    );
    let found = links("planted, a log", &converse(ageless, 48, 3_000)?, &BY_ALL_BUT_AMOUNTS);
    assert!(found.contains(&(PLACE, Aim::Placing)) && found.contains(&(PLACE, Aim::Conversation)));
    Ok(())
}

/// One disk's records of wallets that each have a reserve and a size of call of their own.
async fn records_of_habits(wallets: usize, calls: usize) -> Result<Vec<Record>> {
    let testbed = common::start(Shape::default()).await;
    let bundle = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?;
    let (locator, lanes) = (Locator::new(&*bundle.store_key()?), testbed.lanes(wallets).await?);
    let (testbed, locator, head) = (&testbed, &locator, testbed.head().await?);
    let calls = try_join_all(lanes.into_iter().enumerate().map(async |(wallet, mut lane)| {
        let reserve = Money::from_nanos((wallet as u64 + 1) * 100_000_000).unwrap();
        let (body, mut truths) = (chat(&"word ".repeat(wallet * 9)), Vec::new());
        for time in 0..calls {
            let terms = Terms { head, reserve, split: false };
            let spend = lane.spend(&testbed.mint, terms, CHAT, body.as_bytes());
            let ticket = testbed.settle(&testbed.gateways()[0], &spend, &body).await?;
            lane.redeem(&testbed.mint, &ticket)?;
            truths.push((
                locator.slot(&spend.claim.nullifier, Layout::of(1)).key,
                Truth { wallet, time },
            ));
        }
        anyhow::Ok(truths)
    }));
    let truths = calls.await?.into_iter().flatten().collect();
    let store = testbed.processes.iter().find(|it| it.node.role == NodeRole::Store).unwrap();
    Ok(steal(std::slice::from_ref(&store.data_dir), &truths, |_| true).await?.remove(0))
}

/// S26 and S27.
#[tokio::test(flavor = "multi_thread")]
async fn nor_do_the_amounts_on_a_disk_pair_one_wallets_calls() -> Result<()> {
    let records = records_of_habits(48, 63).await?;
    assert_eq!(
        links("amounts", &records, &BY_AMOUNTS),
        [],
        "stored amounts pair calls of one wallet"
    );
    Ok(())
}

/// Known issue: the first scheme's refunds have no masks. No call is paid by it any more, but a built-in
/// call with the same reserve is stored as such a call was.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "stored refunds pair calls of one wallet")]
async fn nor_do_the_refunds_from_before_notes() {
    let testbed = &common::start_after_groth16(Shape::default()).await.unwrap();
    let bundle = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0")).unwrap();
    let (locator, head) =
        (Locator::new(&bundle.store_key().unwrap()), testbed.head().await.unwrap());
    let (url, mut truths) = (testbed.gateways().remove(0) + BUILT_IN_PATH, Truths::new());
    for (time, wallet) in (0..CALLS).flat_map(|time| (0..24).map(move |it| (time, it))) {
        let [nullifier, state] = [(); 2].map(|()| Element::truncating(rand::random()));
        let reserve = Money::from_nanos((wallet as u64 + 1) * 100_000_000).unwrap();
        let (nullifier, salt) = (Nullifier(nullifier), rand::random());
        let claim = Claim { nullifier, salt, state, reserve, epoch: head.epoch, floor: 0 };
        let spend = testbed.mint.spend(claim, &head, BUILT_IN_PATH, b"");
        let settled = async || Ok(fetch::ticket(&fetch::pay(&url, &spend, "").await?).ok());
        eventually("a refund ticket", settled).await.unwrap();
        truths.insert(locator.slot(&nullifier, Layout::of(1)).key, Truth { wallet, time });
    }
    let store = testbed.processes.iter().find(|it| it.node.role == NodeRole::Store).unwrap();
    let disks = steal(std::slice::from_ref(&store.data_dir), &truths, |_| true).await.unwrap();
    assert_eq!(
        links("refunds", &disks[0], &BY_AMOUNTS),
        [],
        "stored refunds pair calls of one wallet"
    );
}

/// Known issue: a node that is down replaces no log.
#[test]
#[should_panic(expected = "the log shows the order of calls")]
fn nor_does_the_disk_of_a_node_that_has_crashed_place_its_last_calls() {
    let found = links("crashed", &converse(ageless, 48, 3_000).unwrap(), &BY_ALL_BUT_AMOUNTS);
    assert_eq!(found, [], "the log shows the order of calls");
}

fn ageless(path: &Path) -> Config {
    Config { log_age: Duration::MAX / 4, ..Config::new(path) }
}

fn hasty(path: &Path) -> Config {
    Config { log_age: Duration::from_millis(200), ..Config::new(path) }
}

fn first_charge() -> u64 {
    rand::random_range(100_000..10_000_000)
}

fn converse(config: impl Fn(&Path) -> Config, wallets: usize, calls: usize) -> Result<Vec<Record>> {
    call_in_turns(config, wallets, calls, |charge| {
        let dearer = charge * rand::random_range(102..=105) / 100;
        if rand::random_ratio(1, 12) { first_charge() } else { dearer }
    })
}

/// What a copy of the running node's disk shows once it has no more to do within a minute.
fn call_in_turns(
    config: impl Fn(&Path) -> Config,
    wallets: usize,
    calls: usize,
    next_charge: fn(u64) -> u64,
) -> Result<Vec<Record>> {
    let (directory, mut truths) = (tempfile::tempdir()?, Truths::new());
    let mut disk = Disk::open(config(directory.path()), Arc::new(|| ()))?;
    let pause = || rand::random_range(500..1500u64);
    let mut due: BinaryHeap<_> =
        (0..wallets).map(|wallet| (Reverse(pause()), wallet, first_charge())).collect();
    for time in 0..calls {
        let (Reverse(now), wallet, charge) = due.pop().unwrap();
        due.push((Reverse(now + pause()), wallet, next_charge(charge)));

        let key = Key::from(rand::random::<[u8; Key::BYTES]>());
        let (salt, state) = (rand::random(), Element::truncating(rand::random()));
        let [charge, refund] =
            [charge, (1 << 40) - charge].map(|it| Money::from_nanos(it).unwrap());
        let slot = Slot { shard: ShardId(rand::random_range(0..12)), key };
        disk.settle(
            slot,
            &Settlement {
                salt,
                state: state.into(),
                refund,
                charge,
                epoch: 1,
                kind: Kind::Call,
                posting: None,
            },
        );
        truths.insert(key, Truth { wallet, time });
        if time % 100 == 0 {
            // No node takes calls this fast. Unchecked, they could all come within one slow flush.
            while disk.poll().map(|_| !disk.is_idle())? {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
    let commit = disk.commit();
    let is_due = |disk: &Disk| disk.next_poll().is_some_and(|at| at < Instant::now() + MINUTE);
    while disk.poll()? < commit || !disk.is_idle() || is_due(&disk) {
        std::thread::sleep(Duration::from_millis(5));
    }
    let records = records_in(&read_files(directory.path())?, &truths)?;
    ensure!(records.len() == calls);
    Ok(records)
}

type Plant = fn(&mut Record);

const PLANTS: [(&str, Plant); 4] = [
    // A balance with no pad, a salt that counts up, a reserve for each wallet, a key for each lane.
    ("state", |it| {
        let deposit: Money = DEPOSITS[it.truth.wallet].parse().unwrap();
        it.settlement.state = Element::from(deposit.nanos() - it.settlement.charge.nanos()).into();
    }),
    ("salt", |it| it.settlement.salt = (it.truth.wallet as u64) << 60 | it.settlement.salt >> 56),
    ("reserve", |it| {
        it.settlement.refund = Money::from_nanos(
            it.settlement.refund.nanos() % (1 << 39) + ((it.truth.wallet as u64) << 40),
        )
        .unwrap()
    }),
    ("key", |it| {
        let mut key: [u8; Key::BYTES] = it.key.into();
        key[0] = it.truth.wallet as u8;
        it.key = key.into();
    }),
];

/// All wallets draw from one mix of calls. One whose calls cost what no other's do would stand out.
async fn work(wallet: &Wallet) -> Result<()> {
    for _ in 0..CALLS {
        let [words, tokens] = [1..2000, 1..500].map(rand::random_range::<usize, _>);
        let delay = rand::random_range(0..200);
        let prompt = format!("{} [sim tokens={tokens} delay={delay}ms]", "word ".repeat(words));
        let mut answer = wallet.call(&Request::post(CHAT, chat(&prompt))?).await?;
        answer.bytes().await?;
        ensure!(answer.status == 200 && answer.receipt().await.is_ok());
    }
    Ok(())
}

/// Keeps the latest copy of every log that the stores ever have, to plant them later.
async fn keep_logs(stores: &[PathBuf], kept: &mut [BTreeMap<PathBuf, Vec<u8>>]) -> Result<()> {
    loop {
        for (store, logs) in stores.iter().zip(&mut *kept) {
            let files = read_files(store)?.into_iter();
            logs.extend(files.filter(|(path, _)| path.extension() == Some("log".as_ref())));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Each store node's records, from a copy of its disk that has them all and in which each `is_ready`.
/// Gateways write nothing, and `scan` shows that the ledger holds nothing of a spend.
async fn steal(
    stores: &[PathBuf],
    truths: &Truths,
    is_ready: impl Fn(&Record) -> bool,
) -> Result<Vec<Vec<Record>>> {
    let mut disks = Vec::new();
    for store in stores {
        let whole = async || {
            let records = records_in(&read_files(store)?, truths)?;
            Ok((records.len() == truths.len() && records.iter().all(&is_ready)).then_some(records))
        };
        disks.push(eventually("the disk has every record in the form expected", whole).await?);
    }
    Ok(disks)
}

/// Opens a copy with the store's own engine. The directory must outlive the disk.
fn open_copy(files: &Files) -> Result<(TempDir, Disk)> {
    let copy = tempfile::tempdir()?;
    for (path, bytes) in files {
        std::fs::write(copy.path().join(path.file_name().unwrap()), bytes)?;
    }
    let disk = Disk::open(Config::new(copy.path()), Arc::new(|| ()))?;
    Ok((copy, disk))
}

/// A copy that was taken amid a change may give fewer than there are.
fn records_in(files: &Files, truths: &Truths) -> Result<Vec<Record>> {
    let ((_copy, mut disk), mut records) = (open_copy(files)?, Vec::new());
    for shard in disk.load().into_keys() {
        for (epoch, filed) in disk.filed(shard) {
            let portion = disk.read(shard, epoch, 0..filed.all.count, None, usize::MAX);
            let filed = portion.unwrap_or_default().settlements.into_iter();
            records.extend(filed.filter(|(_, it)| it.kind != Kind::Page).map(
                |(key, settlement)| {
                    let (place, is_logged, number) = Default::default();
                    let truth = truths[&key];
                    Record { shard: shard.0, key, settlement, place, is_logged, number, truth }
                },
            ));
        }
    }
    locate(&mut records, files);
    Ok(records)
}
