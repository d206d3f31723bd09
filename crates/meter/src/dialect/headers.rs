//! Which headers a route may list, and which of those could tell one sender from another.
//!
//! Names are in lower case, and a final `*` stands for any ending.

use std::ops::{Range, RangeInclusive};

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

/// HTTP says what these request headers hold, and it is no name.
const STANDARD_IN_REQUESTS: &str = "accept content-range range";
/// The words that any other request header may hold. A rule of spelling would let `jsmith` through.
const PLAIN_WORDS: &str = "\
    true false yes no on off none null all any auto default enabled disabled always never \
    alpha beta preview stable latest legacy current experimental \
    application audio image text video binary octet stream raw plain vnd api utf ascii base64 hex \
    json jsonl ndjson geojson xml yaml toml csv tsv html markdown md pdf protobuf msgpack cbor parquet \
    png jpg jpeg gif webp avif svg tiff mp3 mp4 wav ogg opus flac aac pcm webm srt vtt zip gzip \
    asc desc ascending descending newest oldest first last next previous relevance date name size \
    low medium high min max small large short long fast slow normal standard hd best \
    full minimal compact pretty verbose brief summary detailed simple basic extended strict lenient \
    sync async respond wait return representation handling count exact cache store metric imperial";
const MOST_PARTS: usize = 4;
const MOST_DIGITS: usize = 4;
const MOST_BYTES: usize = 40;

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
    let mut values: Vec<_> = values.map(<[u8]>::trim_ascii).collect();
    // A server compares such a header with a tool's argument, which may be empty.
    let may_be_empty = !values.is_empty() && crate::matches(super::mcp::PARAMETERS, name);
    values.retain(|it| !it.is_empty());
    let value = values.join(if name == "cookie" { &b"; "[..] } else { b", " });
    Some(value).filter(|value| {
        (may_be_empty || !value.is_empty()) && (name != "accept" || value != b"*/*")
    })
}

/// Whether this request header can name its sender, its app or an earlier reply. No list has the
/// names of every app's headers, so an unknown one is judged by its value.
pub fn tags_a_request(name: &str, value: &[u8]) -> bool {
    is_a_tags_name(name) || !(is_in(STANDARD_IN_REQUESTS, name) || is_plain(value))
}

/// Whether a wallet sends this header, unknown as it is, with some values and not others. Those have
/// room for a tag that the provider makes up.
pub fn is_judged_by_value(name: &str) -> bool {
    !is_a_tags_name(name) && !is_in(STANDARD_IN_REQUESTS, name)
}

/// Whether a value has no room for an app's own name for its user: a few known words, and a small
/// number, version or date.
pub fn is_plain(value: &[u8]) -> bool {
    let text = String::from_utf8_lossy(value).to_ascii_lowercase();
    let parts =
        text.split([' ', ',', ';', '=', '/', '+', '-', '_', '.']).filter(|it| !it.is_empty());
    let mut digits = String::new();
    for part in parts.clone().filter(|part| !is_in(PLAIN_WORDS, part)) {
        let number = part.strip_prefix('v').unwrap_or(part);
        if !number.bytes().all(|byte| byte.is_ascii_digit()) {
            return false;
        }
        digits += number;
    }
    value.len() <= MOST_BYTES
        && parts.count() <= MOST_PARTS
        && (digits.len() <= MOST_DIGITS || is_a_date(&digits))
}

/// Whether these digits are a month or a day on which an API's version could have come out.
fn is_a_date(digits: &str) -> bool {
    let is = |at: Range<usize>, range: RangeInclusive<u16>| {
        digits[at].parse().is_ok_and(|number| range.contains(&number))
    };
    (digits.len() == 6 || (digits.len() == 8 && is(6..8, 1..=31)))
        && is(0..4, 2000..=2049)
        && is(4..6, 1..=12)
}

fn is_a_tags_name(name: &str) -> bool {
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
            assert!(!tags_a_request(name, b"2"), "{name}");
        }
        for name in ["x-page-user-id", "page-session", "idempotency-device", "x-api-key"] {
            assert!(tags_a_request(name, b"2"), "{name}");
        }
    }

    #[test]
    fn an_unknown_header_tags_unless_its_value_has_no_room_for_a_name() {
        let plain = "50|1000|v2|1.12.3|2022-11-28|20221128|2024-10|2024-10-01-preview|JSON|mp3|\
                     text/csv|application/vnd.api+json|return=minimal|respond-async, wait=10";
        for value in plain.split('|') {
            assert!(!tags_a_request("x-new", value.as_bytes()), "{value}");
        }
        let naming = "ann|jsmith|ann-smith|ann@example.org|Zoë|10000|9f3a|12-34-56|10.0.0.17|\
                      1987-03-14|20241341|2024-10-01 7|1736100000|2024-10-01T10:00|/home/ann|\
                      3f2b8c1e-77aa-4d0e-9c55-0b1d2e3f4a5b|on off on on off|1, 22, 33";
        for value in naming.split('|').chain([&*"-".repeat(MOST_BYTES + 1)]) {
            assert!(tags_a_request("x-new", value.as_bytes()), "{value}");
        }
        assert!(!tags_a_request("range", b"bytes=1048576-2097151"));
        assert!(!tags_a_request("accept", b"application/vnd.github+json"));
    }

    #[test]
    fn what_coding_agents_add_by_themselves_tags() {
        let names = "x-codex-turn-metadata x-codex-turn-state x-oai-attestation x-openai-subagent \
                     version x-cursor-checksum editor-version vscode-machineid x-sessionid thread";
        let passed: Vec<_> = names.split(' ').filter(|name| !tags_a_request(name, b"2")).collect();
        assert_eq!(passed, [""; 0]);
    }
}
