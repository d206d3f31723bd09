//! Slow troubles that no call shows: a failed or forgotten audit, an old backup, a full or failing disk,
//! a changed file that was not taken up.

use std::ops::RangeInclusive;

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

/// `has_seen_audit_fail` counts while payouts are paused, when a restored ledger has yet to be told.
pub fn concerns(pages: &[Page], has_seen_audit_fail: bool) -> Vec<Concern> {
    let mut concerns = Vec::new();
    // Every ledger node has these figures. The leader's are the newest, but its page may be missing.
    let ledger = pages.iter().filter(|it| it.figure("quietmeter_ledger_audit_failed").is_some());
    let shows = |page: &Page, gauge| page.figure(gauge) == Some(1.0);
    let rank = |it: &&Page| (shows(it, "quietmeter_ledger_leader"), shows(it, "quietmeter_ready"));
    if let Some(page) = ledger.max_by_key(rank) {
        let is_paused = shows(page, "quietmeter_ledger_payouts_paused");
        if shows(page, "quietmeter_ledger_audit_failed") || is_paused && has_seen_audit_fail {
            let problem = "the last audit found that more has gone out than came in".into();
            concerns.push(degraded(problem, "Follow AuditFailed in docs/recover.md."));
        }
        if is_paused {
            let problem = "payouts are paused since a restore or a reopening".into();
            concerns.push(note(problem, "Follow PayoutsPaused in docs/recover.md."));
        }
        for routine in ["backup", "audit"] {
            let age = page.figure(&format!("quietmeter_ledger_{routine}_age_seconds"));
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
    let short = |levels: RangeInclusive<f64>| {
        let level = |page: &Page| page.figure("quietmeter_store_disk_shortage");
        let short = pages.iter().filter(|page| level(page).is_some_and(|it| levels.contains(&it)));
        Some(some_of(&Vec::from_iter(short.map(|page| &*page.node.name))))
            .filter(|it| !it.is_empty())
    };
    let advice = "Give each more space, or add store nodes.";
    concerns.extend(short(1.0..=1.0).map(|it| note(format!("short of disk space: {it}"), advice)));
    let refusing =
        |names| degraded(format!("refusing claims for lack of disk space: {names}"), advice);
    concerns.extend(short(2.0..=f64::MAX).map(refusing));
    for page in pages {
        concerns.extend(page.text.lines().filter_map(unread_file).map(|file| {
            let problem =
                format!("{} cannot read its new {file}, and uses the old", page.node.name);
            note(problem, "Its log says why. Follow ReloadFailed in docs/recover.md.")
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
            let text = format!("quietmeter_ledger_{figures}\nquietmeter_ledger_audit_failed 0\n");
            Vec::from_iter(
                concerns(&[Page { node: &node, text }], false).into_iter().map(|it| it.problem),
            )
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
