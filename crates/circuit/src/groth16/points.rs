//! The part of a proving key that every statement has.

use blstrs::{G1Affine, G2Affine};
use group::UncompressedEncoding;
use rayon::prelude::*;

use super::KeyError;
use super::domain::Domain;

/// The sizes of a statement, which fix those of its keys.
#[derive(Clone, Copy)]
pub struct Shape {
    /// With the constant 1.
    pub variables: usize,
    /// How many of the first variables have their rows in the verifying key.
    pub rows: usize,
    /// It has a point for each constraint.
    pub domain: &'static Domain,
}

/// Each field is the named value times its group's generator.
#[derive(Clone, PartialEq, Eq)]
pub struct Points {
    pub alpha_g1: G1Affine,
    pub beta_g2: G2Affine,
    pub delta_g2: G2Affine,
    pub tau_g2: G2Affine,
    /// `Z(tau)`.
    pub vanishing_g2: G2Affine,
    /// `u_j(tau)` for every variable.
    pub a: Vec<G1Affine>,
    /// `v_j(tau)` for every variable.
    pub b: Vec<G2Affine>,
    /// `(beta u_j + alpha v_j + w_j)(tau) / delta` for every private variable.
    pub c: Vec<G1Affine>,
    /// `tau^i Z(tau) / delta`.
    pub quotient: Vec<G1Affine>,
    /// `tau^i`. Only the check reads them.
    pub powers: Vec<G1Affine>,
}

impl Shape {
    /// Of its [`Points`]. They are uncompressed: square roots would cost more than a proof, at every load.
    pub const fn bytes(self) -> usize {
        let in_g1 = 2 * self.variables - self.rows + 2 * self.domain.size();
        96 * in_g1 + 192 * (4 + self.variables)
    }
}

impl Points {
    pub fn in_g1(&self) -> impl Iterator<Item = &G1Affine> {
        let lists = [&self.a, &self.c, &self.quotient, &self.powers];
        [&self.alpha_g1].into_iter().chain(lists.into_iter().flatten())
    }

    pub fn in_g2(&self) -> impl Iterator<Item = &G2Affine> {
        [&self.beta_g2, &self.delta_g2, &self.tau_g2, &self.vanishing_g2].into_iter().chain(&self.b)
    }
}

/// Bytes whose length has been checked. It checks only that points are on the curve.
pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    pub fn point<P: UncompressedEncoding + Send>(&mut self) -> Result<P, KeyError> {
        Ok(self.points(1)?.remove(0))
    }

    pub fn points<P: UncompressedEncoding + Send>(
        &mut self,
        count: usize,
    ) -> Result<Vec<P>, KeyError> {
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

    /// The lists of G1 up to the quotient's. The others are read by [`Self::rest`].
    pub fn lists(&mut self, shape: Shape) -> Result<[Vec<G1Affine>; 3], KeyError> {
        let Shape { variables, rows, domain } = shape;
        Ok([
            self.points(variables)?,
            self.points(variables - rows)?,
            self.points(domain.size() - 1)?,
        ])
    }

    /// The fields are read in the order written here.
    pub fn rest(
        &mut self,
        shape: Shape,
        alpha_g1: G1Affine,
        [a, c, quotient]: [Vec<G1Affine>; 3],
    ) -> Result<Points, KeyError> {
        Ok(Points {
            alpha_g1,
            a,
            c,
            quotient,
            powers: self.points(shape.domain.size())?,
            beta_g2: self.point()?,
            delta_g2: self.point()?,
            tau_g2: self.point()?,
            vanishing_g2: self.point()?,
            b: self.points(shape.variables)?,
        })
    }
}
