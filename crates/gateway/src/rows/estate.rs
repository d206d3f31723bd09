//! The rows that a gateway of 0.5.0 leaves to another as it stops, in the clear. They are parked at once.
//!
//! This is needed only while a deployment rolls from that release.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_protocol::Token;
use serde::{Deserialize, Serialize};

use super::deed::Deed;
use super::parking::Parking;
use super::peers::Hosts;
use super::places::COPIES;
use super::wiped::Wiped;

/// A link carries one row at a time.
#[derive(Serialize, Deserialize)]
pub enum Bequest {
    Begin(Box<Deed>),
    Body(Bytes),
    End(Token),
    /// The sender now keeps that row.
    Kept(Token),
    /// The sender may have any gateway's rows, so the receiver asks it too for the next ten minutes.
    Heir,
}

/// One link's part in it.
#[derive(Default)]
pub struct Estate(Mutex<Option<(Box<Deed>, Vec<Bytes>)>>);

impl Estate {
    /// Returns the work of parking a row that has now come whole, which gives the reply. With none, its gateway parks it.
    pub fn receive(
        &self,
        bequest: Bequest,
        parking: Arc<Parking>,
        hosts: Hosts,
    ) -> Option<impl Future<Output = Option<Bequest>> + use<>> {
        match bequest {
            Bequest::Begin(deed) => *self.0.lock() = Some((deed, Vec::new())),
            Bequest::Body(piece) => self.0.lock().as_mut()?.1.push(piece),
            Bequest::End(token) => {
                let (deed, body) = self.0.lock().take().map(|it| (it.0, Wiped(it.1.concat())))?;
                return Some(async move {
                    let room = parking.room_for(body.len()).filter(|_| hosts.own.stays())?;
                    let disks = parking.keep((token, *deed, body), &hosts, room, |_, _| {}).await;
                    (disks >= COPIES).then_some(Bequest::Kept(token))
                });
            }
            Bequest::Kept(_) | Bequest::Heir => {}
        }
        None
    }
}
