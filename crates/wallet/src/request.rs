//! A request, cut down to what cannot tell one sender from another (P2).

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http::header::{AUTHORIZATION, CONNECTION, CONTENT_ENCODING, CONTENT_TYPE, TE};
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Method};
use quietmeter_meter::dialect::fields::{Field, MODEL_PATHS};
use quietmeter_meter::{PriceTable, Quote, QuoteError};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH};
use quietmeter_protocol::{DeploymentId, Element, FORWARDED_HEADERS, Spend, request_digest};
use serde_json::value::RawValue;

use crate::error::{Error, Result};
use crate::rpc::{self, Ids};
use crate::wallet::Options;
use crate::{canonical, limits};

pub(crate) const JSON: HeaderValue = HeaderValue::from_static("application/json");

/// What to ask of a deployment. It can hold no header but those that reach the backend.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) method: Method,
    pub(crate) target: String,
    headers: [Option<HeaderValue>; FORWARDED_HEADERS.len()],
    pub(crate) body: Bytes,
    /// A body may be megabytes long, and a waiting call is planned many times.
    digest: Arc<OnceLock<(DeploymentId, Element)>>,
}

impl Request {
    /// A `POST` of JSON. `target` is the path with its query.
    pub fn post(target: &str, body: impl Into<Bytes>) -> Result<Self> {
        Self::new(Method::POST, target, &HeaderMap::from_iter([(CONTENT_TYPE, JSON)]), body.into())
    }

    /// Takes from `headers` only `Content-Type`, `anthropic-version` and `anthropic-beta`.
    /// A body that `Content-Encoding` calls `gzip` or `deflate` is decoded, and any other refused.
    pub fn new(method: Method, target: &str, headers: &HeaderMap, body: Bytes) -> Result<Self> {
        let parsed = target.parse::<PathAndQuery>().ok();
        if !target.starts_with('/') || parsed.is_none_or(|parsed| parsed != target) {
            let example = "/v1/chat/completions";
            return Err(Error::Input(format!("`{target}` is not a path, such as {example}")));
        }
        let body = decoded(headers, body)?;
        if body.len() > limits::REQUEST_BYTES {
            return Err(Error::TooLarge);
        }
        let headers = FORWARDED_HEADERS.map(|name| {
            let values: Vec<_> = headers.get_all(name).iter().map(HeaderValue::as_bytes).collect();
            HeaderValue::from_bytes(&values.join(&b","[..])).ok().filter(|value| !value.is_empty())
        });
        Ok(Self { method, target: target.to_owned(), headers, body, digest: Arc::default() })
    }

    pub(crate) fn built_in(is_gate: bool) -> Self {
        let path = if is_gate { BRIDGE_PATH } else { BUILT_IN_PATH };
        Self::new(Method::POST, path, &HeaderMap::new(), Bytes::new()).expect("it is valid")
    }

    pub(crate) fn path(&self) -> &str {
        self.target.split_once('?').map_or(&self.target, |(path, _)| path)
    }

    pub(crate) fn quote(&self, table: &PriceTable) -> Result<Quote, QuoteError> {
        table.quote(self.method.as_str(), &self.target, &self.body)
    }

    pub(crate) fn digest(&self, deployment: &DeploymentId) -> Element {
        let hash = || {
            let headers = self
                .headers
                .each_ref()
                .map(|value| value.as_ref().map_or(&[][..], HeaderValue::as_bytes));
            request_digest(deployment, self.method.as_str(), &self.target, headers, &self.body)
        };
        match self.digest.get_or_init(|| (*deployment, hash())) {
            (made_for, digest) if made_for == deployment => *digest,
            _ => hash(),
        }
    }

    /// The same headers in the same order, whoever sends it.
    pub(crate) fn to_http(&self, spend: Option<&Spend>) -> http::Request<Bytes> {
        let mut request = http::Request::builder().method(&self.method).uri(&self.target);
        for (name, value) in FORWARDED_HEADERS.iter().zip(&self.headers) {
            if let Some(value) = value {
                request = request.header(*name, value);
            }
        }
        if let Some(spend) = spend {
            request = request.header(AUTHORIZATION, spend.to_authorization());
            request = request.header(TE, "trailers").header(CONNECTION, "te");
        }
        request.body(self.body.clone()).expect("its parts were checked when it was made")
    }

    /// SDKs differ in whether a `GET` has a content type, and in how they write a list of betas.
    pub(crate) fn with_plain_headers(&self) -> Self {
        let [content_type, version, betas] = self.headers.clone();
        let content_type = content_type.filter(|_| !self.body.is_empty());
        let betas = betas.map(|list| {
            let names = list.as_bytes().split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
            let names = Vec::from_iter(names.collect::<BTreeSet<_>>());
            HeaderValue::from_bytes(&names.join(&b',')).expect("its parts were a header's")
        });
        Self { headers: [content_type, version, betas], digest: Arc::default(), ..self.clone() }
    }

    /// Whether it is one of the vendors' own, however it is priced.
    pub(crate) fn is_for_a_model(&self) -> bool {
        MODEL_PATHS.contains(&self.path())
            && serde_json::from_slice::<BTreeMap<String, &RawValue>>(&self.body)
                .is_ok_and(|fields| fields.contains_key("model"))
    }

    /// A request to a model without the fields that identify, and the names of those. `is_sold`
    /// says whether the route lists a field. The rest is spelled in one way, since spelling tells
    /// one SDK from another.
    pub(crate) fn without_identifying_fields(
        &self,
        options: &Options,
        is_sold: impl Fn(&str) -> bool,
    ) -> Result<(Self, Vec<String>)> {
        let mut fields: canonical::Object = serde_json::from_slice(&self.body)
            .map_err(|cause| Error::Input(format!("the body is not a JSON object: {cause}")))?;
        let (mut dropped, mut unknown) = (Vec::new(), Vec::new());
        fields.retain(|name, value| {
            // A switch has no room for a name, and dropping it could change the answer.
            let is_a_switch = matches!(value.get(), "true" | "false" | "null");
            let list = match Field::named(name) {
                _ if options.allow_fields.contains(name) => return true,
                Field::Harmless => return true,
                Field::Unknown if is_a_switch || is_sold(name) => return true,
                Field::Unknown if !options.drop_unknown_fields => &mut unknown,
                Field::Unknown | Field::Identifying => &mut dropped,
            };
            list.push(format!("{name:?}"));
            false
        });
        match unknown.len() {
            0 => Ok((self.with_json(canonical::body(fields)), dropped)),
            1 => Err(Error::UnknownFields(format!("the field {}", unknown[0]))),
            _ => Err(Error::UnknownFields(format!("the fields {}", unknown.join(", ")))),
        }
    }

    /// A JSON-RPC request with its calls numbered from 1, and the ids that they had.
    pub(crate) fn renumbered(&self) -> Result<(Self, Ids)> {
        rpc::renumbered(&self.body).map(|(body, ids)| (self.with_json(body), ids))
    }

    fn with_json(&self, body: String) -> Self {
        let mut request = Self { body: body.into(), digest: Arc::default(), ..self.clone() };
        request.headers[0] = Some(JSON);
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
            let (request, dropped) =
                request.unwrap().without_identifying_fields(&options, |_| false).unwrap();
            (request.to_http(None).headers().clone(), request.body, dropped)
        };
        let one = scrub(
            r#"{"model": "m", "user": "ann", "mine": 1.10, "tools": [{"z": "a  b", "a": 1}], "metadata": {}}"#,
            &[
                ("content-type", "application/json; charset=utf-8"),
                ("user-agent", "x"),
                ("x-api-key", "k"),
                ("anthropic-version", "1"),
            ],
        );
        let other = scrub(
            r#"{"tools":[{"z":"a  b","a":1}],"mine":1.10,"model":"m"}"#,
            &[("anthropic-version", "1"), ("cookie", "c")],
        );
        assert_eq!((&one.0, &one.1), (&other.0, &other.1));
        assert_eq!(one.0.keys().collect::<Vec<_>>(), ["content-type", "anthropic-version"]);
        assert_eq!(one.1, r#"{"mine":1.1,"model":"m","tools":[{"z":"a  b","a":1}]}"#);
        assert_eq!(one.2, [r#""metadata""#, r#""user""#]);
    }

    #[test]
    fn a_model_request_is_known_by_its_path_and_its_model() {
        let is = |path, body| Request::post(path, body).unwrap().is_for_a_model();
        assert!(is("/v1/messages/count_tokens?beta=true", r#"{"model":"m"}"#));
        assert!(!is("/v1/messages", r#"{"to":"+1555"}"#) && !is("/render", r#"{"model":"m"}"#));
    }
}
