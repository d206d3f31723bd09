//! When a call's charge is final, and what it is. No clock, socket or byte of an answer is involved.
//!
//! `Claimed → Sent → Answering → Left → Settled`
//!
//! A call has one refund ticket, so no charge can be taken back. An answer is therefore charged only once a
//! second machine has it, or a disk (A8). Silence is charged all the same, or a caller could have free work.

#[cfg(test)]
mod model;

use quietmeter_meter::{Charge, Tariff};
use quietmeter_store_client::Urgency;

use crate::cause::{Cause, Progress};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Finality {
    stage: Stage,
    is_waived: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    #[default]
    Claimed,
    Sending,
    Sent,
    /// With its price, if the rest of the answer cannot change that.
    Answering(Option<Charge>),
    /// The last byte is on its way, and word of it is awaited.
    Left(Charge),
    Parking(Charge),
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// A backend may have some of the request, and is not known to have all.
    Sending,
    Sent,
    /// The answer has begun, with its price if that is known.
    Answering(Option<Charge>),
    /// There will be no answer, and the caller is told so with its ticket.
    Failed(Failure),
    /// The call has been given up before any of an answer had left, and nobody is there to be told.
    Stopped(Cause),
    /// The ticket has to go before the answer, or is the answer.
    Prepaid(Charge),
    /// All that there will be of the answer has been sent, and is worth this.
    Ended(Charge),
    /// Another request has carried the answer, which was worth this.
    Reported(Charge),
    /// The next machine has the answer's last byte.
    HandedOver,
    /// The link is lost, or has said nothing in time.
    Unheard,
    /// Parking is over, however it went.
    Parked,
    /// An answer with a price may hold its wallet's money no longer. See [`super::deadline`].
    Overdue,
    /// The gateway is cut off, so nobody could fetch the answer (A10).
    Waived,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// No backend has run the request.
    Undelivered,
    /// The backend refused the gateway's key or shed its request, or its reply cannot be read.
    Misconfigured,
    Backend,
}

/// What must be done next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Wait,
    /// Answered by [`Event::HandedOver`] or [`Event::Unheard`].
    HandOver,
    /// Answered by [`Event::Parked`].
    Park,
    Settle(Charge, Urgency),
}

impl Failure {
    pub fn charge(self, tariff: &Tariff) -> Charge {
        match self {
            Self::Undelivered => tariff.undelivered(),
            Self::Misconfigured => tariff.misconfigured(),
            Self::Backend => tariff.failed(),
        }
    }
}

impl Finality {
    pub fn has_begun(&self) -> bool {
        self.stage != Stage::Claimed
    }

    pub fn is_settled(&self) -> bool {
        self.stage == Stage::Settled
    }

    /// Whether [`Event::Overdue`] would settle it.
    pub fn has_a_price(&self) -> bool {
        matches!(self.stage, Stage::Answering(Some(_)))
    }

    /// An event that means nothing at the present stage changes nothing.
    pub fn step(&mut self, tariff: &Tariff, event: Event) -> Step {
        use Stage::*;
        use Urgency::{Now, Unhurried};
        let (settle, is_waived) = (Step::Settle, self.is_waived);
        let (stage, step) = match (self.stage, event) {
            (Settled, _) => (Settled, Step::Wait),
            (stage, Event::Waived) => (stage, (self.is_waived = true, Step::Wait).1),

            (Left(charge), Event::HandedOver) => (Settled, settle(charge, Unhurried)),
            (Left(charge), Event::Unheard) => (Parking(charge), Step::Park),
            (Parking(charge), Event::Parked) => (Settled, settle(charge, Unhurried)),
            (stage @ (Left(_) | Parking(_)), _) => (stage, Step::Wait),
            (_, Event::Ended(charge)) => (Left(charge), Step::HandOver),

            (Claimed | Sending | Sent, Event::Sending) => (Sending, Step::Wait),
            (Claimed | Sending, Event::Sent) => (Sent, Step::Wait),
            (Claimed | Sending | Sent, Event::Answering(price)) => (Answering(price), Step::Wait),

            (Claimed, Event::Stopped(_)) => (Settled, settle(tariff.unrun(), Unhurried)),
            (Sending, Event::Stopped(_)) => (Settled, settle(tariff.failed(), Unhurried)),
            (Sent, Event::Stopped(cause)) => {
                let unsent = Progress::Priced { price: tariff.abandoned(), sent: 0, length: None };
                (Settled, settle(cause.cost(tariff, unsent), Unhurried))
            }
            (Answering(Some(price)), Event::Overdue) => (Settled, settle(price, Now)),
            (_, Event::Failed(failure)) => (Settled, settle(failure.charge(tariff), Now)),
            (_, Event::Prepaid(charge)) => (Settled, settle(charge, Now)),
            (_, Event::Reported(charge)) => (Settled, settle(charge, Unhurried)),
            (stage, _) => (stage, Step::Wait),
        };
        self.stage = stage;
        match step {
            Step::Settle(_, urgency) if is_waived => settle(tariff.undelivered(), urgency),
            step => step,
        }
    }
}
