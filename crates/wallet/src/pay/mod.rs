//! Paying: carries out what the core decides, with proofs, the disk and the network.

pub mod answer;
pub mod background;
pub mod call;
pub mod cut_off;
pub mod deliver;
pub mod events;
pub mod free;
pub mod jobs;
pub mod pacing;
pub mod proofs;
pub mod settlement;
