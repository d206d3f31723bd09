//! Gets one spend to a gateway. [`Delivery`] keeps count of what may have become of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use http::{HeaderValue, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_client_core::delivery::{Delivery, Heard};
use quietmeter_client_core::request::Request;
use quietmeter_protocol::api::{
    AGAIN_HEADER, ANSWER_HEADER, Code, DETOUR_HEADER, ErrorDetail, PAGES_PATH, asks_for_relief,
};
use quietmeter_protocol::notes::Version;
use quietmeter_protocol::{RefundTicket, Resume, Spend, quoted};
use tokio::sync::Notify;

use crate::net::Body;
use crate::net::gateways::{
    Channel, Found, Gateways, Sought, lift_ticket, refusal_in, retry_after, stranger, ticket_in,
};
use crate::net::round::{Miss, persist};
use crate::net::sealed::{Authentic, was_shed};
use crate::net::silence::Passage;
use crate::net::turns::Turn;
use crate::net::way::Hop;
use crate::platform::now;
use crate::pursuit::{Overdue, Pursuit};
use crate::reply::{Reply, is_event_stream};
use crate::{Error, Result, limits};

/// Whoever has made a spend.
pub trait Spender: Sync {
    /// Makes the spend durable (C11). If this returns false, it must not leave.
    fn save(&self) -> impl Future<Output = Result<bool>> + Send;
    /// Comes before each offer.
    fn leaves(&self);
    /// Its ticket's home may have let it down.
    fn missed(&self);
    /// Whether the owner's consent covers a gateway's own `rates`.
    fn agrees_to(
        &self,
        request: &Request,
        rates: &quoted::Rates,
    ) -> impl Future<Output = Result<bool>> + Send;
}

/// A spend, and how it may travel.
#[derive(Clone, Copy)]
pub struct Parcel<'a> {
    pub request: &'a Request,
    pub spend: &'a Spend,
    pub sought: Sought,
    /// That of its ticket's home, if it has one.
    pub region: Option<&'a str>,
    /// At a scarce model. Its relay is tried first, wherever the ticket's home is.
    pub turn: Option<&'a Turn>,
    /// It runs a backend.
    pub is_a_call: bool,
    pub is_a_payout: bool,
    /// Its call can take another ticket for as long as this has not left.
    pub is_first: bool,
    /// An earlier spend of the ticket that is running is not waited for.
    pub steps_aside: bool,
}

/// How a delivery has ended, unless with an error.
pub enum Ending {
    /// The spend was accepted, and this is the start of its answer.
    Answered(Reply),
    /// The ticket had been spent already, by this spend or another. Nothing has checked this refund ticket.
    Spent(RefundTicket),
    /// A gateway says that the ticket was paid out.
    PaidOut(ErrorDetail),
    /// An earlier spend of the ticket is running.
    SteppedAside,
    /// It has not left, and its call should take another ticket.
    Withheld,
}

/// What came back for one offer.
enum Said {
    Reply(Reply),
    Spent(RefundTicket),
    Refusal(ErrorDetail, Duration),
}

/// Whether a gateway has refused a spend for the version that the last release does not read.
fn awaits_an_upgrade(refusal: &ErrorDetail) -> bool {
    let words = format!("format version {},", Version::Four as u8);
    refusal.code == Code::InvalidSpend && refusal.message.contains(&words)
}

pub struct Courier<'a, S> {
    gateways: &'a Gateways,
    spender: S,
    parcel: Parcel<'a>,
    delivery: Mutex<Delivery>,
    /// The URL of each offer so far.
    offered_to: Mutex<Vec<String>>,
    /// The request, under the highest rates that have been agreed to.
    request: Mutex<Request>,
    /// How many gateways have asked for higher ones.
    rises: AtomicUsize,
    pursuit: Pursuit,
}

impl<'p, S: Spender> Courier<'p, S> {
    pub fn new(
        gateways: &'p Gateways,
        spender: S,
        parcel: Parcel<'p>,
        delivery: Delivery,
        pursuit: Pursuit,
    ) -> Self {
        let (request, (offered_to, rises)) =
            (Mutex::new(parcel.request.clone()), Default::default());
        Self {
            gateways,
            spender,
            parcel,
            delivery: delivery.into(),
            offered_to,
            request,
            rises,
            pursuit,
        }
    }

    /// Offers the spend until it has an ending. An answer goes on by itself when its connection fails.
    pub async fn deliver(self) -> (Result<Ending>, Delivery) {
        let (ending, delivery) = (Box::pin(self.run()).await, self.delivery());
        if let Ok(Ending::Answered(reply)) = ending {
            return (Ok(Ending::Answered(self.pursuit.follow(reply))), delivery);
        }
        self.pursuit.end();
        (ending, delivery)
    }

    fn delivery(&self) -> Delivery {
        *self.delivery.lock()
    }

    async fn run(&self) -> Result<Ending> {
        let (overdue, late_reply) = Overdue::new();
        let offers = async {
            let outcome = self.persist(&overdue).await;
            // A barred ticket has no claim on its spread shard, so no gateway that can be reached is running it.
            let is_barred =
                matches!(&outcome, Err(Error::Refused(it)) if it.code == Code::TicketBarred);
            if outcome.is_err() && !is_barred {
                self.pursuit.lost().await;
            }
            outcome
        };
        tokio::select! {
            biased;
            outcome = offers => outcome,
            Some(reply) = late_reply => Ok(Ending::Answered(reply)),
            reply = self.pursuit.found() => {
                Ok(Ending::Answered(Reply::begun(reply)))
            }
        }
    }

    async fn persist<'a>(&'a self, overdue: &Overdue<'a>) -> Result<Ending> {
        let (Parcel { region, turn, spend, .. }, gateways) = (self.parcel, self.gateways);
        let (nullifier, is_first) =
            (self.parcel.sought.nullifier, self.parcel.is_first && turn.is_none());
        // Once its spend has left, a call would have to wait until a lost home is closed (F17).
        let detour = || (self.spender.missed(), Ending::Withheld).1;
        let mut lead = turn.map(|it| it.relay.clone());
        if let Some(region) = region.filter(|_| is_first) {
            match tokio::join!(
                self.save(),
                gateways.passage_to(spend.home(), region, nullifier.sector())
            ) {
                (Err(cause), _) => return Err(cause),
                (Ok(false), _) => return Ok(Ending::Withheld),
                (_, Passage::Shut) => return Ok(detour()),
                (_, Passage::By(relay)) => lead = Some(relay),
                (_, Passage::Unquestioned) => {}
            }
        }
        let lead = Mutex::new(lead);
        let round = || {
            let mut round = gateways.for_spend(nullifier, region)?;
            lead.lock().take().into_iter().for_each(|relay| round.try_next(relay));
            Ok(round)
        };
        let attempt = |hop: Hop| async move {
            let is_astray = region.is_some_and(|it| !hop.is_in(it) || !hop.is_hurried);
            if is_astray && is_first && !self.delivery().has_left() {
                return Ok(Ok(detour()));
            }
            match self.try_at(&hop, overdue).await {
                Ok(Err(miss)) => {
                    Err((self.blames_its_home(&miss).then(|| self.spender.missed()), miss).1)
                }
                Ok(Ok(outcome)) => Ok(Ok(outcome)),
                Err(cause) => Ok(Err(cause)),
            }
        };
        let again =
            |asked| self.delivery().pause(asked, now()).filter(|_| !self.pursuit.is_put_off());
        match persist(round, attempt, again).await {
            Ok(outcome) => outcome,
            Err(cause) if self.delivery().is_unanswered() => {
                gateways.options.say(cause);
                Err(Error::Unsettled)
            }
            Err(cause) => Err(cause),
        }
    }

    /// Whether new calls should keep away from the ticket's home, if it has one (F17).
    fn blames_its_home(&self, miss: &Miss) -> bool {
        match miss {
            Miss::Refused(detail, _) => {
                matches!(detail.code, Code::ShardUnavailable | Code::Overloaded)
            }
            Miss::Hedged(_) => false,
            _ => self.delivery().has_left() || !self.parcel.is_first,
        }
    }

    /// The inner error is this hop's alone, and the outer one ends the delivery.
    async fn try_at<'a>(
        &'a self,
        hop: &Hop,
        overdue: &Overdue<'a>,
    ) -> Result<Result<Ending, Miss>> {
        let (Parcel { request, spend, sought, .. }, gateways) = (self.parcel, self.gateways);
        if self.pursuit.is_cut_off() {
            return Ok(Err("no gateway can be reached".into()));
        }
        // The disk and the handshake take their time side by side.
        let (saved, channel) = tokio::join!(self.save(), gateways.connect(hop, request.body.len()));
        if !saved? {
            return Ok(Ok(Ending::Withheld));
        }
        let mut said = async { self.offer(channel?, overdue).await }.await;
        if let Ok(Said::Refusal(ErrorDetail { rates: Some(rates), .. }, _)) = &said
            && Box::pin(self.agrees_to(rates)).await?
        {
            let channel = gateways.connect(hop, request.body.len());
            said = Box::pin(async { self.offer(channel.await?, overdue).await }).await;
        }
        if let Ok(said) = &said {
            self.await_an_earlier_answer(said, hop).await;
        }
        let ticket = match said {
            Err(miss) => return Ok(Err(miss)),
            Ok(Said::Reply(reply)) => return Ok(Ok(Ending::Answered(reply))),
            Ok(Said::Spent(ticket)) => ticket,
            Ok(Said::Refusal(detail, _)) if detail.code == Code::InProgress => {
                if self.parcel.steps_aside && !self.delivery().is_unanswered() {
                    return Ok(Ok(Ending::SteppedAside));
                }
                self.delivery.lock().heard(Heard::InProgress, now());
                let (epoch, deadline) = (spend.claim.epoch, self.delivery().deadline());
                match gateways.await_decision(sought, epoch, deadline).await? {
                    Found::Settled(ticket, _) => ticket,
                    _ => return Ok(Err(Miss::Refused(detail, None))),
                }
            }
            Ok(Said::Refusal(detail, _)) if detail.code == Code::PaidOut => {
                return Ok(Ok(Ending::PaidOut(detail)));
            }
            // While prices are being changed, the next gateway may have the wallet's.
            Ok(Said::Refusal(detail, _))
                if detail.rates.is_some() && self.rises.fetch_add(1, Relaxed) == 0 =>
            {
                return Ok(Err(Miss::Refused(detail, None)));
            }
            Ok(Said::Refusal(detail, _)) if awaits_an_upgrade(&detail) => {
                return Ok(Err(self.pass_over(hop, detail)));
            }
            Ok(Said::Refusal(detail, _)) if !detail.retryable => {
                return Err(Error::Refused(detail));
            }
            Ok(Said::Refusal(detail, asked)) => {
                asks_for_relief(detail.code, &detail.message).then(|| self.delivery.lock().shed());
                // A new root is at most moments away, whatever the gateway rounds that to.
                let is_early = detail.code == Code::RootUnknown;
                let pause = if is_early { limits::DEPOSIT_MOMENT } else { asked };
                return Ok(Err(Miss::Refused(detail, Some(pause))));
            }
        };
        self.delivery.lock().heard(Heard::Spent, now());
        Ok(Ok(Ending::Spent(ticket)))
    }

    /// While gateways are being upgraded, another may take the spend. Behind one URL, only a second
    /// offer can reach it.
    fn pass_over(&self, hop: &Hop, detail: ErrorDetail) -> Miss {
        let offers = self.offered_to.lock().iter().filter(|to| **to == hop.address.url).count();
        Miss::not_upgraded(detail, (offers < 2).then_some(Duration::ZERO))
    }

    /// If the ticket is `said` to have been accepted already, waits for as long as that may have been
    /// this very spend, and its answer may still be had.
    async fn await_an_earlier_answer(&self, said: &Said, by: &Hop) {
        let ticket = match said {
            Said::Spent(ticket) => Some(ticket.clone()),
            Said::Refusal(detail, _) if matches!(detail.code, Code::InProgress | Code::PaidOut) => {
                None
            }
            _ => return,
        };
        // A relay can deliver one offer twice.
        let is_own =
            ticket.as_ref().is_some_and(|it| it.refund.salt == self.parcel.spend.claim.salt);
        let delivery = self.delivery();
        if delivery.is_unanswered() || delivery.met_hearsay() || is_own && by.relay.is_some() {
            self.pursuit.claimed(ticket);
        }
        self.pursuit.lost().await
    }

    /// Whether the owner's consent covers a gateway's own `rates`, which later offers then name.
    async fn agrees_to(&self, rates: &str) -> Result<bool> {
        let rates = quoted::read(rates.as_bytes());
        let Some(request) = self.request.lock().quoted_also_at(&rates) else { return Ok(false) };
        let agrees = self.spender.agrees_to(&request, &rates).await?;
        agrees.then(|| *self.request.lock() = request);
        Ok(agrees)
    }

    async fn save(&self) -> Result<bool> {
        if !self.delivery().is_saved() && self.spender.save().await? {
            self.delivery.lock().saved();
        }
        Ok(self.delivery().is_saved())
    }

    /// After a miss, the spend may or may not have arrived.
    async fn offer<'a>(
        &'a self,
        channel: Channel<'a>,
        overdue: &Overdue<'a>,
    ) -> Result<Said, Miss> {
        let answer = |said| if let Ok(Said::Reply(reply)) = said { Some(reply) } else { None };
        let is_hedged = Arc::new(AtomicBool::new(false));
        let was_hedged = is_hedged.clone();
        let exchange = |is_overdue| async move {
            let said = self.exchange(channel, is_overdue).await;
            let heard = match &said {
                Err(_) | Ok(Said::Reply(_)) => return said,
                Ok(Said::Spent(_)) => Some(Heard::Spent),
                Ok(Said::Refusal(it, _)) => {
                    matches!(it.code, Code::InProgress | Code::PaidOut).then_some(Heard::InProgress)
                }
            };
            was_hedged.load(Relaxed).then(|| self.delivery.lock().refused_late(heard, now()));
            said
        };
        let said = overdue.attend(exchange, answer).await;
        let miss = match said {
            Some(Ok(said)) => return Ok(said),
            Some(Err(cause)) if was_shed(&cause) && !self.delivery().is_unanswered() => {
                self.delivery.lock().heard(Heard::Hearsay, now());
                return Err(cause.into());
            }
            Some(Err(cause)) => {
                was_shed(&cause).then(|| self.delivery.lock().shed());
                self.pursuit.unanswered().await;
                cause.into()
            }
            None => match self.pursuit.hedge() {
                Some(next) => {
                    is_hedged.store(true, Relaxed);
                    self.delivery.lock().hedged();
                    return Err(Miss::Hedged(next.into()));
                }
                None => "it has not acted on the spend".into(),
            },
        };
        self.delivery.lock().heard(Heard::Silence, now());
        Err(miss)
    }

    async fn exchange(&self, channel: Channel<'_>, overdue: Arc<Notify>) -> Result<Said, String> {
        let (Parcel { spend, turn, is_a_payout, .. }, line) = (self.parcel, channel.line.clone());
        let mut request = self.request.lock().to_http(Some(spend));
        if self.is_due_a_detour(&line.hop) {
            request.headers_mut().insert(DETOUR_HEADER, HeaderValue::from_static("1"));
        }
        turn.inspect(|it| it.claim(&line.hop, request.headers_mut()));
        if line.hop.relay.is_some() && self.delivery().was_shed() {
            request.headers_mut().insert(AGAIN_HEADER, HeaderValue::from_static("1"));
        }
        // A gateway may refuse a payout that the store has recorded all the same.
        self.delivery.lock().leaves(line.hop.relay.is_some() || is_a_payout);
        self.spender.leaves();
        let reply = self.pursuit.offer(channel, request, &overdue).await?;
        let asked = reply.extensions().get::<Resume>().copied();
        let said = self.understand(&line.hop, reply).await;
        if let Some(asked) = asked.filter(|_| !matches!(said, Ok(Said::Reply(_)))) {
            self.pursuit.discard(asked);
        }
        said
    }

    /// A balancer or a relay would otherwise send each repeat to the gateway that let it down.
    fn is_due_a_detour(&self, hop: &Hop) -> bool {
        let (mut offered_to, url) = (self.offered_to.lock(), &hop.address.url);
        offered_to.push(url.clone());
        offered_to.iter().filter(|to| *to == url).count() % 2 == 0
    }

    /// Tells the answers of an accepted spend from the gateway's own refusals, and from the words of
    /// anything that is no gateway. They are marked, or come with a refund ticket, or both.
    async fn understand(&self, from: &Hop, reply: Response<Body>) -> Result<Said, String> {
        let (mut head, body) = reply.into_parts();
        let is_sealed = head.extensions.get::<Authentic>().is_some();
        // A voucher comes without a ticket, and has a signature of its own.
        let is_authentic = is_sealed || self.parcel.is_a_payout;
        let ticket = ticket_in(&head.headers);
        let ticket_follows =
            head.headers.contains_key(http::header::TRAILER) || is_event_stream(&head.headers);
        let may_be_a_replay = head.status == StatusCode::CONFLICT;
        // The ticket of a spend that sends is too long for a header.
        let is_short = self.parcel.spend.lanes() > 0 || self.parcel.request.path() == PAGES_PATH;
        if is_short && head.status.is_success() {
            let body = body.whole(&mut head, limits::REFUSAL_BYTES, limits::DEAD_TIME).await?;
            lift_ticket(&mut head.headers, &body);
            // A gateway answers without the ticket if the store is slow to settle.
            let is_marked = head.headers.contains_key(ANSWER_HEADER);
            return match is_marked || ticket_in(&head.headers).is_some() {
                true => Ok(Said::Reply(Reply::whole(head, body))),
                false => Err(stranger(head.status)),
            };
        }
        if head.headers.contains_key(ANSWER_HEADER)
            || ticket_follows
            || ticket.is_some() && !may_be_a_replay
            || head.status.is_success() && (is_authentic || self.was_accepted_at(from).await)
        {
            return Ok(Said::Reply(Reply::begun(Response::from_parts(head, body))));
        }
        let start = body.whole(&mut head, limits::DOCUMENT_BYTES, limits::DEAD_TIME).await?;
        if may_be_a_replay && ticket.is_none() {
            lift_ticket(&mut head.headers, &start);
        }
        match (ticket_in(&head.headers), refusal_in(&start)) {
            (Some(ticket), Some(detail)) if detail.code == Code::AlreadySpent => {
                Ok(Said::Spent(ticket))
            }
            (Some(_), _) => Ok(Said::Reply(Reply::whole(head, start))),
            (None, Some(detail)) => Ok(Said::Refusal(detail, retry_after(&head.headers))),
            (None, None) if is_sealed && self.parcel.is_a_call => {
                Ok(Said::Reply(Reply::whole(head, start)))
            }
            (None, None) => Err(stranger(head.status)),
        }
    }

    /// A 200 without a ticket is a captive portal's, unless a balancer took the ticket out. Then the
    /// store has the spend, which no earlier offer can have put there.
    async fn was_accepted_at(&self, hop: &Hop) -> bool {
        let (sought, epoch) = (self.parcel.sought, self.parcel.spend.claim.epoch);
        let found = self.gateways.look_up_besides(Some(hop), sought, (epoch, epoch));
        !self.delivery().is_unanswered()
            && matches!(found.await, Ok(Found::InProgress | Found::Settled(..)))
    }
}
