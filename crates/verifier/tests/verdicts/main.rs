//! Whatever a batch holds, each proof gets the verdict that the textbook equation gives it alone.

mod showings;

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar, pairing};
use ff::Field;
use group::{Curve, CurveAffine};
use quietmeter_forge::{Forger, Secrets, outsiders};
use quietmeter_verifier::{
    Engine, KeyError, PointError, Proof, ProofBytes, Rejection, Verdict, Verifier, VerifyingKey,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const INPUTS: usize = 8;

type Case = (ProofBytes, Vec<Scalar>);

/// Uses blst's subgroup checks and pairing, and nothing from `quietmeter-curve`.
fn textbook(key: &VerifyingKey, (proof, inputs): &Case) -> Verdict {
    if inputs.len() + 1 != key.rows.len() {
        return Err(Rejection::InputCount { expected: key.rows.len() - 1, found: inputs.len() });
    }
    let Proof { a, b, c } = Proof::from_bytes(proof)?;
    let x = key.rows[1..].iter().zip(inputs).map(|(row, x)| row * x).sum::<G1Projective>()
        + key.rows[0];
    let right =
        pairing(&key.alpha, &key.beta) + pairing(&x.into(), &key.gamma) + pairing(&c, &key.delta);
    if pairing(&a, &b) == right { Ok(()) } else { Err(Rejection::False) }
}

fn valid(forger: &Forger, rng: &mut ChaCha8Rng) -> Case {
    let edges = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u64::MAX)];
    let mut input =
        |_| edges.get(rng.random_range(0..8)).copied().unwrap_or(Scalar::random(&mut *rng));
    let inputs: Vec<_> = (0..INPUTS).map(&mut input).collect();
    (forger.forge(&inputs), inputs)
}

fn edited(case: &Case, edit: impl FnOnce(&mut Proof)) -> Case {
    let mut proof = Proof::from_bytes(&case.0).unwrap();
    edit(&mut proof);
    (proof.to_bytes(), case.1.clone())
}

fn moved<G: CurveAffine>(point: &mut G, by: G) {
    *point = (point.to_curve() + by).to_affine();
}

/// Every way that we know to spoil a valid proof.
fn invalid(forger: &Forger, good: &Case) -> Vec<Case> {
    let mut cases = vec![
        (forger.forge_false(), good.1.clone()),
        (good.0, good.1[1..].to_vec()),
        (good.0, [&good.1[..], &[Scalar::ZERO]].concat()),
        ([0; 384], good.1.clone()),
        edited(good, |proof| proof.a = -proof.a),
        edited(good, |proof| proof.a = G1Affine::identity()),
        edited(good, |proof| proof.b = G2Affine::identity()),
        edited(good, |proof| proof.c = G1Affine::identity()),
    ];
    for input in 0..INPUTS {
        let mut case = good.clone();
        case.1[input] += Scalar::ONE;
        cases.push(case);
    }
    // The pairing cannot see a point of small order added to A or C. Only the subgroup check can.
    for outsider in outsiders::g1().into_iter().take(11) {
        cases.push(edited(good, |proof| moved(&mut proof.a, outsider)));
        cases.push(edited(good, |proof| moved(&mut proof.c, outsider)));
    }
    for outsider in outsiders::g2().into_iter().take(13) {
        cases.push(edited(good, |proof| moved(&mut proof.b, outsider)));
        cases.push(edited(good, |proof| proof.b = outsider));
    }
    cases
}

fn verify(verifier: &Verifier, cases: &[&Case]) -> Vec<Verdict> {
    verifier.verify_batch(&cases.iter().map(|(proof, inputs)| (proof, inputs)).collect::<Vec<_>>())
}

#[test]
fn mixed_batches_get_the_textbook_verdicts() {
    let (forger, mut rng) = (Forger::random(INPUTS), ChaCha8Rng::seed_from_u64(1));
    let key = forger.verifying_key();
    let good: Vec<_> = (0..40).map(|_| (valid(&forger, &mut rng), Ok(()))).collect();
    assert!(good.iter().all(|(case, _)| textbook(key, case).is_ok()));
    let bad = invalid(&forger, &good[0].0);
    let bad: Vec<_> = bad.iter().map(|case| (case.clone(), textbook(key, case))).collect();
    assert!(bad.iter().all(|(_, verdict)| verdict.is_err()));

    for engine in Engine::available() {
        let verifier = Verifier::with_engine(key, engine);
        // Calm, a flood, and calm again, so that every method and every change of method runs.
        for bad_share in [0.0, 0.02, 0.1, 1.0, 0.5, 0.0, 0.01] {
            for size in [0, 1, 2, 3, 5, 6, 8, 9, 17, 32, 129] {
                let mut draw =
                    |_| (if rng.random_bool(bad_share) { &bad } else { &good }).choose(&mut rng);
                let (cases, expected): (Vec<_>, Vec<_>) =
                    (0..size).filter_map(&mut draw).map(|(case, verdict)| (case, *verdict)).unzip();
                assert_eq!(verify(&verifier, &cases), expected, "{engine:?}, {bad_share}, {size}");
            }
        }
    }
}

#[test]
fn each_kind_of_bad_proof_is_refused_alone_and_in_a_trusted_batch() {
    let (forger, mut rng) = (Forger::random(INPUTS), ChaCha8Rng::seed_from_u64(2));
    let good = valid(&forger, &mut rng);
    for (place, bad) in invalid(&forger, &good).iter().enumerate() {
        let verdict = textbook(forger.verifying_key(), bad);
        for engine in Engine::available() {
            // A new verifier suspects nothing, so it tries the batch as one.
            let verifier = Verifier::with_engine(forger.verifying_key(), engine);
            let (mut cases, mut expected) = ([&good; 9], [Ok(()); 9]);
            (cases[place % 9], expected[place % 9]) = (bad, verdict);
            assert_eq!(verify(&verifier, &cases), expected);
            assert_eq!(verifier.verify(&bad.0, &bad.1), verdict);
        }
    }
}

#[test]
fn errors_that_cancel_without_weights_are_both_caught() {
    let (forger, mut rng) = (Forger::random(INPUTS), ChaCha8Rng::seed_from_u64(3));
    let [first, second] = [G1Affine::generator(), -G1Affine::generator()]
        .map(|error| edited(&valid(&forger, &mut rng), |proof| moved(&mut proof.c, error)));
    for engine in Engine::available() {
        let verifier = Verifier::with_engine(forger.verifying_key(), engine);
        for _ in 0..100 {
            assert_eq!(verify(&verifier, &[&first, &second]), [Err(Rejection::False); 2]);
        }
        // Among valid proofs they are found by derived tests, at every two places of a set.
        let (verifier, good) =
            (Verifier::with_engine(forger.verifying_key(), engine), valid(&forger, &mut rng));
        for (a, b) in (0..8).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let (mut cases, mut expected) = ([&good; 16], [Ok(()); 16]);
            for (place, case) in [(a, &first), (b, &second)] {
                (cases[place], expected[place]) = (case, Err(Rejection::False));
            }
            assert_eq!(verify(&verifier, &cases), expected, "{engine:?}");
        }
    }
}

#[test]
fn inputs_that_combine_to_the_identity_still_verify() {
    let [alpha, beta, gamma, delta, row] = [2, 3, 5, 7, 11].map(Scalar::from);
    let forger = Forger::new(&Secrets { alpha, beta, gamma, delta, rows: vec![row, row] });
    let good = (forger.forge(&[-Scalar::ONE]), vec![-Scalar::ONE]);
    let bad = (forger.forge_false(), good.1.clone());
    for engine in Engine::available() {
        let verifier = Verifier::with_engine(forger.verifying_key(), engine);
        assert_eq!(verify(&verifier, &[&good]), [Ok(())]);
        assert_eq!(verify(&verifier, &[&good, &good]), [Ok(()); 2]);
        assert_eq!(verify(&verifier, &[&good, &bad]), [Ok(()), Err(Rejection::False)]);
    }
}

#[test]
fn a_proof_has_one_encoding() {
    let (forger, mut rng) = (Forger::random(INPUTS), ChaCha8Rng::seed_from_u64(4));
    let verifier = Verifier::new(forger.verifying_key());
    let (good, inputs) = valid(&forger, &mut rng);
    for bit in 0..good.len() * 8 {
        let mut bytes = good;
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(
            matches!(verifier.verify(&bytes, &inputs), Err(Rejection::Malformed(_))),
            "bit {bit}"
        );
    }

    let mut compressed = good;
    compressed[..48].copy_from_slice(&Proof::from_bytes(&good).unwrap().a.to_compressed());
    assert_eq!(verifier.verify(&compressed, &inputs), Err(PointError::Flags.into()));

    // A point's y and its negative add up to the modulus.
    let y = |point: G1Affine| point.to_uncompressed()[48..].to_vec();
    let (up, down) = (y(G1Affine::generator()), y(-G1Affine::generator()));
    for coordinate in 0..8 {
        let (mut bytes, mut carry) = (good, 0);
        for i in (0..48).rev() {
            let byte = &mut bytes[48 * coordinate + i];
            let sum = u32::from(*byte) + u32::from(up[i]) + u32::from(down[i]) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(matches!(verifier.verify(&bytes, &inputs), Err(Rejection::Malformed(_))));
    }
}

#[test]
fn a_damaged_key_is_refused_or_reads_back_the_same() {
    let key = Forger::random(2).verifying_key().clone();
    let (bytes, mut rng) = (key.to_bytes(), ChaCha8Rng::seed_from_u64(5));
    assert_eq!(VerifyingKey::from_bytes(&bytes).as_ref(), Ok(&key));
    for length in 0..bytes.len() {
        if let Ok(shorter) = VerifyingKey::from_bytes(&bytes[..length]) {
            assert_eq!(shorter.to_bytes(), bytes[..length]);
        }
        let mut damaged = bytes.clone();
        damaged[length] ^= rng.random_range(1..=u8::MAX);
        assert!(VerifyingKey::from_bytes(&damaged).is_err());
    }
    let with_rows =
        |rows| VerifyingKey::from_bytes(&VerifyingKey { rows, ..key.clone() }.to_bytes());
    assert_eq!(with_rows(vec![]), Err(KeyError::Length));
    assert_eq!(with_rows(vec![key.alpha; 65]), Err(KeyError::Length));
    assert_eq!(with_rows(vec![G1Affine::identity()]), Err(PointError::Flags.into()));
    assert_eq!(with_rows(outsiders::g1()[..1].to_vec()), Err(PointError::NotInSubgroup.into()));
}
