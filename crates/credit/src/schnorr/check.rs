//! The check that every signature passes before it leaves (C9).
//!
//! Anyone can fetch a ticket twice, and a wrong signature beside the right one reveals the key.
//! Verifying with the public key would not do: a bit that flips in the nonce gives a valid signature,
//! and that reveals the key too. So the check works out the signature again, from its own copy of
//! every secret and constant, and on different numbers, which a faulty multiplier or a bug in the
//! field arithmetic would not get wrong in the same way:
//!
//! - it negates the nonce and the secret, and so reads other entries of the table;
//! - it multiplies the hash's state by a square root of -1, which Poseidon carries through.

use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;
use jubjub::Fr;
use quietmeter_protocol::{DeploymentId, SchnorrTicket};
use zeroize::Zeroizing;

use super::batch::Steps;
use super::{Nonces, RefundPublicKey, challenge, hashed};
use crate::poseidon::{Poseidon, WIDTH_5};

static TURN: LazyLock<Scalar> =
    LazyLock::new(|| (-Scalar::ONE).sqrt().expect("the modulus is 1 modulo 4"));
static TURNED: LazyLock<Poseidon<5>> = LazyLock::new(|| WIDTH_5.turned(*TURN));

#[derive(Clone)]
pub struct Check {
    negated_secret: Zeroizing<Fr>,
    nonces: Nonces,
    key_tag: Scalar,
}

impl Check {
    pub fn new(secret: &Fr, nonces: &Nonces, public: &RefundPublicKey) -> Self {
        // Now, so that a constant which goes bad later is not copied from the signer's.
        LazyLock::force(&TURNED);
        Self { negated_secret: (-secret).into(), nonces: nonces.clone(), key_tag: public.tag }
    }

    /// Whether each ticket holds the very bytes that a sound machine would have signed it with.
    pub fn passes(
        &self,
        steps: &dyn Steps,
        deployment: &DeploymentId,
        tickets: &[SchnorrTicket],
    ) -> bool {
        let halves = |ticket: &SchnorrTicket| {
            let (halves, _) = ticket.signature.as_chunks();
            let nonce_u = Scalar::from_bytes_le(&halves[0]).into_option();
            nonce_u.zip(Fr::from_bytes(&halves[1]).into_option())
        };
        let Some(signatures) = tickets.iter().map(halves).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let negated = |ticket: &SchnorrTicket| -*self.nonces.of(deployment, &ticket.refund);
        let nonces = Zeroizing::new(tickets.iter().map(negated).collect::<Vec<_>>());
        let digits = Zeroizing::new(nonces.iter().map(Fr::to_bytes).collect::<Vec<_>>());
        let (points, scales) = steps.nonce_points(&digits);

        let turn = *TURN;
        let turned = |(ticket, (nonce_u, _)): (&SchnorrTicket, &(Scalar, Fr))| {
            hashed(self.key_tag, *nonce_u, &ticket.refund).map(|word| word * turn)
        };
        let states: Vec<_> = tickets.iter().zip(&signatures).map(turned).collect();
        let hashes = steps.hashes(&TURNED, &states);

        signatures.iter().enumerate().all(|(i, (nonce_u, response))| {
            let challenge = challenge(hashes[i] * -turn);
            scales[i] != Scalar::ZERO
                && points[i] == -(nonce_u * scales[i])
                && nonces[i] + challenge * *self.negated_secret == -response
        })
    }
}

#[cfg(test)]
mod tests;
