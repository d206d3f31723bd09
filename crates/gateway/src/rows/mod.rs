//! Answers that outlive their connections. `docs/spec/calls.md` has the rules.
//!
//! A call with a token has a *row*, which keeps the head and the newest bytes of its answer. Any
//! request with that token, at any gateway, can take the rest of the answer or stop the call. Neither a
//! token nor a byte of an answer may reach a disk, a log or a metric (P1).
//!
//! | Module | Job |
//! |---|---|
//! | `row`, `tail`, `growth`, `packed` | One answer's rules and bytes, with no clock, lock or socket |
//! | `table` | All rows, their memory and their time |
//! | `resumable` | The call that writes a row |
//! | `peers` | The links over which a row is read, here or from another gateway |
//! | `shortcut` | How a resumed stream's pieces pass the tasks at both ends of such a link |
//! | this one | The requests that resume and stop |

mod growth;
mod packed;
mod peers;
mod resumable;
mod row;
mod shortcut;
mod table;
mod tail;

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use metrics::{Counter, counter, gauge};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::api::{AWAIT_PATH, Code, GATEWAY_HEADER, RESUME_PATH, STOP_PATH};
use quietmeter_protocol::{RefundReply, Resume, STALL_TIME};
use quietmeter_transport::Credentials;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use peers::{KNOCK, Wish};
use peers::{Peers, Question};
pub use resumable::{FirstLink, Receipt, Resumable};
use row::{Head, Part};
use table::{Table, now};

use crate::exchange::{Caller, Ending, JSON, NO_STORE, Refusal, ReplyHead};
use crate::http::Header;
use crate::limits;
use crate::load::budget::Budget;
use crate::load::holder::Holder;
use crate::load::quota::Rate;
use crate::sockets::{Address, Letter, Sessions};

/// A gateway's rows, and its way to those of the others.
pub struct Rows {
    table: Arc<Table>,
    pub peers: Peers,
    /// What each answer with a row says of this gateway.
    name_header: Header,
    /// Of the questions that go to all other gateways.
    searches: Rate,
    resumes: Counter,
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
    pub fn new(credentials: Credentials, peers: watch::Receiver<Vec<Peer>>) -> Self {
        let table = Arc::new(Table::new());
        let peers = Peers::new(&table, credentials, peers);
        Self {
            name_header: (GATEWAY_HEADER.into(), peers.own.name.to_string().into_bytes().into()),
            searches: Rate::per_second(2 * limits::SEARCHES),
            resumes: counter!("quietmeter_gateway_resumes_total"),
            table,
            peers,
        }
    }

    pub fn memory(&self) -> usize {
        self.table.memory()
    }

    /// Keeps the links, drops rows whose time is up, and holds the rest to `budget`. It never returns.
    pub async fn keep(&self, budget: &Budget) {
        let tidy = async {
            let used = gauge!("quietmeter_gateway_row_bytes");
            let most = gauge!("quietmeter_gateway_row_bytes_limit");
            let unlinked = gauge!("quietmeter_gateway_unlinked_gateways");
            loop {
                self.table.expire(now(), !self.peers.is_draining());
                let limit = budget.for_rows();
                self.table.fit(limit, budget.most_for_rows());
                budget.count_rows(self.memory());
                // Exact figures would show the length of a lone answer.
                used.set(self.table.memory().next_multiple_of(limits::TAIL_BYTES) as f64);
                most.set(limit.next_multiple_of(limits::TAIL_BYTES) as f64);
                unlinked.set(self.peers.unlinked() as f64);
                sleep(limits::TIDYING_PERIOD).await;
            }
        };
        tokio::join!(tidy, self.peers.keep_linked());
    }

    /// Waits for the last `calls` of a gateway that has stopped listening, and then for its last row.
    /// If no other gateway could pass a request on, a row without a connection is closed at once.
    pub async fn drain(&self, calls: impl Future<Output = ()>) {
        self.peers.announce_drain();
        let (mut calls, mut are_over) = (pin!(calls), false);
        loop {
            if !self.peers.has_a_way_in() {
                self.table.close_lost();
            }
            if are_over && !self.table.has_answers() {
                return;
            }
            tokio::select! {
                () = &mut calls, if !are_over => are_over = true,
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
        let mut question =
            self.peers.to(gateway).ok_or_else(unreachable)?.write(token, letter, holder);
        let (part, _) = question.next().await.ok_or_else(unreachable)?;
        Ok(if let Part::Count(count) = part { Some(count) } else { None })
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
        let mut _paying = None;
        match part {
            Part::Running { is_due: true } => holder.source().forgive(),
            Part::Taken { is_due, is_paid } => {
                if is_paid {
                    // It counts as a paid call, which must not wash out an address's waste at will.
                    (!is_due).then(|| holder.source().wasted());
                    _paying.insert(holder.paying()).won();
                    holder.settled();
                    caller.bear_stalls(STALL_TIME);
                }
                self.resumes.increment(1);
                part = tokio::select! {
                    next = question.next() => next.ok_or_else(unreachable)?.0,
                    () = caller.hung_up() => return Ok(()),
                };
            }
            _ => {}
        }
        match part {
            Part::Head(head) => pass_on(question, head, resume.offset, caller).await,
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
            _ => return Err(unreachable()),
        }
        Ok(())
    }

    /// Asks the gateway that is named, or else this one and then all. Only a named one's
    /// [`Part::Unknown`] is passed on, since any other may be silent or have yet to claim the spend.
    async fn find(
        &self,
        wish: Wish,
        resume: Resume,
        holder: &Holder,
    ) -> Result<(Question, Part), Refusal> {
        let ask = |session: Arc<peers::Session>| async move {
            let mut question = session.ask(wish, resume, holder);
            question.next().await.map(|(part, _)| (question, part))
        };
        let has_it = |(_, part): &(Question, Part)| !matches!(part, Part::Unknown);
        let search = async {
            if let Some(name) = resume.gateway {
                return Ok(ask(self.peers.to(name).ok_or_else(unreachable)?).await);
            } else if let Some(found) = ask(self.peers.own.clone()).await.filter(has_it) {
                return Ok(Some(found));
            } else if !holder.source().searches.allows(now()) || !self.searches.allows(now()) {
                return Err(Refusal::new(Code::RateLimited, "too many searches for answers"));
            }
            let answers = FuturesUnordered::from_iter(self.peers.all().into_iter().map(ask));
            Ok(answers.filter_map(|found| ready(found.filter(has_it))).next().await)
        };
        let settling = limits::STOPPING_TIME * u32::from(wish == Wish::Stop);
        timeout(limits::ASKING_TIME + settling, search)
            .await
            .unwrap_or(Ok(None))?
            .ok_or_else(unreachable)
    }
}

fn unreachable() -> Refusal {
    Refusal::new(Code::AnswerUnreachable, "no gateway that has this answer was reached; ask again")
}

/// Sends an answer from `offset` on. Whatever stops that short breaks the reply off.
async fn pass_on(mut question: Question, head: Head, offset: u64, caller: &mut impl Caller) {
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
                (Part::HandOver, _) => {
                    if let Ok(handed) = timeout(limits::HANDOVER_TIME, caller.hand_over()).await {
                        handed.ok()?;
                        question.has_handed_over();
                    }
                }
                (Part::End(trailers), _) => break caller.end(&[], *trailers).await,
                _ => return None,
            }
        }
        Some(())
    };
    if cut.run_until_cancelled(sending).await.flatten().is_none() {
        caller.break_off();
    }
}
