//! The relay's copy of the notices, and of the proving keys that they name (K1, R5).

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::RwLock;
use quietmeter_protocol::{Deployment, Generation, Notices, SignedHead, Statement, api};

use crate::limits;
use crate::link::Link;

type Key = (Generation, Statement);

#[derive(Default)]
pub struct Generations {
    /// It only grows. `None` until a gateway has answered.
    notices: RwLock<Option<(Arc<Notices>, Bytes)>>,
    keys: RwLock<HashMap<Key, Bytes>>,
}

impl Generations {
    pub fn notices(&self) -> Option<Bytes> {
        self.notices.read().as_ref().map(|(_, bytes)| bytes.clone())
    }

    pub fn key(&self, key: Key) -> Option<Bytes> {
        self.keys.read().get(&key).cloned()
    }

    /// Whether it has the notices, and the keys of each generation that has been given an epoch.
    pub fn is_whole(&self, deployment: &Deployment) -> bool {
        let newest = self.known().schedule().newest();
        self.notices().is_some()
            && self.lacking(deployment).is_none_or(|(number, _)| number > newest)
    }

    /// Whether a wallet that is shown `head` can be shown the switch to its generation.
    pub fn explains(&self, head: &SignedHead) -> bool {
        self.known().schedule().of(head.head().epoch) >= head.generation()
    }

    /// The first key that is announced and not here.
    pub fn lacking(&self, deployment: &Deployment) -> Option<Key> {
        let (notices, held) = (self.known(), self.keys.read());
        let both = |number| [(number, Statement::Spend), (number, Statement::Bridge)];
        let mut unheld =
            (0..=notices.announced()).flat_map(both).filter(|it| !held.contains_key(it));
        unheld.find(|(number, statement)| notices.setup(deployment, *number, *statement).is_some())
    }

    pub async fn fetch_notices(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        let bytes = link.get(api::NOTICES_PATH, Notices::MAX_BYTES, limits::FETCH_TIME).await?;
        let offered = match bytes {
            Some(bytes) if Some(&bytes) == self.notices().as_ref() => return Ok(()),
            Some(bytes) => {
                Notices::verify(&bytes, deployment).context("a gateway's notices are refused")?
            }
            // A gateway of an older release.
            None => Notices::default(),
        };
        let mut held = self.notices.write();
        let known = held.as_ref().map_or(&offered, |(known, _)| known);
        let merged = known.merged(&offered).context("a gateway's notices are refused")?;
        let bytes = merged.to_bytes().into();
        *held = Some((Arc::new(merged), bytes));
        Ok(())
    }

    /// Fetches each key that is lacking.
    pub async fn fetch_keys(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        while let Some((number, statement)) = self.lacking(deployment) {
            let setup = self.known().setup(deployment, number, statement).expect("it is announced");
            let path = api::key_path(number, statement);
            let key = link.get(&path, limits::PROVING_KEY_BYTES, limits::LARGE_FETCH_TIME).await?;
            let key = key.filter(|key| setup.made(key));
            let key = key.with_context(|| format!("a gateway lacks the right key at {path}"))?;
            self.keys.write().insert((number, statement), key);
        }
        Ok(())
    }

    fn known(&self) -> Arc<Notices> {
        self.notices.read().as_ref().map(|(notices, _)| notices.clone()).unwrap_or_default()
    }
}
