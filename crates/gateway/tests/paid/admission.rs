//! What a gateway does when it has no room for another stream.

use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_testkit::until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::client::{CHAT, Call};
use crate::resumed::small_gateway;
use crate::rig::{Node, Rig};
use crate::sealed::{Link, open, whole};

/// A link whose replies come at 400 kB/s while it is told to be narrow.
async fn narrowing(gateway: &Node) -> (Link, watch::Sender<bool>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let socket = socket.connect(gateway.address.parse().unwrap()).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let ((ours, theirs), (narrow, is_narrow)) = (tokio::io::duplex(1 << 16), watch::channel(false));
    let ((mut replies, mut up), (mut requests, mut down)) =
        (socket.into_split(), tokio::io::split(theirs));
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut up).await });
    tokio::spawn(async move {
        let mut piece = [0; 8000];
        while let Ok(length @ 1..) = replies.read(&mut piece).await
            && down.write_all(&piece[..length]).await.is_ok()
        {
            if *is_narrow.borrow() {
                sleep(Duration::from_millis(20)).await;
            }
        }
    });
    (Link::over(ours, 1 << 20).await, narrow)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_falls_behind_takes_no_new_calls_and_cuts_none_while_others_are_served() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    // A window for each stream would be more than callers may hold.
    let gateway = small_gateway(&rig, 48 << 20).await;
    let ((link, narrow), other) = (narrowing(&gateway).await, Link::to(&gateway).await);
    let (key, chat) = (other.key(&rig).await, "[sim tokens=250 pace=10ms stall=1s]");
    let mut streams = Vec::new();
    for _ in 0..4 {
        let calls = [(); 32].map(|()| rig.pay(Call::model(CHAT, chat, true)));
        streams.extend(join_all(calls.iter().map(|call| link.begin(&key, call))).await);
        narrow.send_replace(streams.len() == 128);
    }
    let later = [(); 60].map(|()| rig.pay(Call::chat("hello")));
    let (turn, unhindered) = (tokio::sync::Mutex::new(()), rig.pay(Call::model(CHAT, chat, true)));
    let offer = async |call| {
        let turn = turn.lock().await;
        sleep(Duration::from_millis(50)).await;
        drop(turn);
        link.call(&key, call).await
    };
    let beside = async {
        let reply = other.call(&key, &unhindered).await;
        drop(turn.lock().await);
        assert_eq!(other.call(&key, &rig.pay(Call::chat("hello"))).await.status, 200);
        narrow.send_replace(false);
        reply
    };
    let read = async |(body, reader)| open(reader, &whole(body).await);
    let (replies, unhindered, streams) = tokio::join!(
        join_all(later.iter().map(offer)),
        beside,
        join_all(streams.into_iter().map(read))
    );
    for reply in streams {
        assert_eq!(rig.charge(&reply), rig.charge(&unhindered));
        assert_eq!(reply.body_without_ticket(), unhindered.body_without_ticket());
    }
    let refused = replies.iter().position(|it| it.status != 200).expect("it took every call");
    assert_eq!(replies[refused].refusal(), "503 overloaded");
    assert_eq!(rig.refund(&gateway, &later[refused]).await.refusal(), "404 not_spent");
    assert_eq!(link.call(&key, &later[refused]).await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_arrive_slowly_beside_paid_calls_count_as_what_they_hold() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    // A window for each request would be twice what callers may hold.
    let gateway = small_gateway(&rig, 24 << 20).await;
    let link = Link::to(&gateway).await;
    let key = link.key(&rig).await;
    let running = [(); 48].map(|()| rig.pay(Call::model(CHAT, "[sim tokens=99 pace=9s]", true)));
    let _running = join_all(running.iter().map(|call| link.begin(&key, call))).await;
    let calls = [(); 96].map(|()| rig.pay(Call::chat("hello")));
    let slowly = |call| link.call_in_halves(&key, call, sleep(Duration::from_millis(1500)));
    for reply in join_all(calls.iter().map(slowly)).await {
        assert_eq!(reply.unwrap().status, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_memory_has_no_room_for_are_refused_and_not_closed_and_later_served() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let gateway = small_gateway(&rig, 12 << 20).await;
    let link = Link::to(&gateway).await;
    let key = link.key(&rig).await;
    let running = rig.pay(Call::model(CHAT, "[sim tokens=99 pace=9s]", true));
    let _running = link.begin(&key, &running).await;
    // Their first halves alone are more than callers may hold, and none goes on until one is refused.
    let calls = [(); 40].map(|()| rig.pay(Call::post("/echo", "a".repeat(400_000))));
    let refused = tokio_util::sync::CancellationToken::new();
    let offer = async |call| {
        let reply = link.call_in_halves(&key, call, refused.cancelled()).await;
        refused.cancel();
        reply.map_or_else(|outer| outer, |inner| inner.status)
    };
    let statuses = join_all(calls.iter().map(offer)).await;
    assert!(statuses.iter().all(|it| [200, 503].contains(it)), "{statuses:?}");
    let call = &calls[statuses.iter().position(|it| *it == 503).unwrap()];
    let again = async || link.call_in_halves(&key, call, async {}).await;
    until("it has room again", async || again().await.is_ok_and(|it| it.status == 200)).await;
}
