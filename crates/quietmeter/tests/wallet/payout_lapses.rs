//! A payout that is closed unpaid comes back to a late wallet, and never gets two refund tickets (W9).

use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::{ErrorBody, PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::{Epoch, RefundTicket};

use super::payout_accidents::{
    backup_of, figures, kill_the_ledger, until_gateways_have_copied_one, with_a_lifetime_of,
};
use super::payouts::{CENT, fails, operator, redeem, withdraw};
use super::stand_in::{StandIn, spend_in};
use super::*;

const LIFETIME: Epoch = 10;

async fn until_epoch(testbed: &Testbed, epoch: Epoch) -> Result<()> {
    for next in testbed.head().await?.epoch..=epoch {
        eventually("an epoch", async || Ok((testbed.head().await?.epoch >= next).then_some(())))
            .await?;
    }
    until_gateways_are_current(testbed).await
}

/// An epoch may turn under any command.
async fn pay_out(cli: &Cli, amount: &str, payee: &str) -> Result<String> {
    eventually("a payout", async || Ok(withdraw(cli, amount, payee).await.ok())).await
}

/// A wallet withdraws all that it has, and next runs when that payout is past its lifetime.
async fn comes_back_after(close: impl AsyncFnOnce(&Testbed, &str) -> Result<String>) -> Result<()> {
    let testbed = with_a_lifetime_of(LIFETIME).await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let voucher = pay_out(&cli, "1", "r-1").await?;
    let (backup, made) = (backup_of(&testbed, &cli, "backup")?, testbed.head().await?.epoch);
    until_epoch(&testbed, made + 6).await?;
    close(&testbed, &voucher).await?;
    until_epoch(&testbed, made + LIFETIME + 1).await?;
    eventually("a renewal", async || Ok(cli.run(&["renew"]).await.ok())).await?;
    assert!(figures(&cli, &[]).await?[0] > 99 * CENT, "the payout is lost");
    eventually("a paid call", async || Ok(cli.call("with the payout").await.ok())).await?;
    let [balance, withdrawn] =
        eventually("the backup", async || Ok(figures(&backup, &[]).await.ok())).await?;
    assert!(balance < DOLLAR && withdrawn == 0, "{balance} and {withdrawn}");
    fails(redeem(&testbed, &voucher).await, "lapsed");
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);
    Ok(())
}

#[tokio::test]
async fn a_voided_payout_comes_back_after_its_lifetime() -> Result<()> {
    comes_back_after(async |testbed, voucher| {
        operator(testbed, &["payouts", "void", voucher, "--even-if-expired"]).await
    })
    .await
}

#[tokio::test]
async fn a_payout_that_lapsed_at_a_switch_comes_back_after_its_lifetime() -> Result<()> {
    comes_back_after(async |testbed, _| operator(testbed, &["rotate", "--now"]).await).await
}

async fn ticket_at(url: &str) -> Result<RefundTicket> {
    eventually("a refund ticket", async || Ok(fetch::ticket(&fetch::get(url).await?).ok())).await
}

#[tokio::test]
async fn a_counterfoil_gets_the_ticket_that_was_given_before_with_or_without_the_ledger()
-> Result<()> {
    let mut testbed = with_a_lifetime_of(LIFETIME).await?;
    let gateway = testbed.gateways()[0].clone();
    let stand_in = StandIn::to(&gateway).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let cli = Cli(testbed.scratch("w"));
    redeem(&testbed, &pay_out(&cli, "0.10", "paid").await?).await?;
    let (mut payouts, mut made) = (Vec::new(), 0);
    for payee in ["voided", "lapsed", "lapsed without the ledger", "not asked about"] {
        let voucher = pay_out(&cli, "0.10", &payee.replace(' ', "-")).await?;
        let seen = stand_in.take().into_iter().filter(|it| it.request.uri() == PAYOUT_PATH);
        let claim = seen.filter_map(|it| spend_in(&it.request)).next_back().unwrap().claim;
        let (nullifier, from) = (claim.nullifier.0, claim.epoch - 1);
        made = claim.epoch;
        let url =
            format!("{gateway}{REFUNDS_PATH}{nullifier}?epoch={made}&from={from}&generation=0");
        let refusal: ErrorBody = serde_json::from_slice(fetch::get(&url).await?.body())?;
        let counterfoil = refusal.error.payout.and_then(|it| it.counterfoil).unwrap();
        if payee == "voided" {
            operator(&testbed, &["payouts", "void", &voucher]).await?;
            ticket_at(&url).await?;
        }
        payouts.push((format!("{url}&counterfoil={counterfoil}"), url, counterfoil.payout().epoch));
    }
    until_epoch(&testbed, made + 1).await?;
    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    until_gateways_have_copied_one(&testbed).await?;
    ticket_at(&payouts[1].1).await?;
    kill_the_ledger(&mut testbed);
    ticket_at(&payouts[2].1).await?;
    for node in testbed.operator.cluster.topology.clone().with_role(NodeRole::Ledger) {
        testbed.process(&node.name.to_string()).start()?;
    }
    testbed.until_healthy().await?;
    until_epoch(&testbed, made + LIFETIME).await?;
    let mut are_renewed = Vec::new();
    for (by_counterfoil, _, epoch) in &payouts {
        let ticket = ticket_at(by_counterfoil).await?;
        assert_eq!(ticket_at(by_counterfoil).await?, ticket);
        are_renewed.push(ticket.refund.epoch != *epoch);
    }
    assert_eq!(are_renewed, [false, false, false, true]);
    Ok(())
}
