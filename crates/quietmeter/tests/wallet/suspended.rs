//! A `wallet call` that is suspended with the only lane, as by Ctrl-Z.

use std::time::Duration;

use futures_util::FutureExt;
use quietmeter::local::Shape;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::oneshot;

use super::stand_in::{Act, StandIn};
use super::*;

/// What becomes of the spend while its process is suspended.
#[derive(PartialEq)]
enum Fate {
    Answered,
    ReplyLost,
    HeldUp,
}

/// Suspends a call whose spend is on its way, pays for another call, and resumes the first.
async fn resumed_after_another_call(fate: Fate) -> Result<std::process::Output> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, cli) = (&testbed.gateways()[0], Cli(testbed.scratch("w")));
    let stand_in = StandIn::to(gateway).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let ((arrived, has_arrived), (go_on, goes_on)) = (oneshot::channel(), oneshot::channel::<()>());
    let held = async { (_, _) = (arrived.send(()), goes_on.await) }.boxed();
    stand_in.next_spend(if fate == Fate::ReplyLost {
        Act::LoseAnswerAfter(held)
    } else {
        Act::After(held)
    });

    let mut first = cli.command(&["call", CHAT, "--data", &chat("[sim mark=first]")]);
    let first = first.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let process = Pid::from_raw(first.id().unwrap().try_into()?).unwrap();
    has_arrived.await?;
    cli.suspend(&first)?;
    let holding_up = (fate == Fate::HeldUp).then_some(go_on);
    let second = tokio::time::timeout(Duration::from_secs(120), cli.call("second")).await;
    drop(holding_up);
    kill_process(process, Signal::CONT)?;
    second.expect("the lane is kept")?;

    let output = first.wait_with_output().await?;
    assert_eq!(testbed.runs("first").await?, 1);
    assert_books_balance(&testbed, &wallet).await.map(|()| output)
}

#[tokio::test]
async fn a_suspended_call_gives_up_its_lane_and_keeps_its_answer() -> Result<()> {
    let output = resumed_after_another_call(Fate::Answered).await?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_call_whose_refund_another_process_has_collected_is_not_paid_again() -> Result<()> {
    let output = resumed_after_another_call(Fate::ReplyLost).await?;
    assert!(str::from_utf8(&output.stderr)?.contains("was charged"), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_suspended_call_whose_spend_has_not_arrived_gives_up_its_lane() -> Result<()> {
    let output = resumed_after_another_call(Fate::HeldUp).await?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}
