//! Routes that are no model's chat: units, listed headers, replies that flow, and JSON-RPC's state.

use std::time::Duration;

use bytes::Bytes;
use compression_codecs::brotli::params::EncoderParams;
use compression_codecs::core::util::{PartialBuffer, WriteBuffer};
use compression_codecs::{BrotliEncoder, EncodeV2, ZstdEncoder};
use http_body_util::BodyExt;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_protocol::{api, request_digest_with};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::client::{CHAT, Call, Reply, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

const UNIT: u64 = 1_000_000;
const ROUTES: &str = r#"
[[routes]]
path = "/work"
api = "per-unit"
unit_price = "$0.001"
max_units = 100
units = "/used"
request_units = "/n"

[[routes]]
path = "/jobs"
api = "per-call"
price = "$0.001"
request_headers = ["Range", "accept"]
reply_headers = ["location", "link", "content-range"]

[[routes]]
path = "/node"
stateful_methods = ["eth_newFilter", "eth_getFilterChanges"]
api = "json-rpc"
methods = { "*" = "$0.001" }
refused_methods = ["admin_*"]
"#;
const CHUNKED: &str = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n";

fn work(n: Option<u64>) -> Call {
    Call::post("/work", json!({"n": n})).with("te", "trailers")
}

#[tokio::test]
async fn units_are_charged_from_a_header_a_trailer_or_the_json() {
    let stage = Stage::start(ROUTES).await;
    let header = |units| format!("HTTP/1.1 200 OK\r\nQuietmeter-Units: {units}\r\n\r\nsound");
    let trailer = |units| format!("{CHUNKED}\r\n1\r\na\r\n0\r\nQuietmeter-Units: {units}\r\n\r\n");
    let json = |units| ok("application/json", format!(r#"{{"used":{units}}}"#));
    let event = |units| ok("text/event-stream", event(format!(r#"{{"used":{units}}}"#)));
    for reply in [&header as &dyn Fn(_) -> _, &trailer, &json, &event] {
        for (n, report, charged) in
            [(None, "7.5", 7.5), (None, "750", 100.0), (Some(5), "750", 5.0), (Some(5), "-1", 5.0)]
        {
            for te in ["trailers", "none"] {
                let (got, _) = stage.exchange(work(n).with("te", te), reply(report)).await;
                let expected = BASE_FEE + (charged * UNIT as f64) as u64;
                assert_eq!(stage.rig.charge(&got), expected, "{n:?} {}", reply(report));
                assert!(!got.headers.contains_key(api::UNITS_HEADER));
            }
        }
    }
    // With no valid report and no fixed units, whether it is withheld or has begun to pass.
    let unreported = [header("-1"), trailer("-1"), json("-1"), event("-1"), ok("text/plain", "a")];
    for (reply, te) in unreported.iter().flat_map(|it| [(it, "trailers"), (it, "none")]) {
        let (got, _) = stage.exchange(work(None).with("te", te), reply).await;
        assert_eq!(stage.rig.charge(&got), BASE_FEE, "{reply}");
        assert!(!got.headers.contains_key(api::UNITS_HEADER));
    }
    assert_eq!(stage.charge(work(Some(5)), ok("text/plain", "a")).await, BASE_FEE + 5 * UNIT);
    assert_eq!(stage.charge(work(Some(5)), header("5").replace("200", "500")).await, BASE_FEE);
}

#[tokio::test]
async fn a_trailer_is_read_after_a_declared_length_in_http2() {
    let stage = Stage::start(ROUTES).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend = Backend::new(&format!("h2c://{}", listener.local_addr().unwrap()), None);
    let gateway = stage.rig.gateway_with(backend.unwrap(), None).await;
    let (body_has_left, mut wait) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut connection =
            h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            assert_eq!(request.headers()["te"], "trailers");
            let head = http::Response::builder().header("content-length", 2).body(()).unwrap();
            let mut body = respond.send_response(head, false).unwrap();
            body.send_data(Bytes::from("ab"), false).unwrap();
            body_has_left.send((request, body)).unwrap();
        }
    });
    let call = stage.rig.pay(work(None));
    let mut reply = call.begin(&gateway).await;
    assert_eq!(soon(reply.frame()).await.unwrap().unwrap().into_data().unwrap(), "ab");
    let units = (api::UNITS_HEADER.try_into().unwrap(), 42.into());
    wait.recv().await.unwrap().1.send_trailers(http::HeaderMap::from_iter([units])).unwrap();
    assert_eq!(stage.rig.charge(&Reply::read(reply).await), BASE_FEE + 42 * UNIT);
}

#[tokio::test]
async fn a_hang_up_reads_on_to_the_report() {
    let stage = Stage::start(ROUTES).await;
    for leaves_before_the_head in [true, false] {
        let call = stage.rig.pay(work(None));
        let bytes = call.bytes();
        let (mut caller, (mut backend, _)) =
            tokio::join!(send_raw(&stage.gateway, &bytes), stage.request());
        let mut reply = format!("{CHUNKED}\r\n6\r\nfirst\n\r\n");
        if !leaves_before_the_head {
            backend.write_all(std::mem::take(&mut reply).as_bytes()).await.unwrap();
            read_until(&mut caller, "first").await;
        }
        drop(caller);
        // More than the sockets hold, so the gateway has noticed before the report comes.
        reply += &format!("{:x}\r\n{}\r\n", 32 << 20, "a".repeat(32 << 20));
        backend.write_all((reply + "0\r\nquietmeter-units: 9\r\n\r\n").as_bytes()).await.unwrap();
        let refund = stage.rig.refund(&stage.gateway, &call).await;
        assert_eq!(stage.rig.charge(&refund), BASE_FEE + 9 * UNIT);
        drop(backend);
    }
}

#[tokio::test]
async fn a_reply_with_a_length_flows_and_one_that_falls_short_of_it_costs_the_base_fee() {
    let stage = Stage::start(ROUTES).await;
    let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 10\r\n\r\nfirst\n";
    let echo = Call::post("/echo", "");
    for (call, rest, charge) in [
        (echo.clone(), "last", BASE_FEE + UNIT),
        (echo.clone().with("te", "trailers"), "last", BASE_FEE + UNIT),
        (echo.with("te", "trailers"), "", BASE_FEE),
        (work(Some(2)), "last", BASE_FEE + 2 * UNIT),
        (work(Some(2)), "", BASE_FEE),
    ] {
        let call = stage.rig.pay(call.with("connection", "close"));
        let bytes = call.bytes();
        let (mut caller, (mut backend, _)) =
            tokio::join!(send_raw(&stage.gateway, &bytes), stage.request());
        backend.write_all(head.as_bytes()).await.unwrap();
        let mut seen = read_until(&mut caller, "first").await;
        backend.write_all(rest.as_bytes()).await.unwrap();
        drop(backend);
        soon(caller.read_to_string(&mut seen)).await.unwrap();
        assert_eq!(seen.contains("\r\n0\r\n") && seen.contains("-refund: "), !rest.is_empty());
        assert_eq!(stage.rig.charge(&stage.rig.refund(&stage.gateway, &call).await), charge);
    }
}

#[tokio::test]
async fn listed_headers_pass_and_the_proof_covers_those_of_the_request() {
    let Stage { rig, gateway, listener } = Stage::start(ROUTES).await;
    let (listed, claim) = ([("accept", &b"a/b"[..]), ("range", b"bytes=1-")], rig.claim());
    let digest = request_digest_with(&rig.deployment.id(), "POST", "/jobs", [b""; 3], b"", listed);
    let spend = rig.prove_digest(digest, claim);
    let call = Call::post("/jobs", "").with("Range", "bytes=1-").with("accept", "a/b");
    let call = call.with("cookie", "unlisted").spending(&spend);
    for altered in [
        call.clone().with("accept", "a/c"),
        call.clone().with("Range", ""),
        rig.pay(Call::post("/jobs", "")).with("range", "bytes=1-"),
    ] {
        assert_eq!(altered.to(&gateway).await.refusal(), "400 invalid_spend");
    }
    let own = format!("http://{}/base", listener.local_addr().unwrap());
    let reply = format!(
        "HTTP/1.1 303 See Other\r\nLocation: {own}/jobs/1\r\nContent-Range: c\r\nETag: e\r\n\
         Link: <{own}/jobs?page=2>; rel=next, </base/a>, <https://far.example/base/b>\r\n\r\n"
    );
    let backend = async || {
        let (mut socket, _) = soon(listener.accept()).await.unwrap();
        let head = read_until(&mut socket, "\r\n\r\n").await;
        socket.write_all(reply.as_bytes()).await.unwrap();
        head
    };
    let (got, sent) = tokio::join!(call.to(&gateway), backend());
    assert!(sent.contains("accept: a/b\r\nrange: bytes=1-\r\n") && !sent.contains("unlisted"));
    let header = |name| got.headers.get(name).map(|value| value.to_str().unwrap());
    assert_eq!(
        [header("location"), header("content-range"), header("etag")],
        [Some("/jobs/1"), Some("c"), None]
    );
    assert_eq!(
        header("link"),
        Some("</jobs?page=2>; rel=next, </a>, <https://far.example/base/b>")
    );
    assert_eq!((got.status, rig.charge(&got)), (303, BASE_FEE + UNIT));

    // A spend from a wallet that knows no lists, sent by a client with its usual headers.
    let old = rig.pay(Call::post("/jobs", "")).with("accept", "*/*").with("user-agent", "curl");
    assert_eq!(tokio::join!(old.to(&gateway), backend()).0.status, 303);
    let unlisted = rig.pay(Call::post("/echo", "")).with("range", "bytes=1-");
    let (got, sent) = tokio::join!(unlisted.to(&gateway), backend());
    assert!(!sent.contains("range") && !got.headers.contains_key("location"));
    assert_eq!(rig.charge(&got), BASE_FEE);
}

/// A backend whose every result is its own address.
async fn node() -> (String, tokio::task::JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = ok("application/json", json!({"id": 1, "result": url}));
    let task = tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            read_request(&mut socket).await;
            socket.write_all(reply.as_bytes()).await.unwrap();
        }
    });
    (url, task)
}

#[tokio::test]
async fn every_gateway_sends_a_stateful_method_to_one_backend_and_a_refused_one_to_none() {
    let (rig, _) = Rig::start().await;
    rig.prices
        .send_replace(PriceTable::from_toml(&[SAMPLE_PRICES, ROUTES].concat()).unwrap().into());
    let (mut servers, tasks): (Vec<_>, Vec<_>) = [node().await, node().await].into_iter().unzip();
    let mut gateways = Vec::new();
    for _ in 0..2 {
        let check_period = Duration::from_hours(1);
        let backends = servers.iter().map(|url| Backend::new(url, None).unwrap()).collect();
        let pool = BackendPool { check_period, ..BackendPool::new("nodes", backends) };
        gateways.push(rig.gateway_to(vec![pool], |_| ()).await);
        servers.reverse();
    }
    let answered_by = async |method| {
        let mut nodes = std::collections::BTreeSet::new();
        for gateway in gateways.iter().cycle().take(8) {
            let call = rig.pay(Call::post("/node", json!({"id": 1, "method": method})));
            nodes.insert(call.to(gateway).await.json()["result"].as_str().unwrap().to_owned());
        }
        nodes
    };
    let all = answered_by("eth_call").await;
    let first = answered_by("eth_newFilter").await;
    assert_eq!((all.len(), first.len()), (2, 1));
    assert_eq!(answered_by("eth_getFilterChanges").await, first);
    let refused = Call::post("/node", json!({"id": 1, "method": "admin_peers"}));
    assert_eq!(refused.to(&gateways[0]).await.json()["error"]["code"], -32601);

    // The state is lost with its backend, and all gateways agree on the next.
    let keeper = servers.iter().position(|url| first.contains(url));
    let keeper = tasks.into_iter().nth(keeper.unwrap()).unwrap();
    keeper.abort();
    assert!(keeper.await.is_err());
    assert_eq!(answered_by("eth_newFilter").await, &all - &first);
}

#[tokio::test]
async fn a_call_that_the_providers_own_setup_fails_costs_nothing() {
    let stage = Stage::start(ROUTES).await;
    for (head, status) in [
        ("401 Unauthorized", 502),
        ("403 Forbidden", 403),
        ("200 OK\r\ncontent-encoding: compress", 502),
    ] {
        for call in [Call::chat(""), Call::model(CHAT, "", true), work(Some(1))] {
            let (reply, _) = stage.exchange(call, format!("HTTP/1.1 {head}\r\n\r\nno")).await;
            assert_eq!((reply.status, stage.rig.charge(&reply)), (status, 0), "{head}");
        }
    }
}

#[tokio::test]
async fn a_brotli_or_zstd_reply_is_unpacked_metered_and_searched_for_the_key() {
    let stage = Stage::start("").await;
    let usage = json!({"prompt_tokens": 100, "completion_tokens": 200});
    let body = json!({"choices": [BACKEND_KEY, "x".repeat(3 << 20)], "usage": usage}).to_string();
    let packers: [(_, Box<dyn EncodeV2>); 2] = [
        (
            "br",
            Box::new(BrotliEncoder::new(
                EncoderParams::default().quality(compression_codecs::core::Level::Fastest),
            )),
        ),
        ("zstd", Box::new(ZstdEncoder::new(3))),
    ];
    for (coding, mut packer) in packers {
        let (mut room, mut input) = (vec![0; 1 << 20], PartialBuffer::new(body.as_bytes()));
        let mut output = WriteBuffer::new_initialized(&mut room);
        while !input.unwritten().is_empty() {
            packer.encode(&mut input, &mut output).unwrap();
        }
        while !packer.finish(&mut output).unwrap() {}
        let mut packed =
            format!("HTTP/1.1 200 OK\r\ncontent-encoding: {coding}\r\n\r\n").into_bytes();
        packed.extend(output.written());
        let (reply, _) = stage.exchange(Call::chat(""), &packed).await;
        assert!(reply.body == body.replace(BACKEND_KEY, &"*".repeat(BACKEND_KEY.len())));
        assert_eq!(
            (stage.rig.charge(&reply), reply.headers.get("content-encoding")),
            (901_000, None)
        );
        let (cut, _) = stage.exchange(Call::chat(""), &packed[..packed.len() - 2]).await;
        assert_eq!(cut.refusal(), "502 backend_failed");
    }
}
