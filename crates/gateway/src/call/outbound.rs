//! A long reply that has been read, on its way to its caller. When memory is short, its rest moves to the disk (A7).
//!
//! It goes on leaving from memory while that is written, so a slow or hung disk holds nobody up.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::http::Fault;
use crate::limits::{SPILL_RETRY_TIME, TIDYING_PERIOD};
use crate::load::budget::Budget;
use crate::load::holder::Memory;
use crate::scratch::{BLOCK_BYTES, Blocks, Space};

pub struct Outbound {
    lying: Lying,
    length: usize,
    /// The number of the next part.
    next: usize,
    /// One that leaves at once is not worth a write.
    stays_until: Instant,
    moving: Option<AbortOnDropHandle<Blocks>>,
}

enum Lying {
    Here(Arc<(Vec<u8>, Memory)>),
    Spilled(Arc<Blocks>),
}

fn span(part: usize, length: usize) -> Range<usize> {
    part * BLOCK_BYTES..length.min((part + 1) * BLOCK_BYTES)
}

impl Outbound {
    pub fn new(body: Vec<u8>, mut memory: Memory) -> Self {
        memory.set(body.capacity());
        let (length, stays_until) = (body.len(), Instant::now() + TIDYING_PERIOD);
        let lying = Lying::Here((body, memory).into());
        Self { lying, length, next: 0, stays_until, moving: None }
    }

    /// Its next part, if it has another.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Fault> {
        let (number, span) = (self.next, span(self.next, self.length));
        self.next += 1;
        match &self.lying {
            _ if span.is_empty() => Ok(None),
            Lying::Here(body) => Ok(Some(body.0[span].into())),
            Lying::Spilled(file) => {
                let file = file.clone();
                let read = move || file.read(number as u64, span.len());
                spawn_blocking(read).await.ok().flatten().map(Some).ok_or(Fault::Disk)
            }
        }
    }

    /// How many bytes follow the part that was given last.
    pub fn rest(&self) -> usize {
        self.length.saturating_sub(self.next * BLOCK_BYTES)
    }

    /// Runs while a part waits for its caller. Dropping the future loses nothing.
    pub async fn bide(&mut self, budget: &Arc<Budget>, space: Option<&Space>) -> Infallible {
        if let (Lying::Here(body), Some(space)) = (&self.lying, space) {
            sleep_until(self.stays_until).await;
            let moving = self.moving.get_or_insert_with(|| {
                let work = spill(body.clone(), self.next, budget.clone(), space.clone());
                AbortOnDropHandle::new(tokio::spawn(work))
            });
            self.lying = Lying::Spilled(moving.await.expect("only a drop aborts it").into());
        }
        pending().await
    }
}

/// Once memory is short and the disk has room, writes the parts of `body` from this one on.
async fn spill(
    body: Arc<(Vec<u8>, Memory)>,
    first: usize,
    budget: Arc<Budget>,
    space: Space,
) -> Blocks {
    let parts = first..body.0.len().div_ceil(BLOCK_BYTES);
    loop {
        while !budget.is_short() {
            sleep(TIDYING_PERIOD).await;
        }
        // Those that go first may make all the room that is wanted.
        let turn = space.turn().await;
        let is_due = budget.is_short() && space.has_room_for(parts.len() * BLOCK_BYTES);
        let (body, mut parts, space) = (body.clone(), parts.clone(), space.clone());
        let write = move || {
            let (_turn, file) =
                (turn, is_due.then(|| space.blocks(parts.len().max(1) as u64))?.ok()?);
            parts.try_for_each(|it| file.write(it as u64, &body.0[span(it, body.0.len())])).ok()?;
            Some(file)
        };
        match spawn_blocking(write).await {
            Ok(Some(file)) => return file,
            _ => sleep(SPILL_RETRY_TIME).await,
        }
    }
}
