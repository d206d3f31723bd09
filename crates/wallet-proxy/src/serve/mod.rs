//! A local proxy that pays for whatever an unmodified SDK sends it.

pub(crate) mod choice;
mod connection;
mod counter;
mod guard;
mod outlet;
mod socket;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use http::header::{CONTENT_ENCODING, UPGRADE, USER_AGENT};
use http::{HeaderValue, Method, Response, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use quietmeter_confine::confined_task;
use quietmeter_wallet::hosting::{Host, Refusal, blocking};
use quietmeter_wallet::{Wallet, limits};
use quietmeter_wallet_core::error::{Error, Result};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::counter::Counter;
pub(crate) use self::guard::knows_users;
pub use self::guard::{Access, Token};
use self::guard::{Guard, Peer};
use self::outlet::Backlog;
use crate::providers::{Name, Providers, Wallets};

type Body = UnsyncBoxBody<Bytes, Error>;

/// A proxy that is listening, and serves once it is [run](Self::run).
pub struct Proxy {
    listener: TcpListener,
    handler: Arc<Handler>,
}

struct Handler {
    guard: Guard,
    /// At least one.
    counters: Vec<Counter>,
    /// If requests may name one.
    providers: Option<Providers>,
    /// Every SDK was given the same, which has no `/v1`.
    has_one_base_url: bool,
}

/// Closes the roll when it is dropped, so that calls which are dropped after it do not look as if their
/// apps had left.
struct Closing<'a>(&'a Host);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Proxy {
    /// Listens on a loopback address. Web pages are refused, except from `origins`.
    pub async fn bind(wallet: Wallet, address: &str, origins: &[String]) -> Result<Self> {
        Self::bind_with(wallet, address, &Access { origins: origins.to_vec(), ..Access::default() })
            .await
    }

    /// Listens for those whom `access` lets in.
    pub async fn bind_with(wallet: Wallet, address: &str, access: &Access) -> Result<Self> {
        Self::bind_for(wallet, address, access, &[]).await
    }

    /// The same, and for the apps that give one of these further `tokens`.
    pub async fn bind_for(
        wallet: Wallet,
        address: &str,
        access: &Access,
        tokens: &[Token],
    ) -> Result<Self> {
        Self::bind_all(Wallets::only(wallet), address, access, tokens).await
    }

    pub(crate) async fn bind_all(
        wallets: Wallets,
        address: &str,
        access: &Access,
        tokens: &[Token],
    ) -> Result<Self> {
        let uncapped = access.token.clone().map(|key| Token { key, cap: None });
        let tokens = Vec::from_iter(tokens.iter().cloned().chain(uncapped));
        let guard = Guard::new(&access.origins, &tokens)?;
        let bad = |cause: &dyn std::fmt::Display| {
            Error::Input(format!("cannot listen on {address}: {cause}"))
        };
        let found = tokio::net::lookup_host(address).await.map_err(|cause| bad(&cause))?;
        let mut found: Vec<SocketAddr> = found.collect();
        let is_capped = wallets.iter().all(|it| it.options().max_day.is_some());
        let is_guarded = access.remote && !tokens.is_empty() && is_capped;
        if !is_guarded && !found.iter().all(|address| address.ip().is_loopback()) {
            return Err(bad(
                &"anyone who could reach it could spend the balance. Use 127.0.0.1, or \
                give all of --allow-remote, --token-file FILE and --max-day AMOUNT",
            ));
        }
        found.sort_by_key(SocketAddr::is_ipv6);
        let listener = TcpListener::bind(&found[..]).await.map_err(|cause| bad(&cause))?;
        // No app can come back to a port that the system picks.
        let may_return = found.iter().all(|address| address.port() != 0);
        let open = |(name, wallet)| Counter::open(name, wallet, &tokens, may_return);
        let counters = join_all(wallets.open.into_iter().map(open)).await;
        let handler =
            Handler { guard, counters, providers: wallets.providers, has_one_base_url: false };
        Ok(Self { listener, handler: Arc::new(handler) })
    }

    /// For a proxy that ends with its app. It also serves programs of this process's user that lack the
    /// token, where the system says whose a connection is. They can read the wallet's files anyway.
    pub(crate) fn serve_one_app(&mut self) {
        let handler = Arc::get_mut(&mut self.handler).expect("it is not yet running");
        handler.guard.admits_own_user = true;
        handler.counters.iter_mut().for_each(Counter::serve_one_app);
    }

    /// For a proxy whose app gives its bare address to the SDKs of all vendors.
    pub(crate) fn share_one_base_url(&mut self) {
        Arc::get_mut(&mut self.handler).expect("it is not yet running").has_one_base_url = true;
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.local_addr().expect("it is bound")
    }

    /// Serves, and keeps the wallet warm, until it is dropped.
    pub async fn run(self) -> Infallible {
        self.run_until(std::future::pending()).await;
        unreachable!("it was never told to stop")
    }

    /// The same until `stop`. It then takes no new request, and gives those under way
    /// [`limits::DRAIN_TIME`] to end, since a call that is cut off is still charged.
    pub async fn run_until(self, stop: impl Future<Output = ()>) {
        let (Self { listener, handler }, mut connections) = (self, JoinSet::new());
        let counters = || handler.counters.iter();
        let _before_the_connections_go =
            Vec::from_iter(counters().map(|it| Closing(&it.desk.host)));
        let serve = async {
            let stopping = CancellationToken::new();
            tokio::select! {
                () = stop => drop(listener),
                never = handler.accept(&listener, &stopping, &mut connections) => match never {},
            }
            stopping.cancel();
            counters().for_each(|it| it.wallet.stop_listening());
            let drained = async { while connections.join_next().await.is_some() {} };
            let _ = timeout(limits::DRAIN_TIME, drained).await;
            join_all(counters().map(|it| async {
                it.wallet.finish_stops().await;
                let _ = timeout(limits::ROLL_PERIOD, it.desk.host.save()).await;
            }))
            .await;
        };
        let keep = counters().map(|it| join(it.wallet.keep_warm(), it.desk.host.keep_saving()));
        tokio::select! {
            _ = join_all(keep) => unreachable!("a proxy has a wallet"),
            () = serve => {}
        }
    }
}

impl Handler {
    async fn accept(
        self: &Arc<Self>,
        listener: &TcpListener,
        stopping: &CancellationToken,
        connections: &mut JoinSet<()>,
    ) -> Infallible {
        let places = Arc::new(Semaphore::new(limits::APP_CONNECTIONS));
        loop {
            while connections.try_join_next().is_some() {}
            let place = places.clone().acquire_owned().await.expect("it is never closed");
            let Ok((stream, _)) = listener.accept().await else {
                // Out of file descriptors, until some call ends.
                tokio::time::sleep(limits::POLL).await;
                continue;
            };
            let (handler, stopping) = (self.clone(), stopping.clone());
            connections.spawn(async move {
                let handle =
                    |request, peer, backlog| handler.handle(request, peer, backlog).boxed();
                confined_task(connection::serve(handle, stream, &stopping)).await;
                drop(place);
            });
        }
    }

    async fn handle(
        &self,
        request: http::Request<Incoming>,
        peer: Peer,
        backlog: Backlog,
    ) -> Response<Body> {
        let cors = match self.guard.admit(request.headers()) {
            Ok(cors) => cors,
            Err(refusal) => return refusal.into_response().map(whole),
        };
        let mut response = if request.method() == Method::OPTIONS && !cors.is_empty() {
            let mut preflight = Response::new(whole(Bytes::new()));
            *preflight.status_mut() = StatusCode::NO_CONTENT;
            preflight
        } else {
            let answer = self.answer(request, peer, backlog).await;
            answer.unwrap_or_else(|refusal| refusal.into_response().map(whole))
        };
        response.headers_mut().extend(cors);
        response
    }

    async fn answer(
        &self,
        request: http::Request<Incoming>,
        peer: Peer,
        backlog: Backlog,
    ) -> Result<Response<Body>, Refusal> {
        let token = self.guard.check_token(request.headers(), peer)?;
        let refuse = |cause| Refusal::of(cause, &self.counters[0].wallet);
        let mut request = read(request).await.map_err(refuse)?;
        let providers = self.providers.clone().filter(Providers::may_be_several);
        let (is_among_several, mut name) = (providers.is_some(), Name::default());
        let wants_all_models = is_among_several
            && request.method() == Method::GET
            && request.uri().path().trim_start_matches("/v1") == "/models";
        if let Some(providers) = providers {
            let is_encoded = request.headers().contains_key(CONTENT_ENCODING);
            let choose = move || choice::choose(&providers, &mut request).map(|it| (it, request));
            (name, request) =
                if is_encoded { blocking(choose).await } else { choose() }.map_err(refuse)?;
        }
        if let Some(receipt) = self.receipt_at(request.uri().path()).await {
            return Ok(receipt.map(whole));
        }
        let counter = match self.counter(&name) {
            Err(_) if wants_all_models => {
                return counter::list_models(&self.counters, None).await.map_err(refuse);
            }
            counter => counter?,
        };
        if request.headers().get(UPGRADE).is_some_and(is_websocket) {
            let reply = socket::accept(counter.desk_for(token), request.map(drop));
            return Ok(reply.await?.map(whole));
        }
        if self.has_one_base_url {
            put_under_v1(&mut request);
        }
        let asked = is_among_several.then(|| (request.method().clone(), request.uri().clone()));
        let mut reply = counter.forward(token, request, backlog).await?;
        if wants_all_models {
            reply = counter::list_models(&self.counters, Some(reply)).await.map_err(refuse)?;
        }
        Ok(match asked {
            Some((method, uri)) => choice::confine_links(&name, (&method, uri.path()), reply),
            None => reply,
        })
    }

    /// A receipt's path does not say whose call it is for.
    async fn receipt_at(&self, path: &str) -> Option<Response<Bytes>> {
        let mut found = None;
        for counter in &self.counters {
            found = counter.desk.receipt_at(path).await;
            if found.as_ref()?.status().is_success() {
                break;
            }
        }
        found
    }

    fn counter(&self, name: &Name) -> Result<&Counter, Refusal> {
        self.counters.iter().find(|it| it.name == *name).ok_or_else(|| {
            let advice = if self.providers.as_ref().is_some_and(|it| it.has(name)) {
                format!("the wallet for {name} was not usable when this proxy started: start it again")
            } else {
                let names = Vec::from_iter(self.counters.iter().map(|it| it.name.to_string()));
                format!(
                    "name a provider: write the model as NAME/MODEL, or end the base URL with /NAME. There are: {}",
                    names.join(", ")
                )
            };
            Refusal::new(StatusCode::BAD_REQUEST, "unknown_provider", &advice)
        })
    }
}

async fn read(request: http::Request<Incoming>) -> Result<http::Request<Bytes>> {
    let (head, body) = request.into_parts();
    if body.size_hint().lower() > limits::REQUEST_BYTES as u64 {
        return Err(Error::TooLarge);
    }
    let body = Limited::new(body, limits::REQUEST_BYTES).collect().await.map_err(|cause| {
        match cause.is::<LengthLimitError>() {
            true => Error::TooLarge,
            false => Error::Input(format!("the request's body cannot be read: {cause}")),
        }
    })?;
    Ok(http::Request::from_parts(head, body.to_bytes()))
}

/// OpenAI's SDK leaves `/v1` to its base URL, and a provider may sell something else at the path without it. The desk takes
/// it off again if only that is sold.
fn put_under_v1(request: &mut http::Request<Bytes>) {
    let (headers, uri) = (request.headers(), request.uri());
    let agent = headers.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
    // Frameworks on top of it set a user agent of their own.
    let is_an_sdks = agent.contains("OpenAI/") || headers.contains_key("x-stainless-lang");
    if is_an_sdks
        && uri.path().split('/').nth(1).is_some_and(|it| it != "v1")
        && let Some(Ok(uri)) = uri.path_and_query().map(|it| format!("/v1{it}").parse())
    {
        *request.uri_mut() = uri;
    }
}

fn is_websocket(protocol: &HeaderValue) -> bool {
    protocol.as_bytes().eq_ignore_ascii_case(b"websocket")
}

fn whole(bytes: Bytes) -> Body {
    Full::new(bytes).map_err(|never| match never {}).boxed_unsync()
}
