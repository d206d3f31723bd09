//! Stands before a relay or a gateway, and records the HTTP/2 that passes in each direction.

use std::process::Stdio;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::RecvStream;
use h2::client::SendRequest;
use h2::server::SendResponse;
use http::{HeaderMap, Request, Response};
use quietmeter_protocol::api::SEALED_PATH;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::{Child, Command};

/// Wide enough that flow control cuts no frame.
const WINDOW: u32 = 1 << 30;
const SECTOR: &str = "quietmeter-sector: ";

#[derive(Clone, Default)]
pub struct Exchange {
    pub connection: usize,
    pub stream: u32,
    pub path: String,
    /// The method, the URL and the headers, a line for each.
    pub head: String,
    /// Frame by frame.
    pub body: Vec<Bytes>,
    pub reply_head: String,
    pub reply: Vec<u8>,
}

impl Exchange {
    pub fn is_sealed(&self) -> bool {
        self.path.starts_with(SEALED_PATH)
    }

    /// The sector of a sealed request, at either hop, and the rest of its head.
    pub fn head_and_sector(&self) -> (String, usize) {
        let in_path = format!("{SEALED_PATH}/");
        let (before, rest) = (self.head.split_once(SECTOR).or(self.head.split_once(&in_path)))
            .expect("every sealed request has a sector");
        let (sector, after) = rest.split_once('\n').expect("its line ends");
        (format!("{before}\n{after}"), sector.parse().expect("a sector is a number"))
    }
}

/// How a spy passes requests on.
#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Unchanged,
    /// As a very different client would: from another address, with more headers, and in small frames.
    Odd,
    /// It answers sealed requests itself, with nothing.
    Swallowing,
}

#[derive(Clone)]
pub struct Spy {
    pub url: String,
    behind: String,
    manner: Manner,
    seen: Arc<Mutex<Vec<Arc<Mutex<Exchange>>>>>,
    broken: Arc<tokio::sync::Notify>,
}

fn lines(headers: &HeaderMap) -> String {
    let line = |(name, value): (_, &http::HeaderValue)| {
        format!("{name}: {}\n", value.as_bytes().escape_ascii())
    };
    headers.iter().map(line).collect()
}

pub async fn connect(socket: TcpStream) -> Result<SendRequest<Bytes>> {
    socket.set_nodelay(true)?;
    let mut settings = h2::client::Builder::new();
    settings.initial_window_size(WINDOW).initial_connection_window_size(WINDOW);
    let (sender, connection) = settings.handshake(socket).await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// A relay of the shipped binary's, and its URL.
pub async fn relay_to(gateway: &str) -> Result<(Child, String)> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    command.args(["relay", "--listen", "127.0.0.1:0", gateway]).kill_on_drop(true);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await?;
    Ok((child, line.context("the relay ended")?.replace("ready ", "")))
}

impl Spy {
    pub async fn before(url: &str, manner: Manner) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (url, behind) =
            (format!("http://{}", listener.local_addr()?), url.replace("http://", ""));
        let spy = Self { url, behind, manner, seen: Arc::default(), broken: Arc::default() };
        let server = spy.clone();
        tokio::spawn(async move {
            for connection in 0.. {
                let Ok((socket, _)) = listener.accept().await else { break };
                let (broken, carried) =
                    (server.broken.clone(), server.clone().carry(connection, socket));
                tokio::spawn(async move {
                    tokio::select! { () = broken.notified() => {}, _ = carried => {} }
                });
            }
        });
        Ok(spy)
    }

    pub fn break_connections(&self) {
        self.broken.notify_waiters();
    }

    /// The requests since the last time, with as much of each reply as has passed.
    pub fn take(&self) -> Vec<Exchange> {
        self.seen.lock().unwrap().drain(..).map(|it| it.lock().unwrap().clone()).collect()
    }

    async fn carry(self, connection: usize, socket: TcpStream) -> Result<()> {
        let onward = TcpSocket::new_v4()?;
        onward.bind(([127, 0, 0, if self.manner == Manner::Odd { 9 } else { 1 }], 0).into())?;
        let onward = connect(onward.connect(self.behind.parse()?).await?).await?;
        socket.set_nodelay(true)?;
        let mut settings = h2::server::Builder::new();
        settings.initial_window_size(WINDOW).initial_connection_window_size(WINDOW);
        let mut caller = settings.handshake(socket).await?;
        while let Some((request, answer)) = caller.accept().await.transpose()? {
            tokio::spawn(self.clone().pass(connection, request, answer, onward.clone()));
        }
        Ok(())
    }

    async fn pass(
        self,
        connection: usize,
        request: Request<RecvStream>,
        mut answer: SendResponse<Bytes>,
        onward: SendRequest<Bytes>,
    ) -> Result<()> {
        let (mut head, mut frames) = request.into_parts();
        let mut seen = Exchange {
            connection,
            stream: answer.stream_id().into(),
            path: head.uri.path().into(),
            head: format!("{} {}\n{}", head.method, head.uri, lines(&head.headers)),
            ..Exchange::default()
        };
        while let Some(frame) = frames.data().await {
            seen.body.push(frame?);
        }
        seen.head += &lines(&frames.trailers().await?.unwrap_or_default());
        let (body, is_sealed) = (seen.body.concat(), seen.is_sealed());
        let seen = Arc::new(Mutex::new(seen));
        self.seen.lock().unwrap().push(seen.clone());
        if is_sealed && self.manner == Manner::Swallowing {
            return Ok(answer.send_response(Response::new(()), true).map(drop)?);
        }

        let mut frame_bytes = usize::MAX;
        if self.manner == Manner::Odd {
            for name in ["user-agent", "cookie", "x-forwarded-for", "incremental", "priority"] {
                head.headers.insert(name, "odd".parse()?);
            }
            frame_bytes = 500;
        }
        let request = Request::from_parts(head, ());
        let (reply, mut upload) = onward.ready().await?.send_request(request, body.is_empty())?;
        let mut frames = body.chunks(frame_bytes).peekable();
        while let Some(frame) = frames.next() {
            upload.send_data(Bytes::copy_from_slice(frame), frames.peek().is_none())?;
            tokio::task::yield_now().await;
        }
        let (head, mut pieces) = reply.await?.into_parts();
        seen.lock().unwrap().reply_head = format!("{}\n{}", head.status, lines(&head.headers));
        let mut back = answer.send_response(Response::from_parts(head, ()), false)?;
        while let Some(piece) = pieces.data().await.transpose()? {
            seen.lock().unwrap().reply.extend(&piece);
            // Only a last frame may be empty, or `h2` soon closes the connection.
            if !piece.is_empty() {
                back.send_data(piece, false)?;
            }
        }
        Ok(back.send_data(Bytes::new(), true)?)
    }
}
