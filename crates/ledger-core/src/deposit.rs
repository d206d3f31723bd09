//! Deposits, what becomes of them (C10), and the payment ids that tell a repeat from a second payment.

use quietmeter_credit::tree::Leaf;
use quietmeter_protocol::{Commitment, DepositCode, Epoch, HeadKey, Money};
use serde::{Deserialize, Serialize};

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
    #[error("this payment has already funded another code")]
    PaymentUsed,
}

/// Everything ever deposited, including what waits for its root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub deposits: u64,
    /// In nano-dollars.
    pub deposited: u128,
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

/// A code as it is written, for `#[serde(with)]`.
pub mod as_text {
    use quietmeter_protocol::DepositCode;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(code: &DepositCode, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(code)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<DepositCode, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// Deposits in JSON: a request of billing's.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deposits {
    pub deposits: Vec<Item>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    pub code: String,
    /// Named for its unit: an amount meant as dollars would otherwise use up the code for nothing.
    pub nano_dollars: Money,
    pub payment: Option<String>,
    #[serde(default)]
    pub once: bool,
}

/// What billing asks for: a deposit, and the payment that bought it if billing names one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub deposit: Deposit,
    pub payment: Option<Payment>,
}

impl From<Deposit> for Order {
    fn from(deposit: Deposit) -> Self {
        Self { deposit, payment: None }
    }
}

/// All that the ledger keeps of a deposit.
pub type Funded = (Leaf, Option<Payment>);

/// All that the ledger keeps of a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment([u8; Self::BYTES]);

impl Payment {
    pub(crate) const BYTES: usize = 16;

    /// Zeros, which nobody can find an id for, stand for none.
    pub(crate) fn to_bytes(payment: Option<Self>) -> [u8; Self::BYTES] {
        payment.map(|it| it.0).unwrap_or_default()
    }

    pub(crate) fn from_bytes(bytes: [u8; Self::BYTES]) -> Option<Self> {
        (bytes != Self::to_bytes(None)).then_some(Self(bytes))
    }

    /// The code goes into the hash, so one payment for two codes leaves no link between them.
    pub fn new(code: &Commitment, id: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("quietmeter ledger payment 1");
        Self::of(hasher.update(code.0.as_bytes()).update(id.as_bytes()).finalize())
    }

    /// One that funds a single code. Billing cannot draw such an id at random, since each copy of it must come to
    /// the same. So the hash has a key, or the ledger's disk would be enough to test a guess.
    pub fn once(head_key: &HeadKey, id: &str) -> Self {
        Self::of(blake3::keyed_hash(&head_key.derive("quietmeter ledger payment 2"), id.as_bytes()))
    }

    fn of(hash: blake3::Hash) -> Self {
        Self(*hash.as_bytes().first_chunk().expect("it is longer"))
    }

    /// For an index that has commitments too. None of them is so large a number.
    pub fn key(&self) -> [u8; 32] {
        std::array::from_fn(|at| self.0.get(at).copied().unwrap_or(u8::MAX))
    }
}

/// A hash of all payments. A copy is checked against it, as the leaves are against the root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentsHash([u8; 32]);

impl PaymentsHash {
    /// Takes in the payment of the deposit at `index`. The order of the calls does not matter.
    pub fn add(&mut self, index: u64, payment: &Payment) {
        let hash = blake3::Hasher::new().update(&index.to_le_bytes()).update(&payment.0).finalize();
        self.0.iter_mut().zip(hash.as_bytes()).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// No deposit has named a payment.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
