//! Stablecoin payments: version 2 of x402, in its `exact` scheme, by EIP-3009.
//!
//! A payer signs an [`Authorization`] for one transfer. Whoever holds it can have the token make
//! that transfer, and the token takes each of a payer's nonces once. Nothing here does any I/O.

mod payer;
mod tokens;
mod values;
mod wire;

pub use payer::Payer;
pub use tokens::{DECIMALS, Token, money_of, units_of};
pub use values::{Account, Network, Word, keccak};
pub use wire::{
    Authorization, PAYMENT_HEADER, REQUIRED_HEADER, RESPONSE_HEADER, Signed, Terms, VALID_FOR,
    encode_header,
};
