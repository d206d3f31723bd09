//! A payout that is closed unpaid comes back to a late wallet, and never gets two refund tickets (W9).

use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::{ErrorBody, PAGES_PATH, PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::{Epoch, Money, RefundTicket};

use super::payout_accidents::{
    backup_of, figures, just_enough, kill_the_ledger, stepped_with_a_lifetime_of,
    until_gateways_have_copied_one,
};
use super::payouts::{CENT, fails, operator, paying, redeem, withdraw};
use super::stand_in::{Act, StandIn, spend_in};
use super::*;

const LIFETIME: Epoch = 10;

/// A wallet withdraws all that it has, and next runs when that payout is past its lifetime.
async fn comes_back_after(close: impl AsyncFnOnce(&Testbed, &str) -> Result<String>) -> Result<()> {
    let testbed = stepped_with_a_lifetime_of(LIFETIME).await?;
    let (_, cli) = (testbed.wallet("w", just_enough()).await?, Cli(testbed.scratch("w")));
    let voucher = withdraw(&cli, "1", "r-1").await?;
    let (backup, made) = (backup_of(&testbed, &cli, "backup")?, testbed.head().await?.epoch);
    common::step_to(&testbed, made + 6).await?;
    close(&testbed, &voucher).await?;
    common::step_to(&testbed, made + LIFETIME + 1).await?;
    until_renewed(&cli).await?;
    assert!(figures(&cli, &[]).await?[0] > 99 * CENT, "the payout is lost");
    eventually("a paid call", async || Ok(cli.call("with the payout").await.ok())).await?;
    let [balance, withdrawn] =
        eventually("the backup", async || Ok(figures(&backup, &[]).await.ok())).await?;
    let deposit = just_enough().parse::<Money>()?.nanos();
    assert!(balance < deposit && withdrawn == 0, "{balance} and {withdrawn}");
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

async fn start_the_ledger(testbed: &mut Testbed) -> Result<()> {
    for node in testbed.operator.cluster.topology.clone().with_role(NodeRole::Ledger) {
        testbed.process(&node.name.to_string()).start()?;
    }
    testbed.until_healthy().await.map(drop)
}

fn is_a_look_up(request: &http::Request<Bytes>) -> bool {
    request.uri().path().starts_with(REFUNDS_PATH)
}

/// Whether it asks about a payout. Every command may look up the common lanes.
fn names_the_customer(request: &http::Request<Bytes>) -> bool {
    is_a_look_up(request) && request.uri().to_string().contains("counterfoil")
}

/// A wallet behind a stand-in that has withdrawn $1, which is all but its fees, and the voucher.
async fn emptied() -> Result<(Testbed, StandIn, Cli, String)> {
    let testbed = paying().await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::direct([&*stand_in.url])).await?;
    fund(&testbed, &wallet, just_enough()).await?;
    let cli = Cli(testbed.scratch("w"));
    let voucher = withdraw(&cli, "1", "r-1").await?;
    Ok((testbed, stand_in, cli, voucher))
}

async fn until_renewed(cli: &Cli) -> Result<()> {
    eventually("a renewal", async || Ok(cli.run(&["renew"]).await.ok())).await.map(drop)
}

/// Its refund now expires a lifetime after the payout, so an owner who has renewed must not be without it.
#[tokio::test]
async fn a_renewal_fetches_a_void_whose_answer_was_lost() -> Result<()> {
    for is_killed in [false, true] {
        let (testbed, stand_in, cli, voucher) = emptied().await?;
        operator(&testbed, &["payouts", "void", &voucher]).await?;
        let (asked, has_asked) = tokio::sync::watch::channel(false);
        stand_in.rule(move |request| {
            if !names_the_customer(request) {
                return Act::Pass;
            }
            asked.send_replace(true);
            if is_killed { Act::Freeze } else { Act::LoseReply }
        });
        let repeat = async || {
            let mut command = cli.command(&["withdraw", "1", "--payee", "r-1"]);
            let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
            let mut has_asked = has_asked.clone();
            let asks = async { has_asked.wait_for(|it| *it && is_killed).await.map(drop) };
            tokio::select! {
                ended = process.wait() => drop(ended?),
                _ = asks => process.kill().await?,
            }
            Ok((*has_asked.borrow()).then_some(()))
        };
        eventually("a look-up with no answer", repeat).await?;
        stand_in.rule(|_| Act::Pass);
        until_renewed(&cli).await?;
        let [balance, withdrawn] = figures(&cli, &[]).await?;
        assert!(balance >= DOLLAR && withdrawn == 0, "{balance} and {withdrawn}");
    }
    Ok(())
}

#[tokio::test]
async fn a_renewal_asks_about_a_young_payout_only_until_the_ledger_has_answered() -> Result<()> {
    let (mut testbed, stand_in, cli, voucher) = emptied().await?;
    kill_the_ledger(&mut testbed);
    until_renewed(&cli).await?;
    assert_eq!(withdraw(&cli, "1", "r-1").await?, voucher);
    fails(cli.run(&["renew"]).await, "$1.00 is not renewed yet");
    start_the_ledger(&mut testbed).await?;
    until_renewed(&cli).await?;
    // A look-up that is slow to arrive could be taken for the next command's.
    let quiet = async || {
        stand_in.take();
        cli.run(&["renew"]).await?;
        Ok((!stand_in.take().iter().any(|it| names_the_customer(&it.request))).then_some(()))
    };
    eventually("a renewal that does not name the customer", quiet).await
}

async fn ticket_at(url: &str) -> Result<RefundTicket> {
    eventually("a refund ticket", async || Ok(fetch::ticket(&fetch::get(url).await?).ok())).await
}

#[tokio::test]
async fn a_counterfoil_gets_the_ticket_that_was_given_before_with_or_without_the_ledger()
-> Result<()> {
    let mut testbed = stepped_with_a_lifetime_of(LIFETIME).await?;
    let gateway = testbed.gateways()[0].clone();
    let stand_in = StandIn::to(&gateway).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let cli = Cli(testbed.scratch("w"));
    redeem(&testbed, &withdraw(&cli, "0.10", "paid").await?).await?;
    let (mut payouts, mut given, mut made) = (Vec::new(), Vec::new(), 0);
    for payee in ["voided", "lapsed", "lapsed without the ledger", "not asked about"] {
        let voucher = withdraw(&cli, "0.10", &payee.replace(' ', "-")).await?;
        let seen = stand_in.take().into_iter().filter(|it| it.request.uri() == PAYOUT_PATH);
        let claim = seen.filter_map(|it| spend_in(&it.request)).next_back().unwrap().claim;
        let (nullifier, from) = (claim.nullifier.0, claim.epoch - 1);
        made = claim.epoch;
        let url =
            format!("{gateway}{REFUNDS_PATH}{nullifier}?epoch={made}&from={from}&generation=0");
        let refusal: ErrorBody = serde_json::from_slice(fetch::get(&url).await?.body())?;
        let counterfoil = refusal.error.payout.and_then(|it| it.counterfoil).unwrap();
        if payee == "voided" {
            operator(&testbed, &["payouts", "void", &voucher, "--even-if-expired"]).await?;
            given.push(ticket_at(&url).await?);
        }
        payouts.push((format!("{url}&counterfoil={counterfoil}"), url, counterfoil.payout().epoch));
    }
    common::step_to(&testbed, made + 1).await?;
    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    until_gateways_have_copied_one(&testbed).await?;
    given.push(ticket_at(&payouts[1].1).await?);
    kill_the_ledger(&mut testbed);
    given.push(ticket_at(&payouts[2].1).await?);
    start_the_ledger(&mut testbed).await?;
    common::step_to(&testbed, made + LIFETIME).await?;
    let mut are_renewed = Vec::new();
    for (by_counterfoil, _, epoch) in &payouts {
        let ticket = ticket_at(by_counterfoil).await?;
        assert_eq!(ticket_at(by_counterfoil).await?, ticket);
        assert!(given.get(are_renewed.len()).is_none_or(|it| *it == ticket));
        are_renewed.push(ticket.refund.epoch != *epoch);
    }
    // A payout that has lapsed is of its generation's last epoch whenever it is asked for (W12).
    assert_eq!(are_renewed[1..], [true; 3]);
    Ok(())
}

/// No page says that the payout was made, so the other device tries to cancel it, and meets its refund ticket.
#[tokio::test]
async fn a_device_gathers_a_voided_payout_that_it_never_heard_of() -> Result<()> {
    let testbed = stepped_with_a_lifetime_of(365).await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let cli = Cli(testbed.scratch("w"));
    let other = backup_of(&testbed, &cli, "other")?;
    let mut is_made = false;
    stand_in.rule(move |request| {
        is_made |= request.uri() == PAYOUT_PATH && spend_in(request).is_some();
        if is_made && request.uri() == PAGES_PATH { Act::LoseRequest } else { Act::Pass }
    });
    let voucher = withdraw(&cli, "0.50", "r-1").await?;
    stand_in.rule(|_| Act::Pass);
    common::step_to(&testbed, testbed.head().await?.epoch + 2).await?;
    operator(&testbed, &["payouts", "void", &voucher]).await?;
    let gather = async || match other.run(&["gather"]).await {
        Err(cause) if cause.to_string().contains("refund ticket") => Err(cause),
        outcome => Ok(outcome.ok()),
    };
    eventually("a gathering", gather).await?;
    assert!(figures(&other, &[]).await?[0] > 99 * CENT, "the payout is lost");
    Ok(())
}
