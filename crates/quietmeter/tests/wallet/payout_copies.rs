//! A copy of a wallet that has missed a payout must not make a second one for its reference.

use quietmeter_wallet::limits::ROUTINE_LEAVES;

use super::payout_accidents::{backup_of, figures, instead_of};
use super::payouts::{CENT, fails, paying, redeem, withdraw};
use super::*;

/// Keeps the very file, with its inode and birth time, as a disk snapshot does. The result puts it back.
fn snapshot(testbed: &Testbed, cli: &Cli) -> Result<impl FnOnce() -> Result<()> + use<>> {
    let (state, kept) = (cli.0.join("state"), testbed.scratch("snapshot"));
    std::fs::hard_link(&state, &kept)?;
    Ok(move || Ok(std::fs::rename(kept, state)?))
}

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
        fails(withdraw(copy, "0.10", "r-1").await, "add --new");
    }
    assert_eq!(withdraw(&between, "0.10", "typo").await?, first);
    redeem(&testbed, &second).await?;
    for copy in [&late, &between, &early] {
        for amount in ["0.10", "all"] {
            fails(withdraw(copy, amount, "r-1").await, "redeemed already");
        }
    }
    assert_eq!(testbed.operator.audit().await?.paid_out, (10 * CENT).into());
    // Once it is known whom that one paid, it is in the way of no other.
    withdraw(&early, "0.10", "r-2").await?;
    assert_eq!(figures(&early, &[]).await?[1], 20 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_snapshot_with_a_larger_deposit_since_finds_the_payout_that_it_missed() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let put_back = snapshot(&testbed, &cli)?;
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
    let put_back = snapshot(&testbed, &cli)?;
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
    let put_back = snapshot(&testbed, &cli)?;
    let second = instead_of(&cli, "0.10", "r-1", "typo").await?;
    put_back()?;
    fails(withdraw(&cli, "0.10", "r-1").await, "add --new");
    assert_eq!(instead_of(&cli, "0.10", "r-1", "typo").await?, second);
    assert_eq!(testbed.operator.audit().await?.paid_out, (10 * CENT).into());
    Ok(())
}

#[tokio::test]
async fn an_emptied_snapshot_from_between_two_references_withdraws_nothing_more() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "typo").await?;
    let put_back = snapshot(&testbed, &cli)?;
    let second = instead_of(&cli, "1", "r-1", "typo").await?;
    put_back()?;
    fund(&testbed, &wallet, "5").await?;
    until_gateways_are_current(&testbed).await?;
    for amount in ["1", "all"] {
        fails(withdraw(&cli, amount, "r-1").await, "add --new");
    }
    redeem(&testbed, &second).await?;
    fails(withdraw(&cli, "1", "r-1").await, "redeemed already");
    assert_eq!(testbed.operator.audit().await?.paid_out, DOLLAR.into());
    Ok(())
}

#[tokio::test]
async fn an_emptied_wallet_withdraws_the_same_amount_again_unasked() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "r-1").await?;
    fund(&testbed, &wallet, "1").await?;
    until_gateways_are_current(&testbed).await?;
    withdraw(&cli, "all", "r-2").await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, (2 * DOLLAR).into());
    Ok(())
}
