//! Proving keys as a provider might alter them to learn who is calling (P3).

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::{CurveAffine, Group};
use quietmeter_credit::RefundKey;
use quietmeter_verifier::VerifyingKey;

use super::tests::{digest, verifies};
use super::*;
use crate::fixture::*;
use crate::statement::{Kind, PUBLIC_VARIABLES, Statement};
use crate::{Trapdoor, Witness};

fn check(alter: impl FnOnce(&mut ProvingKey, &mut VerifyingKey)) -> Result<(), KeyError> {
    let (mut proving, mut verifying) = KEYS.clone();
    alter(&mut proving, &mut verifying);
    proving.check(&verifying, REFUND_KEY.public_key())
}

fn nudge<P: CurveAffine>(point: &mut P)
where
    P::Curve: Into<P>,
{
    *point = (P::Curve::generator() + *point).into();
}

/// The flag that says whether a spend receives a transfer.
fn transfer_flag() -> usize {
    let constraints = Statement::new(Kind::Spend, REFUND_KEY.public_key()).record().constraints;
    let on_flag =
        constraints.iter().find(|(group, _)| group.purpose == "counts once or not at all");
    on_flag.unwrap().1[0].0[0].0
}

/// A point on the curve, times the group's order: all that is left of it is outside the group.
pub fn outside<P: CurveAffine<Scalar = Scalar>>() -> P::Curve {
    let on_curve = (1..).find_map(|x| {
        let mut compressed = P::Repr::default();
        let bytes = compressed.as_mut();
        (bytes[0], bytes[bytes.len() - 1]) = (0x80, x);
        P::from_bytes_unchecked(&compressed).into_option()
    });
    // The library's multiplication assumes that the point is in the group.
    let point = on_curve.unwrap();
    let bits = Scalar::char()
        .into_iter()
        .rev()
        .flat_map(|byte| (0..8).rev().map(move |at| byte >> at & 1));
    bits.fold(
        P::Curve::identity(),
        |sum, bit| if bit == 1 { sum.double() + point } else { sum.double() },
    )
}

#[test]
fn an_honest_key_passes() {
    let (proving, verifying) = setup(&Trapdoor::random(), REFUND_KEY.public_key());
    assert_eq!(proving.check(&verifying, REFUND_KEY.public_key()), Ok(()));
}

#[test]
fn a_key_that_shows_who_receives_transfers_is_refused() {
    let mut key = KEYS.0.clone();
    nudge(&mut key.points.c[transfer_flag() - PUBLIC_VARIABLES]);
    let refusal = key.check(&KEYS.1, REFUND_KEY.public_key());
    assert_eq!(refusal, Err(KeyError::Malformed("C points and input rows")));

    let prover = Prover::new(key);
    let passes = |witness: Witness| verifies(&witness, prover.prove(&witness, digest()).unwrap());
    assert!(passes(Witness { transferred: None, ..later_spend() }));
    assert!(!passes(later_spend()), "the altered key does leak");
}

#[test]
fn a_point_with_a_part_outside_its_group_is_refused() {
    // No pairing sees this change, so only the subgroup check can.
    let marked =
        check(|key, _| key.points.c[100] = (outside::<G1Affine>() + key.points.c[100]).into());
    assert_eq!(marked, Err(KeyError::Point));
    let flag = transfer_flag();
    assert!(
        check(|key, _| key.points.b[flag] = (outside::<G2Affine>() + key.points.b[flag]).into())
            .is_err()
    );
}

#[test]
fn one_wrong_point_in_any_part_of_the_key_is_refused() {
    type Alter = fn(&mut ProvingKey, &mut VerifyingKey);
    let cases: [(&str, Alter); 15] = [
        ("trapdoor points", |key, _| nudge(&mut key.beta_g1)),
        ("trapdoor points", |key, _| nudge(&mut key.delta_g1)),
        ("powers of tau", |key, _| nudge(&mut key.points.tau_g2)),
        ("powers of tau", |key, _| nudge(key.points.powers.last_mut().unwrap())),
        ("vanishing polynomial", |key, _| nudge(&mut key.points.vanishing_g2)),
        ("quotient points", |key, _| nudge(&mut key.points.quotient[0])),
        ("quotient points", |key, _| nudge(key.points.quotient.last_mut().unwrap())),
        ("A points", |key, _| nudge(&mut key.points.a[PUBLIC_VARIABLES])),
        // These two errors would cancel if the weights were equal.
        ("A points", |key, _| key.points.a.swap(20, 21)),
        // The digest's entry is the identity in an honest key.
        ("B points", |key, _| nudge(&mut key.points.b[PUBLIC_VARIABLES - 1])),
        ("C points and input rows", |key, _| nudge(key.points.c.last_mut().unwrap())),
        ("C points and input rows", |_, verifying| nudge(&mut verifying.rows[4])),
        ("C points and input rows", |_, verifying| nudge(&mut verifying.gamma)),
        ("C points and input rows", |key, verifying| {
            nudge(&mut key.points.alpha_g1);
            verifying.alpha = key.points.alpha_g1;
        }),
        ("digest points", |key, _| nudge(&mut key.digest[PUBLIC_VARIABLES])),
    ];
    for (part, alter) in cases {
        assert_eq!(check(alter), Err(KeyError::Malformed(part)));
    }
}

#[test]
fn a_key_whose_delta_would_hide_nothing_is_refused() {
    let refusal = check(|key, verifying| {
        key.delta_g1 = G1Projective::identity().into();
        key.points.delta_g2 = G2Projective::identity().into();
        verifying.delta = key.points.delta_g2;
    });
    assert_eq!(refusal, Err(KeyError::Malformed("trapdoor points")));
}

#[test]
fn a_sound_key_for_another_statement_or_verifier_is_refused() {
    let other = setup(&Trapdoor::random(), RefundKey::from_seed(&[8; 32]).public_key());
    let (refund_key, ours) = (REFUND_KEY.public_key(), &KEYS.0);
    assert_eq!(ours.check(&other.1, refund_key), Err(KeyError::OtherDeployment));
    assert_eq!(other.0.check(&other.1, refund_key), Err(KeyError::OtherDeployment));
    let relabelled = ProvingKey { refund_key: *refund_key, ..other.0 };
    assert_eq!(relabelled.check(&other.1, refund_key), Err(KeyError::Malformed("A points")));
}

#[test]
fn a_bridges_key_is_checked_like_a_spends_and_never_taken_for_one() {
    let ((key, verifying), previous) = (&*BRIDGE_KEYS, REFUND_KEY.public_key());
    assert_eq!(key.check_bridge(verifying, previous), Ok(()));
    assert_eq!(key.check(verifying, previous), Err(KeyError::OtherDeployment));
    assert_eq!(KEYS.0.check_bridge(&KEYS.1, previous), Err(KeyError::OtherDeployment));
    let mut altered = key.clone();
    nudge(&mut altered.points.c[100]);
    let refusal = altered.check_bridge(verifying, previous);
    assert_eq!(refusal, Err(KeyError::Malformed("C points and input rows")));
}
