//! What one call may do to a backend's connection, and when a request is sent or advised again.

use std::io::Write;
use std::time::Duration;

use flate2::Compression;
use flate2::write::GzEncoder;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::client::{CHAT, Call, raw, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

const PONG: &str = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}";
const FIRST: &str = r#"{"model":"sim","max_tokens":1}"#;
const JOB: &str = r#"{"model":"sim","max_tokens":2}"#;
const SMUGGLED: &str = "GET /jobs/theirs HTTP/1.1\r\nhost: a\r\n\r\n";

/// With one I/O thread, so that each call can take the last one's connection.
async fn stage(scheme: &str) -> Stage {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let route = |method| {
        format!(
            "[[routes]]\nmethod = '{method}'\npath = '/jobs/*'\napi = 'per-call'\nprice = '$0.01'\n"
        )
    };
    // These backends know a request by its bytes, so it must gain no salt.
    let sample = SAMPLE_PRICES.replace("prompt_cache = \"salt\"", "prompt_cache = \"shared\"");
    let prices = [sample, route("GET"), route("DELETE")].concat();
    rig.prices.send_replace(PriceTable::from_toml(&prices).unwrap().into());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    let servers = vec![Backend::new(&url, Some(BACKEND_KEY.into())).unwrap()];
    let check_period = Duration::from_hours(1);
    let pool = BackendPool { check_period, ..BackendPool::new("default", servers) };
    Stage { gateway: rig.gateway_to(vec![pool], |it| it.threads = 1).await, rig, listener }
}

fn abort(socket: TcpStream) {
    socket.set_zero_linger().unwrap();
}

#[tokio::test]
async fn a_get_with_a_body_is_refused_unspent() {
    let (rig, gateway) = Rig::start().await;
    let route = "[[routes]]\nmethod = 'GET'\npath = '/jobs/*'\napi = 'per-call'\nprice = '$0.01'";
    let prices = PriceTable::from_toml(&format!("{SAMPLE_PRICES}{route}")).unwrap();
    rig.prices.send_replace(prices.into());
    for body in ["{}", SMUGGLED] {
        let call = rig.pay(Call { body: body.into(), ..Call::get("/jobs/1") });
        assert_eq!(call.to(&gateway).await.refusal(), "400 invalid_request");
        assert_eq!(rig.refund(&gateway, &call).await.refusal(), "404 not_spent");
    }
}

#[tokio::test]
async fn a_body_that_may_be_left_unread_is_the_last_thing_on_its_connection() {
    let Stage { rig, gateway, listener } = stage("http").await;
    for (method, target, body, is_last) in [
        ("DELETE", "/jobs/1", "{}", true),
        ("POST", "/echo", SMUGGLED, true),
        ("POST", "/echo", "\r\nDELETE /jobs/2\r\n", true),
        ("DELETE", "/jobs/1", "", false),
        ("POST", "/echo", "{}", false),
        ("POST", "/echo", "Some text", false),
    ] {
        let call = rig.pay(Call { method, ..Call::post(target, body) });
        let (reply, (head, mut socket)) = tokio::join!(call.to(&gateway), async {
            let (mut socket, _) = soon(listener.accept()).await.unwrap();
            let head = read_until(&mut socket, "\r\n\r\n").await;
            read_until(&mut socket, body).await;
            socket.write_all(PONG.as_bytes()).await.unwrap();
            (head, socket)
        });
        assert_eq!((reply.status, head.contains("connection: close")), (200, is_last), "{body}");
        // The backend never said that it closes, and the next call still comes by a new connection.
        if !is_last {
            socket.shutdown().await.unwrap();
        }
        tokio::spawn(async move { socket.read_to_end(&mut Vec::new()).await });
    }
}

#[tokio::test]
async fn a_connection_is_used_again_only_if_its_reply_shows_that_the_body_was_read() {
    let stage = stage("http").await;
    let chat = Call::post(CHAT, r#"{"model":"sim"}"#);
    for (call, status, is_kept) in [
        (Call::post("/echo", r#"{"job": 1}"#), "200", false),
        (chat.clone(), "429", false),
        (chat.clone(), "200", true),
        (Call::post("/echo", ""), "200", false),
    ] {
        // A slow machine may take longer between two calls than a connection is kept.
        let has_followed = async || {
            let [first, next] = [call.clone(), chat.clone()].map(|it| stage.rig.pay(it));
            let (_, mut socket) = tokio::join!(first.to(&stage.gateway), async {
                let (mut socket, _) = stage.request().await;
                socket.write_all(PONG.replace("200", status).as_bytes()).await.unwrap();
                socket
            });
            let (reply, has_followed) = tokio::join!(next.to(&stage.gateway), async {
                let has_followed = soon(socket.peek(&mut [0])).await.expect("no bare reset") > 0;
                if has_followed {
                    read_request(&mut socket).await;
                } else {
                    socket = stage.request().await.0;
                }
                socket.write_all(ok("text/plain", "").as_bytes()).await.unwrap();
                drop(socket);
                has_followed
            });
            assert_eq!(reply.status, 200);
            has_followed
        };
        let has_followed = has_followed().await || has_followed().await || has_followed().await;
        assert_eq!(has_followed, is_kept, "{status} {}", call.bytes());
    }
}

#[tokio::test]
async fn a_paid_call_that_its_head_could_run_takes_no_kept_connection() {
    let stage = stage("http").await;
    let [first, next] = [Call::post(CHAT, FIRST), Call::get("/jobs/1")].map(|it| stage.rig.pay(it));
    let mut open = Vec::new();
    for call in [first, next] {
        let (reply, ()) = tokio::join!(call.to(&stage.gateway), async {
            let (mut socket, _) = stage.request().await;
            socket.write_all(PONG.as_bytes()).await.unwrap();
            open.push(socket);
        });
        assert_eq!(reply.status, 200);
    }
}

#[tokio::test]
async fn a_request_that_was_written_whole_is_neither_sent_nor_advised_again() {
    let Stage { rig, gateway, listener } = stage("http").await;
    let (runs, mut seen) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut body = read_request(&mut socket).await;
            if body == FIRST {
                socket.write_all(PONG.as_bytes()).await.unwrap();
                body = read_request(&mut socket).await;
            }
            runs.send(body).unwrap();
            // A reset after a close, as if the request had come too late.
            socket.shutdown().await.unwrap();
            abort(socket);
        }
    });
    let calls = [FIRST, JOB].map(|body| rig.pay(Call::post(CHAT, body)));
    assert_eq!(calls[0].to(&gateway).await.status, 200);
    let reply = calls[1].to(&gateway).await;
    assert_eq!((seen.try_recv().unwrap(), seen.try_recv().ok()), (JOB.into(), None));
    assert_eq!((reply.refusal(), rig.charge(&reply)), ("502 backend_failed".into(), BASE_FEE));
    assert_eq!(reply.headers["x-should-retry"], "false");
}

#[tokio::test]
async fn a_long_upload_that_is_refused_and_left_unread_gets_its_refusal() {
    let Stage { rig, gateway, listener } = stage("http").await;
    let call = rig.pay(Call::post("/echo", "x".repeat(30 << 20)));
    let (reply, _open) = tokio::join!(call.to(&gateway), async {
        let (mut socket, _) = soon(listener.accept()).await.unwrap();
        read_until(&mut socket, "\r\n\r\n").await;
        socket.write_all(b"HTTP/1.1 413 \r\ncontent-length: 0\r\n\r\n").await.unwrap();
        socket
    });
    assert_eq!((reply.status, rig.charge(&reply)), (413, BASE_FEE));
}

#[tokio::test]
async fn unpaid_requests_and_long_heads_stay_off_the_connection_that_paid_calls_share() {
    let Stage { rig, gateway, listener } = stage("h2c").await;
    // It answers each request with the number of its connection.
    tokio::spawn(async move {
        for number in 0.. {
            let (socket, _) = listener.accept().await.unwrap();
            let mut connection = h2::server::handshake(socket).await.unwrap();
            tokio::spawn(async move {
                while let Some(Ok((_, mut reply))) = connection.accept().await {
                    let mut body = reply.send_response(http::Response::new(()), false).unwrap();
                    body.send_data(bytes::Bytes::from(format!("{number}")), true).unwrap();
                }
            });
        }
    });
    let (long, free) = ("a".repeat(9000), Call::get("/v1/models/sim"));
    let mut connections = Vec::new();
    for call in [
        rig.pay(Call::get("/jobs/1")),
        free.clone(),
        rig.pay(Call::get(&format!("/jobs/{long}"))),
        rig.pay(Call::get("/jobs/1").with("anthropic-beta", &long)),
        free.clone().with("anthropic-version", &long),
        rig.pay(Call::get("/jobs/2")),
        free,
    ] {
        connections.push(call.to(&gateway).await.body);
    }
    assert_eq!(connections, ["0", "1", "2", "3", "4", "0", "1"]);
}

#[tokio::test]
async fn a_packed_reply_may_pause_after_any_number_of_bytes() {
    let stage = stage("http").await;
    let call = stage.rig.pay(Call::post("/echo", "")).bytes();
    let (mut caller, (mut backend, _)) =
        tokio::join!(send_raw(&stage.gateway, &call), stage.request());
    let head = "HTTP/1.1 200 OK\r\ncontent-encoding: gzip\r\n\r\n";
    let mut packer = GzEncoder::new(Vec::from(head), Compression::fast());
    for length in [30_000, 32 << 10, 64 << 10, 32 << 10, 9] {
        packer.write_all(("x".repeat(length - 1) + "\n").as_bytes()).unwrap();
        packer.flush().unwrap();
        backend.write_all(&std::mem::take(packer.get_mut())).await.unwrap();
        read_until(&mut caller, "x\n").await;
    }
    backend.write_all(&packer.finish().unwrap()).await.unwrap();
    drop(backend);
    read_until(&mut caller, "\r\n0\r\n\r\n").await;
}

#[tokio::test]
async fn a_reply_that_is_cut_never_ends_as_a_whole_one_does() {
    let stage = stage("http").await;
    for (version, framing) in [("1.1", ""), ("1.0", ""), ("1.0", "content-length: 9999999\r\n")] {
        let call = stage.rig.pay(Call::post("/echo", "")).bytes();
        let call =
            call.replace("HTTP/1.1\r\n", &format!("HTTP/{version}\r\nconnection: close\r\n"));
        let (mut caller, (mut backend, _)) =
            tokio::join!(send_raw(&stage.gateway, &call), stage.request());
        backend
            .write_all(format!("HTTP/1.1 200 OK\r\n{framing}\r\nhalf\n").as_bytes())
            .await
            .unwrap();
        read_until(&mut caller, "half\n").await;
        abort(backend);
        let mut rest = Vec::new();
        let is_orderly = soon(caller.read_to_end(&mut rest)).await.is_ok();
        let looks_whole = if version == "1.0" { is_orderly } else { rest.ends_with(b"0\r\n\r\n") };
        assert!(!looks_whole, "{version} {framing}");
    }
}

#[tokio::test]
async fn the_charge_of_a_call_whose_caller_left_first_shows_that_no_backend_saw_it() {
    let Stage { rig, gateway, listener } = stage("h2c").await;
    let call = rig.pay(Call::post("/echo", ""));
    let caller = send_raw(&gateway, &call.bytes()).await;
    let (backend, _) = soon(listener.accept()).await.unwrap();
    drop(caller);
    // This takes a proof's time, in which the gateway sees the caller go.
    assert_eq!(call.to(&gateway).await.status, 409);
    let mut backend = h2::server::handshake(backend).await.unwrap();
    tokio::select! {
        Some(Ok(_)) = backend.accept() => panic!("the backend was called"),
        refund = rig.refund(&gateway, &call) => assert_eq!(rig.charge(&refund), BASE_FEE - 1),
    }
}

#[tokio::test]
async fn each_answer_is_marked_and_no_refusal_of_a_spend() {
    let (rig, gateway) = Rig::start().await;
    let mark = async |call: &Call| call.to(&gateway).await.headers.remove("quietmeter-answer");
    for (call, expected) in [
        (Call::chat(""), "whole"),
        (Call::chat("[sim fail=drop]"), "whole"),
        (Call::model("/v1/messages", "", true), "open"),
    ] {
        let paid = rig.pay(call.clone());
        assert_eq!(mark(&paid).await.unwrap(), expected);
        assert_eq!((mark(&paid).await, mark(&call).await), (None, None));
    }
    for free in ["/v1/models", "/v1/models/sim"] {
        assert!(mark(&Call::get(free)).await.is_some());
    }
}

#[tokio::test]
async fn a_spend_on_a_route_that_has_become_free_runs_nothing_and_keeps_its_ticket() {
    let stage = stage("http").await;
    let Stage { rig, gateway, .. } = &stage;
    let [served, fresh] = [(); 2].map(|()| rig.pay(Call::get("/jobs/1")));
    let (reply, ()) = tokio::join!(served.to(gateway), async {
        stage.request().await.0.write_all(PONG.as_bytes()).await.unwrap();
    });
    let free = format!("{SAMPLE_PRICES}[[routes]]\nmethod = 'GET'\npath = '/jobs/*'\napi = 'free'");
    rig.prices.send_replace(PriceTable::from_toml(&free).unwrap().into());
    let again = served.to(gateway).await;
    assert_eq!((again.refusal(), again.ticket()), ("409 already_spent".into(), reply.ticket()));
    assert_eq!(fresh.to(gateway).await.refusal(), "402 payment_required");
}

#[tokio::test]
async fn a_stream_that_is_answered_with_204_has_its_ticket_in_the_head_and_no_body() {
    let stage = stage("http").await;
    let call =
        stage.rig.pay(Call::model("/v1/messages", "", true).with("connection", "close")).bytes();
    let (reply, ()) = tokio::join!(raw(&stage.gateway, &call), async {
        stage.request().await.0.write_all(b"HTTP/1.1 204 \r\n\r\n").await.unwrap();
    });
    let (head, body) = reply.split_once("\r\n\r\n").unwrap();
    assert!(
        head.contains("quietmeter-refund") && !head.contains("chunked") && body.is_empty(),
        "{reply}"
    );
}

#[tokio::test]
async fn nothing_follows_the_head_of_a_bodiless_reply_on_a_kept_connection() {
    let stage = stage("http").await;
    let mut caller = send_raw(&stage.gateway, "").await;
    let (stream, head) =
        (Call::model(CHAT, "", true), Call { method: "HEAD", ..Call::get("/v1/models/sim") });
    for (call, status) in [(&stream, 204), (&stream, 304), (&head, 200), (&stream, 204)] {
        let call = if call.method == "HEAD" { call.clone() } else { stage.rig.pay(call.clone()) };
        caller.write_all(call.bytes().as_bytes()).await.unwrap();
        let reply = STREAM_HEAD.replace("200", &status.to_string()) + &token();
        stage.request().await.0.write_all(reply.as_bytes()).await.unwrap();
        let head = read_until(&mut caller, "\r\n\r\n").await;
        assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
    }
}

/// More than the sockets or a window hold.
const LONG_UPLOAD: usize = 24 << 20;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backend_may_answer_an_upload_as_it_reads_it() {
    let stage = stage("http").await;
    let call = stage.rig.pay(Call::post("/echo", "a".repeat(LONG_UPLOAD)));
    let (reply, ()) = tokio::join!(soon(call.to(&stage.gateway)), async {
        let (mut socket, _) = stage.listener.accept().await.unwrap();
        read_until(&mut socket, "\r\n\r\n").await;
        let (reading, mut writing) = socket.split();
        writing.write_all(ok("text/plain", "").as_bytes()).await.unwrap();
        soon(tokio::io::copy(&mut reading.take(LONG_UPLOAD as u64), &mut writing)).await.unwrap();
    });
    assert!(reply.status == 200 && reply.body == call.body);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_http2_backend_may_answer_an_upload_before_it_has_read_it() {
    let Stage { rig, gateway, listener } = stage("h2c").await;
    let (calls, mut arrivals) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (socket, _) = listener.accept().await.unwrap();
        let settings = quietmeter_mux::Settings {
            streams: 9,
            window: 65_535,
            idle: Duration::MAX,
            silence: Duration::from_secs(600),
            gather: Duration::ZERO,
        };
        let accept = |_, stream| _ = calls.send(stream);
        quietmeter_mux::serve(socket, Vec::new(), settings, std::future::pending(), accept).await
    });
    let upload = "a".repeat(LONG_UPLOAD / 8);
    for (status, reads, echoes) in
        [(415, false, false), (202, true, false), (303, true, false), (200, true, true)]
    {
        let call = rig.pay(Call::post("/echo", &*upload));
        let (reply, _unread) = tokio::join!(soon(call.to(&gateway)), async {
            let (mut stream, mut piece) = (arrivals.recv().await.unwrap(), Vec::new());
            stream.send_fields([(":status", status.to_string().as_bytes())], false).unwrap();
            stream.send(b"early", !echoes).await.unwrap();
            // A job may wait for a worker for longer than the rest of an error is waited for.
            tokio::time::sleep(Duration::from_secs(if status == 202 { 12 } else { 0 })).await;
            while reads && soon(stream.read(&mut piece)).await.unwrap() {
                if echoes {
                    let is_last = stream.is_read();
                    soon(stream.send(&std::mem::take(&mut piece), is_last)).await.unwrap();
                }
            }
            assert_eq!(piece.len() == upload.len(), reads && !echoes);
            stream
        });
        let body = format!("early{}", if echoes { &*upload } else { "" });
        assert!(reply.status == status && reply.body == body, "{status}");
    }
}

#[tokio::test]
async fn a_request_that_is_turned_away_late_goes_again_or_costs_nothing() {
    let Stage { rig, gateway, listener } = stage("h2c").await;
    // It turns the second request away on each connection, after a while.
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            tokio::spawn(async move {
                let mut count = 0;
                while let Some(Ok((request, mut reply))) = connection.accept().await {
                    count += 1;
                    tokio::spawn(async move {
                        let _unread = request;
                        if count % 2 == 1 {
                            return drop(reply.send_response(http::Response::new(()), true));
                        }
                        tokio::time::sleep(Duration::from_secs(2)).await;
                        reply.send_reset(h2::Reason::REFUSED_STREAM);
                    });
                }
            });
        }
    });
    for _ in 0..2 {
        assert_eq!(rig.pay(Call::post("/echo", "short")).to(&gateway).await.status, 200);
    }
    // The first connection takes calls again.
    assert_eq!(rig.pay(Call::post("/echo", "short")).to(&gateway).await.status, 200);
    let long = rig.pay(Call::post("/echo", "long".repeat(9000))).to(&gateway).await;
    // On a slow machine the gateway may see the refusal before its own timer.
    if long.status != 200 {
        assert_eq!((long.status, rig.charge(&long)), (502, 0));
        assert_eq!(long.headers["x-should-retry"], "true");
    }
}

/// As Node.js does while it holds a download. It decides before it answers a later ping.
#[tokio::test]
async fn a_request_that_is_shed_costs_nothing_and_later_ones_move_before_their_bodies_leave() {
    let Stage { rig, gateway, listener } = stage("h2c").await;
    let server = async {
        let (mut crowded, _) = listener.accept().await.unwrap();
        crowded.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        crowded.read_exact(&mut [0; 24]).await.unwrap();
        let roomy = async {
            let mut roomy =
                h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
            while let Some(Ok((request, mut reply))) = roomy.accept().await {
                tokio::spawn(async move {
                    request.into_body().data().await.unwrap().unwrap();
                    let mut body = reply.send_response(hyper::Response::new(()), false).unwrap();
                    body.send_data("done".into(), true).unwrap();
                });
            }
        };
        let shedding = async {
            let (mut head, mut bodies) = ([0; 9], 0);
            while crowded.read_exact(&mut head).await.is_ok() {
                let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
                crowded.read_exact(&mut payload).await.unwrap();
                // Data, a head, or a ping.
                let answer = match head[3] {
                    0 => (bodies += 1, Vec::new()).1,
                    1 => [&[0, 0, 4, 3, 0], &head[5..], &[0, 0, 0, 11]].concat(),
                    6 => [&[0, 0, 8, 6, 1, 0, 0, 0, 0], &*payload].concat(),
                    _ => Vec::new(),
                };
                assert!(bodies <= 1, "a body has followed a head that was shed");
                crowded.write_all(&answer).await.unwrap();
            }
        };
        tokio::join!(roomy, shedding)
    };
    let calls = async {
        let first = rig.pay(Call::post("/echo", "job")).to(&gateway).await;
        assert_eq!((first.refusal(), rig.charge(&first)), ("502 backend_failed".into(), 0));
        assert_eq!(rig.pay(Call::post("/echo", "job")).to(&gateway).await.body, "done");
    };
    tokio::select! {
        _ = server => panic!("the gateway has closed both connections"),
        () = calls => {}
    }
}
