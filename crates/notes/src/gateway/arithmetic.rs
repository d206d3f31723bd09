//! The two things that a gateway computes in the group: sums that must vanish, and signatures.

use std::collections::BTreeMap;

use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use quietmeter_curve::Engine;
use quietmeter_protocol::notes::Word;
use zeroize::Zeroizing;

use crate::group::{Generator, Point, Scalar, decode, encode_doubles};
use crate::message::Message;
use crate::{KeyName, SecretKeys};

/// Some equations, each times a secret weight, added up.
#[derive(Default)]
pub struct Sum {
    pub fixed: [Scalar; Generator::COUNT],
    pub added: Vec<Term>,
    /// With weights of 128 bits.
    pub subtracted: Vec<(Word, Scalar)>,
}

/// A point, times `open` plus a multiple of a key.
pub struct Term {
    pub point: Word,
    pub open: Scalar,
    pub keyed: Option<(KeyName, Scalar)>,
}

/// A message, and the secret factors of its `A` and `nA`, which are multiples of it, and of `nG`.
pub struct Job {
    pub message: Message,
    pub factors: Zeroizing<[Scalar; 3]>,
}

/// Keys and signing nonces enter only code that runs in constant time, since strangers choose the
/// points that they multiply.
pub struct Arithmetic {
    keys: SecretKeys,
}

impl Arithmetic {
    pub fn new(keys: &SecretKeys, _: Engine) -> Self {
        Self { keys: keys.clone() }
    }

    pub fn keys(&self) -> &SecretKeys {
        &self.keys
    }

    fn key(&self, name: KeyName) -> &Scalar {
        self.keys.expose(name).expect("a spend that needs a key which is lacking is refused first")
    }

    /// Whether all add up to the identity. They do not if a point does not decode.
    pub fn vanish_together(&self, sums: &[&Sum]) -> bool {
        self.total(sums).is_some_and(|total| total.is_identity())
    }

    /// The same for each alone.
    pub fn vanish_each(&self, sums: &[&Sum]) -> Vec<bool> {
        sums.iter().map(|sum| self.vanish_together(&[sum])).collect()
    }

    fn total(&self, sums: &[&Sum]) -> Option<Point> {
        let fixed =
            (0..Generator::COUNT).map(|i| sums.iter().map(|sum| sum.fixed[i]).sum::<Scalar>());
        let mut open: (Vec<Scalar>, Vec<Point>) = fixed.zip(*Generator::points()).unzip();
        let mut keyed: BTreeMap<KeyName, (Vec<Scalar>, Vec<Point>)> = BTreeMap::new();
        let (mut secrets, mut points) = (Zeroizing::new(Vec::with_capacity(16)), Vec::new());
        for term in sums.iter().flat_map(|sum| &sum.added) {
            let point = decode(&term.point)?;
            match term.keyed {
                Some((name, factor)) if sums.len() == 1 => {
                    secrets.push(term.open + factor * self.key(name));
                    points.push(point);
                    continue;
                }
                Some((name, factor)) => keyed.entry(name).or_default().extend([(factor, point)]),
                None => {}
            }
            open.extend([(term.open, point)]);
        }
        for (point, weight) in sums.iter().flat_map(|sum| &sum.subtracted) {
            open.extend([(*weight, -decode(point)?)]);
        }
        // Each key multiplies one total.
        for (name, (factors, multiplied)) in keyed {
            secrets.push(*self.key(name));
            points.push(Point::vartime_multiscalar_mul(factors, multiplied));
        }
        let open = Point::vartime_multiscalar_mul(open.0, open.1);
        Some(if points.is_empty() {
            open
        } else {
            open + Point::multiscalar_mul(&*secrets, points)
        })
    }

    /// `A`, `nA` and `nG` for each, or `None` for a state that is no point.
    pub fn sign(&self, jobs: &[Job]) -> Vec<Option<[Word; 3]>> {
        let states: Vec<_> = jobs.iter().map(|job| decode(&job.message.state)).collect();
        let halves = jobs.iter().zip(&states).flat_map(|(Job { message, factors }, state)| {
            let added = message.added();
            let added =
                Point::vartime_multiscalar_mul(added.map(|it| it.1), added.map(|it| it.0.point()));
            let whole = state.unwrap_or_default() + Generator::Unit.point() + added;
            let halves = Zeroizing::new(factors.map(|it| it.div_by_2()));
            [whole * halves[0], whole * halves[1], Generator::Base.times(&halves[2])]
        });
        let encoded = encode_doubles(&halves.collect::<Vec<_>>());
        encoded
            .as_chunks()
            .0
            .iter()
            .zip(states)
            .map(|(points, state)| state.map(|_| *points))
            .collect()
    }
}
