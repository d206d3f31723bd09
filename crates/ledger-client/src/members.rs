//! Which ledger nodes a client asks, as the ledger's members change.

use std::sync::{Arc, Mutex};

use quietmeter_transport::{Client, Credentials, Endpoint};

use crate::limits::MEMBERS_POLL;
use crate::message::{PROTOCOL, Request, Response, Success};
use crate::{LedgerClient, Peer};

pub(crate) type Connection = Client<Request, Response>;

/// Shared by the clones of one client.
pub(crate) struct Members {
    pub credentials: Credentials,
    state: Mutex<State>,
}

struct State {
    /// From the settings.
    configured: Vec<Peer>,
    /// What the ledger last said, if it has.
    told: Vec<Peer>,
    /// Never empty.
    connections: Arc<[Connection]>,
}

impl Members {
    pub fn new(credentials: Credentials, configured: Vec<Peer>) -> Self {
        let state = State { configured, told: Vec::new(), connections: [].into() };
        let members = Self { credentials, state: state.into() };
        members.revise(|_| false);
        members
    }

    /// One that stays with a single node.
    pub fn only(&self, node: &Connection) -> Self {
        let state =
            State { configured: Vec::new(), told: Vec::new(), connections: [node.clone()].into() };
        Self { credentials: self.credentials.clone(), state: state.into() }
    }

    pub fn connections(&self) -> Arc<[Connection]> {
        self.state.lock().expect("nothing panics under it").connections.clone()
    }

    /// `change` returns whether the ledger has just named its members. If not, the settings' nodes are
    /// asked too: a restored ledger can have quite other members than it had.
    fn revise(&self, change: impl FnOnce(&mut State) -> bool) {
        let mut state = self.state.lock().expect("nothing panics under it");
        let is_current = change(&mut state) && !state.told.is_empty();
        let State { configured, told, connections } = &*state;
        let has = |peers: &[Peer], peer: &Peer| peers.iter().any(|it| it.name == peer.name);
        // An address in the settings overrides the one that a member joined with.
        let settled = configured.iter().filter(|peer| !is_current || has(told, peer));
        let learnt = told.iter().filter(|peer| !has(configured, peer));
        let connect = |peer: &Peer| {
            let endpoint = Endpoint::from(peer.clone());
            let open = connections.iter().find(|open| *open.endpoint() == endpoint).cloned();
            open.unwrap_or_else(|| Client::new(self.credentials.clone(), endpoint, PROTOCOL))
        };
        state.connections = settled.chain(learnt).map(connect).collect();
    }
}

impl LedgerClient {
    /// Keeps this client and its clones on the ledger's present members. It never returns.
    pub async fn follow_members(self) {
        let asker = self.clone().with_patience(2 * MEMBERS_POLL);
        loop {
            let answer = asker.call(&Request::Members).await;
            self.members.revise(|state| {
                let Ok(Success::Members(members)) = answer else { return false };
                if members != state.told {
                    let names: Vec<_> = members.iter().map(|member| &member.name).collect();
                    tracing::info!(?names, "the ledger's members");
                }
                state.told = members;
                true
            });
            tokio::time::sleep(MEMBERS_POLL).await;
        }
    }

    /// Takes the ledger nodes that changed settings name. An empty list changes nothing.
    pub fn configure(&self, peers: Vec<Peer>) {
        if !peers.is_empty() {
            self.members.revise(|state| {
                state.configured = peers;
                false
            });
        }
    }
}
