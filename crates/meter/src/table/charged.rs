//! The rates that a table states and those that one request can be charged at, for a wallet to compare between two tables.

use std::collections::BTreeMap;

use quietmeter_protocol::Money;

use super::{ANY, PriceTable, Route, Unreported, UnreportedStream, path_of};
use crate::dialect::mcp;
use crate::json::Object;
use crate::rates::NAMES;
use crate::settings::Settings;
use crate::units::{UnitTerms, Units};
use crate::{Api, Kind, Quote, Tariff, scan, socket, units};

/// One amount of a price table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// The route, model, variant or JSON-RPC method that it belongs to. Wallets store these names.
    pub item: String,
    /// What is asked.
    pub amount: Money,
}

impl PriceTable {
    /// Every amount that the table states, under a name for people to read.
    pub fn rates(&self) -> Vec<(String, Money)> {
        self.lines().into_iter().map(|(name, line)| (name, line.amount)).collect()
    }

    /// The same, with what each belongs to.
    pub fn lines(&self) -> Vec<(String, Line)> {
        let alone = |line: Line| (line.item.clone(), line);
        let mut lines = vec![alone(self.fee_line())];
        for route in &self.table.routes {
            let named = |what: &str, amount| {
                let line = route_line(route, amount);
                (format!("{}, each {what}", line.item), line)
            };
            lines.extend(route.price.map(|price| named("call", price)));
            lines.extend(route.second_price.map(|price| named("second", price)));
            lines.extend(route.notification_price.map(|price| named("notification", price)));
            lines.extend(route.unit_price.map(|price| named(unit_of(route), price)));
            let most = |what: &str| {
                let line = route_line(route, all_units(route)?);
                Some((format!("{}, {what}", line.item), line))
            };
            lines.extend(most("a call at most"));
            if route.unreported_stream == Some(UnreportedStream::Reserve) {
                lines.extend(most("a stream with no report at most"));
            }
            if route.unreported_file == Some(UnreportedStream::Reserve) {
                lines.extend(most("a file with no report at most"));
            }
            lines.extend((0..route.variants.len()).map(|at| alone(variant_line(route, at))));
            lines.extend(
                route.methods.keys().filter_map(|it| method_line(route, it, None)).map(alone),
            );
            let tool_line = |tool: &String| method_line(route, mcp::CALL, Some(tool));
            lines.extend(route.tools.keys().filter_map(tool_line).map(alone));
        }
        for (name, model) in &self.table.models {
            lines.extend(model.stated().map(|(kind, rate)| {
                let line = self.model_line(name, rate);
                (format!("{}, a million tokens of {kind}", line.item), line)
            }));
            if model.unreported == Unreported::FullPrice {
                let line = self.model_line(name, model.output);
                let what = "a million tokens of output that a call with no report has reserved";
                lines.push((format!("{}, {what}", line.item), line));
            }
        }
        lines
    }

    fn fee_line(&self) -> Line {
        Line { item: "base fee".into(), amount: self.base_fee() }
    }

    pub(super) fn model_line(&self, name: &str, amount: Money) -> Line {
        let entry = if self.table.models.contains_key(name) { name } else { ANY };
        Line { item: format!("model {entry}"), amount }
    }

    /// What this table asks for each thing that `quote` charges for, whichever table made that. Every
    /// table gives the same names in the same order, even one whose limits would refuse the request.
    ///
    /// The first two are the base fee, which a free route lacks, and the route's price.
    /// `None` means that it does not know the route, model, variant or method. A route that it sells in
    /// another way has a rate of zero. A token rate is the highest that this prompt can meet.
    /// `max_units` is the cost of all the units that the call can be charged for, as without a report.
    /// `unreported_stream` is what a stream costs that ends without one.
    pub fn rates_for(
        &self,
        quote: &Quote,
        method: &str,
        target: &str,
        body: &[u8],
    ) -> Vec<(String, Option<Line>)> {
        if let Some((terms, (target, _))) = quote.session.as_deref().zip(socket::split(target)) {
            return self.session_rates(terms, self.socket_route(path_of(target)));
        }
        let route = self.route(method, path_of(target));
        let nothing = |route| route_line(route, Money::ZERO);
        let fee = route.filter(|it| it.api == Api::Free).map_or(self.fee_line(), nothing);
        let price = route.map(|route| route_line(route, route.price.unwrap_or_default()));
        let mut rates = vec![("base_fee".into(), Some(fee)), ("price".into(), price)];
        let prompt_of = |quote: &Quote| quote.tariff.terms().map(|terms| terms.input_bound);
        if let Some((prompt, model)) = prompt_of(quote).zip(quote.model.as_deref()) {
            // Or a newer table could inflate the prompt, and be measured against a dearer tier.
            let own = self.quote(method, target, body).ok().as_ref().and_then(prompt_of);
            let tokens = self.model(model).map(|it| it.schedule().highest(own.unwrap_or(prompt)));
            let line = |kind: usize| match route {
                Some(route) if !route.api.counts_tokens() => Some(nothing(route)),
                _ => tokens.as_ref().ok().map(|it| self.model_line(model, it.0[kind])),
            };
            rates.extend(NAMES.into_iter().enumerate().map(|(at, name)| (name.into(), line(at))));
        }
        if let Some(terms) = quote.tariff.unit_terms() {
            let is_charged =
                route.and_then(|it| it.unreported_stream) == Some(UnreportedStream::Reserve);
            let names = ["unit_price", "max_units", "unreported_stream"].map(String::from);
            let lines = self.unit_lines(terms, is_charged, (method, target, body));
            rates.extend(names.into_iter().zip(lines));
        }
        if quote.kind == Kind::Paid(Api::JsonRpc) {
            rates.extend(rpc_methods(body).keys().map(|(name, tool)| {
                let line = route.and_then(|route| match route.api {
                    Api::JsonRpc | Api::Mcp => method_line(route, name, tool.as_deref()),
                    _ => Some(nothing(route)),
                });
                (tool.as_ref().unwrap_or(name).escape_debug().to_string(), line)
            }));
        }
        rates
    }

    /// What a unit costs, what all of a call's do, and what a reply with no report does. That is nothing unless it `is_charged`.
    pub(super) fn unit_lines(
        &self,
        quoted: &UnitTerms,
        is_charged: bool,
        (method, target, body): (&str, &str, &[u8]),
    ) -> [Option<Line>; 3] {
        let route = self.route(method, path_of(target));
        let unit = route.and_then(|route| unit_line(route, body));
        let own = self.quote(method, target, body).ok();
        let own = own.and_then(|own| own.tariff.unit_terms().copied());
        // An app that asks for more than this table allows has chosen the amount itself.
        let most = (own.map(|own| own.most))
            .or(quoted.is_fixed.then_some(quoted.most))
            .unwrap_or(Units::whole(route.and_then(|it| it.max_units).unwrap_or_default()));
        let is_charged = is_charged && !own.unwrap_or(*quoted).is_fixed;
        let times = |units| unit.clone().map(|it| Line { amount: cost_of(units, it.amount), ..it });
        [unit.clone(), times(most), times(if is_charged { most } else { Units::ZERO })]
    }

    fn session_rates(
        &self,
        terms: &socket::Terms,
        route: Option<&Route>,
    ) -> Vec<(String, Option<Line>)> {
        let line = |name: &str| {
            let of_route = |amount: fn(&Route) -> Option<Money>| {
                route.map(|it| route_line(it, amount(it).unwrap_or_default()))
            };
            match (name, NAMES.iter().position(|it| *it == name).zip(terms.model.as_ref())) {
                ("base_fee", _) => Some(self.fee_line()),
                ("second_price", _) => of_route(|it| it.second_price),
                ("notification_price", _) => of_route(|it| it.notification_price),
                (_, Some((kind, (model, _)))) => {
                    let rates = self.model(model).ok()?.schedule().highest(u64::MAX);
                    Some(self.model_line(model, rates.0[kind]))
                }
                _ => of_route(|_| None),
            }
        };
        let names = ["base_fee", "price"]
            .into_iter()
            .chain(terms.rates().into_iter().map(|(name, _)| name));
        names.map(|name| (name.into(), line(name))).collect()
    }

    /// The most that this table asks for anything of the same kind as each of [`Self::rates_for`], in
    /// that order. It is zero for a kind that the table does not sell.
    pub fn dearest_for(&self, quote: &Quote) -> impl Iterator<Item = Money> + use<> {
        let dearest = |rate: &dyn Fn(&Route) -> Option<Money>| {
            self.table.routes.iter().filter_map(rate).max().unwrap_or_default()
        };
        let method = dearest(&|route| {
            route.methods.values().chain(route.tools.values()).copied().chain(route.price).max()
        });
        let call = method.max(dearest(&all_units));
        let mut rates = vec![self.base_fee(), call];
        let mut prompt = quote.tariff.terms().map(|terms| terms.input_bound);
        if let Some(terms) = &quote.session {
            rates.push(dearest(&|route| route.second_price));
            rates.extend(
                terms.model.is_none().then(|| method.max(dearest(&|it| it.notification_price))),
            );
            prompt = terms.model.is_some().then_some(u64::MAX);
        }
        if let Some(prompt) = prompt {
            let models = self.table.models.values().map(|it| it.schedule().highest(prompt));
            let of =
                |kind: usize| models.clone().map(|rates| rates.0[kind]).max().unwrap_or_default();
            rates.extend((0..NAMES.len()).map(of));
        }
        if quote.tariff.unit_terms().is_some() {
            rates.extend([
                dearest(&|it| dearest_unit(it).filter(|_| quote.kind == Kind::Paid(it.api))),
                call,
            ]);
        }
        rates.into_iter().chain(std::iter::repeat(method))
    }
}

impl Quote {
    /// The amounts that this very call is charged from, which takes no second reading of its body.
    /// `price` is all that is fixed, and a token rate is the highest that its prompt can meet.
    pub fn rates(&self) -> Vec<(&'static str, Money)> {
        let Tariff { base_fee, fixed, .. } = self.tariff;
        let tokens = self.tariff.terms().map(|terms| terms.rates.highest(terms.input_bound));
        let for_units = self.tariff.unit_terms().into_iter().flat_map(|it| {
            [
                ("unit_price", it.unit_price),
                ("max_units", cost_of(it.most, it.unit_price)),
                ("unreported_stream", cost_of(it.if_unreported, it.unit_price)),
            ]
        });
        let for_tokens = tokens.into_iter().flat_map(|rates| NAMES.into_iter().zip(rates.0));
        let for_the_call = [("base_fee", base_fee), ("price", fixed.saturating_sub(base_fee))];
        for_the_call
            .into_iter()
            .chain(for_tokens)
            .chain(for_units)
            .chain(self.session.iter().flat_map(|it| it.rates()))
            .collect()
    }

    /// What [`Self::rates`] would be at other `amounts`, one for each of [`PriceTable::rates_for`].
    pub fn rates_at(
        &self,
        body: &[u8],
        mut amounts: impl Iterator<Item = Money>,
    ) -> Vec<(&'static str, Money)> {
        let names = self.rates().into_iter().map(|(name, _)| name);
        let mut rates = Vec::from_iter(names.zip(amounts.by_ref()));
        if self.kind == Kind::Paid(Api::JsonRpc)
            && let [_base_fee, (_, price)] = &mut rates[..]
        {
            let add = |sum: u64, (calls, each): (u64, Money)| {
                sum.saturating_add(calls.saturating_mul(each.nanos()))
            };
            let sum = rpc_methods(body).into_values().zip(amounts).fold(price.nanos(), add);
            *price = Money::from_nanos(sum).unwrap_or(Money::MAX);
        }
        rates
    }
}

fn cost_of(units: Units, unit_price: Money) -> Money {
    units.cost(unit_price).unwrap_or(Money::MAX)
}

fn dearest_unit(route: &Route) -> Option<Money> {
    route.variants.iter().map(|it| it.unit_price).chain(route.unit_price).max()
}

fn all_units(route: &Route) -> Option<Money> {
    Some(cost_of(Units::whole(route.max_units?), dearest_unit(route)?))
}

fn route_line(route: &Route, amount: Money) -> Line {
    Line { item: format!("{} {}", route.method, route.path), amount }
}

fn unit_of(route: &Route) -> &'static str {
    route.api.media().map_or("", |it| it.unit)
}

fn variant_line(route: &Route, at: usize) -> Line {
    let variant = &route.variants[at];
    let mut line = route_line(route, variant.unit_price);
    line.item += &format!(", each {}", unit_of(route));
    line.item.extend(variant.when.iter().map(|(field, value)| format!(", {field}={value}")));
    line
}

fn method_line(route: &Route, method: &str, tool: Option<&str>) -> Option<Line> {
    let (amount, what, entry) = route.price_of(method, tool)?;
    let mut line = route_line(route, amount);
    line.item += &format!(", {what} {entry}");
    Some(line)
}

fn unit_line(route: &Route, body: &[u8]) -> Option<Line> {
    match Settings::parse(body).and_then(|request| units::variant(route, &request)) {
        Ok(Some(at)) => Some(variant_line(route, at)),
        Ok(None) if route.unit_price.is_none() && route.api.media().is_some() => None,
        _ => Some(route_line(route, route.unit_price.unwrap_or_default())),
    }
}

/// With the tool that each names in MCP, and how often it is called.
fn rpc_methods(body: &[u8]) -> BTreeMap<(String, Option<String>), u64> {
    let method = |call| {
        let call = Object::parse(call).ok()?;
        let method = call.text("method").ok()??.to_string();
        let tool = (method == mcp::CALL).then(|| mcp::tool_of(&call).ok()).flatten();
        Some((method, tool))
    };
    let mut methods = BTreeMap::new();
    for name in scan::items(body).chain([body]).filter_map(method) {
        *methods.entry(name).or_default() += 1;
    }
    methods
}
