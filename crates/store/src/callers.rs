//! Links that others opened to this node, and what each role may say on one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{DiskMark, NodeId, ShardId, ShardMap};
use quietmeter_store_core::limits::PORTIONS_UNDER_WAY;
use quietmeter_store_core::{
    BACKLOGS_SINCE, Caller, PeerMessage, ReplicaAnswer, Reply, Request, Tag,
};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_store_link::{Inbox, Post};
use quietmeter_transport::{Credentials, Identity, Link, Role, Sender, serve};
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::limits::PORTION_UNDER_WAY;

pub enum Heard {
    Request(Caller, Request),
    Peer(NodeId, PeerMessage),
    PeerConnected(NodeId),
    /// From a gateway (S28).
    Mark(DiskMark),
}

enum News {
    Opened(Caller, Option<NodeId>, Way),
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

/// The way back to a caller.
struct Way {
    sender: Sender,
    peer: Identity,
    /// Of the protocol.
    version: u16,
    /// The last that it was sent. Only gateways are sent any.
    mark: Option<DiskMark>,
}

type Fetch = (Tag, Option<Instant>);

/// Dropping it ends every link.
pub struct Callers {
    inbox: Inbox<News>,
    maps: watch::Receiver<Arc<ShardMap>>,
    senders: HashMap<Caller, Way>,
    /// Each store node's links, newest last. Of dials that overlap, it may keep one that opened here earlier.
    peers: HashMap<NodeId, Vec<Caller>>,
    /// The last few fetches of each shard on each peer's link, and when a portion went back for each.
    fetches: HashMap<(Caller, ShardId), VecDeque<Fetch>>,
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
        let (mut last_caller, names) = (0, maps.clone());
        let accepting = tokio::spawn(serve(listener, credentials, PROTOCOL, move |link| {
            last_caller += 1;
            let node = names.borrow().node_named(&link.peer.name);
            attend(link, last_caller, node, news.clone(), latest.clone())
        }));
        Self {
            inbox,
            maps,
            senders: HashMap::new(),
            peers: HashMap::new(),
            fetches: HashMap::new(),
            _accepting: AbortOnDropHandle::new(accepting),
        }
    }

    /// Returns when something has arrived. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        self.inbox.wait().await;
    }

    pub fn next_heard(&mut self) -> Option<Heard> {
        loop {
            match self.inbox.take()? {
                News::Heard(Heard::Request(operator, Request::RollCall)) => {
                    self.call_roll(operator)
                }
                News::Heard(Heard::Request(gateway, Request::Present { tag, is_sure })) => {
                    self.tell_present(tag, gateway, is_sure)
                }
                News::Heard(heard) => return Some(heard),
                News::Opened(caller, node, way) => {
                    self.senders.insert(caller, way);
                    if let Some(node) = node {
                        self.peers.entry(node).or_default().push(caller);
                        return Some(Heard::PeerConnected(node));
                    }
                }
                News::Closed(caller, node) => {
                    self.senders.remove(&caller);
                    if node.is_some() {
                        self.fetches.retain(|(link, _), _| *link != caller);
                    }
                    if let Some(links) = node.and_then(|node| self.peers.get_mut(&node)) {
                        links.retain(|link| *link != caller);
                    }
                }
            }
        }
    }

    /// S29. The tag names the operator, so the node has nothing to remember.
    fn call_roll(&self, operator: Caller) {
        let view = self.maps.borrow().version();
        let call = Frame::Message(Reply { tag: operator, view, answer: ReplicaAnswer::RollCall });
        for way in self.senders.values() {
            if way.peer.role == Role::Gateway && way.version >= BACKLOGS_SINCE {
                let _ = way.sender.send(&call);
            }
        }
    }

    fn tell_present(&self, operator: Caller, gateway: Caller, is_sure: bool) {
        if let (Some(to), Some(from)) = (self.senders.get(&operator), self.senders.get(&gateway))
            && to.peer.role == Role::Operator
            && to.version >= BACKLOGS_SINCE
        {
            let answer = ReplicaAnswer::Present { gateway: from.peer.name.clone(), is_sure };
            let _ = to.sender.send(&Frame::Message(Reply { tag: 0, view: 0, answer }));
        }
    }

    /// Like any message, the reply is lost if the link is closed or full. `mark` is the disk's, as synced.
    pub fn reply(&mut self, caller: Caller, reply: Reply, mark: Option<DiskMark>) {
        let Some(way) = self.senders.get_mut(&caller) else { return };
        if let Some(news) = mark.filter(|_| way.peer.role == Role::Gateway && mark > way.mark) {
            let Ok(()) = way.sender.queue(&Frame::<()>::Mark(news)) else { return };
            way.mark = mark;
        }
        let answer = match reply.answer {
            ReplicaAnswer::AuditedTorn(audit) if way.version < BACKLOGS_SINCE => {
                ReplicaAnswer::Audited(audit)
            }
            answer => answer,
        };
        let _ = way.sender.send(&Frame::Message(Reply { answer, ..reply }));
    }

    /// Notes a fetch that came over the peer's own link. Returns false if it asks again for a portion
    /// that will arrive unless that link ends.
    pub fn is_news(
        &mut self,
        now: Instant,
        map: &ShardMap,
        node: NodeId,
        message: &PeerMessage,
    ) -> bool {
        let (&PeerMessage::Fetch { tag, shard, .. }, Some(caller)) = (message, self.link_of(node))
        else {
            return true;
        };
        if map.shard(shard).is_none() {
            return true;
        }
        let fetches = self.fetches.entry((caller, shard)).or_default();
        let is_under_way = fetches.iter().any(|(asked, sent)| {
            *asked == tag && sent.is_some_and(|at| now < at + PORTION_UNDER_WAY)
        });
        if !is_under_way {
            fetches.retain(|(asked, _)| *asked != tag);
            fetches.push_front((tag, None));
            fetches.truncate(PORTIONS_UNDER_WAY);
        }
        !is_under_way
    }

    /// Sends a portion over its reader's own link, if it was asked for there. Returns false otherwise.
    ///
    /// The reader sees the bytes come, however slowly. On this node's link a portion would hold up the
    /// pings, and the reader would be taken for dead.
    pub fn send_portion(&mut self, now: Instant, node: NodeId, message: &PeerMessage) -> bool {
        if let PeerMessage::Fetched { tag, shard, fetched } = message
            && fetched.is_portion()
            && let Some(caller) = self.link_of(node)
            && let Some(Way { sender, .. }) = self.senders.get(&caller)
            && let Some(fetches) = self.fetches.get_mut(&(caller, *shard))
            && let Some((_, sent @ None)) = fetches.iter_mut().find(|(asked, _)| asked == tag)
        {
            *sent = sender.send(&Frame::Message(message)).ok().map(|()| now);
            return true;
        }
        false
    }

    fn link_of(&self, node: NodeId) -> Option<Caller> {
        self.peers.get(&node)?.last().copied()
    }

    pub fn send_to_peer(&self, node: NodeId, message: PeerMessage) {
        let link = self.link_of(node).and_then(|caller| self.senders.get(&caller));
        link.map(|way| way.sender.send(&Frame::Message(message)));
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
    let (peer, version) = (link.peer.clone(), link.version);
    let way = Way { sender: link.sender.clone(), peer, version, mark: None };
    inbox.send(News::Opened(caller, node, way)).await;
    match (role, node) {
        (Role::Gateway | Role::Operator | Role::Observer, _) => {
            let (sender, mut allowed) = (link.sender.clone(), 0);
            let permit = |request: Request| {
                if request.is_audit() != (role != Role::Gateway) {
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
            // A store node could otherwise condemn the disks of shards that are not its own (S19).
            Frame::Mark(mark) if link.peer.role == Role::Gateway => {
                inbox.send(News::Heard(Heard::Mark(mark))).await
            }
            Frame::Pong | Frame::Mark(_) => {}
        }
    }
}
