//! How much work the gateway takes on, and on which threads.

pub mod pace;
pub mod quota;
pub mod spread;
