//! One request of the paying `fetch`. A task carries it, and JavaScript takes its head, its pieces and its receipt.

use std::cell::{Cell, RefCell};

use futures_util::{StreamExt, stream};
use js_sys::Uint8Array;
use quietmeter_wallet::hosting::{Bookmark, Content, Guest, Refusal, Step, run};
use quietmeter_wallet::http::response::Parts;
use quietmeter_wallet::http::{self, Request};
use quietmeter_wallet::{Bytes, Error, Receipt};
use serde_json::json;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use wasm_bindgen::prelude::*;

use crate::opening::Wallet;
use crate::{Failure, bad_input};

/// A request for it has a bookmark as its body, and never leaves the wallet.
const RESUME_PATH: &str = "/quietmeter/bookmark";

/// Some bytes of a body, its end, or why it broke off.
type Piece = Result<Option<Bytes>, Error>;

/// It goes on until it is [stopped](Self::stop), which must be done even after its end.
#[wasm_bindgen]
pub struct Call {
    head: Cell<Option<oneshot::Receiver<Parts>>>,
    pieces: Mutex<mpsc::Receiver<Piece>>,
    receipt: Cell<Option<oneshot::Receiver<Receipt>>>,
    /// It comes before the head, if a repeat of the request would be guarded against.
    guest: RefCell<oneshot::Receiver<Guest>>,
    stop: CancellationToken,
}

#[wasm_bindgen]
impl Wallet {
    /// `headers` are names and values in turn. `step` is from the head of the redirect that led here, if one did.
    pub fn call(
        &self,
        method: &str,
        target: &str,
        headers: Vec<String>,
        body: Vec<u8>,
        inherits: bool,
        step: Option<String>,
    ) -> Call {
        let head = Request::builder().method(method).uri(target);
        let head =
            headers.as_chunks().0.iter().fold(head, |head, [name, value]| head.header(name, value));
        let step = step.and_then(|it| serde_json::from_value(it.into()).ok());
        let request = step
            .into_iter()
            .map(Step)
            .fold(head, |head, it| head.extension(it))
            .body(Bytes::from(body));
        let ((give_head, head), (give_receipt, receipt)) = (oneshot::channel(), oneshot::channel());
        let ((give, pieces), stop) = (mpsc::channel(1), self.closing.child_token());
        let desk = if inherits { &self.heir } else { &self.desk }.clone();
        let (give_guest, guest) = oneshot::channel();
        let work = carry(
            Self { desk, ..self.clone() },
            request,
            give_head,
            give,
            give_receipt,
            give_guest,
        );
        run::spawn(stop.clone().run_until_cancelled_owned(Box::pin(work)));
        Call {
            head: Some(head).into(),
            pieces: pieces.into(),
            receipt: Some(receipt).into(),
            guest: guest.into(),
            stop,
        }
    }
}

async fn carry(
    wallet: Wallet,
    request: http::Result<Request<Bytes>>,
    head: oneshot::Sender<Parts>,
    pieces: mpsc::Sender<Piece>,
    receipt: oneshot::Sender<Receipt>,
    guest: oneshot::Sender<Guest>,
) {
    let served = match request {
        Ok(request) if request.uri() == RESUME_PATH => {
            let bookmark = Bookmark(String::from_utf8_lossy(request.body()).into());
            wallet.desk.resume(&bookmark).await.map(|response| (response, None))
        }
        Ok(request) => wallet.desk.serve(request, Some(receipt)).await,
        Err(cause) => Err(Refusal::of(bad_input(cause), &wallet.inner)),
    };
    let (response, stay) =
        served.unwrap_or_else(|it| (it.into_response().map(Content::Whole), None));
    if let Some(stay) = &stay {
        let _ = guest.send(stay.guest.clone());
    }
    let (parts, content) = response.into_parts();
    let _ = head.send(parts);
    let body = match content {
        Content::Whole(bytes) => stream::iter([Ok(bytes)]).boxed(),
        Content::Pieces(body) => body,
    };
    let mut body = body.map(|piece| piece.map(Some)).chain(stream::iter([Ok(None)]));
    while let Some(piece) = body.next().await {
        let _ = pieces.send(piece).await;
    }
    // The app counts as waiting until it has had the end (U2).
    std::future::pending().await
}

fn stopped() -> Failure {
    Failure::new("closed", "the call has been stopped")
}

#[wasm_bindgen]
impl Call {
    /// The JSON of a `Head`. Call it once.
    pub async fn head(&self) -> Result<String, Failure> {
        let Parts { status, headers, extensions, .. } =
            self.head.take().expect("it is asked for once").await.map_err(|_| stopped())?;
        // `fetch` takes a header's bytes for Latin-1.
        let text = |value: &http::HeaderValue| {
            String::from_iter(value.as_bytes().iter().map(|it| char::from(*it)))
        };
        let headers =
            Vec::from_iter(headers.iter().map(|(name, value)| (name.as_str(), text(value))));
        let reason = status.canonical_reason().unwrap_or_default();
        let head = json!({
            "status": status.as_u16(),
            "statusText": reason,
            "headers": headers,
            "nextStep": extensions.get().map(|Step(name)| name),
            "bookmark": extensions.get().map(|Bookmark(text)| text),
        });
        Ok(head.to_string())
    }

    /// Nothing at the end.
    pub async fn piece(&self) -> Result<Option<Uint8Array>, Failure> {
        let piece = self.pieces.lock().await.recv().await;
        run::turn();
        Ok(piece.ok_or_else(stopped)??.as_deref().map(Into::into))
    }

    /// The JSON of a `Receipt`, or of null. Call it once.
    pub async fn receipt(&self) -> String {
        let receipt = self.receipt.take().expect("it is asked for once").await.ok();
        let show = |Receipt { reserve, charge, balance, estimated, tokens, .. }| {
            let (input, output) = tokens.map(|it| (it.input, it.output)).unzip();
            json!({
                "reserve": reserve,
                "charge": charge,
                "balance": balance,
                "estimated": estimated,
                "inputTokens": input,
                "outputTokens": output,
            })
        };
        json!(receipt.map(show)).to_string()
    }

    /// Says that the app has left. Its answer `is_lost` if this was a redirect, and a later step has failed.
    pub fn stop(&self, is_lost: bool) {
        if is_lost && let Ok(guest) = self.guest.borrow_mut().try_recv() {
            guest.cut();
        }
        self.stop.cancel();
        run::turn();
    }
}
