//! All of an answer but its body, as links and disks carry it.

use std::time::Duration;

use quietmeter_protocol::RefundTicket;
use serde::{Deserialize, Serialize};

use super::waybills::Word;
use crate::exchange::{Ending, ReplyHead, Trailers};
use crate::http::Header;

/// The head of an answer, and what follows its body.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub status: u16,
    pub headers: Vec<Header>,
    pub ticket: Option<Box<RefundTicket>>,
    pub ending: Ending,
}

impl Head {
    pub fn as_reply(&self) -> ReplyHead<'_> {
        let ticket = self.ticket.as_deref().cloned();
        ReplyHead { status: self.status, headers: &self.headers, ticket }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum End {
    Whole(Box<Trailers>),
    Broken,
}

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
    /// Unused, but part of the format.
    pub time_left: Duration,
}
