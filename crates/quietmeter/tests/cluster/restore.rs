//! A lost ledger, restored as the manual says, after each thing that can happen since a backup.

use crate::common;

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::{Cluster, Credit, NodeRole, Store};
use quietmeter_lab::{Billing, CHAT, Testbed, chat, eventually};
use quietmeter_ledger_client::{CodeState, Deposit, Vouch};
use quietmeter_protocol::{Commitment, DepositCode, Element, ROOT_WINDOW, RefundTicket, Spend};
use quietmeter_testkit::copy_dir;
use quietmeter_wallet::{Error, Request, Setup, Wallet};
use serde_json::{Value, json};

const DOLLAR: u64 = 1_000_000_000;
const LEDGERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];

pub fn quick() -> Shape {
    let credit = Credit { root_interval: Duration::from_millis(100), ..Credit::default() };
    Shape { credit, ..Shape::default() }
}

/// Returns what the command printed, on either stream.
pub fn quietmeter(arguments: &[&dyn AsRef<OsStr>]) -> Result<String> {
    let mut command = Program::at(env!("CARGO_BIN_EXE_quietmeter")).command();
    let output = command.args(arguments).output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), "{text}");
    Ok(text)
}

fn node(testbed: &Testbed, verb: &str, name: &str) -> Result<String> {
    quietmeter(&[&"node", &verb, &"--cluster", &testbed.directory(), &name])
}

pub fn back_up(testbed: &Testbed) -> Result<PathBuf> {
    let file = testbed.scratch("backup");
    quietmeter(&[&"backup", &"--cluster", &testbed.directory(), &file])?;
    Ok(file)
}

pub fn lose_ledger(testbed: &mut Testbed) -> Result<()> {
    LEDGERS.iter().for_each(|name| testbed.process(name).kill());
    Ok(LEDGERS.iter().try_for_each(|name| fs::remove_dir_all(&testbed.process(name).data_dir))?)
}

/// Restarts the ledger, and takes snapshots of its disks meanwhile, or puts those back.
fn copy_disks(testbed: &mut Testbed, goes_back: bool) -> Result<()> {
    LEDGERS.iter().for_each(|name| testbed.process(name).kill());
    for name in LEDGERS {
        let (disk, copy) = (testbed.process(name).data_dir.clone(), testbed.scratch(name));
        if goes_back {
            copy_dir(&copy, &disk)?
        } else {
            copy_dir(&disk, &copy)?
        }
        testbed.process(name).start()?;
    }
    Ok(())
}

/// Restores `ledger-1`, starts the ledger, and starts every store node again but those that are `gone`.
pub fn restore(
    testbed: &mut Testbed,
    file: &Path,
    flags: &[&dyn AsRef<OsStr>],
    gone: &[&str],
) -> Result<String> {
    let bundle = testbed.operator.cluster.bundle_path("ledger-1");
    let data = testbed.process("ledger-1").data_dir.clone();
    let common: [&dyn AsRef<OsStr>; 6] =
        [&"restore", &"--bundle", &bundle, &"--data", &data, &file];
    let said = quietmeter(&[&common[..], flags].concat())?;
    for process in &mut testbed.processes {
        if matches!(process.node.role, NodeRole::Store | NodeRole::Ledger) {
            process.kill();
            if !gone.contains(&&*process.node.name) {
                process.start()?;
            }
        }
    }
    Ok(said)
}

async fn grow(testbed: &mut Testbed) -> Result<()> {
    let name = testbed.grow(NodeRole::Store)?;
    node(testbed, "add", &name).map(drop)
}

async fn until_status_says(testbed: &Testbed, problem: &str) -> Result<()> {
    let says =
        async || Ok(testbed.operator.status().await.to_string().contains(problem).then_some(()));
    eventually(problem, says).await
}

/// Calls that have run, enough of them for every shard to have some.
struct Paid(Vec<(Spend, RefundTicket)>);

impl Paid {
    async fn make(
        testbed: &Testbed,
        lanes: &mut [quietmeter_lab::Lane],
        mark: &str,
    ) -> Result<Self> {
        let (body, mut paid) = (chat(&format!("[sim mark={mark}]")), Vec::new());
        for lane in lanes {
            let spend = testbed.spend(lane, &body).await?;
            let ticket = testbed.settle(&testbed.gateways()[0], &spend, &body).await?;
            lane.redeem(&testbed.mint, &ticket)?;
            paid.push((spend, ticket));
        }
        Ok(Self(paid))
    }

    async fn check_none_runs_again(&self, testbed: &Testbed, mark: &str) -> Result<()> {
        let body = chat(&format!("[sim mark={mark}]"));
        for (spend, ticket) in &self.0 {
            assert_eq!(testbed.settle(&testbed.gateways()[1], spend, &body).await?, *ticket);
        }
        assert_eq!(testbed.runs(mark).await? as usize, self.0.len());
        Ok(())
    }
}

#[tokio::test]
async fn old_nodes_that_lost_their_seats_since_the_backup_let_no_spend_run_twice() -> Result<()> {
    let store = Store { shards: 4.try_into().ok(), ..Store::default() };
    let mut testbed = common::start(Shape { store, ..quick() }).await;
    let mut lanes = testbed.lanes(12).await?;
    let file = back_up(&testbed)?;
    // Two nodes are replaced while they are down, so their disks keep the shards.
    for old in ["store-0", "store-1"] {
        testbed.process(old).kill();
        grow(&mut testbed).await?;
        node(&testbed, "drain", old)?;
        testbed.until_healthy().await?;
    }
    let paid = Paid::make(&testbed, &mut lanes, "moved").await?;

    // The second restore is of the same backup, and finds the views that the first one gave.
    for _ in 0..2 {
        lose_ledger(&mut testbed)?;
        restore(&mut testbed, &file, &[], &["store-4"])?;
        until_status_says(&testbed, "until store-4 have shown the restored ledger").await?;
        testbed.process("store-4").start()?;
        testbed.until_healthy().await?;
        paid.check_none_runs_again(&testbed, "moved").await?;
    }
    Ok(())
}

#[tokio::test]
async fn nodes_added_since_the_backup_keep_their_shards_and_a_lost_one_is_written_off() -> Result<()>
{
    let mut testbed = common::start(quick()).await;
    let mut lanes = testbed.lanes(40).await?;
    let file = back_up(&testbed)?;
    for _ in 0..3 {
        grow(&mut testbed).await?;
    }
    let is_even = async || {
        let status = testbed.operator.status().await;
        let loads: Vec<_> = status.nodes.iter().filter_map(|node| node.shards).collect();
        Ok((status.healthy && loads == [6; 6]).then_some(()))
    };
    eventually("the new nodes hold half of the seats", is_even).await?;
    let paid = Paid::make(&testbed, &mut lanes, "grown").await?;

    lose_ledger(&mut testbed)?;
    let topology = Cluster::topology_path(testbed.directory());
    restore(&mut testbed, &file, &[&"--topology", &topology], &["store-3"])?;
    until_status_says(&testbed, "until store-3 have shown the restored ledger").await?;
    node(&testbed, "write-off", "store-3")?;
    node(&testbed, "drain", "store-3")?;
    testbed.until_healthy().await?;
    paid.check_none_runs_again(&testbed, "grown").await?;
    Paid::make(&testbed, &mut lanes, "after").await.map(drop)
}

fn deposit(testbed: &Testbed, number: u64) -> Deposit {
    let deployment = testbed.operator.cluster.deployment.id();
    let code = DepositCode::new(&deployment, Commitment(Element::from(number)), 1);
    Deposit { code, amount: "1".parse().unwrap() }
}

#[tokio::test]
async fn two_requests_that_were_funded_interleaved_come_back_with_their_payments() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    let file = back_up(&testbed)?;
    let request = |numbers: &mut dyn Iterator<Item = u64>, payment: &str| {
        let item = |number| {
            let Deposit { code, amount } = deposit(&testbed, number);
            json!({ "code": code.to_string(), "nano_dollars": amount, "payment": payment })
        };
        json!({ "deposits": numbers.map(item).collect::<Vec<_>>() }).to_string()
    };
    // The ledger takes turns between requests, a batch at a time. Billing hears of neither.
    let billing = Billing::at(&testbed.operator.cluster, "ledger-0")?;
    for batch in [0..300, 1000..1300, 300..600, 1300..1600] {
        assert_eq!(billing.post("/v1/deposits", request(&mut { batch }, "a")).await?.0, 200);
    }
    let repeats = ["a", "b"].map(|payment| request(&mut (1000..1001), payment));
    let before = testbed.head().await?;

    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &file, &[], &[])?;
    testbed.until_healthy().await?;
    assert_eq!(testbed.head().await?.root, before.root);

    let mut results: Vec<Value> = Vec::new();
    for repeat in repeats {
        results.push(billing.post("/v1/deposits", repeat).await?.1["results"][0].take());
    }
    assert_eq!(results[0], json!({ "status": "already_funded", "index": 300 }));
    assert_eq!(results[1]["reason"], "other_payment");
    Ok(())
}

#[tokio::test]
async fn a_killed_nodes_file_holds_every_deposit_that_it_confirmed() -> Result<()> {
    // The second deposit comes just after a root, so no later entry syncs what the node has applied.
    let credit = Credit { root_interval: Duration::from_secs(5), ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let deposits = [0, 1].map(|number| deposit(&testbed, number));
    let phases = testbed.operator.ledger.phases().await;
    let leads =
        |phase: &Result<_, _>| matches!(phase, Ok(quietmeter_ledger_client::Phase::Leading));
    let (leader, _) = phases.into_iter().find(|(_, phase)| leads(phase)).expect("one leads");
    testbed.operator.ledger.deposit(deposits[0]).await?;
    let last = quietmeter_ledger_client::message::Request::Deposit(vec![deposits[1]]);
    testbed.operator.ledger.call(&last).await?;

    LEDGERS.iter().for_each(|name| testbed.process(name).kill());
    let file = testbed.scratch("survivor.redb");
    fs::rename(testbed.process(&leader).data_dir.join("ledger.redb"), &file)?;
    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &file, &[], &[])?;
    testbed.until_healthy().await?;
    for (index, Deposit { code, amount }) in (0..).zip(deposits) {
        let state = testbed.operator.ledger.check_code(code).await?;
        assert_eq!(state, CodeState::Funded { index, amount });
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_does_not_set_the_epoch_back() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(2), lifetime: 300, ..quick().credit };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let wallet = testbed.wallet("wallet", "1").await?;
    let file = back_up(&testbed)?;
    let later = testbed.head().await?.epoch + 4;
    let has_turned = async || Ok((testbed.head().await?.epoch >= later).then_some(()));
    eventually("some epochs pass", has_turned).await?;
    let call = async || wallet.call(&Request::post(CHAT, chat("hello"))?).await;
    assert!(call().await?.status.is_success());

    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &file, &[], &[])?;
    let first =
        testbed.operator.ledger.clone().with_patience(Duration::from_secs(120)).head().await?;
    assert!(first.epoch >= later, "{first:?} came after epoch {later}");
    for name in ["gateway-0", "gateway-1"] {
        testbed.process(name).kill();
        testbed.process(name).start()?;
    }
    testbed.until_healthy().await?;
    assert!(call().await?.status.is_success());
    Ok(())
}

#[tokio::test]
async fn a_restore_keeps_the_changes_of_maintenance_and_the_pause_since_its_backup() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    node(&testbed, "maintain", "store-0")?;
    let file = back_up(&testbed)?;
    quietmeter(&[&"node", &"maintain", &"--cluster", &testbed.directory(), &"store-0", &"--off"])?;
    node(&testbed, "maintain", "store-2")?;
    quietmeter(&[&"moves", &"pause", &"--cluster", &testbed.directory()])?;
    let ledger = &testbed.operator.ledger;
    let is_kept = async || Ok(ledger.wait_for_keepers().await?.is_none().then_some(()));
    eventually("the keepers have it", is_kept).await?;
    let holds = ledger.status().await?.map.holds();

    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &file, &[], &[])?;
    testbed.until_healthy().await?;
    assert_eq!(testbed.operator.ledger.status().await?.map.holds(), holds);
    assert!(format!("{holds:?}").contains("store-2"));
    Ok(())
}

/// Restores the ledger after every copy of its later deposits is lost too, and rotates as `status` then demands.
async fn lose_later_deposits(testbed: &mut Testbed, file: &Path) -> Result<()> {
    lose_ledger(testbed)?;
    lose_keepers_files(testbed)?;
    restore(testbed, file, &[], &[])?;
    let vouch = async || Ok(testbed.operator.ledger.vouch_for_keepers(Vouch::Loss).await.ok());
    eventually("the ledger takes the vouching", vouch).await?;
    until_status_says(testbed, "has lost deposits").await?;
    for process in &mut testbed.processes {
        if matches!(process.node.role, NodeRole::Gateway | NodeRole::Relay) {
            process.kill();
            process.start()?;
        }
    }
    let rotate =
        async || Ok(quietmeter(&[&"rotate", &"--cluster", &testbed.directory(), &"--now"]).ok());
    eventually("the rotation", rotate).await?;
    testbed.until_healthy().await.map(drop)
}

fn lose_keepers_files(testbed: &mut Testbed) -> Result<()> {
    for store in testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Store) {
        store.kill();
        for file in fs::read_dir(&store.data_dir)? {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with("keeper-") {
                fs::remove_file(file.path())?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn with_every_gateway_stopped_a_restore_loses_no_deposit_and_halts_no_wallet() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    let (wallet, file) = (testbed.wallet("w", "2").await?, back_up(&testbed)?);
    let code = wallet.deposit_code().await?;
    testbed.operator.deposit(code, "20".parse()?).await?;
    common::until_gateways_are_current(&testbed).await?;
    pay(&wallet).await?;
    let before = wallet.balance().await?.balance;
    assert_eq!(before / DOLLAR, 21);

    testbed.processes.iter_mut().for_each(|process| process.kill());
    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &file, &[], &[])?;
    let is_still_down = |role| !matches!(role, NodeRole::Ledger | NodeRole::Store);
    testbed
        .processes
        .iter_mut()
        .filter(|it| is_still_down(it.node.role))
        .try_for_each(|it| it.start())?;
    testbed.until_healthy().await?;
    assert_eq!(wallet.balance().await?.balance, before);
    assert!(testbed.operator.deposit(code, "30".parse()?).await.is_err());
    pay(&wallet).await?;
    quietmeter(&[&"audit", &"--cluster", &testbed.directory()]).map(drop)
}

async fn pay(wallet: &Wallet) -> Result<()> {
    let mut answer = wallet.call(&Request::post(CHAT, chat("hello"))?).await?;
    assert!(answer.status.is_success());
    answer.bytes().await?;
    Ok(answer.receipt().await.map(drop)?)
}

#[tokio::test]
async fn the_secret_alone_finds_its_deposit_in_a_tree_smaller_than_the_one_it_was_made_at()
-> Result<()> {
    // Its epochs are long, and a later one would show that the smaller tree is no gateway's that lags.
    let mut testbed = common::start(Shape::default()).await;
    let file = back_up(&testbed)?;
    for number in 0..5 {
        testbed.operator.ledger.deposit(deposit(&testbed, number)).await?;
    }
    common::until_gateways_are_current(&testbed).await?;
    let (dir, setup) = (testbed.scratch("w"), Setup::direct([&*testbed.gateways()[0]]));
    let code = Wallet::init(&dir, setup).await?.deposit_code().await?;
    ["state", "state.spare"].into_iter().try_for_each(|name| fs::remove_file(dir.join(name)))?;

    lose_later_deposits(&mut testbed, &file).await?;
    testbed.operator.deposit(code, "20".parse()?).await?;
    common::until_gateways_are_current(&testbed).await?;
    Wallet::repair(&dir, <_>::default()).await?;
    assert_eq!(Wallet::open(&dir)?.balance().await?.balance, 20_000_000_000);
    Ok(())
}

#[tokio::test]
async fn wallets_that_saw_lost_roots_halt_and_then_pay_from_the_deposits_that_are_left()
-> Result<()> {
    let mut testbed = common::start(quick()).await;
    let older = testbed.wallet("older", "100").await?;
    let file = back_up(&testbed)?;
    let top_up = older.deposit_code().await?;
    testbed.operator.deposit(top_up, "5".parse()?).await?;
    common::until_gateways_are_current(&testbed).await?;
    let has = async |wallet: &Wallet, balance: u64| {
        let has_it =
            async || Ok((wallet.balance().await?.balance / DOLLAR == balance).then_some(()));
        eventually("the wallet sees its deposit", has_it).await
    };
    has(&older, 105).await?;
    let newer = Wallet::init(&testbed.scratch("newer"), Setup::new(testbed.gateways())).await?;
    let code = newer.deposit_code().await?;
    testbed.operator.deposit(code, "20".parse()?).await?;
    has(&newer, 20).await?;
    fs::create_dir(testbed.scratch("bare"))?;
    fs::copy(testbed.scratch("newer/wallet"), testbed.scratch("bare/wallet"))?;

    lose_later_deposits(&mut testbed, &file).await?;
    // It comes to lie in the tree that its wallet was made at. The heads of the roots that were lost
    // then leave the window, so that only the trees contradict each other.
    testbed.operator.deposit(code, "20".parse()?).await?;
    for number in 0..u64::try_from(ROOT_WINDOW)? + 3 {
        testbed.operator.ledger.deposit(deposit(&testbed, number)).await?;
        common::until_gateways_are_current(&testbed).await?;
    }
    common::until_gateways_are_current(&testbed).await?;

    for wallet in [&older, &newer] {
        assert!(matches!(wallet.balance().await, Err(Error::Fork(..))));
    }
    for (name, left, unfunded) in [("older", 99, 5), ("newer", 19, 0), ("bare", 19, 0)] {
        Wallet::repair(&testbed.scratch(name), <_>::default()).await?;
        let wallet = Wallet::open(&testbed.scratch(name))?;
        pay(&wallet).await?;
        let balance = wallet.balance().await?;
        assert_eq!(
            (balance.balance / DOLLAR, balance.unfunded),
            (left, unfunded * DOLLAR),
            "{name}"
        );
    }
    testbed.operator.deposit(top_up, "5".parse()?).await?;
    has(&older, 104).await?;
    pay(&older).await
}

#[tokio::test]
async fn a_restore_beside_a_covered_seat_and_an_empty_disk_goes_on_after_reopen() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    let (mut lanes, file) = (testbed.lanes(24).await?, back_up(&testbed)?);
    testbed.process("store-0").kill();
    until_status_says(&testbed, "12 of 12 shards lack a replica, with store-0 benched and").await?;
    let paid = Paid::make(&testbed, &mut lanes, "covered").await?;

    lose_ledger(&mut testbed)?;
    testbed.process("store-1").kill();
    fs::remove_dir_all(&testbed.process("store-1").data_dir)?;
    restore(&mut testbed, &file, &[], &[])?;
    until_status_says(&testbed, "if those disks are lost, see `quietmeter reopen`").await?;
    let said = quietmeter(&[&"reopen", &"--cluster", &testbed.directory()]).unwrap_err();
    assert!(said.to_string().contains("12 of 12 shards have too few disks"), "{said}");
    quietmeter(&[&"reopen", &"--cluster", &testbed.directory(), &"--accept-loss"])?;
    testbed.until_healthy().await?;
    paid.check_none_runs_again(&testbed, "covered").await
}

#[tokio::test]
async fn restore_writes_nothing_into_a_store_nodes_directory() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    let (file, bundle) = (back_up(&testbed)?, testbed.operator.cluster.bundle_path("ledger-1"));
    let data = testbed.process("store-0").data_dir.clone();
    let said = quietmeter(&[&"restore", &"--bundle", &bundle, &"--data", &data, &file]);
    let said = said.unwrap_err().to_string();
    assert!(said.contains("belongs to the store node store-0"), "{said}");
    assert!(!data.join("ledger.redb").exists());
    Ok(())
}

#[tokio::test]
async fn a_ledger_whose_disks_all_go_back_halts_and_is_restored_from_one_of_them() -> Result<()> {
    let mut testbed = common::start(quick()).await;
    copy_disks(&mut testbed, false)?;
    let lost = deposit(&testbed, 1);
    testbed.operator.ledger.deposit(lost).await?;
    common::until_gateways_are_current(&testbed).await?;
    copy_disks(&mut testbed, true)?;
    // It is at the door when the ledger opens, and would take the lost deposit's index.
    let (ledger, next) = (testbed.operator.ledger.clone(), deposit(&testbed, 2));
    let waiting = tokio::spawn(async move { while ledger.deposit(next).await.is_err() {} });
    until_status_says(&testbed, "put back to an earlier state").await?;
    let refuses = async || {
        let ledger = testbed.operator.ledger.clone().with_patience(Duration::from_secs(2));
        Ok(ledger.head().await.err())
    };
    eventually("no majority serves", refuses).await?;
    assert!(!waiting.is_finished());
    waiting.abort();

    LEDGERS.iter().for_each(|name| testbed.process(name).kill());
    copy_dir(&testbed.process("ledger-0").data_dir.clone(), &testbed.scratch("ledger-0"))?;
    lose_ledger(&mut testbed)?;
    let file = testbed.scratch("ledger-0/ledger.redb");
    restore(&mut testbed, &file, &[], &[])?;
    let asks = async || Ok(testbed.operator.ledger.check_code(lost.code).await.ok());
    let state = eventually("the restored ledger answers", asks).await?;
    assert!(matches!(state, CodeState::Funded { .. }), "{state:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_store_nodes_disk_halts_a_ledger_that_went_back_while_everything_was_off() -> Result<()>
{
    let mut testbed = common::start(quick()).await;
    copy_disks(&mut testbed, false)?;
    let backup = back_up(&testbed)?;
    testbed.operator.ledger.deposit(deposit(&testbed, 1)).await?;
    common::until_gateways_are_current(&testbed).await?;
    let file = |testbed: &mut Testbed, name| testbed.process(name).data_dir.join("milestone");
    let (kept, damaged) = (file(&mut testbed, "store-0"), file(&mut testbed, "store-1"));
    let has_head = async |file: &Path| {
        let head = postcard::to_stdvec(&testbed.head().await?)?;
        let bytes = fs::read(file).unwrap_or_default();
        anyhow::Ok(bytes.windows(head.len()).any(|it| it == head).then_some(bytes))
    };
    let mut spoilt = eventually("a store node keeps it", async || has_head(&kept).await).await?;

    testbed.processes.iter_mut().for_each(|process| process.kill());
    fs::remove_file(file(&mut testbed, "store-2")).ok();
    // A keeper's own record would halt the ledger too.
    for (name, slot) in
        ["store-0", "store-1", "store-2"].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        fs::remove_file(testbed.process(name).data_dir.join(format!("keeper-record-{slot}"))).ok();
    }
    spoilt[10] ^= 1;
    fs::write(&damaged, &spoilt)?;
    for process in testbed.processes.iter_mut().filter(|it| it.node.role != NodeRole::Ledger) {
        process.start()?;
    }
    copy_disks(&mut testbed, true)?;
    until_status_says(&testbed, "store-0 holds this ledger's signed record of a head").await?;

    // What they keep does not halt a restored ledger, and a damaged file is replaced.
    lose_ledger(&mut testbed)?;
    restore(&mut testbed, &backup, &[], &[])?;
    let vouch = async || Ok(testbed.operator.ledger.vouch_for_keepers(Vouch::Loss).await.ok());
    eventually("the ledger takes the vouching", vouch).await?;
    until_status_says(&testbed, "has lost deposits").await?;
    let rotate =
        async || Ok(quietmeter(&[&"rotate", &"--cluster", &testbed.directory(), &"--now"]).ok());
    eventually("the rotation", rotate).await?;
    let funds = async || Ok(testbed.operator.ledger.deposit(deposit(&testbed, 2)).await.ok());
    eventually("the restored ledger takes a deposit", funds).await?;
    eventually("it is replaced", async || Ok((fs::read(&damaged)? != spoilt).then_some(()))).await
}
