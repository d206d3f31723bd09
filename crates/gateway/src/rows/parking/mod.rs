//! A paid answer that is not known to have arrived is *parked*: written to two gateways' disks (A12).
//!
//! A parked row outlives its gateway and its room in memory. An answer that is confirmed in time is never written.
//!
//! | Module | Job |
//! |---|---|
//! | `record`, `shelf` | A parked answer, and the files of them |
//! | `parcel`, `copies` | How a record reaches one other disk, and enough of them |
//! | `handing_on` | Further copies of what is on the shelf |
//! | `watch` | When a row is parked |
//! | this one | From a row to its record, and back |

mod copies;
mod handing_on;
mod parcel;
mod record;
mod shelf;
mod watch;

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use copies::Copies;
use handing_on::HandingOn;
use metrics::counter;
pub use parcel::{Parcel, Parcels};
use quietmeter_protocol::Token;
pub use record::Id;
pub use shelf::Origin;
use shelf::{Place, Shelf};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
pub use watch::Watch;

use super::deed::{Deed, End};
use super::peers::Hosts;
use super::places::COPIES;
use super::row::{Extent, Row, Stored};
use super::table::{Entry, now};
use super::waybills::Name;
use super::wiped::Wiped;
use crate::limits::{
    LEAST_RECORD_BYTES, PARKED_BYTES, PARKED_READS, PARKING_MEMORY_SHARE, PARKING_ROOM_FACTOR,
};

/// A gateway's parked answers, and those that it keeps for others.
pub struct Parking {
    pub shelf: Shelf,
    pub handing_on: HandingOn,
    /// For the bytes of answers that are being parked, of which it has `room` in all.
    under_way: Semaphore,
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
    /// For a gateway with so much `memory`. Without a `dir` that can be used, only others park its answers.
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
            handing_on: HandingOn::new(room / 2),
            under_way: Semaphore::new(room),
            room,
            reads: Semaphore::new(PARKED_READS).into(),
        }
    }

    /// Parks so much of a row, once the answers before it have left room. `on_a_disk` follows each copy, with its deed
    /// and the length of its body. Returns on how many disks it is.
    async fn park(
        &self,
        entry: &Entry,
        extent: Extent,
        hosts: &Hosts,
        on_a_disk: impl Fn(&Deed, usize),
    ) -> usize {
        let part = entry.look(|row| row.parked_part(&extent));
        let bytes = (part.end - part.start) as usize + LEAST_RECORD_BYTES;
        let counted = self.under_way.acquire_many(bytes.min(self.room) as u32).await;
        let is_wanted = matches!(extent, Extent::Unconfirmed(_))
            || entry.look(|row| row.stored != Stored::Parked);
        let copy = match is_wanted && hosts.any_may_take(bytes) {
            true => entry.copy(extent).await,
            false => None,
        };
        let Some((deed, body)) = copy else { return 0 };
        entry.pack_if_crowded();
        self.keep((entry.token, deed, body), hosts, counted.expect("it is never closed"), on_a_disk)
            .await
    }

    /// Room for a body of so many bytes, if there is some now.
    pub fn room_for(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        let counted = (bytes + LEAST_RECORD_BYTES).min(self.room) as u32;
        self.under_way.try_acquire_many(counted).ok().filter(|_| bytes <= PARKED_BYTES)
    }

    /// As [`Self::park`], for an answer that has room.
    pub async fn keep(
        &self,
        (token, deed, body): (Token, Deed, Wiped),
        hosts: &Hosts,
        _counted: SemaphorePermit<'_>,
        on_a_disk: impl Fn(&Deed, usize),
    ) -> usize {
        let length = body.len();
        let seal = move || (Bytes::from(record::seal(token, &deed, &body)), deed);
        let Ok((record, deed)) = spawn_blocking(seal).await else { return 0 };
        let (id, bytes) = record::label(&record).expect("it is whole");
        let mut copies = Copies { record, age: Duration::ZERO, holders: Vec::new() };
        let own = Some(hosts.own.clone()).filter(|it| it.parcels.may_take(bytes));
        copies.make(hosts, own, || on_a_disk(&deed, length)).await;
        let disks = copies.holders.len().min(COPIES);
        (disks < COPIES).then(|| self.shelf.owe(id));
        if let Some(disks) = [None, Some("one"), Some("two")][disks] {
            counter!("quietmeter_gateway_parked_answers_total", "disks" => disks).increment(1);
        }
        disks
    }

    /// Reads the row with this token for a request at `offset`, and has `keep` take it even if the result is dropped.
    /// Its caller's next request then finds it, however slow the disk is.
    pub fn read<T: Send + 'static, K: FnOnce(Row) -> T + Send + 'static>(
        &self,
        token: Token,
        offset: u64,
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
                let (_turn, (deed, body)) = (turn, best_of(places, token, offset)?);
                Ok(keep(Row::unparked(deed, &body, now)))
            };
            spawn_blocking(read).await.unwrap_or(Err(Unread::NotNow))
        })
    }
}

/// The copy that gives the most from `offset` on. An earlier one may have been handed on after a later. It blocks.
fn best_of(places: Vec<Place>, token: Token, offset: u64) -> Result<(Deed, Wiped), Unread> {
    let worth = |(deed, body): &(Deed, Wiped)| {
        let is_whole = matches!(deed.end, End::Whole(_));
        (deed.start <= offset, deed.ticket.is_some(), is_whole, deed.start + body.len() as u64)
    };
    let (mut best, mut bytes) = (Err(Unread::NotHere), 0);
    for place in places {
        match place.read().map(|it| (bytes += it.len(), record::open(token, it)).1) {
            Ok(Some(copy)) if !best.as_ref().is_ok_and(|it| worth(it) >= worth(&copy)) => {
                best = Ok(copy)
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                best = best.or(Err(Unread::NotNow))
            }
            _ => {}
        }
        // A caller who uses one token for many calls must not have them all read.
        if best
            .as_ref()
            .is_ok_and(|it| matches!(worth(it), (true, true, ..)) || bytes > 2 * PARKED_BYTES)
        {
            break;
        }
    }
    best
}
