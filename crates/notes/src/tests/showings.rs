//! Cheats against the tree proof, and against its tie to the rest of a spend.

use quietmeter_protocol::{NoteProof, Refund};

use super::world::*;

const FALSE: Option<Rejection> = Some(Rejection::FalseAgainstTree);

#[test]
fn anothers_proof_none_at_all_or_one_under_another_root() {
    let (mut world, user, note) = World::start(&FULL);
    let old = world.member(&user);
    let other = world.deposit(DOLLAR, 12);
    let (plan, others) = (world.plan(&note, FEE), world.member(&other));
    assert_eq!(world.refusal(&world.draft(&user, &plan, Some(&others))), FALSE);
    // Under the other's name the tree proof holds, and the note does not.
    assert_eq!(world.refusal(&world.draft(&other, &plan, Some(&others))), Some(Rejection::False));
    assert_eq!(world.refusal(&world.draft(&user, &plan, None)), Some(Rejection::Unwelcome));
    let earlier = Plan { scene: Scene { height: 0, ..plan.scene }, ..plan.clone() };
    assert_eq!(world.refusal(&world.draft(&user, &earlier, Some(&old))), None);
    assert!(world.refusal(&world.draft(&user, &plan, Some(&old))).is_some());

    // A proof that is labelled with a root which it is not under.
    let mut bytes = old.to_bytes().to_vec();
    bytes.truncate(bytes.len() - 32);
    bytes[2..34].copy_from_slice(others.root().0.as_bytes());
    bytes.extend(quietmeter_protocol::notes::Stream::of("tree proof", &[&bytes]).bytes::<32>());
    assert_eq!(
        world.refusal(&world.draft(&user, &plan, TreeProof::from_bytes(&bytes).as_ref())),
        FALSE
    );
}

#[test]
fn a_tree_proof_where_the_design_has_none_would_set_its_wallet_apart() {
    let (world, user, note) = World::start(&LEAN);
    let draft = world.draft(&user, &world.plan(&note, FEE), Some(&world.member(&user)));
    assert_eq!(world.refusal(&draft), Some(Rejection::Unwelcome));
}

#[test]
fn a_deposit_gives_its_amount_once_and_only_in_its_time() {
    let mut world = World::new(&LEAN);
    let user = world.deposit(DOLLAR, 12);
    let (plan, proof) = world.entry(&user);
    let refusal =
        |world: &World, plan: &Plan, proof| world.refusal(&world.draft(&user, plan, Some(proof)));
    assert_eq!(refusal(&world, &plan, &proof), None);
    for (ticket, amount) in [(user.ticket, DOLLAR + 1), (TicketId::first(12, 1), DOLLAR)] {
        assert_eq!(
            refusal(
                &world,
                &world.plan_entry(Entry::deposit(&user.secret, ticket, money(amount))),
                &proof
            ),
            FALSE
        );
    }
    let member = world.member(&user);
    assert_eq!(refusal(&world, &plan, &member), FALSE);
    for scene in [Scene { floor: 11, ..plan.scene }, Scene { epoch: 13, named: 13, ..plan.scene }] {
        assert_eq!(refusal(&world, &Plan { scene, ..plan.clone() }, &proof), FALSE);
    }
    // A generation that has ended takes no deposit of the next, whose gate may have this very number.
    world.last_epoch = 11;
    assert_eq!(refusal(&world, &plan, &proof), FALSE);
}

#[test]
fn a_thief_of_the_old_key_passes_only_his_deposit_through_a_gate() {
    let (mut world, user, note) = World::start(&LEAN);
    world.pay(&user, &world.plan(&note, FEE), None, 0).unwrap();
    let stolen = &mut world.store.get_mut(&note.nullifier()).unwrap().refund;
    *stolen = Refund { amount: money(1000 * DOLLAR), ..*stolen };
    let mut forged = world.follow(&user.account, note.ticket(), note.nullifier()).unwrap().next;
    let gate = user.ticket.gate(20).unwrap();
    let mut send = |ticket, amount| {
        let plan = Plan {
            send: transfer(&Address::of_entry(&user.secret, ticket), amount),
            ..world.plan(&forged, FEE)
        };
        let settled = world.pay(&user, &plan, None, 0).unwrap();
        forged = settled.next;
        settled.transfer
    };
    let [more, stray, fair] =
        [send(gate, DOLLAR + 1), send(TicketId::first(20, 1), DOLLAR), send(gate, DOLLAR)];

    (world.generation, world.epoch) = (&NEXT, 20);
    world.fails(
        &world.draft(&user, &world.plan(&Note { born: 20, ..forged }, FEE), None),
        "carried",
    );
    let prove = |sent| NEXT.crossing().0.prove_tree(&world.crossing(&user, sent));
    assert_eq!(prove(DOLLAR + 1).err(), Some(ProveError::OverTheDeposit));
    let proof = prove(DOLLAR).unwrap();
    let draft = |entry, incoming| {
        world.draft(&user, &Plan { incoming, ..world.plan_entry(entry) }, Some(&proof))
    };
    let at_gate = |sent, incoming| draft(Entry::gate(&user.secret, gate, money(sent)), incoming);
    assert_eq!(world.refusal(&at_gate(DOLLAR, fair.clone())), None);
    assert_eq!(world.refusal(&at_gate(DOLLAR + 1, more)), FALSE);
    world.fails(&at_gate(DOLLAR, stray), "transferred");
    // With no transfer at all, the gate's proof would be enough to spend a deposit a second time.
    let mut as_bridge = draft(Entry::bridge(&user.secret, gate, money(DOLLAR)), None);
    assert_eq!(world.refusal(&as_bridge), Some(Rejection::Unwelcome));
    as_bridge.terms.source = quietmeter_protocol::notes::Source::Gate;
    assert_eq!(world.refusal(&as_bridge), Some(Rejection::Malformed));
    assert_eq!(
        world.refusal(&draft(Entry::deposit(&user.secret, gate, money(DOLLAR)), None)),
        FALSE
    );

    // Only the verifier of crossings is held to the generation's first epoch as the floor.
    let crossing =
        NoteProof::from_bytes(&at_gate(DOLLAR, fair).prove(digest(), &mut fresh())).unwrap();
    assert_eq!(NEXT.verify_all(&[world.offer(&crossing)], false), [Err(Rejection::Unwelcome)]);
}

/// One that it did not fix could be false. `False` is the verdict of the equations, which meet the root only in the challenge.
#[test]
fn the_challenge_fixes_each_public_input_of_the_tree_proof() {
    for version in [Version::Three, Version::Four] {
        let mut world = World::new(&LEAN);
        world.version = version;
        let user = world.deposit(DOLLAR, 12);
        let (plan, tree) = world.entry(&user);
        let bytes = world.draft(&user, &plan, Some(&tree)).prove(digest(), &mut fresh());
        let proof = world.verify(&bytes).unwrap();
        let moved = Offer { root: quietmeter_protocol::Root(7.into()), ..world.offer(&proof) };
        assert_eq!(LEAN.verify_all(&[moved], false), [Err(Rejection::False)]);

        // The others are among the terms, and all of those are hashed. Only version 4 hashes the proved epoch too.
        let terms = *proof.terms();
        assert!(proof.challenged().starts_with(&terms.to_bytes()));
        let (mut epoch, mut floor, mut name) = (terms, terms, terms);
        (epoch.epoch, floor.floor, name.name[0]) =
            (terms.epoch + 1, terms.floor + 1, !terms.name[0]);
        assert!([epoch, floor, name].iter().all(|it| it.to_bytes() != terms.to_bytes()));
    }
}

#[test]
fn work_beside_the_equations_changes_no_verdict_and_ends_amid_false_spends() {
    let (mut world, user, note) = World::start(&FULL);
    let other = world.deposit(DOLLAR, 12);
    let (plan, own, others) = (world.plan(&note, FEE), world.member(&user), world.member(&other));
    let spend = |(user, tree)| {
        let bytes = world.draft(user, &plan, Some(tree)).prove(digest(), &mut fresh());
        NoteProof::from_bytes(&bytes).unwrap()
    };
    let spends = [(&user, &own), (&user, &others), (&other, &others)].map(spend);
    let [good, rootless, unsigned] = spends.each_ref().map(|it| world.offer(it));
    let shared = std::cell::Cell::new(0);
    let in_turn: crate::Beside = &|first, second| {
        shared.set(shared.get() + 1);
        first();
        second();
    };
    let only_the_second: crate::Beside = &|_, second| second();
    let new = || {
        let engine = quietmeter_curve::Engine::detect();
        crate::Verifier::of_spends(&FULL.keys, engine, quietmeter_verifier::Verifier::new).unwrap()
    };
    for (odd, refusal) in [(good, None), (rootless, FALSE), (unsigned, Some(Rejection::False))] {
        for beside in [in_turn, only_the_second] {
            let verdicts = new().verify_sharing(&[good, odd, good], Some(beside));
            assert!(verdicts.iter().map(|it| it.err()).eq([None, refusal, None]));
        }
    }
    let flooded = new();
    (0..9).for_each(|_| _ = flooded.verify_sharing(&[unsigned; 8], Some(in_turn)));
    assert_eq!(shared.get(), 3 + 1);
}
