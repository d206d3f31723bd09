//! Which headers a route may list, and which of those could tell one sender from another.
//!
//! Names are in lower case, and a final `*` stands for any ending.

/// They frame, route or pay for a message, or could make the backend run another request than the
/// one that was priced. No route may list them.
const RESERVED: &str = "\
    accept-encoding access-control-* authorization connection content-length expect host \
    http2-settings incremental keep-alive proxy-* quietmeter-* te trailer transfer-encoding upgrade \
    x-accel-* x-http-method* x-method-override x-original-* x-rewrite-url";

/// An HTTP library or a browser sends these by itself, or sends back what a server gave it.
const TAGGING_IN_REQUESTS: &str = "\
    accept-charset accept-language baggage cookie* date dnt downlink dpr ect forwarded from if-* \
    origin priority referer rtt save-data sec-* trace* via viewport-* x-amz* x-b3-* x-datadog-* \
    x-forwarded-* x-goog-* x-ms-* x-stainless-*";
/// A request header with one of these words in its name says who or what is calling.
const TAGGING_WORDS: &str = "\
    account agent apikey app auth client correlation csrf customer device email fingerprint id \
    installation ip key locale machine org organization originator os platform project referer \
    referrer runtime sdk secret session signature tenant timezone title token trace user uuid \
    workspace xsrf";
/// These words say that a `token`, `id` or `key` belongs to one list or one call.
const HARMLESS_WORDS: &str = "continuation cursor idempotency page";

/// An app's library stores these and sends them back, or follows them to another server.
const TAGGING_IN_REPLIES: &str = "\
    accept-ch alt-svc content-security-policy* critical-ch etag expect-ct last-modified nel \
    public-key-pins* refresh report-to reporting-endpoints set-cookie* sourcemap \
    speculation-rules strict-transport-security www-authenticate x-sourcemap";

fn is_in(list: &str, name: &str) -> bool {
    list.split(' ').any(|pattern| crate::table::matches(pattern, name))
}

/// Whether no route may list this header.
pub fn is_reserved(name: &str) -> bool {
    is_in(RESERVED, name)
}

/// The one value that several lines of a listed request header stand for, in the digest and at the
/// backend. `None` if it asks for nothing, as the `Accept: */*` that most clients add by themselves.
pub fn joined<'a>(name: &str, values: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
    let values: Vec<_> = values.map(<[u8]>::trim_ascii).filter(|it| !it.is_empty()).collect();
    let value = values.join(if name == "cookie" { &b"; "[..] } else { b", " });
    Some(value).filter(|value| !value.is_empty() && (name != "accept" || value != b"*/*"))
}

/// Whether this request header can name its sender, its app or an earlier reply.
pub fn tags_a_request(name: &str) -> bool {
    let has_word_of = |list| name.split(['-', '_']).any(|word| is_in(list, word));
    is_in(TAGGING_IN_REQUESTS, name) || (has_word_of(TAGGING_WORDS) && !has_word_of(HARMLESS_WORDS))
}

/// Whether this reply header can make an app mark its later requests, or show its address.
pub fn tags_a_reply(name: &str) -> bool {
    is_in(TAGGING_IN_REPLIES, name)
}

/// Whether this reply header's value is one URL, as that of `location` or `operation-location` is.
pub fn is_a_location(name: &str) -> bool {
    name.ends_with("location") || name == "azure-asyncoperation"
}
