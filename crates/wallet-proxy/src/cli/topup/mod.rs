//! `wallet topup` and `wallet claim`.

mod billing;
mod standing;
mod stored;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter_protocol::{DepositCode, Money};
use quietmeter_wallet::Wallet;
use quietmeter_x402::{Account, Payer, Word};

use self::billing::{Checkout, Ending, read_key};
use self::standing::Standing;
pub(super) use self::standing::keep_topping_up;
use self::stored::{Purpose, Stored};
use super::show::show_balance;
use super::{print, say};

const POLL: Duration = Duration::from_secs(2);
const EARLIER: &str =
    "an earlier top-up was unfinished, and this is its money. Nothing more was paid";

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// In dollars. With none, show the automatic top-up
    #[arg(allow_negative_numbers = true)]
    amount: Option<Money>,
    /// Pay by stablecoin, with the account's private key in this file. Without it, no stablecoin is paid
    #[arg(long, value_name = "FILE", requires = "amount")]
    key_file: Option<PathBuf>,
    /// Agree to pay with this token, if the provider's is not USDC. It is remembered
    #[arg(long, value_name = "ADDRESS", requires = "amount")]
    token: Option<Account>,
    /// It changes nothing, and is for scripts that were written for 0.5.0
    #[arg(long, hide = true, requires = "amount", conflicts_with_all = ["key_file", "token", "below"])]
    card: bool,
    /// Pay nothing now. Have `serve` pay the amount on each day that begins with less than this
    #[arg(long, value_name = "AMOUNT", requires_all = ["amount", "monthly"])]
    below: Option<Money>,
    /// The most that it pays so in a calendar month
    #[arg(long, value_name = "AMOUNT", requires = "below")]
    monthly: Option<Money>,
    /// End the automatic top-up
    #[arg(long, conflicts_with = "amount")]
    off: bool,
}

impl Args {
    pub async fn run(self, wallet: &Wallet) -> Result<()> {
        let Some(amount) = self.amount else {
            let stored = match self.off {
                true => Stored::change(wallet, |it| it.standing = None)?.1,
                false => Stored::load(wallet)?,
            };
            return print(standing::describe(&stored));
        };
        ensure!(amount > Money::ZERO, "a top-up must be more than zero");
        wallet.check_can_pay_in()?;
        let mut stored = Stored::load(wallet)?;
        if let Some(file) = &self.key_file {
            let is_a_key = file.to_string_lossy().parse::<Payer>().is_ok();
            ensure!(!is_a_key, "that is a key: put it in a file, and name the file");
            read_key(file)?;
            stored.key_file = Some(std::path::absolute(file)?);
        }
        stored.token = self.token.or(stored.token);
        let listing = wallet.listing().await?;
        let takes_coins =
            listing.as_ref().and_then(|it| it.billing.as_ref()?.x402.as_ref()).is_some();
        // Errors and the provider's pages suggest this command bare, so that must move no money.
        if self.key_file.is_none() && self.token.is_none() && self.below.is_none() {
            if let Some(code) = stored.code(Purpose::ByHand) {
                if let Some(amount) = wallet.deposit_to(&code).await? {
                    say(EARLIER);
                    return finish(wallet, Purpose::ByHand, Ending::Funded(amount)).await;
                }
                say(
                    "a payment by stablecoin is unfinished, and may yet arrive: --key-file FILE finishes it",
                );
            } else if takes_coins && !self.card {
                say("this provider also takes stablecoin: give --key-file FILE to pay so");
            }
            return by_card(wallet, amount, listing.and_then(|it| it.list.provider.checkout)).await;
        }
        let checkout = Checkout::new(listing, &stored, amount)?;
        let standing =
            self.below.zip(self.monthly).map(|it| Standing::new(amount, it)).transpose()?;
        let (_, stored) = Stored::change(wallet, |it| {
            (it.key_file, it.token) = (stored.key_file, stored.token);
            it.standing = standing.clone().or(it.standing.take());
        })?;
        match standing {
            Some(_) => print(standing::describe(&stored)),
            None => by_coin(wallet, &checkout).await,
        }
    }
}

/// Its code is saved first and forgotten last. So a repeat finishes an interrupted top-up, and makes no second one.
async fn by_coin(wallet: &Wallet, checkout: &Checkout) -> Result<()> {
    let _turn = Stored::wait_for_turn(wallet, Purpose::ByHand).await?;
    let (code, is_resumed) = Stored::code_for(wallet, Purpose::ByHand).await?;
    let arrived = if is_resumed { wallet.deposit_to(&code).await? } else { None };
    let ending = match arrived {
        Some(amount) => Ending::Funded(amount),
        None => checkout.pay(wallet, &code, Word(wallet.payment_nonce(&code))).await?,
    };
    if matches!(ending, Ending::Funded(amount) if arrived.is_some() || amount != checkout.amount) {
        say(EARLIER);
    }
    finish(wallet, Purpose::ByHand, ending).await
}

pub(super) async fn claim(wallet: &Wallet, gift: &str) -> Result<()> {
    let to = billing::address(wallet.listing().await?.as_ref())?;
    let _turn = Stored::wait_for_turn(wallet, Purpose::Gift).await?;
    let (code, is_resumed) = Stored::code_for(wallet, Purpose::Gift).await?;
    let mut ending = billing::claim(wallet, &to, &code, gift).await?;
    // That code is another gift's, or has expired.
    if is_resumed && matches!(ending, Ending::CodeIsSpoilt(_)) {
        Stored::forget(wallet, Purpose::Gift)?;
        let (code, _) = Stored::code_for(wallet, Purpose::Gift).await?;
        ending = billing::claim(wallet, &to, &code, gift).await?;
    }
    finish(wallet, Purpose::Gift, ending).await
}

async fn finish(wallet: &Wallet, purpose: Purpose, ending: Ending) -> Result<()> {
    let cause = match ending {
        Ending::Funded(amount) => {
            print(format_args!("deposited {amount}"))?;
            Stored::forget(wallet, purpose)?;
            close_with_the_balance(wallet).await;
            return Ok(());
        }
        Ending::CodeIsSpoilt(cause) => cause,
        Ending::NonceIsUsed => {
            "the chain has used this payment's nonce, and it funded nothing here. If it paid the \
             provider and has not been returned, ask for it back"
                .into()
        }
    };
    Stored::forget(wallet, purpose)?;
    anyhow::bail!("{cause}. Running this again begins afresh")
}

/// A failure here must not look like the top-up's, or a script would pay again.
async fn close_with_the_balance(wallet: &Wallet) {
    let shown = async { show_balance(wallet, wallet.balance().await?, false) };
    if let Err(cause) = shown.await {
        say(&format!("the balance cannot be shown now: {cause}"));
    }
}

async fn by_card(
    wallet: &Wallet,
    amount: Money,
    link: Option<quietmeter_protocol::Checkout>,
) -> Result<()> {
    let mut code = wallet.unpaid_code().await?;
    if Stored::load(wallet)?.holds(&code) {
        code = wallet.deposit_code().await?;
    }
    match link {
        Some(link) => {
            say(&format!("pay {amount} at this link"));
            print(link.with_code(&code))?
        }
        None => {
            say(&format!(
                "this provider has no checkout link. Ask it to fund this code with {amount}"
            ));
            print(code)?
        }
    }
    say("waiting for the deposit. It arrives also if you stop this");
    print(format_args!("deposited {}", arrival(wallet, &code).await?))?;
    close_with_the_balance(wallet).await;
    Ok(())
}

/// Waits for as long as it takes.
async fn arrival(wallet: &Wallet, code: &DepositCode) -> Result<Money> {
    loop {
        match wallet.deposit_to(code).await {
            Ok(Some(amount)) => return Ok(amount),
            Err(cause) if !cause.is_transient() => return Err(cause.into()),
            _ => tokio::time::sleep(POLL).await,
        }
    }
}
