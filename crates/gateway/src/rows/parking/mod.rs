//! A paid answer that is not known to have arrived is *parked*: written to this gateway's disk and an heir's (A12).
//!
//! A parked row outlives its gateway and its room in memory. An answer that is confirmed in time is never written.

mod parcel;
mod record;
mod shelf;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use metrics::counter;
pub use parcel::{Parcel, Parcels};
use quietmeter_protocol::{RESUME_TIME, Token};
use shelf::Shelf;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::row::{Extent, Row};
use super::table::{Entry, now};
use super::waybills::Name;
use crate::limits::{LEAST_RECORD_BYTES, PARKED_READS, PARKING_MEMORY_SHARE, PARKING_ROOM_FACTOR};

/// A gateway's parked answers, and those that it keeps for others.
pub struct Parking {
    pub shelf: Shelf,
    /// For the bytes of answers that are being parked, of which it has `room` in all.
    copies: Semaphore,
    room: usize,
    reads: Arc<Semaphore>,
}

/// Why a parked row was not read.
pub enum Unread {
    NotHere,
    /// It may be here, and may be asked for again.
    NotNow,
}

impl Parking {
    /// For a gateway with so much `memory`. Without a `dir` that can be used, only its heirs park its answers.
    pub fn start(dir: Option<&Path>, memory: usize) -> Self {
        let (shelf, room) = (Shelf::default(), (memory / PARKING_MEMORY_SHARE).min(1 << 30));
        let quota = (memory as u64).saturating_mul(PARKING_ROOM_FACTOR);
        if let Some(dir) = dir.map(|it| it.join("parked"))
            && let Err(error) = shelf.start(&dir, quota, room)
        {
            tracing::warn!("cannot park answers in {}: {error}", dir.display());
        }
        Self {
            shelf,
            copies: Semaphore::new(room),
            room,
            reads: Semaphore::new(PARKED_READS).into(),
        }
    }

    /// Parks so much of a row. `heir` takes its record to another disk. Returns whether any disk has it.
    pub async fn park<F: Future<Output = bool>>(
        &self,
        entry: &Entry,
        extent: Extent,
        heir: Option<impl FnOnce(Bytes) -> F>,
    ) -> bool {
        let (mut is_here, mut is_there) = (false, false);
        let work = async {
            (self.shelf.is_started() || heir.is_some()).then_some(())?;
            let part = entry.look(|row| row.parked_part(&extent));
            let bytes = ((part.end - part.start) as usize + LEAST_RECORD_BYTES).min(self.room);
            let _counted = self.copies.acquire_many(bytes as u32).await;
            let ((deed, body), token) = (entry.copy(extent).await?, entry.token);
            entry.pack_if_crowded();
            let record = spawn_blocking(move || record::seal(token, &deed, &body)).await.ok()?;
            let record = Bytes::from(record);
            let there = OptionFuture::from(heir.map(|it| it(record.clone())));
            tokio::join!(async { is_here = self.shelf.put(record.clone()).await }, async {
                is_there = there.await == Some(true)
            });
            Some(())
        };
        _ = timeout(RESUME_TIME, work).await;
        let disks = ["none", "one", "two"][usize::from(is_here) + usize::from(is_there)];
        counter!("quietmeter_gateway_parked_answers_total", "disks" => disks).increment(1);
        is_here || is_there
    }

    /// Reads the row with this token, and has `keep` take it even if the result is dropped. Its caller's next
    /// request then finds it, however slow the disk is.
    pub fn read<T: Send + 'static, K: FnOnce(Row) -> T + Send + 'static>(
        &self,
        token: Token,
        keep: K,
    ) -> Result<impl Future<Output = Result<T, Unread>> + use<T, K>, Unread> {
        let (is_unread, places) = (self.shelf.is_unread(), self.shelf.places(Name::of(token)));
        if places.is_empty() {
            return Err(if is_unread { Unread::NotNow } else { Unread::NotHere });
        }
        let (reads, now) = (self.reads.clone(), now());
        Ok(async move {
            let turn = reads.acquire_owned().await;
            let read = move || {
                let (_turn, mut why) = (turn, Unread::NotHere);
                for place in places {
                    match place.read().map(|it| record::open(token, it)) {
                        Ok(Some((deed, body))) => return Ok(keep(Row::unparked(deed, &body, now))),
                        Ok(None) => {}
                        Err(_) => why = Unread::NotNow,
                    }
                }
                Err(why)
            };
            spawn_blocking(read).await.unwrap_or(Err(Unread::NotNow))
        })
    }
}
