//! What a history shows, and how much it exercised.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::check::{self, Index, Violation};
use super::history::{Ask, Cashing, Counts, Ending, Event, Standing};

const MOST_EXAMPLES: usize = 3;

#[derive(Default, Serialize)]
pub struct Report {
    /// Spends of forged lanes that got a ticket.
    pub accepted: usize,
    faults: u64,
    pub violations: usize,
    seconds: u64,
    real_proofs: u64,
    /// Calls of the real wallet that ended in an error.
    real_failed: u64,
    /// When each of those began and ended, and why.
    real_failures: Vec<String>,
    /// Requests that went through a relay, those that `relay_serves` holds for, and the keys of these.
    sealed: usize,
    sealed_in_calm: usize,
    keys_in_calm: BTreeSet<u64>,
    /// Requests beside a survived fault, and those of them that nothing excused from being served.
    beside_survived: usize,
    held_beside_survived: usize,
    /// How often the machine stood still.
    stalls: usize,
    deposits: usize,
    epochs: u32,
    /// Calls that ran the backend and were charged nothing.
    refunded_in_full: usize,
    /// Offers that were first sent while their gateway could reach no majority.
    sent_in_outages: usize,
    /// Spends that got their tickets before the window of a reopening, those inside it, and those of
    /// the latter that were then denied, run again or given a second ticket.
    before_window: usize,
    in_window: usize,
    forgotten: usize,
    /// Calls that ran with a home, homes that closed, and tickets sent to both sides of a cut at once.
    at_homes: usize,
    closed_homes: usize,
    raced_across_cuts: usize,
    fault_kinds: Counts,
    answers: Counts,
    /// What billing was told of vouchers, the calls that beat a payout, and replays after a restore.
    payouts: Counts,
    /// Tries of tickets that were already settled, by how old the settlement was.
    replays: Counts,
    /// The first few for each broken promise.
    examples: Vec<Violation>,
}

impl Report {
    pub fn of(events: &[Event]) -> Self {
        let (index, mut report) = (Index::new(events), Self::default());
        for violation in check::all(&index) {
            report.violations += 1;
            let alike = report.examples.iter().filter(|it| it.promise == violation.promise);
            if alike.count() < MOST_EXAMPLES {
                report.examples.push(violation);
            }
        }
        let mut funded = std::collections::HashSet::new();
        for event in events {
            match event {
                Event::Fault { kind, .. } => count(&mut report.fault_kinds, kind),
                Event::Payout(Cashing::Verdict(_, Ok(it))) => {
                    count(&mut report.payouts, &format!("{it:?}"))
                }
                Event::Payout(Cashing::Verdict(_, Err(it))) => {
                    count(&mut report.payouts, &format!("{it:?}"))
                }
                Event::Payout(Cashing::Served(_)) => count(&mut report.payouts, "Served"),
                Event::Payout(Cashing::Resumed) => count(&mut report.payouts, "Resumed"),
                Event::Wallet { paid, .. } => report.real_proofs += paid,
                Event::WalletFailed { span, cause, failing } => {
                    let [from, to] = [span.from, span.to].map(|at| at / 1_000_000);
                    report.real_failed += 1;
                    report.real_failures.push(format!("{from} to {to} s, {failing:?}: {cause}"));
                }
                Event::Ledger { span, head } => {
                    (report.seconds, report.epochs) = (span.to / 1_000_000, head.epoch);
                }
                Event::Deposit { code, standing: Standing::Funded { .. }, .. } => {
                    funded.insert(code);
                }
                _ => {}
            }
        }
        (report.faults, report.deposits) = (report.fault_kinds.values().sum(), funded.len());
        report.closed_homes = index.closings.len();
        report.stalls = index.stalls.len();
        report.sent_in_outages = index.sent_in_outages().count();
        for story in index.stories.values() {
            let settled = story.settled();
            report.accepted += usize::from(settled.is_some());
            report.refunded_in_full += usize::from(story.runs() > 0 && story.charge() == Some(0));
            report.at_homes += usize::from(story.has_home() && story.runs() > 0);
            report.raced_across_cuts += usize::from(index.raced_across_a_cut(story));
            let is_before = |(at, _): &(_, _)| index.windows.iter().any(|window| *at < window.from);
            report.before_window += usize::from(settled.as_ref().is_some_and(is_before));
            if index.forgettings(story) > 0 {
                report.in_window += 1;
                let is_denied = |it| check::shows_forgetting(&index, story, it);
                let is_twice = story.runs() > 1 || story.tickets().len() > 1;
                report.forgotten +=
                    usize::from(is_twice || story.exchanges.iter().copied().any(is_denied));
            }
            for exchange in &story.exchanges {
                let answer = match (&exchange.answer, exchange.ask) {
                    (Ending::Garbled(_), _) => "Garbled".into(),
                    (Ending::Refused(code), _) => format!("{code:?}"),
                    (Ending::Outer(Some(code)), _) => format!("Outer {code:?}"),
                    (Ending::Whole, Ask::LookUp(_)) => "Found".into(),
                    (answer, _) => format!("{answer:?}"),
                };
                count(&mut report.answers, &answer);
                report.sealed += usize::from(exchange.key.is_some());
                if index.survived.iter().any(|(fault, _)| fault.overlaps(exchange.span)) {
                    report.beside_survived += 1;
                    let is_held = index.is_well(exchange.span, Some(&exchange.gateway));
                    report.held_beside_survived += usize::from(is_held);
                }
                if index.is_sealed_in_calm(exchange) {
                    report.sealed_in_calm += 1;
                    report.keys_in_calm.extend(exchange.key);
                }
                if let Some((_, ticket)) =
                    settled.as_ref().filter(|(at, _)| *at < exchange.span.from)
                    && let Some(head) = index.ledger_after(exchange.span.to)
                {
                    let age = match head.epoch.saturating_sub(ticket.refund.epoch) {
                        0..=1 => "live",
                        age if age <= index.lifetime => "sealed",
                        _ => "expired",
                    };
                    count(&mut report.replays, age);
                }
            }
        }
        report
    }
}

fn count(counts: &mut Counts, name: &str) {
    *counts.entry(name.to_owned()).or_default() += 1;
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |counts: &Counts| {
            counts.iter().map(|(name, n)| format!("{name} {n}")).collect::<Vec<_>>().join(", ")
        };
        writeln!(f, "accepted    {} in {} s", self.accepted, self.seconds)?;
        writeln!(f, "real proofs {}, and {} calls failed", self.real_proofs, self.real_failed)?;
        self.real_failures.iter().try_for_each(|failure| writeln!(f, "  {failure}"))?;
        let (calm, keys) = (self.sealed_in_calm, self.keys_in_calm.len());
        writeln!(
            f,
            "sealed      {} requests, {calm} of them in a calm, under {keys} keys",
            self.sealed
        )?;
        if self.beside_survived > 0 {
            let (all, held) = (self.beside_survived, self.held_beside_survived);
            writeln!(f, "survived    {all} requests, {held} of which had to be served")?;
        }
        if let Self { at_homes: calls @ 1.., closed_homes, raced_across_cuts: races, .. } = self {
            writeln!(
                f,
                "homes       {calls} calls, {closed_homes} closings, {races} races across a cut"
            )?;
        }
        writeln!(f, "stalls      {}", self.stalls)?;
        writeln!(f, "deposits    {}", self.deposits)?;
        writeln!(f, "faults      {} ({})", self.faults, list(&self.fault_kinds))?;
        writeln!(f, "answers     {}", list(&self.answers))?;
        writeln!(f, "payouts     {}", list(&self.payouts))?;
        writeln!(f, "replays     {}", list(&self.replays))?;
        if self.in_window > 0 {
            let Self { before_window, in_window, forgotten, .. } = self;
            writeln!(
                f,
                "reopened    {before_window} spends before the window, {in_window} in it, {forgotten} of those forgotten"
            )?;
        }
        write!(f, "violations  {}", self.violations)?;
        self.examples.iter().try_for_each(|it| write!(f, "\n  {:?}: {}", it.promise, it.evidence))
    }
}
