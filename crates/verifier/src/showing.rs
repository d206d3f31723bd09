//! A proof whose last inputs are committed to, and not public.
//!
//! The commitment `S` takes the place of those inputs' rows in Groth16's equation. A sigma proof
//! with the announcement `T` shows that `S` is made of those rows and a blinding row alone. Its
//! responses are the caller's, who can so tie the inputs to another proof.

use blstrs::{G1Affine, G2Affine, Scalar};
use quietmeter_protocol::notes::SHOWING_BYTES;

use crate::Proof;
use crate::point::{self, G1_BYTES, PointError, take};

/// The key's last rows: two for committed inputs, and one for the blind.
pub const COMMITTED_ROWS: usize = 3;

/// The points that are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Showing {
    /// It holds with `commitment` among the rows.
    pub proof: Proof,
    /// `T`.
    pub announcement: G1Affine,
    /// `S`.
    pub commitment: G1Affine,
}

/// A [`Showing`], and what it is about.
pub struct Shown<'a> {
    /// As [`Showing::to_bytes`] gives them.
    pub bytes: &'a [u8; SHOWING_BYTES],
    /// The public inputs, and then one response for each of the [`COMMITTED_ROWS`].
    pub inputs: Vec<Scalar>,
    /// It must hash `bytes` and the public inputs.
    pub challenge: Scalar,
}

/// The rows times the responses must be `announcement + challenge commitment`.
#[derive(Clone, Copy)]
pub(crate) struct Opening {
    pub announcement: G1Affine,
    pub commitment: G1Affine,
    pub challenge: Scalar,
}

impl Showing {
    /// `A`, `C`, `T`, `S` and `B`.
    pub fn to_bytes(&self) -> [u8; SHOWING_BYTES] {
        let Self { proof: Proof { a, b, c }, announcement, commitment } = self;
        let mut bytes = [0; SHOWING_BYTES];
        let (in_g1, in_g2) = bytes.split_at_mut(4 * G1_BYTES);
        let points = [a, c, announcement, commitment].map(G1Affine::to_uncompressed);
        in_g1.copy_from_slice(points.as_flattened());
        in_g2.copy_from_slice(&G2Affine::to_uncompressed(b));
        bytes
    }

    /// Leaves the subgroup checks to the verifier, where they share work with the pairing.
    pub(crate) fn on_curves(bytes: &[u8; SHOWING_BYTES]) -> Result<Self, PointError> {
        let rest = &mut &bytes[..];
        let mut next = || point::g1_on_curve(take(rest));
        let (a, c, announcement, commitment) = (next()?, next()?, next()?, next()?);
        let b = point::g2_on_curve(take(rest))?;
        Ok(Self { proof: Proof { a, b, c }, announcement, commitment })
    }
}
