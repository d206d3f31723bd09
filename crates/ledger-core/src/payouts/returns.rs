//! W12: the one epoch that the ticket of a returned payout names, in a generation of notes.
//!
//! Two tickets for one payout mint if the older can be filed below the other's floor. So the epoch is
//! recorded before anyone is told of it, or else follows from the switch. Once the lists have been lost, a
//! second ticket cannot be ruled out. It then has the payout's own epoch, and is filed too late to be missed.

#[cfg(test)]
mod model;

use std::collections::{BTreeSet, HashMap};
use std::io;

use quietmeter_protocol::{Epoch, Generation, Money, VoucherId};
use serde::{Deserialize, Serialize};

use super::tellings::beside;
use super::{AppendStubs, IfOpen, Now, Pause, Payouts, Stub, Stubs, Unpaid, Voider};

/// How a payout of a generation of notes stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    Open,
    /// Billing has voided it, and no gateway has asked since.
    Untold,
    /// The ledger may have forgotten how it ended, and waits for the operator.
    Unknown,
    Redeemed(Stub),
    /// Its ticket names this epoch, or its own if that is later or there is none.
    In(Option<Epoch>),
}

/// What a gateway needs to tell of a lapse while the ledger is down. It holds only for generations that
/// had ended when it was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tellings {
    epochs: HashMap<VoucherId, Epoch>,
    doubted: BTreeSet<Generation>,
}

impl Tellings {
    /// Adds another part of the list.
    pub fn join(&mut self, other: Self) {
        self.epochs.extend(other.epochs);
        self.doubted.extend(other.doubted);
    }

    /// How many payouts it knows of.
    pub fn count(&self) -> usize {
        self.epochs.len()
    }

    /// The epoch of [`Return::In`] for a payout that was not redeemed, and whose generation ended with
    /// `last`. `None` if only the ledger may tell.
    pub fn epoch(&self, payout: &Unpaid, last: Epoch) -> Option<Epoch> {
        let told = [payout.id, beside(&payout.id)].iter().find_map(|id| self.epochs.get(id));
        (!self.doubted.contains(&payout.generation)).then_some(*told.unwrap_or(&last))
    }
}

impl Payouts {
    /// `last` is the last epoch of the payout's generation, if that has an end.
    pub fn returned(
        &self,
        payout: &Unpaid,
        last: Option<Epoch>,
        now: Now,
        stubs: &impl Stubs,
    ) -> io::Result<Return> {
        let stub = stubs.stub(&payout.id, self.tally.count)?;
        let told = match stub {
            Some(stub) if stub.voider().is_none() => return Ok(Return::Redeemed(stub)),
            Some(void) if void.voider() == Some(Voider::Gateway) => Some(void),
            Some(_) => self.renewal_of_void(&payout.id, stubs)?,
            None => None,
        };
        let has_ended = payout.generation < self.first_unended(now);
        Ok(match told {
            Some(told) => Return::In(told.renewed_in()),
            // A gateway that lags could still file a ticket of the payout's own epoch below a lost one's floor.
            None if self.pause == Some(Pause::Restored) && !has_ended => Return::Unknown,
            None if stub.is_none() && !has_ended => Return::Open,
            None if self.doubted.contains(&payout.generation) => Return::In(None),
            None if has_ended => Return::In(Some(last.expect("the generation has ended"))),
            None => Return::Untold,
        })
    }

    /// Whether [`Entry::Return`](super::Entry::Return) would change anything.
    pub fn would_give_back(&self, found: Return, payout: &Unpaid, how: IfOpen, now: Now) -> bool {
        let is_doubted = self.doubted.contains(&payout.generation);
        let voids = how == IfOpen::Void || how == IfOpen::Renew && !is_doubted;
        payout.generation == now.generation
            && (found == Return::Untold
                || found == Return::Open && voids && self.takes_old_voids(now))
    }

    /// The epoch is worked out here, and not by the node that proposed the entry. A switch may have come
    /// between, and gateways may since have copied a list that lacks this telling.
    pub(super) fn give_back(
        &mut self,
        payout: &Unpaid,
        how: IfOpen,
        now: Now,
        stubs: &mut impl AppendStubs,
    ) -> io::Result<()> {
        if payout.generation != now.generation {
            return Ok(());
        }
        let found = self.returned(payout, None, now, stubs)?;
        if !self.would_give_back(found, payout, how, now) {
            return Ok(());
        }
        let told = match found {
            Return::Untold => Unpaid { id: beside(&payout.id), amount: Money::ZERO, ..*payout },
            _ => *payout,
        };
        let stub = match self.doubted.contains(&payout.generation) {
            true => Stub::void(Voider::Gateway, &told),
            // Never the present epoch. After a loss of the lists, a ticket of the payout's own could
            // still be filed in the one before.
            false => Stub::renewal(&told, now.epoch - 1),
        };
        self.record_void(&stub, now, stubs).map(drop)
    }

    /// For the end of a pause for lost lists.
    pub(super) fn doubt_returns(&mut self, now: Now) {
        if now.has_notes {
            self.doubted.extend(self.first_unended(now)..=now.generation);
        }
    }

    /// The part of a gateway's copy that comes from these `stubs`.
    pub fn tellings(&self, stubs: &[Stub]) -> Tellings {
        let epochs = stubs.iter().filter_map(|it| Some((it.id, it.renewed_in()?))).collect();
        Tellings { epochs, doubted: self.doubted.clone() }
    }
}
