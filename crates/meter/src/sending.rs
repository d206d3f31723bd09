//! What a built-in call pays for the notes that its spend sends, each of which takes a signature.

use quietmeter_protocol::Money;

use crate::{PriceTable, Quote};

/// So many lanes cost one base fee.
const LANES_PER_FEE: u64 = 4;

fn fee(base_fee: Money, lanes: usize) -> Money {
    let fee = (base_fee.nanos() / LANES_PER_FEE).saturating_mul(lanes as u64);
    Money::from_nanos(fee).unwrap_or(Money::MAX)
}

impl PriceTable {
    /// For a transfer, or for each lane of a split.
    pub fn lane_fee(&self) -> Money {
        self.sending_fee(1)
    }

    /// What a spend that sends to so many `lanes` pays beyond its request's price.
    pub fn sending_fee(&self, lanes: usize) -> Money {
        fee(self.base_fee(), lanes)
    }
}

impl Quote {
    /// Its price with the [sending fee](PriceTable::sending_fee).
    pub fn price_with(&self, lanes: usize) -> Money {
        self.price.checked_add(fee(self.tariff.built_in().amount, lanes)).unwrap_or(Money::MAX)
    }
}
