//! OpenAI's Realtime API: one WebSocket is one session.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use quietmeter_wallet::{Heard, Session};
use serde_json::value::{RawValue, to_raw_value};
use tokio_tungstenite::tungstenite::Message;

use super::{App, Close};

type Object = BTreeMap<String, Box<RawValue>>;

/// Each direction goes at its own pace, so an app that is held up still hears its answer.
pub(super) async fn talk(app: &mut App, Session { sender, mut receiver }: Session) -> Close {
    let (mut to_app, mut from_app) = app.split();
    let up = async {
        while let Some(Ok(message)) = from_app.next().await {
            if let Message::Text(text) = message {
                _ = sender.send(untraced(&text).unwrap_or(text.into())).await;
            }
        }
        None
    };
    let down = async {
        loop {
            match receiver.recv().await? {
                Heard::Message(text) => to_app
                    .send(Message::text(String::from_utf8_lossy(&text).into_owned()))
                    .await
                    .ok()?,
                Heard::Closed(code, reason) => return Some((code, reason)),
            }
        }
    };
    tokio::select! { end = up => end, end = down => end }
}

/// An event without its session's `tracing`, which names an app's workflow across sessions. `None` if it has none.
fn untraced(text: &str) -> Option<Bytes> {
    let mut event: Object = serde_json::from_str(text.contains("tracing").then_some(text)?).ok()?;
    let session = event.get_mut("session")?;
    let mut settings: Object = serde_json::from_str(session.get()).ok()?;
    settings.remove("tracing")?;
    *session = to_raw_value(&settings).ok()?;
    serde_json::to_vec(&event).ok().map(Into::into)
}
