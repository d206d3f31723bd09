//! A gateway's side: judging spends in batches, and signing records.

mod arithmetic;
mod issuer;
mod verifier;

pub use self::issuer::Issuer;
pub use self::verifier::{Beside, Offer, Rejection, Verifier};
