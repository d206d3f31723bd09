//! How the server behaves for one request, and the directive that sets it.

use std::time::Duration;

const OPENING: &str = "[sim ";
/// Keeps one request from taking all the memory of a test machine.
const MOST_TOKENS: u64 = 4_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// `fail=500`: an error reply with this status.
    Status(u16),
    /// `fail=drop`: the connection closes with no reply.
    Drop,
    /// `break=10`: the connection closes after this many tokens.
    Break(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Behaviour {
    /// `delay=2s`: the wait before the first byte.
    pub delay: Duration,
    /// `pace=20ms`: the time that each token takes.
    pub pace: Duration,
    /// `stall=2s`: a silence halfway through the answer.
    pub stall: Duration,
    /// `group=4`: the tokens in each event of a stream.
    pub group: u64,
    /// `tokens=100`: the length of the answer, unless the request's cap is lower.
    pub tokens: u64,
    /// `cached=8`: how many of the input tokens are reported as read from a cache.
    pub cached: u64,
    pub failure: Option<Failure>,
    /// `usage=off` leaves the token counts out.
    pub reports_usage: bool,
    /// `cap=off` ignores the request's output cap.
    pub obeys_cap: bool,
    /// `mark=name`: counted under this name each time the request runs.
    pub mark: Option<String>,
    /// `stamp=on` makes each OpenAI chunk's `created` the Unix time of its making, in microseconds.
    /// In prose, [`crate::stamp_in`] reads that time instead.
    pub stamps: bool,
    /// `prose=on` gives an answer that calls no tool the uneven tokens of a real model.
    pub is_prose: bool,
    /// `units=2.5`: what an image or audio reply says in its `Quietmeter-Units` header.
    pub units: Option<String>,
}

impl Default for Behaviour {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO,
            pace: Duration::ZERO,
            stall: Duration::ZERO,
            group: 1,
            tokens: 16,
            cached: 0,
            failure: None,
            reports_usage: true,
            obeys_cap: true,
            mark: None,
            stamps: false,
            is_prose: false,
            units: None,
        }
    }
}

impl Behaviour {
    /// This behaviour, changed by the last `[sim ...]` directive in `text`.
    pub fn directed(&self, text: &str) -> Result<Self, String> {
        let mut behaviour = self.clone();
        let last = memchr::memmem::find_iter(text.as_bytes(), OPENING).last();
        let directive = last.and_then(|at| text[at + OPENING.len()..].split_once(']'));
        for setting in directive.iter().flat_map(|(settings, _)| settings.split_whitespace()) {
            behaviour
                .set(setting)
                .ok_or_else(|| format!("cannot follow `{setting}` in [sim ...]"))?;
        }
        Ok(behaviour)
    }

    fn set(&mut self, setting: &str) -> Option<()> {
        let duration = |text| {
            humantime::parse_duration(text).ok().filter(|time| *time <= Duration::from_hours(24))
        };
        match setting.split_once('=')? {
            ("delay", time) => self.delay = duration(time)?,
            ("pace", time) => self.pace = duration(time)?,
            ("tokens", count) => self.tokens = count.parse().ok().filter(|n| *n <= MOST_TOKENS)?,
            ("stall", time) => self.stall = duration(time)?,
            ("group", count) => {
                self.group = count.parse().ok().filter(|n| (1..=MOST_TOKENS).contains(n))?;
            }
            ("cached", count) => self.cached = count.parse().ok()?,
            ("fail", "drop") => self.failure = Some(Failure::Drop),
            ("fail", status) => {
                let status = status.parse().ok().filter(|status| (400..600).contains(status))?;
                self.failure = Some(Failure::Status(status));
            }
            ("break", count) => self.failure = Some(Failure::Break(count.parse().ok()?)),
            ("usage", "off") => self.reports_usage = false,
            ("cap", "off") => self.obeys_cap = false,
            ("stamp", "on") => self.stamps = true,
            ("prose", "on") => self.is_prose = true,
            ("units", report) => self.units = Some(report.into()),
            ("mark", name) if name.len() <= 128 => self.mark = Some(name.into()),
            _ => return None,
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn the_last_directive_counts() {
        let text = "[sim tokens=1] and then [sim delay=2s tokens=100 fail=503 mark=a] more";
        let wanted = Behaviour {
            delay: Duration::from_secs(2),
            tokens: 100,
            failure: Some(Failure::Status(503)),
            mark: Some("a".into()),
            ..Behaviour::default()
        };
        assert_eq!(Behaviour::default().directed(text), Ok(wanted));
    }

    #[test]
    fn a_misspelled_setting_is_named() {
        let error = Behaviour::default().directed("[sim token=5]").unwrap_err();
        assert!(error.contains("token=5"), "{error}");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_directive_stays_within_the_limits(
            text in r"\PC{0,3}\[sim ((tokens|delay|fail|é)=([0-9]{0,22}|\PC)s? ){0,3}\]?"
        ) {
            if let Ok(behaviour) = Behaviour::default().directed(&text) {
                prop_assert!(behaviour.tokens <= MOST_TOKENS);
            }
        }
    }
}
