//! The refund ticket: the gateway's signature on how a spend was settled.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::notes::{Sending, SignedNote};
use crate::wire::{Reader, concat, from_base64, to_base64};
use crate::{Annex, Claim, DecodeError, Element, Epoch, Money, Nullifier, Salt};

/// A Schnorr signature on Jubjub, in the encoding that `quietmeter-credit` defines.
pub const SIGNATURE_BYTES: usize = 64;

const SCHNORR_VERSION: u8 = 1;
const NOTES_VERSION: u8 = 2;

/// The fields that every refund ticket signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refund {
    pub nullifier: Nullifier,
    pub salt: Salt,
    pub state: Element,
    /// The part of the reserve that was not charged.
    pub amount: Money,
    pub epoch: Epoch,
}

impl Refund {
    pub const BYTES: usize = 84;

    /// The refund of `claim` after `charge`, or `None` if that is above the reserve (C9).
    pub fn after(claim: &Claim, charge: Money) -> Option<Self> {
        let Claim { nullifier, salt, state, reserve, epoch, .. } = *claim;
        Some(Self { nullifier, salt, state, amount: reserve.checked_sub(charge)?, epoch })
    }

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[
            self.nullifier.0.as_bytes(),
            &self.salt.to_le_bytes(),
            self.state.as_bytes(),
            &self.amount.nanos().to_le_bytes(),
            &self.epoch.to_le_bytes(),
        ])
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            nullifier: Nullifier(reader.element("nullifier")?),
            salt: reader.u64(),
            state: reader.element("state")?,
            amount: reader.money("refund")?,
            epoch: reader.u32(),
        })
    }
}

/// All that the store has decided of a spend, and so all that a gateway signs (N9).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    /// What every record has.
    pub refund: Refund,
    /// What the spend sent.
    pub annex: Annex,
}

impl From<Refund> for Record {
    fn from(refund: Refund) -> Self {
        Self { refund, annex: Annex::default() }
    }
}

/// The part of a refund ticket that only its [`Scheme`](crate::Scheme) reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signature {
    Schnorr([u8; SIGNATURE_BYTES]),
    /// The lane's next note, and then one for each that the annex sends.
    Notes(Annex, Arc<[SignedNote]>),
}

/// Its text form ([`fmt::Display`], [`FromStr`], serde) is the base64url that travels in HTTP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefundTicket {
    pub refund: Refund,
    pub signature: Signature,
}

impl RefundTicket {
    /// No ticket of a spend that sends nothing is longer, and so none of a paid call.
    pub const MAX_PLAIN_BYTES: usize = 2 + Refund::BYTES + size_of::<SignedNote>();
    /// That of the widest split.
    pub const MAX_BYTES: usize = Self::MAX_PLAIN_BYTES + Annex::MAX_BYTES - 1
        + Sending::MOST_LANES as usize * size_of::<SignedNote>();

    /// What it signs.
    pub fn record(&self) -> Record {
        Record { refund: self.refund, annex: self.annex() }
    }

    /// What its spend sent.
    pub fn annex(&self) -> Annex {
        match &self.signature {
            Signature::Schnorr(_) => Annex::default(),
            Signature::Notes(annex, _) => annex.clone(),
        }
    }

    /// `None` for one of notes.
    pub fn schnorr(&self) -> Option<SchnorrTicket> {
        let Signature::Schnorr(signature) = self.signature else { return None };
        Some(SchnorrTicket { refund: self.refund, signature })
    }

    /// Its one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let refund = self.refund.to_bytes();
        match &self.signature {
            Signature::Schnorr(signature) => [&[SCHNORR_VERSION], &refund[..], signature].concat(),
            Signature::Notes(annex, notes) => {
                let (sending, sent) = annex.as_bytes().split_first().unwrap_or((&0, &[]));
                let notes = notes.as_flattened().as_flattened();
                [&[NOTES_VERSION, *sending], &refund[..], sent, notes].concat()
            }
        }
    }

    /// Checks the encoding only. The signature is its scheme's to check.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() != Some(&NOTES_VERSION) {
            let mut reader = Reader::open(bytes, SCHNORR_VERSION, SchnorrTicket::BYTES)?;
            let refund = Refund::read(&mut reader)?;
            return Ok(Self { refund, signature: Signature::Schnorr(reader.bytes()) });
        }
        let sending = Sending::from_byte(bytes.get(1).copied().unwrap_or_default())?;
        let (sent, more) = sending.map_or((0, 0), |it| (it.annex_bytes() - 1, it.notes()));
        let length = Self::MAX_PLAIN_BYTES + sent + more * size_of::<SignedNote>();
        let mut reader = Reader::open(bytes, NOTES_VERSION, length)?;
        let (first, refund) = (reader.bytes::<1>(), Refund::read(&mut reader)?);
        let (sent, notes) = reader.0.split_at(sent);
        let annex = sending.and_then(|_| Annex::from_bytes(&[&first, sent].concat()));
        let notes = notes.as_chunks().0.as_chunks().0.into();
        Ok(Self { refund, signature: Signature::Notes(annex.unwrap_or_default(), notes) })
    }
}

impl fmt::Display for RefundTicket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_base64(&self.to_bytes()))
    }
}

impl FromStr for RefundTicket {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Self::from_bytes(&from_base64(text.as_bytes())?)
    }
}

impl Serialize for RefundTicket {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for RefundTicket {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// A [`RefundTicket`] that is known to be of the first scheme, whose circuits and lanes take no other.
/// Serde gives it the same text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "RefundTicket", into = "RefundTicket")]
pub struct SchnorrTicket {
    pub refund: Refund,
    pub signature: [u8; SIGNATURE_BYTES],
}

impl SchnorrTicket {
    /// Its length as a [`RefundTicket`].
    pub const BYTES: usize = 1 + Refund::BYTES + SIGNATURE_BYTES;
}

impl From<SchnorrTicket> for RefundTicket {
    fn from(SchnorrTicket { refund, signature }: SchnorrTicket) -> Self {
        Self { refund, signature: Signature::Schnorr(signature) }
    }
}

impl TryFrom<RefundTicket> for SchnorrTicket {
    type Error = DecodeError;

    fn try_from(ticket: RefundTicket) -> Result<Self, DecodeError> {
        ticket.schnorr().ok_or(DecodeError::Version(NOTES_VERSION))
    }
}
