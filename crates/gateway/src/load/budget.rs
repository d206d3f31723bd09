//! The gateway's budget of memory and connections, and the sources that it is counted by.

mod jams;

use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use tokio::sync::Semaphore;

pub use self::jams::Jam;
use self::jams::Jams;
use super::holder::Holder;
use super::source::{Source, Sources};
use crate::limits;

pub struct Budget {
    shared: Arc<quietmeter_budget::Budget<Source>>,
    sources: Sources,
    /// That of the whole process.
    memory: usize,
    pub jams: Jams,
    /// The bytes that rows may [take beyond their allowance](crate::rows::FirstLink::take_the_rest).
    pub overdraft: Arc<Semaphore>,
}

impl Budget {
    /// `memory` is for the whole process.
    pub fn new(memory: usize, connections: usize, threads: usize) -> Arc<Self> {
        let shared = quietmeter_budget::Budget::new("gateway", memory, connections);
        let overdraft =
            Semaphore::new((memory / 8).clamp(limits::PARKED_BYTES, Semaphore::MAX_PERMITS)).into();
        Arc::new(Self {
            shared,
            sources: Sources::new(threads),
            memory,
            jams: Jams::default(),
            overdraft,
        })
    }

    /// Counts a new connection, which takes `bytes` for as long as it is open.
    pub fn connection(&self, from: IpAddr, bytes: usize) -> Holder {
        self.shared.connection(self.sources.of(from), bytes)
    }

    pub fn name_of(&self, address: IpAddr) -> u64 {
        self.sources.name_of(address)
    }

    /// Past this, rows keep only what they are owed: three sixteenths of the memory, and half of what
    /// callers leave unused of theirs. So long tails never cost a caller any room.
    pub fn for_rows(&self) -> usize {
        self.memory / 16 * 3 + self.shared.unused() / 2
    }

    /// Past this, rows and paid calls together would put the process in danger.
    pub fn most_for_rows(&self) -> usize {
        self.rows_own() + self.shared.limit().saturating_sub(self.for_paid_calls())
    }

    /// Rows take so many bytes. What is beyond their own share is taken from callers.
    pub fn count_rows(&self, bytes: usize) {
        self.shared.lend(bytes.saturating_sub(self.rows_own()));
    }

    /// How many more paid calls fit beside those that are open, their links, and the rows.
    pub fn room_for_calls(&self) -> usize {
        let room = self.shared.for_keeps().saturating_sub(self.for_paid_calls());
        if self.shared.is_exhausted() { 0 } else { room / limits::STREAM_BYTES }
    }

    fn rows_own(&self) -> usize {
        self.memory / 16 * limits::ROWS_SIXTEENTHS
    }

    /// The least that they hold, and that no search for room can take back.
    fn for_paid_calls(&self) -> usize {
        self.shared.paying() * limits::STREAM_BYTES
            + self.shared.links() * limits::MULTIPLEXED_BYTES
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
