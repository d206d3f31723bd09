//! What a model's tokens cost.

use std::ops::RangeInclusive;

use quietmeter_protocol::Money;

use crate::{Usage, limits};

const TOKENS_PER_RATE: u128 = 1_000_000;

/// The price file's name for each kind of token. The first five are input.
pub(crate) const NAMES: [&str; 7] = [
    "input",
    "cached_input",
    "cache_write",
    "long_cache_write",
    "audio_input",
    "output",
    "audio_output",
];

/// The price of a million tokens of each kind, in the order of [`NAMES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Rates(pub [Money; 7]);

impl Rates {
    /// A rate that is not stated is that of the nearest plainer kind.
    pub fn filled(stated: [Option<Money>; 7]) -> Self {
        const PLAINER: [usize; 7] = [0, 0, 0, 2, 0, 5, 5];
        let mut rates = [Money::ZERO; 7];
        for kind in 0..rates.len() {
            rates[kind] = stated[kind].unwrap_or(rates[PLAINER[kind]]);
        }
        Self(rates)
    }

    /// Rounded up once, to a whole nano-dollar. `None` if that is more than any amount.
    pub fn cost(&self, usage: Usage) -> Option<Money> {
        let times = |(tokens, rate): (u64, Money)| u128::from(tokens) * u128::from(rate.nanos());
        let total: u128 = usage.counts().into_iter().zip(self.0).map(times).sum();
        Money::from_nanos(total.div_ceil(TOKENS_PER_RATE).try_into().ok()?)
    }

    /// These rates, with `input` and `output` raised to the dearest kind that a call could use.
    pub fn dearest(self, hears: bool, speaks: bool) -> Self {
        let most = |rates: &[Money]| rates.iter().copied().max().unwrap_or_default();
        let input = most(&self.0[..4 + usize::from(hears)]);
        let output = most(&self.0[5..6 + usize::from(speaks)]);
        Self([input, input, input, input, input, output, output])
    }

    pub fn output(self) -> Money {
        self.0[5]
    }

    /// The higher of two rates, for each kind.
    pub fn or_dearer(self, other: Self) -> Self {
        Self(std::array::from_fn(|kind| self.0[kind].max(other.0[kind])))
    }
}

/// A model's rates for each length of prompt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Schedule {
    pub usual: Rates,
    /// For prompts above so many tokens, shortest first.
    pub long: [Option<(u32, Rates)>; limits::LONG_CONTEXT_TIERS],
}

impl Schedule {
    /// The rates of every prompt of up to `tokens`, shortest first.
    fn up_to(&self, tokens: u64) -> impl Iterator<Item = Rates> {
        let reached = self.long.into_iter().flatten().filter(move |tier| tokens > tier.0.into());
        std::iter::once(self.usual).chain(reached.map(|(_, rates)| rates))
    }

    /// The rates of a whole call whose prompt has this many tokens.
    pub fn at(&self, tokens: u64) -> Rates {
        self.up_to(tokens).last().unwrap_or(self.usual)
    }

    /// The lengths of prompt, up to `tokens`, that each have their own rates.
    pub fn ranges(&self, tokens: u64) -> impl Iterator<Item = RangeInclusive<u64>> {
        let ends = self.long.into_iter().flatten().map(|tier| u64::from(tier.0));
        let ends = ends.filter(move |end| *end < tokens).chain([tokens]);
        ends.scan(0, |start, end| Some(std::mem::replace(start, end.saturating_add(1))..=end))
    }

    /// The lowest rate of each kind that a prompt of one of these `lengths` could meet.
    pub fn lowest(&self, lengths: RangeInclusive<u64>) -> Rates {
        let ends = self.ranges(*lengths.end()).map(|it| *it.end());
        let met = ends.filter(|end| lengths.contains(end)).map(|end| self.at(end));
        met.fold(self.at(*lengths.start()), |one, other| {
            Rates(std::array::from_fn(|kind| one.0[kind].min(other.0[kind])))
        })
    }

    /// The highest rate of each kind that a prompt of up to `tokens` could meet.
    pub fn highest(&self, tokens: u64) -> Rates {
        self.up_to(tokens).fold(self.usual, Rates::or_dearer)
    }
}
