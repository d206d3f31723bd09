//! Which root a proof names, and when heads are fetched. Neither may show when a wallet last called.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_protocol::api::HEADS_PATH;

use super::stand_in::{Act, StandIn};
use super::*;

/// Heads are due every quarter of an epoch, if that is under ten seconds.
const PERIOD: Duration = Duration::from_secs(2);

/// Notes the time of each request for heads.
fn record_fetches(stand_in: &StandIn) -> Arc<Mutex<Vec<Instant>>> {
    let fetches = Arc::<Mutex<Vec<_>>>::default();
    let record = fetches.clone();
    stand_in.rule(move |request| {
        record.lock().unwrap().extend((request.uri() == HEADS_PATH).then(Instant::now));
        Act::Pass
    });
    fetches
}

/// A fetch begins only when the wallet has dealt with the one before.
async fn until_two_more(fetches: &Mutex<Vec<Instant>>) -> Result<()> {
    let goal = fetches.lock().unwrap().len() + 2;
    let reached = async || Ok((fetches.lock().unwrap().len() >= goal).then_some(()));
    eventually("heads are fetched", reached).await
}

#[tokio::test]
async fn heads_are_fetched_once_a_period_whether_or_not_calls_are_made() -> Result<()> {
    let credit = Credit { epoch: 4 * PERIOD, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "first").await?;
    let fetches = record_fetches(&stand_in);
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    until_two_more(&fetches).await?;

    let (began, mut calls) = (Instant::now(), 0);
    while began.elapsed() < 6 * PERIOD || calls < 20 {
        assert_eq!(post(&url, &chat("busy"), &[]).await?.status(), 200);
        calls += 1;
    }
    let fetched = fetches.lock().unwrap().iter().filter(|at| **at >= began).count();
    // The two ends cut into periods, and one fetch may have been on its way.
    let periods = began.elapsed().div_duration_f64(PERIOD).ceil() as usize + 2;
    assert!(fetched <= periods, "{fetched} fetches in {periods} periods, with {calls} calls");
    until_two_more(&fetches).await
}

/// Or the provider could pick a wallet, and have a root of its own ready for that one's fetch.
#[tokio::test]
async fn no_refusal_brings_on_a_fetch_of_heads() -> Result<()> {
    let credit = Credit { epoch: 4 * PERIOD, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let fetches = record_fetches(&stand_in);
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    until_two_more(&fetches).await?;
    assert_eq!(post(&url, &chat("first"), &[]).await?.status(), 200);

    for (code, calls) in [("payment_required", 8), ("stale_root", 4)] {
        let began = Instant::now();
        stand_in.take();
        for _ in 0..calls {
            let refusal =
                format!(r#"{{"error":{{"code":"{code}","message":"","retryable":false}}}}"#);
            stand_in.next_spend(Act::Reply(400, refusal.into()));
            assert_eq!(post(&url, &chat("refused once"), &[]).await?.status(), 200);
        }
        let fetched =
            stand_in.take().iter().filter(|seen| seen.request.uri() == HEADS_PATH).count();
        let periods = began.elapsed().div_duration_f64(PERIOD).ceil() as usize + 1;
        assert!(fetched <= periods, "{code}: {fetched} fetches in {periods} periods");
    }
    Ok(())
}
