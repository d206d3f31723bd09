//! What all of a node's replicas share: the disk, and the messages that wait for it.

use std::collections::{BTreeMap, VecDeque};

use quietmeter_shardmap::{NodeId, Roster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::Barrier;
use super::download::Place;
use crate::{Caller, Output, PeerMessage, Reply, Storage, Tag, Tick};

/// Who asked a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    Caller(Caller),
    Node(NodeId),
}

pub(super) struct Io<S> {
    pub now: Tick,
    pub me: NodeId,
    /// For reading. Writes go through [`write`](Self::write), so that replies know to wait for them.
    pub storage: S,
    /// The nodes by whose names views are written down (S15).
    pub roster: Roster,
    /// Whether no rollback of the ledger can forget this process's start (M5).
    pub is_start_kept: bool,
    pub outputs: Vec<Output>,
    /// What the node's replicas and its own coordinator send to each other.
    pub loopback: VecDeque<PeerMessage>,
    /// For each source, what counts the portions of sealed files that are awaited from it.
    pub places: BTreeMap<NodeId, Place>,
    held: VecDeque<(Barrier, Output)>,
    written: Barrier,
    /// Writes up to here are to be synced, though no reply may wait for them.
    urged: Barrier,
    requested: Barrier,
    synced: Barrier,
    random: ChaCha12Rng,
}

impl<S: Storage> Io<S> {
    pub fn new(now: Tick, me: NodeId, seed: [u8; 32], storage: S) -> Self {
        Self {
            now,
            me,
            storage,
            roster: Roster::default(),
            is_start_kept: false,
            outputs: Vec::new(),
            loopback: VecDeque::new(),
            places: BTreeMap::new(),
            held: VecDeque::new(),
            // What was loaded may be only in the page cache, if the last process was killed.
            written: Barrier(1),
            urged: Barrier(0),
            requested: Barrier(0),
            synced: Barrier(0),
            random: ChaCha12Rng::from_seed(seed),
        }
    }

    pub fn draw(&mut self) -> Tag {
        self.random.next_u64()
    }

    pub fn seed(&mut self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.random.fill_bytes(&mut seed);
        seed
    }

    pub fn write(&mut self) -> &mut S {
        self.written.0 += 1;
        &mut self.storage
    }

    /// Rises with each write.
    pub fn written(&self) -> Barrier {
        self.written
    }

    pub fn send(&mut self, output: Output) {
        match output {
            Output::Peer(to, message) if to == self.me => self.loopback.push_back(message),
            output => self.outputs.push(output),
        }
    }

    /// Sends `output` once everything written so far would survive a power cut.
    pub fn send_when_synced(&mut self, output: Output) {
        if self.synced == self.written {
            self.send(output);
        } else {
            self.held.push_back((self.written, output));
        }
    }

    /// Has everything written so far synced, even on an idle node.
    pub fn sync_soon(&mut self) {
        self.urged = self.written;
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn needs_sync(&self) -> bool {
        let awaited = self.held.back().map_or(self.urged, |(barrier, _)| self.urged.max(*barrier));
        awaited > self.requested
    }

    pub fn wants_sync(&mut self) -> Option<Barrier> {
        if !self.needs_sync() {
            return None;
        }
        self.requested = self.written;
        Some(self.requested)
    }

    pub fn synced(&mut self, barrier: Barrier) {
        assert!(barrier <= self.requested, "a sync covers no write that came after it began");
        self.synced = self.synced.max(barrier);
        while let Some((_, output)) = self.held.pop_front_if(|(needs, _)| *needs <= barrier) {
            self.send(output);
        }
    }
}

impl Asker {
    pub fn reply(self, reply: Reply) -> Output {
        match self {
            Self::Caller(caller) => Output::Reply(caller, reply),
            Self::Node(node) => Output::Peer(node, PeerMessage::Reply(reply)),
        }
    }
}
