//! Reading fixed-size, little-endian, versioned records.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::{Element, Money};

/// Why bytes or text are not the value that they were offered as. It never quotes the input.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("it is not unpadded base64url")]
    Base64,
    #[error("it is not 64 hexadecimal digits")]
    Hex,
    #[error("it has {found} bytes where {expected} are expected")]
    Length { expected: usize, found: usize },
    #[error("it has format version {0}, which this release does not read")]
    Version(u8),
    #[error("its {0} is out of range")]
    Range(&'static str),
    #[error("it does not start with `{0}`")]
    Prefix(&'static str),
    #[error("its checksum does not match, so a character is wrong or missing")]
    Checksum,
    #[error("its signature is not this deployment's")]
    Signature,
}

pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Checks the leading version byte and the total length, so that no later read can run short.
    pub fn open(bytes: &'a [u8], version: u8, expected: usize) -> Result<Self, DecodeError> {
        match bytes {
            [found, ..] if *found != version => Err(DecodeError::Version(*found)),
            [_, rest @ ..] if bytes.len() == expected => Ok(Self(rest)),
            _ => Err(DecodeError::Length { expected, found: bytes.len() }),
        }
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let (first, rest) = self.0.split_first_chunk().expect("open checked the length");
        self.0 = rest;
        *first
    }

    pub fn u32(&mut self) -> u32 {
        u32::from_le_bytes(self.bytes())
    }

    pub fn u64(&mut self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }

    pub fn element(&mut self, name: &'static str) -> Result<Element, DecodeError> {
        Element::from_bytes(self.bytes()).ok_or(DecodeError::Range(name))
    }

    pub fn money(&mut self, name: &'static str) -> Result<Money, DecodeError> {
        Money::from_nanos(self.u64()).ok_or(DecodeError::Range(name))
    }
}

pub(crate) fn concat<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut bytes = [0; N];
    let mut at = 0;
    for part in parts {
        bytes[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    assert_eq!(at, N, "the parts fill the record");
    bytes
}

pub(crate) fn to_base64(bytes: &[u8]) -> String {
    URL_SAFE_NO_PAD.encode(bytes)
}

/// Refuses padding and stray trailing bits, so each byte string has one spelling.
pub(crate) fn from_base64(text: &[u8]) -> Result<Vec<u8>, DecodeError> {
    URL_SAFE_NO_PAD.decode(text).map_err(|_| DecodeError::Base64)
}

/// Serde for 32 bytes: hex in JSON and TOML, and bare bytes between nodes.
pub(crate) mod hex_or_bytes {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8; 32], to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::serialize(bytes, to) } else { bytes.serialize(to) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<[u8; 32], D::Error> {
        if from.is_human_readable() { hex::deserialize(from) } else { <_>::deserialize(from) }
    }
}
