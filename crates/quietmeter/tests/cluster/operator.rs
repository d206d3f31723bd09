//! The operator's view of a cluster: status, audit, and files that change under running nodes.

use crate::common;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter::operator::NodeState;
use quietmeter_deploy::{Cluster, NodeRole, Tls, files};
use quietmeter_lab::{Billing, chat, eventually};
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::PRICES_PATH;

#[tokio::test]
async fn the_audit_matches_the_tickets() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (mut lanes, gateways, mut charged) = (testbed.lanes(3).await?, testbed.gateways(), 0);
    for turn in 0..12 {
        let (lane, body) = (&mut lanes[turn % 3], chat(&"word ".repeat(turn)));
        let spend = testbed.spend(lane, &body).await?;
        let ticket = testbed.settle(&gateways[turn % 2], &spend, &body).await?;
        charged += u128::from(lane.redeem(&testbed.mint, &ticket)?.charge.nanos());
    }
    let audit = testbed.operator.audit().await?;
    assert!(charged > 0);
    assert_eq!((audit.charged, audit.spends, audit.open_claims), (charged, 12, 0));
    assert_eq!((audit.deposited, audit.deposits), (3_000_000_000_000, 3));
    Ok(())
}

#[tokio::test]
async fn status_names_a_dead_node_of_each_role_until_it_is_back() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    for name in ["gateway-1", "store-2", "ledger-0"] {
        testbed.process(name).kill();
        let status = testbed.operator.status().await;
        let down = status.nodes.iter().filter(|node| node.state == NodeState::Down);
        assert_eq!(down.map(|node| &*node.name).collect::<Vec<_>>(), [name]);
        assert!(!status.healthy && status.to_string().contains(&format!("down: {name}")));
        testbed.process(name).start()?;
        testbed.until_healthy().await?;
    }
    Ok(())
}

/// A metric that is renamed would otherwise silence its alert for good.
#[tokio::test]
async fn nodes_export_every_metric_that_the_alerts_and_the_dashboard_read() -> Result<()> {
    let read = |path: &str| {
        files::read_text(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path))
    };
    let (alerts, runbook) = (read("ops/alerts.yml")?, read("docs/recover.md")?);
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(runbook.contains(&format!("## {alert}\n")), "{alert} has no runbook");
    }
    let text = alerts + &read("ops/dashboard.json")? + &runbook;
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let mut missing: BTreeSet<_> = words.filter(|word| word.starts_with("quietmeter_")).collect();
    assert!(missing.len() > 20);

    // Two certificates show only where there is TLS, and once billing has called.
    let (scratch, public) =
        (tempfile::tempdir()?, rcgen::generate_simple_self_signed(["127.0.0.1".into()])?);
    let tls = Tls { chain: scratch.path().join("chain"), key: scratch.path().join("key") };
    files::write(&tls.chain, public.cert.pem())?;
    files::write(&tls.key, public.signing_key.serialize_pem())?;
    let mut testbed = common::start(Shape { tls: Some(tls), ..Shape::default() }).await;
    testbed.grow(NodeRole::Billing)?;
    Billing::at(&testbed.operator.cluster, "ledger-0")?
        .post("/v1/deposits", Billing::body(&[]))
        .await?;
    let outcome = eventually("every metric is seen", async || {
        for node in &testbed.operator.cluster.topology.nodes {
            let page = fetch::get(&format!("http://{}/metrics", node.admin)).await?;
            for line in std::str::from_utf8(page.body())?.lines() {
                missing.remove(line.split(['{', ' ']).next().unwrap_or(line));
            }
        }
        Ok(missing.is_empty().then_some(()))
    });
    outcome.await.map_err(|error| error.context(format!("{missing:?}")))
}

#[tokio::test]
async fn prices_and_certificates_change_without_a_restart() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateway, pid) = (testbed.gateways().remove(0), testbed.process("gateway-0").pid());
    let base_fee = async || -> Result<u64> {
        let table = fetch::get(&format!("{gateway}{PRICES_PATH}")).await?;
        Ok(PriceTable::from_json(table.body())?.base_fee().nanos())
    };
    assert_eq!(base_fee().await?, 1000);
    let prices = testbed.directory().join("prices.toml");
    files::write(&prices, files::read_text(&prices)?.replace("$0.000001", "$0.000007"))?;
    Cluster::renew(testbed.directory())?;
    eventually("the fee changes", async || Ok((base_fee().await? == 7000).then_some(()))).await?;

    // A table that cannot be read leaves the last good one in force, and shows in the metrics.
    files::write(&testbed.operator.cluster.bundle_path("gateway-0").join("prices.toml"), "?")?;
    let metrics = format!("http://{}/metrics", testbed.process("gateway-0").node.admin);
    eventually("the failure shows", async || {
        let text = String::from_utf8(fetch::get(&metrics).await?.body().to_vec())?;
        Ok(text.contains(r#"quietmeter_reload_failed{file="prices"} 1"#).then_some(()))
    })
    .await?;
    assert_eq!((base_fee().await?, testbed.process("gateway-0").pid()), (7000, pid));

    // The restarted node has a renewed certificate, and its peers must take it.
    testbed.process("store-0").kill();
    testbed.process("store-0").start()?;
    testbed.until_healthy().await
}
