//! Founds and closes homes as a [`Founder`] says (H7).

use std::time::{Duration, Instant};

use metrics::{counter, gauge};
use quietmeter_ledger_core::state::{Change, Outcome, State};
use quietmeter_shardmap::limits::{HOME_CLOSES_AFTER, SILENCE};
use quietmeter_shardmap::{Command, Founder, Liveness, Silences};

use crate::duties::controller::liveness;
use crate::limits::CONTROL_EVERY;
use crate::node::Node;
use crate::raft::replica::Replica;

/// Gateways complain once a second, so this takes two complaints in a row.
const MISSED_FOR: Duration = Duration::from_millis(500);

/// Every node keeps count, since a lost region may take the leader with it. Only the leader acts.
pub async fn tend(node: &Node, replica: &Replica) {
    let (mut founder, mut silences) = (Founder::default(), Silences::default());
    let mut last_round = Instant::now();
    loop {
        // Calls are stuck meanwhile, and a round that waits for a lost member has taken its time already.
        let is_urgent = !node.attendance.unreached_homes(Duration::ZERO).is_empty();
        tokio::time::sleep(if is_urgent { CONTROL_EVERY / 5 } else { CONTROL_EVERY }).await;
        let passed = std::mem::replace(&mut last_round, Instant::now()).elapsed();
        let is_listening = replica.was_current_within(SILENCE) && passed <= replica.paced(SILENCE);
        let now = silences.listened(if is_listening { passed } else { Duration::ZERO });
        let state = &replica.applied().state;
        report((is_listening && replica.raft.is_leader()).then_some(state));
        let has_work = are_wanted(state) || state.map.homes().next().is_some();
        if !has_work {
            founder = Founder::default();
        } else if is_listening && now > SILENCE {
            let mut liveness = liveness(node, replica, &state.map, Duration::MAX).await;
            silences.discount(&mut liveness);
            round(node, replica, &mut founder, &liveness, now).await;
        }
    }
}

async fn round(
    node: &Node,
    replica: &Replica,
    founder: &mut Founder,
    liveness: &Liveness,
    now: Duration,
) {
    let state = &replica.applied().state;
    let mut commands = founder.plan(&state.map, liveness, are_wanted(state), now);
    let mut unreached = node.attendance.unreached_homes(MISSED_FOR);
    unreached.retain(|home| founder.has_lost_its_region(&state.map, liveness, *home, now));
    unreached.extend(node.attendance.unreached_homes(HOME_CLOSES_AFTER));
    let useless = state.map.homes().map(|(name, _)| name).filter(|it| unreached.contains(it));
    for closing in useless.map(Command::CloseHome) {
        commands.extend((!commands.contains(&closing)).then_some(closing));
    }
    let may_found = state.check_fit_for_homes(liveness).is_ok();
    commands.retain(|command| may_found || !matches!(command, Command::FoundHome { .. }));
    if commands.is_empty() {
        return;
    }
    if replica.check_map_is_open().await.is_err() {
        // No node can rejoin meanwhile, and that is no home's fault.
        *founder = Founder::default();
        return;
    }
    for command in commands.into_iter().take_while(|_| replica.raft.is_leader()) {
        match (replica.commit(Change::Map(command.clone())).await, command) {
            (Ok(Outcome::Map(Ok(home))), Command::FoundHome { region, .. }) => {
                tracing::info!(home, region, "founded a home")
            }
            (Ok(Outcome::Map(Ok(_))), Command::CloseHome(name)) => {
                tracing::warn!(home = u64::from(name), "closed a home");
                counter!("quietmeter_ledger_homes_closed_total").increment(1);
            }
            _ => {}
        }
    }
}

fn are_wanted(state: &State) -> bool {
    state.map.home_policy().is_on && state.has_notes(state.generation())
}

/// Only the leader's gauges are ever above zero.
pub fn report(leading: Option<&State>) {
    let open = leading.map_or(0, |it| it.map.homes().filter(|(_, site)| site.is_open()).count());
    let homeless = leading.filter(|it| are_wanted(it)).map_or(0, |it| it.map.homeless().len());
    gauge!("quietmeter_ledger_homes_open").set(open as f64);
    gauge!("quietmeter_ledger_regions_without_home").set(homeless as f64);
}
