//! That spends say nothing of their wallets, even if a restored snapshot repeats its randomness (N13).

use std::collections::HashSet;

use quietmeter_protocol::{Element, NoteProof};

use super::world::*;
use crate::group::decode_scalar;
use crate::statement::challenge;

/// Where a paid call has its salt, its name, and its points and scalars. The rest is public.
fn hidden(spend: &[u8]) -> Vec<u8> {
    [&spend[1..9], &spend[17..49], &spend[74..]].concat()
}

fn shares_bytes(one: &[u8], other: &[u8]) -> bool {
    let seen: HashSet<_> = one.windows(8).collect();
    other.windows(8).any(|it| seen.contains(it))
}

#[test]
fn a_rich_old_wallet_and_a_poor_new_one_cannot_be_told_apart_at_any_bit() {
    const SPENDS: usize = 192;
    let mut world = World::new(&FULL);
    world.epoch = 11;
    let (rich, mut old) = world.open(MOST_LEFT.nanos());
    let proof = world.member(&rich);
    for _ in 0..5 {
        old = world.pay(&rich, &world.plan(&old, FEE), Some(&proof), 0).unwrap().next;
    }
    world.epoch = 12;
    let (poor, new) = world.open(FEE);

    let sample = |user: &User, note: &Note, next_home| {
        let (proof, plan) = (world.member(user), Plan { next_home, ..world.plan(note, FEE) });
        let spend = |i: usize| {
            // Each has a key of its own, as each ticket does. Nothing here is verified.
            let mut note = note.clone();
            *note.address.key += Scalar::from(i as u64);
            world
                .draft(user, &Plan { funds: Funds::Note(note), ..plan.clone() }, Some(&proof))
                .finish(digest())
                .to_bytes()
        };
        Vec::from_iter((0..SPENDS).map(spend))
    };
    let samples = [sample(&rich, &old, home(5)), sample(&poor, &new, home(0))];
    let (all, first) = (samples.concat(), &samples[0][0]);
    let public =
        |spend: &[u8]| (spend.len(), [&spend[..1], &spend[9..17], &spend[49..74]].concat());
    assert!(all.iter().all(|it| public(it) == public(first)));

    // Two fair counts differ by this much once in 10^11 tries.
    for bit in 0..8 * first.len() {
        let [a, b] = samples
            .each_ref()
            .map(|it| it.iter().filter(|it| it[bit / 8] >> (bit % 8) & 1 == 1).count());
        assert!(a.abs_diff(b) < 68, "bit {} of byte {} is set in {a} and {b}", bit % 8, bit / 8);
    }
    let mut seen = HashSet::new();
    assert!(all.iter().all(|spend| {
        hidden(spend).windows(8).all(|it| seen.insert(<[u8; 8]>::try_from(it).unwrap()))
    }));
}

#[test]
fn repeated_randomness_links_no_two_tickets() {
    let (mut world, user, note) = World::start(&FULL);
    let proof = world.member(&user);
    let next = world.pay(&user, &world.plan(&note, FEE), Some(&proof), 0).unwrap().next;
    let [a, b] = [note, next].map(|it| {
        let draft = FULL.prover.draft_with(
            world.version,
            &user.account,
            &world.plan(&it, FEE),
            Some(&proof),
            &mut repeated(),
        );
        hidden(&draft.unwrap().finish_with(digest(), &mut repeated()).to_bytes())
    });
    assert!(!shares_bytes(&a, &b));
}

#[test]
fn repeated_randomness_with_another_request_or_tree_proof_shows_no_secret() {
    let (mut world, user, note) = World::start(&FULL);
    let (plan, old) = (world.plan(&note, FEE), world.member(&user));
    world.deposit(1, 12);
    let new = world.member(&user);
    let nonce = |proof: &TreeProof, digest: Element| {
        let draft = FULL
            .prover
            .draft_with(world.version, &user.account, &plan, Some(proof), &mut repeated())
            .unwrap();
        let spend = NoteProof::from_bytes(&draft.prove(digest, &mut repeated())).unwrap();
        let challenge = challenge(
            FULL.public(),
            (world.version, world.epoch),
            Some(proof.root()),
            digest,
            spend.challenged(),
        );
        decode_scalar(&spend.responses()[0]).unwrap() - challenge * draft.secrets[0]
    };
    assert_eq!(nonce(&old, digest()), nonce(&old, digest()));
    assert_ne!(nonce(&old, digest()), nonce(&old, 8.into()));
    assert_ne!(nonce(&old, digest()), nonce(&new, digest()));
}

#[test]
fn a_memo_never_shares_its_pad() {
    let (world, user, note) = World::start(&LEAN);
    let [a, b] = [0, 1].map(|fill| {
        let lead = Lead::Mark { purpose: Use::Grant, label: [fill; 15] };
        let send = Some(Send::Split {
            count: 2,
            each: money(5),
            first: TicketId::first(12, 9),
            home: home(0),
            lead,
        });
        let draft = LEAN.prover.draft_with(
            world.version,
            &user.account,
            &Plan { send, ..world.plan(&note, FEE) },
            None,
            &mut repeated(),
        );
        draft.unwrap().terms.sending.unwrap().1
    });
    assert!(!shares_bytes(&a, &b));
}
