//! What a `persistent` caller does when a try fails, with the wallet's own limits of time.
//!
//! It offers the same spend by another way, and asks for the rest of an answer that was cut. So a run
//! with a fault shows what users would lose, and not what a client that gave up at once would.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderValue, Request};
use quietmeter_protocol::api::{Code, RESUME_HEADER, RESUME_PATH};
use quietmeter_protocol::{RESUME_TIME, Resume};
use quietmeter_wallet_core::limits::{
    LOOK_AGAIN, RESUME_PACE, RESUME_SPREAD, SETTLE_TIME, SPEND_RETRY_TIME,
};
use tokio::time::sleep;

use super::balancer::Aim;
use super::call::{Call, look_up};
use super::client::Answered;
use super::outcome::Outcome;
use crate::caller::Reply;

/// The pause that a refusal asks for.
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Call<'_> {
    /// Follows a call whose first offer had this `outcome` to its end.
    pub async fn pursue(
        &self,
        mut outcome: Outcome,
        aim: &mut Aim,
        spend: &HeaderValue,
    ) -> Result<Outcome> {
        let (began, mut is_unanswered) = (Instant::now(), false);
        for tries in 1.. {
            let pause = match outcome {
                Outcome::Cut(answered) => return self.resume(answered, aim).await,
                _ if !outcome.is_passing() => break,
                Outcome::Refused(code, ..) if code != Code::InProgress => RETRY_AFTER,
                _ => (is_unanswered = true, LOOK_AGAIN).1,
            };
            // Two ways are tried in a row.
            let pause = if tries % 2 == 0 { pause } else { Duration::ZERO };
            if began.elapsed() + pause > if is_unanswered { SETTLE_TIME } else { SPEND_RETRY_TIME }
            {
                break;
            }
            sleep(pause).await;
            self.worker.note("offered again");
            *aim = self.another_way();
            outcome = self.send(*aim, spend, self.next_turn()).await?;
        }
        Ok(outcome)
    }

    /// Asks for the rest of an answer until it is whole, or is known to be lost.
    async fn resume(&self, mut answered: Answered, aim: &mut Aim) -> Result<Outcome> {
        sleep(RESUME_SPREAD.mul_f64(rand::random())).await;
        let mut heard = Instant::now();
        while heard.elapsed() < RESUME_TIME {
            let Reply { body, gateway, .. } = &answered.reply;
            let resume =
                Resume { offset: body.len() as u64, gateway: *gateway, ..self.next_turn() };
            let request = Request::post(RESUME_PATH).header(RESUME_HEADER, resume.to_header());
            *aim = self.another_way();
            match self.exchange(*aim, request.body(Bytes::new())?).await? {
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

    fn another_way(&self) -> Aim {
        let aim = self.worker.shared.balancer.aim(self.lane.nullifier().sector());
        Aim { shuns: self.last_hop.get(), ..aim }
    }
}
