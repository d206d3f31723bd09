//! Paying: carries out what the core decides, with proofs, the disk and the network.

mod ahead;
pub mod answer;
pub mod background;
pub mod bookmark;
pub mod call;
pub mod caps;
mod client;
pub mod deliver;
pub mod free;
pub mod jobs;
mod lanes;
pub mod money;
pub mod once;
pub mod patience;
pub mod proofs;
pub mod settlement;
pub mod tabs;
mod takeover;
pub mod withdraw;
