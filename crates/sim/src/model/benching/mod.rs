//! Every order of events for one nullifier on one shard, under benching (S12, S13), clean stops
//! (S14), a restored ledger (S15) and waivers (S21).
//!
//! Whether a rejoin has read enough is decided by the production rule. The other rules are restated,
//! with a switch for each [`Bug`](setting::Bug), and their production form is the simulator's to check.
//!
//! There is no queue of messages. A question that has been sent may reach any process at any later
//! time, any number of times, and a coordinator may act on any majority of one view's yeses. So
//! gateways know nothing of benching, and may hold any view. The ledger may bench any seat at any
//! time, dead or alive. A process adopts a view only when it acts there. A dead process is one that
//! is never scheduled, so a kill and the next start on its disk are one step.

mod checks;
mod ledger;
mod list;
mod replicas;
mod search;
mod setting;
mod state;
mod steps;
mod voting;
mod waivers;

pub(super) use self::list::all;
use self::search::{Outcome, explore};
pub use self::setting::Setting;
use super::Finding;

impl Setting {
    pub(super) fn check(&self) -> Finding {
        let Outcome { states, breach, trace } =
            if self.replicas == 5 { explore::<5>(self) } else { explore::<3>(self) };
        let violation = match (breach, self.expected) {
            _ if breach == self.expected => None,
            (Some(breach), _) => Some(format!("broken: {breach:?}, by {trace:?}")),
            (None, expected) => Some(format!("never reached: {expected:?}")),
        };
        Finding { states, violations: violation.into_iter().collect() }
    }
}
