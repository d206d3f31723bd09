//! What a prover feeds the statement: bare field elements, with nothing checked.

use blstrs::Scalar;
use quietmeter_credit::PUBLIC_INPUTS;
use quietmeter_credit::tree::{ARITY, DEPTH};

#[derive(Clone, Default)]
pub struct Values {
    pub public: [Scalar; PUBLIC_INPUTS],
    pub secret: Scalar,
    /// Index, lane and opening epoch of the ticket spent. A bridge takes those of the leaf's ticket,
    /// and works out the gate.
    pub ticket: [Scalar; 3],
    pub deposit: DepositValues,
    pub carried: RefundValues,
    /// 1 if `transferred` counts, and 0 if not.
    pub has_transfer: Scalar,
    /// The ticket whose spend sent the transfer.
    pub source: Scalar,
    pub transferred: RefundValues,
    /// Left, sent and to, as this spend writes them.
    pub state: [Scalar; 3],
}

#[derive(Clone, Default)]
pub struct DepositValues {
    pub ticket: Scalar,
    pub amount: Scalar,
    pub families: [[Scalar; ARITY]; DEPTH],
}

/// A refund ticket with its state opened.
#[derive(Clone)]
pub struct RefundValues {
    /// Left, sent and to.
    pub state: [Scalar; 3],
    /// Salt, refund and epoch.
    pub terms: [Scalar; 3],
    pub challenge: Scalar,
    pub response: Scalar,
}

impl Default for RefundValues {
    /// Stands in for a ticket that is absent. Its nonce point is still computed, and a response of
    /// zero would make that the identity.
    fn default() -> Self {
        let zero = Scalar::from(0);
        Self { state: [zero; 3], terms: [zero; 3], challenge: zero, response: Scalar::from(1) }
    }
}
