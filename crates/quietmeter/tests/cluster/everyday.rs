//! What a monitoring host and an autoscaler do: look without the operator's key, and clone a gateway.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Result, ensure};
use quietmeter::local::Shape;
use quietmeter::operator::Operator;
use quietmeter_lab::eventually;
use quietmeter_ledger_client::{Error, PayoutSetting, Routine};
use quietmeter_shardmap::Command as Change;
use tokio::process::Command;

use crate::common;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quietmeter");

/// All that it printed, as an error if it failed.
async fn run(cluster: &Path, words: &[&str]) -> Result<String> {
    let output = Command::new(PROGRAM).args(words).arg("--cluster").arg(cluster).output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), said);
    Ok(said)
}

async fn copy(from: &Path, names: &[&str], to: &Path) -> Result<()> {
    let status =
        Command::new("cp").arg("-r").args(names).arg(to).current_dir(from).status().await?;
    ensure!(status.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_sees_status_and_audit_changes_nothing_and_can_be_revoked() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (own, host) = (testbed.directory(), tempfile::tempdir()?);
    let files = ["topology.toml", "deployment.json", "founded", "issued.toml", "observer"];
    copy(own, &files, host.path()).await?;
    eventually("it sees a healthy cluster", async || {
        Ok(run(host.path(), &["status", "--json"])
            .await?
            .contains("\"healthy\":true")
            .then_some(()))
    })
    .await?;
    assert!(run(host.path(), &["audit"]).await?.contains("observer's run"));
    assert!(run(host.path(), &["moves", "pause"]).await.is_err());

    let ledger = Operator::open_to_read(host.path())?.ledger;
    let is_refused = |error: Option<Error>| matches!(error, Some(Error::Refused(_)));
    assert!(is_refused(ledger.change_map(Change::Pause(true)).await.err()));
    assert!(is_refused(ledger.set_payouts(PayoutSetting::Off).await.err()));
    assert!(is_refused(ledger.record(Routine::Audit { passed: true }).await.err()));
    assert!(is_refused(ledger.switch(1, true).await.err()));

    run(own, &["revoke", "observer"]).await?;
    assert!(run(host.path(), &["status"]).await?.contains("revoked"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_runs_from_a_small_bundle_and_holds_a_rotation_up_until_it_has_the_seed()
-> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (own, clone) = (testbed.directory(), tempfile::tempdir()?);
    let (original, bundle) = (testbed.operator.cluster.bundle_path("gateway-0"), clone.path());
    fs::create_dir(bundle.join("public"))?;
    let hand_out = |is_wanted: fn(&str) -> bool| -> Result<()> {
        for file in fs::read_dir(&original)? {
            let name = file?.file_name().into_string().expect("it is text");
            let is_public = name.starts_with("proving") || name.starts_with("bridge-");
            let to = if is_public { bundle.join("public") } else { bundle.into() };
            if is_wanted(&name) {
                fs::copy(original.join(&name), to.join(&name))?;
            }
        }
        Ok(())
    };
    hand_out(|_| true)?;
    let secret: u64 =
        fs::read_dir(bundle)?.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(secret < 1 << 20, "{secret}");

    // On one machine it needs other ports.
    let node = testbed.operator.cluster.topology.node("gateway-0")?;
    let mut settings = fs::read_to_string(bundle.join("node.toml"))?;
    for address in [&node.address, &node.admin].map(ToString::to_string) {
        settings = settings.replace(&address, &quietmeter_testkit::free_address());
    }
    fs::write(bundle.join("node.toml"), settings)?;
    let mut command = Command::new(PROGRAM);
    let _clone = command
        .arg("run")
        .arg("--bundle")
        .arg(bundle)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    eventually("status shows both", async || {
        Ok(run(own, &["status"]).await?.contains("several processes: gateway-0 (2)").then_some(()))
    })
    .await?;

    let refusal = run(own, &["rotate"]).await.unwrap_err().to_string();
    assert!(refusal.contains("has not reached gateway-0"), "{refusal}");
    hand_out(|name| name != "node.toml")?;
    eventually("the rotation is set", async || Ok(run(own, &["rotate"]).await.ok())).await?;
    Ok(())
}
