//! Gets one spend to a gateway. [`Delivery`] keeps count of what may have become of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use http::{HeaderValue, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{
    ANSWER_HEADER, Code, DETOUR_HEADER, ErrorDetail, PAGES_PATH, SLIPS_PATH,
};
use quietmeter_protocol::{Claim, Generation, Money, RefundTicket, Spend, quoted};
use quietmeter_wallet_core::delivery::{Delivery, Heard};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{Attempt, Draft, Lanes, Purpose, Settled, Step, lane_of};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::Remarks;
use tokio::sync::Notify;

use super::answer::{Reply, is_event_stream};
use super::once::Guest;
use super::pursuit::{Overdue, Pursuit};
use super::{caps, jobs, settlement};
use crate::clock::now;
use crate::limits;
use crate::net::Body;
use crate::net::gateways::{Channel, Found, Sought, refusal_in, retry_after, stranger, ticket_in};
use crate::net::round::{Miss, persist};
use crate::net::sealed::Authentic;
use crate::net::way::Hop;
use crate::wallet::Wallet;

/// A spend that has been saved and has left.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub ticket: TicketId,
    pub claim: Claim,
    /// As a look-up names it.
    pub generation: Option<Generation>,
}

impl Sent {
    pub fn sought(&self) -> Sought {
        Sought { nullifier: self.claim.nullifier, generation: self.generation }
    }
}

pub(crate) enum Outcome {
    /// The spend was accepted, and this is the start of its answer.
    Answered(Reply, Sent),
    /// The ticket had been spent already, by this spend or another. Its refund is saved.
    Settled(Settled, Option<Delivery>),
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

/// Whether a gateway has refused a spend for a version that it does not read yet, or for a route that
/// 0.3.1 lacks.
fn awaits_an_upgrade(refusal: &ErrorDetail, request: &Request) -> bool {
    match refusal.code {
        Code::InvalidSpend => {
            refusal.message.contains(&format!("format version {},", Spend::VERSION))
        }
        Code::UnknownRoute => [PAGES_PATH, SLIPS_PATH].contains(&request.path()),
        _ => false,
    }
}

/// A step that has been proved for a request.
pub(crate) struct Signed<'a> {
    wallet: &'a Wallet,
    request: &'a Request,
    /// What it was drafted from.
    state: Arc<State>,
    draft: Draft,
    sent: Sent,
    pub spend: Spend,
}

/// Proves, saves and offers a step. The caller holds the lease of its lane.
pub(crate) async fn spend(
    wallet: &Wallet,
    step: Step,
    fee: Money,
    request: &Request,
    guest: Option<&Guest>,
    if_running: IfRunning,
) -> Outcome {
    let signed = match Signed::new(wallet, step, fee, request).await {
        Ok(Some(signed)) => signed,
        Ok(None) => return Outcome::Overtaken,
        Err(cause) => return Outcome::Failed(cause, None),
    };
    let delivery = Mutex::new(Delivery::new(signed.draft.ticket, signed.spend.claim.salt, now()));
    let (request, (offered_to, rises)) = (Mutex::new(request.clone()), Default::default());
    let pursuit = Pursuit::paid(wallet, signed.sent, fee, signed.draft.purpose.is_call());
    let courier =
        Courier { signed, guest, if_running, delivery, offered_to, request, rises, pursuit };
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

impl<'a> Signed<'a> {
    /// `None` if the step is no longer possible.
    pub async fn new(
        wallet: &'a Wallet,
        step: Step,
        fee: Money,
        request: &'a Request,
    ) -> Result<Option<Self>> {
        let state = wallet.home.state.snapshot().await?;
        let scene = jobs::scene(wallet, &state, fee);
        let Some(draft) = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch))
        else {
            return Ok(None);
        };
        if !draft.purpose.is_call() && draft.purpose != Purpose::Payout {
            let prices = wallet.prices.get(Duration::MAX).await?;
            wallet.prices.consent.check_fee(&prices, fee, step, &draft).await?;
        }
        let digest = request.digest(&wallet.home.identity.id);
        let spend = wallet.proofs.prove(&state, wallet.ledger.fallback(), &draft, digest).await?;
        let generation = scene.name_of(draft.generation);
        let sent = Sent { ticket: draft.ticket, claim: spend.claim, generation };
        Ok(Some(Self { wallet, request, state, draft, sent, spend }))
    }

    /// Makes the spend durable (C11). If this returns false, the spend must not leave.
    pub async fn save(&self, guest: Option<&Guest>) -> Result<bool> {
        let (home, draft, claim) = (&self.wallet.home, self.draft.clone(), self.spend.claim);
        let (path, digest) =
            (self.request.path().to_owned(), self.request.digest(&home.identity.id));
        let (model, cap) = (self.request.model(), home.options.max_day);
        let (leases, guest) = (home.lane_leases.clone(), guest.cloned());
        let begin = move |state: &mut State| {
            state.check_not_halted()?;
            let has_begun = !leases.is_taken_over(lane_of(draft.ticket))
                && caps::allows(cap, state, &draft, now())
                && state.lanes.begin(&draft, claim, (&path, model, digest), now());
            if let Some(guest) = guest.filter(|_| has_begun) {
                guest.spends(&mut state.once, draft.ticket, claim.salt)?;
            }
            Ok(has_begun)
        };
        home.state.change(begin).await
    }
}

struct Courier<'a> {
    signed: Signed<'a>,
    /// The app that waits for the answer at a proxy.
    guest: Option<&'a Guest>,
    if_running: IfRunning,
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
            if outcome.is_err() {
                self.pursuit.lost().await;
            }
            outcome
        };
        tokio::select! {
            biased;
            outcome = offers => outcome,
            Some(reply) = late_reply => Ok(Outcome::Answered(reply, self.signed.sent)),
            reply = self.pursuit.found() => {
                Ok(Outcome::Answered(Reply::begun(reply), self.signed.sent))
            }
        }
    }

    async fn persist<'a>(&'a self, overdue: &Overdue<'a>) -> Result<Outcome> {
        let Signed { wallet, spend, .. } = &self.signed;
        let round = || wallet.home.gateways.for_spend(spend.claim.nullifier);
        let attempt = |hop| async move {
            self.try_at(&hop, overdue).await.map_or_else(|cause| Ok(Err(cause)), |it| it.map(Ok))
        };
        match persist(round, attempt, |asked| self.delivery().pause(asked, now())).await {
            Ok(outcome) => outcome,
            Err(cause) if self.delivery().is_unanswered() => {
                wallet.home.options.say(cause);
                Err(Error::Unsettled)
            }
            Err(cause) => Err(cause),
        }
    }

    /// The inner error is this hop's alone, and the outer one ends the delivery.
    async fn try_at<'a>(
        &'a self,
        hop: &Hop,
        overdue: &Overdue<'a>,
    ) -> Result<Result<Outcome, Miss>> {
        let Signed { wallet, request, sent, .. } = self.signed;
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
            Ok(Said::Reply(reply)) => return Ok(Ok(Outcome::Answered(reply, sent))),
            Ok(Said::Spent(ticket)) => ticket,
            Ok(Said::Refusal(detail, _)) if detail.code == Code::InProgress => {
                if self.if_running == IfRunning::StepAside && !self.delivery().is_unanswered() {
                    return self.step_aside().await.map(Ok);
                }
                self.delivery.lock().heard(Heard::InProgress, now());
                match settlement::await_decision(gateways, &sent, self.delivery().deadline())
                    .await?
                {
                    Found::Settled(ticket, _) => ticket,
                    _ => return Ok(Err(Miss::Refused(detail, None))),
                }
            }
            Ok(Said::Refusal(detail, _)) if detail.code == Code::PaidOut => {
                let claim = detail.payout.as_deref();
                let settled = settlement::paid_out(wallet, sent.ticket, claim, None).await?;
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
            Ok(Said::Refusal(detail, _)) if awaits_an_upgrade(&detail, request) => {
                return Ok(Err(self.pass_over(hop, detail)));
            }
            Ok(Said::Refusal(detail, _)) if !detail.retryable => {
                return Err(Error::Refused(detail));
            }
            Ok(Said::Refusal(detail, asked)) => {
                // A new root is at most moments away, whatever the gateway rounds that to.
                let is_early = detail.code == Code::RootUnknown;
                let pause = if is_early { limits::DEPOSIT_MOMENT } else { asked };
                return Ok(Err(Miss::Refused(detail, Some(pause))));
            }
        };
        self.delivery.lock().heard(Heard::Spent, now());
        let settled = settlement::absorb(
            wallet,
            (sent.ticket, sent.generation),
            ticket.clone(),
            Some(sent.claim.salt),
            Remarks::default(),
        );
        let mut settled = settled.await?.0;
        if settled.own.is_none() {
            settled.own = self.collected_elsewhere(ticket)?;
        }
        Ok(Ok(Outcome::Settled(settled, Some(self.delivery()))))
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

    /// The attempt and the charge, if this spend is what a refund ticket settles that another process
    /// took in first. It must not pass for another copy's, or the call would be paid for again.
    fn collected_elsewhere(&self, ticket: RefundTicket) -> Result<Option<(Attempt, Money)>> {
        let Signed { wallet, request, state, draft, sent: Sent { claim, .. }, .. } = &self.signed;
        if ticket.refund.salt == claim.salt {
            let about = (request.path(), request.model(), request.digest(&wallet.home.identity.id));
            let charge = claim.reserve.saturating_sub(ticket.refund.amount);
            return Ok(Some((Attempt::of(draft, *claim, about, now()), charge)));
        }
        // An earlier spend may be one of this very call, or of the call that this one closes.
        let is_earlier = state.lanes.has_saved(draft.ticket, ticket.refund.salt);
        match is_earlier && self.if_running == IfRunning::Wait {
            true => Err(Error::Unsettled),
            false => Ok(None),
        }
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

    /// An earlier spend of the ticket is running, so the planner should wait for that one.
    async fn step_aside(&self) -> Result<Outcome> {
        let (delivery, ticket) = (self.delivery(), self.signed.draft.ticket);
        let note = move |lanes: &mut Lanes| {
            delivery.give_up(lanes, now());
            lanes.in_progress(ticket, now());
        };
        self.signed.wallet.home.state.note(note).await.map(|()| Outcome::Overtaken)
    }

    async fn give_up(&self, cause: Error) -> Outcome {
        let (wallet, delivery, ticket) =
            (self.signed.wallet, self.delivery(), self.signed.draft.ticket);
        let is_unreachable =
            cause.code() == Some(Code::ShardUnavailable) || matches!(cause, Error::Unsettled);
        let note = move |lanes: &mut Lanes| {
            delivery.give_up(lanes, now());
            if is_unreachable {
                lanes.unreachable(ticket, now());
            }
        };
        let cause = wallet.home.state.note(note).await.err().unwrap_or(cause);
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
        let cause = match said {
            Some(Ok(said)) => return Ok(said),
            Some(Err(cause)) => {
                self.pursuit.unanswered().await;
                cause
            }
            None => "it has not acted on the spend".into(),
        };
        self.delivery.lock().heard(Heard::Silence, now());
        Err(cause.into())
    }

    async fn exchange(&self, channel: Channel<'_>, overdue: Arc<Notify>) -> Result<Said, String> {
        let (Signed { wallet, spend, sent, .. }, line) = (&self.signed, channel.line.clone());
        let mut request = self.request.lock().to_http(Some(spend));
        if self.is_due_a_detour(&line.hop) {
            request.headers_mut().insert(DETOUR_HEADER, HeaderValue::from_static("1"));
        }
        // A gateway may refuse a payout that the store has recorded all the same.
        let is_payout = self.signed.draft.purpose == Purpose::Payout;
        self.delivery.lock().leaves(line.hop.relay.is_some() || is_payout);
        wallet.home.lane_leases.left(lane_of(sent.ticket));
        self.understand(&line.hop, self.pursuit.offer(channel, request, &overdue).await?).await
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
        let is_authentic = is_sealed || self.signed.draft.purpose == Purpose::Payout;
        let ticket = ticket_in(&head.headers);
        let ticket_follows =
            head.headers.contains_key(http::header::TRAILER) || is_event_stream(&head.headers);
        let may_be_a_replay = head.status == StatusCode::CONFLICT;
        if head.headers.contains_key(ANSWER_HEADER)
            || ticket_follows
            || ticket.is_some() && !may_be_a_replay
            || head.status.is_success() && (is_authentic || self.was_accepted_at(from).await)
        {
            return Ok(Said::Reply(Reply::begun(Response::from_parts(head, body))));
        }
        let start = body.whole(&mut head, limits::DOCUMENT_BYTES, limits::DEAD_TIME).await?;
        match (ticket_in(&head.headers), refusal_in(&start)) {
            (Some(ticket), Some(detail)) if detail.code == Code::AlreadySpent => {
                Ok(Said::Spent(ticket))
            }
            (Some(_), _) => Ok(Said::Reply(Reply::whole(head, start))),
            (None, Some(detail)) => Ok(Said::Refusal(detail, retry_after(&head.headers))),
            (None, None) if is_sealed && self.signed.draft.purpose.is_call() => {
                Ok(Said::Reply(Reply::whole(head, start)))
            }
            (None, None) => Err(stranger(head.status)),
        }
    }

    /// A 200 without a ticket is a captive portal's, unless a balancer took the ticket out. Then the
    /// store has the spend, which no earlier offer can have put there.
    async fn was_accepted_at(&self, hop: &Hop) -> bool {
        let (Signed { wallet, sent, .. }, epoch) = (&self.signed, self.signed.draft.epoch);
        let found = wallet.home.gateways.look_up_besides(Some(hop), sent.sought(), (epoch, epoch));
        !self.delivery().is_unanswered()
            && matches!(found.await, Ok(Found::InProgress | Found::Settled(..)))
    }
}
