//! Sealed calls, sent as a relay sends them, by the `h2` crate.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use h2::RecvStream;
use h2::client::SendRequest;
use http::HeaderMap;
use http_body_util::{BodyExt, Full};
use quietmeter_protocol::api::{self, SEALED_PATH, SEALED_REPLY_TYPE};
use quietmeter_seal::{Field, Part, ReplyReader, SealingKey, verify_prices};
use quietmeter_testkit::{eventually, until};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::client::{CHAT, Call, Reply};
use crate::pages;
use crate::rig::{BASE_FEE, Node, Rig, soon};

/// One connection that calls share.
#[derive(Clone)]
pub struct Link(SendRequest<Bytes>);

impl Link {
    pub async fn to(gateway: &Node) -> Self {
        Self::with_window(gateway, 65_535).await
    }

    /// Takes so many bytes of each reply that is not being read.
    pub async fn with_window(gateway: &Node, window: u32) -> Self {
        let socket = TcpStream::connect(&gateway.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        Self::over(socket, window).await
    }

    pub async fn over(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        window: u32,
    ) -> Self {
        let mut settings = h2::client::Builder::new();
        settings.initial_window_size(window);
        let handshake = settings.initial_connection_window_size(1 << 30).handshake(socket);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    /// Dropping the reply hangs up.
    async fn send(&self, method: &str, path: &str, body: Vec<u8>) -> http::Response<RecvStream> {
        let request = http::Request::builder().method(method).uri(format!("http://gateway{path}"));
        let mut sender = self.0.clone().ready().await.unwrap();
        let (reply, mut upload) = sender.send_request(request.body(()).unwrap(), false).unwrap();
        upload.send_data(body.into(), true).unwrap();
        soon(reply).await.unwrap()
    }

    async fn get(&self, path: &str) -> Option<Vec<u8>> {
        let reply = self.send("GET", path, Vec::new()).await;
        if reply.status() == 200 { Some(whole(reply.into_body()).await) } else { None }
    }

    pub async fn key(&self, rig: &Rig) -> SealingKey {
        let document = eventually("a key", async || self.get(api::SEALING_KEYS_PATH).await).await;
        SealingKey::verify(&document, &rig.deployment.id(), &rig.deployment.head_key).unwrap()
    }

    pub async fn begin(&self, key: &SealingKey, call: &Call) -> (RecvStream, ReplyReader) {
        let (sealed, reader) = seal(key, call);
        let (outer, body) = self.send("POST", SEALED_PATH, sealed).await.into_parts();
        assert!(outer.status == 200 && outer.headers["content-type"] == SEALED_REPLY_TYPE);
        assert!(!outer.headers.contains_key(api::REFUND_HEADER));
        (body, reader)
    }

    /// As [`Self::call`], with a `pause` in the middle of the request. An error is the outer status.
    pub async fn call_in_halves(
        &self,
        key: &SealingKey,
        call: &Call,
        pause: impl Future,
    ) -> Result<Reply, u16> {
        let (mut sealed, reader) = seal(key, call);
        let request = http::Request::post(format!("http://gateway{SEALED_PATH}")).body(());
        let mut sender = self.0.clone().ready().await.unwrap();
        let (mut reply, mut upload) = sender.send_request(request.unwrap(), false).unwrap();
        let rest = sealed.split_off(sealed.len() / 2);
        upload.send_data(sealed.into(), false).unwrap();
        let reply = tokio::select! {
            reply = &mut reply => reply,
            _ = pause => (upload.send_data(rest.into(), true), soon(reply).await).1,
        };
        match reply.expect("it was closed for room") {
            reply if reply.status() == 200 => Ok(open(reader, &whole(reply.into_body()).await)),
            reply => Err(reply.status().as_u16()),
        }
    }

    pub async fn call(&self, key: &SealingKey, call: &Call) -> Reply {
        let (body, reader) = self.begin(key, call).await;
        open(reader, &whole(body).await)
    }

    /// The outer status and code for bytes that do not open.
    async fn refusal(&self, sealed: Vec<u8>) -> String {
        let (head, body) = self.send("POST", SEALED_PATH, sealed).await.into_parts();
        let body = String::from_utf8(whole(body).await).unwrap();
        let (status, headers) = (head.status.as_u16(), head.headers);
        let reply = Reply { status, headers, trailers: HeaderMap::new(), body };
        // RFC 9458, section 5.3: this is what has other clients fetch the key again.
        let is_a_key_problem = reply.headers["content-type"] == "application/problem+json"
            && reply.json()["type"] == "https://iana.org/assignments/http-problem-types#ohttp-key";
        assert_eq!(is_a_key_problem, reply.refusal().ends_with("unknown_key"), "{reply:?}");
        reply.refusal()
    }
}

pub fn seal(key: &SealingKey, call: &Call) -> (Vec<u8>, ReplyReader) {
    let headers = call.headers.iter().map(|(name, value)| (*name, value.as_bytes()));
    key.seal(call.method, &call.target, headers, call.body.as_bytes())
}

pub async fn whole(mut body: RecvStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let Some(data) = soon(body.data()).await {
        let data = data.unwrap();
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    bytes
}

pub fn open(mut reader: ReplyReader, sealed: &[u8]) -> Reply {
    let map = |fields: Vec<Field>| {
        let field = |(name, value): Field| (name.parse().unwrap(), value.try_into().unwrap());
        fields.into_iter().map(field).collect::<HeaderMap>()
    };
    let mut parts = reader.feed(sealed).unwrap();
    parts.extend(reader.finish().unwrap());
    let (mut status, mut headers, mut trailers, mut body) = Default::default();
    for part in parts {
        match part {
            Part::Head { status: code, headers: fields } => (status, headers) = (code, map(fields)),
            Part::Body(piece) => Vec::extend(&mut body, piece),
            Part::End { trailers: fields } => trailers = map(fields),
        }
    }
    Reply { status, headers, trailers, body: String::from_utf8(body).unwrap() }
}

async fn start() -> (Rig, Node, Link, SealingKey) {
    let (rig, gateway) = Rig::start().await;
    let link = Link::to(&gateway).await;
    let key = link.key(&rig).await;
    (rig, gateway, link, key)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_call_gets_the_answer_and_the_bill_of_a_direct_one() {
    let (rig, gateway, link, key) = start().await;
    let calls = [
        Call::chat("whole"),
        Call::chat("with a trailer").with("te", "trailers"),
        Call::model(CHAT, "[sim tokens=40 pace=1ms] streamed", true),
        Call::chat("[sim fail=500]"),
        Call::post("/echo", "long ".repeat(700_000)),
        Call::post(api::BUILT_IN_PATH, ""),
    ];
    for call in calls {
        let (direct, paid) = (rig.pay(call.clone()).to(&gateway).await, rig.pay(call));
        let sealed = link.call(&key, &paid).await;
        assert_eq!((sealed.status, rig.charge(&sealed)), (direct.status, rig.charge(&direct)));
        assert!(sealed.body_without_ticket() == direct.body_without_ticket());
        assert_eq!(sealed.trailers.len(), direct.trailers.len());
        for again in [link.call(&key, &paid).await, paid.to(&gateway).await] {
            assert_eq!(
                (again.refusal(), again.ticket()),
                ("409 already_spent".into(), sealed.ticket())
            );
        }
    }
    assert_eq!(link.call(&key, &Call::chat("unpaid")).await.refusal(), "402 payment_required");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_call_also_comes_by_http_1() {
    let (rig, gateway, _link, key) = start().await;
    let (sealed, reader) = seal(&key, &rig.pay(Call::model(CHAT, "streamed", true)));
    let socket = hyper_util::rt::TokioIo::new(TcpStream::connect(&gateway.address).await.unwrap());
    let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(SEALED_PATH).body(Full::new(Bytes::from(sealed))).unwrap();
    let body = sender.send_request(request).await.unwrap().collect().await.unwrap().to_bytes();
    assert!(rig.charge(&open(reader, &body)) > BASE_FEE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_cut_altered_or_smuggling_claims_nothing() {
    let (rig, gateway, link, key) = start().await;
    let paid = rig.pay(Call::chat(&"a long prompt ".repeat(1300)));
    let (sealed, _) = seal(&key, &paid);
    let flipped = |at: usize| {
        let mut sealed = sealed.clone();
        sealed[at] ^= 0x40;
        sealed
    };
    // The first chunk holds the whole spend, and the last only the end of the prompt and padding.
    for (bytes, refusal) in [
        (sealed[..17_531].into(), "400 invalid_request"),
        (flipped(2), "400 invalid_request"),
        (flipped(0), "400 unknown_key"),
        (flipped(sealed.len() - 1), "400 unknown_key"),
    ] {
        assert_eq!(link.refusal(bytes).await, refusal);
    }
    for smuggling in [
        paid.clone().with("anthropic-beta", "a\r\nx: y"),
        Call { target: format!("{CHAT} HTTP/1.1\r\nx: y"), ..paid.clone() },
        Call { method: "POST / HTTP/1.1\r\n", ..paid.clone() },
    ] {
        assert_eq!(link.call(&key, &smuggling).await.refusal(), "400 invalid_request");
    }
    assert_eq!(rig.refund(&gateway, &paid).await.refusal(), "404 not_spent");
    assert_eq!(rig.backend_count("calls").await, 0);
    assert_eq!(link.call(&key, &paid).await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_is_reset_stops_its_call_alone_and_is_settled() {
    let (rig, gateway, link, key) = start().await;
    let slow = || rig.pay(Call::model("/v1/messages", "[sim tokens=100 pace=2s]", true));
    let (stopped, other) = (slow(), slow());
    let (stream, _other) = (link.begin(&key, &stopped).await, link.begin(&key, &other).await);
    rig.until_open(2).await;
    drop(stream);
    rig.until_open(1).await;
    assert!(rig.charge(&rig.refund(&gateway, &stopped).await) >= BASE_FEE);
    assert_eq!(link.call(&key, &other).await.refusal(), "409 in_progress");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_stalls_delays_no_other_call_and_loses_nothing() {
    let (rig, _gateway, link, key) = start().await;
    let long = Call::post("/echo", "x".repeat(8 << 20));
    let (stalled, reader) = link.begin(&key, &rig.pay(long.clone())).await;
    let calls: Vec<_> = (0..200).map(|call| rig.pay(Call::chat(&call.to_string()))).collect();
    let replies = join_all(calls.iter().map(|call| link.call(&key, call))).await;
    assert!(replies.iter().all(|reply| reply.status == 200 && rig.charge(reply) > BASE_FEE));
    assert!(open(reader, &whole(stalled).await).body.contains(&long.body));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_gateway_finishes_its_streams() {
    let (rig, gateway, link, key) = start().await;
    let call = rig.pay(Call::model(CHAT, "[sim tokens=30 pace=30ms]", true));
    let (body, reader) = link.begin(&key, &call).await;
    let (sealed, ()) = tokio::join!(whole(body), gateway.stop());
    let reply = open(reader, &sealed);
    assert!(reply.body.ends_with("data: [DONE]\n\n") && rig.charge(&reply) > BASE_FEE);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_turn_with_no_failed_call_and_an_old_one_is_erased() {
    let mut rig = Rig::with_epoch(Duration::from_secs(10)).await;
    let gateways = [rig.gateway().await, rig.gateway().await];
    let [one, other] = [Link::to(&gateways[0]).await, Link::to(&gateways[1]).await];
    let (first, free) = (one.key(&rig).await, Call::get("/v1/models"));
    // Each key comes from one gateway and is used at the other, and once more after the next has come.
    let mut held = first.clone();
    while held.number() < first.number() + 2 {
        let key = one.key(&rig).await;
        rig.head = rig.ledger.head().await.unwrap();
        let paid = rig.pay(Call::chat("turning"));
        assert_eq!(other.call(&key, &paid).await.status, 200);
        assert_eq!(one.call(&held, &paid).await.refusal(), "409 already_spent");
        held = key;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(one.refusal(seal(&first, &free).0).await, "400 unknown_key");

    rig.ledger_node.take().unwrap().stop().await;
    until("the key goes on", async || one.call(&held, &free).await.status == 200).await;
    let signed = one.get(api::SIGNED_PRICES_PATH).await.unwrap();
    let (key, _) = verify_prices(&signed, &rig.deployment.id(), &rig.deployment.head_key).unwrap();
    assert_eq!(one.get(api::OHTTP_KEYS_PATH).await, Some(key.to_ohttp_keys()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_head_has_the_limit_of_any_other() {
    let (rig, gateway, link, key) = start().await;
    let spend = rig.pay(Call::chat("")).value("authorization").len();
    let [long, short] = [18_000, 14_700].map(|bytes| "a".repeat((bytes - spend) / 2));
    let with = |text: &str| rig.pay(Call::chat("").with("x-a", text).with("anthropic-beta", text));
    let refused = with(&long);
    assert_eq!(link.call(&key, &refused).await.refusal(), "413 too_large");
    assert_eq!(rig.refund(&gateway, &refused).await.refusal(), "404 not_spent");
    assert_eq!(link.call(&key, &with(&short)).await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_in_http2_must_be_as_long_as_it_says() {
    let (rig, _gateway, link, _) = start().await;
    for (length, status) in [("4", 400), ("6", 400), ("+5", 400), ("five", 400), ("5", 200)] {
        let call = rig.pay(Call::post("/echo", "hello"));
        let request = http::Request::post("http://gateway/echo").header("content-length", length);
        let request =
            request.header("authorization", call.value("authorization")).body(()).unwrap();
        let (reply, mut upload) =
            link.0.clone().ready().await.unwrap().send_request(request, false).unwrap();
        // The head alone may have been refused by now.
        _ = upload.send_data(call.body.into(), true);
        assert_eq!(soon(reply).await.unwrap().status(), status, "{length}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_page_is_filed_and_read_under_seal() {
    let (rig, _gateway, link, key) = start().await;
    assert_eq!(link.call(&key, &pages::read(1)).await.refusal(), "404 no_page");
    let reply = link.call(&key, &rig.pay(pages::filing(1, b'a', 65_536))).await;
    assert_eq!(rig.charge(&reply), 1059 * BASE_FEE);
    assert_eq!(pages::page_in(&link.call(&key, &pages::read(1)).await), (1, b'a', 65_536));
}
