//! What an honest spend of notes costs a wallet and a gateway, in CPU time on one thread, with every
//! result checked.
//!
//! `cargo run --release --example notes_speed`. With `QUIETMETER_NO_IFMA=1` it shows what a processor
//! without IFMA does.

use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_curve::Engine;
use quietmeter_forge::Customer;
use quietmeter_notes::{Design, Lead, Send, Use};
use quietmeter_protocol::{Home, Money, Spend};
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 9;
const SPENDS: usize = 64;

/// What `work` gives, and its microseconds.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
    let (before, result) = (now(), work());
    (result, (now() - before).as_secs_f64() * 1e6)
}

fn report(name: &str, samples: impl IntoIterator<Item = f64>) {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    println!("{name:<28}{:>8.0}", samples[samples.len() / 2]);
}

fn wallet(customer: &Customer) -> Vec<Spend> {
    let pay = |send| {
        let (draft, drafting) = timed(|| customer.draft(send));
        let (spend, finishing) = timed(|| draft.finish(1.into()));
        let refund = customer.refund(&spend);
        let (_, settling) = timed(|| customer.settle(&refund));
        (spend, [drafting, finishing, settling, drafting + finishing + settling])
    };
    let (spends, times): (Vec<_>, Vec<_>) = (0..SPENDS).map(|_| pay(None)).unzip();
    for (at, name) in ["draft", "finish", "settle", "all three"].iter().enumerate() {
        report(name, times.iter().map(|it| it[at]));
    }
    let (first, lead) =
        (TicketId::first(9, 1), Lead::Mark { purpose: Use::SamePurse, label: [0; 15] });
    let split = Send::Split { count: 64, each: Money::ZERO, first, home: Home::NONE, lead };
    report("the same, split into 64", (0..3).map(|_| pay(Some(split.clone())).1[3]));
    spends
}

fn gateway(customer: &Customer, spends: &[Spend]) {
    let records: Vec<_> = spends.iter().map(Customer::record).collect();
    for size in [1, 8, 32] {
        let round = |_| {
            let (signed, time) = timed(|| {
                records
                    .chunks(size)
                    .flat_map(|it| customer.issuer.issue_batch(it))
                    .flatten()
                    .count()
            });
            assert_eq!(signed, SPENDS);
            time / SPENDS as f64
        };
        report(&format!("sign {size}"), (0..ROUNDS).map(round));
    }
    // A verifier adapts to the share of false spends, so each case has its own.
    for (size, false_ones) in [(1, 0), (8, 0), (32, 0), (32, 4), (32, 32)] {
        let (verifier, holds) = (customer.verifier(), |at: usize| at % size >= false_ones);
        let offer = |(at, spend)| customer.offer(spend, u64::from(holds(at)).into());
        let offers: Vec<_> = spends.iter().enumerate().map(offer).collect();
        let round = |_| {
            let (verdicts, time) = timed(|| {
                Vec::from_iter(offers.chunks(size).flat_map(|it| verifier.verify_batch(it)))
            });
            assert!(verdicts.iter().map(Result::is_ok).eq((0..SPENDS).map(holds)));
            time / SPENDS as f64
        };
        report(&format!("verify {size}, {false_ones} false"), (0..ROUNDS).map(round));
    }
}

fn main() {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    one_thread.build_global().expect("there is no pool yet");
    for design in [Design::EverySpend, Design::EntriesOnly] {
        println!("{design:?} on {}: median µs", Engine::detect().name());
        let ((keys, file), setting_up) = timed(|| Customer::set_up(design));
        let (verdict, checking) = timed(|| keys.public().check_file(&file));
        verdict.expect("it is these keys' file");
        let customer = Customer::new((keys, file));
        if design == Design::EverySpend {
            report("make the key file", [setting_up]);
            report("check the key file", [checking]);
            report("a tree proof", (0..3).map(|_| timed(|| customer.prove_tree()).1));
        }
        gateway(&customer, &wallet(&customer));
    }
}
