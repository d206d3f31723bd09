//! A route of the price table: the requests that it covers, and what they cost beyond their tokens.

use std::collections::BTreeMap;

use percent_encoding::percent_decode;
use quietmeter_protocol::api::{OWN_PATHS, RETURNED_HEADERS};
use quietmeter_protocol::{FORWARDED_HEADERS, Money};
use serde::{Deserialize, Serialize};

use super::{ANY, matches, named_or_any};
use crate::dialect::{CAPS, headers, mcp, rpc};
use crate::success::Success;
use crate::{Api, State, limits, walk};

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
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tools: BTreeMap<String, A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_batch: Option<u32>,
    /// JSON-RPC methods that `*` does not cover. A final `*` stands for any ending.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused_methods: Vec<String>,
    /// Likewise those that one backend must answer. Without a list, Ethereum's filters.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stateful_methods: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit_price: Option<A>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub variants: Vec<Variant<A>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_units: Option<u64>,
    /// The JSON pointer at which a reply reports its units.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub units: Option<String>,
    /// The JSON pointer to a number or a list that fixes a request's units.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_units: Option<String>,
    /// The JSON pointer to a text whose characters are a request's units.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreported_stream: Option<UnreportedStream>,
    /// The same for a reply that is neither a stream nor text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreported_file: Option<UnreportedStream>,
    /// What only a job that has succeeded sends. See [`Success`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub success: Option<String>,
    /// What a session on a WebSocket pays for each second, and a subscription for each notification.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second_price: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notification_price: Option<A>,
    /// Where replies hold ids that only their own server knows: JSON pointers, and names of headers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    /// The fields of its requests in which a number is such an id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id_fields: Option<Vec<String>>,
    /// Headers to let through beyond those of every route: in lower case and sorted, once checked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub request_headers: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reply_headers: Vec<String>,
}

/// Another price of a unit, for requests whose fields have these values. An absent field is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Variant<A> {
    pub when: BTreeMap<String, String>,
    pub unit_price: A,
}

/// What a stream costs that ends in good order with no report, if its request fixes no units. Behind
/// a proxy, one whose backend died ends in the same way. The default is the cheaper reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum UnreportedStream {
    #[default]
    BaseFee,
    Reserve,
}

fn post() -> String {
    "POST".into()
}

impl Route {
    /// Whether the operator lets this field or type of tool through, though it has no rate.
    pub fn allows(&self, feature: &str) -> bool {
        self.allow.iter().any(|allowed| allowed == feature)
    }

    /// A backend may ignore the case of a method's name.
    pub fn refuses(&self, method: &str) -> bool {
        let matches = |it: &String| matches(&it.to_ascii_lowercase(), &method.to_ascii_lowercase());
        self.refused_methods.iter().any(matches)
    }

    /// Whether it answers this HTTP method. A free route also answers `HEAD`.
    pub(super) fn takes(&self, method: &str) -> bool {
        (self.method == method && self.api != Api::OpenaiRealtime)
            || matches!((self.api, method), (Api::Free, "HEAD") | (Api::Mcp, "GET" | "DELETE"))
    }

    pub(super) fn sells_sessions(&self) -> bool {
        self.api == Api::OpenaiRealtime || self.notification_price.is_some()
    }

    /// The price of a JSON-RPC call, and what it is listed as. `tool` is that of an MCP call.
    pub fn price_of<'a>(
        &self,
        method: &'a str,
        tool: Option<&'a str>,
    ) -> Option<(Money, &'static str, &'a str)> {
        let (prices, what, name) = match tool {
            Some(tool) if self.api == Api::Mcp => (&self.tools, "tool", tool),
            _ if self.api == Api::Mcp && method.eq_ignore_ascii_case(mcp::CALL) => return None,
            _ => (&self.methods, "method", method),
        };
        Some((
            *named_or_any(prices, name)?,
            what,
            if prices.contains_key(name) { name } else { ANY },
        ))
    }

    pub fn state_of(&self, method: &str) -> State {
        match &self.stateful_methods {
            Some(listed) if listed.iter().any(|pattern| matches(pattern, method)) => State::Unnamed,
            None if self.api == Api::Mcp => State::None,
            None if rpc::MAKE_FILTERS.contains(&method) => State::MakesAFilter,
            None if rpc::NAME_FILTERS.contains(&method) => State::NamesAFilter,
            _ => State::None,
        }
    }

    /// Whether a request's price depends on its body.
    pub fn reads_body(&self) -> bool {
        match self.api {
            Api::Free | Api::PerCall => false,
            Api::PerUnit => {
                self.request_units.is_some()
                    || self.request_text.is_some()
                    || !self.variants.is_empty()
            }
            _ => true,
        }
    }

    /// Gives each list of headers one spelling and order, which the request digest relies on.
    pub(super) fn tidy(&mut self) {
        if self.api == Api::Mcp {
            self.methods.entry(ANY.into()).or_default();
            self.request_headers.retain(|it| !matches(mcp::PARAMETERS, &it.to_ascii_lowercase()));
            self.request_headers.extend(mcp::REQUEST_HEADERS.map(Into::into));
            self.reply_headers.push(mcp::SESSION.into());
        }
        let lists = [
            (&mut self.request_headers, &FORWARDED_HEADERS[..]),
            (&mut self.reply_headers, &RETURNED_HEADERS[..]),
        ];
        for (list, always) in lists {
            list.iter_mut().for_each(|name| name.make_ascii_lowercase());
            list.retain(|name| !always.contains(&name.as_str()));
            list.sort();
            list.dedup();
        }
    }

    /// Every name and value that a request or a reply is compared with.
    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        let pointers = [&self.units, &self.request_units, &self.request_text].into_iter().flatten();
        let steps = pointers.chain([&self.path]).flat_map(|pointer| pointer.split('/'));
        let settings = self.variants.iter().flat_map(|it| &it.when).flat_map(<[_; 2]>::from);
        let lists = [&self.query, &self.allow, &self.refused_methods].into_iter();
        let listed =
            lists.chain(&self.stateful_methods).chain(&self.ids).chain(&self.id_fields).flatten();
        listed
            .chain(self.methods.keys())
            .chain(self.tools.keys())
            .chain(settings)
            .map(String::as_str)
            .chain(steps)
    }

    /// Whether it can be asked for a stream whose units the request does not fix.
    pub(super) fn sells_open_streams(&self) -> bool {
        self.api == Api::PerUnit || (self.api == Api::OpenaiTranscription && self.allows("stream"))
    }

    fn prefix(&self) -> Option<&str> {
        self.path.strip_suffix('*').filter(|prefix| prefix.ends_with('/'))
    }

    /// The part of `path` that lies below its prefix, from the slash on.
    pub(super) fn below<'a>(&self, path: &'a str) -> Option<&'a str> {
        self.prefix().filter(|it| path.starts_with(it)).map(|prefix| &path[prefix.len() - 1..])
    }

    pub(super) fn matches(&self, path: &str) -> bool {
        match self.prefix() {
            Some(_) => self.below(path).is_some_and(|rest| way_out(rest).is_none()),
            None => path == self.path,
        }
    }

    pub(super) fn check(&self, earlier: &[Route], has_models: bool) -> Result<(), &'static str> {
        let fixed = self.prefix().unwrap_or(&self.path);
        let (is_rpc, is_mcp) = (matches!(self.api, Api::JsonRpc | Api::Mcp), self.api == Api::Mcp);
        // A backend may take two spellings of a path as one, so no path may have two prices.
        let overlaps = |other: &Route| {
            (other.takes(&self.method) || self.takes(&other.method))
                && (other.matches(&self.path) || self.matches(&other.path))
        };
        let problems = [
            (
                !matches!(&*self.method, "GET" | "POST" | "PUT" | "PATCH" | "DELETE"),
                "`method` is GET, POST, PUT, PATCH or DELETE",
            ),
            (
                !fixed.starts_with('/')
                    || fixed.contains(['*', '?', ' ', ';', '\\'])
                    || RESPELLINGS.iter().any(|it| fixed.to_ascii_lowercase().contains(it))
                    || way_out(fixed).is_some(),
                "`path` starts with / and is exact, or ends in /* to cover what lies below it",
            ),
            (fixed.starts_with(OWN_PATHS), "paths under /quietmeter/ are the gateway's own"),
            (earlier.iter().any(overlaps), "it overlaps an earlier route with the same method"),
            (self.api == Api::PerCall && self.price.is_none(), "a per-call route needs a `price`"),
            (
                self.api == Api::Free && (self.price.is_some() || self.method != "GET"),
                "a free route has method GET and no `price`",
            ),
            (
                is_rpc == self.methods.is_empty(),
                "json-rpc routes list `methods`, and only they and mcp routes can",
            ),
            (
                self.notification_price.is_some() && self.api != Api::JsonRpc,
                "`notification_price` is only for json-rpc",
            ),
            (
                self.second_price.is_some() && !self.sells_sessions(),
                "`second_price` is only for openai-realtime, and for json-rpc beside a `notification_price`",
            ),
            (
                self.api == Api::OpenaiRealtime && (self.price.is_some() || !has_models),
                "openai-realtime needs an entry under [models], and has no `price`",
            ),
            (!is_mcp && !self.tools.is_empty(), "`tools` is only for mcp"),
            (
                is_mcp && (self.method != "POST" || self.price.is_some()),
                "an mcp route has no `method`, since it takes all that MCP uses, and no `price` beside its tools'",
            ),
            (is_mcp && self.methods.contains_key(mcp::CALL), "give tools their prices in `tools`"),
            (
                !self
                    .tools
                    .keys()
                    .flat_map(|name| name.bytes())
                    .all(|byte| byte.is_ascii_graphic()),
                "a tool's name is in ASCII, with no space",
            ),
            (
                self.max_batch.is_some_and(|calls| calls == 0 || !is_rpc),
                "`max_batch` is at least 1, and only for json-rpc",
            ),
            (self.api.counts_tokens() && !has_models, "its API needs an entry under [models]"),
            (
                !self.api.counts_tokens() && self.cap_field.is_some(),
                "`cap_field` is only for APIs that count tokens",
            ),
            (
                !self.api.is_for_models() && !self.allow.is_empty(),
                "`allow` is only for the APIs of models",
            ),
            (
                !is_rpc && (!self.refused_methods.is_empty() || self.stateful_methods.is_some()),
                "`refused_methods` and `stateful_methods` are only for json-rpc",
            ),
            (
                (self.refused_methods.iter().chain(self.stateful_methods.iter().flatten()))
                    .any(|pattern| pattern.strip_suffix('*').unwrap_or(pattern).contains('*')),
                "a pattern of methods has one *, at its end",
            ),
            (
                self.methods.keys().any(|method| method != "*" && self.refuses(method)),
                "a method that has a price is also among `refused_methods`",
            ),
            (
                self.ids.iter().flatten().any(|it| {
                    !it.starts_with('/') && !self.reply_headers.contains(&it.to_ascii_lowercase())
                }),
                "`ids` has JSON pointers, such as /job/id, and names from `reply_headers`",
            ),
            (
                self.id_fields.is_some() && self.ids.is_none(),
                "`id_fields` is only for a route with `ids`",
            ),
            (
                self.cap_field.as_deref().is_some_and(|field| !CAPS.contains(&field)),
                "`cap_field` names an output cap, such as max_completion_tokens or n_predict",
            ),
        ];
        let mut problems =
            problems.into_iter().chain(self.unit_problems()).chain(self.header_problems());
        problems.find(|(found, _)| *found).map_or(Ok(()), |(_, problem)| Err(problem))
    }

    fn unit_problems(&self) -> [(bool, &'static str); 10] {
        let is_by_unit = self.api.media().is_some();
        let is_priced = self.unit_price.is_some() || !self.variants.is_empty();
        let in_request = self.request_units.iter().chain(&self.request_text);
        let is_pointer = |text: &String| {
            text.starts_with('/') && text.matches('/').count() <= walk::DEPTH && text.is_ascii()
        };
        let is_field = |name: &String| !name.is_empty() && !name.contains('/');
        [
            (
                !is_by_unit && (is_priced || self.max_units.is_some() || self.units.is_some()),
                "`unit_price`, `variants`, `max_units` and `units` are only for routes that sell \
                 by the unit, such as `per-unit`",
            ),
            (
                !is_by_unit && self.unreported_stream.or(self.unreported_file).is_some(),
                "`unreported_stream` and `unreported_file` are only for routes that sell by the unit",
            ),
            (
                self.success.is_some() && self.unreported_stream != Some(UnreportedStream::Reserve),
                "`success` is only for routes with `unreported_stream = \"reserve\"`",
            ),
            (
                self.success.as_ref().is_some_and(|it| Success::parse(it).is_none()),
                "`success` is up to 64 characters with no JSON, such as \"event: done\", \"data: [DONE]\" \
                 or \"/status: succeeded\"",
            ),
            (is_by_unit && !is_priced, "it sells by the unit, and so needs a `unit_price`"),
            (
                is_by_unit && !self.max_units.is_some_and(|it| (1..=limits::UNITS).contains(&it)),
                "it sells by the unit, and so needs `max_units`, from 1 to a million million",
            ),
            (
                in_request.clone().count() > usize::from(self.api == Api::PerUnit),
                "a per-unit route, and no other, may have `request_units` or else `request_text`",
            ),
            (
                !in_request.chain(&self.units).all(is_pointer),
                "`units`, `request_units` and `request_text` are JSON pointers, such as \
                 /usage/seconds",
            ),
            (
                self.variants.iter().any(|it| it.when.is_empty() || !it.when.keys().all(is_field)),
                "a variant's `when` names one or more top-level fields",
            ),
            (
                is_by_unit && self.reads_body() && self.method == "GET",
                "a GET has no body in which to find its units or its variant",
            ),
        ]
    }

    fn header_problems(&self) -> [(bool, &'static str); 3] {
        let lists = [&self.request_headers, &self.reply_headers];
        let names = lists.into_iter().flatten();
        let is_letter = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        [
            (
                lists.iter().any(|list| list.len() > limits::LISTED_HEADERS),
                "a list of headers has at most 32 names",
            ),
            (
                names
                    .clone()
                    .filter(|name| self.api != Api::Mcp || *name != mcp::PARAMETERS)
                    .any(|name| name.is_empty() || !name.bytes().all(is_letter)),
                "a header's name has only letters, digits, - and _, and is no pattern",
            ),
            (
                names.clone().any(|name| headers::is_reserved(name))
                    || self.request_headers.iter().any(|name| name == "content-encoding"),
                "a listed header cannot be one that frames, encodes, routes or pays for a message, \
                 such as content-length, accept-encoding, host or authorization",
            ),
        ]
    }
}

/// A route's own path has none of these, since a server may take it for another route's.
const RESPELLINGS: [&str; 4] = ["//", "%2e", "%5c", "%25"];
/// How many proxies and servers in a row may each decode a path.
const DECODINGS: usize = 4;

/// How a server's decoding or normalizing could move `path` out from under its prefix, if it could.
pub(super) fn way_out(path: &str) -> Option<&'static str> {
    if !path.bytes().all(|byte| byte.is_ascii() && byte != b'#') {
        return Some("a `#` or a character outside ASCII, which must be percent-encoded");
    }
    let decode = |path: &[u8]| Vec::from_iter(percent_decode(path));
    let path = (0..DECODINGS).fold(path.as_bytes().to_vec(), |path, _| decode(&path));
    // Servers drop a segment's parameters and blanks, and Windows its further dots.
    let is_a_step = |segment: &[u8]| {
        let name = segment.split(|byte| b";?#".contains(byte)).next().unwrap_or_default();
        name.contains(&b'.') && name.iter().all(|byte| *byte == b'.' || *byte <= b' ')
    };
    if path.split(|byte| b"/\\".contains(byte)).any(is_a_step) {
        Some("a segment of only dots")
    } else if matches!(path[..], [_, b'/' | b'\\', ..]) {
        Some("a second slash right after its route's prefix")
    } else if path.contains(&0) {
        Some("an encoded zero byte")
    } else {
        (decode(&path) != path).then_some("a character that is encoded more than four times over")
    }
}
