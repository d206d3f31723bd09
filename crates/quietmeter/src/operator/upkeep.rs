//! Slow troubles that no call shows: a failed or forgotten audit, an old backup, a failing disk,
//! a changed file that was not taken up.

use quietmeter_shardmap::Concern;

use super::page::Page;
use super::status::{degraded, note, some_of};

const DAY: f64 = 86_400.0;
/// A daily job may miss one run.
const OVERDUE: f64 = 2.0 * DAY;
/// Findings of damage since a node's start. Any disk can have one or two.
const TOO_MUCH_DAMAGE: f64 = 3.0;
const DAMAGE: [&str; 3] = [
    "quietmeter_store_damage_total",
    "quietmeter_store_disk_failures_total",
    "quietmeter_ledger_damage_total",
];

pub fn concerns(pages: &[Page]) -> Vec<Concern> {
    let mut concerns = Vec::new();
    if let Some(leader) = pages.iter().find(|it| it.figure("quietmeter_ledger_leader") == Some(1.0))
    {
        if leader.figure("quietmeter_ledger_audit_failed") == Some(1.0) {
            let problem = "the last audit found more charged than deposited".into();
            concerns.push(degraded(problem, "Follow AuditFailed in docs/runbook.md."));
        }
        if leader.figure("quietmeter_ledger_payouts_paused") == Some(1.0) {
            let problem = "payouts are paused since a restore or a reopening".into();
            concerns.push(note(problem, "Follow PayoutsPaused in docs/runbook.md."));
        }
        for routine in ["backup", "audit"] {
            let age = leader.figure(&format!("quietmeter_ledger_{routine}_age_seconds"));
            concerns.extend(age.filter(|age| *age > OVERDUE).map(|age| {
                let problem =
                    format!("there has been no {routine} for {} days", (age / DAY).floor());
                note(problem, &format!("Run `quietmeter {routine}`, and have it run daily."))
            }));
        }
    }
    let damage = |page: &Page| DAMAGE.iter().filter_map(|name| page.figure(name)).sum::<f64>();
    let failing = pages.iter().filter(|page| damage(page) >= TOO_MUCH_DAMAGE);
    let failing: Vec<_> = failing.map(|page| &*page.node.name).collect();
    if !failing.is_empty() {
        concerns.push(note(
            format!("damaged files keep turning up at {}", some_of(&failing)),
            "Each was mended from other nodes. Drain the node, and replace its disk.",
        ));
    }
    for page in pages {
        concerns.extend(page.text.lines().filter_map(unread_file).map(|file| {
            let problem =
                format!("{} cannot read its new {file}, and uses the old", page.node.name);
            note(problem, "Its log says why. Follow ReloadFailed in docs/runbook.md.")
        }));
    }
    concerns
}

fn unread_file(metric: &str) -> Option<&str> {
    metric.strip_prefix("quietmeter_reload_failed{file=\"")?.strip_suffix("\"} 1")
}

#[cfg(test)]
mod tests {
    use quietmeter_deploy::{Address, Name, Node, NodeRole};

    use super::*;

    #[test]
    fn each_trouble_is_named_from_its_threshold_on() {
        let (name, address) =
            (Name::try_from("ledger-0".to_owned()).unwrap(), Address::loopback(1));
        let node = Node::new(name.clone(), NodeRole::Ledger, name, address.clone(), address);
        let problems = |figures: &str| {
            let text = format!("quietmeter_ledger_leader 1\nquietmeter_ledger_{figures}\n");
            Vec::from_iter(concerns(&[Page { node: &node, text }]).into_iter().map(|it| it.problem))
        };
        for quiet in ["backup_age_seconds 172800", "audit_failed 0", "damage_total 2"] {
            assert_eq!(problems(quiet), [""; 0]);
        }
        assert_eq!(problems("backup_age_seconds 260000"), ["there has been no backup for 3 days"]);
        assert_eq!(problems("audit_age_seconds 172801"), ["there has been no audit for 2 days"]);
        assert_eq!(problems("damage_total 3"), ["damaged files keep turning up at ledger-0"]);
        assert_eq!(
            problems(
                "format 2\nquietmeter_reload_failed{file=\"prices\"} 0\n\
                 quietmeter_reload_failed{file=\"certificate\"} 1"
            ),
            ["ledger-0 cannot read its new certificate, and uses the old"]
        );
    }
}
