//! The ledger as real processes: kills, lost disks, its billing interface, and a restore.

use crate::common;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use quietmeter::local::{Program, Shape, Signal};
use quietmeter::operator::Operator;
use quietmeter_deploy::Credit;
use quietmeter_lab::{Billing, CHAT, Testbed, chat, eventually};
use quietmeter_ledger_client::{CodeState, Deposit};
use quietmeter_protocol::{Commitment, DepositCode, Element, Money};
use quietmeter_transport::Role;
use quietmeter_wallet::Request;
use serde_json::json;

const NODES: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];
const PATIENCE: Duration = Duration::from_secs(120);

async fn start() -> Testbed {
    let credit = Credit { root_interval: Duration::from_millis(100), ..Credit::default() };
    common::start(Shape { credit, ..Shape::default() }).await
}

fn deposit(operator: &Operator, number: u64) -> Deposit {
    let code =
        DepositCode::new(&operator.cluster.deployment.id(), Commitment(Element::from(number)), 1);
    Deposit { code, amount: Money::from_nanos(number + 1000).unwrap() }
}

/// Restarts a store node, and returns the view that this makes.
async fn next_view(testbed: &mut Testbed) -> Result<u64> {
    testbed.process("store-0").kill();
    testbed.process("store-0").start()?;
    testbed.until_healthy().await?;
    let map = testbed.operator.ledger.status().await?.map;
    Ok(map.shards().map(|(_, shard)| shard.view_number).min().unwrap())
}

#[tokio::test]
async fn lost_and_old_disks_under_deposits_lose_none_and_reuse_no_view() -> Result<()> {
    let mut testbed = start().await;
    let (operator, done) = (testbed.operator.clone(), AtomicBool::new(false));
    let ledger = operator.ledger.clone().with_patience(PATIENCE);
    let depositing = async {
        let (mut count, mut last) = (0, ledger.head().await?);
        while !done.load(Ordering::Relaxed) {
            let batch: Vec<_> = (count..count + 100).map(|n| deposit(&operator, n)).collect();
            for outcome in ledger.deposit_all(&batch).await? {
                assert_eq!(outcome?.index, count, "a confirmed deposit was lost");
                count += 1;
            }
            let head = ledger.head().await?;
            assert!(head.may_follow(&last), "{head:?} came after {last:?}");
            last = head;
        }
        anyhow::Ok(count)
    };
    let faults = async {
        let mut old = Vec::new();
        for name in NODES {
            testbed.process(name).kill();
            old.push(fs::read(testbed.process(name).data_dir.join("ledger.redb"))?);
        }
        NODES.iter().try_for_each(|name| testbed.process(name).start())?;
        let mut view = next_view(&mut testbed).await?;
        for turn in 0..9 {
            // The last three turns are power cuts too, in which the damaged node is back first.
            let (name, cut) = (NODES[turn % 3], turn >= 6);
            NODES.iter().filter(|it| cut || **it == name).for_each(|it| testbed.process(it).kill());
            let data = testbed.process(name).data_dir.clone();
            match turn % 2 {
                0 => fs::remove_dir_all(data)?,
                _ => fs::write(data.join("ledger.redb"), &old[turn % 3])?,
            }
            [name].iter().chain(&NODES).try_for_each(|it| testbed.process(it).start())?;
            testbed.until_healthy().await?;
            let next = next_view(&mut testbed).await?;
            assert!(next > view, "view {next} came after {view}");
            view = next;
        }
        done.store(true, Ordering::Relaxed);
        anyhow::Ok(())
    };
    let (count, ()) = tokio::try_join!(depositing, faults)?;

    assert_eq!(ledger.totals().await?.deposited, (1000..1000 + u128::from(count)).sum());
    for index in (0..count).step_by(97) {
        let Deposit { code, amount } = deposit(&operator, index);
        assert_eq!(ledger.check_code(code).await?, CodeState::Funded { index, amount });
    }
    Ok(())
}

#[tokio::test]
async fn gateways_get_new_roots_past_a_frozen_node_that_then_shows_no_old_one() -> Result<()> {
    let mut testbed = start().await;
    let operator = testbed.operator.clone();
    for name in NODES {
        let peer = operator.cluster.topology.node(name)?.peer();
        let frozen =
            quietmeter_ledger_client::LedgerClient::new(operator.credentials.clone(), vec![peer]);
        frozen.head().await?;
        testbed.process(name).signal(Signal::STOP);
        let mut lane = testbed.lanes(1).await?.remove(0);
        for gateway in testbed.gateways() {
            let spend = testbed.spend(&mut lane, &chat("hello")).await?;
            let ticket = testbed.settle(&gateway, &spend, &chat("hello")).await?;
            lane.redeem(&testbed.mint, &ticket)?;
        }
        let newest = testbed.head().await?;
        let thaw = async { testbed.process(name).signal(Signal::CONT) };
        let (head, ()) = tokio::join!(frozen.head(), thaw);
        assert!(head?.may_follow(&newest));
        testbed.until_healthy().await?;
    }
    Ok(())
}

#[tokio::test]
async fn billing_deposits_over_https() -> Result<()> {
    let testbed = start().await;
    let (operator, cluster) = (&testbed.operator, &testbed.operator.cluster);
    let mut billing = Billing::at(cluster, "ledger-2")?;
    let code = deposit(operator, 0).code.to_string();
    let check = json!({ "code": code }).to_string();
    assert_eq!(billing.post("/v1/codes/check", check.clone()).await?.1["status"], "usable");

    let item = |code: &str, amount: u64| json!({ "code": code, "nano_dollars": amount });
    let items = [
        item(&code, 5000),
        item("qm1oops", 5000),
        item(&code.to_uppercase(), 5000),
        item(&code, 6000),
    ];
    let body = format!("\u{feff}{}\r\n", json!({ "deposits": items }));
    let results = billing.post("/v1/deposits", body).await?.1["results"].take();
    assert_eq!(results[0], json!({ "status": "funded", "index": 0 }));
    assert_eq!(results[1]["reason"], "malformed_code");
    assert_eq!([&results[2]["status"], &results[2]["index"]], [&json!("in_doubt"), &json!(0)]);
    assert_eq!(results[3]["reason"], "other_amount");
    assert_eq!(testbed.head().await?.size, 1, "the answer waits for the root");
    assert_eq!(billing.post("/v1/codes/check", check).await?.1["nano_dollars"], 5000);

    let fresh = deposit(operator, 1);
    let with = |amount: &str| format!(r#"{{"deposits":[{{"code":"{}",{amount}}}]}}"#, fresh.code);
    for (body, status, cause) in [
        (with(r#""amount":20"#), 400, "nano_dollars"),
        (with(r#""nano_dollars":0.5"#), 400, "floating point"),
        (with(r#""nano_dollars":-1"#), 400, "-1"),
        (with(r#""nano_dollars":72057594037927936"#), 400, "at most"),
        ("[".repeat(100_000), 400, "expected"),
        (Billing::body(&vec![fresh; 50_001]), 413, "50000 deposits"),
    ] {
        let (got, reply) = billing.post("/v1/deposits", body).await?;
        assert!(got == status && reply.to_string().contains(cause), "{got} {reply}");
    }
    let bundle = quietmeter_deploy::Bundle::open(&cluster.bundle_path("gateway-0"))?;
    billing.credentials = bundle.credential_files().load()?;
    assert_eq!(billing.credentials.identity().role, Role::Gateway);
    assert_eq!(billing.post("/v1/deposits", Billing::body(&[fresh])).await?.0, 403);
    billing.credentials =
        quietmeter_transport::Authority::generate()?.credentials("billing", Role::Billing)?;
    assert!(billing.post("/v1/deposits", Billing::body(&[fresh])).await.is_err());
    assert_eq!(operator.ledger.totals().await?.deposited, 5000);
    Ok(())
}

#[tokio::test]
async fn a_payment_is_known_with_and_without_once_and_can_be_closed() -> Result<()> {
    let testbed = start().await;
    let billing = Billing::at(&testbed.operator.cluster, "ledger-1")?;
    let code = |number| deposit(&testbed.operator, number).code.to_string();
    let pay = async |number, payment: &str, once: bool| {
        let item =
            json!({"code": code(number), "nano_dollars": 5000, "payment": payment, "once": once});
        let body = json!({ "deposits": [item] }).to_string();
        let result = billing.post("/v1/deposits", body).await.unwrap().1["results"][0].take();
        result.get("reason").unwrap_or(&result["status"]).clone()
    };
    let is_same = async |number, payment: &str, once: bool| {
        let body = json!({"code": code(number), "payment": payment, "once": once}).to_string();
        billing.post("/v1/codes/check", body).await.unwrap().1["same_payment"] == true
    };
    for (number, payment, once) in [(0, "a", true), (1, "b", false)] {
        assert_eq!(pay(number, payment, once).await, "funded");
        for again in [once, !once] {
            assert_eq!(pay(number, payment, again).await, "already_funded");
            assert_eq!(pay(number, "c", again).await, "other_payment");
            assert!(is_same(number, payment, again).await && !is_same(number, "c", again).await);
        }
    }
    for (payment, status) in [("a", "refused"), ("c", "closed"), ("c", "closed")] {
        let body = json!({ "payment": payment }).to_string();
        assert_eq!(billing.post("/v1/payments/close", body).await?.1["status"], status);
    }
    for once in [true, false] {
        assert_eq!(pay(2, "c", once).await, "payment_used");
    }
    assert_eq!(testbed.operator.ledger.totals().await?.deposited, 10_001);
    Ok(())
}

#[tokio::test]
async fn billing_s_slips_use_up_no_code_and_a_second_payment_is_refused() -> Result<()> {
    let testbed = start().await;
    let billing = Billing::at(&testbed.operator.cluster, "ledger-1")?;
    let pay = async |number, nano_dollars: u64, payment: Option<&str>| {
        let code = deposit(&testbed.operator, number).code.to_string();
        let item = json!({ "code": code, "nano_dollars": nano_dollars, "payment": payment });
        let body = json!({ "deposits": [item] }).to_string();
        let result = billing.post("/v1/deposits", body).await.unwrap().1["results"][0].take();
        result.get("reason").unwrap_or(&result["status"]).clone()
    };
    const TWENTY: u64 = 20_000_000_000;
    assert_eq!(pay(0, 20, Some("a")).await, "amount_too_small");
    assert_eq!(pay(0, Money::MAX.nanos(), Some("a")).await, "amount_too_large");
    assert_eq!(pay(0, TWENTY, Some("a")).await, "funded");
    assert_eq!(pay(0, TWENTY, Some("a")).await, "already_funded");
    assert_eq!(pay(0, TWENTY, None).await, "in_doubt");
    assert_eq!(pay(0, TWENTY, Some("")).await, "in_doubt");
    assert_eq!(pay(0, TWENTY, Some("b")).await, "other_payment");
    assert_eq!(pay(0, TWENTY + 1, Some("b")).await, "other_payment");
    assert_eq!(pay(0, 20, Some("a")).await, "other_amount");
    assert_eq!(pay(1, TWENTY, None).await, "funded");
    assert_eq!(pay(1, TWENTY, Some("b")).await, "in_doubt");
    assert_eq!(testbed.operator.ledger.totals().await?.deposited, u128::from(2 * TWENTY));
    Ok(())
}

#[tokio::test]
async fn after_a_restore_wallets_go_on_and_nothing_is_spent_twice() -> Result<()> {
    let mut testbed = start().await;
    let file = testbed.scratch("backup");
    let quietmeter = || Program::at(env!("CARGO_BIN_EXE_quietmeter")).command();
    let wallet = testbed.wallet("wallet", "1").await?;
    let mut lane = testbed.lanes(1).await?.remove(0);
    let mut backup = quietmeter();
    assert!(
        backup
            .args(["backup", "--cluster"])
            .arg(testbed.directory())
            .arg(&file)
            .status()?
            .success()
    );

    let (gateway, body) = (testbed.gateways().remove(0), chat("[sim mark=once]"));
    let top_up = Deposit { code: wallet.deposit_code().await?, amount: "2".parse()? };
    testbed.operator.deposit(top_up.code, top_up.amount).await?;
    let topped_up = async || Ok((wallet.balance().await?.balance == 3_000_000_000).then_some(()));
    eventually("the wallet sees the later root", topped_up).await?;
    let spend = testbed.spend(&mut lane, &body).await?;
    let ticket = testbed.settle(&gateway, &spend, &body).await?;
    let view = next_view(&mut testbed).await?;

    for name in NODES {
        testbed.process(name).kill();
        fs::remove_dir_all(&testbed.process(name).data_dir)?;
    }
    let mut restore = quietmeter();
    restore.args(["restore", "--bundle"]).arg(testbed.operator.cluster.bundle_path("ledger-1"));
    restore.arg("--data").arg(&testbed.process("ledger-1").data_dir).arg(&file);
    assert!(restore.status()?.success());
    let stores = ["store-0", "store-1", "store-2"];
    stores.iter().for_each(|name| testbed.process(name).kill());
    NODES.iter().chain(&stores).try_for_each(|name| testbed.process(name).start())?;
    assert!(next_view(&mut testbed).await? > view);

    assert_eq!(testbed.settle(&gateway, &spend, &body).await?, ticket);
    assert_eq!(testbed.runs("once").await?, 1);
    testbed.operator.deposit(wallet.deposit_code().await?, "4".parse()?).await?;
    let topped_up = async || Ok((wallet.balance().await?.balance == 7_000_000_000).then_some(()));
    eventually("the wallet follows the restored ledger", topped_up).await?;
    assert!(wallet.call(&Request::post(CHAT, chat("hello"))?).await?.status.is_success());
    Ok(())
}
