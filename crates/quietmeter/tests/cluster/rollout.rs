//! A rolling restart of every node, done as the manual says, while a real wallet calls under load.

use crate::common;

use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::NodeRole;
use quietmeter_lab::bench::{Load, Workload};
use quietmeter_lab::{CHAT, chat, eventually};
use quietmeter_wallet::Request;
use tokio_util::sync::CancellationToken;

const WORKLOAD: &str = r#"
wallets = 1000
real_wallets = 0

[[calls]]
stream = true
request_bytes = [200, 2000]
answer_tokens = [5, 40]
pace = "10ms"
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_call_of_a_wallet_and_cuts_no_stream() -> Result<()> {
    let mut testbed = common::start(Shape { stores: 4, ..Shape::default() }).await;
    let (wallet, operator) = (testbed.wallet("wallet", "1").await?, testbed.operator.clone());
    let workload = Workload::parse(WORKLOAD)?;
    let mut load = Load::prepare(&operator, testbed.mint.clone(), workload, 1, None).await?;
    let done = CancellationToken::new();

    let rollout = async {
        let nodes = operator.cluster.topology.nodes.iter();
        for node in nodes.filter(|node| node.role != NodeRole::Backend) {
            let process = testbed.process(&node.name);
            process.signal(Signal::TERM);
            eventually("it drains", async || Ok(process.has_exited().then_some(()))).await?;
            process.start()?;
            testbed.until_healthy().await?;
        }
        done.cancel();
        anyhow::Ok(())
    };
    let calls = async {
        let mut count = 0;
        while !done.is_cancelled() {
            let request = Request::post(CHAT, chat("[sim delay=300ms] Still there?"))?;
            let mut answer = wallet.call(&request).await?;
            ensure!(answer.status.is_success(), "a call got {}", answer.status);
            answer.bytes().await?;
            answer.receipt().await?;
            count += 1;
        }
        Ok(count)
    };
    let background = async {
        while !done.is_cancelled() {
            let report = load.run(100.0, Duration::from_secs(3)).await?;
            ensure!(report.wrong == 0, "{report}");
            // A stream that was cut would leave a claim to the sweep, and so a ticket to find later.
            ensure!(!report.events.contains_key("already spent by an earlier try"), "{report}");
            ensure!(!report.events.contains_key("ticket found after the run"), "{report}");
        }
        Ok(())
    };
    let ((), count, ()) = tokio::try_join!(rollout, calls, background)?;
    assert!(count > 0);

    let (audit, balance) = (operator.audit().await?, wallet.balance().await?);
    assert_eq!(audit.charged, load.charged() + u128::from(1_000_000_000 - balance.balance));
    Ok(())
}
