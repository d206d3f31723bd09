//! Where a deployment's billing node is, and what it takes.

use serde::{Deserialize, Serialize};

use crate::{DecodeError, DeploymentId, Document, HeadKey, Relay, RelayList};

pub const TOP_UP_PATH: &str = "/topup";
pub const CLAIM_PATH: &str = "/claim";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Billing {
    /// A scheme, a host and perhaps a port.
    pub url: String,
    /// The network, token and payee, as the `x402` crate reads them. With none, it takes only gifts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub x402: Option<serde_json::Value>,
}

/// All that the signed list of relays says.
///
/// Wallets store and compare only the [`RelayList`]. Release 0.4.0 skips `billing`, so after an upgrade its copy would
/// otherwise pass for a second list under one number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    #[serde(flatten)]
    pub list: RelayList,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub billing: Option<Billing>,
}

impl Listing {
    /// With no `billing`, these are the bytes of [`RelayList::sign`].
    pub fn sign(&self, key: &HeadKey, deployment: &DeploymentId) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a list is plain data");
        Document::Relays.sign(key, deployment, &json)
    }

    /// As [`RelayList::verify`]. The URL can be printed as it is.
    pub fn verify(
        document: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        RelayList::verify(document, deployment, head_key)?;
        let is_sound = |it: &Self| it.billing.as_ref().is_none_or(|it| Relay::is_plain(&it.url));
        let read = serde_json::from_slice(Document::parts(document)?.0);
        read.ok().filter(is_sound).ok_or(DecodeError::Range("list of relays"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn billing_changes_nothing_of_the_list_that_wallets_store() {
        let (key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let list = RelayList { number: u64::MAX, ..RelayList::default() };
        let mut listing = Listing { list: list.clone(), billing: None };
        assert_eq!(listing.sign(&key, &id), list.sign(&key, &id));
        listing.billing = Some(Billing { url: "https://pay.example".into(), x402: None });
        let signed = listing.sign(&key, &id);
        assert_eq!(RelayList::verify(&signed, &id, &key.public()), Ok(list));
        assert_eq!(Listing::verify(&signed, &id, &key.public()), Ok(listing));
    }
}
