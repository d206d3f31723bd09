//! A copy of the signed list of homes that keeps itself current (H1).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::message::{Request, Success};
use crate::{Error, LedgerClient};

/// The list of homes, as gateways pass it on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SignedHomes {
    /// That of the list.
    pub number: u64,
    /// `None` until a home has been listed.
    pub document: Option<Bytes>,
}

impl LedgerClient {
    /// Waits for the current list. A task then keeps it current until every receiver has been dropped.
    pub async fn watch_homes(&self) -> watch::Receiver<Arc<SignedHomes>> {
        let first = self.next_homes(None).await;
        let ((sender, receiver), client) = (watch::channel(first), self.clone());
        tokio::spawn(async move {
            let follow = async {
                loop {
                    let known = sender.borrow().clone();
                    sender.send_replace(client.next_homes(Some(&known)).await);
                }
            };
            tokio::select! {
                () = follow => {}
                () = sender.closed() => {}
            }
        });
        receiver
    }

    async fn next_homes(&self, known: Option<&SignedHomes>) -> Arc<SignedHomes> {
        let update = |_: Option<&SignedHomes>, answer| match answer {
            Success::Homes(homes) => Ok(homes),
            _ => Err(Error::Mismatch),
        };
        self.next(known, |known| Request::WatchHomes(known.map(|it| it.number)), &update).await
    }
}
