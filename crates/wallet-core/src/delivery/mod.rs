//! Whether money is in doubt, and what may be done about it.
//!
//! A [`Delivery`] follows one spend. The same spend may be offered any number of times, and is
//! charged at most once. A [`Call`] follows one request of the app through all of its spends, so that
//! it runs at most once, and never after it has been reported as not run (C13).

#[cfg(test)]
mod tests;

pub use quietmeter_client_core::delivery::{Delivery, Heard};
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Salt};

use super::once::Spends;
use crate::{limits, purses};

impl From<Delivery> for purses::Reach {
    fn from(delivery: Delivery) -> Self {
        match (delivery.has_left(), delivery.is_in_doubt()) {
            (false, _) => Self::NeverLeft,
            (true, false) => Self::Refused,
            (true, true) => Self::InDoubt,
        }
    }
}

/// What a paid call does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// Take any lane. No earlier spend of this call can be accepted any more.
    AnyTicket,
    /// Prove the same ticket again, so that the store accepts at most one of the spends.
    SameTicket,
    /// Spend the ticket on a built-in call, which shuts out every spend of it that is in doubt.
    Close,
    Report(Verdict),
}

/// What the app is told of a call that has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has not been charged, and never will be.
    NotRun,
    /// It ran and was charged this much.
    Ran(Money),
    /// It was refunded in full, as when its gateway has died, and may have run before that.
    Refunded,
    /// Every offer was refused, but a relay could still deliver its spends. It may be
    /// repeated once [`super::once::Once`] has [those](Call::refused).
    Refused,
    /// It may have run, or may yet, but only once.
    InDoubt,
    /// It was cut off and paid again, time after time.
    KeptFailing,
}

/// One request of the app, which may take several spends.
#[derive(Clone, Debug)]
pub struct Call {
    /// The ticket of its spends that are in doubt. It pays with no other until that one is decided.
    bound: Option<TicketId>,
    /// The salts of those spends.
    salts: Vec<Salt>,
    /// An offer of the ticket that is being decided went unanswered.
    met_silence: bool,
    /// Only a relay's word says that one was not taken. That ends the wait, but a full refund may still hide a run.
    met_hearsay: bool,
    /// A second run does no harm, as with a model, which only answers.
    may_repeat: bool,
    is_closing: bool,
    has_given_up: bool,
    cuts: usize,
}

impl Call {
    pub fn new(may_repeat: bool) -> Self {
        let (bound, salts, met_silence, met_hearsay, is_closing, has_given_up, cuts) =
            Default::default();
        Self { bound, salts, met_silence, met_hearsay, may_repeat, is_closing, has_given_up, cuts }
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing
    }

    /// Takes in a spend that ended with neither an answer nor a refund ticket.
    pub fn left_open(&mut self, delivery: &Delivery) {
        self.met_silence |= delivery.is_unanswered() && !self.is_closing;
        self.met_hearsay |= delivery.met_hearsay() && !self.is_closing;
        if delivery.is_in_doubt() {
            let bound = *self.bound.get_or_insert(delivery.ticket);
            assert_eq!(bound, delivery.ticket, "a call is in doubt on one ticket at most");
            self.salts.extend((!self.is_closing).then_some(delivery.salt));
        }
    }

    /// The spends behind [`Verdict::Refused`]. A claim that a shard's outage left half made is refunded
    /// in full, so that does not count as a run if gateways themselves have refused them.
    pub fn refused(&self) -> Spends {
        let ticket = self.bound.expect("only a call that is in doubt ends so");
        Spends {
            ticket,
            salts: self.salts.clone(),
            may_repeat: self.may_repeat || !self.met_hearsay,
        }
    }

    /// Takes in a spend that ended with a refund ticket, before [`Self::charged`].
    pub fn ended(&mut self, delivery: &Delivery) {
        self.met_silence |= delivery.met_silence() && !self.is_closing;
        self.met_hearsay |= delivery.met_hearsay() && !self.is_closing;
    }

    /// The last move failed, for a cause that `may_pass`.
    pub fn failed(&mut self, may_pass: bool) -> Move {
        if self.is_closing {
            let refused = self.bound.filter(|_| !self.met_silence);
            return Move::Report(refused.map_or(Verdict::InDoubt, |_| Verdict::Refused));
        }
        self.has_given_up = !may_pass;
        match (self.bound, may_pass) {
            (None, true) => Move::AnyTicket,
            (None, false) => Move::Report(Verdict::NotRun),
            (Some(_), true) => Move::SameTicket,
            (Some(_), false) => self.close(),
        }
    }

    /// The last move was refused in a rush. To close its ticket would take a place from a call that pays, so
    /// that is left until its repeat comes.
    pub fn rushed(&mut self) -> Move {
        match self.bound {
            Some(_) if !self.met_silence => Move::Report(Verdict::Refused),
            _ => self.failed(false),
        }
    }

    /// The last move's lane could not pay after all, and nothing left.
    pub fn overtaken(&mut self) -> Move {
        match self.bound {
            None => Move::AnyTicket,
            Some(_) if self.is_closing => Move::Report(Verdict::InDoubt),
            Some(_) => self.close(),
        }
    }

    fn close(&mut self) -> Move {
        self.is_closing = true;
        Move::Close
    }

    /// The store has decided the last move's ticket, with the `charge` if this call's own spend is what it has accepted.
    pub fn charged(&mut self, charge: Option<Money>) -> Move {
        match charge {
            // A dead gateway's calls are refunded in full, however far their backends had got.
            Some(Money::ZERO) if self.is_unheard() && !self.may_repeat => {
                Move::Report(Verdict::Refunded)
            }
            Some(Money::ZERO) => self.turned_back(),
            Some(charge) => Move::Report(Verdict::Ran(charge)),
            None => self.start_over(),
        }
    }

    /// Another spend has the ticket, but the call may have won it at its home first, and run for nothing (H10).
    pub fn shut_out(&mut self) -> Move {
        self.charged(self.is_unheard().then_some(Money::ZERO))
    }

    /// Whether a gateway may have taken an offer without a word to the wallet.
    fn is_unheard(&self) -> bool {
        self.met_silence || self.met_hearsay
    }

    /// The store has settled the call's own spend, and the call may be paid for again.
    pub fn turned_back(&mut self) -> Move {
        self.cuts += 1;
        self.start_over()
    }

    fn start_over(&mut self) -> Move {
        (self.bound, self.is_closing) = (None, false);
        (self.met_silence, self.met_hearsay) = (false, false);
        self.salts.clear();
        if self.has_given_up {
            Move::Report(Verdict::NotRun)
        } else if self.cuts == limits::SPENDS_PER_CALL {
            Move::Report(Verdict::KeptFailing)
        } else {
            Move::AnyTicket
        }
    }
}
