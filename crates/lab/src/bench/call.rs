//! One arrival, from its spend to its checked ticket. An error here is a wrong answer.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{HeaderValue, Request, Uri, header};
use quietmeter_protocol::api::{
    AGAIN_HEADER, BUILT_IN_PATH, Code, HOME_HEADER, LAST, REFUNDS_PATH, RESUME_HEADER,
    TICKET_HEADER,
};
use quietmeter_protocol::{GatewayName, Home, Money, RefundTicket, Resume, Token};
use quietmeter_transport::Backoff;

use super::balancer::Aim;
use super::client::{Answered, Outgoing};
use super::order::Order;
use super::outcome::{Outcome, outcome, ticket_of};
use super::transcript::SharedTranscript;
use super::worker::{Shared, Worker};
use super::workload::Conduct;
use crate::caller::Reading;
use crate::{Lane, Terms};

/// A refund that cannot be had for this long counts as stranded.
const REFUND_WITHIN: Duration = Duration::from_secs(60);
/// A silent gateway is given up after this, beyond the time that the backend was told to take.
const SILENCE: Duration = Duration::from_secs(20);
/// How long a gateway may take to learn a root (promise 3), and how often it is asked meanwhile.
const ROOT_WITHIN: Duration = Duration::from_secs(3);
const ROOT_POLL: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// For how long a lane rests after its home has failed. A lost one has closed by then.
const SET_ASIDE: Duration = Duration::from_secs(15);
const RAN_TWICE: &str = "one spend ran the backend twice";

pub struct Call<'a> {
    pub worker: &'a Worker,
    pub wallet: usize,
    pub lane: &'a mut Lane,
    pub order: Order,
    pub conduct: Conduct,
    pub due: Instant,
    pub second: Option<usize>,
    /// How many streams its events' times stand for. With 0 it is not read promptly before its end.
    pub weight: u32,
    pub token: Token,
    /// That of the last request with the token.
    pub turn: Cell<u32>,
    /// A server has asked it for relief.
    pub was_shed: Cell<bool>,
    /// The relay or gateway that its last request went to.
    pub last_hop: Cell<Option<usize>>,
}

impl Call<'_> {
    pub async fn run(mut self) -> Result<()> {
        let worker = self.worker;
        let ((head, published), Order { reserve, target, .. }) = (worker.head(), &self.order);
        let (reserve, target) = (*reserve, *target);
        let schedule = worker.shared.mint.schedule();
        // A real proof could not take a ticket on into the next generation, where it would run again.
        if self
            .lane
            .offered()
            .is_some_and(|(first, _)| schedule.of(first) < schedule.of(head.epoch))
        {
            match collect(worker, self.lane).await? {
                Some(ticket) => drop(worker.redeem(self.wallet, self.lane, &ticket).await?),
                None => self.lane.forget_offers(),
            }
            if self.lane.balance() < reserve {
                self.fail("lane too low");
                return Ok(());
            }
        }
        let split = worker.wants_lane(self.wallet, self.lane.balance(), reserve);
        let (mint, terms) = (&worker.shared.mint, Terms { head, reserve, split });
        let hashes = worker.hashes.run(self.lane.unhashed()).await;
        if self.conduct == Conduct::Invalid {
            let aim = worker.shared.balancer.aim(self.lane.nullifier().sector());
            // The proof is for another request, so it fails nothing but the pairing.
            let claim = self.lane.clone().offer(mint, terms, hashes);
            let spend = worker.proofs.run(mint.bind(claim, &head, target, b"")).await;
            worker.note(
                match self.send(aim, &spend.to_authorization().try_into()?, anew()).await? {
                    Outcome::Refused(Code::InvalidSpend, ..) => "false proof refused",
                    Outcome::Served(_) => bail!("a false proof ran the backend"),
                    _ => "false proof turned away unread",
                },
            );
            return Ok(());
        }

        let was_offered = self.lane.offered().is_some();
        self.lane.move_to(worker.shared.home());
        let unproved = mint
            .bind(self.lane.offer(mint, terms, hashes), &head, target, &self.order.body)
            .at(self.lane.home());
        let sector = self.lane.nullifier().sector();
        let mut aim = worker.shared.balancer.aim(sector);
        let spend: HeaderValue = worker.proofs.run(unproved).await.to_authorization().try_into()?;
        let (first, twin) = match self.conduct {
            Conduct::Duplicate => self.race(aim, &spend).await?,
            _ => (self.send(aim, &spend, self.next_turn()).await?, None),
        };
        let (outcome, was_retried) = self.insist(first, &mut aim, &spend, published).await?;
        let ticket = match outcome {
            Outcome::Served(reply) => match self.served(aim.gateway, &reply).await? {
                Some(ticket) => ticket,
                None if matches!(twin, Some(Outcome::Served(_))) => bail!(RAN_TWICE),
                None => return Ok(()),
            },
            // An earlier arrival's offer was accepted after all, so this one pays with the next ticket.
            Outcome::Spent(ticket) if was_offered => {
                worker.note("already spent by an earlier try");
                worker.redeem(self.wallet, self.lane, &ticket).await?;
                if self.lane.balance() < reserve {
                    self.fail("lane too low");
                    return Ok(());
                }
                return self.pay_again().await;
            }
            Outcome::Spent(ticket) if twin.is_some() => {
                self.fail("race ended in a full refund");
                worker.redeem(self.wallet, self.lane, &ticket).await?;
                ticket
            }
            Outcome::Spent(ticket) if was_retried => {
                let Shared { workload, prices, .. } = &*worker.shared;
                let charge = worker.redeem(self.wallet, self.lane, &ticket).await?;
                if workload.persistent
                    && charge < prices.base_fee()
                    && self.lane.balance() >= reserve
                {
                    worker.note("paid again after a try that was not billed");
                    return self.pay_again().await;
                }
                self.fail("a retry found its first try accepted");
                return Ok(());
            }
            Outcome::Spent(_) => bail!("a fresh ticket was called spent"),
            Outcome::Refused(Code::TicketBarred, ..) if self.lane.home() != Home::NONE => {
                ensure!(!self.has_open_home(), "a ticket of an open home was barred");
                worker.note("paid again after its home closed");
                self.lane.leave_home();
                return self.pay_again().await;
            }
            Outcome::Refused(code, told, message)
                if code.retryable() || matches!(code, Code::StaleRoot | Code::GenerationEnded) =>
            {
                let cause = message.split_once(';').filter(|_| code == Code::Overloaded);
                let cause = cause.map(|(cause, _)| format!(" ({cause})")).unwrap_or_default();
                self.refused(&format!("refused: {code:?}{cause}"), told);
                // As a wallet does (F17). Otherwise ever more calls would take the lanes of a lost home.
                if code == Code::ShardUnavailable && self.lane.home() != Home::NONE {
                    tokio::time::sleep(SET_ASIDE).await;
                }
                return Ok(());
            }
            Outcome::Outer(cause, told) => {
                self.refused(&format!("refused outside the seal: {cause}"), told);
                return self.ask_after_loss().await;
            }
            Outcome::Refused(code, ..) => bail!("an honest call was refused: {code:?}"),
            Outcome::NoSocket => {
                self.fail("not sent: every socket had a call waiting");
                return Ok(());
            }
            Outcome::Lost | Outcome::Cut(_) => {
                if let Outcome::Cut(Answered { reply, .. }) = &outcome {
                    let names = worker.shared.balancer.gateways.iter().map(|it| &it.node.name);
                    let ran_it = names.filter(|name| Some(GatewayName::of(name)) == reply.gateway);
                    ran_it.for_each(|name| worker.note(&format!("answer of {name} cut")));
                }
                self.fail("connection lost");
                return self.ask_after_loss().await;
            }
        };

        let again = match self.conduct {
            Conduct::Retry => Some(
                self.send(worker.shared.balancer.aim_repeat(aim, sector), &spend, anew()).await?,
            ),
            _ => twin,
        };
        match again {
            Some(Outcome::Served(_)) => bail!(RAN_TWICE),
            Some(Outcome::Spent(other)) => {
                ensure!(other == ticket, "one spend got two different tickets");
                worker.note("repeat got the same ticket");
            }
            Some(_) => worker.note("repeat refused"),
            None => {}
        }
        Ok(())
    }

    /// With the same token, a gateway that ran the last spend would send that one's answer and ticket again.
    async fn pay_again(self) -> Result<()> {
        Box::pin(Self { token: Token(rand::random()), ..self }.run()).await
    }

    /// Sends the spend again for as long as the workload's callers would. Returns the last outcome,
    /// and whether an earlier one left it open that the spend was accepted.
    async fn insist(
        &self,
        mut outcome: Outcome,
        aim: &mut Aim,
        spend: &HeaderValue,
        published: Instant,
    ) -> Result<(Outcome, bool)> {
        let Shared { workload, balancer, .. } = &*self.worker.shared;
        let mut sent = self.due;
        while workload.wait_for_roots
            && matches!(outcome, Outcome::Refused(Code::RootUnknown, ..))
            && sent < published + ROOT_WITHIN
        {
            self.worker.note("waited for a root");
            tokio::time::sleep(ROOT_POLL).await;
            sent = Instant::now();
            outcome = self.send(*aim, spend, self.next_turn()).await?;
        }
        if workload.persistent && self.conduct != Conduct::Duplicate && outcome.is_passing() {
            return Ok((Box::pin(self.pursue(outcome, aim, spend)).await?, true));
        }
        let Some(retries) = workload.retries.as_ref().filter(|_| outcome.is_passing()) else {
            return Ok((outcome, false));
        };
        let mut backoff = Backoff::new(retries.first_pause, LONGEST_PAUSE);
        for _ in 0..retries.times {
            self.worker.note("sent again after a pause");
            backoff.wait().await;
            *aim = balancer.aim(self.lane.nullifier().sector());
            outcome = self.send(*aim, spend, anew()).await?;
            if !outcome.is_passing() {
                break;
            }
        }
        Ok((outcome, retries.times > 0))
    }

    async fn ask_after_loss(&mut self) -> Result<()> {
        let worker = self.worker;
        let lost = Instant::now();
        if worker.shared.workload.ask_after_loss
            && let Some(ticket) = collect(worker, self.lane).await?
        {
            worker.note("orphan got its ticket");
            worker.count(self.second, |slice| slice.orphan.record(lost.elapsed()));
            worker.redeem(self.wallet, self.lane, &ticket).await?;
        }
        Ok(())
    }

    /// Returns the outcome that got further first.
    async fn race(&self, aim: Aim, spend: &HeaderValue) -> Result<(Outcome, Option<Outcome>)> {
        let second = self.worker.shared.balancer.aim_repeat(aim, self.lane.nullifier().sector());
        let (one, other) =
            tokio::try_join!(self.send(aim, spend, anew()), self.send(second, spend, anew()))?;
        Ok(match (&one, &other) {
            (Outcome::Served(_), _) => (one, Some(other)),
            (_, Outcome::Served(_) | Outcome::Spent(_)) => (other, Some(one)),
            _ => (one, Some(other)),
        })
    }

    /// Returns no ticket if the call's home closed before any other region had heard of it.
    async fn served(
        &mut self,
        gateway: usize,
        answered: &Answered,
    ) -> Result<Option<RefundTicket>> {
        let (worker, Answered { reply, connected, .. }) = (self.worker, answered);
        let (status, expected) = (reply.status, self.order.status());
        ensure!(status == expected, "an honest call got {status}, and not {expected}");
        let hung_up = self.conduct == Conduct::HangUp && status.is_success();
        let is_usual = self.order.is_usual();
        let overhead = (reply.first_byte - self.due).saturating_sub(reply.backend_time);
        // A ticket with a home needs no far round trip, so none is excused.
        let distances = worker.shared.distances.as_ref().filter(|_| self.lane.home() == Home::NONE);
        let trip = distances.map_or(Duration::ZERO, |distances| {
            distances.round_trip(gateway, &self.lane.nullifier())
        }) + worker.shared.client_distance;
        worker.count(self.second, |slice| {
            slice.paid += 1;
            slice.connected += u64::from(*connected);
            if !self.order.stream && !hung_up && is_usual {
                slice.ticket.record(reply.last_byte - reply.first_byte);
            }
            // A race may be won in a far region, or wait for the loser's claim to be released.
            if self.conduct != Conduct::Duplicate && status.is_success() {
                slice.overhead.record(overhead);
                slice.beyond_trip.record(overhead.saturating_sub(trip));
            }
        });
        self.order.failure.inspect(|_| worker.note("the backend failed as asked"));
        let (ticket, timeline) =
            if hung_up { Default::default() } else { self.order.check(answered)? };
        if is_usual {
            worker.count_stream(&timeline, self.weight);
        }
        let ticket = match ticket {
            Some(ticket) => ticket,
            None => {
                worker.note(if hung_up { "hung up" } else { "ticket fetched after the reply" });
                let Some(ticket) = self.fetch_ticket().await? else { return Ok(None) };
                ticket
            }
        };
        match worker.redeem(self.wallet, self.lane, &ticket).await? {
            charge if self.order.charge.contains(&charge) => {}
            // A recovery overtook the gateway (S4). That is the provider's loss, and no wrong ticket.
            Money::ZERO => worker.note("served but refunded in full"),
            charge if hung_up => ensure!(charge < *self.order.charge.end(), "a hang-up cost more"),
            _ => bail!("the charge is not the price of the usage"),
        }
        Ok(Some(ticket))
    }

    /// For a call that has run. Only the loss of its home can leave it without a ticket (H8).
    async fn fetch_ticket(&self) -> Result<Option<RefundTicket>> {
        let found = await_fate(self.worker, self.lane).await?;
        ensure!(found != Err(Code::NotSpent), "a served spend is called unspent");
        found.is_err().then(|| self.worker.note("served by a home that was then lost"));
        Ok(found.ok())
    }

    fn has_open_home(&self) -> bool {
        self.worker.shared.homes.0.open(None).contains(&self.lane.home())
    }

    pub fn next_turn(&self) -> Resume {
        self.turn.update(|turn| turn + 1);
        Resume { token: self.token, turn: self.turn.get(), offset: 0, gateway: None }
    }

    pub async fn send(&self, aim: Aim, spend: &HeaderValue, resume: Resume) -> Result<Outcome> {
        let request = Request::post(Uri::from_static(self.order.target))
            .header(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(header::AUTHORIZATION, spend);
        let request = request.header(TICKET_HEADER, HeaderValue::from_static(LAST));
        // A wallet's call has a row, which is part of its cost. One that is to be hung up on has none,
        // since the load sends no stops.
        let request = match self.conduct {
            Conduct::HangUp => request,
            _ => request.header(RESUME_HEADER, resume.to_header()),
        };
        let request = if self.was_shed.get() { request.header(AGAIN_HEADER, 1) } else { request };
        let transcript = self.order.stream.then(SharedTranscript::default);
        let outcome =
            self.exchange(aim, request.body(self.order.body.clone())?, transcript).await?;
        if outcome.may_yet_arrive() {
            self.worker.unanswered.borrow_mut().insert(self.lane.nullifier());
        }
        Ok(outcome)
    }

    /// Sends a request for this call's answer.
    pub async fn exchange(
        &self,
        aim: Aim,
        mut request: Request<Bytes>,
        transcript: Option<SharedTranscript>,
    ) -> Result<Outcome> {
        request.headers_mut().insert(header::TE, HeaderValue::from_static("trailers"));
        let outgoing = Outgoing {
            due: self.due,
            limit: self.order.length + SILENCE,
            reading: if self.conduct == Conduct::HangUp {
                Reading::HangUp
            } else {
                self.order.reading
            },
            message: self.worker.address(request, aim, self.lane.nullifier().sector()),
            transcript,
            dozes_until: (self.weight == 0).then(|| self.due + self.order.length),
        };
        let is_first = self.last_hop.replace(Some(outgoing.message.hop())).is_none();
        let sent = self.worker.wire.send(outgoing).await;
        if is_first {
            self.worker.count(self.second, |slice| slice.lag.record(sent.at - self.due));
        }
        outcome(sent.reply)
    }

    fn refused(&self, event: &str, told: Instant) {
        self.fail(event);
        self.worker.count(self.second, |slice| slice.refusal.record(told - self.due));
    }

    fn fail(&self, event: &str) {
        self.worker.note(event);
        self.worker.count(self.second, |slice| slice.failed += 1);
    }
}

/// For a request that is to get no answer but its own.
fn anew() -> Resume {
    Resume { token: Token(rand::random()), turn: 1, offset: 0, gateway: None }
}

/// The ticket of a lane that has been offered, or `None` if no offer has been charged.
pub async fn collect(worker: &Worker, lane: &Lane) -> Result<Option<RefundTicket>> {
    await_fate(worker, lane).await.map(Result::ok)
}

/// The same, with the code that says so.
async fn await_fate(worker: &Worker, lane: &Lane) -> Result<Result<RefundTicket, Code>> {
    let (deadline, mut pause) = (Instant::now() + REFUND_WITHIN, Duration::from_millis(20));
    loop {
        match look_up(worker, lane).await? {
            Outcome::Served(Answered { reply, .. }) => return ticket_of(&reply).map(Ok),
            Outcome::Refused(code @ (Code::NotSpent | Code::TicketBarred | Code::TooOld), ..) => {
                return Ok(Err(code));
            }
            _ => ensure!(Instant::now() < deadline, "a refund is stranded"),
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(Duration::from_secs(1));
    }
}

/// Spends the lane's ticket on a built-in call, and returns the refund ticket of whichever spend has won.
pub async fn cancel(worker: &Worker, lane: &mut Lane) -> Result<RefundTicket> {
    let (Shared { mint, deployment, prices, .. }, began) = (&*worker.shared, Instant::now());
    let reserve = deployment.reserve_tiers.iter().find(|tier| **tier >= prices.base_fee());
    let reserve = *reserve.context("no tier covers the base fee")?;
    loop {
        let terms = Terms { head: worker.head().0, reserve, split: false };
        let spend = lane.spend(mint, terms, BUILT_IN_PATH, b"");
        let request = Request::post(BUILT_IN_PATH)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::AUTHORIZATION, spend.to_authorization());
        match ask(worker, lane, request.body(Bytes::new())?).await? {
            Outcome::Served(it) if it.reply.ticket.is_some() => return ticket_of(&it.reply),
            Outcome::Spent(ticket) => return Ok(ticket),
            _ => ensure!(began.elapsed() < REFUND_WITHIN, "a ticket cannot be cancelled"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Asks once for the ticket of a lane.
pub async fn look_up(worker: &Worker, lane: &Lane) -> Result<Outcome> {
    let Some((first, last)) = lane.offered() else {
        return Ok(Outcome::Refused(Code::NotSpent, Instant::now(), String::new()));
    };
    let target = format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", lane.nullifier().0);
    let request =
        Request::get(&target).header(HOME_HEADER, u64::from(lane.home())).body(Bytes::new())?;
    ask(worker, lane, request).await
}

async fn ask(worker: &Worker, lane: &Lane, request: Request<Bytes>) -> Result<Outcome> {
    let (due, reading, sector) = (Instant::now(), Reading::Promptly, lane.nullifier().sector());
    let message = worker.address(request, worker.shared.balancer.aim(sector), sector);
    outcome(
        worker
            .wire
            .send(Outgoing {
                due,
                limit: SILENCE,
                reading,
                message,
                transcript: None,
                dozes_until: None,
            })
            .await
            .reply,
    )
}
