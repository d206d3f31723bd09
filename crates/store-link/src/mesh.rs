//! Links to many store nodes, kept open, measured, and written to as seldom as possible.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_shardmap::{DiskMark, Incarnation, NodeId, ShardMap};
use quietmeter_store_core::Tick;
use quietmeter_transport::{Credentials, Endpoint, Role, Sender};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::dial::{News, keep_open};
use crate::health::Health;
use crate::limits::{BUSY_CHECK, IDLE_CHECK, LAST_PING_GAP};
use crate::wire::Frame;
use crate::{Inbox, Post};

pub enum MeshEvent<M> {
    Message(NodeId, M),
    /// The round trip in milliseconds, or `None` while the node cannot be reached.
    Distance(NodeId, Option<Tick>),
}

struct Peer {
    incarnation: Incarnation,
    endpoint: Endpoint,
    open: Option<Open>,
    /// What the owner was last told, if anything.
    told: Option<Option<Tick>>,
    /// Of the protocol, on the last link, if there has been one.
    version: Option<u16>,
    /// The highest that any process of the node has sent.
    mark: Option<DiskMark>,
    hurry: Arc<Notify>,
    _dialling: AbortOnDropHandle<()>,
}

struct Open {
    sender: Sender,
    health: Health,
    flush_by: Option<Instant>,
}

/// Receives messages of type `M`. Its owner loops: [`wait`](Self::wait), handle every
/// [`next_event`](Self::next_event), [`send`](Self::send), then [`flush`](Self::flush).
pub struct Mesh<M> {
    credentials: Credentials,
    /// Indexed by node.
    peers: Vec<Option<Peer>>,
    news: Post<(NodeId, News<M>)>,
    inbox: Inbox<(NodeId, News<M>)>,
    unflushed: Vec<NodeId>,
    next_check: Instant,
    /// The longest that a link goes without a ping.
    ping_gap: Duration,
}

impl<M: DeserializeOwned + Send + 'static> Mesh<M> {
    pub fn new(credentials: Credentials) -> Self {
        let (news, inbox) = Inbox::open();
        Self {
            credentials,
            peers: Vec::new(),
            news,
            inbox,
            unflushed: Vec::new(),
            next_check: Instant::now(),
            ping_gap: LAST_PING_GAP,
        }
    }

    /// For an owner that must soon know of a dead node even if it has nothing to send it.
    pub fn pinging_every(self, ping_gap: Duration) -> Self {
        Self { ping_gap, ..self }
    }

    /// Keeps links to exactly the `wanted` nodes, at their addresses in `map`.
    pub fn follow(&mut self, map: &ShardMap, wanted: &BTreeSet<NodeId>) {
        self.peers.resize_with(map.nodes().count().max(self.peers.len()), || None);
        for ((id, node), peer) in map.nodes().zip(&mut self.peers) {
            let spec = &node.spec;
            let former =
                peer.take_if(|peer| !wanted.contains(&id) || peer.endpoint.address != spec.address);
            if let Some(peer) = peer.as_mut().filter(|peer| peer.incarnation != node.incarnation) {
                // In a rolling restart the next node stops as soon as this one is ready.
                peer.incarnation = node.incarnation;
                peer.hurry.notify_one();
                // A machine that was reset has closed no link, and waits only briefly for its marks (S28).
                peer.open.iter_mut().for_each(|open| open.health.doubt());
                self.next_check = self.next_check.min(Instant::now());
            }
            if peer.is_none() && wanted.contains(&id) {
                let (name, address) = (spec.name.clone(), spec.address.clone());
                let endpoint = Endpoint { name, role: Role::Store, address };
                let hurry = Arc::new(Notify::new());
                let dialling = tokio::spawn(keep_open(
                    self.credentials.clone(),
                    id,
                    endpoint.clone(),
                    hurry.clone(),
                    self.news.clone(),
                ));
                let _dialling = AbortOnDropHandle::new(dialling);
                *peer = Some(Peer {
                    incarnation: node.incarnation,
                    endpoint,
                    open: None,
                    told: None,
                    version: None,
                    mark: former.filter(|it| it.endpoint.name == spec.name).and_then(|it| it.mark),
                    hurry,
                    _dialling,
                });
            }
        }
    }

    /// Cuts short the pause before the next dial, because the node has shown signs of life.
    pub fn redial(&mut self, node: NodeId) {
        self.peer(node).inspect(|peer| peer.hurry.notify_one());
    }

    /// Whether every node has been reached or has failed at least once.
    pub fn has_tried_all(&self) -> bool {
        self.peers.iter().flatten().all(|peer| peer.told.is_some())
    }

    /// The version of the protocol that `node` spoke when it was last reached.
    pub fn version(&self, node: NodeId) -> Option<u16> {
        self.peers.get(node.0 as usize)?.as_ref()?.version
    }

    /// By how much `node` is late for a ping, without end if it is out of reach. Call it often.
    pub fn hail(&mut self, now: Instant, node: NodeId) -> Duration {
        let Some(peer) = self.peer(node).filter(|it| it.told.is_some()) else {
            return Duration::ZERO;
        };
        let Some(open) = &mut peer.open else { return Duration::MAX };
        let lateness = open.health.hail(now);
        if open.ping_if_due(now, false) {
            self.next_check = self.next_check.min(now + BUSY_CHECK);
        }
        lateness
    }

    pub fn links_down(&self) -> usize {
        self.peers.iter().flatten().filter(|peer| peer.open.is_none()).count()
    }

    /// Queues a message that may wait up to `within` for others to the same node. Returns false if the
    /// link is down or full.
    pub fn send(
        &mut self,
        now: Instant,
        to: NodeId,
        message: &impl Serialize,
        within: Duration,
    ) -> bool {
        let Some(open) = self.open(to) else { return false };
        let due = now + within;
        let queued = open.sender.queue(&Frame::Message(message)).is_ok();
        match &mut open.flush_by {
            Some(flush_by) => *flush_by = due.min(*flush_by),
            None => {
                open.flush_by = Some(due);
                self.unflushed.push(to);
            }
        }
        queued
    }

    /// Writes to the links that are due, and says when to look again.
    pub fn flush(&mut self, now: Instant) -> Instant {
        let mut next_check = self.next_check;
        let mut next = now + IDLE_CHECK;
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.retain(|&node| {
            let Some(open) = self.open(node) else { return false };
            if let Some(due) = open.flush_by.filter(|&due| due > now) {
                next = next.min(due);
                return true;
            }
            open.flush_by = None;
            if open.ping_if_due(now, true) {
                next_check = next_check.min(now + BUSY_CHECK);
            }
            open.sender.flush();
            false
        });
        self.unflushed = unflushed;
        self.next_check = next_check;
        next.min(next_check)
    }

    /// Writes out everything that is queued.
    pub fn flush_all(&mut self) {
        let links = self.peers.iter().flatten().filter_map(|peer| peer.open.as_ref());
        links.for_each(|open| open.sender.flush());
    }

    /// Returns when something has arrived. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        self.inbox.wait().await;
    }

    pub fn next_event(&mut self, now: Instant) -> Option<MeshEvent<M>> {
        while let Some((node, news)) = self.inbox.take() {
            if let Some(event) = self.on_news(now, node, news) {
                return Some(event);
            }
        }
        // Only now, or a pong that has arrived and is still unread would count as missing.
        if now >= self.next_check {
            self.check_links(now);
        }
        None
    }

    fn on_news(&mut self, now: Instant, node: NodeId, news: News<M>) -> Option<MeshEvent<M>> {
        let ping_gap = self.ping_gap;
        let peer = self.peer(node)?;
        match news {
            News::Frame(Frame::Message(message)) => {
                peer.open.as_mut()?.health.on_message(now);
                return Some(MeshEvent::Message(node, message));
            }
            News::Frame(Frame::Pong) => peer.open.as_mut()?.health.on_pong(now),
            News::Frame(Frame::Ping) => {}
            News::Frame(Frame::Mark(mark)) => peer.mark = peer.mark.max(Some(mark)),
            News::Up { sender, handshake, version } => {
                if let Some(mark) = peer.mark {
                    let _ = sender.send(&Frame::<()>::Mark(mark));
                }
                peer.version = Some(version);
                let health = Health::new(now, handshake, ping_gap);
                peer.open = Some(Open { sender, health, flush_by: None });
                self.next_check = self.next_check.min(now + BUSY_CHECK);
            }
            News::Down => peer.open = None,
        }
        self.peer(node)?.news_of_distance(node)
    }

    fn check_links(&mut self, now: Instant) {
        let late = now - self.next_check;
        self.next_check = now + IDLE_CHECK.min(self.ping_gap);
        for open in self.peers.iter_mut().flatten().filter_map(|peer| peer.open.as_mut()) {
            open.health.excuse(late, now);
            // The pong is behind a long message.
            if open.health.awaits_pong() && open.sender.take_progress() {
                open.health.on_message(now);
            }
            if open.health.is_dead(now) {
                // TCP's own retries back off for minutes. A fresh dial finds a healed path at once.
                open.sender.close();
            }
            open.ping_if_due(now, false);
            if open.health.needs_watching() {
                self.next_check = now + BUSY_CHECK;
            }
        }
    }

    fn peer(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(node.0 as usize)?.as_mut()
    }

    fn open(&mut self, node: NodeId) -> Option<&mut Open> {
        self.peer(node)?.open.as_mut()
    }
}

impl Peer {
    fn news_of_distance<M>(&mut self, node: NodeId) -> Option<MeshEvent<M>> {
        let distance = self.open.as_ref().map(|open| open.health.round_trip().as_millis() as Tick);
        (self.told.replace(distance) != Some(distance))
            .then_some(MeshEvent::Distance(node, distance))
    }
}

impl Open {
    fn ping_if_due(&mut self, now: Instant, in_use: bool) -> bool {
        let due = self.health.start_ping(now, in_use);
        if due {
            self.sender.take_progress();
            // If the queue is full the ping is lost, and continued silence rightly ends the link.
            let _ = self.sender.send(&Frame::<()>::Ping);
        }
        due
    }
}
