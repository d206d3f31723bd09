//! What the owner should hear in time: that credit is running out, or that few deposits hide theirs.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use quietmeter_protocol::{Dollars, Money};
use quietmeter_wallet_core::error::{HOW_TO_PAY_IN, Result};
use quietmeter_wallet_core::stored::history::History;

use crate::home::Home;
use crate::limits;

/// Which warnings this process has given.
#[derive(Default)]
pub(crate) struct Warnings {
    has_counted_deposits: AtomicBool,
    /// What was left when it last said that credit is low.
    low_at: Mutex<Option<u64>>,
}

/// The wallet's money just after a spend is settled, in nano-dollars.
#[derive(Clone, Copy)]
pub(crate) struct Funds {
    /// With the reserves of other calls under way, most of which come back.
    pub left: u64,
    pub after_last_deposit: u64,
}

impl Funds {
    pub fn in_books(history: &History) -> Self {
        Self { left: history.left(), after_last_deposit: history.after_last_deposit }
    }
}

impl Warnings {
    /// Call it with current heads, before a spend. It speaks at most once.
    pub async fn about_the_crowd(&self, home: &Home) -> Result<()> {
        if self.has_counted_deposits.load(Relaxed) {
            return Ok(());
        }
        let deposits = home.state.snapshot().await?.deposits.head.map_or(0, |head| head.size);
        let is_first = deposits > 0 && !self.has_counted_deposits.swap(true, Relaxed);
        if is_first && deposits < limits::FEW_DEPOSITS {
            home.options.say(format_args!(
                "few deposits hide this wallet: the provider has {deposits} in all, and may guess \
                 whose calls these are"
            ));
        }
        Ok(())
    }

    /// Call it after each call. It speaks once, and again only after a deposit.
    pub fn about_funds(&self, home: &Home, funds: Funds, reserve: Money) {
        // A low wallet rounds its reserves less, which must not put the warning off.
        let tier = home.identity.deployment.tier_for(reserve).unwrap_or(reserve);
        let is_news = self.is_news(funds, tier);
        if is_news && home.identity.holding.is_some() {
            home.options.say(format_args!(
                "the allowance is running low: {} is left",
                Dollars(funds.left.into())
            ));
        } else if is_news {
            let link = home.where_to_pay().map_or(String::new(), |link| format!(". {link}"));
            home.options.say(format_args!(
                "credit is running low: {} is left. {HOW_TO_PAY_IN}{link}",
                Dollars(funds.left.into())
            ));
        }
    }

    fn is_news(&self, Funds { left, after_last_deposit }: Funds, reserve: Money) -> bool {
        let low =
            (after_last_deposit / limits::LOW_SHARE).max(limits::LOW_RESERVES * reserve.nanos());
        let mut low_at = self.low_at.lock();
        // Calls that end together may report out of order, so a small rise is no deposit.
        low_at.take_if(|said| left > *said + reserve.nanos());
        let is_news = left < low && low_at.is_none();
        if is_news {
            *low_at = Some(left);
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_credit_is_news_once_for_each_deposit() {
        let warnings = Warnings::default();
        let is_news = |(left, after_last_deposit, reserve): (u64, u64, u64)| {
            warnings.is_news(Funds { left, after_last_deposit }, reserve.try_into().unwrap())
        };
        let first = [(100, 1000, 5), (98, 1000, 5), (99, 1000, 5), (10, 1000, 5)];
        assert_eq!(first.map(is_news), [false, true, false, false]);
        let second = [(1000, 1010, 5), (800, 1010, 300), (799, 1010, 1), (50, 1010, 1)];
        assert_eq!(second.map(is_news), [false, true, false, false]);
    }
}
