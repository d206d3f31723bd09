//! Wallets whose provider changes its refund key.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, Credit};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, NOTICES_PATH, TILES_PATH, key_path};
use quietmeter_protocol::{Generation, Notices, Spend, Statement};
use quietmeter_wallet::{Error, Options, Purpose};

use super::stand_in::{Act, StandIn, spend_in};
use super::*;

async fn rotate(testbed: &Testbed, options: &[&str]) -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    command.args(["rotate", "--cluster"]).arg(testbed.directory()).args(options);
    let output = command.kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Returns once wallets can see the switch.
pub async fn rotate_now(testbed: &Testbed) -> Result<()> {
    rotate(testbed, &["--now"]).await?;
    until_gateways_are_current(testbed).await
}

/// The wallet's state as it was last saved whole.
pub fn state(dir: &Path) -> Result<Value> {
    let text = std::fs::read_to_string(dir.join("state"))?;
    Ok(serde_json::from_str(text.lines().find(|it| it.starts_with('{')).context("it is empty")?)?)
}

/// Puts `saved` in place of a wallet's state, in the format of 0.2.0.
pub fn put_state(dir: &Path, saved: &Value) -> Result<()> {
    let sum = blake3::hash(format!("state 1\n{saved}").as_bytes());
    std::fs::write(dir.join("state"), format!("quietmeter-wallet 1 {sum}\n{saved}"))?;
    Ok(std::fs::remove_file(dir.join("state.spare"))?)
}

/// Waits until the wallet in `dir` has seen a head of `generation`, and returns its balance.
async fn balance_in(generation: Generation, dir: &Path) -> Result<u64> {
    let wallet = Wallet::open(dir)?;
    eventually("the wallet sees the switch", async || {
        let balance = wallet.balance().await?;
        let switches = state(dir)?["state"]["schedule"].as_array().context("no schedule")?.len();
        Ok((switches == generation as usize).then_some(balance.balance))
    })
    .await
}

async fn has_sent_to_a_gate(wallet: &Wallet) -> Result<bool> {
    let crossing = Event::Fee { purpose: Purpose::Cross };
    Ok(wallet.history().await?.iter().any(|it| it.event == crossing))
}

async fn top_up(testbed: &Testbed, wallet: &Wallet, amount: &str) -> Result<()> {
    let before = wallet.balance().await?.balance;
    fund(testbed, wallet, amount).await?;
    let has_grown = async || Ok((wallet.balance().await?.balance > before).then_some(()));
    eventually("the top-up is seen", has_grown).await
}

/// Runs `renew` until it ends by itself. Each other process dies at a gate, or at a spend after the first few
/// that are `spared`: before that arrives, or before its refund does.
pub async fn renew_amid_kills(
    cli: &Cli,
    stand_in: &StandIn,
    generation: Generation,
    spared: usize,
) -> Result<()> {
    let (mut kills, mut gates_cut, mut said) = (0, 0, String::new());
    let done = loop {
        let (arrived, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
        let (mut spends, cuts_a_gate) = (0, gates_cut < 3);
        stand_in.rule(move |request| {
            spends += usize::from(spend_in(request).is_some());
            let is_last = |it: Spend| it.proof.of_notes().is_some();
            let is_gate = request.uri() == BRIDGE_PATH && spend_in(request).is_some_and(is_last);
            let is_due =
                spends > spared && request.uri() == BUILT_IN_PATH || is_gate && cuts_a_gate;
            if !is_due {
                return Act::Pass;
            }
            let _ = arrived.send(is_gate);
            // Gates of notes are passed side by side, so one cut that let them arrive could be the last.
            let arrives = if is_gate { gates_cut == 2 } else { kills % 2 == 1 };
            if arrives { Act::LoseReply } else { Act::Freeze }
        });
        let mut renew = cli.command(&["renew"]).stderr(Stdio::piped()).spawn()?;
        let mut stderr = renew.stderr.take().unwrap();
        let ended = tokio::select! {
            status = renew.wait() => Some(status?),
            Some(is_gate) = arrivals.recv() => {
                renew.kill().await?;
                // Dropping the rule ends the arrivals, among which a gate's may not have been the first.
                stand_in.rule(|_| Act::Freeze);
                let is_gate = is_gate || std::iter::from_fn(|| arrivals.try_recv().ok()).any(|it| it);
                (kills, gates_cut) = (kills + 1, gates_cut + usize::from(is_gate));
                None
            }
        };
        tokio::io::AsyncReadExt::read_to_string(&mut stderr, &mut said).await?;
        if let Some(status) = ended {
            break status;
        }
    };
    assert!(done.success() && kills >= 4 && gates_cut == 3, "{kills} kills: {said}");
    let checked = format!("the bridge to generation {generation} cannot leak");
    for words in ["changed its refund key", "to go, in ", &checked] {
        assert!(said.contains(words), "`{words}` is not in: {said}");
    }
    stand_in.rule(|_| Act::Pass);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_planned_rotation_under_load_and_faults_fails_no_call() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(8), ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let (wallet, cli) = (testbed.wallet("w", "5").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let (answered, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    // It retries what an SDK would.
    let caller = async |number: usize| {
        let mut marks = Vec::new();
        while !is_over.load(Ordering::Relaxed) {
            let mark = format!("c{number}x{}", marks.len());
            let reply = post(&url, &chat(&format!("[sim mark={mark} delay=200ms]")), &[]).await?;
            if reply.status() == 200 {
                answered.fetch_add(1, Ordering::Relaxed);
                marks.push(mark);
            } else {
                ensure!(reply.headers()["x-should-retry"] == "true", "{reply:?}");
            }
        }
        anyhow::Ok(marks)
    };
    let more_calls = async || {
        let wanted = answered.load(Ordering::Relaxed) + 12;
        let reached = async || Ok((answered.load(Ordering::Relaxed) >= wanted).then_some(()));
        eventually("calls are answered", reached).await
    };
    let operator = async {
        more_calls().await?;
        testbed.process("store-0").kill();
        testbed.process("ledger-0").kill();
        more_calls().await?;
        rotate(&testbed, &[]).await?;
        testbed.process("store-0").start()?;
        testbed.process("ledger-0").start()?;
        let has_crossed = async || Ok(has_sent_to_a_gate(&wallet).await?.then_some(()));
        eventually("the wallet crosses", has_crossed).await?;
        more_calls().await?;
        is_over.store(true, Ordering::Relaxed);
        anyhow::Ok(())
    };
    let (marks, ()) = tokio::try_join!(try_join_all((0..6).map(caller)), operator)?;
    for mark in marks.concat() {
        assert_eq!(testbed.runs(&mark).await?, 1, "{mark}");
    }
    testbed.until_healthy().await?;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_switch_waits_for_no_running_call_and_voids_a_signed_one() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let (request, gateway) = (Request::post(CHAT, chat("signed"))?, &testbed.gateways()[0]);
    let send = async |spend: Spend| {
        let authorization = spend.to_authorization();
        anyhow::Ok(
            post(gateway, &chat("signed"), &[("authorization", &authorization)]).await?.status(),
        )
    };
    let stale = wallet.sign(&request).await?;
    // At a fixed price, so that hanging up ends the call.
    let (caller, stuck) = (wallet.clone(), Request::post("/echo", "[sim mark=long delay=9m]")?);
    let long = tokio::spawn(async move { caller.call(&stuck).await.map(drop) });
    until_runs(&testbed, "long", 1).await?;
    rotate_now(&testbed).await?;
    assert_eq!(send(stale).await?, 410);

    balance_in(1, &testbed.scratch("w")).await?;
    wallet.upkeep().await?;
    assert!(has_sent_to_a_gate(&wallet).await?);
    long.abort();
    assert_eq!(send(wallet.sign(&request).await?).await?, 200);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn notes_cross_beside_a_running_call_and_its_money_follows() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let (caller, stuck) = (wallet.clone(), Request::post("/echo", "[sim mark=long delay=9m]")?);
    let long = tokio::spawn(async move { caller.call(&stuck).await.map(drop) });
    until_runs(&testbed, "long", 1).await?;
    rotate_now(&testbed).await?;
    balance_in(1, &testbed.scratch("w")).await?;
    let paid = tokio::time::timeout(Duration::from_secs(120), pay(&wallet, "beside it")).await;
    paid.context("a call waits for another to end")??;
    assert!(!long.is_finished());

    long.abort();
    assert_books_balance(&testbed, &wallet).await?;
    // A renewal fails while any money is under the old key.
    eventually("the rest has crossed", async || Ok(wallet.renew().await.ok().map(drop))).await?;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_is_checked_and_a_rival_notice_halts_the_wallet() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, dir) = (wallet_via(&testbed, "w", &[&stand_in.url]).await?, testbed.scratch("w"));
    pay(&wallet, "before").await?;
    drop(wallet);
    let get = async |path: &str| {
        anyhow::Ok(
            fetch::get(&format!("{}{path}", testbed.gateways()[0])).await?.into_body().to_vec(),
        )
    };
    let before = get(NOTICES_PATH).await?;
    rotate_now(&testbed).await?;

    stand_in.replace(NOTICES_PATH, before);
    let stale = pay(&Wallet::open(&dir)?, "stale").await.unwrap_err().downcast::<Error>()?;
    assert!(matches!(stale, Error::NoNotice(1)) && stale.is_transient(), "{stale}");

    let cluster = &testbed.operator.cluster;
    let head_key = Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?;
    let rival = Notices::begin(&cluster.deployment, &head_key, head_key.public(), [2; 32])?;
    stand_in.replace(NOTICES_PATH, rival.to_bytes());
    assert_fails_with(pay(&Wallet::open(&dir)?, "rival").await, "two different notices");
    stand_in.rule(|_| Act::Pass);
    assert_fails_with(pay(&Wallet::open(&dir)?, "halted").await, "has stopped spending");
    assert_eq!(std::fs::read_to_string(dir.join("notices.rival"))?.lines().count(), 2);
    Wallet::repair(&dir, Options::default()).await?;

    let (bridge, other) =
        (key_path(1, Statement::Bridge), get(&key_path(1, Statement::Spend)).await?);
    stand_in.rule(move |request| match request.uri() == &*bridge {
        true => Act::Reply(200, other.clone().into()),
        false => Act::Pass,
    });
    assert_fails_with(pay(&Wallet::open(&dir)?, "another key").await, "the proving key is refused");
    assert!(!dir.join("bridge-key-1").exists());
    stand_in.rule(|_| Act::Pass);
    notes::assert_has_crossed(&dir, DOLLAR).await?;

    // Both can be fetched again, so neither needs a repair.
    for name in ["proving-key-1", "notices"] {
        std::fs::write(dir.join(name), "damaged")?;
    }
    notes::assert_has_crossed(&dir, DOLLAR).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_altered_proving_key_is_fetched_from_another_source() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let (one, other) = (StandIn::to(gateway).await?, StandIn::to(gateway).await?);
    let wallet = wallet_via(&testbed, "w", &[&one.url, &other.url]).await?;
    pay(&wallet, "before").await?;
    rotate_now(&testbed).await?;

    // Whichever is asked first keeps lying.
    let liar = std::sync::Arc::new(std::sync::OnceLock::new());
    for (number, stand_in) in [&one, &other].into_iter().enumerate() {
        let (liar, bridge) = (liar.clone(), key_path(1, Statement::Bridge));
        stand_in.rule(move |request| {
            match request.uri() == &*bridge && *liar.get_or_init(|| number) == number {
                true => Act::Reply(200, "another key".into()),
                false => Act::Pass,
            }
        });
    }
    pay(&Wallet::open(&testbed.scratch("w"))?, "after").await?;
    assert!(liar.get().is_some());
    Ok(())
}

#[tokio::test]
async fn a_command_says_when_purses_have_crossed_and_deletes_the_key_of_the_gates() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    drop(testbed.wallet("w", "1").await?);
    let cli = Cli(testbed.scratch("w"));
    cli.run(&["renew"]).await?;
    rotate_now(&testbed).await?;
    balance_in(1, &cli.0).await?;
    let said = String::from_utf8(cli.command(&["renew"]).output().await?.stderr)?;
    assert!(said.contains("$0.99999 to go, in 1 lane") && said.contains("has moved"), "{said}");
    assert!(cli.0.join("proving-key-1").exists() && !cli.0.join("bridge-key-1").exists());
    Ok(())
}

#[tokio::test]
async fn a_proxy_starts_offline_without_the_new_proving_key() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    rotate_now(&testbed).await?;
    balance_in(1, &cli.0).await?;
    testbed.process("relay-0").kill();
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    testbed.process("relay-0").start()?;
    let pays = async || Ok((post(&url, &chat("hello"), &[]).await?.status() == 200).then_some(()));
    eventually("the proxy pays", pays).await
}

#[tokio::test]
async fn a_crossing_reads_the_deposits_of_others_only_once_it_meets_another_copy() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let original = wallet_via(&testbed, "original", &[&stand_in.url]).await?;
    pay(&original, "first").await?;
    copy(&testbed.scratch("original"), &testbed.scratch("copy"))?;
    let (other, others) = (Wallet::open(&testbed.scratch("copy"))?, 5000);
    other.balance().await?;
    testbed.lanes(others).await?;
    until_gateways_are_current(&testbed).await?;
    original.balance().await?;

    rotate_now(&testbed).await?;
    stand_in.take();
    original.upkeep().await?;
    let tiles =
        stand_in.take().into_iter().filter(|it| it.request.uri().path().starts_with(TILES_PATH));
    assert!(tiles.map(|seen| seen.reply_bytes).sum::<usize>() < 20 * others);

    // The original has not seen this deposit, and meets the copy only in its next crossing.
    top_up(&testbed, &other, "2").await?;
    pay(&other, "by the copy").await?;
    other.renew().await?;
    rotate_now(&testbed).await?;
    other.renew().await?;
    original.upkeep().await?;
    assert!(original.balance().await?.balance > 3 * DOLLAR - DOLLAR / 100);
    Ok(())
}
