//! Loses a majority of a shard's disks, and reopens it as the runbook says (S16).

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use quietmeter_deploy::NodeRole::{Gateway, Store};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{Instant, sleep};

use super::super::history::{Event, Recorder};
use super::super::kinds::Kind;
use super::super::load::Load;
use super::super::watch::Watch;
use super::super::{disk, until_at_rest};
use super::{Faults, record, run};
use crate::eventually;

/// How long gateways cannot reach the survivors before the loss. Too short for those to be benched.
const UNSEEN: Duration = Duration::from_secs(1);
const LONGEST_WINDOW: Duration = Duration::from_secs(140);

impl Faults {
    /// Free faults, and one loss after two thirds of the time. More losses would leave few spends
    /// outside their windows, and those are the ones for which every promise must hold.
    pub async fn run_with_reopening(
        &mut self,
        history: &Recorder,
        watch: &Watch,
        load: &Load,
        end: Instant,
    ) -> Result<()> {
        let began = Instant::now();
        let loss = end - (end - began) / 3;
        self.episodes_until(loss, history, watch).await?;
        // Under load a window can reach back two minutes, which would excuse all of a short run. A
        // start makes a node copy every peer.
        if end - began < 2 * LONGEST_WINDOW {
            for name in self.names(&[Store]) {
                self.kill(&name);
                self.revive(&name)?;
                until_at_rest(&self.cluster.operator).await?;
            }
            self.stay_calm(history).await;
        }
        self.lose_and_reopen(history).await?;
        until_at_rest(&self.cluster.operator).await?;
        // By the end of a long run, what was forgotten would have expired anyway.
        load.replay_all().await;
        self.episodes_until(end, history, watch).await
    }

    async fn episodes_until(
        &mut self,
        end: Instant,
        history: &Recorder,
        watch: &Watch,
    ) -> Result<()> {
        loop {
            until_at_rest(&self.cluster.operator).await?;
            self.stay_calm(history).await;
            if Instant::now() >= end {
                return Ok(());
            }
            self.episode(history, watch).await?;
        }
    }

    async fn lose_and_reopen(&mut self, history: &Recorder) -> Result<()> {
        let map = self.cluster.operator.ledger.status().await?.map;
        let (_, shard) = map.shards().choose(&mut self.random).context("there is no shard")?;
        let seated: Vec<_> = shard.nodes().filter_map(|id| map.node(id)).collect();
        let lost = seated.sample(&mut self.random, shard.majority());
        let lost: Vec<_> = lost.map(|node| node.spec.name.clone()).collect();
        // The others hand over their backlogs (S29), so only this one's calls can be forgotten.
        let gateway = self.names(&[Gateway]).remove(0);
        let struck = [&lost[..], std::slice::from_ref(&gateway)].concat();
        record(history, Kind::Reopen, &struck);
        // Gateways might ask a survivor about every spend, and then nothing would be forgotten.
        let survivors =
            seated.iter().map(|node| node.spec.name.clone()).filter(|it| !lost.contains(it));
        self.network.closed.send_modify(|closed| closed.extend(survivors));
        sleep(UNSEEN).await;
        struck.iter().for_each(|name| self.kill(name));
        let lost_at = history.now();
        self.network.closed.send_modify(HashSet::clear);
        self.wait(0.0, 3.0).await;
        for name in &lost {
            disk::empty(&self.cluster.process(name).data_dir)?;
            self.revive(name)?;
        }
        self.revive(&gateway)?;

        // It changes nothing until the empty nodes answer.
        let said = eventually("the shards are reopened", async || {
            let mut reopen = self.quietmeter("reopen");
            reopen.arg("--cluster").arg(&self.cluster.operator.cluster.directory);
            reopen.arg("--accept-loss");
            match run(reopen).await {
                Err(said) if said.to_string().contains("nothing changed") => Ok(None),
                outcome => outcome.map(Some),
            }
        });
        let said = said.await?;
        let time = said.split_once("ended before ").and_then(|(_, rest)| rest.split('.').next());
        let time =
            humantime::parse_rfc3339(time.with_context(|| format!("no window in: {said}"))?)?;
        let unix_ms = time.duration_since(std::time::UNIX_EPOCH)?.as_millis().try_into()?;
        history.record(Event::Reopened { remembers_before_unix_ms: unix_ms, lost_at });
        Ok(())
    }
}
