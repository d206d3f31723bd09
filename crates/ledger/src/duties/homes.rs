//! Founds and closes homes as a [`Founder`] says (H7).

use std::time::Duration;

use metrics::{counter, gauge};
use quietmeter_ledger_core::state::{Change, Outcome, State};
use quietmeter_shardmap::{Command, Founder, Liveness};

use crate::raft::replica::Replica;

/// One round of the leader's controller.
pub async fn tend(replica: &Replica, founder: &mut Founder, liveness: &Liveness, now: Duration) {
    let state = &replica.applied().state;
    report(Some(state));
    let mut commands = founder.plan(&state.map, liveness, are_wanted(state), now);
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
    for command in commands {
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
