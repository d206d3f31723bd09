//! Asks the ledger what has become of payouts.
//!
//! A wallet cannot cross a switch without its payouts' fates, so redemptions are copied at each switch and
//! each start, for when the ledger is down.

use std::collections::HashSet;
use std::sync::Arc;

use metrics::gauge;
use parking_lot::Mutex;
use quietmeter_ledger_client::{
    Closure, Error, Fate, IfOpen, LedgerClient, Redemptions, Tellings, Unpaid, Window,
};
use quietmeter_protocol::{Deployment, Epoch, Generation, PaidTo, Scheme};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::limits::FATE_TIME;

pub struct Fates {
    ledger: LedgerClient,
    deployment: Deployment,
    copied: Mutex<Copied>,
}

#[derive(Default)]
struct Copied {
    redeemed: HashSet<[u8; 32]>,
    /// Any other payout of an earlier generation than this has lapsed.
    whole_before: Generation,
    /// For those generations, if one has notes and the copy is whole.
    tellings: Option<Tellings>,
}

/// A fate, and the rest of its [`Closure`] if the ledger has told that.
pub struct Ending {
    pub fate: Fate,
    pub paid_to: Option<PaidTo>,
    pub renewed_in: Option<Epoch>,
}

impl From<Fate> for Ending {
    fn from(fate: Fate) -> Self {
        Self { fate, paid_to: None, renewed_in: None }
    }
}

impl From<Closure> for Ending {
    fn from(Closure { fate, paid_to, renewed_in, .. }: Closure) -> Self {
        Self { fate, paid_to, renewed_in }
    }
}

impl Fates {
    pub fn new(ledger: LedgerClient, deployment: &Deployment) -> Self {
        Self { ledger, deployment: deployment.clone(), copied: Mutex::default() }
    }

    /// In a generation of notes (W12). `None` if neither the ledger nor the copy says.
    pub async fn returned(
        &self,
        payout: Unpaid,
        how: IfOpen,
        made_in: Epoch,
        window: &Window,
    ) -> Option<Ending> {
        let asked = self.ledger.give_back(payout, how, made_in);
        if let Ok(closed) = by(Instant::now() + FATE_TIME, asked).await {
            return Some(closed.map_or(Fate::Open.into(), Ending::from));
        }
        let copied = self.copied.lock();
        if copied.redeemed.contains(&payout.id.0) {
            return Some(Fate::Redeemed.into());
        }
        let tellings =
            copied.tellings.as_ref().filter(|_| payout.generation < copied.whole_before)?;
        let last = window.notices().schedule().last_epoch(payout.generation)?;
        Some(Ending { renewed_in: Some(tellings.epoch(&payout, last)?), ..Fate::Lapsed.into() })
    }

    /// In any other.
    pub async fn of(&self, payout: Unpaid, if_open: IfOpen) -> Result<Ending, Error> {
        let deadline = Instant::now() + FATE_TIME;
        // The plain question would tie a lapse to the payout's own epoch.
        if if_open == IfOpen::Renew {
            let closed = by(deadline, self.ledger.renew(payout)).await?;
            return Ok(closed.map_or(Fate::Open.into(), Ending::from));
        }
        let fate = by(deadline, self.ledger.fate(payout.generation, payout.id)).await?;
        if if_open == IfOpen::Leave && fate == Fate::Open {
            return Ok(fate.into());
        }
        // The first answer was kept (D1), so it stands if the time runs out.
        let closed = by(deadline, self.ledger.close(payout)).await;
        Ok(closed.ok().flatten().map_or(fate.into(), Ending::from))
    }

    /// For when the ledger is down. The copy does not show which payouts were renewed.
    pub fn as_copied(&self, payout: &Unpaid, may_be_renewed: bool) -> Option<Fate> {
        let copied = self.copied.lock();
        match copied.redeemed.contains(&payout.id.0) {
            true => Some(Fate::Redeemed),
            false => {
                (payout.generation < copied.whole_before && !may_be_renewed).then_some(Fate::Lapsed)
            }
        }
    }

    /// Copies the redemptions after each switch, until it is dropped.
    pub async fn follow(&self, mut window: watch::Receiver<Arc<Window>>) {
        let mut copied_in = 0;
        while let Ok(seen) =
            window.wait_for(|it| it.generation() > copied_in).await.map(|it| it.clone())
        {
            let generation = seen.generation();
            let Redemptions { ids, is_whole } = self.ledger.copy_redemptions().await;
            let tellings = match seen.notices().scheme(&self.deployment, generation - 1) {
                Some(Scheme::Notes) => self.ledger.copy_tellings().await,
                _ => None,
            };
            let redeemed = HashSet::from_iter(ids.iter().map(|id| id.0));
            let whole_before = if is_whole { generation } else { 0 };
            *self.copied.lock() = Copied { redeemed, whole_before, tellings };
            gauge!("quietmeter_gateway_copied_redemptions").set(ids.len() as f64);
            copied_in = generation;
        }
    }
}

/// The ledger goes on with a question that is given up, so a repeat finds its work done.
async fn by<T>(
    deadline: Instant,
    answer: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let too_slow = |_| Error::Unavailable("it is too slow".into());
    timeout_at(deadline, answer).await.map_err(too_slow)?
}
