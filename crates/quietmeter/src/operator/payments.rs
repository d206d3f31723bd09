//! What the billing node's metrics say of the payments that it cannot take or finish.

use quietmeter_shardmap::Concern;

use super::page::Page;
use super::status::{degraded, note};

const FAILING: &str = "quietmeter_billing_failing";
const OUTSIDE: &str = "payments are hindered outside the cluster: ";

/// No step of the cluster's own can mend it.
pub fn is_outside(concern: &Concern) -> bool {
    concern.problem.starts_with(OUTSIDE)
}

pub fn concerns(pages: &[Page]) -> Vec<Concern> {
    let mut concerns = Vec::new();
    for page in pages {
        let name = &page.node.name;
        let advice = "Its log says why. Follow PaymentsHindered in docs/recover.md.";
        for (need, problem) in [
            ("ledger", format!("{name} takes no payment or gift, since it cannot use the ledger")),
            ("chain", format!("{OUTSIDE}{name} cannot read the chain")),
            ("facilitator", format!("{OUTSIDE}{name} cannot reach its facilitator")),
        ] {
            if page.figure(&format!("{FAILING}{{need=\"{need}\"}}")) == Some(1.0) {
                concerns.push(degraded(problem, advice));
            }
        }
        let count = |gauge| page.figure(gauge).filter(|it| *it > 0.0);
        if let Some(stuck) = count("quietmeter_billing_stuck") {
            let age = page.figure("quietmeter_billing_stuck_seconds").unwrap_or_default();
            concerns.push(degraded(
                format!("orders wait at {name}, and may have been paid: {stuck}, the oldest for {age} s"),
                "`quietmeter owed` names them, and its log says why. Follow OrdersStuck in docs/recover.md.",
            ));
        }
        concerns.extend(count("quietmeter_billing_owed").map(|owed| {
            note(
                format!("payments that bought nothing are owed at {name}: {owed}"),
                "`quietmeter owed` lists them. Follow PaymentsOwed in docs/recover.md.",
            )
        }));
    }
    concerns
}
