//! Requests to the deployment's gateways, direct or sealed, and the unpaid ones among them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::header::{AUTHORIZATION, RETRY_AFTER};
use http::{HeaderMap, Request, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_client_core::error::{Error, Result};
use quietmeter_client_core::keyring::{KeyBreaks, Keyring};
use quietmeter_client_core::lookout::{Lookout, POSTS};
use quietmeter_client_core::options::Options;
use quietmeter_client_core::{Millis, elapsed};
use quietmeter_protocol::api::{
    Code, ErrorBody, ErrorDetail, HOME_HEADER, REFUND_HEADER, REFUNDS_PATH, SEALING_KEYS_PATH,
    SECTOR_HEADER,
};
use quietmeter_protocol::{
    Counterfoil, Deployment, DeploymentId, Epoch, FiledPage, Generation, Nullifier, Page, PageName,
    PaidTo, PayoutClaim, RefundReply, RefundTicket, Sector,
};
use quietmeter_seal::{SealingKey, key_period};

use crate::limits;
use crate::net::round::{Miss, Round, persist};
use crate::net::route::Route;
use crate::net::way::{Hop, Way};
use crate::net::{Body, Connection, Pulse, describe, sealed};
use crate::platform::{Instant, now, off_thread, sleep, timeout};

/// Where a route is kept, and may be changed by other processes.
pub trait StoredRoute: Send + Sync {
    /// Hands the route over if it may differ from the last that was adopted.
    fn if_changed(&self, adopt: &mut dyn FnMut(Route) -> Result<()>) -> Result<()>;
}

pub struct Gateways {
    /// Once the wallet exists.
    stored: Option<Box<dyn StoredRoute>>,
    way: Mutex<Arc<Way>>,
    /// Once the deployment is known.
    sealing: Option<Sealing>,
    /// When the list of relays was last asked for. It is held meanwhile.
    pub list_fetched: tokio::sync::Mutex<Option<Instant>>,
    pub pacers: super::pacer::Pacers,
    pub(super) lookout: Mutex<Lookout>,
    /// The newest of each region.
    pub(super) homes: Mutex<HashMap<String, quietmeter_protocol::Home>>,
    opened_at: Millis,
    /// When the last paid call began.
    called_at: Mutex<Option<Millis>>,
    expected_at: Mutex<Option<Millis>>,
    pub(crate) options: Options,
}

struct Sealing {
    id: DeploymentId,
    head_key: [u8; 32],
    keys: Mutex<Keyring>,
}

/// Takes one request to a gateway: sealed to `key` if it leads through a relay.
pub struct Channel<'a> {
    gateways: &'a Gateways,
    pub line: Line,
    connection: Connection,
    key: Option<Arc<SealingKey>>,
}

/// The connection that a request takes. Its reply has this among its extensions.
#[derive(Clone)]
pub struct Line {
    pub hop: Hop,
    pub pulse: Pulse,
}

impl Channel<'_> {
    /// Ends if the relay says that the request's gateway has fallen silent.
    pub fn is_let_down(&self) -> impl Future<Output = ()> + use<> {
        let (hint, relay) = (self.connection.hint(), self.line.hop.peer.clone());
        async move {
            let Some(hint) = hint else { return std::future::pending().await };
            hint.notified().await;
            relay.let_down();
        }
    }

    /// Relays and balancers take the requests of one `sector` to one gateway. An error leaves open
    /// whether a gateway got it.
    pub async fn send(
        self,
        request: Request<Bytes>,
        sector: Option<Sector>,
    ) -> Result<Response<Body>, String> {
        let line = self.line.clone();
        let mut reply = self.carry(request, sector).await?;
        reply.extensions_mut().insert(line);
        Ok(reply)
    }

    async fn carry(
        self,
        mut request: Request<Bytes>,
        sector: Option<Sector>,
    ) -> Result<Response<Body>, String> {
        let Some(key) = self.key else {
            // A spend shows its own.
            if let Some(sector) = sector.filter(|_| !request.headers().contains_key(AUTHORIZATION))
            {
                request.headers_mut().insert(SECTOR_HEADER, sector.number().into());
            }
            return self.connection.send(request).await;
        };
        let is_large = request.body().len() > limits::LARGE_UPLOAD;
        let seal = move || sealed::seal(&key, request, sector);
        let (outer, reader) = if is_large { off_thread(seal).await } else { seal() };
        sealed::open(self.connection.send(outer).await?, reader).await.map_err(|unanswered| {
            if unanswered.wants_a_new_key {
                self.gateways.sealing().keys.lock().doubt();
            }
            unanswered.cause
        })
    }
}

/// What a look-up asks about.
#[derive(Clone, Copy, Debug)]
pub struct Sought {
    pub nullifier: Nullifier,
    /// `None` until the first switch.
    pub generation: Option<Generation>,
}

impl Sought {
    fn target(self, (first, last): (Epoch, Epoch)) -> String {
        let generation = self.generation.map_or(String::new(), |it| format!("&generation={it}"));
        format!("{REFUNDS_PATH}{}?epoch={last}&from={first}{generation}", self.nullifier.0)
    }
}

/// What the store knows about a nullifier.
#[derive(Clone, Debug)]
pub enum Found {
    NotSpent,
    InProgress,
    Settled(RefundTicket, Closed),
    /// As a payout, which has no refund ticket yet.
    PaidOut(Option<PayoutClaim>),
}

/// What a gateway says of a payout that has its refund ticket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Closed {
    /// If it was redeemed.
    pub paid_to: Option<PaidTo>,
    /// With notes, since the ticket may name a later epoch (W12).
    pub proved_in: Option<Epoch>,
}

pub fn ticket_in(headers: &HeaderMap) -> Option<RefundTicket> {
    headers.get(REFUND_HEADER)?.to_str().ok()?.parse().ok()
}

/// Puts a refund ticket where others are, if it is one that sends and so is in the `body`.
pub fn lift_ticket(headers: &mut HeaderMap, body: &[u8]) {
    let Ok(body) = serde_json::from_slice::<serde_json::Value>(body) else { return };
    let text = body["refund_ticket"].as_str().or(body["error"]["refund_ticket"].as_str());
    if let Some(ticket) = text.and_then(|text| text.parse().ok()) {
        headers.entry(REFUND_HEADER).or_insert(ticket);
    }
}

pub fn refusal_in(body: &[u8]) -> Option<ErrorDetail> {
    serde_json::from_slice::<ErrorBody>(body).ok().map(|body| body.error)
}

/// The pause that a refusal asks for, within reason.
pub fn retry_after(headers: &HeaderMap) -> Duration {
    let seconds = headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.unwrap_or(1).clamp(1, 5))
}

/// Waits for a whole reply. A hurried try ends as soon as its relay has stopped answering.
async fn whole(
    hop: &Hop,
    pulse: Pulse,
    reply: impl Future<Output = Result<Response<Body>, String>>,
    limit: usize,
) -> Result<Response<Bytes>, Miss> {
    let read = async {
        let replied = timeout(limits::READ_TIME, reply).await;
        let (mut head, body) = replied.map_err(|_| "it did not reply")??.into_parts();
        let body = body.whole(&mut head, limit, limits::READ_TIME).await?;
        Ok(Response::from_parts(head, body))
    };
    tokio::select! {
        biased;
        reply = read => reply,
        () = pulse.lost(hop.hedge), if hop.is_hurried => Err("it has stopped answering".into()),
    }
}

impl Gateways {
    /// Without a `deployment`, nothing can be sealed.
    pub fn new(route: &Route, deployment: Option<&Deployment>, options: &Options) -> Result<Self> {
        let sealing = deployment.map(|deployment| Sealing {
            id: deployment.id(),
            head_key: deployment.head_key,
            keys: Mutex::new(Keyring::new(key_period(deployment))),
        });
        let way = Mutex::new(Arc::new(Way::new(route, None, options)?));
        let (list_fetched, options) = (Default::default(), options.clone());
        Ok(Self {
            stored: None,
            lookout: Mutex::default(),
            homes: Mutex::default(),
            opened_at: now(),
            called_at: Mutex::default(),
            expected_at: Mutex::default(),
            way,
            sealing,
            list_fetched,
            pacers: Default::default(),
            options,
        })
    }

    /// Keeps its route only until a different one is `stored`.
    pub fn following(self, stored: impl StoredRoute + 'static) -> Self {
        Self { stored: Some(Box::new(stored)), ..self }
    }

    /// The route that is stored now. An owner who has just chosen a proxy must not be seen without it.
    pub fn way(&self) -> Result<Arc<Way>> {
        let mut known = self.way.lock();
        if let Some(stored) = &self.stored {
            stored.if_changed(&mut |route| {
                if route != known.route {
                    *known = Arc::new(Way::new(&route, Some(&known), &self.options)?);
                }
                Ok(())
            })?;
        }
        Ok(known.clone())
    }

    /// The route as the last request found it.
    pub fn last_way(&self) -> Arc<Way> {
        self.way.lock().clone()
    }

    /// The hops to try for a request that is no spend.
    pub fn shuffled(&self) -> Result<Round> {
        Ok(Round::new(self.way()?.in_order(None)))
    }

    /// The same for a public document. While the wallet makes calls, these keep its connections to all relays
    /// open. Otherwise they take two relays, so that more of those can share more idle wallets.
    pub fn for_documents(&self) -> Result<Round> {
        if self.called_at.lock().is_some_and(|at| elapsed(at, now()) < limits::CALLING_TIME) {
            return self.shuffled();
        }
        let is_idle = elapsed(self.opened_at, now()) > limits::FIRST_CALL_TIME;
        let hops = self.way()?.for_polling(is_idle);
        if is_idle {
            let pools = hops.iter().filter(|it| it.is_hurried).filter_map(|it| it.relay.as_ref());
            pools.enumerate().for_each(|(place, pool)| pool.keep(usize::from(place < POSTS)));
        }
        Ok(Round::new(hops))
    }

    /// For a wallet that is about to pay after a pause. Its first spends follow each other, each by a relay of chance, and
    /// would each wait for a far handshake. So it connects to those relays now, side by side. None is favoured for that.
    pub fn expect_a_call(&self) {
        let last = self.expected_at.lock().replace(now());
        if cfg!(unix) && last.is_none_or(|at| elapsed(at, now()) > limits::CALLING_TIME) {
            for pool in self.way().iter().flat_map(|it| it.to_greet()).filter_map(|it| it.relay) {
                tokio::spawn(
                    async move { _ = timeout(limits::CONNECT_TIME, pool.connection(0)).await },
                );
            }
        }
    }

    pub(crate) fn note_a_call(&self) {
        *self.called_at.lock() = Some(now());
    }

    /// The same for a spend, which first tries the names of its sector, and the relays in its home's `region`.
    pub fn for_spend(&self, nullifier: Nullifier, region: Option<&str>) -> Result<Round> {
        Ok(Round::new(self.way()?.for_spend(nullifier.sector(), region)).for_a_home_in(region))
    }

    pub(super) async fn open(&self, to: &Hop, bytes: usize) -> Result<Connection, Miss> {
        if !self.way().is_ok_and(|way| Arc::ptr_eq(&way.connector, &to.connector)) {
            return Err("the wallet's route has changed".into());
        }
        let open = async {
            match &to.relay {
                Some(pool) => pool.connection(bytes).await,
                None => to.connector.connect(&to.address).await,
            }
        };
        timeout(to.connect_time(), open)
            .await
            .unwrap_or_else(|_| Err("connecting timed out".into()))
    }

    /// For a request whose body has so many `bytes`. Nothing of it has left when this fails.
    pub async fn connect(&self, to: &Hop, bytes: usize) -> Result<Channel<'_>, Miss> {
        let key = match to.relay {
            Some(_) => Some(self.key(to).await?),
            None => None,
        };
        // In the browser's queue it would count as having left, and no other relay could show that it has not.
        #[cfg(target_family = "wasm")]
        if let Some(pool) = to.relay.as_ref().filter(|_| bytes > 0)
            && self.last_way().urls.len() == 1
        {
            pool.room().await;
        }
        let connection = self.open(to, bytes + limits::LEAST_SEALED_BYTES).await?;
        let line = Line { hop: to.clone(), pulse: connection.pulse() };
        Ok(Channel { gateways: self, line, connection, key })
    }

    /// Whether `hop` replies on a new connection, whose request is the same for every wallet (P2).
    pub async fn is_reached(&self, hop: &Hop) -> bool {
        let hop = &hop.afresh();
        let ask =
            async { Ok::<_, Miss>(self.open(hop, 0).await?.send(get(SEALING_KEYS_PATH)?).await?) };
        ask.await.is_ok()
    }

    /// Waits until anything comes from a relay. `None` if it cannot be connected to.
    pub(super) async fn shows_life(&self, relay: &Hop) -> Option<()> {
        let since = now();
        let connection = self.open(relay, 0).await.ok()?;
        connection.pulse().lives_on(since).await;
        Some(())
    }

    /// Ends if `hop` reacts to a new connection.
    pub async fn probe(&self, hop: &Hop) {
        let began = Instant::now();
        // A gateway that is being stopped refuses connections at once, and still finishes its calls.
        if !self.is_reached(hop).await && began.elapsed() > limits::PONG_HEDGES * hop.hedge {
            std::future::pending().await
        }
    }

    /// A request for a gateway itself, with its whole reply.
    pub async fn exchange(
        &self,
        with: &Hop,
        request: Request<Bytes>,
        limit: usize,
    ) -> Result<Response<Bytes>, Miss> {
        let channel = self.connect(with, 0).await?;
        whole(with, channel.line.pulse.clone(), channel.send(request, None), limit).await
    }

    fn sealing(&self) -> &Sealing {
        self.sealing.as_ref().expect("only a known deployment is sent sealed requests")
    }

    async fn offered_key(&self, relay: &Hop) -> Result<SealingKey, Miss> {
        let Sealing { id, head_key, .. } = self.sealing();
        let signed = self.fetch(relay, SEALING_KEYS_PATH, limits::REFUSAL_BYTES).await?;
        let key = SealingKey::verify(&signed, id, head_key);
        let key = key.map_err(|cause| format!("its sealing key is refused: {cause}"))?;
        if self.sealing().keys.lock().is_stale(&key) {
            return Err(String::from("its sealing key was replaced long ago").into());
        }
        Ok(key)
    }

    /// No key is used from now on that a head of this epoch shows to be stale.
    pub fn saw_epoch(&self, epoch: Epoch) {
        self.sealing().keys.lock().saw_epoch(epoch, now());
    }

    fn adopt(&self, offered: Vec<SealingKey>) -> Arc<SealingKey> {
        let (key, oddity) = self.sealing().keys.lock().adopt(offered, now());
        oddity.into_iter().for_each(|note| self.options.say(note));
        key
    }

    /// The key in use, which is fetched from `relay` only if the schedule has not kept it fresh.
    pub async fn key(&self, relay: &Hop) -> Result<Arc<SealingKey>, Miss> {
        let current = self.sealing().keys.lock().current(now());
        match current {
            Some(key) => Ok(key),
            None => Ok(self.adopt(vec![self.offered_key(relay).await?])),
        }
    }

    pub fn is_recent(&self, key: &SealingKey) -> bool {
        self.sealing().keys.lock().is_recent(key.number())
    }

    /// Takes the newest key of two relays, if requests are sealed.
    pub async fn renew_key(&self) -> Result<()> {
        if !self.way()?.route.is_relayed() {
            return Ok(());
        }
        self.adopt(self.ask(2, |relay| async move { self.offered_key(&relay).await }).await?);
        Ok(())
    }

    /// Whether paid calls may be made. Collecting refunds and renewing credit never wait for this.
    pub fn check_keys(&self) -> Result<(), KeyBreaks> {
        self.sealing().keys.lock().check(now())
    }

    /// The body of a public document. A relay gives it from its cache, so the caller must check it (R5).
    pub async fn fetch(&self, from: &Hop, target: &str, limit: usize) -> Result<Bytes, Miss> {
        let found = self.fetch_if_known(from, target, limit).await?;
        found.ok_or_else(|| format!("it does not have {target}").into())
    }

    /// The same, or `None` if the deployment has no such document.
    pub async fn fetch_if_known(
        &self,
        from: &Hop,
        target: &str,
        limit: usize,
    ) -> Result<Option<Bytes>, Miss> {
        // Behind one URL, the heads and their tiles come from different gateways, and one may lag.
        let alone = self.way.lock().urls.len() == 1;
        let deadline =
            Instant::now() + if alone { limits::DEPOSIT_DELAY } else { limits::DEPOSIT_MOMENT };
        let send = |request| async move {
            let connection = self.open(from, 0).await?;
            whole(from, connection.pulse(), connection.send(request), limit).await
        };
        loop {
            let asked = Instant::now();
            let reply = match &from.known {
                Some(known) => known.fetch(get(target)?, send).await?,
                None => send(get(target)?).await?,
            };
            if reply.status() == StatusCode::OK {
                return Ok(Some(reply.into_body()));
            }
            let refusal = refusal_in(reply.body()).ok_or_else(|| stranger(reply.status()))?;
            match refusal.code {
                Code::UnknownRoute => return Ok(None),
                Code::RootUnknown if asked < deadline => sleep(limits::DEPOSIT_MOMENT).await,
                // It may be a relay's, which could put anything on the owner's terminal.
                _ => return Err(refusal.message.escape_debug().to_string().into()),
            }
        }
    }

    /// Asks until `wanted` hops have answered, or one has and the others are slow.
    /// One that hangs costs one [`limits::HEDGE`] and no more.
    pub async fn ask<T, F>(&self, wanted: usize, question: impl Fn(Hop) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        let (way, mut round) = (self.way()?, self.for_documents()?);
        // A relay's second try is no second opinion.
        let wanted = if way.route.is_relayed() { wanted.min(way.urls.len()) } else { wanted };
        let hedge = way.urls[0][0].hedge;
        let put = |gateway: Hop| {
            let answer = question(gateway.clone());
            async move { (gateway, answer.await) }
        };
        let mut slow: Vec<_> = round.by_ref().take(wanted).collect();
        let mut asked: FuturesUnordered<_> = slow.iter().cloned().map(&put).collect();
        let (mut answers, mut heard) = (Vec::new(), Vec::new());
        while answers.len() < wanted && !asked.is_empty() {
            match timeout(hedge, asked.next()).await {
                Ok(Some((gateway, answer))) => {
                    slow.retain(|other| other.address != gateway.address);
                    match answer {
                        Ok(answer) => {
                            gateway.answered();
                            answers.push(answer);
                            heard.push(gateway);
                            continue;
                        }
                        Err(miss) => round.missed(&gateway, miss),
                    }
                }
                _ if !answers.is_empty() => break,
                _ => {}
            }
            if let Some(gateway) = round.next_unless(|next| {
                next.relay.is_some()
                    && (slow.iter().chain(&heard)).any(|it| it.address == next.address)
            }) {
                slow.push(gateway.clone());
                asked.push(put(gateway));
            }
        }
        slow.iter().for_each(Hop::failed);
        if answers.is_empty() { Err(round.error()) } else { Ok(answers) }
    }

    /// Asks one gateway at a time about a spend filed in a range of epochs. An error is never "not spent".
    pub async fn look_up(&self, sought: Sought, epochs: (Epoch, Epoch)) -> Result<Found> {
        self.look_up_besides(None, sought, epochs).await
    }

    /// The same, but asks `suspect` only if no other gateway answers.
    pub async fn look_up_besides(
        &self,
        suspect: Option<&Hop>,
        sought: Sought,
        epochs: (Epoch, Epoch),
    ) -> Result<Found> {
        self.find(suspect, &sought.target(epochs)).await
    }

    /// Waits while a spend of that `epoch` is in progress, until `deadline`.
    pub async fn await_decision(
        &self,
        sought: Sought,
        epoch: Epoch,
        deadline: Millis,
    ) -> Result<Found> {
        let mut pause = limits::POLL;
        loop {
            // Another proof of the ticket may be the one running, filed in the epoch before.
            match self.look_up(sought, (epoch.saturating_sub(1), epoch)).await {
                Ok(Found::InProgress) | Err(_) if now() > deadline => return Err(Error::Unsettled),
                Ok(Found::InProgress) | Err(_) => sleep(pause).await,
                found => return found,
            }
            pause = (2 * pause).min(limits::LOOK_AGAIN);
        }
    }

    /// Asks about a payout that the store may have forgotten (W8). `None` if gateways do not take its
    /// counterfoil.
    pub async fn look_up_by(
        &self,
        sought: Sought,
        counterfoil: Counterfoil,
    ) -> Result<Option<Found>> {
        let epoch = counterfoil.payout().epoch;
        let target = format!("{}&counterfoil={counterfoil}", sought.target((epoch, epoch)));
        match self.find(None, &target).await {
            Err(Error::Refused(refusal)) if refusal.code == Code::InvalidRequest => Ok(None),
            found => found.map(Some),
        }
    }

    /// The page that has been filed under `name` since the epoch `from`. An error is never "no page".
    pub async fn read_page(&self, name: PageName, from: Epoch) -> Result<Option<FiledPage>> {
        let target = &name.path(from);
        let ask = |gateway| async move {
            let reply = self.exchange(&gateway, get(target)?, 2 * Page::MAX_BYTES).await?;
            if let Ok(filed) = FiledPage::from_bytes(reply.body()) {
                return Ok(Some(filed));
            }
            let refusal = refusal_in(reply.body()).ok_or_else(|| stranger(reply.status()))?;
            let pause = refusal.retryable.then(|| retry_after(reply.headers()));
            match refusal.code {
                Code::NoPage => Ok(None),
                _ => Err(Miss::Refused(refusal, pause)),
            }
        };
        persist(|| self.shuffled(), ask, while_in_time()).await
    }

    async fn find(&self, suspect: Option<&Hop>, target: &str) -> Result<Found> {
        let ask = |gateway| async move {
            // The wallet asks only what was charged (F18), so a lost home holds up none of its look-ups.
            let mut request = get(target)?;
            request.headers_mut().insert(HOME_HEADER, 0.into());
            let reply = self.exchange(&gateway, request, limits::REFUSAL_BYTES).await?;
            let body = serde_json::from_slice::<RefundReply>(reply.body()).ok();
            let closed =
                body.as_ref().map(|it| Closed { paid_to: it.paid_to, proved_in: it.proved_in });
            if let Some(ticket) = ticket_in(reply.headers()).or(body.map(|it| it.refund_ticket)) {
                return Ok(Found::Settled(ticket, closed.unwrap_or_default()));
            }
            let refusal = refusal_in(reply.body()).ok_or_else(|| stranger(reply.status()))?;
            let pause = match refusal.code {
                // The rules allow for a store that has pruned a spend (F12).
                Code::NotSpent | Code::TooOld => return Ok(Found::NotSpent),
                Code::PaidOut => return Ok(Found::PaidOut(refusal.payout.as_deref().copied())),
                Code::InProgress => return Ok(Found::InProgress),
                Code::RateLimited | Code::RootUnknown => Some(retry_after(reply.headers())),
                _ => None,
            };
            Err(Miss::Refused(refusal, pause))
        };
        persist(|| Ok(self.shuffled()?.with_last(suspect)), ask, while_in_time()).await
    }
}

/// Grants each pause that a refusal asks for, for [`limits::RETRY_TIME`] from now.
fn while_in_time() -> impl Fn(Option<Duration>) -> Option<Duration> {
    let deadline = Instant::now() + limits::RETRY_TIME;
    move |asked| asked.filter(|_| Instant::now() < deadline)
}

/// The cause for a reply that came from a captive portal, a balancer or some other server.
pub fn stranger(status: StatusCode) -> String {
    format!("it answered {status}, as no Quietmeter gateway would")
}

pub(super) fn get(target: &str) -> Result<Request<Bytes>, String> {
    Request::get(target).body(Bytes::new()).map_err(describe)
}
