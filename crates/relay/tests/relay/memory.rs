//! Many addresses that each keep within their share, against one budget of bytes.

use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_protocol::api::SEALED_REQUEST_TYPE;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

use crate::rig::{Rig, outcome, pour, read, soon};

/// Callers may hold half of it.
const MEMORY: usize = 32 << 20;
const ADDRESSES: std::ops::Range<u8> = 10..50;

/// Runs `flood` beside a stream that began before it, and checks that stream and a new call afterwards.
async fn beside(flood: impl AsyncFnOnce(&mut Rig)) {
    let mut rig = Rig::with(1, |config| config.memory = MEMORY).await;
    let wallet = rig.wallet(ADDRESSES.start).await;
    let reply = wallet.call("", "long");
    let mut stream = rig.arrival().await.begin_reply();
    let mut body = soon(reply).await.unwrap().into_body();
    flood(&mut rig).await;
    stream.send_data("whole".into(), true).unwrap();
    assert_eq!(read(&mut body).await.unwrap(), b"whole");
    rig.way(&wallet, "", false).await;
}

async fn until_ended<T: 'static>(tasks: &mut JoinSet<T>, count: usize) {
    for _ in 0..count {
        soon(tasks.join_next()).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn replies_that_are_not_read_give_way() {
    beside(async |rig| {
        let (mut unread, mut replies) = (Vec::new(), JoinSet::new());
        for address in ADDRESSES {
            let wallet = rig.wallet(address).await;
            for _ in 0..8 {
                unread.push(wallet.call("", "never read"));
                let reply = rig.arrival().await.begin_reply();
                replies.spawn(pour(reply, 2 << 20, Arc::new(Mutex::new(0))));
            }
        }
        // Each holds at least its window at the gateway.
        until_ended(&mut replies, unread.len() - MEMORY / 2 / (128 << 10)).await;
    })
    .await
}

#[tokio::test]
async fn uploads_that_never_end_give_way() {
    beside(async |rig| {
        let (mut open, mut refusals) = (Vec::new(), JoinSet::new());
        for address in ADDRESSES {
            let wallet = rig.wallet(address).await;
            for _ in 0..4 {
                let (reply, mut upload) = wallet.open("", &[]);
                _ = upload.send_data(vec![0; 200 << 10].into(), false);
                open.push(upload);
                refusals.spawn(reply);
            }
        }
        until_ended(&mut refusals, open.len() - MEMORY / 2 / (200 << 10)).await;
    })
    .await
}

#[tokio::test]
async fn idle_connections_give_way_to_a_new_call() {
    beside(async |rig| {
        let mut closes = JoinSet::new();
        for address in ADDRESSES.cycle().take(80) {
            let mut socket = rig.socket(address).await;
            let head = format!("POST / HTTP/1.1\r\ncontent-type: {SEALED_REQUEST_TYPE}\r\n");
            socket.write_all(head.as_bytes()).await.unwrap();
            closes.spawn(async move { socket.read(&mut [0]).await });
        }
        until_ended(&mut closes, 40).await;
        let reply = rig.wallet(1).await.call("", "new");
        rig.arrival().await.echo().await;
        assert_eq!(outcome(reply).await, (200, "new".into()));
    })
    .await
}

#[tokio::test]
async fn readers_that_are_a_little_behind_count_as_little_and_are_not_cut() {
    const WINDOW: usize = 65_535;
    let mut rig = Rig::with(1, |config| config.memory = MEMORY).await;
    let (wallet, mut calls) = (rig.wallet(1).await, Vec::new());
    // If each counted as its window at the gateway, they would be twice too many.
    for _ in 0..MEMORY / (128 << 10) - 8 {
        let reply = wallet.call("", "read late");
        let mut sent = rig.arrival().await.begin_reply();
        sent.send_data(vec![1; WINDOW].into(), false).unwrap();
        let mut body = soon(reply).await.unwrap().into_body();
        let mut taken = 0;
        while taken < WINDOW {
            taken += soon(body.data()).await.unwrap().unwrap().len();
        }
        sent.send_data("behind".into(), false).unwrap();
        calls.push((sent, body));
    }
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    for (mut sent, mut body) in calls {
        sent.send_data(" but whole".into(), true).unwrap();
        body.flow_control().release_capacity(WINDOW).unwrap();
        assert_eq!(soon(read(&mut body)).await.unwrap(), b"behind but whole");
    }
}
