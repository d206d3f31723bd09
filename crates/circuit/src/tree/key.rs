//! A tree statement's keys: making them, their bytes, and their check (N12).

use blstrs::{G1Affine, G2Affine, Scalar};
use group::CurveAffine;
use quietmeter_verifier::VerifyingKey;
use zeroize::Zeroizing;

use super::statement::{ROWS, TreeStatement};
use crate::groth16::{Points, Reader, check, setup};
use crate::test_keys::Shelf;
use crate::{KeyError, Trapdoor};

/// A proving key, with its verifying key. That has one row more than the statement: `eta / gamma`,
/// which blinds a commitment.
#[derive(Clone)]
pub struct TreeKey {
    pub(super) statement: TreeStatement,
    pub(super) verifying: VerifyingKey,
    pub(super) points: Points,
    /// `eta / delta`, which takes that blind out of the equation again.
    pub(super) unblinder: G1Affine,
}

impl TreeStatement {
    /// The rows of its verifying key.
    pub const KEY_ROWS: usize = ROWS + 1;

    /// The length of its proving key.
    pub fn key_bytes(&self) -> usize {
        self.shape().bytes() + 96
    }

    /// Its own trapdoor, and `eta`. So one trapdoor can stand behind the keys of several statements.
    pub fn trapdoor(&self, common: &Trapdoor) -> (Trapdoor, Zeroizing<Scalar>) {
        let part = |number: u8| common.derive(&[self.source() as u8, number]);
        let [tau, alpha, beta, gamma, delta] = [0, 1, 2, 3, 4].map(part);
        (Trapdoor { tau, alpha, beta, gamma, delta }, part(5).into())
    }

    /// The discrete logarithms of its verifying key's rows.
    pub fn rows(&self, common: &Trapdoor) -> Vec<Scalar> {
        let (trapdoor, eta) = self.trapdoor(common);
        let polynomials = trapdoor.polynomials(&self.record(), self.shape());
        let mut rows = trapdoor.rows_of(&polynomials, self.shape());
        rows.push(*eta * setup::invert(trapdoor.gamma));
        rows
    }
}

impl TreeKey {
    /// The same trapdoor always gives the same keys.
    pub fn set_up(statement: TreeStatement, common: &Trapdoor) -> Self {
        let make = || Self::make(statement, common);
        Shelf::of_test_run().map_or_else(make, |shelf| shelf.key(statement, common, make))
    }

    fn make(statement: TreeStatement, common: &Trapdoor) -> Self {
        let (trapdoor, eta) = statement.trapdoor(common);
        let polynomials = trapdoor.polynomials(&statement.record(), statement.shape());
        let (points, mut verifying) =
            trapdoor.points(&polynomials, statement.shape(), &setup::multiplier(10));
        let over = |divisor| (G1Affine::generator() * (*eta * setup::invert(divisor))).into();
        verifying.rows.push(over(trapdoor.gamma));
        Self { statement, verifying, points, unblinder: over(trapdoor.delta) }
    }

    /// It is not among [`Self::to_bytes`].
    pub fn verifying_key(&self) -> &VerifyingKey {
        &self.verifying
    }

    /// They do not name the statement, so whatever holds them must.
    pub fn to_bytes(&self) -> Vec<u8> {
        let in_g1 = [&self.unblinder].into_iter().chain(self.points.in_g1());
        let in_g2 = self.points.in_g2().flat_map(G2Affine::to_uncompressed);
        in_g1.flat_map(G1Affine::to_uncompressed).chain(in_g2).collect()
    }

    /// Checks only that points are on the curve. Before a key's first use, call [`Self::check`].
    pub fn from_bytes(
        statement: TreeStatement,
        verifying: &VerifyingKey,
        bytes: &[u8],
    ) -> Result<Self, KeyError> {
        if bytes.len() != statement.key_bytes() {
            return Err(KeyError::Length(bytes.len()));
        } else if verifying.rows.len() != TreeStatement::KEY_ROWS {
            return Err(KeyError::OtherDeployment);
        }
        let (mut reader, shape) = (Reader(bytes), statement.shape());
        let (unblinder, alpha, lists) = (reader.point()?, reader.point()?, reader.lists(shape)?);
        let points = reader.rest(shape, alpha, lists)?;
        Ok(Self { statement, verifying: verifying.clone(), points, unblinder })
    }

    /// Fails if proofs under it could leak a wallet's secrets. Once is enough for the same bytes.
    ///
    /// In WebAssembly that holds only for this release's prover, so no earlier one may take the verdict.
    pub fn check(&self) -> Result<(), KeyError> {
        let check = || {
            self.check_lightly()?;
            match cfg!(target_family = "wasm") {
                true => Ok(()),
                false => self.points.check_groups(&self.verifying, []),
            }
        };
        Shelf::of_test_run().map_or_else(check, |shelf| shelf.verdict(self.statement, self, check))
    }

    /// Leaves out the subgroup checks of the lists, which take most of the time. Their parts of small order
    /// reach no proof that [`TreeProver`](super::TreeProver) makes.
    pub(super) fn check_lightly(&self) -> Result<(), KeyError> {
        let (verifying, shape) = (&self.verifying, self.statement.shape());
        self.points.check(verifying, &self.statement.record(), shape)?;
        // With no blind, a commitment would be the same in all of an owner's spends.
        let blinder = check::pair(verifying.rows[ROWS], verifying.gamma);
        let is_blinded = !bool::from(self.unblinder.is_identity())
            && blinder == check::pair(self.unblinder, verifying.delta);
        check::require(is_blinded, "blinding points")?;
        self.points.check_single_points(verifying, [&self.unblinder])
    }
}
