//! Serving and changing the shard map.

use std::time::Duration;

use quietmeter_ledger_client::limits::WATCH_HOLD;
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_core::keeping::Hearing;
use quietmeter_ledger_core::map::MapMilestone;
use quietmeter_ledger_core::state::{Change, Outcome, State};
use quietmeter_shardmap::limits::MAX_SHARDS;
use quietmeter_shardmap::{Command, Refusal, ShardMap, Showing, Version};
use quietmeter_transport::Identity;

use super::client::news;
use crate::disk::Applied;
use crate::duties::calendar::date;
use crate::duties::controller::liveness;
use crate::limits::{KEPT_WITHIN, PEER_CALL, VERSIONS_AHEAD};
use crate::node::Node;
use crate::raft::peers::{mismatch, refused, unavailable};
use crate::raft::replica::Replica;

impl Replica {
    /// Fails while the map may be one that has gone back (M3), unless that ends in a moment.
    pub async fn check_map_is_open(&self) -> Result<(), Failure> {
        if self.keepers.are_awaited() {
            self.current().await?;
        }
        let is_open = |it: &Hearing, state: &State| self.keepers.map_gate.lock().is_open(it, state);
        match self.when(WATCH_HOLD / 2, is_open).await {
            true => self.account_for_shown().await,
            false => Err(unavailable(self.wait())),
        }
    }
}

pub async fn change(node: &Node, caller: &Identity, command: Command) -> Result<Version, Failure> {
    let replica = node.replica()?;
    let (about, reports) = match &command {
        Command::Start { node, .. } => (Some(*node), 0),
        Command::Observe { member, shards } => (Some(member.node), shards.len()),
        Command::Unbench { member, seats } => (Some(member.node), seats.len()),
        Command::Show { node, showing, .. } => (Some(*node), showing.holdings.len()),
        Command::CaughtUp { member, shards } => (Some(member.node), shards.len()),
        Command::Closed { member, shards } => (Some(member.node), shards.len()),
        Command::Ready { member, shards } => (Some(member.node), shards.len()),
        Command::Measured { node, .. } => (Some(*node), 0),
        Command::Add(spec) => spec.check().map(|()| (None, 0)).map_err(refused)?,
        _ => (None, 0),
    };
    if reports > MAX_SHARDS as usize {
        return Err(refused(format!("a report covers at most {MAX_SHARDS} shards")));
    }
    // A name never changes its number, so an old map is as good as any unless it lacks the name.
    let is_caller = |applied: &Applied| applied.state.map.node_named(&caller.name) == about;
    if about.is_some() && !is_caller(&replica.applied()) && !is_caller(&*replica.current().await?) {
        return Err(refused(format!("{} may speak only for itself", caller.name)));
    }
    if let Command::Show { showing, .. } = &command {
        screen(replica, showing).await?;
    }
    if !command.only_describes() {
        replica.check_map_is_open().await?;
    }
    if matches!(command, Command::FoundHome { .. }) {
        let state = &replica.current().await?.state;
        let liveness = liveness(node, replica, &state.map, Duration::MAX).await;
        state.check_fit_for_homes(&liveness).map_err(refused)?;
    }
    // An operator is answered only once the change is made, and not when it is announced (M4).
    let awaited = matches!(command, Command::Replace { .. } | Command::Reopen { view: 1.., .. });
    let awaited = awaited.then(|| command.clone());
    match (replica.propose(Change::Map(command)).await?, awaited) {
        (Outcome::Map(Err(refusal @ Refusal::Unkept)), _) => Err(unavailable(refusal)),
        (Outcome::Map(Ok(announced)), Some(command)) => {
            until_made(replica, announced, &command).await
        }
        // Its sender may have tried before, and given up on the answer.
        (Outcome::Map(Err(_)), Some(command))
            if let map = &replica.applied().state.map
                && is_made(map, &command) =>
        {
            Ok(map.version())
        }
        (Outcome::Map(outcome), _) => outcome.map_err(refused),
        _ => Err(mismatch()),
    }
}

async fn until_made(
    replica: &Replica,
    announced: Version,
    command: &Command,
) -> Result<Version, Failure> {
    let (Command::Replace { shard: id, .. } | Command::Reopen { shard: id, .. }) = *command else {
        return Ok(announced);
    };
    let is_over =
        |it: &Applied| it.state.map.version() >= announced && !it.state.map.is_announced(id);
    let applied = replica.applied_when(replica.paced(KEPT_WITHIN), is_over).await;
    let map = &applied.ok_or_else(|| unavailable(replica.wait()))?.state.map;
    match is_made(map, command) {
        true => Ok(map.version()),
        false => Err(unavailable(format!("another change of shard {id} came first"))),
    }
}

fn is_made(map: &ShardMap, command: &Command) -> bool {
    let seat = |shard, node| map.shard(shard)?.seat_of(node);
    match command {
        Command::Replace { shard, from, to } => {
            seat(*shard, *to).is_some() && seat(*shard, *from).is_none()
        }
        Command::Reopen { shard, view, lost } => {
            lost.iter().any(|node| seat(*shard, *node).is_some_and(|it| it.seated > *view))
        }
        _ => false,
    }
}

/// The ledger has all of what was `shown`.
pub async fn watch(node: &Node, known: Option<Version>, shown: Option<MapMilestone>) -> Response {
    let replica = node.replica()?;
    replica.check_map_is_open().await?;
    let has_news = |state: &State| Some(state.map.version()) > known && !state.map.is_resuming();
    let Some(applied) = news(node, known.is_none(), has_news).await? else {
        return Ok(Success::Done);
    };
    // A milestone that only this node has worked out would halt the others.
    let agreed =
        replica.witnesses.map_with(applied.state.map.version(), replica.paced(PEER_CALL)).await;
    let agreed = agreed.filter(|it| !it.state.map.is_resuming());
    let state = &agreed.ok_or_else(|| unavailable("a majority has yet to confirm this map"))?.state;
    let is_own = |known: &Version| {
        *known >= state.first_version && shown.is_none_or(|it| it.history == state.history)
    };
    let milestone =
        MapMilestone::of(state).ok_or_else(|| unavailable("the ledger is being upgraded"))?;
    let signed = milestone.sign(&node.config.head_key, &state.deployment).into();
    let (map, lineage) = (&state.map, state.map.lineage().clone());
    Ok(match known.filter(is_own) {
        Some(known) => {
            Success::AttestedDelta(map.delta_since(known), lineage, map.heirs().clone(), signed)
        }
        None => {
            Success::AttestedMap(map.for_watchers().into(), lineage, map.heirs().clone(), signed)
        }
    })
}

/// Keeps out of the log what no honest node would show (S15). A false epoch or horizon would expire
/// everybody's credit.
async fn screen(replica: &Replica, showing: &Showing) -> Result<(), Failure> {
    if *showing == Showing::default() {
        return Ok(());
    }
    // A node that lags may take a restore that has ended for one that is under way.
    let state = &replica.current().await?.state;
    if !state.map.is_restoring() {
        return Err(refused("only a ledger that is being restored is shown a store node's disk"));
    }
    let latest = state.latest_showable().max(replica.keepers.hearing.borrow().signed_epoch());
    let horizon = showing.holdings.iter().map(|held| held.horizon).max().unwrap_or_default();
    if showing.epoch > latest || horizon > state.horizon_in(latest) {
        let cause = format!(
            "a store node shows epoch {} and horizon {horizon}, but by the date of the restore the \
             lost ledger cannot have passed epoch {latest}: if that date was wrong, set it and \
             restore again, and otherwise revoke the node's certificate",
            showing.epoch
        );
        tracing::error!("{cause}");
        return Err(refused(cause));
    }
    let highest = state.map.version().max((date() + VERSIONS_AHEAD).as_micros() as u64);
    match showing.version() <= highest {
        true => Ok(()),
        // Another ledger node may have a better date.
        false => Err(unavailable("by this node's date, no ledger has used the version shown")),
    }
}
