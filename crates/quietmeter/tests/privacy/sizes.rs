//! All that a relay sees of two streams is the same, whatever the lengths of their tokens (R6).

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::stream::poll_fn;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{CHAT, chat};
use quietmeter_wallet::{Request, Setup, Wallet};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::spy::{Exchange, Manner, Spy};
use crate::{common, fund};

/// Takes the events of one answer.
type Script = UnboundedSender<String>;

/// A backend that hands each request's answer to the test to write.
async fn scripted_backend() -> Result<(String, UnboundedReceiver<Script>)> {
    let (listener, (asked, scripts)) =
        (TcpListener::bind("127.0.0.1:0").await?, unbounded_channel());
    let url = format!("http://{}", listener.local_addr()?);
    let answer = Arc::new(move |request: http::Request<Incoming>| {
        let (script, mut events) = unbounded_channel::<String>();
        if request.uri().path() == CHAT {
            drop(asked.send(script));
        }
        let frame = |event| Ok::<_, Infallible>(Frame::data(Bytes::from(event)));
        let body = StreamBody::new(poll_fn(move |cx| events.poll_recv(cx).map(|it| it.map(frame))));
        async {
            request.collect().await?;
            anyhow::Ok(
                http::Response::builder().header("content-type", "text/event-stream").body(body)?,
            )
        }
    });
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (answer, http) = (answer.clone(), hyper::server::conn::http1::Builder::new());
            tokio::spawn(
                http.serve_connection(TokioIo::new(socket), service_fn(move |it| answer(it))),
            );
        }
    });
    Ok((url, scripts))
}

fn event(delta: Value) -> String {
    let choice = json!({"index": 0, "delta": delta, "finish_reason": null});
    let chunk = json!({"id": "chatcmpl-1", "object": "chat.completion.chunk", "model": "sim", "choices": [choice]});
    format!("data: {chunk}\n\n")
}

/// The sizes of a sealed reply's chunks, but for the last. The relay can read those, whatever the frames.
fn chunk_sizes(reply: &[u8]) -> Vec<usize> {
    let (mut rest, mut sizes) = (&reply[16..], Vec::new());
    while let Some(first @ 1..) = rest.first().copied() {
        let number = &rest[..1 << (first >> 6)];
        let size = number[1..]
            .iter()
            .fold(usize::from(first & 0x3f), |sum, it| sum << 8 | usize::from(*it));
        rest = &rest[number.len() + size..];
        sizes.push(size);
    }
    sizes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_sees_the_same_sizes_whatever_the_tokens() -> Result<()> {
    let (backend, mut scripts) = scripted_backend().await?;
    let testbed = common::start(Shape { backend_url: Some(backend), ..Shape::default() }).await;
    let spy = Spy::before(&testbed.urls(NodeRole::Relay)[0], Manner::Unchanged).await?;
    let setup = Setup { relays: vec![spy.url.clone()], ..Setup::new(testbed.gateways()) };
    let wallet = Wallet::init(&testbed.scratch("w"), setup).await?;
    fund(&testbed, &wallet, "1").await?;

    // What the relay saw of one call, and the sizes of its events inside the seal.
    let mut stream = async |lengths: Vec<usize>| {
        let tokens = lengths.iter().map(|length| event(json!({"content": "x".repeat(*length)})));
        let events =
            Vec::from_iter([event(json!({"role": "assistant"}))].into_iter().chain(tokens));
        let prompt = chat(&"y".repeat(lengths.iter().sum())).replacen('{', r#"{"stream":true,"#, 1);
        let request = Request::post(CHAT, prompt)?;
        let mut answer = wallet.call(&request).await?;
        let script = scripts.recv().await.context("the backend has ended")?;
        // The head and each event travel alone, which is the worst case.
        for event in &events {
            script.send(event.clone())?;
            answer.chunk().await?.context("the stream has ended")?;
        }
        script.send("data: [DONE]\n\n".into())?;
        drop(script);
        answer.bytes().await?;
        answer.receipt().await?;
        let seen =
            spy.take().into_iter().filter(Exchange::is_sealed).max_by_key(|it| it.reply.len());
        let Exchange { body, reply_head, reply, .. } = seen.context("nothing was sealed")?;
        let mut sizes = chunk_sizes(&reply);
        assert!(sizes.len() > events.len());
        sizes.truncate(1 + events.len());
        let inside: Vec<_> = events.iter().map(String::len).collect();
        anyhow::Ok(((body.concat().len(), reply_head, sizes), inside))
    };
    let (short, short_inside) = stream(vec![1; 40]).await?;
    for lengths in [Vec::from_iter(1..=40), [1, 12, 2, 80].repeat(10)] {
        let (varied, inside) = stream(lengths).await?;
        assert_eq!(varied, short);
        assert_ne!(inside, short_inside);
    }
    // A known limit, which also shows that sizes are compared.
    let (long, _) = stream([1, 1, 1, 300].repeat(10)).await?;
    assert_ne!(long.2, short.2);
    println!("tokens of 1 to 80 bytes all travel as {} bytes", short.2[2]);
    Ok(())
}
