//! The signed list of every home that the ledger has listed (H1).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DecodeError, DeploymentId, Document, HeadKey, Home, Relay};

/// It only grows. Readers skip fields that they do not know, so a later release may add some.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HomeList {
    /// It rises with every change. Two different lists under one number show that users are being
    /// told apart.
    pub number: u64,
    /// In the order of their names, which is oldest first.
    pub homes: Vec<ListedHome>,
}

/// One home, as wallets are told of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedHome {
    /// Never [`Home::NONE`].
    pub name: Home,
    /// Where its shards are.
    pub region: String,
    /// Its tickets are barred, for good (H6).
    pub is_closed: bool,
}

impl HomeList {
    /// The most homes that a deployment ever has.
    pub const MOST: usize = 4096;
    /// No signed list is longer.
    pub const MAX_BYTES: usize = Self::MOST * 2 * Relay::TEXT_BYTES;

    /// The homes to give tickets to: in each region, the newest that is not closed. An older one that is
    /// not closed still works, and will close within two epochs.
    pub fn open(&self) -> impl Iterator<Item = &ListedHome> {
        let open = self.homes.iter().filter(|home| !home.is_closed);
        let mut newest = BTreeMap::new();
        newest.extend(open.map(|home| (&home.region, home)));
        newest.into_values()
    }

    /// The home of this name, if it is listed.
    pub fn get(&self, name: Home) -> Option<&ListedHome> {
        self.position(name).ok().map(|at| &self.homes[at])
    }

    /// Takes in the names and the closings of `other`, and returns whether anything changed.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let before = self.clone();
        self.number = self.number.max(other.number);
        for home in &other.homes {
            match self.position(home.name) {
                Ok(at) => self.homes[at].is_closed |= home.is_closed,
                Err(at) => self.homes.insert(at, home.clone()),
            }
        }
        *self != before
    }

    fn position(&self, name: Home) -> Result<usize, usize> {
        self.homes.binary_search_by_key(&name, |home| home.name)
    }

    /// The bytes that gateways and relays serve. One list always gives the same bytes.
    pub fn sign(&self, key: &HeadKey, deployment: &DeploymentId) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a list is plain data");
        Document::Homes.sign(key, deployment, &json)
    }

    /// Reads what [`Self::sign`] made. Its regions can be printed as they are.
    pub fn verify(
        document: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        let json = Document::Homes.verify(document, deployment, head_key)?;
        let is_sound = |Self { homes, .. }: &Self| {
            homes.len() <= Self::MOST
                && homes.is_sorted_by(|older, newer| older.name < newer.name)
                && homes.iter().all(|it| it.name != Home::NONE && Relay::is_plain(&it.region))
        };
        let list = serde_json::from_slice(json).ok();
        list.filter(is_sound).ok_or(DecodeError::Range("list of homes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(number: u64, homes: &[(u64, &str, bool)]) -> HomeList {
        let listed = |&(name, region, is_closed): &(u64, &str, bool)| ListedHome {
            name: name.try_into().unwrap(),
            region: region.into(),
            is_closed,
        };
        HomeList { number, homes: homes.iter().map(listed).collect() }
    }

    #[test]
    fn an_older_list_takes_no_name_away_and_opens_no_home_again() {
        let mut known = list(9, &[(3, "east", true), (5, "west", false), (8, "west", false)]);
        assert!(known.absorb(&list(4, &[(3, "east", false), (4, "north", false)])));
        assert!(!known.absorb(&list(3, &[(3, "east", false)])));
        assert_eq!(Vec::from_iter(known.open().map(|home| u64::from(home.name))), [4, 8]);
        assert_eq!((known.number, known.homes.len()), (9, 4));
    }

    #[test]
    fn only_a_list_in_order_and_in_plain_text_is_read() {
        let (key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let read = |list: &HomeList| HomeList::verify(&list.sign(&key, &id), &id, &key.public());
        let sound = list(9, &[(3, "east", true), (5, "west", false)]);
        assert_eq!(read(&sound), Ok(sound));
        for first in [(5, "east", true), (0, "east", true), (3, "\u{1b}[2J", true)] {
            assert!(read(&list(9, &[first, (5, "west", false)])).is_err());
        }
    }
}
