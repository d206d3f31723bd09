//! The rates by which a caller priced its request.
//!
//! A reserve is mostly a tier well above the price, so it may still cover a call whose rates have risen
//! many times since the caller last fetched them. The header holds what the public table said, and not
//! the owner's own limits, which would mark its calls (P2).

use crate::Money;

/// The request header with those rates, such as `base_fee=1000 input=1000`.
pub const HEADER: &str = "quietmeter-rates";

pub fn write(rates: &[(&str, Money)]) -> String {
    Vec::from_iter(rates.iter().map(|(name, rate)| format!("{name}={}", rate.nanos()))).join(" ")
}

/// Whether any of `rates` is over twice what `header` gives for it. A smaller rise passes, so that
/// calls go on while gateways take up new prices one by one.
pub fn have_doubled(header: &[u8], rates: &[(&str, Money)]) -> bool {
    let has_doubled = |pair: &str| {
        let (name, was) = pair.split_once('=')?;
        let (_, now) = rates.iter().find(|(it, _)| *it == name)?;
        Some(now.nanos() > was.parse::<u64>().ok()?.saturating_mul(2))
    };
    String::from_utf8_lossy(header).split(' ').any(|pair| has_doubled(pair) == Some(true))
}
