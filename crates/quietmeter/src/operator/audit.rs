//! Holding what was charged and paid out against what was deposited (promise 5, W5).

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use quietmeter_protocol::{Chain, Dollars, Epoch, Generation, Schedule};
use serde::Serialize;

use super::Operator;

/// The text shows so many of the last epochs, and the JSON all.
const EPOCHS_SHOWN: usize = 31;
/// How often the store is read, if a payout is voided during each reading.
const READINGS: usize = 16;

/// Amounts are nano-dollars.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Audit {
    pub deposited: u128,
    pub charged: u128,
    /// What has left wallets as vouchers, less those that lapsed or were voided. It is no part of `charged`.
    pub paid_out: u128,
    /// The part of `paid_out` that billing has redeemed.
    pub redeemed: u128,
    pub open_claims: u64,
    pub deposits: u64,
    /// Settled spends.
    pub spends: u64,
    /// False if calls that ended during the audit may be in only one of `spends` and `charged`.
    pub spends_match_charges: bool,
    pub epochs: BTreeMap<Epoch, EpochTotals>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EpochTotals {
    pub spends: u64,
    pub charged: u128,
    /// The vouchers of this epoch, whatever became of them.
    pub paid_out: u128,
    /// The vouchers of any epoch that were voided or lapsed in this one.
    pub returned: u128,
    /// In RFC 3339, unless the ledger has noted no date. The current epoch's end is a forecast.
    pub start: Option<String>,
    pub end: Option<String>,
}

impl Operator {
    pub async fn audit(&self) -> Result<Audit> {
        for _ in 0..READINGS {
            let (audit, is_exact) = self.read_books().await?;
            // Voids must not hide that credit was minted.
            if is_exact || audit.charged + audit.paid_out > audit.deposited {
                self.remember_audit(audit.check().is_ok());
                return Ok(audit);
            }
        }
        bail!(
            "payouts were voided during each of {READINGS} readings, so none is exact: run this \
             again while billing voids none"
        )
    }

    /// Also says whether it is exact. If a void came while the store was read, `paid_out` may be too low.
    ///
    /// Each figure is read before the one that must cover it. Otherwise a payout or a deposit in
    /// between would fail a sound cluster.
    async fn read_books(&self) -> Result<(Audit, bool)> {
        // Watching would wait for ever on a ledger that is down, so first see that it is not.
        self.ledger.head().await?;
        let before = self.ledger.payouts().await?;
        let voids_before = self.ledger.voids().await?;
        let map = self.ledger.watch_map().await;
        let store = quietmeter_store_client::audit(&self.credentials, map).await;
        let store = store.context("cannot add up the charges: see `quietmeter status`")?;
        let dated = self.ledger.voided_by_epoch().await;
        let (voids_after, may_lack_voids) = self.ledger.voids_and_doubt().await?;
        let (after, calendar) = (self.ledger.payouts().await?, self.ledger.calendar().await?);
        let notices = self.checked(self.ledger.offer_notices(&Chain::default()).await?)?;
        let ledger = self.ledger.totals().await?;

        let date = |epoch| {
            let start = SystemTime::UNIX_EPOCH + Duration::from_millis(calendar.start_ms(epoch)?);
            Some(humantime::format_rfc3339_seconds(start).to_string())
        };
        let made_in =
            BTreeMap::from_iter(store.epochs.iter().map(|(epoch, it)| (*epoch, it.paid_out)));
        // An ended generation's other payouts have lapsed, and their money may be charged again.
        let ended: u128 = after.redeemed.range(..after.generation).map(|(_, sum)| sum).sum();
        let current = |sums: &BTreeMap<_, u128>| sums.get(&after.generation).copied().unwrap_or(0);
        let made: u128 = made_in.range(after.since..).map(|(_, sum)| sum).sum();
        let voided = current(&voids_after.amounts);
        let standing = made.saturating_sub(voided);
        let redeemed = current(&before.redeemed);
        // Each of its other payouts has then been voided, or is sure to lapse.
        let standing = if may_lack_voids { redeemed.min(standing) } else { standing };
        let stands = |generation| match generation == after.generation {
            true => standing,
            false => after.redeemed.get(&generation).copied().unwrap_or(0),
        };
        let returned = returns(&made_in, &dated, notices.schedule(), after.generation, stands);
        let epochs = store.epochs.keys().chain(returned.keys()).map(|&epoch| {
            let quietmeter_store_client::Totals { calls: spends, charged, paid_out } =
                store.epochs.get(&epoch).copied().unwrap_or_default();
            let (start, end) = (date(epoch), epoch.checked_add(1).and_then(date));
            let returned = returned.get(&epoch).copied().unwrap_or(0);
            (epoch, EpochTotals { spends, charged, paid_out, returned, start, end })
        });
        let epochs: BTreeMap<_, _> = epochs.collect();
        let audit = Audit {
            deposited: ledger.deposited,
            charged: epochs.values().map(|totals| totals.charged).sum(),
            paid_out: ended + standing,
            redeemed: ended + redeemed,
            open_claims: store.open_claims,
            deposits: ledger.deposits,
            spends: epochs.values().map(|totals| totals.spends).sum(),
            spends_match_charges: !store.is_torn,
            epochs,
        };
        Ok((audit, voided == current(&voids_before.amounts)))
    }
}

/// What has come back in each epoch, so that each generation's payouts come to what `stands` of them.
///
/// A void counts in the epoch that the ledger has `dated` it in, and a lapse in the one that ended its generation. Voids
/// with no date count in the first epoch of their generation that has payouts.
fn returns(
    made_in: &BTreeMap<Epoch, u128>,
    dated: &BTreeMap<Epoch, u128>,
    schedule: &Schedule,
    current: Generation,
    stands: impl Fn(Generation) -> u128,
) -> BTreeMap<Epoch, u128> {
    let mut returned = BTreeMap::new();
    for generation in 0..=current {
        let is_own =
            |(epoch, sum): &(&Epoch, &u128)| schedule.of(**epoch) == generation && **sum > 0;
        let Some((&first, _)) = made_in.iter().find(is_own) else { continue };
        let made: u128 = made_in.iter().filter(is_own).map(|(_, sum)| sum).sum();
        let mut left = made.saturating_sub(stands(generation));
        for (&epoch, &voided) in dated.iter().filter(is_own) {
            *returned.entry(epoch).or_default() += voided.min(left);
            left = left.saturating_sub(voided);
        }
        let end = schedule.first_epoch(generation + 1).filter(|_| generation < current);
        *returned.entry(end.unwrap_or(first)).or_default() += left;
    }
    returned.retain(|_, sum| *sum > 0);
    returned
}

impl Audit {
    pub fn check(&self) -> Result<()> {
        let spent = self.charged + self.paid_out;
        ensure!(
            spent <= self.deposited,
            "{} more was charged{} than deposited, so credit was minted or the ledger lost deposits: \
             see docs/recover.md",
            Dollars(spent - self.deposited),
            if self.paid_out > 0 { " and paid out" } else { "" }
        );
        ensure!(
            self.redeemed <= self.paid_out,
            "{} more was redeemed than paid out, so a voucher was forged or the store lost payouts: \
             see docs/recover.md",
            Dollars(self.redeemed - self.paid_out)
        );
        Ok(())
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "deposited    {} (deposits: {})", Dollars(self.deposited), self.deposits)?;
        writeln!(f, "charged      {} (spends: {})", Dollars(self.charged), self.spends)?;
        if !self.spends_match_charges {
            writeln!(
                f,
                "             calls that ended just now may be in only one of those two figures"
            )?;
        }
        let [paid_out, redeemed] = [self.paid_out, self.redeemed].map(Dollars);
        writeln!(f, "paid out     {paid_out} (redeemed: {redeemed})")?;
        write!(f, "open claims  {}", self.open_claims)?;
        let mut row = |cells: [&dyn fmt::Display; 6]| {
            let [epoch, start, spends, charged, paid_out, returned] = cells;
            write!(
                f,
                "\n{epoch:>6}  {start:<20}  {spends:>12}  {charged:>20}  {paid_out:>14}  {returned:>14}"
            )
        };
        if !self.epochs.is_empty() {
            row([&"epoch", &"began", &"spends", &"charged", &"paid out", &"returned"])?;
        }
        for (epoch, totals) in self.epochs.iter().rev().take(EPOCHS_SHOWN).rev() {
            let [charged, paid_out, returned] =
                [totals.charged, totals.paid_out, totals.returned].map(Dollars);
            let start = totals.start.as_deref().unwrap_or("-");
            row([epoch, &start, &totals.spends, &charged, &paid_out, &returned])?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_void_counts_on_its_own_day_and_one_with_no_date_on_the_first_of_payouts() {
        let made_in = BTreeMap::from([(1, 0), (2, 30), (3, 50)]);
        let of = |dated: &[_], stands| {
            let dated = BTreeMap::from_iter(dated.iter().copied());
            Vec::from_iter(returns(&made_in, &dated, &Schedule::default(), 0, |_| stands))
        };
        assert_eq!(of(&[], 80), []);
        assert_eq!(of(&[(5, 50)], 30), [(5, 50)]);
        assert_eq!(of(&[(5, 50)], 20), [(2, 10), (5, 50)]);
        assert_eq!(of(&[(4, 30), (5, 50)], 50), [(4, 30)]);
    }
}
