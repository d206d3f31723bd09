//! Connections: the threads that they are dealt to, and HTTP/1.1 or HTTP/2 on each.
//!
//! Under load this server sends more events than anything else in a cluster handles, on the same
//! cores. So a connection and its calls stay on one thread, and HTTP/2 has one buffer for all of them.

use std::io::{self, Cursor};
use std::sync::Arc;
use std::time::Duration;

use http::Request;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use quietmeter_mux::{Fields, Settings, Stream};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::server::{self, Content, Server};

const BODY_BYTES: usize = 64 << 20;
const DRAIN: Duration = Duration::from_secs(5);
const MULTIPLEXING: Settings = Settings {
    streams: 1000,
    window: 1 << 20,
    idle: Duration::MAX,
    silence: Duration::from_hours(1),
    gather: Duration::ZERO,
};

/// Serves on so many threads until `shutdown`, and then lets running replies finish.
pub(crate) async fn serve(
    server: Arc<Server>,
    listener: std::net::TcpListener,
    threads: usize,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let ended = CancellationToken::new();
    let _ends_the_threads = ended.clone().drop_guard();
    let start = |_| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, ended) = (runtime.handle().clone(), ended.clone().cancelled_owned());
        std::thread::Builder::new()
            .name("backend".into())
            .spawn(move || runtime.block_on(ended))?;
        Ok(handle)
    };
    let threads: Vec<Handle> = (0..threads.max(1)).map(start).collect::<io::Result<_>>()?;
    threads[0].spawn(accept(server, listener, threads.clone(), shutdown)).await?
}

async fn accept(
    server: Arc<Server>,
    listener: std::net::TcpListener,
    threads: Vec<Handle>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let (listener, connections) = (TcpListener::from_std(listener)?, TaskTracker::new());
    for thread in threads.iter().cycle() {
        let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await else { break };
        match accepted.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => {
                let life = converse(server.clone(), socket, shutdown.child_token());
                connections.spawn_on(life, thread);
            }
            // Out of descriptors, most likely. Some will come free.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
    drop(listener);
    connections.close();
    _ = tokio::time::timeout(DRAIN, connections.wait()).await;
    Ok(())
}

async fn converse(
    server: Arc<Server>,
    socket: std::net::TcpStream,
    shutdown: CancellationToken,
) -> Option<()> {
    let (mut socket, mut first) = (TcpStream::from_std(socket).ok()?, [0; 4]);
    _ = socket.set_nodelay(true);
    shutdown.run_until_cancelled(socket.read_exact(&mut first)).await?.ok()?;
    if first == *b"PRI " {
        let accept = |head, stream| _ = tokio::spawn(exchange(server.clone(), head, stream));
        let stop = shutdown.cancelled();
        quietmeter_mux::serve(socket, first.into(), MULTIPLEXING, stop, accept).await;
        return Some(());
    }
    let service = service_fn(|request: Request<Incoming>| async {
        let (head, body) = request.into_parts();
        let body = Limited::new(body, BODY_BYTES).collect().await.map_err(io::Error::other)?;
        io::Result::Ok(server.answer(head, body.to_bytes()).await?.map(server::Body::from))
    });
    let (reading, writing) = socket.split();
    let socket = TokioIo::new(tokio::io::join(Cursor::new(first).chain(reading), writing));
    // Copying an event behind its chunk header is cheaper than a vectored write.
    let connection = http1::Builder::new().writev(false).serve_connection(socket, service);
    let mut connection = std::pin::pin!(connection);
    if shutdown.run_until_cancelled(&mut connection).await.is_none() {
        connection.as_mut().graceful_shutdown();
        _ = connection.await;
    }
    Some(())
}

/// One call in HTTP/2. Giving up resets its stream.
async fn exchange(server: Arc<Server>, head: Fields, mut stream: Stream) -> Option<()> {
    // Boxed, so that an open stream's task is small.
    let content = Box::pin(async {
        let mut body = Vec::new();
        while stream.read(&mut body).await.ok().filter(|_| body.len() <= BODY_BYTES)? {}
        let request = Request::builder().method(head.get(":method")?).uri(head.get(":path")?);
        let headers = head.iter().filter(|(name, _)| !name.starts_with(':'));
        let request = headers.fold(request, |request, (name, value)| request.header(name, value));
        let answer = server.answer(request.body(()).ok()?.into_parts().0, body.into());
        let (reply, body) = unless_closed(&mut stream, answer).await?.ok()?.into_parts();
        let length = match &body {
            Content::Bytes(body) => body.size_hint().exact().map(|length| length.to_string()),
            Content::Events(..) => None,
        };
        let fields = [(":status", reply.status.as_str().as_bytes())].into_iter();
        let headers = reply.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let length = length.as_ref().map(|length| ("content-length", length.as_bytes()));
        stream.send_fields(fields.chain(headers).chain(length), false).ok()?;
        Some(body)
    })
    .await?;
    let mut body = match content {
        Content::Bytes(body) => body,
        Content::Events(play, _running) => return Box::pin(play.on(&mut stream)).await,
    };
    while let Some(frame) = unless_closed(&mut stream, body.frame()).await? {
        let (piece, ends) = (frame.ok()?.into_data().ok()?, body.is_end_stream());
        stream.send(&piece, ends).await.ok().filter(|()| !ends)?;
        tokio::task::consume_budget().await;
    }
    stream.send(&[], true).await.ok()
}

pub(crate) async fn unless_closed<T>(
    stream: &mut Stream,
    work: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        _ = stream.closed() => None,
    }
}
