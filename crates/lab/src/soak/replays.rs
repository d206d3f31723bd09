//! One spend from each epoch, tried again and again as it goes from live to sealed to pruned.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::Response;
use quietmeter::fetch;
use quietmeter_protocol::api::{BUILT_IN_PATH, REFUNDS_PATH};
use quietmeter_protocol::{Claim, Epoch, Head, RefundTicket, Spend};

use super::FILLING;
use crate::{CHAT, Lane, Testbed, chat, eventually};

const MARK: &str = "witness";
const AT_ONCE: usize = 4;

/// How many requests tried to spend a ticket again, by where its record was due to be.
#[derive(Clone, Copy, Default)]
pub struct Replayed {
    pub live: u64,
    pub sealed: u64,
    pub pruned: u64,
}

impl fmt::Display for Replayed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} live, {} sealed, {} pruned", self.live, self.sealed, self.pruned)
    }
}

struct Witness {
    /// As it was before it had the ticket.
    lane: Lane,
    spend: Spend,
    ticket: RefundTicket,
}

pub struct Replays<'a> {
    testbed: &'a Testbed,
    lane: Lane,
    body: String,
    witnesses: Vec<Witness>,
    /// The newest head of the round before, whose epoch has the lowest floor that a gateway takes.
    earlier: Head,
    total: Replayed,
    /// In nano-dollars.
    pub charged: u128,
}

impl<'a> Replays<'a> {
    pub async fn new(testbed: &'a Testbed) -> Result<Self> {
        Ok(Self {
            testbed,
            lane: testbed.lanes(1).await?.remove(0),
            body: chat(&format!("[sim mark={MARK}]")),
            witnesses: Vec::new(),
            earlier: testbed.head().await?,
            total: Replayed::default(),
            charged: 0,
        })
    }

    /// Makes one more spend, and replays the recent ones. Also returns the horizon.
    pub async fn round(&mut self) -> Result<(Epoch, Replayed)> {
        let testbed = self.testbed;
        let spend = testbed.spend(&mut self.lane, &self.body).await?;
        let ticket = testbed.settle(&testbed.gateways()[0], &spend, &self.body).await?;
        let lane = self.lane.clone();
        self.charged += u128::from(self.lane.redeem(&testbed.mint, &ticket)?.charge.nanos());
        self.witnesses.push(Witness { lane, spend, ticket });
        // Replaying them all each time would make the load itself grow.
        self.replay_last((self.lifetime() + FILLING) as usize).await
    }

    /// Replays every spend once more, and asks the backend how many it has run.
    pub async fn finish(&mut self) -> Result<Replayed> {
        self.replay_last(usize::MAX).await?;
        let (runs, spends) = (self.testbed.runs(MARK).await?, self.witnesses.len() as u64);
        ensure!(runs == spends, "{spends} spends ran the backend {runs} times");
        let Replayed { live, sealed, pruned } = self.total;
        ensure!(live > 0 && sealed > 0 && pruned > 0, "a tier was never tried: {}", self.total);
        Ok(self.total)
    }

    fn lifetime(&self) -> Epoch {
        self.testbed.operator.cluster.deployment.lifetime()
    }

    async fn replay_last(&mut self, count: usize) -> Result<(Epoch, Replayed)> {
        let map = self.testbed.operator.ledger.status().await?.map;
        let horizon = map.shards().map(|(_, shard)| shard.horizon).min().context("no shards")?;
        let head = self.testbed.head().await?;
        let replay = async |witness: &Witness| {
            let epoch = witness.spend.claim.epoch;
            let tries = self.replay(witness, head).await;
            tries.map(|tries| (epoch, tries)).with_context(|| {
                format!("replaying a spend of epoch {epoch} in epoch {}", head.epoch)
            })
        };
        let witnesses = stream::iter(self.witnesses.iter().rev().take(count));
        let tried: Vec<_> = witnesses.map(replay).buffer_unordered(AT_ONCE).try_collect().await?;
        let mut replayed = Replayed::default();
        for counts in [&mut replayed, &mut self.total] {
            for &(epoch, tries) in &tried {
                match epoch {
                    _ if epoch < horizon => counts.pruned += tries,
                    _ if epoch + 1 < head.epoch => counts.sealed += tries,
                    _ => counts.live += tries,
                }
            }
        }
        self.earlier = head;
        Ok((horizon, replayed))
    }

    /// Sends the same bytes, and every kind of new proof that the ticket's owner could make: those
    /// whose floor is no higher than the first spend's epoch (C5). Returns how many it sent.
    async fn replay(&self, witness: &Witness, head: Head) -> Result<u64> {
        let (first, deployment) = (witness.spend.claim, &self.testbed.operator.cluster.deployment);
        let mut spends = vec![(CHAT, self.body.as_str(), witness.spend.clone())];
        for head in [self.earlier, head].into_iter().filter(|head| head.epoch >= first.epoch) {
            let floors = deployment.floors(head.epoch).filter(|floor| *floor < first.epoch);
            for floor in floors.chain([first.epoch]) {
                let claim = Claim { salt: rand::random(), epoch: head.epoch, floor, ..first };
                for (target, body) in [(CHAT, self.body.as_str()), (BUILT_IN_PATH, "")] {
                    let spend = witness.lane.spend_again(
                        &self.testbed.mint,
                        claim,
                        &head,
                        target,
                        body.as_bytes(),
                    );
                    spends.push((target, body, spend));
                }
            }
        }
        let gateways = self.testbed.gateways();
        for ((target, body, spend), gateway) in spends.iter().zip(gateways.iter().cycle()) {
            let url = format!("{gateway}{target}");
            let reply = final_reply(async || fetch::pay(&url, spend, body).await).await?;
            ensure!(!reply.status().is_success(), "it was accepted again at {target}");
            if let Ok(ticket) = fetch::ticket(&reply) {
                ensure!(ticket == witness.ticket, "it got a second ticket");
            }
        }

        let url =
            format!("{}{REFUNDS_PATH}{}?epoch={}", gateways[0], first.nullifier.0, first.epoch);
        let reply = final_reply(async || fetch::get(&url).await).await?;
        match fetch::ticket(&reply) {
            Ok(ticket) => ensure!(ticket == witness.ticket, "a look-up found another ticket"),
            Err(_) if self.testbed.head().await?.epoch > first.epoch + self.lifetime() => {}
            Err(_) => bail!("its refund is gone: {}", String::from_utf8_lossy(reply.body())),
        }
        Ok(spends.len() as u64)
    }
}

async fn final_reply(send: impl AsyncFn() -> Result<Response<Bytes>>) -> Result<Response<Bytes>> {
    let is_final =
        |reply: &Response<Bytes>| !fetch::refusal(reply).is_some_and(|it| it.retryable());
    eventually("a replay is answered", async || Ok(Some(send().await?).filter(is_final))).await
}
