//! The gateway reads the same messages however they arrive, and the same ones as hyper does.
//!
//! Either may refuse what the other takes. If both take a message and end it in different places,
//! a request could be smuggled past a balancer.
#![no_main]

use std::cell::RefCell;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use quietmeter_fuzz::{block_on, however_split};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::body::Body;
use crate::head::{BackendHead, RequestHead};

// The gateway does not export these, so their source is compiled here, without its sockets.
#[path = "../../crates/gateway/src/http/body.rs"]
mod body;
#[allow(dead_code)]
#[path = "../../crates/gateway/src/http/head.rs"]
mod head;
#[allow(unused)]
#[path = "../../crates/gateway/src/limits.rs"]
mod limits;

/// This stands in for that of the parsers' parent module.
#[allow(dead_code)]
enum Fault {
    Closed,
    Malformed(&'static str),
    TooLarge { what: &'static str, limit: usize },
}

/// A request's method and target or a reply's status, and then the body.
type Message = (String, Vec<u8>);

struct Head {
    line: String,
    body: Body,
    keep_alive: bool,
}

type Parse = fn(&[u8]) -> Result<Option<(Head, usize)>, Fault>;

fn request(bytes: &[u8]) -> Result<Option<(Head, usize)>, Fault> {
    Ok(RequestHead::parse(bytes)?.map(|((head, framing), length)| {
        let mut written = head.forwarded.iter().flatten().chain(head.target.as_bytes());
        assert!(!written.any(|byte| b"\r\n\0".contains(byte)), "a line could be injected");
        // hyper leaves a fragment off.
        let line = format!("{} {}", head.method, head.target.split('#').next().unwrap());
        (Head { line, body: framing.body, keep_alive: framing.keep_alive }, length)
    }))
}

fn reply(bytes: &[u8]) -> Result<Option<(Head, usize)>, Fault> {
    Ok(BackendHead::parse(bytes, &[])?.map(|(head, length)| {
        let mut written = head.headers.iter().flat_map(|(_, value)| value.iter());
        assert!(!written.any(|byte| b"\r\n".contains(byte)), "a line could be injected");
        let keep_alive = head.status < 200;
        (Head { line: head.status.to_string(), body: head.body, keep_alive }, length)
    }))
}

/// The whole messages before the first fault.
fn ours(mut pieces: std::slice::Chunks<u8>, parse: Parse) -> Vec<Message> {
    let mut unread = Vec::new();
    let mut next = || {
        let (mut head, length) = loop {
            match parse(&unread).ok()? {
                Some(parsed) => break parsed,
                None => unread.extend(pieces.next()?),
            }
        };
        unread.drain(..length);
        let mut content = Vec::new();
        loop {
            unread.drain(..head.body.decode(&unread, &mut content, |_| ()).ok()?);
            if head.body.is_done() {
                return Some(((head.line, content), head.keep_alive));
            }
            match pieces.next() {
                Some(piece) => unread.extend(piece),
                None => head.body.closed().ok()?,
            }
        }
    };
    let mut messages = Vec::new();
    while let Some((message, keep_alive)) = next() {
        messages.push(message);
        if !keep_alive {
            break;
        }
    }
    messages
}

async fn hyper_requests(input: &[u8]) -> Vec<Message> {
    let messages = RefCell::new(Vec::new());
    let service = hyper::service::service_fn(|request: hyper::Request<Incoming>| async {
        let line = format!("{} {}", request.method(), request.uri());
        let content = request.into_body().collect().await?.to_bytes().to_vec();
        messages.borrow_mut().push((line, content));
        Ok::<_, hyper::Error>(hyper::Response::new(Empty::<Bytes>::new()))
    });
    let socket = TokioIo::new(tokio::io::join(input, tokio::io::sink()));
    let mut server = hyper::server::conn::http1::Builder::new();
    _ = server.half_close(true).serve_connection(socket, service).await;
    messages.into_inner()
}

async fn hyper_reply(input: &[u8]) -> Option<Message> {
    let (near, mut far) = tokio::io::duplex(input.len() + 1024);
    let (mut sender, link) =
        hyper::client::conn::http1::handshake(TokioIo::new(near)).await.ok()?;
    let backend = async {
        _ = far.read_u8().await;
        _ = far.write_all(input).await;
        _ = far.shutdown().await;
    };
    let caller = async move {
        let reply = sender.send_request(hyper::Request::new(Empty::<Bytes>::new())).await.ok()?;
        let status = reply.status().as_str().to_owned();
        Some((status, reply.into_body().collect().await.ok()?.to_bytes().to_vec()))
    };
    tokio::join!(caller, backend, link).0
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let requests = however_split(input, |pieces| ours(pieces, request));
    if !requests.is_empty() {
        for (ours, theirs) in requests.iter().zip(&block_on(hyper_requests(input))) {
            assert_eq!(ours, theirs);
        }
    }
    let replies = however_split(input, |pieces| ours(pieces, reply));
    if let Some(ours) = replies.last().filter(|(status, _)| !status.starts_with('1'))
        && let Some(theirs) = block_on(hyper_reply(input)).filter(|(status, _)| status != "101")
    {
        assert_eq!(*ours, theirs);
    }
});
