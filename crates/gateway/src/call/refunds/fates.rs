//! Asks the ledger what has become of payouts, and reminds it of its answers after a restore (W7).
//!
//! A refund ticket cannot be taken back, so the fate that it was signed by must outlive the ledger.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_ledger_client::{Error, Fate, LedgerClient, Pause, SignedFate, Unpaid};
use tokio::sync::watch;
use tokio::time::sleep;

/// The newest so many are kept, in about 20 MB.
const KEPT: usize = 65_536;
/// The map changes many times in one restore.
const BETWEEN_REMINDERS: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);

pub struct Fates {
    ledger: LedgerClient,
    kept: Mutex<Kept>,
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
        Self { ledger, kept: Mutex::default() }
    }

    /// With `is_old`, a payout that is still open is voided if the ledger allows that.
    pub async fn of(&self, payout: Unpaid, is_old: bool) -> Result<Fate, Error> {
        let fate = self.ledger.fate(payout.generation, payout.id).await?;
        if fate == Fate::Open && !is_old {
            return Ok(fate);
        }
        // A ledger of 0.3.0 neither voids nor signs, and its first answer stands.
        let Ok(Some((closed, signed))) = self.ledger.close(payout).await else { return Ok(fate) };
        self.kept.lock().add(signed);
        Ok(closed)
    }

    /// Every restore shows as a change of the shard map.
    pub async fn remind_after_restores<Map>(&self, mut maps: watch::Receiver<Map>) {
        while maps.changed().await.is_ok() {
            while self.remind().await.is_err() {
                sleep(RETRY).await;
            }
        }
    }

    async fn remind(&self) -> Result<(), Error> {
        let is_empty = self.kept.lock().all.is_empty();
        if !is_empty && self.ledger.payouts().await?.pause == Some(Pause::Restored) {
            let kept = Vec::from(self.kept.lock().oldest_first.clone());
            self.ledger.remind(&kept).await?;
            sleep(BETWEEN_REMINDERS).await;
        }
        Ok(())
    }
}
