//! A request, cut down to what cannot tell one sender from another (P2).

mod canonical;
pub mod conversations;
pub mod form;
mod ids;
mod likeness;
mod marks;
mod mcp;
mod query;
mod recent;
mod replies;
pub mod rpc;
mod sieve;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::Read;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http::header::{AUTHORIZATION, CONNECTION, CONTENT_ENCODING, CONTENT_TYPE, TE};
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use percent_encoding::{AsciiSet, utf8_percent_encode};
use quietmeter_meter::dialect::fields::{Field, asks_a_model};
use quietmeter_meter::dialect::headers;
use quietmeter_meter::dialect::mcp::{IN_PARTS, LAST_EVENT, SESSION, STREAM};
use quietmeter_meter::form::Form;
use quietmeter_meter::{Api, Calls, Kind, Label, PriceTable, Quote, QuoteError};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH};
use quietmeter_protocol::api::{LAST, TICKET_HEADER};
use quietmeter_protocol::{
    DeploymentId, Element, FORWARDED_HEADERS, Spend, quoted, request_digest_with,
};

pub use self::likeness::Likeness;
use self::query::Keys;
pub use self::replies::ReplyFilter;
use self::rpc::Ids;
use self::sieve::Sieve;
use crate::error::{Error, Result};
use crate::limits;
use crate::options::Options;

pub const JSON: HeaderValue = HeaderValue::from_static("application/json");

/// What to ask of a deployment.
#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    pub target: String,
    headers: [Option<HeaderValue>; FORWARDED_HEADERS.len()],
    /// All the headers that it was made with. None is sent unless it is also in `listed`.
    others: Arc<HeaderMap>,
    /// Those that its route lists, in the order of their names.
    listed: Vec<(HeaderName, HeaderValue)>,
    pub body: Bytes,
    /// A hash of the `prompt_cache_key` that was taken out of it.
    cache_key: Option<blake3::Hash>,
    /// The value of [`quoted::HEADER`], once it has been priced.
    rates: Option<HeaderValue>,
    /// A body may be megabytes long, and a waiting call is planned many times.
    digest: Arc<OnceLock<(DeploymentId, Element)>>,
}

impl Request {
    /// A `POST` of JSON. `target` is the path with its query.
    pub fn post(target: &str, body: impl Into<Bytes>) -> Result<Self> {
        Self::new(Method::POST, target, &HeaderMap::from_iter([(CONTENT_TYPE, JSON)]), body.into())
    }

    /// Decodes the body, and keeps apart the headers that are sent only if a route lists them.
    pub fn new(method: Method, target: &str, headers: &HeaderMap, body: Bytes) -> Result<Self> {
        // As a browser does with what is typed.
        let target = &*Cow::from(utf8_percent_encode(target, const { &AsciiSet::EMPTY.add(b' ') }));
        let parsed = target.parse::<PathAndQuery>().ok();
        if !target.starts_with('/') || parsed.is_none_or(|parsed| parsed != target) {
            let example = "/v1/chat/completions";
            return Err(Error::Input(format!("`{target}` is not a path, such as {example}")));
        }
        let mut body = decoded(headers, body)?;
        let label = headers.get(CONTENT_TYPE).map(|it| Label::of(it.as_bytes()));
        if label == Some(Label::Json)
            && let Some(json) = body.strip_prefix("\u{feff}".as_bytes())
        {
            body = body.slice_ref(json);
        }
        if body.len() > limits::REQUEST_BYTES {
            return Err(Error::TooLarge);
        }
        let mut others = headers.clone();
        // An API key may be among them, and this keeps it out of `Debug`.
        others.values_mut().for_each(|value| value.set_sensitive(true));
        let headers = FORWARDED_HEADERS.map(|name| {
            let values: Vec<_> = headers.get_all(name).iter().map(HeaderValue::as_bytes).collect();
            HeaderValue::from_bytes(&values.join(&b","[..])).ok().filter(|value| !value.is_empty())
        });
        let (target, others, listed) = (target.to_owned(), others.into(), Vec::new());
        Ok(Self {
            method,
            target,
            headers,
            others,
            listed,
            body,
            cache_key: None,
            rates: None,
            digest: Arc::default(),
        })
    }

    pub fn built_in(is_gate: bool) -> Self {
        let path = if is_gate { BRIDGE_PATH } else { BUILT_IN_PATH };
        Self::new(Method::POST, path, &HeaderMap::new(), Bytes::new()).expect("it is valid")
    }

    pub fn path(&self) -> &str {
        self.target.split_once('?').map_or(&self.target, |(path, _)| path)
    }

    pub fn quote(&self, table: &PriceTable) -> Result<Quote, QuoteError> {
        table.quote(self.method.as_str(), &self.target, &self.body)
    }

    pub fn digest(&self, deployment: &DeploymentId) -> Element {
        let hash = || {
            let headers = self
                .headers
                .each_ref()
                .map(|value| value.as_ref().map_or(&[][..], HeaderValue::as_bytes));
            let listed = self.listed.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
            let Self { method, target, body, .. } = self;
            request_digest_with(deployment, method.as_str(), target, headers, body, listed)
        };
        match self.digest.get_or_init(|| (*deployment, hash())) {
            (made_for, digest) if made_for == deployment => *digest,
            _ => hash(),
        }
    }

    /// The same headers in the same order, whoever sends it.
    pub fn to_http(&self, spend: Option<&Spend>) -> http::Request<Bytes> {
        let mut request = http::Request::builder().method(&self.method).uri(&self.target);
        for (name, value) in FORWARDED_HEADERS.iter().zip(&self.headers) {
            if let Some(value) = value {
                request = request.header(*name, value);
            }
        }
        for (name, value) in &self.listed {
            request = request.header(name, value);
        }
        if let Some(rates) = &self.rates {
            request = request.header(quoted::HEADER, rates);
        }
        if let Some(spend) = spend {
            request = request.header(AUTHORIZATION, spend.to_authorization());
            request = request.header(TICKET_HEADER, LAST);
            request = request.header(TE, "trailers").header(CONNECTION, "te");
        }
        request.body(self.body.clone()).expect("its parts were checked when it was made")
    }

    /// So that a gateway refuses it if one of its own rates is above these.
    pub fn quoted_at(&self, rates: &quoted::Rates) -> Self {
        let rates = quoted::write(rates).try_into().expect("its names are the meter's");
        Self { rates: Some(rates), ..self.clone() }
    }

    /// The same at a gateway's rates too, if it has been priced. The digest covers none of them.
    pub fn quoted_also_at(&self, rates: &quoted::Rates) -> Option<Self> {
        let own = quoted::read(self.rates.as_ref()?.as_bytes());
        Some(self.quoted_at(&quoted::or_dearer(&own, rates)))
    }

    /// SDKs differ in whether a `GET` has a content type, and in how they write a list of betas.
    pub fn with_plain_headers(&self) -> Self {
        let [content_type, version, betas] = self.headers.clone();
        let content_type = content_type.filter(|_| !self.body.is_empty());
        let betas = betas.map(|list| {
            let names = list.as_bytes().split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
            let names = Vec::from_iter(names.collect::<BTreeSet<_>>());
            HeaderValue::from_bytes(&names.join(&b',')).expect("its parts were a header's")
        });
        Self { headers: [content_type, version, betas], digest: Arc::default(), ..self.clone() }
    }

    /// Returns whether it had this one among those that a route may list.
    pub fn remove_header(&mut self, name: &str) -> bool {
        self.others.contains_key(name) && Arc::make_mut(&mut self.others).remove(name).is_some()
    }

    /// With those of its other headers that its route lists, for a spend that its owner will send.
    pub fn with_listed_headers(&self, table: &PriceTable) -> Self {
        let listed = table.request_headers(self.method.as_str(), &self.target).iter();
        let names = BTreeSet::from_iter(self.others.keys().map(HeaderName::as_str));
        let listed = listed
            .flat_map(|listed| names.iter().filter(|name| quietmeter_meter::matches(listed, name)));
        let given = |&name: &&str| {
            let values = self.others.get_all(name).iter().map(HeaderValue::as_bytes);
            let value = HeaderValue::try_from(headers::joined(name, values)?);
            Some((name.parse().ok()?, value.expect("its parts were a header's")))
        };
        Self { listed: listed.filter_map(given).collect(), digest: Arc::default(), ..self.clone() }
    }

    /// What the wallet sends in its place. `note` hears of all that is left out. The provider
    /// writes the price table, so that alone must not decide what stays.
    pub fn anonymous(
        &self,
        table: &PriceTable,
        kind: Kind,
        options: &Options,
        mut note: impl FnMut(String),
    ) -> Result<Self> {
        let mut request = self.with_listed_headers(table);
        let (is_mcp, has_session) = (self.is_for_mcp(table), self.others.contains_key(SESSION));
        request.listed.retain(|(name, value)| {
            if is_mcp && mcp::is_the_protocols(name.as_str(), value.as_bytes(), has_session) {
                return true;
            }
            let tags = headers::tags_a_request(name.as_str(), value.as_bytes());
            let stays = !tags || options.allows_header(name.as_str());
            note(match stays {
                true => format!("sending the header `{name}`, which the provider lists for this route"),
                false => format!(
                    "not sending the header `{name}`, which could identify you (--allow-header sends it)"
                ),
            });
            stays
        });
        request.check_head()?;
        if is_mcp && has_session {
            note(
                "the MCP server keeps sessions, so the provider can link the calls of each".into(),
            );
        }
        let (keys, mut sieve) = (Keys::of(&self.others), Sieve::new(options));
        let is_a_models = !is_mcp && self.has_its_fields_checked(kind);
        request.target = query::anonymous(&self.target, is_a_models, &keys, &mut sieve);
        if is_mcp && !self.body.is_empty() {
            let (body, dropped) = mcp::anonymous(&self.body, &options.allow_fields)?;
            dropped.iter().for_each(|name| _ = sieve.passes(name, Field::Identifying));
            request = request.with_body(JSON, body);
        } else if is_a_models {
            let is_sold = |field: &str| table.allows(self.method.as_str(), &self.target, field);
            request = request.sifted(&mut sieve, is_sold)?;
        }
        for field in sieve.finish()? {
            note(format!(
                "not sending the field {field}, which could identify you (--allow-field sends it)"
            ));
        }
        keys.check(request.path(), &request.body)?;
        Ok(request)
    }

    /// Whether its route speaks MCP.
    pub fn is_for_mcp(&self, table: &PriceTable) -> bool {
        table.is_mcp(self.method.as_str(), &self.target)
    }

    fn has_its_fields_checked(&self, kind: Kind) -> bool {
        matches!(kind, Kind::Paid(api) if api.is_for_models()) || self.is_for_a_model()
    }

    /// The status to show its app. Some clients send their body again after a 301 or a 302, and on
    /// another route it would keep the fields or the ids that it has lost here. None does after a 303.
    pub fn safe_status(&self, kind: Kind, status: StatusCode) -> StatusCode {
        let is_cleaned = || kind == Kind::Paid(Api::JsonRpc) || self.has_its_fields_checked(kind);
        match matches!(status.as_u16(), 301 | 302) && self.method == Method::POST && is_cleaned() {
            true => StatusCode::SEE_OTHER,
            false => status,
        }
    }

    /// The model that its JSON or its form names, for the history.
    pub fn model(&self) -> Option<String> {
        #[derive(serde::Deserialize)]
        struct Named {
            model: String,
        }
        let model = if Form::is_one(&self.body) {
            let parts = Form::parse(&self.body).ok()?.parts;
            String::from_utf8(parts.iter().find(|part| part.name == "model")?.content.into())
                .ok()?
        } else {
            serde_json::from_slice::<Named>(&self.body)
                .ok()
                .filter(|_| !self.body.trim_ascii_start().starts_with(b"["))?
                .model
        };
        (model.len() <= limits::MODEL_BYTES).then_some(model)
    }

    /// Whether it is one of the vendors' own, however it is priced.
    fn is_for_a_model(&self) -> bool {
        let is_a_form = Form::is_one(&self.body);
        // Most bodies are told by the path alone, and need no reading.
        if !asks_a_model(self.path(), is_a_form, |_| true) {
            return false;
        }
        if is_a_form {
            // One that cannot be read may hide anything.
            return Form::parse(&self.body).map_or(true, |Form { parts, .. }| {
                asks_a_model(self.path(), true, |name| parts.iter().any(|it| it.field() == name))
            });
        }
        serde_json::from_slice::<canonical::Object>(&self.body)
            .is_ok_and(|fields| asks_a_model(self.path(), false, |name| fields.contains_key(name)))
    }

    /// A sealed head that is too long is refused outside the seal, which would look like a lost link.
    fn check_head(&self) -> Result<()> {
        // The wallet adds a few of its own.
        let most = quietmeter_protocol::limits::HEADERS - 12;
        if self.listed.len() > most {
            return Err(Error::Input(format!(
                "a request has at most {most} headers for its backend"
            )));
        }
        let names: usize = self.listed.iter().map(|(name, _)| name.as_str().len()).sum();
        let listed = self.listed.iter().map(|(_, value)| value);
        let values = self.headers.iter().flatten().chain(listed).map(HeaderValue::len);
        if self.target.len() + names + values.sum::<usize>() > limits::HEAD_BYTES {
            let most = limits::HEAD_BYTES >> 10;
            return Err(Error::Input(format!(
                "a request's path and headers are at most {most} KiB"
            )));
        }
        Ok(())
    }

    /// A request to a model with the fields that pass the `sieve`. `is_sold` says whether the route lists a
    /// field. They are spelled in one way, since spelling tells one SDK from another.
    fn sifted(&self, sieve: &mut Sieve, is_sold: impl Fn(&str) -> bool) -> Result<Self> {
        let mut stays = |name: &str, value: &[u8]| {
            // A switch has no room for a name, and dropping it could change the answer.
            let is_a_switch = matches!(value, b"true" | b"false" | b"null");
            match Field::named(name) {
                Field::Unknown if is_a_switch || is_sold(name) => true,
                class => sieve.passes(name, class),
            }
        };
        if Form::is_one(&self.body) {
            let mut parts = Form::parse(&self.body)?.parts;
            parts.retain(|part| stays(part.field(), part.content));
            let (content_type, body) = form::respelled(parts);
            return Ok(self.with_body(content_type, body));
        }
        let mut fields: canonical::Object = serde_json::from_slice(&self.body)
            .map_err(|cause| Error::Input(format!("the body is not a JSON object: {cause}")))?;
        let key = fields.get("prompt_cache_key").filter(|it| it.get().starts_with('"'));
        let cache_key = key.map(|it| blake3::hash(it.get().as_bytes()));
        fields.retain(|name, value| stays(name, value.get().as_bytes()));
        let body = canonical::body(fields, |name, value| sieve.inside(name, value));
        Ok(Self { cache_key, ..self.with_body(JSON, body) })
    }

    pub fn mentions_json_rpc(&self) -> bool {
        self.body.windows(9).any(|word| word == br#""jsonrpc""#)
    }

    /// A JSON-RPC request with its calls numbered from 1.
    pub fn renumbered(&self) -> Result<Self> {
        if self.body.is_empty() {
            return Ok(self.clone());
        }
        rpc::renumbered(&self.body).map(|body| self.with_body(JSON, body))
    }

    /// The same under other ids and without the wallet's marks, and what knows the app's ids again.
    pub fn disguised(&self, recent: &rpc::Recent, calls: &Calls) -> Result<(Self, Ids)> {
        let header = |wanted| {
            self.listed.iter().find(|(name, _)| name == wanted).map(|(_, it)| it.as_bytes())
        };
        let context = ids::Context {
            target: &self.target,
            is_mcp: calls.is_mcp(),
            only_listens: calls.only_listens(),
            session: header(SESSION),
            last_event: header(LAST_EVENT),
        };
        let (body, ids) = Ids::of(recent, context, &self.body)?;
        let mut request = self.unmarked(recent);
        if !body.is_empty() {
            request = request.with_body(JSON, body);
        }
        let is_a_call = calls.is_mcp() && !calls.only_listens() && calls.sole_id().is_some();
        request.set_listed(STREAM, ids.stream());
        request.set_listed(IN_PARTS, is_a_call.then(|| HeaderValue::from(1)));
        Ok((request, ids))
    }

    /// For a request whose digest has yet to be worked out.
    fn set_listed(&mut self, name: &'static str, value: Option<HeaderValue>) {
        self.listed.retain(|it| it.0 != name);
        if let Some(value) = value {
            let place = self.listed.partition_point(|it| it.0.as_str() < name);
            self.listed.insert(place, (HeaderName::from_static(name), value));
        }
    }

    /// The same without the marks that the wallet has put on an MCP server's names. An app may repeat those on any route.
    pub fn unmarked(&self, recent: &rpc::Recent) -> Self {
        let has_session = self.listed.iter().any(|(name, _)| name == SESSION);
        let mut request = Self { digest: Arc::default(), ..self.clone() };
        request.listed.retain_mut(|(name, value)| {
            let is_marked = marks::split(value.as_bytes()).is_some();
            match recent.key.unmark(value.as_bytes()) {
                Some((bare, _)) => {
                    *value =
                        HeaderValue::from_bytes(bare.trim_ascii()).expect("it is part of a header")
                }
                // A server has made its event look marked.
                None => return !is_marked || has_session || name != LAST_EVENT,
            }
            !value.is_empty()
        });
        request
    }

    /// A model request with a salt for the backend's prompt cache.
    pub fn salted(&self, salt: u128) -> Self {
        let body = quietmeter_meter::salted(self.body.to_vec(), salt);
        // The gateway then draws one.
        if body.len() > limits::REQUEST_BYTES { self.clone() } else { self.with_body(JSON, body) }
    }

    fn with_body(&self, content_type: HeaderValue, body: impl Into<Bytes>) -> Self {
        let mut request = Self { body: body.into(), digest: Arc::default(), ..self.clone() };
        request.headers[0] = Some(content_type);
        request
    }
}

/// The gateway must read a body to price it, and a compressor's habits would tell apps apart.
/// Decoding stops just past the limit on a request's size.
fn decoded(headers: &HeaderMap, mut body: Bytes) -> Result<Bytes> {
    let lists = headers.get_all(CONTENT_ENCODING).iter().map(HeaderValue::as_bytes);
    let lists = String::from_utf8_lossy(&lists.collect::<Vec<_>>().join(&b',')).to_lowercase();
    let mut codings = lists.split(',').map(str::trim).filter(|it| !matches!(*it, "" | "identity"));
    if let Some(coding) = codings.next().filter(|_| !body.is_empty()) {
        let decoder: Box<dyn Read> = match (coding, codings.next()) {
            ("gzip" | "x-gzip", None) => Box::new(MultiGzDecoder::new(&body[..])),
            ("deflate", None) => Box::new(ZlibDecoder::new(&body[..])),
            _ => {
                let advice = "Send the body as it is, or with gzip";
                return Err(Error::Input(format!(
                    "Content-Encoding {lists:?} is not read. {advice}"
                )));
            }
        };
        let mut plain = Vec::new();
        decoder.take(limits::REQUEST_BYTES as u64 + 1).read_to_end(&mut plain).map_err(
            |cause| {
                Error::Input(format!(
                    "the body is not {coding}, as its Content-Encoding says: {cause}"
                ))
            },
        )?;
        body = plain.into();
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Request {
        pub(super) fn scrubbed(&self, options: &Options) -> Result<(Self, Vec<String>)> {
            let mut sieve = Sieve::new(options);
            Ok((self.sifted(&mut sieve, |_| false)?, sieve.finish()?))
        }
    }

    /// What is sent for a request to this target that an app has made with its key.
    fn sent(target: &str, body: &str) -> Result<(String, String)> {
        let routes = "[[routes]]\npath = '/v1beta/*'\napi = 'per-call'\nprice = 1";
        let table =
            PriceTable::from_toml(&format!("{}\n{routes}", quietmeter_meter::SAMPLE_PRICES));
        let key =
            HeaderMap::from_iter([(AUTHORIZATION, "Bearer the-proxys-own-token".parse().unwrap())]);
        let request =
            Request::new(Method::POST, target, &key, Bytes::copy_from_slice(body.as_bytes()))?;
        let sent = request.anonymous(
            &table.unwrap(),
            Kind::Paid(Api::PerCall),
            &Options::default(),
            drop,
        )?;
        Ok((sent.target, String::from_utf8(sent.body.into()).unwrap()))
    }

    #[test]
    fn no_key_leaves_in_a_query_a_path_or_a_value() {
        for (target, expected) in [
            ("/v1beta/models/g:generateContent?key=k&alt=sse&user=ann", Some("?alt=sse")),
            ("/v1beta/models/g:generateContent?who=ann", None),
            ("/v1beta/files?%6Bey=k", Some("")),
            (
                "/v1/chat/completions?api-version=2024-10-01&API_KEY=k",
                Some("?api-version=2024-10-01"),
            ),
            (
                "/echo?q=ann&user=bob&key=cats&access_token=k&&a",
                Some("?q=ann&user=bob&key=cats&&a"),
            ),
            ("/echo?t=the-proxys-own%2Dtoken&token=next-page", Some("?token=next-page")),
            ("/echo?key=a-long-key-or-the-name-of-a-thing", None),
            ("/echo?app_id=440", None),
            ("/echo?clientId=7", None),
            ("/echo?user_ip=192.0.2.1", None),
            ("/v1beta/models/g:generateContent?client_id=7&alt=sse", Some("?alt=sse")),
            ("/echo?token=a-token-that-no-header-has", None),
            ("/v1beta/the-proxys-own-token", None),
        ] {
            let expected =
                expected.map(|query| [target.split('?').next().unwrap(), query].concat());
            assert_eq!(sent(target, r#"{"model":"m"}"#).ok().map(|it| it.0), expected);
        }
        assert!(sent("/echo", r#"{"a":[{"b":"the-proxys-own-token"}]}"#).is_err());
        assert!(sent("/echo", r#"{"a":"KEY=the-proxys-own-token"}"#).is_ok());
    }

    #[test]
    fn what_names_a_sender_is_removed_at_every_depth_and_its_own_data_stays() {
        // What is removed stands between `<` and `>`.
        for members in [
            r#""prompt_cache_options":{<"comparison_response_id":"r",>"ttl":"12h"}"#,
            r#""input":[{"content":[{"text":"a","type":"text"<,"user\u005fid":"ann">}]<,"metadata":{}>}]"#,
            r#""input":[{"new":"thing","role":"assistant"<,"user":"ann">}]"#,
            r#""input":[{"action":{"user":"root"},"type":"local_shell_call"}]"#,
            r#""input":[{"output":{"user":"ann"},"type":"a_output"},{"content":[{"user":"ann"}],"role":"tool"}]"#,
            r#""tools":[{"function":{"parameters":{"user":{},"new":"thing"}<,"session_id":7>},"new":[2.5]}]"#,
            r#""provider":{"order":["a"]<,"user":"ann">}"#,
        ] {
            let kept = String::from_iter(members.split(['<', '>']).step_by(2));
            let body = |members: &str| format!(r#"{{"model":"m",{members}}}"#);
            let got = sent("/v1/responses", &body(&members.replace(['<', '>'], ""))).unwrap().1;
            assert_eq!(
                got.parse::<serde_json::Value>().unwrap(),
                body(&kept).parse::<serde_json::Value>().unwrap()
            );
        }
        for members in
            [r#""reasoning":{"for":"ann"}"#, r#""input":[{"role":"user","sent_at":1799556875}]"#]
        {
            let refusal = sent("/v1/responses", &format!(r#"{{"model":"m",{members}}}"#));
            assert!(matches!(refusal, Err(Error::UnknownFields(_))), "{members}");
        }
    }

    #[test]
    fn two_sdks_send_the_same_bytes() {
        let scrub = |body: &'static str, headers: &[(&'static str, &'static str)]| {
            let pair = |&(name, value): &(&'static str, &'static str)| {
                (http::HeaderName::from_static(name), HeaderValue::from_static(value))
            };
            let request = Request::new(
                Method::POST,
                "/v1/messages",
                &headers.iter().map(pair).collect(),
                body.into(),
            );
            let options = Options { allow_fields: vec!["mine".into()], ..Options::default() };
            let (request, dropped) = request.unwrap().scrubbed(&options).unwrap();
            (request.to_http(None).headers().clone(), request.body, dropped)
        };
        let one = scrub(
            r#"{"model": "m", "user": "ann", "mine": 1.10, "tools": [{"name": "a  b", "a": 1}], "metadata": {}}"#,
            &[
                ("content-type", "application/json; charset=utf-8"),
                ("user-agent", "x"),
                ("x-api-key", "k"),
                ("anthropic-version", "1"),
            ],
        );
        let other = scrub(
            r#"{"tools":[{"name":"a  b","a":1}],"mine":1.10,"model":"m"}"#,
            &[("anthropic-version", "1"), ("cookie", "c")],
        );
        assert_eq!((&one.0, &one.1), (&other.0, &other.1));
        assert_eq!(one.0.keys().collect::<Vec<_>>(), ["content-type", "anthropic-version"]);
        assert_eq!(one.1, r#"{"mine":1.1,"model":"m","tools":[{"name":"a  b","a":1}]}"#);
        assert_eq!(one.2, [r#""metadata""#, r#""user""#]);
    }

    #[test]
    fn two_sdks_send_the_same_form() {
        let scrub = |boundary: &str, parts: &[&str]| {
            let part =
                |it| format!("--{boundary}\r\nContent-Disposition: form-data; name={it}\r\n");
            let body = parts.iter().map(part).collect::<String>() + &format!("--{boundary}--");
            let request = Request::post("/v1/audio/transcriptions", body).unwrap();
            assert!(request.is_for_a_model());
            request.scrubbed(&Options::default())
        };
        let (one, dropped) = scrub(
            "f00d",
            &[
                "\"file\"; filename=\"Ann's call.WAV\"\r\nContent-Type: audio/x-wav\r\n\r\nsound",
                "\"user\"\r\n\r\nann",
                "\"metadata[team]\"\r\n\r\nann's",
                "\"model\"\r\n\r\nm",
            ],
        )
        .unwrap();
        let file = "file; filename=\"ann.smith\"\r\ncontent-type: audio/wav; by=ann\r\n\r\nsound";
        let (other, _) = scrub("----undici-1", &["model\r\nX-By: ann\r\n\r\nm", file]).unwrap();
        assert_eq!((&one.headers, &one.body), (&other.headers, &other.body));
        assert_eq!(dropped, [r#""metadata""#, r#""user""#]);
        let parts = Form::parse(&one.body).unwrap().parts;
        assert_eq!((parts[0].file_name, parts[0].content), (Some(&b"file.wav"[..]), &b"sound"[..]));
        assert!(matches!(scrub("b", &["mine\r\n\r\n7"]), Err(Error::UnknownFields(_))));
    }

    #[test]
    fn a_try_is_like_the_last_under_a_new_boundary_and_not_with_another_range() {
        let route = "[[routes]]\npath = '/x'\napi = 'per-call'\nprice = '$0.0001'\n\
                     request_headers = ['range', 'x-request-id']";
        let table = PriceTable::from_toml(&format!("{}\n{route}", quietmeter_meter::SAMPLE_PRICES));
        let (table, id) = (table.unwrap(), "0".repeat(64).parse().unwrap());
        let likeness = |boundary: &str, text: &str, range: &str| {
            let part = format!("Content-Disposition: form-data; name=a\r\n\r\n{text}");
            let body = format!("--{boundary}\r\n{part}\r\n--{boundary}--");
            let kind = format!("multipart/form-data; boundary={boundary}");
            let given = [("content-type", &*kind), ("x-request-id", boundary), ("range", range)];
            let given = given.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            let request =
                Request::new(Method::POST, "/x", &HeaderMap::from_iter(given), body.into());
            request.unwrap().likeness((&table, Kind::Free), &id, &Options::default(), "").own
        };
        let first = likeness("one", "text", "");
        assert_eq!(first, likeness("two", "text", ""));
        assert_ne!(first, likeness("one", "other", ""));
        assert_ne!(first, likeness("one", "text", "bytes=700-"));
    }

    #[test]
    fn a_provider_cannot_collect_an_unknown_header_by_listing_it() {
        let route = "[[routes]]\nmethod = 'GET'\npath = '/x'\napi = 'per-call'\nprice = '$0.0001'\n\
                     request_headers = ['x-format', 'x-login', 'x-rows', 'x-seat']";
        let table = PriceTable::from_toml(&format!("{}\n{route}", quietmeter_meter::SAMPLE_PRICES));
        let table = table.unwrap();
        let given =
            [("x-format", "csv"), ("x-login", "ann"), ("x-rows", "50"), ("x-seat", "9f3a77")];
        let given = given.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let request = Request::new(Method::GET, "/x", &HeaderMap::from_iter(given), Bytes::new());
        let request = request.unwrap();
        let sent = |allow_headers| {
            let options = Options { allow_headers, ..Options::default() };
            let sent = request.anonymous(&table, Kind::Free, &options, drop).unwrap().to_http(None);
            Vec::from_iter(sent.headers().keys().map(HeaderName::to_string))
        };
        assert_eq!(sent(vec![]), ["x-format", "x-rows"]);
        assert_eq!(sent(vec!["X-Seat".into()]), ["x-format", "x-rows", "x-seat"]);
    }

    #[test]
    fn a_model_request_is_known_by_its_path_and_its_model() {
        let is = |path, body| Request::post(path, body).unwrap().is_for_a_model();
        assert!(is("/v1/messages/count_tokens?beta=true", r#"{"model":"m"}"#));
        assert!(!is("/v1/messages", r#"{"to":"+1555"}"#) && !is("/render", r#"{"model":"m"}"#));
    }
}
