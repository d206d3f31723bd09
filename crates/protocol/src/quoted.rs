//! The rates by which a caller priced its request.
//!
//! A reserve is mostly a tier well above the price, so it may still cover a call whose rates have risen
//! many times since the caller last fetched them. A gateway therefore charges no rate above the one that
//! the caller names, and refuses with its own. A wallet names those next if its owner's limits allow.
//! The limits themselves never travel, since they would mark its calls (P2).

use crate::Money;

/// The request header with those rates, such as `base_fee=1000 input=1000`.
pub const HEADER: &str = "quietmeter-rates";

/// Amounts under their names. One that is not named is zero.
pub type Rates<'a> = [(&'a str, Money)];

pub fn write(rates: &Rates) -> String {
    Vec::from_iter(rates.iter().map(|(name, rate)| format!("{name}={}", rate.nanos()))).join(" ")
}

/// Leaves out what cannot be read.
pub fn read(text: &[u8]) -> Vec<(&str, Money)> {
    let pairs = str::from_utf8(text).unwrap_or_default().split(' ');
    let rates = pairs.filter_map(|pair| {
        let (name, rate) = pair.split_once('=')?;
        Some((name, Money::from_nanos(rate.parse().ok()?)?))
    });
    rates.collect()
}

fn rate_in(rates: &Rates, name: &str) -> Money {
    rates.iter().find(|(it, _)| *it == name).map_or(Money::ZERO, |(_, rate)| *rate)
}

/// Whether none of `rates` is above its namesake in `most`.
pub fn are_within(rates: &Rates, most: &Rates) -> bool {
    rates.iter().all(|(name, rate)| *rate <= rate_in(most, name))
}

/// Each of `rates`, or its namesake in `others` if that is higher.
pub fn or_dearer<'a>(rates: &Rates<'a>, others: &Rates) -> Vec<(&'a str, Money)> {
    rates.iter().map(|(name, rate)| (*name, rate_in(others, name).max(*rate))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_that_is_not_named_or_cannot_be_read_is_zero() {
        let within =
            |rates: &str, most: &str| are_within(&read(rates.as_ref()), &read(most.as_ref()));
        assert!(within("price=5 input=0", "output=1 price=5"));
        for most in ["price=4", "input=5", "price=five", "price", "price=-5"] {
            assert!(!within("price=5", most), "{most}");
        }
    }
}
