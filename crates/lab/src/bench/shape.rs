//! A kind of call in a workload file, and the ranges from which each one is drawn.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use humantime_serde::Serde;
use serde::Deserialize;

use super::workload::LONGEST;

/// The simulated backend refuses longer answers.
const MOST_TOKENS: f64 = 4e6;
/// More than a token takes in a reply, even with an event of its own.
const REPLY_BYTES_PER_TOKEN: u64 = 256;

/// One `[[calls]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallShape {
    #[serde(default = "one")]
    pub(super) weight: f64,
    pub request_bytes: Span,
    /// A token is four bytes, or about that in prose.
    answer_tokens: Option<Span>,
    /// In place of `answer_tokens`: as many as the pace gives in this time.
    lasts: Option<Times>,
    /// Sets the reserve. It is raised to the answer's length if it is below that.
    pub max_tokens: Option<Span>,
    #[serde(default)]
    pub stream: bool,
    /// Whether tokens and events are as uneven as a real model's.
    #[serde(default)]
    pub prose: bool,
    /// The backend's wait before its first byte.
    #[serde(default)]
    delay: Times,
    /// The backend's time for each token. One answer keeps one pace.
    #[serde(default)]
    pace: Times,
    /// A silence halfway through the answer.
    #[serde(default)]
    stall: Times,
    pub tokens_per_event: Option<Span>,
    pub fail: Option<Failure>,
    /// In place of a model's answer: a JSON-RPC batch of this many calls. One alone is no batch.
    pub rpc_calls: Option<Span>,
    /// A caller that reads no faster than this.
    pub read_bytes_per_s: Option<NonZeroU32>,
}

/// How the backend is told to fail.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Failure {
    /// With status 500.
    Error,
    /// With no reply at all.
    Drop,
    /// Halfway through a stream.
    Break,
}

fn one() -> f64 {
    1.0
}

/// What the backend is told to do for one call.
pub struct Timing {
    pub delay: Duration,
    pub pace: Duration,
    pub stall: Duration,
    pub tokens: u32,
}

impl Timing {
    pub fn length(&self) -> Duration {
        self.delay + self.stall + self.pace * self.tokens
    }
}

impl CallShape {
    pub(super) fn check(&self) -> Result<()> {
        let lengths =
            [self.answer_tokens.is_some(), self.lasts.is_some(), self.rpc_calls.is_some()];
        let has_one_length = lengths.into_iter().filter(|is_given| *is_given).count() == 1;
        ensure!(has_one_length, "give [[calls]] one of `answer_tokens`, `lasts` and `rpc_calls`");
        ensure!(!self.stream || self.rpc_calls.is_none(), "JSON-RPC has no `stream`");
        ensure!(self.stream || self.fail != Some(Failure::Break), "only a `stream` can break");
        ensure!(!self.prose || self.fail != Some(Failure::Break), "`prose` cannot break");
        let fits = |lasts: Times| lasts.1.div_duration_f64(self.pace.0) <= MOST_TOKENS;
        ensure!(self.lasts.is_none_or(fits), "`lasts` needs a `pace` that fills it in 4M tokens");
        Ok(())
    }

    /// The most time that the backend and the caller take.
    pub fn longest(&self) -> Duration {
        let (tokens, making) = match (self.lasts, self.answer_tokens.map_or(0, |span| span.1)) {
            (Some(lasts), _) => (lasts.1.div_duration_f64(self.pace.0) as u32, lasts.1),
            (None, tokens) => (tokens, self.pace.1 * tokens),
        };
        self.delay.1 + self.stall.1 + making.max(self.time_to_read(tokens))
    }

    /// The most time that a slow caller adds to an answer of this length.
    pub fn time_to_read(&self, tokens: u32) -> Duration {
        let at_one_byte_a_second = Duration::from_secs(u64::from(tokens) * REPLY_BYTES_PER_TOKEN);
        self.read_bytes_per_s.map_or(Duration::ZERO, |rate| at_one_byte_a_second / rate.get())
    }

    pub fn draw_timing(&self) -> Timing {
        let pace = self.pace.draw();
        let in_time = self.lasts.map(|lasts| lasts.draw().div_duration_f64(pace) as u32);
        let tokens = self.answer_tokens.map(Span::draw).or(in_time).unwrap_or(0).max(1);
        Timing { delay: self.delay.draw(), pace, stall: self.stall.draw(), tokens }
    }
}

/// Evenly on a logarithmic scale, since small calls are the common ones.
fn draw_between(least: f64, most: f64) -> f64 {
    if least == most { least } else { least * (most / least).powf(rand::random()) }
}

/// `[least, most]`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "[u32; 2]")]
pub struct Span(u32, u32);

impl TryFrom<[u32; 2]> for Span {
    type Error = &'static str;

    fn try_from([least, most]: [u32; 2]) -> Result<Self, Self::Error> {
        (1..=most)
            .contains(&least)
            .then_some(Self(least, most))
            .ok_or("write [least, most], from 1")
    }
}

impl Span {
    pub fn draw(self) -> u32 {
        draw_between(self.0.into(), self.1.into()).round() as u32
    }
}

/// One time, or `[least, most]`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "TimesAsWritten")]
pub struct Times(Duration, Duration);

#[derive(Deserialize)]
#[serde(untagged, expecting = r#"write a time such as "20ms", or ["15ms", "100ms"]"#)]
enum TimesAsWritten {
    One(Serde<Duration>),
    Range([Serde<Duration>; 2]),
}

impl TryFrom<TimesAsWritten> for Times {
    type Error = &'static str;

    fn try_from(written: TimesAsWritten) -> Result<Self, Self::Error> {
        match written {
            TimesAsWritten::One(time) if *time <= LONGEST => Ok(Self(*time, *time)),
            TimesAsWritten::Range([least, most]) if least.is_zero() || *least > *most => {
                Err("write [least, most], from above 0")
            }
            TimesAsWritten::Range([least, most]) if *most <= LONGEST => Ok(Self(*least, *most)),
            _ => Err("a time is at most 30 days"),
        }
    }
}

impl Times {
    /// In whole microseconds, as the backend is told it.
    pub fn draw(self) -> Duration {
        let [least, most] = [self.0, self.1].map(|time| time.as_micros() as f64);
        Duration::from_micros(draw_between(least, most).round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::super::Workload;

    /// The mean tokens, seconds and request bytes of its calls, each of which must be in range.
    fn means(workload: &str) -> [f64; 3] {
        const DRAWS: usize = 400_000;
        let (workload, mut sums) = (Workload::parse(workload).unwrap(), [0.0; 3]);
        for _ in 0..DRAWS {
            let shape = workload.draw_call();
            let (timing, bytes) = (shape.draw_timing(), shape.request_bytes.draw());
            let seconds = (timing.pace * timing.tokens).as_secs_f64();
            assert!((1.9..=30.1).contains(&seconds) && timing.length() <= shape.longest());
            assert!((15..=100).contains(&timing.pace.as_millis()));
            let drawn = [timing.tokens.into(), seconds, bytes.into()];
            sums.iter_mut().zip(drawn).for_each(|(sum, it)| *sum += it / DRAWS as f64);
        }
        sums
    }

    #[test]
    fn paced_chat_is_the_same_work_sealed_and_over_new_tls() {
        let sealed = means(include_str!("../../workloads/paced.toml"));
        let direct = means(include_str!("../../workloads/paced-new-tls.toml"));
        for (one, other) in sealed.into_iter().zip(direct) {
            assert!((one / other - 1.0).abs() < 0.02, "{sealed:?} against {direct:?}");
        }
    }
}
