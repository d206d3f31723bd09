//! Adds up what every shard has charged.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{ShardId, ShardMap};
use quietmeter_store_core::{ShardAudit, Unavailable};
use quietmeter_transport::{Backoff, Credentials};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::limits::{AUDIT_TRIES, AUDITS};
use crate::{Config, StoreClient};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub calls: u64,
    /// In nano-dollars.
    pub charged: u128,
    /// In nano-dollars, and no part of `charged`.
    pub paid_out: u128,
}

/// Counts each spend once, and includes every spend that was settled before the audit began.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// Pruned epochs too.
    pub epochs: BTreeMap<Epoch, Totals>,
    pub open_claims: u64,
    /// Some shard's count may differ from its charges by calls that ended meanwhile.
    pub is_torn: bool,
}

impl Audit {
    /// In nano-dollars.
    pub fn charged(&self) -> u128 {
        self.epochs.values().map(|totals| totals.charged).sum()
    }

    fn add(&mut self, shard: ShardAudit) {
        self.open_claims += shard.open_claims;
        self.is_torn |= shard.is_torn;
        for (epoch, totals) in shard.epochs {
            let sum = self.epochs.entry(epoch).or_default();
            sum.calls += totals.count;
            sum.charged += totals.charged;
            sum.paid_out += totals.paid_out;
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("cannot audit shard {shard}: {cause}; `quietmeter status` shows what it lacks")]
    Shard { shard: ShardId, cause: Unavailable },
    #[error("cannot start the store's client: {0}")]
    Start(#[from] io::Error),
}

/// Needs an operator's credentials. It follows `maps`, so shards may move meanwhile.
pub async fn audit(
    credentials: &Credentials,
    maps: watch::Receiver<Arc<ShardMap>>,
) -> Result<Audit, AuditError> {
    let mut shards = (0..maps.borrow().shard_count().into()).map(ShardId);
    // An audit names no nullifier, so it never uses the key.
    let config = Config { credentials: credentials.clone(), maps, store_key: [0; 32] };
    let client = StoreClient::start(config)?;
    client.ready().await;

    let mut audit = Audit::default();
    let mut running = JoinSet::new();
    loop {
        for shard in shards.by_ref().take(AUDITS - running.len()) {
            running.spawn(audit_shard(client.clone(), shard));
        }
        let Some(finished) = running.join_next().await else { return Ok(audit) };
        audit.add(finished.expect("auditing a shard does not panic")?);
    }
}

async fn audit_shard(client: StoreClient, shard: ShardId) -> Result<ShardAudit, AuditError> {
    let mut backoff = Backoff::default();
    for _ in 1..AUDIT_TRIES {
        match client.audit(shard).await {
            Ok(audit) => return Ok(audit),
            Err(_) => backoff.wait().await,
        }
    }
    client.audit(shard).await.map_err(|cause| AuditError::Shard { shard, cause })
}
