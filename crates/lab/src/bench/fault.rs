//! Losing one node halfway through a run, and what that did to the calls.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter::local::{LocalCluster, Signal};
use serde::Serialize;

use super::tally::{Slice, Tally};

const RECOVERY_SECONDS: usize = 3;

#[derive(clap::Args)]
#[group(multiple = false, conflicts_with = "cluster")]
pub struct Fault {
    /// Kill this node, such as store-0 or relay-0, halfway through the run
    #[arg(long, value_name = "NODE")]
    kill: Option<String>,
    /// The same, but freeze it, so that its connections stay open and silent
    #[arg(long, value_name = "NODE")]
    pause: Option<String>,
}

impl Fault {
    fn plan(&self) -> Option<(&str, Signal)> {
        let kill = self.kill.as_deref().map(|node| (node, Signal::KILL));
        kill.or(self.pause.as_deref().map(|node| (node, Signal::STOP)))
    }

    pub fn is_planned(&self) -> bool {
        self.plan().is_some()
    }

    pub fn check(&self, cluster: &LocalCluster, length: Duration) -> Result<()> {
        let Some((name, _)) = self.plan() else { return Ok(()) };
        let mut nodes = cluster.operator.cluster.topology.nodes.iter();
        ensure!(nodes.any(|node| *node.name == *name), "no node is named {name}");
        ensure!(length >= Duration::from_secs(2), "a run with a fault needs 2 s or more");
        Ok(())
    }

    /// For a run of `length` that starts after `lead_in`. Returns the second in which it struck.
    pub async fn strike(
        &self,
        cluster: &mut LocalCluster,
        lead_in: Duration,
        length: Duration,
    ) -> Option<usize> {
        let ((name, signal), second) = (self.plan()?, length.as_secs() / 2);
        // In the middle of a second, so that the calls under way are not counted as usual ones.
        tokio::time::sleep(lead_in + Duration::from_millis(1000 * second + 500)).await;
        cluster.process(name).signal(signal);
        Some(second as usize)
    }
}

/// Waits beyond the round trip, on either side of the fault.
#[derive(Clone, Debug, Serialize)]
pub struct Effect {
    pub p99_before_ms: f64,
    pub p99_after_ms: f64,
    /// For the one second with the fault in its middle, which a longer stretch would hide.
    pub p99_at_fault_ms: f64,
    pub failed_after: u64,
    /// From [`RECOVERY_SECONDS`] after that second began: new calls, and the events of all.
    pub p99_recovered_ms: f64,
    pub event_p99_recovered_ms: f64,
    pub failed_recovered: u64,
    /// Real wallets find their own way round a lost node. These are their calls from that second on.
    pub real_calls_after: u64,
    pub real_failed_after: u64,
    pub real_slowest_after_ms: f64,
    pub real_slowest_before_ms: f64,
}

impl Effect {
    pub fn new(tally: &Tally, second: usize) -> Option<Self> {
        let (before, after) = tally.seconds.split_at_checked(second)?;
        let p99 = |slice: &Slice| slice.beyond_trip.millis_at(0.99);
        let total = Slice::total(after);
        let recovered = Slice::total(after.get(RECOVERY_SECONDS..).unwrap_or_default());
        Some(Self {
            p99_before_ms: p99(&Slice::total(before)),
            p99_after_ms: p99(&total),
            p99_at_fault_ms: p99(after.first()?),
            failed_after: total.failed,
            p99_recovered_ms: p99(&recovered),
            event_p99_recovered_ms: recovered.event.millis_at(0.99),
            failed_recovered: recovered.failed,
            real_calls_after: total.real.count(),
            real_failed_after: total.real_failed,
            real_slowest_before_ms: Slice::total(before).real.millis_at(1.0),
            real_slowest_after_ms: total.real.millis_at(1.0),
        })
    }
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p99_before_ms: before, p99_after_ms: after, p99_at_fault_ms: at, .. } = self;
        write!(f, "p99 {before} ms before, {at} ms in its second, {after} ms from then on; ")?;
        writeln!(f, "{} failed", self.failed_after)?;
        let Self { p99_recovered_ms: calls, event_p99_recovered_ms: events, .. } = self;
        write!(
            f,
            "             from {RECOVERY_SECONDS} s on, p99 {calls} ms, and {events} for events; "
        )?;
        writeln!(f, "{} failed", self.failed_recovered)?;
        let Self { real_calls_after: calls, real_failed_after: failed, .. } = self;
        write!(f, "             of real wallets' {calls} calls since, {failed} failed, ")?;
        let (after, before) = (self.real_slowest_after_ms, self.real_slowest_before_ms);
        write!(f, "and the slowest took {after:.0} ms ({before:.0} before)")
    }
}
