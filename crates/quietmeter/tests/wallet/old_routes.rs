//! A `wallet` file that is put back from before its owner chose another relay or proxy.

use std::fs;

use quietmeter::local::Shape;
use quietmeter_deploy::{Cluster, NodeRole};
use quietmeter_protocol::Provider;

use super::*;

/// The tests' SOCKS5 proxy takes only names.
const BY_NAME: &str = "http://gateway.invalid";

async fn way(cli: &Cli) -> Result<(Value, Value)> {
    let status: Value = cli.run(&["status", "--json"]).await?.parse()?;
    Ok((status["relays"].clone(), status["socks5"].clone()))
}

#[tokio::test]
async fn the_owners_later_choice_outlasts_an_old_file() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, relay) = (&testbed.gateways()[0], &testbed.urls(NodeRole::Relay)[0]);
    let (port, same_relay) = (port_of(gateway), relay.replace("127.0.0.1", "localhost"));
    let (one, other) = (socks::start(move |_| port).await?.0, socks::start(move |_| port).await?.0);
    testbed.wallet("w", "1").await?;
    let (cli, file) = (Cli(testbed.scratch("w")), testbed.scratch("w").join("wallet"));
    let mut backups = vec![fs::read(&file)?];
    let choices: [&[&str]; 5] = [
        &["--relay", &same_relay],
        &["--relay", relay],
        &[BY_NAME, "--afresh", "--socks5", &one],
        &["--socks5", &other],
        &[gateway, "--afresh"],
    ];
    for choice in choices {
        cli.run(&[&["gateways"], choice].concat()).await?;
        let (chosen, newest) = (way(&cli).await?, fs::read(&file)?);
        for backup in &backups {
            fs::write(&file, backup)?;
            assert_eq!(way(&cli).await?, chosen, "{choice:?}");
        }
        fs::write(&file, backups.last().unwrap())?;
        let said = String::from_utf8(cli.command(&["balance"]).output().await?.stderr)?;
        assert!(said.contains("is from before the present relays"), "{said}");
        backups.push(newest);
    }
    Ok(())
}

#[tokio::test]
async fn nothing_that_saves_an_old_file_saves_its_route() -> Result<()> {
    let provider = Provider { name: Some("Acme".into()), checkout: None };
    let testbed = common::start(Shape { provider, ..Shape::default() }).await;
    let running = testbed.wallet("w", "1").await?;
    let (cli, file) = (Cli(testbed.scratch("w")), testbed.scratch("w").join("wallet"));
    let (old, gateway) = (fs::read(&file)?, &testbed.gateways()[0]);
    let port = port_of(gateway);
    let proxy = socks::start(move |_| port).await?.0;
    cli.run(&["gateways", BY_NAME, "--socks5", &proxy]).await?;

    fs::write(&file, &old)?;
    let path = Cluster::topology_path(testbed.directory());
    fs::write(&path, fs::read_to_string(&path)?.replace("Acme", "Apex"))?;
    Cluster::provision(testbed.directory(), None)?;
    eventually("the wallet stores the new name", async || {
        Ok(running.current_provider().await?.name.filter(|name| name == "Apex"))
    })
    .await?;
    assert_eq!(way(&cli).await?.1, proxy);

    fs::write(&file, &old)?;
    cli.run(&["gateways", BY_NAME]).await?;
    assert_eq!(way(&cli).await?.1, proxy);
    Ok(())
}
