//! Calls that need a new HTTP/2 connection at the same moment wait for one dial, as many as it will have room for.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_mux::Client;
use tokio::sync::watch;

use super::sharing::Company;
use super::{Connections, Server, Way};

/// What RFC 9113 has a server allow at least, until one has said.
const USUAL_STREAMS: usize = 100;

/// An error is the system's number for it, if any, and its text.
type Outcome = Option<Result<Arc<Client>, (Option<i32>, String)>>;

/// One thread's dials to one server.
#[derive(Default)]
pub(super) struct Dials {
    /// Each with the number of calls that wait for it.
    open: Vec<(Company, usize, watch::Receiver<Outcome>)>,
    /// What the last connection allowed.
    streams: Option<usize>,
}

impl Dials {
    /// If there is none to join, the caller must dial, and tell those who join it.
    fn join(
        &mut self,
        company: Company,
    ) -> Result<watch::Receiver<Outcome>, watch::Sender<Outcome>> {
        self.open.retain(|(.., outcome)| outcome.has_changed().is_ok());
        let room = self.streams.unwrap_or(USUAL_STREAMS);
        if let Some((_, calls, outcome)) =
            self.open.iter_mut().find(|it| it.0 == company && it.1 < room)
        {
            *calls += 1;
            return Ok(outcome.clone());
        }
        let (sender, outcome) = watch::channel(None);
        self.open.push((company, 1, outcome));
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
    let followers = loop {
        let Some(company) = company.filter(|_| may_join && server.is_multiplexed()) else {
            break None;
        };
        let mut outcome = match connections.lock().dials.join(company) {
            Ok(outcome) => outcome,
            Err(followers) => break Some(followers),
        };
        match outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) {
            Some(Ok(client)) if client.has_room() => return Ok((Way::Shared(client), true)),
            Some(Err((number, text))) => {
                return Err(number.map_or(io::Error::other(text), io::Error::from_raw_os_error));
            }
            // It is full, or its caller had less time than this one.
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
    use tokio::net::TcpListener;

    use super::*;
    use crate::BackendPool;
    use crate::upstream::{Backend, Pools};

    #[tokio::test]
    async fn a_crowd_of_calls_opens_only_the_connections_that_it_fills() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let backend = Backend::new(&format!("h2c://{}", listener.local_addr().unwrap()), None);
        let pools =
            Pools::new(vec![BackendPool::new("a", vec![backend.unwrap()])], &[0; 32]).unwrap();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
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
