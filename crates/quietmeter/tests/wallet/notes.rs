//! Purses, slots and their crossing.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_wallet::Entry;

use super::stand_in::{Act, StandIn, spend_in};
use super::*;

async fn start() -> Testbed {
    common::start(Shape::default()).await
}

/// Credit lasts for 32 s.
async fn start_with_short_epochs() -> Testbed {
    let epoch = Duration::from_secs(2);
    common::start(Shape {
        credit: Credit { epoch, lifetime: 16, ..Credit::default() },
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

#[tokio::test]
async fn copies_get_one_voucher_for_a_reference() -> Result<()> {
    let testbed = start().await;
    testbed.operator.open_payouts().await?;
    let (wallet, payee) = (testbed.wallet("w", "5").await?, "first".parse()?);
    pay(&wallet, "first").await?;
    copy(&testbed.scratch("w"), &testbed.scratch("old"))?;
    let amount = Some("2".parse()?);
    let voucher =
        eventually("gateways pay out", async || Ok(wallet.withdraw(amount, &payee).await.ok()))
            .await?;
    assert_eq!(Wallet::open(&testbed.scratch("old"))?.withdraw(amount, &payee).await?, voucher);
    // A command has another slot of purses, which hears of the payout anew.
    Cli(testbed.scratch("w")).run(&["withdraw", "2", "--payee", "first"]).await?;
    let is_a_payout = |it: &Entry| matches!(it.event, Event::Payout { .. });
    assert_eq!(wallet.history().await?.into_iter().filter(is_a_payout).count(), 1);
    let rest = wallet.withdraw(None, &"second".parse()?).await?;
    assert_eq!(rest.amount(), "2.99".parse()?);
    let balance = wallet.balance().await?;
    assert!(balance.withdrawn == 4_990_000_000 && balance.balance < DOLLAR / 100, "{balance:?}");
    Ok(())
}

/// Has a new generation begin at once.
pub async fn rotate(testbed: &mut Testbed) -> Result<()> {
    testbed.operator.rotate(true).await?.check()?;
    until_gateways_are_current(testbed).await
}

/// Pays, and checks that no more than fees is gone of `deposited`.
pub async fn assert_has_crossed(dir: &Path, deposited: u64) -> Result<()> {
    let wallet = Wallet::open(dir)?;
    assert!(pay(&wallet, "after the switch").await?.ticket.schnorr().is_none());
    wallet.gather().await?;
    let balance = wallet.balance().await?;
    assert!(
        (deposited - DOLLAR / 100..deposited).contains(&balance.balance),
        "{dir:?}: {balance:?}"
    );
    assert_eq!((balance.pending, balance.elsewhere, balance.out_of_reach), (0, 0, 0), "{dir:?}");
    Ok(())
}

#[tokio::test]
async fn purses_cross_twice_also_from_backups() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let [dir, early, bare] = ["w", "early", "bare"].map(|name| testbed.scratch(name));
    let wallet = testbed.wallet("w", "2").await?;
    copy(&dir, &early)?;
    fund(&testbed, &wallet, "1").await?;
    let late = wallet.deposit_code().await?;
    pay(&wallet, "before the switch").await?;
    drop(wallet);

    rotate(&mut testbed).await?;
    assert_has_crossed(&dir, 3 * DOLLAR).await?;
    testbed.operator.deposit(late, "4".parse()?).await?;
    fund(&testbed, &Wallet::open(&dir)?, "8").await?;
    until_gateways_are_current(&testbed).await?;
    assert_has_crossed(&early, 15 * DOLLAR).await?;

    rotate(&mut testbed).await?;
    assert_has_crossed(&dir, 15 * DOLLAR).await?;
    std::fs::create_dir(&bare)?;
    std::fs::copy(dir.join("wallet"), bare.join("wallet"))?;
    Wallet::repair(&bare, <_>::default()).await?;
    assert_has_crossed(&bare, 15 * DOLLAR).await?;
    assert_books_balance(&testbed, &Wallet::open(&bare)?).await
}

#[tokio::test]
async fn a_first_call_has_its_tree_proof_made_while_its_deposit_enters() -> Result<()> {
    let testbed = start().await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let proof = testbed.scratch("w").join("tree-proof");
    assert!(!proof.exists());
    // No spend arrives until then.
    stand_in.rule(move |request| match (spend_in(request), proof.clone()) {
        (None, _) => Act::Pass,
        (Some(_), proof) => Act::After(Box::pin(async move {
            while !proof.exists() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })),
    });
    tokio::time::timeout(quietmeter_testkit::PATIENCE, pay(&wallet, "first")).await??;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_spend_is_on_disk_before_a_gateway_sees_it() -> Result<()> {
    let testbed = start().await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (state, (report, saved)) = (testbed.scratch("w").join("state"), std::sync::mpsc::channel());
    stand_in.rule(move |request| {
        if let Some(spend) = spend_in(request) {
            let (file, wanted) = (std::fs::read_to_string(&state).unwrap(), spend.claim.state);
            let mut records = file.split('"').filter_map(|text| URL_SAFE_NO_PAD.decode(text).ok());
            report
                .send(records.any(|it| it.windows(32).any(|it| it == wanted.as_bytes())))
                .unwrap();
        }
        Act::Pass
    });
    try_join_all((0..20).map(|_| pay(&wallet, "[sim delay=100ms]"))).await?;
    let saved = Vec::from_iter(saved.try_iter());
    assert!(saved.len() >= 20 && !saved.contains(&false), "{saved:?}");

    // No crash takes back a change that the spare has too.
    drop(stand_in);
    let (history, dir) = (wallet.history().await?, testbed.scratch("w"));
    let state = std::fs::File::options().write(true).open(dir.join("state"))?;
    let last =
        std::fs::read_to_string(dir.join("state"))?.find("\nstep ").context("it has no step")?;
    state.set_len(last as u64 + 9)?;
    assert!(Wallet::open(&dir)?.history().await?.starts_with(&history));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn purses_cross_although_the_wallet_is_killed_again_and_again() -> Result<()> {
    let mut testbed = start().await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let cli = Cli(testbed.scratch("w"));
    drop(wallet_via(&testbed, "w", &[&stand_in.url]).await?);
    for amount in ["20", "5", "2"] {
        fund(&testbed, &Wallet::open(&cli.0)?, amount).await?;
    }
    until_gateways_are_current(&testbed).await?;
    cli.run(&["gather"]).await?;
    cli.call("before the switch").await?;
    cli.run(&["sign", CHAT, "--data", &chat("never sent")]).await?;
    rotate(&mut testbed).await?;
    crossing::renew_amid_kills(&cli, &stand_in, 1, 3).await?;
    payouts::assert_withdraws_all(&testbed, &cli.0, "27.99").await
}

#[tokio::test]
async fn apps_go_on_through_two_rotations() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let (answered, is_over) = (&AtomicUsize::new(0), &AtomicBool::new(false));
    let app = async |app: usize| {
        while !is_over.load(Relaxed) {
            let reply = post(&url, &chat(&format!("[sim mark=on delay=300ms] {app}")), &[]).await?;
            ensure!(reply.status() == 200, "{reply:?}");
            answered.fetch_add(1, Relaxed);
        }
        Ok(())
    };
    let rotations = async {
        for has_more in [true, true, false] {
            let goal = answered.load(Relaxed) + 12;
            eventually("calls go on", async || Ok((answered.load(Relaxed) >= goal).then_some(())))
                .await?;
            if has_more {
                rotate(&mut testbed).await?;
            }
        }
        is_over.store(true, Relaxed);
        Ok(())
    };
    tokio::try_join!(try_join_all((0..4).map(app)), rotations)?;
    assert_eq!(testbed.runs("on").await?, answered.load(Relaxed) as u64);
    assert_books_balance(&testbed, &wallet).await?;
    assert!(wallet.balance().await?.balance > 19 * DOLLAR + DOLLAR * 9 / 10);
    Ok(())
}
