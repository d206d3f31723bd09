//! `quietmeter restore`: a ledger node's data from a backup.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use quietmeter_deploy::{Bundle, Node, NodeRole, Topology};
use quietmeter_ledger::{Restored, SinceBackup};
use quietmeter_ledger_client::HELD_HEADS_PATH;
use quietmeter_protocol::Notices;
use quietmeter_protocol::api::{HEADS_PATH, NOTICES_PATH, TILES_PATH};

use crate::output::{note, print};

const PATIENCE: Duration = Duration::from_secs(10);
/// More than a tile, or a window of heads, too.
const REPLY_BYTES: usize = Notices::MAX_BYTES;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of one ledger node from `provision`
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// That node's data directory, which must hold no ledger
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// From `backup`, or the `ledger.redb` of a node that is not running
    file: PathBuf,
    /// The cluster's present topology.toml. It names the store nodes to wait for, and gateways to ask
    #[arg(
        long,
        value_name = "FILE",
        required_unless_present_any = ["gateway", "heads", "forget_later_heads"]
    )]
    topology: Option<PathBuf>,
    /// A running gateway, to ask for heads and tiles in place of the topology's. May be repeated
    #[arg(long, value_name = "URL")]
    gateway: Vec<String>,
    /// What gateways served at /quietmeter/v1/heads. The restored ledger must lead to these
    #[arg(long, value_name = "FILE")]
    heads: Option<PathBuf>,
    /// What gateways served at /quietmeter/v1/notices, or a store node's file `notices`
    #[arg(long, value_name = "FILE")]
    notices: Vec<PathBuf>,
    /// Billing's records since the backup, as JSON bodies of requests, in any order. May be repeated
    #[arg(long, value_name = "FILE")]
    deposits: Vec<PathBuf>,
    // Lets a restore go on without the newest heads; nothing to measure. Off because wallets that
    // saw them halt. Turn it on only when no gateway or saved copy has them. See
    // journal/restore.md.
    /// Go on from the newest root in the file, in --heads or at a --gateway. Every wallet that has
    /// seen a later one will halt
    #[arg(long)]
    forget_later_heads: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let bundle = Bundle::open(&args.bundle)?;
    let role = bundle.settings.node.role;
    ensure!(role == NodeRole::Ledger, "a {role} is never restored: empty its data directory");
    let topology = args.topology.as_deref().map(Topology::read).transpose()?;
    let listed = |role| topology.iter().flat_map(move |topology| topology.with_role(role));
    let mut since = SinceBackup {
        heads: args.heads.as_deref().map(read).transpose()?.unwrap_or_default(),
        heads_are_saved: true,
        forgets_later_heads: args.forget_later_heads,
        notices: args.notices.iter().map(|path| read(path)).collect::<Result<_>>()?,
        deposits: args.deposits.iter().map(|path| read(path)).collect::<Result<_>>()?,
        stores: topology.as_ref().map(|_| listed(NodeRole::Store).map(Node::spec).collect()),
    };
    let mut gateways = Gateways::new(match args.gateway.is_empty() && !args.forget_later_heads {
        true => listed(NodeRole::Gateway).map(Node::url).collect(),
        false => args.gateway,
    })?;
    let shown = gateways.heads().await;
    since.heads_are_saved = shown.is_empty();
    since.heads.extend(shown);
    // A gateway shows these once it has their tiles, which the restored ledger would give it.
    if !args.forget_later_heads {
        since.heads.extend(gateways.all(HELD_HEADS_PATH).await.concat());
    }
    // After the heads, so that they hold every switch that a head has passed.
    since.notices.extend(gateways.all(NOTICES_PATH).await);
    ensure!(
        args.forget_later_heads || !since.heads.is_empty(),
        "no gateway gave its heads, and without them wallets would halt: name one that has kept \
         running with --gateway, or give saved heads with --heads"
    );

    // The node's user must be able to read its bundle, so that tells who it is.
    quietmeter_files::make_private_dir_for(&args.data, &args.bundle)
        .with_context(|| format!("cannot make {}", args.data.display()))?;
    let config = super::roles::ledger(&bundle, args.data)?;
    let tile = |tile| gateways.tile(format!("{TILES_PATH}{tile}"));
    let Restored { head, knows_epoch, unrecorded, unpublished, unfunded } =
        quietmeter_ledger::restore(&config, &args.file, &since, tile).await?;
    let epoch = match knows_epoch {
        true => format!("epoch {}", head.epoch),
        false => format!("epoch {} or the store nodes' later one", head.epoch),
    };
    print(format!("restored up to root {}, with {} deposits, in {epoch}", head.height, head.size))?;
    for deposit in &unfunded {
        print(format!("not funded: {} to {}", deposit.amount, deposit.code))?;
    }
    if !unfunded.is_empty() {
        note(format!(
            "{} of billing's deposits have no index and are under no head: once the cluster is \
             healthy, have billing send again those that were not refused",
            unfunded.len()
        ));
    }
    if unpublished > 0 {
        note(format!("the next root will add {unpublished} deposits that no head holds yet"));
    }
    if unrecorded > 0 {
        note(format!(
            "{unrecorded} deposits came from the gateways alone, with no payment ids: to keep those, \
             empty the data directory and restore again with billing's records in --deposits"
        ));
    }
    note(
        "start this node, and the other ledger nodes empty, all on this release; then restart every \
         store node",
    );
    Ok(())
}

fn read(path: &Path) -> Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!bytes.is_empty(), "{} is empty", path.display());
    Ok(bytes)
}

/// What they serve is signed, or is checked against what is.
struct Gateways {
    client: Client<HttpsConnector<HttpConnector>, Empty<Bytes>>,
    urls: Vec<String>,
}

impl Gateways {
    fn new(urls: Vec<String>) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let tls = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let client = Client::builder(TokioExecutor::new()).build(connector.enable_http1().build());
        Ok(Self { client, urls })
    }

    /// Every gateway's heads, end to end. One that gives none is not asked again.
    async fn heads(&mut self) -> Vec<u8> {
        let replies = join_all(self.urls.iter().map(|url| self.get(url, HEADS_PATH))).await;
        let mut heads = Vec::new();
        for (url, reply) in std::mem::take(&mut self.urls).into_iter().zip(replies) {
            match reply {
                Ok(reply) => {
                    heads.extend(reply);
                    self.urls.push(url);
                }
                Err(error) => note(format!("{url} gave no heads: {error:#}")),
            }
        }
        heads
    }

    /// What each gateway has at `path`, leaving out those that fail.
    async fn all(&self, path: &str) -> Vec<Vec<u8>> {
        let replies = join_all(self.urls.iter().map(|url| self.get(url, path))).await;
        replies.into_iter().flatten().map(Vec::from).collect()
    }

    /// A gateway that lacks it first waits for the ledger, so after one miss all are asked at once.
    async fn tile(&self, path: String) -> Option<Bytes> {
        let (first, others) = self.urls.split_first()?;
        match self.get(first, &path).await {
            Ok(tile) => Some(tile),
            Err(_) => {
                let replies = join_all(others.iter().map(|url| self.get(url, &path))).await;
                replies.into_iter().flatten().next()
            }
        }
    }

    async fn get(&self, url: &str, path: &str) -> Result<Bytes> {
        let origin = url.trim().trim_end_matches('/').trim_end_matches("/v1");
        let exchange = async {
            let reply = self.client.get(format!("{origin}{path}").parse()?).await?;
            ensure!(reply.status().is_success(), "it answered {}", reply.status());
            let body = Limited::new(reply.into_body(), REPLY_BYTES).collect().await;
            Ok(body.map_err(anyhow::Error::from_boxed)?.to_bytes())
        };
        tokio::time::timeout(PATIENCE, exchange).await.context("it did not answer in time")?
    }
}
