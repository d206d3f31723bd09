//! W12: the one epoch that the ticket of a returned payout names, in a generation of notes.
//!
//! Two tickets for one payout mint if the older can be filed below the other's floor. So the epoch is
//! recorded before anyone is told of it, or else follows from the switch. Once the lists have been lost, a
//! second ticket cannot be ruled out. It then has an epoch that no lost ticket's is below, and is filed too late
//! to be missed.

#[cfg(test)]
mod model;

use std::collections::{BTreeSet, HashMap};
use std::io;

use quietmeter_protocol::{Epoch, Generation, Money, VoucherId};
use serde::{Deserialize, Serialize};

use super::tellings::beside;
use super::{AppendStubs, Entry, IfOpen, Now, Pause, Payouts, Stub, Stubs, Unpaid, Voider};

/// A gateway's question about a payout.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    pub payout: Unpaid,
    pub how: IfOpen,
    /// The payout's own epoch, which the ledger is told only after [`Return::Undated`].
    pub made_in: Option<Epoch>,
}

impl From<Asked> for Entry {
    fn from(Asked { payout, how, made_in }: Asked) -> Self {
        made_in.map_or(Self::Return(payout, how), |epoch| Self::ReturnOf(payout, how, epoch))
    }
}

/// Bounds the tellings that were lost: none named an epoch before `first`, or was of a payout after `last`.
///
/// Stored as JSON, so a field must never be renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Gap {
    first: Epoch,
    last: Epoch,
}

/// How a payout of a generation of notes stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    Open,
    /// Billing has voided it, and no gateway has asked since.
    Untold,
    /// The ledger may have forgotten how it ended, and waits for the operator.
    Unknown,
    /// It depends on whether the payout was made before the lists were lost.
    Undated,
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
        asked @ Asked { payout, .. }: &Asked,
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
            None if asked.made_in.is_none() && self.gaps.contains_key(&payout.generation) => {
                Return::Undated
            }
            None if stub.is_none() && !has_ended => Return::Open,
            None if let Some(epoch) = self.epoch_in_doubt(asked) => Return::In(epoch),
            None if has_ended => Return::In(Some(last.expect("the generation has ended"))),
            None => Return::Untold,
        })
    }

    /// `None` unless the payout may have a ticket that was lost. Otherwise, what [`Return::In`] has for it.
    fn epoch_in_doubt(&self, Asked { payout, made_in, .. }: &Asked) -> Option<Option<Epoch>> {
        let gap = self.gaps.get(&payout.generation);
        let is_later = gap.is_some_and(|gap| *made_in > Some(gap.last));
        (self.doubted.contains(&payout.generation) && !is_later).then_some(gap.map(|it| it.first))
    }

    /// Whether the question's [`Entry`] would change anything.
    pub fn would_give_back(&self, found: Return, asked: &Asked, now: Now) -> bool {
        let is_alive = |epoch: Epoch| now.epoch < epoch.saturating_add(now.lifetime);
        let can_renew = self.epoch_in_doubt(asked).is_none_or(|it| it.is_some_and(is_alive));
        let voids = asked.how == IfOpen::Void || asked.how == IfOpen::Renew && can_renew;
        asked.payout.generation == now.generation
            && (found == Return::Untold
                || found == Return::Open && voids && self.takes_old_voids(now))
    }

    /// The epoch is worked out here, and not by the node that proposed the entry. A switch may have come
    /// between, and gateways may since have copied a list that lacks this telling.
    pub(super) fn give_back(
        &mut self,
        asked @ Asked { payout, .. }: &Asked,
        now: Now,
        stubs: &mut impl AppendStubs,
    ) -> io::Result<()> {
        if payout.generation != now.generation {
            return Ok(());
        }
        let found = self.returned(asked, None, now, stubs)?;
        if !self.would_give_back(found, asked, now) {
            return Ok(());
        }
        let told = match found {
            Return::Untold => Unpaid { id: beside(&payout.id), amount: Money::ZERO, ..*payout },
            _ => *payout,
        };
        // Never the present epoch. After a loss of the lists, an older ticket could still be filed in the
        // one before.
        let stub = match self.epoch_in_doubt(asked).unwrap_or(Some(now.epoch - 1)) {
            Some(epoch) => Stub::renewal(&told, epoch),
            None => Stub::void(Voider::Gateway, &told),
        };
        self.record_void(&stub, now, stubs).map(drop)
    }

    /// For the end of a pause for lost lists.
    pub(super) fn doubt_returns(&mut self, now: Now) {
        // A telling names the epoch before, and a node's file can be in one that was never kept.
        let first = self.whole_until.unwrap_or(0).saturating_sub(2);
        for generation in (self.first_unended(now)..=now.generation).filter(|_| now.has_notes) {
            let first = match self.doubted.insert(generation) {
                true => first,
                false => self.gaps.get(&generation).map_or(0, |earlier| earlier.first.min(first)),
            };
            if now.minds_gaps {
                self.gaps.insert(generation, Gap { first, last: now.epoch });
            }
        }
    }

    /// The part of a gateway's copy that comes from these `stubs`.
    pub fn tellings(&self, stubs: &[Stub]) -> Tellings {
        let epochs = stubs.iter().filter_map(|it| Some((it.id, it.renewed_in()?))).collect();
        Tellings { epochs, doubted: self.doubted.clone() }
    }
}
