//! Answers that outlive their connections, at their own gateway and through another.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use h2::RecvStream;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use quietmeter_gateway::{Backend, BackendPool, PublicTls};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::api::{
    AWAIT_PATH, GATEWAY_HEADER, RESUME_HEADER, RESUME_PATH, SEALED_PATH, STOP_PATH,
};
use quietmeter_protocol::{GatewayName, RESUME_TIME, Resume, Token};
use quietmeter_seal::{Part, ReplyReader, SealingKey};
use quietmeter_testkit::{eventually, until};
use quietmeter_transport::{Identity, Protocol, Role};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::client::{CHAT, Call, Reply, connect_with_tls, send_raw};
use crate::rig::{BACKEND_KEY, BASE_FEE, Node, Rig, soon};
use crate::script::{STREAM_HEAD, Stage, ending, ok, token};
use crate::sealed::{Link, open, seal, whole};

/// The requests about one call.
pub struct Turns(pub Resume);

impl Turns {
    /// Pays for `call`, which is to run at `gateway`.
    pub fn of(rig: &Rig, gateway: &Node, call: Call) -> (Call, Self) {
        let (token, gateway) = (Token(rand::random()), Some(GatewayName::of(&name_of(gateway))));
        let mut turns = Self(Resume { token, turn: 0, offset: 0, gateway });
        (turns.nameless(rig.pay(call)), turns)
    }

    fn nameless(&mut self, call: Call) -> Call {
        self.0.turn += 1;
        call.with(RESUME_HEADER, &Resume { gateway: None, ..self.0 }.to_header())
    }

    pub fn next(&mut self, path: &str, offset: usize) -> Call {
        self.0.turn += 1;
        let header = Resume { offset: offset as u64, ..self.0 }.to_header();
        Call::post(path, "").with(RESUME_HEADER, &header).with("te", "trailers")
    }
}

pub fn name_of(gateway: &Node) -> String {
    format!("gateway-{}", gateway.address.rsplit(':').next().unwrap())
}

/// Starts a gateway that has a link to `owner`. Only `owner` is listed, as after adding a gateway.
pub async fn beside(rig: &Rig, owner: &Node) -> Node {
    rig.gateways.send_replace(vec![Peer { name: name_of(owner), address: owner.address.clone() }]);
    let (other, (_, mut unknown)) = (rig.gateway().await, Turns::of(rig, owner, Call::chat("")));
    let ask = unknown.next(RESUME_PATH, 0);
    until("they are linked", async || ask.to(&other).await.refusal() == "410 answer_gone").await;
    other
}

/// `call` as a relay that is a plain proxy passes it on.
fn in_http1(key: &SealingKey, call: &Call) -> Vec<u8> {
    let (body, _) = seal(key, call);
    let head =
        format!("POST {SEALED_PATH} HTTP/1.1\r\nhost: a\r\ncontent-length: {}\r\n\r\n", body.len());
    [head.as_bytes(), &body].concat()
}

/// The first bytes of a body, or all that come before its break.
pub async fn first(bytes: usize, body: &mut Incoming) -> String {
    let mut got = Vec::new();
    while got.len() < bytes
        && let Ok(frame) = soon(body.frame()).await.expect("it must not end in good order")
    {
        got.extend(frame.into_data().unwrap());
    }
    got.truncate(bytes);
    String::from_utf8(got).unwrap()
}

/// At least so many bytes of a sealed reply. Dropping its body hangs up.
async fn first_sealed(
    bytes: usize,
    (mut body, mut reader): (RecvStream, ReplyReader),
) -> (RecvStream, String) {
    let mut got = Vec::new();
    while got.len() < bytes {
        for part in reader.feed(&soon(body.data()).await.unwrap().unwrap()).unwrap() {
            got.extend(if let Part::Body(piece) = part { piece } else { Vec::new() });
        }
    }
    (body, String::from_utf8(got).unwrap())
}

/// From 200 open streams on, every gateway of this process passes events on from its table.
pub async fn crowd(rig: &Rig, gateway: &Node) -> Vec<(RecvStream, String)> {
    let (link, mut crowd) = (Link::to(gateway).await, Vec::new());
    let (key, stalled) =
        (link.key(rig).await, Call::model(CHAT, "[sim pace=8ms stall=600s]", true));
    for _ in 0..8 {
        let open =
            async |_| first_sealed(1000, link.begin(&key, &rig.pay(stalled.clone())).await).await;
        crowd.extend(join_all((0..25).map(open)).await);
    }
    crowd
}

pub fn usage(output: usize) -> serde_json::Value {
    json!({"prompt_tokens": 3, "completion_tokens": output})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_goes_on_from_any_byte_at_any_gateway_and_is_charged_once() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let other = beside(rig, gateway).await;
    let (request, events) =
        (Call::model(CHAT, "hi", true), token().repeat(30) + &ending(usage(30)));
    let (unbroken, _) = stage.exchange(request.clone(), STREAM_HEAD.to_owned() + &events).await;
    assert!(!unbroken.headers.contains_key(GATEWAY_HEADER));

    let (call, mut turns) = Turns::of(rig, gateway, request);
    let (reply, mut backend) = tokio::join!(call.begin(gateway), async {
        let (mut backend, _) = stage.request().await;
        backend.write_all((STREAM_HEAD.to_owned() + &token().repeat(10)).as_bytes()).await.unwrap();
        backend
    });
    let (head, mut lost) = reply.into_parts();
    assert_eq!(head.headers[GATEWAY_HEADER], turns.0.gateway.unwrap().to_string());
    let mut got = first(77, &mut lost).await;
    drop(lost);
    backend.write_all(token().repeat(10).as_bytes()).await.unwrap();

    let resume = turns.next(RESUME_PATH, got.len());
    let (again, mut overtaken) = resume.begin(&other).await.into_parts();
    assert_eq!((again.status, &again.headers), (head.status, &head.headers));
    got += &first(15 * token().len(), &mut overtaken).await;
    // Whoever sends an earlier request again takes nothing.
    for replay in [&resume, &call] {
        assert_eq!(replay.to(&other).await.refusal(), "409 in_progress");
    }
    let rest = turns.next(RESUME_PATH, got.len()).begin(gateway).await;
    first(usize::MAX, &mut overtaken).await;
    backend.write_all((token().repeat(10) + &ending(usage(30))).as_bytes()).await.unwrap();
    drop(backend);
    let mut reply = Reply::read(rest).await;
    reply.body.insert_str(0, &got);
    assert_eq!(reply.body_without_ticket(), unbroken.body_without_ticket());
    assert_eq!(rig.charge(&reply), rig.charge(&unbroken));
    // Its end may be lost too.
    assert_eq!(turns.next(RESUME_PATH, 5).to(&other).await.body, reply.body[5..]);
    let beyond = turns.next(RESUME_PATH, reply.body.len() + 1);
    assert_eq!(beyond.to(&other).await.refusal(), "400 invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_reply_of_any_length_resumes_with_its_ticket_and_its_oldest_bytes_go() {
    let (rig, gateway) = Rig::start().await;
    let other = beside(&rig, &gateway).await;
    for (words, offset, te) in [
        (9, 0, "trailers"),
        (9, 5, "identity"),
        (40_000, 70_001, "identity"),
        (40_000, 70_001, "trailers"),
        (3_000_000, 10_000_001, "trailers"),
    ] {
        let text = String::from_iter((0..words).map(|word| format!("{word} ")));
        let (call, mut turns) =
            Turns::of(&rig, &gateway, Call::post("/echo", &text).with("te", te));
        let got = first(offset, call.begin(&gateway).await.body_mut()).await;
        let rest = turns.next(RESUME_PATH, offset).to(&other).await;
        assert!(got + &rest.body == text, "{words}");
        assert_eq!(rest.ticket(), rig.refund(&other, &call).await.ticket());
        let status = turns.next(RESUME_PATH, 0).to(&other).await.status;
        assert_eq!(status, if text.len() > 8 << 20 { 410 } else { 200 });
    }
    assert_eq!(rig.backend_count("calls").await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_who_never_had_the_head_finds_its_call_from_any_gateway() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let (other, answer) = (beside(rig, gateway).await, json!({"choices": [{}], "usage": usage(7)}));
    for offers_again in [true, false] {
        let (call, mut turns) = Turns::of(rig, gateway, Call::chat("hi"));
        let lost = send_raw(gateway, &call.bytes()).await;
        let (mut backend, _) = stage.request().await;
        drop(lost);
        let quiet = turns.nameless(Call::post(RESUME_PATH, "")).to(&other).await;
        assert_eq!(quiet.refusal(), "409 in_progress");
        assert_eq!(quiet.headers[GATEWAY_HEADER], turns.0.gateway.unwrap().to_string());
        let again =
            turns.nameless(if offers_again { call.clone() } else { Call::post(AWAIT_PATH, "") });
        let (reply, ()) = tokio::join!(again.to(&other), async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            backend.write_all(ok("application/json", &answer).as_bytes()).await.unwrap();
            backend.shutdown().await.unwrap();
        });
        assert!(reply.json() == answer && rig.charge(&reply) > BASE_FEE);
        assert_eq!(turns.nameless(call.clone()).to(&other).await.json(), answer);
        // The spend alone, which a balancer may have seen, opens nothing.
        let stranger = Turns::of(rig, gateway, Call::chat("")).1.nameless(call);
        assert_eq!(stranger.to(gateway).await.refusal(), "409 already_spent");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_that_its_backend_broke_off_is_never_resumed_as_a_whole_one() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let (call, mut turns) = Turns::of(rig, gateway, Call::post("/echo", "hi"));
    let (mut reply, backend) = tokio::join!(call.begin(gateway), async {
        let (mut backend, _) = stage.request().await;
        let begun = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n5\r\nhalf\n\r\n";
        backend.write_all(begun).await.unwrap();
        backend
    });
    drop(backend);
    assert_eq!(first(99, reply.body_mut()).await, "half\n");
    assert_eq!(first(99, turns.next(RESUME_PATH, 2).begin(gateway).await.body_mut()).await, "lf\n");
    assert_eq!(turns.next(RESUME_PATH, 5).to(gateway).await.refusal(), "410 answer_gone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_is_settled_only_once_its_answer_has_left_the_gateway() {
    let (rig, gateway) = Rig::start().await;
    let (key, narrow) =
        (Link::to(&gateway).await.key(&rig).await, Link::with_window(&gateway, 199).await);
    for request in [Call::chat("hi"), Call::post("/echo", "7".repeat(2 << 20))] {
        let (call, _) = Turns::of(&rig, &gateway, request.with("te", "trailers"));
        let (body, reader) = narrow.begin(&key, &call).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(call.to(&gateway).await.refusal(), "409 in_progress");
        assert!(rig.charge(&open(reader, &whole(body).await)) > BASE_FEE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_ends_a_call_at_once_and_a_close_after_half_a_minute_but_a_relays_death_does_not() {
    let (rig, gateway) = Rig::start().await;
    let other = beside(&rig, &gateway).await;
    let [(stopped, mut turns), (closed, mut back), (left, mut late)] = [(); 3].map(|()| {
        Turns::of(&rig, &gateway, Call::model("/v1/messages", "[sim tokens=99 pace=3s]", true))
    });
    let replies = join_all([stopped.begin(&gateway), closed.begin(&gateway)]).await;
    let mut relay = send_raw(&gateway, "").await;
    relay.write_all(&in_http1(&Link::to(&gateway).await.key(&rig).await, &left)).await.unwrap();
    soon(relay.read_u8()).await.unwrap();
    let began = Instant::now();
    drop((replies, relay));
    let stop = turns.nameless(Call::post(STOP_PATH, ""));
    let reply =
        eventually("a ticket", async || Some(stop.to(&other).await).filter(|it| it.status != 409))
            .await;
    assert!(rig.charge(&reply) >= BASE_FEE);
    assert_eq!(stop.to(&gateway).await.ticket(), rig.refund(&other, &stopped).await.ticket());
    assert_eq!(turns.next(RESUME_PATH, 0).to(&other).await.refusal(), "410 answer_gone");
    rig.until_open(2).await;
    tokio::time::sleep((RESUME_TIME * 4 / 3).saturating_sub(began.elapsed())).await;
    assert_eq!(rig.backend_count("open").await, 1);
    let mut paid_for = back.next(RESUME_PATH, 0).begin(&other).await;
    let kept = first(usize::MAX, paid_for.body_mut()).await;
    // Half a minute has ten of its tokens, and the last may come with the stop.
    assert!(kept.matches("text_delta").count() >= 9 && kept.ends_with("\n\n"), "{kept}");
    let mut resumed = late.next(RESUME_PATH, 0).begin(&other).await;
    assert!(resumed.status() == 200 && first(99, resumed.body_mut()).await.len() == 99);
    late.next(STOP_PATH, 0).to(&other).await;
    rig.until_open(0).await;
    assert!(rig.charge(&rig.refund(&other, &left).await) > rig.charge(&reply));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draining_gateway_with_tls_gives_its_answers_through_another_until_that_stops_too() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = PublicTls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let backend =
        Backend::new(&format!("http://{}/v1", rig.backend.address), Some(BACKEND_KEY.into()));
    let gateway = rig.gateway_with(backend.unwrap(), Some(tls)).await;
    let other = beside(&rig, &gateway).await;
    let request = Call::model(CHAT, "[sim tokens=50 pace=40ms]", true);
    let (call, mut turns) = Turns::of(&rig, &gateway, request.clone());
    let mut lost = call.over(connect_with_tls(&gateway, &made.cert).await).await;
    let got = first(99, lost.body_mut()).await;
    gateway.shutdown.cancel();
    let is_shut = async || tokio::net::TcpStream::connect(&gateway.address).await.is_err();
    until("it has stopped listening", is_shut).await;
    drop(lost);
    let mut reply = turns.next(RESUME_PATH, got.len()).to(&other).await;
    reply.body.insert_str(0, &got);
    assert_eq!(rig.charge(&reply), rig.charge(&rig.pay(request).to(&other).await));
    assert_eq!(turns.next(RESUME_PATH, 0).to(&other).await.body, reply.body);
    tokio::join!(other.stop(), gateway.stop());
    let unlinked = rig.gateway().await;
    assert_eq!(turns.next(RESUME_PATH, 0).to(&unlinked).await.refusal(), "503 answer_unreachable");
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_that_no_relay_reports_hold_no_stop_up_and_outlive_one_gateway_after_another() {
    let (rig, owner) = Rig::start().await;
    let (heir, key) = (beside(&rig, &owner).await, Link::to(&owner).await.key(&rig).await);
    let text = String::from_iter((0..20_000).map(|word| format!("{word} ")));
    let mut kept = Vec::new();
    for request in [Call::post("/echo", &text), Call::model(CHAT, "[sim tokens=50]", true)] {
        let (call, mut turns) = Turns::of(&rig, &owner, request);
        let line = format!("POST {SEALED_PATH} HTTP/1.1\r\n");
        let promise = line.clone() + "quietmeter-waybill: ?1\r\nconnection: close\r\n";
        let (mut relay, mut reply) = (send_raw(&owner, &promise).await, Vec::new());
        relay.write_all(&in_http1(&key, &call)[line.len()..]).await.unwrap();
        soon(relay.read_to_end(&mut reply)).await.unwrap();
        assert!(String::from_utf8_lossy(&reply).contains("quietmeter-waybill"));
        kept.push((call, turns.next(RESUME_PATH, 5), turns.next(STOP_PATH, 0)));
    }
    soon(owner.stop()).await;
    let second = beside(&rig, &heir).await;
    soon(heir.stop()).await;
    let late = beside(&rig, &second).await;
    for ((call, resume, stop), end) in kept.iter().zip([&text[5..], "[DONE]\n\n"]) {
        let (reply, ticket) = (resume.to(&late).await, rig.refund(&late, call).await.ticket());
        assert!(reply.body.ends_with(end) && reply.ticket() == ticket, "{}", reply.status);
        assert_eq!(resume.to(&second).await.refusal(), "409 in_progress");
        assert_eq!(stop.to(&late).await.ticket(), ticket);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draining_gateway_keeps_its_answers_while_its_only_link_is_broken() {
    let (rig, owner) = Rig::start().await;
    let (other, line) = (rig.gateway().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = line.local_addr().unwrap().to_string();
    rig.gateways.send_replace(vec![Peer { name: name_of(&other), address }]);
    let (call, mut turns) = Turns::of(&rig, &owner, Call::post("/echo", "kept"));
    call.to(&owner).await;
    let mut resume_while_linked = async || {
        let carry = async {
            loop {
                let (mut near, _) = line.accept().await.unwrap();
                _ = tokio::io::copy_bidirectional(&mut near, &mut send_raw(&other, "").await).await;
            }
        };
        let has_come = async || turns.next(RESUME_PATH, 0).to(&other).await.body == "kept";
        tokio::select! { () = carry => {}, () = until("it resumes", has_come) => {} }
    };
    resume_while_linked().await;
    owner.shutdown.cancel();
    tokio::time::sleep(Duration::from_secs(2)).await;
    // The other has it on no list.
    let search = Turns::of(&rig, &owner, Call::chat("")).1.nameless(Call::post(RESUME_PATH, ""));
    assert!(search.to(&other).await.headers.contains_key(GATEWAY_HEADER));
    resume_while_linked().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_who_seems_to_have_left_a_draining_gateway_loses_no_answer_early_or_late() {
    let stage = Stage::start("").await;
    let (heir, mut calls) = (beside(&stage.rig, &stage.gateway).await, Vec::new());
    for wait in [Duration::from_secs(1), RESUME_TIME * 7 / 6] {
        let (call, turns) = Turns::of(&stage.rig, &stage.gateway, Call::post("/echo", "job"));
        let _caller = send_raw(&stage.gateway, &call.bytes()).await;
        calls.push((wait, stage.request().await.0, turns));
    }
    stage.gateway.shutdown.cancel();
    for (wait, backend, _) in &mut calls {
        tokio::time::sleep(*wait).await;
        backend.write_all(ok("application/json", "{}").as_bytes()).await.unwrap();
        backend.shutdown().await.unwrap();
    }
    stage.gateway.stop().await;
    for (.., mut turns) in calls {
        assert_eq!(turns.next(RESUME_PATH, 0).to(&heir).await.body, "{}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sealed_and_free_answers_resume_too_and_bad_requests_are_refused() {
    let (rig, gateway) = Rig::start().await;
    let (link, other) = (Link::to(&gateway).await, beside(&rig, &gateway).await);
    let (key, detour) = (link.key(&rig).await, Link::to(&other).await);
    detour.key(&rig).await;
    let (call, mut turns) =
        Turns::of(&rig, &gateway, Call::model(CHAT, "[sim tokens=50 pace=20ms]", true));
    let (body, got) = first_sealed(1, link.begin(&key, &call).await).await;
    drop((body, link));
    let rest = detour.call(&key, &turns.next(RESUME_PATH, got.len())).await;
    let all = turns.next(RESUME_PATH, 0).to(&gateway).await.body;
    assert!(got + &rest.body == all && all.ends_with("[DONE]\n\n"));
    assert_eq!(rest.ticket(), rig.refund(&other, &call).await.ticket());

    let (_, mut free) = Turns::of(&rig, &gateway, Call::chat(""));
    let nameless = free.nameless(Call::post(RESUME_PATH, ""));
    assert_eq!(nameless.to(&other).await.refusal(), "503 answer_unreachable");
    let models = free.nameless(Call::get("/v1/models")).to(&gateway).await;
    assert_eq!(free.next(RESUME_PATH, 3).to(&other).await.body, models.body[3..]);
    for bad in [Call::post(STOP_PATH, ""), rig.pay(Call::chat("hi")).with(RESUME_HEADER, "zz 1 0")]
    {
        assert_eq!(bad.to(&gateway).await.refusal(), "400 invalid_request");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_gateway_may_ask_another_about_its_rows() {
    let (rig, gateway) = Rig::start().await;
    let (heartbeat, max_message, max_queued) = (Duration::from_secs(9), 999, 999);
    let rows = Protocol {
        name: "rows",
        version: 4,
        oldest_version: 4,
        max_message,
        max_queued,
        heartbeat,
    };
    let peer = Identity { name: name_of(&gateway), role: Role::Gateway };
    for role in Role::ALL {
        let mut socket = send_raw(&gateway, "QUIETMETER-LINK\r\n\r\n").await;
        socket.read_u8().await.unwrap();
        let credentials = rig.authority.credentials("asker", role).unwrap();
        let mut link =
            quietmeter_transport::connect_over(&credentials, socket, &peer, rows).await.unwrap();
        // Each end names its process.
        _ = (soon(link.receiver.receive::<u64>()).await, link.sender.send(&7u64));
        // The first kind of message, with zeros for its number, its wish, its token and the rest.
        _ = link.sender.send(&[0u8; 22]);
        // A gateway of that version is first told to ask this one for any answer.
        _ = soon(link.receiver.receive::<[u8; 2]>()).await;
        let answer = soon(link.receiver.receive::<[u8; 3]>()).await.ok();
        assert_eq!(answer, (role == Role::Gateway).then_some([1, 0, 0]), "{role}");
    }
}

/// Callers may hold half of `memory`.
pub async fn small_gateway(rig: &Rig, memory: usize) -> Node {
    let backend =
        Backend::new(&format!("h2c://{}/v1", rig.backend.address), Some(BACKEND_KEY.into()));
    let pool = BackendPool::new("default", vec![backend.unwrap()]);
    rig.gateway_to(vec![pool], |config| config.memory = memory).await
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_that_wait_for_a_slow_link_count_as_what_they_hold_and_none_is_cut() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    // A window for each of these would be twice the budget.
    let (gateway, count) = (small_gateway(&rig, 64 << 20).await, 256);
    let (key, link) =
        (Link::to(&gateway).await.key(&rig).await, Link::with_window(&gateway, 999).await);
    let (request, mut streams) = (Call::model(CHAT, "[sim tokens=40 pace=20ms]", true), Vec::new());
    for _ in 0..count / 32 {
        let (with_rows, without) =
            (|_| Turns::of(&rig, &gateway, request.clone()).0, |_| rig.pay(request.clone()));
        let calls = Vec::from_iter((0..16).map(with_rows).chain((0..16).map(without)));
        streams.extend(join_all(calls.iter().map(|call| link.begin(&key, call))).await);
    }
    let unhindered = rig.pay(request).to(&gateway).await;
    for (body, reader) in streams {
        let reply = open(reader, &whole(body).await);
        assert_eq!(rig.charge(&reply), rig.charge(&unhindered));
        assert_eq!(reply.body_without_ticket(), unhindered.body_without_ticket());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_gateways_streams_end_break_stop_and_resume_as_a_quiet_ones_do() {
    let (rig, plain) = Rig::start().await;
    let stream = |sim: &str| Call::model(CHAT, &format!("[sim pace=8ms {sim}]"), true);
    let requests = ["tokens=90", "tokens=90 break=60", "tokens=200 cap=off", "tokens=90 usage=off"]
        .map(stream);
    let quiet =
        join_all(requests.iter().map(async |it| rig.pay(it.clone()).to(&plain).await)).await;
    let (crowd, key) = (crowd(&rig, &plain).await, &Link::to(&plain).await.key(&rig).await);
    for gateway in [&plain, &small_gateway(&rig, 1 << 30).await] {
        let (wide, narrow) = (Link::to(gateway).await, Link::with_window(gateway, 6000).await);
        wide.key(&rig).await;
        let ends_alike = async |(request, quiet): (&Call, &Reply)| {
            let (body, reader) =
                narrow.begin(key, &Turns::of(&rig, gateway, request.clone()).0).await;
            for busy in
                [wide.call(key, &rig.pay(request.clone())).await, open(reader, &whole(body).await)]
            {
                assert_eq!(rig.charge(&busy), rig.charge(quiet));
                assert_eq!(busy.body_without_ticket(), quiet.body_without_ticket());
            }
        };
        join_all(requests.iter().zip(&quiet).map(ends_alike)).await;

        let (call, mut turns) = Turns::of(&rig, gateway, requests[0].clone());
        let (_overtaken, got) = first_sealed(8000, wide.begin(key, &call).await).await;
        let mut reply = wide.call(key, &turns.next(RESUME_PATH, 7000)).await;
        reply.body.insert_str(0, &got[..7000]);
        assert_eq!(reply.body_without_ticket(), quiet[0].body_without_ticket());

        // Longer than the window between gateways. A narrow one to the caller often leaves a piece half sent.
        let other = beside(&rig, gateway).await;
        let detour = Link::with_window(&other, 6000).await;
        detour.key(&rig).await;
        let resumes_by = async |link: &Link| {
            let request = Call::model(CHAT, "[sim pace=2ms tokens=1500]", true);
            let body = request.body.replace("\"max_tokens\":100", "\"max_tokens\":1500");
            let (call, mut turns) = Turns::of(&rig, gateway, Call { body, ..request });
            let (_, got) = first_sealed(2000, wide.begin(key, &call).await).await;
            let mut from = async |offset| {
                let ask = async || {
                    Some(link.call(key, &turns.next(RESUME_PATH, offset)).await)
                        .filter(|it| it.status != 503)
                };
                eventually("the answer", ask).await.body
            };
            let (rest, all) = (from(got.len()).await, from(0).await);
            assert!(got + &rest == all && all.ends_with("[DONE]\n\n"));
            assert!(all.len() > 200_000, "{}", all.len());
        };
        join_all([&wide, &narrow, &detour].map(resumes_by)).await;

        let long = Call::model("/v1/messages", "[sim pace=8ms tokens=90 stall=600s]", true);
        let (left, (stopped, mut turns)) = (rig.pay(long.clone()), Turns::of(&rig, gateway, long));
        drop(first_sealed(4000, wide.begin(key, &left).await).await);
        let _reading = first_sealed(4000, wide.begin(key, &stopped).await).await;
        turns.next(STOP_PATH, 0).to(gateway).await;
        rig.until_open(crowd.len() as u64).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_no_room_for_more_answers_refuses_calls_and_forgets_none() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let (gateway, began) = (small_gateway(&rig, 8 << 20).await, Instant::now());
    let (mut answers, mut refused) = (Vec::new(), None);
    while refused.is_none() && answers.len() < 100 {
        let text = String::from_iter((0..7000).map(|_| format!("{:x}", rand::random::<u64>())));
        let (call, turns) = Turns::of(&rig, &gateway, Call::post("/echo", &text));
        match call.to(&gateway).await {
            reply if reply.status == 200 => answers.push((turns, text)),
            reply => refused = Some((call, reply.refusal())),
        }
    }
    let mut kept = Vec::new();
    for (turns, text) in &mut answers {
        kept.push(turns.next(RESUME_PATH, 0).to(&gateway).await.body == *text);
    }
    // On a machine that is slower still, answers go in their own time.
    if began.elapsed() < RESUME_TIME {
        assert!(kept.len() > 24 && kept.iter().all(|it| *it), "{kept:?}");
        let (call, refusal) = refused.expect("it took more than its memory");
        assert_eq!(refusal, "503 overloaded");
        assert_eq!(rig.refund(&gateway, &call).await.refusal(), "404 not_spent");
    }
}
