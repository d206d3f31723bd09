//! All that a program asks of its wallet, apart from calls.

use quietmeter_wallet::hosting::{Address, blocking};
use quietmeter_wallet::{Error, Request};
use serde::Deserialize;
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::opening::Wallet;
use crate::{Failure, as_a_task, parse};

#[derive(Deserialize)]
#[serde(tag = "name", rename_all = "camelCase")]
enum Command {
    Words,
    DepositCode { reuse: bool },
    BillingUrl,
    Balance,
    KnownBalance,
    BaseFee,
    Gather,
    History,
    Models,
    Prices { accept: bool, shown: Option<String> },
    Quote { path: String, body: String },
    Status,
    AcceptRelays { urls: Vec<String> },
    Close,
}

#[wasm_bindgen]
impl Wallet {
    /// Takes and gives JSON.
    pub async fn command(&self, command: String) -> Result<String, Failure> {
        let command = parse(&command)?;
        Ok(in_camel_case(as_a_task(obey(self.clone(), command)).await?).to_string())
    }
}

async fn obey(
    Wallet { inner: wallet, desk, heir, closing }: Wallet,
    command: Command,
) -> Result<Value, Error> {
    // It brings what other tabs have saved.
    blocking(|| ()).await;
    Ok(match command {
        Command::Words => json!(*wallet.words()?.expose()),
        Command::DepositCode { reuse } => {
            let code =
                if reuse { wallet.unpaid_code().await } else { wallet.deposit_code().await }?;
            // Nobody must pay in where this wallet could not pay for a call.
            wallet.load_prover().await?;
            let checkout = wallet.provider()?.checkout.map(|link| link.with_code(&code));
            let lifetime =
                wallet.deployment().epoch_ms.saturating_mul(wallet.deployment().lifetime().into());
            json!({"code": code.to_string(), "checkout": checkout, "lifetime_ms": lifetime})
        }
        Command::BillingUrl => {
            let billing = wallet.listing().await?.and_then(|it| it.billing);
            let address = billing.and_then(|it| Address::parse(&it.url).ok());
            json!(address.filter(|it| it.tls || it.is_on_this_machine()).map(|it| it.url))
        }
        Command::Balance => json!(wallet.balance().await?),
        Command::KnownBalance => json!(wallet.known_balance().await?),
        Command::BaseFee => json!(wallet.base_fee().await?),
        Command::Gather => json!(wallet.gather().await?),
        Command::History => json!(wallet.history().await?),
        Command::Models => {
            let model =
                |(name, input, output)| json!({"name": name, "input": input, "output": output});
            wallet.known_prices().await?.token_rates().map(model).collect()
        }
        Command::Prices { accept, shown } => {
            json!(wallet.hashed_prices(|hash| accept || shown.as_deref() == Some(hash)).await?)
        }
        Command::Quote { path, body } => json!(wallet.quote(&Request::post(&path, body)?).await?),
        Command::Status => json!(wallet.status()?),
        Command::AcceptRelays { urls } => json!(wallet.accept_relays(&urls).await?),
        Command::Close => {
            desk.host.dismiss();
            heir.host.dismiss();
            // Other openings must know of that before the app hears of a loss.
            blocking(|| ()).await;
            closing.cancel();
            tokio::task::yield_now().await;
            wallet.finish_stops().await;
            json!(desk.host.save().await?)
        }
    })
}

fn in_camel_case(value: Value) -> Value {
    let rename = |name: String| {
        let mut words = name.split('_');
        let first = words.next().unwrap_or_default().to_owned();
        words.fold(first, |name, word| name + &word[..1].to_ascii_uppercase() + &word[1..])
    };
    match value {
        Value::Array(all) => all.into_iter().map(in_camel_case).collect(),
        Value::Object(all) => {
            all.into_iter().map(|(name, it)| (rename(name), in_camel_case(it))).collect()
        }
        other => other,
    }
}
