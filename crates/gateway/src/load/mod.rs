//! How much work the gateway takes on, whose, and on which threads.

pub mod admission;
pub mod budget;
pub mod heavy;
pub mod holder;
pub mod io_thread;
pub mod line;
pub mod path;
pub mod quota;
pub mod source;
pub mod spread;
pub mod turns;
pub mod unjudged;
pub mod uploads;
