//! The operator's subcommands.

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use quietmeter_deploy::{Cluster, Kubernetes, NodeRole, Provision};
use quietmeter_ledger_client::{
    CodeState, Deposit, LedgerClient, Pause, Routine, Status, Vouch, Vouching,
};
use quietmeter_protocol::{DepositCode, Money};
use quietmeter_shardmap::{Command as Change, Concern, Duty, HomePolicy, Member};
use quietmeter_transport::Role;
use serde::Serialize;

use super::billing::{Gifts, Owed};
use super::homes::HomeCommand;
use super::payouts::{PayoutsCommand, Redeem};
use super::status::PATIENCE;
use super::{Operator, certificates, members};
use crate::output::{note, print};

#[derive(Args)]
pub struct At {
    /// The cluster's directory
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
}

#[derive(Args)]
pub struct Report {
    #[command(flatten)]
    pub(super) at: At,
    /// Print JSON, with amounts in nano-dollars
    #[arg(long)]
    pub(super) json: bool,
}

#[derive(Args)]
pub struct NamedNode {
    #[command(flatten)]
    at: At,
    /// The node's name
    name: String,
}

#[derive(Subcommand)]
pub enum Command {
    /// Fund a deposit code, and return when a root holds it
    Deposit {
        #[command(flatten)]
        at: At,
        /// From `wallet deposit-code`
        code: DepositCode,
        /// In dollars, such as 20 or '$0.50'
        #[arg(allow_negative_numbers = true)]
        amount: Money,
    },
    /// Ask whether a deposit code can be funded, before taking money for it
    CheckCode {
        #[command(flatten)]
        at: At,
        code: DepositCode,
    },
    /// Print gifts, each of which a wallet can claim once
    Gift(Gifts),
    /// List the stablecoin payments that could not be deposited, and must be returned
    Owed(Owed),
    /// Redeem a voucher, once, so that billing can pay it
    Redeem(Redeem),
    /// Turn payouts on or off, or resume them after a restore
    #[command(subcommand)]
    Payouts(PayoutsCommand),
    /// Show nodes, shards, the newest root and what needs attention
    Status(Report),
    /// Add up deposits, charges and payouts, and fail if more went out than came in
    Audit(Report),
    /// Reopen shards that have lost too many disks. Without the flag, only say what that risks
    Reopen {
        #[command(flatten)]
        at: At,
        // Opens shards that would stay shut; nothing to measure. Off because forgotten spends can
        // run again. Turn it on once the lost disks cannot come back. See journal/chaos.md.
        /// Accept that recent spends may be forgotten, and can then run again
        #[arg(long)]
        accept_loss: bool,
    },
    /// Make keys, certificates and a bundle for each node in DIR/topology.toml
    ///
    /// Without DIR/secrets, it only puts changed prices into the bundles.
    Provision {
        #[command(flatten)]
        at: At,
        /// Replace every certificate, and not only those that are revoked or have under a year left
        #[arg(long)]
        renew: bool,
        /// Also write manifests for Kubernetes, whose pods run this image
        #[arg(long, value_name = "IMAGE")]
        kubernetes: Option<String>,
        /// The size of each node's volume there
        #[arg(long, value_name = "GIB", default_value_t = 20, requires = "kubernetes", value_parser = clap::value_parser!(u32).range(1..))]
        volume: u32,
        /// On Kubernetes, let a revoked node in again. Its old pod and volume must be gone
        #[arg(long, value_name = "NAME")]
        readmit: Vec<String>,
    },
    /// Start a new cluster's history, once its ledger nodes run
    Found(At),
    /// Copy the running ledger to a file, or bring an earlier copy up to date
    Backup {
        #[command(flatten)]
        at: At,
        file: PathBuf,
    },
    /// Refuse every certificate issued so far for a node, for billing or for the observer
    Revoke {
        #[command(flatten)]
        at: At,
        /// A node's name, `billing` or `observer`
        name: String,
        /// Go ahead although this directory has no record of the name
        #[arg(long)]
        unlisted: bool,
    },
    /// Start the next generation of the refund key, with the next epoch. It needs DIR/secrets
    Rotate {
        #[command(flatten)]
        at: At,
        // Stops a thief's minting at once, and not at the next epoch; nothing to measure. Off
        // because it does not wait for gateways to have the seed. Turn it on after a theft. See
        // journal/generations.md.
        /// After a theft: begin that epoch at once, with a seed that no gateway has had
        #[arg(long)]
        now: bool,
    },
    /// Change which store and ledger nodes serve
    #[command(subcommand)]
    Node(NodeCommand),
    /// Hold back or go on with the moves of seats between store nodes
    #[command(subcommand)]
    Moves(MovesCommand),
    /// List, found and close homes, which let a call start after a near round trip
    #[command(subcommand)]
    Home(HomeCommand),
    /// End the ledger's wait for its keepers, the store nodes that hold a copy of its record
    #[command(subcommand)]
    Keepers(KeepersCommand),
}

#[derive(Subcommand)]
pub enum MovesCommand {
    /// Begin no move but from a dead node. Those under way finish
    Pause(At),
    /// Go on with drains and with evening out the loads
    Resume(At),
}

#[derive(Subcommand)]
pub enum KeepersCommand {
    /// Declare that no keeper runs twice, or on an earlier copy of its disk. If one does, a voucher can be paid twice
    Vouch {
        #[command(flatten)]
        at: At,
        // Ends a wait that too few whole disks would leave unended; nothing to measure. Off because the
        // ledger may have forgotten payouts. Turn it on once those disks cannot come back. See
        // journal/keepers.md.
        /// If too few of their disks are whole, go on all the same, and pause payouts for billing's replay.
        /// Every store node must run, so that any of them can halt a ledger that has gone back
        #[arg(long)]
        accept_loss: bool,
        /// A store node whose disk is gone for good, and need not run. It counts as a lost disk
        #[arg(long, value_name = "NAME", requires = "accept_loss")]
        without: Vec<String>,
    },
}

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Bring a provisioned, running node into service
    Add(NamedNode),
    /// Take a node out of service. A store node's shards move away first
    Drain(NamedNode),
    /// Declare that a waiting node's disk is current. If it is not, a promise can break
    Vouch(NamedNode),
    /// Tell a restored ledger not to wait for a store node. Its disk then counts as lost
    WriteOff(NamedNode),
    /// Let a store node keep its seats however long it is down, and give it no others
    Maintain {
        #[command(flatten)]
        node: NamedNode,
        /// End its maintenance
        #[arg(long)]
        off: bool,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Deposit { at, code, amount } => {
                let Operator { ledger, .. } = &at.operator()?;
                let was_funded = matches!(ledger.check_code(code).await?, CodeState::Funded { .. });
                let deposit = ledger.deposit(Deposit { code, amount });
                let (receipt, has_retried) = ledger.noting_retries(deposit).await;
                print(match receipt?.repeated {
                    false => format!("deposited {amount}"),
                    true if has_retried && !was_funded => format!(
                        "deposited {amount}, unless another deposit for this code was made in the \
                         same moment: the ledger's first answer was lost"
                    ),
                    true => format!(
                        "this code was already funded with {amount}; nothing changed. If this is a second \
                         payment, return it"
                    ),
                })
            }
            Self::CheckCode { at, code } => match at.operator()?.ledger.check_code(code).await? {
                CodeState::Usable { last_epoch } => {
                    print(format!("usable through epoch {last_epoch}"))
                }
                CodeState::Funded { amount, .. } => {
                    bail!("this code was already funded with {amount}")
                }
                CodeState::Unusable(refusal) => bail!(refusal),
            },
            Self::Gift(gifts) => gifts.run(),
            Self::Owed(owed) => owed.run(),
            Self::Redeem(redeem) => redeem.run().await,
            Self::Payouts(command) => command.run().await,
            Self::Status(report) => report.print(&report.at.reader()?.status().await),
            Self::Reopen { at, accept_loss } => at.operator()?.reopen(accept_loss).await,
            Self::Audit(report) => {
                let operator = report.at.reader()?;
                let audit = operator.audit().await?;
                report.print(&audit)?;
                record(operator, Routine::Audit { passed: audit.check().is_ok() }).await;
                audit.check()
            }
            Self::Provision { at, renew, kubernetes, volume, readmit } => {
                let finish = |cluster: &Cluster| {
                    if let Some(image) = &kubernetes {
                        let file = Kubernetes { image, volume }.write(cluster)?;
                        note(format_args!(
                            "run `kubectl apply --server-side -f {}`, which holds the nodes' secrets",
                            file.display()
                        ));
                    }
                    print(format!("deployment {}", cluster.deployment.id()))
                };
                let questions = Cluster::check_declarations(&at.cluster)?;
                questions.iter().for_each(|it| note(format_args!("{it}")));
                if !renew
                    && readmit.is_empty()
                    && let Some(repriced) = Cluster::reprice_without_secrets(&at.cluster)?
                {
                    let done = match repriced.len() {
                        0 => "the bundles already have these prices".to_owned(),
                        count => format!("wrote the prices into {count} bundles"),
                    };
                    note(format_args!(
                        "{done}. Nothing else was provisioned, since secrets/ is not here"
                    ));
                    return finish(&Cluster::open(&at.cluster)?);
                }
                let is_for_kubernetes = kubernetes.is_some();
                let options =
                    Provision { renews_all: renew, is_for_kubernetes, readmitted: readmit };
                let cluster = Cluster::provision_with(&at.cluster, &options)?;
                let (count, nodes) = (cluster.topology.nodes.len(), cluster.bundle_path(""));
                note(format_args!(
                    "wrote {count} bundles under {}, and each region's routing under {}",
                    nodes.display(),
                    cluster.routing_path("").display()
                ));
                cluster.warning.iter().for_each(note);
                for name in cluster.shut_out()? {
                    note(format_args!(
                        "{name} stays revoked, and gets no keys. Once its pod and its volume claim are \
                             gone, provision with --readmit {name}"
                    ));
                }
                let strays = cluster.strays(cluster.credentials(Role::Operator)?.revoked())?;
                for Concern { problem, advice, .. } in strays.iter().map(certificates::stray) {
                    note(format_args!("{problem}. {advice}"));
                }
                finish(&cluster)
            }
            Self::Found(at) => print(match at.operator()?.found().await? {
                true => "founded",
                false => "this cluster was founded before; nothing changed",
            }),
            Self::Backup { at, file } => {
                let operator = at.operator()?;
                let deposits = quietmeter_ledger::backup(&operator.ledger, &file).await?;
                operator.relearn_daily_limit().await;
                record(operator, Routine::Backup).await;
                print(format!("{} holds {deposits} deposits", file.display()))
            }
            Self::Revoke { at, name, unlisted } => {
                let operator = at.operator()?;
                let handover = operator.revoke(&name, unlisted).await?;
                print(&handover)?;
                if Role::OF_PEOPLE.iter().any(|role| role.as_str() == name)
                    || operator.cluster.topology.node(&name).is_ok()
                {
                    note(format_args!(
                        "{name} can do nothing until you run `quietmeter provision` and copy its new files"
                    ));
                }
                handover.check()
            }
            Self::Rotate { at, now } => {
                let rotation = at.operator()?.rotate(now).await?;
                print(&rotation)?;
                rotation.check()
            }
            Self::Node(command) => command.run().await,
            Self::Home(command) => command.run().await,
            Self::Moves(MovesCommand::Pause(at)) => {
                at.operator()?.ledger.change_map(Change::Pause(true)).await?;
                print("moves are paused. Those under way finish, and a dead node is still replaced")
            }
            Self::Moves(MovesCommand::Resume(at)) => {
                at.operator()?.ledger.change_map(Change::Pause(false)).await?;
                print("moves go on; `quietmeter status` follows them")
            }
            Self::Keepers(KeepersCommand::Vouch { at, accept_loss, without }) => {
                let Operator { cluster, ledger, .. } = at.operator()?;
                let listed = cluster.topology.placement().nodes.into_iter().map(|it| it.name);
                ledger
                    .vouch_for_keepers(Vouching {
                        word: if accept_loss { Vouch::Loss } else { Vouch::Disks },
                        listed: listed.collect(),
                        without: without.into_iter().collect(),
                    })
                    .await?;
                if let Some(wait) = ledger.wait_for_keepers().await? {
                    return print(format!("vouched, but {wait}"));
                }
                print(match ledger.payouts().await?.pause {
                    Some(Pause::Restored) => {
                        "the ledger goes on. Payouts are paused: have billing replay its vouchers, and \
                         then run `quietmeter payouts resume`"
                    }
                    _ if accept_loss => "the ledger goes on, and has lost no payout",
                    _ => "the ledger goes on, and has lost nothing",
                })
            }
        }
    }
}

/// The backup or audit is done even if the ledger cannot be told, as while it is being upgraded.
async fn record(operator: Operator, routine: Routine) {
    if operator.only_observes() {
        note("this is an observer's run, so `status` and the alerts will not know of it");
    } else if let Err(error) = operator.ledger.with_patience(PATIENCE).record(routine).await {
        note(format_args!("`status` and the alerts will not know of this run: {error}"));
    }
}

/// Seats are about to be placed. They are even if the ledger cannot be told, as while it is being upgraded.
async fn send_distances(cluster: &Cluster, ledger: &LedgerClient) -> Result<()> {
    let trips = cluster.topology.placement().round_trips;
    let (map, hasty) = (ledger.status().await?.map, ledger.clone().with_patience(PATIENCE));
    // Only `home apply` turns homes on or off.
    let zones =
        HomePolicy { is_on: map.home_policy().is_on, ..cluster.topology.home_policy(false) };
    for (setting, is_news, change) in [
        ("`round_trips`", map.round_trips() != trips, Change::SetRoundTrips(trips)),
        ("zones", *map.home_policy() != zones, Change::SetHomes(zones)),
    ] {
        if is_news && let Err(error) = hasty.change_map(change).await {
            note(format_args!("seats will be placed by the earlier {setting}: {error}"));
        }
    }
    Ok(())
}

/// Refuses a store node for which no seat is left. One more is let in where none could be drained without it.
fn check_seat_for(name: &str, Status { map, liveness, .. }: &Status) -> Result<()> {
    let serving = Vec::from_iter(map.nodes().filter(|(_, node)| node.duty == Duty::Serving));
    let (shards, replicas) = (map.shard_count() as usize, map.replicas());
    let up = serving.iter().filter(|(id, _)| liveness.is_up(*id)).count();
    ensure!(
        up < (shards * replicas).max(replicas + 1)
            || serving.iter().any(|(_, it)| it.spec.name == name),
        "{name} would get no seat: this cluster was founded with {shards} shards of {replicas} seats, and \
         {up} nodes hold them. Give those nodes larger disks, or drain one of them first"
    );
    Ok(())
}

impl NodeCommand {
    async fn run(self) -> Result<()> {
        let (Self::Add(named)
        | Self::Drain(named)
        | Self::Vouch(named)
        | Self::WriteOff(named)
        | Self::Maintain { node: named, .. }) = &self;
        let Operator { cluster, ledger, .. } = named.at.operator()?;
        let name = &named.name;
        // A node that has been deleted from the topology can still be taken out of service.
        let role = match cluster.topology.node(name) {
            Err(_) if !matches!(self, Self::Add(_)) => {
                members::role_of(&ledger.status().await?, name)?
            }
            listed => listed?.role,
        };
        let listed = || cluster.topology.node(name);
        let member = async || -> Result<Member> {
            let map = ledger.status().await?.map;
            let id = map.node_named(name).context("that node has not been added")?;
            Ok(Member { node: id, incarnation: map.node(id).expect("just found").incarnation })
        };
        let change = async |change| ledger.change_map(change).await.map(drop);
        match (role, &self) {
            (NodeRole::Store, Self::Add(_)) => {
                check_seat_for(name, &ledger.status().await?)?;
                send_distances(&cluster, &ledger).await?;
                change(Change::Add(listed()?.spec())).await?
            }
            (NodeRole::Store, Self::Drain(_)) => {
                send_distances(&cluster, &ledger).await?;
                change(Change::Drain(member().await?.node)).await?
            }
            (NodeRole::Store, Self::Vouch(_)) => change(Change::Vouch(member().await?)).await?,
            (NodeRole::Store, Self::WriteOff(_)) => {
                change(Change::WriteOff(member().await?.node)).await?
            }
            (NodeRole::Store, &Self::Maintain { off, .. }) => {
                change(Change::Maintain { node: member().await?.node, is_on: !off }).await?
            }
            (NodeRole::Ledger, Self::Maintain { .. }) => {
                bail!("no ledger node is replaced unasked: just stop it")
            }
            (NodeRole::Ledger, Self::WriteOff(_)) => bail!("drain a ledger node that is gone"),
            (NodeRole::Ledger, Self::Add(_)) => ledger.add_member(listed()?.peer()).await?,
            (NodeRole::Ledger, Self::Drain(_)) => ledger.remove_member(name).await?,
            (NodeRole::Ledger, Self::Vouch(_)) => ledger.vouch_for_member(name).await?,
            (NodeRole::Billing, _) => {
                bail!("the ledger does not follow a billing node: just start or stop it")
            }
            (NodeRole::Gateway, _) => bail!(
                "the ledger does not follow a gateway: just start it, or stop it with SIGTERM and wait \
                 for it to end. It first leaves its parked answers to the gateways that are running"
            ),
            (role, _) => bail!("a {role} holds no state: just start or stop it"),
        }
        print(format!("the ledger has taken the change; `quietmeter status` follows {name}"))
    }
}

impl At {
    pub(super) fn operator(&self) -> Result<Operator> {
        Operator::open(&self.cluster)
    }

    pub(super) fn reader(&self) -> Result<Operator> {
        Operator::open_to_read(&self.cluster)
    }
}

impl Report {
    pub(super) fn print(&self, report: &(impl Display + Serialize)) -> Result<()> {
        if self.json { print(serde_json::to_string(report)?) } else { print(report) }
    }
}
