//! A store node's dealings with the ledger. None of them holds up a call.

use std::sync::Arc;

use bytes::Bytes;
use quietmeter_ledger_client::LedgerClient;
use quietmeter_protocol::{Chain, Epoch, Schedule};
use quietmeter_shardmap::{Command, DiskMark, MarkReport, Member, NodeId, Room, ShardMap};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::Config;
use crate::limits::{LEAST_ROOM_STEP, LEDGER_RETRY, REPORTS, ROOM_STEP};
use crate::milestone::{self, Milestones};

/// The ledger counts the node as up for as long as this lives.
pub struct Ledger {
    pub maps: watch::Receiver<Arc<ShardMap>>,
    /// 0 until the ledger has been asked.
    pub epochs: watch::Receiver<Epoch>,
    /// It means nothing until it has changed.
    pub schedules: watch::Receiver<Schedule>,
    /// The ledger's answers to [`report_mark`](Self::report_mark).
    pub marks: mpsc::Receiver<(Member, Option<DiskMark>)>,
    mark_reports: mpsc::Sender<MarkReport>,
    reports: mpsc::Sender<Command>,
    room: watch::Sender<Room>,
    _tasks: [AbortOnDropHandle<()>; 7],
}

impl Ledger {
    /// Waits, for as long as it takes, until the ledger answers and its map has a node of this name.
    /// `map_milestone` holds the signed milestone of the disk's views, and is given that of each later map.
    pub async fn join(
        config: &Config,
        milestones: Milestones,
        map_milestone: watch::Sender<Option<Bytes>>,
    ) -> (Self, NodeId) {
        let Config { ledger: client, data_dir, address, .. } = config;
        let name = config.credentials.identity().name.as_str();
        // Before the node shows its epoch, or a restored ledger could reach a switch unawares (K4).
        let notices = data_dir.join("notices");
        client.return_notices(&notices).await;
        let noted = map_milestone.borrow().clone();
        let mut maps = client.watch_map_after(noted).await;
        let id = loop {
            if let Some(id) = maps.borrow_and_update().node_named(name) {
                break id;
            }
            tracing::warn!(name, "the shard map has no such node: waiting for it to be added");
            maps.changed().await.expect("a watch runs for as long as it has a receiver");
        };
        if maps.borrow().node(id).is_some_and(|node| node.spec.address != *address) {
            tracing::warn!(
                address,
                "the shard map has another address for this node: if it has moved here, run \
                 `quietmeter node add`. On an empty disk it waits for that"
            );
        }
        let (schedule, schedules) = watch::channel(Schedule::default());
        let deployment = config.deployment.clone();
        let follow_schedule = move |chain: &Chain| match chain.verify(&deployment) {
            Ok(notices) => drop(schedule.send_replace(notices.schedule().clone())),
            Err(error) => tracing::error!(%error, "the ledger's notices are refused"),
        };
        let (reports, unsent) = mpsc::channel(REPORTS);
        let (epoch, epochs) = watch::channel(0);
        let ((mark_reports, unsent_marks), (answers, marks)) = (mpsc::channel(1), mpsc::channel(1));
        let (room, rooms) = watch::channel(Room::default());
        let tasks = [
            tokio::spawn(send_rooms(client.clone(), id, rooms)),
            tokio::spawn(milestone::keep(data_dir.clone(), milestones)),
            tokio::spawn(follow_milestone(maps.clone(), map_milestone)),
            tokio::spawn(send_marks(client.clone(), unsent_marks, answers)),
            tokio::spawn(send_reports(client.clone(), unsent)),
            tokio::spawn(follow_epoch(client.clone(), epoch)),
            tokio::spawn(client.clone().keep_notices(notices, follow_schedule)),
        ];
        (
            Self {
                maps,
                epochs,
                schedules,
                marks,
                mark_reports,
                reports,
                room,
                _tasks: tasks.map(AbortOnDropHandle::new),
            },
            id,
        )
    }

    /// May drop the report. The node repeats each until the map shows it.
    pub fn report(&self, command: Command) {
        let _ = self.reports.try_send(command);
    }

    /// The ledger hears of it if it differs much from what it last heard.
    pub fn report_room(&self, used: u64, free: u64) {
        self.room.send_replace(Room { used, free });
    }

    /// May drop the report. The node repeats it until it is answered.
    pub fn report_mark(&self, report: MarkReport) {
        let _ = self.mark_reports.try_send(report);
    }
}

async fn follow_milestone(
    mut maps: watch::Receiver<Arc<ShardMap>>,
    to: watch::Sender<Option<Bytes>>,
) {
    loop {
        if let Some(signed) = maps.borrow_and_update().milestone() {
            to.send_replace(Some(Bytes::copy_from_slice(signed)));
        }
        let Ok(()) = maps.changed().await else { return };
    }
}

async fn send_marks(
    client: LedgerClient,
    mut unsent: mpsc::Receiver<MarkReport>,
    answers: mpsc::Sender<(Member, Option<DiskMark>)>,
) {
    while let Some(report) = unsent.recv().await {
        match client.report_mark(report).await {
            Ok(latest) => _ = answers.send((report.member, latest)).await,
            Err(error) => tracing::warn!(%error, "the ledger did not answer about the disk's mark"),
        }
    }
}

async fn send_rooms(client: LedgerClient, node: NodeId, mut rooms: watch::Receiver<Room>) {
    let differs =
        |told: u64, now: u64| told.abs_diff(now) > (told.max(now) / ROOM_STEP).max(LEAST_ROOM_STEP);
    let mut told: Option<Room> = None;
    while rooms.changed().await.is_ok() {
        let room = *rooms.borrow_and_update();
        let is_news = |it: Room| differs(it.used, room.used) || differs(it.free, room.free);
        if told.is_none_or(is_news)
            && client.change_map(Command::Measured { node, room }).await.is_ok()
        {
            told = Some(room);
        }
    }
}

async fn send_reports(client: LedgerClient, mut unsent: mpsc::Receiver<Command>) {
    while let Some(command) = unsent.recv().await {
        if let Err(error) = client.change_map(command).await {
            tracing::warn!(%error, "the ledger did not take a report");
            tokio::time::sleep(LEDGER_RETRY).await;
        }
    }
}

/// Hears of a new epoch as soon as gateways do, so that it takes their claims, and a restore can
/// learn it from here (S15).
async fn follow_epoch(client: LedgerClient, epoch: watch::Sender<Epoch>) {
    let mut known = None;
    loop {
        let newest = client.next_head(known.as_ref()).await;
        known = Some(newest);
        epoch.send_if_modified(|told| std::mem::replace(told, newest.epoch) != newest.epoch);
    }
}
