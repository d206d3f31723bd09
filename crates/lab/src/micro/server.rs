//! What a proof and a refund ticket cost a gateway, and what a proof costs the load tool.

use anyhow::{Context, Result, ensure};
use quietmeter::process::cpu_time;
use quietmeter_protocol::{
    Claim, Element, Money, Nullifier, Proof, Record, Refund, Root, Spend, Statement,
};
use quietmeter_scheme::{Forge, Forgery, SecretKeys, Subject, Tables};

use super::Figures;

const RUNS: usize = 5;
const ITEMS_PER_RUN: usize = 512;

/// The batch that the headline figures are for.
const USUAL_BATCH: usize = 32;

/// A generation's keys, and its forger.
type Forgeable = (SecretKeys, Box<dyn Forge>);

fn element() -> Element {
    Element::truncating(rand::random())
}

fn forgeries() -> Result<Vec<Forgery>> {
    let (reserve, root) = ("0.01".parse()?, Root(element()));
    let forgery = |_| {
        let (nullifier, salt, state) = (Nullifier(element()), rand::random(), element());
        let claim = Claim { nullifier, salt, state, reserve, epoch: 2, floor: 1 };
        Forgery {
            claim,
            named: claim.epoch,
            height: 1,
            root,
            digest: element(),
            home: quietmeter_protocol::Home::NONE,
        }
    };
    Ok((0..ITEMS_PER_RUN).map(forgery).collect())
}

fn subject((spend, forgery): (&Spend, &Forgery)) -> Subject {
    Subject { claim: spend.claim, root: forgery.root, digest: forgery.digest }
}

fn proofs(spends: &[Spend]) -> impl Iterator<Item = &Proof> {
    spends.iter().map(|spend| &spend.proof)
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

pub fn verify(figures: &mut Figures, (keys, forger): &Forgeable) -> Result<()> {
    let calm = [USUAL_BATCH, 1, 4, 8, 16, 64, 128].map(|size| (size, 0));
    let floods = [(32, 1), (16, 10), (32, 10), (64, 10), (128, 10), (32, 100)];
    // A verifier adapts to the share of false proofs, so each case keeps its own.
    let case = |(size, percent)| {
        let verifier = keys.verifier(Statement::Spend, Tables::Full)?;
        Ok((name("verify_us_per_proof", size, percent), (size, percent, verifier)))
    };
    let cases: Vec<_> = calm.into_iter().chain(floods).map(case).collect::<Result<_>>()?;
    measure(figures, &cases, |&(size, percent_false, ref verifier)| {
        let forgeries = forgeries()?;
        let spends = forger.spend_all(&forgeries);
        let valid: Vec<_> =
            spends.iter().map(|_| !rand::random_ratio(percent_false, 100)).collect();
        let subjects = spends.iter().zip(&forgeries).map(subject).zip(&valid);
        let subjects = subjects
            .map(|(it, valid)| if *valid { it } else { Subject { digest: element(), ..it } });
        let all: Vec<_> = proofs(&spends).zip(subjects).collect();
        let (verdicts, micros) = micros_per_item(|| {
            all.chunks(size).flat_map(|batch| verifier.verify_batch(batch)).collect()
        });
        ensure!(verdicts == valid, "a verdict was wrong");
        Ok(micros)
    })
}

pub fn sign(figures: &mut Figures, (keys, forger): &Forgeable) -> Result<()> {
    let (issuer, checker) = (keys.issuer(), keys.public().checker()?);
    let cases = [USUAL_BATCH, 1, 8].map(|size| (name("sign_us_per_ticket", size, 0), size));
    measure(figures, &cases, |&size| {
        let refund = |it: &Forgery| Refund::after(&forger.claim(&it.claim), Money::ZERO);
        let refunds: Option<Vec<_>> = forgeries()?.iter().map(refund).collect();
        let refunds = refunds.context("nothing is charged")?;
        let records: Vec<_> = refunds.into_iter().map(Record::from).collect();
        let (tickets, micros) = micros_per_item(|| {
            records.chunks(size).flat_map(|batch| issuer.issue_batch(batch)).flatten().collect()
        });
        ensure!(tickets.len() == records.len(), "a record was not signed");
        tickets.iter().try_for_each(|ticket| checker.check(ticket))?;
        Ok(micros)
    })
}

pub fn forge(figures: &mut Figures, (keys, forger): &Forgeable) -> Result<()> {
    let verifier = keys.verifier(Statement::Spend, Tables::Full)?;
    let cases = [USUAL_BATCH, 1, 256].map(|size| (name("forge_us_per_proof", size, 0), size));
    measure(figures, &cases, |&size| {
        let forgeries = forgeries()?;
        let (spends, micros) = micros_per_item(|| {
            forgeries.chunks(size).flat_map(|batch| forger.spend_all(batch)).collect()
        });
        let subjects = spends.iter().zip(&forgeries).map(subject);
        let verdicts = verifier.verify_batch(&Vec::from_iter(proofs(&spends).zip(subjects)));
        ensure!(!verdicts.contains(&false), "a forged proof was refused");
        Ok(micros)
    })
}
