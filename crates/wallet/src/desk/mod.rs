//! Serving the HTTP requests of apps that know nothing of the wallet, for the proxy and for the paying `fetch`.

mod receipts;
mod refusal;

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use http::{HeaderValue, Method, Response, StatusCode};
use quietmeter_meter::{Kind, PriceTable, QuoteError};
use quietmeter_protocol::Element;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use self::receipts::Receipts;
pub use self::refusal::Refusal;
use crate::home::blocking;
use crate::pay::bookmark::Bookmark;
use crate::pay::once::{Guest, Host, Stay, Unfinished};
use crate::platform::{Instant, timeout};
use crate::{Answer, Receipt, Wallet, limits};
use quietmeter_client::read_ahead::read_ahead;

/// Where the vendors' SDKs number their tries, from 0.
const TRY_HEADER: &str = "x-stainless-retry-count";

/// Among a reply's extensions, this names the request that follows if the reply is a redirect. Put it among that one's.
#[derive(Clone, Copy, Debug)]
pub struct Step(pub Element);

/// Where apps hand their requests in.
#[derive(Clone)]
pub struct Desk {
    wallet: Wallet,
    /// Tells those apps apart that must not get each other's answers.
    app: Arc<str>,
    receipts: Arc<Receipts>,
    /// It keeps their repeats from being paid for.
    pub host: Arc<Host>,
}

/// The body of a reply to an app.
pub enum Content {
    /// That of a refusal.
    Whole(Bytes),
    /// That of an answer. Dropping it stops the call.
    Pieces(BoxStream<'static, Result<Bytes>>),
}

impl Desk {
    /// `host` must be of the same wallet.
    pub fn new(wallet: &Wallet, host: Arc<Host>) -> Self {
        Self { wallet: wallet.clone(), app: "".into(), receipts: Arc::default(), host }
    }

    /// The same desk for the `app` of that name, whose calls go through another handle on its wallet.
    pub fn through(&self, wallet: &Wallet, app: &str) -> Self {
        Self {
            wallet: wallet.clone(),
            app: app.into(),
            receipts: self.receipts.clone(),
            host: self.host.clone(),
        }
    }

    pub fn wallet(&self) -> &Wallet {
        &self.wallet
    }

    /// `None` unless `path` asks for a receipt.
    pub async fn receipt_at(&self, path: &str) -> Option<Response<Bytes>> {
        self.receipts.answer(path).await
    }

    /// Pays for `request`. Keep the [`Stay`] until the app has all of the reply, or has left. `receipt` hears the
    /// cost even of an answer that is dropped half read.
    pub async fn serve(
        &self,
        request: http::Request<Bytes>,
        receipt: Option<oneshot::Sender<Receipt>>,
    ) -> Result<(Response<Content>, Option<Stay>), Refusal> {
        let refuse = |cause| Refusal::of(cause, &self.wallet);
        let is_an_sdks_repeat = request.headers().get(TRY_HEADER).is_some_and(|it| it != "0");
        let wants_the_cost = receipts::is_cost_wanted(request.headers());
        let step = request.extensions().get().map(|Step(name)| *name);
        let request = self.read(request).await.map_err(refuse)?;
        let prices = self.wallet.known_prices().await.map_err(refuse)?;
        let (kind, stay) = self.receive_at(&prices, &request, step);
        let guest = &stay.guest;
        let mut is_guarded = true;
        let reply = async {
            // The repeat of a lost answer is refused even while no gateway can be reached.
            if kind != Kind::Free {
                guest.check_for_a_cut(&self.wallet).await?;
            }
            let answer = self.wallet.begin_call(&request, Some(guest)).await?;
            // The app has the start of a model's stream, and its user may well ask anew at once.
            let is_a_new_stream = answer.is_a_models_stream() && !answer.is_collected();
            is_guarded = !answer.is_free() && (!is_a_new_stream || guest.likeness.is_named);
            answer.is_of_a_job_that_may_have_run().then(|| guest.cut());
            let guest = is_guarded.then(|| guest.clone());
            self.pass_on(answer, guest, wants_the_cost, receipt).await
        };
        let mut response = match reply.await {
            Ok(response) => response,
            Err(Error::Repeated) => Refusal::of_a_repeat(is_an_sdks_repeat)
                .for_mcp_if(request.is_for_mcp(&prices))
                .into_response()
                .map(Content::Whole),
            Err(cause) => {
                if Refusal::tells_of_a_loss(&cause) {
                    guest.cut_by(&cause).await;
                }
                let refusal = refuse(cause);
                let refusal =
                    if request.mentions_json_rpc() { refusal.for_json_rpc() } else { refusal };
                refusal.for_mcp_if(request.is_for_mcp(&prices)).into_response().map(Content::Whole)
            }
        };
        response.extensions_mut().insert(Step(guest.next_step()));
        Ok((response, is_guarded.then_some(stay)))
    }

    fn receive_at(
        &self,
        prices: &PriceTable,
        request: &Request,
        step: Option<Element>,
    ) -> (Kind, Stay) {
        let kind = request.quote(prices).map_or(Kind::Free, |quote| quote.kind);
        let (id, options) = (&self.wallet.deployment_id(), self.wallet.options());
        let likeness = request.likeness((prices, kind), id, options, &self.app);
        (
            kind,
            self.host.receive(likeness, step, matches!(kind, Kind::Paid(it) if it.is_for_models())),
        )
    }

    /// For a request that an app has made on a socket. Keep it as that of [`Self::serve`].
    pub async fn receive(&self, request: &crate::Request) -> Result<Stay> {
        Ok(self.receive_at(&*self.wallet.known_prices().await?, &request.0, None).1)
    }

    /// Pays for a request that was [received](Self::receive), and reads all of its answer.
    pub async fn call(
        &self,
        request: &crate::Request,
        guest: &Guest,
    ) -> Result<(StatusCode, Vec<u8>)> {
        let reply = async {
            guest.check_for_a_cut(&self.wallet).await?;
            let mut answer = self.wallet.begin_call(&request.0, Some(guest)).await?;
            answer.is_of_a_job_that_may_have_run().then(|| guest.cut());
            Ok((answer.status, answer.bytes().await?))
        };
        let reply = reply.await;
        if let Some(cause) = reply.as_ref().err().filter(|it| Refusal::tells_of_a_loss(it)) {
            guest.cut_by(cause).await;
        }
        reply
    }

    /// The whole of a stream that an earlier desk had begun to serve.
    pub async fn resume(&self, bookmark: &Bookmark) -> Result<Response<Content>, Refusal> {
        let reply =
            async { self.pass_on(bookmark.follow(&self.wallet).await?, None, false, None).await };
        reply.await.map_err(|cause| Refusal::of(cause, &self.wallet))
    }

    /// Passes each piece on as it arrives, unless the reply is [held](Answer::holding_time). If the
    /// app hangs up, dropping the answer hangs up too. The `guest` is cut as its connection is broken.
    async fn pass_on(
        &self,
        mut answer: Answer,
        guest: Option<Guest>,
        wants_the_cost: bool,
        receipt: Option<oneshot::Sender<Receipt>>,
    ) -> Result<Response<Content>> {
        // An app that leaves before the end of what it came back for may come again.
        let mut unfinished = Unfinished(guest.clone().filter(|_| answer.is_collected()));
        let (mut held, mut bytes, mut has_ended) = (Vec::new(), 0, false);
        let began = Instant::now();
        while let Some(time) = answer.holding_time(bytes, wants_the_cost).filter(|_| !has_ended) {
            let Ok(chunk) =
                timeout(time.saturating_sub(began.elapsed()), answer.chunk_before_ticket()).await
            else {
                break;
            };
            let chunk = chunk.inspect_err(|_| unfinished.end())?;
            (bytes, has_ended) = (bytes + chunk.as_ref().map_or(0, Bytes::len), chunk.is_none());
            held.extend(chunk.map(Ok));
        }
        // The head waits for the store only if the app wants the cost in it.
        if has_ended && wants_the_cost {
            let _ = timeout(limits::LONGEST_SILENCE, answer.collect_refund()).await;
        }
        let mut response = Response::new(());
        *response.status_mut() = answer.status;
        // Other streams have ids that only this process could put back.
        if let Some(bookmark) =
            answer.bookmark.take().filter(|_| answer.is_free() || answer.is_a_models_stream())
        {
            response.extensions_mut().insert(bookmark);
        }
        *response.headers_mut() = answer.headers.clone();
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        let answer = self.receipts.follow(answer, wants_the_cost, receipt, response.headers_mut());
        let rest = stream::try_unfold(answer, async |mut answer| {
            Ok(answer.chunk().await?.map(|chunk| (chunk, answer)))
        });
        let (rest, work) = read_ahead(rest, Error::Interrupted);
        // It goes with the body, so an app that leaves hangs the call up.
        let work = AbortOnDropHandle::new(tokio::spawn(work));
        let rest = rest
            .inspect(move |_| {
                let _kept = &work;
            })
            .inspect_err(move |_| guest.iter().for_each(Guest::cut));
        let end = stream::poll_fn(move |_| (unfinished.end(), Poll::Ready(None)).1);
        Ok(response.map(|()| Content::Pieces(stream::iter(held).chain(rest).chain(end).boxed())))
    }

    async fn read(&self, request: http::Request<Bytes>) -> Result<Request> {
        let (head, body) = request.into_parts();
        if !head.uri.path().starts_with('/') {
            return Err(Error::Input("the request's target has no path".into()));
        }
        let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
        let target = as_sold(&*self.wallet.known_prices().await?, &head.method, target);
        let is_encoded = head.headers.contains_key(http::header::CONTENT_ENCODING);
        let read = move || Ok(Request::new(head.method, &target, &head.headers, body)?);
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
