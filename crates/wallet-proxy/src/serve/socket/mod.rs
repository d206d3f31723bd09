//! An app's WebSocket, which the proxy turns into the wallet's sessions and calls.

mod realtime;
mod rpc;

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::header::SEC_WEBSOCKET_PROTOCOL;
use http::{Request, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_meter::Api;
use quietmeter_meter::limits::EVENT_BYTES;
use quietmeter_wallet::{Wallet, limits};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_util::sync::CancellationToken;

use super::Refusal;

type App = WebSocketStream<TcpStream>;
/// A WebSocket's code for an end, and a reason. `None` if the app has gone.
type Close = Option<(u16, String)>;

/// A close frame has room for no longer a reason.
const REASON_BYTES: usize = 123;

/// What goes on with a connection once its 101 has been sent. It travels in that reply's extensions.
#[derive(Clone)]
pub(super) struct Upgrade(Arc<Mutex<Option<Talk>>>);
type Talk = Box<dyn for<'a> FnOnce(&'a mut App) -> BoxFuture<'a, Close> + Send>;

/// Answers a request for a WebSocket.
pub(super) async fn accept(
    wallet: &Wallet,
    request: Request<()>,
) -> Result<Response<Bytes>, Refusal> {
    let refuse = |cause| Refusal::of(cause, wallet);
    let prices = wallet.known_prices().await.map_err(refuse)?;
    let given = request.uri().path_and_query().map_or("/", |target| target.as_str());
    let sold = [given.to_owned(), format!("/v1{given}")]
        .into_iter()
        .find_map(|it| Some((prices.socket_api(&it)?, it)));
    // This status has a client such as Codex CLI use plain HTTP at once, without retries.
    let advice = "this path is sold call by call, so use HTTP in place of a WebSocket";
    let (api, target) =
        sold.ok_or_else(|| Refusal::new(StatusCode::UPGRADE_REQUIRED, "no_websocket", advice))?;
    let mut reply = create_response_with_body(&request, Bytes::new).map_err(|cause| {
        Refusal::new(StatusCode::BAD_REQUEST, "invalid_request", &cause.to_string())
    })?;
    let offered = request.headers().get(SEC_WEBSOCKET_PROTOCOL).and_then(|it| it.to_str().ok());
    if offered.is_some_and(|list| list.split(',').any(|it| it.trim() == "realtime")) {
        reply
            .headers_mut()
            .insert(SEC_WEBSOCKET_PROTOCOL, "realtime".try_into().expect("it is a word"));
    }
    let talk: Talk = if api == Api::OpenaiRealtime {
        let session = wallet.open_session(&target, Bytes::new()).await.map_err(refuse)?;
        Box::new(move |app| Box::pin(realtime::talk(app, session)))
    } else {
        let wallet = wallet.clone();
        Box::new(move |app| Box::pin(rpc::talk(app, wallet, target)))
    };
    reply.extensions_mut().insert(Upgrade(Arc::new(Some(talk).into())));
    Ok(reply)
}

impl Upgrade {
    /// Talks until either end closes, or until `stop`.
    pub async fn run(self, socket: TcpStream, stop: &CancellationToken) {
        let talk = self.0.lock().take().expect("a connection is upgraded once");
        let config = WebSocketConfig::default().max_message_size(Some(EVENT_BYTES));
        let mut app = WebSocketStream::from_raw_socket(socket, Role::Server, Some(config)).await;
        let close = stop.run_until_cancelled(talk(&mut app)).await;
        let close = close.unwrap_or(Some((1001, "the proxy is stopping".into())));
        let frame = close.map(|(code, reason)| {
            let reason = format!("quietmeter wallet: {reason}");
            CloseFrame {
                code: code.into(),
                reason: reason[..reason.floor_char_boundary(REASON_BYTES)].into(),
            }
        });
        let closing = async {
            _ = app.close(frame).await;
            while let Some(Ok(_)) = futures_util::StreamExt::next(&mut app).await {}
        };
        _ = timeout(limits::LINGER_TIME, closing).await;
    }
}
