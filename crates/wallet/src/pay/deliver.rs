//! Gets one spend to a gateway. The same spend may be offered any number of times, and is charged
//! at most once, so a doubt is always resolved with that spend and never with a new one.

use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode};
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, DETOUR_HEADER, ErrorDetail};
use quietmeter_protocol::{Claim, Money, RefundTicket, Spend};
use tokio::time::{sleep, timeout};

use crate::clock::now;
use crate::core::lanes::{Draft, Purpose, Settled, Step};
use crate::error::{Error, Result};
use crate::limits;
use crate::net::gateways::{Channel, Found, refusal_in, retry_after, stranger, ticket_in};
use crate::net::round::Miss;
use crate::net::sealed::Authentic;
use crate::net::way::Hop;
use crate::net::{Body, Pulse};
use crate::pay::answer::{Reply, is_event_stream};
use crate::request::Request;
use crate::wallet::Wallet;

/// A spend that has been saved and has left.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub ticket: TicketId,
    pub claim: Claim,
}

pub(crate) enum Outcome {
    /// The spend was accepted, and this is the start of its answer.
    Answered(Reply, Sent),
    /// The ticket had been spent already, by this spend or another. Its refund is saved.
    Settled(Settled),
    /// The lanes changed first, and nothing was paid.
    Overtaken,
}

enum Heard {
    Answer(Reply),
    Spent(RefundTicket),
    Refusal(ErrorDetail, Duration),
    /// The spend may or may not have arrived.
    Silence(String),
}

impl Wallet {
    /// Proves a step for `request`. `None` if the step is no longer possible.
    pub(crate) async fn sign_step(
        &self,
        step: Step,
        fee: Money,
        request: &Request,
    ) -> Result<Option<(Draft, Spend)>> {
        let state = self.snapshot().await?;
        let scene = self.scene(&state, fee);
        let Some(draft) = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch))
        else {
            return Ok(None);
        };
        if !draft.purpose.is_call() {
            self.check_fee(fee, step, draft.purpose).await?;
        }
        let spend = self.prove(&state, &draft, request.digest(&self.identity.id)).await?;
        Ok(Some((draft, spend)))
    }

    /// Makes the spend durable (C11). If this returns false, the spend must not leave.
    pub(crate) async fn begin(
        &self,
        draft: &Draft,
        spend: &Spend,
        request: &Request,
    ) -> Result<bool> {
        let (draft, claim) = (draft.clone(), spend.claim);
        let (path, digest) = (request.path().to_owned(), request.digest(&self.identity.id));
        self.change(move |state, _| {
            state.check_not_halted()?;
            Ok(state.lanes.begin(&draft, claim, (&path, digest), now()))
        })
        .await
    }

    /// The caller holds the lease of the step's lane.
    pub(crate) async fn spend(&self, step: Step, fee: Money, request: &Request) -> Result<Outcome> {
        let Some((draft, spend)) = self.sign_step(step, fee, request).await? else {
            return Ok(Outcome::Overtaken);
        };
        let mut delivery = Delivery { wallet: self, request, draft, spend, stage: Stage::Proved };
        let outcome = delivery.run().await;
        if let Err(cause) = &outcome {
            delivery.give_up(cause).await?;
        }
        outcome
    }

    /// Waits while the spend is in progress, until `deadline`.
    pub(crate) async fn await_settlement(&self, claim: &Claim, deadline: Instant) -> Result<Found> {
        let mut pause = limits::POLL;
        loop {
            // Another proof of the ticket may be the one running, filed in the epoch before.
            let epochs = (claim.epoch.saturating_sub(1), claim.epoch);
            match self.gateways.look_up(claim.nullifier, epochs).await {
                Ok(Found::InProgress) | Err(_) if Instant::now() > deadline => {
                    return Err(Error::Unsettled);
                }
                Ok(Found::InProgress) | Err(_) => sleep(pause).await,
                found => return found,
            }
            pause = (2 * pause).min(limits::LOOK_AGAIN);
        }
    }
}

struct Delivery<'a> {
    wallet: &'a Wallet,
    request: &'a Request,
    draft: Draft,
    spend: Spend,
    stage: Stage,
}

/// How far a spend has got. It only moves forward.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Proved,
    Saved,
    /// It has left, and every gateway that it reached has refused it.
    Refused,
    /// Some gateway may have accepted it without saying so.
    InDoubt,
}

impl Delivery<'_> {
    async fn run(&mut self) -> Result<Outcome> {
        let (wallet, mut began) = (self.wallet, Instant::now());
        let sent = Sent { ticket: self.draft.ticket, claim: self.spend.claim };
        let mut offered_to = Vec::new();
        loop {
            let mut round = wallet.gateways.for_spend(sent.claim.nullifier)?;
            while let Some(gateway) = &round.next() {
                // The disk and the handshake take their time side by side.
                let connect = wallet.gateways.connect(gateway, self.request.body.len());
                let (saved, connection) = tokio::join!(self.save(), connect);
                if !saved? {
                    return Ok(Outcome::Overtaken);
                }
                let connection = match connection {
                    Ok(connection) => connection,
                    Err(miss) => {
                        round.missed(gateway, miss);
                        continue;
                    }
                };
                self.stage = self.stage.max(Stage::Refused);
                // A balancer or a relay would otherwise send each repeat to the gateway that let it down.
                let detour =
                    offered_to.iter().filter(|to| **to == gateway.address).count() % 2 == 1;
                offered_to.push(gateway.address.clone());
                let ticket = match self.offer(gateway, connection, detour).await {
                    Heard::Answer(reply) => return Ok(Outcome::Answered(reply, sent)),
                    Heard::Spent(ticket) => {
                        self.stage = Stage::InDoubt;
                        ticket
                    }
                    Heard::Silence(cause) => {
                        round.missed(gateway, cause.into());
                        if std::mem::replace(&mut self.stage, Stage::InDoubt) != Stage::InDoubt {
                            began = Instant::now();
                        }
                        continue;
                    }
                    Heard::Refusal(detail, _) if detail.code == Code::InProgress => {
                        if !self.in_doubt() && self.draft.purpose != Purpose::Call {
                            return self.step_aside().await;
                        }
                        self.stage = Stage::InDoubt;
                        match wallet
                            .await_settlement(&sent.claim, began + limits::SETTLE_TIME)
                            .await?
                        {
                            Found::Settled(ticket) => ticket,
                            _ => continue,
                        }
                    }
                    Heard::Refusal(detail, _) if !detail.retryable => {
                        return Err(Error::Refused(detail));
                    }
                    Heard::Refusal(detail, asked) => {
                        // A new root is at most moments away, whatever the gateway rounds that to.
                        let pause = if detail.code == Code::RootUnknown {
                            limits::DEPOSIT_MOMENT
                        } else {
                            asked
                        };
                        round.missed(gateway, Miss::Refused(detail, Some(pause)));
                        continue;
                    }
                };
                let settled =
                    wallet.absorb(sent.ticket, ticket, Some(sent.claim.salt), false).await?;
                return Ok(Outcome::Settled(settled));
            }
            if self.in_doubt() && began.elapsed() > limits::SETTLE_TIME {
                wallet.options.say(round.error());
                return Err(Error::Unsettled);
            }
            let pause = round.pause().unwrap_or(limits::LOOK_AGAIN);
            if !self.in_doubt() && began.elapsed() + pause > limits::SPEND_RETRY_TIME {
                return Err(round.error());
            }
            sleep(pause).await;
        }
    }

    fn in_doubt(&self) -> bool {
        self.stage == Stage::InDoubt
    }

    async fn save(&mut self) -> Result<bool> {
        if self.stage == Stage::Proved
            && self.wallet.begin(&self.draft, &self.spend, self.request).await?
        {
            self.stage = Stage::Saved;
        }
        Ok(self.stage != Stage::Proved)
    }

    /// An earlier spend of the ticket is running, so the planner should wait for that one.
    async fn step_aside(&self) -> Result<Outcome> {
        let (ticket, salt) = (self.draft.ticket, self.spend.claim.salt);
        let note = self.wallet.note(move |lanes| {
            lanes.refused(ticket, salt, now());
            lanes.in_progress(ticket, now());
        });
        note.await.map(|()| Outcome::Overtaken)
    }

    async fn give_up(&self, cause: &Error) -> Result<()> {
        let (ticket, salt) = (self.draft.ticket, self.spend.claim.salt);
        let stage = self.stage;
        let unreachable =
            cause.code() == Some(Code::ShardUnavailable) || matches!(cause, Error::Unsettled);
        let note = self.wallet.note(move |lanes| {
            match stage {
                Stage::Saved => lanes.withdraw(ticket, salt),
                Stage::Refused => lanes.refused(ticket, salt, now()),
                Stage::Proved | Stage::InDoubt => {}
            }
            if unreachable {
                lanes.unreachable(ticket, now());
            }
        });
        note.await?;
        if let Some(refusal) = cause.code() {
            self.wallet.heed(refusal).await;
        }
        Ok(())
    }

    async fn offer(&self, gateway: &Hop, channel: Channel<'_>, detour: bool) -> Heard {
        let mut request = self.request.to_http(Some(&self.spend));
        if detour {
            request.headers_mut().insert(DETOUR_HEADER, HeaderValue::from_static("1"));
        }
        // While this call runs, a proof can be prepared on another lane for the next.
        self.wallet.desk.notify();
        let (pulse, sector) = (channel.pulse(), self.spend.claim.nullifier.sector());
        let reply = tokio::select! {
            biased;
            reply = channel.send(request, Some(sector)) => reply,
            cause = self.watch(gateway, pulse) => Err(cause.to_owned()),
        };
        match reply {
            Ok(reply) => self.understand(gateway, reply).await.unwrap_or_else(Heard::Silence),
            Err(cause) => Heard::Silence(cause),
        }
    }

    /// A whole answer may take minutes, so silence alone proves nothing. This returns when the
    /// store shows that no answer is coming, as when the gateway or relay is frozen or cut off.
    async fn watch(&self, gateway: &Hop, pulse: Pulse) -> &'static str {
        let upload = Duration::from_secs(self.request.body.len() as u64 / limits::SLOW_UPLOAD);
        let Claim { nullifier, epoch, .. } = self.spend.claim;
        sleep(upload).await;
        // A relay that answers no ping is suspect at once, and new calls go to another.
        if timeout(limits::SILENCE, pulse.lost(gateway.hedge)).await.is_ok() {
            gateway.failed();
        }
        let mut pause = limits::SILENCE;
        loop {
            match self
                .wallet
                .gateways
                .look_up_besides(Some(gateway), nullifier, (epoch, epoch))
                .await
            {
                Ok(Found::NotSpent) => return "it did not act on the spend",
                Ok(Found::Settled(_)) => {
                    sleep(limits::SILENCE / 2).await;
                    return "it did not send the answer";
                }
                Ok(Found::InProgress) | Err(_) => pause = (2 * pause).min(6 * limits::SILENCE),
            }
            sleep(pause).await;
        }
    }

    /// Tells the backend's answers, which come with a refund ticket, from the gateway's own
    /// refusals and from the words of anything that is no gateway.
    async fn understand(&self, from: &Hop, reply: Response<Body>) -> Result<Heard, String> {
        let (mut head, body) = reply.into_parts();
        let is_authentic = head.extensions.get::<Authentic>().is_some();
        let ticket = ticket_in(&head.headers);
        let ticket_follows =
            head.headers.contains_key(http::header::TRAILER) || is_event_stream(&head.headers);
        let may_be_a_replay = head.status == StatusCode::CONFLICT;
        if ticket_follows
            || ticket.is_some() && !may_be_a_replay
            || head.status.is_success() && (is_authentic || self.was_accepted_at(from).await)
        {
            return Ok(Heard::Answer(Reply { head, start: Bytes::new(), rest: Some(body) }));
        }
        let start = body.whole(&mut head, limits::DOCUMENT_BYTES).await?;
        Ok(match (ticket_in(&head.headers), refusal_in(&start)) {
            (Some(ticket), Some(detail)) if detail.code == Code::AlreadySpent => {
                Heard::Spent(ticket)
            }
            (Some(_), _) => Heard::Answer(Reply { head, start, rest: None }),
            (None, Some(detail)) => Heard::Refusal(detail, retry_after(&head.headers)),
            (None, None) => Heard::Silence(stranger(head.status)),
        })
    }

    /// A 200 without a ticket is a captive portal's, unless a balancer took the ticket out. Then the
    /// store has the spend, which no earlier offer can have put there.
    async fn was_accepted_at(&self, gateway: &Hop) -> bool {
        let Claim { nullifier, epoch, .. } = self.spend.claim;
        let found = self.wallet.gateways.look_up_besides(Some(gateway), nullifier, (epoch, epoch));
        !self.in_doubt() && matches!(found.await, Ok(Found::InProgress | Found::Settled(_)))
    }
}
