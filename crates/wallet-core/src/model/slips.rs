//! The model's withdrawals: the real [`Withdrawing`], a store of slips, and the promise that they keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quietmeter_credit::TicketId;
use quietmeter_protocol::api::SLIPS_PATH;
use quietmeter_protocol::{Element, Epoch, Money, Payee, SLIPS_PER_TICKET, Salt};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Phase, Record, Store, Task, World, payee};
use crate::Millis;
use crate::lanes::*;
use crate::limits;

/// How the process that carries out a withdrawal errs, to show that the model would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlipMistake {
    /// As releases up to 0.3.1.
    FilesNoSlip,
    DoesNotReadAgain,
    StopsAtAFreePlace,
    PassesAnUnspentTicket,
    TakesAnErrorForAFreePlace,
    TakesRedeemedForDead,
}

#[derive(Default)]
pub struct Slips {
    filed: BTreeMap<(Payee, usize), Slip>,
    /// Those that have left a wallet, and may be filed at any time.
    sent: Vec<((Payee, usize), Slip)>,
    /// The places that each ticket has asked for.
    asked_for: BTreeMap<TicketId, BTreeSet<(Payee, usize)>>,
    /// What gateways of 0.3.1 filed for a further reference.
    notes: Vec<(TicketId, Element)>,
    /// Each reference that a payout was made for or has had a voucher for, and the epoch from which it is kept.
    references: Vec<(Element, TicketId, Epoch)>,
}

/// One withdrawal, with the reading that it is making.
pub(super) struct Run {
    machine: Withdrawing,
    reading: Reading,
    unread: Vec<usize>,
    /// The last reading with the run's own slip put in, where a mistake uses that for the next.
    presumed: Option<Reading>,
}

impl Run {
    pub fn new(number: u64, amount: Option<Money>, former: Option<u64>, since: Millis) -> Self {
        let order = Order { amount, payee: payee(number), instead_of: former.map(payee), since };
        let is_for = |_, claim: &EmptyClaim, to: &Payee| payee(claim.salt >> 48) == *to;
        let machine = Withdrawing::new(order, Arc::new(is_for));
        Self { machine, reading: Reading::default(), unread: Vec::new(), presumed: None }
    }

    pub fn number(&self) -> u64 {
        self.machine.order.payee.as_str().parse().unwrap()
    }

    /// A `random` salt, marked with the reference.
    pub fn salt(&self, random: Salt) -> Salt {
        self.number() << 48 | random & ((1 << 48) - 1)
    }
}

impl Store {
    /// W10, which nothing on the servers checks: a reference has one payout, while the store remembers that.
    pub(super) fn name_payout(&mut self, reference: Element, ticket: TicketId) {
        let is_a_rival = |(named, other, since): &(Element, TicketId, Epoch)| {
            *named == reference
                && *other != ticket
                && *since >= self.horizon
                && self.payouts.contains_key(other)
        };
        assert!(!self.slips.references.iter().any(is_a_rival), "one reference has two payouts");
        let slips = self.slips.filed.values().filter(|slip| slip.ticket == ticket);
        let made_in = self.records[&ticket].message.claim.epoch;
        let since = slips.map(|slip| slip.written_in).fold(made_in, Epoch::min);
        self.slips.references.push((reference, ticket, since));
    }
}

impl World {
    /// One step of a withdrawal: its next phase, if it goes on, or else the jobs that it waits for.
    pub(super) fn withdraw(
        &mut self,
        task: &mut Task,
        scene: &Scene,
    ) -> Result<Option<Phase>, Plan> {
        let run = task.withdrawal.as_mut().unwrap();
        let payee = run.machine.order.payee.clone();
        match run.machine.next(&self.lanes, scene) {
            Action::Work(plan) => return Err(plan),
            Action::Read(payee) => {
                run.unread = Vec::from_iter(0..limits::SLIP_PLACES);
                run.unread.shuffle(&mut self.rng);
                return Ok(Some(Phase::Reading(payee)));
            }
            Action::CatchUpWith(slip) => self.lanes.catch_up_with(slip),
            Action::CatchUpWithOldPayouts => {
                self.lanes.catch_up_with_old_payouts(scene.epoch);
                run.machine.sought_old_payouts();
            }
            Action::Ask(slip, generation, search) => {
                let errs = self.mistake == Some(SlipMistake::TakesRedeemedForDead);
                let fate = match self.store.find(slip.ticket, generation, search, scene.epoch) {
                    None => Fate::Unspent,
                    Some(Record { ticket: None, is_paid_out: true, .. }) => Fate::PaidOut,
                    Some(Record { ticket: None, .. }) => return Err(Plan::Wait),
                    Some(_) if self.store.payouts.contains_key(&slip.ticket) && !errs => {
                        Fate::Redeemed
                    }
                    Some(_) => Fate::Dead,
                };
                run.machine.heard(&slip, fate, scene);
            }
            Action::AskForNote(ticket, ..) => {
                let is_there = self.store.slips.notes.contains(&(ticket, run.number().into()));
                run.machine.noted(ticket, is_there);
            }
            Action::AskForOffer => run.machine.offered(Money::MAX),
            Action::Prove(payout, proof) => {
                assert!(self.lanes.assign(&payee, payout, proof), "the plan could not be kept");
                let lane = lane_of(payout.ticket);
                assert!(!scene.busy.contains_key(&lane));
                task.leases = vec![(lane, Busy::Paying)];
                let Phase::Proving(draft) = self.draft(Step::PayOut { lane }, scene) else {
                    panic!("the payout could not be drafted")
                };
                return Ok(Some(match proof {
                    Proof::ForSlip(slip, place) => Phase::Filing(draft, slip, place),
                    Proof::ForVoucher => Phase::Proving(draft),
                }));
            }
            Action::Done(voucher) => {
                self.withdrawals.push(Ok(voucher));
                return Ok(None);
            }
            Action::Refuse(refusal) => {
                let is_possible = refusal == Refusal::Short(self.lanes.most_payable(scene));
                assert!(!is_possible, "a withdrawal gives up");
                self.withdrawals.push(Err(refusal));
                return Ok(None);
            }
        }
        Ok(Some(Phase::Planning))
    }

    /// Reads some more places. They are asked for side by side, so they are read in any order.
    pub(super) fn read_slips(
        &mut self,
        task: &mut Task,
        payee: Payee,
        lose: bool,
    ) -> Option<Phase> {
        if lose {
            return None;
        }
        let has_failed = self.mistake == Some(SlipMistake::TakesAnErrorForAFreePlace)
            && self.rng.random_ratio(1, 2);
        let run = task.withdrawal.as_mut().unwrap();
        let left =
            run.unread.len().saturating_sub(self.rng.random_range(1..=2 * limits::SLIP_PLACES));
        for place in run.unread.split_off(left) {
            let is_passed = |slip: &Slip| {
                self.mistake == Some(SlipMistake::PassesAnUnspentTicket)
                    && !self.store.spent.contains(&slip.ticket)
                    && self.lanes.withdrawal(&payee).is_none_or(|own| own.ticket != slip.ticket)
            };
            let slip = self.store.slips.filed.get(&(payee.clone(), place)).copied();
            run.reading[place] = slip.filter(|slip| !has_failed && !is_passed(slip));
        }
        if left > 0 {
            return Some(Phase::Reading(payee));
        }
        if self.mistake == Some(SlipMistake::StopsAtAFreePlace) {
            run.reading.iter_mut().skip_while(|it| it.is_some()).for_each(|it| *it = None);
        }
        let presumed = run.presumed.filter(|_| payee == run.machine.order.payee);
        run.machine.read(&payee, presumed.unwrap_or(run.reading));
        Some(Phase::Planning)
    }

    /// With `lose`, the slip is filed later or never, and the withdrawal fails.
    pub(super) fn file_slip(
        &mut self,
        task: &mut Task,
        (draft, slip, place): (Draft, Slip, usize),
        lose: bool,
    ) -> Option<Phase> {
        let run = task.withdrawal.as_mut().unwrap();
        let (payee, salt) = (run.machine.order.payee.clone(), self.rng.random::<u64>() >> 16);
        if !self.lanes.begin(
            &draft,
            self.claim_for(&draft, salt),
            (SLIPS_PATH, None, salt.into()),
            self.now,
        ) {
            return Some(Phase::Planning);
        }
        let (slips, name) = (&mut self.store.slips, (payee.clone(), place));
        if self.mistake != Some(SlipMistake::FilesNoSlip) {
            let asked_for = slips.asked_for.entry(slip.ticket).or_default();
            if asked_for.len() >= SLIPS_PER_TICKET.into()
                && !asked_for.contains(&name)
                && !slip.is_further
            {
                self.lanes.abandon_withdrawal(&payee);
                return None;
            }
            asked_for.insert(name.clone());
            if lose {
                slips.sent.push((name, slip));
                return None;
            }
            slips.filed.entry(name.clone()).or_insert(slip);
        }
        let is_filed = slips.filed.get(&name).is_none_or(|there| *there == slip);
        run.machine.filed(slip, is_filed);
        if is_filed
            && matches!(
                self.mistake,
                Some(SlipMistake::FilesNoSlip | SlipMistake::DoesNotReadAgain)
            )
        {
            run.presumed.get_or_insert(run.reading)[place] = Some(slip);
        }
        Some(Phase::Planning)
    }

    /// A gateway signs a voucher for `reference`.
    pub(super) fn vouch(&mut self, reference: Element, ticket: TicketId) {
        self.store.name_payout(reference, ticket);
        let is_further = self.store.records[&ticket].message.digest != reference;
        let files_notes = self.gateways != super::Gateways::OfAnOldWallet;
        if is_further && files_notes && self.mistake == Some(SlipMistake::FilesNoSlip) {
            self.store.slips.notes.push((ticket, reference));
        }
    }

    /// Billing voids or redeems an open payout, if there is one.
    pub fn close_a_payout(&mut self, is_redeemed: bool) {
        let store = &mut self.store;
        let open = store.records.iter_mut().filter(|(_, it)| it.is_paid_out && it.ticket.is_none());
        let Some((id, record)) = open.choose(&mut self.rng) else { return };
        let reserve = record.message.claim.reserve;
        record.sign(&store.schedule, if is_redeemed { reserve } else { Money::ZERO });
        if !is_redeemed {
            store.payouts.remove(id);
            store.untold.insert(*id);
            store.lapses += 1;
        }
    }

    /// A slip arrives late, or one whose ticket has long been dead is pruned.
    pub fn disturb_slips(&mut self) {
        let Store { slips, records, payouts, horizon, .. } = &mut self.store;
        slips.filed.retain(|_, slip| slip.written_in >= *horizon);
        if let Some((name, slip)) = slips.sent.pop() {
            slips.filed.entry(name).or_insert(slip);
            return;
        }
        let is_dead = |slip: &Slip| {
            records.get(&slip.ticket).is_some_and(|it| it.ticket.is_some())
                && !payouts.contains_key(&slip.ticket)
        };
        let dead = slips.filed.iter().filter(|(_, slip)| is_dead(slip)).choose(&mut self.rng);
        if let Some(name) = dead.map(|(name, _)| name.clone()) {
            slips.filed.remove(&name);
        }
    }

    /// Makes the lanes those that this release reads from one that filed no slips.
    pub fn upgrade(&mut self) {
        let mut stored = serde_json::to_value(&self.lanes).unwrap();
        stored.as_object_mut().unwrap().remove("slips");
        (self.lanes, self.mistake) = (serde_json::from_value(stored).unwrap(), None);
        self.lanes.inherit();
    }
}
