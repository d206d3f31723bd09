//! The price table: its routes and models, the operator's file, and the JSON that gateways publish.

mod charged;
mod file;
mod finer;
mod model;
mod published;
mod route;
mod server;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

pub use self::charged::Line;
pub(crate) use self::model::{ChoiceCounts, Model, OnHangUp, StreamUsage, Unreported};
pub(crate) use self::route::{Route, UnreportedStream};
pub(crate) use self::server::Server;
use crate::ids::Ids;
use crate::{Api, QuoteError};

/// Stands for every model or JSON-RPC method that has no entry of its own.
const ANY: &str = "*";
/// After a model's name, these make OpenRouter search the web or pick a dearer host.
const DEARER_VARIANTS: [&str; 2] = [":online", ":nitro"];

/// Why a price file or a published table cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("the price table has version {0}, which this release does not read")]
    Version(i64),
    #[error("there is no setting `{0}`. examples/prices.toml lists them all")]
    Unknown(String),
    #[error("a model's name with a dot in it needs quotes: write [models.\"{0}\"]")]
    Dotted(String),
    #[error("{0:?} begins or ends with a space or an invisible character: take that out")]
    Padded(String),
    #[error("route {path}: {problem}")]
    Route { path: String, problem: &'static str },
    #[error("model {name}: {problem}")]
    Model { name: String, problem: &'static str },
}

/// A checked price table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PriceTable {
    table: Table<Money>,
}

/// `A` is how amounts are spelled: typed dollars in the file, and nano-dollars everywhere else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(deserialize = "A: Deserialize<'de>"))]
struct Table<A> {
    #[serde(default)]
    version: u32,
    base_fee: A,
    routes: Vec<Route<A>>,
    #[serde(default)]
    models: BTreeMap<String, Model<A>>,
}

impl PriceTable {
    fn checked(mut table: Table<Money>) -> Result<Self, TableError> {
        table.routes.iter_mut().for_each(Route::tidy);
        table.models.values_mut().for_each(Model::follow_server);
        for (index, route) in table.routes.iter().enumerate() {
            route
                .check(&table.routes[..index], !table.models.is_empty())
                .map_err(|problem| TableError::Route { path: route.path.clone(), problem })?;
        }
        for (name, model) in &table.models {
            model.check().map_err(|problem| TableError::Model { name: name.clone(), problem })?;
        }
        Ok(Self { table: Table { version: published::VERSION, ..table } })
    }

    /// What every call costs that reaches a backend, whatever becomes of it.
    pub fn base_fee(&self) -> Money {
        self.table.base_fee
    }

    /// Whether a route covers this request.
    pub fn has_route(&self, method: &str, target: &str) -> bool {
        self.route(method, path_of(target)).is_some()
    }

    /// Whether any route lists this request header.
    pub fn takes_header(&self, name: &str) -> bool {
        self.table.routes.iter().flat_map(|route| &route.request_headers).any(|it| it == name)
    }

    /// Whether the route of this request names `field` in its `allow`.
    pub fn allows(&self, method: &str, target: &str, field: &str) -> bool {
        self.route(method, path_of(target)).is_some_and(|route| route.allows(field))
    }

    /// The request headers that this request's route lists, in lower case and sorted. A final `*` stands
    /// for any ending, and the headers that it covers go in the order of their names.
    pub fn request_headers(&self, method: &str, target: &str) -> &[String] {
        self.route(method, path_of(target)).map_or(&[], |route| &route.request_headers)
    }

    /// Whether this request is for a route that speaks MCP.
    pub fn is_mcp(&self, method: &str, target: &str) -> bool {
        self.route(method, path_of(target)).is_some_and(|route| route.api == Api::Mcp)
    }

    /// The API of the route that sells sessions on a WebSocket at `target`, if one does.
    pub fn socket_api(&self, target: &str) -> Option<Api> {
        self.socket_route(path_of(target)).map(|route| route.api)
    }

    pub(crate) fn socket_route(&self, path: &str) -> Option<&Route> {
        self.table.routes.iter().find(|route| route.sells_sessions() && route.matches(path))
    }

    /// Which ids this request and its reply may hold.
    pub fn ids(&self, method: &str, target: &str) -> Option<Ids> {
        Some(Ids::of(self.route(method, path_of(target))?, path_of(target), &self.table.routes))
    }

    /// Whether a request may name this model.
    pub fn sells(&self, model: &str) -> bool {
        self.model(model).is_ok() || self.model_names().any(|name| name == model)
    }

    /// Each model that has an entry of its own, with its prices for a million tokens of input and of output.
    pub fn token_rates(&self) -> impl Iterator<Item = (&str, Money, Money)> {
        let named = self.table.models.iter().filter(|(name, _)| !matches!(name.as_str(), ANY | ""));
        named.map(|(name, model)| (name.as_str(), model.input, model.output))
    }

    /// The models that have an entry or a variant of their own.
    pub fn model_names(&self) -> impl Iterator<Item = &str> {
        let variants = self.table.routes.iter().flat_map(|route| &route.variants);
        let names = self.table.models.keys().chain(variants.filter_map(|it| it.when.get("model")));
        let names = names.map(String::as_str).filter(|name| !matches!(*name, ANY | ""));
        names.collect::<BTreeSet<_>>().into_iter()
    }

    pub(crate) fn route(&self, method: &str, path: &str) -> Option<&Route> {
        self.table.routes.iter().find(|route| route.takes(method) && route.matches(path))
    }

    /// Why no route takes this request.
    pub(crate) fn no_route(&self, method: &str, path: &str) -> QuoteError {
        let mut routes = self.table.routes.iter().filter(|route| route.method == method);
        let way_out = routes.find_map(|it| route::way_out(it.below(path)?));
        way_out.map_or(QuoteError::UnknownRoute, QuoteError::Path)
    }

    pub(crate) fn model(&self, name: &str) -> Result<&Model, QuoteError> {
        let models = &self.table.models;
        let is_dearer = || {
            let name = name.to_ascii_lowercase();
            DEARER_VARIANTS.iter().any(|variant| name.contains(variant))
        };
        let model =
            models.get(name).or_else(|| named_or_any(models, name).filter(|_| !is_dearer()));
        model.ok_or(QuoteError::UnknownModel)
    }
}

fn path_of(target: &str) -> &str {
    target.split_once('?').map_or(target, |(path, _)| path)
}

/// Whether `name` is `pattern`, in which a final `*` stands for any ending.
pub fn matches(pattern: &str, name: &str) -> bool {
    pattern.strip_suffix('*').map_or(pattern == name, |start| name.starts_with(start))
}

/// A backend may read `GPT-4` or `gpt-4 ` as `gpt-4`, so a near miss never gets the `*` price.
pub(crate) fn named_or_any<'a, T>(entries: &'a BTreeMap<String, T>, name: &str) -> Option<&'a T> {
    entries.get(name).or_else(|| {
        let plain = name.bytes().all(|byte| byte.is_ascii_graphic());
        let near_miss = entries.keys().any(|listed| listed.eq_ignore_ascii_case(name));
        entries.get(ANY).filter(|_| plain && !near_miss)
    })
}
