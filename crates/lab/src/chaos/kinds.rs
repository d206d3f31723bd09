//! The kinds of fault, and how often each comes.

use quietmeter_deploy::NodeRole::{self, Gateway, Ledger, Store};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    Pause,
    Terminate,
    Partition,
    OneWayPartition,
    IsolateGateway,
    MajorityDown,
    KillAll,
    /// Of one node with this role, or of all at once.
    FillDisks(NodeRole),
    Wipe(NodeRole),
    RollBack(NodeRole),
    FlipBits(NodeRole),
    /// A store node stays dead until its seats have moved.
    Abandon,
    /// A store node is drained, and later added again.
    Drain,
    Grow,
    Ambush,
    KillRelay,
    PauseRelay,
    TerminateRelay,
    CutRelayFromGateways,
    CutRelayFromCallers,
    /// Every ledger disk is lost while seats move, and the ledger is restored from an old backup.
    Restore,
    /// A node runs on with a revoked certificate, and gets a new one after the episodes.
    Revoke(NodeRole),
    KillBackend,
    /// The refund key is replaced, with the next epoch or at once.
    Rotate {
        at_once: bool,
    },
    /// A majority of a shard's disks is lost, which is over the budget, and the operator reopens it.
    Reopen,
    KillOne(NodeRole),
    PauseOne(NodeRole),
    /// One node, from all the others.
    CutOff(NodeRole),
    KillLedger,
    /// Between two nodes, both ways.
    CutLink(NodeRole, NodeRole),
    /// The open connections between two nodes fall silent for good, and new ones work.
    SilenceLink(NodeRole, NodeRole),
    /// A store node's syncs do not return.
    HangDisk,
    /// One store node is drained, and another is killed while the seats move.
    CrashDuringMove,
    CutRegion,
    /// Its servers die, and its store nodes come back empty.
    LoseRegion,
    /// By command, while it serves.
    CloseHome,
}

/// Each comes alone, and must refuse no call. The last may do so for a few seconds.
pub const SURVIVED: [Kind; 24] = {
    use Kind::*;
    [
        KillOne(Store),
        CutLink(Gateway, Store),
        HangDisk,
        SilenceLink(Gateway, Store),
        KillOne(Gateway),
        PauseOne(Store),
        CutOff(Store),
        CutLink(Store, Store),
        SilenceLink(Store, Store),
        CutLink(Store, Ledger),
        FillDisks(Store),
        Wipe(Store),
        RollBack(Store),
        FlipBits(Store),
        KillOne(Ledger),
        PauseOne(Ledger),
        CutOff(Ledger),
        CutLink(Gateway, Ledger),
        SilenceLink(Gateway, Ledger),
        CutLink(Ledger, Ledger),
        FillDisks(Ledger),
        Wipe(Ledger),
        KillLedger,
        CrashDuringMove,
    ]
};

const FREE: [Kind; 13] = {
    use Kind::*;
    [
        Kill,
        Kill,
        Kill,
        Pause,
        Pause,
        Terminate,
        Partition,
        OneWayPartition,
        IsolateGateway,
        MajorityDown,
        KillAll,
        FillDisks(Store),
        FillDisks(Ledger),
    ]
};

const DAMAGING: [Kind; 17] = {
    use Kind::*;
    [
        Wipe(Store),
        Wipe(Store),
        RollBack(Store),
        RollBack(Store),
        FlipBits(Store),
        FlipBits(Store),
        Wipe(Ledger),
        RollBack(Ledger),
        FlipBits(Ledger),
        FlipBits(Ledger),
        Abandon,
        Drain,
        Grow,
        Restore,
        Restore,
        Revoke(Gateway),
        Revoke(Store),
    ]
};

const REVOKING: [Kind; 2] = [Kind::Revoke(Gateway), Kind::Revoke(Store)];

/// What a switch has to outlast, apart from free faults.
const AROUND_SWITCHES: [Kind; 2] = [Kind::Restore, Kind::Revoke(Gateway)];

const FOR_RELAYS: [Kind; 6] = {
    use Kind::*;
    [KillRelay, KillRelay, PauseRelay, TerminateRelay, CutRelayFromGateways, CutRelayFromCallers]
};

/// Kinds are dealt and not drawn, so that even a short run meets most of them.
pub struct Deck {
    all: &'static [Kind],
    left: Vec<Kind>,
}

impl Deck {
    pub fn free() -> Self {
        Self { all: &FREE, left: Vec::new() }
    }

    pub fn damaging() -> Self {
        Self { all: &DAMAGING, left: Vec::new() }
    }

    pub fn revoking() -> Self {
        Self { all: &REVOKING, left: Vec::new() }
    }

    pub fn around_switches() -> Self {
        Self { all: &AROUND_SWITCHES, left: Vec::new() }
    }

    pub fn for_relays() -> Self {
        Self { all: &FOR_RELAYS, left: Vec::new() }
    }

    pub fn deal(&mut self, random: &mut StdRng) -> Kind {
        if self.left.is_empty() {
            self.left.extend(self.all);
            self.left.shuffle(random);
        }
        self.left.pop().expect("just filled")
    }
}
