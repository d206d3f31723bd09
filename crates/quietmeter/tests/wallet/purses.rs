//! The purses' own work when its answers go wrong, and what a wallet of notes tells of its past.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use quietmeter::local::Shape;

use super::payouts::{add_up, redeem, withdraw};
use super::stand_in::{Act, StandIn, spend_in};
use super::*;

async fn start() -> Result<Testbed> {
    let testbed = common::start(Shape::default()).await;
    testbed.operator.open_payouts().await?;
    Ok(testbed)
}

#[tokio::test]
async fn a_split_whose_answer_lacks_its_ticket_or_breaks_off_holds_up_no_call() -> Result<()> {
    let testbed = start().await?;
    // The first is what a gateway sends when the store is slow to settle.
    let faults: [fn(&mut http::Response<Bytes>); 2] = [
        |reply| {
            reply.headers_mut().remove(CONTENT_LENGTH);
            *reply.body_mut() = "{}".into();
        },
        |reply| {
            reply.headers_mut().remove(CONTENT_LENGTH);
            *reply.body_mut() = vec![b' '; 1 << 17].into();
        },
    ];
    for (name, fault) in ["bare", "broken"].into_iter().zip(faults) {
        let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
        let wallet = wallet_via(&testbed, name, &[&stand_in.url]).await?;
        let (mut spoilt, (count, counted)) = (HashSet::new(), std::sync::mpsc::channel());
        stand_in.rule(move |request| match spend_in(request) {
            Some(spend) if spend.lanes() > 1 && spoilt.insert(spend.claim.salt) => {
                count.send(()).map_or(Act::Pass, |()| Act::Alter(fault))
            }
            _ => Act::Pass,
        });
        tokio::time::timeout(Duration::from_secs(120), pay(&wallet, name)).await??;
        assert_eq!(counted.try_iter().count(), 1, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn a_backup_without_the_history_file_carries_the_balance_over() -> Result<()> {
    let testbed = start().await?;
    let (wallet, dir) = (testbed.wallet("w", "1").await?, testbed.scratch("w"));
    for call in 0..40 {
        pay(&wallet, &call.to_string()).await?;
    }
    // This writes the whole state, and files the entries away.
    fund(&testbed, &wallet, "1").await?;
    wallet.gather().await?;
    add_up(&testbed, &wallet).await?;
    let whole = wallet.history().await?;
    drop(wallet);
    std::fs::remove_file(dir.join("history"))?;
    let shown = Wallet::open(&dir)?.history().await?;
    let (gone, kept) = whole.split_at(whole.len() + 1 - shown.len());
    let [paid_in, charged] = [true, false].map(|wanted| {
        let entries = gone.iter().filter(|it| (it.event == Event::Deposit) == wanted);
        entries.map(|it| it.amount).sum::<u64>()
    });
    assert_eq!((&shown[0].event, shown[0].amount), (&Event::CarriedOver, paid_in - charged));
    assert_eq!(&shown[1..], kept);
    Ok(())
}

#[tokio::test]
async fn after_a_change_of_key_a_redeemed_reference_keeps_its_voucher_and_a_lapsed_one_is_free()
-> Result<()> {
    let testbed = start().await?;
    let (wallet, cli) = (testbed.wallet("w", "10").await?, Cli(testbed.scratch("w")));
    for round in 1..=2 {
        until_gateways_are_current(&testbed).await?;
        let [paid, held] = ["paid", "held"].map(|it| format!("{it}-{round}"));
        let voucher = withdraw(&cli, "1", &paid).await?;
        let lapsed = withdraw(&cli, "2", &held).await?;
        assert_eq!(redeem(&testbed, &voucher).await?["status"], "redeemed");
        testbed.operator.rotate(true).await?.check()?;
        until_gateways_are_current(&testbed).await?;

        // The library keeps its slot, so each command needs another.
        wallet.balance().await?;
        assert!(pay(&wallet, "under the new key").await?.ticket.schnorr().is_none());
        assert_eq!(withdraw(&cli, "1", &paid).await?, voucher, "{round}");
        let again = withdraw(&cli, "2", &held).await?;
        assert_ne!(again, lapsed, "{round}");
        assert_eq!(withdraw(&cli, "2", &held).await?, again, "{round}");
        assert_eq!(redeem(&testbed, &again).await?["status"], "redeemed");
    }
    assert_eq!(add_up(&testbed, &wallet).await?, 6 * DOLLAR);
    Ok(())
}

#[tokio::test]
async fn gather_collects_a_signed_spend_that_was_sent_and_names_one_that_was_not() -> Result<()> {
    let testbed = start().await?;
    let wallet = testbed.wallet("w", "1").await?;
    let spend = wallet.sign(&Request::post(CHAT, chat("signed"))?).await?;
    assert_fails_with(wallet.gather().await, "has not been sent");
    testbed.settle(&testbed.gateways()[0], &spend, &chat("signed")).await?;
    wallet.gather().await?;
    assert_books_balance(&testbed, &wallet).await
}
