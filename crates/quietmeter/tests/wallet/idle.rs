//! What a wallet that makes no calls exchanges with its relay.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::SignedHead;
use quietmeter_protocol::api::HEADS_PATH;

use super::line::Line;
use super::*;

#[tokio::test]
async fn a_wallet_that_has_followed_the_ledger_is_sent_only_the_news() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let relay = &testbed.urls(NodeRole::Relay)[0];
    let (line, wallet) = (Line::to(relay)?, testbed.wallet("w", "1").await?);
    Cli(testbed.scratch("w")).run(&["gateways", "--relay", &line.url]).await?;
    let add_a_root = async || {
        testbed.lanes(20).await?;
        let newest = testbed.head().await?.height;
        let heads = async || {
            let heads = fetch::get(&format!("{relay}{HEADS_PATH}")).await?.into_body();
            let last = &heads[heads.len() - SignedHead::BYTES..];
            Ok((u64::from_le_bytes(last[1..9].try_into()?) >= newest).then_some(()))
        };
        eventually("the relay has the root", heads).await
    };
    let fetched = async |wallet: &Wallet| {
        line.down.carried.store(0, Relaxed);
        wallet.deposit_code().await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
        anyhow::Ok(line.down.carried.load(Relaxed))
    };
    for _ in 0..5 {
        add_a_root().await?;
    }
    let whole = fetched(&wallet).await?;
    add_a_root().await?;
    let news = fetched(&wallet).await?;
    assert!(news < whole / 3, "{news} bytes after {whole}");

    fund(&testbed, &wallet, "2").await?;
    let has_both = async || Ok((wallet.balance().await?.balance == 3 * DOLLAR).then_some(()));
    eventually("the wallet has found its deposit in the news", has_both).await?;
    pay(&wallet, "under a root that was put together").await?;
    Ok(())
}
