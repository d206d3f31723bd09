//! When a spend must ask before it leaves for its home (F17).
//!
//! One that has left for a lost home is stuck until that closes. But asking always would add a round trip to
//! every call, so a spend asks only on suspicion: a relay has named the home, a pong from its region is late, or a
//! relay there has just lost a gateway.
//! Relays are not trusted. A word only leads to the question, and only the home's own relays answer that.

#[cfg(test)]
mod model;

use quietmeter_protocol::{Home, SilentHomes};

use crate::Millis;
use crate::trips::{Trips, is_overdue};

/// The relays that a running wallet listens to. They are in different regions, so one outlives any loss.
pub const POSTS: usize = 2;

/// What each of those said last.
#[derive(Clone, Debug, Default)]
pub struct Lookout(pub [SilentHomes; POSTS]);

/// Why a spend asks first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// Of a relay or a gateway. The wallet's own line, or that one machine, may be the cause.
    Silence,
    Named,
}

impl Lookout {
    pub fn names(&self, home: Home) -> bool {
        self.0.iter().any(|word| word.0.contains(&home))
    }

    /// For a home in the region of these `relays`.
    pub fn suspects(&self, home: Home, relays: &[Trips], now: Millis) -> Option<Suspicion> {
        let is_silent =
            is_overdue(relays, now) || relays.iter().any(|it| it.has_just_lost_a_gateway(now));
        match self.names(home) {
            true => Some(Suspicion::Named),
            false => is_silent.then_some(Suspicion::Silence),
        }
    }
}

/// Whether a spend may leave, now that a relay in its home's region has given its own `word`, or none has in time.
pub fn may_leave(home: Home, word: Option<&SilentHomes>) -> bool {
    word.is_some_and(|word| !word.0.contains(&home))
}
