//! Deposits that a wallet has spent from, and that a restore then forgets.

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
    forget_later_heads(&mut testbed, &file).await?;
    assert!(matches!(wallet.balance().await, Err(Error::Fork(..))));
    drop(wallet);
    Wallet::repair(&testbed.scratch("w"), <_>::default()).await?;
    let wallet = Wallet::open(&testbed.scratch("w"))?;
    Ok((testbed, wallet, code))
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

    let voucher = voucher.expect("it was withdrawn").to_string();
    quietmeter(&[&"payouts", &"void", &"--cluster", &testbed.directory(), &voucher])?;
    assert!(wallet.withdraw(Some("8".parse()?), &"payee".parse()?).await.is_err());
    assert_eq!(dollars(&wallet).await?, [2, 20]);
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
