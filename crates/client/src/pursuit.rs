//! Carries out what a [`Resumption`] decides, so that an answer outlives its connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use http::header::{CONNECTION, CONTENT_LENGTH, TE};
use http::{HeaderMap, Request, Response};
use hyper::body::Frame;
use parking_lot::Mutex;
use quietmeter_client_core::Millis;
use quietmeter_client_core::resume::{
    Action, Ask, Fate, Kind, Resumption, SILENT, Try, Turn, Whereabouts, Word,
};
use quietmeter_protocol::api::{
    ANSWER_HEADER, AWAIT_PATH, Code, GATEWAY_HEADER, RESUME_HEADER, RESUME_PATH, STOP_PATH,
    URGENT_HEADER,
};
use quietmeter_protocol::{Epoch, GatewayName, RESUME_TIME, RefundTicket, Resume, Sector};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::task::task_tracker::TaskTrackerToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::limits;
use crate::net::gateways::{Channel, Found, Gateways, Line, Sought, refusal_in, ticket_in};
use crate::net::sealed::{any_sector, was_turned_away};
use crate::net::way::Hop;
use crate::net::{Body, Piece};
use crate::platform::{Instant, now, sleep, timeout};
use crate::reply::Reply;
use crate::trail::Trail;

/// What all the calls of a wallet share.
#[derive(Clone)]
pub struct Client {
    pub gateways: Arc<Gateways>,
    /// Counts the calls that are open or being stopped. It is closed when the process wants to end.
    pub pursuits: TaskTracker,
}

/// The spend that pays for a call.
pub trait Payment: Send + Sync {
    /// What the store knows it by, and the epoch in which it is filed.
    fn sought(&self) -> (Sought, Epoch);
    /// That of its ticket's home, if it has one.
    fn region(&self) -> Option<&str>;
    /// Whether the `ticket` is this very spend's, and charges for a run.
    fn has_paid_for_a_run(&self, ticket: &RefundTicket) -> bool;
    /// Whether another call is waiting for money that this one holds.
    fn is_awaited(&self) -> bool;
    /// Takes in the refund ticket of a call that its app has left.
    fn settled(&self, ticket: RefundTicket) -> BoxFuture<'_, ()>;
}

/// One call, for as long as its app wants the answer. Dropping it before the answer's end stops the call.
pub struct Pursuit {
    call: Arc<Call>,
    /// Until the answer begins.
    tries: tokio::sync::Mutex<Tries>,
}

struct Call {
    client: Client,
    kind: Kind,
    sector: Sector,
    payment: Option<Box<dyn Payment>>,
    machine: watch::Sender<Resumption>,
    /// The hop of the newest offer, or that last led to the call's gateway.
    hop: Mutex<Option<Hop>>,
    /// Since when each try has had its connection refused.
    shut_out_at: Mutex<Option<Instant>>,
    /// How many hedges it has had, and the hop for one that is due.
    hedges: Mutex<(u32, Option<Hop>)>,
    grace: Grace,
    debt: Debt,
    _counted: TaskTrackerToken,
}

/// For how long a stream with no end of its own may keep a relay from stopping. At first that has no limit.
#[derive(Clone, Default)]
pub struct Grace(Arc<Mutex<Option<Duration>>>);

impl Grace {
    pub fn set(&self, limit: Option<Duration>) {
        *self.0.lock() = limit;
    }
}

/// See [`Resumption::set_owed`].
#[derive(Clone, Default)]
pub struct Debt(Arc<AtomicBool>);

impl Debt {
    pub fn set(&self, is_owed: bool) {
        self.0.store(is_owed, Relaxed);
    }
}

impl Pursuit {
    /// For a spend, which `is_a_call` if it runs a backend.
    pub fn paid(client: &Client, payment: impl Payment + 'static, is_a_call: bool) -> Self {
        is_a_call.then(|| client.gateways.note_a_call());
        let kind = if is_a_call { Kind::Paid } else { Kind::BuiltIn };
        Self::new(client, kind, payment.sought().0.nullifier.sector(), Some(Box::new(payment)))
    }

    pub fn free(client: &Client, sector: Sector) -> Self {
        Self::new(client, Kind::Free, sector, None)
    }

    /// Says that a repeat could collect its answer, so that it need not wait a long outage out (U8).
    pub fn trail(&self) -> Trail {
        self.call.tell(|it, _| it.allow_putting_off());
        Trail(self.call.machine.clone())
    }

    /// For a free pursuit: the answer that an earlier try has `left`. Whoever has that one's lane collects the refund.
    pub fn inherit(
        mut self,
        left: Resume,
    ) -> impl Future<Output = Result<Reply, (&'static str, Whereabouts)>> {
        self.call.tell(|it, now| it.inherit(left, now));
        *self.call.hop.lock() = self.call.client.gateways.shuffled().into_iter().flatten().next();
        async move {
            loop {
                match self.tries.get_mut().next().await {
                    Ok(Got::Answer(reply)) => return Ok(self.follow(Reply::begun(*reply))),
                    Ok(Got::Ticket(_)) => {}
                    Err(cause) => return Err((cause, self.call.machine.borrow().whereabouts())),
                }
            }
        }
    }

    fn new(client: &Client, kind: Kind, sector: Sector, payment: Option<Box<dyn Payment>>) -> Self {
        let machine = Resumption::new(kind, StdRng::from_rng(&mut rand::rng()), now());
        let call = Arc::new(Call {
            client: client.clone(),
            kind,
            sector,
            payment,
            machine: watch::Sender::new(machine),
            hop: Mutex::default(),
            shut_out_at: Mutex::default(),
            hedges: Mutex::default(),
            grace: Grace::default(),
            debt: Debt::default(),
            _counted: client.pursuits.token(),
        });
        Self { tries: Tries::new(&call).into(), call }
    }

    /// Sends the call's own request, and waits for the head of its reply. It tells `overdue` if the request
    /// seems not to have arrived, and goes on. Run [`Self::found`] beside it.
    pub async fn offer(
        &self,
        channel: Channel<'_>,
        mut request: Request<Bytes>,
        overdue: &Notify,
    ) -> Result<Response<Body>, String> {
        let (call, line, bytes) = (&*self.call, channel.line.clone(), request.body().len());
        let resume = call.tell(|it, now| it.offer(line.hop.hedge, hidden_time(bytes), now));
        *call.hop.lock() = Some(line.hop.clone());
        if call.kind != Kind::BuiltIn {
            let value = resume.to_header().try_into().expect("it is digits");
            request.headers_mut().insert(RESUME_HEADER, value);
        }
        let is_let_down = channel.is_let_down();
        let is_given_up = async {
            tokio::select! {
                biased;
                () = call.until(|it| it.is_overdue(resume.turn) || !it.is_open(resume.turn)) => {}
                () = call.is_due_a_hedge(&line, bytes, is_let_down) => {}
            }
            overdue.notify_one();
            call.until(|it| !it.is_open(resume.turn)).await;
        };
        // An offer that was made into an outage must not wait for an answer as one that has left does.
        let was_up = (call.kind == Kind::Paid).then(|| line.pulse.test());
        let tell_its_way = |may_have_passed: bool| {
            let has_left = may_have_passed && was_up.as_ref().is_some_and(|it| it());
            call.tell(|it, _| it.set_left(resume.turn, has_left))
        };
        let mut reply = tokio::select! {
            biased;
            reply = channel.send(request, Some(call.sector)) => reply,
            () = is_given_up => Err(SILENT.into()),
            never = call.watch_backlog(&line) => match never {},
            never = Box::pin(call.watch_offer(&line, resume.turn, bytes, || tell_its_way(true))) => match never {},
        };
        tell_its_way(match &reply {
            // So a balancer says that it has lost its gateway.
            Ok(reply) => matches!(reply.status().as_u16(), 502 | 504),
            Err(cause) => !was_turned_away(cause),
        });
        if !reply.as_ref().is_ok_and(|reply| reply.headers().contains_key(ANSWER_HEADER)) {
            call.tell(|it, now| it.closed(resume.turn, now));
        }
        reply.iter_mut().for_each(|reply| _ = reply.extensions_mut().insert(resume));
        reply
    }

    /// The hop for the next offer, if the last is overdue only because a machine on its way has fallen silent.
    pub fn hedge(&self) -> Option<Hop> {
        self.call.hedges.lock().1.take()
    }

    /// For the reply to an offer that began as an answer, and is not to be [followed](Self::follow). Nothing else
    /// watches that link, so the answer would be hoped for without end.
    pub fn discard(&self, asked: Resume) {
        self.call.tell(|it, now| it.closed(asked.turn, now))
    }

    /// Looks for the answer whenever the offers are in doubt, and ends if it has come that way.
    pub async fn found(&self) -> Response<Body> {
        let mut tries = self.tries.lock().await;
        loop {
            if let Ok(Got::Answer(reply)) = tries.next().await {
                return *reply;
            }
        }
    }

    /// For an offer that had no word from a gateway. It ends when another should be made.
    pub async fn unanswered(&self) {
        sleep(self.call.tell(Resumption::unanswered)).await;
        self.call.until(|it| !it.awaits_a_word()).await;
        self.unless_found().await
    }

    /// See [`Resumption::is_cut_off`].
    pub fn is_cut_off(&self) -> bool {
        self.call.machine.borrow().is_cut_off()
    }

    /// Whether its repeat is to collect the answer.
    pub fn is_put_off(&self) -> bool {
        self.call.machine.borrow().is_put_off()
    }

    /// Waits for as long as a gateway that has the call may still give its answer.
    pub async fn unless_found(&self) {
        self.call.until(|it| !it.is_found() || !it.is_hopeful()).await
    }

    /// For an offer that was told of an earlier one: that it is running, or has this refund `ticket`.
    pub fn claimed(&self, ticket: Option<RefundTicket>) {
        let fate = self
            .call
            .fate(ticket.map_or(Found::InProgress, |it| Found::Settled(it, <_>::default())));
        self.call.tell(|it, now| it.claimed(fate, now))
    }

    /// Ends once the answer cannot come without another offer.
    pub async fn lost(&self) {
        self.call.until(|it| !it.is_hopeful()).await
    }

    /// For a call that has ended without an answer, and needs no stop.
    pub fn end(&self) {
        self.call.tell(|it, _| it.end())
    }

    pub fn grace(&self) -> Grace {
        self.call.grace.clone()
    }

    pub fn debt(&self) -> Debt {
        self.call.debt.clone()
    }

    /// The refund ticket has been saved.
    pub fn settled(&self) {
        self.call.tell(|it, _| it.paid())
    }

    /// The same reply, with a body that goes on from another connection when its own fails.
    pub fn follow(mut self, mut reply: Reply) -> Reply {
        let extensions = &reply.head.extensions;
        let asked = extensions.get::<Resume>().copied().zip(extensions.get::<Line>().cloned());
        let Some((body, (asked, line))) = reply.rest.take().zip(asked) else {
            self.end();
            return reply;
        };
        self.call.tell(|it, now| it.begun(asked, owner_in(&reply.head.headers), now));
        *self.call.hop.lock() = Some(line.hop.clone());
        let (sender, pieces) = mpsc::channel(limits::FREEING_PIECES);
        let tries = std::mem::replace(self.tries.get_mut(), Tries::new(&self.call));
        let work = self.call.clone().carry(Link::new(asked.turn, line, body), tries, sender);
        let work = quietmeter_confine::confined_task(work).map(drop);
        let body = Body::Piped { pieces, _work: AbortOnDropHandle::new(tokio::spawn(work)) };
        Reply { rest: Some(body), pursuit: Some(self), ..reply }
    }

    /// Stops the call unless its answer has ended, and returns the refund ticket if that brings it.
    pub async fn stop(&self) -> Option<RefundTicket> {
        self.call.tell(Resumption::stop).then_some(())?;
        self.call.stopped().await
    }
}

impl Drop for Pursuit {
    fn drop(&mut self) {
        let (call, Ok(runtime)) = (self.call.clone(), tokio::runtime::Handle::try_current()) else {
            return;
        };
        if call.tell(Resumption::stop) {
            runtime.spawn(async move {
                let mut ticket = call.stopped().await;
                while !call.client.pursuits.is_closed() && call.tell(Resumption::stop) {
                    ticket = call.stopped().await;
                }
                if let Some((ticket, payment)) = ticket.zip(call.payment.as_ref()) {
                    payment.settled(ticket).await
                }
            });
        }
    }
}

pub fn owner_in(headers: &HeaderMap) -> Option<GatewayName> {
    GatewayName::parse(headers.get(GATEWAY_HEADER)?.as_bytes())
}

fn upload_time(bytes: usize, rate: u64) -> Duration {
    Duration::from_secs(bytes as u64 / rate)
}

/// For how long a proxy or a tunnel may be carrying an upload that it took at once.
fn hidden_time(bytes: usize) -> Duration {
    upload_time(bytes, limits::PROXIED_UPLOAD).min(limits::ARRIVAL_TIME)
}

/// The request whose reply is being read.
struct Link {
    turn: Turn,
    line: Line,
    /// Until it breaks.
    body: Option<Body>,
}

impl Link {
    fn new(turn: Turn, line: Line, body: Body) -> Self {
        Self { turn, line, body: Some(body) }
    }

    /// The next piece, or `None` at the end. Once the link has broken, this waits for ever.
    async fn next(&mut self, call: &Call) -> Option<Frame<Bytes>> {
        let Self { turn, line, body } = self;
        if let Some(open) = body {
            let frame = tokio::select! {
                biased;
                frame = open.frame() => frame,
                never = call.watch_pongs(line, *turn) => match never {},
                never = call.watch_backlog(line) => match never {},
                () = call.is_in_the_way(line, *turn) => Err(String::new()),
            };
            if let Ok(frame) = frame {
                return frame;
            }
            *body = None;
            call.tell(|it, now| it.closed(*turn, now));
        }
        pending().await
    }
}

impl Call {
    fn tell<T>(&self, news: impl FnOnce(&mut Resumption, Millis) -> T) -> T {
        let mut outcome = None;
        self.machine.send_modify(|machine| outcome = Some(news(machine, now())));
        outcome.expect("it has been called")
    }

    async fn until(&self, holds: impl FnMut(&Resumption) -> bool) {
        let _ = self.machine.subscribe().wait_for(holds).await;
    }

    fn fate(&self, found: Found) -> Fate {
        match (found, &self.payment) {
            (Found::NotSpent, _) => Fate::NotSpent,
            (Found::InProgress, _) => Fate::Running,
            (Found::Settled(ticket, _), Some(it)) if it.has_paid_for_a_run(&ticket) => Fate::Paid,
            _ => Fate::Unpaid,
        }
    }

    /// Passes the body on, each byte once, from whichever link has the answer.
    async fn carry(self: Arc<Self>, mut link: Link, mut tries: Tries, pieces: mpsc::Sender<Piece>) {
        let (mut room, mut unread) = (None, VecDeque::new());
        let last = loop {
            let next = async {
                while room.is_none() {
                    // The tries go on meanwhile, so that the gateway keeps what the app has yet to read.
                    room =
                        timeout(limits::RESUME_TICK, self.room_in(&pieces, &mut unread)).await.ok();
                    self.tell(Resumption::unread);
                }
                link.next(&self).await
            };
            let frame = tokio::select! {
                frame = next => frame,
                got = tries.next() => match got {
                    Ok(Got::Answer(reply)) => {
                        self.adopt(*reply).into_iter().for_each(|new| link = new);
                        continue;
                    }
                    Ok(_) => continue,
                    Err(cause) => break Err(format!("{}: {cause}", link.line.hop.address.url)),
                },
            };
            let mut data = match frame.map(Frame::into_data).transpose() {
                Ok(Some(data)) => data,
                end => {
                    self.tell(|it, _| it.end());
                    break Ok(end.err());
                }
            };
            data.advance(self.tell(|it, now| it.received(data.len(), now)));
            match room.take_if(|_| !data.is_empty()) {
                Some(Some(room)) => {
                    unread.push_back(unread.back().unwrap_or(&0) + data.len() as u64);
                    room.send(Ok(Some(Frame::data(data))))
                }
                Some(None) => return,
                None => {}
            }
        };
        drop((tries, room));
        let has_trailers = matches!(last, Ok(Some(_)));
        // A link that has ended in good order is not reset.
        let _link = last.is_ok().then_some(link);
        if pieces.send(last).await.is_ok() && has_trailers {
            let _ = pieces.send(Ok(None)).await;
        }
    }

    /// Waits until the last piece has been read. A call is settled only once its answer has left its gateway, so
    /// that is taken unread while another call waits for money. `ends` has the offset after each piece that was sent.
    async fn room_in<'a>(
        &self,
        pieces: &'a mpsc::Sender<Piece>,
        ends: &mut VecDeque<u64>,
    ) -> Option<mpsc::Permit<'a, Piece>> {
        let waiting = pieces.max_capacity() - pieces.capacity();
        ends.drain(..ends.len().saturating_sub(waiting));
        let bytes = ends.back().zip(ends.front()).map_or(0, |(last, first)| last - first);
        let frees_money =
            self.kind == Kind::Paid && self.payment.as_ref().is_some_and(|it| it.is_awaited());
        if !frees_money || bytes >= limits::FREEING_BYTES {
            drop(pieces.reserve_many(pieces.max_capacity()).await.ok()?);
        }
        pieces.reserve().await.ok()
    }

    /// Ends once a link should make way for a relay that is stopping, and is the only one. That waits for every
    /// open stream, and meanwhile takes no call. The answer resumes if a relay is back in time.
    async fn is_in_the_way(&self, line: &Line, turn: Turn) {
        loop {
            let (grace, shut_out_at) = (*self.grace.0.lock(), *self.shut_out_at.lock());
            let is_over = grace.zip(shut_out_at).is_some_and(|(it, at)| at.elapsed() >= it);
            if is_over && line.hop.relay.is_some() && !self.machine.borrow().is_mute(turn) {
                return;
            }
            sleep(limits::RESUME_TICK).await;
        }
    }

    fn adopt(&self, reply: Response<Body>) -> Option<Link> {
        let (mut head, body) = reply.into_parts();
        let (asked, line) = (*head.extensions.get::<Resume>()?, head.extensions.remove()?);
        let is_newest = self.tell(|it, now| it.begun(asked, owner_in(&head.headers), now));
        is_newest.then(|| Link::new(asked.turn, line, body))
    }

    /// Sends stops until one is heard, and the refund ticket has come if there is one.
    async fn stopped(self: &Arc<Self>) -> Option<RefundTicket> {
        let mut tries = Tries::new(self);
        loop {
            tokio::select! {
                biased;
                got = tries.next() => if let Got::Ticket(ticket) = got.ok()? {
                    self.tell(|it, _| it.end());
                    return Some(*ticket);
                },
                () = self.until(Resumption::is_over) => return None,
            }
        }
    }

    /// The hop for a try. The first may share a kept connection.
    fn hop_for(&self, Try { number, avoids_the_link, .. }: Try) -> Option<Hop> {
        let mut hops = self.client.gateways.way().ok()?.in_order(Some(self.sector));
        hops.retain(|hop| hop.relay.is_none() || hop.is_hurried);
        let own = self.hop.lock().clone()?;
        // With no relay, the link's hop is the nearest to the answer.
        let is_last = avoids_the_link && own.relay.is_some();
        hops.sort_by_key(|hop| (hop.address == own.address) == is_last);
        let hop = hops.swap_remove(number as usize % hops.len());
        Some(if number == 0 { hop } else { hop.afresh() })
    }

    async fn make(self: Arc<Self>, attempt: Try) -> Option<Got> {
        let patience = if attempt.ask == Ask::Await { Duration::MAX } else { RESUME_TIME };
        let ask = async {
            let hop = &self.hop_for(attempt)?;
            // A try that has waited longer has been overtaken. Chance keeps any call from being first each time.
            let longest = limits::RESUME_PACE.mul_f64(rand::random_range(0.5..1.0));
            let turn = self.client.gateways.pacers.of(hop).turn(hop.hedge);
            // A call with no link has only half a minute to come back.
            let may_wait = attempt.ask == Ask::Resume && self.machine.borrow().has_a_link();
            let paced = if may_wait { Some(timeout(longest, turn).await.ok()?) } else { None };
            let is_busy = || sleep(limits::RESUME_TICK).map(|()| hop.peer.is_busy());
            tokio::select! {
                outcome = self.ask(hop, attempt) => {
                    let has_found = matches!(outcome, Some(Ok(_) | Err(Word::Running(_))));
                    paced.into_iter().for_each(|it| it.end(has_found));
                    outcome
                }
                never = self.watch_queue(attempt.resume.turn, limits::SILENCE / 2, is_busy) => match never {},
            }
        };
        let outcome = timeout(patience, ask).await.ok().flatten();
        let heard = |word| self.tell(|it, now| it.heard(attempt, word, now));
        outcome.unwrap_or(Err(Word::Nothing)).map_err(heard).ok()
    }

    /// `None` unless a gateway has replied.
    async fn ask(
        &self,
        hop: &Hop,
        Try { ask, resume, number, .. }: Try,
    ) -> Option<Result<Got, Word>> {
        let began = Instant::now();
        let channel = self.client.gateways.connect(hop, 0).await;
        let is_refused = channel.is_err() && began.elapsed() < hop.connect_time();
        let since = self.shut_out_at.lock().unwrap_or(began);
        *self.shut_out_at.lock() = is_refused.then_some(since);
        let channel = channel.inspect_err(|_| hop.failed()).ok()?;
        let path = match ask {
            Ask::Resume => RESUME_PATH,
            Ask::Await => AWAIT_PATH,
            Ask::Stop => STOP_PATH,
        };
        let mut request = Request::post(path)
            .header(RESUME_HEADER, resume.to_header())
            .header(TE, "trailers")
            .header(CONNECTION, "te");
        if hop.relay.is_none() {
            request = request.header(CONTENT_LENGTH, 0);
        } else if number >= 2 && ask != Ask::Await {
            request = request.header(URGENT_HEADER, 1);
        }
        // The call may have gone round its sector's gateway, or the way there may be what has failed.
        let sector = if number % 3 == 0 { self.sector } else { any_sector() };
        let (pulse, request) = (channel.line.pulse.clone(), request.body(Bytes::new()).ok()?);
        let line = channel.line.clone();
        let watch = async {
            // It is a link, on which the only copy of the answer may be waiting its turn.
            if ask == Ask::Await {
                tokio::select! {
                    never = self.watch_pongs(&line, resume.turn) => match never {},
                    never = self.watch_backlog(&line) => match never {},
                }
            }
            pulse.lost(hop.hedge).await;
            hop.failed();
            pending::<Infallible>().await
        };
        let moves = || pulse.moves_within(limits::RESUME_TICK);
        let mut reply = tokio::select! {
            biased;
            reply = channel.send(request, Some(sector)) => reply.ok()?,
            never = self.watch_queue(resume.turn, limits::TOUCH_PERIOD, moves) => match never {},
            never = watch => match never {},
        };
        let owner = owner_in(reply.headers());
        // A 503 names a gateway that this hop does not lead to.
        if owner.is_some() && (reply.status() != 503 || reply.headers().contains_key(ANSWER_HEADER))
        {
            *self.hop.lock() = Some(hop.clone());
        }
        if ask != Ask::Stop && reply.headers().contains_key(ANSWER_HEADER) {
            reply.extensions_mut().insert(resume);
            return Some(Ok(Got::Answer(Box::new(reply))));
        }
        let (mut head, body) = reply.into_parts();
        let body = body.whole(&mut head, limits::REFUSAL_BYTES, limits::READ_TIME).await.ok()?;
        Some(match (ticket_in(&head.headers), refusal_in(&body).map(|it| it.code)) {
            (Some(ticket), _) if ask == Ask::Stop => Ok(Got::Ticket(Box::new(ticket))),
            (_, None) if ask == Ask::Stop && head.status.is_success() => Err(Word::Gone),
            (_, Some(Code::InProgress)) => Err(Word::Running(owner)),
            (_, Some(Code::AnswerGone)) => Err(Word::Gone),
            (_, Some(Code::AnswerUnreachable)) => {
                self.tell(|it, _| it.set_out_of_reach(owner.is_some()));
                Err(Word::Missing)
            }
            _ => Err(Word::Nothing),
        })
    }

    async fn look_up(self: Arc<Self>) -> Option<Got> {
        let ((sought, epoch), suspect) = (self.payment.as_ref()?.sought(), self.hop.lock().clone());
        let gateways = &self.client.gateways;
        let hedge = suspect.as_ref().map_or(limits::HEDGE, |it| it.hedge);
        let may_wait = self.machine.borrow().has_a_link();
        let turn = gateways.pacers.look_ups.clone().turn(hedge);
        let _paced = if may_wait { Some(turn.await) } else { None };
        let found = gateways.look_up_besides(suspect.as_ref(), sought, (epoch, epoch));
        let found = found.await.ok();
        self.tell(|it, now| {
            it.looked_up(found.clone().map_or(Fate::Unknown, |it| self.fate(it)), now)
        });
        let Found::Settled(ticket, _) = found? else { return None };
        Some(Got::Ticket(Box::new(ticket)))
    }

    /// Ends if an offer of so many `bytes` should be joined by another at once. Only a spend can be, since the
    /// store lets it run once (S1). If a gateway is silent, its relay has others.
    async fn is_due_a_hedge(
        &self,
        line: &Line,
        bytes: usize,
        is_let_down: impl Future<Output = ()>,
    ) {
        let (Some(payment), hop) = (&self.payment, &line.hop) else { return pending().await };
        let upload = match hop.connector.has_a_proxy_for(&hop.address) {
            true => hidden_time(bytes),
            false => upload_time(bytes.saturating_sub(limits::LARGE_UPLOAD), limits::SLOW_UPLOAD),
        };
        let (gateways, region) = (&self.client.gateways, payment.region());
        let may_hedge = self.hedges.lock().0 < limits::HEDGES;
        let way_out = async { Some(gateways.way_out(hop.region.as_ref()?, self.sector).await) };
        let next = tokio::select! {
            biased;
            () = is_let_down, if may_hedge => hop.clone(),
            other = gateways.way_round(line, upload, (region, self.sector)), if may_hedge => other,
            Some(other) = way_out => other,
            else => return pending().await,
        };
        let mut hedges = self.hedges.lock();
        *hedges = (hedges.0 + 1, Some(next));
    }

    /// Tells the machine when an offer of so many `bytes` should have been answered, and then of its pongs.
    async fn watch_offer(
        &self,
        line: &Line,
        turn: Turn,
        bytes: usize,
        on_doubt: impl Fn(),
    ) -> Infallible {
        let (Line { hop, pulse }, gateways) = (line, &self.client.gateways);
        let silence = if self.kind == Kind::Free { limits::SILENCE / 2 } else { limits::SILENCE };
        let is_mute = async {
            // Whatever is in between may take a whole upload at once. A second one would then halve the
            // pace of the first.
            let is_proxied = hop.connector.has_a_proxy_for(&hop.address);
            let hidden = if is_proxied { hidden_time(bytes) } else { Duration::ZERO };
            let allowance = upload_time(bytes, limits::SLOW_UPLOAD).max(hidden);
            let began = Instant::now();
            let has_arrived = async {
                pulse.has_uploaded(silence).await;
                // So may a tunnel on this machine. A frozen node there looks the same, but answers nothing else.
                while hop.address.is_on_this_machine()
                    && began.elapsed() < hidden_time(bytes)
                    && timeout(silence / 2, Box::pin(gateways.is_reached(hop)))
                        .await
                        .unwrap_or(false)
                {
                    sleep(silence).await;
                }
            };
            timeout(allowance, self.until_relay_is_down(line)).await.is_ok()
                || tokio::select! {
                    () = pulse.lost(hop.hedge) => true,
                    _ = timeout(limits::ARRIVAL_TIME, has_arrived) => false,
                }
        };
        let is_mute = tokio::select! {
            is_mute = is_mute => is_mute,
            () = pulse.dead(|| Box::pin(gateways.probe(hop))) => pulse.has_pings(),
        };
        on_doubt();
        self.tell(|it, now| it.doubt(turn, now));
        if is_mute {
            self.while_mute(line, turn).await;
        }
        self.watch_pongs(line, turn).await
    }

    async fn watch_backlog(&self, line: &Line) -> Infallible {
        loop {
            if line.pulse.has_moved_after(limits::RESUME_TICK).await {
                self.tell(Resumption::crowded);
            }
        }
    }

    /// Puts the next try off while the reply to this one `may_be_queued`, for up to `longest`.
    async fn watch_queue<F: Future<Output = bool>>(
        &self,
        turn: Turn,
        longest: Duration,
        may_be_queued: impl Fn() -> F,
    ) -> Infallible {
        let watch = async {
            loop {
                if may_be_queued().await {
                    self.tell(|it, now| it.queued(turn, now));
                }
            }
        };
        let _: Result<Infallible, _> = timeout(longest, watch).await;
        pending().await
    }

    async fn watch_pongs(&self, line: &Line, turn: Turn) -> Infallible {
        loop {
            if !self.machine.borrow().is_mute(turn) {
                match line.pulse.has_pings() || line.hop.relay.is_none() {
                    true => line.pulse.lost(line.hop.hedge).await,
                    false => Box::pin(self.until_probes_fail(&line.hop)).await,
                }
            }
            self.while_mute(line, turn).await;
        }
    }

    /// `fetch` has no pings, so a new request to the relay stands for one. That is made only once tries go unanswered.
    async fn until_probes_fail(&self, relay: &Hop) {
        loop {
            self.until(Resumption::is_unheard).await;
            let probe = timeout(limits::DEAD_TIME, self.client.gateways.probe(relay)).await;
            if probe.is_err() && self.machine.borrow().is_unheard() {
                return;
            }
            sleep(limits::SILENCE).await;
        }
    }

    async fn while_mute(&self, Line { hop, pulse }: &Line, turn: Turn) {
        pulse.retire();
        if hop.peer.is_busy() && pulse.answers(limits::SILENCE).await {
            return self.tell(|it, now| it.set_mute(turn, false, now));
        }
        hop.failed();
        self.tell(|it, now| it.set_mute(turn, true, now));
        while !pulse.answers(limits::RESUME_TICK).await {}
        self.tell(|it, now| it.set_mute(turn, false, now));
    }

    /// For an upload that may be hidden in a proxy, with the connection's pings behind it. It ends once
    /// the relay is silent on a new connection too, while another relay shows that the line is free.
    async fn until_relay_is_down(&self, Line { hop, pulse }: &Line) {
        let gateways = &self.client.gateways;
        if !pulse.has_pings() || !hop.connector.has_a_proxy_for(&hop.address) {
            return pending().await;
        }
        let is_overtaken = || async {
            sleep(limits::PROXIED_HEDGE).await;
            let others = gateways.shuffled().into_iter().flatten();
            for other in others.filter(|other| other.address != hop.address) {
                let began = Instant::now();
                if gateways.is_reached(&other).await {
                    return sleep(2 * began.elapsed()).await;
                }
            }
            pending().await
        };
        loop {
            pulse.is_mute(limits::PROXIED_HEDGE).await;
            tokio::select! {
                biased;
                () = Box::pin(gateways.probe(hop)) => {}
                () = Box::pin(is_overtaken()) => return,
            }
        }
    }
}

enum Got {
    Answer(Box<Response<Body>>),
    Ticket(Box<RefundTicket>),
}

/// The requests about a call that are under way, beside its offers and its link.
struct Tries {
    call: Arc<Call>,
    open: FuturesUnordered<BoxFuture<'static, Option<Got>>>,
    news: watch::Receiver<Resumption>,
    /// A task that carried the answer may run a moment longer, and must not take the stops with it.
    are_stops: bool,
}

impl Tries {
    fn new(call: &Arc<Call>) -> Self {
        let (news, are_stops) = (call.machine.subscribe(), call.machine.borrow().is_stopping());
        Self { call: call.clone(), open: FuturesUnordered::new(), news, are_stops }
    }

    /// Does what the machine says, until that brings something or it gives up. Nothing is lost if this
    /// future is dropped.
    async fn next(&mut self) -> Result<Got, &'static str> {
        let Self { call, open, news, are_stops } = self;
        let poll = |it: &mut Resumption, now| {
            it.set_owed(call.debt.0.load(Relaxed));
            (it.is_stopping() == *are_stops).then(|| it.poll(now))?
        };
        loop {
            while let Some(action) = call.tell(poll) {
                open.push(match action {
                    Action::Send(attempt) => call.clone().make(attempt).boxed(),
                    Action::LookUp => call.clone().look_up().boxed(),
                    Action::GiveUp(cause) => return Err(cause),
                });
            }
            let pause = news.borrow_and_update().pause();
            tokio::select! {
                biased;
                Some(got) = open.next() => if let Some(got) = got {
                    return Ok(got);
                },
                _ = news.changed() => {}
                () = sleep(pause) => {}
            }
        }
    }
}

/// Offers that are overdue, and stay open while their request is sent again. Any of them may still be
/// the one that a gateway runs.
pub struct Overdue<'a>(mpsc::UnboundedSender<BoxFuture<'a, Option<Reply>>>);

impl<'a> Overdue<'a> {
    /// The future carries the offers on, and ends with the first answer that any of them brings.
    pub fn new() -> (Self, impl Future<Output = Option<Reply>>) {
        let (offers, mut kept) = mpsc::unbounded_channel();
        let ended = stream::poll_fn(move |context| kept.poll_recv(context));
        let mut replies = ended.buffer_unordered(usize::MAX).filter_map(std::future::ready);
        (Self(offers), async move { replies.next().await })
    }

    /// The outcome of an offer, or `None` once it tells its argument that it is overdue. From then on only
    /// an `answer` in its outcome counts. Whatever else it hears, a later offer hears too.
    pub async fn attend<F: Future + Send + 'a>(
        &self,
        begin: impl FnOnce(Arc<Notify>) -> F,
        answer: fn(F::Output) -> Option<Reply>,
    ) -> Option<F::Output> {
        let is_overdue = Arc::new(Notify::new());
        let mut work = Box::pin(begin(is_overdue.clone()));
        tokio::select! {
            biased;
            outcome = &mut work => return Some(outcome),
            () = is_overdue.notified() => {}
        }
        let _ = self.0.send(work.map(answer).boxed());
        None
    }
}
