//! Whole spends, between wallets and a gateway in memory.

mod allowances;
mod breaches;
mod cheats;
mod flows;
mod forgeries;
mod likeness;
mod provider;
mod showings;
mod vectors;
pub mod world;
