//! Deposits and what becomes of them (C10).

use quietmeter_protocol::{DepositCode, Epoch, Money};
use serde::{Deserialize, Serialize};

use crate::message::{FIRST_FORMAT, Format};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    #[serde(with = "as_text")]
    pub code: DepositCode,
    pub amount: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The deposit's position in the tree.
    pub index: u64,
    /// The code already held this amount, so nothing changed. An earlier try of the same call, whose
    /// answer was lost, also causes this.
    pub repeated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DepositRefusal {
    #[error("this code was already funded with {0}: ask the wallet for a new code")]
    OtherAmount(Money),
    #[error("this code is from epoch {opened} and has expired: ask the wallet for a new code")]
    Expired { opened: Epoch },
    #[error("this code is from epoch {opened}, which has not begun: ask the wallet for a new code")]
    FromTheFuture { opened: Epoch },
    #[error("this code is for another provider's deployment")]
    OtherDeployment,
    #[error("a deposit must be more than zero")]
    Zero,
    #[error("the deposit tree is full")]
    TreeFull,
    #[error(
        "this code was already funded by another payment: return this one, or ask for a new code"
    )]
    OtherPayment,
    #[error("{amount} is less than the smallest deposit, {min}: check the amount's unit")]
    TooSmall { amount: Money, min: Money },
    #[error(
        "{amount} is more than the largest deposit, {max}: check the amount's unit, or raise `deposits.max`"
    )]
    TooLarge { amount: Money, max: Money },
}

impl DepositRefusal {
    /// The first format that has this refusal.
    pub fn format(&self) -> Format {
        match self {
            Self::OtherAmount(_)
            | Self::Expired { .. }
            | Self::FromTheFuture { .. }
            | Self::OtherDeployment
            | Self::Zero
            | Self::TreeFull => FIRST_FORMAT,
            Self::OtherPayment | Self::TooSmall { .. } | Self::TooLarge { .. } => 2,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeState {
    /// A deposit would be taken, up to and including this epoch.
    Usable {
        last_epoch: Epoch,
    },
    Funded {
        index: u64,
        amount: Money,
    },
    Unusable(DepositRefusal),
}

pub(crate) mod as_text {
    use quietmeter_protocol::DepositCode;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(code: &DepositCode, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(code)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<DepositCode, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
