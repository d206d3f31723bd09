//! Calls that need a new HTTP/2 connection at the same moment wait for one dial, as many as it will have room for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use quietmeter_mux::Client;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::sharing::Company;
use super::{Connections, Server, Way};

/// What RFC 9113 has a server allow at least, until one has said.
const USUAL_STREAMS: usize = 100;
/// An older dial may have met a balancer's dead member. No call joins it, and those that have join a second too.
const FRESH: Duration = Duration::from_secs(1);

/// An error is the system's number for it, if any, and its text.
type Outcome = Option<Result<Arc<Client>, (Option<i32>, String)>>;

/// One thread's dials to one server.
#[derive(Default)]
pub(super) struct Dials {
    /// Each with the number of calls that wait for it, and its start.
    open: Vec<(Company, usize, Instant, watch::Receiver<Outcome>)>,
    /// What the last connection allowed.
    streams: Option<usize>,
}

impl Dials {
    /// If there is none to join, the caller must dial, and tell those who join it.
    fn join(
        &mut self,
        company: Company,
    ) -> Result<watch::Receiver<Outcome>, watch::Sender<Outcome>> {
        self.open.retain(|(.., began, outcome)| {
            began.elapsed() < FRESH && outcome.has_changed().is_ok()
        });
        let room = self.streams.unwrap_or(USUAL_STREAMS);
        if let Some((_, calls, _, outcome)) =
            self.open.iter_mut().find(|it| it.0 == company && it.1 < room)
        {
            *calls += 1;
            return Ok(outcome.clone());
        }
        let (sender, outcome) = watch::channel(None);
        self.open.push((company, 1, Instant::now(), outcome));
        Err(sender)
    }
}

/// A new connection, and whether another call has dialled it. Without a `company` it is for this call alone.
pub(super) async fn dial(
    server: &Server,
    connections: &Mutex<Connections>,
    company: Option<Company>,
    may_join: bool,
) -> io::Result<(Way, bool)> {
    let (mut joined, mut has_failed) = (FuturesUnordered::new(), false);
    let followers = loop {
        let Some(company) = company.filter(|_| may_join && server.is_multiplexed()) else {
            break None;
        };
        let mut outcome = match connections.lock().dials.join(company) {
            Ok(outcome) => outcome,
            Err(followers) => break Some(followers),
        };
        joined.push(async move {
            outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone())
        });
        let patience = if joined.len() == 1 { FRESH } else { Duration::MAX };
        match timeout(patience, joined.next()).await.ok().flatten().flatten() {
            Some(Ok(client)) if client.has_room() => return Ok((Way::Shared(client), true)),
            // One failure says too little of the server.
            Some(Err((number, text))) if std::mem::replace(&mut has_failed, true) => {
                return Err(number.map_or(io::Error::other(text), io::Error::from_raw_os_error));
            }
            // It is full or slow, or its caller had less time than this one.
            _ => {}
        }
    };
    let tell = |outcome| followers.map(|it| it.send_replace(Some(outcome)));
    let connection = match server.backend.connect().await {
        Ok(connection) => connection,
        Err(error) => {
            tell(Err((error.raw_os_error(), error.to_string())));
            return Err(error);
        }
    };
    server.connected(&connection);
    let way = Way::from(connection);
    if let (Way::Shared(client), Some(company)) = (&way, company) {
        let mut connections = connections.lock();
        connections.shared.add(company, client.clone());
        connections.dials.streams = Some(client.most_streams());
        tell(Ok(client.clone()));
    }
    Ok((way, false))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures_util::future::join_all;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::BackendPool;
    use crate::upstream::{Backend, Pools};

    /// A server that allows 50 streams. Its `first` connection is served only if that gives it back.
    async fn served(first: fn(TcpStream) -> Option<TcpStream>) -> Pools {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let backend = Backend::new(&format!("h2c://{}", listener.local_addr().unwrap()), None);
        let pools =
            Pools::new(vec![BackendPool::new("a", vec![backend.unwrap()])], &[0; 32]).unwrap();
        tokio::spawn(async move {
            let mut first = Some(first);
            while let Ok((socket, _)) = listener.accept().await {
                let Some(socket) = first.take().unwrap_or(Some)(socket) else { continue };
                let greeting = h2::server::Builder::new()
                    .max_concurrent_streams(50)
                    .handshake::<_, bytes::Bytes>(socket);
                tokio::spawn(async {
                    let (mut connection, mut calls) = (greeting.await.unwrap(), Vec::new());
                    while let Some(call) = connection.accept().await {
                        calls.push(call);
                    }
                });
            }
        });
        pools
    }

    #[tokio::test]
    async fn a_dial_that_fails_or_hangs_costs_only_its_own_call() {
        let (fails, hangs): (fn(_) -> _, fn(_) -> _) =
            (|_| None, |it| (std::mem::forget(it), None).1);
        for first in [fails, hangs] {
            let pools = served(first).await;
            let (server, connections) = (pools.servers().next().unwrap(), &Mutex::default());
            let call = |_| dial(server, connections, Some(Company::Paid), true);
            let later = timeout(Duration::from_secs(60), join_all((0..20).map(call)));
            tokio::select! {
                biased;
                Ok(_) = call(0) => panic!("the first connection worked"),
                later = later => assert!(later.unwrap().iter().all(Result::is_ok)),
            }
        }
    }

    #[tokio::test]
    async fn a_crowd_of_calls_opens_only_the_connections_that_it_fills() {
        let pools = served(Some).await;
        let (server, connections) = (pools.servers().next().unwrap(), &Mutex::default());
        let call = async |_| {
            let way = dial(server, connections, Some(Company::Paid), true).await.unwrap().0;
            let Way::Shared(client) = way else { panic!("it speaks HTTP/2") };
            let head = [(":method", &b"GET"[..]), (":scheme", b"http"), (":path", b"/")];
            (client.request(head, true).unwrap(), client)
        };
        let calls = join_all((0..300).map(call)).await;
        assert_eq!(HashSet::<_>::from_iter(calls.iter().map(|it| Arc::as_ptr(&it.1))).len(), 6);
    }
}
