use std::collections::HashSet;
use std::sync::LazyLock;

use blstrs::{G1Affine, Scalar};
use group::CurveAffine;
use proptest::prelude::*;
use quietmeter_credit::{State, TicketId, public_inputs};
use quietmeter_curve::Engine;
use quietmeter_protocol::{Claim, Element, Money};
use quietmeter_verifier::{ProofBytes, Verifier};
use rayon::prelude::*;

use super::*;
use crate::fixture::*;
use crate::statement::{Kind, Statement};
use crate::{ProveError, Witness};

static VERIFIER: LazyLock<Verifier> = LazyLock::new(|| Verifier::new(&KEYS.1));
static KEY_BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| KEYS.0.to_bytes());

pub fn digest() -> Element {
    Element::truncating([0xd1; 32])
}

pub fn verifies(witness: &Witness, (claim, proof): (Claim, ProofBytes)) -> bool {
    VERIFIER.verify(&proof, &public_inputs(&claim, witness.path.root(), digest())).is_ok()
}

#[test]
fn the_statement_has_the_size_that_keys_assume() {
    for kind in [Kind::Spend, Kind::Bridge] {
        let recorded = Statement::new(kind, REFUND_KEY.public_key()).record();
        assert_eq!(recorded.variables, kind.variables());
        assert!(recorded.constraints.len() <= domain::LARGE.size());
    }
}

#[test]
fn proofs_verify_on_every_engine() {
    for engine in Engine::available() {
        let prover = Prover::with_engine(ProvingKey::from_bytes(&KEY_BYTES).unwrap(), engine);
        for witness in [first_spend(), later_spend()] {
            assert!(verifies(&witness, prover.prove(&witness, digest()).unwrap()));
        }
    }
}

#[test]
fn a_proof_holds_for_no_other_public_input() {
    let (prover, witness) = (Prover::new(KEYS.0.clone()), later_spend());
    let (claim, proof) = prover.prove(&witness, digest()).unwrap();
    let inputs = public_inputs(&claim, witness.path.root(), digest());
    assert!(VERIFIER.verify(&proof, &inputs).is_ok());
    for changed in 0..inputs.len() {
        let mut inputs = inputs;
        inputs[changed] += Scalar::from(1);
        assert!(VERIFIER.verify(&proof, &inputs).is_err(), "input {changed}");
    }
}

#[test]
fn proofs_made_at_once_from_shared_sums_are_valid_and_share_nothing() {
    let prover = Prover::new(KEYS.0.clone());
    let witnesses = [first_spend(), later_spend()];
    let prove = |at: usize| {
        let witness = &witnesses[at % 2];
        let proved = prover.prove(witness, digest()).unwrap();
        assert!(verifies(witness, proved));
        proved
    };
    let proofs: Vec<_> = (0..6).into_par_iter().map(prove).collect();
    let coordinates: HashSet<_> = proofs.iter().flat_map(|(_, proof)| proof.chunks(48)).collect();
    let salts: HashSet<_> = proofs.iter().map(|(claim, _)| claim.salt).collect();
    assert_eq!((coordinates.len(), salts.len()), (6 * 8, 6));
}

#[test]
fn the_state_holds_what_was_not_reserved_or_sent() {
    let witness = later_spend();
    let (claim, _) = witness.values(Kind::Spend, REFUND_KEY.public_key(), 4, digest()).unwrap();
    let expected = State { left: money(940), sent: money(200), to: Some(TicketId::first(21, 78)) };
    assert_eq!(secret().open(witness.ticket, 4, claim.state), Some(expected));
}

#[test]
fn a_wrong_witness_gets_an_error_that_names_the_cause() {
    let (prover, good) = (Prover::new(KEYS.0.clone()), later_spend);
    let (source, transfer) = good().transferred.unwrap();
    let mut altered = transfer;
    altered.refund.amount = money(9);
    let previous = (first_spend().ticket, good().carried.unwrap());
    let full = settled(previous.0, State { left: Money::MAX, ..State::default() }, 1, 20);
    let cases = [
        (Witness { deposit_ticket: source, ..good() }, ProveError::ForeignDeposit),
        (Witness { carried: None, ..good() }, ProveError::Carried),
        (Witness { carried: good().carried, ..first_spend() }, ProveError::Carried),
        (Witness { carried: Some(transfer), ..good() }, ProveError::ForeignRefund),
        (Witness { transferred: Some((source, altered)), ..good() }, ProveError::ForeignRefund),
        (Witness { transferred: Some(previous), ..good() }, ProveError::MisaddressedTransfer),
        (Witness { send: Some((good().ticket, money(1))), ..good() }, ProveError::SendsToItself),
        (Witness { reserve: money(1041), ..good() }, ProveError::Insolvent),
        (Witness { carried: Some(full), ..good() }, ProveError::TooMuchLeft),
        (Witness { floor: 21, ..good() }, ProveError::NotAlive { born: 20, floor: 21, epoch: 21 }),
    ];
    for (witness, error) in cases {
        assert_eq!(prover.prove(&witness, digest()).err(), Some(error));
    }
}

#[test]
fn a_bridge_proof_holds_under_its_own_key_and_inputs_alone() {
    let key = ProvingKey::from_bytes(&BRIDGE_KEYS.0.to_bytes()).unwrap();
    let (prover, verifier, witness) = (Prover::new(key), Verifier::new(&BRIDGE_KEYS.1), crossing());
    let (claim, proof) = prover.prove(&witness, digest()).unwrap();
    let state = secret().open(witness.ticket, claim.salt, claim.state).unwrap();
    assert_eq!((state.left, state.sent), (money(490), money(200)));
    let inputs = public_inputs(&claim, witness.path.root(), digest());
    assert!(verifier.verify(&proof, &inputs).is_ok());
    assert!(!verifies(&witness, (claim, proof)), "it is no spend");
    for changed in 0..inputs.len() {
        let mut inputs = inputs;
        inputs[changed] += Scalar::from(1);
        assert!(verifier.verify(&proof, &inputs).is_err(), "input {changed}");
    }
}

#[test]
fn a_wrong_witness_for_a_bridge_gets_an_error_that_names_the_cause() {
    let (prover, good) = (Prover::new(BRIDGE_KEYS.0.clone()), crossing);
    let cases = [
        (first_spend(), ProveError::NotAGate),
        (Witness { transferred: None, ..good() }, ProveError::NotAGate),
        (Witness { floor: 19, ..good() }, ProveError::NotAGate),
        (crossing_with(1001), ProveError::OverTheDeposit),
        (Witness { reserve: money(501), ..good() }, ProveError::Insolvent),
    ];
    for (witness, error) in cases {
        assert_eq!(prover.prove(&witness, digest()).err(), Some(error));
    }
}

#[test]
fn the_trapdoor_gives_the_logarithms_of_the_input_rows() {
    let key = REFUND_KEY.public_key();
    let of_bridge = bridge_trapdoor().bridge_rows(key);
    for (logarithms, (_, verifying)) in [(trapdoor().rows(key), &*KEYS), (of_bridge, &BRIDGE_KEYS)]
    {
        let rows = logarithms.iter().map(|row| G1Affine::from(G1Affine::generator() * row));
        assert_eq!(rows.collect::<Vec<_>>(), verifying.rows);
    }
}

#[test]
fn key_bytes_of_another_kind_version_or_length_are_refused() {
    let refusal = |bytes: &[u8]| ProvingKey::from_bytes(bytes).err();
    assert!(ProvingKey::from_bytes(&KEY_BYTES).unwrap() == KEYS.0);
    assert_eq!(refusal(b"<html>"), Some(KeyError::NotAKey));
    assert_eq!(refusal(b"QMPK\x02"), Some(KeyError::Version(2)));
    assert_eq!(refusal(&KEY_BYTES[..100]), Some(KeyError::Length(100)));
    let longer = [&KEY_BYTES[..], &[0]].concat();
    assert_eq!(refusal(&longer), Some(KeyError::Length(longer.len())));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 100,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_key_has_one_encoding(
        at in prop_oneof![0..ProvingKey::BYTES, 0..40usize, (0..60_000usize).prop_map(|n| 37 + 96 * n)],
        bit in 0..8u32,
    ) {
        let mut bytes = KEY_BYTES.clone();
        bytes[at] ^= 1u8 << bit;
        if let Ok(key) = ProvingKey::from_bytes(&bytes) {
            prop_assert!(key.to_bytes() == bytes);
        }
    }
}
