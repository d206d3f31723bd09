//! An app's WebSocket, which the proxy turns into the wallet's sessions and calls.

mod names;
mod realtime;
mod rpc;

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, join};
use futures_util::{FutureExt, SinkExt, StreamExt};
use http::header::SEC_WEBSOCKET_PROTOCOL;
use http::{Request, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_meter::Api;
use quietmeter_meter::limits::EVENT_BYTES;
use quietmeter_meter::socket::{BETA, BETA_HEADER};
use quietmeter_protocol::STALL_TIME;
use quietmeter_wallet::hosting::Desk;
use quietmeter_wallet::limits;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_util::sync::CancellationToken;

use super::{Peer, Refusal};

type App = WebSocketStream<TcpStream>;
/// A WebSocket's code for an end, and a reason. `None` if the app has gone.
type Close = Option<(u16, String)>;

/// A close frame has room for no longer a reason.
const REASON_BYTES: usize = 123;

/// How long after its stop the proxy gives a socket's work up, so that it can still say so.
const LAST_MOMENT: Duration = limits::DRAIN_TIME.saturating_sub(Duration::from_millis(500));

/// Not 1001, at which clients end their loops as if all were well.
fn stopping() -> Close {
    Some((1012, "the proxy is stopping".into()))
}

/// What goes on with a connection once its 101 has been sent. It travels in that reply's extensions.
#[derive(Clone)]
pub(super) struct Upgrade(Arc<Mutex<Option<Talk>>>);
type Talk =
    Box<dyn for<'a> FnOnce(&'a mut App, &'a CancellationToken) -> BoxFuture<'a, Close> + Send>;

/// Answers a request for a WebSocket.
pub(super) async fn accept(desk: Desk, request: Request<()>) -> Result<Response<Bytes>, Refusal> {
    let wallet = desk.wallet().clone();
    let refuse = |cause| Refusal::of(cause, &wallet);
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
        // A browser can set no header, and offers it as a protocol.
        let asked = request.headers().get_all(BETA_HEADER).iter().filter_map(|it| it.to_str().ok());
        let mut asked = asked.chain(offered).flat_map(|list| list.split(',')).map(str::trim);
        let session = match asked.any(|it| [BETA, "openai-beta.realtime-v1"].contains(&it)) {
            true => wallet.open_beta_session(&target).await,
            false => wallet.open_session(&target, Bytes::new()).await,
        };
        let session = session.map_err(refuse)?;
        Box::new(move |app, stop| Box::pin(realtime::talk(app, session, stop)))
    } else {
        Box::new(move |app, stop| Box::pin(rpc::talk(app, wallet, desk, target, stop)))
    };
    reply.extensions_mut().insert(Upgrade(Arc::new(Some(talk).into())));
    Ok(reply)
}

impl Upgrade {
    /// Talks until either end closes, or until the work that is under way at `stop` has been delivered.
    pub async fn run(self, socket: TcpStream, stop: &CancellationToken) {
        let talk = self.0.lock().take().expect("a connection is upgraded once");
        let peer = Peer::of(&socket);
        let config = WebSocketConfig::default().max_message_size(Some(EVENT_BYTES));
        let mut app = WebSocketStream::from_raw_socket(socket, Role::Server, Some(config)).await;
        let close = tokio::select! {
            close = talk(&mut app, stop) => close,
            () = stop.cancelled().then(|()| sleep(LAST_MOMENT)) => stopping(),
        };
        let frame = close.map(|(code, reason)| {
            let reason = format!("quietmeter wallet: {reason}");
            CloseFrame {
                code: code.into(),
                reason: reason[..reason.floor_char_boundary(REASON_BYTES)].into(),
            }
        });
        let (mut to_app, from_app) = app.split();
        let said = async { _ = to_app.send(Message::Close(frame)).await };
        let answered = from_app.take_while(|it| ready(it.is_ok())).count();
        let mut closing = pin!(join(said, answered));
        // An app that is behind may yet send more. On a closed socket that would wipe out what waits for it.
        let delivered = async {
            while timeout(limits::LINGER_TIME, &mut closing).await.is_err() && peer.is_behind() {}
        };
        _ = timeout(STALL_TIME, delivered).await;
    }
}
