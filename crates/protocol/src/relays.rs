//! The relays that a deployment names, in a list that is signed and numbered (R3).

use serde::{Deserialize, Serialize};

use crate::{DecodeError, DeploymentId, Document, HeadKey, Provider};

/// Readers skip fields that they do not know, so a later release may add some.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayList {
    /// It rises with every change. Two different lists under one number show that users are being
    /// told apart.
    pub number: u64,
    /// It may be empty.
    pub relays: Vec<Relay>,
    /// Who sells the calls, and where.
    #[serde(default, skip_serializing_if = "Provider::is_blank")]
    pub provider: Provider,
}

/// One relay, as its users are told of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// A scheme, a host and perhaps a port.
    pub url: String,
    /// Who runs it, for a person to read.
    pub operator: String,
    /// The provider then sees callers' addresses as well as their calls.
    pub run_by_provider: bool,
    /// The region whose gateways it is nearest to, as [homes](crate::ListedHome::region) name it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
}

impl Relay {
    /// The longest URL or operator's name.
    pub const TEXT_BYTES: usize = 300;

    /// Whether `text` is short, and can be printed without steering a terminal.
    pub fn is_plain(text: &str) -> bool {
        let steers = |letter: char| {
            letter.is_control()
                || matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        (1..=Self::TEXT_BYTES).contains(&text.len()) && !text.contains(steers)
    }
}

impl RelayList {
    /// The most relays in a list.
    pub const MOST: usize = 256;
    /// No signed list is longer.
    pub const MAX_BYTES: usize = 256 << 10;

    /// The bytes that gateways and relays serve. One list always gives the same bytes.
    pub fn sign(&self, key: &HeadKey, deployment: &DeploymentId) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a list is plain data");
        Document::Relays.sign(key, deployment, &json)
    }

    /// Reads what [`Self::sign`] made. Its texts can be printed as they are.
    pub fn verify(
        document: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        let json = Document::Relays.verify(document, deployment, head_key)?;
        let is_sound = |list: &Self| {
            let texts = list.relays.iter().flat_map(|relay| [&relay.url, &relay.operator]);
            let mut texts = texts.chain(list.provider.texts());
            list.relays.len() <= Self::MOST && texts.all(|text| Relay::is_plain(text))
        };
        serde_json::from_slice(json)
            .ok()
            .filter(is_sound)
            .ok_or(DecodeError::Range("list of relays"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(json: &str) -> Result<RelayList, DecodeError> {
        let (key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        RelayList::verify(&Document::Relays.sign(&key, &id, json.as_bytes()), &id, &key.public())
    }

    #[test]
    fn later_fields_are_skipped_and_escape_codes_are_refused() {
        let json = r#"{"number":7,"new":1,"relays":[
            {"url":"https://r.example","operator":"Réseau","run_by_provider":false,"new":1}]}"#;
        assert_eq!(read(json).unwrap().relays[0].operator, "Réseau");
        assert!(read(&json.replace("Réseau", r"\u001b[2J")).is_err());
        assert!(read(r#"{"number":7,"relays":[],"provider":{"checkout":"\u001b[2J"}}"#).is_err());
    }
}
