//! What a call's repeat needs of its first try, to collect the answer and give its receipt.

use std::fmt;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation, Money, Nullifier, Salt, Token};
use serde::{Deserialize, Serialize};

/// Each spend has its own.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub token: Token,
    /// `None` if 0.5.0 has made the call.
    pub bill: Option<Bill>,
}

/// What a spend's refund ticket is found and read by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    pub ticket: TicketId,
    pub salt: Salt,
    pub nullifier: Nullifier,
    pub generation: Option<Generation>,
    pub epoch: Epoch,
    pub reserve: Money,
}

/// Whoever has the token can read the answer.
impl fmt::Debug for Stub {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_struct("Stub").field("bill", &self.bill).finish_non_exhaustive()
    }
}
