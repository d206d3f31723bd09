//! The store's client against store nodes and a ledger.

mod calls;
mod epochs;
mod filling;
mod hangs;
mod moves;
mod pages;
mod payouts;
mod peers;
mod replays;
mod returns;
mod rollback;
mod searches;
mod support;
mod thin;
