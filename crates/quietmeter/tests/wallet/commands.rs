//! The one-shot commands, as a script would use them.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_wallet::Error;

use super::stand_in::{Act, StandIn, call_in};
use super::*;

#[tokio::test]
async fn one_dollar_pays_for_many_dollars_of_reserves_down_to_the_last_cent() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateways = testbed.gateways();
    let relays = [StandIn::to(&gateways[0]).await?, StandIn::to(&gateways[1]).await?];
    let wallet = wallet_via(&testbed, "w", &[&relays[0].url, &relays[1].url]).await?;
    let body = chat("hello").replace("1000", "10000");
    let (mut reserved, mut served) = (0, [0, 0]);
    while reserved <= DOLLAR || served.contains(&0) {
        let mut answer = wallet.call(&Request::post(CHAT, body.clone())?).await?;
        answer.bytes().await?;
        reserved += answer.receipt().await?.reserve.nanos();
        for (served, stand_in) in served.iter_mut().zip(&relays) {
            *served += stand_in.take().iter().filter_map(|seen| call_in(&seen.request)).count();
        }
    }
    assert_eq!(fees(&wallet).await?, OPENING_FEES, "only the first call needs any");
    assert_books_balance(&testbed, &wallet).await?;

    // Neither deposit covers the call, and both together do not reach its tier.
    let small = Wallet::init(&testbed.scratch("small"), Setup::new(gateways)).await?;
    let request = Request::post(CHAT, chat("[sim tokens=4900]").replace("1000", "4900"))?;
    fund(&testbed, &small, "0.01").await?;
    assert!(matches!(small.call(&request).await, Err(Error::InsufficientFunds(_))));
    fund(&testbed, &small, "0.01").await?;
    let mut answer = small.call(&request).await?;
    answer.bytes().await?;
    let (charge, left) = (answer.receipt().await?.charge.nanos(), small.balance().await?.balance);
    assert!(charge > 19_600_000);
    assert_eq!(left + charge + fees_paid(&small).await?, 20_000_000);
    Ok(())
}

#[tokio::test]
async fn signed_spends_wait_side_by_side_until_sent_or_cancelled() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (cli, gateways) = (Cli(testbed.scratch("w")), testbed.gateways());
    let dead = StandIn::to(&gateways[0]).await?;
    dead.rule(|_| Act::LoseRequest);
    assert_fails_with(cli.balance().await, "there is no wallet");
    cli.run(&["init", &dead.url, &gateways[0], &gateways[1]]).await?;
    assert_fails_with(cli.run(&["init", &gateways[0]]).await, "already holds a wallet");
    let code = cli.run(&["deposit-code"]).await?;
    assert_eq!(code.lines().count(), 1);
    assert_ne!(code, cli.run(&["deposit-code"]).await?);
    testbed.operator.deposit(code.parse()?, "1".parse()?).await?;

    // The odd spacing and the `user` field must survive, since curl sends them.
    let body = chat("[sim mark=signed]").replacen('{', r#"{ "user": "ann", "#, 1);
    let mut signed = Vec::new();
    for _ in 0..3 {
        signed.push(cli.run(&["sign", CHAT, "--data", &body]).await?.trim().to_owned());
    }
    let (balance, pending) = cli.balance().await?;
    assert_eq!((balance + pending + PAGE + 3 * FEE, pending), (DOLLAR, 30_000_000));
    assert!(cli.call("while three are out").await?.contains("choices"));
    until_gateways_are_current(&testbed).await?;
    assert_eq!(post(&gateways[0], &body, &[("authorization", &signed[1])]).await?.status(), 200);
    assert_eq!(
        post(&gateways[1], &chat("altered"), &[("authorization", &signed[0])]).await?.status(),
        400
    );
    assert_eq!(cli.balance().await?.1, 20_000_000);
    assert_eq!(cli.run(&["cancel"]).await?, "spends taken back: 2\n");
    assert_eq!(post(&gateways[0], &body, &[("authorization", &signed[2])]).await?.status(), 409);
    assert_eq!((testbed.runs("signed").await?, cli.balance().await?.1), (1, 0));

    let moved = StandIn::to(&gateways[1]).await?;
    cli.run(&["gateways", &moved.url, "--direct"]).await?;
    cli.call("at a new address").await?;
    assert!(moved.take().iter().any(|seen| seen.request.uri() == CHAT));

    assert_fails_with(cli.run(&["call", CHAT, "--data", "{"]).await, "not JSON");
    assert_fails_with(cli.run(&["call", "/v1/none", "--data", "{}"]).await, "no route");
    assert_fails_with(cli.call("[sim fail=500]").await, "status 500");
    assert_books_balance(&testbed, &Wallet::open(&cli.0)?).await
}

#[tokio::test]
async fn processes_on_one_directory_never_take_the_same_ticket() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, cli) =
        (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    try_join_all((0..8).map(|_| cli.call("[sim mark=each delay=200ms]"))).await?;
    let mut codes = try_join_all((0..8).map(|_| cli.run(&["deposit-code"]))).await?;
    codes.sort();
    codes.dedup();
    assert_eq!((testbed.runs("each").await?, codes.len()), (8, 8));
    // Their draws can meet in the common purse, which pays for no call (F3).
    let counted = call_in;
    let spends: Vec<_> = stand_in.take().iter().filter_map(|seen| counted(&seen.request)).collect();
    assert!(
        spends
            .iter()
            .all(|a| spends.iter().all(|b| a == b || a.claim.nullifier != b.claim.nullifier))
    );
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_backup_catches_up_by_itself_and_so_does_the_original() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let original = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let backup = |name| copy(&testbed.scratch("w"), &testbed.scratch(name));
    backup("empty")?;
    fund(&testbed, &original, "1").await?;
    pay(&original, "first").await?;
    backup("early")?;
    try_join_all((0..4).map(|_| pay(&original, "[sim delay=300ms]"))).await?;
    // A run of codes that are never funded, and then one that is.
    for _ in 0..40 {
        original.deposit_code().await?;
    }
    fund(&testbed, &original, "2").await?;
    until_gateways_are_current(&testbed).await?;
    let balance = eventually("the top-up is seen", async || {
        Ok(Some(original.balance().await?.balance).filter(|balance| *balance > 2 * DOLLAR))
    })
    .await?;

    for name in ["empty", "early"] {
        assert_eq!(Cli(testbed.scratch(name)).balance().await?, (balance, 0));
        let mode = |path: PathBuf| path.metadata().unwrap().permissions().mode() & 0o077;
        assert_eq!(
            (mode(testbed.scratch(name)), mode(testbed.scratch(name).join("wallet"))),
            (0, 0)
        );
    }
    let restored = Wallet::open(&testbed.scratch("early"))?;
    fund(&testbed, &restored, "4").await?;
    try_join_all((0..3).map(|_| pay(&restored, "[sim delay=300ms]"))).await?;
    until_gateways_are_current(&testbed).await?;
    assert_books_balance(&testbed, &restored).await?;

    // Nothing on the original's disk shows that it is now the old copy.
    try_join_all((0..8).map(|_| pay(&original, "[sim delay=300ms]"))).await?;
    assert_books_balance(&testbed, &original).await
}

#[tokio::test]
async fn a_damaged_file_is_named_and_loses_nothing() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    pay(&wallet, "first").await?;
    until_gateways_are_current(&testbed).await?;
    let before = cli.balance().await?;
    for name in ["wallet", "state", "proving-key"] {
        let path = cli.0.join(name);
        assert_eq!(path.metadata()?.permissions().mode() & 0o777, 0o600);
        let good = std::fs::read(&path)?;
        // A crash can cut the last of the steps that follow, so that is no damage.
        let end = good.windows(6).position(|it| it == b"\nstep ").unwrap_or(good.len());
        let mut flipped = good.clone();
        flipped[end / 2] ^= 1;
        for bad in [&flipped, &good[..end - 1], &[]] {
            std::fs::write(&path, bad)?;
            assert_fails_with(cli.call("never").await, &format!("{name} is damaged"));
        }
        match name {
            "wallet" => std::fs::write(&path, good)?,
            _ => drop(cli.run(&["repair"]).await?),
        }
        assert_eq!(cli.balance().await?, before);
    }
    assert_eq!(testbed.all_runs().await?, 1);
    cli.call("repaired").await?;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn credit_survives_any_sleep_within_its_lifetime_and_no_longer() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(1), lifetime: 20, ..Credit::default() };
    let testbed = common::start_stepped(Shape { credit, ..Shape::default() }).await?;
    let (sleeper, served) = (Cli(testbed.scratch("sleeper")), Cli(testbed.scratch("served")));
    let funded = |name| testbed.wallet(name, "1");
    let (renewed, forgotten, wallet) =
        tokio::try_join!(funded("served"), funded("forgotten"), funded("sleeper"))?;
    let last_of = async |it: &Wallet| it.balance().await?.last_epoch.context("it has no credit");
    let (at_first, last_epoch) = (last_of(&renewed).await?, last_of(&forgotten).await?);
    drop(renewed);
    let _proxy = served.serve("127.0.0.1:0", &[]).await?;
    until_gateways_are_current(&testbed).await?;
    let spend = wallet.sign(&Request::post(CHAT, chat("uncollected"))?).await?;
    let ticket = testbed.settle(&testbed.gateways()[0], &spend, &chat("uncollected")).await?;
    drop(wallet);

    common::step_to(&testbed, spend.claim.epoch + 5).await?;
    assert!(sleeper.run(&["balance"]).await?.contains("expires 20"));
    let charge = spend.claim.reserve.nanos() - ticket.refund.amount.nanos();
    let fees = fees_paid(&Wallet::open(&sleeper.0)?).await?;
    assert_eq!(sleeper.balance().await?, (DOLLAR - fees - charge, 0));
    sleeper.call("awake").await?;

    common::step_to(&testbed, at_first - 5).await?;
    let is_renewed =
        async || Ok((last_of(&Wallet::open(&served.0)?).await? > at_first + 5).then_some(()));
    eventually("a renewal", is_renewed).await?;

    common::step_to(&testbed, last_epoch + 3).await?;
    assert_fails_with(pay(&forgotten, "too late").await, "$1.00 has expired");
    let balance = forgotten.balance().await?;
    assert_eq!((balance.balance, balance.expired), (0, DOLLAR));
    served.call("renewed meanwhile").await.map(drop)
}
