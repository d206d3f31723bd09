//! An heir's side of a [bequest](super::bequest).

use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_protocol::{STALL_TIME, Token};
use serde::{Deserialize, Serialize};

use super::deed::Deed;
use super::row::Row;
use super::table::{Table, now};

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
