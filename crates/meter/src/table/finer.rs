//! What a call can be charged beyond the rates that it names to a gateway, for a wallet to compare between two tables.
//!
//! A gateway takes a rate that a caller has not named for zero. So a new name among [`Quote::rates`] would have it refuse
//! earlier wallets, and these are held against the published table alone.

use quietmeter_protocol::Money;

use super::{Line, Model, PriceTable, Route, Unreported, UnreportedStream, path_of};
use crate::Quote;
use crate::rates::{NAMES, Schedule};

impl PriceTable {
    /// More for [`Self::rates_for`], under the same rules.
    ///
    /// Each range of lengths that has its own rates in `quote` is compared by itself, with the lowest that this table asks
    /// within it. `unreported` and `unreported_file` are what a call and a file cost whose backend counts nothing, where that
    /// is the whole reserve.
    pub fn finer_rates_for(
        &self,
        quote: &Quote,
        method: &str,
        target: &str,
        body: &[u8],
    ) -> Vec<(String, Option<Line>)> {
        if let Some(terms) = &quote.session {
            let by_length =
                |(model, quoted): &(Box<str>, _)| self.by_length(model, quoted, u64::MAX);
            return terms.model.as_ref().map(by_length).unwrap_or_default();
        }
        if let Some((terms, model)) = quote.tariff.terms().zip(quote.model.as_deref()) {
            let unreported = self.model(model).ok().map(|it| match it.unreported {
                Unreported::Estimate => Money::ZERO,
                Unreported::FullPrice => {
                    let own = self.quote(method, target, body).map_or(quote.tariff, |it| it.tariff);
                    own.price.saturating_sub(own.fixed)
                }
            });
            let mut rates = self.by_length(model, &terms.rates, terms.input_bound);
            rates.push(("unreported".into(), unreported.map(|it| self.model_line(model, it))));
            return rates;
        }
        let route = self.route(method, path_of(target));
        let file = quote.tariff.unit_terms().map(|terms| {
            let is_charged =
                route.and_then(|it| it.unreported_file) == Some(UnreportedStream::Reserve);
            let [.., file] = self.unit_lines(terms, is_charged, (method, target, body));
            ("unreported_file".into(), file)
        });
        Vec::from_iter(file)
    }

    fn by_length(&self, model: &str, quoted: &Schedule, bound: u64) -> Vec<(String, Option<Line>)> {
        let own = self.model(model).ok().map(Model::schedule);
        let of_range = |lengths: std::ops::RangeInclusive<u64>| {
            let when = match *lengths.start() {
                0 => String::new(),
                least => format!(" above {} tokens", least - 1),
            };
            let lowest = own.map(|it| it.lowest(lengths));
            NAMES.into_iter().enumerate().map(move |(kind, name)| {
                (format!("{name}{when}"), lowest.map(|it| self.model_line(model, it.0[kind])))
            })
        };
        quoted.ranges(bound).flat_map(of_range).collect()
    }
}

/// This stops compiling when a setting is added. If it can raise what the same work costs, a wallet must compare it, here or
/// in [`PriceTable::rates_for`].
const _: fn(Route, Model) = |route, model| {
    let Route {
        // These are compared.
        method: _,
        path: _,
        api: _,
        price: _,
        methods: _,
        tools: _,
        unit_price: _,
        variants: _,
        max_units: _,
        request_units: _,
        request_text: _,
        unreported_stream: _,
        unreported_file: _,
        second_price: _,
        notification_price: _,
        // These say where the provider's own report is, which a wallet cannot check in any case.
        units: _,
        success: _,
        // These decide what is refused or passed on, and where it goes.
        query: _,
        cap_field: _,
        allow: _,
        max_batch: _,
        refused_methods: _,
        stateful_methods: _,
        ids: _,
        id_fields: _,
        request_headers: _,
        reply_headers: _,
    } = route;
    let Model {
        // These are compared.
        input: _,
        output: _,
        cached_input: _,
        cache_write: _,
        long_cache_write: _,
        audio_input: _,
        audio_output: _,
        long_context: _,
        unreported: _,
        // These size the reserve, which is compared where it can be the charge.
        context_tokens: _,
        template_tokens: _,
        image_tokens: _,
        default_output_tokens: _,
        max_output_tokens: _,
        max_choices: _,
        // These change what work the backend does, or how it reports that, and not what a token costs.
        choice_counts: _,
        server: _,
        prompt_cache: _,
        least_cached_tokens: _,
        stream_usage: _,
        on_hang_up: _,
    } = model;
};
