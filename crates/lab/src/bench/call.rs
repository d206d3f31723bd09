//! One arrival, from its spend to its checked ticket. An error here is a wrong answer.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{HeaderValue, Request, Uri, header};
use quietmeter_protocol::api::{Code, ErrorBody, REFUNDS_PATH};
use quietmeter_protocol::{Money, RefundTicket};

use super::client::{Answered, Failure, Outgoing};
use super::events::Timeline;
use super::order::Order;
use super::worker::Worker;
use super::workload::Conduct;
use crate::caller::{Reading, Reply};
use crate::{CHAT, Lane, Terms};

/// A refund that cannot be had for this long counts as stranded.
const REFUND_WITHIN: Duration = Duration::from_secs(60);
/// A silent gateway is given up after this, beyond the time that the backend was told to take.
const SILENCE: Duration = Duration::from_secs(20);

pub struct Call<'a> {
    pub worker: &'a Worker,
    pub wallet: usize,
    pub lane: &'a mut Lane,
    pub order: Order,
    pub conduct: Conduct,
    pub due: Instant,
    pub second: Option<usize>,
    /// Whether any request of this call has been sent, so that its lag is counted once.
    pub has_left: Cell<bool>,
}

enum Outcome {
    Served(Answered),
    Spent(RefundTicket),
    /// With the time of its first byte.
    Refused(Code, Instant),
    /// An error outside the seal, with its cause and time. The spend may have been accepted.
    Outer(String, Instant),
    /// No reply, so the spend may or may not have been accepted.
    Lost,
    NoSocket,
}

impl Call<'_> {
    pub async fn run(mut self) -> Result<()> {
        let worker = self.worker;
        let (head, reserve) = (worker.head(), self.order.reserve);
        let split = worker.wants_lane(self.wallet, self.lane.balance(), reserve);
        let (mint, terms) = (&worker.shared.mint, Terms { head, reserve, split });
        let hashes = worker.hashes.run(self.lane.unhashed()).await;
        let sector = self.lane.nullifier().sector();
        let gateway = worker.shared.balancer.draw(sector);
        if self.conduct == Conduct::Invalid {
            // The proof is for another request, so it fails nothing but the pairing.
            let claim = self.lane.clone().offer(terms, hashes);
            let spend = worker.proofs.run(mint.bind(claim, &head, CHAT, b"")).await;
            worker.note(match self.send(gateway, &spend.to_authorization().try_into()?).await? {
                Outcome::Refused(Code::InvalidSpend, _) => "false proof refused",
                Outcome::Served(_) => bail!("a false proof ran the backend"),
                _ => "false proof turned away unread",
            });
            return Ok(());
        }

        let was_offered = self.lane.offered().is_some();
        let unproved = mint.bind(self.lane.offer(terms, hashes), &head, CHAT, &self.order.body);
        let spend: HeaderValue = worker.proofs.run(unproved).await.to_authorization().try_into()?;
        let (outcome, twin) = match self.conduct {
            Conduct::Duplicate => self.race(gateway, &spend).await?,
            _ => (self.send(gateway, &spend).await?, None),
        };
        let ticket = match outcome {
            Outcome::Served(reply) => self.served(gateway, &reply).await?,
            // An earlier arrival's offer was accepted after all, so this one pays with the next ticket.
            Outcome::Spent(ticket) if was_offered => {
                worker.note("already spent by an earlier try");
                worker.redeem(self.wallet, self.lane, &ticket).await?;
                if self.lane.balance() < reserve {
                    self.fail("lane too low");
                    return Ok(());
                }
                return Box::pin(self.run()).await;
            }
            Outcome::Spent(ticket) if twin.is_some() => {
                self.fail("race ended in a full refund");
                worker.redeem(self.wallet, self.lane, &ticket).await?;
                ticket
            }
            Outcome::Spent(_) => bail!("a fresh ticket was called spent"),
            Outcome::Refused(code, told) if code.retryable() || code == Code::StaleRoot => {
                self.refused(&format!("refused: {code:?}"), told);
                return Ok(());
            }
            Outcome::Outer(cause, told) => {
                self.refused(&format!("refused outside the seal: {cause}"), told);
                return self.ask_after_loss().await;
            }
            Outcome::Refused(code, _) => bail!("an honest call was refused: {code:?}"),
            Outcome::NoSocket => {
                self.fail("not sent: every socket had a call waiting");
                return Ok(());
            }
            Outcome::Lost => {
                self.fail("connection lost");
                return self.ask_after_loss().await;
            }
        };

        let again = match self.conduct {
            Conduct::Retry => {
                Some(self.send(worker.shared.balancer.other_than(gateway, sector), &spend).await?)
            }
            _ => twin,
        };
        match again {
            Some(Outcome::Served(_)) => bail!("one spend ran the backend twice"),
            Some(Outcome::Spent(other)) => {
                ensure!(other == ticket, "one spend got two different tickets");
                worker.note("repeat got the same ticket");
            }
            Some(_) => worker.note("repeat refused"),
            None => {}
        }
        Ok(())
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
    async fn race(
        &self,
        gateway: usize,
        spend: &HeaderValue,
    ) -> Result<(Outcome, Option<Outcome>)> {
        let second =
            self.worker.shared.balancer.other_than(gateway, self.lane.nullifier().sector());
        let (one, other) = tokio::try_join!(self.send(gateway, spend), self.send(second, spend))?;
        Ok(match (&one, &other) {
            (Outcome::Served(_), _)
            | (_, Outcome::Refused(..) | Outcome::Outer(..) | Outcome::Lost | Outcome::NoSocket) => {
                (one, Some(other))
            }
            _ => (other, Some(one)),
        })
    }

    async fn served(&mut self, gateway: usize, answered: &Answered) -> Result<RefundTicket> {
        let (worker, Answered { reply, connected }) = (self.worker, answered);
        let hung_up = self.conduct == Conduct::HangUp;
        let is_prompt = self.order.reading == Reading::Promptly;
        let overhead = (reply.first_byte - self.due).saturating_sub(reply.backend_time);
        let trip = worker.shared.distances.as_ref().map_or(Duration::ZERO, |distances| {
            distances.round_trip(gateway, &self.lane.nullifier())
        }) + worker.shared.client_distance;
        worker.count(self.second, |slice| {
            slice.paid += 1;
            slice.connected += u64::from(*connected);
            if !self.order.stream && !hung_up && is_prompt {
                slice.ticket.record(reply.last_byte - reply.first_byte);
            }
            // A race may be won in a far region, or wait for the loser's claim to be released.
            if self.conduct != Conduct::Duplicate {
                slice.overhead.record(overhead);
                slice.beyond_trip.record(overhead.saturating_sub(trip));
            }
        });
        let mut timeline = Timeline::default();
        let ticket = if hung_up { None } else { self.order.check(reply, &mut timeline)? };
        if is_prompt {
            worker.count_stream(&timeline);
        }
        let ticket = match ticket {
            Some(ticket) => ticket,
            None => {
                worker.note(if hung_up { "hung up" } else { "ticket fetched after the reply" });
                collect(worker, self.lane).await?.context("a served spend is called unspent")?
            }
        };
        match worker.redeem(self.wallet, self.lane, &ticket).await? {
            charge if charge == self.order.charge => {}
            // A recovery overtook the gateway (S4). That is the provider's loss, and no wrong ticket.
            Money::ZERO => worker.note("served but refunded in full"),
            _ => ensure!(hung_up, "the charge is not the price of the usage"),
        }
        Ok(ticket)
    }

    async fn send(&self, gateway: usize, spend: &HeaderValue) -> Result<Outcome> {
        let request = Request::post(Uri::from_static(CHAT))
            .header(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(header::TE, HeaderValue::from_static("trailers"))
            .header(header::AUTHORIZATION, spend)
            .body(self.order.body.clone())?;
        let outgoing = Outgoing {
            due: self.due,
            limit: self.order.length + SILENCE,
            reading: if self.conduct == Conduct::HangUp {
                Reading::HangUp
            } else {
                self.order.reading
            },
            message: self.worker.address(request, gateway, self.lane.nullifier().sector()),
        };
        let sent = self.worker.wire.send(outgoing).await;
        if !self.has_left.replace(true) {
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

/// The ticket of a lane that has been offered, or `None` if no offer was accepted.
pub async fn collect(worker: &Worker, lane: &Lane) -> Result<Option<RefundTicket>> {
    let Some((first, last)) = lane.offered() else { return Ok(None) };
    let target = format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", lane.nullifier().0);
    let (deadline, mut pause) = (Instant::now() + REFUND_WITHIN, Duration::from_millis(20));
    loop {
        let (sector, request) =
            (lane.nullifier().sector(), Request::get(&target).body(Bytes::new())?);
        let message = worker.address(request, worker.shared.balancer.draw(sector), sector);
        let (due, reading) = (Instant::now(), Reading::Promptly);
        match outcome(
            worker.wire.send(Outgoing { due, limit: SILENCE, reading, message }).await.reply,
        )? {
            Outcome::Served(Answered { reply, .. }) => return ticket_of(&reply).map(Some),
            Outcome::Refused(Code::NotSpent, _) => return Ok(None),
            _ => ensure!(Instant::now() < deadline, "a refund is stranded"),
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(Duration::from_secs(1));
    }
}

fn outcome(reply: Result<Answered, Failure>) -> Result<Outcome> {
    let Answered { reply, connected } = match reply {
        Ok(answered) => answered,
        Err(Failure::Lost) => return Ok(Outcome::Lost),
        Err(Failure::NoSocket) => return Ok(Outcome::NoSocket),
    };
    if reply.status.is_success() && !reply.is_outer {
        return Ok(Outcome::Served(Answered { reply, connected }));
    }
    let refusal = serde_json::from_slice::<ErrorBody>(&reply.body);
    if reply.is_outer {
        let cause = refusal.map(|it| format!("{:?} ({})", it.error.code, it.error.message));
        return Ok(Outcome::Outer(cause.unwrap_or(reply.status.to_string()), reply.first_byte));
    }
    Ok(
        match refusal.with_context(|| format!("a {} that is no refusal", reply.status))?.error.code
        {
            Code::AlreadySpent => Outcome::Spent(ticket_of(&reply)?),
            code => Outcome::Refused(code, reply.first_byte),
        },
    )
}

fn ticket_of(reply: &Reply) -> Result<RefundTicket> {
    Ok(reply.ticket.as_ref().context("a settled spend came with no ticket")?.to_str()?.parse()?)
}

#[cfg(test)]
mod tests {
    use http::StatusCode;

    use super::*;

    #[test]
    fn what_comes_outside_the_seal_is_a_refusal_with_its_cause_and_no_verdict() {
        let unspent = r#"{"error":{"code":"not_spent","message":"no","retryable":false}}"#;
        let cases = [
            (404, unspent, "NotSpent (no)"),
            (502, "<html>", "502 Bad Gateway"),
            (204, "", "204 No Content"),
        ];
        for (status, body, wanted) in cases {
            let mut reply = Reply::begun(StatusCode::from_u16(status).unwrap(), |_| None);
            reply.push(body.as_bytes());
            reply.is_outer = true;
            assert!(
                matches!(outcome(Ok(Answered { reply, connected: false })), Ok(Outcome::Outer(cause, _)) if cause == wanted)
            );
        }
    }
}
