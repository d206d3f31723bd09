//! The links between gateways, over which any of them reads the rows of any other.
//!
//! A link begins on the port that callers use, so it needs no setting. Each gateway dials every other
//! that it has no link to, and either end may ask. So one that drains, and has stopped listening, can
//! still be asked. A gateway reads its own rows in the same way, over a link that has no socket.
//!
//! Several processes may run under one name, as *namesakes*. A question to that name goes to each of them.

use std::collections::HashMap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::{GatewayName, RESUME_TIME, Resume, STALL_TIME, Token};
use quietmeter_transport::{Backoff, Credentials, Identity, Link, Protocol, Role, Sender};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::estate::{Bequest, Estate};
use super::isolation::Isolation;
use super::parking::{Id, Origin, Parcel, Parcels, Parking, Unread};
use super::places::{Host, Region};
use super::row::{Handover, Part, Row};
use super::shortcut::{Lent, Tap};
use super::stowing;
use super::table::{Entry, Table, now};
use super::waybills::{Leg, Name, Word};
use crate::exchange::Caller;
use crate::limits;
use crate::load::holder::{Holder, Memory};
use crate::sockets::Letter;
use crate::turns::{Loads, Report};

/// What a gateway sends in place of a request or of TLS, to begin a link.
pub const KNOCK: &[u8] = b"QUIETMETER-LINK\r\n\r\n";
/// The answer. Mutual TLS follows.
const COME_IN: u8 = b'+';

const PROTOCOL: Protocol = Protocol {
    name: "rows",
    version: 5,
    oldest_version: 4,
    max_message: 2 * limits::RESUMED_PIECE_BYTES,
    max_queued: limits::PEER_QUEUE_BYTES,
    heartbeat: limits::PEER_HEARTBEAT,
};

/// What a request wants of a row.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    Resume,
    /// As `Resume`, even if the head has yet to come.
    Await,
    Stop,
}

/// Each number names a question, among those of the end that asked it.
#[derive(Serialize, Deserialize)]
enum Message {
    Ask(u64, Wish, Resume),
    Answer(u64, Part),
    /// So many more bytes of the body have been passed on. None answers a [`Part::HandOver`].
    Passed(u64, u32),
    /// The request is over.
    Forget(u64),
    /// This end takes no more requests from callers.
    Draining,
    /// A question for the session with this token.
    Write(u64, u128, Letter),
    /// What has become of answers that have left.
    Words(Vec<(Leg, Word)>),
    /// The sender has a link to another process of the receiver's name.
    Namesake,
    Bequest(Bequest),
    Parcel(Parcel),
    Loads(Report),
    /// From version 5 on, this comes first.
    Region(Region),
}

/// Drawn by each process. It begins a link, first from the end that was dialled.
type Process = u64;
type Whose = (GatewayName, Process);

/// All of a gateway's links.
pub struct Peers {
    credentials: Credentials,
    listed: watch::Receiver<Vec<Peer>>,
    /// The one to itself.
    pub own: Arc<Session>,
    /// Oldest first. Two gateways that dial each other at once have two.
    others: Arc<Mutex<Vec<Arc<Session>>>>,
    /// Until when each gateway is expected back whose link has ended while it was serving.
    expected: Arc<Mutex<HashMap<Whose, Instant>>>,
    pub isolation: Arc<Isolation>,
}

/// The same links, as ways to disks.
#[derive(Clone)]
pub struct Hosts {
    pub own: Arc<Session>,
    others: Arc<Mutex<Vec<Arc<Session>>>>,
}

impl Hosts {
    /// One link to each other process that is not stopping.
    pub fn others(&self) -> Vec<Arc<Session>> {
        let mut all = newest(self.others.lock().iter());
        all.retain(|it| it.stays());
        all
    }

    /// Whether a record of so many bytes is worth offering to any disk.
    pub fn any_may_take(&self, bytes: usize) -> bool {
        self.own.parcels.may_take(bytes) || self.others.lock().iter().any(|it| it.may_take(bytes))
    }
}

/// One link, and the questions that are open on it each way.
pub struct Session {
    /// Of the other end.
    pub name: GatewayName,
    process: Process,
    own_name: GatewayName,
    /// It is of 0.5.0, and speaks version 4.
    is_old: bool,
    region: OnceLock<Region>,
    pub loads: Loads,
    /// Whether another process may have a row with this end's name on it: a namesake, of which it may have
    /// more than it has links to.
    has_namesakes: Arc<AtomicBool>,
    /// With the queue of messages that cannot wait for room. Each open question has a few at most.
    wire: Option<(Sender, mpsc::UnboundedSender<Message>)>,
    table: Arc<Table>,
    parking: Arc<Parking>,
    pub parcels: Parcels,
    questions: AtomicU64,
    asked: Mutex<HashMap<u64, Asker>>,
    served: Mutex<HashMap<u64, Served>>,
    estate: Estate,
    is_draining: AtomicBool,
}

struct Asker {
    /// The other end sends a window's worth at most.
    parts: mpsc::UnboundedSender<(Part, Memory)>,
    holder: Holder,
    lent: Option<Box<Lent>>,
    /// The bytes that have been passed on since the other end was last told.
    passed: usize,
    _cut: DropGuard,
}

struct Served {
    /// The bytes that may still be sent.
    window: Arc<Semaphore>,
    /// Of the row that it is about.
    token: Option<Token>,
    _task: AbortOnDropHandle<()>,
}

/// An open question. Dropping it gives the answer up, if it has it.
pub struct Question {
    pub session: Arc<Session>,
    number: u64,
    parts: mpsc::UnboundedReceiver<(Part, Memory)>,
    /// Cancelled once it has lost the answer, or its link.
    pub cut: CancellationToken,
}

/// A request's hold on an answer.
struct Reader {
    table: Arc<Table>,
    entry: Arc<Entry>,
    turn: u32,
}

impl Peers {
    pub fn new(
        table: &Arc<Table>,
        parking: &Arc<Parking>,
        credentials: Credentials,
        region: Region,
        listed: watch::Receiver<Vec<Peer>>,
    ) -> Self {
        let name = GatewayName::of(&credentials.identity().name);
        let own = Session::new(
            (name, rand::random()),
            name,
            PROTOCOL.version,
            None,
            (table, parking),
            Arc::default(),
        );
        own.region.get_or_init(|| region);
        let (others, expected, isolation) = Default::default();
        Self { credentials, listed, own, others, expected, isolation }
    }

    pub fn hosts(&self) -> Hosts {
        Hosts { own: self.own.clone(), others: self.others.clone() }
    }

    /// One link to each process of that name.
    pub fn to(&self, name: GatewayName) -> Vec<Arc<Session>> {
        newest(self.others.lock().iter().chain([&self.own]).filter(|it| it.name == name))
    }

    /// One link to each other process.
    pub fn all(&self) -> Vec<Arc<Session>> {
        newest(self.others.lock().iter())
    }

    /// Passes words on to the rows of `owner`. False if there is no link to it.
    pub fn tell(&self, owner: GatewayName, words: &[(Leg, Word)]) -> bool {
        let sessions = self.to(owner);
        sessions.iter().for_each(|it| it.tell(words));
        !sessions.is_empty()
    }

    /// The listed gateways that it has no link to.
    pub fn unlinked(&self) -> Vec<GatewayName> {
        self.listed
            .borrow()
            .iter()
            .map(|it| GatewayName::of(&it.name))
            .filter(|name| self.to(*name).is_empty())
            .collect()
    }

    /// Whether a caller could reach this gateway's rows through another, now or once a fault has passed.
    pub fn has_a_way_in(&self) -> bool {
        let is_served = || self.others.lock().iter().any(|it| it.stays());
        // A link may end or come back between two looks.
        is_served() || self.expected_back().is_some() || is_served()
    }

    /// One that may have rows, and cannot be asked. A gateway that was added later is not listed.
    pub fn absent(&self) -> Option<GatewayName> {
        self.unlinked().pop().or_else(|| self.expected_back())
    }

    fn expected_back(&self) -> Option<GatewayName> {
        let others = self.others.lock();
        let is_expected = |(whose, until): (&Whose, &Instant)| {
            now() < *until && others.iter().all(|it| (it.name, it.process) != *whose)
        };
        self.expected.lock().iter().find(|it| is_expected(*it)).map(|(whose, _)| whose.0)
    }

    pub fn announce_drain(&self) {
        self.own.is_draining.store(true, SeqCst);
        self.others.lock().iter().for_each(|it| it.send(Message::Draining));
    }

    /// Forgets what nobody waits for, and has gateways of 0.5.0 go on asking this one for answers.
    pub fn tidy(&self) {
        for session in self.others.lock().iter() {
            session.parcels.tidy();
            session.is_old.then(|| session.send(Message::Bequest(Bequest::Heir)));
        }
    }

    pub fn close(&self) {
        self.others.lock().iter().flat_map(|it| &it.wire).for_each(|(sender, _)| sender.close());
    }

    /// Keeps a link to each listed gateway. It never returns.
    pub async fn keep_linked(&self) {
        let mut listed = self.listed.clone();
        loop {
            let peers = listed.borrow_and_update().clone();
            let dialling = async {
                join_all(peers.iter().map(|peer| self.keep_linked_to(peer))).await;
                std::future::pending().await
            };
            tokio::select! {
                () = dialling => {}
                Ok(()) = listed.changed() => {}
            }
        }
    }

    async fn keep_linked_to(&self, peer: &Peer) {
        let name = GatewayName::of(&peer.name);
        // Its own address may lead to a namesake, and to another each time.
        let is_own = name == self.own.name;
        let pauses = if is_own { limits::NAMESAKE_LOOKS } else { limits::REDIAL };
        let mut backoff = Backoff::new(pauses.start, pauses.end);
        let is_new = |process| self.to(name).iter().all(|it| it.process != process);
        loop {
            let mut since = now();
            match self.to(name).pop().filter(|_| !is_own).and_then(|it| it.wire.clone()) {
                Some((sender, _)) => (sender.closed().await, backoff.reset(), since = now()).0,
                None => match self.dial(peer).await {
                    Ok((link, process)) if !is_own || is_new(process) => {
                        self.introduce(&link);
                        self.adopt(link, process);
                    }
                    Ok(_) => {}
                    Err(error) => tracing::debug!(peer.name, "no link to a gateway: {error:#}"),
                },
            }
            tokio::time::sleep_until((since + backoff.next_pause()).into()).await;
        }
    }

    async fn dial(&self, Peer { name, address }: &Peer) -> anyhow::Result<(Link, Process)> {
        let knock = async {
            let mut socket = quietmeter_dial::connect(address).await?;
            socket.write_all(KNOCK).await?;
            ensure!(socket.read_u8().await? == COME_IN, "it takes no links");
            Ok(socket)
        };
        let socket = timeout(limits::KNOCK_TIME, knock).await??;
        let peer = Identity { name: name.clone(), role: Role::Gateway };
        identify(
            quietmeter_transport::connect_over(&self.credentials, socket, &peer, PROTOCOL).await?,
        )
        .await
    }

    /// An error shows again at the link's next use.
    fn introduce(&self, link: &Link) {
        _ = link.sender.send(&self.own.process);
    }

    /// Takes a connection that has begun with [`KNOCK`], if a gateway's certificate follows.
    pub async fn accept(&self, mut socket: TcpStream) {
        if socket.write_u8(COME_IN).await.is_ok()
            && let Ok(link) =
                quietmeter_transport::accept(self.credentials.clone(), socket, PROTOCOL).await
            && link.peer.role == Role::Gateway
        {
            self.introduce(&link);
            if let Ok((link, process)) = identify(link).await {
                self.adopt(link, process);
            }
        }
    }

    fn adopt(&self, Link { peer, sender, mut receiver, version, .. }: Link, process: Process) {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let Session { table, parking, has_namesakes, .. } = &*self.own;
        let wire = Some((sender.clone(), queue));
        let session = Session::new(
            (GatewayName::of(&peer.name), process),
            self.own.name,
            version,
            wire,
            (table, parking),
            has_namesakes.clone(),
        );
        let (others, isolation) = (self.others.clone(), self.isolation.clone());
        session.send(match self.own.host().region.filter(|_| !session.is_old) {
            Some(region) => Message::Region(region),
            None => Message::Bequest(Bequest::Heir),
        });
        others.lock().push(session.clone());
        isolation.end();
        if let namesakes @ [_, _, ..] = &self.to(session.name)[..] {
            namesakes.iter().for_each(|it| it.send(Message::Namesake));
        }
        let is_same = |it: &&Arc<Session>| it.is_of_one_process_with(&session);
        for old in others.lock().iter().rev().filter(is_same).skip(limits::LINKS_TO_A_PEER) {
            old.wire.iter().for_each(|(sender, _)| sender.close());
        }
        if self.own.is_draining.load(SeqCst) {
            session.send(Message::Draining);
        }
        let (own, expected) = (self.own.clone(), self.expected.clone());
        let hosts = self.hosts();
        tokio::spawn(async move {
            let reading = async {
                while let Ok(message) = receiver.receive().await {
                    match message {
                        Message::Bequest(bequest) => session.inherit(bequest, hosts.clone()),
                        message => session.receive(message),
                    }
                }
            };
            let writing = async {
                while let Some(message) = queued.recv().await
                    && queued.len() < limits::PEER_MESSAGES
                    && sender.send_when_ready(&message).await.is_ok()
                {}
            };
            tokio::select! { () = reading => {}, () = writing => {} }
            let patience = match sender.has_fallen_silent() {
                _ if session.is_draining.load(Relaxed) => Duration::ZERO,
                true => STALL_TIME,
                // So ends each look for a namesake.
                false if session.name == own.name => Duration::ZERO,
                false => RESUME_TIME,
            };
            // One that stops in good order speaks for the process that it has replaced.
            let stops = |name| name == session.name && session.is_draining.load(Relaxed);
            expected.lock().retain(|whose, until| now() < *until && !stops(whose.0));
            expected.lock().insert((session.name, process), now() + patience);
            others.lock().retain(|it| !Arc::ptr_eq(it, &session));
            if sender.has_fallen_silent() && others.lock().is_empty() {
                isolation.suspect(now());
            }
            drop((receiver, queued));
            session.parcels.close();
            session.asked.lock().clear();
            session.served.lock().clear();
        });
    }
}

/// The newest of `links` to each process.
fn newest<'a>(links: impl Iterator<Item = &'a Arc<Session>>) -> Vec<Arc<Session>> {
    let newest = HashMap::<_, _>::from_iter(links.map(|it| ((it.name, it.process), it)));
    newest.into_values().cloned().collect()
}

/// Hears which process is at the other end.
async fn identify(mut link: Link) -> anyhow::Result<(Link, Process)> {
    let process = timeout(limits::KNOCK_TIME, link.receiver.receive()).await??;
    Ok((link, process))
}

impl Session {
    fn new(
        (name, process): Whose,
        own_name: GatewayName,
        version: u16,
        wire: Option<(Sender, mpsc::UnboundedSender<Message>)>,
        (table, parking): (&Arc<Table>, &Arc<Parking>),
        has_namesakes: Arc<AtomicBool>,
    ) -> Arc<Self> {
        let table = table.clone();
        let (parcels, questions, asked, served, estate, is_draining) = Default::default();
        Self {
            name,
            process,
            own_name,
            is_old: version < 5,
            region: OnceLock::new(),
            loads: Loads::default(),
            parking: parking.clone(),
            parcels,
            has_namesakes,
            wire,
            table,
            questions,
            asked,
            served,
            estate,
            is_draining,
        }
        .into()
    }

    /// What waits to be passed on is counted against `holder`.
    pub fn ask(self: Arc<Self>, wish: Wish, resume: Resume, holder: &Holder) -> Question {
        self.pose(holder, |number| Message::Ask(number, wish, resume))
    }

    /// The same for a letter to a session on a WebSocket.
    pub fn write(self: Arc<Self>, token: u128, letter: Letter, holder: &Holder) -> Question {
        self.pose(holder, |number| Message::Write(number, token, letter))
    }

    fn pose(self: Arc<Self>, holder: &Holder, question: impl FnOnce(u64) -> Message) -> Question {
        let ((sender, parts), cut) = (mpsc::unbounded_channel(), CancellationToken::new());
        let number = self.questions.fetch_add(1, Relaxed);
        let asker = Asker {
            parts: sender,
            holder: holder.clone(),
            lent: None,
            passed: 0,
            _cut: cut.clone().drop_guard(),
        };
        self.asked.lock().insert(number, asker);
        self.send(question(number));
        Question { session: self, number, parts, cut }
    }

    fn send(self: &Arc<Self>, message: Message) {
        match &self.wire {
            Some((_, queue)) => _ = queue.send(message),
            None => self.receive(message),
        }
    }

    /// The link on which a request would take a row of the other end's.
    pub fn leg(&self, Resume { token, turn, .. }: Resume) -> Leg {
        Leg { owner: self.name, name: Name::of(token), turn }
    }

    pub fn host(&self) -> Host {
        Host { name: self.name, region: self.region.get().copied() }
    }

    /// Whether the other end is not known to be stopping.
    pub fn stays(&self) -> bool {
        !self.is_draining.load(Relaxed)
    }

    pub fn is_of_one_process_with(&self, other: &Self) -> bool {
        (self.name, self.process) == (other.name, other.process)
    }

    /// Whether another gateway is worth offering a record of so many bytes.
    pub fn may_take(&self, bytes: usize) -> bool {
        self.stays() && self.parcels.may_take(bytes)
    }

    /// Returns whether the other end has put a record of this age on its disk.
    pub(super) async fn park(&self, record: Bytes, age: Duration) -> bool {
        let (bytes, told_age) =
            (record.len(), Some(age).filter(|it| !it.is_zero() && !self.is_old));
        let is_taken = match self.wire {
            Some(_) => self.parcels.send(record, told_age, |it| self.carry(it)).await,
            None => self.parking.shelf.put(record, age, Origin::Own).await,
        };
        self.parcels.note(bytes, is_taken);
        is_taken
    }

    /// Which of these records another gateway has, if it can say.
    pub(super) async fn which(&self, ids: &[Id]) -> Option<Vec<bool>> {
        (!self.is_old).then(|| self.parcels.ask(ids.into(), |it| self.carry(it)))?.await
    }

    async fn carry(&self, parcel: Parcel) -> bool {
        let Some((sender, _)) = &self.wire else { return false };
        sender.send_when_ready(&Message::Parcel(parcel)).await.is_ok()
    }

    fn inherit(self: &Arc<Self>, bequest: Bequest, hosts: Hosts) {
        if let Some(parked) = self.estate.receive(bequest, self.parking.clone(), hosts) {
            let session = self.clone();
            tokio::spawn(async move { parked.await.map(|it| session.send(Message::Bequest(it))) });
        }
    }

    /// Passes words on to the other end's rows.
    pub fn tell(self: &Arc<Self>, words: &[(Leg, Word)]) {
        self.send(Message::Words(words.into()));
    }

    /// Tells the other end of this gateway's calls to scarce pools, unless the link's queue is full.
    pub fn report(&self, report: &Report) {
        if let Some((sender, _)) = &self.wire {
            _ = sender.send(&Message::Loads(report.clone()));
        }
    }

    /// What to say of a row or a session that this gateway's name is on, and that is not here (A4).
    fn missing(&self) -> Part {
        if self.has_namesakes.load(Relaxed) { Part::Broken } else { Part::Unknown }
    }

    /// Waits while the link's queue is full.
    async fn answer(self: &Arc<Self>, number: u64, part: Part) {
        let message = Message::Answer(number, part);
        match &self.wire {
            Some((sender, _)) => _ = sender.send_when_ready(&message).await,
            None => self.receive(message),
        }
    }

    /// False, with nothing sent, if the link's queue is full.
    fn try_answer(self: &Arc<Self>, number: u64, part: Part) -> bool {
        let message = Message::Answer(number, part);
        match &self.wire {
            Some((sender, _)) => sender.send(&message).is_ok(),
            None => (self.receive(message), true).1,
        }
    }

    /// Makes room for so many more `bytes`, once that is worth a message.
    fn count_passed(self: &Arc<Self>, number: u64, asker: &mut Asker, bytes: usize) {
        // The other end reads on only while it has room for a whole piece.
        const { assert!(2 * limits::RESUMED_PIECE_BYTES <= limits::RESUMED_WINDOW_BYTES) }
        asker.passed += bytes;
        if asker.passed >= limits::RESUMED_PIECE_BYTES {
            self.send(Message::Passed(number, std::mem::take(&mut asker.passed) as u32));
        }
    }

    fn receive(self: &Arc<Self>, message: Message) {
        match message {
            Message::Ask(number, wish, resume) => {
                if let Some(part) = self.serve(number, wish, resume) {
                    self.send(Message::Answer(number, part));
                }
            }
            Message::Answer(number, part) => {
                let mut asked = self.asked.lock();
                let Some(asker) = asked.get_mut(&number) else { return };
                let (passed, part) = match &mut asker.lent {
                    Some(lent) => lent.offer(part),
                    None => (0, Some(part)),
                };
                self.count_passed(number, asker, passed);
                let (Some(part), Asker { parts, holder, .. }) = (part, asker) else { return };
                let (mut memory, cuts) =
                    (holder.memory(), matches!(part, Part::Gone | Part::Running { .. }));
                memory.set(if let Part::Body(piece) = &part { piece.len() } else { 0 });
                _ = parts.send((part, memory));
                cuts.then(|| asked.remove(&number));
            }
            Message::Write(number, token, letter) => {
                let session = self.clone();
                let task = tokio::spawn(async move {
                    let count = session.table.sessions.deliver(token, letter).await;
                    session.answer(number, count.map_or(session.missing(), Part::Count)).await
                });
                let served = Served {
                    window: Semaphore::new(0).into(),
                    token: None,
                    _task: AbortOnDropHandle::new(task),
                };
                self.served.lock().insert(number, served);
            }
            Message::Passed(number, 0) => {
                let token = self.served.lock().get(&number).and_then(|it| it.token);
                let entry = token.and_then(|it| self.table.find(it));
                entry.inspect(|it| it.change(|row| row.handover = Handover::Done));
            }
            Message::Passed(number, bytes) => {
                self.served.lock().get(&number).inspect(|it| it.window.add_permits(bytes as usize));
            }
            Message::Forget(number) => drop(self.served.lock().remove(&number)),
            Message::Draining => self.is_draining.store(true, Relaxed),
            Message::Words(words) => {
                words.into_iter().for_each(|(leg, word)| self.table.hear(leg, word))
            }
            Message::Bequest(_) => {}
            Message::Parcel(parcel) => {
                let Some(errand) = self.parcels.receive(parcel) else { return };
                let session = self.clone();
                tokio::spawn(async move {
                    session.send(Message::Parcel(errand.run(&session.parking.shelf).await));
                });
            }
            Message::Region(region) => _ = self.region.set(region),
            Message::Loads(report) => self.loads.hear(report),
            Message::Namesake => self.has_namesakes.store(true, Relaxed),
        }
    }

    /// Acts on a question at once, unless its row is on the disk. Returns its answer, unless a task is to give that.
    fn serve(self: &Arc<Self>, number: u64, wish: Wish, resume: Resume) -> Option<Part> {
        let Resume { token, turn, offset, gateway } = resume;
        let window = Arc::new(Semaphore::new(limits::RESUMED_WINDOW_BYTES));
        let session = self.clone();
        let send = Box::new(move |part| session.try_answer(number, part));
        let (tap, session) = (Tap { send, turn, window: window.clone() }, self.clone());
        let lacks = move |row: &Row| wish != Wish::Stop && row.lacks(turn, offset);
        let (found, table) = (self.table.find(token), self.table.clone());
        let parked = match &found {
            Some(entry) if !entry.look(lacks) => Err(Unread::NotHere),
            _ => self.parking.read(token, offset, move |row| {
                let is_longer = row.keeps(offset);
                table.adopt(token, row, |earlier| is_longer && lacks(earlier))
            }),
        };
        let missing = match gateway {
            // One of 0.5.0 would call the answer gone, though a gateway that has it may be away.
            Some(name) if name == self.own_name && self.is_old => Part::Broken,
            Some(name) if name == self.own_name => self.missing(),
            _ => Part::Unknown,
        };
        let lacking = move |why| if let Unread::NotHere = why { missing } else { Part::Broken };
        let task = match (parked, found) {
            (Ok(_), _) if self.table.is_cramped() => return Some(Part::Broken),
            (Ok(parked), _) => {
                tokio::spawn(session.act_on(number, parked.map_err(lacking), wish, offset, tap))
            }
            (Err(why), None) => return Some(lacking(why)),
            // Only another disk has taken it.
            (Err(why), Some(entry)) if entry.look(lacks) => return Some(lacking(why)),
            (Err(_), Some(entry)) if entry.look(Row::place).is_some() => {
                tokio::spawn(session.act_on(number, async { Ok(entry) }, wish, offset, tap))
            }
            (Err(_), Some(entry)) => match session.act(number, entry, wish, offset, tap) {
                Ok(work) => tokio::spawn(work),
                Err(part) => return Some(part),
            },
        };
        let served = Served { window, token: Some(token), _task: AbortOnDropHandle::new(task) };
        self.served.lock().insert(number, served);
        None
    }

    /// As [`Self::act`], for a row that may have to be read from the disk.
    async fn act_on(
        self: Arc<Self>,
        number: u64,
        read: impl Future<Output = Result<Arc<Entry>, Part>>,
        wish: Wish,
        offset: u64,
        tap: Tap,
    ) {
        let fetch = async |it| stowing::fetch(it).await.ok_or(Part::Broken);
        match read
            .and_then(fetch)
            .await
            .and_then(|it| self.clone().act(number, it, wish, offset, tap))
        {
            Ok(work) => work.await,
            Err(part) => self.answer(number, part).await,
        }
    }

    /// Stops a row or takes it, and returns the work of answering. An error is the whole answer.
    fn act(
        self: Arc<Self>,
        number: u64,
        entry: Arc<Entry>,
        wish: Wish,
        offset: u64,
        tap: Tap,
    ) -> Result<impl Future<Output = ()>, Part> {
        let (session, turn, tap) = (self, tap.turn, Arc::new(tap));
        let taken = match wish {
            Wish::Stop if entry.change(|row| row.stop(turn)) => None,
            Wish::Stop => return Err(Part::Running { is_due: false }),
            _ => match entry.change(|row| row.ask(turn, offset, wish == Wish::Await, now())) {
                taken @ Part::Taken { .. } => Some((
                    taken,
                    Reader { table: session.table.clone(), entry: entry.clone(), turn },
                )),
                Part::Unknown => return Err(session.missing()),
                other => return Err(other),
            },
        };
        Ok(async move {
            let Some((taken, _reader)) = taken else {
                return session.answer(number, entry.settled(limits::STOPPING_TIME).await).await;
            };
            session.answer(number, taken).await;
            let why = tokio::select! {
                Err(why) = session.read_out(number, &entry, &tap) => why,
                Err(why) = entry.read(turn, |_| None::<()>) => why,
            };
            session.answer(number, why).await
        })
    }

    async fn read_out(
        self: &Arc<Self>,
        number: u64,
        entry: &Entry,
        tap: &Arc<Tap>,
    ) -> Result<(), Part> {
        let Tap { turn, ref window, .. } = **tap;
        let head = entry.read(turn, |row| row.head().cloned()).await?;
        self.answer(number, Part::Head(head)).await;
        loop {
            // Room first, so that a stalled reader's bytes stay in the row, where they are counted.
            let room = window.acquire_many(limits::RESUMED_PIECE_BYTES as u32).await;
            let (mut room, part) = (room.expect("it is never closed"), entry.read_on(tap).await?);
            let part = match part {
                Part::HandOver | Part::LastHandOver => part,
                Part::Body(ref piece) => {
                    (room.split(piece.len()).expect("no piece is longer").forget(), part).1
                }
                last => break self.answer(number, last).await,
            };
            self.answer(number, part).await;
        }
        Ok(())
    }
}

impl Question {
    /// `None` once no more will come. A piece of the body is counted until its memory is dropped.
    pub async fn next(&mut self) -> Option<(Part, Memory)> {
        self.parts.recv().await
    }

    /// The same for what follows the head, but short pieces may go straight to `caller` meanwhile.
    /// `None` also if that has left. After `None`, or if this is cancelled, its reply must be broken off.
    pub async fn next_for(&mut self, caller: &mut impl Caller) -> Option<(Part, Memory)> {
        // Parts are sent under this lock, so none is waiting once the outlet has been lent.
        let is_lent = self.session.asked.lock().get_mut(&self.number).is_some_and(|asker| {
            let outlet = if self.parts.is_empty() { caller.lend() } else { None };
            asker.lent = outlet.map(|it| Lent::new(it).into());
            asker.lent.is_some()
        });
        let next = tokio::select! {
            biased;
            next = self.next() => next?,
            () = caller.hung_up() => return None,
        };
        if is_lent {
            let lent = self.session.asked.lock().get_mut(&self.number)?.lent.take();
            caller.take_back(lent.expect("only this takes it").outlet);
        }
        Some(next)
    }

    /// Answers a [`Part::HandOver`].
    pub fn has_handed_over(&self) {
        self.session.send(Message::Passed(self.number, 0));
    }

    /// Makes room for as many more bytes.
    pub fn has_passed_on(&self, bytes: usize) {
        if let Some(asker) = self.session.asked.lock().get_mut(&self.number) {
            self.session.count_passed(self.number, asker, bytes);
        }
    }
}

impl Drop for Question {
    fn drop(&mut self) {
        self.session.asked.lock().remove(&self.number);
        self.session.send(Message::Forget(self.number));
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.table.leave(&self.entry, self.turn, RESUME_TIME);
    }
}
