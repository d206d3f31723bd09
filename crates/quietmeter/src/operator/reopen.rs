//! `quietmeter reopen`: shards that have lost too many disks go on from what is left (S16).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quietmeter_deploy::NodeRole;
use quietmeter_shardmap::{Command, NodeId, ShardId, ShardMap};
use quietmeter_store_client::{call_roll, inspect};
use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_transport::Role;

use super::Operator;
use crate::output::print;

/// Commands that are out together share the ledger's syncs.
const AT_ONCE: usize = 128;

/// `since` is the start of the window, if it has one.
fn what_is_lost(doubts: &[String], since: Option<SystemTime>) -> String {
    if doubts.is_empty() {
        return "Reopening them is lossless: every gateway has handed its calls to the disks that are left."
            .into();
    }
    let forgotten = match since {
        Some(since) => format!(
            "They remember every call that ended before {}. Any later or unfinished one may be forgotten",
            humantime::format_rfc3339_seconds(since)
        ),
        None => "There is no bound on which calls they have forgotten".into(),
    };
    format!(
        "Reopening them may lose calls: {}.\n{forgotten}.\n\
         Once they reopen, a forgotten spend can run again and get a second refund ticket, which can \
         double its lane's balance. The audit may count it once, twice or not at all. You bear that loss.",
        doubts.join("; ")
    )
}

impl Operator {
    /// Prints what reopening gives up, and does it only if the operator `accepts_loss`.
    pub async fn reopen(&self, accepts_loss: bool) -> Result<()> {
        let map = self.ledger.status().await?.map;
        if map.is_restoring() {
            return self.reopen_unwitnessed(&map, accepts_loss).await;
        }
        let asked = SystemTime::now();
        let ask = async |(id, node): (NodeId, &quietmeter_shardmap::Node)| {
            let shards: Vec<ShardId> = map.shards_of(id).map(|(shard, _)| shard).collect();
            (id, inspect(&self.credentials, &node.spec, &shards).await)
        };
        let said: BTreeMap<_, _> = join_all(map.nodes().map(ask)).await.into_iter().collect();

        let (mut commands, mut window): (Vec<Command>, _) = (Vec::new(), Some(0));
        let (mut silent, mut gone) = (BTreeSet::new(), 0);
        let (mut survivors, mut has_only_copies) = (BTreeSet::new(), false);
        for (id, shard) in map.shards() {
            match prospect(id, shard, |node| said.get(&node)?.get(&id)) {
                Prospect::Recovers => {}
                Prospect::Gone => gone += 1,
                Prospect::Unknown(nodes) => {
                    silent.extend(nodes.iter().filter_map(|id| Some(&*map.node(*id)?.spec.name)));
                }
                Prospect::Reopens { command, survivors: whole, window: own } => {
                    has_only_copies |= whole.is_empty();
                    survivors.extend(whole);
                    commands.push(command);
                    window = window.zip(own).map(|(widest, own)| own.max(widest));
                }
            }
        }
        ensure!(
            silent.is_empty(),
            "nothing changed: some shards may still be held by {}, which did not answer. Start each \
             on its own disk, or on an empty one if that is lost, and run this again",
            Vec::from_iter(silent).join(", ")
        );

        let (count, all) = (commands.len(), map.shard_count());
        if count > 0 {
            let since = window.map(|ago| asked - Duration::from_millis(ago));
            let mut doubts = self.drain_backlogs(&map, &survivors, since).await?;
            doubts.extend(
                has_only_copies.then(|| "only earlier copies of their disks are left".into()),
            );
            let outlook = what_is_lost(&doubts, since);
            print(format!("{count} of {all} shards have lost too many disks. {outlook}"))?;
            ensure!(accepts_loss, "nothing changed: run this with --accept-loss to reopen them");
            self.reopen_all(commands).await?;
            print(format!("reopened {count} shards; `quietmeter status` follows their copying"))?;
        }
        match (gone, count) {
            (0, 0) => print("no shard has lost too many disks; nothing changed"),
            (0, _) => Ok(()),
            _ => bail!("{gone} of {all} shards have no disk left, and stay shut until one returns"),
        }
    }

    /// S29: has every gateway hand its backlog to these nodes. Returns why they may still lack something.
    /// They have every call that ended before `since`.
    async fn drain_backlogs(
        &self,
        map: &ShardMap,
        survivors: &BTreeSet<NodeId>,
        since: Option<SystemTime>,
    ) -> Result<Vec<String>> {
        let listed = self.cluster.topology.with_role(NodeRole::Gateway);
        let former = self.former_gateways(since)?;
        let gateways =
            listed.map(|gateway| &*gateway.name).chain(former.iter().map(String::as_str));
        let gateways = Vec::from_iter(gateways);
        let survivors = survivors.iter().filter_map(|id| map.node(*id));
        let rolls = survivors.map(|node| call_roll(&self.credentials, &node.spec, &gateways));
        let (mut absent, mut unsure) = (BTreeSet::new(), BTreeSet::new());
        for present in join_all(rolls).await {
            let missing = gateways.iter().filter(|name| !present.contains_key(**name));
            absent.extend(missing.map(|name| name.to_string()));
            unsure.extend(present.into_iter().filter(|(_, is_sure)| !is_sure).map(|it| it.0));
        }
        let (retired, absent) = absent.into_iter().partition(|name| former.contains(name));
        let causes: [(BTreeSet<_>, _); 3] = [
            (retired, "left the topology, and may have had calls that no disk has"),
            (absent, "did not answer, and may hold calls that no disk has"),
            (unsure, "started or gave up some of a backlog too shortly before the loss"),
        ];
        let causes = causes.into_iter().filter(|(names, _)| !names.is_empty());
        Ok(causes
            .map(|(names, cause)| format!("{} {cause}", Vec::from_iter(names).join(", ")))
            .collect())
    }

    /// Those that have left the topology, and whose certificates the store may have taken after `since`.
    fn former_gateways(&self, since: Option<SystemTime>) -> Result<Vec<String>> {
        let revoked = self.credentials.revoked().list();
        let mut holders = self.cluster.certificates()?;
        holders.retain(|it| {
            let revocation = revoked.iter().find(|revocation| revocation.covers(it));
            let ended = revocation.map_or(it.expires, |revocation| revocation.through + 1);
            it.identity.role == Role::Gateway
                && !self.cluster.employs(&it.identity)
                && since.is_none_or(|since| {
                    since <= SystemTime::UNIX_EPOCH + Duration::from_secs(ended)
                })
        });
        Ok(holders.into_iter().map(|it| it.identity.name).collect())
    }

    /// A restored ledger seats a shard only once most of its unbenched disks have shown a view (S15).
    async fn reopen_unwitnessed(&self, map: &ShardMap, accepts_loss: bool) -> Result<()> {
        let shards = map.unwitnessed();
        ensure!(!shards.is_empty(), "finish the ledger's restore first: see `quietmeter status`");
        let (count, all) = (shards.len(), map.shard_count());
        print(format!(
            "{count} of {all} shards have too few disks left to prove that the restored ledger knows \
             their last members. They can go on with the newest members that a disk has shown.\n\
             If a later change was known only to disks that are lost, rolled back or written off, \
             spends since that change may be forgotten, and can run again. You bear that loss."
        ))?;
        ensure!(accepts_loss, "nothing changed: run this with --accept-loss to reopen them");
        let commands =
            shards.into_iter().map(|shard| Command::Reopen { shard, view: 0, lost: vec![] });
        self.reopen_all(commands.collect()).await?;
        print(format!("reopened {count} shards; `quietmeter status` follows their copying"))
    }

    /// A shard whose command fails holds up no other.
    async fn reopen_all(&self, commands: Vec<Command>) -> Result<()> {
        let changes = stream::iter(commands).map(|command| self.ledger.change_map(command));
        let outcomes: Vec<_> = changes.buffer_unordered(AT_ONCE).collect().await;
        let shut = outcomes.iter().filter(|it| it.is_err()).count();
        (outcomes.into_iter().try_for_each(|it| it.map(drop)))
            .with_context(|| format!("{shut} shards are still shut: run this again"))
    }
}
