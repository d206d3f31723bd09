//! Closing a payment that billing has sent back, so that no restored copy of billing can deposit it or owe it again.

use quietmeter_credit::tree::Leaf;
use quietmeter_ledger_client::DepositRefusal;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::deposit::Payment;
use quietmeter_ledger_core::state::{Change, Offer, Outcome};
use quietmeter_protocol::{Commitment, Element, Money};

use super::deposit::knows_epoch;
use crate::node::Node;
use crate::raft::peers::{mismatch, unavailable};

/// Has `payment`, which funds once, fund a code that nobody can open with the least amount there is. As a deposit, that
/// reaches the keepers and the backups, and races with the payment's real deposit in one log.
///
/// Returns false if the payment had funded a customer's code.
pub async fn payment(node: &Node, payment: Payment) -> Result<bool, Failure> {
    let state = &node.replica()?.agreed().await?.state;
    knows_epoch(state)?;
    let hash = blake3::derive_key("quietmeter ledger closed payment 1", &payment.key());
    let amount = Money::from_nanos(1).expect("it is small");
    let leaf = Leaf { commitment: Commitment(Element::truncating(hash)), amount };
    let change = Change::deposit(vec![(Offer { leaf, opened: state.head().epoch }, Some(payment))]);
    let Outcome::Deposits(outcomes) = node.replica()?.propose(change).await? else {
        return Err(mismatch());
    };
    match outcomes.first().ok_or_else(mismatch)? {
        Ok(_) => Ok(true),
        Err(DepositRefusal::PaymentUsed) => Ok(false),
        Err(cause) => Err(unavailable(cause)),
    }
}
