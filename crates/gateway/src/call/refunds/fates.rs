//! Asks the ledger what has become of payouts, and reminds it of its answers after a restore (W7).
//!
//! A refund ticket cannot be taken back, so the fate that it was signed by must outlive the ledger.
//! And a wallet cannot cross a switch without its payouts' fates, so redemptions are copied at each one.
//! That copy is made again at each start, and also tells a restored ledger which vouchers were not redeemed.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use metrics::gauge;
use parking_lot::Mutex;
use quietmeter_ledger_client::{
    Closure, Error, Fate, LedgerClient, Pause, Redemptions, SignedFate, SignedRecap, Unpaid, Window,
};
use quietmeter_protocol::{Epoch, Generation, PaidTo};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::limits::FATE_TIME;

/// The newest so many are kept, in about 20 MB.
const KEPT: usize = 65_536;
/// The map changes many times in one restore.
const BETWEEN_REMINDERS: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);

pub struct Fates {
    ledger: LedgerClient,
    kept: Mutex<Kept>,
    copied: Mutex<Copied>,
}

#[derive(Default)]
struct Copied {
    redeemed: HashSet<[u8; 32]>,
    /// Any other payout of an earlier generation than this has lapsed.
    whole_before: Generation,
    recap: Vec<SignedRecap>,
}

/// What to have the ledger do with a payout that is still open or untold, if it allows that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfOpen {
    Leave,
    Void,
    Renew,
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

/// Each once, or repeating one look-up would push all the others out.
#[derive(Default)]
struct Kept {
    all: HashSet<SignedFate>,
    oldest_first: VecDeque<SignedFate>,
}

impl Kept {
    fn add(&mut self, signed: SignedFate) {
        if self.all.insert(signed.clone()) {
            self.oldest_first.push_back(signed);
        }
        if self.all.len() > KEPT {
            self.all.remove(&self.oldest_first.pop_front().expect("both hold the same"));
        }
    }
}

impl Fates {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger, kept: Mutex::default(), copied: Mutex::default() }
    }

    pub async fn of(&self, payout: Unpaid, if_open: IfOpen) -> Result<Ending, Error> {
        let deadline = Instant::now() + FATE_TIME;
        // The plain question would tie a lapse to the payout's own epoch.
        if if_open == IfOpen::Renew {
            let closed = by(deadline, self.ledger.renew(payout)).await?;
            return Ok(self.keep(closed).unwrap_or(Fate::Open.into()));
        }
        let fate = by(deadline, self.ledger.fate(payout.generation, payout.id)).await?;
        if if_open == IfOpen::Leave && fate == Fate::Open {
            return Ok(fate.into());
        }
        // A ledger of 0.3.0 neither voids nor signs, and its first answer stands.
        let closed = by(deadline, self.ledger.close(payout)).await;
        Ok(self.keep(closed.ok().flatten()).unwrap_or(fate.into()))
    }

    fn keep(&self, closed: Option<Closure>) -> Option<Ending> {
        let Closure { fate, paid_to, renewed_in, signed } = closed?;
        self.kept.lock().add(signed);
        Some(Ending { fate, paid_to, renewed_in })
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

    /// Does its part at each switch and each restore, until it is dropped.
    pub async fn follow<Map>(
        &self,
        window: watch::Receiver<Arc<Window>>,
        maps: watch::Receiver<Map>,
    ) {
        tokio::join!(self.copy_after_switches(window), self.remind_after_restores(maps));
    }

    async fn copy_after_switches(&self, mut window: watch::Receiver<Arc<Window>>) {
        let mut copied_in = 0;
        while let Ok(generation) =
            window.wait_for(|it| it.generation() > copied_in).await.map(|it| it.generation())
        {
            let Redemptions { ids, pages: recap, is_whole } = self.ledger.copy_redemptions().await;
            let redeemed = HashSet::from_iter(ids.iter().map(|id| id.0));
            let whole_before = if is_whole { generation } else { 0 };
            *self.copied.lock() = Copied { redeemed, whole_before, recap };
            gauge!("quietmeter_gateway_copied_redemptions").set(ids.len() as f64);
            copied_in = generation;
        }
    }

    /// Every restore shows as a change of the shard map.
    async fn remind_after_restores<Map>(&self, mut maps: watch::Receiver<Map>) {
        while maps.changed().await.is_ok() {
            while self.remind().await.is_err() {
                sleep(RETRY).await;
            }
        }
    }

    async fn remind(&self) -> Result<(), Error> {
        let recap = self.copied.lock().recap.clone();
        let is_empty = self.kept.lock().all.is_empty() && recap.is_empty();
        if !is_empty && self.ledger.payouts().await?.pause == Some(Pause::Restored) {
            let kept = Vec::from(self.kept.lock().oldest_first.clone());
            self.ledger.remind(&kept).await?;
            self.ledger.recall(recap).await?;
            sleep(BETWEEN_REMINDERS).await;
        }
        Ok(())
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
