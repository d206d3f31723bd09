//! The workload file: what load to offer. `crates/lab/README.md` lists its settings.

use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::files;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;

use super::shape::{CallShape, Span};

const MAIN_JOB: &str = include_str!("../../workloads/kept.toml");
/// With these two, no sum or product of settings overflows.
const LARGEST: f64 = 1e9;
pub(super) const LONGEST: Duration = Duration::from_hours(30 * 24);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Workload {
    /// Calls a second at a load of 1.
    pub rate: Option<f64>,
    pub wallets: usize,
    /// The Zipf exponent by which calls fall on wallets. 0 is even.
    pub wallet_skew: f64,
    /// The same for gateways, which then get calls at random and not by sector.
    pub gateway_skew: Option<f64>,
    /// Wallets that use the real prover, each for a call a second.
    pub real_wallets: usize,
    pub connections: Connections,
    /// Sealed calls that share a connection at once. With more than one, the load needs fewer sockets
    /// than it has streams, and a relay costs less than real wallets would make it.
    pub calls_per_connection: NonZeroU16,
    /// Whether sealed calls go straight to the gateways, as if from a relay.
    pub past_relays: bool,
    /// Whether callers offer their spends again and resume their answers, as wallets do.
    pub persistent: bool,
    /// Whether tickets name homes, if the cluster has any. One cluster can so be measured both ways.
    pub uses_homes: bool,
    /// Whether a cluster that the bench starts serves TLS.
    pub tls: bool,
    /// Whether its gateways speak HTTP/2 to the backend.
    pub backend_http2: bool,
    #[serde(with = "humantime_serde")]
    pub latency_limit: Duration,
    /// Opens connections and lanes, and lets batches find their size.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    /// Whether a call that loses its connection asks for its ticket at once, and not after the run.
    pub ask_after_loss: bool,
    /// Whether a call is sent again to a gateway that lacks its root, for the 3 s of promise 3.
    pub wait_for_roots: bool,
    pub phases: Vec<Phase>,
    pub bursts: Option<Bursts>,
    pub swings: Option<Swings>,
    pub groups: Option<Groups>,
    pub retries: Option<Retries>,
    pub shares: Shares,
    pub calls: Vec<CallShape>,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            rate: None,
            wallets: 20_000,
            wallet_skew: 1.0,
            gateway_skew: None,
            real_wallets: 1,
            connections: Connections::Kept,
            calls_per_connection: NonZeroU16::MIN,
            past_relays: false,
            persistent: false,
            uses_homes: true,
            tls: false,
            backend_http2: true,
            latency_limit: Duration::from_millis(25),
            warm_up: Duration::from_secs(1),
            ask_after_loss: false,
            phases: vec![Phase { duration: Duration::from_secs(10), load: 1.0 }],
            wait_for_roots: false,
            bursts: None,
            swings: None,
            groups: None,
            retries: None,
            shares: Shares::default(),
            calls: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Connections {
    /// To gateways, with one call after another on each.
    Kept,
    /// To gateways, one for each call.
    New,
    /// To relays, as a running wallet keeps one.
    Sealed,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// Multiplies the rate.
    pub load: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    #[serde(with = "humantime_serde")]
    pub every: Duration,
    #[serde(with = "humantime_serde")]
    pub length: Duration,
    /// Multiplies the rate of the phase.
    pub load: f64,
}

/// The rate jumps to a new level at random, and keeps its mean.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Swings {
    #[serde(with = "humantime_serde")]
    every: Duration,
    /// The highest level over the lowest.
    ratio: f64,
}

impl Swings {
    /// It depends on the time alone, so that all threads and machines swing together.
    fn load_at(&self, time: f64) -> f64 {
        let number = time.div_euclid(self.every.as_secs_f64()) as i64;
        let level: f64 = Xoshiro256PlusPlus::seed_from_u64(number as u64).random();
        self.ratio.powf(level) * self.ratio.ln() / (self.ratio - 1.0)
    }
}

/// Calls that come at the same instant, as an agent's parallel ones do. The rate counts each.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Groups {
    /// Of arrivals.
    share: f64,
    size: Span,
}

/// A call that is lost, or refused for the moment, is sent again after pauses that double.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retries {
    pub times: u8,
    #[serde(with = "humantime_serde")]
    pub first_pause: Duration,
}

/// The share of arrivals with each [`Conduct`] other than the ordinary one.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Shares {
    duplicate: f64,
    retry: f64,
    invalid: f64,
    hang_up: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Ordinary,
    /// The same spend goes to two gateways at once.
    Duplicate,
    /// The spend is sent again after its reply.
    Retry,
    /// The proof is well formed and false.
    Invalid,
    /// The client leaves after the first byte, and fetches its ticket later.
    HangUp,
}

impl Shares {
    pub fn has_repeats(&self) -> bool {
        self.duplicate + self.retry > 0.0
    }

    fn all(&self) -> [(Conduct, f64); 4] {
        [
            (Conduct::Duplicate, self.duplicate),
            (Conduct::Retry, self.retry),
            (Conduct::Invalid, self.invalid),
            (Conduct::HangUp, self.hang_up),
        ]
    }

    pub fn draw(&self) -> Conduct {
        draw_weighted(self.all(), 1.0).unwrap_or(Conduct::Ordinary)
    }
}

impl Workload {
    /// With no file, the main job. Each of `changes` is a line of TOML that replaces a setting.
    pub fn read(path: Option<&Path>, changes: &[String]) -> Result<Self> {
        let text = path.map_or(Ok(MAIN_JOB.into()), files::read_text)?;
        let name = path.unwrap_or("the workload".as_ref()).display();
        let workload = Self::parse(&text).with_context(|| format!("{name} has a wrong setting"))?;
        if changes.is_empty() {
            return Ok(workload);
        }
        let changed = || {
            let mut settings: toml::Table = text.parse()?;
            settings.extend(changes.join("\n").parse::<toml::Table>()?);
            Self::parse(&settings.to_string())
        };
        changed().context("--set has a wrong setting")
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        let Self { calls, phases, bursts, swings, groups, shares, .. } = &workload;
        let numbers = phases.iter().map(|phase| phase.load).chain(calls.iter().map(|it| it.weight));
        let skews = [workload.wallet_skew, workload.gateway_skew.unwrap_or(0.0)];
        let mut numbers = numbers.chain(skews);
        ensure!(numbers.all(|it| it <= LARGEST), "a load, weight or skew is at most {LARGEST}");
        calls.iter().try_for_each(CallShape::check)?;
        let mut times = phases.iter().map(|it| it.duration).chain([workload.warm_up]);
        ensure!(times.all(|time| time <= LONGEST), "a time is at most 30 days");
        let is_positive = |number: f64| number.is_finite() && number > 0.0;
        ensure!(!calls.is_empty(), "give at least one [[calls]] table");
        ensure!(calls.iter().all(|call| is_positive(call.weight)), "each `weight` is above 0");
        ensure!(workload.rate.is_none_or(is_positive), "`rate` is above 0");
        let needs_seals = workload.past_relays || workload.calls_per_connection.get() > 1;
        ensure!(
            !needs_seals || workload.connections == Connections::Sealed,
            "`past_relays` and `calls_per_connection` are for sealed calls"
        );
        ensure!(workload.wallets > 0, "`wallets` is at least 1");
        ensure!(skews.iter().all(|skew| *skew >= 0.0), "a skew is at least 0");
        ensure!(!workload.duration().is_zero(), "the phases last no time");
        let mut loads =
            phases.iter().map(|phase| phase.load).chain(bursts.iter().map(|it| it.load));
        ensure!(loads.all(is_positive), "each `load` is above 0");
        ensure!(bursts.iter().all(|it| it.length < it.every), "a burst is shorter than `every`");
        ensure!(bursts.iter().all(|it| it.every <= LONGEST), "a time is at most 30 days");
        let can_swing = |it: &Swings| !it.every.is_zero() && it.ratio > 1.0 && it.ratio <= LARGEST;
        ensure!(swings.iter().all(can_swing), "swings need an `every`, and a `ratio` above 1");
        ensure!(groups.iter().all(|it| (0.0..=1.0).contains(&it.share)), "a share is from 0 to 1");
        let shares = shares.all().map(|(_, share)| share);
        let are_shares =
            shares.iter().all(|share| *share >= 0.0) && shares.iter().sum::<f64>() <= 1.0;
        ensure!(are_shares, "shares are at least 0, and add up to at most 1");
        Ok(workload)
    }

    pub fn duration(&self) -> Duration {
        self.phases.iter().map(|phase| phase.duration).sum()
    }

    /// The most time that the backend takes for one call.
    pub fn longest_call(&self) -> Duration {
        self.calls.iter().map(CallShape::longest).max().unwrap_or_default()
    }

    /// The backend's time for a call, by a sample of them.
    pub fn mean_call(&self) -> Duration {
        const DRAWS: u32 = 100_000;
        (0..DRAWS).map(|_| self.draw_call().draw_timing().length() / DRAWS).sum()
    }

    /// The load `time` seconds into a run whose phases are stretched to last `length` in all. The
    /// warm-up is before 0, and has the first phase's load, with its bursts and swings.
    pub fn load_at(&self, time: f64, length: Duration) -> f64 {
        let mut into = self.duration().div_duration_f64(length) * time;
        let phase = self.phases.iter().find(|phase| {
            into -= phase.duration.as_secs_f64();
            into < 0.0
        });
        let is_on = |bursts: &&Bursts| {
            time.rem_euclid(bursts.every.as_secs_f64())
                >= (bursts.every - bursts.length).as_secs_f64()
        };
        let burst = self.bursts.iter().find(is_on).map_or(1.0, |bursts| bursts.load);
        let swing = self.swings.as_ref().map_or(1.0, |swings| swings.load_at(time));
        phase.or(self.phases.last()).map_or(1.0, |phase| phase.load) * burst * swing
    }

    /// How many calls the next arrival brings.
    pub fn draw_group(&self) -> u32 {
        self.groups.iter().find(|it| rand::random_bool(it.share)).map_or(1, |it| it.size.draw())
    }

    pub fn draw_call(&self) -> &CallShape {
        let weights = self.calls.iter().map(|call| (call, call.weight));
        let total = self.calls.iter().map(|call| call.weight).sum();
        draw_weighted(weights, total).unwrap_or(&self.calls[0])
    }
}

fn draw_weighted<T>(choices: impl IntoIterator<Item = (T, f64)>, total: f64) -> Option<T> {
    let mut point = rand::rng().random_range(0.0..total);
    choices.into_iter().find_map(|(choice, weight)| {
        point -= weight;
        (point < 0.0).then_some(choice)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_stretch_and_bursts_multiply() {
        let workload = Workload::parse(include_str!("../../workloads/chat.toml")).unwrap();
        let load =
            |millis: u32| workload.load_at(f64::from(millis) / 1000.0, Duration::from_secs(40));
        assert_eq!(
            [load(0), load(4900), load(9000), load(11_000), load(14_800)],
            [0.5, 0.75, 0.5, 1.0, 1.5]
        );
    }

    #[test]
    fn a_wrong_setting_is_named() {
        let error = |text: &str| format!("{:#}", Workload::parse(text).unwrap_err());
        assert!(error("walets = 3").contains("line 1"));
        assert!(error("").contains("[[calls]]"));
        assert!(error(&format!("[shares]\nretry = 1.5\n{MAIN_JOB}")).contains("at most 1"));
        let call = "[[calls]]\nrequest_bytes = [1, 1]\nanswer_tokens = [1, 99]\n";
        assert!(error(&format!("{call}weight = 1e308\n").repeat(2)).contains("weight"));
        assert!(error(&format!("{call}pace = '500000000000y'")).contains("30 days"));
    }

    #[test]
    fn a_changed_workload_is_refused_or_can_be_drawn_from() {
        let mut random = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
        for _ in 0..2000 {
            let texts = [
                include_str!("../../workloads/chat.toml"),
                include_str!("../../workloads/rough.toml"),
            ];
            let mut text = texts[random.random_range(0..2)].to_owned();
            let at = random.random_range(0..text.len());
            let words = ["", "0", "-", "inf", "1e308", "500000000000y"];
            text.replace_range(at..=at, words[random.random_range(0..words.len())]);
            if let Ok(workload) = Workload::parse(&text) {
                assert!(workload.load_at(0.0, workload.duration()).is_finite());
                assert!(workload.draw_call().longest() < Duration::MAX);
            }
        }
    }
}
