//! Gateways with a real ledger and store in one process. Proofs come from a throwaway setup.

mod cheats;
mod client;
mod metering;
mod rig;
mod sealed;
mod serving;
mod threads;
