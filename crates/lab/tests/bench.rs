//! The bench checks what it is told, and says when it could not keep up. Speed is not asserted.

use std::process::Command;

use serde_json::Value;

const MIXED: &str = r#"
wallets = 2000
tls = true

[shares]
duplicate = 0.15
retry = 0.15
invalid = 0.15
hang_up = 0.15

[[calls]]
stream = true
request_bytes = [200, 20000]
answer_tokens = [1, 40]
pace = ["1ms", "3ms"]

[[calls]]
request_bytes = [200, 2000]
answer_tokens = [1, 400]
"#;

const ROUGH: &str = r#"
wallets = 2000
connections = "sealed"
gateway_skew = 3.0
swings = { every = "100ms", ratio = 4 }
groups = { share = 0.2, size = [2, 8] }
retries = { times = 3, first_pause = "50ms" }
calls = [
    { request_bytes = [200, 2000], rpc_calls = [1, 9] },
    { request_bytes = [200, 2000], answer_tokens = [1, 9], fail = "error" },
    { request_bytes = [200, 2000], answer_tokens = [1, 9], fail = "drop" },
    { request_bytes = [200, 2000], answer_tokens = [1, 99], stream = true, fail = "break" },
    { request_bytes = [200, 2000], answer_tokens = [1, 99], stream = true, tokens_per_event = [2, 9] },
    { request_bytes = [200, 2000], lasts = "50ms", pace = "5ms", stream = true, stall = "200ms" },
    { request_bytes = [200, 2000], answer_tokens = [50, 99], stream = true, read_bytes_per_s = 50000 },
]
"#;

fn bench(workload: &str, rate: &str, more: &[&str]) -> (bool, Value) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, workload).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter-lab"));
    command.args(["bench", "--json", "--duration", "3s", "--load-threads", "2", "--rate", rate]);
    let output = command.args(more).arg("--workload").arg(file.path()).output().unwrap();
    let report = serde_json::from_slice(&output.stdout);
    let report = report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    (output.status.success(), report)
}

#[test]
fn every_kind_of_call_gets_the_right_answer() {
    check_mixed(MIXED);
}

#[test]
fn every_kind_of_call_gets_the_right_answer_through_a_relay() {
    let report = check_mixed(&format!("connections = 'sealed'\n{MIXED}"));
    assert!(report["relay_cpu_us_per_call"].as_f64().unwrap() > 0.0, "{report}");
}

fn check_mixed(workload: &str) -> Value {
    let (_, report) = bench(workload, "100", &[]);
    assert_eq!(report["wrong"], 0, "{report}");
    for figure in [
        "paid_per_s",
        "server_cpu_us_per_call",
        "real_proofs",
        "event_delay_p50_ms",
        "stream_ticket_p50_ms",
    ] {
        assert!(report[figure].as_f64().unwrap() > 0.0, "{figure}: {report}");
    }
    for event in ["false proof refused", "hung up", "repeat got the same ticket"] {
        assert!(report["events"][event].is_u64(), "{event}: {report}");
    }
    report
}

#[test]
fn several_processes_offer_one_load_of_prose() {
    let workload = "connections = 'sealed'\nwallets = 2000\n[[calls]]\nstream = true\nprose = true\n\
                    request_bytes = [200, 200]\nanswer_tokens = [20, 200]\npace = '2ms'";
    let (_, report) = bench(workload, "60", &["--loads", "3"]);
    // The audit is among the checks, so each process's tickets were counted.
    assert!(report["wrong"] == 0 && report["events_per_s"].as_f64() > Some(0.0), "{report}");
    assert!((35.0..90.0).contains(&report["offered_per_s"].as_f64().unwrap()), "{report}");
}

#[test]
fn the_calls_of_a_killed_gateway_get_their_tickets() {
    let (_, report) =
        bench(include_str!("../workloads/orphans.toml"), "50", &["--kill", "gateway-0"]);
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(report["fault"].is_object(), "{report}");
    assert!(report["events"]["orphan got its ticket"].is_u64(), "{report}");
}

#[test]
fn the_calls_of_a_killed_relay_get_their_tickets_through_another() {
    let workload = format!("connections = 'sealed'\n{}", include_str!("../workloads/orphans.toml"));
    let (_, report) = bench(&workload, "50", &["--kill", "relay-0"]);
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(report["events"]["orphan got its ticket"].is_u64(), "{report}");
}

#[test]
fn persistent_callers_on_shared_connections_lose_no_answer_to_a_killed_relay() {
    let workload = "connections = 'sealed'\nwallets = 2000\ncalls_per_connection = 8\n[[calls]]\n\
                    stream = true\nrequest_bytes = [200, 200]\nlasts = '1s'\npace = '20ms'";
    let (_, report) = bench(workload, "50", &["--set", "persistent=true", "--kill", "relay-0"]);
    assert!(report["wrong"] == 0 && report["events"]["resumed"].is_u64(), "{report}");
    assert!(report["events"]["connection lost"].is_null(), "{report}");
}

#[test]
fn a_killed_gateway_cuts_only_its_own_answers() {
    let workload = "connections = 'sealed'\nwallets = 2000\npersistent = true\n[[calls]]\n\
                    stream = true\nrequest_bytes = [200, 200]\nlasts = '3s'\npace = '50ms'";
    let (_, report) = bench(workload, "50", &["--kill", "gateway-0"]);
    let is_cut = |gateway| report["events"][format!("answer of gateway-{gateway} cut")].is_u64();
    assert!(report["wrong"] == 0 && is_cut(0) && !is_cut(1), "{report}");
}

#[test]
fn sealed_calls_can_pass_the_relays_by() {
    let settings = "connections = 'sealed'\npast_relays = true\ncalls_per_connection = 1000";
    let report = check_mixed(&format!("{settings}\n{MIXED}"));
    assert!(report["connected"].as_u64() < report["paid"].as_u64().map(|paid| paid / 2));
}

#[test]
fn failures_stalls_and_slow_readers_are_billed_as_documented() {
    let (_, report) = bench(ROUGH, "100", &[]);
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(report["events"]["the backend failed as asked"].is_u64(), "{report}");
    // Eight calls in nine are aimed at it.
    assert!(report["busiest_gateway_share"].as_f64().unwrap() > 0.7, "{report}");
}

#[test]
fn far_callers_wait_for_the_round_trip_and_retry_round_a_dead_gateway() {
    let retries = "retries = { times = 9, first_pause = '100ms' }";
    let workload = format!("{retries}\n{}", include_str!("../workloads/orphans.toml"));
    let (_, report) =
        bench(&workload, "50", &["--client-distance", "200ms", "--kill", "gateway-0"]);
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(report["first_byte_overhead_p50_ms"].as_f64().unwrap() >= 200.0, "{report}");
    assert!(report["events"]["a retry found its first try accepted"].is_u64(), "{report}");
}

#[test]
fn a_schedule_that_cannot_be_kept_voids_the_run() {
    let workload = "wallets = 10\nreal_wallets = 0\n[[calls]]\n\
                    request_bytes = [200, 200]\nanswer_tokens = [1, 1]";
    let (succeeded, report) = bench(workload, "100000000", &[]);
    assert!(!succeeded && report["void"] == true && report["held"] == false, "{report}");
    assert_eq!(report["wrong"], 0, "{report}");
}
