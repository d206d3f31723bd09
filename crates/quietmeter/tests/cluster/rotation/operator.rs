//! `rotate` and `status` when gateways are away or behind, and a restore that follows a switch.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use quietmeter::local::Shape;
use quietmeter::operator::Operator;
use quietmeter_deploy::{Bundle, NodeRole, Offline};
use quietmeter_lab::{CHAT, Testbed};
use quietmeter_protocol::Chain;
use quietmeter_protocol::api::BUILT_IN_PATH;

use super::note_spender::Keys;
use super::spender::Spender;
use super::{common, quietmeter};

/// What the command says when it fails with `path` out of the cluster's directory.
async fn failure_without(testbed: &Testbed, path: &str, words: &[&str]) -> Result<String> {
    let (home, away) = (testbed.directory().join(path), testbed.scratch("away"));
    fs::rename(&home, &away)?;
    let said = quietmeter(testbed, words).await.expect_err("it succeeded").to_string();
    fs::rename(away, home)?;
    Ok(said)
}

fn seeds(testbed: &Testbed, gateway: &str) -> Result<usize> {
    Ok(Bundle::open(&testbed.operator.cluster.bundle_path(gateway))?.generations()?.seeds.len())
}

#[tokio::test]
async fn a_planned_switch_waits_for_every_seed_and_an_emergency_passes_a_seed_that_is_out()
-> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let said = failure_without(&testbed, "secrets", &["rotate"]).await?;
    assert!(said.contains("seed comes from secrets/"), "{said}");
    let said = failure_without(&testbed, "nodes/gateway-1", &["rotate"]).await?;
    assert!(said.contains("has not reached gateway-1, so no switch is set"), "{said}");
    assert_eq!(testbed.operator.status().await.next_switch, None);

    for _ in 0..2 {
        let said = quietmeter(&testbed, &["rotate"]).await?;
        assert_eq!(said, "generation 1 will begin with the next epoch, 2\n");
    }
    let said = quietmeter(&testbed, &["status"]).await?;
    assert!(said.contains("generation  0 (the next begins with epoch 2)"), "{said}");

    // It has not got as far as the ledger, as if it had been interrupted.
    failure_without(&testbed, "secrets", &["rotate", "--now"]).await?;
    let said = quietmeter(&testbed, &["status"]).await?;
    assert!(said.contains("! a rotation is unfinished: no switch to generation 2"), "{said}");

    // A gateway that is stolen now has the seed of generation 1 too.
    assert_eq!(seeds(&testbed, "gateway-0")?, 2);
    let said = quietmeter(&testbed, &["rotate", "--now"]).await?;
    assert!(said.starts_with("generation 2 began with epoch 3, and every gateway"), "{said}");
    let status = testbed.operator.status().await;
    assert_eq!((status.generation, status.epoch, status.next_switch), (Some(2), Some(3), None));
    testbed.until_healthy().await
}

#[tokio::test]
async fn a_directory_that_has_lost_its_bundles_passes_a_seed_that_is_out() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    testbed.process("gateway-1").kill();
    let (stolen, running) =
        (testbed.scratch("stolen"), testbed.directory().join("nodes/gateway-0"));
    // The planned rotation stops at its first step, with the seed of generation 1 in one bundle.
    let kept = testbed.scratch("kept");
    fs::rename(&running, &kept)?;
    quietmeter(&testbed, &["rotate"]).await.expect_err("no running gateway has the seed");
    assert_eq!(seeds(&testbed, "gateway-1")?, 2);
    fs::rename(testbed.directory().join("nodes/gateway-1"), stolen)?;

    quietmeter(&testbed, &["revoke", "gateway-1"]).await?;
    let said = quietmeter(&testbed, &["rotate", "--now"]).await.expect_err("it has no bundle");
    assert!(said.to_string().contains("no bundle for gateway-0"), "{said}");
    assert_eq!(testbed.operator.status().await.generation, Some(0));

    fs::rename(kept, running)?;
    let said = quietmeter(&testbed, &["rotate", "--now"]).await?;
    assert!(said.starts_with("generation 2 began"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_rotation_that_has_stopped_half_way_is_named_until_it_is_finished() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    quietmeter(&testbed, &["rotate"]).await?;
    // All that `rotate --now` does before its second switch.
    let Operator { cluster, ledger, credentials, .. } = &testbed.operator;
    let known = ledger.offer_notices(&Chain::default()).await?.verify(&cluster.deployment)?;
    let offline = Offline::open(&cluster.directory)?;
    let notices = cluster.release(&offline, 2, &known, credentials.revoked())?;
    ledger.offer_notices(notices.chain()).await?;
    ledger.switch(1, true).await?;

    let said = quietmeter(&testbed, &["status"]).await.unwrap_or_else(|it| it.to_string());
    assert!(said.starts_with("needs attention") && said.contains("generation 2 is set"), "{said}");
    let said = quietmeter(&testbed, &["rotate", "--now"]).await?;
    assert!(said.starts_with("generation 3 began"), "{said}");
    testbed.until_healthy().await
}

#[tokio::test]
async fn a_gateway_that_has_not_confirmed_is_named_until_it_has() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    testbed.process("gateway-1").kill();
    let unconfirmed = "the switch to generation 1 is not confirmed by gateway-1";
    let said =
        quietmeter(&testbed, &["rotate", "--now"]).await.expect_err("it is not over").to_string();
    assert!(
        said.starts_with("generation 1 began with epoch 2\n") && said.contains(unconfirmed),
        "{said}"
    );
    assert!(quietmeter(&testbed, &["status"]).await?.contains(unconfirmed));
    testbed.process("gateway-1").start()?;
    testbed.until_healthy().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_from_before_a_switch_gets_it_back_from_the_store_nodes_alone() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (mut spender, backup) = (Spender::new(&testbed), testbed.scratch("backup"));
    quietmeter(&testbed, &["backup", backup.to_str().expect("it is ASCII")]).await?;
    quietmeter(&testbed, &["rotate", "--now"]).await?;

    let cluster = testbed.operator.cluster.clone();
    let data = |name: &str| cluster.directory.join("data").join(name);
    let kept = async || Ok(data("store-2").join("notices").exists().then_some(()));
    quietmeter_lab::eventually("a store node has the switch on its disk", kept).await?;
    let names = |role| cluster.topology.with_role(role).map(|node| &*node.name);
    let everyone =
        || [NodeRole::Gateway, NodeRole::Store, NodeRole::Ledger].into_iter().flat_map(names);
    everyone().for_each(|name| testbed.process(name).kill());
    names(NodeRole::Ledger).try_for_each(|name| fs::remove_dir_all(data(name)))?;
    for gateway in names(NodeRole::Gateway) {
        // Or the gateways' own copies would bring it back.
        let bundle = Bundle::open(&cluster.bundle_path(gateway))?;
        let mut chain: serde_json::Value =
            serde_json::from_slice(&fs::read(&bundle.generation_paths()[0])?)?;
        chain["switches"] = serde_json::json!([]);
        fs::write(&bundle.generation_paths()[0], chain.to_string())?;
    }
    let mut restore = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    restore.args(["restore", "--bundle"]).arg(cluster.bundle_path("ledger-0"));
    let output = restore.arg("--data").arg(data("ledger-0")).arg(&backup).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    everyone().try_for_each(|name| testbed.process(name).start())?;
    testbed.until_healthy().await?;

    let status = testbed.operator.status().await;
    assert_eq!((status.generation, status.epoch), (Some(1), Some(2)));
    let gateway = testbed.gateways().remove(0);
    let ticket = spender.deposit_everywhere(&testbed, 2, "1").await?;
    let keys = &Keys::fetch(&spender, &gateway, 1).await?;
    let note = spender.enter(keys, ticket, [2, 2, 2])?.served(BUILT_IN_PATH, &gateway).await?.next;
    spender.show(keys, &note, ticket, [2, 2, 2])?.served(CHAT, &gateway).await.map(drop)
}
