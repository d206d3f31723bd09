//! Free calls, of which no store knows whether they are running.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quietmeter::local::Shape;
use tokio::time::{sleep, timeout};

use super::slow_lines::AT_LAST;
use super::stand_in::{Act, StandIn};
use super::*;

const MODEL: &str = "/v1/models/sim";

fn model() -> Result<Request> {
    Ok(Request::new(http::Method::GET, MODEL, &Default::default(), "".into())?)
}

/// Each wallet asks for a model of its own name, so that its calls are counted apart.
#[tokio::test]
async fn a_slow_free_call_is_sent_once() -> Result<()> {
    let (backend, (arrivals, arrived)) = (StandIn::to("").await?, std::sync::mpsc::channel());
    let watch = |place: &'static str, stand_in: &StandIn, act: fn(bool) -> Act| {
        let arrivals = arrivals.clone();
        stand_in.rule(move |request| {
            let name = request.uri().path().strip_prefix("/v1/models/");
            name.inspect(|name| _ = arrivals.send(format!("{name} at the {place}")));
            act(name.is_some())
        });
    };
    watch("backend", &backend, |is_call| {
        Act::Late(Duration::from_secs(if is_call { 35 } else { 0 }), "{}".into())
    });
    let testbed = common::start(Shape { backend_url: Some(backend.url), ..Shape::default() }).await;
    let gateways = testbed.gateways();
    let hops = [StandIn::to(&gateways[0]).await?, StandIn::to(&gateways[1]).await?];
    hops.iter().for_each(|hop| watch("hop", hop, |_| Act::Pass));
    let wallets = [
        ("direct", wallet_via(&testbed, "direct", &[&gateways[0], &gateways[1]]).await?),
        ("proxied", wallet_via(&testbed, "proxied", &[&hops[0].url, &hops[1].url]).await?),
        ("relayed", testbed.wallet("relayed", "1").await?),
    ];
    let calls = wallets.iter().map(async |(name, wallet)| {
        let path = format!("/v1/models/{name}");
        let request = Request::new(http::Method::GET, &path, &Default::default(), "".into())?;
        anyhow::Ok(wallet.call(&request).await?.status)
    });
    assert_eq!(futures_util::future::try_join_all(calls).await?, [200; 3]);
    let mut arrived: Vec<_> = arrived.try_iter().collect();
    arrived.sort();
    assert_eq!(
        arrived,
        [
            "direct at the backend",
            "proxied at the backend",
            "proxied at the hop",
            "relayed at the backend"
        ]
    );
    Ok(())
}

#[tokio::test]
async fn a_free_call_gets_past_a_gateway_that_is_frozen_behind_a_balancer() -> Result<()> {
    gets_past_a_silent_gateway(|| Act::Freeze).await
}

#[tokio::test]
async fn a_free_call_gets_past_a_gateway_that_its_balancer_cannot_reach() -> Result<()> {
    gets_past_a_silent_gateway(|| Act::Reply(504, "<html>".into())).await
}

/// The balancer sends each sector to one gateway, and anything else to one that answers.
async fn gets_past_a_silent_gateway(for_a_ping: fn() -> Act) -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let balancer = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&balancer.url]).await?;
    let mut frozen = None;
    balancer.rule(move |request| {
        let sector = request.headers().get("quietmeter-sector");
        if request.uri() == MODEL && frozen.is_none() {
            frozen = sector.cloned();
        } else if sector.is_none() || sector != frozen.as_ref() {
            return Act::Pass;
        }
        if request.uri() == MODEL { Act::Freeze } else { for_a_ping() }
    });
    assert_eq!(timeout(AT_LAST, wallet.call(&model()?)).await??.status, 200);
    Ok(())
}

/// A wallet whose only relay is a stand-in, which passes its sealed requests to one gateway.
async fn behind_a_relay(testbed: &Testbed) -> Result<(Wallet, StandIn)> {
    let relay = StandIn::to(&testbed.gateways()[0]).await?;
    let setup = Setup { relays: vec![relay.url.clone()], ..Setup::new(testbed.gateways()) };
    Ok((Wallet::init(&testbed.scratch("w"), setup).await?, relay))
}

/// A balancer cannot tell a sealed ping from a call, and takes it to a back-up.
#[tokio::test]
async fn a_relayed_free_call_is_sent_again_when_another_gateway_answers_its_pings() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_relay(&testbed).await?;
    let mut fault = Some(Act::Freeze);
    relay.rule(move |request| fault.take_if(|_| request.method() == "POST").unwrap_or(Act::Pass));
    assert_eq!(timeout(AT_LAST, wallet.call(&model()?)).await??.status, 200);
    Ok(())
}

#[tokio::test]
async fn a_slow_free_call_that_no_ping_finds_is_sent_twice_and_keeps_its_first_answer() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    let balancer = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&balancer.url]).await?;
    let (tries, counted) = tokio::sync::watch::channel(0);
    balancer.rule(move |request| match request.uri() == MODEL {
        false => Act::Pass,
        true => {
            tries.send_modify(|tries| *tries += 1);
            let is_first = *tries.borrow() == 1;
            if is_first {
                Act::After(Box::pin(sleep(Duration::from_secs(35))))
            } else {
                Act::Freeze
            }
        }
    });
    assert_eq!(timeout(AT_LAST, wallet.call(&model()?)).await??.status, 200);
    assert_eq!(*counted.borrow(), 2);
    Ok(())
}

#[tokio::test]
async fn a_free_call_outlasts_the_restart_of_its_only_relay() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_relay(&testbed).await?;
    let mut faults = vec![Act::Reply(503, "{}".into()), Act::LoseRequest];
    relay.rule(move |request| faults.pop_if(|_| request.method() == "POST").unwrap_or(Act::Pass));
    assert_eq!(wallet.call(&model()?).await?.status, 200);
    Ok(())
}

#[tokio::test]
async fn a_free_reply_that_is_too_large_is_fetched_for_one_round_only() -> Result<()> {
    let (backend, sent) = (StandIn::to("").await?, Arc::new(AtomicUsize::new(0)));
    let counted = sent.clone();
    backend.rule(move |request| {
        if request.uri() != MODEL {
            return Act::Reply(200, "{}".into());
        }
        counted.fetch_add(1, Relaxed);
        Act::Reply(404, vec![b'7'; 17_000_000].into())
    });
    let testbed = common::start(Shape { backend_url: Some(backend.url), ..Shape::default() }).await;
    let (wallet, _relay) = behind_a_relay(&testbed).await?;
    assert!(wallet.call(&model()?).await.is_err());
    // A round gives each relay two tries.
    assert_eq!(sent.load(Relaxed), 2);
    Ok(())
}
