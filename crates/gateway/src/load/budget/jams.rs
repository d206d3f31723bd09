//! The sorts of call whose replies find no room at present, in memory or on the disk (A7).
//!
//! Whole replies move to the disk as soon as one waits. So one that still waits shows that both are full, and the next
//! of its sort would only be made to be thrown away. Other sorts may have short replies, and go on.

use std::convert::Infallible;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::Arc;

use crate::limits::STANDSTILL_TIME;

/// Sorts that share a place are refused together.
const PLACES: usize = 512;

pub struct Jams {
    places: [Jam; PLACES],
    hasher: RandomState,
}

/// Each reply that is stuck holds a reference.
#[derive(Default)]
pub struct Jam(Arc<()>);

impl Default for Jams {
    fn default() -> Self {
        Self { places: std::array::from_fn(|_| Jam::default()), hasher: RandomState::new() }
    }
}

impl Jams {
    pub fn of(&self, sort: impl Hash) -> &Jam {
        &self.places[self.hasher.hash_one(sort) as usize % PLACES]
    }
}

impl Jam {
    pub fn is_stuck(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Runs while a paid reply waits for memory.
    pub async fn wait(&self) -> Infallible {
        tokio::time::sleep(STANDSTILL_TIME).await;
        let _stuck = self.0.clone();
        std::future::pending().await
    }
}
