//! An app's messages, as one stream of lines whose pieces may arrive twice or late.

use crate::limits;

#[derive(Default)]
pub struct Inbox {
    /// How many bytes have been taken in all.
    taken: u64,
    held: Vec<u8>,
    /// Where the next line begins in `held`, and where the last whole one ends.
    start: usize,
    whole: usize,
}

impl Inbox {
    /// Takes what is new of `piece`, if it has room. Returns the offset at which the caller must go on.
    pub fn take(&mut self, offset: u64, piece: &[u8]) -> u64 {
        let new = self
            .taken
            .checked_sub(offset)
            .and_then(|seen| piece.get(usize::try_from(seen).ok()?..));
        let has_room =
            self.whole - self.start < limits::SOCKET_WAITING_BYTES && !self.is_overlong();
        if let Some(new) = new.filter(|_| has_room) {
            self.held.drain(..self.start);
            (self.whole, self.start) = (self.whole - self.start, 0);
            self.whole =
                memchr::memrchr(b'\n', new).map_or(self.whole, |end| self.held.len() + end + 1);
            self.held.extend_from_slice(new);
            self.taken += new.len() as u64;
        }
        self.taken
    }

    /// All the whole messages.
    pub fn waiting(&self) -> &[u8] {
        &self.held[self.start..self.whole]
    }

    /// The next whole message.
    pub fn line(&mut self) -> Option<Vec<u8>> {
        let waiting = self.waiting();
        let line = waiting[..memchr::memchr(b'\n', waiting)?].to_vec();
        self.start += line.len() + 1;
        if self.start == self.held.len() {
            *self = Self { taken: self.taken, ..Self::default() };
        }
        Some(line)
    }

    /// Whether the message that is arriving has passed the limit.
    pub fn is_overlong(&self) -> bool {
        self.held.len() - self.whole > quietmeter_meter::limits::EVENT_BYTES
    }

    pub fn memory(&self) -> usize {
        self.held.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_comes_out_once_and_in_order_whatever_is_repeated_or_early() {
        let (stream, mut inbox, mut lines) =
            (b"one\ntwo\n\nthree\nfo", Inbox::default(), Vec::new());
        for (from, to, taken) in
            [(0, 2, 2), (5, 9, 2), (0, 6, 6), (0, 2, 6), (4, 17, 17), (6, 9, 17)]
        {
            assert_eq!(inbox.take(from as u64, &stream[from..to]), taken);
            lines.extend(std::iter::from_fn(|| inbox.line()));
        }
        assert_eq!(lines.join(&b'|'), b"one|two||three");
    }

    #[test]
    fn messages_that_are_held_up_stop_the_next() {
        let (mut inbox, long) =
            (Inbox::default(), [vec![b'x'; limits::SOCKET_WAITING_BYTES], vec![b'\n']].concat());
        let end = inbox.take(0, &long);
        assert_eq!(inbox.take(end, b"a"), end);
        inbox.line().unwrap();
        assert_eq!(inbox.take(end, b"a"), end + 1);
    }
}
