//! One provider's part of a proxy. It shares nothing with another's.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::Frame;
use quietmeter_wallet::hosting::{Content, Desk, Host, Refusal};
use quietmeter_wallet::{Wallet, limits};
use quietmeter_wallet_core::error::Error;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::outlet::{Backlog, Escort};
use super::{Body, Token, whole};
use crate::providers::Name;

/// How long a list of models waits for a provider whose prices are not known yet.
const LISTING_TIME: Duration = Duration::from_secs(5);

pub(super) struct Counter {
    pub name: Name,
    pub wallet: Wallet,
    /// The handle that each of the guard's tokens pays through, and the name of its app.
    payers: Vec<(Wallet, String)>,
    pub desk: Desk,
}

impl Counter {
    /// Apps `may_return` to an earlier proxy's address, and repeat its calls.
    pub async fn open(name: Name, wallet: Wallet, tokens: &[Token], may_return: bool) -> Self {
        let payer = |Token { key, cap }: &Token| {
            let name = hex::encode(&blake3::derive_key("quietmeter token 1", key.as_bytes())[..8]);
            (cap.map_or_else(|| wallet.clone(), |cap| wallet.capped(&name, cap)), name)
        };
        let (payers, host) =
            (tokens.iter().map(payer).collect(), Host::new(&wallet, may_return, true));
        // Free calls need no sound state.
        let _ = host.take_over().await.inspect_err(|cause| wallet.options().say(cause));
        Self { name, payers, desk: Desk::new(&wallet, host), wallet }
    }

    /// For a proxy that ends with its app, which gets another token at the next one.
    pub fn serve_one_app(&mut self) {
        self.desk.host = Host::new(&self.wallet, true, false);
        self.payers.iter_mut().for_each(|(_, name)| name.clear());
    }

    /// For an app that has given the token at this place.
    pub fn desk_for(&self, token: Option<usize>) -> Desk {
        let payer = token.and_then(|it| self.payers.get(it));
        payer.map_or_else(|| self.desk.clone(), |(wallet, name)| self.desk.through(wallet, name))
    }

    pub async fn forward(
        &self,
        token: Option<usize>,
        request: Request<Bytes>,
        backlog: Backlog,
    ) -> Result<Response<Body>, Refusal> {
        let (response, stay) = self.desk_for(token).serve(request, None).await?;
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

    /// The models that its prices name, as an app must name them. To ask all providers at one moment would link the questions.
    async fn models(&self) -> Vec<Value> {
        let Ok(Ok(prices)) = timeout(LISTING_TIME, self.wallet.known_prices()).await else {
            return Vec::new();
        };
        let listed = |model| {
            let id = format!("{}/{model}", self.name);
            json!({"id": id, "object": "model", "created": 0, "owned_by": self.name,
                "type": "model", "display_name": id, "created_at": "1970-01-01T00:00:00Z"})
        };
        prices.model_names().map(listed).collect()
    }
}

/// The main provider's list of models, with the others' models at its end. Any other reply of that provider's is passed on
/// as it is, unless it says that there is no such list.
pub(super) async fn list_models(
    counters: &[Counter],
    main: Option<Response<Body>>,
) -> Result<Response<Body>, Error> {
    let (mut head, body) = match main.filter(|it| it.status() != StatusCode::NOT_FOUND) {
        Some(reply) if !reply.status().is_success() => return Ok(reply),
        Some(reply) => reply.into_parts(),
        None => {
            let none = json!({"object": "list", "data": [], "has_more": false}).to_string();
            let reply = Response::builder().header(CONTENT_TYPE, "application/json");
            reply.body(whole(none.into())).expect("the header is valid").into_parts()
        }
    };
    let body = Limited::new(body, limits::DOCUMENT_BYTES).collect().await;
    let mut body = body.map_err(|cause| Error::Interrupted(cause.to_string()))?.to_bytes();
    if let Ok(mut list) = serde_json::from_slice::<Value>(&body)
        && list["has_more"] != true
        && let Some(Value::Array(models)) = list.get_mut("data")
    {
        let added =
            join_all(counters.iter().filter(|it| !it.name.is_default()).map(Counter::models));
        models.extend(added.await.concat());
        body = list.to_string().into();
        head.headers.remove(CONTENT_LENGTH);
    }
    Ok(Response::from_parts(head, whole(body)))
}
