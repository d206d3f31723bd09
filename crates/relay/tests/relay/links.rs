//! Gateways that are behind, and connections to them that are late or fall silent.

use std::num::NonZeroUsize;
use std::time::Duration;

use quietmeter_protocol::api;
use quietmeter_testkit::until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::rig::{Rig, outcome, read, soon};

const PING: u8 = 6;

#[derive(Clone, Copy, PartialEq)]
enum Line {
    Clear,
    /// Pongs are held back, and other frames keep coming.
    Late,
    /// Each frame takes this long.
    Far(Duration),
    /// Connections from before this hold the gateway's frames back, and new ones are clear.
    Forgotten,
}

/// A relay whose one gateway is behind a line that the test controls.
async fn start() -> (Rig, watch::Sender<Line>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, (line, states)) =
        (format!("http://{}", listener.local_addr().unwrap()), watch::channel(Line::Clear));
    let rig = Rig::with(1, |config| {
        let gateway = std::mem::replace(&mut config.gateways[0], url).replace("http://", "");
        tokio::spawn(async move {
            while let Ok((relay, _)) = listener.accept().await {
                let gateway = TcpStream::connect(&gateway).await.unwrap();
                tokio::spawn(carry(relay, gateway, states.clone()));
            }
        });
    });
    (rig.await, line)
}

async fn carry(
    relay: TcpStream,
    gateway: TcpStream,
    mut line: watch::Receiver<Line>,
) -> Option<()> {
    relay.set_nodelay(true).and(gateway.set_nodelay(true)).ok()?;
    let (is_old, ticking) = (*line.borrow() != Line::Forgotten, line.clone());
    let ((mut requests, mut back), (mut replies, mut on)) =
        (relay.into_split(), gateway.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut on).await });
    let (sent, mut on_their_way) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, frame)) = on_their_way.recv().await {
            sleep_until(due).await;
            back.write_all(&frame).await.ok()?;
        }
        Some(())
    });
    let pongs = parking_lot::Mutex::new(Vec::new());
    let other_frames = async {
        loop {
            sleep(Duration::from_millis(20)).await;
            if *ticking.borrow() == Line::Late {
                sent.send((Instant::now(), vec![0, 0, 0, 0xee, 0, 0, 0, 0, 0])).ok()?;
            } else if let Some(pong) = pongs.lock().pop() {
                sent.send((Instant::now(), pong)).ok()?;
            }
        }
    };
    let frames = async {
        loop {
            let mut frame = vec![0; 9];
            replies.read_exact(&mut frame).await.ok()?;
            frame.resize(9 + usize::from(u16::from_be_bytes([frame[1], frame[2]])), 0);
            replies.read_exact(&mut frame[9..]).await.ok()?;
            let state = *line.wait_for(|it| !is_old || *it != Line::Forgotten).await.ok()?;
            let delay = if let Line::Far(delay) = state { delay } else { Duration::ZERO };
            if state != Line::Late || frame[3] != PING {
                sent.send((Instant::now() + delay, frame)).ok()?;
            } else {
                pongs.lock().push(frame);
            }
        }
    };
    tokio::select! { end = other_frames => end, end = frames => end }
}

#[tokio::test]
async fn a_call_is_kept_while_its_gateways_bytes_keep_coming() {
    let (mut rig, line) = start().await;
    let wallet = rig.wallet(1).await;
    line.send_replace(Line::Late);
    let reply = wallet.call("", "late");
    let held = rig.arrival().await;
    sleep(Duration::from_secs(4)).await;
    held.echo().await;
    assert_eq!(outcome(reply).await, (200, "late".into()));
}

#[tokio::test]
async fn a_call_to_a_distant_gateway_is_kept_though_its_pongs_take_seconds() {
    let (mut rig, line) = start().await;
    let wallet = rig.wallet(1).await;
    let delay = Duration::from_secs(3);
    line.send_replace(Line::Far(delay));
    // Until its first slow pong, the relay cannot tell it from a frozen one.
    sleep(4 * delay).await;
    let reply = wallet.call("", "far");
    let held = rig.arrival().await;
    sleep(3 * delay).await;
    held.echo().await;
    assert_eq!(outcome(reply).await, (200, "far".into()));
}

#[tokio::test]
async fn a_silent_connection_is_replaced_long_before_its_calls_are_given_up() {
    let (mut rig, line) = start().await;
    let wallet = rig.wallet(1).await;
    let mut links = std::collections::BTreeSet::new();
    while links.len() < 4 {
        links.insert(rig.way(&wallet, "", false).await.1);
    }
    let begun = wallet.call("", "long");
    let mut stream = rig.arrival().await.begin_reply();
    let mut body = soon(begun).await.unwrap().into_body();

    line.send_replace(Line::Forgotten);
    rig.provider.lock().deposit(1);
    let heads = rig.provider.lock().heads.clone();
    until("the root is shown", async || wallet.get(api::HEADS_PATH).await == Ok(heads.clone()))
        .await;
    line.send_replace(Line::Clear);
    stream.send_data("whole".into(), true).unwrap();
    assert_eq!(read(&mut body).await.unwrap(), b"whole");
}

#[tokio::test]
async fn an_address_gets_no_turn_back_until_the_gateway_has_caught_up() {
    let two = NonZeroUsize::new(2).unwrap();
    let mut rig = Rig::with(1, |config| config.calls_per_address = two).await;
    rig.provider.lock().behind = Some(Vec::new());
    let wallet = rig.wallet(1).await;
    let _first = wallet.call("", "first");
    let _unanswered = rig.arrival().await;
    let second = wallet.call("", "second");
    tokio::select! {
        (status, _) = outcome(second) => assert_eq!(status, 429),
        _ = rig.arrival() => panic!("the gateway was sent more"),
    }
    rig.provider.lock().behind = None;
    rig.way(&wallet, "", false).await;
}

#[tokio::test]
async fn calls_do_not_pile_up_in_front_of_a_gateway_that_is_behind_with_its_reading() {
    let (mut rig, line) = start().await;
    let wallet = rig.wallet(1).await;
    let mut call = async || {
        let mut reply = std::pin::pin!(outcome(wallet.call("", "call")));
        tokio::select! {
            refusal = &mut reply => return refusal,
            arrival = rig.arrival() => arrival.echo().await,
        }
        reply.await
    };
    line.send_replace(Line::Late);
    soon(async { while !call().await.1.contains("gateways have no room") {} }).await;
    line.send_replace(Line::Clear);
    until("calls are taken again", async || call().await.0 == 200).await;
}
