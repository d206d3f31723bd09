//! The rules, each of which a search can leave out, and the bounds of a search.

use Rule::*;

use crate::world::{Epoch, Gen, Money};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// K1: no bundle holds the next seed before its switch.
    SeedOffline,
    /// K1: the store key comes from the generation's seed, and picks the key that signs.
    OwnStoreKey,
    /// K2: a revoked certificate writes nothing.
    Revocation,
    /// K3: a generation's floors are at least its first epoch.
    FloorsFromSwitch,
    /// K3: an ended generation's proofs and refund tickets name no epoch after its last.
    LastEpoch,
    /// K4: a gateway signs no record of an epoch that it has yet to see.
    SeenEpochs,
    /// K3: an ended generation takes only `noop`.
    OldBuysNothing,
    /// K4: a gateway learns an epoch together with its generation.
    LearnTogether,
    /// K4: a switch is over only when every gateway has confirmed it or is revoked.
    Confirm,
    /// K6: the leaf's ticket number has one reading, so the leaf has one gate.
    OneGate,
    /// K6: the leaf was opened before the switch.
    OpenedBefore,
    /// K6: the old refund ticket is addressed to the gate.
    SentToGate,
    /// K6: what is sent is at most the leaf's amount.
    CapByLeaf,
    /// K6: the bridge's floor is exactly the switch's epoch.
    BridgeFloor,
    /// K6: a bridge stays open after the next switch.
    EarlierBridges,
    /// K6: a bridge spend is a `noop`.
    BridgeIsNoop,
    /// K7: each process that crosses first catches up in full.
    CatchUp,
    /// K7: it waits for every running spend.
    WaitForOpen,
    /// K7: it looks up each lane that has a spend out, or seems to have expired.
    FetchMissing,
    /// K7: it merges into one lane before it sends to a gate.
    MergeFirst,
    /// K7: it empties the oldest generation first.
    OldestFirst,
    /// K7: a wallet keeps the path of every leaf.
    KeepPaths,
    /// K5: a wallet tells lanes apart by `opened` too.
    LaneKey,
    /// W1: only a record with the flag gives a voucher.
    PayoutFlag,
    /// W1: a recovered payout loses the flag.
    RecoveryClearsFlag,
    /// W1: a payout has no refund ticket until the ledger has closed its id.
    Withhold,
    /// W2: the amount comes from the record.
    AmountFromRecord,
    /// W2: the id is keyed by the record's generation.
    IdOfRecord,
    /// W3: an id is redeemed once.
    RedeemOnce,
    /// W3: a restored ledger redeems nothing until billing has replayed.
    RedeemAfterReplay,
    /// W3: nor does it call an id lapsed.
    LapseAfterReplay,
    /// W3: an ended generation's vouchers are refused.
    RefuseOldVouchers,
    /// W3: their payouts lapse, and are refunded in the old generation.
    Lapse,
    /// W4: billing pays at most what the customer paid in.
    CapCash,
    /// S10: a floor behind the horizon is refused.
    Horizon,
    /// C10: a commitment is funded once.
    OneDeposit,
    /// Draft K2: a replica refuses epochs that are more than one ahead.
    EpochAhead,
    /// Draft K3: a record names the generation whose key signs it.
    GenerationByte,
    /// Draft K3: a replica takes a generation's records only after its switch.
    AfterSwitch,
    /// Draft K3: and only from a certificate of that generation or a later one.
    CertificateGeneration,
    /// Draft K4: the old generation and the bridge prove under a frozen root.
    FrozenRoot,
    /// Draft K4, mended: old credit is said to expire when its generation closes, even if renewed since.
    StatedEnd,
    /// Draft K4: the ledger refuses codes from before the switch.
    RefuseOldCodes,
    /// Draft K5: a gate's lane has one bit flipped.
    FlipLane,
    /// Draft K7: a wallet looks a gate up before it sends to it.
    LookUpGate,
    /// Draft K8: a stored state is masked, by a value that depends on the nullifier and the salt.
    Mask,
}

#[rustfmt::skip]
pub const SHARED: &[Rule] = &[
    SeedOffline, Revocation, FloorsFromSwitch, OldBuysNothing, LearnTogether, OneGate, OpenedBefore,
    SentToGate, CapByLeaf, BridgeFloor, EarlierBridges, CatchUp, WaitForOpen, MergeFirst, PayoutFlag,
    RecoveryClearsFlag, AmountFromRecord, IdOfRecord, RedeemOnce, RedeemAfterReplay, CapCash, Horizon,
    OneDeposit,
];
#[rustfmt::skip]
pub const DRAFT: &[Rule] = &[
    EpochAhead, GenerationByte, AfterSwitch, CertificateGeneration, FrozenRoot, RefuseOldCodes, FlipLane,
    LookUpGate, Mask, StatedEnd,
];
/// What both designs need and the draft does not say.
#[rustfmt::skip]
pub const REPAIRS: &[Rule] = &[
    Confirm, BridgeIsNoop, OldestFirst, KeepPaths, LaneKey, Withhold, LapseAfterReplay, RefuseOldVouchers,
    Lapse, FetchMissing,
];
pub const FINAL: &[Rule] = &[OwnStoreKey, LastEpoch, SeenEpochs];

#[derive(Clone, Copy)]
pub struct Rules(pub u64);

impl Rules {
    pub fn of(lists: &[&[Rule]]) -> Self {
        Self(lists.concat().iter().fold(0, |bits, rule| bits | 1 << *rule as u32))
    }

    pub fn without(self, rules: &[Rule]) -> Self {
        Self(self.0 & !Self::of(&[rules]).0)
    }

    pub fn has(self, rule: Rule) -> bool {
        self.0 >> rule as u32 & 1 == 1
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub epochs: Epoch,
    pub lifetime: Epoch,
    pub switches: Gen,
    pub deposits: usize,
    /// Spends that the cheat makes, or that the wallet makes of its own accord.
    pub spends: u8,
    /// Crashes, delays and restores; or the cheat's writes to the store, recoveries and ledger restores.
    pub faults: u8,
    pub fee: Money,
    pub payouts: bool,
}
