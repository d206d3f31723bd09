//! A report as people read it.

use std::collections::BTreeMap;
use std::fmt;

use quietmeter_deploy::NodeRole;

use super::honest;
use super::report::{Region, Report, Trial};

fn by_role(figures: &BTreeMap<NodeRole, f64>) -> String {
    figures.iter().map(|(role, figure)| format!("{role} {figure}")).collect::<Vec<_>>().join(", ")
}

fn verdict(void: bool, held: bool) -> &'static str {
    match (void, held) {
        (true, _) => "VOID: the load could not keep its schedule",
        (_, true) => "held",
        (_, false) => "over the limit",
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, paid_per_s, server_cpu_us_per_call: cpu, p99_ms, .. } = self;
        write!(f, "offered {offered_per_s:.0}/s, paid {paid_per_s:.0}/s, ")?;
        if let Some(cpu) = cpu {
            write!(f, "{cpu:.0} µs a call, ")?;
        }
        write!(f, "p99 {p99_ms:.1} ms: {}", verdict(self.void, self.held))
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { paid_per_s, failed, p50_ms, p99_ms, p999_ms, schedule_lag_p99_ms: lag } = self;
        write!(f, "{paid_per_s:.0}/s, {failed} failed, p50 {p50_ms:.1}, p99 {p99_ms:.1}, ")?;
        write!(f, "p99.9 {p999_ms:.1} ms (lag: p99 {lag:.1} ms)")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (p50, p99) = (self.first_byte_overhead_p50_ms, self.first_byte_overhead_p99_ms);
        writeln!(
            f,
            "paid calls   {}/s of {}/s offered, {} failed",
            self.paid_per_s, self.offered_per_s, self.failed
        )?;
        if self.missed_s > 0.0 {
            writeln!(f, "             a machine missed the first {:.1} s", self.missed_s)?;
        }
        if let Some(cost) = &self.cost {
            let roles = by_role(&cost.cpu_us_per_call_by_role);
            writeln!(f, "server CPU   {} µs a call ({roles})", cost.server_cpu_us_per_call)?;
            writeln!(f, "per core     {} paid calls a second", cost.paid_per_core_s)?;
            if cost.relay_cpu_us_per_call > 0.0 {
                writeln!(f, "relay CPU    {} µs a call", cost.relay_cpu_us_per_call)?;
            }
        } else {
            writeln!(
                f,
                "server CPU   shared with calls that are not counted here: `merge` all runs"
            )?;
        }
        writeln!(f, "cores used   {}", by_role(&self.server_cores_by_role))?;
        if self.busiest_gateway_share < 1.0 {
            let share = 100.0 * self.busiest_gateway_share;
            writeln!(f, "             the busiest gateway had {share:.0}% of the calls")?;
        }
        if self.unread_nodes > 0 {
            writeln!(f, "             without {} nodes that could not be read", self.unread_nodes)?;
        }
        writeln!(
            f,
            "added wait   p50 {p50} ms, p99 {p99} ms (the load's own lag: p99 {} ms)",
            self.schedule_lag_p99_ms
        )?;
        let (p50, p99) = (self.beyond_round_trip_p50_ms, self.beyond_round_trip_p99_ms);
        let p999 = self.beyond_round_trip_p999_ms;
        writeln!(
            f,
            "             beyond the round trip: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1} ms"
        )?;
        for (name, region) in &self.regions {
            writeln!(f, "             {name}: {region}")?;
        }
        if self.ticket_p99_ms > 0.0 {
            writeln!(f, "tickets      p99 {:.1} ms after the reply", self.ticket_p99_ms)?;
        }
        if self.events_per_s > 0.0 {
            let (p50, p99) = (self.event_delay_p50_ms, self.event_delay_p99_ms);
            writeln!(
                f,
                "events       {}/s, delayed p50 {p50:.1}, p99 {p99:.1} ms",
                self.events_per_s
            )?;
            let (p50, p99) = (self.stream_ticket_p50_ms, self.stream_ticket_p99_ms);
            writeln!(
                f,
                "             a stream's ticket: p50 {p50:.1}, p99 {p99:.1} ms after the last"
            )?;
        }
        if let Some(peak) = self.peak_per_s {
            let share = 100.0 * self.paid_per_s / peak;
            writeln!(f, "peak         {peak}/s, of which this run served {share:.0}%")?;
        }
        if let Some(effect) = &self.fault {
            writeln!(f, "node lost    {effect}")?;
        }
        if self.refusal_p99_ms > 0.0 {
            writeln!(f, "refusals     p99 {} ms", self.refusal_p99_ms)?;
        }
        if self.slowest_orphan_ms > 0.0 {
            writeln!(f, "orphans      the last ticket came after {} ms", self.slowest_orphan_ms)?;
        }
        let (cpu, connected) = (self.load_cpu_us_per_call, self.connected);
        writeln!(
            f,
            "load         {cpu} µs of CPU a call, and {connected} calls opened a connection"
        )?;
        let (funded, reused) = (self.wallets.funded, self.wallets.reused);
        writeln!(f, "wallets      {funded} funded now, {reused} by an earlier run")?;
        writeln!(
            f,
            "proofs       {} real, the rest forged with a throwaway setup's trapdoor",
            self.real_proofs
        )?;
        for (event, count) in self.events.iter().filter(|(event, _)| *event != honest::PAID) {
            writeln!(f, "             {event}: {count}")?;
        }
        writeln!(f, "wrong        {}", self.wrong)?;
        for (cause, count) in &self.wrong_causes {
            writeln!(f, "             {cause}: {count}")?;
        }
        write!(f, "verdict      {}", verdict(self.void, self.held))?;
        self.void_cause.iter().try_for_each(|cause| write!(f, " ({cause})"))
    }
}
