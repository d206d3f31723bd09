//! Revoked certificates on a cluster of real processes (K2).

use crate::common;

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter::operator::Operator;
use quietmeter_deploy::{Bundle, Cluster, NodeRole};
use quietmeter_lab::{Billing, CHAT, Lane, Testbed, chat, eventually};
use quietmeter_ledger_client::{Deposit, LedgerClient, message};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Commitment, DepositCode, Element};
use quietmeter_store_link::wire::{self, Frame};
use quietmeter_transport::{Credentials, Endpoint, Link, Role, connect};

const LEDGER: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];
const STORES: [&str; 3] = ["store-0", "store-1", "store-2"];
const PROMISED: Duration = Duration::from_secs(3);

/// Runs a command on the cluster. Returns all that it printed, as an error if it failed.
fn quietmeter(testbed: &Testbed, words: &[&str]) -> Result<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    let output = command.args(words).arg("--cluster").arg(testbed.directory()).output()?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), said);
    Ok(said)
}

/// What a thief would hold: the certificate alone, without the list that would stop its use.
fn copy_of(testbed: &Testbed, holder: &str) -> Result<impl Fn() -> Credentials + use<>> {
    let read = |file| fs::read_to_string(testbed.directory().join(holder).join(file));
    let (authority, identity) = (read("authority.pem")?, read("identity.pem")?);
    Ok(move || Credentials::from_pem(&authority, &identity, &identity).expect("it is valid"))
}

async fn dial(testbed: &Testbed, credentials: &Credentials, name: &str) -> Result<Link> {
    let node = testbed.operator.cluster.topology.node(name)?;
    let (role, protocol) = match node.role {
        NodeRole::Ledger => (Role::Ledger, message::PROTOCOL),
        _ => (Role::Store, wire::PROTOCOL),
    };
    Ok(connect(credentials, &Endpoint { role, ..node.peer().into() }, protocol).await?)
}

/// Dials until the node answers at all, and fails unless its first answer is a refusal.
async fn is_refused(testbed: &Testbed, credentials: Credentials, name: &str) -> Result<()> {
    eventually(&format!("{name} answers"), async || match dial(testbed, &credentials, name).await {
        Ok(_) => anyhow::bail!("{name} took a revoked certificate"),
        Err(error) => Ok(error.to_string().contains("has been revoked").then_some(())),
    })
    .await
}

fn deposit(testbed: &Testbed) -> Result<Deposit> {
    let commitment = Commitment(Element::truncating(rand::random()));
    let code = DepositCode::new(&testbed.operator.cluster.deployment.id(), commitment, 1);
    Ok(Deposit { code, amount: "1000".parse()? })
}

async fn pay(testbed: &Testbed, gateway: &str, lane: &mut Lane) -> Result<()> {
    let spend = testbed.spend(lane, &chat("hello")).await?;
    lane.redeem(&testbed.mint, &testbed.settle(gateway, &spend, &chat("hello")).await?).map(drop)
}

#[tokio::test]
async fn a_copy_of_the_directory_knows_of_a_new_certificate_whose_node_is_down() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let copy = tempfile::tempdir()?;
    for entry in fs::read_dir(testbed.directory())? {
        let (from, name) = entry.map(|it| (it.path(), it.file_name()))?;
        if name == "operator" {
            quietmeter_testkit::copy_dir(&from, &copy.path().join(name))?;
        } else if from.is_file() {
            fs::copy(from, copy.path().join(name))?;
        }
    }
    let copy = Operator::open(copy.path())?;
    let calls_it_revoked = async || {
        let concerns = copy.status().await.attention;
        concerns.iter().any(|it| it.problem.contains("gateway-1 (gateway) is revoked"))
    };
    quietmeter(&testbed, &["revoke", "gateway-1"])?;
    assert!(calls_it_revoked().await);
    quietmeter(&testbed, &["provision"])?;
    let has_called = async || Ok(copy.ledger.reissued().await.remove("gateway-1"));
    eventually("it calls with its new certificate", has_called).await?;

    testbed.process("gateway-1").kill();
    LEDGER.iter().for_each(|name| testbed.process(name).kill());
    LEDGER.iter().try_for_each(|name| testbed.process(name).start())?;
    eventually("the ledger is back", async || Ok(copy.ledger.totals().await.ok())).await?;
    eventually("it is only down", async || Ok((!calls_it_revoked().await).then_some(()))).await?;
    quietmeter(&testbed, &["revoke", "gateway-1"])?;
    eventually("it is revoked again", async || Ok(calls_it_revoked().await.then_some(()))).await
}

#[tokio::test]
async fn a_revoked_gateway_is_cut_off_everywhere_and_returns_with_a_new_bundle() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateways, mut lane) = (testbed.gateways(), testbed.lanes(1).await?.remove(0));
    pay(&testbed, &gateways[0], &mut lane).await?;
    let (leaked, pid) = (copy_of(&testbed, "nodes/gateway-0")?, testbed.process("gateway-0").pid());
    let mut links = Vec::new();
    for name in LEDGER.iter().chain(&STORES) {
        links.push(dial(&testbed, &leaked(), name).await?);
    }

    let said = quietmeter(&testbed, &["revoke", "gateway-0"])?;
    assert!(said.contains("6 of 6"), "{said}");
    for link in &mut links {
        assert!(
            tokio::time::timeout(PROMISED, link.receiver.receive::<Frame<()>>()).await?.is_err()
        );
    }
    for name in LEDGER.iter().chain(&STORES) {
        is_refused(&testbed, leaked(), name).await?;
    }
    let body = chat("[sim mark=revoked]");
    let spend = testbed.spend(&mut lane, &body).await?;
    let reply = fetch::pay(&format!("{}{CHAT}", gateways[0]), &spend, &body).await?;
    assert_eq!(fetch::refusal(&reply), Some(Code::ShardUnavailable));
    assert_eq!(testbed.runs("revoked").await?, 0);
    lane.redeem(&testbed.mint, &testbed.settle(&gateways[1], &spend, &body).await?)?;
    let status = quietmeter(&testbed, &["status"])?;
    assert!(status.contains("certificate of gateway-0 (gateway) is revoked"), "{status}");

    quietmeter(&testbed, &["provision"])?;
    pay(&testbed, &gateways[0], &mut lane).await?;
    assert_eq!(testbed.process("gateway-0").pid(), pid);
    testbed.until_healthy().await?;
    is_refused(&testbed, leaked(), "store-0").await
}

#[tokio::test]
async fn nodes_that_were_away_refuse_before_they_serve() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateway, billing) = (copy_of(&testbed, "nodes/gateway-0")?, copy_of(&testbed, "billing")?);
    let old_billing = Billing::at(&testbed.operator.cluster, "ledger-1")?;
    let body = Billing::body(&[deposit(&testbed)?]);
    ["store-1", "ledger-1"].iter().for_each(|name| testbed.process(name).kill());
    let said = quietmeter(&testbed, &["revoke", "gateway-0"])?;
    assert!(said.contains("4 of 6") && said.contains("ledger-1, store-1"), "{said}");
    quietmeter(&testbed, &["revoke", "billing"])?;

    fs::remove_dir_all(&testbed.process("ledger-1").data_dir)?;
    ["store-1", "ledger-1"].iter().try_for_each(|name| testbed.process(name).start())?;
    let turned_away = eventually("billing is told why", async || {
        let Ok((status, reply)) = old_billing.post("/v1/deposits", body.clone()).await else {
            return Ok(None);
        };
        ensure!(status == 403 || status == 503, "{status} {reply}");
        Ok((reply["error"]["code"] == "revoked").then_some(()))
    });
    tokio::try_join!(turned_away, is_refused(&testbed, gateway(), "store-1"))?;
    is_refused(&testbed, billing(), "ledger-1").await?;
    assert_eq!(testbed.operator.ledger.totals().await?.deposits, 0);

    // Alone, a ledger node has only its disk to go by.
    LEDGER
        .iter()
        .chain(&STORES)
        .chain(&["gateway-0", "gateway-1"])
        .for_each(|it| testbed.process(it).kill());
    testbed.process("ledger-0").start()?;
    let admin = format!("http://{}/healthz", testbed.process("ledger-0").node.admin);
    eventually("it runs", async || Ok(fetch::get(&admin).await.ok())).await?;
    is_refused(&testbed, gateway(), "ledger-0").await
}

#[tokio::test]
async fn a_frozen_ledger_node_takes_no_deposit_that_waited_for_it() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let peer = testbed.operator.cluster.topology.node("ledger-2")?.peer();
    let thief = LedgerClient::new(copy_of(&testbed, "billing")?(), vec![peer]);
    let thief = thief.with_patience(PROMISED);
    thief.totals().await?;
    testbed.process("ledger-2").signal(Signal::STOP);
    quietmeter(&testbed, &["revoke", "billing"])?;
    let deposit = deposit(&testbed)?;
    let thaw = async {
        tokio::task::yield_now().await;
        testbed.process("ledger-2").signal(Signal::CONT);
    };
    assert!(tokio::join!(thief.deposit(deposit), thaw).0.is_err());
    assert_eq!(testbed.operator.ledger.totals().await?.deposits, 0);
    Ok(())
}

#[tokio::test]
async fn a_restored_ledger_learns_from_the_store_what_was_revoked_after_its_backup() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (backup, cluster) = (testbed.scratch("backup"), testbed.operator.cluster.clone());
    quietmeter(&testbed, &["backup", backup.to_str().context("a plain path")?])?;
    let (old_billing, stolen) = (Billing::at(&cluster, "ledger-0")?, copy_of(&testbed, "billing")?);
    let body = Billing::body(&[deposit(&testbed)?]);
    quietmeter(&testbed, &["revoke", "billing"])?;

    for name in LEDGER {
        testbed.process(name).kill();
        fs::remove_dir_all(&testbed.process(name).data_dir)?;
    }
    let mut restore = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    restore.args(["restore", "--bundle"]).arg(cluster.bundle_path("ledger-0"));
    restore.arg("--data").arg(&testbed.process("ledger-0").data_dir).arg(&backup);
    ensure!(
        restore
            .arg("--topology")
            .arg(Cluster::topology_path(&cluster.directory))
            .status()?
            .success()
    );
    // Nothing that runs knows of the revocation now.
    STORES.iter().chain(&["gateway-0", "gateway-1"]).for_each(|name| testbed.process(name).kill());
    LEDGER.iter().try_for_each(|name| testbed.process(name).start())?;
    eventually("the ledger says what it waits for", async || {
        let answer = old_billing.post("/v1/deposits", body.clone()).await.ok();
        ensure!(answer.as_ref().is_none_or(|(status, _)| *status == 503), "{answer:?}");
        Ok(answer.filter(|(_, reply)| reply.to_string().contains("what is revoked")))
    })
    .await?;

    let at_node_port = LedgerClient::new(stolen(), cluster.topology.ledger_peers());
    let at_node_port = at_node_port.with_patience(Duration::from_secs(1));
    eventually("the nodes' port says so too", async || {
        let refusal =
            at_node_port.deposit(deposit(&testbed)?).await.err().context("it is funded")?;
        Ok(refusal.to_string().contains("what is revoked").then_some(()))
    })
    .await?;

    STORES.iter().try_for_each(|name| testbed.process(name).start())?;
    eventually("billing is refused", async || {
        let answer = old_billing.post("/v1/deposits", body.clone()).await.ok();
        ensure!(answer.as_ref().is_none_or(|(status, _)| *status != 200), "{answer:?}");
        Ok(answer.filter(|(status, _)| *status == 403))
    })
    .await?;
    quietmeter(&testbed, &["provision"])?;
    assert_eq!(Billing::at(&cluster, "ledger-0")?.post("/v1/deposits", body).await?.0, 200);
    Ok(())
}

#[tokio::test]
async fn a_revoked_store_or_ledger_node_costs_no_call_and_a_gateway_learns_it_at_its_start()
-> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateways, mut lane) = (testbed.gateways(), testbed.lanes(1).await?.remove(0));
    let leaked = copy_of(&testbed, "nodes/store-0")?;
    testbed.process("gateway-1").kill();
    for name in ["store-0", "ledger-0"] {
        quietmeter(&testbed, &["revoke", name])?;
    }
    is_refused(&testbed, leaked(), "store-1").await?;
    testbed.process("gateway-1").start()?;
    for name in ["gateway-0", "gateway-1"] {
        let knows = async || {
            Ok(testbed.metric(name, "quietmeter_revoked_names").await.ok().filter(|it| *it == 2.0))
        };
        eventually("the gateway knows both", knows).await?;
    }
    testbed.operator = Operator::open(testbed.directory())?;
    testbed.operator.ledger.deposit(deposit(&testbed)?).await?;
    pay(&testbed, &gateways[0], &mut lane).await?;

    quietmeter(&testbed, &["provision"])?;
    testbed.until_healthy().await?;
    pay(&testbed, &gateways[1], &mut lane).await?;
    let bundle = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-1"))?;
    assert!(bundle.credentials()?.revoked().refuses(&leaked().certificate()));
    Ok(())
}

#[tokio::test]
async fn a_certificate_that_outlasts_its_holder_is_named_until_it_is_revoked() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    testbed.process("gateway-1").kill();
    let mut topology = testbed.operator.cluster.topology.clone();
    topology.nodes.retain(|node| &*node.name != "gateway-1");
    topology.write(&Cluster::topology_path(testbed.directory()))?;
    // As in a directory of 0.2.0.
    for record in ["issued.toml", "secrets/issued.toml"] {
        fs::remove_file(testbed.directory().join(record))?;
    }
    let named = |command| {
        let said = quietmeter(&testbed, &[command])?;
        anyhow::Ok(said.contains("gateway-1 (gateway) has left the topology"))
    };
    assert!(named("status")? && named("provision")? && named("provision")? && named("status")?);

    for (slip, cause) in [
        ("gatewy-1", "check the spelling"),
        ("operator", "cannot be revoked"),
        ("relay-0", "has no certificate"),
    ] {
        let said = quietmeter(&testbed, &["revoke", slip]).unwrap_err().to_string();
        assert!(said.contains(cause), "{said}");
    }
    quietmeter(&testbed, &["revoke", "gateway-1"])?;
    assert!(!named("status")? && !named("provision")?);

    ["ledger-0", "ledger-1"].iter().for_each(|name| testbed.process(name).kill());
    let said =
        quietmeter(&testbed, &["revoke", "elsewhere", "--unlisted"]).unwrap_err().to_string();
    assert!(said.contains("4 of 6") && said.contains("no majority"), "{said}");
    Ok(())
}

/// Nodes that do not answer may be cut off beside the thief, and two of three would take his claims.
#[tokio::test]
async fn a_revocation_is_not_done_while_a_majority_of_a_shard_may_not_know_it() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let away = ["store-0", "store-1"];
    away.iter().for_each(|name| testbed.process(name).kill());
    // These two are also most of the ledger's keepers, without which no switch is revealed.
    for (command, cause) in [
        (["revoke", "gateway-0"], "store-0, store-1 may still accept"),
        (["rotate", "--now"], "waits for store-0, store-1"),
    ] {
        let said = quietmeter(&testbed, &command).expect_err("it succeeded").to_string();
        assert!(said.contains(cause), "{said}");
        assert!(!said.contains("confirmed it or is revoked"), "{said}");
    }
    assert!(quietmeter(&testbed, &["status"])?.contains("store-0, store-1 may still accept"));
    // Billing's certificate gives no right at a store node.
    quietmeter(&testbed, &["revoke", "billing"])?;

    testbed.process("store-1").start()?;
    eventually("it succeeds", async || Ok(quietmeter(&testbed, &["revoke", "gateway-0"]).ok()))
        .await?;
    assert!(!quietmeter(&testbed, &["status"])?.contains("may still accept"));
    // A stolen store node is itself one vote.
    let said = quietmeter(&testbed, &["revoke", "store-2"]).expect_err("it succeeded").to_string();
    assert!(said.contains("store-0 may still accept"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_revocation_with_a_date_far_ahead_spoils_no_later_certificate_or_revocation() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    let (directory, operator) = (testbed.directory(), &testbed.operator.credentials);
    operator.revoked().keep_in(&directory.join("operator"));
    operator.revoke("billing", operator.certificate().issued + 30 * 86_400)?;
    operator.revoked().save()?;
    let files = ["issued.toml", "secrets/issued.toml", "billing/identity.pem"];
    let unaware = files.map(|file| fs::read(directory.join(file)));
    quietmeter(&testbed, &["provision"])?;
    let billing = copy_of(&testbed, "billing")?;
    for ledger in LEDGER {
        dial(&testbed, operator, ledger).await?;
    }
    let (cluster, body) = (&testbed.operator.cluster, Billing::body(&[deposit(&testbed)?]));
    assert_eq!(Billing::at(cluster, "ledger-0")?.post("/v1/deposits", body).await?.0, 200);

    // As from a copy of the directory that has no record of that certificate.
    for (file, bytes) in files.into_iter().zip(unaware) {
        fs::write(directory.join(file), bytes?)?;
    }
    quietmeter(&testbed, &["revoke", "billing"])?;
    is_refused(&testbed, billing(), "ledger-0").await
}
