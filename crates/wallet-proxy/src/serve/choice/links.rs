//! Makes the links in a reply lead back to its provider, and to no other.

use std::convert::Infallible;
use std::ops::ControlFlow;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, LINK};
use http::{HeaderMap, HeaderValue, Method, Response};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use percent_encoding::percent_decode_str;
use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_meter::dialect::mcp::ENDPOINT;
use quietmeter_meter::events::{Event, Splitter};
use quietmeter_wallet::limits;

use crate::providers::Name;
use crate::serve::Body;

/// For the reply to a request that was sent to `name`, with this `method` and `path`.
pub(in crate::serve) fn confine_links(
    name: &Name,
    (method, path): (&Method, &str),
    mut reply: Response<Body>,
) -> Response<Body> {
    confine_headers(name, path, reply.headers_mut());
    let label = reply.headers().get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
    if method != Method::GET || !label.is_some_and(|it| it.starts_with(b"text/event-stream")) {
        return reply;
    }
    reply.headers_mut().remove(CONTENT_LENGTH);
    let mut events = Events { name: name.clone(), path: path.into(), splitter: <_>::default() };
    reply.map(|body| {
        let pieces = body.into_data_stream().map_ok(Some).chain(stream::iter([Ok(None)]));
        let pieces = pieces.map_ok(move |piece| events.pass(piece));
        let pieces = pieces.try_filter(|it| std::future::ready(!it.is_empty()));
        BodyExt::boxed_unsync(StreamBody::new(pieces.map_ok(Frame::data)))
    })
}

/// A stream of MCP's older transport says in an event where its client is to send its calls.
struct Events {
    name: Name,
    path: String,
    splitter: Splitter,
}

impl Events {
    /// The events that `piece` completes, or with `None` what is left at the end.
    fn pass(&mut self, piece: Option<Bytes>) -> Bytes {
        let (Self { name, path, splitter }, mut passed) = (self, Vec::new());
        let mut take = |event: &[u8]| {
            match Event::read(event) {
                event @ Event { name: ENDPOINT, .. } => {
                    // As a browser reads it.
                    let url = String::from_utf8_lossy(&event.data).replace(['\n', '\t'], "");
                    let url = url.replace('\\', "/");
                    let (origin, url) = url.split_at(origin_len(&url));
                    let url = [origin, &confined(name, path, url)].concat();
                    event.write_with(url.as_bytes(), &mut passed);
                }
                _ => passed.extend(event),
            }
            ControlFlow::<Infallible>::Continue(())
        };
        let rest = match piece {
            Some(piece) => {
                _ = splitter.feed(&piece, &mut take);
                splitter.take_whole()
            }
            None => Some(splitter.finish()),
        };
        rest.as_deref().map(take);
        if splitter.pending() > limits::DOCUMENT_BYTES {
            passed.extend(splitter.finish());
        }
        passed.into()
    }
}

/// Of the scheme and host that `url` begins with, if any. The SDKs refuse any other than the proxy's.
fn origin_len(url: &str) -> usize {
    let end = |from: usize| url[from..].find(['/', '?', '#']).map_or(url.len(), |it| from + it);
    if url[end(0)..].starts_with("//") && (end(0) == 0 || url[..end(0)].ends_with(':')) {
        end(end(0) + 2)
    } else {
        0
    }
}

/// Where `url` leads from `path`, below `name`.
fn confined(name: &Name, path: &str, url: &str) -> String {
    let (own, rest) = url.split_at(url.find(['?', '#']).unwrap_or(url.len()));
    let whole = match own.as_bytes() {
        [] => path.to_owned(),
        [b'/', ..] => own.to_owned(),
        _ => format!("{}/{own}", path.rsplit_once('/').unwrap_or_default().0),
    };
    let mut steps = Vec::new();
    for step in whole.split('/').skip(1) {
        match &*percent_decode_str(step).decode_utf8_lossy() {
            "." => {}
            ".." => drop(steps.pop()),
            _ => steps.push(step),
        }
    }
    format!("/{name}/{}{rest}", steps.join("/"))
}

fn confine_headers(name: &Name, path: &str, headers: &mut HeaderMap) {
    let link = |text: &str| {
        text.split_once('>').map(|(url, rest)| format!("<{}>{rest}", confined(name, path, url)))
    };
    for (header, value) in headers.iter_mut() {
        // The wallet has let only plain references through.
        let text = String::from_utf8_lossy(value.as_bytes());
        let text = match header.as_str() {
            _ if header == LINK => text.split('<').filter_map(link).collect(),
            header if is_a_location(header) => confined(name, path, &text),
            _ => continue,
        };
        *value = HeaderValue::try_from(text).expect("it is made of a header's and a path's bytes");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_leads_to_its_provider_however_the_stream_is_cut() {
        let rest = ": ping\n\nevent: message\ndata: /a\n\ndata: cut";
        let given = format!("data: ../../rival/m?s=1\r\nevent: endpoint\r\n\r\n{rest}");
        for at in 0..given.len() {
            let (name, path) = ("acme".parse().unwrap(), "/sse".into());
            let mut events = Events { name, path, splitter: Splitter::default() };
            let pieces = [Some(&given[..at]), Some(&given[at..]), None];
            let passed = pieces.map(|it| events.pass(it.map(|it| it.to_owned().into())));
            let passed = String::from_utf8(passed.concat()).unwrap();
            let after = passed.strip_prefix("event: endpoint\ndata: /acme/rival/m?s=1\n\n");
            assert_eq!(after.map(str::trim_start), Some(rest), "{passed}");
        }
        let origins = ["http://h:1/rival", "//h?a", "/a//b", "a//b", "?http://h"].map(origin_len);
        assert_eq!(origins, [10, 3, 0, 0, 0]);
    }

    #[test]
    fn no_link_leads_to_another_provider() {
        for (header, given, expected) in [
            ("location", "/rival/v1/x?a=/..", "/acme/rival/v1/x?a=/.."),
            ("location", "../../%2E%2e/rival/x", "/acme/rival/x"),
            ("content-location", "./7/", "/acme/v1/7/"),
            ("link", "<?page=2>; rel=next, </a>", "</acme/v1/jobs?page=2>; rel=next, </acme/a>"),
            ("x-other", "/a", "/a"),
        ] {
            let mut headers =
                HeaderMap::from_iter([(header.parse().unwrap(), given.parse().unwrap())]);
            confine_headers(&"acme".parse().unwrap(), "/v1/jobs", &mut headers);
            assert_eq!(headers[header], expected);
        }
    }
}
