//! What a node does between its start and its first vote. [`rule`] says why it is safe.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering;

use futures_util::StreamExt;
use openraft::{EntryPayload, LogIdOptionExt};
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_client::{Peer, Phase};
use quietmeter_ledger_core::rejoin::{self as rule, Plan, Summary, Wait};
use quietmeter_ledger_core::state::State;
use quietmeter_shardmap::{ShardMap, Topology, majority};
use serde::{Deserialize, Serialize};

use crate::disk::{Applied, Disk, Reading, Trouble, Writing};
use crate::limits::{COPY_CALL, ENTRIES_PER_MESSAGE, PEER_CALL, RETRY};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest, mismatch, refused, unavailable};
use crate::raft::{Entry, LogId, MemberId, Membership, Vote, member_id};

/// A term and a node, which is how Raft orders votes.
type Ballot = (u64, MemberId);

/// One disk at one moment.
#[derive(Serialize, Deserialize)]
pub struct Holdings {
    vote: Option<Ballot>,
    pub applied: Applied,
    /// The end of the log, and the memberships in it that are not yet applied.
    last: Option<LogId>,
    proposed: Vec<Membership>,
}

impl Holdings {
    /// `None` for a disk that has never finished a rejoin: the state is written with its last step.
    pub fn read(disk: &Reading) -> io::Result<Option<Box<Self>>> {
        let Some(applied) = disk.get::<Applied>()? else { return Ok(None) };
        let proposed = disk.entries(applied.last.next_index()..)?.into_iter();
        let proposed = proposed.filter_map(|entry| match entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        Ok(Some(Box::new(Self {
            vote: disk.get::<Vote>()?.map(|vote| (vote.leader_id.term, vote.leader_id.node_id)),
            // An installed snapshot is ahead of the log until the log has been purged.
            last: disk.last_in_log()?.max(applied.last),
            proposed: proposed.collect(),
            applied,
        })))
    }

    pub fn history(&self) -> u64 {
        self.applied.state.history
    }

    fn memberships(&self) -> impl Iterator<Item = &Membership> {
        [self.applied.membership.membership()].into_iter().chain(&self.proposed)
    }

    fn summary(&self) -> Summary<MemberId, Ballot, Option<LogId>> {
        let voters = self.memberships().flat_map(Membership::get_joint_config).cloned().collect();
        Summary { history: self.history(), vote: self.vote, last: self.last, voters }
    }
}

/// The answers to one round of questions, this node's own among them.
struct Survey {
    asked: BTreeMap<MemberId, Peer>,
    answers: BTreeMap<MemberId, Option<Box<Holdings>>>,
}

impl Survey {
    /// Asks the nodes in the settings, and every member that an answer names.
    async fn take(node: &Node) -> io::Result<Self> {
        let answers = [(node.id, node.disk.read(Holdings::read).await?)].into();
        let mut survey = Self { asked: [(node.id, node.peers.me().clone())].into(), answers };
        loop {
            let held = survey.answers.values().flatten().flat_map(|held| held.memberships());
            let named = held.flat_map(Membership::nodes).map(|(_, peer)| peer);
            let named: Vec<Peer> = node.config.peers.iter().chain(named).cloned().collect();
            let mut new = Vec::new();
            for peer in named {
                if survey.asked.insert(member_id(&peer.name), peer.clone()).is_none() {
                    new.push(peer);
                }
            }
            if new.is_empty() {
                return Ok(survey);
            }
            let mut answers = node.peers.poll(new, &PeerRequest::Holdings, PEER_CALL);
            while let Some((peer, answer)) = answers.next().await {
                if let PeerAnswer::Holdings(holdings) = answer {
                    survey.answers.insert(member_id(&peer.name), holdings);
                }
            }
        }
    }

    fn decide(&self, node: &Node) -> Result<Plan<MemberId, Ballot>, Phase> {
        let summaries =
            self.answers.iter().map(|(id, held)| (*id, held.as_ref().map(|held| held.summary())));
        let vouched = node.vouched.load(Ordering::SeqCst);
        rule::decide(node.id, &summaries.collect(), vouched).map_err(|wait| self.explain(wait))
    }

    /// The nodes that hold `history`.
    fn holders(&self, history: u64) -> impl Iterator<Item = MemberId> {
        let held = self.answers.iter().filter_map(|(id, held)| Some((*id, held.as_ref()?)));
        held.filter(move |(_, held)| held.history() == history).map(|(id, _)| id)
    }

    /// Whether `me` is a member of a ledger that was restored from the one on its disk, and whose
    /// majority has answered. That disk is then of no more use than an empty one. But until the store
    /// nodes have come to the restored ledger, the operator may be going back to the old one.
    fn is_from_before_a_restore(&self, me: MemberId) -> bool {
        let Some(Some(own)) = self.answers.get(&me) else { return false };
        self.answers.values().flatten().any(|other| {
            let voters: Vec<MemberId> = other.applied.membership.voter_ids().collect();
            let holders = self.holders(other.history()).filter(|id| voters.contains(id));
            other.applied.state.added.forebears.contains(&own.history())
                && !other.applied.state.map.awaits_nodes()
                && voters.contains(&me)
                && holders.count() >= majority(voters.len())
        })
    }

    /// The nodes that hold another history than most do. A restore starts the log again, so the
    /// longest log is no guide.
    fn outsiders(&self) -> Vec<MemberId> {
        let all = || self.answers.iter().filter_map(|(id, held)| Some((*id, held.as_ref()?)));
        let usual = all().map(|(_, held)| held).max_by_key(|held| {
            (self.holders(held.history()).count(), held.applied.state.first_version)
        });
        let usual = usual.map(|held| held.history());
        all().filter(|(_, held)| Some(held.history()) != usual).map(|(id, _)| id).collect()
    }

    fn names(&self, ids: impl IntoIterator<Item = MemberId>) -> String {
        let mut names: Vec<&str> = ids.into_iter().map(|id| &*self.asked[&id].name).collect();
        names.sort_unstable();
        names.join(", ")
    }

    fn silent(&self) -> Vec<MemberId> {
        self.asked.keys().filter(|id| !self.answers.contains_key(id)).copied().collect()
    }

    fn explain(&self, wait: Wait<MemberId>) -> Phase {
        Phase::Rejoining(match wait {
            Wait::Unfounded if self.silent().is_empty() => return Phase::Unfounded,
            Wait::Unfounded => format!("its disk is empty: start {}", self.names(self.silent())),
            Wait::Silent(ids) => format!(
                "it must hear from {}: bring that back, or remove it from the ledger, or vouch for \
                 this node if its disk was never emptied, restored or copied",
                self.names(ids)
            ),
            Wait::Empty(ids) => format!(
                "too few nodes hold the ledger, with {} empty: if this lasts, upgrade any of those \
                 that runs an older release, or else bring back a lost disk or restore a backup",
                self.names(ids)
            ),
            Wait::OtherHistory => format!(
                "the ledger on {} was founded or restored apart from the others': stop the nodes \
                 that hold the unwanted one and empty their data directories",
                self.names(self.outsiders())
            ),
        })
    }
}

/// Returns once the disk holds all that this node may ever have acknowledged.
pub async fn rejoin(node: &Node) -> io::Result<Applied> {
    loop {
        // A founding between the survey and its outcome would be overwritten.
        let joining = node.joining.lock().await;
        let survey = Survey::take(node).await?;
        if survey.is_from_before_a_restore(node.id) {
            let cause = "it is from before the restore that the other ledger nodes go on from";
            return Err(node.disk.alarm.raise(Trouble::Wrong(cause.into())));
        }
        let phase = match survey.decide(node) {
            Ok(plan) => match carry_out(node, survey, &plan).await {
                Ok(applied) if plan.may_vote => return Ok(applied),
                Ok(_) => Phase::Rejoining("a new ledger is spreading to the others".into()),
                Err(cause) => Phase::Rejoining(format!("its copy failed: {cause}")),
            },
            Err(phase) => phase,
        };
        drop(joining);
        node.enter(phase);
        tokio::time::sleep(RETRY).await;
    }
}

async fn carry_out(
    node: &Node,
    mut survey: Survey,
    plan: &Plan<MemberId, Ballot>,
) -> Result<Applied, Failure> {
    let best = survey.answers.remove(&plan.best).flatten().expect("the best log is on a disk");
    if best.applied.state.deployment != node.config.deployment.id() {
        return Err(refused("the other ledger nodes belong to another deployment"));
    }
    let mut entries = None;
    let mut applied = best.applied;
    if plan.best != node.id {
        let source = &survey.asked[&plan.best];
        node.enter(Phase::Rejoining(format!("copying from {}", source.name)));
        // A node that can works the state out for itself, so that it is a witness and not an echo.
        if let Some(own) = survey.answers.remove(&node.id).flatten() {
            match fetch_entries(node, source, own.applied.last, best.last).await {
                Ok(replayed) => (applied, entries) = (own.applied, Some(replayed)),
                Err(_) if own.applied.last < applied.last => {}
                Err(cause) => return Err(cause),
            }
        }
        if entries.is_none() {
            // Entries first: the source may purge them while the deposits, which stay, are copied.
            entries = Some(fetch_entries(node, source, applied.last, best.last).await?);
            node.copy_leaves(source, &applied).await?;
        }
    }
    // Never as a leader's: that would make this node lead again, or wait out a dead leader's lease.
    let vote = plan.vote.map(|(term, node)| Vote::new(term, node));
    let write = move |disk: &Writing| {
        vote.map_or(Ok(()), |vote| disk.put(&vote))?;
        entries.map_or(Ok(()), |entries| disk.replace_log(&applied, &entries))?;
        Ok(applied)
    };
    node.disk.write(write).await.map_err(unavailable)
}

async fn fetch_entries(
    node: &Node,
    source: &Peer,
    mut after: Option<LogId>,
    last: Option<LogId>,
) -> Result<Vec<Entry>, Failure> {
    let mut entries = Vec::new();
    while let Some(last) = last.filter(|last| after < Some(*last)) {
        let request = PeerRequest::Entries { from: after.next_index(), last };
        let PeerAnswer::Entries(more) = node.peers.call(source, request, COPY_CALL).await? else {
            return Err(mismatch());
        };
        after = Some(more.last().ok_or_else(mismatch)?.log_id);
        entries.extend(more);
    }
    Ok(entries)
}

/// Two logs that share an entry share all before it, so pages that all lead to `last` fit together.
pub async fn serve_entries(disk: &Disk, from: u64, last: LogId) -> Result<Vec<Entry>, Failure> {
    let read = move |disk: &Reading| {
        let ends = disk.entries(last.index..=last.index)?.iter().any(|entry| entry.log_id == last);
        let page = disk.entries(from..(last.index + 1).clamp(from, from + ENTRIES_PER_MESSAGE))?;
        Ok((ends && page.first().is_some_and(|first| first.log_id.index == from)).then_some(page))
    };
    disk.read(read).await.map_err(unavailable)?.ok_or_else(|| unavailable("the log has moved on"))
}

/// Writes a new ledger to this node's disk, from where the others' rejoins copy it.
pub async fn found(node: &Node, topology: &Topology) -> Result<(), Failure> {
    let map = ShardMap::found(topology).map_err(refused)?;
    if node.config.peers.iter().any(|peer| peer.name < node.peers.me().name) {
        return Err(refused("only the ledger node whose name sorts first founds the ledger"));
    }
    let _joining = node.joining.lock().await;
    let survey = Survey::take(node).await.map_err(unavailable)?;
    match survey.decide(node) {
        _ if survey.answers.values().any(Option::is_some) => Ok(()),
        Err(Phase::Unfounded) => {
            let state = State::found(&node.config.deployment, map, rand::random());
            let first = Applied::first(state, &node.config.peers);
            node.disk.write(move |disk| disk.begin_history(&first)).await.map_err(unavailable)
        }
        _ => Err(unavailable(format!("founding needs {}", survey.names(survey.silent())))),
    }
}
