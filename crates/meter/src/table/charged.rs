//! The rates that one request can be charged at, for a wallet to compare between two tables.

use std::collections::BTreeSet;

use quietmeter_protocol::Money;

use super::{PriceTable, Route, named_or_any, path_of};
use crate::json::Object;
use crate::rates::{NAMES, Rates};
use crate::settings::Settings;
use crate::{Api, Kind, Quote, QuoteError, Tariff, scan, units};

impl PriceTable {
    /// What this table asks for each thing that `quote` charges for, whichever table made that. Every
    /// table gives the same names in the same order, even one whose limits would refuse the request.
    ///
    /// `None` means that it does not know the route, model, variant or method. A route that it sells in
    /// another way has a rate of zero. A token rate is the highest that this prompt can meet.
    pub fn rates_for(
        &self,
        quote: &Quote,
        method: &str,
        target: &str,
        body: &[u8],
    ) -> Vec<(String, Option<Money>)> {
        let route = self.route(method, path_of(target));
        let mut rates = vec![
            ("base_fee".into(), Some(self.base_fee())),
            ("price".into(), route.map(|route| route.price.unwrap_or_default())),
        ];
        let prompt_of = |quote: &Quote| quote.tariff.terms().map(|terms| terms.input_bound);
        if let Some((prompt, model)) = prompt_of(quote).zip(quote.model.as_deref()) {
            // Or a newer table could inflate the prompt, and be measured against a dearer tier.
            let own = self.quote(method, target, body).ok().as_ref().and_then(prompt_of);
            let tokens = match route {
                Some(route) if !route.api.counts_tokens() => Some(Rates::default()),
                _ => self.model(model).ok().map(|it| it.schedule().highest(own.unwrap_or(prompt))),
            };
            let rate = |(kind, name): (usize, &str)| (name.into(), tokens.map(|it| it.0[kind]));
            rates.extend(NAMES.into_iter().enumerate().map(rate));
        }
        if quote.tariff.unit_terms().is_some() {
            rates.push(("unit_price".into(), route.and_then(|route| unit_price(route, body))));
        }
        if quote.kind == Kind::Paid(Api::JsonRpc) {
            rates.extend(rpc_methods(body).iter().map(|name| {
                let price = route.and_then(|route| match route.api {
                    Api::JsonRpc => named_or_any(&route.methods, name).copied(),
                    _ => Some(Money::ZERO),
                });
                (name.escape_debug().to_string(), price)
            }));
        }
        rates
    }
}

impl Quote {
    /// The amounts that this very call is charged from, which takes no second reading of its body.
    /// `price` is all that is fixed, and a token rate is the highest that its prompt can meet.
    pub fn rates(&self) -> Vec<(&'static str, Money)> {
        let Tariff { base_fee, fixed, .. } = self.tariff;
        let tokens = self.tariff.terms().map(|terms| terms.rates.highest(terms.input_bound));
        let unit = self.tariff.unit_terms().map(|terms| ("unit_price", terms.unit_price));
        let for_tokens = tokens.into_iter().flat_map(|rates| NAMES.into_iter().zip(rates.0));
        let for_the_call = [("base_fee", base_fee), ("price", fixed.saturating_sub(base_fee))];
        for_the_call.into_iter().chain(for_tokens).chain(unit).collect()
    }
}

fn unit_price(route: &Route, body: &[u8]) -> Option<Money> {
    match Settings::parse(body).and_then(|request| units::unit_price(route, &request)) {
        Ok(price) => Some(price),
        Err(QuoteError::UnknownVariant) if route.api.media().is_some() => None,
        Err(_) => Some(route.unit_price.unwrap_or_default()),
    }
}

fn rpc_methods(body: &[u8]) -> BTreeSet<String> {
    let method = |call| Some(Object::parse(call).ok()?.text("method").ok()??.to_string());
    scan::items(body).chain([body]).filter_map(method).collect()
}
