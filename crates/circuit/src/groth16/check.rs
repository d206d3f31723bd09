//! The check that a proving key is what an honest setup would give for some trapdoor (P3).
//!
//! The provider makes the key. With one wrong point in it, a proof would verify only if one private
//! variable had a chosen value, and each call would tell the provider that much about its sender.
//! The check follows Fuchsbauer's "Subversion-zero-knowledge SNARKs", with each list of points
//! folded by fresh random weights, so that it takes a few pairings in all.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use ff::Field;
use group::{CurveAffine, Group};
use quietmeter_credit::{RefundPublicKey, random_scalar};
use quietmeter_curve::{Base, Engine, FixedBases};
use quietmeter_verifier::VerifyingKey;
use rayon::prelude::*;

use super::key::shape;
use super::{KeyError, Points, ProvingKey, Shape};
use crate::statement::{DIGEST, Kind, PUBLIC_VARIABLES, Statement};
use crate::system::Recorder;

impl ProvingKey {
    /// Pass the two keys of one generation. Once is enough for the same bytes.
    pub fn check(
        &self,
        verifying_key: &VerifyingKey,
        refund_key: &RefundPublicKey,
    ) -> Result<(), KeyError> {
        self.check_as(Kind::Spend, verifying_key, refund_key)
    }

    /// The same for a bridge's key. `previous` is the refund key of the generation that it leads from.
    pub fn check_bridge(
        &self,
        verifying_key: &VerifyingKey,
        previous: &RefundPublicKey,
    ) -> Result<(), KeyError> {
        self.check_as(Kind::Bridge, verifying_key, previous)
    }

    fn check_as(
        &self,
        kind: Kind,
        verifying_key: &VerifyingKey,
        refund_key: &RefundPublicKey,
    ) -> Result<(), KeyError> {
        if verifying_key.rows.len() != PUBLIC_VARIABLES
            || (kind, *refund_key) != (self.kind, self.refund_key)
        {
            return Err(KeyError::OtherDeployment);
        }
        let Self { points, beta_g1, delta_g1, digest, .. } = self;
        points.check(verifying_key, &Statement::new(kind, refund_key).record(), shape(kind))?;
        let consistent = same_in_both_groups(*beta_g1, points.beta_g2)
            && same_in_both_groups(*delta_g1, points.delta_g2);
        require(consistent, "trapdoor points")?;

        let weights = random_weights(kind.variables());
        let (offered, b) = (sum(digest, &weights), sum(&points.b, &weights));
        require(pair(offered, points.delta_g2) == pair(points.a[DIGEST], b), "digest points")?;
        points.check_groups(verifying_key, digest.iter().chain([beta_g1, delta_g1]))
    }
}

impl Points {
    /// All but [`Self::check_groups`]. `recorded` is this release's own copy of the statement.
    pub fn check(
        &self,
        verifying_key: &VerifyingKey,
        recorded: &Recorder,
        shape: Shape,
    ) -> Result<(), KeyError> {
        let VerifyingKey { alpha, beta, delta, .. } = verifying_key;
        if (alpha, beta, delta) != (&self.alpha_g1, &self.beta_g2, &self.delta_g2) {
            return Err(KeyError::OtherDeployment);
        }
        self.check_trapdoor(verifying_key)?;
        self.check_powers()?;
        self.check_variables(verifying_key, recorded, shape)
    }

    /// Pairings do not see a point's part of small order, but it would carry a variable's low bits
    /// into every proof. `more` are the key's other points.
    pub fn check_groups<'a>(
        &'a self,
        verifying_key: &'a VerifyingKey,
        more: impl IntoIterator<Item = &'a G1Affine>,
    ) -> Result<(), KeyError> {
        let sound =
            all_in_group(self.in_g1().chain(&verifying_key.rows).chain(more), Engine::in_g1)
                && all_in_group(self.in_g2().chain([&verifying_key.gamma]), Engine::in_g2);
        if sound { Ok(()) } else { Err(KeyError::Point) }
    }

    /// The same but for the lists, which is enough for a prover that takes [`in_g1`] and [`in_g2`] of each proof.
    pub fn check_single_points<'a>(
        &'a self,
        verifying_key: &'a VerifyingKey,
        more: impl IntoIterator<Item = &'a G1Affine>,
    ) -> Result<(), KeyError> {
        let in_g1 = verifying_key.rows.iter().chain([&self.alpha_g1]).chain(more);
        let in_g2 = self.singles_in_g2(verifying_key);
        let sound = all_in_group(in_g1, Engine::in_g1) && all_in_group(in_g2.iter(), Engine::in_g2);
        if sound { Ok(()) } else { Err(KeyError::Point) }
    }

    fn singles_in_g2(&self, verifying_key: &VerifyingKey) -> [G2Affine; 5] {
        [self.beta_g2, verifying_key.gamma, self.delta_g2, self.tau_g2, self.vanishing_g2]
    }

    /// With `delta` zero, a proof's random factors would hide nothing.
    fn check_trapdoor(&self, verifying_key: &VerifyingKey) -> Result<(), KeyError> {
        let any_zero = bool::from(self.alpha_g1.is_identity())
            || self.singles_in_g2(verifying_key).iter().any(|point| point.is_identity().into());
        require(!any_zero, "trapdoor points")
    }

    fn check_powers(&self) -> Result<(), KeyError> {
        let one = G2Affine::generator();
        let weights = random_weights(self.quotient.len());
        let (highest, lower) = self.powers.split_last().expect("the domain is not empty");
        let lower = sum(lower, &weights);
        let higher = sum(&self.powers[1..], &weights);
        let ascend = pair(lower, self.tau_g2) == pair(higher, one);
        require(self.powers[0] == G1Affine::generator() && ascend, "powers of tau")?;

        let tau_to_the_size = G2Projective::generator() + self.vanishing_g2;
        let vanishes = pair(*highest, self.tau_g2) == pair(self.powers[0], tau_to_the_size);
        require(vanishes, "vanishing polynomial")?;

        let quotient = sum(&self.quotient, &weights);
        require(pair(quotient, self.delta_g2) == pair(lower, self.vanishing_g2), "quotient points")
    }

    /// Gives every variable a random value, and computes the three sides at `tau` twice: from the
    /// key's points, and from the powers of `tau` and the statement.
    fn check_variables(
        &self,
        verifying_key: &VerifyingKey,
        recorded: &Recorder,
        shape: Shape,
    ) -> Result<(), KeyError> {
        let weights = random_weights(shape.variables);
        let at_tau = |factors: [Scalar; 3]| {
            let rows = recorded.constraints.par_iter().map(|(_, sums)| {
                sums.iter().zip(factors).map(|(side, it)| side.evaluate(&weights) * it).sum()
            });
            sum(&self.powers, &shape.domain.interpolate(&rows.collect::<Vec<Scalar>>()))
        };
        // A pairing ignores a part of small order only in G1. Refusing one here would be by lot, since
        // the weights cancel a part of order 13 once in 13 checks.
        let (a, b) = (sum(&self.a, &weights), G2Affine::from(in_g2(sum(&self.b, &weights))));
        let (public, private) = weights.split_at(shape.rows);
        let offered = pair(sum(&verifying_key.rows[..shape.rows], public), verifying_key.gamma)
            + pair(sum(&self.c, private), self.delta_g2);

        // The three sides as one sum, under two more weights.
        let (of_a, of_b, one) = (random_scalar(), random_scalar(), G2Affine::generator());
        let expected = pair(a, self.beta_g2 - one * of_a)
            + pair(self.alpha_g1 - G1Affine::generator() * of_b, b)
            + pair(at_tau([of_a, of_b, Scalar::ONE]), one);
        if offered == expected {
            return Ok(());
        }
        require(a == at_tau([Scalar::ONE, Scalar::ZERO, Scalar::ZERO]), "A points")?;
        require(
            same_in_both_groups(at_tau([Scalar::ZERO, Scalar::ONE, Scalar::ZERO]), b),
            "B points",
        )?;
        Err(KeyError::Malformed("C points and input rows"))
    }
}

/// The part of a point of the curve that is in G1. `1 - z` times any point is in G1.
pub fn in_g1(point: G1Projective) -> G1Projective {
    without_small_order(point, &[0xd201_0000_0001_0001])
}

/// The same on the twist, by its whole cofactor.
pub fn in_g2(point: G2Projective) -> G2Projective {
    const COFACTOR: [u64; 8] = [
        0x05d5_43a9_5414_e7f1,
        0x091d_5079_2876_a202,
        0xcd91_de45_4708_5aba,
        0xa68a_205b_2e5a_7ddf,
        0xa628_f1cb_4d9e_82ef,
        0x2153_7e29_3a66_91ae,
        0x1616_ec6e_786f_0c70,
        0xcf1c_38e3_1c72_38e5,
    ];
    without_small_order(point, &COFACTOR)
}

/// blst's own multiplication takes a short cut that is wrong outside the subgroup.
fn without_small_order<C: Group<Scalar = Scalar>>(point: C, cofactor: &[u64]) -> C {
    let bits = cofactor.iter().flat_map(|word| (0..64).rev().map(move |bit| word >> bit & 1 == 1));
    let (cleared, factor) = bits.fold((C::identity(), Scalar::ZERO), |(sum, factor), bit| {
        let (sum, factor) = (sum.double(), factor.double());
        if bit { (sum + point, factor + Scalar::ONE) } else { (sum, factor) }
    });
    cleared * factor.invert().expect("the group's order does not divide its cofactor")
}

fn sum<G: Base>(points: &[G], weights: &[Scalar]) -> G::Curve {
    FixedBases::new(Engine::detect(), points).vartime_sum(weights)
}

fn all_in_group<'a, G: Base>(
    points: impl Iterator<Item = &'a G>,
    in_group: fn(Engine, &[G]) -> Vec<bool>,
) -> bool {
    // The identity stands for a variable that one side never uses.
    let points: Vec<_> = points.filter(|point| !bool::from(point.is_identity())).copied().collect();
    points.par_chunks(256).all(|points| !in_group(Engine::detect(), points).contains(&false))
}

pub fn require(holds: bool, part: &'static str) -> Result<(), KeyError> {
    if holds { Ok(()) } else { Err(KeyError::Malformed(part)) }
}

/// Of 127 bits, which is below `z²`. So each is one term of a sum, where a whole scalar is two.
fn random_weights(count: usize) -> Vec<Scalar> {
    let mut bytes = vec![[0; 16]; count];
    getrandom::fill(bytes.as_flattened_mut()).expect("the operating system has randomness");
    let short = |bytes| {
        let number = u128::from_le_bytes(bytes) >> 1;
        Scalar::from_u64s_le(&[number as u64, (number >> 64) as u64, 0, 0]).expect("it is short")
    };
    bytes.into_iter().map(short).collect()
}

pub fn pair(g1: impl Into<G1Affine>, g2: impl Into<G2Affine>) -> blstrs::Gt {
    let (g1, g2) = (g1.into(), g2.into());
    if (g1.is_identity() | g2.is_identity()).into() { Group::identity() } else { pairing(&g1, &g2) }
}

fn same_in_both_groups(g1: impl Into<G1Affine>, g2: impl Into<G2Affine>) -> bool {
    pair(g1, G2Affine::generator()) == pair(G1Affine::generator(), g2)
}
