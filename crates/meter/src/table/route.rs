//! A route of the price table: the requests that it covers, and what they cost beyond their tokens.

use std::collections::BTreeMap;

use quietmeter_protocol::Money;
use quietmeter_protocol::api::OWN_PATHS;
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::dialect::CAPS;

/// `A` is how amounts are spelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(deserialize = "A: Deserialize<'de>"))]
pub(crate) struct Route<A = Money> {
    #[serde(default = "post")]
    pub method: String,
    /// Exact, or a prefix when it ends in `/*`.
    pub path: String,
    pub api: Api,
    /// Added to the base fee when the backend succeeds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price: Option<A>,
    /// The query parameters that a route with a priced body lets through.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub query: Vec<String>,
    /// The field in which the backend reads the output cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cap_field: Option<String>,
    /// Fields and tool types that are refused unless listed here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allow: Vec<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub methods: BTreeMap<String, A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_batch: Option<u32>,
}

fn post() -> String {
    "POST".into()
}

impl Route {
    /// Whether the operator lets this field or type of tool through, though it has no rate.
    pub fn allows(&self, feature: &str) -> bool {
        self.allow.iter().any(|allowed| allowed == feature)
    }

    fn prefix(&self) -> Option<&str> {
        self.path.strip_suffix('*').filter(|prefix| prefix.ends_with('/'))
    }

    pub(super) fn matches(&self, path: &str) -> bool {
        match self.prefix() {
            Some(prefix) => path.starts_with(prefix) && stays_in_place(path),
            None => path == self.path,
        }
    }

    pub(super) fn check(&self, earlier: &[Route], has_models: bool) -> Result<(), &'static str> {
        let fixed = self.prefix().unwrap_or(&self.path);
        let is_rpc = self.api == Api::JsonRpc;
        // A backend may take two spellings of a path as one, so no path may have two prices.
        let overlaps = |other: &Route| {
            other.method == self.method && (other.matches(&self.path) || self.matches(&other.path))
        };
        let problems = [
            (
                !matches!(&*self.method, "GET" | "POST" | "PUT" | "PATCH" | "DELETE"),
                "`method` is GET, POST, PUT, PATCH or DELETE",
            ),
            (
                !fixed.starts_with('/')
                    || fixed.contains(['*', '?', ' '])
                    || !stays_in_place(fixed),
                "`path` starts with / and is exact, or ends in /* to cover what lies below it",
            ),
            (fixed.starts_with(OWN_PATHS), "paths under /quietmeter/ are the gateway's own"),
            (earlier.iter().any(overlaps), "it overlaps an earlier route with the same method"),
            (self.api == Api::PerCall && self.price.is_none(), "a per-call route needs a `price`"),
            (
                self.api == Api::Free && (self.price.is_some() || self.method != "GET"),
                "a free route has method GET and no `price`",
            ),
            (is_rpc == self.methods.is_empty(), "json-rpc routes, and no others, list `methods`"),
            (
                self.max_batch.is_some_and(|calls| calls == 0 || !is_rpc),
                "`max_batch` is at least 1, and only for json-rpc",
            ),
            (self.api.counts_tokens() && !has_models, "its API needs an entry under [models]"),
            (
                !self.api.counts_tokens() && (self.cap_field.is_some() || !self.allow.is_empty()),
                "`cap_field` and `allow` are only for APIs that count tokens",
            ),
            (
                self.cap_field.as_deref().is_some_and(|field| !CAPS.contains(&field)),
                "`cap_field` names an output cap, such as max_completion_tokens or n_predict",
            ),
        ];
        problems.into_iter().find(|(found, _)| *found).map_or(Ok(()), |(_, problem)| Err(problem))
    }
}

/// Whether no server's decoding or normalizing could move `path` out from under its prefix.
fn stays_in_place(path: &str) -> bool {
    let lower = path.to_ascii_lowercase();
    let hides_a_step = ["%2e", "%2f", "%5c", "%25", "%00", "\\", ";", "//", "#"];
    path.is_ascii()
        && !hides_a_step.iter().any(|spelling| lower.contains(spelling))
        && !path.split('/').any(|segment| segment == "." || segment.starts_with(".."))
}
