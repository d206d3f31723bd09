//! Wallets that are out of date with nothing on their disk to show it.

use std::collections::BTreeSet;

use quietmeter::local::Shape;
use quietmeter_protocol::api::REFUNDS_PATH;

use super::stand_in::StandIn;
use super::*;

/// The tickets that the wallet has asked about since the last time.
fn looked_up(stand_in: &StandIn) -> BTreeSet<String> {
    let paths = stand_in.take().into_iter().map(|seen| seen.request.uri().path().to_owned());
    paths.filter(|path| path.starts_with(REFUNDS_PATH)).collect()
}

#[tokio::test]
async fn balance_notices_a_snapshot_or_a_copy_and_shows_no_calls_ticket() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    for name in ["snapshot", "copy"] {
        let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
        drop(wallet_via(&testbed, name, &[&stand_in.url]).await?);
        until_gateways_are_current(&testbed).await?;
        let (cli, other) = (Cli(testbed.scratch(name)), Cli(testbed.scratch(&name.repeat(2))));
        cli.call("first").await?;
        stand_in.take();
        let before = cli.balance().await?.0;
        let shown = Vec::from_iter(looked_up(&stand_in)).concat();
        copy(&cli.0, &other.0)?;
        if name == "copy" {
            other.call("by the copy").await?;
        } else {
            // A hard link keeps the very file, with its inode and birth time, as a snapshot does.
            let mut kept = Vec::new();
            for file in ["state", "state.spare"].into_iter().filter(|it| cli.0.join(it).exists()) {
                std::fs::hard_link(cli.0.join(file), testbed.scratch(file))?;
                kept.push((file, std::fs::read(cli.0.join(file))?));
            }
            cli.call("after the snapshot").await?;
            for (file, bytes) in kept {
                std::fs::write(testbed.scratch(file), bytes)?;
                std::fs::rename(testbed.scratch(file), cli.0.join(file))?;
            }
        }
        let call = stand_in.take().iter().find_map(|it| stand_in::call_in(&it.request)).unwrap();
        assert!(!shown.contains(&call.claim.nullifier.0.to_string()));
        let noticed: Value = serde_json::from_str(&cli.run(&["balance", "--json"]).await?)?;
        assert_eq!(noticed["current"], false, "{name}: {noticed}");
        let exact: Value =
            serde_json::from_str(&cli.run(&["balance", "--json", "--catch-up"]).await?)?;
        assert!(exact["current"] == true && exact["balance"].as_u64() < Some(before), "{exact}");
    }
    Ok(())
}

#[tokio::test]
async fn balance_shows_no_ticket_after_a_deposit() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    until_gateways_are_current(&testbed).await?;
    assert_eq!(wallet.balance().await?.balance, DOLLAR);
    let shown = Vec::from_iter(looked_up(&stand_in));
    pay(&wallet, "first").await?;
    let call = stand_in.take().iter().find_map(|seen| stand_in::call_in(&seen.request)).unwrap();
    assert!(shown.is_empty(), "{shown:?}, and then {call:?}");
    Ok(())
}

#[tokio::test]
async fn a_state_from_earlier_in_the_epoch_gives_way_to_its_spare() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    cli.call("morning").await?;
    let morning = std::fs::read(cli.0.join("state"))?;
    for (turn, command) in [(1, "balance"), (2, "repair")] {
        cli.call("later").await?;
        let history = cli.run(&["history"]).await?;
        std::fs::write(cli.0.join("state"), &morning)?;
        cli.run(&[command]).await?;
        assert_eq!(cli.run(&["history"]).await?, history, "{command}");
        assert_eq!(std::fs::read(cli.0.join(format!("state.kept-{turn}")))?, morning);
    }
    Ok(())
}

#[tokio::test]
async fn a_balance_beside_a_proxy_is_not_current() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    drop(testbed.wallet("w", "1").await?);
    let cli = Cli(testbed.scratch("w"));
    let says = async |current: bool| {
        let shown: Value = serde_json::from_str(&cli.run(&["balance", "--json"]).await?)?;
        Ok((shown["collected"] == true && shown["current"] == current).then_some(()))
    };
    let (proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    assert_eq!(post(&url, &chat("one"), &[]).await?.status(), 200);
    eventually("the proxy's purse is left unasked", async || says(false).await).await?;
    drop(proxy);
    eventually("its purse is asked about", async || says(true).await).await
}
