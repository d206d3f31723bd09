//! How a record reaches another gateway's disk. That one is not told its token, and cannot read it.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::record::{Id, MOST_BYTES, label};
use super::shelf::{Origin, Shelf};
use crate::limits::{DISK_RESTS, RESUMED_PIECE_BYTES};
use crate::rows::table::now;

/// Each number names a record or a question, among those that one end has sent.
#[derive(Serialize, Deserialize)]
pub enum Parcel {
    /// A record's next bytes. A link carries one record at a time each way.
    Piece(u64, Bytes),
    /// Whether it is on the disk.
    Receipt(u64, bool),
    /// Comes before the pieces of one that is not new. This and the rest are from version 5 on.
    Age(u64, Duration),
    /// Which of these records does the receiver have?
    Which(u64, Vec<Id>),
    These(u64, Vec<bool>),
}

/// One link's part in it.
#[derive(Default)]
pub struct Parcels {
    number: AtomicU64,
    /// Whoever sends a record holds this.
    sending: tokio::sync::Mutex<()>,
    awaited: Mutex<HashMap<u64, oneshot::Sender<Vec<bool>>>>,
    arriving: Mutex<(u64, Duration, Vec<u8>)>,
    rest: Mutex<Option<Rest>>,
}

/// A disk that has refused a record is offered none as long for a while.
#[derive(Clone, Copy)]
struct Rest {
    bytes: usize,
    until: Instant,
    pause: Duration,
}

/// What the other end wants done.
pub enum Errand {
    Put(u64, Bytes, Duration),
    Look(u64, Vec<Id>),
}

impl Errand {
    /// Returns the reply.
    pub async fn run(self, shelf: &Shelf) -> Parcel {
        match self {
            Self::Put(number, record, age) => {
                Parcel::Receipt(number, shelf.put(record, age, Origin::Other).await)
            }
            Self::Look(number, ids) => {
                let is_sound = !shelf.is_hung();
                Parcel::These(number, ids.into_iter().map(|it| is_sound && shelf.has(it)).collect())
            }
        }
    }
}

impl Parcels {
    /// Has `send` carry the record, and returns whether the other end has it on its disk.
    pub async fn send<F: Future<Output = bool>>(
        &self,
        mut record: Bytes,
        age: Option<Duration>,
        send: impl Fn(Parcel) -> F,
    ) -> bool {
        let (turn, (number, reply)) = (self.sending.lock().await, self.expect());
        let piece = || Some(record.split_to(record.len().min(RESUMED_PIECE_BYTES)));
        let pieces = std::iter::from_fn(piece).take_while(|it| !it.is_empty());
        let pieces = pieces.map(|it| Parcel::Piece(number, it));
        for parcel in age.map(|it| Parcel::Age(number, it)).into_iter().chain(pieces) {
            if !send(parcel).await {
                return false;
            }
        }
        drop(turn);
        reply.await.is_ok_and(|it| it == [true])
    }

    /// Has `send` ask which of these records the other end has.
    pub async fn ask<F: Future<Output = bool>>(
        &self,
        ids: Vec<Id>,
        send: impl Fn(Parcel) -> F,
    ) -> Option<Vec<bool>> {
        let (number, reply) = self.expect();
        send(Parcel::Which(number, ids)).await.then_some(reply)?.await.ok()
    }

    fn expect(&self) -> (u64, oneshot::Receiver<Vec<bool>>) {
        let ((sender, reply), number) = (oneshot::channel(), self.number.fetch_add(1, Relaxed) + 1);
        self.awaited.lock().insert(number, sender);
        (number, reply)
    }

    pub fn receive(&self, parcel: Parcel) -> Option<Errand> {
        let (number, reply) = match parcel {
            Parcel::Receipt(number, is_kept) => (number, vec![is_kept]),
            Parcel::These(number, are_kept) => (number, are_kept),
            Parcel::Which(number, ids) => return Some(Errand::Look(number, ids)),
            Parcel::Age(number, age) => {
                *self.arriving.lock() = (number, age, Vec::new());
                return None;
            }
            Parcel::Piece(number, piece) => {
                let (current, age, record) = &mut *self.arriving.lock();
                // The sender may have given the last one up.
                if std::mem::replace(current, number) != number {
                    (*age, *record) = Default::default();
                }
                record.extend_from_slice(&piece);
                let is_whole = record.len() >= label(record).map_or(0, |it| it.1).min(MOST_BYTES);
                return is_whole.then(|| Errand::Put(number, std::mem::take(record).into(), *age));
            }
        };
        _ = self.awaited.lock().remove(&number)?.send(reply);
        None
    }

    /// Whether a record of so many bytes is worth offering.
    pub fn may_take(&self, bytes: usize) -> bool {
        self.rest.lock().is_none_or(|it| bytes < it.bytes || now() >= it.until)
    }

    /// Notes what has become of one.
    pub fn note(&self, bytes: usize, is_taken: bool) {
        let (mut rest, now) = (self.rest.lock(), now());
        let anew = |pause| Rest { bytes, until: now + pause, pause };
        *rest = match *rest {
            earlier if is_taken => earlier.filter(|it| bytes < it.bytes),
            Some(it) if now < it.until => Some(Rest { bytes: bytes.min(it.bytes), ..it }),
            Some(it) => Some(anew(DISK_RESTS.end.min(2 * it.pause))),
            None => Some(anew(DISK_RESTS.start)),
        }
    }

    /// Forgets the replies that nobody waits for any more.
    pub fn tidy(&self) {
        self.awaited.lock().retain(|_, it| !it.is_closed());
    }

    /// The link has ended.
    pub fn close(&self) {
        self.awaited.lock().clear();
    }
}
