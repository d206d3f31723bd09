//! How much of one round of tries overloaded servers are spared.
//!
//! A round goes through every relay, of which there may be hundreds. That finds a way round an outage, but
//! it would make an overload as many times worse.

use std::time::Duration;

use quietmeter_protocol::api::{Code, asks_for_relief, tells_of_a_rush};

use crate::limits::{LONGEST_RELIEF, RUSHED_TRIES, SHED_TRIES, SPEND_RETRY_TIME};

const _: () = assert!(LONGEST_RELIEF.as_millis() > SPEND_RETRY_TIME.as_millis());

#[derive(Clone, Copy, Default)]
pub struct Relief {
    shed: u32,
    rushed: u32,
    /// The last refusal told of a rush.
    is_rushed: bool,
}

impl Relief {
    /// Takes in a refusal, and says whether its server should get no further try in this round.
    pub fn spares(&mut self, code: Code, message: &str) -> bool {
        self.is_rushed = tells_of_a_rush(code, message);
        self.shed += u32::from(code == Code::Overloaded && asks_for_relief(code, message));
        self.rushed += u32::from(self.is_rushed);
        self.is_rushed
    }

    /// One server's word is not enough, since it may be alone in its plight, or lie.
    pub fn ends_the_round(&self) -> bool {
        self.shed >= SHED_TRIES || self.rushed >= RUSHED_TRIES
    }

    /// The least pause before another round. Only a spend that may have been taken waits that long.
    pub fn pause(&self) -> Option<Duration> {
        self.is_rushed.then_some(LONGEST_RELIEF)
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::TicketId;
    use quietmeter_protocol::api::{IN_A_RUSH, NO_GATEWAY};

    use super::*;
    use crate::delivery::{Delivery, Heard};

    #[test]
    fn an_overload_ends_a_round_and_an_outage_does_not() {
        let tries = |message| {
            let mut relief = Relief::default();
            (1..999).find(|_| (relief.spares(Code::Overloaded, message), relief.ends_the_round()).1)
        };
        assert_eq!([IN_A_RUSH, "no time", NO_GATEWAY].map(tries), [Some(2), Some(4), None]);
    }

    #[test]
    fn a_rush_ends_the_offers_of_a_spend_unless_one_has_gone_unanswered() {
        let (mut relief, mut delivery) =
            (Relief::default(), Delivery::new(TicketId::first(1, 1), 0, 0));
        delivery.heard(Heard::Hearsay, 0);
        assert!(delivery.is_in_doubt() && delivery.pause(relief.pause(), 0).is_some());
        relief.spares(Code::Overloaded, IN_A_RUSH);
        assert_eq!(delivery.pause(relief.pause(), 0), None);
        delivery.heard(Heard::Silence, 0);
        assert!(delivery.pause(relief.pause(), 0).is_some());
    }
}
