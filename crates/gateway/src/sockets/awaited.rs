//! The calls whose results a stream of MCP's older transport is to bring, and whose gateways wait to settle them (T7).
//!
//! [`Awaited`] is the stream's side, and [`verdict`] a call's.

#[cfg(test)]
mod model;

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{Answer, Letter, RECALL};

/// How long a stream's gateway may be out of reach before it is taken for dead. It covers a few dials.
const RELINKING_TIME: Duration = Duration::from_secs(10);
const ASKING_PAUSE: Duration = Duration::from_millis(250);

/// What the gateway of a call tells that of the stream, about the call with this id. The answer is 0 or 1.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// It is about to be sent with this query, or to this path if it has none. Will its result come here?
    /// A stream that has ended gives no answer, like one that its gateway has lost.
    Expect(u32, String),
    /// Answered once its result has left, or never will. Is its price due? It may be asked again.
    Await(u32),
    /// Its client has given it up.
    Cancel(u32),
    /// For a call of the newer transport, whose reply may not have begun. Answered once its wallet releases it (T9).
    Watch,
}

impl Note {
    /// Asks only whether the stream is there, since no URL ends so.
    pub fn probe() -> Self {
        Self::Expect(0, "\0".into())
    }
}

/// No caller can send a piece at that offset.
impl From<Note> for Letter {
    fn from(note: Note) -> Self {
        Self::Send(RECALL, serde_json::to_vec(&note).expect("it is plain data").into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Due {
    Price,
    BaseFee,
    Nothing,
}

/// What is due for a call that its server has accepted. `ask` sends [`Note::Await`], and gives `None` if the
/// stream's gateway is out of reach. At the `deadline` the call can wait no longer.
pub async fn verdict<F: Future<Output = Option<Option<u64>>>>(
    ask: impl Fn() -> F,
    deadline: impl Future,
) -> Due {
    let (mut deadline, mut linked_at) = (pin!(deadline), Instant::now());
    while linked_at.elapsed() < RELINKING_TIME {
        let asked_at = Instant::now();
        tokio::select! {
            biased;
            word = ask() => match word {
                Some(Some(0)) => return Due::BaseFee,
                Some(Some(_)) => return Due::Price,
                // A stream's mailbox outlives it, so its gateway has restarted.
                Some(None) => break,
                None => {}
            },
            _ = &mut deadline => return Due::Price,
        }
        // With no link, a question fails at once.
        if asked_at.elapsed() >= ASKING_PAUSE {
            linked_at = Instant::now();
        }
        if timeout(ASKING_PAUSE, &mut deadline).await.is_ok() {
            break;
        }
    }
    Due::Nothing
}

#[derive(Default)]
pub struct Awaited {
    /// The URL which the stream's first event names, until the stream has ended.
    pub endpoint: Option<Vec<u8>>,
    /// Those whose price is not due, each with its gateway's open question. Any other call's is.
    calls: HashMap<u32, Option<Answer>>,
    has_had_calls: bool,
    has_ended: bool,
    watchers: Vec<Answer>,
}

impl Awaited {
    /// As many as a wallet awaits. Any more are charged when their server accepts them.
    pub const CALLS: usize = 4096;

    pub fn read(&mut self, letter: Letter, answer: Answer) {
        let note = match letter {
            Letter::Send(RECALL, note) => serde_json::from_slice(&note),
            Letter::Send(0, _) => {
                self.end_all();
                return self.watchers.drain(..).chain([answer]).for_each(|it| _ = it.send(0));
            }
            _ => return,
        };
        match note {
            Ok(Note::Expect(..)) if self.has_ended => {}
            Ok(Note::Expect(id, ending)) => {
                if self.calls.len() == Self::CALLS {
                    self.calls.retain(|_, by| by.as_ref().is_some_and(|it| !it.is_closed()));
                }
                let is_taken =
                    self.endpoint.as_ref().is_some_and(|it| it.ends_with(ending.as_bytes()))
                        && self.calls.len() < Self::CALLS
                        && !self.has(id);
                is_taken.then(|| self.calls.insert(id, None));
                self.has_had_calls |= is_taken;
                _ = answer.send(is_taken.into());
            }
            Ok(Note::Await(id)) if self.has(id) && self.endpoint.is_some() => {
                // Two calls under one id are not both let off.
                self.end(id);
                self.calls.insert(id, Some(answer));
            }
            Ok(Note::Await(id)) => _ = answer.send((!self.has(id)).into()),
            Ok(Note::Cancel(id)) => self.end(id),
            Ok(Note::Watch) => {
                self.watchers.retain(|it| !it.is_closed());
                self.watchers.extend((self.watchers.len() < Self::CALLS).then_some(answer));
            }
            Err(_) => {}
        }
    }

    pub fn has(&self, id: u32) -> bool {
        self.calls.contains_key(&id)
    }

    /// The call's price is due, unless the stream has failed first.
    pub fn end(&mut self, id: u32) {
        if self.endpoint.is_some()
            && let Some(Some(answer)) = self.calls.remove(&id)
        {
            _ = answer.send(1);
        }
    }

    fn end_all(&mut self) {
        Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|id| self.end(id));
    }

    /// The server has ended the stream.
    pub fn fail(&mut self) {
        (self.endpoint, self.has_ended) = (None, true);
        self.calls.values_mut().filter_map(Option::take).for_each(|it| _ = it.send(0));
    }

    /// The stream is over. Unless it has failed, its client has left. False if no gateway can ask about it.
    pub fn close(&mut self) -> bool {
        self.end_all();
        (self.endpoint, self.has_ended) = (None, true);
        self.has_had_calls
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, Receiver};

    use super::*;

    pub fn tell(awaited: &mut Awaited, letter: impl Into<Letter>) -> Receiver<u64> {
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
        awaited.end(1);
        let waiting = [1, 2, 3, 3, 4].map(|id| tell(&mut awaited, Note::Await(id)));
        tell(&mut awaited, Note::Cancel(2));
        awaited.fail();
        assert_eq!(waiting.map(|mut it| it.try_recv()), [1, 1, 1, 0, 1].map(Ok));
    }

    #[test]
    fn only_a_stream_that_has_not_ended_answers_a_new_call() {
        for end in [Awaited::fail, |it: &mut Awaited| _ = it.close()] {
            let mut awaited = Awaited { endpoint: Some(b"s=1".into()), ..Awaited::default() };
            let ask = |awaited: &mut Awaited| {
                [Note::Expect(1, "s=1".into()), Note::probe()]
                    .map(|note| tell(awaited, note).try_recv().ok())
            };
            assert_eq!(ask(&mut awaited), [Some(1), Some(0)]);
            end(&mut awaited);
            assert_eq!(ask(&mut awaited), [None, None]);
        }
    }
}
