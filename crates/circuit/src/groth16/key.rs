//! The proving key and its bytes.

use blstrs::G1Affine;
use quietmeter_credit::RefundPublicKey;

use super::{Points, Reader, Shape, domain};
use crate::statement::{Kind, PUBLIC_VARIABLES};

/// Names the statement as well as the layout.
const VERSION: u8 = 1;

/// Each field is the named value times its group's generator.
#[derive(Clone, PartialEq, Eq)]
pub struct ProvingKey {
    pub(super) kind: Kind,
    /// The key whose refund tickets the statement reads. For a bridge that is the previous one.
    pub(super) refund_key: RefundPublicKey,
    pub(super) points: Points,
    pub(super) beta_g1: G1Affine,
    pub(super) delta_g1: G1Affine,
    /// `u_digest(tau) v_j(tau) / delta`, with which earlier releases added the digest to a proof last. `Z`
    /// divides each product, so anyone could compute these from `quotient`.
    pub(super) digest: Vec<G1Affine>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("it is not a Quietmeter proving key")]
    NotAKey,
    #[error("the proving key has format version {0}, which this release does not read")]
    Version(u8),
    #[error("the proving key has {0} bytes, which is not the length of its kind")]
    Length(usize),
    #[error("the proving key holds a point that is not in its group")]
    Point,
    #[error("the proving key was made for another statement, refund key or verifying key")]
    OtherDeployment,
    #[error(
        "the proving key fails the check of its {0}, so proofs made with it could leak secrets"
    )]
    Malformed(&'static str),
}

const fn magic(kind: Kind) -> &'static [u8] {
    match kind {
        Kind::Spend => b"QMPK",
        Kind::Bridge => b"QMBK",
    }
}

pub(super) const fn shape(kind: Kind) -> Shape {
    Shape { variables: kind.variables(), rows: PUBLIC_VARIABLES, domain: &domain::LARGE }
}

const fn length(kind: Kind) -> usize {
    magic(kind).len() + 1 + 32 + shape(kind).bytes() + 96 * (2 + kind.variables())
}

impl ProvingKey {
    /// The length of a spend's key. A bridge's is shorter.
    pub const BYTES: usize = length(Kind::Spend);

    pub fn to_bytes(&self) -> Vec<u8> {
        let Points { alpha_g1, a, c, quotient, powers, .. } = &self.points;
        let lists = [a, c, quotient, &self.digest, powers].into_iter().flatten();
        let in_g1 = [alpha_g1, &self.beta_g1, &self.delta_g1].into_iter().chain(lists);
        let mut bytes = [magic(self.kind), &[VERSION][..], &self.refund_key.to_bytes()].concat();
        in_g1.for_each(|point| bytes.extend(point.to_uncompressed()));
        self.points.in_g2().for_each(|point| bytes.extend(point.to_uncompressed()));
        bytes
    }

    /// Checks only that points are on the curve. Before a key's first use, call [`Self::check`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        let kind = if bytes.starts_with(magic(Kind::Bridge)) { Kind::Bridge } else { Kind::Spend };
        let rest = match bytes.strip_prefix(magic(kind)) {
            Some([VERSION, rest @ ..]) if bytes.len() == length(kind) => rest,
            Some([VERSION, ..]) => return Err(KeyError::Length(bytes.len())),
            Some([version, ..]) => return Err(KeyError::Version(*version)),
            _ => return Err(KeyError::NotAKey),
        };
        let (refund_key, rest) = rest.split_first_chunk().expect("the length is checked");
        let refund_key = RefundPublicKey::from_bytes(refund_key).map_err(|_| KeyError::Point)?;
        let mut reader = Reader(rest);
        let (alpha_g1, beta_g1, delta_g1) = (reader.point()?, reader.point()?, reader.point()?);
        let (lists, digest) = (reader.lists(shape(kind))?, reader.points(kind.variables())?);
        let points = reader.rest(shape(kind), alpha_g1, lists)?;
        Ok(Self { kind, refund_key, points, beta_g1, delta_g1, digest })
    }
}
