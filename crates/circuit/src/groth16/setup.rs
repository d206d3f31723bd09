//! Making the keys.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use quietmeter_credit::{RefundPublicKey, random_scalar, to_scalar};
use quietmeter_curve::{Base, Engine, Table};
use quietmeter_protocol::Element;
use quietmeter_protocol::notes::Stream;
use quietmeter_verifier::VerifyingKey;
use rayon::prelude::*;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::key::shape;
use super::{Points, ProvingKey, Shape, domain};
use crate::statement::{DIGEST, Kind, Statement};
use crate::system::Recorder;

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
        self.rows_of(&self.of_kind(Kind::Spend, refund_key), shape(Kind::Spend))
    }

    /// The same for the key that [`setup_bridge`] makes.
    pub fn bridge_rows(&self, previous: &RefundPublicKey) -> Vec<Scalar> {
        self.rows_of(&self.of_kind(Kind::Bridge, previous), shape(Kind::Bridge))
    }

    /// A secret that says nothing of this trapdoor, or of that for another `label`.
    pub(crate) fn derive(&self, label: &[u8]) -> Scalar {
        let parts = [self.tau, self.alpha, self.beta, self.gamma, self.delta];
        let parts = Zeroizing::new(parts.map(|part| part.to_bytes_le()));
        to_scalar(Element::truncating(
            Stream::of("trapdoor", &[parts.as_flattened(), label]).bytes(),
        ))
    }

    pub(crate) fn rows_of(&self, polynomials: &[Secrets; 3], shape: Shape) -> Vec<Scalar> {
        self.combine(polynomials, self.gamma)[..shape.rows].to_vec()
    }

    fn of_kind(&self, kind: Kind, refund_key: &RefundPublicKey) -> [Secrets; 3] {
        self.polynomials(&Statement::new(kind, refund_key).record(), shape(kind))
    }

    /// `u_j`, `v_j` and `w_j` at `tau`, for every variable.
    pub(crate) fn polynomials(&self, recorded: &Recorder, shape: Shape) -> [Secrets; 3] {
        let basis = Zeroizing::new(shape.domain.lagrange(self.tau));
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

    /// The keys of the statement with these polynomials. `many_g1` is a [`multiplier`].
    pub(crate) fn points(
        &self,
        polynomials: &[Secrets; 3],
        shape: Shape,
        many_g1: &impl Fn(&[Scalar]) -> Vec<G1Affine>,
    ) -> (Points, VerifyingKey) {
        let (Self { tau, alpha, beta, gamma, delta }, [u, v, _]) = (self, polynomials);
        let (vanishing, over_delta) = (shape.domain.vanishing(*tau), invert(*delta));
        let powers = secrets(domain::powers(*tau).take(shape.domain.size()));
        let quotient =
            powers[..powers.len() - 1].iter().map(|power| power * vanishing * over_delta);
        let g2 = |scalar: &Scalar| G2Affine::from(G2Projective::generator() * scalar);
        let points = Points {
            alpha_g1: in_g1(alpha),
            beta_g2: g2(beta),
            delta_g2: g2(delta),
            tau_g2: g2(tau),
            vanishing_g2: g2(&vanishing),
            a: many_g1(u),
            b: multiplier(10)(v),
            c: many_g1(&self.combine(polynomials, *delta)[shape.rows..]),
            quotient: many_g1(&secrets(quotient)),
            powers: many_g1(&powers),
        };
        let verifying = VerifyingKey {
            alpha: points.alpha_g1,
            beta: points.beta_g2,
            gamma: g2(gamma),
            delta: points.delta_g2,
            rows: Zeroizing::new(self.rows_of(polynomials, shape)).iter().map(in_g1).collect(),
        };
        (points, verifying)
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
    let (polynomials, many_g1) =
        rayon::join(|| trapdoor.of_kind(kind, refund_key), || multiplier(12));
    let (points, verifying) = trapdoor.points(&polynomials, shape(kind), &many_g1);
    let ([u, v, _], over_delta) = (&polynomials, invert(trapdoor.delta));
    let proving = ProvingKey {
        kind,
        refund_key: *refund_key,
        points,
        beta_g1: in_g1(&trapdoor.beta),
        delta_g1: in_g1(&trapdoor.delta),
        digest: many_g1(&secrets(v.iter().map(|v| v * u[DIGEST] * over_delta))),
    };
    (proving, verifying)
}

fn in_g1(scalar: &Scalar) -> G1Affine {
    (G1Projective::generator() * scalar).into()
}

fn secrets(scalars: impl Iterator<Item = Scalar>) -> Secrets {
    Zeroizing::new(scalars.collect())
}

pub fn invert(scalar: Scalar) -> Scalar {
    scalar.invert().expect("no part of a trapdoor is zero")
}

/// Makes a function that multiplies the generator by each of many scalars. Its timing depends on
/// them, so a real setup belongs on a machine that runs nobody else's code.
pub fn multiplier<G: Base>(table_bits: usize) -> impl Fn(&[Scalar]) -> Vec<G> {
    let table = Table::new(Engine::detect(), &[G::generator()], table_bits);
    move |scalars| {
        scalars.par_chunks(512).flat_map_iter(|chunk| table.vartime_sums(chunk.chunks(1))).collect()
    }
}
