//! Ways to mint, reuse or revive credit. Each breaks just the part that is meant to stop it.

use quietmeter_protocol::{Claim, NoteProof, Record, Refund};

use super::world::*;
use crate::group::{decode, encode};
use crate::wallet::draft::signed;

/// In a paid call: the place of the top digit's `D`, and those of its `u` and of the next state's key.
pub const TOP: usize = 8;
pub const TOP_FACTOR: usize = 13;
const NEXT_KEY: usize = 15;

/// Adds `extra` to one of a draft's states, on the first draft in which the lane's is still an element.
pub fn with_extra(
    draft: impl Fn() -> Draft,
    at: usize,
    extra: impl Fn(&mut Draft) -> Point,
) -> Draft {
    let change = |mut draft: Draft| {
        let extra = extra(&mut draft);
        draft.points[at] += extra;
        quietmeter_protocol::Element::from_bytes(encode(&draft.points[0])).map(|_| draft)
    };
    std::iter::repeat_with(draft).find_map(change).unwrap()
}

#[test]
fn spending_or_sending_more_than_a_note_holds() {
    let (world, user, note) = World::start(&LEAN);
    let fails = |plan: Plan, part| world.fails(&world.draft(&user, &plan, None), part);
    fails(world.plan(&note, DOLLAR + 1), "left in range");
    fails(world.plan(&Note { amount: money(DOLLAR + 1), ..note.clone() }, FEE), "carried");
    for send in [transfer(note.address(), DOLLAR), split(64, DOLLAR / 64)] {
        fails(Plan { send, ..world.plan(&note, FEE) }, "left in range");
    }
}

#[test]
fn sending_a_negative_amount() {
    let (world, user, note) = World::start(&LEAN);
    // The draft sends 2^48 - 1 and leaves much less than nothing. Taking 2^48 from each mends that.
    let (rich, step) =
        (Plan { send: split(1, MOST_LEFT.nanos()), ..world.plan(&note, FEE) }, signed(1 << 48));
    let honest = world.draft(&user, &world.plan(&note, FEE - 1), None);
    let draft = with_extra(
        || world.draft(&user, &rich, None),
        0,
        |draft| {
            draft.points[1] -= Generator::Amount.point() * step;
            draft.secrets[10] -= step;
            draft.points[13..].copy_from_slice(&honest.points[6..]);
            draft.secrets[19..24].copy_from_slice(&honest.secrets[10..15]);
            Generator::Amount.point() * step
        },
    );
    world.fails(&draft, "sent in range");
}

#[test]
fn a_state_with_anything_more_in_it() {
    let (world, user, note) = World::start(&LEAN);
    let plan = Plan { send: split(2, 5), ..world.plan(&note, FEE) };
    assert_eq!(world.refusal(&world.draft(&user, &plan, None)), None);
    for (at, part) in ["state", "sent state", "sent state"].into_iter().enumerate() {
        use Generator::*;
        for extra in [Amount, Epoch, Kind, Owner, Unit, Index].map(Generator::point) {
            for extra in [extra, -extra] {
                world.fails(&with_extra(|| world.draft(&user, &plan, None), at, |_| extra), part);
            }
        }
    }
}

#[test]
fn the_identity_would_pass_for_any_digit() {
    let (world, user, note) = World::start(&LEAN);
    let mut draft = world.draft(&user, &world.plan(&note, 1000 * DOLLAR), None);
    (draft.points[TOP], draft.points[TOP + 1], draft.secrets[TOP_FACTOR]) = <_>::default();
    assert!(world.broken(&draft).is_empty(), "only the refusal of the identity stops this");
    assert_eq!(world.refusal(&draft), Some(Rejection::Malformed));
}

#[test]
fn a_second_nullifier_home_or_index_for_one_note() {
    let (world, user, note) = World::start(&LEAN);
    let mut other = world.draft(&user, &world.plan(&note, FEE), None);
    other.name += Generator::Name.point();
    other.terms.name = encode(&other.name);
    world.fails(&other, "serial");
    let own = || note.address().clone();
    for address in [
        Address { key: Scalar::ONE.into(), ..own() },
        Address { home: home(1), ..own() },
        Address { ticket: note.ticket().next().unwrap(), ..own() },
    ] {
        world.fails(
            &world.draft(&user, &world.plan(&Note { address, ..note.clone() }, FEE), None),
            "carried",
        );
    }
}

#[test]
fn asking_for_a_spent_key_again_gives_another() {
    let (world, user, note) = World::start(&LEAN);
    let again = with_extra(
        || world.draft(&user, &world.plan(&note, FEE), None),
        0,
        |draft| {
            let drawn = std::mem::replace(&mut draft.secrets[NEXT_KEY], *note.address.key);
            Generator::Key.point() * (*note.address.key - drawn)
        },
    );
    let claim = world.verify(&again.prove(digest(), &mut fresh())).unwrap().claim();
    let record = Record::from(Refund::after(&claim, money(0)).unwrap());
    let mut same = note.clone();
    (same.address.ticket, *same.signed.blind) =
        (note.ticket().next().unwrap(), again.secrets[NEXT_KEY + 2]);
    let mut next = world.resigned((&record, 0), (&record, 0), &same);
    world.fails(&world.draft(&user, &world.plan(&next, FEE), None), "carried");
    *next.address.key += crate::message::messages(&record)[0].offset;
    assert_eq!(world.refusal(&world.draft(&user, &world.plan(&next, FEE), None)), None);
    assert_ne!(next.nullifier(), note.nullifier());
}

#[test]
fn a_note_from_before_the_floor_or_after_the_epoch() {
    let (mut world, user, note) = World::start(&LEAN);
    for last_epoch in [999, 12] {
        for (epoch, window, is_alive) in [
            (13, 0, true),
            (43, 1, true),
            (44, 1, false),
            (377, 2, true),
            (378, 2, false),
            (11, 0, false),
            (14, 0, false),
        ] {
            (world.epoch, world.last_epoch) = (epoch, last_epoch);
            let draft = world.draft(
                &user,
                &Plan { scene: world.scene(window), ..world.plan(&note, FEE) },
                None,
            );
            match (is_alive, draft.terms.floor > last_epoch) {
                (true, _) => assert_eq!(world.refusal(&draft), None),
                (false, true) => assert_eq!(world.refusal(&draft), Some(Rejection::Unwelcome)),
                (false, false) => world.fails(&draft, "alive"),
            }
        }
    }
    world.last_epoch = 999;
    world.fails(
        &world.draft(&user, &world.plan(&Note { born: 14, ..note.clone() }, FEE), None),
        "carried",
    );

    // Nor does the table of a longer lookback serve for a shorter one.
    let mut draft =
        world.draft(&user, &Plan { scene: world.scene(1), ..world.plan(&note, FEE) }, None);
    assert_eq!(world.refusal(&draft), None);
    draft.terms.floor = 13;
    assert_eq!(world.refusal(&draft), Some(Rejection::False));
}

#[test]
fn a_note_as_a_transfer_a_transfer_as_a_note_and_one_for_another_ticket() {
    let (mut world, user, note) = World::start(&LEAN);
    let twice = Transfer { to: note.ticket(), amount: note.amount, signed: note.signed.clone() };
    world.fails(
        &world.draft(&user, &Plan { incoming: Some(twice), ..world.plan(&note, FEE) }, None),
        "transferred",
    );

    let to = Address { key: Scalar::ONE.into(), home: home(0), ticket: TicketId::first(12, 1) };
    let plan = Plan { send: transfer(&to, 5000), ..world.plan(&note, FEE) };
    let Settled { next, transfer: sent, .. } = world.pay(&user, &plan, None, 0).unwrap();
    world.fails(
        &world.draft(&user, &Plan { incoming: sent.clone(), ..world.plan(&next, FEE) }, None),
        "transferred",
    );
    for born in [0, 12] {
        let alone = Note {
            address: to.clone(),
            amount: money(5000),
            born,
            signed: sent.clone().unwrap().signed,
        };
        world.epoch = born.max(1);
        let scene = Scene { floor: world.epoch - 1, ..world.scene(0) };
        world.fails(
            &world.draft(&user, &Plan { scene, ..world.plan(&alone, FEE) }, None),
            "carried",
        );
    }
}

#[test]
fn another_request_another_claim_or_any_changed_byte() {
    for generation in [&*LEAN, &*FULL] {
        let (world, user, note) = World::start(generation);
        let tree = generation.prover.needs_tree_proof().then(|| world.member(&user));
        let plan = Plan { send: split(2, 5), ..world.plan(&note, FEE) };
        let bytes = world.draft(&user, &plan, tree.as_ref()).prove(digest(), &mut fresh());
        let proof = world.verify(&bytes).unwrap();
        let (offer, claim) = (world.offer(&proof), proof.claim());
        let others = [
            Claim { nullifier: user.secret.nullifier(user.ticket), ..claim },
            Claim { state: 2.into(), ..claim },
            Claim { reserve: money(DOLLAR), ..claim },
            Claim { salt: !claim.salt, ..claim },
            Claim { epoch: 13, ..claim },
            Claim { floor: 12, ..claim },
        ];
        let mut offers = Vec::from(others.map(|claim| Offer { claim, ..offer }));
        offers.push(Offer { digest: 8.into(), ..offer });

        assert!((0..bytes.len()).all(|at| NoteProof::from_bytes(&bytes[..at]).is_err()));
        assert!(NoteProof::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
        // Each bit of the terms, and a few of each word.
        let bits = (0..8 * 74).chain((8 * 74..8 * bytes.len()).step_by(61));
        let flipped = bits.filter_map(|bit| {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            NoteProof::from_bytes(&changed).ok()
        });
        let flipped: Vec<_> = flipped.collect();
        offers.extend(flipped.iter().map(|it| world.offer(it)));
        assert!(
            offers.len() > 700 && generation.verify_all(&offers, false).iter().all(Result::is_err)
        );
    }
}

#[test]
fn a_batch_names_its_false_spends_even_if_their_errors_cancel() {
    for generation in [&*LEAN, &*FULL] {
        let (world, user, note) = World::start(generation);
        let tree = generation.prover.needs_tree_proof().then(|| world.member(&user));
        let draft = world.draft(&user, &world.plan(&note, FEE), tree.as_ref());
        let mut spends: Vec<_> = (0..21).map(|_| draft.prove(digest(), &mut fresh())).collect();
        let nudge = |spend: &mut [u8], from_end: usize, step: Scalar| {
            let word = spend.as_rchunks_mut().1.iter_mut().nth_back(from_end).unwrap();
            *word = (crate::group::decode_scalar(word).unwrap() + step).to_bytes();
        };
        nudge(&mut spends[3], 0, Scalar::ONE);
        nudge(&mut spends[4], 0, -Scalar::ONE);
        // An announcement that is no point.
        let at = 74 + 32 * 13 - 8 * usize::from(tree.is_none());
        spends[11][at] ^= 1;
        assert!(decode(spends[11][at..].first_chunk().unwrap()).is_none());
        let mut expected = vec![3, 4, 11];
        if tree.is_some() {
            let blind = spends[17].len() - 19 * 32;
            spends[17][blind] ^= 1;
            expected.push(17);
        }
        let proofs: Vec<_> = spends.iter().map(|it| NoteProof::from_bytes(it).unwrap()).collect();
        let offers: Vec<_> = proofs.iter().map(|it| world.offer(it)).collect();
        // A verifier changes its method after a few such batches.
        for _ in 0..5 {
            let verdicts = generation.verify_all(&offers, false);
            assert_eq!(Vec::from_iter((0..21).filter(|at| verdicts[*at].is_err())), expected);
            assert!(generation.verify_all(&offers[3..5], false).iter().all(Result::is_err));
        }
    }
}
