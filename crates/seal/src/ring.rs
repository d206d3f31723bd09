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

    /// Whether the holder of `head_key` has made these keys, one after the other. They may be of any age.
    pub fn is_genuine(&self, deployment: &DeploymentId, head_key: &[u8; 32]) -> bool {
        let in_order = self.previous.iter().chain([&self.current, &self.next]);
        in_order.is_sorted_by(|one, next| one.number().checked_add(1) == Some(next.number()))
            && self.keys().all(|key| key.is_genuine(deployment, head_key))
    }

    /// Tells this ring from any other, since no two have the same next key.
    pub fn fingerprint(&self) -> [u8; 32] {
        *self.next.document().last_chunk().unwrap_or(&[0; 32])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_is_genuine_only_with_its_own_secrets_in_order() {
        let (signer, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let is_genuine = |ring: &KeyRing| ring.is_genuine(&id, &signer.public());
        let ring = KeyRing::generate(7, 9, &signer, &id).turned(9, &signer, &id);
        assert!(is_genuine(&ring) && !ring.is_genuine(&id, &HeadKey::from_seed(&[3; 32]).public()));
        assert!(!is_genuine(&KeyRing { next: ring.current.clone(), ..ring.clone() }));
        let bytes = postcard::to_stdvec(&ring.next).unwrap();
        let seed = 2 + 2 + ring.next.document().len();
        // Its number, its last epoch, its price seed, and each part of its secret.
        for at in [0, 1, seed, seed + 100, bytes.len() - 9] {
            let mut changed = bytes.clone();
            changed[at] ^= 4;
            let next = postcard::from_bytes(&changed).unwrap();
            assert!(!is_genuine(&KeyRing { next, ..ring.clone() }), "byte {at}");
        }
    }
}
