//! Calls that were reported as refused while a relay could still deliver their spends (C13), and
//! calls that a proxy left open when it stopped.
//!
//! The app will try again, and its repeat must not run beside that spend. The
//! repeat therefore has that ticket decided first. The doubt outlives the decision if the spend was
//! charged, since upkeep may collect the refund before the repeat comes.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money};
use serde::{Deserialize, Serialize};

use crate::core::lanes::Settled;
use crate::core::{Millis, elapsed};
use crate::limits;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubts(Vec<Doubt>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    digest: Element,
    pub ticket: TicketId,
    at: Millis,
    /// The spend arrived after all, and was charged this much.
    pub charge: Option<Money>,
    /// A proxy's note of the call is its only ground, so it is void once that has gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_a_note: bool,
}

impl Doubt {
    fn is_recent(&self, now: Millis) -> bool {
        elapsed(self.at, now) < limits::DOUBT_MEMORY
    }
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, digest: Element, ticket: TicketId, now: Millis) {
        self.push(Doubt { digest, ticket, at: now, charge: None, needs_a_note: false });
    }

    /// For a call whose app is waiting at another proxy, and may yet hang up there.
    pub fn add_for_a_note(&mut self, digest: Element, ticket: TicketId, now: Millis) {
        self.push(Doubt { digest, ticket, at: now, charge: None, needs_a_note: true });
    }

    fn push(&mut self, new: Doubt) {
        self.0.retain(|doubt| doubt.is_recent(new.at));
        self.0.push(new);
    }

    pub fn has(&self, digest: Element, ticket: TicketId) -> bool {
        self.0.iter().any(|doubt| (doubt.digest, doubt.ticket) == (digest, ticket))
    }

    /// What stands in the way of a request with this digest.
    pub fn about(&self, digest: Element, now: Millis) -> Option<Doubt> {
        self.0.iter().find(|doubt| doubt.digest == digest && doubt.is_recent(now)).copied()
    }

    /// Returns false if another repeat has taken it first.
    pub fn take(&mut self, doubt: Doubt) -> bool {
        let found = self.0.iter().position(|it| *it == doubt);
        found.map(|at| self.0.remove(at)).is_some()
    }

    /// Takes in how the store has decided `ticket`.
    pub fn decided(&mut self, ticket: TicketId, settled: &Settled, now: Millis) {
        self.0.retain_mut(|doubt| {
            let is_decided = doubt.ticket == ticket && doubt.charge.is_none();
            if is_decided {
                doubt.charge = settled.charge_for(doubt.digest).filter(|it| *it != Money::ZERO);
            }
            doubt.is_recent(now) && (!is_decided || doubt.charge.is_some())
        });
    }

    /// Moves every time to another steady clock, which reads `now`.
    pub fn retime(&mut self, carry: impl Fn(Millis) -> Millis, now: Millis) {
        self.0.iter_mut().for_each(|doubt| doubt.at = carry(doubt.at).min(now));
    }
}
