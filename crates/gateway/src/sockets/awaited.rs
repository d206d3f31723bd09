//! The calls whose results a stream of MCP's older transport is to bring, and whose gateways wait to settle them (T7).

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::{Answer, Letter, RECALL};

/// As many as a wallet awaits. Any more are charged when their server accepts them.
const CALLS: usize = 4096;

/// What the gateway of a call tells that of the stream, about the call with this id. The answer is 0 or 1.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// It is about to be sent with this query, or to this path if it has none. Will its result come here?
    Expect(u32, String),
    /// Answered once its result has left, or never will. Is its price due?
    Await(u32),
    /// Its client has given it up.
    Cancel(u32),
}

/// No caller can send a piece at that offset.
impl From<Note> for Letter {
    fn from(note: Note) -> Self {
        Self::Send(RECALL, serde_json::to_vec(&note).expect("it is plain data").into())
    }
}

enum Call {
    Expected,
    Awaited(Answer),
    Ended { is_due: bool },
}

#[derive(Default)]
pub struct Awaited {
    /// The URL which the stream's first event names, until the stream has ended.
    pub endpoint: Option<Vec<u8>>,
    calls: HashMap<u32, Call>,
}

impl Awaited {
    pub fn read(&mut self, letter: Letter, answer: Answer) {
        let Letter::Send(RECALL, note) = letter else { return };
        match serde_json::from_slice(&note) {
            Ok(Note::Expect(id, ending)) => {
                self.calls.retain(|_, it| !matches!(it, Call::Awaited(by) if by.is_closed()));
                let is_taken =
                    self.endpoint.as_ref().is_some_and(|it| it.ends_with(ending.as_bytes()))
                        && self.calls.len() < CALLS
                        && !self.has(id);
                is_taken.then(|| self.calls.insert(id, Call::Expected));
                _ = answer.send(is_taken.into());
            }
            Ok(Note::Await(id)) => match self.calls.remove(&id) {
                Some(Call::Expected) => _ = self.calls.insert(id, Call::Awaited(answer)),
                Some(Call::Ended { is_due }) => _ = answer.send(is_due.into()),
                _ => {}
            },
            Ok(Note::Cancel(id)) => self.end(id, true),
            Err(_) => {}
        }
    }

    /// Whether some call's gateway has yet to hear that it owes nothing.
    pub fn has_a_refund(&self) -> bool {
        self.calls.values().any(|it| matches!(it, Call::Ended { is_due: false }))
    }

    pub fn has(&self, id: u32) -> bool {
        self.calls.contains_key(&id)
    }

    /// Only a call's first end counts.
    pub fn end(&mut self, id: u32, is_due: bool) {
        match self.calls.remove(&id) {
            Some(Call::Awaited(answer)) => _ = answer.send(is_due.into()),
            Some(Call::Expected) => _ = self.calls.insert(id, Call::Ended { is_due }),
            ended => self.calls.extend(ended.map(|it| (id, it))),
        }
    }

    /// The server has ended the stream. If it is merely dropped, as when its client leaves, each price is due.
    pub fn fail(&mut self) {
        self.endpoint = None;
        Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|id| self.end(id, false));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, Receiver};

    use super::*;

    fn tell(awaited: &mut Awaited, letter: impl Into<Letter>) -> Receiver<u64> {
        let (answer, answered) = oneshot::channel();
        awaited.read(letter.into(), answer);
        answered
    }

    #[test]
    fn only_a_call_of_this_session_that_has_not_ended_is_let_off() {
        let mut awaited = Awaited { endpoint: Some(b"s=1".into()), ..Awaited::default() };
        let expected = [(1, "s=1"), (2, "s=1"), (3, "s=1"), (1, "s=1"), (4, "s=2")]
            .map(|(id, query)| tell(&mut awaited, Note::Expect(id, query.into())).try_recv());
        assert_eq!(expected, [1, 1, 1, 0, 0].map(Ok));
        awaited.end(1, true);
        let waiting = [1, 2, 3, 4].map(|id| tell(&mut awaited, Note::Await(id)));
        tell(&mut awaited, Note::Cancel(2));
        awaited.fail();
        assert_eq!(waiting.map(|mut it| it.try_recv().ok()), [Some(1), Some(1), Some(0), None]);
    }
}
