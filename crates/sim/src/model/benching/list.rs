//! The bounds of each search, and what it must find.
//!
//! The four numbers are how many benchings, starts, other faults and moves may happen in all.

use super::setting::Breach::{self, *};
use super::setting::Fault::{self, *};
use super::setting::{Bounds, Bug, Load, Setting};

const SAFETY: &[Breach] = &[RanTwice, SignedTwice, RefundLost];
const LIVENESS: &[Breach] = &[RanTwice, SignedTwice, RefundLost, Stuck];

const DISKS: &[Fault] = &[Kill, Copy, Wipe];
const ALL: &[Fault] = &[Kill, Stop, Copy, Wipe, Rot, Vouch];
const DEATHS: &[Fault] = &[Kill, Copy, Wipe, Die];
const LOSSES: &[Fault] = &[Kill, Wipe, WriteOff, LoseLedger];
const RESTORE: &[Fault] = &[Kill, Copy, Wipe, WriteOff, LoseLedger];
const WAIVERS: &[Fault] = &[Kill, Copy, Wipe, Waive];

/// Three replicas, one claim, and faults on any seat.
fn search(name: &'static str, bounds: [u8; 4], kinds: &'static [Fault]) -> Setting {
    let [benchings, starts, faults, moves] = bounds;
    Setting {
        name,
        bug: None,
        replicas: 3,
        load: Load::One,
        faulty: 5,
        budget: 1,
        covered: 0,
        bounds: Bounds { benchings, starts, faults, moves },
        kinds,
        checks: SAFETY,
        expected: None,
        is_quick: false,
    }
}

impl Setting {
    fn with(self, bug: Bug) -> Self {
        Self { bug: Some(bug), ..self }
    }

    fn load(self, load: Load) -> Self {
        Self { load, ..self }
    }

    fn on(self, faulty: usize) -> Self {
        Self { faulty, ..self }
    }

    fn covered(self, covered: usize) -> Self {
        Self { covered, ..self }
    }

    fn five(self) -> Self {
        Self { replicas: 5, budget: 2, ..self }
    }

    fn budget(self, budget: usize) -> Self {
        Self { budget, ..self }
    }

    fn live(self) -> Self {
        Self { checks: LIVENESS, ..self }
    }

    /// It has under a million states.
    fn quick(self) -> Self {
        Self { is_quick: true, ..self }
    }

    /// Goes on past any other breach until it finds this one.
    fn finds(self, breach: Breach) -> Self {
        Self { checks: vec![breach].leak(), expected: Some(breach), ..self }
    }
}

#[rustfmt::skip]
pub fn all() -> Vec<Setting> {
    use Bug::*;
    use Load::{Horizon, Race, RaceAndSettle, Settle};
    let mut all = vec![
        search("safe: any two faults", [1, 2, 2, 0], ALL),
        search("safe: three starts", [1, 3, 2, 0], DISKS),
        search("safe: two benchings", [2, 2, 2, 0], DISKS),
        search("safe: four benchings", [4, 1, 1, 0], DISKS),
        search("safe: covered, three faults", [0, 3, 3, 0], DISKS).covered(1),
        search("safe: another seat next", [1, 2, 2, 0], DISKS).covered(1),
        search("safe: a move", [1, 1, 1, 1], ALL),
        search("safe: moves and benchings", [2, 0, 0, 2], DISKS),
        search("safe: covered, moves", [0, 1, 1, 2], DISKS).covered(1),
        search("safe: clean stops alone", [0, 3, 2, 0], &[Kill, Stop, Copy, Rot]),
        search("safe: clean stops and a benching", [1, 3, 1, 0], &[Kill, Stop, Copy]).on(2),
        search("safe: clean stops and a move", [0, 2, 1, 1], &[Kill, Stop, Copy]).quick(),
        search("safe: race, one start", [1, 1, 1, 0], ALL).load(Race),
        search("safe: race, covered", [0, 2, 1, 0], DISKS).load(Race).covered(1).on(2),
        search("safe: recovery, one start", [1, 1, 1, 0], DISKS).load(Settle).on(1),
        search("safe: recovery, covered", [0, 1, 1, 0], DISKS).load(Settle).covered(1).quick(),
        search("safe: race and recovery", [1, 0, 0, 0], &[]).load(RaceAndSettle),
        search("safe: horizon, one start", [1, 1, 1, 0], DISKS).load(Horizon),
        search("safe: horizon, covered", [0, 2, 1, 0], DISKS).load(Horizon).covered(1),
        search("safe: five, one benching", [1, 1, 1, 0], DISKS).five(),
        search("safe: five, one covered", [0, 2, 2, 0], DISKS).five().covered(1).on(2),
        search("safe: five, two covered", [0, 2, 2, 0], DISKS).five().covered(2).on(2),
        search("safe: five, second benching", [1, 1, 1, 0], &[Kill, Wipe]).five().covered(1).on(1),
        search("safe: five, a move", [0, 1, 1, 1], &[Kill, Wipe]).five().covered(2).on(1),
        search("safe: five, race", [0, 1, 1, 0], DISKS).five().covered(1).load(Race).on(1),

        search("beyond: any number of lost disks", [1, 3, 3, 0], &[Kill, Wipe]).budget(3),
        search("beyond: both others rolled back", [0, 2, 2, 0], DISKS).covered(1).budget(2).on(2).finds(RefundLost),
        search("beyond: the same without benching", [0, 2, 2, 0], DISKS).budget(2).on(2).finds(RefundLost),

        search("live: restarts beside a death", [1, 2, 1, 0], DEATHS).live().quick(),
        search("live: covered, three starts", [0, 3, 2, 0], DEATHS).covered(1).live(),
        search("live: another seat next", [2, 1, 1, 0], DEATHS).live(),
        search("live: moves", [1, 1, 1, 1], DEATHS).live(),
        search("live: clean stops", [1, 3, 0, 0], &[Stop, DieAnyTime]).live().quick(),
        search("live: five, one benching", [1, 1, 1, 0], &[Kill, Wipe, Die]).five().live(),
        search("live: five, two covered", [0, 1, 1, 0], &[Kill, Wipe, Die]).five().covered(2).live().quick(),
        Setting { checks: &[Refused], ..search("live: no call refused", [3, 0, 0, 0], &[DieAnyTime]) },
        search("limit: a kill before the cover", [1, 1, 0, 0], &[Kill, DieAnyTime]).finds(Stuck),
        search("limit: the survivor is killed", [0, 1, 0, 0], &[Kill, DieAnyTime]).covered(1).finds(Stuck),
        search("limit: without S12", [0, 1, 0, 0], &[Kill, DieAnyTime]).finds(Stuck),

        search("waiver: any one fault", [0, 2, 1, 0], &[Kill, Stop, Copy, Wipe, Rot, Vouch, Waive]).covered(1),
        search("waiver: two faults", [0, 2, 2, 0], WAIVERS).covered(1),
        search("waiver: a move", [0, 1, 1, 1], WAIVERS).covered(1).quick(),
        search("waiver: a second cover", [1, 1, 1, 0], WAIVERS).covered(1),
        search("waiver: race", [0, 1, 1, 0], WAIVERS).covered(1).load(Race),
        search("waiver: recovery", [0, 1, 1, 0], &[Kill, Wipe, Waive]).covered(1).load(Settle).on(1),
        search("waiver: horizon", [0, 1, 1, 0], WAIVERS).covered(1).load(Horizon),
        search("waiver: any number of lost disks", [0, 3, 3, 0], &[Kill, Wipe, Waive]).covered(1).budget(3),
        search("waiver: a restore", [0, 0, 1, 1], &[Kill, Copy, Wipe, WriteOff, LoseLedger, Waive]).covered(1),
        search("waiver: five", [0, 1, 1, 0], &[Kill, Wipe, Waive]).five().covered(1).on(1),
        search("waiver: live", [0, 2, 0, 0], &[Kill, Waive]).covered(1).live().quick(),

        search("restore: three moves alone", [0, 0, 0, 3], RESTORE).quick(),
        search("restore: three moves, a fault", [0, 0, 1, 3], RESTORE),
        search("restore: two moves, two faults", [0, 0, 2, 2], RESTORE),
        search("restore: a benching and a move", [1, 0, 1, 1], RESTORE),
        search("restore: covered, three moves", [0, 0, 0, 3], RESTORE).covered(1),
        search("restore: covered, two moves", [0, 0, 1, 2], RESTORE).covered(1),
        search("restore: covered, two faults", [0, 0, 2, 1], RESTORE).covered(1),
        search("restore: starts and vouching", [0, 1, 2, 0], &[Kill, Stop, Copy, Vouch, WriteOff, LoseLedger]),
        search("restore: old topology", [0, 0, 1, 3], &[Wipe, LoseLedger, OldTopology]),
        search("restore: old topology, covered", [0, 0, 1, 2], &[Wipe, LoseLedger, OldTopology]).covered(1),
        search("restore: reopens after moves", [0, 0, 0, 3], &[LoseLedger]).live(),
        search("restore: reopens, benching", [1, 0, 0, 1], &[LoseLedger]).live(),
        search("restore: reopens beside a death", [0, 0, 1, 1], &[Copy, LoseLedger, Die]).covered(1).live(),
        search("restore: any number of lost disks", [0, 0, 3, 2], LOSSES).budget(3),
        search("restore: the same, covered", [0, 0, 3, 1], LOSSES).covered(1).budget(3),
        search("restore: the same, a benching", [1, 0, 2, 1], LOSSES).budget(3),
        search("restore: reopens, covered and wiped", [0, 0, 1, 0], &[Wipe, LoseLedger]).covered(1).live().quick(),
        search("restore: lost disks before it, covered", [0, 1, 2, 1], &[Wipe, LoseLedger, Kill]).covered(1).budget(3),
        search("limit: covered and wiped, old topology", [0, 0, 1, 0], &[Wipe, LoseLedger, OldTopology]).covered(1).finds(Stuck),
        search("restore: race", [0, 0, 1, 1], RESTORE).load(Race),
        search("restore: five", [0, 0, 0, 1], RESTORE).five(),
        search("beyond: restore with two damaged", [0, 0, 2, 1], RESTORE).covered(1).budget(2).finds(RefundLost),

        search("bug: a benched seat votes", [1, 1, 1, 0], ALL).with(BenchedSeatVotes).load(Race).finds(RanTwice),
        search("bug: a benched seat closes", [0, 1, 1, 0], DISKS).covered(1).with(BenchedSeatCloses).load(Horizon).finds(RefundLost).quick(),
        search("bug: a benched seat reports", [1, 1, 1, 0], DISKS).with(BenchedSeatReports).finds(RefundLost).quick(),
        search("bug: covered at once", [1, 1, 1, 0], DISKS).with(CoveredAtOnce).finds(RefundLost).quick(),
        search("bug: too few reports", [1, 1, 1, 0], DISKS).with(TooFewReports).finds(RefundLost).quick(),
        search("bug: old reports count", [2, 1, 1, 0], DISKS).with(OldReportsCount).finds(RefundLost),
        search("bug: report before the sync", [1, 2, 1, 0], DISKS).with(ReportBeforeSync).finds(RefundLost),
        search("bug: copy from a rejoiner", [1, 2, 2, 0], DISKS).with(CopyFromRejoiner).finds(RefundLost),
        search("bug: copy from too few", [1, 1, 1, 0], &[Kill, Wipe]).five().on(1).with(CopyFromTooFew).finds(RefundLost).quick(),
        search("bug: source keeps its view", [1, 1, 1, 0], DISKS).with(SourceKeepsItsView).finds(RefundLost).quick(),
        search("bug: copy skips promises", [1, 1, 1, 0], DISKS).on(1).with(CopySkipsPromises).load(Settle).finds(SignedTwice),
        search("bug: copy skips accepts", [1, 1, 1, 0], DISKS).on(1).with(CopySkipsAccepts).load(Settle).finds(SignedTwice),
        search("bug: copy skips settlements", [1, 1, 1, 0], DISKS).with(CopySkipsSettlements).load(Horizon).finds(RefundLost),
        search("bug: copy keeps its own grant", [1, 1, 1, 0], ALL).with(CopyKeepsOwnGrant).load(Race).finds(RefundLost),
        search("bug: copy pins everything", [1, 0, 0, 0], &[DieAnyTime]).with(CopyPinsEverything).finds(Refused).quick(),
        search("bug: cover outlives the return", [1, 1, 1, 0], DISKS).with(CoverOutlivesReturn).finds(RefundLost).quick(),
        search("bug: unread seats ignored", [0, 2, 2, 0], DISKS).five().covered(2).on(2).with(UnreadSeatsIgnored).finds(RefundLost),
        search("bug: a blank source counts", [0, 2, 2, 0], &[Kill, Wipe]).covered(1).budget(3).with(BlankSourceCounts).finds(RefundLost).quick(),
        search("bug: reader omits itself", [1, 1, 0, 0], DEATHS).with(ReaderOmitsItself).finds(Stuck).quick(),
        search("bug: a start ends the benching", [1, 1, 0, 0], DEATHS).with(StartEndsBenching).finds(Stuck).quick(),
        search("bug: a move ends the benching", [1, 0, 0, 1], DEATHS).with(MoveEndsBenching).finds(Stuck).quick(),
        search("bug: return needs a rejoin", [1, 0, 0, 0], &[DieAnyTime]).with(ReturnNeedsRejoin).finds(Stuck).quick(),
        search("bug: any stop record", [0, 2, 1, 0], &[Kill, Stop, Copy]).with(AnyStopRecord).finds(RefundLost).quick(),
        search("bug: stop record while rejoining", [0, 2, 1, 0], &[Kill, Stop, Copy]).with(RecordWhileRejoining).finds(RefundLost).quick(),
        search("bug: stop record before the sync", [0, 2, 1, 0], &[Kill, Stop, Copy]).with(RecordBeforeSync).finds(RefundLost).quick(),
        search("bug: votes after its stop record", [0, 1, 1, 0], &[Kill, Stop, Copy]).with(VotesAfterStop).finds(RefundLost).quick(),
        search("bug: stop record on a damaged disk", [0, 1, 1, 0], &[Kill, Stop, Rot]).with(StopMakesWhole).finds(RefundLost).quick(),
        search("bug: stop record from an earlier stay", [0, 1, 0, 2], &[Kill, Stop]).with(StopMakesWhole).finds(RefundLost).quick(),
        search("bug: the backup's view", [0, 0, 0, 2], &[LoseLedger]).with(BackupsView).finds(RefundLost).quick(),
        search("bug: the backup's view, shard closed", [0, 0, 1, 2], &[Wipe, LoseLedger]).with(BackupsView).finds(Stuck).quick(),
        search("bug: views not stored", [0, 0, 0, 2], &[LoseLedger]).with(ViewsNotStored).finds(RefundLost).quick(),
        search("bug: asks the newest view only", [0, 0, 1, 1], RESTORE).covered(1).with(AsksNewestViewOnly).finds(RefundLost).quick(),
        search("bug: empty disks count", [0, 0, 2, 0], LOSSES).covered(1).budget(3).with(EmptyDisksCount).finds(RefundLost).quick(),
        search("bug: benched seats count", [0, 0, 2, 1], LOSSES).covered(1).budget(3).with(BenchedSeatsCount).finds(RefundLost).quick(),
        search("bug: uncovered seats count", [1, 0, 2, 1], LOSSES).budget(3).with(UncoveredSeatsCount).finds(RefundLost),
        search("bug: restore ends the benching", [0, 0, 0, 0], &[LoseLedger, Die]).covered(1).with(RestoreEndsBenching).finds(Stuck).quick(),
        search("bug: restore heeds a stop record", [0, 1, 1, 0], &[Stop, Copy, LoseLedger]).with(RestoreHeedsStop).finds(RefundLost).quick(),
        search("bug: restore seats anew", [0, 0, 0, 0], &[LoseLedger]).with(RestoreSeatsAnew).finds(Stuck).quick(),
        search("bug: young disks rule out", [0, 0, 2, 1], LOSSES).covered(1).budget(3).with(YoungDisksRuleOut).finds(RefundLost).quick(),
        search("bug: one waiver suffices", [0, 1, 1, 0], WAIVERS).covered(1).with(OneWaiverSuffices).finds(RefundLost).quick(),
        search("bug: waiver before the sync", [0, 2, 1, 0], WAIVERS).covered(1).with(WaiverBeforeSync).finds(RefundLost),
        search("bug: a waiver binds nobody", [0, 1, 1, 0], WAIVERS).covered(1).with(WaiverBindsNobody).finds(RefundLost).quick(),
        search("bug: a waiver ends at a move", [0, 0, 0, 1], WAIVERS).covered(1).with(WaiverEndsAtMove).finds(RefundLost).quick(),
        search("bug: the ledger keeps a waived cover", [0, 2, 0, 0], &[Kill, Waive]).covered(1).with(LedgerKeepsWaivedCover).finds(Stuck).quick(),
    ];
    // Each planted bug must be the cause of its breach: the same search must hold without it.
    for planted in all.clone().into_iter().filter(|search| search.bug.is_some()) {
        let name = planted.name.replace("bug:", "without:").leak();
        let shape = |s: &Setting| (s.replicas, s.load, s.faulty, s.budget, s.covered, s.bounds, s.kinds);
        let is_same = |other: &Setting| {
            other.expected.is_none()
                && shape(other) == shape(&planted)
                && other.checks.contains(&planted.checks[0])
        };
        if !all.iter().any(is_same) {
            all.push(Setting { name, bug: None, expected: None, is_quick: false, ..planted });
        }
    }
    all
}
