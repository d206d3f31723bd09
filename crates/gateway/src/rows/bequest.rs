//! A gateway that stops leaves to another each paid answer that is not known to have arrived (A11).
//!
//! Only a report shows that a caller has its answer, and reports can be lost. So no stop depends on one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_protocol::{RefundTicket, STALL_TIME, Token};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::peers::{Peers, Session};
use super::row::{End, Head, Row};
use super::table::{Entry, Table, now};
use super::waybills::Word;
use crate::limits;

/// All of a finished row but its bytes.
#[derive(Serialize, Deserialize)]
pub struct Deed {
    pub turn: u32,
    pub word: (u32, Word),
    pub head: Head,
    /// The offset of the first byte that is kept, and how many its last link was given.
    pub start: u64,
    pub sent: u64,
    pub end: End,
    pub ticket: Option<Box<RefundTicket>>,
    pub time_left: Duration,
}

/// What gateways say to each other about it. A link carries one row at a time each way.
#[derive(Serialize, Deserialize)]
pub enum Bequest {
    Begin(Box<Deed>),
    Body(Bytes),
    End(Token),
    /// The sender now keeps that row.
    Kept(Token),
    /// The sender may have rows with another gateway's name on them.
    Heir,
}

/// One link's part in it.
#[derive(Default)]
pub struct Estate {
    arriving: Mutex<Option<Box<Row>>>,
    /// Until when the other end may have what it has inherited.
    heir_until: Mutex<Option<Instant>>,
}

impl Estate {
    pub fn is_heir(&self) -> bool {
        self.heir_until.lock().is_some_and(|until| now() < until)
    }

    /// Returns the token of a row that `table` has now inherited.
    pub fn receive(&self, bequest: Bequest, table: &Table) -> Option<Token> {
        match bequest {
            Bequest::Begin(deed) => *self.arriving.lock() = Some(Row::of(*deed, now()).into()),
            Bequest::Body(piece) => self.arriving.lock().as_mut()?.restore(&piece),
            Bequest::End(token) => {
                let row = self.arriving.lock().take()?;
                return table.inherit(token, *row).then_some(token);
            }
            Bequest::Kept(token) => table.give_up(token),
            Bequest::Heir => *self.heir_until.lock() = Some(now() + STALL_TIME),
        }
        None
    }
}

/// Offers rows until another gateway keeps them. It never returns.
pub async fn bequeath(table: &Table, peers: &Peers) {
    // Every heir has to be asked for missing rows, so another is tried only after a refusal.
    let mut refusals = 0;
    loop {
        let unclaimed = table.unclaimed();
        refusals += usize::from(unclaimed.iter().any(|it| it.look(|row| row.is_offered)));
        let heirs = peers.possible_heirs();
        if let Some(heir) = refusals.checked_rem(heirs.len()).map(|at| &heirs[at]) {
            for entry in unclaimed {
                offer(&entry, heir).await;
                entry.pack_if_crowded();
            }
        }
        sleep(limits::BEQUEST_PERIOD).await;
    }
}

async fn offer(entry: &Entry, heir: &Arc<Session>) -> Option<()> {
    let deed = entry.change(|row| row.deed(now()))?;
    let mut offset = deed.start;
    heir.bequeath(Bequest::Begin(deed.into())).await;
    loop {
        let piece = entry.look(|row| row.piece_at(offset))?;
        if piece.is_empty() {
            heir.bequeath(Bequest::End(entry.token)).await;
            return Some(());
        }
        offset += piece.len() as u64;
        heir.bequeath(Bequest::Body(piece.into())).await;
    }
}
