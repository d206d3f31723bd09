//! The work that a node does unasked.
//!
//! The leader's own is in `timers`, `calendar`, `sealing`, `homes` and `controller`, and `depose` replaces a leader
//! that does not do it. `agree` and `scrub` find a node that has gone wrong, and `witness` finds that all of
//! them have gone back, of which `keepers` makes sure.

pub mod agree;
pub mod calendar;
pub mod clock;
pub mod controller;
pub mod depose;
pub mod homes;
pub mod keepers;
pub mod pace;
pub mod scrub;
pub mod sealing;
pub mod timers;
pub mod witness;
