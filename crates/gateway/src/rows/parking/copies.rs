//! Gets a record onto as many disks as it needs, in the order of [`places`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_protocol::RESUME_TIME;
use tokio::time::timeout;

use super::record;
use crate::limits::{COPYING_PACE, COPYING_TIME};
use crate::rows::peers::{Hosts, Session};
use crate::rows::places::{self, COPIES};
use crate::rows::table::now;

/// A record, and the gateways that are known to have it.
pub struct Copies {
    pub record: Bytes,
    pub age: Duration,
    pub holders: Vec<Arc<Session>>,
}

impl Copies {
    /// Offers it to `first`, and to others until [`COPIES`] have it or none is left. `on_a_disk` follows each copy.
    ///
    /// A disk that is slow is still waited for, but another is asked beside it. That happens once only, since it
    /// may be this gateway's own line that is slow.
    pub async fn make(
        &mut self,
        hosts: &Hosts,
        mut first: Option<Arc<Session>>,
        on_a_disk: impl Fn(),
    ) {
        let (bytes, before, began) = (self.record.len(), self.holders.len(), now());
        let patience = COPYING_TIME + Duration::from_secs((bytes / COPYING_PACE) as u64);
        let (answer, mut untried) =
            (record::name(&self.record).expect("it is whole"), hosts.others());
        untried.retain(|it| !self.holders.iter().any(|holder| holder.is_of_one_process_with(it)));
        let (mut offers, mut hoped_for, mut was_slow) =
            (FuturesUnordered::new(), Vec::new(), false);
        loop {
            while self.holders.len() + hoped_for.len() < COPIES {
                untried.retain(|it| it.may_take(bytes));
                let host = |it: &Arc<Session>| it.host();
                let holders = Vec::from_iter(self.holders.iter().chain(&hoped_for).map(host));
                let choose = || {
                    let among = Vec::from_iter(untried.iter().map(host));
                    places::next(answer, hosts.own.name, &holders, &among)
                        .map(|at| untried.swap_remove(at))
                };
                let Some(next) = first.take().or_else(choose) else { break };
                let (record, age) = (self.record.clone(), self.age);
                hoped_for.push(next.clone());
                offers.push(async move { (next.park(record, age).await, next) });
            }
            if self.holders.len() >= COPIES {
                return;
            }
            match timeout(patience, offers.next()).await {
                Ok(None) => return,
                Ok(Some((is_taken, host))) => {
                    hoped_for.retain(|it| !Arc::ptr_eq(it, &host));
                    is_taken.then(|| (self.holders.push(host), on_a_disk()));
                }
                Err(_) if !std::mem::replace(&mut was_slow, true) => hoped_for.clear(),
                Err(_) if self.holders.len() > before || now() >= began + RESUME_TIME => return,
                Err(_) => {}
            }
        }
    }
}
