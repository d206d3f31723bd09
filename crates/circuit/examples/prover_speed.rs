//! Times each step of proving, and verifies every proof. Set `RAYON_NUM_THREADS` to choose the cores.
//! The argument `portable` or `ifma` chooses the prover's engine.

use std::time::Instant;

use quietmeter_circuit::{Prover, ProvingKey, Trapdoor, Witness, setup};
use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_credit::{RefundKey, WalletSecret, public_inputs};
use quietmeter_curve::Engine;
use quietmeter_protocol::{Commitment, DeploymentId, Money, Refund};
use quietmeter_verifier::Verifier;

const RUNS: u64 = 9;

/// Milliseconds, by step.
#[derive(Default)]
struct Times(Vec<(&'static str, Vec<f64>)>);

impl Times {
    fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        let elapsed = start.elapsed().as_secs_f64() * 1e3;
        match self.0.iter_mut().find(|(name, _)| *name == step) {
            Some((_, times)) => times.push(elapsed),
            None => self.0.push((step, vec![elapsed])),
        }
        result
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let engine = match std::env::args().nth(1) {
        Some(name) => {
            Engine::available().find(|e| e.name() == name).ok_or("no such engine here")?
        }
        None => Engine::detect(),
    };
    let mut times = Times::default();
    let key = RefundKey::from_seed(&[1; 32]);
    let (proving, verifying) = times.time("setup", || setup(&Trapdoor::random(), key.public_key()));
    times.time("check the key", || proving.check(&verifying, key.public_key()))?;
    let (bytes, verifier) = (proving.to_bytes(), Verifier::new(&verifying));

    let mut tree = MemoryTree::default();
    let (amount, reserve) = ("1".parse::<Money>()?, "0.01".parse()?);
    for run in 0..RUNS {
        let secret = WalletSecret::random();
        let ticket = secret.deposit_ticket(1, 0);
        let index = tree.append(&Leaf { commitment: secret.commitment(ticket), amount })?;
        let mut witness = Witness {
            secret,
            ticket,
            deposit_ticket: ticket,
            path: tree.path(index).ok_or("no path")?,
            carried: None,
            transferred: None,
            send: None,
            reserve,
            epoch: 1,
            floor: 0,
        };
        let digest = quietmeter_protocol::Element::truncating([run as u8 + 99; 32]);
        let accept = |witness: &mut Witness, (claim, proof)| {
            let inputs = public_inputs(&claim, witness.path.root(), digest);
            verifier.verify(&proof, &inputs).expect("the proof is valid");
            let refund = Refund::after(&claim, Money::ZERO).expect("nothing is charged");
            witness.carried = Some(key.sign(&DeploymentId([0; 32]), &refund));
            witness.ticket = witness.ticket.next().expect("the lane is young");
        };
        let load = || ProvingKey::from_bytes(&bytes).map(|key| Prover::with_engine(key, engine));
        let first = load()?.prove(&witness, digest)?;
        accept(&mut witness, first);

        let prover = times.time("load the key", load)?;
        let proved = times.time("cold proof", || prover.prove(&witness, digest))?;
        accept(&mut witness, proved);

        let prover = load()?;
        let prepared = times.time("prepare, cold", || prover.prepare(&witness))?;
        accept(&mut witness, times.time("finish", || prepared.finish(digest)));
        times.time("prepare, next ticket", || prover.prepare(&witness))?;
        (0..50).try_for_each(|n| {
            tree.append(&Leaf { commitment: Commitment(n.into()), amount }).map(drop)
        })?;
        witness.path = tree.path(index).ok_or("no path")?;
        times.time("prepare, new root", || prover.prepare(&witness))?;
        witness.reserve = "0.02".parse()?;
        let prepared = times.time("prepare, other reserve", || prover.prepare(&witness))?;
        accept(&mut witness, prepared.finish(digest));

        let proved = times.time("prove, next ticket", || prover.prove(&witness, digest))?;
        accept(&mut witness, proved);
        times.time("precompute", || prover.precompute());
        let proved = times.time("prove, precomputed", || prover.prove(&witness, digest))?;
        accept(&mut witness, proved);
    }

    println!(
        "{:<24}{:>10}{:>10}{:>10}",
        format!("ms, {}", engine.name()),
        "least",
        "median",
        "most"
    );
    for (step, mut times) in times.0 {
        times.sort_by(f64::total_cmp);
        let [least, median, most] = [0, times.len() / 2, times.len() - 1].map(|at| times[at]);
        println!("{step:<24}{least:>10.2}{median:>10.2}{most:>10.2}");
    }
    Ok(())
}
