//! What a spend of notes costs a wallet and a gateway, in CPU time on one thread, with every result checked.
//!
//! `cargo run --release --example notes_speed [sigma] [sizes] [floods] [sign] [wallet] [key] [spin SIZE]`.
//! `sigma` leaves out the tree proof, and `spin` is for a profiler. With `QUIETMETER_NO_IFMA=1` it shows
//! what a processor without IFMA does.

use std::time::Duration;

use quietmeter_forge::Customer;
use quietmeter_notes::{Design, TreeProof};
use quietmeter_protocol::Spend;
use quietmeter_protocol::notes::Stream;
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};

const SPENDS: usize = 384;
const ROUNDS: usize = 7;

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
    let (before, result) = (now(), work());
    (result, (now() - before).as_secs_f64() * 1e6)
}

fn report(name: &str, samples: impl IntoIterator<Item = f64>) {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    println!("{name:<34}{:>9.1}{:>9.1}", samples[0], samples[samples.len() / 2]);
}

/// A proof with `A` in the place of `C`. The sigma proofs of its spends hold.
fn spoiled(proof: &TreeProof) -> TreeProof {
    let mut bytes = proof.to_bytes().to_vec();
    bytes.truncate(bytes.len() - 32);
    bytes.copy_within(98..194, 194);
    let checksum: [u8; 32] = Stream::of("tree proof", &[&bytes]).bytes();
    TreeProof::from_bytes(&[&bytes[..], &checksum].concat()).expect("it is whole").with_tables()
}

/// Each spend comes with the digest that it is offered for, and whether it holds.
fn verify(
    customer: &Customer,
    name: &str,
    spends: &[(&Spend, u64, bool)],
    size: usize,
    rounds: usize,
) {
    let verifier = customer.verifier();
    let offers = Vec::from_iter(spends.iter().map(|it| customer.offer(it.0, it.1.into())));
    let round = |_| {
        let (verdicts, time) =
            timed(|| Vec::from_iter(offers.chunks(size).flat_map(|it| verifier.verify_batch(it))));
        assert!(verdicts.iter().map(Result::is_ok).eq(spends.iter().map(|it| it.2)));
        time / spends.len() as f64
    };
    report(&format!("{name} {size}"), (0..rounds).map(round));
}

fn main() {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    one_thread.build_global().expect("there is no pool yet");
    let args = Vec::from_iter(std::env::args().skip(1));
    let is_usual = |name| args.is_empty() && ["sizes", "sign", "wallet"].contains(&name);
    let wants = |name: &'static str| is_usual(name) || args.iter().any(|it| it == name);
    let design = if wants("sigma") { Design::EntriesOnly } else { Design::EverySpend };
    let (keys, file) = Customer::set_up(design);
    println!("{design:?} on {}: least and median µs", quietmeter_curve::Engine::detect().name());
    if wants("key") {
        for part in 0..3 {
            let check = |_| timed(|| keys.public().check_part(&file, part).expect("it holds")).1;
            report(&format!("check part {part}"), (0..3).map(check));
        }
    }
    let customer = Customer::new((keys, file));
    if wants("key") {
        report("tree proof", (0..3).map(|_| timed(|| customer.prove_tree()).1));
    }
    let count = if wants("key") && args.len() == 1 { 0 } else { SPENDS };
    let spends = Vec::from_iter((0..count).map(|_| customer.draft(None).finish(1.into())));
    let honest = Vec::from_iter(spends.iter().map(|it| (it, 1, true)));
    if wants("wallet") {
        let pay = |_| {
            let (draft, drafting) = timed(|| customer.draft(None));
            let (spend, finishing) = timed(|| draft.finish(1.into()));
            let refund = customer.refund(&spend);
            let (_, settling) = timed(|| customer.settle(&refund));
            [drafting, finishing, settling, drafting + finishing + settling]
        };
        let times = Vec::from_iter((0..1000).map(pay));
        for (at, name) in ["draft", "finish", "settle", "all three"].iter().enumerate() {
            report(name, times.iter().map(|it| it[at]));
        }
    }
    if wants("spin") {
        let size = args.last().and_then(|it| it.parse().ok()).expect("a size comes last");
        verify(&customer, "verify", &honest, size, 60);
    }
    if wants("sizes") {
        for size in [1, 2, 4, 8, 16, 24, 32, 48, 128] {
            verify(&customer, "verify", &honest[..SPENDS.min(48 * size)], size, ROUNDS);
        }
    }
    if wants("sign") {
        let records = Vec::from_iter(spends.iter().map(Customer::record));
        for size in [1, 4, 8, 32] {
            let sign = || records.chunks(size).flat_map(|it| customer.issuer.issue_batch(it));
            let round = |_| timed(|| assert_eq!(sign().flatten().count(), SPENDS)).1;
            report(&format!("sign {size}"), (0..ROUNDS).map(round).map(|it| it / SPENDS as f64));
        }
    }
    if wants("floods") {
        let proof = spoiled(&customer.prove_tree());
        let rootless = |_| customer.draft_showing(None, &proof).finish(1.into());
        let rootless = Vec::from_iter((0..SPENDS / 4).map(rootless));
        for (share, count) in [("1%", 4), ("25%", SPENDS / 4)] {
            for kind in ["sigma", "tree"] {
                let mut mixed = honest.clone();
                for (at, place) in mixed[..count].iter_mut().enumerate() {
                    *place = if kind == "tree" {
                        (&rootless[at], 1, false)
                    } else {
                        (place.0, 2, false)
                    };
                }
                mixed.shuffle(&mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1));
                for size in [8, 32] {
                    verify(&customer, &format!("{share} false {kind}, by"), &mixed, size, ROUNDS);
                }
            }
        }
    }
}
