//! What crosses the wire. Variants are only ever added, at the end.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quietmeter_ledger_core::deposit::as_text;
pub use quietmeter_ledger_core::{FORMAT, Format, OLDEST_SPOKEN};
use quietmeter_protocol::{Chain, DepositCode, Extent, Generation, Head, Home};
use quietmeter_seal::{RingRequest, WrappedRing};
use quietmeter_shardmap::{
    Command, Delta, DiskMark, Heirs, Lineage, MarkReport, ShardMap, Topology, Version,
};
use quietmeter_transport::Protocol;
use serde::{Deserialize, Serialize};

use crate::limits::MESSAGE_BYTES;
use crate::{
    Calendar, CodeState, Deposit, DepositRefusal, KeeperAnswer, KeeperQuestion, PayoutAnswer,
    PayoutQuestion, Peer, Phase, Presence, Presences, Receipt, Reissued, Routine, SignedHomes,
    Status, Totals,
};

pub const PROTOCOL: Protocol = Protocol {
    name: "ledger",
    version: FORMAT,
    oldest_version: OLDEST_SPOKEN,
    max_message: MESSAGE_BYTES,
    max_queued: MESSAGE_BYTES,
    heartbeat: Duration::from_secs(2),
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Phase,
    Found(Topology),
    Deposit(Vec<Deposit>),
    CheckCode(#[serde(with = "as_text")] DepositCode),
    Totals,
    Status,
    Change(Command),
    /// With no head, the answer is confirmed with a majority. With one, it waits a moment for news.
    WatchHeads(Option<Head>),
    /// Likewise.
    WatchMap(Option<Version>),
    Tile(String),
    AddMember(Peer),
    RemoveMember(String),
    Vouch,
    /// The part of a backup that holds everything but the deposits.
    BackupState,
    /// The deposits at these positions.
    BackupLeaves(Range<u64>),
    /// The payments that those deposits named.
    BackupPayments(Range<u64>),
    SealingKeys(RingRequest),
    /// The ledger's voting nodes, as a node that is in touch with them knows them.
    Members,
    Record(Routine),
    /// Waits a moment for a chain that has more than this.
    WatchNotices(Extent),
    OfferNotices(Chain),
    Switch {
        generation: Generation,
        at_once: bool,
    },
    Payouts(PayoutQuestion),
    Calendar,
    DiskMark(MarkReport),
    /// Gives a ledger that has lost its sealing keys a gateway's copy, with its age. With none, it asks
    /// whether they are wanted.
    ReturnSealingKeys(Option<(WrappedRing, Duration)>),
    /// Shows the signed milestone that the caller holds, and waits a moment for a newer one.
    Witness(Option<Bytes>),
    Keeper(KeeperQuestion),
    /// As `WatchMap`, for a caller that holds a map's signed milestone. It gets only a map that descends from that (M2).
    FollowMap(Option<Version>, Bytes),
    /// The hashes of the trail's steps at these positions.
    BackupSteps(Range<u64>),
    /// From one process of a gateway, under a number that it drew.
    Present(u64, Presence),
    Presences,
    /// As `WatchMap`, with the number of the caller's list of homes.
    WatchHomes(Option<u64>),
    /// From a gateway's process that reaches most spread shards, but not these homes (H7).
    Unreached(u64, BTreeSet<Home>),
    Reissued,
    /// For a deployment that was founded for testing: no epoch turns by itself any more, and this one
    /// begins if it is the next.
    Step(quietmeter_protocol::Epoch),
}

impl Request {
    /// The first format that has this request.
    pub fn format(&self) -> Format {
        match self {
            Self::Change(command) => command.format(),
            Self::Keeper(question) => question.format(),
            Self::Step(_) => 6,
            _ => OLDEST_SPOKEN,
        }
    }
}

/// In a variant that no release which this one speaks to sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Retired {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Success {
    /// Also the answer to a watch that has no news.
    Done,
    Phase(Phase),
    Deposits(Vec<Result<Receipt, DepositRefusal>>),
    Code(CodeState),
    Totals(Totals),
    Status(Box<Status>),
    Changed(Version),
    /// Signed heads end to end, oldest first: those that the watcher may lack.
    Heads {
        newest: Head,
        signed: Bytes,
    },
    /// These two only hold their places.
    Map(Retired),
    MapDelta(Retired),
    Tile(Option<Bytes>),
    Backup(Bytes),
    SealingKeys(Option<WrappedRing>),
    Members(Vec<Peer>),
    Notices(Chain),
    Payouts(PayoutAnswer),
    Calendar(Calendar),
    DiskMark(Option<DiskMark>),
    /// What to seal the lost keys to.
    KeysWanted(RingRequest),
    /// Signed, and of no meaning to the caller. It takes the place of the one that was shown.
    Milestone(Bytes),
    Keeper(KeeperAnswer),
    /// A whole map or what has changed, with the map's lineage and its signed milestone.
    AttestedMap(Box<ShardMap>, Lineage, Heirs, Bytes),
    AttestedDelta(Delta, Lineage, Heirs, Bytes),
    Presences(Presences),
    Homes(SignedHomes),
    Reissued(Reissued),
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// Another node, or this one later, may do better. A write may have been made all the same.
    #[error("{0}")]
    Unavailable(String),
    /// Nothing changed, and asking again will not help.
    #[error("{0}")]
    Refused(String),
}

pub type Response = Result<Success, Failure>;

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use serde::de::DeserializeOwned;

    use super::*;

    fn decodes_stably<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
        let again =
            |bytes: &[u8]| postcard::to_stdvec(&postcard::from_bytes::<T>(bytes).ok()?).ok();
        again(bytes).inspect(|bytes| assert_eq!(again(bytes).as_ref(), Some(bytes))).is_some()
    }

    /// Small bytes, because most others end at the first variant number.
    #[test]
    fn whatever_decodes_as_a_message_encodes_to_the_same_message() {
        let (mut random, mut decoded) = (StdRng::seed_from_u64(1), [0, 0]);
        for _ in 0..20_000 {
            let mut byte = || random.random::<u8>() >> random.random_range(3..8);
            let bytes: [u8; 100] = std::array::from_fn(|_| byte());
            decoded[0] += u32::from(decodes_stably::<Request>(&bytes));
            decoded[1] += u32::from(decodes_stably::<Response>(&bytes));
        }
        assert!(decoded.iter().all(|count| *count > 1000), "{decoded:?}");
    }
}
