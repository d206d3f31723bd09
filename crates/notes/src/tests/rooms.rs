//! Crossing in parts (N20), and ways to make more of a deposit by it.

use quietmeter_protocol::notes::{Sending, Source, Terms};
use quietmeter_protocol::{Home, NoteProof, Refund};

use super::world::*;
use crate::statement::ROOM;

/// A depositor of a dollar who has stolen the old key, with the world on both sides of the switch.
struct Thief {
    old: World,
    new: World,
    user: User,
    forged: Note,
    gate: Entry,
    proof: TreeProof,
}

fn leaving(left: u64) -> Option<Send> {
    Some(Send::Room { left: money(left), ticket: TicketId::first(20, 64 + left % 1000) })
}

impl Thief {
    fn new() -> Self {
        let (mut old, user, note) = World::start(&LEAN);
        old.pay(&user, &old.plan(&note, FEE), None, 0).unwrap();
        let stolen = &mut old.store.get_mut(&note.nullifier()).unwrap().refund;
        *stolen = Refund { amount: money(1000 * DOLLAR), ..*stolen };
        let forged = old.follow(&user.account, note.ticket(), note.nullifier()).unwrap().next;
        let mut new = World { epoch: 20, ..World::new(&NEXT) };
        new.deposit(DOLLAR, 12);
        let gate = Entry::gate(&user.secret, user.ticket.gate(20).unwrap(), money(DOLLAR));
        let proof = NEXT.crossing().0.prove_tree(&new.crossing(&user, DOLLAR)).unwrap();
        Self { old, new, user, forged, gate, proof }
    }

    fn send(&mut self, to: &Address, amount: u64) -> Option<Transfer> {
        let send = Some(Send::Transfer { amount: money(amount), to: to.clone(), lead: Lead::ROOM });
        let plan = Plan { send, ..self.old.plan(&self.forged, FEE) };
        let settled = self.old.pay(&self.user, &plan, None, 0).unwrap();
        assert_eq!((settled.lead, settled.room), (Some(Lead::ROOM), None));
        self.forged = settled.next;
        settled.transfer
    }

    fn at_gate(&mut self, sent: u64, left: u64) -> Plan {
        let incoming = self.send(&self.gate.address(), sent);
        Plan { incoming, send: leaving(left), ..self.new.plan_entry(self.gate.clone()) }
    }

    fn at_room(&mut self, room: &Note, sent: u64, left: u64) -> Plan {
        let (incoming, scene) = (self.send(room.address(), sent), self.new.scene(2));
        Plan { incoming, send: leaving(left), scene, ..self.new.plan(room, FEE) }
    }

    /// The credit and the room after a quarter of the deposit has crossed.
    fn quarter(&mut self) -> (Note, Note) {
        let plan = self.at_gate(DOLLAR / 4, DOLLAR / 4 * 3);
        let settled = self.new.pay(&self.user, &plan, Some(&self.proof), FEE).unwrap();
        assert!(settled.lanes.is_empty(), "room is no lane of money");
        (settled.next, settled.room.unwrap())
    }

    #[track_caller]
    fn fails(&self, plan: &Plan, part: &str) {
        let proof = Some(&self.proof).filter(|_| matches!(plan.funds, Funds::Entry(_)));
        self.new.fails(&self.new.draft(&self.user, plan, proof), part);
    }
}

#[test]
fn a_deposit_crosses_in_any_parts_which_are_all_credit() {
    let mut it = Thief::new();
    let (first, mut room) = it.quarter();
    let mut parts = vec![first];
    for (sent, epoch) in [(FEE, 21), (DOLLAR / 2, 60), (DOLLAR / 4 - FEE, 385)] {
        it.new.epoch = epoch;
        let plan = it.at_room(&room, sent, room.amount().nanos() - sent);
        // The refund is credit too, and adds nothing to the room.
        let settled = it.new.pay(&it.user, &plan, None, 0).unwrap();
        assert_eq!(settled.next.amount(), money(sent));
        parts.push(settled.next);
        room = settled.room.unwrap();
    }
    assert_eq!(room.amount(), money(0));
    assert_eq!(parts.iter().map(|it| it.amount().nanos()).sum::<u64>(), DOLLAR - FEE);
    for part in parts {
        let plan = Plan { scene: it.new.scene(2), ..it.new.plan(&part, part.amount().nanos()) };
        it.new.pay(&it.user, &plan, None, 0).unwrap();
    }
}

#[test]
fn no_more_crosses_or_stays_room_than_there_was_room_for() {
    let mut it = Thief::new();
    for (sent, left) in [(DOLLAR / 2, DOLLAR / 2 + 1), (DOLLAR / 2, DOLLAR / 4), (2 * DOLLAR, 0)] {
        let plan = it.at_gate(sent, left);
        it.fails(&plan, "transferred");
    }
    let plan = it.at_gate(DOLLAR, DOLLAR);
    let larger = Entry::gate(&it.user.secret, it.gate.ticket(), money(2 * DOLLAR));
    let draft =
        it.new.draft(&it.user, &Plan { funds: Funds::Entry(larger), ..plan }, Some(&it.proof));
    assert_eq!(it.new.refusal(&draft), Some(Rejection::FalseAgainstTree));

    let (_, room) = it.quarter();
    let plan = it.at_room(&room, DOLLAR, 0);
    it.fails(&plan, "transferred");
    let larger = Note { amount: money(DOLLAR), ..room.clone() };
    it.fails(&Plan { funds: Funds::Note(larger), ..plan }, "carried");
    // The fee comes from what crosses, and never from the room.
    let plan = it.at_room(&room, FEE - 1, room.amount().nanos() - FEE + 1);
    it.fails(&plan, "left in range");
}

#[test]
fn a_gate_has_one_nullifier_with_room_and_without() {
    let mut it = Thief::new();
    let part = it.at_gate(FEE, DOLLAR - FEE);
    let whole = Plan { send: None, ..it.at_gate(DOLLAR, 0) };
    let record = |plan| it.new.record(&it.user, plan, Some(&it.proof), 0).unwrap();
    assert_eq!(record(&part).refund.nullifier, record(&whole).refund.nullifier);
}

#[test]
fn room_is_neither_credit_nor_a_transfer_and_they_are_no_room() {
    let mut it = Thief::new();
    let (credit, room) = it.quarter();
    for version in [Version::Three, Version::Four] {
        it.new.version = version;
        it.fails(&it.new.plan(&room, FEE), "carried");
        let signed = room.signed.clone();
        let incoming = Some(Transfer { to: credit.ticket(), amount: room.amount, signed });
        it.fails(&Plan { incoming, ..it.new.plan(&credit, FEE) }, "transferred");
    }
    let plan = it.at_room(&credit, FEE, credit.amount().nanos() - FEE);
    it.fails(&plan, "carried");

    // A transfer of this generation would be old money that never had to cross.
    let plan = Plan { send: transfer(room.address(), FEE), ..it.new.plan(&credit, FEE) };
    let incoming = it.new.pay(&it.user, &plan, None, 0).unwrap().transfer;
    let plan = Plan { incoming, ..it.at_room(&room, FEE, room.amount().nanos() - FEE) };
    it.fails(&plan, "transferred");
    // Nor does the transfer to its gate count again.
    let incoming = it.send(&it.gate.address(), FEE);
    it.fails(&Plan { incoming, ..plan }, "transferred");
}

#[test]
fn the_room_that_is_sent_has_its_mark_once_and_the_credit_has_none() {
    let mut it = Thief::new();
    let plan = it.at_gate(FEE, DOLLAR - FEE);
    for times in [-Scalar::from(ROOM), -Scalar::ONE, Scalar::ONE] {
        let mut draft = it.new.draft(&it.user, &plan, Some(&it.proof));
        draft.points[1] += Generator::Kind.point() * times;
        it.new.fails(&draft, "sent state");
    }
    let marked = super::cheats::with_extra(
        || it.new.draft(&it.user, &plan, Some(&it.proof)),
        0,
        |_| Generator::Kind.point() * Scalar::from(ROOM),
    );
    it.new.fails(&marked, "state");
}

#[test]
fn no_other_shape_has_room() {
    let mut it = Thief::new();
    let (_, room) = it.quarter();
    let plan = it.at_room(&room, FEE, room.amount().nanos() - FEE);
    let draft = it.new.draft(&it.user, &plan, None);
    let (terms, memo) = (draft.terms, [0; _]);
    assert_eq!(terms.check(), Ok(()));
    let entry = Terms { height: Some(0), name: [0; 32], ..terms };
    assert_eq!(Terms { source: Source::Gate, ..entry }.check(), Ok(()));
    for other in [
        Terms { version: Version::Three, ..terms },
        Terms { has_incoming: false, ..terms },
        Terms { sending: None, ..terms },
        Terms { sending: Some((Sending::Transfer, memo)), ..terms },
        Terms { sending: Some((Sending::Split(2), memo)), ..terms },
        Terms { home: Home::from_bytes([1; _]), ..terms },
        Terms { source: Source::Deposit, ..entry },
        Terms { source: Source::Bridge, ..entry },
    ] {
        assert!(other.check().is_err(), "{other:?}");
    }
    // A generation that follows none of notes has no key for the transfer.
    let proof = NoteProof::from_bytes(&draft.prove(digest(), &mut fresh())).unwrap();
    assert_eq!(LEAN.verify_all(&[it.new.offer(&proof)], false), [Err(Rejection::Unwelcome)]);
}

#[test]
fn a_wallet_drafts_no_crossing_that_would_lose_money_or_room() {
    let mut it = Thief::new();
    let (_, room) = it.quarter();
    let plan = it.at_room(&room, FEE, 5);
    for plan in [Plan { incoming: None, ..plan.clone() }, plan] {
        assert_eq!(
            NEXT.prover.draft(&it.user.account, &plan, None).err(),
            Some(ProveError::NotAGate)
        );
    }
}
