//! An answer as it arrives, and the refund ticket that comes with it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use quietmeter_client::pursuit::{Debt, Grace, Pursuit};
use quietmeter_client::reply::{Reply, is_event_stream, media_type};
use quietmeter_meter::Tokens;
use quietmeter_protocol::api::{
    ANSWER_HEADER, CHARGE_HEADER, ESTIMATED, LENGTH_HEADER, TOKENS_HEADER, WHOLE,
};
use quietmeter_protocol::{Epoch, Money, RefundTicket, STALL_TIME};
use quietmeter_wallet_core::after;
use quietmeter_wallet_core::answer::{CapWatch, TicketFilter};
use quietmeter_wallet_core::error::{Error, HOW_TO_COLLECT, Result};
use quietmeter_wallet_core::once::Bill;
use quietmeter_wallet_core::request::conversations::Listener;
use quietmeter_wallet_core::request::rpc::{Ids, Listening, Restorer};
use quietmeter_wallet_core::stored::history::Remarks;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::now;
use crate::limits;
use crate::net::Body;
use crate::net::gateways::{Found, ticket_in};
use crate::pay::bookmark::Bookmark;
use crate::pay::collect::refund_of;
use crate::pay::money::{Decided, Held, Sent};
use crate::pay::record::Record;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;

/// How often a silent stream that only listens looks whether it is over.
const LISTENING_PERIOD: Duration = Duration::from_millis(250);

/// What a call cost.
#[derive(Clone, Debug)]
pub struct Receipt {
    pub reserve: Money,
    pub charge: Money,
    /// The gateway said that its backend had not counted all that was charged for. It says so at
    /// the end of an answer, so a call that was stopped or cut off is never marked.
    pub estimated: bool,
    /// What the backend counted, if the gateway said so at the end of the answer.
    pub tokens: Option<Tokens>,
    /// The nano-dollars that are left, with the reserves of other calls under way.
    pub balance: u64,
    pub ticket: RefundTicket,
}

enum Payment {
    Free,
    Open(Sent),
    /// An earlier try has paid, and the refund ticket may have come. One of 0.5.0's has left no bill.
    Earlier(Box<(Option<Bill>, Option<RefundTicket>)>),
    Done(Box<(Receipt, Decided)>),
}

/// The backend's answer, which goes on by itself when a connection or a relay fails. Dropping it stops
/// the call: see [`Wallet::finish_stops`].
pub struct Answer {
    pub status: StatusCode,
    /// Those that are safe for an app to see and act on.
    pub headers: HeaderMap,
    pub(crate) bookmark: Option<Bookmark>,
    wallet: Wallet,
    start: Bytes,
    rest: Option<Body>,
    pursuit: Option<Pursuit>,
    filter: Option<TicketFilter>,
    restorer: Option<Restorer>,
    /// With a `restorer`, what its calls cost if none is served.
    base_fee: Money,
    listener: Option<Listener>,
    cap: Option<CapWatch>,
    payment: Payment,
    /// What an open one has cost, if its refund ticket has come and cannot be saved.
    unsaved: Option<Box<Receipt>>,
    /// From the reply's head.
    remarks: Remarks,
    /// The gateway had all of the reply before it sent any, so the refund ticket is close behind.
    is_whole: bool,
    /// The bytes of the body that have yet to arrive, if the gateway has said how long it is.
    awaited_bytes: Option<usize>,
    is_read: bool,
    is_a_models: bool,
    /// Its model may do more than answer, as when the backend runs a tool.
    may_act: bool,
    /// Until the body has been given out, if a repeat could collect it.
    record: Option<Box<Record>>,
    is_collected: bool,
    /// Keeps the lane of a paid call until its refund is saved.
    lease: Option<WhileRead>,
}

/// Whether the body is one JSON document, of which a part is of no use.
fn is_json(headers: &HeaderMap) -> bool {
    let name = media_type(headers);
    name == b"application/json" || name.ends_with(b"+json") && name != b"application/stream+json"
}

fn says_estimated(fields: &HeaderMap) -> bool {
    fields.get(CHARGE_HEADER).is_some_and(|value| value == ESTIMATED)
}

impl Answer {
    pub(crate) async fn new(wallet: &Wallet, reply: Reply, sent: Option<Sent>) -> Self {
        Self::with(wallet, reply, sent.map_or(Payment::Free, Payment::Open), None).await
    }

    pub(super) async fn paid(
        wallet: &Wallet,
        reply: Reply,
        sent: Sent,
        record: Option<Record>,
    ) -> Self {
        Self::with(wallet, reply, Payment::Open(sent), record).await
    }

    /// One that an earlier try has paid for.
    pub(super) async fn collected(
        wallet: &Wallet,
        reply: Reply,
        bill: Option<Bill>,
        record: Record,
    ) -> Self {
        Self::with(wallet, reply, Payment::Earlier((bill, None).into()), Some(record)).await
    }

    async fn with(wallet: &Wallet, reply: Reply, payment: Payment, record: Option<Record>) -> Self {
        let said = |name| reply.head.headers.get(name).map(|value| value.as_bytes());
        let mut answer = Self {
            remarks: Remarks {
                estimated: says_estimated(&reply.head.headers),
                tokens: said(TOKENS_HEADER).and_then(Tokens::parse),
            },
            is_whole: said(ANSWER_HEADER) == Some(WHOLE.as_bytes()),
            awaited_bytes: said(LENGTH_HEADER)
                .and_then(|it| str::from_utf8(it).ok()?.parse::<usize>().ok())
                .map(|length| length.saturating_sub(reply.start.len())),
            status: reply.head.status,
            bookmark: is_event_stream(&reply.head.headers)
                .then(|| Bookmark::of(&reply.head))
                .flatten(),
            filter: is_event_stream(&reply.head.headers).then(TicketFilter::default),
            cap: CapWatch::new(&reply.head.headers),
            headers: reply.head.headers,
            wallet: wallet.clone(),
            start: reply.start,
            rest: reply.rest,
            pursuit: reply.pursuit,
            restorer: None,
            base_fee: Money::ZERO,
            listener: None,
            is_read: false,
            is_a_models: false,
            may_act: true,
            record: record.map(Box::new),
            is_collected: matches!(payment, Payment::Earlier(_)),
            payment,
            unsaved: None,
            lease: None,
        };
        answer.offered(ticket_in(&answer.headers)).await;
        answer
    }

    /// For a paid call, on a route for models or another.
    pub(super) fn of_a_call(self, is_a_models: bool, may_act: bool) -> Self {
        Self { is_a_models, may_act, ..self }
    }

    /// For one that has just been paid for.
    pub(super) fn holding(mut self, lease: Held) -> Self {
        let is_open = matches!(self.payment, Payment::Open(_));
        // Its call is not settled before all of it has left the gateway, so a document that is not
        // read yet would keep its lane from the app's next call.
        if is_open && !self.is_whole && is_json(&self.headers) {
            self = self.read_ahead();
        }
        let lease = match &self.payment {
            // A model's answer is settled only at its end.
            Payment::Open(sent) => {
                let spent = (!self.is_a_models).then(|| (self.wallet.clone(), sent.claim.epoch));
                Some(WhileRead::new(lease, spent))
            }
            _ => None,
        };
        Self { lease, ..self }
    }

    /// Takes the body from the network whether or not it is read, since a backend may not wait.
    pub(crate) fn read_ahead(mut self) -> Self {
        self.rest = self.rest.map(Body::read_ahead);
        self
    }

    fn grace(&self) -> Grace {
        self.pursuit.as_ref().map(Pursuit::grace).unwrap_or_default()
    }

    pub(crate) fn debt(&self) -> Debt {
        self.pursuit.as_ref().map(Pursuit::debt).unwrap_or_default()
    }

    /// For a `HEAD`, which is sent as a `GET`.
    pub(crate) fn without_body(self) -> Self {
        Self { start: Bytes::new(), rest: None, pursuit: None, ..self }
    }

    pub(crate) fn heard_by(self, listener: Option<Listener>) -> Self {
        Self { listener, ..self }
    }

    pub(crate) fn restoring(mut self, mut ids: Ids, base_fee: Money) -> Self {
        ids.begin(self.status, &mut self.headers);
        self.headers.remove(CONTENT_LENGTH);
        (self.restorer, self.base_fee) = (Some(Restorer::new(ids)), base_fee);
        self.let_off_if_unpaid();
        self
    }

    fn let_off_if_unpaid(&self) {
        let is_unpaid = matches!(&self.payment, Payment::Done(it) if it.0.charge <= self.base_fee);
        self.restorer.iter().filter(|_| is_unpaid).for_each(Restorer::let_off);
    }

    /// The next piece of the body, as soon as it arrives.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let chunk = self.chunk_before_ticket().await?;
        if chunk.is_none() {
            self.read_ticket().await;
        }
        Ok(chunk)
    }

    /// The same, but the end does not wait for the refund ticket, which comes a round trip between regions
    /// later. Call [`Self::receipt`] afterwards, as in a task of its own.
    pub async fn chunk_before_ticket(&mut self) -> Result<Option<Bytes>> {
        self.lease.iter().for_each(|lease| lease.set_awaited(true));
        let chunk = self.restored_piece().await;
        self.lease.iter().for_each(|lease| lease.set_awaited(false));
        let chunk = match chunk {
            Ok(chunk) => chunk,
            Err(cause) => return Err(Box::pin(self.lose(cause)).await),
        };
        // Only a restorer holds anything back for the end.
        let is_last = self.start.is_empty() && self.has_arrived() && self.restorer.is_none();
        self.is_read = chunk.is_none() || is_last;
        self.is_read.then(|| self.close_the_record());
        let is_events = is_event_stream(&self.headers);
        if let Some(listener) = self.listener.as_mut().filter(|_| chunk.is_some()) {
            listener.hear(chunk.as_deref(), is_events);
        }
        if let Some(mut listener) = self.listener.take_if(|_| self.is_read) {
            listener.hear(None, is_events);
        }
        Ok(chunk)
    }

    /// Leaves an answer that is out of reach to the call's repeat, and has the `cause` of its break say so.
    async fn lose(&mut self, mut cause: Error) -> Error {
        if let (Some(record), Error::Interrupted(words)) = (&self.record, &mut cause)
            && let Some(trail) = record.trail_if_put_off()
            && record.lose(Some(trail)).await
        {
            *words += &format!(". {HOW_TO_COLLECT}");
        }
        self.close_the_record();
        cause
    }

    fn close_the_record(&mut self) {
        self.record.take().map(|mut record| record.leave_the_trail());
    }

    async fn restored_piece(&mut self) -> Result<Option<Bytes>> {
        loop {
            let piece = match self.restorer.as_ref().and_then(Restorer::listening) {
                Some(listening) => Box::pin(self.next_piece_of(&listening)).await?,
                None => self.next_piece().await?,
            };
            let Some(restorer) = &mut self.restorer else { return Ok(piece) };
            let restored = restorer.feed(piece.as_deref())?;
            if !restored.is_empty() || piece.is_none() {
                return Ok(Some(restored).filter(|restored| !restored.is_empty()));
            }
        }
    }

    /// Ends a stream that only listens, in good order, once it is over.
    async fn next_piece_of(&mut self, listening: &Listening) -> Result<Option<Bytes>> {
        let (grace, debt) = (self.grace(), self.debt());
        let is_over = async {
            while !listening.is_over() {
                grace.set(listening.is_idle().then_some(limits::LISTENERS_GRACE));
                debt.set(listening.is_owed());
                sleep(LISTENING_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            () = is_over => (self.start, self.rest, self.pursuit) = (Bytes::new(), None, None),
            piece = self.next_piece() => return (grace.set(None), piece).1,
        }
        Ok(None)
    }

    /// Whether the last piece of the body has been given out.
    #[doc(hidden)]
    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// Whether all of the body has arrived, whatever has become of the refund ticket.
    fn has_arrived(&self) -> bool {
        self.rest.is_none()
            || self.awaited_bytes == Some(0)
            || self.filter.as_ref().is_some_and(TicketFilter::has_ended)
    }

    async fn read_frame(&mut self) -> Result<()> {
        let Some(body) = &mut self.rest else { return Ok(()) };
        let ticket = match body.frame().await.map_err(Error::Interrupted)? {
            None => {
                self.remarks = self.remarks();
                self.start = self.filter.take().map(TicketFilter::finish).unwrap_or_default();
                self.rest = None;
                None
            }
            Some(frame) => match (frame.into_data(), &mut self.filter) {
                (Ok(data), Some(filter)) => {
                    let ticket;
                    (self.start, ticket) = filter.feed(&data);
                    ticket
                }
                (Ok(data), None) => {
                    self.awaited_bytes = self.awaited_bytes.map(|it| it.saturating_sub(data.len()));
                    self.start = data;
                    None
                }
                (Err(frame), _) => {
                    self.remarks.estimated |= frame.trailers_ref().is_some_and(says_estimated);
                    frame.trailers_ref().and_then(ticket_in)
                }
            },
        };
        self.offered(ticket).await;
        Ok(())
    }

    /// Reads what follows a body that has arrived. If that fails, the ticket can still be looked up.
    async fn read_ticket(&mut self) {
        self.lease.iter().for_each(|lease| lease.set_awaited(true));
        while self.rest.is_some() {
            if self.read_frame().await.is_err() {
                self.rest = None;
            }
        }
        self.start.clear();
        self.lease.iter().for_each(|lease| lease.set_awaited(false));
    }

    async fn next_piece(&mut self) -> Result<Option<Bytes>> {
        while self.start.is_empty() {
            if self.has_arrived() {
                return Ok(None);
            }
            self.read_frame().await?;
        }
        if let Some(CapWatch { tokens, .. }) = self.cap.take_if(|cap| cap.is_cut_in(&self.start)) {
            self.wallet.home.options.say(format_args!(
                "the answer was cut off at {tokens} tokens, a cap that the provider set because the \
                 request named none or a higher one"
            ));
        }
        Ok(Some(std::mem::take(&mut self.start)))
    }

    /// The rest of the body.
    pub async fn bytes(&mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    /// Whether the route has no price, so that there will be no receipt.
    pub fn is_free(&self) -> bool {
        matches!(self.payment, Payment::Free)
    }

    /// Whether an earlier try has paid for it.
    pub(crate) fn is_collected(&self) -> bool {
        self.is_collected
    }

    #[doc(hidden)]
    pub fn is_a_models_stream(&self) -> bool {
        self.is_a_models && is_event_stream(&self.headers)
    }

    /// Whether this is a failure after which a repeat is advised against, as when the gateway lost its
    /// backend's reply. A model that fails costs only the base fee, and running it again does no harm.
    #[doc(hidden)]
    pub fn is_of_a_job_that_may_have_run(&self) -> bool {
        let is_final = self.headers.get("x-should-retry").is_some_and(|it| it == "false");
        // So it is when the backend has refused the gateway's key.
        let cost_nothing =
            self.is_free() || self.receipt_so_far().is_some_and(|it| it.charge == Money::ZERO);
        self.status == StatusCode::BAD_GATEWAY
            && is_final
            && !cost_nothing
            && (self.may_act || !self.is_a_models)
    }

    /// How long a proxy should read on before it sends the head, once it has `bytes` of the body.
    /// A reply that breaks off can then be an error. But the app hears nothing meanwhile, and one that
    /// gives up has paid for nothing.
    #[doc(hidden)]
    pub fn holding_time(&self, bytes: usize, wants_the_cost: bool) -> Option<Duration> {
        let is_a_document = self.is_whole
            || is_json(&self.headers)
            || (wants_the_cost && self.awaited_bytes.is_some());
        if self.is_free() || !is_a_document || bytes >= limits::HELD_REPLY_BYTES {
            return None;
        }
        // A short, whole reply is one piece. JSON-RPC is held for its ids anyway.
        let is_short = self.is_whole && bytes < limits::SHORT_REPLY_BYTES;
        let is_held_to_its_end = is_short || self.restorer.is_some();
        Some(if is_held_to_its_end { limits::LONGEST_SILENCE } else { limits::HELD_REPLY_TIME })
    }

    #[doc(hidden)]
    pub fn receipt_so_far(&self) -> Option<Receipt> {
        match &self.payment {
            Payment::Done(done) => Some(done.0.clone()),
            _ => self.unsaved.as_deref().cloned(),
        }
    }

    /// Waits until the refund is saved. Stops the call first if the body has not been read.
    pub async fn receipt(mut self) -> Result<Receipt> {
        Ok(self.finish().await?.0)
    }

    /// Collects the ticket of a body that has arrived in a task of its own, which [`Wallet::finish_stops`]
    /// waits for. So do the history and the balance, in any process.
    #[doc(hidden)]
    pub fn collect_later(mut self, then: impl FnOnce(Option<Receipt>) + Send + 'static) {
        let (tasks, due) = (self.wallet.pursuits.clone(), self.wallet.tickets_due.one_more());
        tasks.spawn(async move {
            // Whoever next needs the lane looks the ticket up if this fails.
            let _ = self.collect_refund().await;
            then(self.receipt_so_far());
            drop((self, due));
        });
    }

    /// Reads a short answer to its end, and says how its spend was settled.
    pub(crate) async fn settled(mut self) -> Result<Decided> {
        let _ = timeout(limits::READ_TIME, self.bytes()).await;
        Ok(self.finish().await?.1)
    }

    /// Stops the call unless it has ended, and fetches the refund ticket unless it has come.
    #[doc(hidden)]
    pub async fn collect_refund(&mut self) -> Result<()> {
        if self.has_arrived() {
            self.read_ticket().await;
        }
        (self.rest, self.record) = (None, None);
        if let Payment::Earlier(earlier) = &self.payment
            && let (Some(bill), offered) = (**earlier).clone()
        {
            let stopped = async { Box::pin(self.pursuit.as_ref()?.stop()).await }.await;
            let ticket = Box::pin(refund_of(&self.wallet, bill, offered.or(stopped))).await?;
            let balance = self.wallet.home.state.snapshot().await?.history.left();
            let is_own = ticket.refund.salt == bill.salt;
            let receipt = self.receipt_for(ticket, bill.reserve, is_own, balance);
            self.payment = Payment::Done(Box::new((receipt, Decided::default())));
        } else if let Payment::Open(sent) = &self.payment {
            let sent = sent.clone();
            self.lease.iter().for_each(|lease| lease.set_awaited(true));
            let deadline = after(now(), limits::SETTLE_TIME);
            if let Some(pursuit) = &self.pursuit
                && let Some(ticket) = Box::pin(pursuit.stop()).await
            {
                self.absorb(ticket).await?;
            } else if let Found::Settled(ticket, _) = self
                .wallet
                .home
                .gateways
                .await_decision(sent.sought(), sent.claim.epoch, deadline)
                .await?
            {
                self.absorb(ticket).await?;
            }
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<(Receipt, Decided)> {
        self.collect_refund().await?;
        match std::mem::replace(&mut self.payment, Payment::Free) {
            Payment::Done(done) => Ok(*done),
            Payment::Open(..) => Err(Error::Unsettled),
            Payment::Earlier(_) => Err(Error::Input(
                "an earlier release has paid for this answer, and the history has its charge"
                    .into(),
            )),
            Payment::Free => Err(Error::Input("a free call has no receipt".into())),
        }
    }

    /// A bad ticket must not cost the answer. The real one is fetched when the answer is over.
    async fn offered(&mut self, ticket: Option<RefundTicket>) {
        let Some(ticket) = ticket else { return };
        if let Payment::Earlier(earlier) = &mut self.payment {
            return earlier.1 = Some(ticket);
        }
        if let Err(cause) = self.absorb(ticket).await {
            self.wallet.home.options.say(cause);
        }
    }

    fn remarks(&self) -> Remarks {
        let Remarks { estimated, tokens } = self.remarks;
        let Some(stream) = &self.filter else { return self.remarks };
        Remarks { estimated: estimated || stream.is_estimate, tokens: tokens.or(stream.tokens) }
    }

    /// Unless the `ticket` `is_own`, another spend has won and this one was free.
    fn receipt_for(
        &self,
        ticket: RefundTicket,
        reserve: Money,
        is_own: bool,
        balance: u64,
    ) -> Receipt {
        let Remarks { estimated, tokens } = self.remarks();
        let charge = reserve.saturating_sub(if is_own { ticket.refund.amount } else { reserve });
        Receipt { reserve, charge, estimated, tokens, balance, ticket }
    }

    async fn absorb(&mut self, ticket: RefundTicket) -> Result<()> {
        let Payment::Open(sent @ Sent { claim, .. }) = &self.payment else { return Ok(()) };
        let (settled, funds) = sent.absorb(ticket.clone(), Some(self.remarks())).await?;
        let is_a_calls = settled.own.as_ref().is_some_and(|own| own.purpose.is_call());
        // A call that has started at its home is free if another spend of its ticket wins the spread shard (H5).
        let is_own = ticket.refund.salt == claim.salt || is_a_calls;
        let mut receipt = self.receipt_for(ticket, claim.reserve, is_own, 0);
        let funds = match funds {
            Ok(funds) => funds,
            Err(cause) => {
                let left = self.wallet.home.state.snapshot().await?.history.left();
                receipt.balance = left.saturating_sub(receipt.charge.nanos());
                self.unsaved = Some(receipt.into());
                return Err(cause);
            }
        };
        is_a_calls
            .then(|| self.wallet.warnings.about_funds(&self.wallet.home, funds, claim.reserve));
        receipt.balance = funds.left;
        self.payment = Payment::Done(Box::new((receipt, settled)));
        self.lease = None;
        self.let_off_if_unpaid();
        self.pursuit.iter().for_each(Pursuit::settled);
        Ok(())
    }
}

/// The lease of a call whose answer has begun.
///
/// The refund ticket comes at the end of the answer, so an app that stops reading would keep the lane
/// locked long after the call was settled. The lease is then given up, and whoever needs the lane
/// looks its ticket up, unless that comes with the answer first. So it is when a gateway settles a long
/// reply before its end (A8), as those of the last release do at a switch.
struct WhileRead {
    shared: Arc<Mutex<Shared>>,
    _timer: AbortOnDropHandle<()>,
}

struct Shared {
    lease: Option<Held>,
    /// `None` while the app is waiting for more.
    unread_since: Option<Instant>,
}

impl WhileRead {
    /// `spent` has the epoch of its spend, if the reply may be such a one.
    pub fn new(lease: Held, spent: Option<(Wallet, Epoch)>) -> Self {
        let shared = Shared { lease: Some(lease), unread_since: Some(Instant::now()) };
        let shared = Arc::new(Mutex::new(shared));
        let timer = tokio::spawn(release_once_unread(Arc::downgrade(&shared), spent));
        Self { shared, _timer: AbortOnDropHandle::new(timer) }
    }

    pub fn set_awaited(&self, is_awaited: bool) {
        self.shared.lock().unread_since = (!is_awaited).then(Instant::now);
    }
}

async fn release_once_unread(shared: Weak<Mutex<Shared>>, spent: Option<(Wallet, Epoch)>) {
    let began = Instant::now();
    loop {
        sleep(limits::UNREAD_TIME).await;
        let mut is_due = false;
        if let Some((wallet, epoch)) = &spent {
            let state = wallet.home.state.snapshot().await;
            is_due = began.elapsed() > STALL_TIME
                || state.is_ok_and(|it| it.generation() > it.schedule.of(*epoch));
        }
        let Some(shared) = shared.upgrade() else { return };
        let mut shared = shared.lock();
        if is_due || shared.unread_since.is_some_and(|since| since.elapsed() >= limits::UNREAD_TIME)
        {
            return shared.lease.take().iter().for_each(Held::let_go);
        }
    }
}
