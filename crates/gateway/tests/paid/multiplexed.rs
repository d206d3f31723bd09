//! A backend that speaks HTTP/2.

use futures_util::future::join_all;
use quietmeter_gateway::Backend;

use crate::client::{CHAT, Call};
use crate::rig::{BACKEND_KEY, BASE_FEE, Node, Rig};

async fn gateway(rig: &Rig) -> Node {
    let url = format!("h2c://{}/v1", rig.backend.address);
    rig.gateway_with(Backend::new(&url, Some(BACKEND_KEY.into())).unwrap(), None).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_call_gets_the_answer_and_the_bill_that_it_gets_over_http_1() {
    let (rig, plain) = Rig::start().await;
    let shared = gateway(&rig).await;
    let calls = [
        Call::chat("whole"),
        Call::model(CHAT, "[sim tokens=60 pace=1ms]", true),
        Call::model("/v1/messages", "[sim tokens=60 break=20]", true),
        Call::chat("[sim fail=500]"),
        Call::chat("[sim fail=drop]"),
        Call::post("/echo", "long ".repeat(900_000)),
    ];
    // Many at once, so that they share connections, and the failures hit others' too.
    let compare = async |call: &Call| {
        let (one, other) = (rig.pay(call.clone()), rig.pay(call.clone()));
        let (one, other) = (one.to(&plain).await, other.to(&shared).await);
        assert_eq!((one.status, rig.charge(&one)), (other.status, rig.charge(&other)));
        assert!(one.body_without_ticket() == other.body_without_ticket(), "{}", call.target);
    };
    join_all(calls.iter().cycle().take(8 * calls.len()).map(compare)).await;
    assert_eq!(rig.backend_count("calls").await, 2 * 8 * calls.len() as u64);
    assert_eq!(Call::get("/v1/models").to(&shared).await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_leaves_stops_its_call_at_the_backend_and_no_other() {
    let (rig, _) = Rig::start().await;
    let shared = gateway(&rig).await;
    let calls =
        [(); 8].map(|()| rig.pay(Call::model("/v1/messages", "[sim tokens=99 pace=2s]", true)));
    let mut replies = join_all(calls.iter().map(|call| call.begin(&shared))).await;
    rig.until_open(8).await;
    replies.remove(0);
    rig.until_open(7).await;
    assert!(rig.charge(&rig.refund(&shared, &calls[0]).await) >= BASE_FEE);
    assert_eq!(calls[1].to(&shared).await.refusal(), "409 in_progress");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_does_not_speak_it_costs_the_caller_nothing() {
    let (rig, _) = Rig::start().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = tokio::io::AsyncWriteExt::write_all(&mut socket, b"HTTP/1.1 400 \r\n\r\n").await;
        }
    });
    let shared = rig.gateway_with(Backend::new(&url, None).unwrap(), None).await;
    let reply = rig.pay(Call::chat("hello")).to(&shared).await;
    assert_eq!((reply.status, rig.charge(&reply)), (502, 0));
}
