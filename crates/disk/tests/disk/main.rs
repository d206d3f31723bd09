//! The engine against a plain model, through power cuts, failed writes and damaged files.

mod aside;
mod crashes;
mod damage;
mod fixture;
mod growth;
mod memory;
mod model;
mod rig;
mod sealing;
