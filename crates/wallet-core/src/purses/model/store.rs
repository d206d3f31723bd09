//! The provider: what every ticket holds, the records and pages that it keeps, and what it refuses.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{
    Claim, Element, Epoch, FilingOutcome, Money, Nullifier, Payee, Refund, Schedule,
};

use super::forks::Forks;
use super::homes::{self, AtHome};
use super::payouts::Payout;
use crate::purses::note::{MOST, money};
use crate::purses::*;

/// A spend as it travels.
#[derive(Clone, Debug)]
pub struct Packet {
    pub draft: Draft,
    pub claim: Claim,
    /// The app's call that it pays for.
    pub call: Option<u64>,
    pub payee: Option<Payee>,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub packet: Packet,
    /// `None` while its call runs.
    pub charge: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// With what was said of a page, if the spend itself was answered with 200.
    Settled(Refund, Box<Notes>, Option<Option<FilingOutcome>>),
    /// Its gateway has died.
    Lost,
    /// The spend is accepted, and its call has begun.
    Started,
    Running,
    PaidOut(Box<PaidOut>),
    NotFound,
    Refused(Cause),
    Page(Option<(Epoch, Vec<u8>)>),
}

pub struct Store {
    pub scene: Scene,
    pub leaves: BTreeMap<TicketId, u64>,
    /// What each unspent ticket holds, and its birth.
    pub unspent: BTreeMap<TicketId, (u64, Epoch)>,
    /// The notes that forgotten spends have issued. Their tickets can be issued again.
    pub doubled: BTreeSet<(TicketId, (u64, Epoch))>,
    /// It may have forgotten a page and kept the next, so that both are filed again.
    pub has_gaps: bool,
    pub forks: Forks,
    /// The transfers that no spend has taken, by their targets.
    pub sent: BTreeSet<(TicketId, u64, TicketId)>,
    /// What each unspent room can still pass.
    pub rooms: BTreeMap<TicketId, u64>,
    /// Some gateway is of a release that knows no room, and is asked first.
    pub knows_no_room: bool,
    pub records: BTreeMap<TicketId, Record>,
    pub pruned: BTreeSet<TicketId>,
    pub running: BTreeSet<TicketId>,
    pub pages: BTreeMap<PageId, (Epoch, Vec<u8>)>,
    pub payouts: BTreeMap<TicketId, Payout>,
    /// The tickets that have been settled, in their order.
    pub settled: Vec<TicketId>,
    pub charged: u64,
    /// The calls that have been charged for.
    pub paid: BTreeSet<u64>,
    pub spends: BTreeMap<Purpose, u64>,
    /// The shard that is down. Pages have the last.
    pub down: Option<u64>,
    pub refuses_pages: bool,
    /// The ledger has yet to close the payouts of earlier generations.
    pub is_late_to_lapse: bool,
    /// The built-in calls that are refunded in full, as when their gateway dies.
    pub refunds: Option<Purpose>,
    /// The homes that nothing reaches.
    pub silent: BTreeSet<u64>,
    pub at_homes: homes::Records,
    pub jobs_run: BTreeSet<u64>,
    pub fault: Option<String>,
}

pub const SHARDS: u64 = 5;
pub const EVERY_SHARD: u64 = u64::MAX;

pub fn nullifier(ticket: TicketId) -> Nullifier {
    let mixed = (ticket.lane() ^ u64::from(ticket.opened()) << 48)
        .wrapping_add(u64::from(ticket.index()) << 20);
    Nullifier(Element::from(mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

impl Store {
    pub fn new(lifetime: Epoch, fee: u64) -> Self {
        let (fee, lane_fee, schedule) = (money(fee), money(fee / 4), Schedule::default());
        Self {
            scene: Scene {
                epoch: 40,
                lifetime,
                schedule,
                fee,
                lane_fee,
                room: Money::MAX,
                homes: Homes::default(),
            },
            leaves: BTreeMap::new(),
            unspent: BTreeMap::new(),
            doubled: BTreeSet::new(),
            has_gaps: false,
            forks: Forks::default(),
            sent: BTreeSet::new(),
            rooms: BTreeMap::new(),
            knows_no_room: false,
            records: BTreeMap::new(),
            pruned: BTreeSet::new(),
            running: BTreeSet::new(),
            pages: BTreeMap::new(),
            payouts: BTreeMap::new(),
            settled: Vec::new(),
            charged: 0,
            paid: BTreeSet::new(),
            spends: BTreeMap::new(),
            down: None,
            refuses_pages: false,
            is_late_to_lapse: false,
            refunds: None,
            silent: BTreeSet::new(),
            at_homes: BTreeMap::new(),
            jobs_run: BTreeSet::new(),
            fault: None,
        }
    }

    pub fn blame(&mut self, fault: impl Into<String>) {
        let fault = fault.into();
        if super::number("QUIETMETER_SEED").is_some() {
            println!("FAULT {fault}");
        }
        self.fault.get_or_insert(fault);
    }

    /// Gateways take proofs of the epoch before, so the store keeps one more than a lifetime.
    pub fn next_epoch(&mut self) {
        self.scene.epoch += 1;
        let horizon = self.scene.epoch.saturating_sub(self.scene.lifetime + 1);
        for ticket in self.running.clone() {
            self.settle(ticket, 1);
        }
        let old = self.records.extract_if(.., |_, it| it.packet.draft.epoch < horizon);
        self.pruned.extend(old.map(|(ticket, _)| ticket));
        self.pages.retain(|_, (epoch, _)| *epoch >= horizon);
    }

    fn is_down(&self, ticket: TicketId) -> bool {
        self.is_shut(u64::from(nullifier(ticket).0.as_bytes()[7]) % (SHARDS - 1))
    }

    fn is_shut(&self, shard: u64) -> bool {
        self.down.is_some_and(|it| it == shard || it == EVERY_SHARD)
    }

    pub fn look(
        &mut self,
        ticket: TicketId,
        (from, to): (Epoch, Epoch),
        has_counterfoil: bool,
    ) -> Answer {
        let from = from.max(self.scene.epoch.saturating_sub(self.scene.lifetime + 1));
        match self.records.get(&ticket).filter(|it| (from..=to).contains(&it.packet.draft.epoch)) {
            _ if self.is_down(ticket) => Answer::Refused(Cause::Unreachable),
            found if self.payouts.contains_key(&ticket) && (found.is_some() || has_counterfoil) => {
                self.ask_about_payout(ticket, has_counterfoil)
            }
            Some(record) => self.answer(record, None),
            None => Answer::NotFound,
        }
    }

    pub fn read(&self, page: PageId, from: Epoch) -> Answer {
        let from = from.max(self.scene.epoch.saturating_sub(self.scene.lifetime + 1));
        match self.is_shut(SHARDS - 1) {
            true => Answer::Refused(Cause::Unreachable),
            false => Answer::Page(self.pages.get(&page).filter(|it| it.0 >= from).cloned()),
        }
    }

    pub fn answer(
        &self,
        Record { packet, charge }: &Record,
        outcome: Option<Option<FilingOutcome>>,
    ) -> Answer {
        let (Packet { draft, claim, .. }, Some(charge)) = (packet, charge) else {
            return Answer::Running;
        };
        let amount = money(draft.reserve.nanos() - charge);
        let refund = Refund {
            nullifier: claim.nullifier,
            salt: claim.salt,
            state: claim.state,
            amount,
            epoch: draft.named,
        };
        Answer::Settled(refund, Box::new(notes_of(draft, *charge)), outcome)
    }

    /// A page that `is_lost` is paid for, and its outcome is unknown. It `is_filed` all the same, or not.
    pub fn offer(&mut self, packet: Packet, (is_lost, is_filed): (bool, bool)) -> Answer {
        let (draft, scene) = (&packet.draft, &self.scene);
        let ticket = draft.funds.ticket();
        if self.is_down(ticket)
            || draft.page.is_some() && (self.refuses_pages || self.is_shut(SHARDS - 1))
        {
            return Answer::Refused(Cause::Unreachable);
        }
        if self.knows_no_room
            && matches!(draft.send, Some(Send::Room { .. } | Send::Gate { mark: Mark::Room, .. }))
        {
            return Answer::Refused(Cause::Passing);
        }
        if self.payouts.contains_key(&ticket) && self.records.contains_key(&ticket) {
            return self.voucher(ticket, packet.payee);
        }
        if let Some(record) = self.records.get(&ticket) {
            return self.answer(record, None);
        }
        let sends = draft.send.as_ref().map_or(0, Send::notes);
        let price =
            draft.page.as_ref().map_or(scene.cost(sends), |it| scene.page_cost(it.text.len()));
        let is_call = draft.purpose.is_call();
        let is_stale = !(scene.epoch - 1..=scene.epoch).contains(&draft.epoch)
            || draft.named != scene.schedule.named(scene.schedule.of(draft.born), draft.epoch)
            || (is_call || packet.payee.is_some()) && draft.generation != scene.generation();
        if is_stale || draft.reserve.nanos() < price {
            return Answer::Refused(Cause::Passing);
        }
        let is_barred = match self.at_home(&packet, (is_lost, is_filed)) {
            AtHome::Ends(answer) => return answer,
            at_home => matches!(at_home, AtHome::Barred),
        };
        if draft.funds.home() == 0 {
            self.run(&packet);
        }
        self.verify(draft);
        *self.spends.entry(draft.purpose).or_default() += 1;
        let outcome =
            draft.page.as_ref().map(|paper| self.file(paper, draft.epoch, is_lost, is_filed));
        self.records.insert(ticket, Record { packet: packet.clone(), charge: None });
        if packet.payee.is_some() {
            self.payouts.insert(ticket, Payout::new(&packet));
            return self.voucher(ticket, packet.payee);
        }
        self.running.insert(ticket);
        if is_call && !is_barred {
            return Answer::Started;
        }
        self.settle(
            ticket,
            if is_call || self.refunds == Some(packet.draft.purpose) { 0 } else { price },
        );
        self.answer(&self.records[&ticket], Some(outcome).filter(|_| !is_barred))
    }

    fn file(
        &mut self,
        Paper { id, floor, text }: &Paper,
        epoch: Epoch,
        is_lost: bool,
        is_filed: bool,
    ) -> FilingOutcome {
        let floor = (*floor).min(epoch - 1).max(epoch.saturating_sub(self.scene.lifetime));
        let is_free = self.pages.get(id).is_none_or(|it| it.0 < floor);
        if is_free && (is_filed || !is_lost) {
            let is_second = self.pages.insert(*id, (epoch, text.clone())).is_some();
            let is_forked = self.pages.contains_key(&if let PageId::Signpost { .. }
            | PageId::Overflow { .. } = id
            {
                PageId::FIRST.plus(u64::MAX)
            } else {
                id.plus(1)
            });
            if (is_second || is_forked)
                && !self.has_gaps
                && !matches!(id, PageId::Common { number: 0, .. })
            {
                self.blame("a page was filed twice");
            }
        }
        match self.pages.get(id) {
            _ if is_lost => FilingOutcome::Unknown,
            Some((_, filed)) if filed == text => FilingOutcome::Filed,
            _ => FilingOutcome::Taken,
        }
    }

    /// What a proof would show, and the shapes that gateways take.
    fn verify(&mut self, draft: &Draft) {
        let ticket = draft.funds.ticket();
        let lookback = if draft.purpose.is_call() { 1 } else { self.scene.lifetime };
        assert!(
            (draft.epoch.saturating_sub(lookback)..=draft.epoch).contains(&draft.born),
            "{draft:?}"
        );
        assert!(!self.pruned.contains(&ticket), "{draft:?}");
        let incoming = draft.incoming.as_ref().map_or(0, |it| it.amount.nanos());
        let room =
            if let Some(Send::Room { left, .. }) = draft.send { Some(left.nanos()) } else { None };
        assert!(room.is_none() || matches!(draft.funds, Funds::Gate { .. } | Funds::Room(_)));
        if let Funds::Gate { deposit, .. } = draft.funds {
            let credit = incoming + room.unwrap_or(0);
            assert!(credit <= self.leaves[&deposit] && deposit.gate(draft.born) == Some(ticket));
        } else if let Funds::Room(_) = draft.funds {
            let switch = self.scene.schedule.first_epoch(draft.generation);
            assert!(
                self.rooms.remove(&ticket) == Some(incoming + room.unwrap())
                    && switch == Some(draft.born)
            );
        } else if !self.doubled.remove(&(ticket, (value_of(draft) - incoming, draft.born))) {
            assert_eq!(
                self.unspent.remove(&ticket),
                Some((value_of(draft) - incoming, draft.born)),
                "{draft:?}"
            );
        }
        if let Some(transfer) = &draft.incoming {
            let sent = self.sent.range((ticket, incoming, TicketId::first(0, 0))..).next().copied();
            assert!(
                transfer.to == ticket && sent.is_some_and(|it| (it.0, it.1) == (ticket, incoming))
            );
            self.sent.remove(&sent.unwrap());
        }
        let is_plain =
            draft.funds.note().is_some() && draft.incoming.is_none() && draft.send.is_none();
        assert!(
            is_plain || !draft.purpose.is_call() && draft.purpose != Purpose::Payout,
            "{draft:?}"
        );
        assert!(
            draft.page.is_none() || matches!(draft.funds, Funds::Note(_) | Funds::Deposit { .. })
        );
    }

    pub fn settle(&mut self, ticket: TicketId, charge: u64) {
        self.running.remove(&ticket);
        let record = self.records.get_mut(&ticket).unwrap();
        let charge = charge.min(record.packet.draft.reserve.nanos());
        record.charge = Some(charge);
        let (Notes { next, lanes, room, transfer, .. }, call) =
            (notes_of(&record.packet.draft, charge), record.packet.call);
        for note in lanes.into_iter().chain([next]) {
            assert!(note.amount.nanos() <= MOST && !self.records.contains_key(&note.ticket));
            assert!(self.unspent.insert(note.ticket, (note.amount.nanos(), note.born)).is_none());
        }
        self.rooms.extend(room.map(|it| (it.ticket, it.amount.nanos())));
        self.sent.extend(
            transfer
                .filter(|it| it.amount > Money::ZERO)
                .map(|it| (it.to, it.amount.nanos(), ticket)),
        );
        self.settled.push(ticket);
        self.charged += charge;
        if call.is_some_and(|call| charge > 0 && !self.paid.insert(call)) {
            self.blame("a call was paid twice");
        }
    }
}

pub fn value_of(draft: &Draft) -> u64 {
    let tip =
        note::Tip { funds: draft.funds.clone(), incoming: draft.incoming.clone(), hold: None };
    tip.value()
}

pub fn notes_of(draft: &Draft, charge: u64) -> Notes {
    let note = |ticket, amount, home| {
        let (nullifier, born, opening) = (nullifier(ticket), draft.named, opening());
        Note { ticket, nullifier, amount, born, home, opening }
    };
    let transfer = |to, amount| Some(Transfer { to, amount, opening: opening() });
    let (lanes, transfer, lead) = match &draft.send {
        None => (Vec::new(), None, None),
        Some(Send::Split { count, each, first, mark, home }) => {
            let lane = |at| note(TicketId::first(first.opened(), first.lane() + at), *each, *home);
            ((0..u64::from(*count)).map(lane).collect(), None, Some(Lead::Mark(*mark)))
        }
        Some(Send::Hold { source }) => (
            Vec::new(),
            transfer(source.ticket, Money::ZERO),
            Some(Lead::Nullifier(source.nullifier)),
        ),
        Some(Send::Merge { target, amount }) => {
            (Vec::new(), transfer(target.ticket, *amount), Some(Lead::Mark(Mark::SamePurse)))
        }
        Some(Send::Gate { gate, amount, mark, .. }) => {
            (Vec::new(), transfer(*gate, *amount), Some(Lead::Mark(*mark)))
        }
        Some(Send::Room { .. }) => (Vec::new(), None, Some(Lead::Mark(Mark::Room))),
    };
    let left = value_of(draft) - charge - draft.send.as_ref().map_or(0, Send::total);
    Notes {
        next: note(draft.funds.ticket().next().unwrap(), money(left), draft.next_home),
        lanes,
        room: match draft.send {
            Some(Send::Room { left, ticket }) => Some(note(ticket, left, 0)),
            _ => None,
        },
        transfer,
        lead,
        target: match &draft.send {
            Some(Send::Merge { target, .. }) => Some(label_of(target.nullifier)),
            _ => None,
        },
    }
}

/// As long as a real one, so that pages cost what they would.
fn opening() -> Opening {
    Opening(bytes::Bytes::from_static(&[0; 160]))
}
