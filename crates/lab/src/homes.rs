//! Which homes a cluster has, for forged lanes to name.

use std::sync::Arc;

use quietmeter::operator::Operator;
use quietmeter_protocol::Home;
use quietmeter_shardmap::ShardMap;
use rand::seq::IndexedRandom;
use tokio::sync::watch;

/// It follows the ledger's map, and keeps the last one while that is away.
#[derive(Clone)]
pub struct Homes(watch::Receiver<Arc<ShardMap>>);

impl Homes {
    /// Waits for the ledger.
    pub async fn follow(operator: &Operator) -> Self {
        Self(operator.ledger.watch_map().await)
    }

    /// Those of one region, or of all.
    pub fn open(&self, region: Option<&str>) -> Vec<Home> {
        let map = self.0.borrow();
        let near = map.homes().filter(|(_, site)| region.is_none_or(|it| it == site.region));
        near.filter(|(_, site)| site.is_open()).map(|(name, _)| name).collect()
    }

    /// One of those, if there are any.
    pub fn any(&self, region: Option<&str>) -> Home {
        self.open(region).choose(&mut rand::rng()).copied().unwrap_or(Home::NONE)
    }
}
