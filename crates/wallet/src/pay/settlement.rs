//! What a refund ticket says of its call.

use quietmeter_protocol::Money;

/// Whether a charge says that the caller had left before any backend was called.
pub(crate) fn says_unrun(charge: Money, base_fee: Money) -> bool {
    charge != Money::ZERO && charge.nanos() + 1 == base_fee.nanos()
}
