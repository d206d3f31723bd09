//! A copy of a wallet that has missed a payout must not make a second one for its reference.

use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::PAGES_PATH;
use quietmeter_wallet::limits::ROUTINE_LEAVES;

use super::payout_accidents::{
    backup_of, figures, instead_of, just_enough, kill_the_ledger, until_gateways_have_copied_one,
};
use super::payouts::{CENT, fails, operator, paying, redeem, withdraw};
use super::stand_in::{Act, StandIn};
use super::*;

#[tokio::test]
async fn a_restored_wallet_knows_a_payout_by_its_second_reference() -> Result<()> {
    let testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let [early, late] = [backup_of(&testbed, &cli, "early")?, backup_of(&testbed, &cli, "late")?];
    let first = withdraw(&cli, "0.10", "typo").await?;
    let between = backup_of(&testbed, &cli, "between")?;
    let second = instead_of(&cli, "0.10", "r-1", "typo").await?;

    assert_eq!(withdraw(&early, "0.10", "typo").await?, first);
    for copy in [&early, &between] {
        assert_eq!(withdraw(copy, "0.10", "r-1").await?, second);
    }
    assert_eq!(withdraw(&between, "0.10", "typo").await?, first);
    redeem(&testbed, &second).await?;
    for amount in ["0.10", "all"] {
        fails(withdraw(&late, amount, "r-1").await, "redeemed already");
        for copy in [&between, &early] {
            assert_eq!(withdraw(copy, amount, "r-1").await?, second);
        }
    }
    assert_eq!(testbed.operator.audit().await?.paid_out, (10 * CENT).into());
    withdraw(&early, "0.10", "r-2").await?;
    assert_eq!(figures(&early, &[]).await?[1], 20 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_snapshot_with_a_larger_deposit_since_finds_the_payout_that_it_missed() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let put_back = snapshot(&cli.0)?;
    let voucher = withdraw(&cli, "0.40", "r-1").await?;
    put_back()?;
    fund(&testbed, &wallet, "5").await?;
    until_gateways_are_current(&testbed).await?;
    assert_eq!(withdraw(&cli, "0.40", "r-1").await?, voucher);
    assert_eq!(testbed.operator.audit().await?.paid_out, (40 * CENT).into());
    Ok(())
}

#[tokio::test]
async fn a_snapshot_finds_a_payout_from_a_deposit_that_it_never_saw() -> Result<()> {
    let testbed = paying().await?;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let (cli, known) = (Cli(testbed.scratch("w")), wallet.deposit_code().await?);
    let put_back = snapshot(&cli.0)?;
    fund(&testbed, &wallet, "1").await?;
    until_gateways_are_current(&testbed).await?;
    let voucher = withdraw(&cli, "0.40", "r-1").await?;
    // After so many deposits, a wallet no longer looks for other copies' codes as a routine.
    testbed.lanes(ROUTINE_LEAVES as usize + 1).await?;
    testbed.operator.deposit(known, "5".parse()?).await?;
    until_gateways_are_current(&testbed).await?;
    put_back()?;
    assert_eq!(withdraw(&cli, "0.40", "r-1").await?, voucher);
    assert_eq!(testbed.operator.audit().await?.paid_out, (40 * CENT).into());
    Ok(())
}

#[tokio::test]
async fn a_snapshot_from_between_two_references_withdraws_nothing_more() -> Result<()> {
    let testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "0.10", "typo").await?;
    let put_back = snapshot(&cli.0)?;
    let second = instead_of(&cli, "0.10", "r-1", "typo").await?;
    put_back()?;
    assert_eq!(withdraw(&cli, "0.10", "r-1").await?, second);
    assert_eq!(instead_of(&cli, "0.10", "r-1", "typo").await?, second);
    assert_eq!(testbed.operator.audit().await?.paid_out, (10 * CENT).into());
    Ok(())
}

#[tokio::test]
async fn an_emptied_snapshot_from_between_two_references_withdraws_nothing_more() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", just_enough()).await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "typo").await?;
    let put_back = snapshot(&cli.0)?;
    let second = instead_of(&cli, "1", "r-1", "typo").await?;
    put_back()?;
    fund(&testbed, &wallet, "5").await?;
    until_gateways_are_current(&testbed).await?;
    fails(withdraw(&cli, "2", "r-1").await, "is of $1.00");
    let put_back = snapshot(&cli.0)?;
    for amount in ["all", "1"] {
        assert_eq!(withdraw(&cli, amount, "r-1").await?, second);
    }
    put_back()?;
    redeem(&testbed, &second).await?;
    fails(withdraw(&cli, "1", "r-1").await, "redeemed already");
    assert_eq!(testbed.operator.audit().await?.paid_out, DOLLAR.into());
    Ok(())
}

#[tokio::test]
async fn an_emptied_wallet_withdraws_the_same_amount_again_unasked() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", just_enough()).await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "r-1").await?;
    fund(&testbed, &wallet, "1").await?;
    until_gateways_are_current(&testbed).await?;
    withdraw(&cli, "all", "r-2").await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, (2 * DOLLAR).into());
    Ok(())
}

#[tokio::test]
async fn a_snapshot_from_before_a_void_finds_the_payout_that_was_made_from_its_money() -> Result<()>
{
    let testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "30").await?, Cli(testbed.scratch("w")));
    let first = withdraw(&cli, "8", "r-1").await?;
    cli.call("hello").await?;
    let put_back = snapshot(&cli.0)?;
    operator(&testbed, &["payouts", "void", &first]).await?;
    assert_eq!(figures(&cli, &["--catch-up"]).await?[1], 0);
    redeem(&testbed, &withdraw(&cli, "8", "r-2").await?).await?;
    put_back()?;
    let again = withdraw(&cli, "8", "r-2").await;
    assert_eq!(testbed.operator.audit().await?.paid_out, (8 * DOLLAR).into());
    fails(again, "redeemed already");
    Ok(())
}

#[tokio::test]
async fn an_emptied_snapshot_that_closed_its_payout_without_the_ledger_knows_its_second_reference()
-> Result<()> {
    let mut testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "8.001").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "8", "r-1").await?;
    let put_back = snapshot(&cli.0)?;
    redeem(&testbed, &instead_of(&cli, "8", "r-2", "r-1").await?).await?;
    put_back()?;
    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    until_gateways_have_copied_one(&testbed).await?;
    kill_the_ledger(&mut testbed);
    cli.run(&["renew"]).await?;
    for node in testbed.operator.cluster.topology.clone().with_role(NodeRole::Ledger) {
        testbed.process(&node.name.to_string()).start()?;
    }
    testbed.until_healthy().await?;
    fund(&testbed, &wallet, "20").await?;
    until_gateways_are_current(&testbed).await?;
    let again = withdraw(&cli, "8", "r-2").await;
    assert_eq!(testbed.operator.audit().await?.paid_out, (8 * DOLLAR).into());
    fails(again, "redeemed already");
    Ok(())
}

/// Each takes a deposit of its own, so no spend of one gives it away to the other.
#[tokio::test]
async fn of_two_copies_that_have_both_found_a_reference_unused_one_withdraws() -> Result<()> {
    let testbed = paying().await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, one) =
        (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    fund(&testbed, &wallet, "2").await?;
    until_gateways_are_current(&testbed).await?;
    let other = backup_of(&testbed, &one, "other")?;
    let pages = tokio::sync::watch::Sender::new(0);
    stand_in.rule(move |request| {
        if request.uri().path() != PAGES_PATH {
            return Act::Pass;
        }
        pages.send_modify(|sent| *sent += 1);
        let mut sent = pages.subscribe();
        Act::After(Box::pin(async move { drop(sent.wait_for(|sent| *sent >= 2).await) }))
    });
    let (small, large) = tokio::join!(withdraw(&one, "1", "r-1"), withdraw(&other, "2", "r-1"));
    assert!(small.is_ok() != large.is_ok(), "{small:?} and {large:?}");
    let paid = if small.is_ok() { DOLLAR } else { 2 * DOLLAR };
    assert_eq!(testbed.operator.audit().await?.paid_out, paid.into());
    Ok(())
}

#[tokio::test]
async fn a_withdrawal_that_is_killed_while_its_page_is_out_holds_up_no_other() -> Result<()> {
    let testbed = paying().await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (_, cli) = (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    until_gateways_are_current(&testbed).await?;
    cli.run(&["renew"]).await?;
    let (sent, mut is_sent) = tokio::sync::watch::channel(false);
    stand_in.rule(move |request| match request.uri() == PAGES_PATH && !sent.send_replace(true) {
        true => Act::Freeze,
        false => Act::Pass,
    });
    let mut killed = cli.command(&["withdraw", "0.90", "--payee", "r-1"]).spawn()?;
    is_sent.wait_for(|it| *it).await?;
    killed.kill().await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);
    withdraw(&cli, "0.90", "r-2").await?;
    assert!(withdraw(&cli, "0.90", "r-1").await.is_err());
    assert_eq!(figures(&cli, &["--catch-up"]).await?[1], 90 * CENT);
    Ok(())
}
