//! The key of one period (R4), in the three forms that it takes.
//!
//! The ledger makes a [`KeySecret`] and signs its public half, the [`SealingKey`] that wallets use.
//! Gateways turn the secret into an [`OpeningKey`]. With it comes a signing key for the price table,
//! so that a gateway can vouch for its prices without holding the key that signs heads.

use std::fmt;
use std::time::Duration;

use quietmeter_protocol::{DecodeError, Deployment, DeploymentId, Document, Epoch, HeadKey};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::hpke::{KEM, SYMMETRIC, Schedule};
use crate::xwing::{self, PUBLIC_BYTES};

/// The number, the last epoch, the key for prices, and the key for sealing.
const CONTENT_BYTES: usize = 8 + 8 + 32 + PUBLIC_BYTES;

/// How long each key is the newest: an hour, or less in a deployment whose epochs are shorter. It
/// follows from what the deployment's id pins, so a provider cannot shorten it unseen.
pub fn key_period(deployment: &Deployment) -> Duration {
    Duration::from_millis(deployment.epoch_ms.clamp(10_000, 3_600_000))
}

/// The last epoch for a key that is made in `epoch`. It is in use for the second period from then. The
/// rest is slack, for a leader that is late and for an epoch that a new generation cuts short.
pub fn last_epoch_of_key(deployment: &Deployment, epoch: Epoch) -> Epoch {
    let life = 3 * key_period(deployment).as_millis() as u64;
    epoch + 1 + life.div_ceil(deployment.epoch_ms) as Epoch
}

/// A public key whose signature has been checked: there is no other way to get one.
#[derive(Clone, PartialEq, Eq)]
pub struct SealingKey {
    number: u64,
    last_epoch: Epoch,
    price_key: [u8; 32],
    document: Vec<u8>,
    pub(crate) public: Vec<u8>,
    pub(crate) schedule: Schedule,
}

impl SealingKey {
    pub fn verify(
        document: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        let content = Document::SealingKey.verify(document, deployment, head_key)?;
        let read = || {
            let (number, rest) = content.split_first_chunk()?;
            let (last_epoch, rest) = rest.split_first_chunk()?;
            let (price_key, public) = rest.split_first_chunk()?;
            xwing::encapsulate(public)?;
            Some(Self {
                number: u64::from_le_bytes(*number),
                last_epoch: u64::from_le_bytes(*last_epoch).try_into().ok()?,
                price_key: *price_key,
                document: document.into(),
                public: public.into(),
                schedule: Schedule::new(number[0]),
            })
        };
        read().ok_or(DecodeError::Range("sealing key"))
    }

    /// It rises by one with each period, and by more if the whole ledger has been stopped.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// A head of a later epoch shows that the key has been replaced. No clock is needed for that, and
    /// epochs stand still while the ledger is down, just as keys do.
    pub fn last_epoch(&self) -> Epoch {
        self.last_epoch
    }

    /// What a sealed request names it by.
    pub fn id(&self) -> u8 {
        self.number as u8
    }

    /// The signed bytes that it was read from.
    pub fn document(&self) -> &[u8] {
        &self.document
    }

    /// The key as `application/ohttp-keys`, for other clients of Oblivious HTTP.
    pub fn to_ohttp_keys(&self) -> Vec<u8> {
        let config = [&[self.id()][..], &KEM, &self.public, &[0, 4], &SYMMETRIC].concat();
        [&(config.len() as u16).to_be_bytes()[..], &config].concat()
    }

    /// Whether keys that turn once a period lead from `earlier` to this one, if `earlier` was first
    /// seen so long ago. Anything else is a *break*: the whole ledger has restarted, which is rare, or
    /// the provider is sorting its users into small groups by their keys.
    pub fn may_follow(&self, earlier: &Self, elapsed: Duration, period: Duration) -> bool {
        // The first sight of `earlier` may have been at the very end of its period.
        let turns = 1 + (elapsed + period / 2).div_duration_f64(period) as u64;
        self == earlier || (1..=turns).contains(&self.number.wrapping_sub(earlier.number))
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sealing key {}", self.number)
    }
}

/// The price table inside what [`OpeningKey::sign_prices`] made, and the key of its period.
pub fn verify_prices<'a>(
    signed: &'a [u8],
    deployment: &DeploymentId,
    head_key: &[u8; 32],
) -> Result<(SealingKey, &'a [u8]), DecodeError> {
    let (key, prices) = signed.split_at(Document::length(CONTENT_BYTES).min(signed.len()));
    let key = SealingKey::verify(key, deployment, head_key)?;
    let prices = Document::Prices.verify(prices, deployment, &key.price_key)?;
    Ok((key, prices))
}

/// A key as the ledger holds it. It is never written to a disk, and travels only in a [`crate::WrappedRing`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct KeySecret {
    number: u64,
    last_epoch: Epoch,
    document: Vec<u8>,
    price_seed: [u8; 32],
    secret: Vec<u8>,
}

impl KeySecret {
    pub fn generate(
        number: u64,
        last_epoch: Epoch,
        head_key: &HeadKey,
        deployment: &DeploymentId,
    ) -> Self {
        let ((secret, public), price_seed) = (xwing::generate(), rand::random());
        let price_key = HeadKey::from_seed(&price_seed).public();
        let content =
            [&number.to_le_bytes()[..], &u64::from(last_epoch).to_le_bytes(), &price_key, &public]
                .concat();
        let document = Document::SealingKey.sign(head_key, deployment, &content);
        Self { number, last_epoch, document, price_seed, secret: secret.to_vec() }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// As [`SealingKey::last_epoch`].
    pub fn last_epoch(&self) -> Epoch {
        self.last_epoch
    }

    /// Whether the head key has signed its public half, and the rest belongs to that.
    pub(crate) fn is_genuine(&self, deployment: &DeploymentId, head_key: &[u8; 32]) -> bool {
        let Ok(OpeningKey { public, price_key, secret, .. }) =
            OpeningKey::new(self, deployment, head_key)
        else {
            return false;
        };
        let opens = xwing::encapsulate(&public.public).is_some_and(|(sealed, shared)| {
            sealed[..].try_into().is_ok_and(|it| secret.decapsulate_all(&[it]) == [Some(shared)])
        });
        opens
            && (self.number, self.last_epoch, price_key.public())
                == (public.number, public.last_epoch, public.price_key)
    }

    /// The signed public half.
    pub fn document(&self) -> &[u8] {
        &self.document
    }
}

/// Only the number, so that a message which holds one can be printed.
impl fmt::Debug for KeySecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the secret of sealing key {}", self.number)
    }
}

/// A key that is ready to open requests. Dropping it erases it.
pub struct OpeningKey {
    public: SealingKey,
    deployment: DeploymentId,
    price_key: HeadKey,
    pub(crate) secret: xwing::Secret,
}

impl OpeningKey {
    pub fn new(
        key: &KeySecret,
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            public: SealingKey::verify(&key.document, deployment, head_key)?,
            deployment: *deployment,
            price_key: HeadKey::from_seed(&key.price_seed),
            secret: xwing::Secret::new(&key.secret).ok_or(DecodeError::Range("private key"))?,
        })
    }

    pub fn public(&self) -> &SealingKey {
        &self.public
    }

    /// This key's document and then that of `prices`. Every gateway makes the same bytes of one table.
    pub fn sign_prices(&self, prices: &[u8]) -> Vec<u8> {
        let prices = Document::Prices.sign(&self.price_key, &self.deployment, prices);
        [self.public.document(), &prices].concat()
    }
}
