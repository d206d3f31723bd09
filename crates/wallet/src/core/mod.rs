//! The wallet's rules. No clock, socket, file or secret is here.

pub mod deposits;
pub mod keyring;
pub mod lanes;
