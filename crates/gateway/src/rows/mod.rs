//! Answers that outlive their connections. `docs/spec/calls.md` has the rules.
//!
//! A call with a token has a *row*, which keeps the head and the newest bytes of its answer. Any
//! request with that token, at any gateway, can take the rest of the answer or stop the call. No token may
//! reach a disk, a log or a metric, and no byte of an answer unless it is sealed under its token (P1).
//!
//! | Module | Job |
//! |---|---|
//! | `row`, `tail`, `growth`, `packed`, `deed` | One answer's rules and bytes, with no clock, lock or socket |
//! | `cellar` | Which of its sent bytes have left memory for a file |
//! | `table` | All rows, their memory and their time |
//! | `stowing` | How the bytes of rows that have arrived leave memory |
//! | `resumable` | The call that writes a row |
//! | `peers` | The links over which a row is read, here or from another gateway |
//! | `shortcut` | How a resumed stream's pieces pass the tasks at both ends of such a link |
//! | `waybills` | What is heard of an answer after it has left |
//! | `parking` | How rows that may not have arrived reach disks, and come back |
//! | `bequest`, `estate` | How rows outlive a gateway that stops |
//! | `isolation` | Whether any answer can leave |
//! | this one | The requests that resume and stop |

mod bequest;
mod cellar;
mod deed;
mod estate;
mod growth;
mod isolation;
mod packed;
mod parking;
mod peers;
mod resumable;
mod row;
mod shortcut;
mod stowing;
mod table;
mod tail;
mod waybills;
mod wiped;

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use metrics::{Counter, counter, gauge};
use parking_lot::Mutex;
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::api::{AWAIT_PATH, Code, GATEWAY_HEADER, RESUME_PATH, STOP_PATH};
use quietmeter_protocol::waybill::{REPORTS, Report};
use quietmeter_protocol::{GatewayName, RefundReply, Resume, STALL_TIME};
use quietmeter_transport::Credentials;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use deed::{End, Head};
pub use parking::Parking;
pub use peers::{KNOCK, Wish};
use peers::{Peers, Question, Session};
pub use resumable::{FirstLink, Receipt, Resumable};
pub use row::Sequel;
use row::{Extent, Part, Stored};
use table::{Entry, Table, now};
pub use waybills::{Leg, Waybills, Word};

use crate::exchange::{Caller, Ending, JSON, NO_STORE, Refusal, ReplyHead};
use crate::http::Header;
use crate::limits;
use crate::load::budget::Budget;
use crate::load::holder::Holder;
use crate::load::quota::Rate;
use crate::scratch::Space;
use crate::sockets::{Address, Letter, Sessions};

/// A gateway's rows, and its way to those of the others.
pub struct Rows {
    table: Arc<Table>,
    parking: Arc<Parking>,
    /// Those that have [charged bytes](row::Row::has_charged_bytes), and when each is parked. The soonest comes first.
    charged: Mutex<VecDeque<(Instant, Arc<Entry>)>>,
    /// For stowed rows.
    space: Option<Space>,
    pub peers: Peers,
    pub waybills: Waybills,
    /// What each answer with a row says of this gateway.
    name_header: Header,
    /// Of the questions that go to all other gateways.
    searches: Rate,
    resumes: Counter,
    /// When it began to dial the others.
    linking_since: OnceLock<Instant>,
}

impl Wish {
    /// That of a `POST` to `target`, if it is about a row.
    pub fn at(target: &str) -> Option<Self> {
        match target {
            RESUME_PATH => Some(Self::Resume),
            AWAIT_PATH => Some(Self::Await),
            STOP_PATH => Some(Self::Stop),
            _ => None,
        }
    }
}

impl Rows {
    /// [`Self::keep`] must be running.
    pub fn new(
        credentials: Credentials,
        peers: watch::Receiver<Vec<Peer>>,
        first_seed: &[u8; 32],
        parking: Parking,
        space: Option<Space>,
    ) -> Self {
        let (table, parking) = (Arc::new(Table::new()), Arc::new(parking));
        let peers = Peers::new(&table, &parking, credentials, peers);
        Self {
            name_header: (GATEWAY_HEADER.into(), peers.own.name.to_string().into_bytes().into()),
            searches: Rate::per_second(2 * limits::SEARCHES),
            resumes: counter!("quietmeter_gateway_resumes_total"),
            waybills: Waybills::new(first_seed),
            linking_since: OnceLock::new(),
            charged: Mutex::default(),
            table,
            parking,
            space,
            peers,
        }
    }

    pub fn memory(&self) -> usize {
        self.table.memory()
    }

    /// Keeps the links, drops rows whose time is up, and holds the rest to `budget`. It never returns.
    pub async fn keep(&self, budget: &Budget) {
        self.linking_since.get_or_init(now);
        let tidy = async {
            let used = gauge!("quietmeter_gateway_row_bytes");
            let most = gauge!("quietmeter_gateway_row_bytes_limit");
            let unlinked = gauge!("quietmeter_gateway_unlinked_gateways");
            loop {
                let (isolation, stays) = (&self.peers.isolation, !self.peers.is_draining());
                // One that drains gets no requests in any case.
                if !stays || isolation.is_certain(now()) {
                    stays.then(|| self.table.waive_all());
                    isolation.end();
                }
                self.park_unconfirmed(now());
                self.table.expire(now());
                let limit = budget.for_rows();
                self.table.fit(limit, budget.most_for_rows());
                budget.count_rows(self.memory());
                // Exact figures would show the length of a lone answer.
                used.set(self.table.memory().next_multiple_of(limits::TAIL_BYTES) as f64);
                most.set(limit.next_multiple_of(limits::TAIL_BYTES) as f64);
                unlinked.set(self.peers.unlinked().len() as f64);
                sleep(limits::TIDYING_PERIOD).await;
            }
        };
        tokio::join!(
            tidy,
            self.peers.keep_linked(),
            stowing::keep(&self.table, self.space.clone())
        );
    }

    /// Parks the rows that have had no word in their time, or will have had none by `then` (A12).
    fn park_unconfirmed(&self, then: Instant) {
        let (due, heir) = (self.table.unconfirmed(then), self.peers.heir());
        heir.iter().for_each(|it| it.parcels.tidy());
        for entry in due {
            let (parking, heir) = (self.parking.clone(), heir.clone());
            tokio::spawn(async move {
                let is_parked = parking
                    .park(
                        &entry,
                        Extent::Kept(End::Broken),
                        heir.map(|it| |record| it.park(record)),
                    )
                    .await;
                entry.change(|row| {
                    row.stored = if is_parked { Stored::Parked } else { Stored::Refused }
                });
            });
        }
        let next = || self.charged.lock().pop_front_if(|(at, _)| *at <= then);
        for (_, entry) in std::iter::from_fn(next) {
            let extent = Extent::Unconfirmed(Sequel::default());
            let is_in_doubt = entry.write(|row| {
                row.has_charged_bytes = false;
                !row.parked_part(&extent).is_empty()
            });
            is_in_doubt.then(|| self.begin_parking(entry, extent));
        }
    }

    /// Parks the answer of a call that is about to be settled. Its body `is_whole` if only its ticket is to follow.
    pub async fn park(&self, FirstLink { entry, .. }: FirstLink, is_whole: bool) {
        let end = if is_whole { End::Whole(Default::default()) } else { End::Broken };
        self.park_briefly(entry, Extent::Kept(end)).await
    }

    /// Parks a stream so far as it has come, since another call is about to be charged for that.
    pub async fn park_so_far(&self, FirstLink { entry, .. }: FirstLink, sequel: Sequel) {
        self.park_briefly(entry, Extent::Unconfirmed(sequel)).await
    }

    /// The same in a little while, once for all charges until then. A relay takes bytes even if the line behind it is
    /// dead, and reports on a reply only at its end.
    pub fn park_so_far_unless_confirmed(&self, FirstLink { entry, .. }: FirstLink) {
        if !entry.write(|row| std::mem::replace(&mut row.has_charged_bytes, true)) {
            self.charged.lock().push_back((now() + limits::HANDOVER_TIME, entry));
        }
    }

    /// It waits a short time at most, since a call that is not settled is free.
    async fn park_briefly(&self, entry: Arc<Entry>, extent: Extent) {
        if let Some(parked) = self.begin_parking(entry, extent) {
            _ = timeout(limits::PARKING_TIME, parked).await;
        }
    }

    fn begin_parking(&self, entry: Arc<Entry>, extent: Extent) -> Option<JoinHandle<bool>> {
        entry.look(|row| row.is_worth_parking() && row.head().is_some()).then_some(())?;
        let (parking, heir) = (self.parking.clone(), self.peers.heir());
        Some(tokio::spawn(async move {
            parking.park(&entry, extent, heir.map(|it| |record| it.park(record))).await
        }))
    }

    /// Waits for the last `calls` of a gateway that has stopped listening, and then until each row has gone or has an heir.
    /// If no other gateway could pass a request on, a row without a connection is parked if it has ended, and closed at once.
    pub async fn drain(&self, calls: impl Future<Output = ()>) {
        self.peers.announce_drain();
        let (mut calls, mut are_over) = (pin!(calls), false);
        let mut bequeathing = pin!(bequest::bequeath(&self.table, &self.peers));
        loop {
            if !self.peers.has_a_way_in() {
                self.park_unconfirmed(now() + limits::HANDOVER_TIME);
                self.table.close_lost();
            }
            if are_over && !self.table.has_answers() {
                return;
            }
            tokio::select! {
                () = &mut calls, if !are_over => are_over = true,
                () = &mut bequeathing => {}
                () = sleep(limits::TIDYING_PERIOD) => {}
            }
        }
    }

    pub fn sessions(&self) -> &Sessions {
        &self.table.sessions
    }

    /// A session's answer to `letter`, or `None` if it has ended. It fails if the link to its gateway does.
    pub async fn write_to(
        &self,
        Address(gateway, token): Address,
        letter: Letter,
        holder: &Holder,
    ) -> Result<Option<u64>, Refusal> {
        let write = |it: Arc<Session>| it.write(token, letter.clone(), holder);
        let questions = self.peers.to(gateway).into_iter().map(write).collect();
        let (_, part) = best_of(questions).await.ok_or_else(unreachable)?;
        Ok(if let Part::Count(count) = part { Some(count) } else { None })
    }

    /// Passes a relay's reports on to their rows. After an error, nothing has been sent to `caller`.
    pub async fn take_reports(&self, body: &[u8], caller: &mut impl Caller) -> Result<(), Refusal> {
        let read = |text: &str| text.lines().take(REPORTS + 1).map(Report::parse).collect();
        let reports: Option<Vec<_>> = str::from_utf8(body).ok().and_then(read);
        let reports = reports.filter(|it| it.len() <= REPORTS).ok_or_else(|| {
            let form = format!("the body is up to {REPORTS} lines of a word and a waybill");
            Refusal::new(Code::InvalidRequest, form)
        })?;
        let mut by_owner = HashMap::<_, Vec<_>>::new();
        for Report { waybill, has_arrived } in reports {
            if let Some(leg) = self.waybills.read(waybill) {
                let word = if has_arrived { Word::Arrived } else { Word::Left };
                by_owner.entry(leg.owner).or_default().push((leg, word));
            }
        }
        by_owner.retain(|owner, words| !self.peers.tell(*owner, words));
        if !by_owner.is_empty() {
            return Err(unreachable());
        }
        caller.reply(ReplyHead { status: 204, headers: &[NO_STORE], ticket: None }, &[]).await;
        Ok(())
    }

    /// Answers a request about a row. After an error, nothing has been sent.
    pub async fn answer(
        &self,
        wish: Wish,
        resume: Resume,
        caller: &mut impl Caller,
    ) -> Result<(), Refusal> {
        let holder = &caller.holder().clone();
        let (mut question, mut part) = self.find(wish, resume, holder).await?;
        let (session, mut paying) = (question.session.clone(), None);
        let leg = session.leg(resume);
        let tell_if = |is_so: bool, word| _ = is_so.then(|| session.tell(&[(leg, word)]));
        match part {
            Part::Running { is_due: true } => holder.source().forgive(),
            Part::Taken { is_due, is_paid } => {
                if is_paid {
                    // It counts as a paid call, which must not wash out an address's waste at will.
                    (!is_due).then(|| holder.source().wasted());
                    paying.insert(holder.paying()).won();
                    holder.settled();
                    caller.bear_stalls(STALL_TIME);
                    caller.track(leg);
                    tell_if(!session.parks, Word::Promised);
                    caller.send_waybill().await;
                }
                self.resumes.increment(1);
                part = tokio::select! {
                    next = question.next() => match next {
                        // A refusal that arrived would be reported as the answer.
                        None if is_paid => {
                            caller.break_off();
                            return Ok(());
                        }
                        next => next.ok_or_else(unreachable)?.0,
                    },
                    () = caller.hung_up() => {
                        tell_if(caller.has_closed(), Word::Left);
                        return Ok(());
                    }
                };
            }
            _ => {}
        }
        match part {
            Part::Head(head) => {
                if pass_on(&mut question, head, resume.offset, caller).await.is_none() {
                    tell_if(caller.has_closed(), Word::Left);
                    caller.break_off();
                }
            }
            Part::Stopped(ticket) => {
                let body = serde_json::to_vec(&RefundReply::from((*ticket).clone()))
                    .expect("it is plain data");
                let head =
                    ReplyHead { status: 200, headers: &[JSON, NO_STORE], ticket: Some(*ticket) };
                caller.reply(head, &body).await
            }
            Part::Running { .. } => return Err(Refusal::in_progress().at(question.session.name)),
            Part::Beyond => {
                let cause = "the offset is past all that has been sent of this answer";
                return Err(Refusal::new(Code::InvalidRequest, cause));
            }
            Part::Gone | Part::Unknown => {
                let cause = "that part of the answer is no longer kept; look its refund up";
                return Err(Refusal::new(Code::AnswerGone, cause));
            }
            _ => return Err(unreachable().at(session.name)),
        }
        Ok(())
    }

    /// One that has just started may have yet to hear who keeps the rows of its last process.
    fn knows_the_heirs(&self) -> bool {
        let has_tried = self.linking_since.get().is_some_and(|it| now() > *it + limits::KNOCK_TIME);
        has_tried || self.peers.unlinked().is_empty()
    }

    /// Asks the gateway that is named and then the heirs, or else this one and then all. Only a named one's
    /// [`Part::Unknown`] is passed on, since any other may be silent or have yet to claim the spend.
    async fn find(
        &self,
        wish: Wish,
        resume: Resume,
        holder: &Holder,
    ) -> Result<(Question, Part), Refusal> {
        let ask = |sessions: Vec<Arc<Session>>| {
            best_of(sessions.into_iter().map(|it| it.ask(wish, resume, holder)).collect())
        };
        let has_it = |(_, part): &(Question, Part)| !matches!(part, Part::Unknown);
        let search = async {
            if let Some(name) = resume.gateway {
                let named = ask(self.peers.to(name)).await;
                if named.as_ref().is_some_and(has_it) {
                    return Ok(named);
                }
                let (named, heirs) =
                    (named.filter(|_| self.knows_the_heirs()), self.peers.heirs_of(name));
                if heirs.is_empty() {
                    return Ok(named);
                }
                return Ok(ask(heirs).await.and_then(|it| Some(it).filter(has_it).or(named)));
            } else if let Some(found) = ask(vec![self.peers.own.clone()]).await.filter(has_it) {
                return Ok(Some(found));
            } else if !holder.source().searches.allows(now()) || !self.searches.allows(now()) {
                return Err(Refusal::new(Code::RateLimited, "too many searches for answers"));
            }
            let others = self.peers.all();
            match (others.is_empty(), ask(others).await) {
                (true, _) | (_, Some((_, Part::Unknown))) => Err(out_of_reach(self.peers.absent())),
                (_, found) => Ok(found),
            }
        };
        let settling = limits::STOPPING_TIME * u32::from(wish == Wish::Stop);
        let found = timeout(limits::ASKING_TIME + settling, search).await.unwrap_or(Ok(None))?;
        let any_other = || self.peers.all().pop().map(|it| it.name);
        found.ok_or_else(|| out_of_reach(resume.gateway.or_else(any_other)))
    }
}

/// The first answer from a process that has what was asked about. It is [`Part::Unknown`] only if all say so.
async fn best_of(questions: Vec<Question>) -> Option<(Question, Part)> {
    let hear = async |mut it: Question| it.next().await.map(|(part, _)| (it, part));
    let mut answers = FuturesUnordered::from_iter(questions.into_iter().map(hear));
    let (mut unknown, mut is_sure) = (None, true);
    while let Some(answer) = answers.next().await {
        match answer {
            Some((_, Part::Unknown)) => unknown = answer,
            None | Some((_, Part::Broken)) => is_sure = false,
            found => return found,
        }
    }
    unknown.filter(|_| is_sure)
}

/// Without a `name`, it says that no gateway has the row, and a wallet soon gives its answer up.
fn out_of_reach(name: Option<GatewayName>) -> Refusal {
    name.map_or_else(unreachable, |name| unreachable().at(name))
}

fn unreachable() -> Refusal {
    Refusal::new(Code::AnswerUnreachable, "no gateway that has this answer was reached; ask again")
}

/// Sends an answer from `offset` on. After `None`, the reply must be broken off.
async fn pass_on(
    question: &mut Question,
    head: Head,
    offset: u64,
    caller: &mut impl Caller,
) -> Option<()> {
    let ending = match head.ending {
        Ending::After(length) => Ending::After(length.saturating_sub(offset)),
        other => other,
    };
    caller.begin(head.as_reply(), ending);
    let cut = question.cut.clone();
    let sending = async {
        // The head leaves by itself, so that a caller on a slow line soon knows that it has the answer.
        caller.send(&[]).await.ok()?;
        loop {
            match question.next_for(caller).await? {
                (Part::Body(piece), _counted) => {
                    caller.send(&piece).await.ok()?;
                    question.has_passed_on(piece.len());
                    if piece.len() == limits::RESUMED_PIECE_BYTES {
                        caller.holder().turn_to_move(piece.len()).await;
                    }
                }
                (part @ (Part::HandOver | Part::LastHandOver), _) => {
                    if let Part::LastHandOver = part {
                        caller.end_body().await;
                    }
                    if let Ok(handed) = timeout(limits::HANDOVER_TIME, caller.hand_over()).await {
                        handed.ok()?;
                        question.has_handed_over();
                    }
                }
                (Part::End(trailers), _) => break caller.end(&[], *trailers).await,
                // As on its first link, it is left without an end.
                (Part::Broken, _) => break,
                _ => return None,
            }
        }
        Some(())
    };
    cut.run_until_cancelled(sending).await.flatten()
}
