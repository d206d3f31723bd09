//! Verifies Groth16 proofs on BLS12-381, many at a time. It knows nothing of the statement.

mod equation;
mod key;
mod point;
mod proof;
mod search;
mod showing;
mod suspicion;
mod verifier;
mod weighted;

pub use key::{KeyError, VerifyingKey};
pub use point::PointError;
pub use proof::{Proof, ProofBytes};
pub use quietmeter_curve::Engine;
pub use showing::{COMMITTED_ROWS, Showing, Shown};
pub use suspicion::Suspicion;
pub use verifier::{Rejection, Verdict, Verifier};
