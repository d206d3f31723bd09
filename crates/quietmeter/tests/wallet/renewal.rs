//! `wallet renew` ends with all the credit renewed, or with an error.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::Credit;

use super::crossing::rotate_now;
use super::*;

const LIFETIME: u32 = 1000;

/// A wallet whose two lanes are of earlier epochs than the present one, which is returned too.
async fn two_young_lanes() -> Result<(Testbed, Wallet, u32)> {
    let credit = Credit { epoch: Duration::from_secs(8), lifetime: LIFETIME, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    // Direct, since a relay may show the heads of the epoch before for a while.
    let wallet = wallet_via(&testbed, "w", &[&testbed.gateways()[0]]).await?;
    fund(&testbed, &wallet, "1").await?;
    let next = until_the_next_epoch(&testbed).await?;
    Ok((testbed, wallet, next))
}

async fn until_the_next_epoch(testbed: &Testbed) -> Result<u32> {
    let next = testbed.head().await?.epoch + 1;
    let has_turned = async || Ok((testbed.head().await?.epoch >= next).then_some(()));
    eventually("the epoch turns", has_turned).await?;
    until_gateways_are_current(testbed).await?;
    Ok(next)
}

#[tokio::test]
async fn renew_gives_every_lane_a_whole_lifetime() -> Result<()> {
    let (testbed, wallet, epoch) = two_young_lanes().await?;
    let cli = Cli(testbed.scratch("w"));
    assert_eq!(cli.run(&["renew"]).await?, "base fees paid: 2\n");
    assert!(wallet.balance().await?.last_epoch >= Some(epoch + LIFETIME));
    assert!(cli.run(&["balance"]).await?.contains("or a call or `serve` runs from 20"));
    Ok(())
}

#[tokio::test]
async fn renew_fails_again_for_as_long_as_it_cannot_renew() -> Result<()> {
    let (mut testbed, ..) = two_young_lanes().await?;
    ["store-0", "store-1"].into_iter().for_each(|name| testbed.process(name).kill());
    for _ in 0..2 {
        assert!(Cli(testbed.scratch("w")).run(&["renew"]).await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn renew_fails_while_a_call_keeps_the_money_under_an_ended_key() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    // At a fixed price, so that hanging up ends the call.
    let stuck = Request::post("/echo", "[sim mark=long delay=9m]")?;
    let call = tokio::spawn(async move { wallet.call(&stuck).await.map(drop) });
    until_runs(&testbed, "long", 1).await?;
    rotate_now(&testbed).await?;
    assert_fails_with(cli.run(&["renew"]).await, "$0.999999 is not renewed yet");
    call.abort();
    assert_eq!(cli.run(&["renew"]).await?, "base fees paid: 2\n");
    Ok(())
}

#[tokio::test]
async fn renew_leaves_a_lane_to_the_call_that_another_process_has_running() -> Result<()> {
    let (testbed, wallet, _) = two_young_lanes().await?;
    let stuck = Request::post("/echo", "[sim mark=long delay=9m]")?;
    let _call = tokio::spawn(async move { wallet.call(&stuck).await.map(drop) });
    until_runs(&testbed, "long", 1).await?;
    until_the_next_epoch(&testbed).await?;
    assert_eq!(Cli(testbed.scratch("w")).run(&["renew"]).await?, "base fees paid: 1\n");
    Ok(())
}

#[tokio::test]
async fn run_renews_ageing_credit_however_short_its_command_is() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(2), lifetime: 20, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let wallet = wallet_via(&testbed, "w", &[&testbed.gateways()[0]]).await?;
    pay(&wallet, "first").await?;
    let (paid, due) = (fees(&wallet).await?, testbed.head().await?.epoch + 10);
    while until_the_next_epoch(&testbed).await? < due {}
    Cli(testbed.scratch("w")).run(&["run", "--", "true"]).await?;
    assert_eq!(fees(&wallet).await?, paid + 1);
    Ok(())
}
