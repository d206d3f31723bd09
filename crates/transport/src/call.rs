//! Requests and responses on a link. Each carries a number, so answers may overtake each other.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::limits::{CALLS, DOUBTED_SILENCE, FIRST_RETRY};
use crate::{Backoff, Credentials, Endpoint, Error, Link, Protocol, Receiver, Sender, connect};

/// Answers each request on `link` in a task of its own, until the link ends, and says why it did.
/// Unfinished answers are then dropped.
pub async fn answer_calls<Request, Response, F>(
    mut link: Link,
    mut answer: impl FnMut(Request) -> F,
) -> Error
where
    Request: DeserializeOwned,
    Response: Serialize + Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let mut running = JoinSet::new();
    loop {
        tokio::select! {
            received = link.receiver.receive(), if running.len() < CALLS => {
                let (number, request): (u64, Request) = match received {
                    Ok(call) => call,
                    Err(error) => return error,
                };
                let (response, sender) = (answer(request), link.sender.clone());
                running.spawn(async move { sender.send_when_ready(&(number, response.await)).await });
            }
            Some(finished) = running.join_next() => match finished {
                Ok(Ok(())) => {}
                Ok(Err(error)) => return error,
                Err(failed) if failed.is_panic() => std::panic::resume_unwind(failed.into_panic()),
                Err(_) => return Error::Closed,
            },
            () = link.sender.closed(), if running.len() >= CALLS => return Error::Closed,
        }
    }
}

/// Calls one node. It connects when first needed, after a failure, and when a call times out on a link
/// that has fallen silent. Clones share the link.
pub struct Client<Request, Response> {
    dialer: Arc<Dialer<Response>>,
    request: PhantomData<fn(&Request)>,
}

struct Dialer<Response> {
    credentials: Credentials,
    endpoint: Endpoint,
    protocol: Protocol,
    state: tokio::sync::Mutex<DialState<Response>>,
}

struct DialState<Response> {
    session: Option<Arc<Session<Response>>>,
    /// The one before, which may have been only slow. Closing it would have the node drop its work.
    replaced: Option<Arc<Session<Response>>>,
    backoff: Backoff,
    /// Until this time, calls fail at once with this cause.
    failure: Option<(Instant, String, String)>,
}

struct Session<Response> {
    version: u16,
    sender: Sender,
    calls: Arc<Mutex<Calls<Response>>>,
}

struct Calls<Response> {
    last_number: u64,
    waiting: HashMap<u64, oneshot::Sender<Response>>,
    /// When the last answer came, or the link was made.
    heard: Instant,
    /// Since then a call has timed out. A firewall may have forgotten the link, which heartbeats
    /// take many seconds to show.
    is_doubted: bool,
}

impl<Request, Response> Clone for Client<Request, Response> {
    fn clone(&self) -> Self {
        Self { dialer: self.dialer.clone(), request: PhantomData }
    }
}

impl<Request: Serialize, Response: DeserializeOwned + Send + 'static> Client<Request, Response> {
    pub fn new(credentials: Credentials, endpoint: Endpoint, protocol: Protocol) -> Self {
        let state =
            DialState { session: None, replaced: None, backoff: Backoff::default(), failure: None };
        let dialer = Dialer { credentials, endpoint, protocol, state: state.into() };
        Self { dialer: Arc::new(dialer), request: PhantomData }
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.dialer.endpoint
    }

    /// Sends `request` at most once. For up to a second after a failed connect, it fails at once.
    pub async fn call(&self, request: &Request, limit: Duration) -> Result<Response, Error> {
        Ok(self.call_since(0, request, limit).await?.expect("no version is older"))
    }

    /// As [`Self::call`], for a request that only protocol `version` and later can read. An older
    /// node is not sent it, and the result is then `None`.
    pub async fn call_since(
        &self,
        version: u16,
        request: &Request,
        limit: Duration,
    ) -> Result<Option<Response>, Error> {
        let mut used = None;
        let call = async {
            match used.insert(self.dialer.session().await?) {
                session if session.version < version => Ok(None),
                session => session.call(request).await.map(Some),
            }
        };
        let outcome = tokio::time::timeout(limit, call).await;
        if let (Err(_), Some(session)) = (&outcome, used) {
            let mut calls = session.calls.lock();
            calls.is_doubted |= calls.heard.elapsed() >= DOUBTED_SILENCE;
        }
        outcome.map_err(|_| Error::Timeout)?
    }
}

impl<Response: DeserializeOwned + Send + 'static> Dialer<Response> {
    async fn session(self: &Arc<Self>) -> Result<Arc<Session<Response>>, Error> {
        if let Some(known) = self.state.lock().await.known() {
            return known;
        }
        // In a task of its own, or callers with short limits would never finish a long handshake.
        tokio::spawn(self.clone().dial()).await.map_err(|_| Error::Closed)?
    }

    async fn dial(self: Arc<Self>) -> Result<Arc<Session<Response>>, Error> {
        let mut state = self.state.lock().await;
        if let Some(known) = state.known() {
            return known;
        }
        let dialled = tokio::select! {
            dialled = connect(&self.credentials, &self.endpoint, self.protocol) => dialled,
            // On a long link every short call times out, and handshakes would hold up all the others.
            session = Session::once_cleared(state.session.clone()) => return Ok(session),
        };
        let doubted = state.session.clone().filter(|it| !it.sender.is_closed());
        match dialled {
            Ok(link) => {
                state.backoff.reset();
                state.replaced = doubted;
                Ok(state.session.insert(Arc::new(Session::start(link))).clone())
            }
            Err(_) if let Some(session) = doubted => {
                session.calls.lock().is_doubted = false;
                Ok(session)
            }
            Err(error) => {
                if let Error::Connect { node, cause } = &error {
                    let until = Instant::now() + state.backoff.next_pause();
                    state.failure = Some((until, node.clone(), cause.clone()));
                }
                Err(error)
            }
        }
    }
}

impl<Response> DialState<Response> {
    fn known(&self) -> Option<Result<Arc<Session<Response>>, Error>> {
        match (&self.session, &self.failure) {
            (Some(session), _) if !session.sender.is_closed() => {
                (!session.calls.lock().is_doubted).then(|| Ok(session.clone()))
            }
            (_, Some((until, node, cause))) if Instant::now() < *until => {
                Some(Err(Error::Connect { node: node.clone(), cause: cause.clone() }))
            }
            _ => None,
        }
    }
}

impl<Response: DeserializeOwned + Send + 'static> Session<Response> {
    fn start(link: Link) -> Self {
        let (waiting, heard) = (HashMap::new(), Instant::now());
        let calls =
            Arc::new(Mutex::new(Calls { last_number: 0, waiting, heard, is_doubted: false }));
        tokio::spawn(Self::deliver(link.receiver, calls.clone()));
        Self { version: link.version, sender: link.sender, calls }
    }

    /// Returns `doubted` if a late answer shows that it is only slow.
    async fn once_cleared(doubted: Option<Arc<Self>>) -> Arc<Self> {
        let Some(session) = doubted else { return std::future::pending().await };
        while session.sender.is_closed() || session.calls.lock().is_doubted {
            tokio::time::sleep(FIRST_RETRY).await;
        }
        session
    }

    async fn deliver(mut receiver: Receiver, calls: Arc<Mutex<Calls<Response>>>) {
        while let Ok((number, response)) = receiver.receive::<(u64, Response)>().await {
            let mut calls = calls.lock();
            (calls.heard, calls.is_doubted) = (Instant::now(), false);
            if let Some(caller) = calls.waiting.remove(&number) {
                let _ = caller.send(response);
            }
        }
        // The link closed before this line, so a later call fails to send and does not wait.
        calls.lock().waiting.clear();
    }

    async fn call<Request: Serialize>(&self, request: &Request) -> Result<Response, Error> {
        let (caller, response) = oneshot::channel();
        let waiting = Waiting::register(&self.calls, caller)?;
        self.sender.send(&(waiting.number, request))?;
        response.await.map_err(|_| Error::Closed)
    }
}

impl<Response> Drop for Session<Response> {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// Frees a call's place however the call ends.
struct Waiting<'a, Response> {
    calls: &'a Mutex<Calls<Response>>,
    number: u64,
}

impl<'a, Response> Waiting<'a, Response> {
    fn register(
        calls: &'a Mutex<Calls<Response>>,
        caller: oneshot::Sender<Response>,
    ) -> Result<Self, Error> {
        let mut locked = calls.lock();
        if locked.waiting.len() >= CALLS {
            return Err(Error::Full);
        }
        locked.last_number += 1;
        let number = locked.last_number;
        locked.waiting.insert(number, caller);
        Ok(Self { calls, number })
    }
}

impl<Response> Drop for Waiting<'_, Response> {
    fn drop(&mut self) {
        self.calls.lock().waiting.remove(&self.number);
    }
}
