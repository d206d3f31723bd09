//! The terms in which the purses, the history and the wallet's commands speak of money.

use quietmeter_protocol::{Money, Payee};
use quietmeter_wallet_import as import;
use serde::{Deserialize, Serialize};

use crate::Millis;

/// What a spend is for. All but calls and payouts cost the base fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Call,
    /// A call that someone else sends.
    Signed,
    Split,
    Merge,
    Renew,
    Cancel,
    /// Sends to a gate, or spends one, after the provider has changed its refund key.
    Cross,
    /// Turns its whole lane into a voucher.
    Payout,
    /// Files a page, from which the secret alone finds the money in purses.
    Page,
}

impl Purpose {
    pub fn is_call(self) -> bool {
        matches!(self, Self::Call | Self::Signed)
    }
}

impl From<import::Purpose> for Purpose {
    fn from(purpose: import::Purpose) -> Self {
        match purpose {
            import::Purpose::Call => Self::Call,
            import::Purpose::Signed => Self::Signed,
            import::Purpose::Split => Self::Split,
            import::Purpose::Merge => Self::Merge,
            import::Purpose::Renew => Self::Renew,
            import::Purpose::Cancel => Self::Cancel,
            import::Purpose::Cross => Self::Cross,
            import::Purpose::Payout => Self::Payout,
        }
    }
}

/// What is left of a crossing, for a progress display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remainder {
    /// Nano-dollars.
    pub amount: u64,
    pub lanes: usize,
    /// Those of the lanes with a call or a payout that has yet to end.
    pub open: usize,
}

/// A change in what has been paid out. The payee is unknown if another copy chose it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayoutNews {
    Made(Option<Payee>, u64),
    Lapsed(Option<Payee>, u64),
}

/// The withdrawal that the owner has asked for.
#[derive(Clone, Debug)]
pub struct Order {
    /// `None` for all.
    pub amount: Option<Money>,
    pub payee: Payee,
    /// The reference whose payout is to get `payee` as a further one.
    pub instead_of: Option<Payee>,
    pub since: Millis,
}

/// Why an order ends without a voucher. It has then made no payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// That reference's payout is of another amount.
    OtherAmount(Payee, Money),
    /// That reference's payout was redeemed, or is too old to prove.
    Closed(Payee),
    /// The reference of `instead_of` has no payout.
    NoPayout(Payee),
    /// The reference has another payout than that of `instead_of`.
    HasAnother,
    /// That reference has no place left, or names a payout that this copy cannot take for its own.
    UsedUp(Payee),
    /// The provider pays out no more than this at a time.
    TooLarge(Money),
    /// The lanes that can be moved hold less than this.
    Short(Money),
    /// Some of the money cannot be moved just now.
    HeldUp,
}

/// What to reserve for `price` where its tier is too much, best first: the price rounded up to one
/// digit, then to two, and so on. A reserve is stored for a year, and the price itself is the length
/// of the prompt, by which the turns of one conversation could be picked out and put in order (P2).
pub fn round_reserves(price: Money, most: Money) -> impl Iterator<Item = Money> {
    let units = (0..=price.nanos().max(1).ilog10()).rev().map(|power| 10u64.pow(power));
    let rounded = units.filter_map(move |it| Money::from_nanos(price.nanos().next_multiple_of(it)));
    rounded.filter(move |reserve| *reserve <= most)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::money;

    #[test]
    fn a_reserve_has_no_more_digits_than_its_limit_forces() {
        let best = |most| round_reserves(money(121_345), money(most)).next().map(Money::nanos);
        let limits = [999_999, 199_999, 125_000, 121_345, 121_344];
        assert_eq!(
            limits.map(best),
            [Some(200_000), Some(130_000), Some(122_000), Some(121_345), None]
        );
    }
}
