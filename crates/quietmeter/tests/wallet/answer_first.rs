//! An app has its answer while the store has yet to settle the call.

use quietmeter::local::Shape;
use rustix::process::Signal;

use super::cut_replies::as_an_sdk;
use super::slow_lines::AT_LAST;
use super::*;

fn signal_the_store(testbed: &mut Testbed, signal: Signal) {
    (0..3).for_each(|node| testbed.process(&format!("store-{node}")).signal(signal));
}

/// A reply that is whole although the store was frozen as soon as its backend had begun. It stays frozen.
async fn past_a_frozen_store(
    testbed: &mut Testbed,
    url: &str,
    (path, body): (&str, &str),
    mark: &str,
) -> Result<Response<Bytes>> {
    let freeze = async {
        until_runs(testbed, mark, 1).await?;
        signal_the_store(testbed, Signal::STOP);
        anyhow::Ok(())
    };
    let (reply, ()) = tokio::try_join!(as_an_sdk(url, path, body, 0), freeze)?;
    assert_eq!(reply.status(), 200, "{mark}");
    Ok(reply)
}

fn job(mark: &str) -> (&'static str, String) {
    let prompt = format!("[sim mark={mark} tokens=7 delay=1s]");
    match mark {
        "stream" => (CHAT, chat(&prompt).replacen('{', r#"{"stream":true,"#, 1)),
        "chat" => (CHAT, chat(&prompt)),
        _ => ("/echo", prompt),
    }
}

async fn calls_in(wallet: &Wallet) -> Result<Vec<quietmeter_wallet::Entry>> {
    let history = wallet.history().await?.into_iter();
    Ok(history.filter(|it| matches!(it.event, Event::Call { .. })).collect())
}

#[tokio::test]
async fn an_answer_does_not_wait_for_the_store_and_its_receipt_and_the_history_do() -> Result<()> {
    let mut testbed = common::start(Shape { relays: 1, ..Shape::default() }).await;
    let wallet = testbed.wallet("w", "1").await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    for (earlier, mark) in ["chat", "stream", "echo"].into_iter().enumerate() {
        let (path, body) = job(mark);
        let reply = past_a_frozen_store(&mut testbed, &url, (path, &body), mark).await?;
        assert!(!reply.headers().contains_key("quietmeter-cost"));
        assert!(mark != "stream" || reply.body().ends_with(b"data: [DONE]\n\n"), "{reply:?}");
        let receipt = format!("{url}{}", reply.headers()["quietmeter-receipt"].to_str()?);
        let thaw = async {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            signal_the_store(&mut testbed, Signal::CONT);
        };
        let began = std::time::Instant::now();
        let history = async { (calls_in(&wallet).await, began.elapsed()) };
        let (receipt, (calls, waited), ()) = tokio::join!(fetch::get(&receipt), history, thaw);
        let receipt: Value = serde_json::from_slice(receipt?.body())?;
        // The history waits only so long, and the store may be slow to wake.
        let gave_up = waited >= quietmeter_wallet::limits::RECEIPT_TIME;
        let calls = if gave_up { calls_in(&wallet).await? } else { calls? };
        // A gateway that had waited would have given up on the store, and its counts would be lost.
        assert_eq!(receipt["output_tokens"].as_u64(), (mark != "echo").then_some(7), "{mark}");
        assert_eq!(calls.len(), earlier + 1);
        assert_eq!(receipt["cost"], calls[earlier].amount);
        assert_ne!(calls[earlier].amount, 0, "{mark} was settled in time");
    }
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_proxy_that_dies_between_an_answer_and_its_ticket_loses_nothing() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let address = super::proxy_restarts::fixed_address(&testbed)?;
    let (mut proxy, url) = cli.serve(&address, &[]).await?;
    let (path, body) = job("echo");
    past_a_frozen_store(&mut testbed, &url, (path, &body), "echo").await?;
    proxy.kill().await?;
    signal_the_store(&mut testbed, Signal::CONT);

    // The app has had its answer, so the same request is a new call.
    let (_proxy, url) = cli.serve(&address, &[]).await?;
    let again = tokio::time::timeout(AT_LAST, as_an_sdk(&url, path, &body, 0)).await??;
    assert_eq!((again.status().as_u16(), testbed.runs("echo").await?), (200, 2));
    let is_settled = async || Ok((wallet.balance().await?.pending == 0).then_some(()));
    eventually("nothing is pending", is_settled).await?;
    let charges: Vec<_> = calls_in(&wallet).await?.iter().map(|it| it.amount).collect();
    assert_eq!(charges, [FEE + 1_000_000; 2]);
    assert_books_balance(&testbed, &wallet).await
}
