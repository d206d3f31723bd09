//! Refund signatures (C9): Schnorr on Jubjub, with a Poseidon challenge cut to 128 bits.
//!
//! With generator `G`, key `A = aG` and nonce point `R = kG`, a signature is the `u` coordinate of
//! `R` and the response `z = k + ea`. In the prime-order subgroup, `u` names one point. No point is
//! ever parsed from a signature, so none of small order can enter.

mod batch;
mod check;
mod table;

use std::sync::LazyLock;

use blstrs::Scalar;
use ff::BatchInvert;
use group::Group;
use hmac::{Hmac, KeyInit, Mac};
use jubjub::{AffinePoint, ExtendedPoint, Fq, Fr, SubgroupPoint};
use quietmeter_curve::Engine;
use quietmeter_protocol::{DecodeError, DeploymentId, Refund, SchnorrTicket};
use sha2::Sha512;
use zeroize::Zeroizing;

use self::batch::Steps;
use self::check::Check;
use crate::poseidon::{Native, WIDTH_5};
use crate::{hash, pack, to_scalar};

pub const CHALLENGE_BITS: usize = 128;
pub const RESPONSE_BITS: usize = 252;

static STEPS: LazyLock<Box<dyn Steps>> = LazyLock::new(|| batch::steps(Engine::detect()));

pub fn generator() -> ExtendedPoint {
    SubgroupPoint::generator().into()
}

/// Jubjub's base field is the circuit's field, under another library's type.
pub fn coordinate(value: Fq) -> Scalar {
    Scalar::from_bytes_le(&value.to_bytes()).expect("the two fields have one modulus")
}

/// The key that gateways sign with. Whoever holds it can mint credit.
#[derive(Clone)]
pub struct RefundKey {
    secret: Zeroizing<Fr>,
    nonces: Nonces,
    public: RefundPublicKey,
    check: Check,
}

impl RefundKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let seeded = Hmac::<Sha512>::new_from_slice(seed).expect("HMAC takes a key of any length");
        let secret = reduce(seeded.clone().chain_update(b"quietmeter refund key"));
        let public = RefundPublicKey::new((generator() * *secret).into());
        let nonces = Nonces(seeded.chain_update(b"quietmeter refund nonce"));
        Self { check: Check::new(&secret, &nonces, &public), secret, nonces, public }
    }

    pub fn public(&self) -> [u8; 32] {
        self.public.to_bytes()
    }

    pub fn public_key(&self) -> &RefundPublicKey {
        &self.public
    }

    pub fn sign(&self, deployment: &DeploymentId, refund: &Refund) -> SchnorrTicket {
        self.sign_batch(deployment, &[*refund])[0]
    }

    /// The same tickets as [`Self::sign`] gives. With IFMA, eight cost little more than one.
    ///
    /// # Panics
    /// If the machine has miscomputed a signature, which would reveal the key if it were returned.
    pub fn sign_batch(&self, deployment: &DeploymentId, refunds: &[Refund]) -> Vec<SchnorrTicket> {
        self.sign_checked(&**STEPS, deployment, refunds).expect(
            "a refund signature came out wrong and was withheld: test this machine's memory and CPU",
        )
    }

    fn sign_checked(
        &self,
        steps: &dyn Steps,
        deployment: &DeploymentId,
        refunds: &[Refund],
    ) -> Option<Vec<SchnorrTicket>> {
        let tickets = self.sign_unchecked(steps, deployment, refunds);
        self.check.passes(steps, deployment, &tickets).then_some(tickets)
    }

    fn sign_unchecked(
        &self,
        steps: &dyn Steps,
        deployment: &DeploymentId,
        refunds: &[Refund],
    ) -> Vec<SchnorrTicket> {
        let nonces: Vec<_> = refunds.iter().map(|r| self.nonces.of(deployment, r)).collect();
        let digits = Zeroizing::new(nonces.iter().map(|k| k.to_bytes()).collect::<Vec<_>>());
        let (mut points, mut scales) = steps.nonce_points(&digits);
        scales.iter_mut().batch_invert();
        points.iter_mut().zip(scales).for_each(|(u, scale)| *u *= scale);
        let state = |(point, refund): (&Scalar, _)| hashed(self.public.tag, *point, refund);
        let states: Vec<_> = points.iter().zip(refunds).map(state).collect();
        let hashes = steps.hashes(&WIDTH_5, &states);
        let ticket = |i: usize| {
            let response = *nonces[i] + challenge(hashes[i]) * *self.secret;
            let mut signature = [0; 64];
            signature[..32].copy_from_slice(&points[i].to_bytes_le());
            signature[32..].copy_from_slice(&response.to_bytes());
            SchnorrTicket { refund: refunds[i], signature }
        };
        (0..refunds.len()).map(ticket).collect()
    }
}

/// Derives each signature's nonce from the key's seed.
#[derive(Clone)]
struct Nonces(Hmac<Sha512>);

impl Nonces {
    /// Covers everything that the challenge does: one nonce under two challenges reveals the key.
    fn of(&self, deployment: &DeploymentId, refund: &Refund) -> Zeroizing<Fr> {
        reduce(self.0.clone().chain_update(deployment.0).chain_update(refund.to_bytes()))
    }
}

/// The state that [`hash::challenge`] permutes.
fn hashed(key_tag: Scalar, nonce_u: Scalar, refund: &Refund) -> [Scalar; 5] {
    let [nullifier, state, terms] = message(refund);
    [key_tag, nonce_u, nullifier, state, terms]
}

/// All 512 bits are reduced, since even a slight bias in nonces leaks the key.
fn reduce(mac: Hmac<Sha512>) -> Zeroizing<Fr> {
    let wide = Zeroizing::new(<[u8; 64]>::from(mac.finalize().into_bytes()));
    Zeroizing::new(Fr::from_bytes_wide(&wide))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefundPublicKey {
    point: AffinePoint,
    tag: Scalar,
}

/// A valid signature in the form that the circuit checks.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub challenge: Scalar,
    pub response: Scalar,
}

impl RefundPublicKey {
    fn new(point: AffinePoint) -> Self {
        let (u, v) = (coordinate(point.get_u()), coordinate(point.get_v()));
        Self { point, tag: hash::key_tag(&mut Native, u, v) }
    }

    /// Takes only a point of prime order, which the circuit's additions rely on.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, DecodeError> {
        let point = AffinePoint::from_bytes(*bytes).into_option();
        let point = point.filter(|point| point.is_prime_order().into());
        point.map(Self::new).ok_or(DecodeError::Range("refund_key"))
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.point.to_bytes()
    }

    pub fn point(&self) -> ExtendedPoint {
        self.point.into()
    }

    /// The tag for [`hash::challenge`].
    pub fn tag(&self) -> Scalar {
        self.tag
    }

    pub fn verify(&self, ticket: &SchnorrTicket) -> Result<(), DecodeError> {
        self.signature(ticket).map(drop).ok_or(DecodeError::Signature)
    }

    /// The ticket's signature, if it is valid. Each half has one encoding.
    pub fn signature(&self, ticket: &SchnorrTicket) -> Option<Signature> {
        let (halves, _) = ticket.signature.as_chunks();
        let nonce_u = Fq::from_bytes(&halves[0]).into_option()?;
        let response = Fr::from_bytes(&halves[1]).into_option()?;
        let message = message(&ticket.refund);
        let challenge =
            challenge(hash::challenge(&mut Native, self.tag, coordinate(nonce_u), message));
        let nonce = AffinePoint::from(generator() * response - self.point * challenge);
        // The circuit cannot take the identity, so a wallet must not accept what it cannot spend.
        let valid = nonce.get_u() == nonce_u && !bool::from(nonce.is_identity());
        let lift = |number: Fr| Scalar::from_bytes_le(&number.to_bytes()).expect("Fr is smaller");
        valid.then(|| Signature { challenge: lift(challenge), response: lift(response) })
    }
}

fn message(refund: &Refund) -> [Scalar; 3] {
    [
        to_scalar(refund.nullifier.0),
        to_scalar(refund.state),
        pack(terms(refund), hash::TERMS_WIDTHS),
    ]
}

fn challenge(hash: Scalar) -> Fr {
    let mut bytes = hash.to_bytes_le();
    bytes[CHALLENGE_BITS / 8..].fill(0);
    Fr::from_bytes(&bytes).expect("128 bits are below the group's order")
}

/// A refund's small fields, in the order of [`hash::TERMS_WIDTHS`].
pub fn terms(refund: &Refund) -> [Scalar; 3] {
    [refund.salt, refund.amount.nanos(), refund.epoch.into()].map(Scalar::from)
}
