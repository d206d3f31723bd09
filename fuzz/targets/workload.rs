//! The lab can draw from any workload that it accepts, and the simulated backend from any directive.
#![no_main]

// These are compiled here, to leave the rest of their crates out of the build.
#[allow(dead_code)]
#[path = "../../crates/simulated-backend/src/behaviour.rs"]
mod behaviour;
#[allow(dead_code)]
#[path = "../../crates/lab/src/bench/shape.rs"]
mod shape;
#[allow(dead_code)]
#[path = "../../crates/lab/src/bench/workload.rs"]
mod workload;

libfuzzer_sys::fuzz_target!(|text: &str| {
    _ = behaviour::Behaviour::default().directed(text);
    let Ok(workload) = workload::Workload::parse(text) else { return };
    assert!(workload.load_at(1.0, workload.duration()) >= 0.0);
    let call = workload.draw_call();
    _ = (call.longest(), call.request_bytes.draw(), workload.shares.draw());
    _ = (call.draw_timing().length(), workload.draw_group());
});
