//! The keys that a deployment holds at one time.

use quietmeter_protocol::{DeploymentId, Epoch, HeadKey};
use serde::{Deserialize, Serialize};

use crate::KeySecret;

/// Gateways get each key a period before wallets do, and keep it for a period after wallets were
/// given the next. So no call fails when the keys turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRing {
    previous: Option<KeySecret>,
    current: KeySecret,
    next: KeySecret,
}

impl KeyRing {
    pub fn generate(
        number: u64,
        last_epoch: Epoch,
        head_key: &HeadKey,
        deployment: &DeploymentId,
    ) -> Self {
        let [current, next] = [number, number + 1]
            .map(|number| KeySecret::generate(number, last_epoch, head_key, deployment));
        Self { previous: None, current, next }
    }

    /// The ring of the next period, which lacks this one's oldest key. `last_epoch` is for its new one.
    pub fn turned(&self, last_epoch: Epoch, head_key: &HeadKey, deployment: &DeploymentId) -> Self {
        let next = KeySecret::generate(self.next.number() + 1, last_epoch, head_key, deployment);
        Self { previous: Some(self.current.clone()), current: self.next.clone(), next }
    }

    pub fn current(&self) -> &KeySecret {
        &self.current
    }

    /// The current key, the next, and the previous if there is one.
    pub fn keys(&self) -> impl Iterator<Item = &KeySecret> {
        [&self.current, &self.next].into_iter().chain(&self.previous)
    }

    /// Tells this ring from any other, since no two have the same next key.
    pub fn fingerprint(&self) -> [u8; 32] {
        *self.next.document().last_chunk().unwrap_or(&[0; 32])
    }
}
