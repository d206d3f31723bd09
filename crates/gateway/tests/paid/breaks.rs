//! Answers at a gateway that is short of memory or disk, and who pays when one breaks off.

use std::time::Duration;

use futures_util::future::join_all;
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use quietmeter_gateway::{Backend, BackendPool, Config};
use quietmeter_protocol::RESUME_TIME;
use quietmeter_protocol::api::{AWAIT_PATH, RESUME_PATH, STOP_PATH};
use quietmeter_testkit::until;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::client::{CHAT, Call, read_until, send_raw};
use crate::parked::{dir_of, on_a_copy_of};
use crate::resumed::{Turns, first, usage};
use crate::rig::{BASE_FEE, soon};
use crate::script::{STREAM_HEAD, Stage, ending, event};

const MIB: usize = 1 << 20;
const PRICE: u64 = 2_000_000;
/// A gateway with this has room for one [`long_answer`], and not for two.
const SMALL: usize = 24 * MIB;

async fn stage(change: impl FnOnce(&mut Config)) -> Stage {
    let Stage { rig, gateway, listener } =
        Stage::start("[[routes]]\npath = '/film'\napi = 'per-call'\nprice = '$0.002'").await;
    gateway.stop().await;
    Stage { gateway: rig.gateway_to(pool_at(&listener), change).await, rig, listener }
}

fn pool_at(listener: &TcpListener) -> Vec<BackendPool> {
    let backend = Backend::new(&format!("http://{}", listener.local_addr().unwrap()), None);
    let pool = BackendPool::new("default", vec![backend.unwrap()]);
    vec![BackendPool { check_period: Duration::from_hours(1), ..pool }]
}

/// No two parts of it are alike.
fn text(bytes: usize) -> String {
    (0..bytes / 8).map(|at| format!("{at:07} ")).collect()
}

fn long_answer() -> String {
    json!({"choices": [text(5_750_000)], "usage": usage(7)}).to_string()
}

fn head(label: &str, length: usize) -> String {
    format!(
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-type: {label}\r\ncontent-length: {length}\r\n\r\n"
    )
}

fn film() -> Call {
    Call::post("/film", "film").with("te", "trailers")
}

/// The start of the reply, on a connection whose kernel takes little.
async fn narrowly(stage: &Stage, call: &Call) -> Response<Incoming> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    call.over(socket.connect(stage.gateway.address.parse().unwrap()).await.unwrap()).await
}

/// Plays a backend that gives up once it has waited so long. Returns whether it has sent all.
async fn answer(stage: &Stage, reply: &str, patience: Duration) -> bool {
    let mut socket = stage.request().await.0;
    for piece in reply.as_bytes().chunks(1 << 16) {
        if timeout(patience, socket.write_all(piece)).await.is_err() {
            return false;
        }
    }
    true
}

async fn rest_of(reply: Response<Incoming>) -> String {
    let body = soon(reply.into_body().collect()).await.unwrap();
    String::from_utf8(body.to_bytes().into()).unwrap()
}

async fn charge_of(stage: &Stage, call: &Call) -> u64 {
    stage.rig.charge(&stage.rig.refund(&stage.gateway, call).await)
}

fn paid(Stage { rig, gateway, .. }: &Stage, call: Call) -> (Call, Turns) {
    Turns::of(rig, gateway, call)
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_replies_that_outgrow_memory_wait_on_the_disk_and_keep_their_connections() {
    let (stage, body) = (&stage(|it| it.memory = SMALL).await, long_answer());
    let (reply, mut stalled) = (head("application/json", body.len()) + &body, Vec::new());
    for trails in [true, false, true, false, true, true] {
        let call = Call::chat("hi");
        let (call, _) = paid(stage, if trails { call.with("te", "trailers") } else { call });
        let (begun, _) = tokio::join!(narrowly(stage, &call), answer(stage, &reply, Duration::MAX));
        stalled.push((begun, call));
    }
    for (begun, call) in stalled {
        assert!(rest_of(begun).await == body && charge_of(stage, &call).await > BASE_FEE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_replies_that_have_no_connection_and_outgrow_memory_are_all_resumed() {
    let (stage, body) = (&stage(|it| it.memory = SMALL).await, long_answer());
    let reply = head("application/json", body.len()) + &body;
    let mut waiting = Vec::new();
    for _ in 0..4 {
        let (call, turns) = paid(stage, Call::chat("hi").with("te", "trailers"));
        let lost = send_raw(&stage.gateway, &call.bytes()).await;
        waiting.push((stage.request().await.0, (drop(lost), turns).1));
    }
    let (mut backends, turns): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
    soon(join_all(
        backends.iter_mut().map(async |it| it.write_all(reply.as_bytes()).await.unwrap()),
    ))
    .await;
    // For longer than one of this size may stand still.
    sleep(Duration::from_secs(6)).await;
    let resume = async |mut turns: Turns| {
        let rest = turns.next(AWAIT_PATH, 0).to(&stage.gateway).await;
        assert!(rest.body == body && stage.rig.charge(&rest) > BASE_FEE);
    };
    join_all(turns.into_iter().map(resume)).await;
}

/// It would otherwise be charged after ten minutes, with its rest in a file that no repeat can reach.
#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_its_row_has_no_room_for_is_parked_whole_once_its_caller_stays_away() {
    let (stage, body) = (&stage(|it| it.memory = SMALL).await, long_answer());
    let film = (film(), "video/mp4", text(20 * MIB));
    let mut left = Vec::new();
    for (call, label, body) in
        [(Call::chat("hi").with("te", "trailers"), "application/json", body), film]
    {
        let (call, turns) = paid(stage, call);
        let lost = send_raw(&stage.gateway, &call.bytes()).await;
        let mut backend = (stage.request().await.0, drop(lost)).0;
        sleep(Duration::from_millis(200)).await;
        soon(backend.write_all((head(label, body.len()) + &body).as_bytes())).await.unwrap();
        left.push((call, turns, body));
    }
    for (call, mut turns, body) in left {
        assert!(charge_of(stage, &call).await > BASE_FEE);
        let whole = async || {
            let later = on_a_copy_of(&stage.rig, &dir_of(&stage.rig, &stage.gateway)).await;
            turns.next(RESUME_PATH, 0).to(&later).await.body == body
        };
        until("it is on the disk", whole).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_disk_whole_replies_keep_their_memory_and_the_next_waits_and_later_calls_are_refused()
 {
    let stage = &stage(|it| (it.memory, it.data_dir) = (SMALL, None)).await;
    let body = long_answer();
    let reply = head("application/json", body.len()) + &body;
    let [one, two, next, later] =
        [(); 4].map(|()| paid(stage, Call::chat("hi").with("te", "trailers")).0);
    // The second may overdraw.
    let mut stalled = Vec::new();
    for call in [one, two] {
        stalled.push(tokio::join!(narrowly(stage, &call), answer(stage, &reply, Duration::MAX)).0);
    }
    let slow = async {
        // Beyond the wait of any other for memory.
        sleep(Duration::from_secs(22)).await;
        assert_eq!(later.to(&stage.gateway).await.refusal(), "503 overloaded");
        join_all(stalled.into_iter().map(rest_of)).await
    };
    let served = async |call: &Call| {
        tokio::join!(call.to(&stage.gateway), answer(stage, &reply, Duration::MAX)).0
    };
    let (slow, next) = tokio::join!(slow, served(&next));
    assert!(slow == [&*body, &body] && next.body == body && served(&later).await.body == body);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_no_disk_reads_ahead_costs_the_share_that_was_sent_and_no_less() {
    let (stage, length) = (&stage(|it| it.data_dir = None).await, 64 * MIB);
    let ((call, _), reply) = (paid(stage, film()), head("video/mp4", length) + &text(length));
    let read = async {
        let mut begun = narrowly(stage, &call).await;
        (first(length / 4, begun.body_mut()).await, begun).1
    };
    let (mut begun, is_whole) = tokio::join!(read, answer(stage, &reply, Duration::from_secs(8)));
    let got = length / 4 + first(usize::MAX, begun.body_mut()).await.len();
    let paid_for = (charge_of(stage, &call).await - BASE_FEE) * length as u64 / PRICE;
    assert!(!is_whole && (paid_for as usize).abs_diff(got) < MIB, "{paid_for} for {got}");
}

/// Its backend has a limit on the whole time, and would otherwise give away all that was sent within that.
#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_has_outlasted_the_spill_pays_its_share_of_a_later_break() {
    let (stage, piece) = (&stage(|_| {}).await, text(MIB));
    let ((call, _), (has_waited, waited)) = (paid(stage, film()), tokio::sync::oneshot::channel());
    let backend = async {
        let (mut socket, mut has_waited) = (stage.request().await.0, Some(has_waited));
        socket.write_all(head("video/mp4", 400 * MIB).as_bytes()).await.unwrap();
        for at in 0..300 {
            let mut write = std::pin::pin!(socket.write_all(piece.as_bytes()));
            if timeout(Duration::from_secs(3), &mut write).await.is_err() {
                has_waited.take_if(|_| at >= 128).map(|it| it.send(()));
                write.await.unwrap();
            }
        }
    };
    let read = async {
        let mut begun = narrowly(stage, &call).await;
        waited.await.unwrap();
        while let Some(Ok(_)) = soon(begun.body_mut().frame()).await {}
    };
    tokio::join!(backend, read);
    assert_eq!(charge_of(stage, &call).await, BASE_FEE + PRICE / 4 * 3);
}

/// So many events, of which each has a kilobyte.
fn events(count: usize) -> String {
    let delta = |at| json!({"choices": [{"index": 0, "delta": {"content": "word"}}], "pad": format!("{at:>999}")});
    (0..count).map(|at| event(delta(at))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_models_stream_is_read_ahead_for_a_caller_that_pauses_and_a_stop_pays_for_that_work() {
    let (stage, count) = (&stage(|_| {}).await, 24_000);
    let request = json!({"model": "sim", "stream": true, "max_tokens": count, "messages": []});
    let (sent, mut charges) = (events(count), Vec::new());
    let reply = [STREAM_HEAD, &sent, &ending(usage(count))].concat();
    for stops in [false, true] {
        let (call, mut turns) = paid(stage, Call::post(CHAT, request.to_string()));
        let (begun, is_whole) =
            tokio::join!(narrowly(stage, &call), answer(stage, &reply, Duration::from_secs(20)));
        assert!(is_whole, "its backend has had to wait");
        match stops {
            true => _ = turns.next(STOP_PATH, 0).to(&stage.gateway).await,
            false => assert!(rest_of(begun).await.starts_with(&sent)),
        }
        charges.push(charge_of(stage, &call).await);
    }
    assert!(charges[1] >= charges[0] / 5 * 4, "{charges:?}");
}

/// A line can hold megabytes that have been sent and have not arrived.
#[tokio::test(flavor = "multi_thread")]
async fn bytes_on_their_way_that_memory_cannot_keep_are_resumed_from_the_disk_or_not_charged() {
    for has_a_disk in [true, false] {
        let stage = &stage(|it| {
            (it.memory, it.data_dir) = (8 * MIB, it.data_dir.take().filter(|_| has_a_disk))
        })
        .await;
        let (body, (call, mut turns)) = (text(12 * MIB), paid(stage, film()));
        let (early, late) = body.split_at(6 * MIB);
        let (_line, mut backend) = tokio::join!(
            async {
                let mut begun = narrowly(stage, &call).await;
                (first(early.len(), begun.body_mut()).await, begun)
            },
            async {
                let mut backend = stage.request().await.0;
                backend
                    .write_all((head("video/mp4", body.len()) + early).as_bytes())
                    .await
                    .unwrap();
                backend
            }
        );
        sleep(Duration::from_secs(2)).await;
        let resume = turns.next(RESUME_PATH, 1000);
        if has_a_disk {
            let (rest, _) =
                tokio::join!(resume.to(&stage.gateway), backend.write_all(late.as_bytes()));
            assert!(rest.body == body[1000..] && stage.rig.charge(&rest) == BASE_FEE + PRICE);
        } else {
            assert_eq!(resume.to(&stage.gateway).await.refusal(), "410 answer_gone");
            turns.next(STOP_PATH, 0).to(&stage.gateway).await;
            assert!(charge_of(stage, &call).await <= BASE_FEE + PRICE / 2);
        }
    }
}

/// A download that is half way, and its backend's end.
async fn half_a_film(stage: &Stage, call: &Call) -> (TcpStream, TcpStream) {
    let mut line = send_raw(&stage.gateway, &call.bytes()).await;
    let mut backend = stage.request().await.0;
    backend.write_all((head("video/mp4", 999) + "half").as_bytes()).await.unwrap();
    read_until(&mut line, "half").await;
    (line, backend)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_whose_caller_has_closed_its_line_is_not_charged_before_its_end() {
    let stage = &stage(|_| {}).await;
    let (call, _) = paid(stage, film());
    let (line, backend) = half_a_film(stage, &call).await;
    drop(line);
    sleep(RESUME_TIME + Duration::from_secs(3)).await;
    drop(backend);
    assert_eq!(charge_of(stage, &call).await, BASE_FEE);
}

/// From now on its kernel drops every packet, as a machine without power does.
#[cfg(target_os = "linux")]
fn vanish(socket: &TcpStream) {
    const RETURN: u16 = 6;
    socket2::SockRef::from(socket)
        .attach_filter(&[socket2::SockFilter::new(RETURN, 0, 0, 0)])
        .unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_download_costs_its_price_unless_its_backends_machine_has_vanished() {
    let stage = &stage(|_| {}).await;
    for (has_vanished, price) in [(false, PRICE), (true, 0)] {
        let (call, mut turns) = paid(stage, film());
        let (_line, backend) = half_a_film(stage, &call).await;
        has_vanished.then(|| vanish(&backend));
        turns.next(STOP_PATH, 0).to(&stage.gateway).await;
        assert_eq!(charge_of(stage, &call).await, BASE_FEE + price);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_call_whose_head_is_not_acknowledged_moves_to_another_connection() {
    let stage = &stage(|it| it.threads = 1).await;
    let body = json!({"choices": [{}], "usage": usage(7)}).to_string();
    let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut kept = Vec::new();
    for _ in 0..2 {
        let call = stage.rig.pay(Call::chat("hi"));
        let (got, ()) = tokio::join!(call.to(&stage.gateway), async {
            kept.push(stage.request().await.0);
            let socket = kept.last_mut().unwrap();
            socket.write_all(reply.as_bytes()).await.unwrap();
            vanish(socket);
        });
        assert_eq!(got.body, body);
    }
}
