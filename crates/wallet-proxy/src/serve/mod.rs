//! A local proxy that pays for whatever an unmodified SDK sends it.

mod connection;
mod guard;
mod outlet;
mod socket;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http::header::UPGRADE;
use http::{HeaderValue, Method, Response, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use quietmeter_confine::confined_task;
use quietmeter_wallet::hosting::{Content, Desk, Host, Refusal};
use quietmeter_wallet::{Wallet, limits};
use quietmeter_wallet_core::error::{Error, Result};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub(crate) use self::guard::knows_users;
pub use self::guard::{Access, Token};
use self::guard::{Guard, Peer};
use self::outlet::{Backlog, Escort};

type Body = UnsyncBoxBody<Bytes, Error>;

/// A proxy that is listening, and serves once it is [run](Self::run).
pub struct Proxy {
    listener: TcpListener,
    handler: Arc<Handler>,
}

struct Handler {
    wallet: Wallet,
    guard: Guard,
    /// The handle that each of the guard's tokens pays through.
    payers: Vec<Wallet>,
    desk: Desk,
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
        let uncapped = access.token.clone().map(|key| Token { key, cap: None });
        let tokens = Vec::from_iter(tokens.iter().cloned().chain(uncapped));
        let guard = Guard::new(&access.origins, &tokens)?;
        let payer = |Token { key, cap }: &Token| {
            let name = hex::encode(&blake3::derive_key("quietmeter token 1", key.as_bytes())[..8]);
            cap.map_or_else(|| wallet.clone(), |cap| wallet.capped(&name, cap))
        };
        let payers = tokens.iter().map(payer).collect();
        let bad = |cause: &dyn std::fmt::Display| {
            Error::Input(format!("cannot listen on {address}: {cause}"))
        };
        let found = tokio::net::lookup_host(address).await.map_err(|cause| bad(&cause))?;
        let mut found: Vec<SocketAddr> = found.collect();
        let is_guarded = access.remote && !tokens.is_empty() && wallet.options().max_day.is_some();
        if !is_guarded && !found.iter().all(|address| address.ip().is_loopback()) {
            return Err(bad(
                &"anyone who could reach it could spend the balance. Use 127.0.0.1, or \
                give all of --allow-remote, --token-file FILE and --max-day AMOUNT",
            ));
        }
        found.sort_by_key(SocketAddr::is_ipv6);
        let listener = TcpListener::bind(&found[..]).await.map_err(|cause| bad(&cause))?;
        // No app can come back to a port that the system picks. Free calls need no sound state.
        let may_return = found.iter().all(|address| address.port() != 0);
        let host = Host::new(&wallet, may_return, true);
        let _ = host.take_over().await.inspect_err(|cause| wallet.options().say(cause));
        let handler = Handler { desk: Desk::new(&wallet, host), wallet, guard, payers };
        Ok(Self { listener, handler: Arc::new(handler) })
    }

    /// For a proxy that ends with its app. It also serves programs of this process's user that lack the
    /// token, where the system says whose a connection is. They can read the wallet's files anyway.
    pub(crate) fn serve_one_app(&mut self) {
        let handler = Arc::get_mut(&mut self.handler).expect("it is not yet running");
        handler.guard.admits_own_user = true;
        handler.desk.host = Host::new(&handler.wallet, true, false);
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
        let _before_the_connections_go = Closing(&handler.desk.host);
        let serve = async {
            let stopping = CancellationToken::new();
            tokio::select! {
                () = stop => drop(listener),
                never = handler.accept(&listener, &stopping, &mut connections) => match never {},
            }
            stopping.cancel();
            handler.wallet.stop_listening();
            let drained = async { while connections.join_next().await.is_some() {} };
            let _ = timeout(limits::DRAIN_TIME, drained).await;
            handler.wallet.finish_stops().await;
            let _ = timeout(limits::ROLL_PERIOD, handler.desk.host.save()).await;
        };
        tokio::select! {
            never = handler.wallet.keep_warm() => match never {},
            never = handler.desk.host.keep_saving() => match never {},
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
        let places = Arc::new(Semaphore::new(limits::CONNECTIONS));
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
        let is_a_preflight = request.method() == Method::OPTIONS && !cors.is_empty();
        let token =
            if is_a_preflight { Ok(None) } else { self.guard.check_token(request.headers(), peer) };
        let payer =
            token.as_ref().ok().and_then(|it| self.payers.get((*it)?)).unwrap_or(&self.wallet);
        let mut response = if is_a_preflight {
            let mut preflight = Response::new(whole(Bytes::new()));
            *preflight.status_mut() = StatusCode::NO_CONTENT;
            preflight
        } else if let Err(refusal) = token {
            refusal.into_response().map(whole)
        } else if let Some(receipt) = self.desk.receipt_at(request.uri().path()).await {
            receipt.map(whole)
        } else if request.headers().get(UPGRADE).is_some_and(is_websocket) {
            let reply = socket::accept(payer, &self.desk, request.map(drop)).await;
            reply.unwrap_or_else(Refusal::into_response).map(whole)
        } else {
            self.forward(payer, request, backlog)
                .await
                .unwrap_or_else(|it| it.into_response().map(whole))
        };
        response.headers_mut().extend(cors);
        response
    }

    async fn forward(
        &self,
        payer: &Wallet,
        request: http::Request<Incoming>,
        backlog: Backlog,
    ) -> Result<Response<Body>, Refusal> {
        let request = read(request).await.map_err(|cause| Refusal::of(cause, &self.wallet))?;
        let (response, stay) = self.desk.through(payer).serve(request, None).await?;
        // A paid reply states no length, so the app has it whole only with the last chunk or the close.
        let end = stream::iter(stay.as_ref().map(|_| backlog.clone()));
        let end = end.filter_map(|backlog| async move {
            backlog.has_left().await;
            None
        });
        let response = response.map(|content| match content {
            Content::Whole(bytes) => whole(bytes),
            Content::Pieces(pieces) => {
                BodyExt::boxed_unsync(StreamBody::new(pieces.chain(end).map_ok(Frame::data)))
            }
        });
        let escort = stay.map(|stay| Escort(Some(stay), backlog));
        let escorted = move |cause| {
            let _kept = &escort;
            cause
        };
        // Unlike the other adapters, this one keeps a refusal's length.
        Ok(response.map(|body| BodyExt::map_err(body, escorted).boxed_unsync()))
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

fn is_websocket(protocol: &HeaderValue) -> bool {
    protocol.as_bytes().eq_ignore_ascii_case(b"websocket")
}

fn whole(bytes: Bytes) -> Body {
    Full::new(bytes).map_err(|never| match never {}).boxed_unsync()
}
