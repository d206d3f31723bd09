//! Credit as it exists outside the circuit: tickets, their hashes, refund signatures and the tree.
//!
//! The hashes and packings are generic over [`Linear`], so the circuit runs these very definitions
//! on its wires and the two cannot drift apart. `docs/protocol.md` specifies them.

mod codes;
mod field;
pub mod hash;
mod membership;
pub mod poseidon;
pub mod schnorr;
mod secret;
mod simd;
mod ticket;
pub mod tree;

pub use blstrs::Scalar;
pub use field::{Linear, pack, power_of_two, random_scalar, to_element, to_scalar};
pub use membership::{Form, Membership, OWNER_BITS};
use quietmeter_protocol::{Claim, Element, Root};
pub use schnorr::{RefundKey, RefundPublicKey};
pub use secret::WalletSecret;
pub use ticket::{State, TicketId};

pub const PUBLIC_INPUTS: usize = 8;

/// What a spend's proof is about, in the order of the verifying key.
pub fn public_inputs(claim: &Claim, root: Root, digest: Element) -> [Scalar; PUBLIC_INPUTS] {
    [
        to_scalar(root.0),
        u64::from(claim.epoch).into(),
        u64::from(claim.floor).into(),
        to_scalar(claim.nullifier.0),
        claim.salt.into(),
        to_scalar(claim.state),
        claim.reserve.nanos().into(),
        to_scalar(digest),
    ]
}
