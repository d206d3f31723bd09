//! Whose fault it is that an answer stops short, and what it then costs. No clock, socket or row is involved.
//!
//! | Cause | A reply that is [counted](Progress::Counted) | One at [one price](Progress::Priced) | That, once it is [late](Progress::Late) |
//! |---|---|---|---|
//! | The caller | The work done | That price | That price |
//! | The backend | What has passed | The base fee | The share that was sent |
//! | The gateway | What has passed | The share that was sent | The same |
//!
//! A caller can bring the last about, by filling the gateway's disk. So it never makes free what was sent.

use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::Money;

use crate::limits::SPILL_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It has sent a stop, hung up with no token, or stayed away for all that A6 or A13 allows.
    Caller,
    /// It has broken off, or died.
    Backend,
    /// Its memory, its disk or its own stop.
    Gateway,
}

/// How far an answer has come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    /// Its meter counts what passes, and has a charge for a stop here and one for a break.
    Counted { stopped: Charge, broken: Charge },
    /// Its `price` is for all of it. So many bytes have been `sent`, or wait in its row.
    Priced { price: Charge, sent: u64, length: Option<u64> },
    /// The same, once its caller could have been drawing it out until the backend gives up: it has run for an hour
    /// (A8), or has once stood still beyond its spill (A13).
    Late { price: Charge, sent: u64, length: Option<u64> },
}

impl Progress {
    pub fn late_if(self, is_late: bool) -> Self {
        match self {
            Self::Priced { price, sent, length } if is_late => Self::Late { price, sent, length },
            progress => progress,
        }
    }
}

impl Cause {
    pub fn cost(self, tariff: &Tariff, progress: Progress) -> Charge {
        match (self, progress) {
            (Self::Caller, Progress::Counted { stopped, .. }) => stopped,
            (Self::Backend | Self::Gateway, Progress::Counted { broken, .. }) => broken,
            (Self::Caller, Progress::Priced { price, .. } | Progress::Late { price, .. }) => price,
            (Self::Backend, Progress::Priced { .. }) => tariff.failed(),
            // Had over a spill's worth been left, a caller that stood still would have owed it all (A13).
            (Self::Gateway, Progress::Priced { price, sent, length })
            | (_, Progress::Late { price, sent, length }) => {
                share(tariff, price, sent, length.unwrap_or(sent + SPILL_BYTES as u64))
            }
        }
    }
}

/// The base fee, and so much of the rest of `price`, rounded down.
fn share(tariff: &Tariff, price: Charge, sent: u64, length: u64) -> Charge {
    if sent >= length || price.amount <= tariff.failed().amount {
        return price;
    }
    let rest = u128::from(price.amount.saturating_sub(tariff.failed().amount).nanos());
    let unsent = (rest * u128::from(length - sent)).div_ceil(length.into());
    let unsent = Money::from_nanos(unsent as u64).expect("it is a part of a price");
    Charge { amount: price.amount.saturating_sub(unsent), ..tariff.failed() }
}

#[cfg(test)]
pub mod tests {
    use quietmeter_meter::PriceTable;

    use super::*;

    /// A base fee of $0.01, and a price of $2.
    pub fn tariff() -> Tariff {
        let prices = "base_fee = \"$0.01\"\n[[routes]]\npath = \"/job\"\napi = \"per-call\"\nprice = \"$2\"\n";
        PriceTable::from_toml(prices).unwrap().quote("POST", "/job", b"{}").unwrap().tariff
    }

    fn cents(cause: Cause, sent: u64, length: Option<u64>) -> u64 {
        let progress = Progress::Priced { price: tariff().abandoned(), sent, length };
        cause.cost(&tariff(), progress).amount.nanos() / 10_000_000
    }

    #[test]
    fn the_gateways_own_failure_costs_what_was_sent_and_neither_more_nor_less() {
        let sent = [0, 1, 250, 999, 1000];
        assert_eq!(sent.map(|it| cents(Cause::Gateway, it, Some(1000))), [1, 1, 51, 200, 201]);
        assert_eq!(sent.map(|it| cents(Cause::Caller, it, Some(1000))), [201; 5]);
        assert_eq!(sent.map(|it| cents(Cause::Backend, it, Some(1000))), [1; 5]);
        assert_eq!([0, SPILL_BYTES as u64].map(|it| cents(Cause::Gateway, it, None)), [1, 101]);
        assert_eq!(cents(Cause::Gateway, u64::MAX / 2, Some(u64::MAX)), 100);
    }

    #[test]
    fn no_break_of_a_late_reply_makes_free_what_was_sent_or_charges_what_was_not() {
        let late = Progress::Late { price: tariff().abandoned(), sent: 1, length: Some(4) };
        let cents = |it: Cause| it.cost(&tariff(), late).amount.nanos() / 10_000_000;
        assert_eq!([Cause::Caller, Cause::Backend, Cause::Gateway].map(cents), [201, 51, 51]);
    }
}
