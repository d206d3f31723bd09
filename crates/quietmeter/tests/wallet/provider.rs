//! A provider that steers a wallet, through what it serves and refuses, into giving itself away.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_credit::tree::{Frontier, Tiles};
use quietmeter_deploy::{Bundle, Credit};
use quietmeter_protocol::api::{BUILT_IN_PATH, HEADS_PATH, PRICES_PATH, REFUNDS_PATH, TILES_PATH};
use quietmeter_protocol::{Head, Height};
use quietmeter_wallet::{Error, Options};
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;

use super::stand_in::{Act, StandIn, call_in, spend_in};
use super::*;

/// What a gateway would serve, had the ledger signed these heads.
fn signed(testbed: &Testbed, heads: &[Head]) -> Result<Vec<u8>> {
    let cluster = &testbed.operator.cluster;
    let key = Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?;
    Ok(heads.iter().flat_map(|head| key.sign(&cluster.deployment.id(), *head).to_bytes()).collect())
}

/// Makes deposits, and returns a head that has them and that the first gateway knows.
async fn grow(testbed: &Testbed, deposits: usize) -> Result<Head> {
    testbed.lanes(deposits).await?;
    until_gateways_are_current(testbed).await?;
    testbed.head().await
}

/// A funded wallet that is running, and has paid for a call.
async fn running(testbed: &Testbed, stand_in: &StandIn) -> Result<Wallet> {
    let wallet = wallet_via(testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "first").await?;
    let warm = wallet.clone();
    tokio::spawn(async move { warm.keep_warm().await });
    Ok(wallet)
}

/// The root of a call that is made after a pause in which to prepare its proof.
async fn height_used(wallet: &Wallet, stand_in: &StandIn) -> Result<Height> {
    tokio::time::sleep(Duration::from_millis(500)).await;
    pay(wallet, "next").await?;
    Ok(stand_in.take().iter().rev().find_map(|seen| spend_in(&seen.request)).unwrap().height)
}

/// Under a checkpoint with one leaf, a spend would name its depositor.
#[tokio::test]
async fn a_checkpoint_that_is_held_back_is_not_used() -> Result<()> {
    let credit = Credit { root_interval: Duration::from_millis(20), ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = running(&testbed, &stand_in).await?;
    let checkpoint = testbed.head().await?.height;
    let show = async |head| {
        stand_in.replace(HEADS_PATH, signed(&testbed, &[Head { checkpoint, ..head }])?);
        anyhow::Ok(wallet.balance().await?)
    };
    show(testbed.head().await?).await?;
    show(grow(&testbed, 1).await?).await?;
    eventually("a recent checkpoint is used", async || {
        Ok((height_used(&wallet, &stand_in).await? == checkpoint).then_some(()))
    })
    .await?;

    for _ in 0..40 {
        grow(&testbed, 1).await?;
    }
    let newest = testbed.head().await?;
    show(newest).await?;
    for _ in 0..3 {
        assert_eq!(height_used(&wallet, &stand_in).await?, newest.height);
    }
    Ok(())
}

/// With the newer leaves altered, only the owners of older ones could prove under it.
#[tokio::test]
async fn a_checkpoint_that_the_newest_tree_does_not_extend_is_refused() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let stand_in = StandIn::to(gateway).await?;
    let wallet = running(&testbed, &stand_in).await?;
    stand_in.replace(HEADS_PATH, signed(&testbed, &[testbed.head().await?])?);
    let (marked, newest) = (grow(&testbed, 5).await?, grow(&testbed, 5).await?);

    let id = Frontier::tiles(marked.size)[0];
    let path = format!("{TILES_PATH}{id}");
    let mut tile = fetch::get(&format!("{gateway}{path}")).await?.into_body().to_vec();
    let last_commitment = tile.len() - 40;
    tile[last_commitment] ^= 1;
    let root = Frontier::from_tiles(marked.size, &Tiles::from([(id, tile.clone())]))?.root();
    let checkpoint = marked.height;
    let heads = [Head { root, checkpoint, ..marked }, Head { checkpoint, ..newest }];
    let heads = signed(&testbed, &heads)?;
    stand_in.rule(move |request| match request.uri().path() {
        HEADS_PATH => Act::Reply(200, heads.clone().into()),
        asked if asked == path => Act::Reply(200, tile.clone().into()),
        _ => Act::Pass,
    });
    assert!(matches!(wallet.balance().await, Err(Error::Tree(_))));
    Ok(())
}

/// Whoever held a head that others were never shown would be known by each spend under it.
#[tokio::test]
async fn a_head_from_the_future_stops_the_spends_that_would_name_it() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let stand_in = StandIn::to(gateway).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "first").await?;
    let (cli, public) = (Cli(testbed.scratch("w")), testbed.head().await?);
    let (next, epoch) = (grow(&testbed, 1).await?, public.epoch + 1);
    let after_next = grow(&testbed, 1).await?;
    // Everyone else is held at `public`, while this wallet is shown later heads just once. It may go
    // back to a tree that it held moments before the last, and not to an older one or an earlier epoch.
    let (at_once, later) = (Duration::ZERO, 2 * quietmeter_wallet::limits::FALLBACK_TIME);
    for (futures, pause, falls_back) in [
        (&[Head { epoch, ..public }][..], at_once, false),
        (&[next, after_next], later, false),
        (&[next, after_next], at_once, true),
    ] {
        for (number, future) in (0..).zip(futures) {
            tokio::time::sleep(number * pause).await;
            stand_in.replace(HEADS_PATH, signed(&testbed, &[*future])?);
            wallet.balance().await?;
        }
        stand_in.replace(HEADS_PATH, signed(&testbed, &[public])?);
        stand_in.take();
        if !falls_back {
            assert_fails_with(cli.call("marked").await, "until the provider catches up");
            assert!(stand_in.take().iter().all(|seen| spend_in(&seen.request).is_none()));
            cli.run(&["repair"]).await?;
        }
        cli.call("after").await?;
        let spends =
            Vec::from_iter(stand_in.take().iter().filter_map(|seen| spend_in(&seen.request)));
        let named =
            BTreeSet::from_iter(spends.iter().map(|spend| (spend.height, spend.claim.epoch)));
        assert_eq!(named, [(public.height, public.epoch)].into());
    }

    // A root takes at least one deposit, so this one needs no second fetch to be found out.
    stand_in.replace(HEADS_PATH, signed(&testbed, &[Head { height: 1_000_042, ..next }])?);
    assert_fails_with(cli.call("far ahead").await, "contradict each other");
    Ok(())
}

#[tokio::test]
async fn a_wallet_that_fell_back_goes_on_once_another_process_has_seen_a_newer_head() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "first").await?;
    let (public, lost) = (testbed.head().await?, grow(&testbed, 1).await?);
    stand_in.replace(HEADS_PATH, signed(&testbed, &[lost])?);
    wallet.deposit_code().await?;
    stand_in.replace(HEADS_PATH, signed(&testbed, &[public])?);
    let warm = wallet.clone();
    let _warm = AbortOnDropHandle::new(tokio::spawn(async move { warm.keep_warm().await }));
    let has_fallen_back =
        async || Ok((height_used(&wallet, &stand_in).await? <= public.height).then_some(()));
    eventually("the wallet falls back", has_fallen_back).await?;

    // A root that comes this much later puts the one that it fell back to out of bounds.
    tokio::time::sleep(2 * quietmeter_wallet::limits::FALLBACK_TIME).await;
    stand_in.replace(HEADS_PATH, signed(&testbed, &[grow(&testbed, 1).await?])?);
    Wallet::open(&testbed.scratch("w"))?.deposit_code().await?;
    pay(&wallet, "after").await.map(drop)
}

/// A wallet that took its own old spend for another copy's would look up all of its lanes in a row,
/// and so link the next call of each.
#[tokio::test]
async fn a_spend_accepted_after_many_refusals_is_known_as_the_wallets_own() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let stand_in = StandIn::to(gateway).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let refused = Arc::new(Mutex::new(Vec::new()));
    let kept = refused.clone();
    stand_in.rule(move |request| {
        if call_in(request).is_none() {
            return Act::Pass;
        }
        kept.lock().unwrap().push(request.clone());
        let error = json!({"error": {"code": "stale_root", "message": "", "retryable": false}});
        Act::Reply(400, error.to_string().into())
    });
    // Each chat has a cache salt of its own, so the wallet would cancel the ticket before a second.
    let request = Request::post("/echo", "refused")?;
    while refused.lock().unwrap().len() < 20 {
        assert!(wallet.call(&request).await.is_err());
    }

    let mut first = refused.lock().unwrap()[0].clone();
    *first.uri_mut() = format!("{gateway}{}", first.uri()).parse()?;
    first.headers_mut().remove("te");
    let reply = fetch::send(first).await?;
    assert_eq!(reply.status(), 200, "{reply:?} after {:?}", wallet.history().await?);
    stand_in.rule(|_| Act::Pass);
    stand_in.take();
    pay(&wallet, "next").await?;
    let look_up = |seen: &stand_in::Seen| seen.request.uri().path().starts_with(REFUNDS_PATH);
    // Purses ask about the refused spends once those have taken every lane.
    let shown = Vec::from_iter(refused.lock().unwrap().iter().filter_map(spend_in));
    for seen in stand_in.take().iter().filter(|seen| look_up(seen)) {
        let is_it = |it: &quietmeter_protocol::Spend| {
            seen.request.uri().path().ends_with(&it.claim.nullifier.0.to_string())
        };
        assert!(shown.iter().any(is_it));
    }
    assert!(wallet.history().await?.iter().all(|entry| entry.event != Event::OtherCopy));
    assert_books_balance(&testbed, &wallet).await
}

async fn prices_with_fee(gateway: &str, fee: u64) -> Result<Vec<u8>> {
    let prices = fetch::get(&format!("{gateway}{PRICES_PATH}")).await?.into_body();
    let mut prices: Value = serde_json::from_slice(&prices)?;
    prices["base_fee"] = fee.into();
    Ok(prices.to_string().into())
}

/// The base fee is the reserve of every built-in call, so an odd one would mark them all.
#[tokio::test]
async fn a_gateway_with_prices_of_its_own_is_outvoted_and_reported() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let (odd, plain) = (StandIn::to(gateway).await?, StandIn::to(gateway).await?);
    wallet_via(&testbed, "w", &[&odd.url, &plain.url]).await?;
    odd.replace(PRICES_PATH, prices_with_fee(gateway, FEE + 7).await?);

    eventually("both gateways answer in time", async || {
        let said = Arc::new(Mutex::new(String::new()));
        let heard = said.clone();
        let progress = Arc::new(move |news: &str| heard.lock().unwrap().push_str(news));
        let options = Options { progress: Some(progress), ..Options::default() };
        let wallet = Wallet::open_with(&testbed.scratch("w"), options)?;
        _ = (odd.take(), plain.take());
        wallet.sign(&Request::post(CHAT, chat("needs a split"))?).await?;
        if !said.lock().unwrap().contains("different prices") {
            return Ok(None);
        }
        let seen = odd.take().into_iter().chain(plain.take());
        let reserves: Vec<_> = seen
            .filter(|seen| seen.request.uri() == BUILT_IN_PATH)
            .filter_map(|seen| spend_in(&seen.request))
            .map(|spend| spend.claim.reserve.nanos() - FEE / 4 * spend.lanes() as u64)
            .collect();
        assert!(reserves.iter().all(|reserve| *reserve == FEE), "{reserves:?}");
        Ok((!reserves.is_empty()).then_some(()))
    })
    .await
}

#[tokio::test]
async fn a_base_fee_above_the_owners_cap_is_not_paid() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    drop(testbed.wallet("w", "1").await?);
    let options = Options { max_call: Some("0.0000009".parse()?), ..Options::default() };
    let refusal = Wallet::open_with(&testbed.scratch("w"), options)?.upkeep().await;
    assert!(matches!(refusal, Err(Error::CallCap { .. })), "{refusal:?}");
    assert_eq!(testbed.operator.audit().await?.charged, 0);
    Ok(())
}

#[tokio::test]
async fn a_backup_with_a_code_and_no_lane_does_not_count_a_deposit_that_was_spent() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let original = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let code = original.deposit_code().await?;
    copy(&testbed.scratch("w"), &testbed.scratch("backup"))?;
    testbed.operator.deposit(code, "1".parse()?).await?;
    let charge = pay(&original, "first").await?.charge.nanos();
    let left = DOLLAR - fees_paid(&original).await? - charge;
    until_gateways_are_current(&testbed).await?;
    assert_eq!(Cli(testbed.scratch("backup")).balance().await?, (left, 0));
    Ok(())
}

#[tokio::test]
async fn a_backup_finds_a_deposit_that_arrives_after_it_has_caught_up() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let original = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    copy(&testbed.scratch("w"), &testbed.scratch("backup"))?;
    let code = original.deposit_code().await?;
    let backup = Wallet::open(&testbed.scratch("backup"))?;
    assert_eq!(backup.balance().await?.balance, 0);

    // More than a wallet reads without a reason.
    testbed.lanes(1100).await?;
    testbed.operator.deposit(code, "1".parse()?).await?;
    eventually("the deposit is found", async || {
        Ok((backup.balance().await?.balance == DOLLAR).then_some(()))
    })
    .await
}
