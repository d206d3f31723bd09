//! A relay that says that it has far more calls than it can serve, truly or not.

use quietmeter::local::Shape;
use quietmeter_protocol::api::IN_A_RUSH;
use quietmeter_wallet::Error;

use super::false_relay::{behind_a_stand_in, is_sealed};
use super::stand_in::Act;
use super::*;

fn refusal() -> Bytes {
    let error =
        serde_json::json!({ "code": "overloaded", "message": IN_A_RUSH, "retryable": true });
    serde_json::json!({ "error": error }).to_string().into()
}

fn lie(reply: &mut Response<Bytes>) {
    *reply = Response::builder().status(503).body(refusal()).unwrap();
}

async fn is_refused(wallet: &Wallet, prompt: &str) -> bool {
    let error = pay(wallet, prompt).await.unwrap_err();
    error.downcast_ref::<Error>().is_some_and(|it| it.is_in_a_rush() && it.is_transient())
}

#[tokio::test]
async fn a_call_in_a_rush_is_refused_for_now_and_its_repeat_runs_once() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_stand_in(&testbed).await?;
    relay.rule(|it| if is_sealed(it) { Act::Reply(503, refusal()) } else { Act::Pass });
    assert!(is_refused(&wallet, "[sim mark=away]").await);
    relay.rule(|_| Act::Pass);
    // Neither waits for the lane that is left alone.
    pay(&wallet, "another").await?;
    pay(&wallet, "[sim mark=away]").await?;
    assert_eq!(testbed.runs("away").await?, 1);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_call_that_such_a_relay_has_passed_on_is_not_paid_for_again() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_stand_in(&testbed).await?;
    relay.rule(|it| if is_sealed(it) { Act::Alter(lie) } else { Act::Pass });
    assert!(is_refused(&wallet, "[sim mark=on]").await);
    relay.rule(|_| Act::Pass);
    // It collects the answer, unless the lie came first to a built-in call that this one waited for.
    let receipt = pay(&wallet, "[sim mark=on]").await?;
    assert!(receipt.charge.nanos() > FEE);
    assert_eq!(testbed.runs("on").await?, 1);
    assert_books_balance(&testbed, &wallet).await
}
