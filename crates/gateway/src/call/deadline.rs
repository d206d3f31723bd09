//! When a call may hold its wallet's money no longer, though its answer has not ended (A8).

use std::future::pending;
use std::time::Duration;

use futures_util::future::OptionFuture;
use quietmeter_protocol::{Epoch, STALL_TIME};
use tokio::time::sleep;

use super::forward::Forward;
use super::settle::Payment;
use crate::Gateway;
use crate::cause::Cause;
use crate::exchange::Caller;
use crate::limits::{DOWNLOAD_TIME, DRAIN_TIME, LAST_SETTLEMENTS_TIME};
use crate::rows::FirstLink;

/// How long a late reply may stay unsettled: a day, or this part of the lifetime of credit if that is shorter.
const LATE_TIME: Duration = Duration::from_hours(24);
const LATE_SHARE: u32 = 8;

/// What is known of a reply at one price.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// It is an event stream, which may have no end.
    Feed,
    Unknown,
    Known,
}

impl<'a, C: Caller> Forward<'a, C> {
    /// Resolves when [`Event::Overdue`](super::finality::Event::Overdue) is to settle an answer at one price. An open
    /// call holds up its wallet's repeat.
    pub(super) fn overdue(
        &self,
        payment: &Payment,
        extent: Extent,
    ) -> impl Future<Output = ()> + use<'a, C> {
        let (gateway, row, floor) = (self.gateway, self.row.clone(), payment.floor());
        let has_a_price = floor.is_some() && payment.finality().has_a_price();
        async move {
            match (extent, row) {
                _ if !has_a_price => pending().await,
                (Extent::Feed, _) => sleep(STALL_TIME).await,
                (Extent::Known, Some(row)) => {
                    let epoch = Duration::from_millis(gateway.deployment.epoch_ms);
                    let most = LATE_TIME
                        .min(epoch.saturating_mul(gateway.deployment.lifetime()) / LATE_SHARE);
                    let (switch, stop) = (switched(gateway, floor), gateway.stopping.cancelled());
                    Box::pin(late(most, switch, stop, || row.close(Cause::Gateway))).await
                }
                _ => sleep(DOWNLOAD_TIME).await,
            }
        }
    }
}

/// A reply whose share can be told goes on unsettled once it is late, until `most` has passed or its wallet must
/// cross a `switch`. A gateway that is told to `stop` would refund it at the end of its drain, so it is `cut` before.
async fn late(most: Duration, switch: impl Future, stop: impl Future, cut: impl FnOnce()) {
    let drained = async { (stop.await, sleep(DRAIN_TIME - 4 * LAST_SETTLEMENTS_TIME).await) };
    tokio::select! {
        _ = async { tokio::join!(sleep(DOWNLOAD_TIME), tokio::time::timeout(most, switch)) } => {}
        _ = async { tokio::join!(sleep(DOWNLOAD_TIME), drained) } => (cut(), pending::<()>().await).1,
    }
}

/// Resolves once the generation of a spend with this `floor` has ended.
pub async fn switched(gateway: &Gateway, floor: Option<Epoch>) {
    let (own, mut window) =
        (floor.map(|it| gateway.refunds.generation_of(it)), gateway.window.clone());
    if own.is_none() || window.wait_for(|it| Some(it.generation()) > own).await.is_err() {
        pending().await
    }
}

/// Resolves once the caller has closed its link, and stayed away (A6). `None` for a call that has no row.
pub fn desertion(row: &Option<FirstLink>) -> impl Future<Output = Option<()>> {
    OptionFuture::from(row.as_ref().map(FirstLink::until_deserted))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_reply_is_charged_in_full_only_at_its_last_deadline_and_is_cut_before_a_drain_ends()
     {
        const NEVER: u64 = 99_999;
        // In minutes: a switch and a stop, and then its settlement in full and its cut.
        for (switch, stop, expected) in [
            (NEVER, NEVER, (Some(1440), None)),
            (5, NEVER, (Some(60), None)),
            (200, NEVER, (Some(200), None)),
            (NEVER, 55, (None, Some(64))),
            (NEVER, 200, (None, Some(209))),
        ] {
            let (began, cut) = (Instant::now(), Cell::new(None));
            let (minute, at) =
                (|| began.elapsed().as_secs() / 60, |it| sleep(Duration::from_mins(it)));
            let late = late(LATE_TIME, at(switch), at(stop), || cut.set(Some(minute())));
            let settled = timeout(2 * LATE_TIME, late).await.ok().map(|()| minute());
            assert_eq!((settled, cut.get()), expected);
        }
    }
}
