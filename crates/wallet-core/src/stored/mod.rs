//! What a wallet keeps, and how the formats of earlier releases are read.

pub mod copies;
pub mod envelope;
pub mod history;
pub mod old_calls;
pub mod reading;
pub mod slots;
pub mod steps;
pub mod tabs;

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Generation, HomeList, Money, Payee, Schedule};
use quietmeter_wallet_import::Lanes;
use serde::{Deserialize, Serialize};

use self::history::{Event, History};
use self::old_calls::OldCalls;
use self::reading::Reading;
use self::slots::Slots;
use crate::deposits::{Deposits, Mark, Rescan};
use crate::error::{Error, Result};
use crate::once::Once;

/// All that changes in a wallet. It is saved as one, so that a copy taken at any moment is consistent.
///
/// A new field needs `#[serde(default)]`, and a new format version if an older release would do harm
/// by dropping it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The money of generations before notes.
    pub lanes: Lanes,
    #[serde(default, skip_serializing_if = "Slots::is_blank")]
    pub slots: Slots,
    pub deposits: Deposits,
    pub history: History,
    /// How often it has been saved, which orders two copies of one epoch.
    #[serde(default)]
    pub saves: u64,
    /// The newest signed head, in hex.
    pub head: Option<String>,
    /// Two signed heads that one honest ledger cannot have made (P3).
    pub fork: Option<(String, String)>,
    /// The switches of the refund key, at least up to `head`.
    #[serde(default)]
    pub schedule: Schedule,
    /// The first epoch of notes, once a switch to them is in `schedule` or the deployment has begun with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notes_since: Option<Epoch>,
    /// How the provider's notices have contradicted each other (K1).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival_notices: Option<String>,
    #[serde(default, skip_serializing_if = "Once::is_empty")]
    pub once: Once,
    /// Every home that it has seen listed. A note at any other cannot be read (N11).
    #[serde(default, skip_serializing_if = "lists_none")]
    pub homes: HomeList,
    /// Each reference that has no voucher yet, with the one that it was given instead of. The store may never
    /// have heard of that, and a repeat that names only the payee must not withdraw again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub instead_of: BTreeMap<Payee, Payee>,
    /// The payouts of notes that were looked up, and about which the ledger's answer has not come (W12).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<Counterfoil>,
}

fn lists_none(list: &HomeList) -> bool {
    list.homes.is_empty()
}

impl State {
    pub fn new(created: &Mark) -> Self {
        Self {
            lanes: Lanes::default(),
            slots: Slots::default(),
            notes_since: None,
            deposits: Deposits::new(created),
            history: History::default(),
            saves: 0,
            head: None,
            fork: None,
            schedule: Schedule::default(),
            rival_notices: None,
            once: Once::default(),
            homes: HomeList::default(),
            instead_of: BTreeMap::new(),
            unanswered: Vec::new(),
        }
    }

    /// That of a wallet which is made from its words, and so was `created` at [`Mark::default`].
    pub fn recovered() -> Self {
        let mut state = Self::new(&Mark::default());
        state.deposits.share();
        state.fall_behind(Rescan::Everything);
        state
    }

    /// Brings a state that was saved in format `version` up to date, and carries its times over to this run
    /// of the machine. Format 1 has no reading of the clocks, and only format 3 has `calls`.
    pub fn upgrade(
        &mut self,
        version: u32,
        calls: Option<OldCalls>,
        then: Option<Reading>,
        now: &Reading,
    ) {
        let then = then.unwrap_or_else(|| {
            self.history.upgrade_from_format_1();
            now.of_dates()
        });
        if version < 4 {
            self.lanes.inherit();
        }
        if let Some(calls) = calls {
            self.once = calls.upgrade(&self.lanes, now.steady);
        }
        self.history.retime(|time| now.carry(&then, time), now.steady);
        self.once.0.iter_mut().for_each(|entry| entry.carry_over(&then, now));
    }

    /// That of the newest head.
    pub fn generation(&self) -> Generation {
        self.schedule.of(self.deposits.epoch())
    }

    /// Whether that generation is one of notes.
    pub fn pays_by_notes(&self) -> bool {
        self.is_of_notes(self.deposits.epoch())
    }

    /// Call once it has a head.
    pub fn check_pays_by_notes(&self) -> Result<()> {
        self.pays_by_notes().then_some(()).ok_or(Error::NeedsNotes)
    }

    pub fn is_of_notes(&self, epoch: Epoch) -> bool {
        self.notes_since.is_some_and(|since| since <= epoch)
    }

    /// Call once for each deposit. Purses find theirs among the paths.
    pub fn deposit(&mut self, ticket: TicketId, amount: Money, now: &Reading) {
        match self.is_of_notes(ticket.opened()) {
            true => self.slots.books.held += amount.nanos() as i64,
            false => self.lanes.deposit(ticket, amount),
        }
        self.history.record(Event::Deposit, amount.nanos(), now);
    }

    pub fn check_not_halted(&self) -> Result<()> {
        self.rival_notices.clone().map_or(Ok(()), |cause| Err(Error::RivalNotices(cause)))?;
        self.fork.clone().map_or(Ok(()), |(one, other)| Err(Error::Fork(one, other)))
    }

    pub fn is_behind(&self) -> bool {
        self.lanes.is_behind() || self.deposits.needs_rescan()
    }

    /// Takes back the lanes whose deposits have returned, and enters in the history what another copy has spent, once all of
    /// that is known.
    pub fn reconcile(&mut self, now: &Reading) {
        if self.deposits.head.is_some() && self.deposits.lost().is_empty() {
            self.lanes.take_back_unfunded();
        }
        self.slots.books.held += self.lanes.hand_over(self.notes_since) as i64;
        if !self.is_behind() {
            self.history.reconcile(&mut self.lanes, self.slots.books.held, now);
        }
    }

    /// Has everything looked up before the next spend, since another copy may have moved on.
    pub fn fall_behind(&mut self, rescan: Rescan) {
        self.lanes.fall_behind();
        self.slots.doubt();
        self.deposits.ask_for(rescan);
    }

    /// Whether it has never handed out a code or held money.
    pub fn is_blank(&self) -> bool {
        self.lanes.is_blank() && self.slots.is_blank() && self.deposits.is_blank()
    }

    /// Whether it accounted for all of the wallet's money when it was saved.
    pub fn is_complete(&self) -> bool {
        !self.is_behind() && !self.lanes.has_lost_track()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Head, Root};
    use serde_json::{Value, json};

    use super::*;
    use crate::model::money;

    #[test]
    fn a_deposit_of_notes_that_0_3_1_set_aside_as_a_lost_lane_goes_to_the_purses_once_it_is_back() {
        let mut state = State::new(&Mark::default());
        state.lanes.deposit(TicketId::first(5, 7), money(100));
        let mut stored = serde_json::to_value(&state.lanes).unwrap();
        let lanes = std::mem::replace(&mut stored["lanes"], json!({}));
        stored["unfunded"] = Value::from_iter(lanes.as_object().unwrap().values().cloned());
        state.lanes = serde_json::from_value(stored).unwrap();
        assert_eq!(state.lanes.unfunded(), 100);

        let head =
            Head { height: 1, root: Root(1.into()), size: 1, epoch: 5, checkpoint: 0, ahead: 0 };
        (state.notes_since, state.deposits.head) = (Some(5), Some(head));
        state.reconcile(&Reading { boot: None, steady: 0, wall: 0, relay: None });
        assert_eq!((state.lanes.held(), state.slots.books.held), (0, 100));
    }
}
