//! Who gives way when memory or connections run short. No clock or lock is involved.

use std::cmp::Reverse;
use std::time::Duration;

/// One that could be made to give back what it holds.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<T> {
    pub who: T,
    /// Equal for those of one source.
    pub source: usize,
    pub holds: usize,
    /// For how long it has made little or no progress.
    pub lag: Duration,
}

/// Puts first those who should give way first.
///
/// The source that holds the most gives way until another holds as much. Within a source, that is
/// first whoever holds the most and lags the most. Trickling a byte now and then gains nothing,
/// and a caller who gets on with it comes last, even beside a flood from its own address.
pub fn rank<T>(mut candidates: Vec<Candidate<T>>) -> Vec<Candidate<T>> {
    candidates.sort_unstable_by_key(|it| (it.source, it.holds as u128 * (it.lag.as_millis() + 1)));
    let (mut source, mut held) = (None, 0);
    let with_held = |it: Candidate<T>| {
        held = it.holds + if source.replace(it.source) == Some(it.source) { held } else { 0 };
        (held, it)
    };
    let mut ranked: Vec<_> = candidates.into_iter().map(with_held).collect();
    ranked.sort_unstable_by_key(|(held, it)| Reverse((*held, it.lag)));
    ranked.into_iter().map(|(_, it)| it).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(candidates: &[(&'static str, usize, usize, u64)]) -> Vec<&'static str> {
        let candidate = |&(who, source, holds, seconds): &(_, _, _, u64)| Candidate {
            who,
            source,
            holds,
            lag: Duration::from_secs(seconds),
        };
        rank(candidates.iter().map(candidate).collect()).iter().map(|it| it.who).collect()
    }

    #[test]
    fn the_heaviest_source_gives_way_until_it_is_no_longer_the_heaviest() {
        let candidates =
            [("alone", 1, 25, 99), ("new", 2, 10, 0), ("older", 2, 10, 2), ("oldest", 2, 10, 3)];
        assert_eq!(order(&candidates), ["oldest", "alone", "older", "new"]);
    }

    #[test]
    fn within_a_source_a_quick_large_upload_outlasts_small_ones_that_linger() {
        assert_eq!(order(&[("quick", 1, 32, 1), ("lingers", 1, 4, 60)]), ["lingers", "quick"]);
    }
}
