//! Payment ids, by which a repeated deposit is told from a second payment to the same code.

use quietmeter_ledger_client::Deposit;
use quietmeter_protocol::{Commitment, DepositCode, Money};
use serde::{Deserialize, Serialize};

/// Deposits in JSON: a request of billing's, or its records for a restore.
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
    nano_dollars: Money,
    payment: Option<String>,
    /// Only in records: where the lost ledger put it.
    pub index: Option<u64>,
}

impl Item {
    /// `code` is its own, parsed.
    pub fn order(&self, code: DepositCode) -> Order {
        let payment = self.payment.as_ref().map(|id| Payment::new(&code.commitment, id));
        Order { deposit: Deposit { code, amount: self.nano_dollars }, payment }
    }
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

/// All that the ledger keeps of a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment([u8; 16]);

impl Payment {
    /// The code goes into the hash, so one payment for two codes leaves no link between them.
    pub fn new(code: &Commitment, id: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("quietmeter ledger payment 1");
        let hash = hasher.update(code.0.as_bytes()).update(id.as_bytes()).finalize();
        Self(std::array::from_fn(|at| hash.as_bytes()[at]))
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
