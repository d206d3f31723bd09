//! Deposits that a wallet has spent from, and that a restore then forgets.

use std::path::Path;

use anyhow::Result;
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_ledger_client::{CodeState, PayoutSetting};
use quietmeter_protocol::{DepositCode, Scheme};
use quietmeter_wallet::{Error, Request, Setup, Wallet};

use crate::common::{self, under_each_scheme};
use crate::restore::{back_up, forget_later_heads, quick, quietmeter};

const DOLLAR: u64 = 1_000_000_000;

async fn fund(testbed: &Testbed, code: DepositCode, dollars: &str) -> Result<()> {
    testbed.operator.deposit(code, dollars.parse()?).await?;
    common::until_gateways_are_current(testbed).await
}

async fn pay(wallet: &Wallet) -> Result<(), Error> {
    let mut answer = wallet.call(&Request::post(CHAT, chat("hello"))?).await?;
    answer.bytes().await?;
    answer.receipt().await.map(drop)
}

async fn withdraw(wallet: &Wallet, dollars: &str) -> Result<()> {
    Ok(wallet.withdraw(Some(dollars.parse()?), &dollars.parse()?).await.map(drop)?)
}

/// Its balance and what is unfunded, to the nearest dollar.
async fn dollars(wallet: &Wallet) -> Result<[u64; 2]> {
    let shown = wallet.balance().await?;
    Ok([shown.balance, shown.unfunded].map(|it| (it + DOLLAR / 2) / DOLLAR))
}

/// A wallet does not expect a lost deposit, so it does not wait for a root that is on its way.
async fn until_funded(wallet: &Wallet) -> Result<()> {
    eventually("the deposit is back", async || Ok((dollars(wallet).await?[1] == 0).then_some(())))
        .await
}

/// A repaired wallet that deposited $2 and then $20, and did `something` with that. The $20 are lost, with this code.
async fn after_a_loss(
    scheme: Scheme,
    something: impl AsyncFnOnce(&Wallet) -> Result<()>,
) -> Result<(Testbed, Wallet, DepositCode)> {
    let mut testbed = common::start(quick().with(scheme)).await;
    testbed.operator.ledger.set_payouts(PayoutSetting::On { daily_limit: "100".parse()? }).await?;
    let wallet = testbed.wallet("w", "2").await?;
    let (file, code) = (back_up(&testbed)?, wallet.deposit_code().await?);
    fund(&testbed, code, "20").await?;
    something(&wallet).await?;
    let wallet = restore_and_repair(&mut testbed, &file, wallet).await?;
    Ok((testbed, wallet, code))
}

async fn restore_and_repair(testbed: &mut Testbed, file: &Path, wallet: Wallet) -> Result<Wallet> {
    forget_later_heads(testbed, file).await?;
    assert!(matches!(wallet.balance().await, Err(Error::Fork(..))));
    drop(wallet);
    Wallet::repair(&testbed.scratch("w"), <_>::default()).await?;
    Ok(Wallet::open(&testbed.scratch("w"))?)
}

async fn deposit(testbed: &Testbed, wallet: &Wallet, dollars: &str) -> Result<()> {
    fund(testbed, wallet.deposit_code().await?, dollars).await?;
    Ok(pay(wallet).await?)
}

fn void(testbed: &Testbed, voucher: impl ToString) -> Result<()> {
    quietmeter(&[&"payouts", &"void", &"--cluster", &testbed.directory(), &voucher.to_string()])
        .map(drop)
}

under_each_scheme!(its_credit_is_unfunded_until_billing_repeats_it);
async fn its_credit_is_unfunded_until_billing_repeats_it(scheme: Scheme) -> Result<()> {
    let (testbed, wallet, code) = after_a_loss(scheme, async |it| withdraw(it, "3").await).await?;
    assert_eq!(dollars(&wallet).await?, [0, 19]);
    assert!(matches!(pay(&wallet).await, Err(Error::InsufficientFunds(_))));

    let (ledger, next) = (&testbed.operator.ledger, wallet.deposit_code().await?);
    assert!(matches!(ledger.check_code(code).await?, CodeState::Unusable(_)));
    assert!(matches!(ledger.check_code(next).await?, CodeState::Usable { .. }));
    fund(&testbed, next, "5").await?;
    pay(&wallet).await?;
    assert_eq!(dollars(&wallet).await?, [5, 19], "what was spent is not taken from a new deposit");
    assert!(withdraw(&wallet, "6").await.unwrap_err().to_string().contains("is unfunded"));
    if scheme == Scheme::Notes {
        assert!(matches!(wallet.allow("6".parse()?).await, Err(Error::Input(_))));
    }
    withdraw(&wallet, "1").await?;

    fund(&testbed, code, "20").await?;
    until_funded(&wallet).await?;
    assert_eq!(dollars(&wallet).await?, [23, 0]);
    withdraw(&wallet, "6").await
}

under_each_scheme!(so_is_what_comes_back_from_a_payout_or_an_allowance);
async fn so_is_what_comes_back_from_a_payout_or_an_allowance(scheme: Scheme) -> Result<()> {
    let (mut voucher, mut allowance) = (None, None);
    let give_out = async |wallet: &Wallet| {
        voucher = Some(wallet.withdraw(Some("8".parse()?), &"payee".parse()?).await?);
        if scheme == Scheme::Notes {
            allowance = Some(wallet.allow("7".parse()?).await?.number);
        }
        Ok(())
    };
    let (testbed, wallet, _) = after_a_loss(scheme, give_out).await?;
    if let Some(number) = allowance {
        wallet.take_back(number).await?;
    }
    assert_eq!(dollars(&wallet).await?, [0, 14]);

    void(&testbed, voucher.expect("it was withdrawn"))?;
    assert!(wallet.withdraw(Some("8".parse()?), &"payee".parse()?).await.is_err());
    assert_eq!(dollars(&wallet).await?, [2, 20]);
    Ok(())
}

under_each_scheme!(a_later_deposit_stays_free_beside_payouts_and_allowances);
async fn a_later_deposit_stays_free_beside_payouts_and_allowances(scheme: Scheme) -> Result<()> {
    let mut allowance = None;
    let give_out = async |wallet: &Wallet| {
        withdraw(wallet, "8").await?;
        match scheme {
            Scheme::Notes => allowance = Some(wallet.allow("7".parse()?).await?.number),
            _ => withdraw(wallet, "7").await?,
        }
        Ok(())
    };
    let (testbed, wallet, _) = after_a_loss(scheme, give_out).await?;
    deposit(&testbed, &wallet, "10").await?;
    assert_eq!(dollars(&wallet).await?, [10, 7]);

    let withdrawn = wallet.balance().await?.withdrawn;
    let later = wallet.withdraw(Some("4".parse()?), &"new".parse()?).await?;
    void(&testbed, later)?;
    eventually("the void is seen", async || {
        wallet.assume_copied().await?;
        Ok((wallet.balance().await?.withdrawn == withdrawn).then_some(()))
    })
    .await?;
    assert_eq!(dollars(&wallet).await?, [10, 7]);

    if let Some(old) = allowance {
        wallet.take_back(old).await?;
        let new = wallet.allow("3".parse()?).await?.number;
        assert_eq!(dollars(&wallet).await?, [7, 14]);
        wallet.take_back(new).await?;
        assert_eq!(dollars(&wallet).await?, [10, 14]);
    }
    Ok(())
}

/// A wallet with $7 of old money and a later $10, all of which would fit the lost deposit's gate.
async fn before_a_rotation() -> Result<(Testbed, Wallet, DepositCode)> {
    let mut voucher = None;
    let pay_out = async |wallet: &Wallet| {
        voucher = Some(wallet.withdraw(Some("15".parse()?), &"payee".parse()?).await?);
        Ok(())
    };
    let (testbed, wallet, code) = after_a_loss(Scheme::Notes, pay_out).await?;
    let voucher = voucher.expect("it was withdrawn").to_string();
    quietmeter(&[&"redeem", &"--cluster", &testbed.directory(), &voucher])?;
    deposit(&testbed, &wallet, "10").await?;
    Ok((testbed, wallet, code))
}

async fn rotate(testbed: &Testbed) -> Result<()> {
    testbed.operator.rotate(true).await?.check()?;
    common::until_gateways_are_current(testbed).await
}

#[tokio::test]
async fn a_later_deposit_stays_free_through_rotations() -> Result<()> {
    let (testbed, wallet, code) = before_a_rotation().await?;
    for _ in 0..2 {
        rotate(&testbed).await?;
        wallet.renew().await?;
        pay(&wallet).await?;
        assert_eq!(dollars(&wallet).await?, [10, 7]);
    }
    fund(&testbed, code, "20").await?;
    until_funded(&wallet).await?;
    wallet.renew().await?;
    withdraw(&wallet, "16").await
}

/// It keeps trying to pass the lost deposit's gate, with the money that the other gates had no room for.
#[tokio::test]
#[should_panic(expected = "spends for this call were cut off")]
async fn a_copy_from_the_words_takes_a_later_deposit_through_a_rotation() {
    copy_and_rotate().await.unwrap();
}

async fn copy_and_rotate() -> Result<()> {
    let (testbed, wallet, _) = before_a_rotation().await?;
    let (setup, words) = (Setup::direct([&*testbed.gateways()[0]]), wallet.words()?);
    drop(wallet);
    let copy = Wallet::recover(&testbed.scratch("copy"), &words, setup).await?;
    rotate(&testbed).await?;
    pay(&copy).await?;
    withdraw(&copy, "9").await
}

#[tokio::test]
async fn a_second_loss_is_held_back_beside_the_first() -> Result<()> {
    let (mut testbed, wallet, _) =
        after_a_loss(Scheme::Notes, async |it| withdraw(it, "19").await).await?;
    std::fs::remove_file(testbed.scratch("backup"))?;
    let file = back_up(&testbed)?;
    deposit(&testbed, &wallet, "30").await?;
    let wallet = restore_and_repair(&mut testbed, &file, wallet).await?;
    assert_eq!(dollars(&wallet).await?, [0, 33]);
    deposit(&testbed, &wallet, "5").await?;
    assert_eq!(dollars(&wallet).await?, [5, 33]);
    Ok(())
}

#[tokio::test]
async fn renew_says_that_the_only_deposit_is_lost() -> Result<()> {
    let mut testbed = common::start(quick().with(Scheme::Notes)).await;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let file = back_up(&testbed)?;
    deposit(&testbed, &wallet, "20").await?;
    let wallet = restore_and_repair(&mut testbed, &file, wallet).await?;
    assert!(wallet.renew().await.unwrap_err().to_string().contains("has lost every deposit"));
    deposit(&testbed, &wallet, "1").await?;
    wallet.renew().await?;
    assert_eq!(dollars(&wallet).await?, [1, 20]);
    Ok(())
}

/// The ledger cannot tell a new payment from billing's repeat, and the code's one ticket is spent.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_lost_code_that_is_paid_again_with_no_check_brings_the_new_amount() {
    let (testbed, wallet, code) =
        after_a_loss(Scheme::Notes, async |it| withdraw(it, "3").await).await.unwrap();
    if fund(&testbed, code, "30").await.is_ok() {
        until_funded(&wallet).await.unwrap();
        assert_eq!(dollars(&wallet).await.unwrap(), [29, 0], "known issue");
    }
}

/// It cannot tell what is left of the lost deposit from a later one's money.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_wallet_that_is_recovered_from_its_words_holds_a_lost_deposit_back() {
    let (testbed, wallet, _) =
        after_a_loss(Scheme::Notes, async |it| withdraw(it, "3").await).await.unwrap();
    let (setup, words) = (Setup::direct([&*testbed.gateways()[0]]), wallet.words().unwrap());
    let copy = Wallet::recover(&testbed.scratch("copy"), &words, setup).await.unwrap();
    assert_eq!(dollars(&copy).await.unwrap(), [0, 19], "known issue");
}
