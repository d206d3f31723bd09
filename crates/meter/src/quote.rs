//! The quote: the most that a request can cost, from the request alone.

use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, Code, PAGES_PATH};
use quietmeter_protocol::{DecodeError, Filing, Money};

use crate::cap::Raise;
use crate::dialect::rpc;
use crate::form::Form;
use crate::request;
use crate::table::Route;
use crate::{
    Api, Calls, Isolation, Places, PriceTable, Tariff, UnlistedCalls, json, limits, socket, units,
};

/// Codex CLI offers the backend's search tool unless it is told not to.
const CODEX_ADVICE: &str = " (in Codex CLI, with -c web_search=disabled)";

/// Why a request has no price. The text may quote the request, so it goes to the caller alone.
#[derive(Debug, thiserror::Error)]
pub enum QuoteError {
    #[error("the price table has no route for this method and path")]
    UnknownRoute,
    #[error("the price table does not list this model")]
    UnknownModel,
    #[error("the price table does not list this JSON-RPC method")]
    UnknownMethod(Vec<u8>),
    #[error("the path has {0}, so a backend could take it for another route's")]
    Path(&'static str),
    #[error(
        "this route does not take the query parameter `{0}`. Leave it out, or ask the provider to \
        name it in the route's `query`. In a value, write `;` as %3B"
    )]
    Query(String),
    #[error("the body is not UTF-8, as JSON must be, from its byte {0} on. Save it as UTF-8")]
    Encoding(usize),
    #[error("a GET or DELETE on this route takes no body")]
    Body,
    #[error("the body is not JSON that can be priced: {0}")]
    Json(#[from] serde_json::Error),
    #[error("`{name}` must be {expected}")]
    Field { name: &'static str, expected: &'static str },
    #[error("`{name}` must be {expected}")]
    Setting { name: String, expected: &'static str },
    #[error("the body is not a form that can be priced: {0}")]
    Form(&'static str),
    #[error("this route takes at most {limit} {unit}s in one request")]
    Units { limit: u64, unit: &'static str },
    #[error("the price table has no variant with this model and these settings")]
    UnknownVariant,
    #[error(
        "`{asked}` has no price on this route, which counts {unit}s. Leave it out, or ask the \
         provider to name it in the route's `allow`"
    )]
    Uncounted { asked: String, unit: &'static str },
    #[error("a key could be read as `{0}` but is spelled otherwise")]
    Spelling(&'static str),
    #[error(
        "`{0}` has no price on this route: the backend could charge for it beyond the tokens. \
         Turn it off in your app{advice}, or ask the provider to name it in the route's `allow`",
        advice = if .0.starts_with("web_search") { CODEX_ADVICE } else { "" }
    )]
    Unpriced(String),
    #[error(
        "with {0}, this call could not be kept apart from others in the model's prompt cache. Leave \
         that out, or ask the provider to set the model's `prompt_cache`"
    )]
    Unsalted(&'static str),
    #[error("this model allows at most {0} choices in one request")]
    Choices(u32),
    #[error("the body is not a page to file: {0}")]
    Filing(DecodeError),
    #[error("a batch holds from 1 to {0} calls")]
    Batch(u32),
    #[error("this request could cost more than {}", Money::MAX)]
    TooDear,
}

impl QuoteError {
    /// The refusal that a gateway answers with.
    pub fn code(&self) -> Code {
        match self {
            Self::UnknownRoute => Code::UnknownRoute,
            _ => Code::InvalidRequest,
        }
    }

    /// The JSON-RPC answer, to send with status 200, if no method in the request is listed.
    pub fn rpc_reply(&self) -> Option<&[u8]> {
        match self {
            Self::UnknownMethod(reply) => Some(reply),
            _ => None,
        }
    }
}

/// How a request is paid for, and who answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Forwarded without payment.
    Free,
    /// The gateway's own route, which does nothing for the base fee.
    BuiltIn,
    /// Paid and forwarded.
    Paid(Api),
}

/// What a backend must be told that a body is. In any other reading it is not what was priced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BodyType {
    /// The price does not depend on the body, so it is whatever the caller says.
    AsSent,
    Json,
    /// A form, with this `Content-Type`.
    Form(Box<str>),
}

/// A priced request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quote {
    pub kind: Kind,
    /// The model, as the request names it, on a route whose price depends on the body.
    pub model: Option<Box<str>>,
    /// The least reserve, base fee included. Zero on a free route.
    pub price: Money,
    /// The part of `price` that a lower output cap could save.
    pub output_price: Money,
    pub tariff: Tariff,
    /// What the gateway sends to the backend in place of the body, if it has to differ.
    /// A wallet ignores this: it signs and sends the body that it asked about.
    pub edited_body: Option<Vec<u8>>,
    /// What the gateway then does to the body, for the backend's prompt cache.
    pub isolation: Isolation,
    pub places: Places,
    /// A model only answers it, and does nothing else, so a second run does no harm.
    pub only_answers: bool,
    /// The output cap that the gateway sets, if the request named none or a higher one.
    pub added_cap: Option<u64>,
    /// For [`Self::raise_cap`].
    pub raise: Option<Raise>,
    /// The calls of a JSON-RPC batch that `edited_body` leaves out, for the gateway to answer.
    pub unlisted_calls: Option<UnlistedCalls>,
    /// The calls of a JSON-RPC request that the backend is sent.
    pub calls: Option<Calls>,
    pub body_type: BodyType,
    /// It uses state that no id leads to, so every gateway must send it to the same server.
    pub is_stateful: bool,
    /// The reply headers that the route lists, in lower case.
    pub reply_headers: Vec<String>,
    /// The JSON pointer at which the route's replies report their units.
    pub units_at: Option<Box<str>>,
    /// For a request that opens a session, or is an instalment of one.
    pub session: Option<Box<socket::Terms>>,
}

impl Quote {
    /// What the backend gets for the `body` that was quoted. [`Isolation::under`] must have come first.
    pub fn take_body(&mut self, body: Vec<u8>) -> Vec<u8> {
        let places = std::mem::take(&mut self.places);
        self.isolation.apply(places, self.edited_body.take().unwrap_or(body))
    }

    fn new(kind: Kind, tariff: Option<Tariff>) -> Result<Self, QuoteError> {
        let tariff = tariff.ok_or(QuoteError::TooDear)?;
        Ok(Self {
            kind,
            model: None,
            price: tariff.price,
            output_price: Money::ZERO,
            tariff,
            edited_body: None,
            isolation: Isolation::NONE,
            places: Places::default(),
            only_answers: matches!(kind, Kind::Paid(api) if api.is_for_models()),
            added_cap: None,
            raise: None,
            unlisted_calls: None,
            calls: None,
            body_type: BodyType::AsSent,
            is_stateful: false,
            reply_headers: Vec::new(),
            units_at: None,
            session: None,
        })
    }
}

impl PriceTable {
    /// Prices a request. `target` is the path with its query.
    pub fn quote(&self, method: &str, target: &str, body: &[u8]) -> Result<Quote, QuoteError> {
        if matches!((method, target), ("POST", BUILT_IN_PATH | BRIDGE_PATH)) {
            return Quote::new(Kind::BuiltIn, Tariff::fixed(self.base_fee(), Money::ZERO));
        }
        if (method, target) == ("POST", PAGES_PATH) {
            let page = Filing::from_bytes(body).map_err(QuoteError::Filing)?.page;
            let price = page.price(self.base_fee());
            let tariff = Tariff::fixed(self.base_fee(), price.saturating_sub(self.base_fee()));
            return Quote::new(Kind::BuiltIn, tariff);
        }
        if let Some((target, opens)) = socket::split(target).filter(|_| method == "POST") {
            return self.quote_session(target, opens, body);
        }
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let route = self.route(method, path).ok_or_else(|| self.no_route(method, path))?;
        if let Some(name) = unlisted_parameter(route, query).filter(|_| route.reads_body()) {
            return Err(QuoteError::Query(name.chars().take(limits::KEY_BYTES).collect()));
        }
        if route.api == Api::Mcp && method != "POST" {
            return self.quote_beside_calls(route, method, body);
        }
        let mut quote = self.quote_on(route, body).or_else(|refusal| {
            let is_of_json = matches!(refusal, QuoteError::Json(_) | QuoteError::Setting { .. });
            if !is_of_json || Form::is_one(body) {
                return Err(refusal);
            }
            let mended = json::mended(body)?.ok_or(refusal)?;
            let quote = self.quote_on(route, &mended)?;
            Ok(Quote { edited_body: quote.edited_body.or(Some(mended)), ..quote })
        })?;
        // MCP's older transport names its session in the query.
        let may_be_older = route.api == Api::Mcp && !query.is_empty();
        quote.calls.iter_mut().for_each(|it| it.is_answered_here = !may_be_older);
        quote.reply_headers.clone_from(&route.reply_headers);
        Ok(quote)
    }

    fn quote_session(&self, target: &str, opens: bool, body: &[u8]) -> Result<Quote, QuoteError> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let route = self.socket_route(path).ok_or(QuoteError::UnknownRoute)?;
        let is_other =
            |pair: &&str| route.api != Api::OpenaiRealtime || !pair.starts_with("model=");
        if let Some(name) =
            query.split(['&', ';']).filter(is_other).find_map(|it| unlisted_parameter(route, it))
        {
            return Err(QuoteError::Query(name.chars().take(limits::KEY_BYTES).collect()));
        }
        let terms = socket::Terms::of(self, route, query)?;
        opens.then(|| terms.check_opening(body)).transpose()?;
        let most = if opens { Money::ZERO } else { terms.instalment };
        let tariff = Tariff::fixed(self.base_fee(), Money::ZERO).and_then(|it| it.with_room(most));
        let model = terms.model.as_ref().map(|(name, _)| name.clone());
        Ok(Quote {
            model,
            session: Some(terms.into()),
            ..Quote::new(Kind::Paid(Api::PerCall), tariff)?
        })
    }

    /// In MCP, a `GET` listens to a session and a `DELETE` ends it. Each costs the base fee.
    fn quote_beside_calls(
        &self,
        route: &Route,
        method: &str,
        body: &[u8],
    ) -> Result<Quote, QuoteError> {
        let quote =
            Quote::new(Kind::Paid(Api::JsonRpc), Tariff::fixed(self.base_fee(), Money::ZERO))?;
        let calls = Calls { is_mcp: true, only_listens: method == "GET", ..Calls::default() };
        let quote =
            Quote { calls: Some(calls), reply_headers: route.reply_headers.clone(), ..quote };
        body.is_empty().then_some(quote).ok_or(QuoteError::Body)
    }

    fn quote_on(&self, route: &Route, body: &[u8]) -> Result<Quote, QuoteError> {
        let kind = Kind::Paid(route.api);
        let fixed = Tariff::fixed(self.base_fee(), route.price.unwrap_or_default());
        match (route.api, route.api.dialect()) {
            // A backend that leaves it unread takes it for the start of the next caller's request.
            _ if route.method == "GET" && !route.reads_body() && !body.is_empty() => {
                Err(QuoteError::Body)
            }
            (Api::Free, _) => Quote::new(Kind::Free, Tariff::fixed(Money::ZERO, Money::ZERO)),
            (Api::PerCall, _) => Quote::new(kind, fixed),
            (api, None) if let Some(media) = api.media() => {
                let units::Priced { terms, model, body_type } = units::price(route, media, body)?;
                let quote = Quote::new(kind, fixed.and_then(|fixed| fixed.with_units(terms)))?;
                let units_at = route.units.as_deref().map(Into::into);
                Ok(Quote { model, body_type, units_at, ..quote })
            }
            (_, None) => {
                let rpc::Priced { calls, cost, is_stateful, unlisted } = rpc::price(route, body)?;
                let tariff = fixed.and_then(|fixed| fixed.with_calls(cost));
                let quote = Quote::new(Kind::Paid(Api::JsonRpc), tariff)?;
                let (unlisted_calls, edited_body) = unlisted.unzip();
                let body_type = BodyType::Json;
                Ok(Quote {
                    edited_body,
                    unlisted_calls,
                    calls: Some(calls),
                    body_type,
                    is_stateful,
                    ..quote
                })
            }
            (_, Some(dialect)) => {
                let request::Priced {
                    model,
                    terms,
                    most,
                    for_output,
                    edited_body,
                    isolation,
                    places,
                    only_answers,
                    added_cap,
                    raise,
                } = request::price(self, route, dialect, body)?;
                let quote =
                    Quote::new(kind, fixed.and_then(|fixed| fixed.with_tokens(terms, most)))?;
                Ok(Quote {
                    model: Some(model),
                    output_price: for_output,
                    edited_body,
                    isolation,
                    places,
                    only_answers,
                    added_cap,
                    raise,
                    body_type: BodyType::Json,
                    ..quote
                })
            }
        }
    }
}

/// Some frameworks merge the query into the body, where `?model=` would override what was priced.
fn unlisted_parameter<'a>(route: &Route, query: &'a str) -> Option<&'a str> {
    let pairs = query.split(['&', ';']).filter(|pair| !pair.is_empty());
    let mut names = pairs.map(|pair| pair.split_once('=').map_or(pair, |(name, _)| name));
    names.find(|name| !route.query.iter().any(|allowed| allowed == name))
}
