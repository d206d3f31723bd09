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

#[tokio::test]
async fn a_slow_free_call_is_sent_once() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, sent) = (&testbed.gateways()[0], Arc::new(AtomicUsize::new(0)));
    let hops = [StandIn::to(gateway).await?, StandIn::to(gateway).await?];
    let wallet = wallet_via(&testbed, "w", &[&hops[0].url, &hops[1].url]).await?;
    for hop in &hops {
        let sent = sent.clone();
        hop.rule(move |request| {
            if request.uri() != MODEL {
                return Act::Pass;
            }
            sent.fetch_add(1, Relaxed);
            Act::After(Box::pin(sleep(Duration::from_secs(35))))
        });
    }
    assert_eq!(wallet.call(&model()?).await?.status, 200);
    assert_eq!(sent.load(Relaxed), 1);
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
