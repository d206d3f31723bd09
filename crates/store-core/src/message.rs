//! What coordinators and replicas say to each other. Any message may be lost, repeated or late.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, Shard, ShardId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::limits::NOTICE_BYTES;
use crate::reopening::Inspection;
use crate::{
    Accepted, Attempt, Ballot, Batches, Filed, Key, Line, Portion, Pruned, Record, Settlement,
    Slot, Subtotals, Terms, Tick, Totals,
};

/// Raised whenever a message changes its meaning or encoding.
pub const PROTOCOL_VERSION: u16 = 6;
/// That of the last release, so that a cluster can be upgraded node by node.
pub const OLDEST_PROTOCOL_VERSION: u16 = 5;
/// A process that speaks only an earlier version ends its link at any mention of a backlog (S29).
pub const BACKLOGS_SINCE: u16 = 6;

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
    /// S29: a batch of a gateway's backlog.
    Notices {
        tag: Tag,
        notices: Vec<(Slot, Notice)>,
    },
    /// S16: the node has each gateway hand over its backlog, and passes on what they then say.
    RollCall,
    /// A gateway's answer to a roll call, once the node has confirmed all that it had for it.
    Present {
        tag: Tag,
        /// Whether the node now holds all that any process of this gateway has run or signed, at least in the shards that are shut.
        is_sure: bool,
    },
}

/// What a gateway has acted on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Notice {
    /// A majority has granted it, so it is never released.
    Claimed(Terms),
    /// As a majority accepted it, with any posting.
    Decided(Settlement),
    /// As a replica had filed it, and so with no posting.
    Found(Settlement),
}

impl Notice {
    /// About how much memory it holds, which is more than it takes on a link.
    pub(crate) fn bytes(&self) -> usize {
        let (Self::Claimed(Terms { state, .. })
        | Self::Decided(Settlement { state, .. })
        | Self::Found(Settlement { state, .. })) = self;
        NOTICE_BYTES + state.annex().len()
    }
}

/// What a node has done with a batch of notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Noted {
    /// In all its shards, it has also copied every call that ended over `window` ago (S16).
    Synced { window: Option<Tick> },
    /// It has left some to its rejoin.
    PassedOver,
}

impl Request {
    /// Operators may send only these, and nobody else needs to.
    pub fn is_audit(&self) -> bool {
        matches!(self, Self::Audit { .. } | Self::Inspect { .. } | Self::RollCall)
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
    /// S22: a look-up from this epoch on, which is limited by the bytes that it finds.
    ReadPage(Epoch),
    /// S24: a replica that would take a new page has [`ReplicaAnswer::Nothing`], and any other is busy.
    RoomForPage,
}

impl Question {
    /// The claim that it carries. A question without one is a look-up, and writes nothing.
    pub fn terms(&self) -> Option<&Terms> {
        match self {
            Self::Claim(terms) | Self::Prepare { terms, .. } | Self::Accept { terms, .. } => {
                Some(terms)
            }
            Self::LookUp(_) | Self::ReadPage(_) | Self::RoomForPage => None,
        }
    }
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
    /// Means [`Yes`](Self::Yes). A node of protocol 5 says it until it has met all its peers upgraded.
    YesWithoutTills,
    Noted(Noted),
    /// To a gateway, unasked. In place of a view it has the version of the node's map.
    RollCall,
    /// To an operator, for each process of a gateway that has answered the roll call.
    Present {
        gateway: String,
        is_sure: bool,
    },
    AuditedTorn(Box<ShardAudit>),
}

/// Counts each spend of one shard once. It includes every spend that was settled before the audit
/// began. A claim that was granted by then is either open or in `epochs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardAudit {
    /// Pruned epochs too.
    pub epochs: BTreeMap<Epoch, Totals>,
    pub open_claims: u64,
    /// A spend that was settled meanwhile may be in the count and not the charges, or the other way. The
    /// kind of answer says so, which leaves these bytes as protocol 5 has them.
    #[serde(skip)]
    pub is_torn: bool,
}

impl ShardAudit {
    pub fn into_answer(self) -> ReplicaAnswer {
        let answer = if self.is_torn { ReplicaAnswer::AuditedTorn } else { ReplicaAnswer::Audited };
        answer(Box::new(self))
    }

    pub fn from_answer(answer: ReplicaAnswer) -> Option<Self> {
        match answer {
            ReplicaAnswer::Audited(audit) => Some(*audit),
            ReplicaAnswer::AuditedTorn(audit) => Some(Self { is_torn: true, ..*audit }),
            _ => None,
        }
    }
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

/// What a summary is to list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// The epochs that are not wholly sealed, and the subtotals from the first of those on.
    Live,
    All,
    /// All epochs, and the subtotals that did not fit the last summary.
    AllFrom(Line),
}

/// One step of reading a peer's copy of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetch {
    /// The source adopts `view` before it answers (S8).
    Open {
        view: Shard,
        after: Option<Key>,
    },
    /// Likewise.
    Summary {
        view: Shard,
        scope: Scope,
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
    Retired2(Retired),
    Settled(Portion),
    /// Empty at the end of the file.
    Sealed(#[serde(with = "as_bytes")] Vec<u8>),
    Retired5(Retired),
    /// From a source with no subtotal to list.
    Summary(Box<Summary>, Box<Order>, LeftOut),
    SummaryWithTills(Box<Summary>, Box<Order>, LeftOut, Box<Subtotals>),
}

/// Has no value. It fills a variant's place, since a message names its variant by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retired {}

impl ReplicaAnswer {
    /// Whether it leaves only once its node has synced.
    pub(crate) fn is_vote(&self) -> bool {
        matches!(self, Self::Yes | Self::YesWithoutTills | Self::Promised(_))
    }
}

impl Fetched {
    /// For a node with no room for a portion. Its round fails, and the next begins with a summary, which
    /// brings the peer's pruning, and so room.
    pub fn drop_portion(&mut self) {
        if self.is_portion() {
            *self = Self::OtherView(None);
        }
    }

    pub fn is_portion(&self) -> bool {
        matches!(self, Self::Settled(_) | Self::Sealed(_))
    }

    pub fn summary(&self) -> Option<&Summary> {
        match self {
            Self::Summary(summary, ..) | Self::SummaryWithTills(summary, ..) => Some(summary),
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

/// The same encoding as that of a list of bytes, which postcard would write one at a time.
mod as_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        <&[u8]>::deserialize(from).map(<[u8]>::to_vec)
    }
}
