//! Wallets that are out of date with nothing on their disk to show it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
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
async fn balance_notices_a_restored_snapshot_by_asking_about_one_ticket() -> Result<()> {
    let testbed = common::start(Shape::default().with(Scheme::Groth16)).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, cli) =
        (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    until_gateways_are_current(&testbed).await?;
    assert!(wallet.balance().await?.exhaustive, "one look-up covers a wallet with one lane");
    try_join_all((0..6).map(|_| pay(&wallet, "[sim delay=300ms]"))).await?;

    stand_in.take();
    let before = wallet.balance().await?;
    assert!(before.lanes > 2 && before.current && !before.exhaustive, "{before:?}");
    let said = cli.command(&["balance"]).output().await?.stderr;
    assert!(String::from_utf8(said)?.contains("--catch-up"));
    assert_eq!(looked_up(&stand_in).len(), 1, "both commands ask about the same ticket");

    // A hard link keeps the very file, with its inode and birth time, as a snapshot does.
    let (state, snapshot) = (cli.0.join("state"), testbed.scratch("snapshot"));
    std::fs::hard_link(&state, &snapshot)?;
    let charge = pay(&wallet, "after the snapshot").await?.charge.nanos();
    std::fs::rename(&snapshot, &state)?;
    assert_eq!(cli.balance().await?, (before.balance - charge, 0));

    stand_in.take();
    let json = cli.run(&["balance", "--json", "--catch-up"]).await?;
    assert_eq!(serde_json::from_str::<Value>(&json)?["exhaustive"], true);
    assert_eq!(looked_up(&stand_in).len(), before.lanes);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn with_notes_balance_notices_a_snapshot_or_a_copy_and_shows_no_calls_ticket() -> Result<()> {
    let testbed = common::start(Shape::default().with(Scheme::Notes)).await;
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

async fn the_ticket_that_balance_shows_after_a_deposit_pays_for_no_call(
    scheme: Scheme,
) -> Result<()> {
    let testbed = common::start(Shape::default().with(scheme)).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    until_gateways_are_current(&testbed).await?;
    assert_eq!(wallet.balance().await?.balance, DOLLAR);
    let shown = Vec::from_iter(looked_up(&stand_in));
    pay(&wallet, "first").await?;
    let call = stand_in.take().iter().find_map(|seen| stand_in::call_in(&seen.request)).unwrap();
    assert_eq!(shown.len(), usize::from(scheme == Scheme::Groth16));
    assert!(!shown.concat().contains(&call.claim.nullifier.0.to_string()));
    Ok(())
}
common::under_each_scheme!(the_ticket_that_balance_shows_after_a_deposit_pays_for_no_call);

#[tokio::test]
async fn balance_notices_that_a_copy_has_been_used_or_is_in_use() -> Result<()> {
    let testbed = common::start(Shape::default().with(Scheme::Groth16)).await;
    let original = testbed.wallet("w", "1").await?;
    try_join_all((0..4).map(|_| pay(&original, "[sim delay=300ms]"))).await?;
    let before = original.balance().await?.balance;
    copy(&testbed.scratch("w"), &testbed.scratch("copy"))?;
    let other = Wallet::open(&testbed.scratch("copy"))?;
    let charge = pay(&other, "by the copy").await?.charge.nanos();
    assert_eq!(original.balance().await?.balance, before - charge);

    // At a fixed price, so that hanging up ends the call.
    let stuck = Request::post("/echo", "[sim mark=copy delay=9m]")?;
    let call = tokio::spawn(async move { other.call(&stuck).await.map(drop) });
    until_runs(&testbed, "copy", 1).await?;
    let during = tokio::time::timeout(Duration::from_secs(120), original.balance()).await??;
    assert!(!during.current && !during.exhaustive);
    call.abort();
    assert_books_balance(&testbed, &original).await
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
    let testbed = common::start(Shape::default().with(Scheme::Notes)).await;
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
