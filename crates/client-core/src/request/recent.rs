//! What a wallet remembers of MCP calls beyond their own replies: the newest, and those that a stream awaits.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use http::HeaderValue;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::marks::Key;
use crate::error::{Error, Result};
use crate::limits;

/// Of the id and the token of a call that is remembered among the newest.
const KEPT_BYTES: usize = 1024;
/// Sessions of the older transport that are known to have ended.
const ENDED_SESSIONS: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Call {
    /// Zero in a session that has a key.
    pub sent: u32,
    /// As the app wrote it.
    pub id: Vec<u8>,
    pub progress_token: Option<Vec<u8>>,
}

impl Call {
    pub fn bytes(&self) -> usize {
        self.id.len() + self.progress_token.as_ref().map_or(0, Vec::len)
    }
}

/// What tells the calls of one client from another's. A server that could answer across sessions would
/// learn which of them one wallet has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Session {
    name: blake3::Hash,
    is_in_the_query: bool,
}

impl Session {
    /// MCP's older transport has no `header`, and names the session in the query.
    pub fn of(target: &str, header: Option<&[u8]>) -> Self {
        let query = target.split_once('?').filter(|_| header.is_none()).map(|(_, query)| query);
        let name = [query.unwrap_or(target).as_bytes(), header.unwrap_or_default()].join(&b'\n');
        Self { name: blake3::hash(&name), is_in_the_query: query.is_some() }
    }
}

/// One wallet's, in one process.
#[derive(Clone)]
pub struct Recent {
    pub(super) key: Key,
    memory: Arc<Mutex<Memory>>,
}

#[derive(Default)]
struct Memory {
    /// Those with random ids, which an app could cancel or a task could report on. Newest first.
    newest: VecDeque<(Session, Call)>,
    streams: HashMap<Session, Streams>,
    ended: VecDeque<Session>,
    is_stopping: bool,
}

/// Those that listen to one session.
#[derive(Default)]
struct Streams {
    count: usize,
    /// The calls whose results they are to bring, and whether each may be charged its price.
    awaited: Vec<(Call, bool)>,
    /// Their gateway is stopping, and the session cannot outlive them.
    are_finishing: bool,
    /// Nothing else can be meant by the session's name, so it ends with them.
    are_the_session: bool,
    /// Where other gateways find the newest.
    address: Option<HeaderValue>,
}

impl Recent {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self { key: Key::of_wallet(secret), memory: Arc::default() }
    }

    /// From now on, a stream that only listens [is over](Listening::is_over) once it awaits nothing.
    pub fn stop_listening(&self) {
        self.memory.lock().is_stopping = true;
    }

    /// Notes `calls` that are about to leave, unless their results could not arrive.
    pub(super) fn add(&self, session: Session, calls: &[Call]) -> Result<()> {
        let Memory { newest, streams, ended, .. } = &mut *self.memory.lock();
        let streams = streams.get_mut(&session);
        let is_ending = streams.as_ref().map_or(ended.contains(&session), |it| it.are_finishing);
        if is_ending && !calls.is_empty() {
            let cause =
                "this MCP session's stream is closing, so the call was not made. Connect again";
            return Err(Error::Input(cause.into()));
        }
        if let Some(Streams { awaited, .. }) = streams {
            if awaited.len() + calls.len() > limits::RPC_CALLS {
                return Err(Error::QueueFull);
            }
            awaited.extend(calls.iter().map(|call| (call.clone(), true)));
        }
        let kept = calls.iter().filter(|call| call.sent != 0 && call.bytes() <= KEPT_BYTES);
        kept.for_each(|call| newest.push_front((session, call.clone())));
        newest.truncate(limits::RPC_CALLS);
        Ok(())
    }

    /// That of the stream which is `session`, in the older transport.
    pub(super) fn address_of(&self, session: Session) -> Option<HeaderValue> {
        self.memory.lock().streams.get(&session)?.address.clone()
    }

    /// No stream need wait for it any more.
    pub(super) fn release(&self, session: Session, call: &Call) {
        if let Some(streams) = self.memory.lock().streams.get_mut(&session) {
            streams.awaited.retain(|(it, _)| it != call);
        }
    }

    /// These `calls` have been settled for the base fee at most.
    pub(super) fn let_off(&self, session: Session, calls: &[Call]) {
        if let Some(streams) = self.memory.lock().streams.get_mut(&session) {
            streams.awaited.iter_mut().for_each(|(it, is_paid)| *is_paid &= !calls.contains(it));
        }
    }

    /// The one call of `session` that `is_it`. Two apps with no session may have used one id, and then
    /// neither is safe to name.
    pub(super) fn find(&self, session: Session, is_it: impl Fn(&Call) -> bool) -> Option<Call> {
        let Memory { newest, streams, .. } = &*self.memory.lock();
        let awaited = streams.get(&session).into_iter().flat_map(|it| &it.awaited);
        let awaited = awaited.map(|(call, _)| call).find(|it| is_it(it));
        let mut found = newest.iter().filter(|(theirs, call)| *theirs == session && is_it(call));
        let sole = || found.next().filter(|_| found.next().is_none()).map(|(_, call)| call);
        awaited.or_else(sole).cloned()
    }

    /// For a stream that only listens: to `session`, or to nothing that could bring a result. One that a path names ends
    /// with the stream only if it `has_its_own_path`, since calls with no session may use the stream's.
    pub(super) fn listen(
        &self,
        session: Option<Session>,
        address: Option<HeaderValue>,
        has_its_own_path: bool,
    ) -> Arc<Listening> {
        if let Some(session) = session {
            let mut memory = self.memory.lock();
            memory.ended.retain(|it| *it != session);
            let streams = memory.streams.entry(session).or_default();
            (streams.count, streams.are_finishing) = (streams.count + 1, false);
            streams.address = address;
            streams.are_the_session = session.is_in_the_query || has_its_own_path;
        }
        Arc::new(Listening { recent: self.clone(), session })
    }
}

/// A stream that has no end of its own, until it is dropped.
pub struct Listening {
    recent: Recent,
    session: Option<Session>,
}

impl Listening {
    /// Its gateway is stopping.
    pub(super) fn finish(&self) {
        let mut memory = self.recent.memory.lock();
        if let Some(streams) = self.session.and_then(|it| memory.streams.get_mut(&it)) {
            streams.are_finishing = true;
        }
    }

    /// Whether no result is due on it.
    pub fn is_idle(&self) -> bool {
        let memory = self.recent.memory.lock();
        self.session.and_then(|it| memory.streams.get(&it)).is_none_or(|it| it.awaited.is_empty())
    }

    /// Whether a result is due on it that has been charged for, or may yet be.
    pub fn is_owed(&self) -> bool {
        let memory = self.recent.memory.lock();
        let streams = self.session.and_then(|it| memory.streams.get(&it));
        streams.is_some_and(|it| it.awaited.iter().any(|(_, is_paid)| *is_paid))
    }

    /// Whether it holds up a stop, and has no result left to bring.
    pub fn is_over(&self) -> bool {
        let memory = self.recent.memory.lock();
        match self.session.and_then(|it| memory.streams.get(&it)) {
            Some(it) => (memory.is_stopping || it.are_finishing) && it.awaited.is_empty(),
            None => memory.is_stopping,
        }
    }
}

impl Drop for Listening {
    fn drop(&mut self) {
        let Some(session) = self.session else { return };
        let Memory { streams, ended, .. } = &mut *self.recent.memory.lock();
        let own = streams.get_mut(&session).expect("it was counted");
        own.count -= 1;
        if own.count == 0 {
            // Until its server notices, that would still accept a call, which is then charged.
            own.are_the_session.then(|| ended.push_front(session));
            streams.remove(&session);
            ended.truncate(ENDED_SESSIONS);
        }
    }
}
