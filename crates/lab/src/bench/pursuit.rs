//! What a `persistent` caller does when a try fails, with the wallet's own limits of time.
//!
//! It offers the same spend by another way, and asks for the rest of an answer that was cut. So a run
//! with a fault shows what users would lose, and not what a client that gave up at once would.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderValue, Request};
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, RESUME_HEADER, RESUME_PATH, URGENT_HEADER};
use quietmeter_protocol::{RESUME_TIME, Resume};
use quietmeter_wallet_core::delivery::{Delivery, Heard};
use quietmeter_wallet_core::limits::{RESUME_PACE, RESUME_SPREAD, RETRY_PAUSE, RETRY_TIME};
use quietmeter_wallet_core::relief::Relief;
use quietmeter_wallet_core::{Millis, after, elapsed};
use tokio::time::sleep;

use super::balancer::Aim;
use super::call::{Call, look_up};
use super::client::Answered;
use super::outcome::Outcome;
use super::worker::Shared;
use crate::caller::Reply;

/// The pause that a refusal asks for.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The tries that are made in a row.
#[derive(Default)]
struct Round {
    tries: usize,
    asked: Option<Duration>,
    relief: Relief,
}

impl Round {
    /// Counts a try. A wallet gives each of its `hops` two, and the load's callers go round an outage with two in all.
    fn goes_on(&mut self, outcome: &Outcome, hops: usize) -> bool {
        self.tries += 1;
        let most = match outcome.plea() {
            Some((code, message)) if self.relief.spares(code, message) => hops,
            Some((Code::Overloaded, _)) => 2 * hops,
            _ => 2,
        };
        self.tries < most && !self.relief.ends_the_round()
    }
}

impl Call<'_> {
    /// Follows a call whose first offer had this `outcome` to its end.
    pub async fn pursue(
        &self,
        mut outcome: Outcome,
        aim: &mut Aim,
        spend: &HeaderValue,
    ) -> Result<Outcome> {
        let (began, mut round) = (Instant::now(), Round::default());
        let (spend_at, mut failing_since) =
            (|now| Delivery::new(TicketId::random_lane(0), rand::random(), now), None);
        let mut delivery = spend_at(0);
        loop {
            let now = began.elapsed().as_millis() as Millis;
            if outcome.plea().is_some() {
                delivery.shed();
                self.was_shed.set(self.worker.shared.relays.is_some());
            }
            match outcome {
                Outcome::Cut(answered) => return self.resume(answered, aim).await,
                _ if !outcome.is_passing() => break,
                Outcome::Refused(code, ..) if code != Code::InProgress => {
                    round.asked = Some(RETRY_AFTER)
                }
                _ if outcome.plea().is_some() => delivery.heard(Heard::Hearsay, now),
                _ => delivery.heard(Heard::Silence, now),
            }
            if !round.goes_on(&outcome, self.hops()) {
                let Round { asked, relief, .. } = std::mem::take(&mut round);
                let is_shed = matches!(outcome.plea(), Some((Code::Overloaded, _)));
                match delivery.pause(asked.max(relief.pause()), now) {
                    Some(pause) => sleep(pause).await,
                    None if !is_shed || relief.pause().is_some() || delivery.is_unanswered() => {
                        break;
                    }
                    None if elapsed(*failing_since.get_or_insert(now), now) > RETRY_TIME => break,
                    // A wallet proves its ticket again. The servers cannot tell that from this.
                    None => {
                        sleep(RETRY_PAUSE).await;
                        (delivery, _) = (spend_at(after(now, RETRY_PAUSE)), self.was_shed.take());
                    }
                }
            }
            self.worker.note("offered again");
            *aim = Aim { flees: round.relief.pause().is_some(), ..self.another_way() };
            outcome = self.send(*aim, spend, self.next_turn()).await?;
        }
        Ok(outcome)
    }

    /// Asks for the rest of an answer until it is whole, or is known to be lost.
    async fn resume(&self, mut answered: Answered, aim: &mut Aim) -> Result<Outcome> {
        sleep(RESUME_SPREAD.mul_f64(rand::random())).await;
        let (mut heard, mut tries) = (Instant::now(), 0..);
        while heard.elapsed() < RESUME_TIME {
            let Reply { length, gateway, .. } = &answered.reply;
            let resume = Resume { offset: *length as u64, gateway: *gateway, ..self.next_turn() };
            let request = Request::post(RESUME_PATH).header(RESUME_HEADER, resume.to_header());
            let request =
                if tries.next() >= Some(2) { request.header(URGENT_HEADER, 1) } else { request };
            *aim = self.another_way();
            match self
                .exchange(*aim, request.body(Bytes::new())?, answered.transcript.clone())
                .await?
            {
                Outcome::Served(rest) | Outcome::Cut(rest) => {
                    answered.reply.append(rest.reply);
                    if answered.reply.is_whole {
                        self.worker.note("resumed");
                        return Ok(Outcome::Served(answered));
                    }
                    heard = Instant::now();
                }
                Outcome::Refused(Code::AnswerGone, ..) => break,
                // The store settles the calls of a gateway that has died.
                Outcome::Refused(Code::AnswerUnreachable, ..)
                    if matches!(look_up(self.worker, self.lane).await?, Outcome::Served(_)) =>
                {
                    break;
                }
                _ => sleep(RESUME_PACE).await,
            }
        }
        Ok(Outcome::Cut(answered))
    }

    /// How many relays a wallet would list, or else gateways.
    fn hops(&self) -> usize {
        let Shared { relays, balancer, .. } = &*self.worker.shared;
        relays.as_ref().map_or(balancer.gateways.len(), |it| it.all.len())
    }

    fn another_way(&self) -> Aim {
        let aim = self.worker.shared.balancer.aim(self.lane.nullifier().sector());
        Aim { shuns: self.last_hop.get(), ..aim }
    }
}
