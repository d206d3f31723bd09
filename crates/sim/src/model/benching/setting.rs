//! What one search allows: its faults, its load and its bounds, and any bug that it plants.

/// A mistake in one rule, which a search must find.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    // S12.
    BenchedSeatVotes,
    BenchedSeatCloses,
    BenchedSeatReports,
    CoveredAtOnce,
    TooFewReports,
    OldReportsCount,
    ReportBeforeSync,
    CopyFromRejoiner,
    CopyFromTooFew,
    SourceKeepsItsView,
    CopySkipsPromises,
    CopySkipsAccepts,
    CopySkipsSettlements,
    CopyKeepsOwnGrant,
    CopyPinsEverything,
    // S13.
    CoverOutlivesReturn,
    UnreadSeatsIgnored,
    BlankSourceCounts,
    ReaderOmitsItself,
    StartEndsBenching,
    MoveEndsBenching,
    ReturnNeedsRejoin,
    // S14.
    AnyStopRecord,
    RecordWhileRejoining,
    RecordBeforeSync,
    VotesAfterStop,
    StopMakesWhole,
    // S15.
    BackupsView,
    ViewsNotStored,
    AsksNewestViewOnly,
    EmptyDisksCount,
    BenchedSeatsCount,
    UncoveredSeatsCount,
    RestoreEndsBenching,
    RestoreHeedsStop,
    RestoreSeatsAnew,
    YoungDisksRuleOut,
    // S21.
    OneWaiverSuffices,
    WaiverBeforeSync,
    WaiverBindsNobody,
    WaiverEndsAtMove,
    LedgerKeepsWaivedCover,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A start on any of the node's disks, which kills whatever ran on that one.
    Kill,
    /// A clean stop. Like kills, these are bounded by the starts alone.
    Stop,
    /// The disk in use is copied. A start on the copy is a clone, or a rollback if the old process
    /// does no more. This and the next four use up one fault each.
    Copy,
    /// A start on an empty disk, with or without the old process living on.
    Wipe,
    /// A start after a failed checksum. The records are gone, but not the stop record or the view.
    Rot,
    /// The operator vouches, and is right.
    Vouch,
    /// The operator tells a restored ledger not to wait for a node, which may still be running.
    WriteOff,
    LoseLedger,
    /// The restored ledger knows only the nodes that views name, and waits for no more than it must.
    OldTopology,
    /// A node ends for good. Others restart, move or die only where S13 promises to cope.
    Die,
    /// A node ends for good, whatever the others do.
    DieAnyTime,
    /// The ledger is slow to end a cover, so the peers may waive it. This uses up no fault.
    Waive,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Load {
    /// One claim, then decided marks, and a horizon that passes its floor (S10).
    Horizon,
    /// One claim.
    One,
    /// Two rival claims, which may give up and release.
    Race,
    /// One claim, the winner's settlement and a recovery.
    Settle,
    /// Both of the last two.
    RaceAndSettle,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Breach {
    RanTwice,
    SignedTwice,
    /// Some majority could not produce an accepted spend's refund.
    RefundLost,
    /// With no further fault and no operator, no majority ever votes again.
    Stuck,
    /// A lone claim can no longer win.
    Refused,
}

/// The bounds of one search, and what it must find.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub name: &'static str,
    pub bug: Option<Bug>,
    pub replicas: usize,
    pub load: Load,
    /// How many seats suffer faults, and how many that are not covered may be damaged at once.
    pub faulty: usize,
    pub budget: usize,
    /// How many of the last seats are covered at the outset. Their processes have not heard of it.
    pub covered: usize,
    pub bounds: Bounds,
    pub kinds: &'static [Fault],
    pub checks: &'static [Breach],
    pub expected: Option<Breach>,
    pub is_quick: bool,
}

/// How many more of each may happen. Covering and returning are free.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Bounds {
    pub benchings: u8,
    pub starts: u8,
    pub faults: u8,
    pub moves: u8,
}

impl Setting {
    pub fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    pub fn allows(&self, fault: Fault) -> bool {
        self.kinds.contains(&fault)
    }

    pub fn races(&self) -> bool {
        matches!(self.load, Load::Race | Load::RaceAndSettle)
    }

    /// With one claim, a further holder can only help. So the claim is granted only in the view in
    /// which it wins, and only until then.
    pub fn is_lean(&self) -> bool {
        self.load == Load::One && !self.checks.contains(&Breach::Refused)
    }
}
