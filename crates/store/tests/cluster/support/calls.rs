//! Paid calls as the store sees them, and a record of what each was told.

use std::time::{Duration, Instant};

use quietmeter_protocol::{Claim, Element, Epoch, Money, Nullifier, Record, Refund};
use quietmeter_store_client::{ClaimOutcome, Claimed, LookUp, StoreClient, Unavailable};
use quietmeter_testkit::{PATIENCE, until};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::Cluster;

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

pub fn fresh_claim(epoch: Epoch) -> Claim {
    Claim {
        nullifier: Nullifier(Element::truncating(rand::random())),
        salt: rand::random(),
        state: Element::truncating(rand::random()),
        reserve: money(1_000_000),
        epoch,
        floor: epoch - 1,
    }
}

pub async fn win(gateway: &StoreClient, claim: Claim) -> Claimed {
    match gateway.claim(claim).await {
        Ok(ClaimOutcome::Won(claimed)) => claimed,
        other => panic!("a fresh claim ended in {other:?}"),
    }
}

#[derive(Default)]
pub struct History {
    pub settled: Vec<(Claim, Record)>,
    /// Claims and settlements that had to be tried again.
    pub refusals: usize,
}

impl History {
    /// Tries as a wallet would, until the spend has its refund.
    pub async fn pay(&mut self, gateway: &StoreClient, claim: Claim) {
        let charge = money(rand::random_range(1..=claim.reserve.nanos()));
        let mut has_run = false;
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let refund = match gateway.claim(claim).await {
                Ok(ClaimOutcome::Won(claimed)) => {
                    assert!(!std::mem::replace(&mut has_run, true), "a spend ran twice");
                    claimed.settle(charge).await.ok()
                }
                Ok(ClaimOutcome::Settled(refund)) => Some(refund),
                // The machine stalled for several short epochs. A wallet would prove again.
                Err(Unavailable::Expired) if !has_run => return,
                Ok(ClaimOutcome::PaidOut(_)) => panic!("nobody asked for a payout"),
                Ok(ClaimOutcome::Barred(_)) => panic!("these spends have no home"),
                Ok(ClaimOutcome::InProgress) | Err(_) => None,
            };
            let possible =
                [charge, Money::ZERO].map(|charge| Refund::after(&claim, charge).map(Record::from));
            assert!(refund.is_none() || possible.contains(&refund), "a refund nobody proposed");
            if let Some(refund) = refund {
                return self.settled.push((claim, refund));
            }
            self.refusals += 1;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("a spend was never settled");
    }

    pub fn absorb(&mut self, other: Self) {
        self.settled.extend(other.settled);
        self.refusals += other.refusals;
    }

    pub fn charged(&self) -> u128 {
        let charge =
            |(claim, it): &(Claim, Record)| claim.reserve.nanos() - it.refund.amount.nanos();
        self.settled.iter().map(charge).map(u128::from).sum()
    }

    /// No spend can run again, not even under another proof, and each still has the same refund.
    pub async fn check_replays(&self, gateway: &StoreClient) {
        for chunk in self.settled.chunks(200) {
            until("replays are answered", async || {
                let proved_again = |(claim, _): &(Claim, _)| Claim { salt: !claim.salt, ..*claim };
                let replays = gateway.claim_all(chunk.iter().map(proved_again));
                let mut answered = true;
                for ((_, refund), replay) in chunk.iter().zip(replays) {
                    match replay.await {
                        Ok(ClaimOutcome::Settled(found)) => assert_eq!(found, *refund),
                        Err(Unavailable::NoMajority | Unavailable::Overloaded) => answered = false,
                        other => panic!("a replay ended in {other:?}"),
                    }
                }
                answered
            })
            .await;
        }
        for (claim, refund) in self.settled.iter().step_by(97) {
            let found = gateway.look_up(claim.nullifier, claim.epoch..=claim.epoch).await;
            assert_eq!(found, Ok(LookUp::Settled(refund.clone())));
        }
    }

    /// Checks replays, and that the audit counts exactly these spends.
    pub async fn check(&self, cluster: &Cluster) {
        self.check_replays(&cluster.gateway().await).await;
        self.check_audit(cluster).await;
    }

    pub async fn check_audit(&self, cluster: &Cluster) {
        let audit = cluster.audit().await;
        let calls: u64 = audit.epochs.values().map(|totals| totals.calls).sum();
        assert_eq!((calls, audit.charged()), (self.settled.len() as u64, self.charged()));
    }
}

/// Makes `count` calls in `epoch`, many at once.
pub async fn pay_many(gateway: &StoreClient, count: usize, epoch: Epoch) -> History {
    let mut lanes = JoinSet::new();
    for lane in 0..count.min(100) {
        let gateway = gateway.clone();
        lanes.spawn(async move {
            let mut history = History::default();
            for _ in (lane..count).step_by(100) {
                history.pay(&gateway, fresh_claim(epoch)).await;
            }
            history
        });
    }
    gather(lanes).await
}

/// Calls that go on in the background, in epoch 1.
pub struct Load {
    lanes: JoinSet<History>,
    stop: CancellationToken,
}

impl Load {
    pub fn start(gateway: &StoreClient) -> Self {
        let (mut lanes, stop) = (JoinSet::new(), CancellationToken::new());
        for _ in 0..16 {
            let (gateway, stop) = (gateway.clone(), stop.clone());
            lanes.spawn(async move {
                let mut history = History::default();
                while !stop.is_cancelled() {
                    history.pay(&gateway, fresh_claim(1)).await;
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                history
            });
        }
        Self { lanes, stop }
    }

    pub async fn finish(self) -> History {
        self.stop.cancel();
        gather(self.lanes).await
    }
}

async fn gather(lanes: JoinSet<History>) -> History {
    let mut all = History::default();
    lanes.join_all().await.into_iter().for_each(|lane| all.absorb(lane));
    all
}
