//! The proving key and its bytes.

use blstrs::{G1Affine, G2Affine};
use group::UncompressedEncoding;
use quietmeter_credit::RefundPublicKey;
use rayon::prelude::*;

use super::domain;
use crate::statement::{Kind, PUBLIC_VARIABLES};

/// Names the statement as well as the layout.
const VERSION: u8 = 1;

/// Each field is the named value times its group's generator.
#[derive(Clone, PartialEq, Eq)]
pub struct ProvingKey {
    pub(super) kind: Kind,
    /// The key whose refund tickets the statement reads. For a bridge that is the previous one.
    pub(super) refund_key: RefundPublicKey,
    pub(super) alpha_g1: G1Affine,
    pub(super) beta_g1: G1Affine,
    pub(super) delta_g1: G1Affine,
    pub(super) beta_g2: G2Affine,
    pub(super) delta_g2: G2Affine,
    pub(super) tau_g2: G2Affine,
    /// `Z(tau)`.
    pub(super) vanishing_g2: G2Affine,
    /// `u_j(tau)` for every variable.
    pub(super) a: Vec<G1Affine>,
    /// `v_j(tau)` for every variable.
    pub(super) b: Vec<G2Affine>,
    /// `(beta u_j + alpha v_j + w_j)(tau) / delta` for every private variable.
    pub(super) c: Vec<G1Affine>,
    /// `tau^i Z(tau) / delta`.
    pub(super) quotient: Vec<G1Affine>,
    /// `u_digest(tau) v_j(tau) / delta`, with which the digest can be added to a proof last. `Z`
    /// divides each product, so anyone could compute these from `quotient`.
    pub(super) digest: Vec<G1Affine>,
    /// `tau^i`. Only the check reads them.
    pub(super) powers: Vec<G1Affine>,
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

/// Points are uncompressed: taking square roots would cost more than a proof, at every load.
const fn length(kind: Kind) -> usize {
    let in_g1 = 3 + 3 * kind.variables() - PUBLIC_VARIABLES + 2 * domain::SIZE - 1;
    magic(kind).len() + 1 + 32 + 96 * in_g1 + 192 * (4 + kind.variables())
}

impl ProvingKey {
    /// The length of a spend's key. A bridge's is shorter.
    pub const BYTES: usize = length(Kind::Spend);

    pub(super) fn g1_points(&self) -> impl Iterator<Item = &G1Affine> {
        let lists = [&self.a, &self.c, &self.quotient, &self.digest, &self.powers];
        [&self.alpha_g1, &self.beta_g1, &self.delta_g1]
            .into_iter()
            .chain(lists.into_iter().flatten())
    }

    pub(super) fn g2_points(&self) -> impl Iterator<Item = &G2Affine> {
        [&self.beta_g2, &self.delta_g2, &self.tau_g2, &self.vanishing_g2].into_iter().chain(&self.b)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [magic(self.kind), &[VERSION][..], &self.refund_key.to_bytes()].concat();
        self.g1_points().for_each(|point| bytes.extend(point.to_uncompressed()));
        self.g2_points().for_each(|point| bytes.extend(point.to_uncompressed()));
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
        let (mut reader, variables) = (Reader(rest), kind.variables());
        // The fields are read in the order written here.
        Ok(Self {
            kind,
            refund_key: RefundPublicKey::from_bytes(refund_key).map_err(|_| KeyError::Point)?,
            alpha_g1: reader.point()?,
            beta_g1: reader.point()?,
            delta_g1: reader.point()?,
            a: reader.points(variables)?,
            c: reader.points(variables - PUBLIC_VARIABLES)?,
            quotient: reader.points(domain::SIZE - 1)?,
            digest: reader.points(variables)?,
            powers: reader.points(domain::SIZE)?,
            beta_g2: reader.point()?,
            delta_g2: reader.point()?,
            tau_g2: reader.point()?,
            vanishing_g2: reader.point()?,
            b: reader.points(variables)?,
        })
    }
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn point<P: UncompressedEncoding + Send>(&mut self) -> Result<P, KeyError> {
        Ok(self.points(1)?.remove(0))
    }

    fn points<P: UncompressedEncoding + Send>(&mut self, count: usize) -> Result<Vec<P>, KeyError> {
        const COMPRESSED_FLAG: u8 = 0x80;
        let size = P::Uncompressed::default().as_ref().len();
        let bytes = self.0.split_off(..count * size).expect("the length is checked");
        let decode = |bytes: &[u8]| {
            let mut encoding = P::Uncompressed::default();
            encoding.as_mut().copy_from_slice(bytes);
            // With the flag set, blst would read half of the bytes and ignore the rest.
            let point = P::from_uncompressed_unchecked(&encoding).into_option();
            point.filter(|_| bytes[0] & COMPRESSED_FLAG == 0).ok_or(KeyError::Point)
        };
        bytes.par_chunks(size).map(decode).collect()
    }
}
