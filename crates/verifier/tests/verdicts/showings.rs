//! Proofs with committed inputs: each flaw is found, alone and in a batch, and spoils no other verdict.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::CurveAffine;
use quietmeter_forge::{Forger, outsiders};
use quietmeter_verifier::{Engine, Proof, Showing, Shown, Verifier};

#[derive(Clone)]
struct Case {
    showing: Showing,
    /// Two public inputs, and then the three responses.
    inputs: Vec<Scalar>,
    challenge: Scalar,
}

fn random<const N: usize>() -> [Scalar; N] {
    [(); N].map(|()| Scalar::random(&mut rand::rng()))
}

fn honest(forger: &Forger) -> Case {
    let (values, nonces, [challenge]) = (random::<5>(), random::<3>(), random());
    let rows = &forger.verifying_key().rows[3..];
    let commit = |values: &[Scalar]| {
        rows.iter().zip(values).map(|(row, it)| row * it).sum::<G1Projective>().into()
    };
    let proof = Proof::from_bytes(&forger.forge(&values)).unwrap();
    let responses = nonces.iter().zip(&values[2..]).map(|(nonce, value)| nonce + challenge * value);
    Case {
        showing: Showing { proof, announcement: commit(&nonces), commitment: commit(&values[2..]) },
        inputs: values[..2].iter().copied().chain(responses).collect(),
        challenge,
    }
}

fn flawed(forger: &Forger) -> Vec<Case> {
    let mut all = Vec::new();
    let mut add = |change: &dyn Fn(&mut Case)| {
        let mut case = honest(forger);
        change(&mut case);
        all.push(case);
    };
    let plus = |point: &mut G1Affine, other: G1Projective| *point = (other + *point).into();
    let in_g1: [fn(&mut Showing) -> &mut G1Affine; 4] = [
        |it| &mut it.proof.a,
        |it| &mut it.proof.c,
        |it| &mut it.announcement,
        |it| &mut it.commitment,
    ];
    for point in in_g1 {
        add(&|it| *point(&mut it.showing) = G1Affine::identity());
        // No pairing sees a part of small order.
        for other in outsiders::g1()
            .into_iter()
            .map(G1Projective::from)
            .chain([G1Affine::generator().into()])
        {
            add(&|it| plus(point(&mut it.showing), other));
        }
    }
    add(&|it| it.showing.proof.b = G2Affine::identity());
    for other in outsiders::g2() {
        add(&|it| it.showing.proof.b = (G2Projective::from(it.showing.proof.b) + other).into());
    }
    (0..5).for_each(|at| add(&|it| it.inputs[at] += Scalar::ONE));
    add(&|it| it.challenge += Scalar::ONE);

    let rows = &forger.verifying_key().rows;
    // A commitment that makes up for another public input, and so cannot be opened.
    add(&|it| {
        it.inputs[0] += Scalar::ONE;
        plus(&mut it.showing.commitment, (-rows[1]).into());
    });
    // One that opens, but to other values than the proof's.
    add(&|it| {
        it.inputs[2] += it.challenge;
        plus(&mut it.showing.commitment, rows[3].into());
    });
    // Errors in the equation and in the opening that would cancel under one weight.
    add(&|it| {
        it.inputs[0] += Scalar::ONE;
        plus(&mut it.showing.announcement, rows[1].into());
    });
    // The same for two openings.
    add(&|it| plus(&mut it.showing.announcement, rows[0].into()));
    add(&|it| plus(&mut it.showing.announcement, (-rows[0]).into()));
    all
}

fn verdicts(verifier: &Verifier, cases: &[&Case]) -> Vec<bool> {
    let bytes: Vec<_> = cases.iter().map(|it| it.showing.to_bytes()).collect();
    let shown = |(case, bytes): (&&Case, _)| Shown {
        bytes,
        inputs: case.inputs.clone(),
        challenge: case.challenge,
    };
    let batch: Vec<_> = cases.iter().zip(&bytes).map(shown).collect();
    verifier.verify_showings(&batch).iter().map(Result::is_ok).collect()
}

#[test]
fn each_flaw_of_a_showing_is_found_and_spoils_no_other() {
    let forger = Forger::random(5);
    let (good, bad) = (Vec::from_iter((0..11).map(|_| honest(&forger))), flawed(&forger));
    for engine in Engine::available() {
        // A verifier that has seen many false proofs no longer tries a batch as one.
        let new = || Verifier::with_engine(forger.verifying_key(), engine);
        let verifier = new();
        assert_eq!(verdicts(&verifier, &[&good[0]]), [true]);
        assert_eq!(verdicts(&verifier, &Vec::from_iter(&good)), [true; 11]);
        assert_eq!(verdicts(&verifier, &Vec::from_iter(&bad[bad.len() - 2..])), [false; 2]);
        for (number, case) in bad.iter().enumerate() {
            assert_eq!(verdicts(&verifier, &[case]), [false], "{number}");
            assert_eq!(verdicts(&verifier, &[&good[0], case]), [true, false], "{number}");
        }
        let mixed: Vec<_> =
            good.iter().cycle().zip(&bad).flat_map(|(good, bad)| [good, bad]).collect();
        assert_eq!(verdicts(&new(), &mixed), [true, false].repeat(bad.len()));
    }
}
