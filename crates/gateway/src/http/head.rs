//! Reads the heads of callers' requests and the backend's replies, keeping only what is used.

use std::borrow::Cow;
use std::collections::BTreeSet;

use httparse::{EMPTY_HEADER, Status};
use quietmeter_meter::dialect::headers::joined;
use quietmeter_protocol::api::{HOME_HEADER, LAST, RESUME_HEADER, RETURNED_HEADERS, TICKET_HEADER};
use quietmeter_protocol::{DecodeError, FORWARDED_HEADERS, Home, Resume, Spend, quoted};

use super::{Body, Fault};
use crate::limits;

/// A head and its length, once the bytes hold all of it.
type Parsed<T> = Result<Option<(T, usize)>, Fault>;

/// A reply's header: its name in lower case, and its value.
pub type Header = (Cow<'static, str>, Cow<'static, [u8]>);

pub const fn header(name: &'static str, value: &'static str) -> Header {
    (Cow::Borrowed(name), Cow::Borrowed(value.as_bytes()))
}

/// The headers that are read on every route.
const READ: [&str; 8] = [
    FORWARDED_HEADERS[0],
    FORWARDED_HEADERS[1],
    FORWARDED_HEADERS[2],
    "authorization",
    quoted::HEADER,
    RESUME_HEADER,
    TICKET_HEADER,
    HOME_HEADER,
];
/// What else wallets and relays send with every request. No route can list these.
const NEVER_LISTED: [&str; 5] = ["connection", "content-length", "host", "incremental", "te"];
const TWICE: Fault = Fault::Malformed("a header that takes one value appears twice");
pub(super) const LONG_HEAD: Fault =
    Fault::TooLarge { what: "the head, in bytes,", limit: limits::HEAD_BYTES };
const MANY_HEADERS: Fault =
    Fault::TooLarge { what: "the number of headers", limit: limits::HEADERS };

/// What a request asks for, however it travelled.
pub struct RequestHead {
    pub method: String,
    /// The path with its query.
    pub target: String,
    /// The value of each of [`FORWARDED_HEADERS`], or nothing.
    pub forwarded: [Vec<u8>; FORWARDED_HEADERS.len()],
    pub spend: Option<Result<Box<Spend>, DecodeError>>,
    /// The value of [`quoted::HEADER`], or nothing.
    pub quoted: Box<[u8]>,
    /// What [`RESUME_HEADER`] says.
    pub resume: Option<Resume>,
    /// What [`TICKET_HEADER`] says.
    pub wants_its_ticket_last: bool,
    /// What [`HOME_HEADER`] says.
    pub home: Option<Home>,
    /// Until the route is known: the other headers, each as `name:value` and a line feed.
    others: Vec<u8>,
    /// From then on: those that the backend gets beside [`Self::forwarded`].
    pub listed: Vec<Header>,
}

/// How an HTTP/1.1 request and its reply are delimited.
pub struct Framing {
    pub body: Body,
    pub keep_alive: bool,
    pub takes_chunks: bool,
    pub takes_trailers: bool,
    /// No proxy has passed it on. One would have dropped its `Connection: te`.
    pub is_first_hand: bool,
    pub expects_continue: bool,
}

pub struct BackendHead {
    pub status: u16,
    /// Those among [`RETURNED_HEADERS`], and those that were asked for.
    pub headers: Vec<Header>,
    pub body: Body,
    pub keep_alive: bool,
}

impl RequestHead {
    /// Refuses whatever could end a line early when it is written out for the backend.
    pub fn new(method: &str, target: &str, headers: &[httparse::Header]) -> Result<Self, Fault> {
        let is_visible = |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic());
        if method.is_empty() || !is_visible(method) {
            return Err(Fault::Malformed("the method is not a word"));
        }
        if !target.starts_with('/') || !is_visible(target) {
            return Err(Fault::Malformed("the target is not an ASCII path"));
        }
        // HTTP/2 and a seal bound each field, and not their sum.
        let own = || headers.iter().filter(|it| !it.name.starts_with(':'));
        let bytes: usize = own().map(|it| it.name.len() + it.value.len()).sum();
        if method.len() + target.len() + bytes > limits::HEAD_BYTES {
            return Err(LONG_HEAD);
        } else if own().count() > limits::HEADERS {
            return Err(MANY_HEADERS);
        }
        let (mut read, mut others) = ([None; READ.len()], Vec::new());
        for &httparse::Header { name, value } in headers {
            let is = |it: &&str| it.eq_ignore_ascii_case(name);
            if let Some(index) = READ.iter().position(is) {
                // Of two values, the digest could cover one and the backend get the other.
                read[index].replace(value).map_or(Ok(()), |_| Err(TWICE))?;
            } else if is(&"content-encoding") && !value.eq_ignore_ascii_case(b"identity") {
                // The digest does not cover it, so the backend cannot be told how to read the body.
                let problem = "a body with a Content-Encoding is not taken; unpack it";
                return Err(Fault::Malformed(problem));
            } else if !NEVER_LISTED.iter().any(is) && !name.contains([':', '\n']) {
                check_value(value)?;
                [name.as_bytes(), b":", value, b"\n"].iter().for_each(|it| others.extend(*it));
            }
        }
        others.shrink_to(limits::UNCOUNTED_BYTES);
        let [forwarded @ .., authorization, quoted, resume, ticket, home] = read;
        let name = |it| Home::try_from(str::from_utf8(it).ok()?.parse::<u64>().ok()?).ok();
        let unreadable = Fault::Malformed("Quietmeter-Home is a home's number");
        let home = home.map(|it| name(it).ok_or(unreadable)).transpose()?;
        let unreadable =
            Fault::Malformed("Quietmeter-Resume is a token, a turn, an offset and perhaps a name");
        let resume = resume.map(|it| Resume::parse(it).ok_or(unreadable)).transpose()?;
        let quoted = quoted.unwrap_or_default().into();
        forwarded.into_iter().flatten().try_for_each(check_value)?;
        let forwarded = forwarded.map(|value| value.unwrap_or_default().to_vec());
        let spend = authorization.and_then(Spend::from_authorization);
        let spend = spend.map(|spend| spend.map(Box::new));
        let (method, target) = (method.into(), target.into());
        Ok(Self {
            method,
            target,
            forwarded,
            spend,
            quoted,
            resume,
            wants_its_ticket_last: ticket == Some(LAST.as_bytes()),
            home,
            others,
            listed: Vec::new(),
        })
    }

    /// Keeps those of the other headers that `names` gives for this method and target, in its order.
    pub fn keep_listed<'a>(&mut self, names: impl FnOnce(&str, &str) -> &'a [String]) {
        let others = std::mem::take(&mut self.others);
        if others.is_empty() {
            return;
        }
        let covered = |listed: &String| match listed.strip_suffix('*') {
            None => BTreeSet::from([listed.clone()]),
            Some(start) => {
                let lines = others.split(|&byte| byte == b'\n');
                let names = lines
                    .filter_map(|line| str::from_utf8(line.split(|&it| it == b':').next()?).ok());
                names
                    .map(str::to_ascii_lowercase)
                    .filter(|name| {
                        name.starts_with(start) && http::HeaderName::try_from(name).is_ok()
                    })
                    .collect()
            }
        };
        for name in names(&self.method, &self.target).iter().flat_map(covered) {
            let values = others.split(|&byte| byte == b'\n').filter_map(|line| {
                let (start, value) = line.split_at_checked(name.len())?;
                value.strip_prefix(b":").filter(|_| start.eq_ignore_ascii_case(name.as_bytes()))
            });
            self.listed.extend(joined(&name, values).map(|it| (name.clone().into(), it.into())));
        }
    }

    pub fn parse(bytes: &[u8]) -> Parsed<(Self, Framing)> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let mut headers = [EMPTY_HEADER; limits::HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let Status::Complete(length) = request.parse(bytes).map_err(fault)? else {
            return Ok(None);
        };
        let (method, target) = request.method.zip(request.path).unwrap_or_default();
        let head = Self::new(method, target, request.headers)?;
        let (headers, is_modern) = (Headers(request.headers), request.version == Some(1));
        let framing = Framing {
            body: headers.body(is_modern)?.unwrap_or(Body::Length(0)),
            keep_alive: is_modern && !headers.lists("connection", "close"),
            takes_chunks: is_modern,
            takes_trailers: is_modern && takes_trailers(headers.0),
            is_first_hand: headers.lists("connection", "te"),
            expects_continue: is_modern && headers.lists("expect", "100-continue"),
        };
        Ok(Some(((head, framing), length)))
    }
}

impl BackendHead {
    pub fn parse(bytes: &[u8], wanted: &[String]) -> Parsed<Self> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let mut headers = [EMPTY_HEADER; limits::HEADERS];
        let mut reply = httparse::Response::new(&mut headers);
        let Status::Complete(length) = reply.parse(bytes).map_err(fault)? else {
            return Ok(None);
        };
        Ok(Some((Self::new(reply.code, reply.headers, reply.version == Some(1), wanted)?, length)))
    }

    /// `is_modern` is false for HTTP/1.0. `wanted` names further headers to keep.
    pub fn new(
        status: Option<u16>,
        headers: &[httparse::Header],
        is_modern: bool,
        wanted: &[String],
    ) -> Result<Self, Fault> {
        let (headers, status) = (Headers(headers), status.filter(|code| (100..600).contains(code)));
        let status = status.ok_or(Fault::Malformed("the status is not from 100 to 599"))?;
        let body = match status {
            ..200 | 204 | 304 => Body::Length(0),
            _ => headers.body(is_modern)?.unwrap_or(Body::UntilClose),
        };
        let mut returned = Vec::with_capacity(4);
        for name in RETURNED_HEADERS {
            returned.extend(headers.named(name).map(|value| (name.into(), value.to_vec().into())));
        }
        for name in wanted {
            let copy = |value: &[u8]| (name.clone().into(), value.to_vec().into());
            returned.extend(headers.named(name).map(copy));
        }
        Ok(Self {
            status,
            headers: readable(returned)?,
            body,
            keep_alive: is_modern
                && body != Body::UntilClose
                && !headers.lists("connection", "close"),
        })
    }

    pub fn header(&self, name: &str) -> Option<&[u8]> {
        self.headers.iter().find(|(it, _)| it == name).map(|(_, value)| &**value)
    }

    /// Removes a header, and returns its values as one.
    pub fn take(&mut self, name: &str) -> Option<Vec<u8>> {
        let values = self.headers.extract_if(.., |(it, _)| it == name).map(|(_, value)| value);
        let mut values: Vec<_> = values.collect();
        values.dedup();
        (!values.is_empty()).then(|| values.join(&b','))
    }

    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }
}

/// A backend's headers as every wallet can read them, with room left for tags and for the gateway's own.
/// A head that a wallet refuses would be charged for, and look to it like a broken line.
fn readable(mut headers: Vec<Header>) -> Result<Vec<Header>, Fault> {
    for (_, value) in headers.iter_mut().filter(|(_, value)| check_value(value).is_err()) {
        value.to_mut().iter_mut().filter(|it| it.is_ascii_control()).for_each(|it| *it = b' ');
    }
    if headers.len() > limits::RETURNED_LINES {
        headers.dedup_by(|(name, value), (earlier, list)| {
            (name == earlier).then(|| list.to_mut().extend(b", ".iter().chain(&**value))).is_some()
        });
    }
    let bytes: usize = headers.iter().map(|(name, value)| name.len() + value.len()).sum();
    let limit = limits::RETURNED_BYTES;
    (bytes <= limit)
        .then_some(headers)
        .ok_or(Fault::TooLarge { what: "the head, in bytes,", limit })
}

/// Whether a request's headers say that its caller reads trailers.
pub fn takes_trailers(headers: &[httparse::Header]) -> bool {
    Headers(headers).lists("te", "trailers")
}

/// The length that the headers of an HTTP/2 request give its body.
pub fn declared_length(headers: &[httparse::Header]) -> Result<Option<u64>, Fault> {
    Ok(if let Some(Body::Length(bytes)) = Headers(headers).body(false)? {
        Some(bytes)
    } else {
        None
    })
}

fn check_value(value: &[u8]) -> Result<(), Fault> {
    match value.iter().any(|&byte| byte.is_ascii_control() && byte != b'\t') {
        true => Err(Fault::Malformed("a header holds a control character")),
        false => Ok(()),
    }
}

fn fault(error: httparse::Error) -> Fault {
    match error {
        httparse::Error::TooManyHeaders => MANY_HEADERS,
        _ => Fault::Malformed("it is not HTTP/1.1"),
    }
}

#[derive(Clone, Copy)]
struct Headers<'a>(&'a [httparse::Header<'a>]);

impl<'a> Headers<'a> {
    fn named(self, name: &str) -> impl Iterator<Item = &'a [u8]> {
        let named = self.0.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        named.map(|header| header.value)
    }

    fn only(self, name: &str) -> Result<Option<&'a [u8]>, Fault> {
        let mut values = self.named(name);
        match (values.next(), values.next()) {
            (first, None) => Ok(first),
            _ => Err(TWICE),
        }
    }

    fn lists(self, name: &str, item: &str) -> bool {
        let mut items =
            self.named(name).flat_map(|value| value.split(|b| matches!(b, b',' | b';')));
        items.any(|listed| listed.trim_ascii().eq_ignore_ascii_case(item.as_bytes()))
    }

    /// Refuses any framing that a balancer in front of us could read another way.
    fn body(self, is_modern: bool) -> Result<Option<Body>, Fault> {
        match (self.only("content-length")?, self.only("transfer-encoding")?) {
            (None, None) => Ok(None),
            (Some(digits), None) => str::from_utf8(digits)
                .ok()
                .filter(|text| text.bytes().all(|byte| byte.is_ascii_digit()))
                .and_then(|text| text.parse().ok())
                .map(|length| Some(Body::Length(length)))
                .ok_or(Fault::Malformed("Content-Length is not a number")),
            (None, Some(coding)) if is_modern && coding.eq_ignore_ascii_case(b"chunked") => {
                Ok(Some(Body::ChunkSize))
            }
            _ => {
                Err(Fault::Malformed("a body has a Content-Length or is chunked, and nothing else"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn request(headers: &str) -> Result<Option<RequestHead>, Fault> {
        let text = format!("POST /a?b HTTP/1.1\r\n{headers}\r\n\r\n");
        Ok(RequestHead::parse(text.as_bytes())?.map(|((head, _), _)| head))
    }

    #[test]
    fn ambiguous_heads_are_refused() {
        for headers in [
            "Content-Length: 1\r\nContent-Length: 1",
            "Content-Length: 1\r\nTransfer-Encoding: chunked",
            "Content-Length: +1",
            "Content-Length: 1, 1",
            "Content-Length : 1",
            "Content-Length: 99999999999999999999",
            "Transfer-Encoding: gzip, chunked",
            "Transfer-Encoding:\r\n chunked",
            "Content-Type: a\r\ncontent-type: b",
            "Authorization: a\r\nAuthorization: b",
        ] {
            assert!(matches!(request(headers), Err(Fault::Malformed(_))), "{headers}");
        }
    }

    #[test]
    fn only_listed_reply_headers_are_kept() {
        let reply = b"HTTP/1.1 200 OK\r\nSet-Cookie: a\r\nOpenAI-Organization: b\r\n\
            Quietmeter-Refund: c\r\nContent-Type: Text/Event-Stream; charset=utf-8\r\n\r\n";
        let (head, _) = BackendHead::parse(reply, &[]).unwrap().unwrap();
        assert_eq!(head.headers, [header("content-type", "Text/Event-Stream; charset=utf-8")]);
        assert!(head.body == Body::UntilClose && !head.keep_alive);
    }

    #[test]
    fn a_reply_head_is_made_one_that_a_wallet_can_read_or_is_refused() {
        let kept = |value: &[u8], lines| {
            let headers = vec![httparse::Header { name: "link", value }; lines];
            BackendHead::new(Some(200), &headers, true, &["link".into()]).map(|it| it.headers)
        };
        assert_eq!(kept(b"a\x1bb\x7fc", 2).unwrap(), [(); 2].map(|()| header("link", "a b c")));
        assert_eq!(
            kept(b"a", 93).unwrap(),
            [("link".into(), ["a"; 93].join(", ").into_bytes().into())]
        );
        assert!(kept(&[b'a'; limits::HEAD_BYTES], 1).is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn no_forwarded_value_can_start_another_line(
            headers in "((content-type|anthropic-beta|te): ?[a \t\r\n\0é]{0,5}\r?\n){0,3}x: y"
        ) {
            if let Ok(Some(head)) = request(&headers) {
                prop_assert!(!head.forwarded.concat().iter().any(|byte| b"\r\n\0".contains(byte)));
            }
        }
    }
}
