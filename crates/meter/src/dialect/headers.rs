//! Which headers a route may list, and which of those could tell one sender from another.
//!
//! Names are in lower case, and a final `*` stands for any ending.

/// They frame, route or pay for a message, or could make the backend run another request than the
/// one that was priced. No route may list them.
const RESERVED: &str = "\
    accept-encoding access-control-* authorization connection content-length expect host \
    http2-settings incremental keep-alive proxy-* quietmeter-* te trailer transfer-encoding upgrade \
    x-accel-* x-http-method* x-method-override x-original-* x-rewrite-url";

/// An HTTP library, a browser or a coding agent sends these by itself, or sends back what a server gave it.
const TAGGING_IN_REQUESTS: &str = "\
    accept-charset accept-language baggage cookie* copilot-* date dnt downlink dpr ect editor-* \
    forwarded from if-* origin priority referer rtt save-data sec-* trace* version via viewport-* \
    vscode-* x-amz* x-b3-* x-claude-* x-codex-* x-cursor-* x-datadog-* x-forwarded-* x-goog-* \
    x-ms-* x-oai-* x-openai-* x-stainless-*";
/// A request header with one of these words in its name says who or what is calling.
const TAGGING_WORDS: &str = "\
    account affinity agent apikey app attestation auth client* conversation correlation csrf \
    customer device* email fingerprint installation ip locale machine* metadata org organization \
    originator os platform project referer referrer runtime sdk secret session* signature tenant \
    thread timezone title trace user* uuid workspace xsrf";
/// So does one of these, unless one of the next says that it belongs to one list or one call.
const NAMING_WORDS: &str = "id key token";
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
    is_in(TAGGING_IN_REQUESTS, name)
        || has_word_of(TAGGING_WORDS)
        || (has_word_of(NAMING_WORDS) && !has_word_of(HARMLESS_WORDS))
}

/// Whether this reply header can make an app mark its later requests, or show its address.
pub fn tags_a_reply(name: &str) -> bool {
    is_in(TAGGING_IN_REPLIES, name)
}

/// Whether this reply header's value is one URL, as that of `location` or `operation-location` is.
pub fn is_a_location(name: &str) -> bool {
    name.ends_with("location") || name == "azure-asyncoperation"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_token_id_or_key_of_a_list_or_a_call_is_harmless() {
        for name in ["x-page", "x-page-token", "cursor-id", "idempotency-key", "x-api-version"] {
            assert!(!tags_a_request(name), "{name}");
        }
        for name in ["x-page-user-id", "page-session", "idempotency-device", "x-api-key"] {
            assert!(tags_a_request(name), "{name}");
        }
    }

    #[test]
    fn what_coding_agents_add_by_themselves_tags() {
        let names = "x-codex-turn-metadata x-codex-turn-state x-oai-attestation x-openai-subagent \
                     version x-cursor-checksum editor-version vscode-machineid x-sessionid thread";
        let passed: Vec<_> = names.split(' ').filter(|name| !tags_a_request(name)).collect();
        assert_eq!(passed, [""; 0]);
    }
}
