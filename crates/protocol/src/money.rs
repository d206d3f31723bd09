//! Money as a checked count of nano-dollars.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const NANOS_PER_DOLLAR: u128 = 1_000_000_000;
const DECIMALS: usize = 9;

/// An amount below 2^56 nano-dollars, the range that the circuit enforces.
///
/// People type it in dollars ([`FromStr`]). Serde reads and writes whole nano-dollars.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u64", into = "u64")]
pub struct Money(u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("an amount is dollars in digits, such as 20 or $0.50")]
    Malformed,
    #[error("an amount cannot be negative")]
    Negative,
    #[error("a comma could mean thousands or decimals: write 1000 or 0.50")]
    Comma,
    #[error("an amount has at most 9 decimal places")]
    TooPrecise,
    #[error("an amount is at most {}", Money::MAX)]
    TooLarge,
}

impl Money {
    pub const BITS: u32 = 56;
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self((1 << Self::BITS) - 1);
    /// A larger one could never be spent from notes. It is about $18,000,000.
    pub const LARGEST_DEPOSIT: Self = Self((1 << 54) - 1);
    /// With notes, no more passes a deposit's gate at a switch (N5). It is about $281,000.
    pub const LARGEST_DEPOSIT_OF_NOTES: Self = Self((1 << 48) - 1);

    pub const fn from_nanos(nanos: u64) -> Option<Self> {
        if nanos <= Self::MAX.0 { Some(Self(nanos)) } else { None }
    }

    pub const fn nanos(self) -> u64 {
        self.0
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        Self::from_nanos(self.0 + other.0)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl TryFrom<u64> for Money {
    type Error = AmountError;

    fn try_from(nanos: u64) -> Result<Self, AmountError> {
        Self::from_nanos(nanos).ok_or(AmountError::TooLarge)
    }
}

impl From<Money> for u64 {
    fn from(money: Money) -> u64 {
        money.0
    }
}

impl FromStr for Money {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let text = text.trim();
        let number = text.strip_prefix('$').unwrap_or(text).trim_start();
        if number.starts_with('-') {
            return Err(AmountError::Negative);
        }
        if number.contains(',') {
            return Err(AmountError::Comma);
        }
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        if digits().next().is_none() || !digits().all(|byte| byte.is_ascii_digit()) {
            return Err(AmountError::Malformed);
        }
        let fraction = fraction.trim_end_matches('0');
        if fraction.len() > DECIMALS {
            return Err(AmountError::TooPrecise);
        }
        let nanos: Result<u64, _> = format!("{whole}{fraction:0<DECIMALS$}").parse();
        nanos.map_err(|_| AmountError::TooLarge)?.try_into()
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Dollars(self.0.into()).fmt(f)
    }
}

/// Prints nano-dollars as exact dollars. Totals use it directly, since they can pass [`Money::MAX`].
#[derive(Clone, Copy, Debug)]
pub struct Dollars(pub u128);

impl fmt::Display for Dollars {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fraction = format!("{:0DECIMALS$}", self.0 % NANOS_PER_DOLLAR);
        f.pad(&format!("${}.{:0<2}", self.0 / NANOS_PER_DOLLAR, fraction.trim_end_matches('0')))
    }
}
