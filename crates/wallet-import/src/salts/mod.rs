//! Salts that look random, and tell any copy of the wallet what their spends were for.

pub mod payout;
pub mod spend;
