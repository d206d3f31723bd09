//! Gets one spend to a gateway. [`Delivery`] keeps count of what may have become of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use http::{HeaderValue, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_client::pursuit::{Overdue, Pursuit};
use quietmeter_client::reply::{Reply, is_event_stream};
use quietmeter_protocol::api::{
    ANSWER_HEADER, Code, DETOUR_HEADER, ErrorDetail, PAGES_PATH, asks_for_relief,
};
use quietmeter_protocol::notes::Version;
use quietmeter_protocol::{Money, RefundTicket, Resume, quoted};
use quietmeter_wallet_core::delivery::{Delivery, Heard};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::Purpose;
use quietmeter_wallet_core::request::Request;
use tokio::sync::Notify;

use super::answer::Answer;
use super::client::Paid;
use super::money::{Decided, Sent, Signed};
use super::once::Guest;
use super::settlement;
use crate::clock::now;
use crate::disk::claim_checks::ClaimCheck;
use crate::limits;
use crate::net::Body;
use crate::net::gateways::{
    Channel, Found, lift_ticket, refusal_in, retry_after, stranger, ticket_in,
};
use crate::net::round::{Miss, persist};
use crate::net::sealed::{Authentic, was_shed};
use crate::net::silence::Passage;
use crate::net::turns::Turn;
use crate::net::way::Hop;
use crate::wallet::Wallet;

#[expect(clippy::large_enum_variant, reason = "it is returned, and never stored")]
pub(crate) enum Outcome {
    /// The spend was accepted, and this is the start of its answer.
    Answered(Reply, Sent),
    /// The ticket had been spent already, by this spend or another. Its refund is saved.
    Settled(Decided, Option<Delivery>),
    /// The lanes changed first, and nothing was paid.
    Overtaken,
    /// With how far the spend got, if one was made.
    Failed(Error, Option<Delivery>),
}

/// What to do on hearing that an earlier spend of the ticket is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfRunning {
    Wait,
    /// Leave it to the planner, which has other lanes.
    StepAside,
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

/// Saves and offers a spend, if one could be made. The caller holds its lane.
pub(crate) async fn offer(
    signed: Result<Option<Signed<'_>>>,
    fee: Money,
    guest: Option<&Guest>,
    if_running: IfRunning,
) -> Outcome {
    offer_with(signed, fee, guest, if_running, (None, false), None).await
}

/// The same. With a `check`, a long outage leaves the answer to the call's repeat. One that `may_act`
/// must not run twice.
pub(crate) async fn offer_with(
    signed: Result<Option<Signed<'_>>>,
    fee: Money,
    guest: Option<&Guest>,
    if_running: IfRunning,
    (check, may_act): (Option<ClaimCheck>, bool),
    turn: Option<&Turn>,
) -> Outcome {
    let signed = match signed {
        Ok(Some(signed)) => signed,
        Ok(None) => return Outcome::Overtaken,
        Err(cause) => return Outcome::Failed(cause, None),
    };
    let Signed { wallet, request, sent, region, .. } = &signed;
    let delivery = Mutex::new(Delivery::new(sent.ticket, sent.claim.salt, now()));
    let (request, (offered_to, rises)) = (Mutex::new((*request).clone()), Default::default());
    let paid =
        Paid { wallet: wallet.clone(), sent: sent.clone(), base_fee: fee, region: region.clone() };
    let check = check.map(|check| wallet.cloakroom(check));
    let pursuit = Pursuit::paid(&wallet.client(), paid, sent.purpose.is_call(), check);
    let courier = Courier {
        signed,
        guest,
        if_running,
        may_act,
        turn,
        delivery,
        offered_to,
        request,
        rises,
        pursuit,
    };
    let outcome = Box::pin(courier.run()).await;
    if let Ok(Outcome::Answered(reply, sent)) = outcome {
        return Outcome::Answered(courier.pursuit.follow(reply), sent);
    }
    courier.pursuit.end();
    match outcome {
        Ok(outcome) => outcome,
        Err(cause) => courier.give_up(cause).await,
    }
}

/// Makes one built-in call. `None` if the money changed first, and nothing was paid.
pub(crate) async fn built_in(
    wallet: &Wallet,
    fee: Money,
    prove: impl Future<Output = Result<Option<Signed<'_>>>>,
    if_running: IfRunning,
) -> Result<Option<Decided>> {
    super::caps::check_fee(wallet, fee)?;
    match offer(prove.await, fee, None, if_running).await {
        Outcome::Answered(reply, sent) => {
            if reply.head.status == StatusCode::OK {
                sent.heard(&reply.start);
            }
            Answer::new(wallet, reply, Some(sent)).await.settled().await.map(Some)
        }
        Outcome::Settled(decided, _) => Ok(Some(decided)),
        Outcome::Overtaken => Ok(None),
        Outcome::Failed(cause, _) => Err(cause),
    }
}

struct Courier<'a> {
    signed: Signed<'a>,
    /// The app that waits for the answer at a proxy.
    guest: Option<&'a Guest>,
    if_running: IfRunning,
    may_act: bool,
    /// At a scarce model. Its relay is tried first, wherever the ticket's home is.
    turn: Option<&'a Turn>,
    delivery: Mutex<Delivery>,
    /// The URL of each offer so far.
    offered_to: Mutex<Vec<String>>,
    /// The request, under the highest rates that have been agreed to.
    request: Mutex<Request>,
    /// How many gateways have asked for higher ones.
    rises: AtomicUsize,
    pursuit: Pursuit,
}

impl Courier<'_> {
    fn delivery(&self) -> Delivery {
        *self.delivery.lock()
    }

    async fn run(&self) -> Result<Outcome> {
        let (overdue, late_reply) = Overdue::new();
        let offers = async {
            let outcome = self.persist(&overdue).await;
            // A barred ticket has no claim on its spread shard, so no gateway that can be reached is running it.
            if outcome.as_ref().is_err_and(|cause| cause.code() != Some(Code::TicketBarred)) {
                self.pursuit.lost().await;
            }
            outcome
        };
        tokio::select! {
            biased;
            outcome = offers => outcome,
            Some(reply) = late_reply => Ok(Outcome::Answered(reply, self.signed.sent.clone())),
            reply = self.pursuit.found() => {
                Ok(Outcome::Answered(Reply::begun(reply), self.signed.sent.clone()))
            }
        }
    }

    async fn persist<'a>(&'a self, overdue: &Overdue<'a>) -> Result<Outcome> {
        let Signed { wallet, spend, region, is_first, sent, .. } = &self.signed;
        let (gateways, nullifier) = (&wallet.home.gateways, spend.claim.nullifier);
        // Once its spend has left, a call would have to wait until a lost home is closed (F17).
        let detour = || (sent.missed(), Outcome::Overtaken).1;
        let is_first = &(*is_first && self.turn.is_none());
        let mut lead = self.turn.map(|it| it.relay.clone());
        if let Some(region) = region.as_deref().filter(|_| *is_first) {
            match tokio::join!(
                self.save(),
                gateways.passage_to(region, nullifier.sector(), self.may_act)
            ) {
                (Err(cause), _) => return Err(cause),
                (Ok(false), _) => return Ok(Outcome::Overtaken),
                (_, Passage::Shut) => return Ok(detour()),
                (_, Passage::By(relay)) => lead = Some(relay),
                (_, Passage::Unquestioned) => {}
            }
        }
        let lead = Mutex::new(lead);
        let round = || {
            let mut round = gateways.for_spend(nullifier, region.as_deref())?;
            lead.lock().take().into_iter().for_each(|relay| round.try_next(relay));
            Ok(round)
        };
        let attempt = |hop: Hop| async move {
            let is_astray = region.as_deref().is_some_and(|it| !hop.is_in(it) || !hop.is_hurried);
            if is_astray && *is_first && !self.delivery().has_left() {
                return Ok(Ok(detour()));
            }
            match self.try_at(&hop, overdue).await {
                Ok(Err(miss)) => Err((self.blames_its_home(&miss).then(|| sent.missed()), miss).1),
                Ok(Ok(outcome)) => Ok(Ok(outcome)),
                Err(cause) => Ok(Err(cause)),
            }
        };
        let again =
            |asked| self.delivery().pause(asked, now()).filter(|_| !self.pursuit.is_put_off());
        match persist(round, attempt, again).await.map_err(Error::from) {
            Ok(outcome) => outcome,
            Err(cause) if self.delivery().is_unanswered() => {
                wallet.home.options.say(cause);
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
            _ => self.delivery().has_left() || !self.signed.is_first,
        }
    }

    /// The inner error is this hop's alone, and the outer one ends the delivery.
    async fn try_at<'a>(
        &'a self,
        hop: &Hop,
        overdue: &Overdue<'a>,
    ) -> Result<Result<Outcome, Miss>> {
        let Signed { wallet, request, sent, .. } = &self.signed;
        let gateways = &wallet.home.gateways;
        if self.pursuit.is_cut_off() {
            return Ok(Err("no gateway can be reached".into()));
        }
        // The disk and the handshake take their time side by side.
        let (saved, channel) = tokio::join!(self.save(), gateways.connect(hop, request.body.len()));
        if !saved? {
            return Ok(Ok(Outcome::Overtaken));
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
            Ok(Said::Reply(reply)) => return Ok(Ok(Outcome::Answered(reply, sent.clone()))),
            Ok(Said::Spent(ticket)) => ticket,
            Ok(Said::Refusal(detail, _)) if detail.code == Code::InProgress => {
                if self.if_running == IfRunning::StepAside && !self.delivery().is_unanswered() {
                    sent.give_up(self.delivery(), None);
                    return Ok(Ok(Outcome::Overtaken));
                }
                self.delivery.lock().heard(Heard::InProgress, now());
                match settlement::await_decision(gateways, sent, self.delivery().deadline()).await?
                {
                    Found::Settled(ticket, _) => ticket,
                    _ => return Ok(Err(Miss::Refused(detail, None))),
                }
            }
            Ok(Said::Refusal(detail, _)) if detail.code == Code::PaidOut => {
                let settled = sent.paid_out(detail.payout.as_deref());
                let settled = settled.ok_or(Error::Refused(detail))?;
                self.delivery.lock().heard(Heard::Spent, now());
                return Ok(Ok(Outcome::Settled(settled, Some(self.delivery()))));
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
        let decided = self.signed.was_spent(ticket).await?;
        Ok(Ok(Outcome::Settled(decided, Some(self.delivery()))))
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
            ticket.as_ref().is_some_and(|it| it.refund.salt == self.signed.sent.claim.salt);
        if self.delivery().is_unanswered() || is_own && by.relay.is_some() {
            self.pursuit.claimed(ticket);
        }
        self.pursuit.lost().await
    }

    /// Whether the owner's consent covers a gateway's own `rates`, which later offers then name.
    async fn agrees_to(&self, rates: &str) -> Result<bool> {
        let (prices, rates) = (&self.signed.wallet.prices, quoted::read(rates.as_bytes()));
        let Some(request) = self.request.lock().quoted_also_at(&rates) else { return Ok(false) };
        let table = prices.get(Duration::MAX).await?;
        if !prices.consent.allows(&table, &request, &rates).await? {
            return Ok(false);
        }
        prices.doubt();
        *self.request.lock() = request;
        Ok(true)
    }

    async fn save(&self) -> Result<bool> {
        if !self.delivery().is_saved() && self.signed.save(self.guest).await? {
            self.delivery.lock().saved();
        }
        Ok(self.delivery().is_saved())
    }

    async fn give_up(&self, cause: Error) -> Outcome {
        let (Signed { wallet, sent, .. }, delivery) = (&self.signed, self.delivery());
        sent.give_up(delivery, Some(&cause));
        if let Some(refusal) = cause.code() {
            wallet.heed(refusal).await;
        }
        Outcome::Failed(cause, Some(delivery))
    }

    /// After a miss, the spend may or may not have arrived.
    async fn offer<'a>(
        &'a self,
        channel: Channel<'a>,
        overdue: &Overdue<'a>,
    ) -> Result<Said, Miss> {
        let answer = |said| if let Ok(Said::Reply(reply)) = said { Some(reply) } else { None };
        let said = overdue.attend(|is_overdue| self.exchange(channel, is_overdue), answer).await;
        let miss = match said {
            Some(Ok(said)) => return Ok(said),
            Some(Err(cause)) => {
                was_shed(&cause).then(|| self.delivery.lock().shed());
                self.pursuit.unanswered().await;
                cause.into()
            }
            None => match self.pursuit.hedge() {
                Some(next) => Miss::Hedged(next.into()),
                None => "it has not acted on the spend".into(),
            },
        };
        self.delivery.lock().heard(Heard::Silence, now());
        Err(miss)
    }

    async fn exchange(&self, channel: Channel<'_>, overdue: Arc<Notify>) -> Result<Said, String> {
        let (Signed { spend, sent, .. }, line) = (&self.signed, channel.line.clone());
        let mut request = self.request.lock().to_http(Some(spend));
        if self.is_due_a_detour(&line.hop) {
            request.headers_mut().insert(DETOUR_HEADER, HeaderValue::from_static("1"));
        }
        self.turn.inspect(|it| it.claim(&line.hop, request.headers_mut()));
        // A gateway may refuse a payout that the store has recorded all the same.
        let is_payout = self.signed.sent.purpose == Purpose::Payout;
        self.delivery.lock().leaves(line.hop.relay.is_some() || is_payout);
        sent.leaves();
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
        let is_authentic = is_sealed || self.signed.sent.purpose == Purpose::Payout;
        let ticket = ticket_in(&head.headers);
        let ticket_follows =
            head.headers.contains_key(http::header::TRAILER) || is_event_stream(&head.headers);
        let may_be_a_replay = head.status == StatusCode::CONFLICT;
        // The ticket of a spend that sends is too long for a header.
        let is_short = self.signed.spend.lanes() > 0 || self.signed.request.path() == PAGES_PATH;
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
            (None, None) if is_sealed && self.signed.sent.purpose.is_call() => {
                Ok(Said::Reply(Reply::whole(head, start)))
            }
            (None, None) => Err(stranger(head.status)),
        }
    }

    /// A 200 without a ticket is a captive portal's, unless a balancer took the ticket out. Then the
    /// store has the spend, which no earlier offer can have put there.
    async fn was_accepted_at(&self, hop: &Hop) -> bool {
        let (Signed { wallet, sent, .. }, epoch) = (&self.signed, self.signed.sent.claim.epoch);
        let found = wallet.home.gateways.look_up_besides(Some(hop), sent.sought(), (epoch, epoch));
        !self.delivery().is_unanswered()
            && matches!(found.await, Ok(Found::InProgress | Found::Settled(..)))
    }
}
