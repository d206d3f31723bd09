//! What is stored of an order or a gift, from its beginning to its end.
//!
//! ```text
//! an order: Open -> Paid -> Closed     it is deleted if it lapses unpaid, and Owed if the ledger refuses it
//! a gift:   Gift -> Paid -> Closed     it is a Gift again if the ledger refuses it
//! ```

use std::fmt;
use std::str::FromStr;

use quietmeter_protocol::{DepositCode, Money, is_blank};
use quietmeter_x402::{Account, Authorization, Signed, Terms, Word};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::limits;

const VERSION: u64 = 1;
const GIFT_PREFIX: &str = "gift-";
const DAY: u64 = 86_400;

/// The hash under which a record is kept. It gives neither a gift nor a payer away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Id([u8; 32]);

/// A secret that is worth a deposit to whoever shows it first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Gift(pub [u8; 16]);

/// Times are seconds of Unix time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Record {
    Gift {
        amount: Money,
        until: u64,
    },
    /// The facilitator may have been told to settle it.
    Open(Box<Order>),
    /// The ledger may have been told to deposit it.
    Paid(Due),
    /// Its code is funded, and forgotten (promise 5).
    Closed {
        until: u64,
    },
    Owed(Debt),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    #[serde(with = "as_text")]
    pub code: DepositCode,
    pub amount: Money,
    /// As they were then. The node's settings may change while it is open.
    pub terms: Terms,
    pub signed: Signed,
    /// A confirmed block at which the nonce was unused. No earlier payment can count for this order.
    pub unused_at: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Due {
    #[serde(with = "as_text")]
    pub code: DepositCode,
    pub amount: Money,
    /// Tells the ledger a repeat from a second payment. It is random, or the ledger's disk would tie a leaf to the chain.
    pub payment: Word,
    pub source: Source,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Gift { until: u64 },
    Chain { payer: Account, transaction: Word },
}

/// Money that was taken, and bought nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Debt {
    pub amount: Money,
    pub payer: Account,
    pub transaction: Word,
    /// The ledger's refusal.
    pub cause: String,
}

impl Record {
    /// The code that it holds while it is under way.
    pub fn code(&self) -> Option<DepositCode> {
        match self {
            Self::Open(order) => Some(order.code),
            Self::Paid(due) => Some(due.code),
            Self::Gift { .. } | Self::Closed { .. } | Self::Owed(_) => None,
        }
    }

    pub fn is_forgettable(&self, now: u64) -> bool {
        matches!(*self, Self::Gift { until, .. } | Self::Closed { until } if now >= until + DAY)
    }

    /// Whole days, so that it does not date a deposit.
    pub(crate) fn closed(now: u64, at_least: u64) -> Self {
        let until = at_least.max(now + limits::REMEMBERED.as_secs());
        Self::Closed { until: until.next_multiple_of(DAY) }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut json = serde_json::to_value(self).expect("a record is plain data");
        json["version"] = VERSION.into();
        format!("{json}\n").into()
    }

    pub fn from_bytes(bytes: &[u8]) -> anyhow::Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(bytes)?;
        anyhow::ensure!(json["version"] == VERSION, "it is not of version {VERSION}");
        Ok(serde_json::from_value(json)?)
    }
}

impl Due {
    /// What follows the ledger's answer.
    pub fn after(&self, answer: Result<(), String>, now: u64) -> Record {
        let amount = self.amount;
        match (answer, &self.source) {
            (Ok(()), &Source::Gift { until }) => Record::closed(now, until),
            (Ok(()), Source::Chain { .. }) => Record::closed(now, 0),
            (Err(_), &Source::Gift { until }) => Record::Gift { amount, until },
            (Err(cause), &Source::Chain { payer, transaction }) => {
                Record::Owed(Debt { amount, payer, transaction, cause })
            }
        }
    }
}

impl Id {
    /// The token takes one transfer for each payer and nonce, so one order must have it.
    pub fn of_order(Authorization { from, nonce, .. }: &Authorization) -> Self {
        Self(blake3::derive_key("quietmeter billing order 1", &[&from.0[..], &nonce.0].concat()))
    }

    pub fn of_gift(gift: &Gift) -> Self {
        Self(blake3::derive_key("quietmeter billing gift 1", &gift.0))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for Id {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl fmt::Display for Gift {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{GIFT_PREFIX}{}", hex::encode(self.0))
    }
}

impl FromStr for Gift {
    type Err = &'static str;

    /// Ignores case and white space, which mail and chat programs change.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.replace(is_blank, "").to_ascii_lowercase();
        let bytes = text.strip_prefix(GIFT_PREFIX).and_then(|it| hex::FromHex::from_hex(it).ok());
        bytes.map(Self).ok_or("a gift is `gift-` and 32 letters and digits: copy all of it")
    }
}

mod as_text {
    use super::*;

    pub fn serialize<S: Serializer>(code: &DepositCode, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(code)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<DepositCode, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
