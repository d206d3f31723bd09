//! What may have become of one spend, which can be offered any number of times and is charged at most once.

use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Salt;

use crate::{Millis, after, elapsed, limits};

/// How far a spend has got. It only moves forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Proved,
    Saved,
    /// Only gateways have had it, and each has refused it.
    Refused,
    /// Every answer was a refusal, but a relay has had it and can deliver it again.
    Relayed,
    /// Some gateway may have accepted it without saying so.
    Unanswered,
}

/// What an offer brought, if not the call's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    Silence,
    /// A refusal for overload, outside the seal. An honest relay has then passed nothing on, but nothing proves that.
    Hearsay,
    /// A refund ticket, which has yet to be checked.
    Spent,
    /// Some spend of this ticket is running.
    InProgress,
}

/// One spend on its way to a gateway.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub ticket: TicketId,
    pub salt: Salt,
    reach: Reach,
    /// Some offer got no word from a gateway, so a backend may have had the request.
    met_silence: bool,
    /// Some offer got only [`Heard::Hearsay`].
    met_hearsay: bool,
    /// The offers that were joined by another while they were open, and have not been refused since.
    hedged: u32,
    /// A server has asked for relief.
    was_shed: bool,
    /// When it was first offered, and later when it first went unanswered.
    since: Millis,
}

impl Delivery {
    pub fn new(ticket: TicketId, salt: Salt, now: Millis) -> Self {
        Self {
            ticket,
            salt,
            reach: Reach::Proved,
            met_silence: false,
            met_hearsay: false,
            hedged: 0,
            was_shed: false,
            since: now,
        }
    }

    pub fn is_saved(&self) -> bool {
        self.reach >= Reach::Saved
    }

    pub fn has_left(&self) -> bool {
        self.reach > Reach::Saved
    }

    pub fn saved(&mut self) {
        self.reach = self.reach.max(Reach::Saved);
    }

    /// Call before each offer. It `outlives_a_refusal` if it goes through a relay, or is a payout.
    pub fn leaves(&mut self, outlives_a_refusal: bool) {
        assert!(self.is_saved(), "a spend is saved before it leaves (C11)");
        self.reach =
            self.reach.max(if outlives_a_refusal { Reach::Relayed } else { Reach::Refused });
    }

    pub fn heard(&mut self, heard: Heard, now: Millis) {
        if heard == Heard::Hearsay {
            (self.met_hearsay, self.was_shed) = (true, true);
            self.reach = self.reach.max(Reach::Relayed);
            return;
        } else if heard == Heard::Silence && !self.is_unanswered() {
            self.since = now;
        }
        self.met_silence |= heard == Heard::Silence;
        self.reach = Reach::Unanswered;
    }

    /// An offer stays open beside the next. Most hedges are false alarms, so it may yet be answered.
    pub fn hedged(&mut self) {
        assert!(self.is_in_doubt(), "only an offer through a relay is hedged");
        self.hedged += 1;
    }

    /// A gateway has turned such an offer down after all, which is as if it had never been hedged. It may have
    /// `heard` of another offer's claim, but has run nothing itself.
    pub fn refused_late(&mut self, heard: Option<Heard>, now: Millis) {
        self.hedged = self.hedged.checked_sub(1).expect("it was hedged");
        heard.into_iter().for_each(|heard| self.heard(heard, now));
    }

    /// For a refusal that [asks for relief](quietmeter_protocol::api::asks_for_relief), sealed or not.
    pub fn shed(&mut self) {
        self.was_shed = true;
    }

    /// Whether an offer so far may have been accepted.
    pub fn is_unanswered(&self) -> bool {
        self.reach == Reach::Unanswered || self.hedged > 0
    }

    /// Whether some offer has had no word from a gateway.
    pub fn met_silence(&self) -> bool {
        self.met_silence || self.hedged > 0
    }

    /// Whether only a relay's word says that some offer was not taken.
    pub fn met_hearsay(&self) -> bool {
        self.met_hearsay
    }

    pub fn was_shed(&self) -> bool {
        self.was_shed
    }

    /// Whether it may have been accepted, or may yet be.
    pub fn is_in_doubt(&self) -> bool {
        self.reach >= Reach::Relayed
    }

    /// Until when to wait for the store to decide.
    pub fn deadline(&self) -> Millis {
        after(self.since, limits::SETTLE_TIME)
    }

    /// The pause before all hops are tried again, or `None` to give up. A refusal may have `asked`
    /// for one.
    pub fn pause(&self, asked: Option<Duration>, now: Millis) -> Option<Duration> {
        let pause = asked.unwrap_or(limits::LOOK_AGAIN).max(self.relief(now));
        let goes_on = match self.is_unanswered() {
            true => now <= self.deadline(),
            false => elapsed(self.since, now) + pause <= limits::SPEND_RETRY_TIME,
        };
        goes_on.then_some(pause)
    }

    /// At a steady pace, the calls that wait would soon be most of an overloaded server's load. The salt
    /// keeps those that were shed together from coming back together.
    fn relief(&self, now: Millis) -> Duration {
        let usual = (elapsed(self.since, now) / 2).min(limits::LONGEST_RELIEF);
        let percent = 50 + (self.salt.wrapping_add(now) % 100) as u32;
        usual * u32::from(self.was_shed && self.is_unanswered()) * percent / 100
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_spend_is_offered_for_seconds_and_an_unanswered_one_for_longer() {
        let mut delivery = Delivery::new(TicketId::first(1, 1), 0, 0);
        delivery.saved();
        delivery.leaves(false);
        let goes_on = |delivery: &Delivery, now| delivery.pause(None, now).is_some();
        assert!(goes_on(&delivery, 2_000) && !goes_on(&delivery, 3_000) && !delivery.is_in_doubt());
        delivery.heard(Heard::Silence, 10_000);
        delivery.heard(Heard::Silence, 20_000);
        assert!(
            goes_on(&delivery, 40_000) && !goes_on(&delivery, 40_001) && delivery.is_in_doubt()
        );
    }

    #[test]
    fn a_spend_that_is_shed_is_offered_less_and_less_often() {
        let rounds = |is_shed: bool| {
            let mut delivery = Delivery::new(TicketId::first(1, 1), 0, 0);
            delivery.heard(Heard::Silence, 0);
            is_shed.then(|| delivery.shed());
            std::iter::successors(Some(0), |now| Some(after(*now, delivery.pause(None, *now)?)))
                .count()
        };
        assert!(rounds(false) > 60 && rounds(true) < 20, "{}", rounds(true));
    }

    #[test]
    fn a_hedged_offer_that_is_told_of_an_earlier_claim_has_not_met_silence() {
        let mut delivery = Delivery::new(TicketId::first(1, 1), 0, 0);
        delivery.saved();
        delivery.leaves(true);
        delivery.hedged();
        delivery.refused_late(Some(Heard::InProgress), 0);
        assert!(delivery.is_unanswered() && !delivery.met_silence());
    }

    #[test]
    fn a_hedged_offer_leaves_no_doubt_once_it_is_refused() {
        let mut delivery = Delivery::new(TicketId::first(1, 1), 0, 0);
        delivery.saved();
        delivery.leaves(true);
        (0..2).for_each(|_| delivery.hedged());
        for is_open in [true, true, false] {
            assert_eq!([delivery.is_unanswered(), delivery.met_silence()], [is_open; 2]);
            is_open.then(|| delivery.refused_late(None, 0));
        }
        assert!(delivery.is_in_doubt(), "the relay can still deliver it");
    }
}
