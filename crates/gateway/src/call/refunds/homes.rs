//! H8: a call can start before its spread shard knows of it, so its home is asked before anyone is told
//! that a ticket is unspent.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_protocol::api::{Code, HOME_SILENT};
use quietmeter_protocol::{Claim, Epoch, Generation, Home, Nullifier, RefundReply};
use quietmeter_store_client::AtHome;
use tokio::time::{Instant, timeout_at};

use super::Refunds;
use crate::exchange::Refusal;
use crate::load::holder::Holder;

/// How long a spend waits for a home that is known to be silent, as it would for one that is not known to be.
const SILENT_HOME_TIME: Duration = Duration::from_secs(2);

impl Refunds {
    /// Answers a caller's look-up. If that names no `home`, the ticket may have any.
    pub async fn look_up(
        &self,
        generation: Option<Generation>,
        (nullifier, home): (Nullifier, Option<Home>),
        epochs: RangeInclusive<Epoch>,
        holder: &Holder,
    ) -> Result<RefundReply, Refusal> {
        let find = || self.find(generation, nullifier, epochs.clone(), holder);
        if let Some(found) = find().await? {
            return Ok(found);
        }
        if self.is_forgotten(*epochs.end()) {
            let cause =
                "the spends of those epochs are no longer kept, and their tickets have expired";
            return Err(Refusal::new(Code::TooOld, cause));
        }
        let generation = generation.unwrap_or_else(|| self.generation_of(*epochs.start()));
        if self.is_barred(generation, (nullifier, home), epochs.clone(), holder).await? {
            // The second claim may have come meanwhile. If not, only a cancel frees the ticket.
            let cause = "nothing is charged to this ticket, but its home may have let a call start; only a built-in call takes it now";
            return find().await?.ok_or_else(|| Refusal::new(Code::TicketBarred, cause));
        }
        // A home that has closed is asked by nobody, and may have let the call start.
        if home.is_none() && !self.era(generation)?.store.live_homes().is_empty() {
            let cause = "nothing is charged to this ticket. To learn whether it is unspent, name its home in `Quietmeter-Home`, or 0 for none";
            return Err(Refusal::new(Code::InvalidRequest, cause));
        }
        Err(Refusal::new(Code::NotSpent, "no such spend is filed in those epochs"))
    }

    /// As [`Self::unless_spent`], for a spend that may have a home.
    pub async fn unless_started(
        &self,
        (claim, home): (&Claim, Home),
        refusal: Refusal,
        holder: &Holder,
    ) -> Refusal {
        let refusal = self.unless_spent(claim, refusal, holder).await;
        if refusal.code.retryable() || refusal.code == Code::AlreadySpent {
            return refusal;
        }
        let (generation, ticket) = (self.generation_of(claim.floor), (claim.nullifier, Some(home)));
        match self.is_barred(generation, ticket, claim.epoch..=claim.epoch, holder).await {
            Ok(false) => refusal,
            Ok(true) => self.unless_spent(claim, refusal, holder).await,
            Err(unknown) => unknown,
        }
    }

    /// H7: spares the verifier a spend that its home cannot take. All who wait for a lost home come back
    /// until it has closed, so each is kept for a while, which paces even those that never pause.
    pub async fn await_home(
        &self,
        generation: Generation,
        (claim, home): (&Claim, Home),
        holder: &Holder,
    ) -> Result<(), Refusal> {
        let (store, until) = (&self.era(generation)?.store, Instant::now() + SILENT_HOME_TIME);
        let epochs = claim.epoch.saturating_sub(1)..=claim.epoch.saturating_add(1);
        match self.find(Some(generation), claim.nullifier, epochs, holder).await {
            Ok(Some(found)) => return Err(Refusal::already_spent(found.refund_ticket)),
            Err(running) if running.code == Code::InProgress => return Err(running),
            _ => {}
        }
        let (mut news, place) = (store.silent_homes(), holder.source().held_refusals.try_acquire());
        while store.is_held_up(home, &claim.nullifier) {
            if place.is_err() || !matches!(timeout_at(until, news.changed()).await, Ok(Ok(()))) {
                return Err(Refusal::new(Code::ShardUnavailable, HOME_SILENT));
            }
        }
        Ok(())
    }

    /// It fails if the ticket's call runs on its home's grant, or may do.
    async fn is_barred(
        &self,
        generation: Generation,
        (nullifier, home): (Nullifier, Option<Home>),
        epochs: RangeInclusive<Epoch>,
        holder: &Holder,
    ) -> Result<bool, Refusal> {
        let store = &self.era(generation)?.store;
        let homes = match home {
            Some(Home::NONE) => return Ok(false),
            Some(home) => vec![home],
            None => store.live_homes(),
        };
        let _room = self.room(holder)?;
        // H2: one search covers an epoch and the one before, and a home keeps three.
        let ends = epochs.rev().step_by(2).take(2);
        let ask = |home| ends.clone().map(move |end| store.look_up_at(home, nullifier, end));
        let mut answers = FuturesUnordered::from_iter(homes.into_iter().flat_map(ask));
        // A ticket has one home, so the silence of others counts only if none knows it.
        let mut otherwise = Ok(false);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(AtHome::Unused) => {}
                Ok(AtHome::Running) => return Err(Refusal::in_progress()),
                Ok(AtHome::Barred) => return Ok(true),
                Err(cause) => otherwise = Err(cause.into()),
            }
        }
        otherwise
    }
}
