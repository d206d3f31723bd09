//! `wallet spending`: the histories of all providers, summed. It sends nothing.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use quietmeter_protocol::Dollars;
use quietmeter_wallet::{Entry, Event, Options, Wallet};
use serde::Serialize;

use super::show::time;
use super::{print, say};
use crate::providers::{Name, Providers};

#[derive(Debug, clap::Args)]
pub(super) struct SpendingArgs {
    /// What to total by, or several of these with commas between them. Days are those of UTC
    #[arg(long, value_name = "WHAT", value_delimiter = ',', default_value = "day")]
    by: Vec<By>,
    /// Leave out the days before this one, such as 2027-01-31
    #[arg(long, value_name = "DATE", value_parser = start_of_day)]
    since: Option<Duration>,
    /// Print a JSON array, in nano-dollars
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum By {
    Day,
    Model,
    Provider,
}

fn start_of_day(date: &str) -> anyhow::Result<Duration> {
    let start = humantime::parse_rfc3339(&format!("{date}T00:00:00Z")).ok();
    start.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).context("write a date as 2027-01-31")
}

#[derive(Clone, Copy, Default, Serialize)]
struct Sum {
    calls: u64,
    charges: u64,
    fees: u64,
    /// Charged to another copy of the wallet or to an allowance, or charged or expired while this one was away.
    other: u64,
}

impl Sum {
    /// `None` for what is no spending, such as a payout or an expiry.
    fn of(&Entry { ref event, amount, .. }: &Entry) -> Option<Self> {
        let none = Self::default();
        match event {
            Event::Call { .. } => Some(Self { calls: 1, charges: amount, ..none }),
            Event::Fee { .. } => Some(Self { fees: amount, ..none }),
            Event::OtherCopy | Event::Unresolved | Event::Allowed if amount > 0 => {
                Some(Self { other: amount, ..none })
            }
            _ => None,
        }
    }

    fn add(&mut self, more: Self) {
        self.calls += more.calls;
        self.charges += more.charges;
        self.fees += more.fees;
        self.other += more.other;
    }

    fn cells(self) -> impl Iterator<Item = String> {
        let amounts =
            [self.charges, self.fees, self.other].map(|it| Dollars(it.into()).to_string());
        [self.calls.to_string()].into_iter().chain(amounts)
    }
}

/// Takes the money that has come back off the entries by which it left, the newest first. Likewise what is still `in_allowances`.
fn net_of_returns(mut entries: Vec<Entry>, in_allowances: u64) -> Vec<Entry> {
    // What is found again had mostly been taken for expired, and that was no spending.
    let mut expired = 0;
    for Entry { event, amount, .. } in &mut entries {
        match event {
            Event::Expired => expired += *amount,
            Event::Recovered => set_off(amount, &mut expired),
            _ => {}
        }
    }
    let (mut unspent, mut found) = (in_allowances, 0);
    for Entry { event, amount, .. } in entries.iter_mut().rev() {
        let back = match event {
            Event::Allowed | Event::TakenBack => &mut unspent,
            Event::OtherCopy | Event::Unresolved | Event::Recovered => &mut found,
            _ => continue,
        };
        if event.is_credit() {
            *back += *amount;
        } else {
            set_off(amount, back);
        }
    }
    entries
}

fn set_off(one: &mut u64, other: &mut u64) {
    (*one, *other) = (one.saturating_sub(*other), other.saturating_sub(*one));
}

impl By {
    /// A call that names no model goes by its path, and a fee has neither.
    fn of(self, provider: &Name, entry: &Entry) -> Option<String> {
        match (self, &entry.event) {
            (Self::Day, _) => time(entry.at / 1000).split('T').next().map(Into::into),
            (Self::Provider, _) => Some(provider.to_string()),
            (Self::Model, Event::Call { path }) => {
                entry.model.clone().or_else(|| Some(path.clone()))
            }
            (Self::Model, _) => None,
        }
    }
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    labels: BTreeMap<&'a By, Option<String>>,
    #[serde(flatten)]
    sum: Sum,
}

impl SpendingArgs {
    pub async fn run(
        self,
        providers: &Providers,
        chosen: Option<Name>,
        options: Options,
    ) -> anyhow::Result<()> {
        let mut sums = BTreeMap::<Vec<_>, Sum>::new();
        for name in &providers.among(chosen)? {
            let wallet = Wallet::open_with(&providers.dir_of(name), options.clone())?;
            let in_allowances = wallet.left_in_allowances().await?;
            if in_allowances > 0 {
                say(&format!(
                    "holders of {name}'s open allowances may have spent up to {} more than this shows",
                    Dollars(in_allowances.into())
                ));
            }
            let entries = net_of_returns(wallet.history().await?, in_allowances);
            let recent =
                entries.iter().filter(|it| Some(Duration::from_millis(it.at)) >= self.since);
            for (entry, sum) in recent.filter_map(|it| Some((it, Sum::of(it)?))) {
                sums.entry(self.by.iter().map(|by| by.of(name, entry)).collect())
                    .or_default()
                    .add(sum);
            }
        }
        if self.json {
            let row = |(labels, sum)| Row { labels: self.by.iter().zip(labels).collect(), sum };
            return print(serde_json::to_string(&Vec::from_iter(sums.into_iter().map(row)))?);
        }
        let heads = self.by.iter().map(|it| format!("{it:?}").to_lowercase());
        let mut rows = vec![Vec::from_iter(
            heads.chain(["calls", "charges", "fees", "other"].map(Into::into)),
        )];
        let mut total = Sum::default();
        for (labels, sum) in sums {
            let labels =
                labels.iter().map(|it| it.as_deref().unwrap_or("-").escape_debug().to_string());
            rows.push(labels.chain(sum.cells()).collect());
            total.add(sum);
        }
        let labels = (0..self.by.len()).map(|at| if at == 0 { "total" } else { "" }.into());
        rows.push(labels.chain(total.cells()).collect());
        let width =
            |at: usize| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0).min(60);
        let widths = Vec::from_iter((0..rows[0].len()).map(width));
        rows.iter().try_for_each(|row| {
            let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}"));
            print(Vec::from_iter(cells).join("  ").trim_end())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn other(history: &str, in_allowances: u64) -> u64 {
        let entry = |text: &str| {
            let (kind, amount) = text.trim().split_once(' ').unwrap();
            serde_json::from_str(&format!(r#"{{"at":0,"kind":"{kind}","amount":{amount}}}"#))
                .unwrap()
        };
        let entries = net_of_returns(history.split(',').map(entry).collect(), in_allowances);
        entries.iter().filter_map(Sum::of).map(|it| it.other).sum()
    }

    #[test]
    fn money_that_has_come_back_or_still_can_was_not_spent() {
        assert_eq!(other("allowed 100, taken_back 60", 0), 40);
        assert_eq!(other("allowed 100, allowed 50, taken_back 90", 45), 15);
        assert_eq!(other("allowed 100", 100), 0);
        // As after the recovery of a wallet that had imported its credit.
        assert_eq!(other("expired 20, recovered 20, other_copy 7, recovered 6", 0), 1);
        assert_eq!(other("expired 20, other_copy 7, recovered 20", 0), 7);
        assert_eq!(other("expired 20", 0), 0);
    }
}
