//! What notes cost a wallet and a gateway, in CPU time on one thread, with every result checked.
//!
//! `cargo run --release --example notes_speed [keys] [wallet] [gateway]`. With `QUIETMETER_NO_IFMA=1`
//! it shows what a processor without IFMA does.

use std::time::Duration;

use quietmeter_circuit::Trapdoor;
use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_credit::{Form, TicketId, WalletSecret};
use quietmeter_curve::Engine;
use quietmeter_notes::*;
use quietmeter_protocol::{DeploymentId, Element, Home, Money, Record, Refund, Root, Spend};
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 9;
const SPENDS: usize = 64;
const LOOKBACKS: [u32; 3] = [1, 31, 365];
const DEPLOYMENT: DeploymentId = DeploymentId([1; 32]);
const SCENE: Scene = Scene { epoch: 9, named: 9, floor: 8, height: 0 };

/// What `work` gives, and its microseconds.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
    let (before, result) = (now(), work());
    (result, (now() - before).as_secs_f64() * 1e6)
}

fn report(name: &str, mut samples: Vec<f64>) {
    samples.sort_by(f64::total_cmp);
    println!("{name:<44}{:>10.0}{:>10.0}", samples[0], samples[samples.len() / 2]);
}

fn record(spend: &Spend) -> Record {
    let refund = Refund::after(&spend.claim, Money::ZERO).expect("nothing is charged");
    Record { refund, annex: spend.annex() }
}

fn plan(funds: Funds, send: Option<Send>) -> Plan {
    let reserve = Money::from_nanos(10_000_000).expect("it is a cent");
    Plan { funds, incoming: None, send, next_home: Home::NONE, reserve, payout: None, scene: SCENE }
}

fn gateway(keys: &SecretKeys, spends: &[Spend], root: Root) -> Result<(), KeyError> {
    let (issuer, records) =
        (Issuer::new(keys, Engine::detect()), Vec::from_iter(spends.iter().map(record)));
    for size in [1, 8, 32] {
        let sign = || records.chunks(size).flat_map(|it| issuer.issue_batch(it)).flatten().count();
        let round = |_| Some(timed(sign)).filter(|it| it.0 == SPENDS).expect("all are signed").1;
        report(
            &format!("sign, batch of {size}"),
            (0..ROUNDS).map(|it| round(it) / SPENDS as f64).collect(),
        );
    }
    for (size, every) in [(1, SPENDS + 1), (8, SPENDS + 1), (32, SPENDS + 1), (32, 8), (32, 1)] {
        let verifier =
            Verifier::of_spends(keys, Engine::detect(), quietmeter_verifier::Verifier::new)?;
        let holds = |at: usize| !(at + 1).is_multiple_of(every);
        let offers = spends.iter().enumerate().map(|(at, it)| {
            let (proof, digest) =
                (it.proof.of_notes().expect("it is of notes"), u64::from(holds(at)).into());
            Offer { proof, claim: it.claim, root, digest }
        });
        let offers: Vec<_> = offers.collect();
        let round = |_| {
            let (verdicts, time) = timed(|| {
                Vec::from_iter(offers.chunks(size).flat_map(|it| verifier.verify_batch(it)))
            });
            assert!(verdicts.iter().map(Result::is_ok).eq((0..SPENDS).map(holds)));
            time / SPENDS as f64
        };
        report(
            &format!("verify, batch of {size}, {} of {SPENDS} false", SPENDS / every),
            (0..ROUNDS).map(round).collect(),
        );
    }
    Ok(())
}

fn measure(
    design: Design,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<(), Box<dyn std::error::Error>> {
    println!(
        "{:<44}{:>10}{:>10}",
        format!("{design:?} on {}, µs", Engine::detect().name()),
        "least",
        "median"
    );
    let ((file, verifying), setting_up) =
        timed(|| set_up(&[2; 32], &Trapdoor::random(), design, &LOOKBACKS));
    let public = PublicKeys::new(&DEPLOYMENT, &LOOKBACKS, &public_key(&[2; 32]), &verifying)?;
    let keys = SecretKeys::new(public.clone(), &[2; 32], None)?;
    if is_wanted("keys") && design == Design::EverySpend {
        let (verdict, checking) = timed(|| public.check_file(&file));
        verdict?;
        report("make the key file", vec![setting_up]);
        report("check the key file", vec![checking]);
    }
    let (prover, issuer) =
        (Prover::new(public.clone(), file)?, Issuer::new(&keys, Engine::detect()));

    let (secret, mut tree, amount) =
        (WalletSecret::random(), MemoryTree::default(), "100".parse()?);
    let (account, ticket) = (Account::of(&secret, &DEPLOYMENT), secret.deposit_ticket(9, 0));
    let leaf =
        tree.append(&Leaf { commitment: secret.commitment_in(Form::Stubbed, ticket), amount })?;
    let path = tree.path(leaf).ok_or("the leaf is in the tree")?;
    let entry = Standing::Deposit {
        secret: secret.clone(),
        ticket,
        path: path.clone(),
        epoch: 9,
        floor: 8,
    };
    let member = Standing::Member { secret: secret.clone(), ticket, path };
    let (entered, proof) = (prover.prove_tree(&entry)?, prover.prove_tree(&member)?);

    let pay = |plan: &Plan, proof: &TreeProof| {
        let (draft, drafting) =
            timed(|| prover.draft(&account, plan, Some(proof)).expect("it is solvent"));
        let (spend, finishing) = timed(|| draft.finish(Element::from(1)));
        let signed = issuer.issue_batch(&[record(&spend)]).remove(0).expect("it is signed");
        let settle = || {
            account.settle(
                &public,
                plan.funds.ticket(),
                spend.claim.nullifier,
                &signed,
                &Homes::default(),
            )
        };
        let (settled, settling) = timed(|| settle().expect("it is this wallet's"));
        (spend, settled.next, [drafting, finishing, settling, drafting + finishing + settling])
    };
    let (_, mut note, _) =
        pay(&plan(Funds::Entry(Entry::deposit(&secret, ticket, amount)), None), &entered);
    let (mut spends, mut times) = (Vec::new(), Vec::new());
    for _ in 0..SPENDS {
        let (spend, next, time) = pay(&plan(Funds::Note(note), None), &proof);
        spends.push(spend);
        times.push(time);
        note = next;
    }
    if is_wanted("wallet") {
        for (at, name) in ["draft", "finish", "settle", "a wallet's whole spend"].iter().enumerate()
        {
            report(name, times.iter().map(|it| it[at]).collect());
        }
        let (first, lead) =
            (TicketId::first(9, 1), Lead::Mark { purpose: Use::SamePurse, label: [0; 15] });
        let send = Send::Split { count: 64, each: "1".parse()?, first, home: Home::NONE, lead };
        let split = plan(Funds::Note(note), Some(send));
        report("the same for a split into 64", (0..3).map(|_| pay(&split, &proof).2[3]).collect());
        if prover.needs_tree_proof() {
            report(
                "a tree proof",
                (0..3).map(|_| timed(|| prover.prove_tree(&member)).1).collect(),
            );
        }
    }
    if is_wanted("gateway") {
        gateway(&keys, &spends, proof.root())?;
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let wanted: Vec<_> = std::env::args().skip(1).collect();
    let is_wanted = |part: &str| wanted.is_empty() || wanted.iter().any(|it| it == part);
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    [Design::EverySpend, Design::EntriesOnly].into_iter().try_for_each(|it| measure(it, is_wanted))
}
