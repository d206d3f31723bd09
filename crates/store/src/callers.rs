//! Links that others opened to this node, and what each role may say on one.

use std::collections::HashMap;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, ShardMap};
use quietmeter_store_core::{Caller, PeerMessage, ReplicaAnswer, Reply, Request};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_store_link::{Inbox, Post};
use quietmeter_transport::{Credentials, Link, Role, Sender, serve};
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::limits::BACKLOG;

pub enum Heard {
    Request(Caller, Request),
    Peer(NodeId, PeerMessage),
    PeerConnected(NodeId),
}

enum News {
    Opened(Caller, Option<NodeId>, Sender, u16),
    Heard(Heard),
    Closed(Caller, Option<NodeId>),
}

/// The latest epoch in which a gateway or peer may write: so far `ahead` of what the ledger has `told` (K2).
#[derive(Clone)]
pub struct Latest {
    pub told: watch::Receiver<Epoch>,
    pub ahead: Epoch,
}

impl Latest {
    pub fn epoch(&self) -> Epoch {
        self.told.borrow().saturating_add(self.ahead)
    }
}

/// Dropping it ends every link.
pub struct Callers {
    inbox: Inbox<News>,
    full_since: Option<Instant>,
    /// Each with the version of the protocol on its link.
    senders: HashMap<Caller, (Sender, u16)>,
    /// Each store node's newest link.
    peers: HashMap<NodeId, Caller>,
    _accepting: AbortOnDropHandle<()>,
}

impl Callers {
    pub fn accept(
        listener: TcpListener,
        credentials: Credentials,
        maps: watch::Receiver<Arc<ShardMap>>,
        latest: Latest,
    ) -> Self {
        let (news, inbox) = Inbox::open();
        let mut last_caller = 0;
        let accepting = tokio::spawn(serve(listener, credentials, PROTOCOL, move |link| {
            last_caller += 1;
            let node = maps.borrow().node_named(&link.peer.name);
            attend(link, last_caller, node, news.clone(), latest.clone())
        }));
        Self {
            inbox,
            full_since: None,
            senders: HashMap::new(),
            peers: HashMap::new(),
            _accepting: AbortOnDropHandle::new(accepting),
        }
    }

    /// Returns when something has arrived. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        self.inbox.wait().await;
    }

    /// Whether messages come faster than they are handled.
    pub fn is_swamped(&mut self, now: Instant) -> bool {
        self.full_since = self.inbox.is_full().then(|| self.full_since.unwrap_or(now));
        self.full_since.is_some_and(|since| now >= since + BACKLOG)
    }

    pub fn next_heard(&mut self) -> Option<Heard> {
        loop {
            match self.inbox.take()? {
                News::Heard(heard) => return Some(heard),
                News::Opened(caller, node, sender, version) => {
                    self.senders.insert(caller, (sender, version));
                    if let Some(node) = node {
                        self.peers.insert(node, caller);
                        return Some(Heard::PeerConnected(node));
                    }
                }
                News::Closed(caller, node) => {
                    self.senders.remove(&caller);
                    let is_newest = |node: &_| self.peers.get(node) == Some(&caller);
                    if let Some(node) = node.filter(is_newest) {
                        self.peers.remove(&node);
                    }
                }
            }
        }
    }

    /// Like any message, the reply is lost if the link is closed or full.
    pub fn reply(&self, caller: Caller, reply: Reply) {
        let Some((sender, version)) = self.senders.get(&caller) else { return };
        let _ = sender.send(&Frame::Message(reply.for_version(*version)));
    }

    pub fn send_to_peer(&self, node: NodeId, message: PeerMessage) {
        let link = self.peers.get(&node).and_then(|caller| self.senders.get(caller));
        link.map(|(sender, version)| sender.send(&Frame::Message(message.for_version(*version))));
    }
}

/// `node` is the store node that has the caller's name, if there is one.
async fn attend(
    mut link: Link,
    caller: Caller,
    node: Option<NodeId>,
    inbox: Post<News>,
    latest: Latest,
) {
    let role = link.peer.role;
    let node = node.filter(|_| role == Role::Store);
    inbox.send(News::Opened(caller, node, link.sender.clone(), link.version)).await;
    match (role, node) {
        (Role::Gateway | Role::Operator, _) => {
            let (sender, mut allowed) = (link.sender.clone(), 0);
            let permit = |request: Request| {
                if request.is_audit() != (role == Role::Operator) {
                    return Err(Forbidden);
                }
                let epoch = request.latest_epoch();
                if epoch > allowed {
                    allowed = latest.epoch();
                }
                if epoch <= allowed {
                    return Ok(Some(Heard::Request(caller, request)));
                }
                if let Request::Ask { tag, .. } = request {
                    // It may be this node that is behind, and others can then make the majority.
                    let reply = Reply { tag, view: 0, answer: ReplicaAnswer::NotVoting };
                    let _ = sender.send(&Frame::Message(reply));
                }
                Ok(None)
            };
            relay(&mut link, &inbox, permit).await;
        }
        (Role::Store, Some(node)) => {
            relay(&mut link, &inbox, |message| Ok(Some(Heard::Peer(node, message)))).await;
        }
        // It may be newer than this node's map, and will dial again.
        (Role::Store, None) => {}
        (Role::Ledger | Role::Billing, _) => {
            tracing::warn!(%role, "this role may not use the store")
        }
    }
    inbox.send(News::Closed(caller, node)).await;
}

/// A message that the caller's role may not send.
struct Forbidden;

/// Passes on what `permit` makes of each message, until the link ends or one is forbidden.
async fn relay<M: DeserializeOwned>(
    link: &mut Link,
    inbox: &Post<News>,
    mut permit: impl FnMut(M) -> Result<Option<Heard>, Forbidden>,
) {
    while let Ok(frame) = link.receiver.receive().await {
        match frame {
            Frame::Message(message) => match permit(message) {
                Ok(Some(heard)) => inbox.send(News::Heard(heard)).await,
                Ok(None) => {}
                Err(Forbidden) => {
                    return tracing::warn!(role = %link.peer.role, "a request is not this role's");
                }
            },
            Frame::Ping => drop(link.sender.send(&Frame::<()>::Pong)),
            Frame::Pong => {}
        }
    }
}
