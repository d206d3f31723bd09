//! One HTTP/2 connection to a gateway, which carries the calls of many strangers.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::Uri;
use quietmeter_mux::{Client, Error, Fields, Stream};
use quietmeter_protocol::{Sector, api, waybill};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

use crate::backlog::Backlog;
use crate::front::Header;
use crate::limits;
use crate::spares::Standing;

/// Asks whatever is in between to pass a message on as it arrives.
pub const INCREMENTAL: Header = ("incremental", b"?1");

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A gateway's URL, checked.
#[derive(Clone)]
pub struct Origin {
    /// With no slash at the end.
    pub url: String,
    host: String,
    port: u16,
    is_tls: bool,
}

impl Origin {
    pub fn parse(url: &str) -> Result<Self> {
        let uri: Uri = url.trim().parse()?;
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
            bail!("it must start with https:// or http://");
        };
        let port = uri.port_u16().map_or(String::new(), |port| format!(":{port}"));
        let is_bare = uri.authority().is_some_and(|all| all.as_str() == format!("{host}{port}"));
        let has_path = !matches!(uri.path(), "/" | "/v1" | "/v1/") || uri.query().is_some();
        ensure!(is_bare && !has_path, "it must be a host and perhaps a port, with nothing more");
        let (url, is_tls) = (format!("{scheme}://{host}{port}"), scheme == "https");
        Ok(Self {
            host: host.trim_matches(['[', ']']).to_owned(),
            port: uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 }),
            url,
            is_tls,
        })
    }

    async fn dial(&self, tls: &TlsConnector) -> Result<Box<dyn Socket>> {
        let socket = quietmeter_dial::connect((&*self.host, self.port)).await?;
        quietmeter_dial::prefer_latency(&socket)?;
        if !self.is_tls {
            return Ok(Box::new(socket));
        }
        // The library would read 4 KiB at a time.
        let socket = BufReader::with_capacity(limits::READ_BYTES, socket);
        Ok(Box::new(tls.connect(ServerName::try_from(self.host.clone())?, socket).await?))
    }
}

/// Once it is dropped, the connection closes after its last call.
pub struct Link {
    origin: Origin,
    /// Its gateway's.
    pub standing: Arc<Standing>,
    client: Client,
    pings: AtomicU64,
    /// Its pong is overdue, if only because it waits behind replies.
    is_late: AtomicBool,
    /// For how long a late link has brought no byte at all, beyond its usual round trip.
    silent_ticks: AtomicU32,
    /// Told at each tick while that is too long.
    silence: Notify,
    backlog: Backlog,
    /// How many times the gateway has been asked whether it has caught up, and has answered.
    questions: AtomicU64,
    answers: Mutex<u64>,
    /// It takes no more calls. Those that it has may still finish.
    retired: CancellationToken,
}

/// A place in what has been sent on a link.
#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Link {
    pub async fn open(
        origin: &Origin,
        standing: Arc<Standing>,
        tls: &TlsConnector,
    ) -> Result<Arc<Self>> {
        let socket = timeout(limits::CONNECT_TIME, origin.dial(tls)).await;
        let (client, connection) =
            quietmeter_mux::connect(socket.context("it does not answer")??, limits::GATEWAYS);
        let (is_late, silent_ticks, silence, backlog, questions, answers, retired) =
            Default::default();
        let origin = origin.clone();
        let link = Self {
            origin,
            standing,
            client,
            pings: 0.into(),
            is_late,
            silent_ticks,
            silence,
            backlog,
            questions,
            answers,
            retired,
        };
        let link = Arc::new(link);
        let retire = link.retired.clone().drop_guard();
        tokio::spawn(async move {
            quietmeter_confine::confined_task(connection).await;
            drop(retire);
        });
        tokio::spawn(Self::watch(Arc::downgrade(&link)));
        Ok(link)
    }

    /// A frozen gateway closes no connection, so each is pinged for as long as anything holds it.
    async fn watch(link: Weak<Self>) {
        let (mut ticks, mut pings, mut reads, mut quiet_ticks) = (limits::PING_TICKS, 0, 0, 0u32);
        // The whole ticks that the last pong took, for which a distant gateway is quiet in any case.
        let (mut round_trip, mut shortest_trip, mut was_answered) = (0, u32::MAX, true);
        while let Some(link) = link.upgrade() {
            if !link.client.is_open() {
                link.retired.cancel();
            }
            let is_answered = link.client.pongs() >= pings;
            if !std::mem::replace(&mut was_answered, is_answered) && is_answered {
                round_trip = ticks - 1;
                shortest_trip = shortest_trip.min(round_trip);
            }
            let is_late = !is_answered && ticks >= limits::SILENT_TICKS;
            link.backlog.tick(if is_answered { 0 } else { ticks.saturating_sub(shortest_trip) });
            let is_quiet = std::mem::replace(&mut reads, link.client.reads()) == reads;
            quiet_ticks = if is_quiet { quiet_ticks + 1 } else { 0 };
            link.is_late.store(is_late, Relaxed);
            let silent_ticks = if is_late { quiet_ticks.saturating_sub(round_trip) } else { 0 };
            link.silent_ticks.store(silent_ticks, Relaxed);
            if silent_ticks >= limits::SILENT_TICKS {
                link.silence.notify_waiters();
            }
            if is_answered && ticks >= limits::PING_TICKS {
                link.backlog.pinged(round_trip.saturating_sub(shortest_trip));
                (ticks, pings, was_answered) = (0, link.ping(), false);
            }
            drop(link);
            sleep(limits::TICK).await;
            ticks += 1;
        }
    }

    /// Returns how many pongs there will have been once this one has come.
    pub fn ping(&self) -> u64 {
        self.client.ping();
        self.pings.fetch_add(1, Relaxed) + 1
    }

    /// It rises whenever bytes come.
    pub fn reads(&self) -> u64 {
        self.client.reads()
    }

    /// Whether it should get a call. One that is merely late is better than none.
    pub fn is_fit(&self, may_be_late: bool) -> bool {
        (may_be_late || !self.is_late.load(Relaxed)) && !self.backlog.is_full() && self.is_alive()
    }

    pub fn is_alive(&self) -> bool {
        self.silent_ticks.load(Relaxed) < limits::LOST_TICKS && self.client.has_room()
    }

    pub fn mark(&self) -> Mark {
        Mark(self.questions.load(Relaxed))
    }

    /// Waits until the gateway has judged the calls before `mark`. Those who wait share one question.
    /// A silence ends the wait too, or a frozen gateway would keep callers from all the others.
    pub async fn catching_up(self: &Arc<Self>, Mark(asked): Mark) {
        if self.answers.try_lock().is_ok_and(|answers| *answers > asked) {
            return;
        }
        let link = self.clone();
        // In a task of its own, so that the question outlives the call that led to it.
        let asking = tokio::spawn(async move {
            let mut answers = link.answers.lock().await;
            if *answers <= asked {
                link.questions.fetch_add(1, Relaxed);
                // Any outcome ends the wait.
                _ = link.get(api::CAUGHT_UP_PATH, 0, limits::CATCHING_UP_TIME).await;
                *answers += 1;
            }
        });
        tokio::select! {
            _ = asking => {}
            () = self.silence.notified() => {}
        }
    }

    /// Waits until another connection is needed. True if this one will never take a call again, and
    /// false if it has fallen silent, as it does when a firewall forgets it.
    pub async fn trouble(&self) -> bool {
        self.retired.run_until_cancelled(self.silence.notified()).await.is_none()
    }

    /// Begins a sealed call. Its head says nothing of the caller (R2). On an error nothing was sent.
    pub fn post(
        &self,
        sector: Sector,
        stamp: Option<u16>,
        length: Option<u32>,
    ) -> Result<Stream, Error> {
        let (kind, sector) = (api::SEALED_REQUEST_TYPE.as_bytes(), sector.number().to_string());
        let (line, length) = (stamp.map(|it| it.to_string()), length.map(|it| it.to_string()));
        let headers = [
            ("content-type", kind),
            INCREMENTAL,
            (api::SECTOR_HEADER, sector.as_bytes()),
            (waybill::HEADER, b"?1"),
        ];
        let given = [(api::TURN_HEADER, &line), ("content-length", &length)];
        let given =
            given.into_iter().filter_map(|(name, it)| Some((name, it.as_ref()?.as_bytes())));
        self.backlog.begun();
        self.request("POST", api::SEALED_PATH, headers.into_iter().chain(given))
    }

    /// Sends the whole request of a call that [`Self::post`] has begun.
    pub async fn send(&self, stream: &mut Stream, request: &[u8]) -> Result<(), Error> {
        let _unsent = self.backlog.unsent();
        stream.send(request, true).await
    }

    /// Whether the gateway has passed all of these reports on.
    pub async fn report(&self, lines: &str) -> Result<bool, Error> {
        let mut stream = self.request("POST", waybill::PATH, [])?;
        stream.send(lines.as_bytes(), true).await?;
        Ok(stream.head().await?.status() == Some(204))
    }

    /// The body at `path`, or `None` if the gateway has no such route.
    pub async fn get(&self, path: &str, limit: usize, patience: Duration) -> Result<Option<Bytes>> {
        Ok(self.get_with_head(path, limit, patience).await?.map(|(_, body)| body))
    }

    pub async fn get_with_head(
        &self,
        path: &str,
        limit: usize,
        patience: Duration,
    ) -> Result<Option<(Fields, Bytes)>> {
        let fetch = async {
            let (mut stream, mut body) = (self.request("GET", path, [])?, Vec::new());
            // A call's window would cost a key file a hundred round trips.
            stream.widen(limit.try_into()?);
            let head = stream.head().await?;
            match head.status().unwrap_or_default() {
                200 => {}
                404 => return Ok(None),
                status => bail!("it answered {status}"),
            }
            while stream.read(&mut body).await? {
                ensure!(body.len() <= limit, "it sent over {limit} bytes");
            }
            Ok(Some((head, body.into())))
        };
        let fetched = timeout(patience, fetch).await.context("it did not answer in time").flatten();
        fetched.with_context(|| format!("cannot get {}{path}", self.origin.url))
    }

    fn request<'a>(
        &'a self,
        method: &'a str,
        path: &'a str,
        headers: impl IntoIterator<Item = Header<'a>>,
    ) -> Result<Stream, Error> {
        let (scheme, authority) = self.origin.url.split_once("://").expect("it has been parsed");
        let line =
            [(":method", method), (":scheme", scheme), (":authority", authority), (":path", path)];
        let line = line.map(|(name, value)| (name, value.as_bytes()));
        self.client.request(line.into_iter().chain(headers), method == "GET")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_read_as_people_write_them() {
        let parts = |url| Origin::parse(url).map(|it| (it.url, it.host, it.port)).unwrap();
        let usual = ("https://pay.example".into(), "pay.example".into(), 443);
        assert_eq!(parts(" https://pay.example/v1 "), usual);
        assert_eq!(parts("http://[::1]:7401/"), ("http://[::1]:7401".into(), "::1".into(), 7401));
        for url in ["pay.example", "ftp://a", "https://me@a", "https://a/b", "http://a:70000", ""] {
            assert!(Origin::parse(url).is_err(), "{url}");
        }
    }
}
