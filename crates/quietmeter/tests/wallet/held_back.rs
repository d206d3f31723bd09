//! A relay that keeps the spends which gateways refuse, and delivers them later (C13).

use quietmeter::local::Shape;
use quietmeter_protocol::api::BUILT_IN_PATH;
use quietmeter_wallet::Error;

use super::false_relay::is_sealed;
use super::prices::reprice;
use super::stand_in::{Act, StandIn};
use super::*;

/// The sealed requests that have gone through a stand-in relay.
struct Hoard {
    relay: StandIn,
    gateway: String,
    kept: Vec<http::Request<Bytes>>,
}

impl Hoard {
    /// Becomes the only relay of the wallet `w`, and one with no cache.
    async fn new(testbed: &Testbed) -> Result<Self> {
        let gateway = testbed.gateways().remove(0);
        let relay = StandIn::to(&gateway).await?;
        Cli(testbed.scratch("w")).run(&["gateways", "--relay", &relay.url]).await?;
        Ok(Self { relay, gateway, kept: Vec::new() })
    }

    fn count(&mut self) -> usize {
        self.kept.extend(self.relay.take().into_iter().map(|seen| seen.request).filter(is_sealed));
        self.kept.len()
    }

    async fn deliver_all(&mut self) -> Result<()> {
        ensure!(self.count() > 0, "nothing was kept");
        for mut request in self.kept.clone() {
            *request.uri_mut() = format!("{}{}", self.gateway, request.uri()).parse()?;
            ensure!(fetch::send(request).await?.status() == 200, "the gateway did not open it");
        }
        Ok(())
    }
}

fn kill_stores(testbed: &mut Testbed) {
    (0..3).for_each(|number| testbed.process(&format!("store-{number}")).kill());
}

async fn start_stores(testbed: &mut Testbed) -> Result<()> {
    (0..3).try_for_each(|number| testbed.process(&format!("store-{number}")).start())?;
    testbed.until_healthy().await
}

#[tokio::test]
async fn a_call_that_is_refused_for_a_while_does_not_move_to_a_second_ticket() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    pay(&wallet, "renews the deposit").await?;
    fund(&testbed, &wallet, "1").await?;
    let has_two = async || Ok((wallet.balance().await?.lanes >= 2).then_some(()));
    eventually("the wallet has a second lane", has_two).await?;
    let mut hoard = Hoard::new(&testbed).await?;
    kill_stores(&mut testbed);
    let caller = wallet.clone();
    let call = tokio::spawn(async move { pay(&caller, "[sim mark=once]").await });
    // One proof is offered in three rounds of two at most, so the seventh offer is of another.
    eventually("the call is proved again", async || Ok((hoard.count() > 6).then_some(()))).await?;
    start_stores(&mut testbed).await?;
    let outcome = call.await?;
    hoard.deliver_all().await?;
    let runs = testbed.runs("once").await?;
    assert!(runs == 1 || runs == 0 && outcome.is_err(), "{runs} runs after {outcome:?}");
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_call_that_was_reported_as_refused_cannot_run_later() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let mut hoard = Hoard::new(&testbed).await?;
    wallet.price_list(false).await?;
    reprice(&testbed, (r#"price = "$0.001""#, r#"price = "$0.009""#), 9_000_000).await?;
    let refused = wallet.call(&Request::post("/echo", "[sim mark=refused]")?).await;
    assert!(matches!(refused, Err(Error::PriceRise { .. })));
    reprice(&testbed, ("$0.009", "$0.00099"), 990_000).await?;
    hoard.deliver_all().await?;
    assert_eq!((testbed.all_runs().await?, fees(&wallet).await?), (0, OPENING_FEES + 1));
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_call_whose_shard_is_down_may_be_repeated_and_runs_once() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    pay(&testbed.wallet("w", "1").await?, "renews the deposit").await?;
    let mut hoard = Hoard::new(&testbed).await?;
    // Each try is a new process's.
    let directory = testbed.scratch("w");
    let repeat = async |mark| {
        let outcome = pay(&Wallet::open(&directory)?, &format!("[sim mark={mark}]")).await;
        anyhow::Ok(outcome.err().map(|cause| cause.downcast::<Error>()).transpose()?)
    };
    kill_stores(&mut testbed);
    for _ in 0..2 {
        let refusal = repeat("repeated").await?.context("it was served")?;
        assert!(refusal.is_transient(), "{refusal}");
    }
    start_stores(&mut testbed).await?;
    assert!(repeat("repeated").await?.is_none());
    hoard.deliver_all().await?;
    assert_eq!(testbed.all_runs().await?, 2);

    kill_stores(&mut testbed);
    assert!(repeat("delivered").await?.is_some_and(|refusal| refusal.is_transient()));
    start_stores(&mut testbed).await?;
    hoard.deliver_all().await?;
    assert_books_balance(&testbed, &Wallet::open(&directory)?).await?;
    assert!(repeat("delivered").await?.is_none(), "it collects the answer");
    assert_eq!(testbed.runs("delivered").await?, 1);
    assert!(repeat("delivered").await?.is_none(), "the app has its answer, and may pay again");
    assert_eq!(testbed.runs("delivered").await?, 2);
    Ok(())
}

/// What the relay keeps is then the renewal that comes before a deposit's first call.
#[tokio::test]
async fn a_first_call_whose_shard_is_down_may_be_repeated_and_runs_once() -> Result<()> {
    for is_delivered_first in [false, true] {
        let mut testbed = common::start(Shape::default()).await;
        testbed.wallet("w", "1").await?;
        let (mut hoard, directory) = (Hoard::new(&testbed).await?, testbed.scratch("w"));
        kill_stores(&mut testbed);
        let refusal = pay(&Wallet::open(&directory)?, "[sim mark=first]").await.unwrap_err();
        assert!(refusal.downcast_ref().is_some_and(Error::is_transient), "{refusal}");
        start_stores(&mut testbed).await?;
        if is_delivered_first {
            hoard.deliver_all().await?;
            assert_eq!(testbed.all_runs().await?, 0);
        }
        let wallet = Wallet::open(&directory)?;
        pay(&wallet, "[sim mark=first]").await?;
        hoard.deliver_all().await?;
        assert_eq!(testbed.all_runs().await?, 1);
        assert_books_balance(&testbed, &wallet).await?;
    }
    Ok(())
}

/// A switch has every relayed call close its ticket, so a brief fault just then must not fail them all.
#[tokio::test]
async fn closing_a_ticket_is_tried_again_while_the_call_has_time() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "renews the deposit").await?;
    wallet.price_list(false).await?;
    reprice(&testbed, (r#"price = "$0.001""#, r#"price = "$0.009""#), 9_000_000).await?;
    let stale = r#"{"error":{"code":"stale_root","message":"old","retryable":false}}"#;
    let (mut call, mut closing) = (Some(Act::LoseRequest), Some(Act::Reply(400, stale.into())));
    stand_in.rule(move |request| match request.uri().path() {
        "/echo" => call.take().unwrap_or(Act::Pass),
        BUILT_IN_PATH => closing.take().unwrap_or(Act::Pass),
        _ => Act::Pass,
    });
    let refused = wallet.call(&Request::post("/echo", "never")?).await.map(drop);
    assert!(matches!(refused, Err(Error::PriceRise { .. })), "{refused:?}");
    assert_eq!((testbed.all_runs().await?, fees(&wallet).await?), (1, OPENING_FEES + 1));
    assert_books_balance(&testbed, &wallet).await
}
