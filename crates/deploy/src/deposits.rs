//! The amounts that a deposit may have. A deposit cannot be undone, and a code is funded only once.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, ensure};
use quietmeter_protocol::Money;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{field, files};

/// $0.000001. An amount under this was meant as dollars, whatever the prices are.
const MIN: Money = Money::from_nanos(1000).expect("it is in range");
/// $100,000.
const MAX: Money = Money::from_nanos(100_000_000_000_000).expect("it is in range");

/// The topology's `[deposits]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Deposits {
    #[serde(serialize_with = "write", deserialize_with = "read")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<Money>,
    #[serde(serialize_with = "write", deserialize_with = "read")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<Money>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(deserialize_with = "field::version")]
    version: u8,
    deposits: Deposits,
}

impl Deposits {
    /// The amounts that the ledger takes.
    pub fn range(&self) -> RangeInclusive<Money> {
        self.min.unwrap_or(MIN)..=self.max.unwrap_or(MAX)
    }

    /// Unless the operator has set the smallest deposit, it must pay for one call.
    pub(crate) fn covering(mut self, base_fee: Money) -> Result<Self> {
        self.min = self.min.or((base_fee > MIN).then_some(base_fee));
        let (min, max) = self.range().into_inner();
        ensure!(
            min <= max,
            "`deposits.max` is {max}, which is less than the smallest deposit, {min}"
        );
        let most = Money::LARGEST_DEPOSIT;
        ensure!(max <= most, "`deposits.max` is {max}, and no deposit can be more than {most}");
        Ok(self)
    }

    /// The text of a bundle's file.
    pub(crate) fn to_file(self) -> String {
        toml::to_string(&File { version: 1, deposits: self }).expect("it is plain data")
    }

    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        Ok(files::parse_toml::<File>(&files::read_text(path)?, path)?.deposits)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

fn write<S: Serializer>(amount: &Option<Money>, to: S) -> Result<S::Ok, S::Error> {
    amount.map(|amount| amount.to_string()).serialize(to)
}

fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Money>, D::Error> {
    let typed = String::deserialize(from);
    let typed = typed.map_err(|_| de::Error::custom("give dollars in quotes, such as \"$500\""))?;
    typed.parse().map(Some).map_err(de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_smallest_deposit_follows_the_base_fee_unless_it_is_set() {
        let range = |text: &str, base_fee: &str| -> Result<String> {
            let set = toml::from_str::<Deposits>(text)?.covering(base_fee.parse()?)?;
            let range = toml::from_str::<Deposits>(&toml::to_string(&set)?)?.range();
            Ok(format!("{} to {}", range.start(), range.end()))
        };
        assert_eq!(range("", "0").unwrap(), "$0.000001 to $100000.00");
        assert_eq!(range("max = '$500'", "0.01").unwrap(), "$0.01 to $500.00");
        assert_eq!(range("min = '5'", "0.01").unwrap(), "$5.00 to $100000.00");
        assert!(range("max = '18014399'", "0").unwrap_err().to_string().contains("no deposit"));
        assert!(range("max = 500", "0").unwrap_err().to_string().contains("in quotes"));
        assert!(range("max = '0.001'", "0.01").unwrap_err().to_string().contains("less than"));
    }
}
