//! What gateways and caches keep of a lost ledger must not stop a wallet after the restore.

use std::process::Command;

use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_lab::Billing;
use quietmeter_ledger_client::Deposit;
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};

use super::stand_in::{Act, StandIn};
use super::*;

fn quietmeter() -> Command {
    Command::new(env!("CARGO_BIN_EXE_quietmeter"))
}

#[tokio::test]
async fn a_head_whose_tiles_a_gateway_never_got_is_restored_too() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateway, wallet) = (testbed.gateways().remove(0), testbed.wallet("w", "1").await?);
    let [file, records] = ["backup", "later.json"].map(|name| testbed.scratch(name));
    let mut backup = quietmeter();
    ensure!(
        backup
            .args(["backup", "--cluster"])
            .arg(testbed.directory())
            .arg(&file)
            .status()?
            .success()
    );
    until_gateways_are_current(&testbed).await?;
    let shown = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?.into_body();

    let last = Deposit { code: wallet.deposit_code().await?, amount: "2".parse()? };
    testbed.operator.deposit(last.code, last.amount).await?;
    until_gateways_are_current(&testbed).await?;
    std::fs::write(&records, Billing::body(&[last]))?;
    // As a gateway answers that has heard of the last root, and still waits for its tile.
    let behind = StandIn::to(&gateway).await?;
    behind.rule(move |request| match request.uri().path() {
        HEADS_PATH => Act::Reply(200, shown.clone()),
        path if path.ends_with("/0/0.2") => Act::Reply(503, Bytes::new()),
        _ => Act::Pass,
    });

    let ledger = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Ledger);
    ledger.for_each(|process| process.kill());
    let mut restore = tokio::process::Command::from(quietmeter());
    restore.args(["restore", "--gateway", &behind.url, "--bundle"]);
    restore.arg(testbed.operator.cluster.bundle_path("ledger-0"));
    restore.arg("--data").arg(testbed.scratch("restored")).arg("--deposits").arg(records);
    let output = restore.arg(file).output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    assert!(said.contains("restored up to root 2, with 2 deposits"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_wallet_gets_past_a_cache_that_holds_the_tiles_of_a_lost_tree() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let cache = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&cache.url]).await?;
    cache.rule(|request| {
        match (request.uri().path().starts_with(TILES_PATH), request.uri().query()) {
            (true, None) => Act::Alter(|reply| {
                let mut tile = reply.body().to_vec();
                tile[0] ^= 1;
                *reply.body_mut() = tile.into();
            }),
            _ => Act::Pass,
        }
    });
    pay(&wallet, "behind a cache").await?;

    let relay = &testbed.urls(NodeRole::Relay)[0];
    let tile = async || {
        Ok(Some(fetch::get(&format!("{relay}{TILES_PATH}0/0.1?root=00")).await?)
            .filter(|it| it.status() == 200))
    };
    eventually("a relay ignores the query too", tile).await.map(drop)
}
