//! The gateway as an HTTP server and client: framing, limits, TLS, secrets and draining.

use std::sync::Arc;

use quietmeter_gateway::{Backend, PublicTls};
use quietmeter_protocol::{Deployment, SignedHead, api};
use quietmeter_testkit::until;
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::client::{CHAT, Call, Reply, connect_with_tls, raw, read_until, send_raw};
use crate::rig::*;
use crate::script::{read_request, scripted};

#[tokio::test]
async fn the_backend_learns_nothing_of_the_caller_nor_the_caller_of_the_key() {
    let (rig, _) = Rig::start().await;
    let (gateway, listener) = scripted(&rig).await;
    for (target, status, content_type) in
        [(CHAT, 500, "text/plain"), (CHAT, 200, "text/event-stream"), ("/echo", 200, "text/plain")]
    {
        let mut call =
            Call { target: target.into(), ..Call::chat("") }.with("anthropic-version", "1");
        // Or the gateway would add one.
        call.body = call.body.replacen('{', r#"{"cache_salt":"mine","#, 1);
        let call = rig
            .pay(call.with("user-agent", "me").with("x-api-key", "me").with("content-type", "a/b"));
        let backend = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            let request = read_until(&mut socket, &call.body).await;
            let reply = format!(
                "HTTP/1.1 103 Early\r\n\r\nHTTP/1.0 {status} X\r\ncontent-type: {content_type}\r\n\
                 server-timing: {BACKEND_KEY}\r\nx-org: ours\r\n\r\ndata: key {BACKEND_KEY}\n\ndata: b\n\n"
            );
            for piece in reply.as_bytes().chunks(7) {
                socket.write_all(piece).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            request
        };
        let (reply, request) = tokio::join!(call.to(&gateway), backend);
        let wanted = format!(
            "POST /base{target} HTTP/1.1\r\nhost: {}\r\naccept-encoding: identity\r\n\
             authorization: Bearer {BACKEND_KEY}\r\ncontent-type: {}\r\nanthropic-version: 1\r\n\
             content-length: {}\r\n\r\n{}",
            listener.local_addr().unwrap(),
            if target == CHAT { "application/json" } else { "a/b" },
            call.body.len(),
            call.body
        );
        assert_eq!(request, wanted);
        let masked = format!("data: key {}\n\ndata: b\n\n", "*".repeat(BACKEND_KEY.len()));
        assert_eq!((reply.status, reply.body_without_ticket()), (status, masked));
        assert!(
            !format!("{reply:?}").contains(BACKEND_KEY) && !reply.headers.contains_key("x-org")
        );
    }
}

#[tokio::test]
async fn a_backend_connection_is_used_again_until_the_backend_closes_it() {
    let (rig, _) = Rig::start().await;
    let (gateway, listener) = scripted(&rig).await;
    let mut caller = TcpStream::connect(&gateway.address).await.unwrap();
    let mut kept = None;
    for round in 0..4 {
        caller.write_all(rig.pay(Call::post("/echo", "")).bytes().as_bytes()).await.unwrap();
        // The pool lets go of a connection after a few seconds, which a loaded machine can take.
        let mut socket = match kept.take() {
            Some(old) if soon(TcpStream::peek(&old, &mut [0])).await.unwrap() == 1 => old,
            _ => soon(listener.accept()).await.unwrap().0,
        };
        read_request(&mut socket).await;
        // In round 2 the backend sends more than it declares, which no later caller may be given.
        let extra =
            if round == 2 { "HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nevil" } else { "" };
        socket
            .write_all(
                format!("HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\npong{extra}").as_bytes(),
            )
            .await
            .unwrap();
        kept = (round != 1).then_some(socket);
        assert!(read_until(&mut caller, "\r\n\r\n").await.starts_with("HTTP/1.1 200"));
        assert_eq!(read_until(&mut caller, "pong").await, "pong");
    }
}

#[tokio::test]
async fn chunked_pipelined_and_old_style_requests_are_served() {
    let (rig, gateway) = Rig::start().await;
    let [first, second, third] =
        ["one", "two", "three"].map(|body| rig.pay(Call::post("/echo", body)));
    let chunked = "expect: 100-continue\r\ntransfer-encoding: chunked\r\n\r\n";
    let mut socket = send_raw(&gateway, &(first.head() + chunked)).await;
    assert_eq!(read_until(&mut socket, "\r\n\r\n").await, "HTTP/1.1 100 Continue\r\n\r\n");
    let rest = format!(
        "1\r\no\r\n2\r\nne\r\n0\r\n\r\n{}{}",
        second.bytes(),
        third.with("connection", "close").bytes()
    );
    socket.write_all(rest.as_bytes()).await.unwrap();
    for body in ["\r\n\r\none", "\r\n\r\ntwo", "close\r\n\r\nthree"] {
        assert!(read_until(&mut socket, body).await.starts_with("HTTP/1.1 200 OK"));
    }
    assert_eq!(soon(socket.read(&mut [0])).await.unwrap(), 0);

    let old_style = rig.pay(Call::model(CHAT, "", true)).bytes().replace("HTTP/1.1", "HTTP/1.0");
    let answer = raw(&gateway, &old_style).await;
    assert!(answer.contains("\r\n\r\ndata: {") && answer.ends_with("data: [DONE]\n\n"), "{answer}");
}

#[tokio::test]
async fn input_past_a_limit_or_beyond_reading_is_refused_with_its_cause() {
    let (rig, gateway) = Rig::start().await;
    let head = rig.pay(Call::post("/echo", "")).head();
    let megabyte = format!("100000\r\n{}\r\n", "x".repeat(1 << 20));
    for (request, status, cause) in [
        (format!("{head}content-length: 33554433\r\n\r\n"), 413, "limit of 33554432"),
        (
            format!("{head}transfer-encoding: chunked\r\n\r\n{}", megabyte.repeat(33)),
            413,
            "the body",
        ),
        (format!("{head}x: {}", "x".repeat(20_000)), 413, "the head"),
        (format!("{head}{}\r\n", "x: y\r\n".repeat(100)), 413, "number of headers"),
        (
            format!("{head}content-length: 5\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n"),
            400,
            "chunked",
        ),
        ("GET http://example.com/ HTTP/1.1\r\n\r\n".into(), 400, "path"),
        ("\x16\x03\x01 hello\r\n\r\n".into(), 400, "not HTTP"),
        ("GET /v1/mod".into(), 503, "too long"),
    ] {
        let answer = raw(&gateway, &request).await;
        assert!(
            answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(cause),
            "{answer}"
        );
    }
    assert_eq!(rig.backend_count("calls").await, 0);
}

#[tokio::test]
async fn a_gateway_publishes_what_a_wallet_needs() {
    let (mut rig, _) = Rig::start().await;
    rig.next_root().await;
    let gateway = rig.gateway().await;
    let deployment = Call::get(api::DEPLOYMENT_PATH).to(&gateway).await.body;
    assert_eq!(serde_json::from_str::<Deployment>(&deployment).unwrap(), rig.deployment);
    assert_eq!(Call::get(api::PROVING_KEY_PATH).to(&gateway).await.body.as_bytes(), PROVING_KEY);
    let heads = Call::get(api::HEADS_PATH).to(&gateway).await;
    assert_eq!(heads.headers["content-length"], (2 * SignedHead::BYTES).to_string());

    let tile = async |name| Call::get(&format!("{}{name}", api::TILES_PATH)).to(&gateway).await;
    assert_eq!(tile("0/0.2").await.refusal(), "503 root_unknown");
    assert_eq!(tile("../x").await.refusal(), "404 unknown_route");
    let fetched = tile("0/0.1").await;
    assert_eq!(fetched.headers["content-length"], "40");
    rig.ledger_node.take().unwrap().stop().await;
    assert_eq!(tile("0/0.1").await.body, fetched.body);
}

#[tokio::test]
async fn tls_works_on_both_sides_and_an_unknown_backend_gets_no_key() {
    let (rig, _) = Rig::start().await;
    let provider = || Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let [old, new, backends] =
        [(); 3].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());

    let key = PrivateKeyDer::try_from(backends.signing_key.serialize_der()).unwrap();
    let config = rustls::ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap();
    let config =
        config.with_no_client_auth().with_single_cert(vec![backends.cert.der().clone()], key);
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
    let (listener, plain) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), rig.backend.address.clone());
    let url = format!("https://localhost:{}", listener.local_addr().unwrap().port());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let Ok(mut front) = acceptor.accept(socket).await else { continue };
            let mut back = TcpStream::connect(&plain).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut front, &mut back).await });
        }
    });
    let backend =
        Backend::new(&url, Some(BACKEND_KEY.into())).unwrap().with_key_header("x-api-key").unwrap();
    let wary = rig.gateway_with(backend.clone(), None).await;
    assert_eq!(rig.pay(Call::chat("")).to(&wary).await.refusal(), "502 backend_failed");

    let tls = PublicTls::from_pem(&old.cert.pem(), &old.signing_key.serialize_pem()).unwrap();
    let gateway =
        rig.gateway_with(backend.trusting(&backends.cert.pem()).unwrap(), Some(tls.clone())).await;
    assert!(tls.renew(&new.cert.pem(), &old.signing_key.serialize_pem()).is_err());
    tls.renew(&new.cert.pem(), &new.signing_key.serialize_pem()).unwrap();
    for call in [Call::model(CHAT, "", true), Call::post("/echo", "x".repeat(5 << 20))] {
        let socket = connect_with_tls(&gateway, &new.cert).await;
        assert_eq!(socket.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
        let unpaid = call.clone().with("x-api-key", BACKEND_KEY).to(&rig.backend).await;
        let reply = Reply::read(rig.pay(call).over(socket).await).await;
        assert!(reply.body_without_ticket() == unpaid.body && rig.charge(&reply) > BASE_FEE);
    }
}

#[tokio::test]
async fn draining_takes_no_new_callers_and_lets_a_stream_finish() {
    let (rig, _) = Rig::start().await;
    let (gateway, listener) = scripted(&rig).await;
    let call = rig.pay(Call::model(CHAT, "", true));
    let mut idle = send_raw(&gateway, &Call::get(api::PRICES_PATH).bytes()).await;
    read_until(&mut idle, "200 OK").await;
    let (response, mut backend) = tokio::join!(call.begin(&gateway), async {
        let (mut socket, _) = listener.accept().await.unwrap();
        crate::script::read_request(&mut socket).await;
        socket
            .write_all(b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n\r\n")
            .await
            .unwrap();
        socket
    });
    gateway.shutdown.cancel();
    soon(idle.read_to_end(&mut Vec::new())).await.unwrap();
    until("it stops listening", async || TcpStream::connect(&gateway.address).await.is_err()).await;

    let events =
        "data: {\"usage\":{\"prompt_tokens\":2,\"completion_tokens\":3}}\n\ndata: [DONE]\n\n";
    backend.write_all(events.as_bytes()).await.unwrap();
    assert_eq!(rig.charge(&Reply::read(response).await), BASE_FEE + 2000 + 12_000);
    gateway.stop().await;
}
