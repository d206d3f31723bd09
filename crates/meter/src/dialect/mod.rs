//! What the wallet and the gateway both know about each API.

pub mod fields;
