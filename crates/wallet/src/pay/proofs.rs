//! Proofs, made on demand or kept ready for the next call.

use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_circuit::{Prepared, Witness};
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Element, Epoch, Height, Money, Spend, Statement};
use tokio::sync::Semaphore;

use crate::core::heads::Fallback;
use crate::core::lanes::{Draft, LaneId, lane_of};
use crate::disk::files::Name;
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::generations::provers::Provers;
use crate::home::{Home, blocking};
use crate::limits;

/// All that a prepared proof has fixed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Key {
    ticket: TicketId,
    has_incoming: bool,
    reserve: Money,
    sent: Option<Money>,
    epoch: Epoch,
    height: Height,
}

impl Key {
    fn new(draft: &Draft, height: Height) -> Self {
        let Draft { ticket, reserve, epoch, .. } = *draft;
        let sent = draft.send.map(|(_, amount)| amount);
        Self { ticket, has_incoming: draft.incoming.is_some(), reserve, sent, epoch, height }
    }
}

/// Locked while its proof is being prepared, so that a call which needs it waits for that one.
type Slot = Arc<tokio::sync::Mutex<Option<Prepared>>>;

pub(crate) struct Proofs {
    home: Home,
    pub provers: Provers,
    /// Each proof uses every core. More at once would only delay them all.
    turns: Arc<Semaphore>,
    ready: Mutex<Vec<(Key, Slot)>>,
    /// The reserves of the latest calls, newest first.
    tiers: Mutex<Vec<Money>>,
}

impl Proofs {
    pub fn new(home: Home) -> Self {
        let turns = Arc::new(Semaphore::new(rayon::current_num_threads().max(2)));
        Self {
            provers: Provers::new(home.clone()),
            home,
            turns,
            ready: Mutex::default(),
            tiers: Mutex::default(),
        }
    }

    pub fn expect(&self, tier: Money) {
        let mut tiers = self.tiers.lock();
        tiers.retain(|other| *other != tier);
        tiers.insert(0, tier);
        tiers.truncate(limits::PREPARED_TIERS);
    }

    pub fn expected(&self) -> Vec<Money> {
        self.tiers.lock().clone()
    }

    pub fn lanes_ready(&self, tier: Money) -> Vec<LaneId> {
        let ready = self.ready.lock();
        ready
            .iter()
            .filter(|(key, _)| key.reserve == tier)
            .map(|(key, _)| lane_of(key.ticket))
            .collect()
    }

    /// Drops the proofs that are neither `wanted` nor about to be taken by a call on their lane.
    pub fn keep(&self, wanted: &[Key], in_use: impl Fn(LaneId) -> bool) {
        self.ready.lock().retain(|(key, _)| wanted.contains(key) || in_use(lane_of(key.ticket)));
    }

    fn take(&self, wanted: &[Key]) -> Option<(Key, Slot)> {
        let mut ready = self.ready.lock();
        let at = ready.iter().position(|(key, _)| wanted.contains(key))?;
        Some(ready.swap_remove(at))
    }

    /// Under the newest root or, when made `ahead`, under the newest checkpoint (P2). A deposit that
    /// is younger than that has only the newest root, and a proof that lasts until there is a newer.
    fn witness(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
        ahead: bool,
    ) -> Result<(Height, Witness)> {
        let deposits = &state.deposits;
        let checkpoint = deposits.checkpoint.as_ref().filter(|_| ahead && fallback.is_none());
        let newest = match &fallback {
            Some(fallback) => Some((fallback.head.height, &fallback.tree)),
            None => deposits.head.map(|head| (head.height, deposits.tracker.frontier())),
        };
        let own = deposits.leaf_for(draft);
        let (height, (deposit_ticket, path)) = (checkpoint.map(|(height, tree)| (*height, tree)))
            .into_iter()
            .chain(newest)
            .find_map(|(height, tree)| Some((height, deposits.path(own, tree)?)))
            .ok_or_else(|| match fallback {
                // The fallback began after this step was planned, and the next plan will leave it out.
                Some(_) => Error::NoProgress,
                None => self.home.files.damaged(Name::State, "it has no path to the deposit tree"),
            })?;
        let witness = Witness {
            secret: self.home.identity.secret.clone(),
            ticket: draft.ticket,
            deposit_ticket,
            path,
            carried: draft.carried,
            transferred: draft.incoming.map(|transfer| (transfer.from, transfer.ticket)),
            send: draft.send,
            reserve: draft.reserve,
            epoch: draft.named,
            floor: self.home.identity.floor(&state.schedule, draft.born, draft.epoch),
        };
        Ok((height, witness))
    }

    async fn prepare(&self, draft: &Draft, witness: Witness) -> Result<Prepared> {
        let statement = if draft.is_gate { Statement::Bridge } else { Statement::Spend };
        let prover = self.provers.get(draft.generation, statement).await?;
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        blocking(move || {
            let _turn = turn;
            prover.prepare(&witness).map_err(|cause| Error::Proof(cause.to_string()))
        })
        .await
    }

    /// Has a proof of `draft` ready for whichever request comes.
    pub async fn prepare_ahead(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
    ) -> Result<Key> {
        let (height, witness) = self.witness(state, fallback, draft, true)?;
        let (key, slot) = (Key::new(draft, height), Slot::default());
        if self.ready.lock().iter().any(|(other, _)| *other == key) {
            return Ok(key);
        }
        let mut filling = slot.lock().await;
        self.ready.lock().push((key, slot.clone()));
        *filling = Some(self.prepare(draft, witness).await?);
        Ok(key)
    }

    /// Each prepared proof is used once: two requests under one would reveal its randomness.
    pub async fn prove(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
        digest: Element,
    ) -> Result<Spend> {
        let wanted: Vec<_> = match &fallback {
            Some(fallback) => vec![Key::new(draft, fallback.head.height)],
            None => state.deposits.heights().map(|at| Key::new(draft, at)).collect(),
        };
        let ready = match self.take(&wanted) {
            Some((key, slot)) => slot.lock().await.take().map(|prepared| (key.height, prepared)),
            None => None,
        };
        let (height, prepared) = match ready {
            Some(ready) => ready,
            None => {
                let (height, witness) = self.witness(state, fallback, draft, false)?;
                (height, self.prepare(draft, witness).await?)
            }
        };
        let (claim, proof) = prepared.finish(digest);
        // It is filed under today's epoch, even if its proof names an earlier one (K3).
        Ok(Spend { height, claim: Claim { epoch: draft.epoch, ..claim }, proof })
    }
}
