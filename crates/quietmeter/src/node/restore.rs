//! `quietmeter restore`: a ledger node's data from a backup.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::{Bundle, Node, NodeRole, Topology};

use crate::output::{note, print};

#[derive(clap::Args)]
pub struct Args {
    /// The directory of one ledger node from `provision`
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// That node's data directory, which must hold no ledger
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// From `backup`, of any age, or the `ledger.redb` of a node that is not running
    file: PathBuf,
    /// The cluster's present topology.toml, which names the store nodes to wait for
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let bundle = Bundle::open(&args.bundle)?;
    let role = bundle.settings.node.role;
    ensure!(role == NodeRole::Ledger, "a {role} is never restored: empty its data directory");
    let topology = args.topology.as_deref().map(Topology::read).transpose()?;
    let stores = topology.map(|it| it.with_role(NodeRole::Store).map(Node::spec).collect());

    // The node's user must be able to read its bundle, so that tells who it is.
    quietmeter_files::make_private_dir_for(&args.data, &args.bundle)
        .with_context(|| format!("cannot make {}", args.data.display()))?;
    let config = super::roles::ledger(&bundle, args.data)?;
    let deposits = quietmeter_ledger::restore(&config, &args.file, stores).await?.deposits;
    print(format!("restored with {deposits} deposits. The keepers hand back all that came later"))?;
    note(
        "start this node, and the other ledger nodes empty; then restart every store node, all on \
         this release",
    );
    Ok(())
}
