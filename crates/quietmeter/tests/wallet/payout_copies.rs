//! A copy of a wallet that has missed a payout must not make a second one for its reference.

use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::{PAGES_PATH, SLIPS_PATH};
use quietmeter_wallet::limits::ROUTINE_LEAVES;

use super::payout_accidents::{
    backup_of, figures, instead_of, kill_the_ledger, until_gateways_have_copied_one,
};
use super::payouts::{CENT, fails, operator, paying_by, redeem, withdraw};
use super::stand_in::{Act, StandIn};
use super::*;

async fn a_restored_wallet_knows_a_payout_by_its_second_reference(scheme: Scheme) -> Result<()> {
    let testbed = paying_by(scheme).await?;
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
common::under_each_scheme!(a_restored_wallet_knows_a_payout_by_its_second_reference);

async fn a_snapshot_with_a_larger_deposit_since_finds_the_payout_that_it_missed(
    scheme: Scheme,
) -> Result<()> {
    let testbed = paying_by(scheme).await?;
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
common::under_each_scheme!(a_snapshot_with_a_larger_deposit_since_finds_the_payout_that_it_missed);

async fn a_snapshot_finds_a_payout_from_a_deposit_that_it_never_saw(scheme: Scheme) -> Result<()> {
    let testbed = paying_by(scheme).await?;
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
common::under_each_scheme!(a_snapshot_finds_a_payout_from_a_deposit_that_it_never_saw);

async fn a_snapshot_from_between_two_references_withdraws_nothing_more(
    scheme: Scheme,
) -> Result<()> {
    let testbed = paying_by(scheme).await?;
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
common::under_each_scheme!(a_snapshot_from_between_two_references_withdraws_nothing_more);

#[tokio::test]
async fn an_emptied_snapshot_from_between_two_references_withdraws_nothing_more() -> Result<()> {
    let testbed = paying_by(Scheme::Groth16).await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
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
    let testbed = paying_by(Scheme::Groth16).await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "r-1").await?;
    fund(&testbed, &wallet, "1").await?;
    until_gateways_are_current(&testbed).await?;
    withdraw(&cli, "all", "r-2").await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, (2 * DOLLAR).into());
    Ok(())
}

async fn a_snapshot_from_before_a_void_finds_the_payout_that_was_made_from_its_money(
    scheme: Scheme,
) -> Result<()> {
    let testbed = paying_by(scheme).await?;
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
common::under_each_scheme!(
    a_snapshot_from_before_a_void_finds_the_payout_that_was_made_from_its_money
);

#[tokio::test]
async fn an_emptied_snapshot_that_closed_its_payout_without_the_ledger_knows_its_second_reference()
-> Result<()> {
    let mut testbed = paying_by(Scheme::Groth16).await?;
    let (wallet, cli) = (testbed.wallet("w", "8").await?, Cli(testbed.scratch("w")));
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
async fn of_two_copies_that_have_both_found_a_reference_unused_one_withdraws(
    scheme: Scheme,
) -> Result<()> {
    let testbed = paying_by(scheme).await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, one) =
        (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    fund(&testbed, &wallet, "2").await?;
    until_gateways_are_current(&testbed).await?;
    let other = backup_of(&testbed, &one, "other")?;
    let slips = tokio::sync::watch::Sender::new(0);
    stand_in.rule(move |request| {
        if ![SLIPS_PATH, PAGES_PATH].contains(&request.uri().path()) {
            return Act::Pass;
        }
        slips.send_modify(|sent| *sent += 1);
        let mut sent = slips.subscribe();
        Act::After(Box::pin(async move { drop(sent.wait_for(|sent| *sent >= 2).await) }))
    });
    let (small, large) = tokio::join!(withdraw(&one, "1", "r-1"), withdraw(&other, "2", "r-1"));
    assert!(small.is_ok() != large.is_ok(), "{small:?} and {large:?}");
    let paid = if small.is_ok() { DOLLAR } else { 2 * DOLLAR };
    assert_eq!(testbed.operator.audit().await?.paid_out, paid.into());
    Ok(())
}
common::under_each_scheme!(of_two_copies_that_have_both_found_a_reference_unused_one_withdraws);

#[tokio::test]
async fn nothing_leaves_while_slips_fail_and_all_of_a_deposit_can_leave_afterwards() -> Result<()> {
    let testbed = paying_by(Scheme::Groth16).await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (_, cli) = (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    let garbled = |reply: &mut Response<Bytes>| *reply.body_mut() = "{".into();
    for path in [PAGES_PATH, SLIPS_PATH] {
        stand_in.rule(move |it| {
            if it.uri().path().starts_with(path) { Act::Alter(garbled) } else { Act::Pass }
        });
        assert!(withdraw(&cli, "1", "r-1").await.is_err());
        assert_eq!(figures(&cli, &[]).await?, [DOLLAR, 0]);
    }
    stand_in.rule(|_| Act::Pass);
    withdraw(&cli, "1", "r-1").await?;
    assert_eq!(figures(&cli, &[]).await?, [0, DOLLAR]);
    Ok(())
}

#[tokio::test]
async fn a_withdrawal_that_is_killed_while_its_slip_is_out_holds_up_nothing() -> Result<()> {
    let testbed = paying_by(Scheme::Groth16).await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let (_, cli) = (wallet_via(&testbed, "w", &[&stand_in.url]).await?, Cli(testbed.scratch("w")));
    until_gateways_are_current(&testbed).await?;
    let (sent, mut is_sent) = tokio::sync::watch::channel(false);
    stand_in.rule(move |request| match request.uri() == SLIPS_PATH && !sent.send_replace(true) {
        true => Act::Freeze,
        false => Act::Pass,
    });
    let mut killed = cli.command(&["withdraw", "1", "--payee", "r-1"]).spawn()?;
    is_sent.wait_for(|it| *it).await?;
    killed.kill().await?;
    assert_eq!(cli.balance().await?, (DOLLAR, 0));
    withdraw(&cli, "1", "r-2").await?;
    assert!(withdraw(&cli, "1", "r-1").await.is_err());
    assert_eq!(figures(&cli, &["--catch-up"]).await?, [0, DOLLAR]);
    Ok(())
}

#[tokio::test]
async fn a_withdrawal_passes_over_gateways_without_pages_or_says_that_they_await_an_upgrade()
-> Result<()> {
    const OF_0_3_1: &str = r#"{"error":{"code":"unknown_route","retryable":false,
        "message":"a gateway has no such route of its own"}}"#;
    let testbed = paying_by(Scheme::Groth16).await?;
    let without = async |name: &str, path: &'static str| {
        let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
        let (_, cli) =
            (wallet_via(&testbed, name, &[&stand_in.url]).await?, Cli(testbed.scratch(name)));
        until_gateways_are_current(&testbed).await?;
        let refuse = |times: usize| {
            let mut left = 0..times;
            stand_in.rule(move |it| {
                match it.uri().path().starts_with(path) && left.next().is_some() {
                    true => Act::Reply(404, OF_0_3_1.into()),
                    false => Act::Pass,
                }
            });
        };
        refuse(usize::MAX);
        fails(withdraw(&cli, "1", name).await, "has yet to upgrade");
        assert_eq!(figures(&cli, &[]).await?, [DOLLAR, 0]);
        refuse(2);
        withdraw(&cli, "1", name).await
    };
    tokio::try_join!(without("pages", PAGES_PATH), without("slips", SLIPS_PATH))?;
    assert_eq!(testbed.operator.audit().await?.paid_out, (2 * DOLLAR).into());
    Ok(())
}
