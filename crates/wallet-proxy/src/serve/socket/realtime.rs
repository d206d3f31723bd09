//! OpenAI's Realtime API: one WebSocket is one session.

use bytes::Bytes;
use futures_util::future::join;
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use quietmeter_wallet::{Heard, Session};
use tokio::sync::{Semaphore, mpsc};
use tokio_tungstenite::tungstenite::Message;
use tokio_util::sync::CancellationToken;

use super::names::Names;
use super::{App, Close, stopping};

/// What it holds of an app's messages until they can leave: a quarter of an hour of audio.
const UNSENT_BYTES: usize = 64 << 20;
/// What each counts as, beyond its own bytes.
const MESSAGE_BYTES: usize = 128;

/// Each direction goes at its own pace, so an app that is held up still hears its answer.
pub(super) async fn talk(app: &mut App, session: Session, stop: &CancellationToken) -> Close {
    let (Session { sender, mut receiver }, (mut to_app, mut from_app)) = (session, app.split());
    let (room, names) = (Semaphore::new(UNSENT_BYTES), Mutex::new(Names::default()));
    let (unsent, mut next_unsent) = mpsc::unbounded_channel();
    // It reads ahead, since a ping is answered only once it has been read, and apps hang up on a late pong.
    let read = async {
        while let Some(Ok(message)) = from_app.next().await {
            if let Message::Text(_) | Message::Binary(_) = message {
                let event = message.into_data();
                let event =
                    names.lock().hide(&event).unwrap_or_else(|| Bytes::copy_from_slice(&event));
                let held = room.acquire_many((event.len() + MESSAGE_BYTES) as u32).await;
                _ = unsent.send((event, held));
            }
        }
    };
    // It overtakes a long recording, whose response would begin too late to arrive.
    let finish = async {
        stop.cancelled().await;
        _ = sender.send(Session::FINISH).await;
    };
    let up = async {
        while let Some((event, _held)) = next_unsent.recv().await {
            _ = sender.send(event).await;
        }
    };
    let down = async {
        loop {
            match receiver.recv().await? {
                Heard::Message(event) => {
                    let event = names.lock().restore(&event).unwrap_or(event);
                    to_app
                        .send(Message::text(String::from_utf8_lossy(&event).into_owned()))
                        .await
                        .ok()?
                }
                Heard::Closed(1012, _) if stop.is_cancelled() => return stopping(),
                Heard::Closed(code, reason) => return Some((code, reason)),
            }
        }
    };
    tokio::select! {
        () = read => None,
        _ = join(up, finish) => unreachable!("`unsent` outlives it"),
        end = down => end,
    }
}
