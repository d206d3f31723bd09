//! Prints the µs that a proof costs, for each `SIZE` or `SIZE:PERCENT_FALSE` given.

use std::time::Instant;

use blstrs::Scalar;
use ff::Field;
use quietmeter_forge::Forger;
use quietmeter_verifier::Verifier;
use rand::RngExt;

const INPUTS: usize = 8;
const BATCHES: usize = 40;
const ROUNDS: usize = 10;

fn main() -> Result<(), std::num::ParseIntError> {
    let (forger, mut rng) = (Forger::random(INPUTS), rand::rng());
    for case in std::env::args().skip(1) {
        let (size, percent) = case.split_once(':').unwrap_or((&case, "0"));
        let (size, percent): (usize, u32) = (size.parse()?, percent.parse()?);
        let verifier = Verifier::new(forger.verifying_key());
        let mut inputs: Vec<[Scalar; INPUTS]> =
            (0..size * BATCHES).map(|_| [(); INPUTS].map(|()| Scalar::random(&mut rng))).collect();
        let proofs = forger.forge_batch(&inputs);
        let holds: Vec<_> = proofs.iter().map(|_| !rng.random_ratio(percent, 100)).collect();
        for (inputs, _) in inputs.iter_mut().zip(&holds).filter(|(_, holds)| !**holds) {
            inputs[0] += Scalar::ONE;
        }
        let all: Vec<_> = proofs.iter().zip(&inputs).collect();

        // Each batch's best time leaves out most of what the machine's other users add.
        let (mut best, mut total) = ([f64::MAX; BATCHES], 0.0);
        for _ in 0..ROUNDS {
            for ((batch, holds), best) in all.chunks(size).zip(holds.chunks(size)).zip(&mut best) {
                let started = Instant::now();
                let verdicts = verifier.verify_batch(batch);
                let micros = started.elapsed().as_secs_f64() * 1e6;
                assert!(verdicts.iter().map(Result::is_ok).eq(holds.iter().copied()));
                (*best, total) = (best.min(micros), total + micros);
            }
        }
        let (best, mean) = (best.iter().sum::<f64>(), total / ROUNDS as f64);
        let (engine, count) = (verifier.engine().name(), all.len() as f64);
        println!("{engine} {case:>7}: best {:6.1}, mean {:6.1}", best / count, mean / count);
    }
    Ok(())
}
