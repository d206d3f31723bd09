//! The gateway's budget of memory and connections, and the sources that it is counted by.

use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use super::holder::Holder;
use super::source::{Source, Sources};
use crate::limits;

pub struct Budget {
    shared: Arc<quietmeter_budget::Budget<Source>>,
    sources: Sources,
}

impl Budget {
    /// `memory` is for the whole process.
    pub fn new(memory: usize, connections: usize, threads: usize) -> Arc<Self> {
        let shared = quietmeter_budget::Budget::new("gateway", memory, connections);
        Arc::new(Self { shared, sources: Sources::new(threads) })
    }

    /// Counts a new connection, which takes `bytes` for as long as it is open.
    pub fn connection(&self, from: IpAddr, bytes: usize) -> Holder {
        self.shared.connection(self.sources.of(from), bytes)
    }

    /// What the rows of a gateway with this `memory` may take: three sixteenths of it, and half of what callers
    /// leave unused of theirs. So rows never cost a caller any room.
    pub fn for_rows(&self, memory: usize) -> usize {
        memory / 16 * 3 + self.shared.unused() / 2
    }

    /// Takes room back whenever it runs short, and forgets sources that have left. It never returns.
    pub async fn keep(&self, tree_bytes: impl Fn() -> usize) {
        let forget = async {
            loop {
                tokio::time::sleep(limits::TIDYING_PERIOD).await;
                self.sources.forget_gone();
            }
        };
        tokio::join!(self.shared.keep(tree_bytes), forget);
    }
}

impl Deref for Budget {
    type Target = quietmeter_budget::Budget<Source>;

    fn deref(&self) -> &Self::Target {
        &self.shared
    }
}
