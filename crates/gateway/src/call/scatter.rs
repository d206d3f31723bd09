//! A JSON-RPC request that no one request to a backend can serve: its filters live on several servers,
//! or it has more calls than a backend takes at once. Its parts go one after another, for one charge.

use quietmeter_meter::{Calls, Parts, State, Unanswered, UnlistedCalls};
use quietmeter_protocol::api::Code;

use super::finality::{Event, Failure};
use super::forward::{Forward, Stop, Unsent};
use super::settle::Payment;
use crate::cause::Cause;
use crate::exchange::{Caller, JSON, Refusal};
use crate::http::{BackendHead, Fault};
use crate::limits;
use crate::load::holder::Memory;
use crate::upstream::{Name, Outgoing, Pool, Sent, Tags, Wanted};

/// Why a part has no answers.
enum Miss {
    Unsent(Unsent),
    /// The backend's error, and its body.
    Error(BackendHead, Vec<u8>),
}

/// Whether a request with these `calls` has to go this way.
pub fn is_needed(calls: &Calls, body: &[u8], pool: &Pool) -> bool {
    calls.are_too_many()
        || (calls.deal_in_filters() && (pool.has_several() || Tags::may_be_in_a_filter(body)))
}

/// The calls that can go together, in the order of the first of each.
fn divide(parts: &mut Parts, tags: &Tags, unnamed: Wanted) -> Vec<(Wanted, Vec<usize>)> {
    let mut groups: Vec<(Wanted, Vec<usize>)> = Vec::new();
    for (call, state) in parts.states().into_iter().enumerate() {
        let wanted = match parts.open_filter(call, |id| tags.open_filter(id)) {
            Some(server) => Wanted::Only(server),
            None if state == State::NamesAFilter => Wanted::Lowest,
            None => unnamed,
        };
        let mut open = groups.iter_mut().filter(|(_, calls)| calls.len() < parts.most_at_once());
        match open.find(|(theirs, _)| *theirs == wanted) {
            Some((_, calls)) => calls.push(call),
            None => groups.push((wanted, vec![call])),
        }
    }
    groups
}

impl<C: Caller> Forward<'_, C> {
    pub(super) async fn scatter(
        &mut self,
        pool: &Pool,
        mut request: Box<Outgoing>,
        (calls, unlisted): (Calls, Option<Box<UnlistedCalls>>),
        mut payment: Payment<'_>,
    ) {
        let (tags, tariff) = (self.gateway.pools.tags, payment.tariff);
        request.memory.set(2 * request.body.capacity());
        let mut parts = Parts::new(calls, std::mem::take(&mut request.body));
        let (mut memory, mut held) = (self.holder.memory(), 0);
        let (mut headers, mut first_miss, mut failing, mut last) = (None, None, Vec::new(), None);
        let mut is_any_sent = false;
        for (wanted, part) in divide(&mut parts, &tags, request.wanted) {
            let is_a_filters = matches!(wanted, Wanted::Only(_));
            if failing.contains(&wanted) || held > limits::REPLY_BYTES {
                parts.unanswered(&part, Unanswered::Unsent);
                continue;
            }
            // Nodes differ by a block now and then, so a batch stays with one if it can.
            request.wanted =
                last.filter(|_| wanted == Wanted::Any).map_or(wanted, Wanted::Preferably);
            request.body = parts.request(&part);
            let mut reading = self.holder.memory();
            let miss = match self.fetch(pool, &request, &mut payment, &mut reading).await {
                Ok((server, head, body)) => {
                    (is_any_sent, last, held) = (true, Some(server), held + body.len());
                    headers.get_or_insert(head.headers);
                    memory.set(2 * held);
                    let (is_long, is_alone) =
                        (body.len() > limits::SHORT_REPLY_BYTES, !pool.has_several());
                    let read = move || {
                        parts.answered(&part, &body, |id| {
                            (!is_alone).then(|| tags.tag_filter(id, server))
                        });
                        parts
                    };
                    parts = if is_long {
                        self.gateway.heavy.run(self.holder, read).await
                    } else {
                        read()
                    };
                    continue;
                }
                Err(miss) => miss,
            };
            let cause = match &miss {
                Miss::Unsent(left @ (Unsent::Left | Unsent::Stopped(Stop::HungUp))) => {
                    matches!(left, Unsent::Stopped(_)).then(|| parts.abandoned(&part));
                    let cause = self.left_by();
                    return match parts.charge(&tariff).filter(|_| cause == Cause::Caller) {
                        Some(charge) => self.conclude(&mut payment, charge, false).await,
                        None => _ = payment.note(Event::Stopped(cause)),
                    };
                }
                Miss::Unsent(Unsent::Unreachable) if is_a_filters => {
                    parts.unanswered(&part, Unanswered::NoFilter);
                    headers.get_or_insert(vec![JSON]);
                    continue;
                }
                Miss::Unsent(Unsent::Stopped(Stop::Backend(fault)))
                    if *fault != Fault::TurnedAway =>
                {
                    Unanswered::Failed
                }
                Miss::Unsent(_) => Unanswered::Unsent,
                Miss::Error(head, _) if head.status == 429 => Unanswered::Limited,
                Miss::Error(..) => Unanswered::Failed,
            };
            parts.unanswered(&part, cause);
            failing.push(wanted);
            // One that may have run decides what the caller is told.
            if first_miss.is_none() || (cause != Unanswered::Unsent && !is_any_sent) {
                first_miss = Some(miss);
            }
            is_any_sent |= cause != Unanswered::Unsent;
        }
        drop(request);
        let Some(headers) = headers else {
            return self.fail(first_miss.expect("a request has a call"), payment).await;
        };
        let unserved = if is_any_sent { tariff.failed() } else { tariff.undelivered() };
        let (charge, reply) = (parts.charge(&tariff).unwrap_or(unserved), { parts }.reply());
        let reply = match unlisted {
            Some(calls) => calls.answer(&reply),
            None => reply,
        };
        let status = if reply.is_empty() { 204 } else { 200 };
        self.deliver(status, headers, (reply, memory), payment, charge).await;
    }

    /// One part's whole reply, and the server that gave it.
    async fn fetch(
        &mut self,
        pool: &Pool,
        request: &Outgoing,
        payment: &mut Payment<'_>,
        memory: &mut Memory,
    ) -> Result<(Name, BackendHead, Vec<u8>), Miss> {
        let mut spares = 0..pool.spares_for(request.wanted);
        let (answer, mut body) = loop {
            let sent = self.send(pool, request, payment).await.map_err(Miss::Unsent)?;
            let (mut body, memory) = (Vec::new(), (&mut *memory, self.ahead(), payment.jam));
            let read = |sent: Sent| async move {
                let mut answer = sent.answer(true, &request.reply_headers).await?;
                answer.collect(&mut body, usize::MAX, memory).await.map(|()| (answer, body))
            };
            let (answer, body) = self.hear(sent, payment, read).await.map_err(Miss::Unsent)?;
            if !answer.turns_elsewhere(pool, request.wanted) || spares.next().is_none() {
                break (answer, body);
            }
        };
        if answer.is_unreadable {
            let fault = Fault::Malformed("it has an unknown Content-Encoding");
            return Err(Miss::Unsent(Unsent::Stopped(Stop::Backend(fault))));
        }
        let (server, mask) = (answer.server(), answer.mask().clone());
        let head = self.kept.put(answer);
        if !head.is_success() {
            mask.error(&mut body);
            return Err(Miss::Error(head, body));
        }
        mask.answer(&mut body);
        Ok((server, head, body))
    }

    /// No part was answered, so the call ends as one that went whole would have.
    async fn fail(&mut self, miss: Miss, payment: Payment<'_>) {
        let tariff = payment.tariff;
        match miss {
            Miss::Unsent(unsent) => self.give_up(unsent, payment).await,
            Miss::Error(head, _) if head.status == 401 => {
                let refusal = Refusal::new(Code::BackendFailed, super::forward::KEY_REFUSED);
                self.refuse(refusal, Event::Failed(Failure::Misconfigured), payment).await
            }
            Miss::Error(head, body) => {
                let charge =
                    if head.status == 403 { tariff.misconfigured() } else { tariff.failed() };
                self.deliver(
                    head.status,
                    head.headers,
                    (body, self.holder.memory()),
                    payment,
                    charge,
                )
                .await
            }
        }
    }
}
