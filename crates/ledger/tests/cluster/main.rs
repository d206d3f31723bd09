//! The ledger as its clients see it, over real sockets and disks.

mod backup;
mod damage;
mod deposits;
mod generations;
mod harness;
mod hop;
mod keepers;
mod links;
mod map;
mod payouts;
mod rejoin;
mod restore;
mod rollback;
mod sealing;
mod showing;
mod upgrade;
