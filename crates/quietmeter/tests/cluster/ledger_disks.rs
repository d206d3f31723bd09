//! Ledger nodes as real processes, whose disks fill or are lost.

use crate::common;

use std::fs;
use std::time::Duration;

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_lab::chaos::set_disk_full;
use quietmeter_lab::{Billing, Testbed, eventually};
use quietmeter_ledger_client::{Deposit, Phase};
use quietmeter_protocol::{Commitment, DepositCode, Element};
use serde_json::{Value, json};

const NODES: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];

async fn start() -> Testbed {
    let credit = Credit { root_interval: Duration::from_millis(100), ..Credit::default() };
    common::start(Shape { credit, ..Shape::default() }).await
}

fn code(testbed: &Testbed, number: u64) -> DepositCode {
    DepositCode::new(&testbed.mint.deployment, Commitment(Element::from(number)), 1)
}

#[tokio::test]
async fn ledger_nodes_wait_out_full_disks_and_lose_nothing() -> Result<()> {
    let mut testbed = start().await;
    let (ledger, amount) = (testbed.operator.ledger.clone(), "1".parse()?);
    let [first, second] = [0, 1].map(|number| Deposit { code: code(&testbed, number), amount });
    ledger.deposit(first).await?;
    let pids = NODES.map(|name| testbed.process(name).pid());

    NODES.iter().try_for_each(|name| set_disk_full(testbed.process(name), true))?;
    let impatient = ledger.clone().with_patience(Duration::from_secs(1));
    let advice = eventually("a node says that its disk is full", async || {
        assert!(impatient.deposit(second).await.is_err());
        let mut phases = ledger.phases().await.into_iter();
        Ok(phases.find_map(|(_, phase)| phase.ok().filter(|it| matches!(it, Phase::Halted(_)))))
    });
    let advice = advice.await?.to_string();
    assert!(advice.contains("make room") && !advice.contains("empty"), "{advice}");

    NODES.iter().try_for_each(|name| set_disk_full(testbed.process(name), false))?;
    testbed.until_healthy().await?;
    assert_eq!(NODES.map(|name| testbed.process(name).pid()), pids, "a node stopped");
    assert!(ledger.deposit(first).await?.repeated);
    assert_eq!(ledger.deposit(second).await?.index, 1);
    Ok(())
}

#[tokio::test]
async fn payment_ids_outlive_every_disk_and_are_stored_on_none() -> Result<()> {
    let mut testbed = start().await;
    let billing = Billing::at(&testbed.operator.cluster, NODES[0])?;
    let codes: Vec<_> = (0..1500).map(|number| code(&testbed, number).to_string()).collect();
    let pay = async |payment: &str| -> Result<Vec<Value>> {
        let item = |code| json!({ "code": code, "nano_dollars": 5000, "payment": payment });
        let body = json!({ "deposits": codes.iter().map(item).collect::<Vec<_>>() }).to_string();
        let answered = async || {
            let results = billing.post("/v1/deposits", body.clone()).await?.1["results"].take();
            Ok(serde_json::from_value(results).ok())
        };
        eventually("billing's answer", answered).await
    };
    pay("first-payment").await?;
    for name in NODES {
        testbed.process(name).kill();
        let data = testbed.process(name).data_dir.clone();
        let file = fs::read(data.join("ledger.redb"))?;
        assert!(!file.windows(13).any(|bytes| bytes == b"first-payment"));
        fs::remove_dir_all(data)?;
        testbed.process(name).start()?;
        testbed.until_healthy().await?;
    }
    assert!(pay("first-payment").await?.iter().all(|it| it["status"] == "already_funded"));
    assert!(pay("second-payment").await?.iter().all(|it| it["reason"] == "other_payment"));
    Ok(())
}
