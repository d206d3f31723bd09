//! Behind one URL, each request may reach a gateway that lags the one before.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use tokio_util::task::AbortOnDropHandle;

use super::stand_in::{Act, StandIn};
use super::*;

async fn one_region() -> Testbed {
    common::start(Shape { gateways: 3, regions: 1, ..Shape::default() }).await
}

/// A new wallet behind a balancer, and heads from before the tree that it starts at.
async fn wallet_newer_than_some_heads(testbed: &Testbed) -> Result<(Wallet, StandIn, Bytes)> {
    let gateway = &testbed.gateways()[0];
    let heads = async || fetch::get(&format!("{gateway}{HEADS_PATH}")).await.map(|r| r.into_body());
    let old = heads().await?;
    wallet_via(testbed, "earlier", &[gateway]).await?;
    // A deposit is confirmed by the ledger, and reaches a gateway a moment later.
    eventually("the gateway has the root", async || Ok((heads().await? != old).then_some(())))
        .await?;

    let balancer = StandIn::to(gateway).await?;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::direct([&*balancer.url])).await?;
    Ok((wallet, balancer, old))
}

#[tokio::test]
async fn a_tile_may_come_from_a_gateway_that_lags_the_heads() -> Result<()> {
    let testbed = one_region().await;
    let balancer = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&balancer.url]).await?;
    let lag = r#"{"error": {"code": "root_unknown", "message": "not yet", "retryable": true}}"#;
    let mut lag = Some(Act::Reply(503, lag.into()));
    balancer.rule(move |request| {
        lag.take_if(|_| request.uri().path().starts_with(TILES_PATH)).unwrap_or(Act::Pass)
    });
    pay(&wallet, "just after a root").await.map(drop)
}

#[tokio::test]
async fn a_new_wallet_may_next_ask_a_gateway_that_lags_its_first_head() -> Result<()> {
    let testbed = one_region().await;
    let (wallet, balancer, old) = wallet_newer_than_some_heads(&testbed).await?;
    balancer.replace(HEADS_PATH, old.to_vec());
    wallet.deposit_code().await?;
    Ok(())
}

#[tokio::test]
async fn a_repaired_wallet_waits_for_heads_as_new_as_itself() -> Result<()> {
    let testbed = one_region().await;
    let (wallet, balancer, old) = wallet_newer_than_some_heads(&testbed).await?;
    fund(&testbed, &wallet, "1").await?;
    let has_arrived = async || Ok((wallet.balance().await?.balance == DOLLAR).then_some(()));
    eventually("the deposit arrives", has_arrived).await?;
    let cli = Cli(testbed.scratch("w"));
    std::fs::write(cli.0.join("state"), "damaged")?;

    balancer.replace(HEADS_PATH, old.to_vec());
    assert_fails_with(cli.run(&["repair"]).await, "is older than the one of 1 already seen");

    let mut lag = Some(Act::Reply(200, old));
    balancer.rule(move |request| lag.take_if(|_| request.uri() == HEADS_PATH).unwrap_or(Act::Pass));
    assert_eq!(cli.balance().await?, (DOLLAR, 0));
    Ok(())
}

#[tokio::test]
async fn a_slow_look_does_not_use_up_the_time_that_a_deposit_may_take() -> Result<()> {
    let testbed = one_region().await;
    let gateway = &testbed.gateways()[0];
    let balancer = StandIn::to(gateway).await?;
    let old = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?.into_body();
    balancer.replace(HEADS_PATH, old.to_vec());
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::direct([&*balancer.url])).await?;
    let warm = wallet.clone();
    let _warm = AbortOnDropHandle::new(tokio::spawn(async move { warm.keep_warm().await }));
    fund(&testbed, &wallet, "1").await?;

    let mut lag = Some(Act::Late(Duration::from_secs(4), old));
    balancer.rule(move |request| lag.take_if(|_| request.uri() == HEADS_PATH).unwrap_or(Act::Pass));
    pay(&wallet, "just after the deposit").await.map(drop)
}
