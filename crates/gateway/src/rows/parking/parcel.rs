//! How a record reaches an heir's disk. The heir is not told its token, and cannot read it.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::record::{MOST_BYTES, label};
use crate::limits::RESUMED_PIECE_BYTES;

/// Each number names a record, among those that one end has sent.
#[derive(Serialize, Deserialize)]
pub enum Parcel {
    /// Its next bytes. A link carries one record at a time each way.
    Piece(u64, Bytes),
    /// Whether it is on the disk.
    Receipt(u64, bool),
}

/// One link's part in it.
#[derive(Default)]
pub struct Parcels {
    /// The number of the last record. Whoever sends one holds this.
    sending: tokio::sync::Mutex<u64>,
    awaited: Mutex<HashMap<u64, oneshot::Sender<bool>>>,
    arriving: Mutex<(u64, Vec<u8>)>,
}

impl Parcels {
    /// Has `send` carry the record, and returns whether the other end has it on its disk.
    pub async fn send<F: Future<Output = bool>>(
        &self,
        mut record: Bytes,
        send: impl Fn(Parcel) -> F,
    ) -> bool {
        let ((receipt, received), mut number) = (oneshot::channel(), self.sending.lock().await);
        *number += 1;
        self.awaited.lock().insert(*number, receipt);
        while !record.is_empty() {
            let piece = record.split_to(record.len().min(RESUMED_PIECE_BYTES));
            if !send(Parcel::Piece(*number, piece)).await {
                return false;
            }
        }
        drop(number);
        received.await.unwrap_or(false)
    }

    /// Returns a record that has now come whole, with its number.
    pub fn receive(&self, parcel: Parcel) -> Option<(u64, Bytes)> {
        match parcel {
            Parcel::Receipt(number, is_kept) => {
                _ = self.awaited.lock().remove(&number)?.send(is_kept);
                None
            }
            Parcel::Piece(number, piece) => {
                let (current, record) = &mut *self.arriving.lock();
                // The sender may have given the last one up.
                if std::mem::replace(current, number) != number {
                    *record = Vec::new();
                }
                record.extend_from_slice(&piece);
                let is_whole = record.len() >= label(record).map_or(0, |it| it.1).min(MOST_BYTES);
                is_whole.then(|| (number, std::mem::take(record).into()))
            }
        }
    }

    /// Forgets the records whose senders have stopped waiting.
    pub fn tidy(&self) {
        self.awaited.lock().retain(|_, it| !it.is_closed());
    }

    /// The link has ended.
    pub fn close(&self) {
        self.awaited.lock().clear();
    }
}
