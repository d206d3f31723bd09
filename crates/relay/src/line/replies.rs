//! Whether refusing calls would make room on a full line.
//!
//! A request has crossed the line before it can be refused. Its wallet then offers it at least once more,
//! looks its ticket up and cancels it. That takes more packets than a short reply, so a line that is full of
//! short calls would stay full of their refusals, with none served.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// What a refusal costs in the end. A short call's reply has 3 or 4, and a chat's about 85.
const REFUSAL_PACKETS: u32 = 12;
/// A reply counts for no more, or one download would outweigh many short calls.
const MOST_PACKETS: u32 = 256;
/// The mean follows about so many replies.
const REPLIES: u32 = 512;

/// The mean packets of recent replies, times [`REPLIES`].
pub struct Replies(AtomicU32);

/// A new relay's line may fill with chats before the first has ended.
impl Default for Replies {
    fn default() -> Self {
        Self((4 * REFUSAL_PACKETS * REPLIES).into())
    }
}

impl Replies {
    pub fn note(&self, packets: u32) {
        self.0.update(Relaxed, Relaxed, |sum| sum - sum / REPLIES + packets.min(MOST_PACKETS));
    }

    pub fn outweigh_refusals(&self) -> bool {
        self.0.load(Relaxed) > REFUSAL_PACKETS * REPLIES
    }
}
