//! A short slice of the simulator and the model, and the upkeep of the planted bugs.

use std::path::Path;

use quietmeter_sim::{
    Fault, HOME_SEEDS, REGION_SEEDS, ROLLBACK_SEEDS, model, planted, run, run_both_ways,
};

#[test]
fn a_slice_of_seeds_meets_every_fault_and_breaks_no_promise() {
    let report = run(0..1000);
    assert_eq!(report.violations, []);
    let counts = report.counts;
    assert!(Fault::ALL.iter().all(|fault| counts.faults.contains_key(fault)), "{counts:?}");
    let reached = [counts.accepted, counts.refunded, counts.audits, counts.horizons, counts.files];
    assert!(reached.iter().all(|count| *count >= 100), "{counts:?}");
    assert!(counts.pages >= 100 && counts.closed_tills >= 100, "{counts:?}");
    assert!(counts.payouts >= 100, "{counts:?}");
    assert!(counts.planned_moves >= 10 && counts.heirs >= 30, "{counts:?}");
    assert!(counts.waivers >= 10, "{counts:?}");
    assert!(counts.torn_audits * 100 < counts.audits, "{counts:?}");
    assert!(counts.remembered >= 10 && counts.lossless >= 10, "{counts:?}");
    assert!(counts.searches >= 100, "{counts:?}");
    assert!(counts.covers >= 100 && counts.restarts_beside_the_dead >= 10, "{counts:?}");
}

#[test]
fn a_ledger_that_goes_back_or_is_restored_loses_nothing_that_was_confirmed() {
    let report = run(ROLLBACK_SEEDS..ROLLBACK_SEEDS + 300);
    assert_eq!(report.violations, []);
    let counts = report.counts;
    assert!(Fault::OF_THE_LEDGER.iter().all(|it| counts.faults.contains_key(it)), "{counts:?}");
    let reached = [counts.halts, counts.forks, counts.adoptions, counts.faults[&Fault::MoveShard]];
    assert!(counts.waits_ended_by_roll >= 10, "{counts:?}");
    assert!(reached.iter().all(|count| *count >= 30) && counts.vouchings > 0, "{counts:?}");
}

#[test]
fn nor_does_one_whose_two_extra_keepers_come_and_go() {
    let report = run(REGION_SEEDS..REGION_SEEDS + 200);
    assert_eq!(report.violations, []);
    assert!(report.counts.halts >= 20 && report.counts.adoptions >= 20, "{:?}", report.counts);
}

#[test]
fn a_ticket_with_a_home_runs_once_and_gets_one_refund_whatever_befalls_its_region() {
    let report = run(HOME_SEEDS..HOME_SEEDS + 120);
    assert_eq!(report.violations, []);
    let (counts, homes) = (&report.counts, report.counts.homes);
    assert!(Fault::OF_REGIONS.iter().all(|it| counts.faults.contains_key(it)), "{counts:?}");
    let reached = [homes.early, homes.waited, homes.unclaimed, homes.barred, homes.closed];
    assert!(reached.iter().all(|count| *count >= 20), "{counts:?}");
    assert!(counts.closed_tills >= 100, "{counts:?}");
}

/// A claim at a home once ran out of time in each: beside a settlement from before its floor, a dead rival's
/// grants, and a record behind the horizon.
#[test]
fn rivals_at_a_home_are_not_told_that_it_has_no_majority() {
    for seed in [2091, 3787, 4085].map(|it| HOME_SEEDS + it) {
        assert_eq!(run_both_ways(seed).violations, []);
    }
}

/// Its overloaded spread shard refuses the second claim. The home then closes, and a cancel is tried there.
#[test]
fn a_call_that_started_early_keeps_its_charge_when_its_home_closes() {
    assert_eq!(run_both_ways(HOME_SEEDS + 9643).violations, []);
}

/// Two grants come in different views, beside a silent third seat.
#[test]
fn no_claim_at_a_home_is_refused_while_nodes_restart_in_turn() {
    assert_eq!(run_both_ways(HOME_SEEDS + 9524).violations, []);
}

/// In each, one round trip fills most of 3 s on a gateway's clock.
#[test]
fn a_gateway_whose_clock_is_fast_refuses_no_refund() {
    for seed in [1397, 2589, 6547, 7570, 8792].map(|it| HOME_SEEDS + it) {
        assert_eq!(run_both_ways(seed).violations, []);
    }
}

/// It is invited while a restored ledger still takes a backup's word for who has the seats.
#[test]
fn no_heir_is_left_waiting_for_a_seat_that_it_has() {
    assert_eq!(run_both_ways(11566).violations, []);
}

/// One gateway's clock is slow, and takes over 7 s for those 5.
#[test]
fn every_gateway_heeds_a_closing_in_time() {
    assert_eq!(run_both_ways(HOME_SEEDS + 9011).violations, []);
}

/// In this seed a node starts just after a rollback into a restore, whose first map lacked that node.
#[test]
fn a_node_that_starts_during_a_restore_waits_for_a_map_with_its_name() {
    assert_eq!(run_both_ways(ROLLBACK_SEEDS + 3009).violations, []);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(0..20), run(0..20));
    assert_eq!(run(ROLLBACK_SEEDS..ROLLBACK_SEEDS + 5), run(ROLLBACK_SEEDS..ROLLBACK_SEEDS + 5));
    assert_ne!(run(0..1).history, run(1..2).history);
}

#[test]
fn the_quick_models_hold() {
    for (name, scope) in model::scopes(false) {
        assert_eq!(scope.check().violations, [""; 0], "{name}");
    }
}

#[test]
fn each_planted_bug_still_fits_the_source() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let bugs = planted::bugs();
    assert!(bugs.len() >= 10);
    for bug in bugs {
        let (sound, broken) = bug.plant(crates).unwrap();
        assert_ne!(sound, broken, "{}", bug.name);
    }
}
