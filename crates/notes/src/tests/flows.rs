//! What honest wallets do.

use std::collections::BTreeSet;

use quietmeter_credit::State;
use quietmeter_protocol::{Annex, Money, PayoutClaim, Record, Refund, RefundTicket};

use super::world::*;

#[test]
fn a_lane_pays_down_to_nothing_in_each_design_and_a_backup_follows_it() {
    for (generation, length) in [(&*LEAN, 1282), (&*FULL, 1898)] {
        let mut world = World::new(generation);
        let (user, mut note) = world.open(12 * DOLLAR);
        let proof = generation.prover.needs_tree_proof().then(|| world.member(&user));
        for call in 0..12 {
            world.epoch += call % 2;
            let next_home = home([0, 1, 5, (1 << 56) - 1][call as usize % 4]);
            let plan =
                Plan { next_home, ..world.plan(&note, note.amount().nanos().min(3 * DOLLAR)) };
            let spend = world.draft(&user, &plan, proof.as_ref()).finish(digest());
            assert_eq!((spend.claim.nullifier, spend.home()), (note.nullifier(), note.home()));
            assert!(spend.is_plain() && spend.names_root() == proof.is_some());
            let bytes = spend.to_bytes();
            assert_eq!((bytes.len(), bytes[18]), (length, note.nullifier().0.as_bytes()[1]));
            note = world.pay(&user, &plan, proof.as_ref(), DOLLAR).unwrap().next;
            assert_eq!(note.home(), next_home);
        }
        assert_eq!(note.amount(), Money::ZERO);

        // The backup has the secret and nothing else.
        let first = Entry::deposit(&user.secret, user.ticket, Money::ZERO).nullifier();
        let mut found = world.follow(&user.account, user.ticket, first).unwrap().next;
        while let Some(settled) = world.follow(&user.account, found.ticket(), found.nullifier()) {
            found = settled.next;
        }
        assert_eq!(found, note);
    }
}

#[test]
fn one_split_opens_64_lanes_and_two_merge_by_a_hold() {
    let mut world = World::new(&LEAN);
    let (user, note) = world.open(100 * DOLLAR);
    let split = world
        .pay(&user, &Plan { send: split(64, DOLLAR), ..world.plan(&note, FEE) }, None, FEE)
        .unwrap();
    assert_eq!((split.next.amount(), split.lead), (money(36 * DOLLAR - FEE), Some(LEAD)));
    let expected = (500..564).map(|lane| (TicketId::first(12, lane), home(5)));
    assert!(split.lanes.iter().map(|it| (it.ticket(), it.home())).eq(expected));
    let widest = LEAN.sign(&world.store[&note.nullifier()]);
    assert_eq!(widest.to_bytes().len(), RefundTicket::MAX_BYTES);
    let pay = |lane: &Note| world.pay(&user, &world.plan(lane, DOLLAR), None, 7).unwrap().next;
    let source = Vec::from_iter(split.lanes.iter().map(pay)).remove(9);

    let send = |to: &Note, amount, lead: &Note| {
        Some(Send::Transfer {
            amount: money(amount),
            to: to.address().clone(),
            lead: Lead::Nullifier(lead.nullifier()),
        })
    };
    let hold = Plan { send: send(&source, 0, &source), ..world.plan(&split.next, FEE) };
    let held = world.pay(&user, &hold, None, FEE).unwrap();
    let merge =
        Plan { send: send(&held.next, DOLLAR - 7 - FEE, &split.next), ..world.plan(&source, FEE) };
    world.pay(&user, &merge, None, FEE).unwrap();

    // A copy that never knew the source finds it from the hold's record, and the target from the merge's.
    let trail = |it: &Settled| match it.lead {
        Some(Lead::Nullifier(nullifier)) => (it.transfer.as_ref().unwrap().to(), nullifier),
        other => panic!("{other:?}"),
    };
    let merged = world.follow(&user.account, trail(&held).0, trail(&held).1).unwrap();
    let (target, before) = trail(&merged);
    assert_eq!(
        world.follow(&user.account, target.previous().unwrap(), before).as_ref(),
        Some(&held)
    );
    let join = Plan { incoming: merged.transfer, ..world.plan(&held.next, FEE) };
    assert_eq!(
        world.pay(&user, &join, None, FEE).unwrap().next.amount(),
        money(37 * DOLLAR - 7 - 4 * FEE)
    );
}

/// With only the nonce's 16 bits, 1,000 of them would have some eight equal pairs.
#[test]
fn copies_that_make_the_same_half_of_a_merge_never_make_the_same_claim() {
    let mut world = World::new(&LEAN);
    let (user, note) = world.open(DOLLAR);
    let plan = Plan { send: split(1, DOLLAR / 2), ..world.plan(&note, FEE) };
    let Settled { next: target, mut lanes, .. } = world.pay(&user, &plan, None, FEE).unwrap();
    let (source, rest) = (lanes.remove(0), DOLLAR / 2 - FEE);
    let (to, lead) = (source.address().clone(), Lead::Nullifier(source.nullifier()));
    let hold = Some(Send::Transfer { amount: Money::ZERO, to, lead });
    let hold = Plan { send: hold, ..world.plan(&target, FEE) };
    let held = world.pay(&user, &hold, None, FEE).unwrap().next;
    let merge = Plan { send: transfer(held.address(), rest), ..world.plan(&source, FEE) };
    for plan in [&hold, &merge] {
        let salt = |_| world.draft(&user, plan, None).claim().salt;
        assert_eq!(BTreeSet::from_iter((0..1000).map(salt)).len(), 1000);
    }
    let merged = world.pay(&user, &merge, None, FEE).unwrap();
    assert_eq!((merged.next.amount(), merged.payout), (Money::ZERO, None));
    let join = Plan { incoming: merged.transfer, ..world.plan(&held, FEE) };
    let joined = world.pay(&user, &join, None, FEE).unwrap().next;
    assert_eq!(joined.amount().nanos(), held.amount().nanos() + rest - FEE);
}

#[test]
fn a_deposit_above_what_a_lane_holds_enters_by_a_split() {
    let mut world = World::new(&LEAN);
    let user = world.deposit(4 * MOST_LEFT.nanos(), 12);
    let (plan, proof) = world.entry(&user);
    assert!(LEAN.prover.draft(&user.account, &plan, Some(&proof)).is_err());
    let plan = Plan { send: split(4, MOST_LEFT.nanos() - FEE), ..plan };
    let lane = world.pay(&user, &plan, Some(&proof), FEE).unwrap().lanes.remove(3);
    world.pay(&user, &world.plan(&lane, 1), None, 1).unwrap();
}

#[test]
fn money_of_the_first_scheme_crosses_the_bridge_and_then_a_gate_after_its_generation_has_ended() {
    let mut world = World::new(&LEAN);
    let user = world.deposit(DOLLAR, 9);
    let (secret, gate) = (&user.secret, user.ticket.gate(10).unwrap());
    let state = secret.seal(
        user.ticket,
        3,
        &State { left: Money::ZERO, sent: money(9 * FEE), to: Some(gate) },
    );
    let refund = Refund {
        nullifier: secret.nullifier(user.ticket),
        salt: 3,
        state,
        amount: Money::ZERO,
        epoch: 9,
    };
    let old = Some((user.ticket, OLD_KEY.sign(&DEPLOYMENT, &refund)));
    let proof =
        LEAN.crossing().0.prove_tree(&Crossing { old, ..world.crossing(&user, 9 * FEE) }).unwrap();
    let plan = world.plan_entry(Entry::bridge(secret, gate, money(9 * FEE)));
    let note = world.pay(&user, &plan, Some(&proof), FEE).unwrap().next;

    (world.epoch, world.last_epoch) = (40, 19);
    let entry = Entry::gate(secret, user.ticket.gate(20).unwrap(), money(7 * FEE));
    let plan = Plan {
        send: transfer(&entry.address(), 7 * FEE),
        scene: world.scene(1),
        ..world.plan(&note, FEE)
    };
    let sent = world.pay(&user, &plan, None, 0).unwrap();
    assert_eq!(sent.next.born(), 19);

    (world.generation, world.last_epoch) = (&NEXT, 99);
    let proof = NEXT.crossing().0.prove_tree(&world.crossing(&user, 7 * FEE)).unwrap();
    let plan = Plan { incoming: sent.transfer, ..world.plan_entry(entry) };
    let crossed = world.pay(&user, &plan, Some(&proof), FEE).unwrap().next;
    assert_eq!((crossed.amount(), crossed.born()), (money(6 * FEE), 40));
    world.pay(&user, &world.plan(&crossed, 6 * FEE), None, 1).unwrap();
}

#[test]
fn a_returned_payout_has_a_later_birth_and_the_same_nullifier() {
    let (mut world, user, note) = World::start(&LEAN);
    let (ticket, nullifier, mark) = (note.ticket(), note.nullifier(), Some([3; 7]));
    let cancel = world.record(&user, &world.plan(&note, DOLLAR), None, 0).unwrap();
    let lapsed =
        world.pay(&user, &Plan { payout: mark, ..world.plan(&note, DOLLAR) }, None, 0).unwrap();
    assert_eq!((lapsed.payout, lapsed.next.amount()), (mark, money(DOLLAR)));

    let payout = world.store[&nullifier].clone();
    let read = |&Record { refund: Refund { salt, state, epoch, .. }, .. }: &Record| {
        let claim = PayoutClaim { salt, state, epoch, counterfoil: None, is_unsure: false };
        user.account.read_payout(ticket, nullifier, &claim)
    };
    assert_eq!((read(&payout), read(&cancel)), (mark, None));
    let returned = |record: &Record, epoch| {
        let signed = LEAN.sign(&Refund { epoch, ..record.refund }.into());
        user.account.settle_returned(LEAN.public(), ticket, nullifier, &signed, &homes(), 12)
    };
    // Any other spend with a birth of the provider's choice would be known by it later.
    assert_eq!(returned(&cancel, 500), Err(Unreadable::Foreign));
    assert_eq!(returned(&payout, 11), Err(Unreadable::Foreign));
    let renewed = returned(&payout, 500).unwrap().next;
    assert_eq!((renewed.born(), renewed.address()), (500, lapsed.next.address()));
    world.epoch = 501;
    world.pay(&user, &world.plan(&renewed, DOLLAR), None, 0).unwrap();
}

#[test]
fn a_lane_at_a_home_that_is_not_listed_opens_with_a_longer_list() {
    let (world, user, note) = World::start(&LEAN);
    let plan = Plan { next_home: home(77), ..world.plan(&note, FEE) };
    let signed = LEAN.sign(&world.record(&user, &plan, None, 0).unwrap());
    let settle = |homes| {
        user.account.settle(LEAN.public(), note.ticket(), note.nullifier(), &signed, &homes)
    };
    assert_eq!(settle(homes()), Err(Unreadable::Foreign));
    assert_eq!(settle(Homes::new([home(77)])).unwrap().next.home(), home(77));
}

#[test]
fn a_record_is_signed_alike_in_any_batch_and_a_mark_never_is() {
    let (mut world, user, mut note) = World::start(&LEAN);
    for charge in 0..18 {
        let send = split(2, 1).filter(|_| charge % 3 == 0);
        note =
            world.pay(&user, &Plan { send, ..world.plan(&note, FEE) }, None, charge).unwrap().next;
    }
    let mut records: Vec<_> = world.store.values().cloned().collect();
    (records[0].refund.amount, records[0].refund.epoch) = (Money::MAX, u32::MAX);
    // No point, the mark of a gateway's own, and a lane whose state is that.
    (records[1].refund.state, records[2].refund.state) = (1.into(), 0.into());
    records[3].annex =
        Annex::new(quietmeter_protocol::notes::Sending::Split(1), &[[0; 32]], &[0; _]);
    let together = LEAN.sign_all(&records);
    assert!((0..19).filter(|at| together[*at].is_none()).eq(1..4));
    assert!(records.chunks(1).flat_map(|it| LEAN.sign_all(it)).eq(together.clone()));
    assert!(together.iter().flatten().all(|it| LEAN.public().check(it).is_ok()));
}

#[test]
fn a_plan_that_would_be_refused_or_lose_money_gives_no_draft() {
    let (mut world, user, note) = World::start(&FULL);
    let other = world.deposit(DOLLAR, 12);
    let (proof, plan) = (world.member(&user), world.plan(&note, FEE));
    let error = |plan: &Plan, proof| FULL.prover.draft(&user.account, plan, proof).err();
    assert_eq!(error(&plan, Some(&proof)), None);
    let (others, entry) = (world.member(&other), world.entry(&user).1);
    assert!([None, Some(&others), Some(&entry)].into_iter().all(|it| error(&plan, it).is_some()));

    let stray = Transfer { to: other.ticket, amount: money(1), signed: note.signed.clone() };
    let late = Scene { epoch: 14, named: 14, floor: 13, ..plan.scene };
    for (plan, expected) in [
        (world.plan(&note, DOLLAR + 1), ProveError::Insolvent),
        (Plan { send: split(2, DOLLAR / 2), ..plan.clone() }, ProveError::Insolvent),
        (Plan { send: transfer(note.address(), 1), ..plan.clone() }, ProveError::SendsToItself),
        (Plan { incoming: Some(stray), ..plan.clone() }, ProveError::MisaddressedTransfer),
        (
            Plan { scene: late, ..plan.clone() },
            ProveError::NotAlive { born: 12, floor: 13, epoch: 14 },
        ),
    ] {
        assert_eq!(error(&plan, Some(&proof)), Some(expected));
    }
    for plan in [
        Plan { send: split(0, 1), ..plan.clone() },
        Plan { send: split(3, 1), ..plan.clone() },
        Plan { send: split(128, 1), ..plan.clone() },
        Plan { payout: Some([1; 7]), ..plan.clone() },
    ] {
        assert!(matches!(error(&plan, Some(&proof)), Some(ProveError::Plan(_))));
    }
}

#[test]
fn what_a_wallet_saves_comes_back_whole() {
    let (mut world, user, note) = World::start(&FULL);
    let proof = world.member(&user);
    let mut bytes = proof.to_bytes();
    let proof = TreeProof::from_bytes(&bytes).filter(|it| *it == proof).unwrap();
    bytes[200] ^= 1;
    assert!(TreeProof::from_bytes(&bytes).is_none() && TreeProof::from_bytes(&[]).is_none());

    let to = Address::of_entry(&user.secret, TicketId::first(u32::MAX, u64::MAX));
    let plan =
        Plan { send: transfer(&to, 5), next_home: home((1 << 56) - 1), ..world.plan(&note, FEE) };
    let Settled { next, transfer, .. } = world.pay(&user, &plan, Some(&proof), 0).unwrap();
    let saved = (next, transfer.unwrap(), to, [LEAD, Lead::Nullifier(note.nullifier())]);
    assert_eq!(saved, serde_json::from_slice(&serde_json::to_vec(&saved).unwrap()).unwrap());
    assert_eq!(saved, postcard::from_bytes(&postcard::to_stdvec(&saved).unwrap()).unwrap());
    assert_eq!(saved.1.to(), saved.2.ticket);
}
