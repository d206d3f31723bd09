//! The sessions that this gateway runs on WebSockets, and the letters by which any gateway reaches them.
//!
//! A session's later requests arrive at any gateway, as all calls do. That gateway claims an instalment itself,
//! and lends it to the session over their link. Nothing of a session reaches a disk, a log or a metric (P1).

mod awaited;
mod inbox;
mod session;

use std::collections::HashMap;
use std::sync::Arc;

pub use awaited::{Awaited, Due, Note, verdict};
use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_protocol::GatewayName;
use serde::{Deserialize, Serialize};
pub use session::{LEFT, NO_ROOM, STOPPING, Session, UNREACHED};
use tokio::sync::{mpsc, oneshot};

use crate::limits;

/// What a session is told. Each gets one number for an answer.
#[derive(Clone, Serialize, Deserialize)]
pub enum Letter {
    /// An instalment of so many nano-dollars is claimed. The answer, when it is due, is its charge.
    Lend(u64),
    /// The app's bytes from this offset on. The answer is how many the session has taken in all.
    Send(u64, Bytes),
}

/// The offsets by which a gateway asks for its instalment back: because it is stopping, or because the spend's
/// generation has ended. To a session of 0.4.0 these are pieces that come too early, where a new kind of letter
/// would break the link.
pub const RECALL: u64 = u64::MAX;
pub const OUTDATED: u64 = RECALL - 1;

/// Once its receiver has gone, the gateway that wrote is no longer waiting.
pub type Answer = oneshot::Sender<u64>;
type Mailbox = mpsc::Sender<(Letter, Answer)>;

/// What a caller must know to reach a session: its gateway, and 128 random bits.
#[derive(Clone, Copy)]
pub struct Address(pub GatewayName, pub u128);

impl Address {
    /// Reads what `Display` writes.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (gateway, token) = str::from_utf8(text).ok()?.split_once('-')?;
        Some(Self(GatewayName::parse(gateway.as_bytes())?, u128::from_str_radix(token, 16).ok()?))
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{}-{:032x}", self.0, self.1)
    }
}

/// This gateway's sessions, by their tokens.
#[derive(Clone, Default)]
pub struct Sessions(Arc<Mutex<HashMap<u128, Mailbox>>>);

/// A session's place among them, until it is dropped.
pub struct Mail {
    sessions: Sessions,
    pub token: u128,
    pub letters: mpsc::Receiver<(Letter, Answer)>,
}

impl Sessions {
    pub fn open(&self) -> Mail {
        self.open_for(limits::SOCKET_LETTERS)
    }

    /// With `room` for so many unread letters.
    pub fn open_for(&self, room: usize) -> Mail {
        let (token, (mailbox, letters)) = (rand::random(), mpsc::channel(room));
        self.0.lock().insert(token, mailbox);
        Mail { sessions: self.clone(), token, letters }
    }

    /// `None` if there is no such session, or it has ended or had no room for the letter.
    pub async fn deliver(&self, token: u128, letter: Letter) -> Option<u64> {
        let (answer, answered) = oneshot::channel();
        self.0.lock().get(&token)?.try_send((letter, answer)).ok()?;
        answered.await.ok()
    }
}

impl Drop for Mail {
    fn drop(&mut self) {
        self.sessions.0.lock().remove(&self.token);
    }
}
