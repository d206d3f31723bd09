//! One fault at a time, of those that docs/spec/faults.md calls survived. The cluster counts as calm
//! throughout, so none of them excuses a refusal or a free answer.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use quietmeter::local::Signal;
use quietmeter_deploy::NodeRole::{self, Gateway, Ledger, Store};
use tokio::time::{Instant, sleep};

use super::super::history::{Event, Loss, Recorder};
use super::super::kinds::{Kind, SURVIVED};
use super::super::{disk, until_at_rest_after_rot};
use super::{Faults, SCRUB_INTERVAL, TAKES_EFFECT, record, run};

/// Longer than a claim's lease, the benching of a node and the refund of a dead gateway's calls.
const LASTS: Duration = Duration::from_secs(12);
/// For a newcomer to copy its shards once a peer has died. With [`LASTS`] that stays under
/// [`super::REPLACE_AFTER`], so the shards must open before the dead node is replaced.
const COPIES_WITHIN: Duration = Duration::from_secs(12);
/// Long enough for a node to report a later mark than its backup has.
const OUTDATES: Duration = Duration::from_secs(3);

impl Faults {
    /// Goes through the kinds in their order, beginning with the one that the seed names.
    pub async fn run_survived(
        &mut self,
        history: &Recorder,
        seed: u64,
        end: Instant,
    ) -> Result<()> {
        self.until_at_rest().await?;
        let mut calm = history.now();
        let mut kinds = SURVIVED.into_iter().cycle().skip(seed as usize % SURVIVED.len());
        while let Some(kind) = kinds.next().filter(|_| Instant::now() < end) {
            self.wait(3.0, 4.0).await;
            let (from, mut drained) = (history.now(), None);
            let nodes = if kind == Kind::CrashDuringMove {
                history.record(Event::Calm(history.since(calm)));
                let nodes = self.pick(&[Store], 2);
                self.crash_during_move(&nodes[0], &nodes[1]).await?;
                (calm, drained) = (history.now(), Some(nodes[0].clone()));
                nodes
            } else {
                self.strike_alone(kind).await?
            };
            record(history, kind, &nodes);
            sleep(LASTS).await;
            self.note_crashes(history);
            let must_show = matches!(kind, Kind::KillOne(_) | Kind::HangDisk);
            if must_show && self.cluster.operator.status().await.healthy {
                history.record(Event::Trouble(format!("`status` is healthy despite {kind:?}")));
            }
            if kind == Kind::HangDisk {
                fs::remove_file(self.hang_switch(&nodes[0]))?;
            }
            self.undo().await?;
            self.until_at_rest().await?;
            if let Some(name) = drained {
                self.add(&name).await?;
                self.until_at_rest().await?;
            }
            let loss = match kind {
                Kind::KillOne(Gateway) => Loss::Gateway(nodes[0].clone()),
                Kind::KillLedger => Loss::Ledger,
                _ => Loss::Nothing,
            };
            history.record(Event::Survived { span: history.since(from), loss });
        }
        history.record(Event::Calm(history.since(calm)));
        Ok(())
    }

    async fn until_at_rest(&self) -> Result<()> {
        until_at_rest_after_rot(&self.cluster.operator, &self.flipped).await
    }

    /// Returns the nodes that it struck.
    async fn strike_alone(&mut self, kind: Kind) -> Result<Vec<String>> {
        let name = match kind {
            Kind::KillLedger => {
                let ledgers = self.names(&[Ledger]);
                ledgers.iter().for_each(|name| self.kill(name));
                return Ok(ledgers);
            }
            Kind::CutLink(one, other) => {
                let [one, other] = self.link(one, other).await;
                self.network.cut(&one, &other);
                return Ok(vec![one, other]);
            }
            Kind::SilenceLink(one, other) => {
                let [one, other] = self.link(one, other).await;
                self.network.silence(&one, &other);
                return Ok(vec![one, other]);
            }
            Kind::KillOne(role)
            | Kind::PauseOne(role)
            | Kind::CutOff(role)
            | Kind::FillDisks(role)
            | Kind::Wipe(role) => self.victim(role).await,
            _ => self.victim(Store).await,
        };
        let data = self.cluster.process(&name).data_dir.clone();
        match kind {
            Kind::KillOne(_) => self.kill(&name),
            Kind::PauseOne(_) => self.cluster.process(&name).signal(Signal::STOP),
            Kind::CutOff(_) => {
                let everyone = self.names(&[Gateway, Store, Ledger]);
                everyone.iter().for_each(|other| self.network.cut(&name, other));
            }
            Kind::FillDisks(_) => disk::set_full(self.cluster.process(&name), true)?,
            Kind::HangDisk => self.hang_disk(&name).await?,
            Kind::Wipe(_) => {
                self.kill(&name);
                disk::empty(&data)?;
                self.revive(&name)?;
            }
            Kind::RollBack(_) => {
                self.cluster.process(&name).signal(Signal::STOP);
                sleep(TAKES_EFFECT).await;
                self.back_up(&name)?;
                self.cluster.process(&name).signal(Signal::CONT);
                sleep(OUTDATES).await;
                self.kill(&name);
                disk::replace(&data, &data.with_extension("old"))?;
                self.revive(&name)?;
            }
            Kind::FlipBits(_) => {
                // The next fault must not meet rot that no scrub has come by.
                const { assert!(3 * SCRUB_INTERVAL.as_secs() <= LASTS.as_secs()) };
                self.struck.insert(name.clone());
                self.flipped.insert(name.clone());
                disk::flip_bits(&data, &mut self.random)?;
            }
            _ => unreachable!("{kind:?} is not among the survived kinds"),
        }
        Ok(vec![name])
    }

    /// Of the ledger it is the leader, since the loss of a follower is hardly felt.
    async fn victim(&mut self, role: NodeRole) -> String {
        let any = self.pick(&[role], 1).remove(0);
        if role == Ledger { self.leader().await.unwrap_or(any) } else { any }
    }

    async fn leader(&self) -> Option<String> {
        for node in self.cluster.operator.cluster.topology.with_role(Ledger) {
            let reply = quietmeter::fetch::get(&format!("http://{}/metrics", node.admin)).await;
            let metrics = String::from_utf8_lossy(reply.ok()?.body()).into_owned();
            if metrics.lines().any(|line| line == "quietmeter_ledger_leader 1") {
                return Some(node.name.to_string());
            }
        }
        None
    }

    /// Two different nodes with these roles.
    async fn link(&mut self, one: NodeRole, other: NodeRole) -> [String; 2] {
        let other = self.victim(other).await;
        let one = self.pick(&[one], 2).into_iter().find(|it| *it != other);
        [one.expect("each role has two nodes"), other]
    }

    /// Restarts the node under `hang.c` first, unless that was done before.
    async fn hang_disk(&mut self, name: &str) -> Result<()> {
        let switch = self.hang_switch(name);
        let library = switch.with_extension("so");
        if !library.exists() {
            compile(include_str!("hang.c"), &library).await?;
            let settings = [("LD_PRELOAD", &library), ("HUNG_WHILE", &switch)];
            let settings = settings.map(|(key, path)| format!("{key}={}", path.display()));
            self.kill(name);
            self.cluster.process(name).argv.splice(..0, ["env".into()].into_iter().chain(settings));
            self.revive(name)?;
            self.until_at_rest().await?;
        }
        Ok(fs::write(switch, "")?)
    }

    fn hang_switch(&self, name: &str) -> PathBuf {
        self.cluster.operator.cluster.directory.join(format!("{name}.hung"))
    }

    /// This one may refuse calls for a while. It returns when the shards must be open again.
    async fn crash_during_move(&mut self, leaver: &str, other: &str) -> Result<()> {
        self.drain(leaver).await?;
        self.wait(0.0, 4.0).await;
        self.kill(other);
        sleep(COPIES_WITHIN).await;
        Ok(())
    }
}

async fn compile(source: &str, library: &Path) -> Result<()> {
    let file = library.with_extension("c");
    fs::write(&file, source)?;
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-Wall", "-o"]).arg(library).arg(file);
    run(cc).await.map(drop)
}
