//! Lanes that pay in every way that a wallet may, and replays of what they have spent.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Home, RefundTicket};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{Client, Paid, Wish};
use super::history::Ending;
use crate::Lane;
use crate::caller::Reading;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How often the last round of replays asks for one spend before it moves on.
const LAST_TRIES: usize = 40;

pub struct Load {
    pub client: Arc<Client>,
    /// The share of calls that mostly last longer than a claim's lease.
    pub long_calls: f64,
    pub stop: CancellationToken,
    /// In the order of settling.
    pub spent: Mutex<Vec<Arc<Spent>>>,
}

pub struct Spent {
    /// As it was before it moved on to its next ticket.
    lane: Lane,
    /// The offer that was settled.
    paid: Paid,
}

impl Load {
    /// Spends ticket after ticket. It leaves none undecided, so the audit can be known exactly.
    pub async fn pay(self: Arc<Self>, mut lane: Lane, mean_gap: Duration) -> Result<()> {
        while self.rest(mean_gap).await {
            let mut offers = Vec::new();
            let Some(ticket) = self.settle(&mut lane, &mut offers).await? else { break };
            let before = lane.clone();
            // The checker finds a wrong ticket in the history. This lane cannot go on from it.
            if lane.redeem(&self.client.mint, &ticket).is_err() {
                break;
            }
            let paid = offers.into_iter().find(|it| it.offer.claim.salt == ticket.refund.salt);
            let paid = paid.expect("a redeemed ticket is for one of the offers");
            self.spent.lock().push(Arc::new(Spent { lane: before, paid }));
        }
        Ok(())
    }

    /// Returns `None` if the ticket expired first.
    async fn settle(
        &self,
        lane: &mut Lane,
        offers: &mut Vec<Paid>,
    ) -> Result<Option<RefundTicket>> {
        let (client, mut wish) = (&self.client, draw_wish(self.long_calls));
        lane.move_to(client.some_home());
        offers.push(client.offer(lane, wish)?.context("a new ticket has a floor")?);
        let one = client.ways.any();
        let other = client.ways.other_than(one);
        let conduct = rand::random_range(0..10);
        if conduct == 0 {
            // With a home, a cancel that overtook the call would make it free.
            let cancels = lane.home() != Home::NONE && rand::random();
            offers.extend(client.offer(lane, Wish { cancels, ..wish })?);
        }
        let mut last = match conduct {
            // Two proofs of one ticket, or one proof twice, by two ways at once.
            0 | 1 => {
                let twin = offers.last().expect("just made");
                let (one, other) = tokio::join!(
                    client.pay(one, &offers[0], Reading::Promptly),
                    client.pay(other, twin, Reading::Promptly)
                );
                if one.ticket.is_some() { one } else { other }
            }
            2 => client.pay(one, &offers[0], Reading::HangUp).await,
            _ => client.pay(one, &offers[0], Reading::Promptly).await,
        };
        while last.ticket.is_none() {
            sleep(RETRY_AFTER).await;
            let is_stale = matches!(
                last.answer,
                Ending::Refused(Code::StaleRoot | Code::GenerationEnded | Code::TicketBarred)
            );
            wish.cancels |= last.answer == Ending::Refused(Code::TicketBarred);
            if is_stale || rand::random_ratio(1, 8) {
                let Some(again) = client.offer(lane, wish)? else { return Ok(None) };
                offers.push(again);
            }
            last = if !is_stale && rand::random_ratio(1, 3) {
                client.look_up(lane).await
            } else {
                client.pay_anywhere(offers.last().expect("one was made")).await
            };
        }
        Ok(last.ticket)
    }

    /// Tries spent tickets again: as often those of the last second as those of long ago.
    pub async fn replay(self: Arc<Self>, mean_gap: Duration) -> Result<()> {
        while self.rest(mean_gap).await {
            let Some(spent) = self.draw_spent() else { continue };
            let client = &self.client;
            match rand::random_range(0..3) {
                0 => drop(client.look_up(&spent.lane).await),
                1 => drop(client.pay_anywhere(&spent.paid).await),
                _ => {
                    let again = client.offer(&mut spent.lane.clone(), Wish::default())?;
                    client.pay_anywhere(again.as_ref().unwrap_or(&spent.paid)).await;
                }
            }
        }
        Ok(())
    }

    /// After healing: every spend that has not expired, and a sample of the others, newest first.
    pub async fn replay_all(&self) {
        let lifetime = self.client.operator.cluster.deployment.lifetime();
        let epoch = self.client.newest().epoch.saturating_sub(lifetime);
        let mut spent = self.spent.lock().clone();
        spent.retain(|it| it.paid.offer.claim.epoch >= epoch || rand::random_ratio(1, 20));
        let replay = async |spent: Arc<Spent>| {
            for _ in 0..LAST_TRIES {
                match self.client.pay_anywhere(&spent.paid).await.answer {
                    Ending::Lost | Ending::Outer(_) => sleep(RETRY_AFTER).await,
                    Ending::Refused(code) if code.retryable() => sleep(RETRY_AFTER).await,
                    _ => break,
                }
            }
        };
        stream::iter(spent.into_iter().rev()).for_each_concurrent(64, replay).await;
    }

    fn draw_spent(&self) -> Option<Arc<Spent>> {
        let spent = self.spent.lock();
        let age = match rand::random() {
            true => (spent.len() as f64).powf(rand::random()),
            false => spent.len() as f64 * rand::random::<f64>(),
        };
        spent.iter().rev().nth(age as usize).cloned()
    }

    /// Returns whether to go on.
    async fn rest(&self, mean: Duration) -> bool {
        let rest = sleep(mean.mul_f64(rand::random_range(0.0..2.0)));
        self.stop.run_until_cancelled(rest).await.is_some()
    }
}

fn draw_wish(long_calls: f64) -> Wish {
    let (stream, directive) = match rand::random_range(1..100) {
        _ if rand::random_bool(long_calls) => (true, "pace=500ms"),
        1..3 => (false, "fail=drop"),
        3..5 => (true, "break=5"),
        5..30 => (true, "pace=10ms"),
        30..50 => (false, "delay=100ms"),
        _ => (false, ""),
    };
    Wish { stream, directive, cancels: false }
}
