//! Tells gateways which replies have reached their callers, so that they keep the others (A9).
//!
//! A caller that has fallen silent gets no report, and nor does any of a relay that dies.

use std::sync::Arc;

use futures_util::future::join_all;
use parking_lot::Mutex;
use quietmeter_protocol::waybill::{REPORTS, Report, Waybill};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::gateways::{Gateways, Wish};
use crate::limits;

pub struct Waybills {
    gateways: Arc<Gateways>,
    /// Each with the time from which it may leave.
    unsent: Mutex<Vec<(Instant, Report)>>,
    open: TaskTracker,
    sending: TaskTracker,
}

/// A reply on its way. Dropping it reports that its caller has left.
pub struct Consignment {
    waybill: Option<Waybill>,
    waybills: Arc<Waybills>,
    _open: TaskTrackerToken,
}

impl Waybills {
    /// Reports are sent in the background.
    pub fn start(gateways: Arc<Gateways>) -> Arc<Self> {
        let (unsent, open, sending) = Default::default();
        let waybills = Arc::new(Self { gateways, unsent, open, sending });
        let own = waybills.clone();
        tokio::spawn(async move {
            loop {
                sleep(limits::TICK).await;
                own.send_due(Instant::now());
            }
        });
        waybills
    }

    pub fn consign(self: &Arc<Self>, waybill: Waybill) -> Consignment {
        Consignment { waybill: Some(waybill), waybills: self.clone(), _open: self.open.token() }
    }

    /// For a relay whose last caller has gone.
    pub async fn flush(&self) {
        let flush = async {
            self.open.close();
            self.open.wait().await;
            self.send_due(Instant::now() + limits::REPORT_SPREAD);
            self.sending.close();
            self.sending.wait().await;
        };
        _ = timeout(limits::LAST_REPORTS_TIME, flush).await;
    }

    fn send_due(&self, then: Instant) {
        let mut due =
            Vec::from_iter(self.unsent.lock().extract_if(.., |it| it.0 <= then).map(|it| it.1));
        // Their order would show which one pong had confirmed together (R2).
        due.sort_unstable_by_key(|report| report.waybill.0);
        let sends = due.chunks(REPORTS).map(|reports| {
            send(self.gateways.clone(), reports.iter().map(|it| it.to_line()).collect())
        });
        if !due.is_empty() {
            self.sending.spawn(join_all(sends));
        }
    }
}

/// A report that is lost only makes a gateway keep an answer for longer.
async fn send(gateways: Arc<Gateways>, lines: String) {
    for tries in 1..=limits::REPORT_TRIES {
        if let Some(link) = gateways.choose(Wish::default())
            && timeout(limits::FETCH_TIME, link.report(&lines)).await == Ok(Ok(true))
        {
            return;
        }
        sleep(limits::TICK * tries).await;
    }
}

impl Consignment {
    pub fn arrived(mut self) {
        self.report(true);
    }

    /// The gateway's side has failed or the caller's line is silent, so the caller may ask again.
    pub fn broke_off(mut self) {
        self.waybill = None;
    }

    /// A prompt report would show the caller's round trip (R2).
    fn report(&mut self, has_arrived: bool) {
        if let Some(waybill) = self.waybill.take() {
            let due = Instant::now() + limits::REPORT_SPREAD.mul_f64(rand::random());
            self.waybills.unsent.lock().push((due, Report { waybill, has_arrived }));
        }
    }
}

impl Drop for Consignment {
    fn drop(&mut self) {
        self.report(false);
    }
}
