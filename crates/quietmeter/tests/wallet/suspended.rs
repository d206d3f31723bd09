//! A `wallet call` that is suspended with the only lane, as by Ctrl-Z.

use std::time::Duration;

use futures_util::FutureExt;
use quietmeter::local::Shape;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::sync::oneshot;

use super::stand_in::{Act, StandIn};
use super::*;

/// Suspends a call whose spend is on its way, lets that run, pays for another call, and resumes the first.
async fn resumed_after_another_call(loses_its_reply: bool) -> Result<std::process::Output> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, cli) = (&testbed.gateways()[0], Cli(testbed.scratch("w")));
    let stand_in = StandIn::to(gateway).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let ((arrived, has_arrived), (go_on, goes_on)) = (oneshot::channel(), oneshot::channel());
    let held = async { (_, _) = (arrived.send(()), goes_on.await) }.boxed();
    stand_in.next_spend(if loses_its_reply { Act::LoseReplyAfter(held) } else { Act::After(held) });

    let mut first = cli.command(&["call", CHAT, "--data", &chat("[sim mark=first]")]);
    let first = first.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let process = Pid::from_raw(first.id().unwrap().try_into()?).unwrap();
    has_arrived.await?;
    // It must not be stopped in the middle of a save.
    let state = std::fs::File::open(cli.0.join("locks/state"))?;
    state.lock()?;
    kill_process(process, Signal::STOP)?;
    waitpid(Some(process), WaitOptions::UNTRACED)?;
    state.unlock()?;
    go_on.send(()).unwrap();
    tokio::time::timeout(Duration::from_secs(120), cli.call("second")).await??;
    kill_process(process, Signal::CONT)?;

    let output = first.wait_with_output().await?;
    assert_eq!(testbed.runs("first").await?, 1);
    assert_books_balance(&testbed, &wallet).await.map(|()| output)
}

#[tokio::test]
async fn a_suspended_call_gives_up_its_lane_and_keeps_its_answer() -> Result<()> {
    let output = resumed_after_another_call(false).await?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_call_whose_refund_another_process_has_collected_is_not_paid_again() -> Result<()> {
    let output = resumed_after_another_call(true).await?;
    assert!(String::from_utf8(output.stderr)?.contains("was charged"));
    Ok(())
}
