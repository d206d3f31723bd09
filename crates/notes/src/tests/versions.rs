//! What version 4 of a spend leaves out and hashes, and the parts of version 3 that only its challenge covers.

use blstrs::{G1Affine, G1Projective};
use quietmeter_protocol::{Claim, NoteProof};

use super::world::*;
use crate::statement::{Of, equations};

#[test]
fn version_4_is_256_bytes_shorter_and_shares_a_batch_and_a_nullifier_with_version_3() {
    for (generation, lengths) in [(&*FULL, [1898, 1642]), (&*LEAN, [1282, 1122])] {
        let (mut world, user, note) = World::start(generation);
        let tree = generation.prover.needs_tree_proof().then(|| world.member(&user));
        let spends = [Version::Three, Version::Four].map(|version| {
            world.version = version;
            world.draft(&user, &world.plan(&note, FEE), tree.as_ref()).prove(digest(), &mut fresh())
        });
        assert_eq!(spends.each_ref().map(Vec::len), lengths);
        let proofs = spends.map(|it| NoteProof::from_bytes(&it).unwrap());
        assert_eq!(proofs[0].claim().nullifier, proofs[1].claim().nullifier);
        let offers = proofs.each_ref().map(|it| world.offer(it));
        assert_eq!(generation.verify_all(&offers, false), [Ok(()); 2]);
    }
}

#[test]
fn version_4_holds_for_no_other_proved_epoch() {
    let (mut world, user, note) = World::start(&LEAN);
    (world.version, world.epoch, world.last_epoch) = (Version::Four, 14, 13);
    let plan = Plan { scene: world.scene(1), ..world.plan(&note, FEE) };
    let proof =
        world.verify(&world.draft(&user, &plan, None).prove(digest(), &mut fresh())).unwrap();
    let offer = world.offer(&proof);
    let others = [12, 14].map(|epoch| Offer { claim: Claim { epoch, ..offer.claim }, ..offer });
    assert_eq!(LEAN.verify_all(&others, false), [Err(Rejection::False); 2]);
}

#[test]
fn a_stranger_can_change_no_byte_and_add_no_part_of_small_order() {
    // `(0, 2)` has order three. blst does not decode it.
    let mut small = G1Affine::default();
    small.as_mut().y.l = [
        0x3213_0000_0006_554f,
        0xb93c_0018_d6c4_0005,
        0x5760_5e0d_b0dd_bb51,
        0x8b25_6521_ed1f_9bcb,
        0x6cf2_8d79_0162_2c03,
        0x11eb_ab9d_bb81_e28c,
    ];
    assert!(bool::from(small.is_on_curve()));
    let (mut world, user, note) = World::start(&FULL);
    for (version, in_g1) in [(Version::Three, 4), (Version::Four, 3)] {
        world.version = version;
        let draft = world.draft(&user, &world.plan(&note, FEE), Some(&world.member(&user)));
        let bytes = draft.prove(digest(), &mut fresh());
        let mut changed = vec![bytes.clone(); bytes.len()];
        changed.iter_mut().enumerate().for_each(|(at, it)| it[at] ^= 1 << (at % 8));
        let proof = NoteProof::from_bytes(&bytes).unwrap();
        let showing = proof.challenged().len() - proof.showing().unwrap().0.len();
        for point in 0..in_g1 {
            let mut bytes = bytes.clone();
            let word: &mut [u8; 96] = bytes[showing + 96 * point..].first_chunk_mut().unwrap();
            let sum = G1Projective::from(G1Affine::from_uncompressed(word).unwrap()) + small;
            *word = G1Affine::from(sum).to_uncompressed();
            assert!(G1Affine::from_uncompressed_unchecked(word).into_option().is_some());
            changed.push(bytes);
        }
        let changed =
            Vec::from_iter(changed.iter().filter_map(|it| NoteProof::from_bytes(it).ok()));
        let offers = Vec::from_iter([&proof].into_iter().chain(&changed).map(|it| world.offer(it)));
        let verdicts = FULL.verify_all(&offers, false);
        assert!(
            changed.len() > 1600 && verdicts[0].is_ok() && verdicts[1..].iter().all(Result::is_err)
        );
    }
}

#[test]
fn a_sent_product_counts_for_nothing_and_the_gateways_own_for_all() {
    let (world, user, note) = World::start(&LEAN);
    let new = || world.draft(&user, &world.plan(&note, FEE), None);
    let keyed = |(of, _): &(Of, _)| if let Of::Keyed(at, _) = *of { Some(at) } else { None };
    let all = equations(&new().terms, 0, &new().secrets, Scalar::ONE);
    let places = Vec::from_iter(
        all.iter()
            .enumerate()
            .filter_map(|(which, it)| Some((which, it.1.iter().find_map(keyed)?))),
    );
    assert_eq!(places.len(), 5);
    for (which, at) in places {
        let mut draft = new();
        draft.points[at + 1] = Generator::Base.point();
        let proof = world.verify(&draft.prove(digest(), &mut fresh())).unwrap();

        // All equations hold with the product that is sent, which is not the key's.
        let mut draft = new();
        let (_, terms) = &equations(&draft.terms, 0, &draft.secrets, Scalar::ONE)[which];
        draft.points[at] += Generator::Unit.point();
        let others = terms.iter().filter(|it| keyed(it).is_none());
        draft.points[at + 1] = others.map(|(of, it)| draft.point(*of) * it).sum();
        let false_one = NoteProof::from_bytes(&draft.prove(digest(), &mut fresh())).unwrap();
        let offers = [&false_one, &proof].map(|it| world.offer(it));
        assert_eq!(LEAN.verify_all(&offers[..1], false), [Err(Rejection::False)]);
        assert_eq!(LEAN.verify_all(&offers, false), [Err(Rejection::False), Ok(())]);
    }
}
