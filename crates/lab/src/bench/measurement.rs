//! All that a run recorded, in a form that adds up over several machines.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::cpu::Cpu;
use super::tally::{Slice, Tally};
use super::wallets::Origins;

#[derive(Default, Serialize, Deserialize)]
pub struct Measurement {
    pub tally: Tally,
    pub length: Duration,
    pub cpu: Cpu,
    pub latency_limit: Duration,
    /// The measured calls of each `--region`.
    #[serde(default)]
    pub regions: BTreeMap<String, Slice>,
    /// Others may have been loading the cluster too.
    #[serde(default)]
    pub is_shared: bool,
    #[serde(default)]
    pub load_cpu: Duration,
    #[serde(default)]
    pub wallets: Origins,
    /// How much of the measured time had passed when the last machine joined.
    #[serde(default)]
    pub missed: Duration,
}

/// Each run has read every server, so `cpu` is not added to.
impl AddAssign for Measurement {
    fn add_assign(&mut self, part: Self) {
        self.tally += part.tally;
        for (region, calls) in part.regions {
            *self.regions.entry(region).or_default() += &calls;
        }
        self.load_cpu += part.load_cpu;
        self.wallets.funded += part.wallets.funded;
        self.wallets.reused += part.wallets.reused;
        self.missed = self.missed.max(part.missed);
    }
}
