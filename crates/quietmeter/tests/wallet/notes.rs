//! A deployment that begins with notes. With `QUIETMETER_SCHEME=notes` the other modules run on one too.

use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_protocol::Scheme;

use super::*;

async fn start() -> Testbed {
    let mut shape = Shape::default();
    shape.credit.scheme = Scheme::Notes;
    common::start(shape).await
}

/// Credit lasts for 32 s.
async fn start_with_short_epochs() -> Testbed {
    let (epoch, scheme) = (Duration::from_secs(2), Scheme::Notes);
    common::start(Shape {
        credit: Credit { epoch, lifetime: 16, scheme, ..Credit::default() },
        ..Shape::default()
    })
    .await
}

async fn calls(wallet: &Wallet) -> Result<usize> {
    Ok(wallet.history().await?.iter().filter(|it| matches!(it.event, Event::Call { .. })).count())
}

#[tokio::test]
async fn commands_and_the_library_pay_from_one_deposit() -> Result<()> {
    let testbed = start().await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    assert!(pay(&wallet, "first").await?.ticket.schnorr().is_none(), "it is not a note");
    drop(wallet);
    cli.call("second").await?;
    let paid = fees(&Wallet::open(&cli.0)?).await?;
    let proved = std::fs::read(cli.0.join("tree-proof"))?;
    cli.call("third").await?;
    assert_eq!(std::fs::read(cli.0.join("tree-proof"))?, proved, "the root was proved again");
    let wallet = Wallet::open(&cli.0)?;
    assert_eq!((calls(&wallet).await?, fees(&wallet).await?), (3, paid));
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn three_hundred_calls_at_once_each_run_once() -> Result<()> {
    let testbed = start().await;
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let bodies = Vec::from_iter((0..300).map(|it| chat(&format!("[sim mark=burst] {it}"))));
    let replies = try_join_all(bodies.iter().map(|body| post(&url, body, &[]))).await?;
    assert!(replies.iter().all(|reply| reply.status() == 200), "{replies:?}");
    assert_eq!((testbed.runs("burst").await?, calls(&wallet).await?), (300, 300));
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn the_secret_alone_finds_the_money_of_a_proxy_that_was_killed() -> Result<()> {
    let testbed = start().await;
    drop(testbed.wallet("w", "1").await?);
    let (cli, found) = (Cli(testbed.scratch("w")), Cli(testbed.scratch("found")));
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let bodies = Vec::from_iter((0..20).map(|it| chat(&it.to_string())));
    try_join_all(bodies.iter().map(|body| post(&url, body, &[]))).await?;
    proxy.kill().await?;

    std::fs::create_dir(&found.0)?;
    std::fs::copy(cli.0.join("wallet"), found.0.join("wallet"))?;
    found.run(&["repair"]).await?;
    // It can spend all of it only once it has closed the proxy's purse.
    let wallet = Wallet::open(&found.0)?;
    wallet.gather().await?;
    pay(&wallet, "again").await?;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_program_that_only_calls_keeps_all_of_its_credit_alive() -> Result<()> {
    let testbed = start_with_short_epochs().await;
    let wallet = testbed.wallet("w", "1").await?;
    let end = wallet.balance().await?.last_epoch.context("it has no credit")? + 3;
    while testbed.head().await?.epoch < end {
        pay(&wallet, "still here").await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    assert!(wallet.balance().await?.balance > DOLLAR * 9 / 10);
    Ok(())
}
