//! Making the keys.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use quietmeter_credit::{RefundPublicKey, random_scalar};
use quietmeter_curve::{Base, Engine, Table};
use quietmeter_verifier::VerifyingKey;
use rayon::prelude::*;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::{ProvingKey, domain};
use crate::statement::{DIGEST, Kind, PUBLIC_VARIABLES, Statement};

/// Whoever keeps this can prove anything, and so mint credit. It reveals nothing about any wallet.
///
/// Each setup needs one of its own: with the keys of two statements from one trapdoor, anyone could
/// mix their points into a proof of neither.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct Trapdoor {
    pub tau: Scalar,
    pub alpha: Scalar,
    pub beta: Scalar,
    pub gamma: Scalar,
    pub delta: Scalar,
}

type Secrets = Zeroizing<Vec<Scalar>>;

impl Trapdoor {
    pub fn random() -> Self {
        let [tau, alpha, beta, gamma, delta] = std::array::from_fn(|_| random_scalar());
        Self { tau, alpha, beta, gamma, delta }
    }

    /// The discrete logarithms of the verifying key's rows.
    pub fn rows(&self, refund_key: &RefundPublicKey) -> Vec<Scalar> {
        self.rows_of(Kind::Spend, refund_key)
    }

    /// The same for the key that [`setup_bridge`] makes.
    pub fn bridge_rows(&self, previous: &RefundPublicKey) -> Vec<Scalar> {
        self.rows_of(Kind::Bridge, previous)
    }

    fn rows_of(&self, kind: Kind, refund_key: &RefundPublicKey) -> Vec<Scalar> {
        self.combine(&self.polynomials(kind, refund_key), self.gamma)[..PUBLIC_VARIABLES].to_vec()
    }

    /// `u_j`, `v_j` and `w_j` at `tau`, for every variable.
    fn polynomials(&self, kind: Kind, refund_key: &RefundPublicKey) -> [Secrets; 3] {
        let recorded = Statement::new(kind, refund_key).record();
        let basis = Zeroizing::new(domain::lagrange(self.tau));
        std::array::from_fn(|side| {
            let mut values = Zeroizing::new(vec![Scalar::ZERO; recorded.variables]);
            for (row, (_, sums)) in recorded.constraints.iter().enumerate() {
                for (variable, weight) in &sums[side].0 {
                    values[*variable] += basis[row] * weight;
                }
            }
            values
        })
    }

    fn combine(&self, [u, v, w]: &[Secrets; 3], divisor: Scalar) -> Secrets {
        let scale = invert(divisor);
        secrets((0..u.len()).map(|j| (self.beta * u[j] + self.alpha * v[j] + w[j]) * scale))
    }
}

/// Makes the keys of the statement in which `refund_key` signs the refund tickets.
pub fn setup(trapdoor: &Trapdoor, refund_key: &RefundPublicKey) -> (ProvingKey, VerifyingKey) {
    make_keys(Kind::Spend, trapdoor, refund_key)
}

/// Makes the keys of the bridge that leads out of the generation whose refund key is `previous`.
pub fn setup_bridge(trapdoor: &Trapdoor, previous: &RefundPublicKey) -> (ProvingKey, VerifyingKey) {
    make_keys(Kind::Bridge, trapdoor, previous)
}

fn make_keys(
    kind: Kind,
    trapdoor: &Trapdoor,
    refund_key: &RefundPublicKey,
) -> (ProvingKey, VerifyingKey) {
    let Trapdoor { tau, alpha, beta, gamma, delta } = trapdoor;
    let polynomials = trapdoor.polynomials(kind, refund_key);
    let [u, v, _] = &polynomials;
    let (vanishing, over_delta) = (domain::vanishing(*tau), invert(*delta));
    let powers = secrets(domain::powers(*tau).take(domain::SIZE));
    let quotient = powers[..domain::SIZE - 1].iter().map(|power| power * vanishing * over_delta);

    let g1 = |scalar: &Scalar| G1Affine::from(G1Projective::generator() * scalar);
    let g2 = |scalar: &Scalar| G2Affine::from(G2Projective::generator() * scalar);
    let (many_g1, many_g2) = rayon::join(|| multiplier(12), || multiplier(10));
    let proving = ProvingKey {
        kind,
        refund_key: *refund_key,
        alpha_g1: g1(alpha),
        beta_g1: g1(beta),
        delta_g1: g1(delta),
        beta_g2: g2(beta),
        delta_g2: g2(delta),
        tau_g2: g2(tau),
        vanishing_g2: g2(&vanishing),
        a: many_g1(u),
        b: many_g2(v),
        c: many_g1(&trapdoor.combine(&polynomials, *delta)[PUBLIC_VARIABLES..]),
        quotient: many_g1(&secrets(quotient)),
        digest: many_g1(&secrets(v.iter().map(|v| v * u[DIGEST] * over_delta))),
        powers: many_g1(&powers),
    };
    let verifying = VerifyingKey {
        alpha: proving.alpha_g1,
        beta: proving.beta_g2,
        gamma: g2(gamma),
        delta: proving.delta_g2,
        rows: trapdoor.combine(&polynomials, *gamma)[..PUBLIC_VARIABLES].iter().map(g1).collect(),
    };
    (proving, verifying)
}

fn secrets(scalars: impl Iterator<Item = Scalar>) -> Secrets {
    Zeroizing::new(scalars.collect())
}

fn invert(scalar: Scalar) -> Scalar {
    scalar.invert().expect("no part of a trapdoor is zero")
}

/// Makes a function that multiplies the generator by each of many scalars. Its timing depends on
/// them, so a real setup belongs on a machine that runs nobody else's code.
fn multiplier<G: Base>(table_bits: usize) -> impl Fn(&[Scalar]) -> Vec<G> {
    let table = Table::new(Engine::detect(), &[G::generator()], table_bits);
    move |scalars| {
        scalars.par_chunks(512).flat_map_iter(|chunk| table.vartime_sums(chunk.chunks(1))).collect()
    }
}
