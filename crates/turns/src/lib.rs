//! Fair turns at a scarce model, among callers whom the gateway cannot tell apart.
//!
//! Gateways work out one *pace* from the length of a pool's queue ([`Governor`]). Whoever sees a caller's
//! address gives it turns at that pace ([`Line`]). Turns come at random moments, and no reply ever brings
//! one on, so a call's time does not say whose it is. `journal/fair-turns.md` has the rivals.

mod bucket;
mod governor;
mod line;

pub use bucket::{Bucket, Clock};
pub use governor::{Governor, Load, PERIOD};
pub use line::Line;
