//! Which of a server's HTTP/2 connections a call takes.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_mux::Client;
use tokio::time::timeout;

use crate::limits;

/// A connection that has been silent for longer must answer a ping before it is given a call.
const TRUSTED_SILENCE: Duration = Duration::from_millis(100);
/// Past so many connections on one thread, a call takes one that is held up and does not open another.
const HELD_UP_CONNECTIONS: usize = 16;

/// Which requests share a connection. A server may answer one that it dislikes by closing
/// the whole connection, as nginx does for a long field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Company {
    Paid,
    Unpaid,
}

/// Calls take the first that suits, so the others fall idle and close.
#[derive(Default)]
pub(super) struct Sharing(Vec<(Company, Arc<Client>)>);

impl Sharing {
    /// A server bounds what it holds for one connection. Node.js resets its new streams past 10 MB.
    pub fn choose(&self, company: Company) -> Option<Arc<Client>> {
        let theirs = self.0.iter().filter(|it| it.0 == company).map(|(_, client)| client);
        let mut usable = theirs.filter(|it| it.has_room() && it.is_responsive()).enumerate();
        let suits = usable.find(|(at, it)| at + 1 == HELD_UP_CONNECTIONS || !it.holds_a_reply_up());
        suits.map(|(_, client)| client.clone())
    }

    /// The `silent` one gets no more calls, and closes after its last.
    pub fn add(&mut self, company: Company, client: Arc<Client>, silent: Option<&Arc<Client>>) {
        self.0.retain(|(_, it)| !silent.is_some_and(|silent| Arc::ptr_eq(it, silent)));
        self.0.push((company, client));
    }

    pub fn forget_closed(&mut self) {
        self.0.retain(|(_, client)| client.is_open());
    }
}

/// A request that is written to a dead connection may have run, for all that anyone can tell, and is charged.
pub(super) async fn is_alive(client: &Client) -> bool {
    timeout(limits::CROSSING_TIME, client.sign_of_life(TRUSTED_SILENCE)).await == Ok(Ok(()))
}
