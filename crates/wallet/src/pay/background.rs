//! What a wallet that stays running does between calls.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Element;
use tokio::time::sleep;

use crate::clock::wall;
use crate::core::lanes::{Demand, Millis, Plan, Purpose, Step};
use crate::error::Result;
use crate::limits;
use crate::wallet::Wallet;

struct Scheduled<'a>(&'a Wallet);

impl Drop for Scheduled<'_> {
    fn drop(&mut self) {
        self.0.freshness.scheduled.store(false, Ordering::Relaxed);
    }
}

/// How long ago the clock's present period began.
fn into_period(now: Millis, period: Duration) -> Duration {
    Duration::from_millis(now % period.as_millis() as u64)
}

/// The wait for a random moment in the first quarter of the clock's next period.
fn until_next_fetch(now: Millis, period: Duration) -> Duration {
    period - into_period(now, period) + period.mul_f64(rand::random::<f64>() / 4.0)
}

impl Wallet {
    /// Follows the ledger, does the upkeep and keeps proofs ready, until it is dropped.
    pub async fn keep_warm(&self) -> Infallible {
        self.freshness.scheduled.store(true, Ordering::Relaxed);
        let _scheduled = Scheduled(self);
        tokio::select! {
            never = self.follow_schedule() => never,
            never = self.keep_up() => never,
            never = self.keep_reading() => never,
            never = self.keep_proofs_ready() => never,
        }
    }

    /// Every wallet fetches in the same part of each period, whatever it is doing. So neither the
    /// fetches nor the roots and prices that it then knows say which wallet it is (P3).
    async fn follow_schedule(&self) -> Infallible {
        let (period, mut complaint) = (self.head_period(), None);
        loop {
            let fetched = tokio::try_join!(
                self.confirmed_head(Duration::ZERO),
                self.prices(into_period(wall(), limits::PRICE_AGE))
            );
            self.complain(&mut complaint, fetched.map(drop));
            sleep(until_next_fetch(wall(), period)).await;
        }
    }

    async fn keep_up(&self) -> Infallible {
        let mut complaint = None;
        loop {
            sleep(self.head_period().min(limits::UPKEEP_PERIOD)).await;
            // While the schedule is failing, chores would add fetches of their own.
            if self.is_fresh() {
                let chores = self.work_through(|lanes, scene| lanes.upkeep(true, scene)).await;
                self.complain(&mut complaint, chores.map(drop));
            }
        }
    }

    /// Reads the leaves that following the tree has passed over, while calls go on.
    async fn keep_reading(&self) -> Infallible {
        let mut complaint = None;
        loop {
            sleep(self.head_period().min(limits::UPKEEP_PERIOD)).await;
            if self.is_fresh() {
                self.complain(&mut complaint, self.read_backlog().await.map(drop));
            }
            if complaint.is_some() {
                sleep(self.head_period()).await;
            }
        }
    }

    async fn keep_proofs_ready(&self) -> Infallible {
        let (mut changes, mut complaint) = (self.desk.changes(), None);
        loop {
            changes.mark_unchanged();
            let prepared = self.prepare_expected().await;
            self.complain(&mut complaint, prepared);
            let _ = changes.changed().await;
        }
    }

    /// Prepares the proof that the next call would need, for each reserve that was used lately.
    async fn prepare_expected(&self) -> Result<()> {
        self.prover().await?;
        let mut wanted = Vec::new();
        for tier in self.proofs.expected() {
            // Calls that are waiting now need the cores more.
            if self.desk.queue() > 0 || !self.is_fresh() {
                return Ok(());
            }
            let fee = self.up_to_date().await?.base_fee();
            let state = self.snapshot().await?;
            let scene = self.scene(&state, fee);
            let (digest, prepared) = (Element::default(), Vec::new());
            let demand = Demand {
                price: tier,
                tier,
                digest,
                since: scene.now,
                shares: self.options.parallel,
                queue: 1,
                prepared,
            };
            let Ok(Plan::Pay { lane, reserve }) = self.decide(&state, &scene, &demand) else {
                continue;
            };
            let step = Step::Pay { lane, reserve, purpose: Purpose::Call };
            if let Some(draft) = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch))
            {
                wanted.push(self.prepare_ahead(&state, &draft).await?);
            }
        }
        let busy = self.desk.busy();
        self.proofs.keep(&wanted, |lane| busy.contains_key(&lane));
        Ok(())
    }

    /// Reports a failure once, until it changes.
    fn complain(
        &self,
        last: &mut Option<std::mem::Discriminant<crate::Error>>,
        outcome: Result<()>,
    ) {
        let kind = outcome.as_ref().err().map(std::mem::discriminant);
        if let Err(cause) = outcome
            && kind != *last
        {
            self.options.say(cause);
        }
        *last = kind;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_fetch_depends_on_the_clock_and_not_on_when_the_last_one_ended() {
        for now in (70_000..80_000).step_by(7) {
            let at = now + until_next_fetch(now, Duration::from_secs(10)).as_millis() as u64;
            assert!((80_000..=82_500).contains(&at), "{at} follows {now}");
        }
    }
}
