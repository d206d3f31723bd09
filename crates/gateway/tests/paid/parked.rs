//! Answers that outlive their gateways, and replies that outlast their callers' pauses.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_protocol::api::{RESUME_PATH, STOP_PATH};
use quietmeter_testkit::until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::client::{CHAT, Call, read_until, send_raw};
use crate::resumed::{Turns, beside, name_of};
use crate::rig::{BACKEND_KEY, BASE_FEE, Node, Rig, soon};
use crate::script::{Stage, ok};
use crate::sealed::Link;

static PIECE: [u8; 1 << 16] = [b'x'; 1 << 16];

pub fn dir_of(rig: &Rig, gateway: &Node) -> PathBuf {
    rig.files.path().join(name_of(gateway))
}

pub fn parked_in(dir: &Path) -> Vec<u8> {
    let files = std::fs::read_dir(dir.join("parked")).unwrap();
    files.flat_map(|it| std::fs::read(it.unwrap().path()).unwrap()).collect()
}

/// A gateway that has nothing but what `dir` holds now, as after a power cut. It has no backend.
pub async fn on_a_copy_of(rig: &Rig, dir: &Path) -> Node {
    let copy = rig.files.path().join(format!("copy-{}", rand::random::<u64>()));
    std::fs::create_dir_all(copy.join("parked")).unwrap();
    for file in std::fs::read_dir(dir.join("parked")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), copy.join("parked").join(file.file_name())).unwrap();
    }
    let pool = BackendPool::new("default", vec![Backend::new("http://127.0.0.1:1", None).unwrap()]);
    rig.gateway_to(vec![pool], |config| {
        (config.data_dir, config.peers) = (Some(copy), tokio::sync::watch::channel(Vec::new()).1)
    })
    .await
}

/// A connection whose kernel takes little.
async fn narrow(gateway: &Node) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(8 << 10).unwrap();
    socket.connect(gateway.address.parse().unwrap()).await.unwrap()
}

fn job() -> Call {
    Call::post("/echo", "job").with("te", "trailers")
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_a_proxy_has_taken_is_on_two_disks_and_one_that_has_arrived_is_on_none() {
    let (rig, owner) = Rig::start().await;
    let heir = beside(&rig, &owner).await;
    let dirs = [&owner, &heir].map(|it| dir_of(&rig, it));
    // Each connection's next request follows the answer. Only the wallet's own shows that it has arrived.
    let mut answers = Vec::new();
    for hop in ["te", "keep-alive"] {
        let request = Call::post("/echo", "a marked answer").with("te", "trailers");
        let (call, turns) = Turns::of(&rig, &owner, request.with("connection", hop));
        let mut socket = send_raw(&owner, &call.bytes()).await;
        read_until(&mut socket, "\r\n0\r\n").await;
        socket.write_all(Call::get("/v1/models").bytes().as_bytes()).await.unwrap();
        answers.push((call, turns, socket));
    }
    until("both have it", async || dirs.iter().all(|it| parked_in(it).len() > 4096)).await;
    sleep(Duration::from_secs(1)).await;
    let (call, mut turns, _) = answers.pop().unwrap();
    for dir in &dirs {
        let (bytes, token) = (parked_in(dir), turns.0.token.0);
        assert_eq!(bytes.len() / 4096, 1, "the other answer has arrived");
        assert!(!bytes.windows(8).any(|it| it == b"a marked" || it == &token[..8]));
        let later = on_a_copy_of(&rig, dir).await;
        let reply = turns.next(RESUME_PATH, 2).to(&later).await;
        assert_eq!(reply.body, "marked answer");
        assert_eq!(reply.ticket(), rig.refund(&later, &call).await.ticket());
        assert_eq!(turns.next(STOP_PATH, 0).to(&later).await.ticket(), reply.ticket());
        assert_eq!(answers[0].1.next(RESUME_PATH, 0).to(&later).await.status, 503);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_is_parked_if_its_connection_only_closes_as_a_tunnels_does() {
    let (rig, gateway) = Rig::start().await;
    let (call, mut turns) = Turns::of(&rig, &gateway, job().with("connection", "te"));
    read_until(&mut send_raw(&gateway, &call.bytes()).await, "\r\n0\r\n").await;
    let dir = dir_of(&rig, &gateway);
    until("it is parked", async || parked_in(&dir).len() > 4096).await;
    assert_eq!(turns.next(RESUME_PATH, 0).to(&on_a_copy_of(&rig, &dir).await).await.body, "job");
}

/// A known issue: it is lost if both machines fail now.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "no disk has it")]
async fn an_answer_that_only_a_relay_or_a_proxy_has_is_parked_before_it_is_charged() {
    let (rig, gateway) = Rig::start().await;
    let reply = Turns::of(&rig, &gateway, job()).0.to(&gateway).await;
    let parked = parked_in(&dir_of(&rig, &gateway));
    assert!(rig.charge(&reply) > BASE_FEE);
    assert!(!parked.is_empty(), "it is charged, and no disk has it");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_with_no_link_is_parked_before_it_is_charged() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let stream = Call::model(CHAT, "hi", true).with("quietmeter-ticket", "last");
    let events = crate::script::token() + &crate::script::ending(crate::resumed::usage(1));
    for (request, label, body) in
        [(job(), "text/csv", "a,b\n"), (stream, "text/event-stream", &events)]
    {
        let (call, mut turns) = Turns::of(rig, gateway, request);
        let lost = send_raw(gateway, &call.bytes()).await;
        let (mut backend, _) = stage.request().await;
        drop(lost);
        sleep(Duration::from_millis(200)).await;
        backend.write_all(ok(label, body).as_bytes()).await.unwrap();
        drop(backend);
        assert!(rig.charge(&rig.refund(gateway, &call).await) > BASE_FEE);
        let later = on_a_copy_of(rig, &dir_of(rig, gateway)).await;
        let reply = turns.next(RESUME_PATH, 0).to(&later).await;
        let lines = reply.body.split_inclusive('\n').filter(|it| !it.starts_with(": quietmeter"));
        assert!(
            lines.collect::<String>().ends_with(&body[body.len().saturating_sub(14)..]),
            "{reply:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_gateway_that_stops_parks_its_answers_for_its_next_process() {
    let (rig, gateway) = Rig::start().await;
    let ((call, mut turns), dir) = (Turns::of(&rig, &gateway, job()), dir_of(&rig, &gateway));
    call.to(&gateway).await;
    gateway.stop().await;
    assert_eq!(turns.next(RESUME_PATH, 0).to(&on_a_copy_of(&rig, &dir).await).await.body, "job");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_only_the_gateways_kernel_has_is_not_charged_until_it_is_parked() {
    let (rig, gateway) = Rig::start().await;
    let text = "0123456789".repeat(4000);
    let (call, mut turns) =
        Turns::of(&rig, &gateway, Call::post("/echo", &text).with("te", "trailers"));
    let mut stalled = narrow(&gateway).await;
    stalled.write_all(call.bytes().as_bytes()).await.unwrap();
    soon(stalled.read_u8()).await.unwrap();
    assert!(rig.charge(&rig.refund(&gateway, &call).await) > BASE_FEE);
    let later = on_a_copy_of(&rig, &dir_of(&rig, &gateway)).await;
    assert!(turns.next(RESUME_PATH, 0).to(&later).await.body == text);
}

/// Sends up to so many pieces. It gives up after `lasts`, or when it has waited for `patience`.
async fn download(stage: &Stage, pieces: usize, lasts: Duration, patience: Duration) {
    let ((mut socket, _), began) = (stage.request().await, Instant::now());
    let head = format!(
        "HTTP/1.1 200 OK\r\ncontent-type: video/mp4\r\ncontent-length: {}\r\n\r\n",
        pieces << 16
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    for at in 0..pieces {
        let piece = [&at.to_le_bytes()[..], &PIECE[8..]].concat();
        if began.elapsed() > lasts || timeout(patience, socket.write_all(&piece)).await.is_err() {
            return;
        }
    }
}

/// Checks what comes, after a `pause` and at a `pace` for each 64 KiB. Returns how many of those came.
async fn fetch(stage: &Stage, call: &Call, pause: impl Future, pace: Duration) -> usize {
    let (mut reply, mut rest, mut pieces) = (call.begin(&stage.gateway).await, Vec::new(), 0usize);
    pause.await;
    while let Some(Ok(frame)) = soon(reply.body_mut().frame()).await {
        rest.extend_from_slice(&frame.into_data().unwrap_or_default());
        while rest.len() >= PIECE.len() {
            assert!(rest[..8] == pieces.to_le_bytes() && rest[8..PIECE.len()] == PIECE[8..]);
            rest.drain(..PIECE.len());
            pieces += 1;
            if !pace.is_zero() {
                sleep(pace).await;
            }
        }
    }
    pieces
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backend_that_dies_during_a_long_download_is_not_its_steady_readers_fault() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let (call, _) = Turns::of(rig, gateway, job());
    let backend = download(stage, 1 << 20, Duration::from_secs(8), Duration::MAX);
    let (pieces, ()) =
        tokio::join!(fetch(stage, &call, async {}, Duration::from_millis(5)), backend);
    assert!(pieces > 0 && rig.charge(&rig.refund(gateway, &call).await) == BASE_FEE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backend_that_will_not_wait_is_read_on_and_only_a_pause_past_the_spill_is_charged() {
    let pause = async |pieces: usize| {
        let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
        let (call, _) = Turns::of(rig, gateway, job());
        let (has_ended, ended) = tokio::sync::oneshot::channel::<()>();
        let backend = async {
            (download(stage, pieces, Duration::MAX, Duration::from_secs(12)).await, drop(has_ended))
        };
        let got = tokio::join!(fetch(stage, &call, ended, Duration::ZERO), backend).0;
        (got, rig.charge(&rig.refund(gateway, &call).await) > BASE_FEE)
    };
    let (short, (got, is_charged)) = tokio::join!(pause(999), pause(9999));
    assert_eq!(short, (999, true));
    assert!((2048..9999).contains(&got) && is_charged, "{got}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_answer_that_its_backend_breaks_off_ends_with_no_reset_and_no_last_chunk() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let (link, (call, mut turns)) = (Link::to(gateway).await, Turns::of(rig, gateway, job()));
    let key = link.key(rig).await;
    let (first, ()) = tokio::join!(link.begin(&key, &call), async {
        let begun = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n5\r\nhalf\n\r\n";
        stage.request().await.0.write_all(begun).await.unwrap();
    });
    let check = async |(body, mut reader): (_, quietmeter_seal::ReplyReader)| {
        let parts = reader.feed(&crate::sealed::whole(body).await).unwrap();
        assert!(parts.last() == Some(&quietmeter_seal::Part::Body(b"half\n".into())));
        assert!(reader.finish().is_err());
    };
    check(first).await;
    check(link.begin(&key, &turns.next(RESUME_PATH, 0)).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_body_with_no_length_shows_its_end_before_it_is_settled() {
    let mut stage = Stage::start("").await;
    let link = Link::to(&stage.gateway).await;
    let key = link.key(&stage.rig).await;
    let mut calls = Vec::new();
    for is_resumed in [false, true] {
        let (call, mut turns) = Turns::of(&stage.rig, &stage.gateway, job());
        let (mut reply, backend) = tokio::join!(link.begin(&key, &call), async {
            let (mut backend, _) = stage.request().await;
            backend.write_all(ok("text/csv", "a,b\n").as_bytes()).await.unwrap();
            backend
        });
        if is_resumed {
            reply = link.begin(&key, &turns.next(RESUME_PATH, 0)).await;
        }
        calls.push((reply, backend));
    }
    // No ticket can come now.
    futures_util::future::join_all(stage.rig.stores.drain(..).map(Node::stop)).await;
    for ((mut body, mut reader), backend) in calls {
        drop(backend);
        while !reader.has_the_body() {
            let sealed = soon(body.data()).await.expect("only the last chunk has its end");
            reader.feed(&sealed.unwrap()).unwrap();
        }
    }
}

/// The next request of a proxy may pass for its caller's.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_was_confirmed_by_mistake_comes_back_from_the_disk_of_a_busy_gateway() {
    let (rig, _) = Rig::start().await;
    let backend =
        Backend::new(&format!("http://{}", rig.backend.address), Some(BACKEND_KEY.into()));
    let (dir, pool) =
        (rig.files.path().join("busy"), BackendPool::new("a", vec![backend.unwrap()]));
    std::fs::create_dir(&dir).unwrap();
    let gateway = &rig
        .gateway_to(vec![pool], |it| (it.memory, it.data_dir) = (32 << 20, Some(dir.clone())))
        .await;
    let is_nameless = |it: std::fs::DirEntry| {
        let file = std::fs::read_link(it.path()).unwrap_or_default();
        file.parent() == Some(&dir) && !file.exists()
    };
    let open_files = || std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let began = Instant::now();
    // Long answers take the spare room, and the short one that follows each is confirmed.
    loop {
        let long = Turns::of(&rig, gateway, Call::post("/echo", "x".repeat(1 << 20))).0;
        assert_eq!(long.to(gateway).await.status, 200);
        let (call, mut turns) = Turns::of(&rig, gateway, job().with("connection", "te"));
        let mut socket = send_raw(gateway, &call.bytes()).await;
        read_until(&mut socket, "\r\n0\r\n").await;
        socket.write_all(Call::get("/v1/models").bytes().as_bytes()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        if open_files().any(is_nameless) {
            let reply = turns.next(RESUME_PATH, 1).to(gateway).await;
            assert_eq!(reply.body, "ob");
            return assert_eq!(reply.ticket(), rig.refund(gateway, &call).await.ticket());
        }
        assert!(began.elapsed() < Duration::from_secs(120), "nothing was stowed");
    }
}
