//! Calls from gateways, store nodes, billing and the operator.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quietmeter_credit::tree::TileId;
use quietmeter_ledger_client::limits::WATCH_HOLD;
use quietmeter_ledger_client::message::{Failure, Format, Request, Response, Success};
use quietmeter_ledger_client::{KeeperQuestion, PayoutQuestion};
use quietmeter_ledger_client::{Phase, Status};
use quietmeter_ledger_core::deposit::Order;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_protocol::Chain;
use quietmeter_protocol::{Extent, Head};
use quietmeter_shardmap::Command;
use quietmeter_transport::{Identity, Role};

use super::deposit::{check_code, deposit};
use super::{homes, keepers, map, notices, payouts};
use crate::disk::{Applied, Reading};
use crate::duties::controller::liveness;
use crate::duties::{sealing, witness};
use crate::limits::TOUCH_LASTS;
use crate::node::Node;
use crate::raft::copy::{Part, serve_part};
use crate::raft::peers::{refused, unavailable};
use crate::raft::rejoin;

fn is_allowed(role: Role, request: &Request) -> bool {
    match request {
        _ if role == Role::Observer => only_reads(request),
        Request::Present(..) | Request::Unreached(..) => role == Role::Gateway,
        Request::Phase | Request::WatchHeads(_) | Request::Tile(_) | Request::Members => true,
        Request::SealingKeys(_) | Request::ReturnSealingKeys(_) => role == Role::Gateway,
        Request::WatchNotices(_) | Request::WatchHomes(_) => true,
        Request::Witness(_) => matches!(role, Role::Gateway | Role::Store),
        Request::Keeper(question) => keepers::is_allowed(role, question),
        Request::DiskMark(_) => role == Role::Store,
        Request::Payouts(question) => payouts::is_allowed(role, question),
        Request::WatchMap(_) | Request::FollowMap(..) | Request::OfferNotices(_) => {
            role != Role::Billing
        }
        Request::Deposit(_) | Request::CheckCode(_) | Request::Totals => {
            matches!(role, Role::Operator | Role::Billing)
        }
        Request::Change(command) => match command {
            Command::Start { .. } | Command::CaughtUp { .. } | Command::Closed { .. } => {
                role == Role::Store
            }
            Command::Show { .. }
            | Command::Observe { .. }
            | Command::Unbench { .. }
            | Command::Ready { .. }
            | Command::Measured { .. } => role == Role::Store,
            Command::WriteOff(_)
            | Command::Reopen { .. }
            | Command::SetRoundTrips(_)
            | Command::Pause(_)
            | Command::SetHomes(_)
            | Command::FoundHome { .. }
            | Command::CloseHome(_)
            | Command::Maintain { .. } => role == Role::Operator,
            Command::Add(_) | Command::Drain(_) | Command::Replace { .. } | Command::Vouch(_) => {
                role == Role::Operator
            }
            // A horizon deletes records for good, so only the ledger's own time may raise it.
            Command::AnnounceHorizon(_) | Command::AnnounceHomeHorizon(_) => false,
            // Only the ledger's controller knows which nodes are up.
            Command::Vacate { .. }
            | Command::Move { .. }
            | Command::Keep(_)
            | Command::RecallHomes(_)
            | Command::Resume(_) => false,
        },
        Request::Found(_)
        | Request::Status
        | Request::AddMember(_)
        | Request::RemoveMember(_)
        | Request::Vouch
        | Request::Record(_)
        | Request::Calendar
        | Request::Presences
        | Request::Reissued
        | Request::Switch { .. }
        | Request::Step(_)
        | Request::BackupState
        | Request::BackupLeaves(_)
        | Request::BackupSteps(_)
        | Request::BackupPayments(_) => role == Role::Operator,
    }
}

/// What `status` and `audit` ask. None of it changes anything, or tells of a single deposit or payout.
fn only_reads(request: &Request) -> bool {
    match request {
        Request::OfferNotices(chain) => *chain == Chain::default(),
        Request::Payouts(question) => {
            matches!(
                question,
                PayoutQuestion::Status | PayoutQuestion::Voids | PayoutQuestion::VoidedByEpoch
            )
        }
        Request::Keeper(question) => matches!(question, KeeperQuestion::Wait),
        Request::Phase | Request::Members | Request::Status | Request::Presences => true,
        Request::Totals | Request::Calendar | Request::WatchHeads(_) | Request::Reissued => true,
        Request::WatchMap(_) | Request::FollowMap(..) => true,
        _ => false,
    }
}

/// `format` is the newest that the caller reads.
pub async fn answer(
    node: Arc<Node>,
    caller: Arc<Identity>,
    format: Format,
    request: Request,
) -> Response {
    if !is_allowed(caller.role, &request) {
        return Err(refused(format!("a {} certificate gives no right to ask that", caller.role)));
    }
    if caller.role == Role::Store {
        node.heard.note(&caller.name, Duration::ZERO);
    }
    let done = |()| Success::Done;
    match request {
        Request::Phase => Ok(Success::Phase(node.phase())),
        Request::Present(process, said) => {
            node.attendance.note(&caller.name, process, said);
            Ok(Success::Done)
        }
        Request::Unreached(process, homes) => {
            node.attendance.complaints.note(
                &caller.name,
                process,
                homes,
                std::time::Instant::now(),
            );
            Ok(Success::Done)
        }
        Request::Presences => Ok(Success::Presences(node.attendance.list())),
        Request::Reissued => {
            Ok(Success::Reissued(node.replica()?.applied().state.added.reissued.clone()))
        }
        Request::Found(topology) => rejoin::found(&node, &topology).await.map(done),
        Request::Deposit(deposits) => {
            let orders: Vec<_> = deposits.into_iter().map(Order::from).collect();
            deposit(&node, &orders).await.map(Success::Deposits)
        }
        Request::CheckCode(code) => check_code(&node, code, None).await.map(Success::Code),
        Request::Totals => Ok(Success::Totals(node.replica()?.agreed().await?.state.totals())),
        Request::Status => status(&node).await.map(|status| Success::Status(status.into())),
        Request::Change(command) => {
            map::change(&node, &caller, command).await.map(Success::Changed)
        }
        Request::WatchHeads(known) => watch_heads(&node, known).await,
        Request::Witness(shown) => witness::answer(&node, &caller.name, shown).await,
        Request::Keeper(question) => keepers::answer(&node, &caller.name, question).await,
        Request::WatchNotices(known) => watch_notices(&node, known).await,
        Request::OfferNotices(chain) => {
            notices::offer(&node, caller.role, &chain).await.map(Success::Notices)
        }
        Request::Switch { generation, at_once } => {
            notices::switch(&node, generation, at_once).await.map(Success::Notices)
        }
        Request::Step(epoch) => super::step::step(&node, epoch).await.map(done),
        Request::WatchHomes(known) => homes::watch(&node, known).await,
        Request::WatchMap(known) => map::watch(&node, known, None).await,
        Request::FollowMap(known, shown) => {
            let shown = witness::check_map(&node, &caller.name, &shown).await?;
            map::watch(&node, known, Some(shown)).await
        }
        Request::DiskMark(report) => {
            node.replica()?.check_map_is_open().await?;
            super::marks::answer(&node, &caller, report).await.map(Success::DiskMark)
        }
        Request::SealingKeys(asked) => sealing::for_gateway(&node, asked).map(Success::SealingKeys),
        Request::ReturnSealingKeys(ring) => sealing::take_back(&node, ring).await,
        Request::Payouts(question) => payouts::answer(&node, question).await,
        Request::Calendar => {
            Ok(Success::Calendar(node.replica()?.current().await?.state.calendar()))
        }
        Request::Tile(name) => tile(&node, &name).await.map(Success::Tile),
        Request::Members => match node.replica()? {
            replica if replica.was_current_within(TOUCH_LASTS) => {
                Ok(Success::Members(replica.members()))
            }
            _ => Err(unavailable(Phase::CutOff)),
        },
        Request::Record(routine) => {
            node.replica()?.propose(Change::Record(routine)).await.map(|_| Success::Done)
        }
        Request::AddMember(peer) => node.replica()?.add_member(peer).await.map(done),
        Request::RemoveMember(name) => node.replica()?.remove_member(&name).await.map(done),
        Request::Vouch => vouch(&node).await.map(done),
        Request::BackupState => {
            let current = node.replica()?.agreed().await?;
            if current.state.format > format {
                return Err(refused("the ledger has been upgraded: back up with the new release"));
            }
            Ok(Success::Backup(postcard::to_stdvec(&current).map_err(refused)?.into()))
        }
        Request::BackupLeaves(range) => {
            serve_part(&node.disk, Part::Leaves(range)).await.map(Success::Backup)
        }
        Request::BackupSteps(range) => {
            serve_part(&node.disk, Part::Steps(range)).await.map(Success::Backup)
        }
        Request::BackupPayments(range) => {
            serve_part(&node.disk, Part::Payments(range)).await.map(Success::Backup)
        }
    }
}

async fn status(node: &Node) -> Result<Status, Failure> {
    let replica = node.replica()?;
    let state = &replica.current().await?.state;
    Ok(Status {
        head: state.shown_heads().back().copied().unwrap_or(state.head()),
        totals: state.totals(),
        members: replica.members(),
        map: (*state.map).clone(),
        liveness: liveness(node, replica, &state.map, Duration::MAX).await,
    })
}

/// For a new watcher, the current state. For an old one, the first with news, if it comes soon.
pub async fn news(
    node: &Node,
    is_new_watcher: bool,
    has_news: impl Fn(&State) -> bool,
) -> Result<Option<Arc<Applied>>, Failure> {
    let replica = node.replica()?;
    if is_new_watcher {
        return replica.current().await.map(Some);
    }
    // From a node that is cut off, "no news" would keep the watcher from asking one that has some.
    let in_touch = || match replica.was_current_within(TOUCH_LASTS) {
        true => Ok(None),
        false => Err(unavailable(Phase::CutOff)),
    };
    let hold = if in_touch().is_ok() { WATCH_HOLD } else { Duration::ZERO };
    match replica.applied_when(hold, |applied| has_news(&applied.state)).await {
        None => in_touch(),
        news => Ok(news),
    }
}

async fn watch_heads(node: &Node, known: Option<Head>) -> Response {
    let has_news = |state: &State| state.shown_since(known.as_ref()).next().is_some();
    let Some(applied) = news(node, known.is_none(), has_news).await? else {
        return Ok(Success::Done);
    };
    let state = &applied.state;
    super::deposit::knows_epoch(state)?;
    let Some(&newest) = state.shown_heads().back() else {
        return Err(unavailable(node.replica()?.wait()));
    };
    let sign = |head: Head| {
        let generation = state.added.schedule.of(head.epoch);
        node.config.head_key.sign_in(&state.deployment, head, generation).to_bytes()
    };
    let signed = state.shown_since(known.as_ref()).flat_map(sign).collect();
    Ok(Success::Heads { newest, signed })
}

async fn watch_notices(node: &Node, known: Extent) -> Response {
    let applied = news(node, false, |state| state.shown_chain().extent().exceeds(known)).await?;
    Ok(applied.map_or(Success::Done, |it| Success::Notices(it.state.shown_chain().clone())))
}

async fn tile(node: &Node, name: &str) -> Result<Option<Bytes>, Failure> {
    let Ok(tile) = name.parse::<TileId>() else { return Ok(None) };
    let replica = node.replica()?;
    let covers = |applied: &Applied| applied.state.shown_size() >= tile.min_size();
    // The caller may have its head from a node that is ahead of this one.
    if !covers(&replica.applied()) && !covers(&*replica.current().await?) {
        return Ok(None);
    }
    let _turn = node.tile_reads.acquire().await;
    let read = move |disk: &Reading| disk.tree()?.bytes(tile.level(), tile.byte_range());
    Ok(Some(node.disk.read(read).await.map_err(unavailable)?.into()))
}

async fn vouch(node: &Node) -> Result<(), Failure> {
    if node.disk.read(Reading::get::<Applied>).await.map_err(unavailable)?.is_none() {
        return Err(refused("this node's disk is empty, so there is nothing to vouch for"));
    }
    tracing::warn!("the operator vouches for this node's disk");
    node.vouched.store(true, Ordering::SeqCst);
    Ok(())
}
