//! Heads, deposits and the audit.

use std::collections::{BTreeMap, HashMap};

use quietmeter_protocol::Head;

use super::super::history::{Event, Micros, Standing};
use super::payouts::Sums;
use super::{Findings, Index, Promise};

const ROOTS: u64 = 64;

pub(super) fn check(index: &Index<'_>, payouts: &Sums, findings: &mut Findings) {
    heads(index, findings);
    let deposits = deposits(index, findings);
    audit(index, &deposits, payouts, findings);
}

fn heads(index: &Index<'_>, findings: &mut Findings) {
    let (mut latest, mut heights) = (HashMap::<&str, Head>::new(), BTreeMap::new());
    for event in index.events {
        let (source, newest, others) = match event {
            Event::Ledger { head, .. } => ("the ledger", head, &[][..]),
            Event::Window { gateway, listed, newest, unseen, .. } => {
                let is_full = *listed as u64 >= newest.height.min(ROOTS);
                let evidence = || format!("{gateway} listed {listed} roots at {newest:?}");
                findings.require(is_full, Promise::RootWindow, evidence);
                (&**gateway, newest, &unseen[..])
            }
            _ => continue,
        };
        let before = latest.insert(source, *newest).unwrap_or(*newest);
        let goes_on = newest.height >= before.height && newest.epoch >= before.epoch;
        let evidence = || format!("{source} went back from {before:?} to {newest:?}");
        findings.require(goes_on, Promise::HeadsNeverFork, evidence);
        for head in others.iter().chain([newest]) {
            let first: &Head = heights.entry(head.height).or_insert(head);
            let agrees = (first.root, first.size) == (head.root, head.size);
            findings
                .require(agrees, Promise::HeadsNeverFork, || format!("{first:?}, but {head:?}"));
        }
    }
    for (lower, higher) in heights.values().zip(heights.values().skip(1)) {
        let grows = lower.size < higher.size && lower.epoch <= higher.epoch;
        findings.require(grows, Promise::HeadsNeverFork, || format!("{lower:?}, then {higher:?}"));
    }
}

/// What was asked for one code, and its place in the tree with when that was first confirmed.
struct Code {
    amount: u64,
    funded: Option<(u64, Micros)>,
}

fn deposits<'a>(index: &Index<'a>, findings: &mut Findings) -> HashMap<&'a str, Code> {
    let (mut codes, mut places) = (HashMap::new(), HashMap::new());
    for event in index.events {
        let Event::Deposit { code, amount, span, standing } = event else { continue };
        let known = codes.entry(&**code).or_insert(Code { amount: *amount, funded: None });
        let holds = match *standing {
            Standing::Funded { index: place, amount } => {
                known.funded.get_or_insert((place, span.to)).0 == place
                    && amount == known.amount
                    && *places.entry(place).or_insert(code) == code
                    && index.ledger_after(span.to).is_none_or(|head| place < head.size)
            }
            Standing::Unfunded => known.funded.is_none_or(|(_, at)| span.from < at),
            Standing::Unknown => true,
        };
        let evidence = || format!("{code} was {:?}, and is {standing:?}, {span:?}", known.funded);
        findings.require(holds, Promise::DepositsKept, evidence);
    }
    codes
}

fn audit(index: &Index<'_>, codes: &HashMap<&str, Code>, payouts: &Sums, findings: &mut Findings) {
    let (before, mut after) = (index.before, None);
    let (kept, doubtful): (Vec<_>, Vec<_>) =
        index.stories.values().partition(|story| index.forgettings(story) == 0);
    let charges = kept.iter().filter_map(|story| story.charge());
    // What a reopened shard may have forgotten is counted once at most.
    let mut in_doubt: u128 = doubtful.iter().map(|it| u128::from(it.highest_charge())).sum();
    let mut spends = before.spends + charges.clone().count() as u64;
    let mut charged = before.charged + payouts.charged + charges.map(u128::from).sum::<u128>();
    let (mut dust, mut wallet_in_doubt) = (0, 0);
    for event in index.events {
        if let Event::Wallet { expired, .. } = event {
            dust = *expired;
        }
        match event {
            Event::Wallet { paid, charged: more, .. } => {
                spends += if index.windows.is_empty() { *paid } else { 0 };
                charged += more;
            }
            // The wallet does not say when it sent a spend, so any later one may lie in the window.
            &Event::WalletCharge { unix_ms, amount }
                if index.windows.iter().any(|it| it.from <= index.time_of(unix_ms)) =>
            {
                wallet_in_doubt += u128::from(amount);
            }
            Event::Audit(totals) => after = Some(totals),
            _ => {}
        }
    }
    let Some(after) = after else {
        return findings.require(false, Promise::AuditExact, || "there was no last audit".into());
    };
    // A crossing leaves behind a lane of two base fees or less. No other credit may expire.
    let is_dust = dust <= 2 * index.base_fee * index.switches.len() as u64;
    findings.require(is_dust, Promise::AuditExact, || format!("the real wallet let {dust} expire"));
    let charged = charged.saturating_sub(u128::from(dust) + wallet_in_doubt);
    in_doubt += wallet_in_doubt;
    // The real wallet also spends on renewals and cancellations, which only its balance shows.
    let is_exact = (charged..=charged + in_doubt).contains(&after.charged)
        && after.spends >= spends
        && after.open_claims == 0;
    let evidence = || format!("{after:?}, but {spends} tickets add up to {charged}");
    findings.require(is_exact, Promise::AuditExact, evidence);
    let paid = payouts.paid_out;
    let is_paid =
        (after.paid_out, after.redeemed) == (before.paid_out + paid, before.redeemed + paid);
    findings
        .require(is_paid, Promise::AuditExact, || format!("{after:?}, but billing paid {paid}"));
    let is_covered = after.charged + after.paid_out <= after.deposited;
    findings.require(is_covered, Promise::AuditExact, || format!("{after:?} is overdrawn"));

    let total = |with_unconfirmed: bool| {
        let codes = codes.values().filter(|code| with_unconfirmed || code.funded.is_some());
        let add = |(count, sum), code: &Code| (count + 1, sum + u128::from(code.amount));
        codes.fold((before.deposits, before.deposited), add)
    };
    let (least, most) = (total(false), total(true));
    let is_kept = (least.0..=most.0).contains(&after.deposits)
        && (least.1..=most.1).contains(&after.deposited);
    let evidence = || format!("{after:?}, but deposits of {least:?} were confirmed, of {most:?}");
    findings.require(is_kept, Promise::DepositsKept, evidence);
}
