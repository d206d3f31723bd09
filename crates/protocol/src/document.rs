//! Signed documents: what a provider publishes beside its heads, in a form that anyone may pass on.
//!
//! A document is a version byte, its content and an Ed25519 signature. The signature also covers the
//! document's kind and the deployment, so one document can never stand in for another.

use ed25519_dalek::{Signature, Signer, VerifyingKey};

use crate::{DecodeError, DeploymentId, HeadKey};

const VERSION: u8 = 1;

/// What a signed document holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Document {
    Relays,
    SealingKey,
    Prices,
    Notice,
    Switch,
    Voucher,
    Record,
    Milestone,
    ShardMap,
    Homes,
}

impl Document {
    /// The length of a document with so many bytes of content.
    pub const fn length(content: usize) -> usize {
        1 + content + Signature::BYTE_SIZE
    }

    pub fn sign(self, key: &HeadKey, deployment: &DeploymentId, content: &[u8]) -> Vec<u8> {
        let signature = key.0.sign(&self.message(deployment, content));
        [&[VERSION], content, &signature.to_bytes()].concat()
    }

    /// The content of `document`, if the holder of `key` signed it as this kind.
    pub fn verify<'a>(
        self,
        document: &'a [u8],
        deployment: &DeploymentId,
        key: &[u8; 32],
    ) -> Result<&'a [u8], DecodeError> {
        let (content, signature) = Self::parts(document)?;
        let (message, signature) =
            (self.message(deployment, content), Signature::from_bytes(signature));
        let checked =
            VerifyingKey::from_bytes(key).and_then(|key| key.verify_strict(&message, &signature));
        checked.map(|()| content).map_err(|_| DecodeError::Signature)
    }

    /// The content and the signature, unchecked.
    pub(crate) fn parts(document: &[u8]) -> Result<(&[u8], &[u8; 64]), DecodeError> {
        match document.split_last_chunk() {
            Some(([VERSION, content @ ..], signature)) => Ok((content, signature)),
            Some(([version, ..], _)) => Err(DecodeError::Version(*version)),
            _ => Err(DecodeError::Length { expected: Self::length(0), found: document.len() }),
        }
    }

    /// No tag begins with another, nor with that of heads.
    fn message(self, deployment: &DeploymentId, content: &[u8]) -> Vec<u8> {
        let tag: &[u8] = match self {
            Self::Relays => b"quietmeter relays",
            Self::SealingKey => b"quietmeter sealing key",
            Self::Prices => b"quietmeter prices",
            Self::Notice => b"quietmeter notice",
            Self::Switch => b"quietmeter switch",
            Self::Voucher => b"quietmeter voucher",
            Self::Record => b"quietmeter record",
            Self::Milestone => b"quietmeter milestone",
            Self::ShardMap => b"quietmeter shard map",
            Self::Homes => b"quietmeter homes",
        };
        [tag, &deployment.0, &[VERSION], content].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_document_holds_only_as_it_was_signed() {
        let (key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let (signed, public) = (Document::Prices.sign(&key, &id, b"text"), key.public());
        assert_eq!(Document::Prices.verify(&signed, &id, &public), Ok(&b"text"[..]));
        assert!(Document::Relays.verify(&signed, &id, &public).is_err());
        assert!(Document::Prices.verify(&signed, &DeploymentId([3; 32]), &public).is_err());
        for at in 0..signed.len() {
            let mut changed = signed.clone();
            changed[at] ^= 1;
            assert!(Document::Prices.verify(&changed, &id, &public).is_err());
            assert!(Document::Prices.verify(&signed[..at], &id, &public).is_err());
        }
    }
}
