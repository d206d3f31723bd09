//! The loop that feeds a node and carries out what it decides.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_disk::{Disk, Fatal, Room};
use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, ShardMap};
use quietmeter_store_core::{Node, Output, PeerMessage, Question, Request, Tenancy, Tick};
use quietmeter_store_link::{Clock, Mesh, MeshEvent};
use quietmeter_transport::{Credentials, Rest};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::callers::{Callers, Heard, Latest};
use crate::commits::Commits;
use crate::from_peers::FromPeers;
use crate::ledger::Ledger;
use crate::limits::{
    DRAIN, GATEWAYS_REDIAL, HUNG_POLL, PEER_PING, PEER_TURN, SEAL_INTERVAL, SEARCHES_IN_A_ROW,
    STABLE, USAGE_INTERVAL,
};
use crate::metrics::{Metrics, record_usage};
use crate::restarts::Restarts;
use crate::searches::{Searched, Searches};

/// Why a life ended.
pub enum End {
    Shutdown,
    Superseded,
    LedgerRestored,
    DiskFailed(Fatal),
}

impl End {
    /// Why `map` no longer names this process.
    fn unseated(map: &ShardMap, id: NodeId) -> Self {
        // A process draws its nonce at random, and a restore sets it to zero.
        let is_restored = map.is_restoring() || map.node(id).is_none_or(|node| node.nonce == 0);
        if is_restored { Self::LedgerRestored } else { Self::Superseded }
    }
}

pub struct Serving {
    id: NodeId,
    node: Node<Disk>,
    clock: Clock,
    ledger: Ledger,
    latest: Latest,
    callers: Callers,
    searches: Searches,
    peers: Mesh<PeerMessage>,
    from_peers: FromPeers,
    /// How many former shards' holders are among `peers` (M6).
    leaving: usize,
    /// The node's readiness, as of its [`Node::attended`].
    readiness: (u64, bool),
    commits: Commits,
    outputs: Vec<Output>,
    metrics: Metrics,
    next_usage: Instant,
    next_seal: Instant,
}

impl Serving {
    pub fn new(
        id: NodeId,
        disk: Disk,
        mut ledger: Ledger,
        listener: TcpListener,
        credentials: Credentials,
        epochs_ahead: Epoch,
        tenancy: Tenancy,
    ) -> Self {
        let map = ledger.maps.borrow_and_update().clone();
        let latest = Latest { told: ledger.epochs.clone(), ahead: epochs_ahead };
        let mut serving = Self {
            id,
            node: Node::new(0, id, rand::random(), map.clone(), disk, tenancy),
            clock: Clock::start(),
            callers: Callers::accept(
                listener,
                credentials.clone(),
                ledger.maps.clone(),
                latest.clone(),
            ),
            latest,
            peers: Mesh::new(credentials).pinging_every(PEER_PING),
            ledger,
            searches: Searches::new(),
            from_peers: FromPeers::default(),
            leaving: 0,
            readiness: (0, false),
            commits: Commits::new(),
            outputs: Vec::new(),
            metrics: Metrics::register(),
            next_usage: Instant::now(),
            next_seal: Instant::now(),
        };
        serving.node.await_gateways(GATEWAYS_REDIAL.as_millis() as Tick);
        serving.follow(&map);
        serving
    }

    /// `disk_news` is notified when the disk has finished something.
    pub async fn run(
        mut self,
        disk_news: &Notify,
        rest: &Rest,
        restarts: &mut Restarts,
        ready: &watch::Sender<bool>,
        shutdown: &CancellationToken,
    ) -> (End, Tenancy) {
        let end = self.serve_until_end(disk_news, rest, restarts, ready, shutdown).await;
        let tenancy = self.node.tenancy().clone();
        if !matches!(end, End::DiskFailed(_)) {
            drop((self.callers, self.peers));
            let disk = self.node.stop();
            let stopped = tokio::task::spawn_blocking(|| disk.stop()).await;
            if let Err(error) = stopped.expect("stopping a disk does not panic") {
                tracing::error!("{error}: its log shows the order of the last calls until a start");
            }
        }
        (end, tenancy)
    }

    async fn serve_until_end(
        &mut self,
        disk_news: &Notify,
        rest: &Rest,
        restarts: &mut Restarts,
        ready: &watch::Sender<bool>,
        shutdown: &CancellationToken,
    ) -> End {
        let mut alarm = std::pin::pin!(sleep_until(Instant::now()));
        let mut stopping = std::pin::pin!(shutdown.cancelled());
        let mut stop_by = None;
        let mut ready_since = None;
        loop {
            tokio::select! {
                biased;
                () = &mut stopping, if stop_by.is_none() => stop_by = Some(Instant::now() + DRAIN),
                Ok(()) = self.ledger.maps.changed() => self.on_map(),
                Ok(()) = self.ledger.epochs.changed() => self.on_epoch(),
                Ok(()) = self.ledger.schedules.changed() => {
                    self.node.on_schedule(self.ledger.schedules.borrow_and_update().clone());
                }
                Some((member, latest)) = self.ledger.marks.recv() => {
                    self.node.on_mark(self.clock.tick_at(Instant::now()), member, latest);
                }
                searched = self.searches.next() => self.on_searched(searched),
                () = disk_news.notified() => {}
                () = self.callers.wait(), if stop_by.is_none() => {}
                () = self.peers.wait() => {}
                () = &mut alarm => {}
                () = tokio::task::yield_now(), if !self.from_peers.is_empty() => {}
            }
            let now = Instant::now();
            if stop_by.is_none() {
                self.hear_callers(now);
            }
            let next = match self.serve(now).await {
                Ok(next) => next,
                Err(end) => return end,
            };
            if stop_by.is_some_and(|stop_by| now >= stop_by || self.commits.is_idle()) {
                self.peers.flush_all();
                // Lets the links write the last replies.
                tokio::task::yield_now().await;
                return End::Shutdown;
            }

            if self.commits.hangs_at().is_some_and(|at| now >= at) {
                ready_since = None;
                ready.send_replace(false);
                if let Err(end) = self.outwait_disk(shutdown) {
                    return end;
                }
                // The replies that the sync has released are still to be sent.
                alarm.as_mut().reset(now);
                continue;
            }

            let is_ready = self.readiness.1 && stop_by.is_none();
            if is_ready != ready_since.is_some() {
                tracing::info!(ready = is_ready, "the node's readiness changed");
                ready_since = is_ready.then_some(now);
                ready.send_replace(is_ready);
            }
            // Damage may have been found since the readiness was worked out.
            if is_ready && self.node.storage().awaits_repair() && self.node.is_ready() {
                self.node.storage().repaired();
            }
            if ready_since.is_some_and(|since| now >= since + STABLE) {
                restarts.clear();
            }
            rest.until(self.commits.next_cycle().into_std());
            alarm.as_mut().reset(stop_by.map_or(next, |stop_by| stop_by.min(next)));
        }
    }

    /// Holds up the whole runtime, as a sync that hangs on this thread does. A node that went on
    /// answering pings would count as a source, and never be benched.
    fn outwait_disk(&mut self, shutdown: &CancellationToken) -> Result<(), End> {
        tracing::error!("a sync has hung: this node is silent until it returns");
        while self.commits.hangs_at().is_some() {
            if shutdown.is_cancelled() {
                return Err(End::Shutdown);
            }
            std::thread::sleep(HUNG_POLL);
            self.poll_disk(Instant::now())
                .inspect_err(|_| self.metrics.disk_failures.increment(1))?;
        }
        Ok(())
    }

    fn on_map(&mut self) {
        let map = self.ledger.maps.borrow_and_update().clone();
        self.node.on_map(self.clock.tick_at(Instant::now()), map.clone());
        self.follow(&map);
    }

    /// Links go only to nodes that share a shard, so their number does not grow with the cluster.
    fn follow(&mut self, map: &Arc<ShardMap>) {
        let leaving = Vec::from_iter(self.node.shards_leaving().filter_map(|id| map.shard(id)));
        self.leaving = leaving.len();
        self.metrics.shards_leaving.set(self.leaving as f64);
        let shards = map.shards_of(self.id).map(|(_, shard)| shard).chain(leaving);
        let inherited = map.heirs().iter().filter(|(_, heir)| heir.to == self.id);
        let shards = shards.chain(inherited.filter_map(|(id, _)| map.shard(*id)));
        let seats = shards.flat_map(|shard| &shard.seats);
        let others = seats.map(|seat| seat.member.node).filter(|&node| node != self.id);
        self.peers.follow(map, &others.collect());
    }

    fn on_epoch(&mut self) {
        self.node.on_epoch(*self.ledger.epochs.borrow_and_update());
    }

    /// Gateways take spends of this epoch and the last, so earlier ones are all but complete.
    fn seal_if_due(&mut self, now: Instant) {
        let epoch = *self.ledger.epochs.borrow();
        if now >= self.next_seal && epoch > 0 {
            self.next_seal = now + SEAL_INTERVAL;
            self.node.storage().seal_below(epoch - 1);
        }
    }

    /// Takes other finished searches too, so that their votes share a sync.
    fn on_searched(&mut self, first: Searched) {
        let tick = self.clock.tick_at(Instant::now());
        let more = std::iter::from_fn(|| self.searches.try_next()).take(SEARCHES_IN_A_ROW);
        for Searched { search, took, findings } in std::iter::once(first).chain(more) {
            self.node.on_searched(tick, &search, took, findings);
        }
    }

    fn hear_callers(&mut self, now: Instant) {
        let overloaded = self.node.storage().is_backlogged() || self.commits.is_late(now);
        self.node.set_overloaded(overloaded);
        let has_room = self.node.storage().has_room_for_pages();
        self.node.set_room_for_pages(has_room);
        self.metrics.overloaded.set(u8::from(overloaded));

        let tick = self.clock.tick_at(now);
        let (mut requests, mut has_claims) = (0, false);
        while let Some(heard) = self.callers.next_heard() {
            match heard {
                Heard::Request(caller, request) => {
                    requests += 1;
                    if let Request::Ask { question: Question::Claim(_), .. } = request {
                        has_claims = true;
                        self.commits.note_claim(now, caller);
                    }
                    self.node.on_request(tick, caller, request);
                }
                Heard::Peer(node, message)
                    if !self.callers.is_news(now, &self.ledger.maps.borrow(), node, &message) => {}
                Heard::Peer(node, message) => self.from_peers.push(node, message),
                Heard::PeerConnected(node) => self.peers.redial(node),
                Heard::Mark(mark) => self.node.on_shown_mark(tick, mark),
            }
        }
        self.metrics.requests.increment(requests.into());
        self.commits.note_load(now, requests, has_claims, self.node.open_records_lately());
    }

    fn hear_peer(&mut self, tick: Tick, node: NodeId, mut message: PeerMessage) {
        if message.latest_epoch() > self.latest.epoch() {
            return;
        }
        if let PeerMessage::Fetched { fetched, .. } = &mut message
            && self.node.storage().room() == Room::Spent
        {
            fetched.drop_portion();
        }
        self.metrics.count_copies(&message);
        self.node.on_peer(tick, node, message);
    }

    /// Votes go first, and peers get the rest of the cycle. Their portions come for all shards at once,
    /// and each can take milliseconds.
    async fn serve(&mut self, began: Instant) -> Result<Instant, End> {
        let next = self.step(began)?;
        if self.from_peers.is_empty() {
            return Ok(next);
        }
        tokio::task::yield_now().await;
        let mut now = Instant::now();
        let turn_ends = self.commits.next_cycle().max(now + PEER_TURN.max((now - began) / 2));
        while (now < turn_ends || self.from_peers.is_overfull())
            && let Some((node, message)) = self.from_peers.pop()
        {
            self.hear_peer(self.clock.tick_at(now), node, message);
            now = Instant::now();
        }
        self.step(now)
    }

    /// Does all that is due, and says when to look again.
    fn step(&mut self, now: Instant) -> Result<Instant, End> {
        let tick = self.clock.tick_at(now);
        while let Some(event) = self.peers.next_event(now) {
            match event {
                MeshEvent::Message(node, message) => self.from_peers.push(node, message),
                MeshEvent::Distance(node, distance) => {
                    self.node.on_link(tick, node, distance);
                    self.metrics.peers_down.set(self.peers.links_down() as f64);
                }
            }
        }
        self.node.tick(tick);
        self.seal_if_due(now);
        let now = self.sync(now).inspect_err(|_| self.metrics.disk_failures.increment(1))?;
        self.carry_out(now)?;
        if now >= self.next_usage {
            self.next_usage = now + USAGE_INTERVAL;
            let usage = self.node.storage().usage();
            let free = if usage.room == Room::Ample { usage.space.free } else { 0 };
            self.ledger.report_room(usage.sealed_bytes + usage.table_bytes, free);
            record_usage(usage);
            self.metrics.shards_aside.set(self.node.shards_set_aside().count() as f64);
            self.metrics.home_shards.set(self.node.home_shards() as f64);
        }
        if self.readiness.0 != self.node.attended() {
            self.readiness = (self.node.attended(), self.node.is_ready());
            if self.leaving > 0 && self.leaving != self.node.shards_leaving().count() {
                let map = self.ledger.maps.borrow().clone();
                self.follow(&map);
            }
        }
        let next = self.peers.flush(now).min(self.clock.instant_of(self.node.next_tick()));
        let disk = self.node.storage().next_poll().map(Instant::from_std);
        Ok(self
            .commits
            .due()
            .into_iter()
            .chain(self.commits.hangs_at())
            .chain(disk)
            .chain([self.next_usage])
            .fold(next, Instant::min))
    }

    /// Releases the replies whose writes are durable, and commits the writes that others wait for.
    /// Returns the time afterwards.
    fn sync(&mut self, mut now: Instant) -> Result<Instant, End> {
        self.poll_disk(now)?;
        if self.commits.begin_if_due(now, self.node.storage()) {
            now = Instant::now();
            self.poll_disk(now)?;
        }
        Ok(now)
    }

    fn poll_disk(&mut self, now: Instant) -> Result<(), End> {
        let tick = self.clock.tick_at(now);
        let durable = self.node.storage().poll().map_err(End::DiskFailed)?;
        for damaged in self.node.storage().take_damage() {
            self.node.on_damage(tick, damaged);
        }
        if let Some((barrier, took)) = self.commits.take_finished(now, durable) {
            self.metrics.sync_seconds.record(took);
            self.node.synced(tick, barrier);
        }
        if let Some(barrier) = self.node.wants_sync() {
            self.commits.want(barrier);
        }
        Ok(())
    }

    fn carry_out(&mut self, now: Instant) -> Result<(), End> {
        self.outputs.extend(self.node.outputs());
        for output in self.outputs.drain(..) {
            match output {
                Output::Reply(caller, reply) => {
                    self.callers.reply(caller, reply, self.node.synced_mark())
                }
                Output::Peer(node, message) if self.callers.send_portion(now, node, &message) => {}
                Output::Peer(node, message) => {
                    // A peer with a newer map may be one that this node does not dial yet.
                    if !self.peers.send(now, node, &message, Duration::ZERO) {
                        self.callers.send_to_peer(node, message);
                    }
                }
                Output::Search(search) => {
                    let reads = self.node.storage().search(search.slot, search.epochs.clone());
                    let begin_by = self.clock.instant_of(search.begin_by).into_std();
                    self.searches.begin(search, reads, begin_by);
                }
                Output::Ledger(command) => self.ledger.report(command),
                Output::Mark(report) => self.ledger.report_mark(report),
                Output::Outdated => tracing::error!(
                    "this node has run on a later disk than this one: it counts as empty until it \
                     has copied from the other replicas, and nothing on it is erased"
                ),
                Output::Forked => tracing::error!(
                    "the ledger has lost a change of the shard map that this disk holds, so its disks \
                     were put back to an earlier state: this node takes no map from it. Restore the \
                     ledger as docs/recover.md says"
                ),
                Output::Damaged(damaged) => {
                    self.readiness.1 = false;
                    self.metrics.damage.increment(1);
                    tracing::error!("{damaged}: copying them from the other replicas");
                }
                Output::Superseded => {
                    return Err(End::unseated(&self.ledger.maps.borrow(), self.id));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_shardmap::{Command, NodeSpec, Restoration, Topology};

    use super::*;

    #[test]
    fn a_restored_ledger_is_told_from_a_newer_process() {
        let spec =
            |n| NodeSpec { name: format!("s{n}"), region: format!("r{n}"), address: "-".into() };
        let nodes = (0..3).map(spec).collect();
        let topology = Topology { nodes, replicas: 3, shards: Some(1), round_trips: Vec::new() };
        let (mut map, node) = (ShardMap::found(&topology).unwrap(), NodeId(0));
        map.apply(&Command::Start { node, nonce: 7, after: 0 }).unwrap();
        assert!(matches!(End::unseated(&map, node), End::Superseded));
        let map = map.restored(&Restoration { version: 1000, ..Default::default() }).unwrap();
        for node in [node, NodeId(3)] {
            assert!(matches!(End::unseated(&map, node), End::LedgerRestored));
        }
    }
}
