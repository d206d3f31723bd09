//! A wallet that stays near.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;

use super::line::Line;
use super::*;

const PROMPT_BYTES: usize = 40_000;

#[tokio::test]
async fn calls_take_the_nearest_relay_and_the_next_nearest_when_that_fails() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let lines = [1200, 0, 500].map(|ms| {
        let line = Line::to(&testbed.urls(NodeRole::Relay)[0]).unwrap();
        *line.down.delay.lock().unwrap() = Duration::from_millis(ms);
        line
    });
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let relays = lines.iter().flat_map(|line| ["--relay", &line.url]);
    cli.run(&Vec::from_iter(["gateways", "--near"].into_iter().chain(relays))).await?;
    lines.iter().for_each(|line| *line.down.delay.lock().unwrap() = Duration::ZERO);
    assert_eq!(wallet.status()?.near, [lines[1].url.clone()]);
    assert!(cli.run(&["status"]).await?.contains("shows the provider your region"));

    let takers = async || {
        lines.iter().for_each(|line| line.up.carried.store(0, Relaxed));
        for _ in 0..4 {
            pay(&wallet, &"7".repeat(PROMPT_BYTES)).await?;
        }
        anyhow::Ok(lines.each_ref().map(|line| line.up.carried.load(Relaxed) > PROMPT_BYTES))
    };
    assert_eq!(takers().await?, [false, true, false]);
    lines[1].set_refusing(true);
    lines[1].stall();
    assert_eq!(takers().await?, [false, false, true]);

    assert_fails_with(cli.run(&["gateways", "--near", "--socks5", "127.0.0.1:9"]).await, "--near");
    cli.run(&["gateways", "--afresh"]).await?;
    assert!(wallet.status()?.near.is_empty());
    assert_books_balance(&testbed, &wallet).await
}
