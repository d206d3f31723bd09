//! What a proof and a refund ticket cost a gateway, and what a proof costs the load tool.

use anyhow::{Context, Result, ensure};
use quietmeter::process::cpu_time;
use quietmeter_forge::Forger;
use quietmeter_protocol::{
    Claim, DeploymentId, Element, Money, Nullifier, Record, Refund, Root, Scheme, Setup, Statement,
};
use quietmeter_scheme::{Forge, PublicKeys, SecretKeys, Subject, Tables, refund_key};

use super::Figures;

const RUNS: usize = 5;
const ITEMS_PER_RUN: usize = 512;
const PUBLIC_INPUTS: usize = 8;

/// The batch that the headline figures are for.
const USUAL_BATCH: usize = 32;

fn element() -> Element {
    Element::truncating(rand::random())
}

fn claims() -> Result<Vec<Claim>> {
    let reserve = "0.01".parse()?;
    let claim = |_| {
        let (nullifier, salt, state) = (Nullifier(element()), rand::random(), element());
        Claim { nullifier, salt, state, reserve, epoch: 2, floor: 1 }
    };
    Ok((0..ITEMS_PER_RUN).map(claim).collect())
}

fn subjects() -> Result<Vec<Subject>> {
    let subject = |claim| Subject { claim, root: Root(element()), digest: element() };
    Ok(claims()?.into_iter().map(subject).collect())
}

/// The keys of a generation that no deployment has. `set_up` is given its refund key, and returns its
/// verifying key.
pub fn throwaway_keys(set_up: impl FnOnce(&[u8; 32]) -> Result<Vec<u8>>) -> Result<SecretKeys> {
    let (scheme, deployment, seed) =
        (Scheme::Groth16, DeploymentId(rand::random()), rand::random());
    let refund_key = refund_key(scheme, &seed)?;
    let spend = Setup { verifying_key: set_up(&refund_key)?, proving_key_sha256: [0; 32] };
    Ok(SecretKeys::new(
        PublicKeys { scheme, deployment, lookbacks: vec![1], refund_key, spend, bridge: None },
        &seed,
    )?)
}

fn forgeable_keys() -> Result<(impl Forge, SecretKeys)> {
    let forger = Forger::random(PUBLIC_INPUTS);
    let keys = throwaway_keys(|_| Ok(forger.verifying_key().to_bytes()))?;
    Ok((forger, keys))
}

fn micros_per_item<T>(work: impl FnOnce() -> Vec<T>) -> (Vec<T>, f64) {
    let start = cpu_time();
    let results = work();
    (results, (cpu_time() - start).as_secs_f64() * 1e6 / ITEMS_PER_RUN as f64)
}

/// The cases take turns, so that a slow spell of the machine does not fall on one alone.
fn measure<Case>(
    figures: &mut Figures,
    cases: &[(String, Case)],
    run: impl Fn(&Case) -> Result<f64>,
) -> Result<()> {
    let mut samples = vec![Vec::new(); cases.len()];
    for _ in 0..RUNS {
        for ((_, case), samples) in cases.iter().zip(&mut samples) {
            samples.push(run(case)?);
        }
    }
    cases.iter().zip(samples).for_each(|((name, _), samples)| figures.add(name, samples));
    Ok(())
}

fn name(figure: &str, size: usize, percent_false: u32) -> String {
    match (size, percent_false) {
        (USUAL_BATCH, 0) => figure.to_owned(),
        (_, 0) => format!("{figure}_batch_{size}"),
        _ => format!("{figure}_batch_{size}_false_{percent_false}"),
    }
}

pub fn verify(figures: &mut Figures) -> Result<()> {
    let (forger, keys) = forgeable_keys()?;
    let calm = [USUAL_BATCH, 1, 4, 8, 16, 64, 128].map(|size| (size, 0));
    let floods = [(32, 1), (16, 10), (32, 10), (64, 10), (128, 10), (32, 100)];
    // A verifier adapts to the share of false proofs, so each case keeps its own.
    let case = |(size, percent)| {
        let verifier = keys.verifier(Statement::Spend, Tables::Full)?;
        Ok((name("verify_us_per_proof", size, percent), (size, percent, verifier)))
    };
    let cases: Vec<_> = calm.into_iter().chain(floods).map(case).collect::<Result<_>>()?;
    measure(figures, &cases, |&(size, percent_false, ref verifier)| {
        let subjects = subjects()?;
        let mut proofs = forger.forge_all(&subjects);
        let valid: Vec<_> =
            proofs.iter().map(|_| !rand::random_ratio(percent_false, 100)).collect();
        for (proof, _) in proofs.iter_mut().zip(&valid).filter(|(_, valid)| !**valid) {
            *proof = forger.forge_all(&[Subject { digest: element(), ..subjects[0] }]).remove(0);
        }
        let all: Vec<_> = proofs.iter().zip(subjects).collect();
        let (verdicts, micros) = micros_per_item(|| {
            all.chunks(size).flat_map(|batch| verifier.verify_batch(batch)).collect()
        });
        ensure!(verdicts == valid, "a verdict was wrong");
        Ok(micros)
    })
}

pub fn sign(figures: &mut Figures) -> Result<()> {
    let keys = throwaway_keys(|_| Ok(Vec::new()))?;
    let (issuer, checker) = (keys.issuer(), keys.public().checker()?);
    let cases = [USUAL_BATCH, 1, 8].map(|size| (name("sign_us_per_ticket", size, 0), size));
    measure(figures, &cases, |&size| {
        let refunds: Option<Vec<_>> =
            claims()?.iter().map(|claim| Refund::after(claim, Money::ZERO)).collect();
        let refunds = refunds.context("nothing is charged")?;
        let records: Vec<_> = refunds.into_iter().map(Record::from).collect();
        let (tickets, micros) = micros_per_item(|| {
            records.chunks(size).flat_map(|batch| issuer.issue_batch(batch)).flatten().collect()
        });
        tickets.iter().try_for_each(|ticket| checker.check(ticket))?;
        Ok(micros)
    })
}

pub fn forge(figures: &mut Figures) -> Result<()> {
    let (forger, keys) = forgeable_keys()?;
    let verifier = keys.verifier(Statement::Spend, Tables::Full)?;
    let cases = [USUAL_BATCH, 1, 256].map(|size| (name("forge_us_per_proof", size, 0), size));
    measure(figures, &cases, |&size| {
        let subjects = subjects()?;
        let (proofs, micros) = micros_per_item(|| {
            subjects.chunks(size).flat_map(|batch| forger.forge_all(batch)).collect()
        });
        let verdicts = verifier.verify_batch(&proofs.iter().zip(subjects).collect::<Vec<_>>());
        ensure!(!verdicts.contains(&false), "a forged proof was refused");
        Ok(micros)
    })
}
