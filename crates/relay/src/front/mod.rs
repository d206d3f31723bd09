//! Callers' connections, and which answer each request gets.
//!
//! Nothing here is logged, not even a failed handshake: its time alone would say who was here (R2).

pub mod browsers;
mod http1;
mod http2;

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use quietmeter_budget::{Records, Tls};
use quietmeter_protocol::api::{self, Code};
use quietmeter_protocol::{Sector, SilentHomes, news};
use quietmeter_transport::Backoff;
use quietmeter_turns::Line;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::cache::Forgotten;
use crate::gateways::Wish;
use crate::line::Watched;
use crate::link::Socket;
use crate::refusal::{NO_STORE, Page, Refusal};
use crate::shares::{Caller, Holder, Resource};
use crate::waybills::Consignment;
use crate::{Certificate, Relay, call, limits, turns};

/// No method of HTTP/1.1 is called so.
const HTTP2_START: &[u8] = b"PRI ";

pub type Header<'a> = (&'a str, &'a [u8]);

/// One request and its reply, in either version of HTTP. Dropping it before the reply has ended shows
/// the caller that the reply was cut. `None` means that the caller is gone.
pub trait Exchange: Send {
    /// Appends what has arrived of the body. True if that was the last of it.
    fn read(&mut self, body: &mut Vec<u8>) -> impl Future<Output = Option<bool>> + Send;

    /// Lets the caller send so many more `bytes` ahead, if this version of HTTP has a window.
    fn widen(&mut self, _bytes: u32) {}

    fn hung_up(&mut self) -> impl Future<Output = ()> + Send;

    fn begin(&mut self, status: u16, headers: &[Header]);

    /// Sends an interim status before the reply, if this version of HTTP can.
    fn hint(&mut self, _status: u16) {}

    /// Lets pieces of `reply` go to the caller by a short cut, if this version of HTTP has one.
    fn splice(&self, _reply: &mut quietmeter_mux::Stream) {}

    /// Waits while the caller is behind.
    fn send(
        &mut self,
        piece: impl AsRef<[u8]> + Send + 'static,
        is_last: bool,
    ) -> impl Future<Output = Option<()>> + Send;

    /// After the last piece: has `consignment` told once the caller shows that it has read all.
    fn confirm(&mut self, consignment: Consignment);
}

/// Accepts until `shutdown`, and then waits for running calls.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Certificate>,
    relay: &Arc<Relay>,
    shutdown: &CancellationToken,
) {
    let (tasks, mut backoff) = (TaskTracker::new(), Backoff::default());
    let dropped = metrics::counter!("quietmeter_relay_dropped_connections_total");
    while let Some(accepted) = shutdown.run_until_cancelled(next_caller(&listener, relay)).await {
        let (socket, from, has_room) = match accepted {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                backoff.wait().await;
                continue;
            }
        };
        backoff.reset();
        let Some(caller) = relay.shares.admit(from).ok().filter(|_| has_room) else {
            dropped.increment(1);
            continue;
        };
        let bytes = limits::CONNECTION_BYTES + tls.as_ref().map_or(0, |_| limits::TLS_BYTES);
        let holder = relay.budget.connection(caller.address(), bytes);
        let (relay, stop, listening) = (relay.clone(), shutdown.child_token(), ().into());
        let session = Arc::new(Session { relay, caller, holder: holder.clone(), stop, listening });
        tasks.spawn(holder.unless_evicted(session.converse(socket, tls.clone())));
    }
    drop(listener);
    tasks.close();
    if timeout(limits::DRAIN_TIME, tasks.wait()).await.is_err() {
        tracing::warn!("stopping with calls still running");
    }
}

/// The next connection, where it is from, and whether room could be made for it.
async fn next_caller(
    listener: &TcpListener,
    relay: &Relay,
) -> io::Result<(TcpStream, IpAddr, bool)> {
    let (socket, from) = relay.budget.accept(std::slice::from_ref(listener)).await?;
    Ok((socket, from.ip(), relay.budget.room_to_connect().await))
}

/// One caller's connection. Its task holds the `Arc` once, and so does each open request.
struct Session {
    relay: Arc<Relay>,
    caller: Caller,
    holder: Holder,
    stop: CancellationToken,
    /// Held by its request that waits for a word of silent homes.
    listening: tokio::sync::Mutex<()>,
}

/// All that is kept of a request's head.
enum Errand {
    Show(Page),
    Recall(Forgotten),
    Carry(Wish),
    Grant(Arc<Line>),
    /// The silent homes, once they are no longer these.
    Warn(Option<SilentHomes>),
    /// A browser's preflight.
    Permit,
}

impl Session {
    async fn converse(self: Arc<Self>, socket: TcpStream, tls: Option<Certificate>) {
        let stop = self.stop.clone();
        // Boxed, or a handshake's state would count in the size of every connection's task.
        let greeting = Box::pin(timeout(limits::HANDSHAKE_TIME, self.greet(socket, tls)));
        let Some(Ok(Ok((socket, unread)))) = stop.run_until_cancelled(greeting).await else {
            return;
        };
        match unread.starts_with(HTTP2_START) {
            true => http2::serve(self, socket, unread, &stop).await,
            false => Box::pin(http1::serve(self, socket, unread, &stop)).await,
        }
    }

    /// The socket, and enough of its first bytes to tell which version of HTTP it speaks.
    async fn greet(
        &self,
        socket: TcpStream,
        tls: Option<Certificate>,
    ) -> io::Result<(Box<dyn Socket>, Vec<u8>)> {
        self.unless_flooding().await;
        if let Some(turn) = self.relay.strain.turn() {
            turn.await;
        }
        socket.set_nodelay(true)?;
        // A handshake is costly, and its caller may have given up meanwhile.
        if tls.is_some() && socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut socket: Box<dyn Socket> = match tls {
            Some(certificate) => {
                let mut memory = self.holder.memory();
                memory.set(limits::HANDSHAKE_BYTES);
                let accepting = TlsAcceptor::from(certificate()).accept(Records::new(socket));
                let mut tls = Tls::new(accepting.await?);
                tls.count_in(memory, 0);
                Box::new(Watched::new(tls, |it| it.tcp_mut(), self.caller.address()))
            }
            None => Box::new(Watched::new(socket, |it| it, self.caller.address())),
        };
        let mut unread = vec![0; HTTP2_START.len()];
        socket.read_exact(&mut unread).await?;
        Ok((socket, unread))
    }

    /// Counts a piece of work, and waits for as long as its address has to.
    async fn unless_flooding(&self) {
        while let Some(until) = self.caller.pause(&self.relay.strain) {
            sleep_until(until).await;
        }
    }

    /// A header that is absent is given as empty.
    fn route<'a>(
        &self,
        method: &str,
        target: &'a str,
        header: impl Fn(&'static str) -> &'a str,
    ) -> Result<Errand, Refusal> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let option = |name| browsers::in_query(query, name).unwrap_or_else(|| header(name));
        let (content_type, content_length) = (header("content-type"), header("content-length"));
        let text = |text| Page::new(Bytes::from_static(text), "text/plain", NO_STORE);
        match (method, path) {
            ("GET" | "HEAD", "/healthz") => Ok(Errand::Show(text(b"running\n"))),
            ("GET" | "HEAD", "/readyz") if *self.relay.ready.borrow() => {
                Ok(Errand::Show(text(b"ready\n")))
            }
            ("GET" | "HEAD", "/readyz") => Err(Refusal(Code::Overloaded, "the relay is not ready")),
            ("GET", _) if let Some(number) = path.strip_prefix(api::TURN_PATH) => {
                self.relay.cache.turns.line(number).map(Errand::Grant).ok_or(Refusal::UNKNOWN)
            }
            ("GET", SilentHomes::PATH) => {
                Ok(Errand::Warn(query.strip_prefix("unless=").map(SilentHomes::read)))
            }
            ("GET" | "HEAD", _) if let Some(what) = self.relay.cache.forgotten_at(path) => {
                Ok(Errand::Recall(what))
            }
            ("GET" | "HEAD", _) => {
                Ok(Errand::Show(self.relay.cache.answer(path)?.since(option(news::HEADER))))
            }
            ("POST", _) if let Some(sector) = sector_in(path) => {
                if !content_type.is_empty()
                    && !content_type.eq_ignore_ascii_case(api::SEALED_REQUEST_TYPE)
                {
                    let form =
                        "a sealed call has the content type message/ohttp-chunked-req, or none";
                    return Err(Refusal(Code::InvalidRequest, form));
                }
                if content_length.parse().is_ok_and(|length: usize| length > limits::REQUEST_BYTES)
                {
                    return Err(Refusal::TOO_LARGE);
                }
                if self.caller.must_shed(&self.relay.strain, option(api::AGAIN_HEADER) == "1") {
                    return Err(Refusal::NO_TIME);
                } else if self.caller.is_line_full(option(api::URGENT_HEADER) == "1") {
                    return Err(Refusal::NO_BANDWIDTH);
                }
                let stamp = self.relay.cache.turns.stamp(option(api::TURN_HEADER), &self.caller);
                Ok(Errand::Carry(Wish {
                    sector,
                    is_detour: option(api::DETOUR_HEADER) == "1",
                    stamp,
                    length: content_length.parse().ok(),
                }))
            }
            ("OPTIONS", _) => Ok(Errand::Permit),
            _ => Err(Refusal::UNKNOWN),
        }
    }

    /// Answers a request in a task of its own. One that there is no memory for is cut.
    fn begin(self: &Arc<Self>, errand: Result<Errand, Refusal>, exchange: impl Exchange + 'static) {
        if let Err(refusal @ (Refusal::NO_TIME | Refusal::NO_BANDWIDTH)) = errand {
            return Page::from(refusal.amid(&self.relay.rush)).send_at_once(exchange);
        }
        let Some(holder) = self.holder.stream(limits::OPEN_BYTES) else { return };
        holder.may_pay(true);
        tokio::spawn(holder.clone().unless_evicted(self.clone().answer(holder, errand, exchange)));
    }

    async fn answer(
        self: Arc<Self>,
        holder: Holder,
        errand: Result<Errand, Refusal>,
        mut exchange: impl Exchange,
    ) {
        let place = self.caller.take(Resource::Requests, 1);
        let page = match place.as_ref().map_err(|refusal| *refusal).and(errand) {
            Ok(Errand::Show(page)) => page,
            Ok(Errand::Permit) => {
                exchange.begin(204, &browsers::PERMISSION);
                exchange.send([], true).await;
                return;
            }
            Ok(Errand::Grant(line)) => {
                Box::pin(turns::grant(&line, &self.caller, &mut exchange)).await;
                return;
            }
            Ok(Errand::Warn(None)) => {
                Box::pin(self.relay.cache.lookout.freshness()).await;
                self.relay.cache.lookout.page()
            }
            Ok(Errand::Warn(Some(known))) => {
                // Every wallet has one open, so it counts as part of its connection, which has one at a time.
                if let Ok(_only) = self.listening.try_lock() {
                    drop(place);
                    holder.may_pay(false);
                    tokio::select! {
                        () = Box::pin(self.relay.cache.lookout.change_from(&known)) => {}
                        () = Box::pin(self.stop.cancelled()) => {}
                        () = exchange.hung_up() => return,
                    }
                }
                self.relay.cache.lookout.page()
            }
            Ok(Errand::Recall(what)) => {
                let recall = async {
                    let _turn = self.caller.turn().await?;
                    self.relay.cache.recall(what, &holder).await
                };
                tokio::select! {
                    page = Box::pin(recall) => page.unwrap_or_else(Page::from),
                    () = exchange.hung_up() => return,
                }
            }
            Ok(Errand::Carry(wish)) => {
                self.relay.calls.increment(1);
                match call::carry(&self.relay, &self.caller, &holder, wish, &mut exchange).await {
                    Ok(()) => return,
                    Err(refusal) => refusal.amid(&self.relay.rush).into(),
                }
            }
            Err(refusal) => refusal.into(),
        };
        page.send(&holder, &mut exchange).await;
    }
}

/// `None` if `path` is not that of sealed calls.
fn sector_in(path: &str) -> Option<Option<Sector>> {
    match path.strip_prefix(api::SEALED_PATH)? {
        "" | "/" => Some(None),
        rest => Sector::all().nth(rest.strip_prefix('/')?.parse().ok()?).map(Some),
    }
}
