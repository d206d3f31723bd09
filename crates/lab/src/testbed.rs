//! A throwaway cluster of real processes, with the means to pay it cheaply.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use quietmeter::local::{self, CHAT, LocalCluster, NodeProcess, Program, Shape, eventually};
use quietmeter_deploy::{Cluster, NodeRole, Topology};
use quietmeter_protocol::{Head, Money, Spend};
use quietmeter_wallet::{Setup, Wallet};
use tempfile::TempDir;

use crate::{Lane, Mint, Terms};

/// It derefs to its [`LocalCluster`]. Dropping it kills the nodes and deletes their files, unless
/// `QUIETMETER_KEEP` is set. Files that are not kept go under `QUIETMETER_TEST_DATA`, if that is set.
pub struct Testbed {
    // Declared before `scratch`, so that nodes die before their files go.
    cluster: LocalCluster,
    pub mint: Arc<Mint>,
    scratch: TempDir,
}

impl Testbed {
    /// Returns once calls can be paid. A test passes `Program::at(env!("CARGO_BIN_EXE_quietmeter"))`.
    pub async fn start(program: Program, shape: Shape) -> Result<Self> {
        Self::start_with(program, shape, |_| {}).await
    }

    /// The same, after `change` to the shape's topology.
    pub async fn start_with(
        program: Program,
        shape: Shape,
        change: impl FnOnce(&mut Topology),
    ) -> Result<Self> {
        let mut testbed = Self::launch(program, shape, change, Mint::provision)?;
        testbed.until_serving().await.map(|()| testbed)
    }

    /// A deployment in a generation of Groth16, whose gateways refuse to start.
    pub async fn found_before_notes(program: Program, shape: Shape) -> Result<Self> {
        let provision =
            |it: &Path| Cluster::provision_before_notes(it, &Mint::keep_a_trapdoor(it)?).map(drop);
        let testbed = Self::launch(program, shape, |_| {}, provision)?;
        eventually("it is founded", async || Ok(testbed.operator.found().await.ok())).await?;
        Ok(testbed)
    }

    fn launch(
        program: Program,
        shape: Shape,
        change: impl FnOnce(&mut Topology),
        provision: fn(&Path) -> Result<()>,
    ) -> Result<Self> {
        let is_kept = std::env::var_os("QUIETMETER_KEEP").is_some();
        let named = std::env::var_os("QUIETMETER_TEST_DATA").filter(|_| !is_kept);
        let parent = named.map_or_else(std::env::temp_dir, PathBuf::from);
        let mut scratch = TempDir::with_prefix_in("quietmeter-", parent)?;
        if is_kept {
            eprintln!("keeping {}", scratch.path().display());
            scratch.disable_cleanup(true);
        }
        let directory = scratch.path().join("cluster");
        shape.write(&directory)?;
        let path = Cluster::topology_path(&directory);
        let mut topology = Topology::read(&path)?;
        change(&mut topology);
        topology.write(&path)?;
        provision(&directory)?;
        let cluster = LocalCluster::launch(&directory, program)?;
        let mint = Arc::new(Mint::open(&cluster.operator.cluster)?);
        Ok(Self { cluster, mint, scratch })
    }

    /// Restarts the simulated backends as `program`, and leaves the other nodes running.
    pub async fn run_backends_with(&mut self, program: &Program) -> Result<()> {
        let LocalCluster { operator, processes, .. } = &mut self.cluster;
        for process in processes.iter_mut().filter(|it| it.node.role == NodeRole::Backend) {
            *process = NodeProcess::new(&operator.cluster, &process.node, program)?;
            process.start()?;
        }
        self.until_healthy().await
    }

    /// The cluster's directory, for `--cluster`.
    pub fn directory(&self) -> &Path {
        &self.operator.cluster.directory
    }

    /// A path that is deleted with the cluster.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn gateways(&self) -> Vec<String> {
        self.urls(NodeRole::Gateway)
    }

    pub async fn head(&self) -> Result<Head> {
        Ok(self.operator.ledger.head().await?)
    }

    /// Lanes with forged proofs, each funded with $1,000.
    pub async fn lanes(&self, count: usize) -> Result<Vec<Lane>> {
        Lane::funded(&self.operator, count, "1000".parse()?).await
    }

    /// A real wallet in `self.scratch(name)`, which already sees its deposit.
    pub async fn wallet(&self, name: &str, amount: &str) -> Result<Wallet> {
        let wallet = Wallet::init(&self.scratch(name), Setup::new(self.gateways())).await?;
        let amount: Money = amount.parse()?;
        self.operator.deposit(wallet.deposit_code().await?, amount).await?;
        let is_funded =
            async || Ok((wallet.balance().await?.balance == amount.nanos()).then_some(()));
        eventually("the wallet sees its deposit", is_funded).await?;
        Ok(wallet)
    }

    /// A spend that reserves $1 for a chat request under the newest root.
    pub async fn spend(&self, lane: &mut Lane, body: &str) -> Result<Spend> {
        let terms = Terms { head: self.head().await?, reserve: "1".parse()?, split: false };
        Ok(lane.spend(&self.mint, terms, CHAT, body.as_bytes()))
    }
}

impl Deref for Testbed {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for Testbed {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

/// The body of a chat request with room for any usual answer.
pub fn chat(prompt: &str) -> String {
    local::chat(prompt, 1000)
}
