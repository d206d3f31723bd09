//! Money and tokens by model, for finance.
//!
//! A counter that rose with each call would show that call's exact charge and its time, and the charge
//! finds its record in the store (P1). So a model's counters rise once for every so many calls.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use quietmeter_meter::{PriceTable, Tokens};
use quietmeter_protocol::Money;

use crate::limits::CALLS_PER_TAKING;

/// The label of whatever the price table does not name. A caller must not be able to make one up.
const OTHER: &str = "other";

/// A till for each model that the price table has ever named.
#[derive(Default)]
pub struct Takings(ArcSwap<HashMap<Box<str>, &'static Till>>);

/// One model's nano-dollars, input tokens and output tokens.
pub struct Till {
    shown: [Counter; 3],
    /// The calls that are not shown yet, and their sums.
    held: Mutex<(u32, [u64; 3])>,
}

impl Takings {
    /// Tills are never freed, so that a call can hold one for nothing.
    pub fn stock(&self, prices: &PriceTable) {
        let mut tills = HashMap::clone(&self.0.load());
        for model in prices.model_names().chain([OTHER]) {
            tills.entry(model.into()).or_insert_with(|| Box::leak(Box::new(Till::new(model))));
        }
        self.0.store(Arc::new(tills));
    }

    pub fn of(&self, model: Option<&str>) -> &'static Till {
        let tills = self.0.load();
        let till = model.and_then(|model| tills.get(model)).or_else(|| tills.get(OTHER));
        till.expect("they are stocked before the first call")
    }
}

impl Till {
    fn new(model: &str) -> Self {
        let model = || model.to_owned();
        let money = counter!("quietmeter_gateway_charged_nano_dollars_total", "model" => model());
        let tokens =
            |kind| counter!("quietmeter_gateway_tokens_total", "model" => model(), "kind" => kind);
        Self { shown: [money, tokens("input"), tokens("output")], held: Mutex::default() }
    }

    /// A call that was charged nothing would not help to hide the others.
    pub fn add(&self, charge: Money, Tokens { input, output }: Tokens) {
        let mut held = self.held.lock();
        let (calls, sums) = &mut *held;
        *calls += u32::from(charge > Money::ZERO);
        for (sum, more) in sums.iter_mut().zip([charge.nanos(), input, output]) {
            *sum = sum.saturating_add(more);
        }
        if *calls == CALLS_PER_TAKING {
            let (_, sums) = std::mem::take(&mut *held);
            self.shown.iter().zip(sums).for_each(|(counter, sum)| counter.increment(sum));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn no_scrape_shows_one_call() {
        let counts: [Arc<AtomicU64>; 3] = Default::default();
        let till =
            Till { shown: counts.clone().map(|it| Counter::from_arc(it)), held: Mutex::default() };
        for calls in 1..=50 {
            till.add(Money::ZERO, Tokens::default());
            till.add(Money::from_nanos(7).unwrap(), Tokens { input: 3, output: 2 });
            let shown = calls / 20 * 20;
            assert_eq!(
                counts.each_ref().map(|it| it.load(Relaxed)),
                [7, 3, 2].map(|it| it * shown)
            );
        }
    }
}
