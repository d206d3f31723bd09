//! What crosses a relay, and what does not (R2, R7).

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::sync::Arc;

use h2::Reason;
use parking_lot::Mutex;
use quietmeter_protocol::{api, waybill};
use quietmeter_testkit::until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::{Rig, Wallet, outcome, pour, read, soon};

#[tokio::test]
async fn calls_of_different_clients_reach_a_gateway_alike() {
    let mut rig = Rig::start(1).await;
    let telling = [("user-agent", "mine"), ("cookie", "who=7"), ("content-length", "6")];
    let (reply, mut upload) = rig.wallet(1).await.open("/17", &telling);
    upload.send_data("sea".into(), false).unwrap();
    upload.send_data("led".into(), true).unwrap();
    let mut outsider = rig.socket(2).await;
    let typed = "POST /quietmeter/v1/sealed?me HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: 192.0.2.1\r\n\
                 Content-Type: Message/OHTTP-Chunked-Req\r\nConnection: close\r\n\
                 Transfer-Encoding: chunked\r\n\r\n1\r\ns\r\n5\r\nealed\r\n0\r\nme: too\r\n\r\n";
    outsider.write_all(typed.as_bytes()).await.unwrap();

    for _ in 0..2 {
        let mut arrival = rig.arrival().await;
        assert_eq!(arrival.request.uri().path_and_query().unwrap(), api::SEALED_PATH);
        let sector = arrival.request.headers_mut().remove("quietmeter-sector").unwrap();
        assert!(sector.to_str().unwrap().parse::<u8>().unwrap() < 64);
        let headers = format!("{:?}", arrival.request.headers());
        assert_eq!(
            headers,
            r#"{"content-type": "message/ohttp-chunked-req", "incremental": "?1", "quietmeter-waybill": "?1"}"#
        );
        let body = arrival.request.body_mut();
        assert!(body.data().await.unwrap().unwrap() == "sealed" && body.is_end_stream());
        arrival.begin_reply().send_data("answer".into(), true).unwrap();
    }
    let (head, mut body) = soon(reply).await.unwrap().into_parts();
    assert_eq!(head.headers["content-type"], api::SEALED_REPLY_TYPE);
    assert!(
        !head.headers.contains_key("set-cookie") && read(&mut body).await.unwrap() == b"answer"
    );
    let mut text = String::new();
    soon(outsider.read_to_string(&mut text)).await.unwrap();
    assert!(text.starts_with("HTTP/1.1 200") && text.contains("\r\nanswer\r\n"), "{text}");
}

#[tokio::test]
async fn a_page_of_any_origin_needs_no_preflight_and_may_read_every_reply() {
    let mut rig = Rig::start(2).await;
    let wallet = rig.wallet(1).await;
    for (sector, owner) in [("/00", 0), ("/63", 1)] {
        while rig.way(&wallet, sector, false).await.0 != owner {}
    }
    let heads = wallet.get(api::HEADS_PATH).await.unwrap();
    let mark: String = heads[heads.len() - 16..].iter().map(|it| format!("{it:02x}")).collect();
    for (start, status) in [
        (format!("POST {}/00?detour=1", api::SEALED_PATH), 200),
        (format!("GET {}", api::HEADS_PATH), 200),
        (format!("GET {}?have={mark}", api::HEADS_PATH), 226),
        ("GET /nothing".into(), 404),
        (format!("OPTIONS {}", api::SEALED_PATH), 204),
    ] {
        let (mut page, is_call) = (rig.socket(2).await, start.starts_with("POST"));
        let rest = if is_call { "Content-Length: 4\r\n\r\ncall" } else { "\r\n" };
        let request = format!(
            "{start} HTTP/1.1\r\nHost: a\r\nOrigin: https://a.example\r\nConnection: close\r\n{rest}"
        );
        page.write_all(request.as_bytes()).await.unwrap();
        if is_call {
            let arrival = rig.arrival().await;
            assert!(arrival.gateway == 1 && !arrival.request.headers().contains_key("origin"));
            arrival.echo().await;
        }
        let mut reply = Vec::new();
        soon(page.read_to_end(&mut reply)).await.unwrap();
        let reply = String::from_utf8_lossy(&reply);
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{start}: {reply}");
        assert!(reply.contains("access-control-allow-origin: *\r\n"), "{start}: {reply}");
    }
}

#[tokio::test]
async fn each_wallet_uses_every_link_evenly_and_in_no_order() {
    let mut rig = Rig::start(1).await;
    let wallets = [rig.wallet(1).await, rig.wallet(2).await];
    let mut links = Vec::new();
    while links.len() < 4 {
        let link = rig.way(&wallets[0], "", false).await.1;
        links.extend((!links.contains(&link)).then_some(link));
    }
    // Pairs of one call's link and the next one's. Taking links in turn would leave most pairs out.
    for wallet in &wallets {
        let (mut pairs, mut last) = (BTreeMap::new(), links[0]);
        for _ in 0..1600 {
            let link = rig.way(wallet, "/05", false).await.1;
            *pairs.entry((std::mem::replace(&mut last, link), link)).or_insert(0) += 1;
        }
        assert!(pairs.len() == 16 && pairs.values().all(|it| (30..200).contains(it)), "{pairs:?}");
    }
}

#[tokio::test]
async fn sectors_go_to_their_gateways_and_a_detour_goes_round() {
    let mut rig = Rig::with(3, |config| config.spares.extend(config.gateways.pop())).await;
    let wallet = rig.wallet(1).await;
    for (sector, owner) in [("/0", 0), ("/31", 0), ("/32", 1), ("/63", 1)] {
        while rig.way(&wallet, sector, false).await.0 != owner {}
        for _ in 0..20 {
            assert_eq!(rig.way(&wallet, sector, false).await.0, owner);
        }
    }
    for _ in 0..20 {
        assert_eq!(rig.way(&wallet, "/00", true).await.0, 1);
    }
    for path in ["/64", "/-1", "/a", "/1/2", "s"] {
        assert_eq!(outcome(wallet.call(path, "call")).await.0, 404, "{path}");
    }
}

#[tokio::test]
async fn a_caller_that_hangs_up_stops_the_gateway_and_a_cut_reply_does_not_look_whole() {
    let mut rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    let reply = wallet.call("", "before the reply");
    let mut arrival = rig.arrival().await;
    drop(reply);
    assert_eq!(soon(poll_fn(|cx| arrival.respond.poll_reset(cx))).await.unwrap(), Reason::CANCEL);

    for caller_stops in [true, false] {
        let reply = wallet.call("", "during the reply");
        let mut call = rig.arrival().await;
        let mut stream =
            if caller_stops { call.begin_reply() } else { call.begin_unsealed_reply() };
        drop(call);
        stream.send_data("first".into(), false).unwrap();
        let mut body = soon(reply).await.unwrap().into_body();
        assert_eq!(soon(body.data()).await.unwrap().unwrap(), "first");
        if caller_stops {
            drop(body);
            assert_eq!(soon(poll_fn(|cx| stream.poll_reset(cx))).await.unwrap(), Reason::CANCEL);
        } else {
            stream.send_reset(Reason::REFUSED_STREAM);
            assert_eq!(read(&mut body).await.unwrap_err().reason(), Some(Reason::CANCEL));
        }
    }
}

#[tokio::test]
async fn stalled_readers_and_uploads_hold_little_and_delay_nobody() {
    const LARGE: usize = 2 << 20;
    let mut rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    let (mut stalled, mut counts) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let [down, up] = [(); 2].map(|()| Arc::new(Mutex::new(0)));
        let unread = wallet.call("", "never read");
        tokio::spawn(pour(rig.arrival().await.begin_reply(), LARGE, down.clone()));
        let (reply, upload) = wallet.open("", &[]);
        tokio::spawn(pour(upload, LARGE, up.clone()));
        stalled.push((unread, rig.arrival().await, reply));
        counts.extend([down, up]);
    }
    // These share the stalled streams' connection to the relay, and their links.
    for _ in 0..200 {
        rig.way(&wallet, "", false).await;
    }
    let counts: Vec<_> = counts.iter().map(|count| *count.lock()).collect();
    assert!(counts.iter().all(|count| (1..800 << 10).contains(count)), "{counts:?}");

    let (unread, arrival, reply) = stalled.pop().unwrap();
    assert_eq!(outcome(unread).await.1.len(), LARGE);
    arrival.echo().await;
    assert_eq!(outcome(reply).await.1.len(), LARGE);
}

#[tokio::test]
async fn a_request_past_the_limit_or_of_another_type_is_refused() {
    let mut rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    let (declared, _upload) = wallet.open("", &[("content-length", "40000000")]);
    assert_eq!(outcome(declared).await.0, 413);

    let (reply, upload) = wallet.open("", &[]);
    tokio::spawn(pour(upload, 40_000_000, Arc::default()));
    let mut arrival = rig.arrival().await;
    assert!(read(arrival.request.body_mut()).await.is_err());
    assert_eq!(outcome(reply).await.0, 413);

    let mut outsider = rig.socket(1).await;
    let typed = "POST /quietmeter/v1/sealed HTTP/1.0\r\nContent-Type: application/json\r\n\
                 Content-Length: 2\r\n\r\n{}";
    outsider.write_all(typed.as_bytes()).await.unwrap();
    let mut text = String::new();
    soon(outsider.read_to_string(&mut text)).await.unwrap();
    assert!(text.contains(" 400 ") && text.contains(api::SEALED_REQUEST_TYPE), "{text}");
}

#[tokio::test]
async fn a_flood_from_one_address_waits_at_the_relay_and_is_passed() {
    let few = NonZeroUsize::new(4).unwrap();
    let mut rig = Rig::with(1, |config| config.calls_per_address = few).await;
    let mut flood = Vec::new();
    for _ in 0..5 {
        let wallet = rig.wallet(2).await;
        flood.extend((0..50).map(|_| wallet.call("", "false")));
    }
    // The gateway is stuck, so the flood gets four turns in each tenth of a second.
    let mut unanswered = vec![rig.arrival().await];
    let honest = rig.wallet(3).await.call("", "honest");
    loop {
        let mut arrival = rig.arrival().await;
        if read(arrival.request.body_mut()).await.unwrap() == b"honest" {
            break arrival.begin_reply().send_data("served".into(), true).unwrap();
        }
        unanswered.push(arrival);
    }
    assert_eq!(outcome(honest).await, (200, "served".into()));
    let refused = soon(futures_util::future::select_all(flood)).await.0.unwrap();
    assert!(refused.status() == 429 && refused.headers().contains_key("retry-after"));
    assert!(unanswered.len() + rig.arrivals.len() < 100);
}

#[tokio::test]
async fn callers_that_hang_up_at_once_get_no_more_turns_and_break_no_link() {
    let few = NonZeroUsize::new(2).unwrap();
    let mut rig = Rig::with(1, |config| config.calls_per_address = few).await;
    let (honest, rude) = (rig.wallet(1).await, rig.wallet(2).await);
    let reply = honest.call("", "long");
    let mut stream = rig.arrival().await.begin_reply();
    let began = std::time::Instant::now();
    for _ in 0..10 {
        let reply = rude.call("", "false");
        let mut arrival = rig.arrival().await;
        drop(reply);
        tokio::spawn(async move { poll_fn(|cx| arrival.respond.poll_reset(cx)).await });
    }
    assert!(began.elapsed().as_millis() >= 900);
    stream.send_data("whole".into(), true).unwrap();
    assert_eq!(outcome(reply).await, (200, "whole".into()));
}

#[tokio::test]
async fn it_serves_tls_with_the_certificate_of_the_moment() {
    use rustls::{ClientConfig, RootCertStore, ServerConfig};
    let provider = || Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let [first, second] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]).unwrap());
    let settings = |made: &rcgen::CertifiedKey<rcgen::KeyPair>| {
        let key = made.signing_key.serialize_der().try_into().unwrap();
        let config = ServerConfig::builder_with_provider(provider());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap())
    };
    let shown = Arc::new(Mutex::new(settings(&first)));
    let followed = shown.clone();
    let mut rig = Rig::with(1, |it| it.tls = Some(Arc::new(move || followed.lock().clone()))).await;
    for made in [first, second] {
        *shown.lock() = settings(&made);
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(provider());
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let socket = connector.connect("a".try_into().unwrap(), rig.socket(1).await).await.unwrap();
        let wallet = Wallet::over(socket).await;
        rig.way(&wallet, "", false).await;
        until("it is ready", async || wallet.get("/readyz").await.is_ok()).await;
    }
}

#[tokio::test]
async fn over_http_1_too_hanging_up_crosses_and_a_cut_reply_does_not_look_whole() {
    let mut rig = Rig::start(1).await;
    let typed = "POST /quietmeter/v1/sealed HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\
                 Content-Type: message/ohttp-chunked-req\r\n\r\ncall";
    let mut outsider = rig.socket(1).await;
    outsider.write_all(typed.as_bytes()).await.unwrap();
    let mut arrival = rig.arrival().await;
    drop(outsider);
    assert_eq!(soon(poll_fn(|cx| arrival.respond.poll_reset(cx))).await.unwrap(), Reason::CANCEL);

    let (mut outsider, mut text) = (rig.socket(1).await, Vec::new());
    outsider.write_all(typed.as_bytes()).await.unwrap();
    let mut stream = rig.arrival().await.begin_unsealed_reply();
    stream.send_data("first".into(), false).unwrap();
    while !text.ends_with(b"first\r\n") {
        assert!(soon(outsider.read_buf(&mut text)).await.unwrap() > 0);
    }
    stream.send_reset(Reason::INTERNAL_ERROR);
    assert_eq!(soon(outsider.read_to_end(&mut text)).await.unwrap(), 0);
}

#[tokio::test]
async fn a_sealed_reply_that_breaks_off_ends_with_no_reset_and_nothing_added() {
    let mut rig = Rig::start(1).await;
    let reply = rig.wallet(1).await.call("", "call");
    let mut stream = rig.arrival().await.begin_reply();
    stream.send_data("first".into(), false).unwrap();
    let mut body = soon(reply).await.unwrap().into_body();
    assert_eq!(soon(body.data()).await.unwrap().unwrap(), "first");
    stream.send_reset(Reason::INTERNAL_ERROR);
    assert_eq!(read(&mut body).await.unwrap(), b"");

    let typed = "POST /quietmeter/v1/sealed HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\
                 Connection: close\r\n\r\ncall";
    let (mut outsider, mut text) = (rig.socket(2).await, Vec::new());
    outsider.write_all(typed.as_bytes()).await.unwrap();
    let mut stream = rig.arrival().await.begin_reply();
    stream.send_data("first".into(), false).unwrap();
    while !text.ends_with(b"first\r\n") {
        assert!(soon(outsider.read_buf(&mut text)).await.unwrap() > 0);
    }
    stream.send_reset(Reason::INTERNAL_ERROR);
    soon(outsider.read_to_end(&mut text)).await.unwrap();
    assert!(text.ends_with(b"first\r\n0\r\n\r\n"), "{}", String::from_utf8_lossy(&text));
}

#[tokio::test]
async fn in_http1_only_another_request_confirms_a_reply_and_a_close_does_not() {
    let mut rig = Rig::start(1).await;
    let (digits, call) =
        ("07".repeat(48), format!("POST {} HTTP/1.1\r\nHost: a\r\n", api::SEALED_PATH));
    for (next, word) in [("HEAD /healthz HTTP/1.1\r\nHost: a\r\n\r\n", "arrived"), ("", "left")] {
        let (mut caller, mut text) = (rig.socket(2).await, Vec::new());
        caller.write_all(format!("{call}Content-Length: 4\r\n\r\ncall").as_bytes()).await.unwrap();
        let head = http::Response::builder().header(waybill::HEADER, &digits).body(()).unwrap();
        let mut arrival = rig.arrival().await;
        arrival
            .respond
            .send_response(head, false)
            .unwrap()
            .send_data("answer".into(), true)
            .unwrap();
        while !text.ends_with(b"\r\n0\r\n\r\n") {
            text.push(soon(caller.read_u8()).await.unwrap());
        }
        caller.write_all(next.as_bytes()).await.unwrap();
        let _open = (!next.is_empty()).then_some(caller);
        let mut report = rig.arrival().await;
        assert_eq!(report.request.uri().path(), waybill::PATH);
        assert_eq!(
            read(report.request.body_mut()).await.unwrap(),
            format!("{word} {digits}\n").as_bytes()
        );
        let taken = http::Response::builder().status(204).body(()).unwrap();
        report.respond.send_response(taken, true).unwrap();
    }
}
