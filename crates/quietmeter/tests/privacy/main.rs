//! What servers keep and what wallets send, checked against `docs/threat-model.md`.
//!
//! Each test ends by planting leaks in its own evidence, and fails if it overlooks one.

mod choice;
#[path = "../common/mod.rs"]
mod common;
mod erasure;
mod fields;
mod guessers;
mod likeness;
mod marks;
mod pairing;
mod scan;
mod sealed;
mod sizes;
mod spy;
mod tap;
mod users;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, Credit, NodeRole};
use quietmeter_lab::{Testbed, eventually};
use quietmeter_ledger_client::LedgerClient;
use quietmeter_protocol::{Epoch, Money};
use quietmeter_seal::KeyRing;
use quietmeter_wallet::Wallet;

/// Credit ages and records are sealed within seconds, and nothing expires.
fn short_epochs() -> Shape {
    let (epoch, root_interval) = (Duration::from_secs(3), Duration::from_millis(100));
    Shape {
        credit: Credit { epoch, root_interval, lifetime: 5000, ..Credit::default() },
        ..Shape::default()
    }
}

async fn let_epochs_pass(testbed: &Testbed, epochs: Epoch) -> Result<()> {
    let wanted = testbed.head().await?.epoch + epochs;
    let reached = async || Ok((testbed.head().await?.epoch >= wanted).then_some(()));
    eventually("the epochs have passed", reached).await
}

/// Gateways and store nodes go on without the ledger, in one epoch and under one root. What then
/// differs between two calls is not due to the moment at which each was made.
fn stop_time(testbed: &mut Testbed) {
    let ledgers = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Ledger);
    ledgers.for_each(|process| process.kill());
}

/// The ledger gives the private sealing keys to whoever has a gateway's certificate.
fn as_a_gateway(testbed: &Testbed) -> Result<LedgerClient> {
    let cluster = &testbed.operator.cluster;
    let credentials = Bundle::open(&cluster.bundle_path("gateway-0"))?.credentials()?;
    Ok(LedgerClient::new(credentials, cluster.topology.ledger_peers()))
}

async fn sealing_keys(ledger: &LedgerClient) -> Result<KeyRing> {
    let given = async || Ok(ledger.sealing_keys(None).await.ok().flatten());
    Ok(*eventually("the ledger has sealing keys", given).await?)
}

async fn fund(testbed: &Testbed, wallet: &Wallet, amount: &str) -> Result<()> {
    let (amount, before): (Money, _) = (amount.parse()?, wallet.balance().await?.balance);
    testbed.operator.deposit(wallet.deposit_code().await?, amount).await?;
    let seen = async || Ok((wallet.balance().await?.balance > before).then_some(()));
    eventually("the wallet sees its deposit", seen).await
}

/// Every file under `directory`, less any that a running node deletes meanwhile.
fn read_files(directory: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(read_files(&path)?);
            continue;
        }
        match std::fs::read(&path) {
            Ok(bytes) => files.push((path, bytes)),
            Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => {}
            Err(cause) => return Err(cause.into()),
        }
    }
    files.sort();
    Ok(files)
}

/// Waits until each store node has `records` sealed records or more, and no live ones.
async fn until_sealed(testbed: &Testbed, records: usize) -> Result<()> {
    for store in testbed.operator.cluster.topology.with_role(NodeRole::Store) {
        eventually("every record is sealed", async || {
            let metrics = metrics(store).await?;
            let tier = |tier: &str| {
                let name = format!("quietmeter_store_records{{tier=\"{tier}\"}} ");
                metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<usize>().ok())
            };
            Ok((tier("live") == Some(0) && tier("sealed") >= Some(records)).then_some(()))
        })
        .await?;
    }
    Ok(())
}

async fn metrics(node: &quietmeter_deploy::Node) -> Result<String> {
    let reply = quietmeter::fetch::get(&format!("http://{}/metrics", node.admin)).await?;
    Ok(String::from_utf8(reply.into_body().into())?)
}
