//! What coordinators and replicas say to each other. Any message may be lost, repeated or late.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, Shard, ShardId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::reopening::Inspection;
use crate::{
    Accepted, Attempt, Ballot, Batches, Filed, Key, Page, Pruned, Record, Settlement, Slot, Terms,
    Totals,
};

/// Raised whenever a message changes its meaning or encoding.
pub const PROTOCOL_VERSION: u16 = 3;
/// That of version 0.2.0, so that a cluster can be upgraded node by node.
pub const OLDEST_PROTOCOL_VERSION: u16 = 1;
/// A peer that speaks only an earlier version needs every settlement to keep its arrival number.
pub const BATCHES_SINCE: u16 = 2;
/// A caller that speaks only an earlier version cannot read a payout.
const PAYOUTS_SINCE: u16 = 2;
/// An operator that speaks only an earlier version knows of no outdated disks.
const MARKS_SINCE: u16 = 3;
/// A peer that speaks only an earlier version cannot read what a summary has [`LeftOut`].
const LEFT_OUT_SINCE: u16 = 3;
/// A peer that speaks only an earlier version waives no cover.
const WAIVERS_SINCE: u16 = 3;

/// Drawn at random for one question, so that no answer meant for another can be counted for it.
pub type Tag = u64;

/// From a coordinator to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Ask {
        tag: Tag,
        slot: Slot,
        question: Question,
    },
    /// S2. Has no reply.
    Release {
        slot: Slot,
        attempt: Attempt,
    },
    /// The decided mark. Has no reply, and needs no sync.
    Decided {
        slot: Slot,
        settlement: Settlement,
    },
    /// S5: these calls still run. Has no reply.
    Running(Vec<Slot>),
    Audit {
        tag: Tag,
        shard: ShardId,
    },
    /// S16. Any replica with a seat answers at once.
    Inspect {
        tag: Tag,
        shard: ShardId,
    },
}

impl Request {
    /// Operators may send only these, and nobody else needs to.
    pub fn is_audit(&self) -> bool {
        matches!(self, Self::Audit { .. } | Self::Inspect { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// S1. The tag is the attempt.
    Claim(Terms),
    /// S6.
    LookUp(RangeInclusive<Epoch>),
    /// S4. A coordinator that is `finishing` holds the call's outcome, so S5 does not apply.
    Prepare { ballot: Ballot, terms: Terms, finishing: bool },
    /// S3 and S4.
    Accept { terms: Terms, accepted: Accepted },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    pub tag: Tag,
    /// A majority is made of replies from one view (S7).
    pub view: ViewNumber,
    pub answer: ReplicaAnswer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaAnswer {
    /// The claim is granted, or the settlement accepted, and synced.
    Yes,
    /// The ballot is promised and synced.
    Promised(Option<Accepted>),
    /// The replica holds nothing in those epochs.
    Nothing,
    /// The replica holds an undecided record. `running` is whether its call is thought to run (S5).
    Open {
        record: Box<Record>,
        running: bool,
    },
    Decided(Settlement),
    /// A higher ballot was promised.
    Outbid(Ballot),
    /// The call still runs, so nothing was promised (S5).
    Running,
    /// The floor is behind the horizon (S10).
    Expired,
    /// The replica is overloaded, and did nothing.
    Busy,
    /// The replica has no vote in this shard just now.
    NotVoting,
    Audited(Box<ShardAudit>),
    Inspected(Box<Inspection>),
    InspectedOutdated(Box<Inspection>),
}

impl Reply {
    /// This reply as a caller that speaks `version` understands it. One that it could not read would
    /// end its link, and every call on that.
    pub fn for_version(self, version: u16) -> Self {
        let answer = match self.answer {
            answer if version < PAYOUTS_SINCE && answer.shows_payout() => ReplicaAnswer::Busy,
            ReplicaAnswer::InspectedOutdated(said) if version < MARKS_SINCE => {
                ReplicaAnswer::Inspected(said)
            }
            answer => answer,
        };
        Self { answer, ..self }
    }
}

impl ReplicaAnswer {
    /// Whether it tells of a payout, or of a claim to one.
    fn shows_payout(&self) -> bool {
        let is_flagged = |it: &Option<Accepted>| it.is_some_and(|it| it.settlement.is_payout);
        match self {
            Self::Promised(accepted) => is_flagged(accepted),
            Self::Open { record, .. } => record.terms.is_payout || is_flagged(&record.accepted),
            Self::Decided(settlement) => settlement.is_payout,
            Self::Audited(audit) => audit.epochs.values().any(|totals| totals.paid_out > 0),
            _ => false,
        }
    }
}

/// Counts each spend of one shard once. It includes every spend that was settled before the audit
/// began. A claim that was granted by then is either open or in `epochs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardAudit {
    /// Pruned epochs too.
    pub epochs: BTreeMap<Epoch, Totals>,
    pub open_claims: u64,
}

/// Between store nodes. An answer goes to the node that asked, over any connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// A node is the coordinator of its own sweep.
    Request(Request),
    Reply(Reply),
    Fetch {
        tag: Tag,
        shard: ShardId,
        fetch: Fetch,
    },
    Fetched {
        tag: Tag,
        shard: ShardId,
        fetched: Fetched,
    },
    /// S10: the sender has synced every settlement that the receiver held when it began to close for
    /// this horizon in this view.
    Copied {
        shard: ShardId,
        view: ViewNumber,
        horizon: Epoch,
    },
    /// S21: the sender has caught up on the bench, and wants to vote in this view.
    Waive {
        shard: ShardId,
        view: ViewNumber,
    },
    /// The sender has synced its waiver of the receiver's cover in this view.
    Waived {
        shard: ShardId,
        view: ViewNumber,
    },
}

impl PeerMessage {
    /// This message as a peer that speaks `version` understands it.
    pub fn for_version(self, version: u16) -> Self {
        let (tag, shard, fetched) = match self {
            Self::Fetched { tag, shard, fetched } => (tag, shard, fetched),
            // An answer to no question is ignored, where an unknown message would end the link.
            Self::Waive { shard, .. } | Self::Waived { shard, .. } if version < WAIVERS_SINCE => {
                (0, shard, Fetched::OtherView(None))
            }
            message => return message,
        };
        let fetched = match fetched {
            Fetched::Summary(mut summary, order, _) | Fetched::BareSummary(mut summary, order)
                if version < BATCHES_SINCE =>
            {
                summary.cursors = order.cursors;
                Fetched::UnbatchedSummary(summary)
            }
            Fetched::Summary(summary, order, _) if version < LEFT_OUT_SINCE => {
                Fetched::BareSummary(summary, order)
            }
            fetched => fetched,
        };
        Self::Fetched { tag, shard, fetched }
    }
}

/// One step of reading a peer's copy of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetch {
    /// The source adopts `view` before it answers (S8).
    Open {
        view: Shard,
        after: Option<Key>,
    },
    /// Likewise. Unless `thorough`, epochs that are wholly sealed are left out.
    Summary {
        view: Shard,
        thorough: bool,
        pruned_below: Epoch,
    },
    Settled {
        epoch: Epoch,
        arrivals: Range<u64>,
        after: Option<Key>,
    },
    Sealed {
        epoch: Epoch,
        offset: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetched {
    /// The source is in another view than the one it was asked in, or has no seat.
    OtherView(Option<Shard>),
    Open {
        trust: Trust,
        records: Vec<(Key, Record)>,
        more: bool,
    },
    /// Version 1's summary, from a source in which every settlement keeps its number for good.
    UnbatchedSummary(Box<Summary>),
    Settled(Page),
    /// Empty at the end of the file.
    Sealed(Vec<u8>),
    /// Version 2's summary.
    BareSummary(Box<Summary>, Box<Order>),
    Summary(Box<Summary>, Box<Order>, LeftOut),
}

impl Fetched {
    /// For a node with no room for a page. Its round fails, and the next begins with a summary, which
    /// brings the peer's pruning, and so room.
    pub fn drop_page(&mut self) {
        if self.is_page() {
            *self = Self::OtherView(None);
        }
    }

    pub fn is_page(&self) -> bool {
        matches!(self, Self::Settled(_) | Self::Sealed(_))
    }

    pub fn summary(&self) -> Option<&Summary> {
        match self {
            Self::UnbatchedSummary(summary)
            | Self::BareSummary(summary, _)
            | Self::Summary(summary, ..) => Some(summary),
            _ => None,
        }
    }
}

/// What a reader may still lack once it holds all that a summary lists (S16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOut {
    /// The fingerprint of all sealed files. While it stays the same, so do the epochs that only a
    /// thorough summary lists.
    pub sealed: u128,
    /// Whether an undecided record's call may have ended longer ago than a sweep should take.
    pub has_overdue: bool,
}

/// What a source knows of the order of arrival, its own and its peers'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// For the newest epochs that are not wholly sealed.
    pub batches: BTreeMap<Epoch, Batches>,
    /// Like [`Summary::cursors`], but exact, and so never stored (O3).
    pub cursors: Vec<(NodeId, Epoch, Totals)>,
}

impl Order {
    /// What a [`Fetched::UnbatchedSummary`] implies: each arrival ends a batch.
    pub fn unbatched(summary: &Summary) -> Self {
        let batches = summary.filed.iter().map(|&(epoch, Filed { all, sealed })| {
            (epoch, Batches { closed: all, ordered_from: sealed.count })
        });
        Self { batches: batches.collect(), cursors: summary.cursors.clone() }
    }

    /// An epoch that is left out has one closed batch, its sealed file.
    pub fn batches_of(&self, epoch: Epoch, Filed { sealed, .. }: Filed) -> Batches {
        let only_sealed = Batches { closed: sealed, ordered_from: sealed.count };
        self.batches.get(&epoch).copied().unwrap_or(only_sealed)
    }
}

/// How far a source can be believed (S9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Trust {
    /// Its disk has never finished a rejoin, or has lost something since.
    Blank,
    /// It is rejoining on a disk that once finished, but which could be an old copy.
    Whole,
    Voting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The view that was asked for, with the horizon as it stood after the open records were read.
    pub view: Shard,
    pub trust: Trust,
    pub filed: Vec<(Epoch, Filed)>,
    /// Only if the source has pruned further than the reader.
    pub pruned: Option<Pruned>,
    /// The source's stored cursors, which the reader inherits once it holds all that the source does.
    pub cursors: Vec<(NodeId, Epoch, Totals)>,
    /// How far the source's undecided records would let the horizon rise.
    pub closable: Epoch,
    /// The horizon that the source has begun to close for in this view, if it awaits copies (S10).
    pub closing: Option<Epoch>,
}
