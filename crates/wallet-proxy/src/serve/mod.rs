//! A local proxy that pays for whatever an unmodified SDK sends it.

mod connection;
mod guard;
mod outlet;
mod receipts;
mod refusal;
mod socket;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::UPGRADE;
use http::{HeaderValue, Method, Response, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use quietmeter_meter::{Kind, PriceTable, QuoteError};
use quietmeter_wallet::hosting::{Guest, Host, blocking, read_ahead};
use quietmeter_wallet::{Answer, Wallet, limits};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::guard::Access;
pub(crate) use self::guard::knows_users;
use self::guard::{Guard, Peer};
use self::outlet::{Backlog, Escort};
use self::receipts::Receipts;
use self::refusal::Refusal;

type Body = UnsyncBoxBody<Bytes, Error>;

/// Where the vendors' SDKs number their tries, from 0.
const TRY_HEADER: &str = "x-stainless-retry-count";

/// A proxy that is listening, and serves once it is [run](Self::run).
pub struct Proxy {
    listener: TcpListener,
    handler: Arc<Handler>,
}

struct Handler {
    wallet: Wallet,
    guard: Guard,
    receipts: Arc<Receipts>,
    host: Arc<Host>,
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
        let guard = Guard::new(access)?;
        let bad = |cause: &dyn std::fmt::Display| {
            Error::Input(format!("cannot listen on {address}: {cause}"))
        };
        let found = tokio::net::lookup_host(address).await.map_err(|cause| bad(&cause))?;
        let mut found: Vec<SocketAddr> = found.collect();
        let is_guarded =
            access.remote && access.token.is_some() && wallet.options().max_day.is_some();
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
        let handler = Handler { wallet, guard, receipts: Arc::default(), host };
        Ok(Self { listener, handler: Arc::new(handler) })
    }

    /// For a proxy that ends with its app. It also serves programs of this process's user that lack the
    /// token, where the system says whose a connection is. They can read the wallet's files anyway.
    pub(crate) fn serve_one_app(&mut self) {
        let handler = Arc::get_mut(&mut self.handler).expect("it is not yet running");
        handler.guard.admits_own_user = true;
        handler.host = Host::new(&handler.wallet, false, false);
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
        let _before_the_connections_go = Closing(&handler.host);
        let serve = async {
            let stopping = CancellationToken::new();
            tokio::select! {
                () = stop => drop(listener),
                never = handler.accept(&listener, &stopping, &mut connections) => match never {},
            }
            stopping.cancel();
            let drained = async { while connections.join_next().await.is_some() {} };
            let _ = timeout(limits::DRAIN_TIME, drained).await;
            handler.wallet.finish_stops().await;
            let _ = timeout(limits::ROLL_PERIOD, handler.host.save()).await;
        };
        tokio::select! {
            never = handler.wallet.keep_warm() => match never {},
            never = handler.host.keep_saving() => match never {},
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
                let handle = |request, peer, backlog| handler.handle(request, peer, backlog);
                connection::serve(handle, stream, &stopping).await;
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
        } else if let Err(refusal) = self.guard.check_token(request.headers(), peer) {
            refusal.into_response().map(whole)
        } else if let Some(receipt) = self.receipts.answer(request.uri().path()).await {
            receipt.map(whole)
        } else if request.headers().get(UPGRADE).is_some_and(is_websocket) {
            let reply = socket::accept(&self.wallet, request.map(drop)).await;
            reply.unwrap_or_else(Refusal::into_response).map(whole)
        } else {
            self.forward(request, backlog).await.unwrap_or_else(|it| it.into_response().map(whole))
        };
        response.headers_mut().extend(cors);
        response
    }

    async fn forward(
        &self,
        request: http::Request<Incoming>,
        backlog: Backlog,
    ) -> Result<Response<Body>, Refusal> {
        let refuse = |cause| Refusal::of(cause, &self.wallet);
        let is_an_sdks_repeat = request.headers().get(TRY_HEADER).is_some_and(|it| it != "0");
        let wants_the_cost = receipts::is_cost_wanted(request.headers());
        let request = self.read(request).await.map_err(refuse)?;
        let prices = self.wallet.known_prices().await.map_err(refuse)?;
        let kind = request.quote(&prices).map_or(Kind::Free, |quote| quote.kind);
        let likeness = request.likeness(&prices, kind, &self.wallet.deployment_id());
        let stay =
            self.host.receive(likeness, matches!(kind, Kind::Paid(it) if it.is_for_models()));
        let guest = &stay.guest;
        let mut is_guarded = true;
        let reply = async {
            // The repeat of a lost answer is refused even while no gateway can be reached.
            if kind != Kind::Free {
                guest.check_for_a_cut(&self.wallet).await?;
            }
            let answer = self.wallet.begin_call(&request, Some(guest)).await?;
            // The app has the start of a model's stream, and its user may well ask anew at once.
            is_guarded = !answer.is_free() && !answer.is_a_models_stream();
            answer.is_of_a_job_that_may_have_run().then(|| guest.cut());
            let guest = is_guarded.then(|| (guest.clone(), backlog.clone()));
            self.pass_on(answer, guest, wants_the_cost).await
        };
        let response = match reply.await {
            Ok(response) => response,
            Err(Error::Repeated) => Refusal::of_a_repeat(is_an_sdks_repeat)
                .for_mcp_if(request.is_for_mcp(&prices))
                .into_response()
                .map(whole),
            Err(cause) => {
                let refusal = refuse(cause);
                refusal.is_of_a_lost_answer().then(|| guest.cut());
                let refusal =
                    if request.mentions_json_rpc() { refusal.for_json_rpc() } else { refusal };
                refusal.for_mcp_if(request.is_for_mcp(&prices)).into_response().map(whole)
            }
        };
        let escort = Some(Escort(Some(stay), backlog)).filter(|_| is_guarded);
        let escorted = move |cause| {
            let _kept = &escort;
            cause
        };
        // Unlike the other adapters, this one keeps a refusal's length.
        Ok(response.map(|body| BodyExt::map_err(body, escorted).boxed_unsync()))
    }

    /// Passes each piece on as it arrives, unless the reply is [held](Answer::holding_time). If the
    /// app hangs up, dropping the answer hangs up too. The `guest` is cut as its connection is broken.
    async fn pass_on(
        &self,
        mut answer: Answer,
        guest: Option<(Guest, Backlog)>,
        wants_the_cost: bool,
    ) -> Result<Response<Body>> {
        let (guest, backlog) = guest.unzip();
        let (mut held, mut bytes, mut has_ended) = (Vec::new(), 0, false);
        let began = Instant::now();
        while let Some(time) = answer.holding_time(bytes).filter(|_| !has_ended) {
            let Ok(chunk) = timeout_at(began + time, answer.chunk_before_ticket()).await else {
                break;
            };
            let chunk = chunk?;
            (bytes, has_ended) = (bytes + chunk.as_ref().map_or(0, Bytes::len), chunk.is_none());
            held.extend(chunk.map(Ok));
        }
        // The head waits for the store only if the app wants the cost in it.
        if has_ended && wants_the_cost {
            let _ = timeout(limits::LONGEST_SILENCE, answer.collect_refund()).await;
        }
        let mut response = Response::new(());
        *response.status_mut() = answer.status;
        *response.headers_mut() = answer.headers.clone();
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        let answer = self.receipts.follow(answer, wants_the_cost, response.headers_mut());
        let rest = stream::try_unfold(answer, async |mut answer| {
            Ok(answer.chunk().await?.map(|chunk| (chunk, answer)))
        });
        let (rest, work) = read_ahead(rest);
        // It goes with the body, so an app that leaves hangs the call up.
        let work = AbortOnDropHandle::new(tokio::spawn(work));
        let rest = rest
            .inspect(move |_| {
                let _kept = &work;
            })
            .inspect_err(move |_| guest.iter().for_each(Guest::cut));
        // A paid reply states no length, so the app has it whole only with the last chunk or the close.
        let end = stream::iter(backlog).filter_map(|backlog| async move {
            backlog.has_left().await;
            None
        });
        let pieces = stream::iter(held).chain(rest).chain(end).map_ok(Frame::data);
        Ok(response.map(|()| BodyExt::boxed_unsync(StreamBody::new(pieces))))
    }

    async fn read(&self, request: http::Request<Incoming>) -> Result<Request> {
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
        let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
        let target = as_sold(&*self.wallet.known_prices().await?, &head.method, target);
        let is_encoded = head.headers.contains_key(http::header::CONTENT_ENCODING);
        let read = move || Request::new(head.method, &target, &head.headers, body.to_bytes());
        // A thread for each request of a burst would cost more memory than its proofs.
        if is_encoded { blocking(read).await } else { read() }
    }
}

/// Some SDKs want `/v1` in their base URL and others add it, so an app's path may lack it or have
/// it twice. A path that is sold as it stands is left alone.
fn as_sold(prices: &PriceTable, method: &Method, target: &str) -> String {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    let is_sold = |target: &String| {
        !matches!(prices.quote(method, target, &[]), Err(QuoteError::UnknownRoute))
    };
    let other = match target.strip_prefix("/v1") {
        Some(rest) if rest.starts_with('/') => rest.to_owned(),
        Some(rest) if rest.is_empty() || rest.starts_with('?') => format!("/{rest}"),
        _ => format!("/v1{target}"),
    };
    [target.to_owned(), other].into_iter().find(is_sold).unwrap_or_else(|| target.to_owned())
}

fn is_websocket(protocol: &HeaderValue) -> bool {
    protocol.as_bytes().eq_ignore_ascii_case(b"websocket")
}

fn whole(bytes: Bytes) -> Body {
    Full::new(bytes).map_err(|never| match never {}).boxed_unsync()
}
