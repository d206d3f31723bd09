//! Short slices of chaos. Longer runs are by hand: see crates/lab/README.md.

use std::process::Command;

use serde_json::Value;

/// Returns the report of a run that broke no promise.
fn chaos(options: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter-lab"));
    command.args(["chaos", "--json", "--seed", "1", "--lanes", "30"]).args(options.split(' '));
    let output = command.output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{report}{errors}");
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["violations"], 0, "{report}");
    for figure in ["accepted", "faults", "real_proofs", "deposits", "sealed"] {
        assert!(report[figure].as_u64().unwrap() > 0, "{figure}: {report}");
    }
    report
}

#[test]
fn a_few_episodes_of_faults_break_no_promise() {
    let report = chaos("--duration 15s");
    assert!(report["payouts"]["Redeemed"].as_u64() > Some(0), "{report}");
}

#[test]
fn calls_go_on_while_relays_are_struck_and_keys_turn_over() {
    let report = chaos("--duration 25s --faults relays --tls --backend-http2");
    assert!(report["keys_in_calm"].as_array().unwrap().len() >= 2, "{report}");
}

#[test]
fn a_dead_backend_fails_only_its_own_calls() {
    let report = chaos("--duration 10s --faults backends --tls");
    assert!(report["fault_kinds"]["KillBackend"].as_u64() > Some(0), "{report}");
}

#[test]
fn revoked_nodes_stay_out() {
    let report = chaos("--duration 10s --faults revocations --tls");
    assert!(report["fault_kinds"].to_string().contains("Revoke"), "{report}");
}

#[test]
fn a_reopened_shard_forgets_nothing_outside_its_window() {
    let report = chaos("--duration 33s --faults reopen --tls");
    for figure in ["before_window", "in_window"] {
        assert!(report[figure].as_u64() > Some(0), "{figure}: {report}");
    }
}

#[test]
fn the_refund_key_is_rotated_amid_faults() {
    let report = chaos("--duration 10s --faults rotations");
    assert!(report["fault_kinds"].to_string().contains("Rotate"), "{report}");
}

/// This seed begins with a cut link between a gateway and a store node. A hung disk and a silent link
/// follow. At this distance a gateway asks only the nearest replicas, which is the harder case.
#[test]
fn a_survived_fault_refuses_no_call_and_costs_no_charge() {
    let report = chaos("--duration 40s --faults survived --distance 40ms");
    assert!(report["fault_kinds"]["CutLink(Gateway, Store)"].as_u64() > Some(0), "{report}");
    assert!(report["beside_survived"].as_u64() > Some(0), "{report}");
    // Only stalls of the machine may leave the rules of a calm nothing to judge.
    let is_judged = report["held_beside_survived"].as_u64() > Some(0);
    assert!(is_judged || report["stalls"].as_u64() > Some(0), "{report}");
}
