//! The ledger's chain of notices: reading it, adding to it, and keeping a copy for after a restore.

use std::path::{Path, PathBuf};

use quietmeter_protocol::{Chain, Generation};

use crate::limits::LAST_RETRY;
use crate::message::{Request, Success};
use crate::{Error, LedgerClient};

impl LedgerClient {
    /// Gives the ledger whatever of `chain` it lacks. Returns its whole chain, confirmed with a
    /// majority, so offering the empty one only reads.
    pub async fn offer_notices(&self, chain: &Chain) -> Result<Chain, Error> {
        chain_in(self.call(&Request::OfferNotices(chain.clone())).await?)
    }

    /// Has `generation`, which must be announced, begin with the next epoch. With `at_once`, that
    /// epoch begins now. A generation's first epoch never changes once it is set. Operator only.
    pub async fn switch(&self, generation: Generation, at_once: bool) -> Result<Chain, Error> {
        chain_in(self.call(&Request::Switch { generation, at_once }).await?)
    }

    /// Offers `chain` for as long as it takes the ledger to answer.
    pub async fn insist_on_notices(&self, chain: &Chain) {
        loop {
            match self.offer_notices(chain).await {
                Ok(_) => return,
                Err(Error::Unavailable(_)) => tokio::time::sleep(LAST_RETRY).await,
                Err(error) => {
                    return tracing::error!(%error, "the ledger refuses this node's notices");
                }
            }
        }
    }

    /// Hands back the copy that [`Self::keep_notices`] left in `file`, since the ledger may have been
    /// restored from before a switch (K4).
    pub async fn return_notices(&self, file: &Path) {
        let kept = std::fs::read(file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        if let Some(chain) = kept {
            self.insist_on_notices(&chain).await;
        }
    }

    /// From the first switch on, keeps a copy of the chain in `file`. `see` is shown every
    /// version, beginning with the present one. It never returns.
    pub async fn keep_notices(self, file: PathBuf, see: impl Fn(&Chain)) {
        let mut known = None;
        loop {
            let chain = self.next(known.as_deref(), watch, &|_, answer| chain_in(answer)).await;
            see(&chain);
            let (bytes, file) =
                (serde_json::to_vec(&*chain).expect("it is plain data"), file.clone());
            let save = move || quietmeter_files::replace(&file, bytes);
            if chain.has_switched()
                && let Ok(Err(error)) = tokio::task::spawn_blocking(save).await
            {
                tracing::error!(%error, "cannot write down the notices");
                tokio::time::sleep(10 * LAST_RETRY).await;
                continue;
            }
            known = Some(chain);
        }
    }
}

/// The request for more than `known`.
pub(crate) fn watch(known: Option<&Chain>) -> Request {
    Request::WatchNotices(known.map(Chain::extent).unwrap_or_default())
}

pub(crate) fn chain_in(answer: Success) -> Result<Chain, Error> {
    let Success::Notices(chain) = answer else { return Err(Error::Mismatch) };
    Ok(chain)
}
