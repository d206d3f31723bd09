//! The relay's copy of the notices, and of the proving keys that they name (K1, R5).

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::RwLock;
use quietmeter_protocol::{Deployment, Generation, Notices, SignedHead, Statement, api};

use crate::limits;
use crate::link::Link;

pub type Key = (Generation, Statement);

pub struct Generations {
    /// How many of the newest have their keys kept, beside generation 0, which every new wallet asks for.
    kept: usize,
    /// It only grows. `None` until a gateway has answered.
    notices: RwLock<Option<(Arc<Notices>, Bytes)>>,
    keys: RwLock<HashMap<Key, Bytes>>,
}

impl Generations {
    pub fn within(memory: usize) -> Self {
        let kept =
            limits::LEAST_GENERATIONS.max(memory / limits::KEYS_SHARE / limits::GENERATION_BYTES);
        Self { kept, notices: RwLock::default(), keys: RwLock::default() }
    }

    /// Whether a generation is too old for its keys to be kept.
    pub fn has_forgotten(&self, number: Generation) -> bool {
        number > 0 && number as usize + self.kept <= self.known().announced() as usize
    }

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

    /// The first key that is announced, has room, and is not here.
    pub fn lacking(&self, deployment: &Deployment) -> Option<Key> {
        let (notices, held) = (self.known(), self.keys.read());
        let both = |number| [(number, Statement::Spend), (number, Statement::Bridge)];
        let kept = (0..=notices.announced()).filter(|number| !self.has_forgotten(*number));
        let mut unheld = kept.flat_map(both).filter(|it| !held.contains_key(it));
        unheld.find(|(number, statement)| notices.setup(deployment, *number, *statement).is_some())
    }

    pub async fn fetch_notices(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        let bytes = link.get(api::NOTICES_PATH, Notices::MAX_BYTES, limits::FETCH_TIME).await?;
        let bytes = bytes.context("a gateway has no notices")?;
        if Some(&bytes) == self.notices().as_ref() {
            return Ok(());
        }
        let offered =
            Notices::verify(&bytes, deployment).context("a gateway's notices are refused")?;
        let mut held = self.notices.write();
        let known = held.as_ref().map_or(&offered, |(known, _)| known);
        let merged = known.merged(&offered).context("a gateway's notices are refused")?;
        let bytes = merged.to_bytes().into();
        *held = Some((Arc::new(merged), bytes));
        Ok(())
    }

    /// Drops each key that has grown too old, and fetches each that is lacking.
    pub async fn fetch_keys(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        self.keys.write().retain(|(number, _), _| !self.has_forgotten(*number));
        while let Some(which) = self.lacking(deployment) {
            let key = self.fetch_key(link, deployment, which).await?;
            self.keys.write().insert(which, key);
        }
        Ok(())
    }

    pub async fn fetch_key(
        &self,
        link: &Link,
        deployment: &Deployment,
        (number, statement): Key,
    ) -> Result<Bytes> {
        let setup = self.known().setup(deployment, number, statement).expect("it is announced");
        let path = api::key_path(number, statement);
        let key = link.get(&path, limits::PROVING_KEY_BYTES, limits::LARGE_FETCH_TIME).await?;
        let key = key.filter(|key| setup.made(key));
        key.with_context(|| format!("a gateway lacks the right key at {path}"))
    }

    fn known(&self) -> Arc<Notices> {
        self.notices.read().as_ref().map(|(notices, _)| notices.clone()).unwrap_or_default()
    }
}
