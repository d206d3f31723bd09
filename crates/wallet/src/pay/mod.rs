//! Paying: carries out what the core decides, with proofs, the disk and the network.

pub mod answer;
pub mod background;
pub mod bookmark;
pub mod call;
pub mod caps;
mod client;
pub mod collect;
pub mod deliver;
pub mod free;
pub mod money;
pub mod once;
pub mod patience;
pub mod record;
pub mod settlement;
pub mod tabs;
pub mod withdraw;
