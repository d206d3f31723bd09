//! S29: what a gateway has acted on, and a seat has yet to confirm.
//!
//! A call waits only for the nearest majority. The other seats get its claim and its settlement from
//! here, in batches, so that the loss of that majority's disks forgets nothing.

use std::collections::{BTreeMap, VecDeque};

use quietmeter_shardmap::{NodeId, Shard, ShardId, ShardMap};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::links::Links;
use crate::limits::{
    ASSURANCE_GAP, BATCH_BYTES, BATCH_GAP, BATCH_SLACK, BATCHES_UNDER_WAY, MAX_BACKLOG_BYTES,
    MAX_FETCH_RESEND, RESEND, SWEPT_WITHIN,
};
use crate::{Effect, Noted, Notice, Request, Slot, Tag, Tick};

#[derive(Default)]
struct Batch {
    notices: FxHashMap<Slot, Notice>,
    bytes: usize,
    /// `None` while it still takes notices.
    sent: Option<Sent>,
    /// It is answered once this batch and all before it have been confirmed.
    roll_call: Option<Tag>,
    is_confirmed: bool,
}

#[derive(Clone, Copy)]
struct Sent {
    tag: Tag,
    first: Tick,
    again: Tick,
}

/// Whether a node holds all that any process of this gateway has acted on, but for its queue.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Assurance {
    /// It may lack something from before now, which the next tick will date.
    Shaken,
    /// It may lack something from before this time, until it has copied that from its peers.
    Since(Tick),
    Sure,
}

struct Queue {
    batches: VecDeque<Batch>,
    bytes: usize,
    /// No new batch leaves before this, unless it is full.
    rests_until: Tick,
    assurance: Assurance,
    /// While it is not sure: the only shards in which the node may lack something, if that is known.
    doubted: Option<FxHashSet<ShardId>>,
}

pub(super) struct Backlog {
    queues: BTreeMap<NodeId, Queue>,
    /// By name, those of nodes that a restored ledger has yet to learn of. They do not count in `bytes`.
    aside: BTreeMap<String, Queue>,
    /// The shards that have no majority of voters, and so may be about to be reopened.
    shut: FxHashSet<ShardId>,
    bytes: usize,
    /// Nothing is to be sent before this.
    pub due: Tick,
    has_shaken: bool,
    /// Whether it asks the nodes that it is not sure of, even with nothing to tell them.
    pub seeks_assurance: bool,
    random: ChaCha12Rng,
}

impl Batch {
    /// Gives the notice back if it needs a later batch.
    fn add(&mut self, slot: Slot, notice: Notice) -> Result<(), Notice> {
        if self.sent.is_some() || self.bytes >= BATCH_BYTES {
            return Err(notice);
        }
        match (self.notices.get(&slot), &notice) {
            (None, _) => {}
            // Most short calls end before their claim has left.
            (Some(Notice::Claimed(terms)), Notice::Decided(it) | Notice::Found(it))
                if it.epoch >= terms.floor => {}
            (Some(held), _) if *held == notice => return Ok(()),
            (Some(Notice::Decided(held)), Notice::Found(it)) if held.filed() == *it => {
                return Ok(());
            }
            _ => return Err(notice),
        }
        self.bytes += notice.bytes();
        self.bytes -= self.notices.insert(slot, notice).map_or(0, |replaced| replaced.bytes());
        Ok(())
    }
}

impl Queue {
    fn new() -> Self {
        let assurance = Assurance::Shaken;
        Self { batches: VecDeque::new(), bytes: 0, rests_until: 0, assurance, doubted: None }
    }

    /// The node may lack something in `shards`, or with none in any.
    fn doubt(&mut self, assurance: Assurance, shards: Option<&[ShardId]>) {
        let was_sure = std::mem::replace(&mut self.assurance, assurance) == Assurance::Sure;
        let earlier = if was_sure { Some(FxHashSet::default()) } else { self.doubted.take() };
        self.doubted = earlier.zip(shards).map(|(mut all, more)| {
            all.extend(more);
            all
        });
    }

    /// Beside a shut shard a node cannot copy all its peers, so a doubt from a seat elsewhere would last for good.
    fn is_sure_of(&self, shut: &FxHashSet<ShardId>) -> bool {
        self.assurance == Assurance::Sure
            || !shut.is_empty() && self.doubted.as_ref().is_some_and(|it| it.is_disjoint(shut))
    }

    /// Sends what is due, and returns when to come back.
    fn send(&mut self, now: Tick, mut send: impl FnMut(Option<Tag>, &Batch) -> Tag) -> Tick {
        let mut due = Tick::MAX;
        for batch in self.batches.iter_mut().take(BATCHES_UNDER_WAY).filter(|it| !it.is_confirmed) {
            let mut at = match batch.sent {
                Some(sent) => sent.again,
                None if batch.bytes >= BATCH_BYTES => now,
                None => self.rests_until,
            };
            if now >= at {
                let first = batch.sent.map_or(now, |sent| sent.first);
                let tag = send(batch.sent.map(|sent| sent.tag), batch);
                at = now + (now - first).clamp(2 * RESEND, MAX_FETCH_RESEND);
                (batch.sent, self.rests_until) =
                    (Some(Sent { tag, first, again: at }), now + BATCH_GAP);
            }
            due = due.min(at);
        }
        due
    }
}

fn seated(map: &ShardMap) -> FxHashSet<NodeId> {
    map.all_shards().flat_map(|(_, shard)| shard.nodes()).collect()
}

fn shut(map: &ShardMap) -> FxHashSet<ShardId> {
    let is_shut = |it: &Shard| it.seats.iter().filter(|seat| seat.votes()).count() < it.majority();
    map.shards().filter(|(_, shard)| is_shut(shard)).map(|(id, _)| id).collect()
}

impl Backlog {
    pub fn new(seed: [u8; 32], map: &ShardMap) -> Self {
        let random = ChaCha12Rng::from_seed(blake3::derive_key("quietmeter backlog", &seed));
        let queues = seated(map).into_iter().map(|node| (node, Queue::new())).collect();
        Self {
            queues,
            aside: BTreeMap::new(),
            shut: shut(map),
            bytes: 0,
            due: Tick::MAX,
            has_shaken: true,
            seeks_assurance: false,
            random,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a node that can be reached has yet to confirm something.
    pub fn awaits_any(&self, links: &Links) -> bool {
        self.queues.iter().any(|(node, queue)| !queue.batches.is_empty() && !links.is_down(*node))
    }

    fn queue(&mut self, node: NodeId) -> &mut Queue {
        self.queues.entry(node).or_insert_with(|| {
            self.has_shaken = true;
            Queue::new()
        })
    }

    fn shake(&mut self, node: NodeId, shards: Option<&[ShardId]>) {
        self.queue(node).doubt(Assurance::Shaken, shards);
        self.has_shaken = true;
    }

    pub fn push(&mut self, now: Tick, node: NodeId, slot: Slot, notice: Notice) {
        let queue = self.queue(node);
        let before = queue.batches.back().map_or(0, |batch| batch.bytes);
        let refused = match queue.batches.back_mut() {
            Some(batch) => batch.add(slot, notice).err(),
            None => Some(notice),
        };
        let before = refused.map_or(before, |notice| {
            let mut batch = Batch::default();
            batch.add(slot, notice).expect("an empty batch takes any notice");
            queue.batches.push_back(batch);
            0
        });
        let after = queue.batches.back().map_or(0, |batch| batch.bytes);
        queue.bytes = queue.bytes + after - before;
        // Otherwise a confirmation makes room for it first.
        if queue.batches.len() <= BATCHES_UNDER_WAY {
            let due = if after >= BATCH_BYTES { now } else { queue.rests_until.max(now) };
            self.due = self.due.min(due);
        }
        self.bytes = self.bytes + after - before;
        while self.bytes > MAX_BACKLOG_BYTES {
            self.drop_oldest();
        }
    }

    /// The node with the longest queue is dead or far behind, and will read these from its peers.
    fn drop_oldest(&mut self) {
        let longest = self.queues.iter_mut().max_by_key(|(_, queue)| queue.bytes);
        let (&node, queue) = longest.expect("the bytes are in some queue");
        let dropped = queue.batches.pop_front().expect("the longest queue has a batch");
        queue.bytes -= dropped.bytes;
        self.bytes -= dropped.bytes;
        self.shake(node, None);
    }

    /// Even an empty queue gets a batch, whose confirmation says what the node has copied by now.
    pub fn on_roll_call(&mut self, now: Tick, node: NodeId, tag: Tag) {
        let queue = self.queue(node);
        match queue.batches.back_mut().filter(|batch| batch.sent.is_none()) {
            Some(batch) => batch.roll_call = Some(tag),
            None => queue.batches.push_back(Batch { roll_call: Some(tag), ..Batch::default() }),
        }
        self.hasten(now, node);
    }

    /// For a node whose link may have lost what was under way.
    pub fn hasten(&mut self, now: Tick, node: NodeId) {
        if let Some(queue) = self.queues.get_mut(&node) {
            let under_way = queue.batches.iter_mut().map_while(|batch| batch.sent.as_mut());
            under_way.for_each(|sent| sent.again = now);
            self.due = self.due.min(now);
        }
    }

    pub fn on_noted(
        &mut self,
        now: Tick,
        (node, tag): (NodeId, Tag),
        noted: Noted,
        effects: &mut Vec<Effect>,
    ) {
        let Some(queue) = self.queues.get_mut(&node) else { return };
        let mut under_way = queue.batches.iter_mut().map_while(|it| Some((it.sent?, it)));
        let Some((sent, batch)) = under_way.find(|(sent, _)| sent.tag == tag) else { return };
        batch.is_confirmed = true;
        match (noted, queue.assurance) {
            (Noted::PassedOver, _) => {
                let shards = Vec::from_iter(batch.notices.keys().map(|slot| slot.shard));
                queue.doubt(Assurance::Since(now), Some(&shards));
                self.due = now;
            }
            (Noted::Synced { window: Some(window) }, Assurance::Since(since))
                if since.saturating_add(window) <= sent.first =>
            {
                queue.assurance = Assurance::Sure
            }
            _ => {}
        }
        while let Some(batch) = queue.batches.pop_front_if(|batch| batch.is_confirmed) {
            queue.bytes -= batch.bytes;
            self.bytes -= batch.bytes;
            if let Some(tag) = batch.roll_call {
                let request = Request::Present { tag, is_sure: queue.is_sure_of(&self.shut) };
                effects.push(Effect::Send { to: node, request, within: 0 });
            }
        }
        if queue.batches.iter().take(BATCHES_UNDER_WAY).any(|batch| batch.sent.is_none()) {
            self.due = self.due.min(now);
        }
    }

    /// A seat's next holder gets nothing of its last one's queue, and reads that in its rejoin.
    pub fn on_map(&mut self, old: &ShardMap, new: &ShardMap) {
        self.follow_names(old, new);
        self.shut = shut(new);
        for (id, shard) in new.shards() {
            for seat in &shard.seats {
                let former = old.shard(id).and_then(|old| old.seat_of(seat.member.node));
                if former.is_none_or(|former| former.seated != seat.seated) {
                    self.shake(seat.member.node, Some(&[id]));
                }
            }
        }
        // Until a restore ends, the seats may be a backup's, which have moved since.
        if !new.is_restoring() {
            let seated = seated(new);
            self.queues.retain(|node, _| seated.contains(node));
            self.aside.clear();
        }
        self.bytes = self.queues.values().map(|queue| queue.bytes).sum();
    }

    /// A restored ledger may lack a node that was added after its backup, or give it another number.
    fn follow_names(&mut self, old: &ShardMap, new: &ShardMap) {
        fn name(map: &ShardMap, node: NodeId) -> Option<&String> {
            map.node(node).map(|node| &node.spec.name)
        }
        let moved = self.queues.extract_if(.., |node, _| name(old, *node) != name(new, *node));
        self.aside.extend(moved.filter_map(|(node, it)| Some((name(old, node)?.clone(), it))));
        for (name, queue) in self.aside.extract_if(.., |name, _| new.node_named(name).is_some()) {
            self.queues.insert(new.node_named(&name).expect("it was found"), queue);
            self.has_shaken = true;
        }
    }

    /// Cheap when nothing is due.
    pub fn tick(&mut self, now: Tick, links: &Links, effects: &mut Vec<Effect>) {
        if std::mem::take(&mut self.has_shaken) {
            let shaken = self.queues.values_mut().filter(|it| it.assurance == Assurance::Shaken);
            shaken.for_each(|queue| queue.assurance = Assurance::Since(now));
            self.due = now;
        }
        if now < self.due {
            return;
        }
        self.due = Tick::MAX;
        for (&to, queue) in self.queues.iter_mut().filter(|(node, _)| !links.is_down(**node)) {
            if let Assurance::Since(since) = queue.assurance
                && self.seeks_assurance
            {
                let asks_at = (since + SWEPT_WITHIN).max(queue.rests_until + ASSURANCE_GAP);
                if now >= asks_at && queue.batches.is_empty() {
                    queue.batches.push_back(Batch::default());
                }
                self.due = self.due.min(if now < asks_at { asks_at } else { now + ASSURANCE_GAP });
            }
            let due = queue.send(now, |tag, batch| {
                let tag = tag.unwrap_or_else(|| self.random.next_u64());
                let notices = batch.notices.iter().map(|(slot, it)| (*slot, it.clone())).collect();
                let request = Request::Notices { tag, notices };
                effects.push(Effect::Send { to, request, within: BATCH_SLACK });
                tag
            });
            self.due = self.due.min(due);
        }
    }
}
