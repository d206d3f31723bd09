//! `wallet renew` ends with all the credit renewed, or with an error.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_protocol::api::TILES_PATH;
use quietmeter_wallet::limits::{PORTION_LEAVES, ROUTINE_LEAVES};

use super::crossing::rotate_now;
use super::stand_in::{Act, StandIn, spend_in};
use super::*;

const LIFETIME: u32 = 1000;

/// A wallet whose two lanes are of earlier epochs than the present one, which is returned too.
async fn two_young_lanes() -> Result<(Testbed, Wallet, u32)> {
    let credit = Credit { epoch: Duration::from_secs(8), lifetime: LIFETIME, ..Credit::default() };
    let testbed = common::start_stepped(Shape { credit, ..Shape::default() }).await?;
    // Direct, since a relay may show the heads of the epoch before for a while.
    let wallet = wallet_via(&testbed, "w", &[&testbed.gateways()[0]]).await?;
    fund(&testbed, &wallet, "1").await?;
    let next = step(&testbed).await?;
    Ok((testbed, wallet, next))
}

async fn step(testbed: &Testbed) -> Result<u32> {
    let next = testbed.head().await?.epoch + 1;
    common::step_to(testbed, next).await?;
    Ok(next)
}

/// Runs `renew`, which must say what it has paid.
async fn renew(cli: &Cli) -> Result<()> {
    let paid = async || fees_paid(&Wallet::open(&cli.0)?).await;
    let (before, said) = (paid().await?, cli.run(&["renew"]).await?);
    let fees = (paid().await? - before).div_ceil(FEE);
    assert_eq!(said, format!("base fees paid: {fees}\n"));
    Ok(())
}

#[tokio::test]
async fn renew_gives_every_lane_a_whole_lifetime() -> Result<()> {
    let (testbed, wallet, epoch) = two_young_lanes().await?;
    let cli = Cli(testbed.scratch("w"));
    renew(&cli).await?;
    assert!(wallet.balance().await?.last_epoch >= Some(epoch + LIFETIME));
    assert!(cli.run(&["balance"]).await?.contains("or a call or `serve` runs from 20"));
    Ok(())
}

#[tokio::test]
async fn renew_reaches_every_provider_also_after_one_that_fails() -> Result<()> {
    let (testbed, main, epoch) = two_young_lanes().await?;
    let (cli, gateway) = (Cli(testbed.scratch("w")), &testbed.gateways()[0]);
    let added = wallet_via(&testbed, "w/providers/zenith", &[gateway]).await?;
    added.balance().await?;
    let later = step(&testbed).await?;
    assert!(later > epoch && added.balance().await?.last_epoch < Some(later + LIFETIME));
    std::fs::create_dir(cli.0.join("providers/damaged"))?;
    std::fs::write(cli.0.join("providers/damaged/wallet"), "")?;

    assert_fails_with(cli.run(&["renew"]).await, "not renewed: damaged\n");
    for wallet in [main, added] {
        assert!(wallet.balance().await?.last_epoch >= Some(later + LIFETIME));
    }
    let said = String::from_utf8(cli.command(&["balance"]).output().await?.stderr)?;
    assert!(said.contains("--provider NAME shows that of damaged, zenith"), "{said}");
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
    let amount = "";
    assert_fails_with(cli.run(&["renew"]).await, &format!("{amount} is not renewed yet"));
    call.abort();
    renew(&cli).await?;
    Ok(())
}

#[tokio::test]
async fn renew_leaves_a_lane_to_the_call_that_another_process_has_running() -> Result<()> {
    let (testbed, wallet, _) = two_young_lanes().await?;
    let stuck = Request::post("/echo", "[sim mark=long delay=9m]")?;
    let _call = tokio::spawn(async move { wallet.call(&stuck).await.map(drop) });
    until_runs(&testbed, "long", 1).await?;
    step(&testbed).await?;
    renew(&Cli(testbed.scratch("w"))).await
}

#[tokio::test]
async fn run_renews_ageing_credit_however_short_its_command_is() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(2), lifetime: 20, ..Credit::default() };
    let testbed = common::start_stepped(Shape { credit, ..Shape::default() }).await?;
    let wallet = wallet_via(&testbed, "w", &[&testbed.gateways()[0]]).await?;
    pay(&wallet, "first").await?;
    let due = testbed.head().await?.epoch + 10;
    common::step_to(&testbed, due).await?;
    Cli(testbed.scratch("w")).run(&["run", "--", "true"]).await?;
    assert!(wallet.balance().await?.last_epoch >= Some(due + 20));
    Ok(())
}

#[tokio::test]
async fn upkeep_with_notes_proves_again_what_came_too_late() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    until_gateways_are_current(&testbed).await?;
    assert_eq!(wallet.balance().await?.balance, DOLLAR);
    let stale = r#"{"error":{"code":"stale_root","message":"old","retryable":false}}"#;
    let refusal = move || Act::Reply(400, stale.into());
    stand_in.rule(move |request| spend_in(request).map_or(Act::Pass, |_| refusal()));
    assert_fails_with(wallet.upkeep().await, "old");

    let mut once = Some(refusal());
    stand_in.rule(move |request| spend_in(request).and_then(|_| once.take()).unwrap_or(Act::Pass));
    wallet.upkeep().await?;
    assert_eq!(fees_paid(&wallet).await?, PAGE);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_call_finds_among_many_deposits_that_of_a_device_which_has_only_paid_in() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(2), lifetime: 12, ..Credit::default() };
    let testbed = common::start_stepped(Shape { credit, ..Shape::default() }).await?;
    let laptop = wallet_via(&testbed, "laptop", &[&testbed.gateways()[0]]).await?;
    pay(&laptop, "hello").await?;
    let setup = Setup::direct(testbed.gateways());
    let phone = Wallet::recover(&testbed.scratch("phone"), &laptop.words()?, setup).await?;
    testbed.lanes(ROUTINE_LEAVES as usize + 1).await?;
    until_gateways_are_current(&testbed).await?;
    laptop.balance().await?;
    fund(&testbed, &phone, "50").await?;

    common::step_to(&testbed, testbed.head().await?.epoch + 4).await?;
    // A program that ends with its call, and does no upkeep after it.
    let laptop = Wallet::open(&testbed.scratch("laptop"))?;
    pay(&laptop, "hello again").await?;
    let deposits = laptop.history().await?.into_iter().filter(|it| it.amount == 50 * DOLLAR);
    assert_eq!(deposits.count(), 1);
    Ok(())
}

#[tokio::test]
async fn a_search_that_is_cut_off_keeps_what_it_found_and_goes_on_from_there() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (early, late) = (wallet.deposit_code().await?, wallet.deposit_code().await?);
    testbed.operator.deposit(early, "7".parse()?).await?;
    testbed.lanes(PORTION_LEAVES as usize + 2000).await?;
    testbed.operator.deposit(late, "9".parse()?).await?;
    until_gateways_are_current(&testbed).await?;
    let has = async |dollars| {
        anyhow::Ok(wallet.history().await?.iter().any(|it| it.amount == dollars * DOLLAR))
    };

    let in_the_second = format!("{TILES_PATH}0/{}", PORTION_LEAVES / 256 + 3);
    stand_in.rule(move |request| match request.uri().path() == in_the_second {
        true => Act::Reply(404, Bytes::new()),
        false => Act::Pass,
    });
    _ = wallet.balance().await;
    assert_eq!([has(7).await?, has(9).await?], [true, false]);

    stand_in.rule(|_| Act::Pass);
    stand_in.take();
    Wallet::open(&testbed.scratch("w"))?.balance().await?;
    let in_the_first = format!("{TILES_PATH}0/9");
    assert!(
        has(9).await? && stand_in.take().iter().all(|it| it.request.uri().path() != in_the_first)
    );
    Ok(())
}

#[tokio::test]
async fn renew_takes_in_even_the_newest_deposit_of_another_device() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let laptop = wallet_via(&testbed, "laptop", &[&testbed.gateways()[0]]).await?;
    let setup = Setup::direct(testbed.gateways());
    let phone = Wallet::recover(&testbed.scratch("phone"), &laptop.words()?, setup).await?;
    testbed.lanes(ROUTINE_LEAVES as usize + 1).await?;
    fund(&testbed, &phone, "50").await?;
    until_gateways_are_current(&testbed).await?;
    laptop.renew().await?;
    assert!(laptop.history().await?.iter().any(|it| it.amount == 50 * DOLLAR));
    Ok(())
}
