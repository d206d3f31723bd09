//! Connections to backends, and getting a request onto one.
//!
//! A request is sent again only when the backend cannot have had all of it. In HTTP/1.1 nothing shows
//! that of a request which crossed a kept connection's close. So a paid one waits for an
//! [invitation](super::invitation) to send its body, or takes a new connection if its head alone could run it.

mod dialling;
mod sharing;

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_mux::Client;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use self::dialling::{Dials, dial};
use self::sharing::{Company, Sharing, Sounding, Written};
use super::Backend;
use super::backend::Connection;
use super::early::{EarlyRoom, refuses_the_rest};
use super::invitation::{Habit, Heard};
use super::line::{Line, Shared};
use super::server::{Running, Server};
use super::{BackendReply, Pool, Pools, Tagging, Wanted};
use crate::exchange::Refusal;
use crate::http::{BackendHead, Body, Fault, RequestHead, Wire};
use crate::limits;
use crate::load::holder::Memory;

/// One I/O thread's connections to each server.
pub(crate) struct Kept {
    servers: Vec<Mutex<Connections>>,
    /// The descriptors that are left for backends, on all threads. A call or an idle connection holds one.
    descriptors: Arc<Semaphore>,
}

pub(crate) type Descriptor = OwnedSemaphorePermit;

#[derive(Default)]
struct Connections {
    /// Oldest first.
    idle: VecDeque<(Wire, Instant, Descriptor)>,
    shared: Sharing,
    dials: Dials,
}

/// A request as any backend is to get it.
pub(crate) struct Outgoing {
    pub head: RequestHead,
    /// The body was priced as JSON.
    pub is_json: bool,
    pub body: Vec<u8>,
    pub wanted: Wanted,
    pub tagging: Option<Box<Tagging>>,
    pub is_paid: bool,
    /// The headers to keep of its reply, beyond those of every route.
    pub reply_headers: Vec<String>,
    pub memory: Memory,
}

impl Outgoing {
    /// Whether it can take a kept connection in HTTP/1.1.
    fn may_follow(&self, server: &Server) -> bool {
        (self.is_json && server.habit.may_invite()) || !self.is_paid
    }
}

/// A request with a long head needs a connection of its own, whatever its [`Company`].
fn may_share(RequestHead { target, forwarded, listed, .. }: &RequestHead) -> bool {
    let listed = listed.iter().map(|(name, value)| name.len() + value.len());
    let headers: usize = forwarded.iter().map(Vec::len).chain(listed).sum();
    target.len() + headers <= limits::SHARED_HEAD_BYTES
}

/// A connection that a call is about to use.
pub(crate) struct Link {
    server: Running,
    way: Way,
    was_kept: bool,
}

enum Way {
    Own(Wire),
    Shared(Arc<Client>),
}

impl From<Connection> for Way {
    fn from(connection: Connection) -> Self {
        match connection {
            Connection::Own(wire) => Self::Own(wire),
            Connection::Shared(client) => Self::Shared(client.into()),
        }
    }
}

/// A request that the backend may have.
pub(crate) struct Sent {
    pub(super) server: Running,
    pub(super) line: Line,
    pub written: Written,
    reuse: Reuse,
    at: Instant,
    /// Its body left with no answer to its `Expect`.
    is_uninvited: bool,
    _early: EarlyRoom,
}

/// When another request may follow one in HTTP/1.1. Nothing on the wire shows whether a backend has
/// read a body, and one that has not takes it for the start of the next caller's request.
#[derive(Clone, Copy)]
enum Reuse {
    Always,
    /// The body says what to do, so a backend that has done it has read it.
    AfterSuccess,
    Never,
}

impl Reuse {
    fn after(body: &[u8], is_json: bool) -> Self {
        match body {
            [] => Self::Always,
            _ if is_json => Self::AfterSuccess,
            _ => Self::Never,
        }
    }
}

/// What has already failed for one call.
#[derive(Default)]
pub(crate) struct Tried {
    servers: Vec<usize>,
    /// Connections that it did not dial itself.
    kept_connections: u8,
    /// The try that is under way has sent the whole request.
    pub is_sent: bool,
    /// It is a stream at a crowded gateway, which hears of its end only by a close.
    pub wants_a_close: bool,
    pub written: Written,
}

impl Kept {
    pub fn new(pools: &Pools, descriptors: Arc<Semaphore>) -> Self {
        Self { servers: pools.servers().map(|_| Mutex::default()).collect(), descriptors }
    }

    /// Comes before a claim, so that no ticket is spent on a call that cannot connect. A call that will
    /// share a connection needs none.
    pub fn reserve(&self, pool: &Pool, head: &RequestHead) -> Result<Option<Descriptor>, Refusal> {
        if pool.is_multiplexed() && may_share(head) {
            return Ok(None);
        }
        let of_an_idle_one =
            || self.servers.iter().find_map(|it| Some(it.lock().idle.pop_front()?.2));
        let descriptor = self.descriptors.clone().try_acquire_owned().ok().or_else(of_an_idle_one);
        descriptor.map(Some).ok_or_else(|| Refusal::overloaded("connections to backends"))
    }

    /// A connection to the best server of `pool`, or `None` once all have been tried.
    pub async fn link(&self, pool: &Pool, request: &Outgoing, tried: &mut Tried) -> Option<Link> {
        let company = if request.is_paid { Company::Paid } else { Company::Unpaid };
        let company = may_share(&request.head).then_some(company);
        loop {
            let (running, has_others) = pool.pick(&tried.servers, request.wanted)?;
            let server = &running.0.clone();
            let kept = (tried.kept_connections == 0).then_some(&self.servers[server.number]);
            let shared = kept.zip(company).and_then(|(kept, it)| kept.lock().shared.choose(it));
            let silent = match shared {
                Some(shared) => match Box::pin(shared.sound()).await {
                    Sounding::Usable(client) if client.has_room() => {
                        return Some(Link::kept(running, client));
                    }
                    Sounding::Usable(_) | Sounding::GivenUp => continue,
                    Sounding::Silent(silent) => Some(silent),
                },
                None if let Some(wire) = kept.and_then(|it| it.lock().idle(server, request)) => {
                    return Some(Link { server: running, way: Way::Own(wire), was_kept: true });
                }
                None => None,
            };
            let patience = if has_others { limits::FAIL_OVER_TIME } else { limits::CONNECT_TIME };
            let (connections, may_join) =
                (&self.servers[server.number], tried.kept_connections < 2);
            // A handshake's state would otherwise count in the size of every call's task.
            let connected =
                Box::pin(timeout(patience, dial(server, connections, company, may_join))).await;
            match connected.unwrap_or_else(|late| Err(late.into())) {
                Ok((way, was_kept)) => return Some(Link { server: running, way, was_kept }),
                // The server itself is stalled, then, and may yet go on.
                Err(_) if !has_others && let Some(silent) = silent => {
                    return Some(Link::kept(running, silent.bear_with()));
                }
                Err(error) => server.is_down(&error),
            }
            server.replied(None);
            tried.servers.push(server.number);
        }
    }

    pub fn close_expired(&self) {
        self.servers.iter().for_each(|connections| connections.lock().close_expired());
    }

    /// Keeps the connection if both its request and its reply have been read to the end.
    pub fn put(&self, answer: BackendReply) -> BackendHead {
        let (head, Sent { server, line, reuse, .. }) = answer.into_parts();
        let (Line::Own(mut wire), true) = (line, head.keep_alive && head.body.is_done()) else {
            return head;
        };
        if let (Reuse::Never, _) | (Reuse::AfterSuccess, false) = (reuse, head.is_success()) {
            wire.retire();
            return head;
        }
        wire.count_against(None);
        let idle = &mut self.servers[server.0.number].lock().idle;
        if idle.len() < limits::POOLED_CONNECTIONS
            && let Ok(descriptor) = self.descriptors.clone().try_acquire_owned()
        {
            idle.push_back((wire, Instant::now() + limits::POOLED_TIME, descriptor));
        }
        head
    }
}

impl Connections {
    fn idle(&mut self, server: &Server, request: &Outgoing) -> Option<Wire> {
        self.close_expired();
        std::iter::from_fn(|| self.idle.pop_back_if(|_| request.may_follow(server)))
            .find_map(|(mut wire, ..)| wire.is_quiet().then_some(wire))
    }

    fn close_expired(&mut self) {
        let now = Instant::now();
        while self.idle.pop_front_if(|(_, expires, _)| *expires < now).is_some() {}
        self.shared.forget_closed();
    }
}

impl Link {
    fn kept(server: Running, client: Arc<Client>) -> Self {
        Self { server, way: Way::Shared(client), was_kept: true }
    }

    pub(super) fn new(server: Running, connection: Connection) -> Self {
        Self { server, way: connection.into(), was_kept: false }
    }

    /// `None` means that the backend cannot have had the request, which can go elsewhere.
    pub async fn send(
        mut self,
        request: &Outgoing,
        tried: &mut Tried,
    ) -> Result<Option<Sent>, Fault> {
        let Outgoing { head, is_json, body, memory, .. } = request;
        if let Way::Own(wire) = &mut self.way {
            wire.count_against(Some(memory.holder()));
        }
        let early = EarlyRoom::new(Some(memory.holder().memory()));
        let mut sent = self.send_parts(None, head, *is_json, body, early, tried).await?;
        // Or such calls would fill the pool with connections that none of them takes.
        if let Some(sent) = sent.as_mut().filter(|sent| !request.may_follow(&sent.server.0)) {
            sent.reuse = Reuse::Never;
        }
        Ok(sent)
    }

    /// The head is written for `backend`, if that is given, in place of the server's own.
    pub(super) async fn send_parts(
        self,
        backend: Option<&Backend>,
        head: &RequestHead,
        is_json: bool,
        body: &[u8],
        mut early: EarlyRoom,
        tried: &mut Tried,
    ) -> Result<Option<Sent>, Fault> {
        let Self { server, way, was_kept } = self;
        (tried.is_sent, tried.written) = Default::default();
        let backend = backend.unwrap_or(&server.0.backend);
        let mut heard = Heard::Invitation;
        let line = match way {
            Way::Own(mut wire) => {
                let is_last = may_pass_for_a_request(&head.method, body)
                    || (tried.wants_a_close && wire.is_plain());
                let asks = was_kept && is_json;
                let mut head = backend.head(head, is_json, body.len(), is_last, asks);
                if asks {
                    heard = ask(&mut wire, &mut head, &mut early, &server.0.habit).await;
                }
                let written = match heard {
                    Heard::No => Ok(None),
                    _ => write(wire, head, body, &mut early).await,
                };
                let reuse = |is_whole: bool| match is_whole && !is_last && heard != Heard::Reply {
                    true => Reuse::after(body, is_json),
                    false => Reuse::Never,
                };
                written.map(|it| it.map(|(wire, is_whole)| (Line::Own(wire), reuse(is_whole))))
            }
            Way::Shared(client) => {
                let head = backend.fields(head, is_json, body.len());
                tried.written = Written::to(&client);
                Shared::ask(&client, &head, body, &mut early, &mut tried.is_sent, &server.0)
                    .await
                    .map(|it| it.map(|it| (it, Reuse::Always)))
            }
        };
        match line.inspect_err(|_| server.0.replied(None))? {
            Some((line, reuse)) => {
                let (at, is_uninvited) = (Instant::now(), heard == Heard::Nothing);
                let written = std::mem::take(&mut tried.written);
                return Ok(Some(Sent {
                    server,
                    line,
                    written,
                    reuse,
                    at,
                    is_uninvited,
                    _early: early,
                }));
            }
            None if was_kept => tried.kept_connections += 1,
            None => {
                server.0.replied(None);
                tried.servers.push(server.0.number);
            }
        }
        Ok(None)
    }
}

/// Whether a backend is likely to leave `body` unread, or could run it if it did. It would take the
/// body for the next request, and give every later caller the answer of the one before.
fn may_pass_for_a_request(method: &str, body: &[u8]) -> bool {
    let mut start = body.trim_ascii_start().iter();
    let begins_with_a_method = start.next().is_some_and(u8::is_ascii_uppercase)
        && start.find(|byte| !byte.is_ascii_uppercase()).is_none_or(|it| !it.is_ascii_graphic());
    begins_with_a_method || (!body.is_empty() && matches!(method, "GET" | "DELETE"))
}

/// Sends all of `head` alone, on a connection that the backend may be closing as idle.
async fn ask(wire: &mut Wire, head: &mut Vec<u8>, early: &mut EarlyRoom, habit: &Habit) -> Heard {
    match write_part(wire, &std::mem::take(head), early).await {
        Ok(true) => habit.listen(wire).await,
        _ => Heard::No,
    }
}

/// Writes a request, and says whether all of it left. `None` means that the backend closed before that,
/// and said nothing. Once all has left, no close, reset or missing acknowledgement shows that it has not run.
async fn write(
    mut wire: Wire,
    mut start: Vec<u8>,
    body: &[u8],
    early: &mut EarlyRoom,
) -> Result<Option<(Wire, bool)>, Fault> {
    let (first, rest) = body.split_at(body.len().min(limits::SMALL_BODY_BYTES));
    start.extend_from_slice(first);
    let mut written = write_part(&mut wire, &{ start }, early).await;
    if written == Ok(true) && !rest.is_empty() {
        written = write_part(&mut wire, rest, early).await;
    }
    match written {
        Ok(is_whole) => Ok(Some((wire, is_whole))),
        Err(fault @ (Fault::TimedOut | Fault::NoRoom | Fault::TooLarge { .. })) => Err(fault),
        // A backend that refuses a long body and closes has still sent a reply that is worth reading.
        Err(_) => {
            _ = wire.fill(Instant::now() + limits::CROSSING_TIME).await;
            Ok((wire.unread() > 0).then_some((wire, false)))
        }
    }
}

/// False if the backend has refused the request before it took all of this.
async fn write_part(
    wire: &mut Wire,
    mut part: &[u8],
    early: &mut EarlyRoom,
) -> Result<bool, Fault> {
    while !wire.write_request(&mut part, early.bytes(), is_refusal).await? {
        if is_refusal(wire.unread_bytes()) {
            return Ok(false);
        }
        early.grow_past(wire.unread()).await?;
    }
    Ok(true)
}

fn is_refusal(mut arrived: &[u8]) -> bool {
    while let Ok(Some((head, length))) = BackendHead::parse(arrived, &[]) {
        if head.status >= 200 {
            return refuses_the_rest(head.status);
        }
        arrived = &arrived[length..];
    }
    false
}

impl Sent {
    /// Waits for the head of the reply, and keeps its `wanted` headers too.
    pub async fn answer(
        mut self,
        has_body: bool,
        wanted: &[String],
    ) -> Result<BackendReply, Fault> {
        let habit = &self.server.0.habit;
        let invited = || (habit.invited(), self.is_uninvited = false).0;
        let head = self.line.head(wanted, invited).await;
        if head.is_ok() && matches!(self.line, Line::Own(_)) {
            self.is_uninvited.then(|| habit.ignored());
            habit.answered_in(self.at.elapsed());
        }
        self.server.0.replied(head.as_ref().ok().map(|head| head.status));
        let mut head = head?;
        if !has_body {
            head.body = Body::Length(0);
        }
        if !wanted.is_empty() {
            self.server.0.backend.shorten_own_urls(&mut head.headers);
        }
        Ok(BackendReply::new(head, self))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::BackendPool;

    const BYTES: usize = 32 << 20;

    /// Sends a body that is longer than the sockets hold, to a backend that does this.
    async fn send_to(backend: impl AsyncFnOnce(TcpStream)) -> Result<Option<Sent>, Fault> {
        let ((link, socket), body) = (connected().await, vec![0; BYTES]);
        tokio::join!(send(link, &body), backend(socket)).0
    }

    async fn send(link: Link, body: &[u8]) -> Result<Option<Sent>, Fault> {
        let head = RequestHead::new("POST", "/", &[]).unwrap();
        link.send_parts(None, &head, false, body, EarlyRoom::new(None), &mut Tried::default()).await
    }

    async fn connected() -> (Link, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Backend::new(&format!("http://{}", listener.local_addr().unwrap()), None);
        let pools =
            Pools::new(vec![BackendPool::new("a", vec![server.unwrap()])], &[0; 32]).unwrap();
        let server = pools.servers().next().unwrap();
        let link = Link::new(server.run(), server.backend.connect().await.unwrap());
        (link, listener.accept().await.unwrap().0)
    }

    /// A reply that has begun, and its backend's end of the connection.
    pub(crate) async fn begun() -> (BackendReply, TcpStream) {
        let (link, mut socket) = connected().await;
        let sent = send(link, b"").await.unwrap().expect("it was taken");
        socket.write_all(b"HTTP/1.1 200 \r\n\r\n").await.unwrap();
        (sent.answer(true, &[]).await.unwrap(), socket)
    }

    async fn read_all(mut socket: TcpStream) {
        let (mut read, mut piece) = (Vec::new(), vec![0; 1 << 20]);
        while read.iter().take(999).position(|it| *it == 0).is_none_or(|at| read.len() < at + BYTES)
        {
            let length = socket.read(&mut piece).await.unwrap();
            assert!(length > 0, "the gateway gave up");
            read.extend_from_slice(&piece[..length]);
        }
        socket.set_zero_linger().unwrap();
    }

    #[tokio::test]
    async fn only_a_request_that_the_backend_cannot_have_read_is_missed() {
        assert!(matches!(send_to(async |socket| drop(socket)).await, Ok(None)));
        assert!(matches!(send_to(read_all).await, Ok(Some(_))));
    }

    #[tokio::test]
    async fn a_body_never_crosses_the_close_of_a_kept_connection() {
        let head = RequestHead::new("POST", "/", &[]).unwrap();
        for (status, is_missed) in
            [("", true), ("408", true), ("417", true), ("103", true), ("200", false)]
        {
            let last_words = if status.is_empty() {
                String::new()
            } else {
                format!("HTTP/1.1 {status} \r\n\r\n")
            };
            let (link, mut socket) = connected().await;
            let link = Link { was_kept: true, ..link };
            let (early, mut tried) = (EarlyRoom::new(None), Tried::default());
            let sending = link.send_parts(None, &head, true, b"{}", early, &mut tried);
            let (sent, ()) = tokio::join!(sending, async move {
                let mut arrived = [0; 999];
                let length = socket.read(&mut arrived).await.unwrap();
                assert!(arrived[..length].ends_with(b"\r\n\r\n"), "the body came with the head");
                socket.write_all(last_words.as_bytes()).await.unwrap();
            });
            assert_eq!(sent.unwrap().is_none(), is_missed, "{status}");
        }
    }

    /// The handshake was the tunnel's, and the close comes from far behind it.
    #[tokio::test]
    async fn a_body_never_crosses_a_close_from_behind_a_tunnel() {
        let (head, (link, socket)) =
            (RequestHead::new("POST", "/", &[]).unwrap(), connected().await);
        let (link, mut tried) = (Link { was_kept: true, ..link }, Tried::default());
        let sending = link.send_parts(None, &head, true, b"{}", EarlyRoom::new(None), &mut tried);
        let (sent, ()) = tokio::join!(biased; sending, async move {
            socket.readable().await.unwrap();
            tokio::time::sleep(limits::CROSSING_TIME / 2).await;
            drop(socket)
        });
        assert!(matches!(sent, Ok(None)), "it crossed the close");
    }

    /// Sends JSON on a kept connection. The backend says `first` to the head, and `then` to the body.
    async fn exchange(
        server: &Arc<Server>,
        first: &str,
        then: &str,
    ) -> Result<BackendReply, Fault> {
        let (head, (link, mut socket)) =
            (RequestHead::new("POST", "/", &[]).unwrap(), connected().await);
        let (link, mut tried) =
            (Link { was_kept: true, server: server.run(), ..link }, Tried::default());
        let sending = link.send_parts(None, &head, true, b"{}", EarlyRoom::new(None), &mut tried);
        let backend = async {
            let mut arrived = [0; 999];
            let length = socket.read(&mut arrived).await.unwrap();
            assert!(str::from_utf8(&arrived[..length]).unwrap().contains("expect: 100-continue"));
            socket.write_all(first.as_bytes()).await.unwrap();
            socket.read_exact(&mut [0; 2]).await.unwrap();
            socket.write_all(format!("{then}HTTP/1.1 204 \r\n\r\n").as_bytes()).await.unwrap();
        };
        tokio::join!(sending, backend).0?.expect("it was taken").answer(true, &[]).await
    }

    #[tokio::test]
    async fn only_a_server_that_never_invites_the_body_loses_its_kept_connections() {
        const GO_ON: &str = "HTTP/1.1 100 Continue\r\n\r\n";
        for (first, then, stays_in_use) in [(GO_ON, "", true), ("", GO_ON, true), ("", "", false)] {
            let server = connected().await.0.server.0.clone();
            assert_eq!(exchange(&server, first, then).await.unwrap().head.status, 204);
            assert_eq!(server.habit.may_invite(), stays_in_use);
            (0..limits::CHECKS_WITHOUT_INVITATION).for_each(|_| server.habit.checked());
            assert!(server.habit.may_invite());
        }
    }

    /// Node.js runs a request that comes after `socket.end()`.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_request_that_is_read_after_half_a_close_is_not_missed() {
        let (link, mut socket) = connected().await;
        socket.shutdown().await.unwrap();
        // The reset then overtakes the acknowledgement, as it does from afar.
        socket.set_quickack(false).unwrap();
        let (sent, ()) = tokio::join!(biased; send(link, b"job"), async move {
            assert!(socket.read(&mut [0; 999]).await.unwrap() > 0);
            socket.set_zero_linger().unwrap();
        });
        assert!(matches!(sent, Ok(Some(_))));
    }

    #[tokio::test]
    async fn tls_to_a_backend_is_counted_against_the_call() {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let tls = crate::PublicTls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let backend = Backend::new(&format!("https://{}", listener.local_addr().unwrap()), None);
        let backend = backend.unwrap().trusting(&made.cert.pem()).unwrap();
        let pools = Pools::new(vec![BackendPool::new("a", vec![backend])], &[0; 32]).unwrap();
        let server = pools.servers().next().unwrap();
        let (connection, _served) = tokio::join!(server.backend.connect(), async {
            tls.unwrap().accept(listener.accept().await.unwrap().0, async { Ok(()) }).await
        });
        // Callers may hold half of this.
        let budget = crate::load::budget::Budget::new(2 * limits::BACKEND_TLS_BYTES, 9, 1);
        let request = Outgoing {
            head: RequestHead::new("POST", "/", &[]).unwrap(),
            is_json: false,
            body: Vec::new(),
            wanted: Wanted::Any,
            tagging: None,
            is_paid: true,
            reply_headers: Vec::new(),
            memory: budget.connection([127, 0, 0, 1].into(), 0).memory(),
        };
        let link = Link::new(server.run(), connection.unwrap());
        let sent = link.send(&request, &mut Tried::default()).await;
        assert!(!request.memory.has_room_for(1));
        drop(sent);
        assert!(request.memory.has_room_for(1));
    }

    #[tokio::test]
    async fn a_backend_that_points_to_the_result_at_once_still_gets_the_whole_body() {
        let sent = send_to(async |mut socket| {
            socket
                .write_all(b"HTTP/1.1 303 \r\nlocation: /1\r\ncontent-length: 0\r\n\r\n")
                .await
                .unwrap();
            tokio::time::timeout(limits::WRITE_TIME, read_all(socket))
                .await
                .expect("it was cut off")
        });
        assert!(matches!(sent.await, Ok(Some(_))));
    }

    #[tokio::test]
    async fn a_busy_backend_may_leave_a_long_body_waiting() {
        let sent = send_to(async |socket| {
            socket.readable().await.unwrap();
            tokio::time::pause();
            tokio::time::sleep(limits::BACKEND_TIME / 2).await;
            tokio::time::resume();
            read_all(socket).await
        });
        assert!(matches!(sent.await, Ok(Some(_))));
    }
}
