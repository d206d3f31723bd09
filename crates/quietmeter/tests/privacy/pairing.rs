//! Someone with every disk and key tries to pair the records of one wallet (P1).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use quietmeter_deploy::{Bundle, NodeRole};
use quietmeter_disk::{Config, Disk};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::{Element, Money};
use quietmeter_register::{Key, Locator, Settlement, Storage};
use quietmeter_shardmap::Layout;
use quietmeter_wallet::{Request, Wallet};
use rand::seq::SliceRandom;

use crate::tap::{Recording, Tap, URLS};
use crate::{common, fund, read_files, short_epochs, stop_time, until_sealed};

const DEPOSITS: [&str; 6] = ["0.25", "1", "7.5", "40", "333", "5000"];
/// By each wallet, first while it is alone and then while all are busy.
const CALLS: usize = 12;
/// Standard deviations above chance that count as a link. A run tries about a hundred guesses.
const LINKED: f64 = 7.0;
const SHUFFLES: usize = 2000;

#[derive(Clone)]
struct Record {
    shard: u32,
    key: Key,
    settlement: Settlement,
    /// Where its bytes first stand in a log or a table: the file's name, and the offset.
    place: Option<(PathBuf, usize)>,
    /// The number by which its shard lists it.
    arrival: u64,
    /// The truth, which no guess reads.
    wallet: usize,
    alone: bool,
}

/// A guess lays the records out in a row, and pairs each with the next.
type Guess = (&'static str, fn(&Record) -> Vec<u8>);

const BY_CONTENT: [Guess; 10] = [
    ("key", |it| <[u8; Key::BYTES]>::from(it.key).into()),
    ("key's low end", |it| it.key.number().to_le_bytes().into()),
    ("shard and key", |it| [&it.shard.to_be_bytes()[..], &it.key.number().to_be_bytes()].concat()),
    ("salt", |it| it.settlement.salt.to_be_bytes().into()),
    ("salt's low end", |it| it.settlement.salt.to_le_bytes().into()),
    ("state", |it| it.settlement.state.as_bytes().iter().rev().copied().collect()),
    ("state's low end", |it| it.settlement.state.as_bytes().into()),
    ("charge", |it| it.settlement.charge.nanos().to_be_bytes().into()),
    ("reserve", |it| {
        (it.settlement.charge.nanos() + it.settlement.refund.nanos()).to_be_bytes().into()
    }),
    ("epoch", |it| it.settlement.epoch.to_be_bytes().into()),
];
const BY_PLACE: Guess = ("place in a log", |it| {
    let bytes = |(file, at): &(PathBuf, usize)| {
        [file.as_os_str().as_encoded_bytes(), &at.to_be_bytes()].concat()
    };
    it.place.as_ref().map(bytes).unwrap_or_default()
});
const BY_ARRIVAL: Guess =
    ("number in its shard", |it| [u64::from(it.shard), it.arrival].map(u64::to_be_bytes).concat());

#[derive(Debug)]
struct Score {
    right: f64,
    chance: f64,
    deviations: f64,
}

impl std::fmt::Display for Score {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (right, chance) = (100.0 * self.right, 100.0 * self.chance);
        write!(f, "{right:.0}% right, {chance:.0}% by chance, {:+.1} sd", self.deviations)
    }
}

/// How often records `gap` apart are one wallet's, against the same with the owners shuffled.
fn score(records: &[Record], (_, order): Guess, gap: usize) -> Score {
    let mut row = records.to_vec();
    // Ties must not keep the order in which the records were read.
    row.shuffle(&mut rand::rng());
    row.sort_by_cached_key(order);
    let mut owners: Vec<_> = row.iter().map(|record| record.wallet).collect();
    let share = |owners: &[usize]| {
        let right = owners.iter().zip(&owners[gap..]).filter(|(one, other)| one == other).count();
        right as f64 / (owners.len() - gap) as f64
    };
    let right = share(&owners);
    let shuffled = |_| {
        owners.shuffle(&mut rand::rng());
        share(&owners)
    };
    let trials: Vec<_> = (0..SHUFFLES).map(shuffled).collect();
    let chance = trials.iter().sum::<f64>() / SHUFFLES as f64;
    let variance = trials.iter().map(|it| (it - chance).powi(2)).sum::<f64>() / SHUFFLES as f64;
    Score { right, chance, deviations: (right - chance) / variance.sqrt() }
}

/// The names of the guesses that do better than chance.
fn links(records: &[Record], guesses: &[Guess]) -> Vec<&'static str> {
    let linked = guesses.iter().filter(|guess| score(records, **guess, 1).deviations > LINKED);
    linked.map(|(name, _)| *name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_live_log_pairs_one_wallets_records() -> Result<()> {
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
    let (mut owners, bundle) = (BTreeMap::new(), testbed.operator.cluster.bundle_path("gateway-0"));
    let locator = Locator::new(&*Bundle::open(&bundle)?.store_key()?);
    let mut note =
        |wallets: &[(Wallet, Recording)], alone| {
            for (wallet, (_, sent)) in wallets.iter().enumerate() {
                let spends = sent.take().into_iter().filter_map(|connection| connection.spend());
                owners.extend(spends.map(|it| {
                    (locator.slot(&it.claim.nullifier, Layout::of(1)).key, (wallet, alone))
                }));
            }
        };
    for (wallet, _) in &wallets {
        work(wallet).await?;
    }
    note(&wallets, true);
    try_join_all(wallets.iter().map(|(wallet, _)| work(wallet))).await?;
    note(&wallets, false);
    assert!(owners.len() >= 2 * CALLS * DEPOSITS.len());

    let live = steal_disks(&testbed, &owners, |_| true).await?;
    for records in &live {
        assert_eq!(links(records, &BY_CONTENT), [""; 0]);
    }
    let part = |records: &[Record], alone| {
        Vec::from_iter(records.iter().filter(|it| it.alone == alone).cloned())
    };
    for (traffic, alone) in [("one wallet at a time", true), ("all at once", false)] {
        for guess in [BY_PLACE, BY_ARRIVAL] {
            let at_each_gap = |records: &Vec<_>| {
                let records = part(records, alone);
                (1..=2 * DEPOSITS.len()).map(move |gap| (score(&records, guess, gap), gap))
            };
            let scores = live.iter().flat_map(at_each_gap);
            let (best, gap) =
                scores.max_by(|a, b| a.0.deviations.total_cmp(&b.0.deviations)).unwrap();
            println!("live, {traffic}, {}: at best {best}, at a gap of {gap}", guess.0);
        }
    }
    // The known limit. A replica that missed claims and copied them later has less of the order.
    let shows_order = |records: &Vec<_>| !links(&part(records, true), &[BY_PLACE]).is_empty();
    let telling = live.iter().position(shows_order).expect("a live log shows the order");

    testbed.processes.iter_mut().try_for_each(|process| process.start())?;
    testbed.until_healthy().await?;
    until_sealed(&testbed, owners.len()).await?;
    let sealed = steal_disks(&testbed, &owners, |it| it.place.is_none() && it.arrival == 0).await?;
    let every_guess = [&BY_CONTENT[..], &[BY_PLACE, BY_ARRIVAL]].concat();
    for records in &sealed {
        assert_eq!(links(records, &every_guess), [""; 0]);
        assert_eq!(links(&part(records, true), &every_guess), [""; 0]);
    }
    for guess in &every_guess {
        println!("sealed, {} records, {}: {}", owners.len(), guess.0, score(&sealed[0], *guess, 1));
    }

    for (guess, plant) in PLANTS {
        let mut leaky = sealed[0].clone();
        leaky.iter_mut().for_each(plant);
        assert!(links(&leaky, &every_guess).contains(&guess), "a leak in the {guess} was missed");
    }
    // A node that sealed its records and kept the old log.
    let mut leaky = part(&sealed[telling], true);
    let old_logs = read_files(&testbed.scratch(&format!("live/store-{telling}")))?;
    leaky.iter_mut().for_each(|it| it.place = place_in(&old_logs, &it.settlement));
    assert_eq!(links(&leaky, &every_guess), [BY_PLACE.0]);
    Ok(())
}

type Plant = fn(&mut Record);

const PLANTS: [(&str, Plant); 4] = [
    // A balance with no pad, a salt that counts up, a reserve that is no tier, a key for each lane.
    ("state", |it| {
        let deposit: Money = DEPOSITS[it.wallet].parse().unwrap();
        it.settlement.state = Element::from(deposit.nanos() - it.settlement.charge.nanos());
    }),
    ("salt", |it| it.settlement.salt = (it.wallet as u64) << 60 | it.settlement.salt >> 56),
    ("reserve", |it| {
        it.settlement.refund =
            Money::from_nanos(it.settlement.refund.nanos() + it.wallet as u64).unwrap()
    }),
    ("key", |it| {
        let mut key: [u8; Key::BYTES] = it.key.into();
        key[0] = it.wallet as u8;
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

type Owners = BTreeMap<Key, (usize, bool)>;

/// Each store node's records, from a copy of its disk that has them all and in which each `is_ready`.
/// Gateways write nothing, and `scan` shows that the ledger holds nothing of a spend.
async fn steal_disks(
    testbed: &Testbed,
    owners: &Owners,
    is_ready: fn(&Record) -> bool,
) -> Result<Vec<Vec<Record>>> {
    let mut disks = Vec::new();
    for store in testbed.processes.iter().filter(|it| it.node.role == NodeRole::Store) {
        let first_copy = testbed.scratch("live").join(&*store.node.name);
        let whole = async || {
            let files = read_files(&store.data_dir)?;
            let records = records_in(&files, owners)?;
            let is_whole = records.len() == owners.len() && records.iter().all(is_ready);
            Ok(is_whole.then_some((records, files)))
        };
        let (records, files) =
            eventually("the disk has every record in the form expected", whole).await?;
        if !first_copy.exists() {
            write_files(&first_copy, &files)?;
        }
        disks.push(records);
    }
    Ok(disks)
}

fn write_files(directory: &Path, files: &[(PathBuf, Vec<u8>)]) -> Result<()> {
    std::fs::create_dir_all(directory)?;
    for (path, bytes) in files {
        std::fs::write(directory.join(path.file_name().unwrap()), bytes)?;
    }
    Ok(())
}

/// Reads them with the store's own engine. A copy that was taken amid a change may give fewer.
fn records_in(files: &[(PathBuf, Vec<u8>)], owners: &Owners) -> Result<Vec<Record>> {
    let copy = tempfile::tempdir()?;
    write_files(copy.path(), files)?;
    let (mut disk, mut records) =
        (Disk::open(Config::new(copy.path()), Arc::new(|| ()))?, Vec::new());
    for shard in disk.load().into_keys() {
        for (epoch, filed) in disk.filed(shard) {
            for arrival in 0..filed.all.count {
                let page = disk.read(shard, epoch, arrival..arrival + 1, None, owners.len() + 1);
                for (key, settlement) in page.unwrap_or_default().settlements {
                    let ((wallet, alone), place) = (owners[&key], place_in(files, &settlement));
                    records.push(Record {
                        shard: shard.0,
                        key,
                        settlement,
                        place,
                        arrival,
                        wallet,
                        alone,
                    });
                }
            }
        }
    }
    Ok(records)
}

/// Sealed files are left out: their order is the keys', which has a guess of its own.
fn place_in(files: &[(PathBuf, Vec<u8>)], settlement: &Settlement) -> Option<(PathBuf, usize)> {
    let state = aho_corasick::AhoCorasick::new([settlement.state.as_bytes()]).unwrap();
    let mut unsealed = files.iter().filter(|(path, _)| path.extension() != Some("sealed".as_ref()));
    unsealed.find_map(|(path, bytes)| Some((path.clone(), state.find(bytes)?.start())))
}
