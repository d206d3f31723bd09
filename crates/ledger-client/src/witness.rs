//! A ledger whose disks have all gone back to an earlier state can learn of that only from outside.

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_transport::Role;
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

use crate::LedgerClient;
use crate::client::attempt;
use crate::limits::{ATTEMPT, WITNESS_POLL};
use crate::members::Connection;
use crate::message::{Request, Success};

impl LedgerClient {
    /// Keeps the newest milestone that the ledger has signed in `newest`, and keeps showing it to every
    /// ledger node. It never returns. Gateways and store nodes only.
    pub async fn bear_witness(self, newest: watch::Sender<Option<Bytes>>) {
        // Store nodes are too many to follow every redemption.
        let is_eager = self.members.credentials.identity().role == Role::Gateway;
        let show = |node: Connection, shown: Option<Bytes>, round: u64| async move {
            let answer = attempt(&node, &Request::Witness(shown.clone()), ATTEMPT).await;
            (node, shown, round, answer)
        };
        let held = || newest.borrow().clone();
        let (mut round, mut answers) = (0, FuturesUnordered::new());
        let mut polls = tokio::time::interval(WITNESS_POLL);
        polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                // It waits for no answer, so that a silent node keeps no other from hearing.
                _ = polls.tick() => {
                    round += 1;
                    let nodes = self.members.connections();
                    answers.extend(nodes.iter().map(|node| show(node.clone(), held(), round)));
                }
                Some((node, shown, asked_in, answer)) = answers.next() => {
                    let Ok(Success::Milestone(newer)) = answer else { continue };
                    // It is only known to be newer than the one that was shown.
                    if shown == held() {
                        newest.send_replace(Some(newer));
                    }
                    if is_eager && asked_in == round {
                        answers.push(show(node, held(), round));
                    }
                }
            }
        }
    }
}
