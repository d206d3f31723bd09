//! The engine against a plain model, through power cuts, failed writes and damaged files.

mod aside;
mod catalogue;
mod crashes;
mod damage;
mod errors;
mod fixture;
mod growth;
mod long;
mod memory;
mod model;
mod order;
mod orphans;
mod rig;
mod room;
mod sealing;
