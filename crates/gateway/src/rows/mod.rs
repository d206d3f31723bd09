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
//! | `places`, `search` | Which disks get them, and who is asked for them, with no clock, lock or socket |
//! | `estate` | What a gateway of 0.5.0 leaves as it stops |
//! | `isolation` | Whether any answer can leave |
//! | `journeys` | A simulation of all that, with a wallet |
//! | this one | The requests that resume and stop |

mod cellar;
mod deed;
mod estate;
mod growth;
mod isolation;
#[cfg(test)]
mod journeys;
mod packed;
mod parking;
mod peers;
mod places;
mod resumable;
mod row;
mod search;
mod shortcut;
mod stowing;
mod table;
mod tail;
mod waybills;
mod wiped;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use metrics::{Counter, counter, gauge};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::api::{AWAIT_PATH, Code, GATEWAY_HEADER, RESUME_PATH, STOP_PATH};
use quietmeter_protocol::waybill::{REPORTS, Report};
use quietmeter_protocol::{GatewayName, RESUME_TIME, RefundReply, Resume, STALL_TIME};
use quietmeter_transport::Credentials;
use tokio::sync::watch;
use tokio::time::{sleep, timeout, timeout_at};

use deed::{End, Head};
pub use parking::Parking;
use parking::Watch;
pub use peers::{KNOCK, Wish};
use peers::{Peers, Question, Session};
use places::Region;
pub use resumable::{FirstLink, Receipt, Resumable};
pub use row::Sequel;
use row::{Extent, Part};
use search::{Search, Step};
use table::{Table, now};
use waybills::Name;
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
    watch: Arc<Watch>,
    /// For stowed rows.
    space: Option<Space>,
    pub peers: Peers,
    pub waybills: Waybills,
    /// What each answer with a row says of this gateway.
    name_header: Header,
    /// Of the questions that go to all other gateways: those that name none, and those that do.
    searches: [Rate; 2],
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
        region: &str,
        peers: watch::Receiver<Vec<Peer>>,
        first_seed: &[u8; 32],
        parking: Parking,
        space: Option<Space>,
    ) -> Self {
        let (table, parking) = (Arc::new(Table::new()), Arc::new(parking));
        let peers = Peers::new(&table, &parking, credentials, Region::of(region), peers);
        Self {
            name_header: (GATEWAY_HEADER.into(), peers.own.name.to_string().into_bytes().into()),
            searches: limits::SEARCHES.map(|it| Rate::per_second(2 * it)),
            resumes: counter!("quietmeter_gateway_resumes_total"),
            waybills: Waybills::new(first_seed),
            linking_since: OnceLock::new(),
            watch: Watch::new(parking.clone(), peers.hosts()),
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
            let cannot_park = gauge!("quietmeter_gateway_cannot_park");
            loop {
                let (isolation, stays) = (&self.peers.isolation, self.peers.own.stays());
                // One that drains gets no requests in any case.
                if !stays || isolation.is_certain(now()) {
                    stays.then(|| self.table.waive_all());
                    isolation.end();
                }
                self.watch.park_due(&self.table, now());
                self.table.expire(now());
                let limit = budget.for_rows();
                self.table.fit(limit, budget.most_for_rows());
                budget.count_rows(self.memory());
                // Exact figures would show the length of a lone answer.
                used.set(self.table.memory().next_multiple_of(limits::TAIL_BYTES) as f64);
                most.set(limit.next_multiple_of(limits::TAIL_BYTES) as f64);
                unlinked.set(self.peers.unlinked().len() as f64);
                cannot_park.set(u8::from(self.parking.shelf.is_out_of_order()));
                sleep(limits::TIDYING_PERIOD).await;
            }
        };
        let tidy_links = async {
            loop {
                sleep(RESUME_TIME).await;
                self.peers.tidy();
            }
        };
        let hosts = self.peers.hosts();
        tokio::join!(
            tidy,
            tidy_links,
            self.parking.handing_on.keep(&self.parking.shelf, &hosts),
            self.peers.keep_linked(),
            stowing::keep(&self.table, self.space.clone())
        );
    }

    /// Parks the answer of a call that is about to be settled. Its body `is_whole` if only its ticket is to follow.
    pub async fn park(&self, FirstLink { entry, .. }: FirstLink, is_whole: bool) {
        let end = if is_whole { End::Whole(Default::default()) } else { End::Broken };
        self.watch.park_briefly(entry, Extent::Kept(end)).await
    }

    /// Parks a stream so far as it has come, since another call is about to be charged for that.
    pub async fn park_so_far(&self, FirstLink { entry, .. }: FirstLink, sequel: Sequel) {
        self.watch.park_briefly(entry, Extent::Unconfirmed(sequel)).await
    }

    /// The same in a little while, once for all charges until then. A relay takes bytes even if the line behind it is
    /// dead, and reports on a reply only at its end.
    pub fn park_so_far_unless_confirmed(&self, FirstLink { entry, .. }: FirstLink) {
        self.watch.park_soon(entry);
    }

    /// Waits for the last `calls` of a gateway that has stopped listening, and until their answers have arrived or are
    /// parked. It then leaves its shelf to others, since this may be the last that is seen of its disk (A11).
    pub async fn drain(&self, calls: impl Future<Output = ()>) {
        let Parking { shelf, handing_on, .. } = &*self.parking;
        self.peers.announce_drain();
        shelf.leave();
        let (mut calls, mut are_over) = (pin!(calls), false);
        loop {
            let has_a_way_in = self.peers.has_a_way_in();
            if !has_a_way_in {
                // No word can come, and a free call can be made again.
                self.watch.park_due(&self.table, now() + limits::HANDOVER_TIME);
                self.table.close_lost_free_rows();
            }
            if are_over && !self.table.has_answers(has_a_way_in) && !self.is_still_linking() {
                break;
            }
            tokio::select! {
                () = &mut calls, if !are_over => are_over = true,
                () = sleep(limits::TIDYING_PERIOD) => {}
            }
        }
        if let lone @ 1.. = handing_on.finish(shelf, &self.peers.hosts()).await {
            tracing::warn!(
                "no running gateway has a copy of {lone} parked answers; start this one again on the same disk"
            );
        }
    }

    /// Whether it has records, and has only just begun to dial a gateway that might take them.
    fn is_still_linking(&self) -> bool {
        let has_tried = self.linking_since.get().is_some_and(|it| now() > *it + limits::KNOCK_TIME);
        !has_tried && !self.parking.shelf.is_empty() && !self.peers.unlinked().is_empty()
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
        match best_of(questions, None).await {
            Ok((_, Part::Count(count))) => Ok(Some(count)),
            Err(lacking) if lacking.is_empty() => Err(unreachable()),
            _ => Ok(None),
        }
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
            Part::Gone => return Err(gone()),
            _ => return Err(unreachable().at(session.name)),
        }
        Ok(())
    }

    /// Carries a [`Search`] out.
    async fn find(
        &self,
        wish: Wish,
        resume: Resume,
        holder: &Holder,
    ) -> Result<(Question, Part), Refusal> {
        let Resume { token, gateway: named, .. } = resume;
        let mut search = Search::new(Name::of(token), named, self.peers.own.name);
        let patience = limits::ASKING_TIME + limits::STOPPING_TIME * u32::from(wish == Wish::Stop);
        let kind = usize::from(named.is_some());
        let may_widen = || {
            let allows =
                holder.source().searches[kind].allows(now()) && self.searches[kind].allows(now());
            allows.then(|| self.peers.absent())
        };
        loop {
            let mut linked = self.peers.all();
            linked.push(self.peers.own.clone());
            let names = match search
                .next(&Vec::from_iter(linked.iter().map(|it| it.host())), may_widen)
            {
                Step::Ask(names) => names,
                Step::Gone => return Err(gone()),
                Step::Nowhere => return Err(unreachable()),
                // Without a name, it would say that no gateway has the answer.
                Step::OutOfReach(name) => return Err(unreachable().at(name)),
                Step::TooMany => {
                    return Err(Refusal::new(Code::RateLimited, "too many searches for answers"));
                }
            };
            linked.retain(|it| names.contains(&it.name));
            let questions = linked.into_iter().map(|it| it.ask(wish, resume, holder)).collect();
            match best_of(questions, Some(patience)).await {
                Ok(found) => return Ok(found),
                Err(lacking) => names
                    .into_iter()
                    .filter(|it| !lacking.contains(it))
                    .for_each(|it| search.doubt(it)),
            }
        }
    }
}

/// The first answer from a process that has what was asked about. Without one, the gateways of which every
/// process has said in time that it has not.
async fn best_of(
    questions: Vec<Question>,
    patience: Option<Duration>,
) -> Result<(Question, Part), Vec<GatewayName>> {
    let mut lacking = Vec::from_iter(questions.iter().map(|it| it.session.name));
    let until = patience.map(|it| tokio::time::Instant::now() + it);
    let hear = async |mut it: Question| {
        let part = match until {
            Some(until) => timeout_at(until, it.next()).await.unwrap_or(None),
            None => it.next().await,
        };
        (it, part.map_or(Part::Broken, |it| it.0))
    };
    let mut answers = FuturesUnordered::from_iter(questions.into_iter().map(hear));
    while let Some((question, part)) = answers.next().await {
        match part {
            Part::Unknown => {}
            Part::Broken => lacking.retain(|it| *it != question.session.name),
            part => return Ok((question, part)),
        }
    }
    Err(lacking)
}

fn gone() -> Refusal {
    Refusal::new(Code::AnswerGone, "that part of the answer is no longer kept; look its refund up")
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
