//! A ledger node from its start. It has a [`Replica`] once it has rejoined.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_client::{Peer, Phase};
use quietmeter_ledger_core::keeping::Cipher;
use tokio::sync::SetOnce;

use crate::Config;
use crate::disk::{Applied, Disk, Reading};
use crate::duties::controller::Heard;
use crate::duties::pace::Pace;
use crate::duties::sealing::Keys;
use crate::limits::{COPY_CALL, TILE_READS};
use crate::raft::copy::{Copier, Part};
use crate::raft::peers::{PeerAnswer, Peers, mismatch, unavailable};
use crate::raft::replica::Replica;
use crate::raft::{MemberId, member_id};
use crate::serve::presences::Attendance;

pub struct Node {
    pub config: Config,
    pub id: MemberId,
    pub disk: Disk,
    pub peers: Arc<Peers>,
    pub heard: Heard,
    pub attendance: Attendance,
    pub keys: Keys,
    pub cipher: Arc<Cipher>,
    /// For this process only: the next start distrusts the disk again.
    pub vouched: AtomicBool,
    /// Held while a founding or a rejoin decides what to write.
    pub joining: tokio::sync::Mutex<()>,
    pub tile_reads: tokio::sync::Semaphore,
    pub replica: SetOnce<Replica>,
    /// Says what shows that the whole ledger has lost part of its history.
    pub rolled_back: SetOnce<String>,
    phase: Mutex<Phase>,
    copier: Copier,
}

impl Node {
    pub fn new(config: Config, me: Peer, disk: Disk, pace: Pace) -> Self {
        Self {
            id: member_id(&me.name),
            peers: Peers::new(&config, me, pace).into(),
            cipher: Cipher::new(&config.head_key).into(),
            config,
            disk,
            heard: Heard::default(),
            attendance: Attendance::default(),
            keys: Keys::default(),
            vouched: false.into(),
            joining: Default::default(),
            tile_reads: tokio::sync::Semaphore::new(TILE_READS),
            replica: SetOnce::new(),
            rolled_back: Default::default(),
            phase: Phase::Rejoining("asking the other ledger nodes".into()).into(),
            copier: Copier::default(),
        }
    }

    pub fn phase(&self) -> Phase {
        self.phase.lock().clone()
    }

    pub fn enter(&self, phase: Phase) {
        if std::mem::replace(&mut *self.phase.lock(), phase.clone()) != phase {
            tracing::info!("{phase}");
        }
    }

    pub fn replica(&self) -> Result<&Replica, Failure> {
        self.replica.get().ok_or_else(|| unavailable(self.phase()))
    }

    /// The deposits at these indexes, as keepers hold them. The caller has checked that the state has that many.
    pub async fn rows(&self, indexes: Range<u64>) -> Result<Vec<u8>, Failure> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let cipher = self.cipher.clone();
        let read =
            move |disk: &Reading| Ok(cipher.rows(indexes.start, &disk.tree()?.deposits(indexes)?));
        self.disk.read(read).await.map_err(unavailable)
    }

    /// Fetches from `source` the deposits that `applied` covers.
    pub async fn copy_leaves(&self, source: &Peer, applied: &Applied) -> Result<(), Failure> {
        let fetch = |part: Part| async move {
            match self.peers.call(source, part.into(), COPY_CALL).await? {
                PeerAnswer::Leaves(bytes) => Ok(bytes),
                _ => Err(mismatch()),
            }
        };
        self.copier.catch_up(&self.disk, &applied.state, fetch).await
    }
}
