//! Balances, prices and history, as a person or a script reads them.

use std::time::{Duration, UNIX_EPOCH};

use quietmeter_protocol::{Deployment, Dollars, Payee, Provider};
use quietmeter_wallet::{Balance, Entry, Event, Price, Reclaim, Status, Wallet};
use quietmeter_wallet_core::error::explain_expiry;

use super::{print, say};

const SPOT_CHECK: &str = "a spot check found no other copy of this wallet at work. If you restored \
    a disk snapshot or used a copy, only `balance --catch-up` is sure to be right";
const NOT_ASKED: &str = "another process is using this wallet, and its money was not checked. If you restored \
    a disk snapshot or used a copy, stop it and run `balance --catch-up`";

pub(super) fn basis(estimated: bool) -> &'static str {
    if estimated { " (an estimate)" } else { "" }
}

pub(super) fn time(seconds: u64) -> String {
    // Four digits of year are all that the format has.
    let seconds = seconds.min(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

/// Fails, once the figures are printed, if they may leave money out.
pub(super) fn show_balance(wallet: &Wallet, balance: Balance, json: bool) -> anyhow::Result<()> {
    if let expired @ 1.. = balance.expired.saturating_sub(balance.out_of_reach) {
        say(&explain_expiry(expired, wallet.deployment().lifetime()));
    }
    if balance.elsewhere > 0 {
        let amount = Dollars(balance.elsewhere.into());
        say(&match balance.collected {
            true => {
                format!("{amount} of the balance is with other devices, until a call here needs it")
            }
            false => format!(
                "up to {amount} of the balance is with other devices, which may have spent some. \
                 `balance --catch-up` counts it while they are idle, and `gather` takes it back"
            ),
        });
    }
    print_balance(balance, wallet.deployment(), json)?;
    match balance.out_of_reach {
        0 => Ok(()),
        amount => Err(quietmeter_wallet::Error::OutOfReach(amount).into()),
    }
}

fn print_balance(balance: Balance, deployment: &Deployment, json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(&balance)?);
    }
    if balance.collected && !balance.exhaustive && balance.out_of_reach == 0 {
        say(if balance.current { SPOT_CHECK } else { NOT_ASKED });
    }
    print(format_args!("balance {}", Dollars(balance.balance.into())))?;
    print(format_args!("pending {}", Dollars(balance.pending.into())))?;
    if balance.allowed > 0 {
        print(format_args!("allowances up to {}", Dollars(balance.allowed.into())))?;
    }
    if balance.withdrawn > 0 {
        print(format_args!("withdrawn {}", Dollars(balance.withdrawn.into())))?;
    }
    if balance.withdrawn_in_doubt > 0 {
        let amount = Dollars(balance.withdrawn_in_doubt.into());
        print(format_args!(
            "of which {amount} may not have been paid: only billing can still tell"
        ))?;
    }
    if balance.expired > 0 {
        print(format_args!("expired {}", Dollars(balance.expired.into())))?;
    }
    if balance.unfunded > 0 {
        let amount = Dollars(balance.unfunded.into());
        print(format_args!("unfunded {amount}, until the provider enters a lost deposit again"))?;
    }
    if balance.unresolved > 0 {
        print(format_args!("charged or expired {}", Dollars(balance.unresolved.into())))?;
    }
    balance.reclaim.into_iter().try_for_each(|it| print(deadline(it)))?;
    // A renewal at the payout's time serves all that expires later.
    let is_sooner = |at: &u64| balance.reclaim.is_none_or(|it| *at < it.until);
    balance.expires_at.filter(is_sooner).map_or(Ok(()), |at| {
        // Calls renew a lane from half of its lifetime on.
        let second_half = u64::from(deployment.lifetime() / 2).saturating_mul(deployment.epoch_ms);
        print(format_args!(
            "expires {}, unless `renew` runs before then, or a call or `serve` runs from {} on",
            time(at),
            time(at.saturating_sub(second_half / 1000))
        ))
    })
}

pub(super) fn deadline(Reclaim { from, until }: Reclaim) -> String {
    let (from, until) = (time(from), time(until));
    format!("a payout may expire {until}, unless it is redeemed, or `renew` runs from {from} on")
}

pub(super) fn show_status(status: &Status, json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(status)?);
    }
    print(format_args!("deployment {}", status.deployment))?;
    let Provider { name, checkout } = &status.provider;
    name.iter().try_for_each(|name| print(format_args!("provider {name}")))?;
    checkout.iter().try_for_each(|link| print(format_args!("checkout {}", link.without_code())))?;
    print(format_args!("gateways {}", status.gateways.join(" ")))?;
    status.relay_list.iter().try_for_each(|list| print(format_args!("relay list {list}")))?;
    print(status.summary())
}

pub(super) fn show_prices(prices: &[Price], json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(prices)?);
    }
    prices.iter().try_for_each(|Price { name, amount, accepted }| {
        let change = match accepted {
            Some(accepted) if accepted == amount => String::new(),
            Some(accepted) => format!(" (was {accepted})"),
            None => " (new)".into(),
        };
        print(format_args!("{:<14} {name}{change}", Dollars(amount.nanos().into())))
    })
}

pub(super) fn show_entry(entry: &Entry) -> anyhow::Result<()> {
    let to =
        |payee: &Option<Payee>| payee.as_ref().map_or(String::new(), |it| format!(" for {it}"));
    let (sign, what) = match &entry.event {
        Event::Deposit => ('+', "deposit".to_owned()),
        Event::Call { path } => {
            let model = entry.model.as_ref().map(|model| format!(" {}", model.escape_debug()));
            let tokens = entry.input_tokens.zip(entry.output_tokens);
            let tokens =
                tokens.map(|(input, output)| format!(", {input} tokens in and {output} out"));
            let detail = String::from_iter(model.into_iter().chain(tokens));
            ('-', format!("call {path}{detail}{}", basis(entry.estimated)))
        }
        Event::Fee { purpose } => ('-', format!("fee {purpose:?}").to_lowercase()),
        Event::Payout { payee } => ('-', format!("payout{}", to(payee))),
        Event::Lapsed { payee } => ('+', format!("lapsed payout{}", to(payee))),
        Event::Allowed => ('-', "put into an allowance".to_owned()),
        Event::TakenBack => ('+', "taken back from an allowance".to_owned()),
        Event::Recalled => ('-', "taken by the allowance's owner".to_owned()),
        Event::Expired => ('-', "expired".to_owned()),
        Event::CarriedOver => ('+', "carried over".to_owned()),
        Event::Recovered => ('+', "found again".to_owned()),
        Event::Unresolved => ('-', "charged or expired".to_owned()),
        Event::OtherCopy => ('-', "spent by another copy of this wallet".to_owned()),
    };
    print(format_args!(
        "{} {sign}{:<14} {what}",
        time(entry.at / 1000),
        Dollars(entry.amount.into())
    ))
}
