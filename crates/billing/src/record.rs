//! What is stored of an order or a gift, from its beginning to its end.
//!
//! ```text
//! an order: Open -> Paid     it is deleted if it lapses unpaid, and Owed if the ledger refuses it
//! a gift:   Gift -> Paid     it is a Gift again if the ledger refuses it
//! a debt:   Owed -> Returned it is deleted once the ledger knows that
//! ```
//!
//! Once it has funded a code it is deleted (promise 5). Only the ledger remembers that, so no copy of a record can fund another.

use std::fmt;
use std::str::FromStr;

use quietmeter_protocol::{DepositCode, Money, is_blank};
use quietmeter_x402::{Account, Authorization, Signed, Terms, Word};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const VERSION: u64 = 2;
const GIFT_PREFIX: &str = "gift-";
const DAY: u64 = 86_400;

/// The hash under which a record is kept, and by which the ledger knows its payment. It gives neither a gift nor a payer away.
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
    Owed(Debt),
    /// The operator has paid it back. Since version 2.
    Returned,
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
    /// It takes no further payment while this is owed. Since version 2 there may be none, if the order was lost.
    #[serde(default, with = "as_text::optional")]
    pub code: Option<DepositCode>,
    pub amount: Money,
    pub payer: Account,
    pub transaction: Word,
    /// Why it was not deposited.
    pub cause: String,
}

impl Record {
    /// The code that it holds while it is under way.
    pub fn code(&self) -> Option<DepositCode> {
        match self {
            Self::Open(order) => Some(order.code),
            Self::Paid(due) => Some(due.code),
            Self::Gift { .. } | Self::Owed(_) | Self::Returned => None,
        }
    }

    pub fn is_forgettable(&self, now: u64) -> bool {
        matches!(*self, Self::Gift { until, .. } if now >= until + DAY)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut json = serde_json::to_value(self).expect("a record is plain data");
        // The oldest that can hold it, so that a node can return to the release before.
        let is_new = matches!(self, Self::Returned | Self::Owed(Debt { code: None, .. }));
        json["version"] = if is_new { VERSION } else { 1 }.into();
        format!("{json}\n").into()
    }

    pub fn from_bytes(bytes: &[u8]) -> anyhow::Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(bytes)?;
        let is_known = json["version"].as_u64().is_some_and(|it| (1..=VERSION).contains(&it));
        anyhow::ensure!(is_known, "it is damaged, or of a later release");
        Ok(serde_json::from_value(json)?)
    }
}

impl Due {
    /// What is left of it once the ledger has refused it.
    pub fn refused(&self, cause: String) -> Record {
        let Self { code, amount, .. } = *self;
        match self.source {
            Source::Gift { until } => Record::Gift { amount, until },
            Source::Chain { payer, transaction } => {
                Record::Owed(Debt { code: Some(code), amount, payer, transaction, cause })
            }
        }
    }
}

impl Id {
    /// The token takes one transfer for each payer and nonce, so one order must have it.
    pub fn of_nonce(payer: Account, nonce: Word) -> Self {
        Self(blake3::derive_key("quietmeter billing order 1", &[&payer.0[..], &nonce.0].concat()))
    }

    pub fn of_order(authorization: &Authorization) -> Self {
        Self::of_nonce(authorization.from, authorization.nonce)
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
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::FromHex::from_hex(text.trim());
        bytes
            .map(Self)
            .map_err(|_| "an id is the 64 letters and digits that begin a line of `owed`")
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

    pub mod optional {
        use super::*;

        pub fn serialize<S: Serializer>(
            it: &Option<DepositCode>,
            to: S,
        ) -> Result<S::Ok, S::Error> {
            it.map(|code| code.to_string()).serialize(to)
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(
            from: D,
        ) -> Result<Option<DepositCode>, D::Error> {
            let text = Option::<String>::deserialize(from)?;
            text.map(|it| it.parse().map_err(de::Error::custom)).transpose()
        }
    }
}
