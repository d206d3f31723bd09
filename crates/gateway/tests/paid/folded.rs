//! A busy gateway folds a stream's events. Its callers must get what a quiet one's do, for the same charge.

use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_mux::Stream;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket};

use crate::client::{CHAT, Call, Reply, read_until, send_raw};
use crate::resumed::{Turns, crowd, usage};
use crate::rig::{BACKEND_KEY, Rig, soon};
use crate::script::{STREAM_HEAD, Stage, ending, event, read_request};
use crate::sealed::Link;

const PATHS: [&str; 3] = [CHAT, "/v1/messages", "/v1/responses"];

/// The frames of an answer. Most are one token, and every ninth is something that must not be taken for one.
fn frames(request: &str) -> Vec<String> {
    let has = |word| request.contains(word);
    let token = |number: usize, text: &str| match () {
        () if has("/v1/messages") => {
            let delta = json!({"type": "text_delta", "text": text});
            let spaces = " ".repeat(number % 5);
            format!(
                "event: content_block_delta\ndata: {{\"index\":0,\"delta\":{delta}{spaces}}}\n\n"
            )
        }
        () if has("/v1/responses") => event(json!({
            "type": "response.output_text.delta", "item_id": "msg_1", "delta": text, "sequence_number": number,
        })),
        () => event(json!({
            "choices": [{"delta": {"content": text}}], "created": 1_799_000_090 + number / 8, "usage": null,
        })),
    };
    let mut frames = Vec::new();
    for number in 0..if has("overrun") { 200 } else { 90 } {
        let usual = token(number, [" one", " two words", "\n", "é", "\",\""][number % 5]);
        match (number % 9, number / 9) {
            (8, 2) => frames.push(token(number, BACKEND_KEY)),
            (8, 3) => frames.push(token(number, "")),
            (8, 4) => frames.extend([usual[..30].into(), usual[30..].into()]),
            (8, 5) => frames.push(": quietmeter-rest 0\n".to_owned() + &usual),
            (8, 6) => frames.push(usual.repeat(12)),
            (8, 7) => frames.push(token(number, &"long ".repeat(5))),
            _ => frames.push(usual),
        }
    }
    frames.extend(has("whole").then(|| ending(usage(90))));
    frames
}

/// Serves those in HTTP/1.1 or HTTP/2, and returns its URL.
async fn backend(scheme: &'static str) -> String {
    const PACE: Duration = Duration::from_millis(8);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    let answer = async |mut stream: Stream| {
        let mut body = Vec::new();
        while stream.read(&mut body).await? {}
        stream.send_fields(
            [(":status", &b"200"[..]), ("content-type", b"text/event-stream")],
            false,
        )?;
        for frame in frames(str::from_utf8(&body).unwrap()) {
            stream.send(frame.as_bytes(), false).await?;
            tokio::time::sleep(PACE).await;
        }
        stream.send(&[], true).await
    };
    let serve = move |mut socket: tokio::net::TcpStream| async move {
        socket.set_nodelay(true).unwrap();
        if scheme == "h2c" {
            let (idle, silence) = (Duration::MAX, Duration::from_secs(600));
            let settings = quietmeter_mux::Settings {
                streams: 99,
                window: 65_535,
                idle,
                silence,
                gather: Duration::ZERO,
            };
            let accept = |_, stream| _ = tokio::spawn(answer(stream));
            return quietmeter_mux::serve(
                socket,
                Vec::new(),
                settings,
                std::future::pending(),
                accept,
            )
            .await;
        }
        let request = read_request(&mut socket).await;
        for frame in [STREAM_HEAD.into()].into_iter().chain(frames(&request)) {
            _ = socket.write_all(frame.as_bytes()).await;
            tokio::time::sleep(PACE).await;
        }
    };
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket));
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn folded_events_are_tagged_masked_kept_and_charged_as_others_are() {
    let (rig, plain) = Rig::start().await;
    let _crowd = crowd(&rig, &plain).await;
    let deaf = TcpSocket::new_v4().unwrap();
    deaf.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for scheme in ["h2c", "http"] {
        // With two servers, an item's id gets a tag. The second never takes a connection.
        let urls = [backend(scheme).await, format!("{scheme}://{}", deaf.local_addr().unwrap())];
        let servers = urls.map(|url| Backend::new(&url, Some(BACKEND_KEY.into())).unwrap());
        let pool = BackendPool {
            check_period: Duration::from_hours(1),
            ..BackendPool::new("default", servers.into())
        };
        let gateway = &rig.gateway_to(vec![pool], |_| ()).await;
        let link = Link::to(gateway).await;
        let key = link.key(&rig).await;
        let fares_alike = async |(path, end): (&str, &str)| {
            let request = Call::model(path, &format!("{path} {end}"), true);
            // A caller in HTTP/1.1 stays with its task, where nothing is folded.
            let (quiet, (call, mut turns)) =
                (rig.pay(request.clone()), Turns::of(&rig, gateway, request));
            let (quiet, busy) = tokio::join!(quiet.to(gateway), link.call(&key, &call));
            assert_eq!(rig.charge(&busy), rig.charge(&quiet), "{scheme} {path} {end}");
            // A tag has its call's salt.
            let [busy_text, quiet_text] =
                [&busy, &quiet].map(Reply::body_without_ticket).map(|text| {
                    let id = text.split('"').find(|it| it.starts_with("msg_1"));
                    text.replace(id.unwrap_or("msg_1"), "an id")
                });
            assert_eq!(busy_text, quiet_text);
            assert!(
                busy.body.len() > 4000
                    && !busy.body.contains(BACKEND_KEY)
                    && !busy.body.contains("msg_1\"")
            );
            let again = turns.next(quietmeter_protocol::api::RESUME_PATH, 3001).to(gateway).await;
            assert_eq!(again.body, busy.body[3001..]);
        };
        join_all(
            PATHS
                .into_iter()
                .flat_map(|it| ["whole", "cut", "overrun"].map(|end| (it, end)))
                .map(fares_alike),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowded_gateway_has_a_backend_in_http_1_close_behind_each_stream() {
    let Stage { rig, gateway, listener } = &Stage::start("").await;
    let mut open = Vec::new();
    for (calls, is_stream, closes) in
        [(10, true, false); 99].into_iter().chain([(10, false, false), (1, true, true)])
    {
        let call = async |_| {
            let caller =
                send_raw(gateway, &rig.pay(Call::model(CHAT, "", is_stream)).bytes()).await;
            let (mut backend, _) = soon(listener.accept()).await.unwrap();
            let head = read_until(&mut backend, "\r\n\r\n").await;
            assert_eq!(head.contains("connection: close"), closes, "{head}");
            (caller, backend)
        };
        open.extend(join_all((0..calls).map(call)).await);
    }
}
