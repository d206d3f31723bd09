//! JSON-RPC on a WebSocket. Each subscription gets a session of its own, and any other message is one
//! paid call, so the provider does not learn that they share a socket.
//!
//! A socket is open, finishing or closed. While it finishes it refuses new calls, answers those that are
//! running, and then has its subscriptions bring their last notifications.

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, Stream, StreamExt};
use http::StatusCode;
use parking_lot::Mutex;
use quietmeter_confine::confined_task;
use quietmeter_meter::scan::{entries, items};
use quietmeter_meter::socket::SUBSCRIBE;
use quietmeter_wallet::hosting::{Desk, Stay};
use quietmeter_wallet::{Heard, Request, Session, Wallet, limits};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_util::sync::CancellationToken;

use super::{App, Close, stopping};

type Object = std::collections::BTreeMap<String, Box<RawValue>>;

/// The error of a call that clients do not make again, and of one that they do, since it never left.
const FINAL: i32 = -32000;
const UNSENT: i32 = -32603;
/// Notifications that may come before the answer that names their subscription.
const EARLY_NOTIFICATIONS: usize = 1024;

pub(super) async fn talk(
    app: &mut App,
    wallet: Wallet,
    desk: Desk,
    target: String,
    stop: &CancellationToken,
) -> Close {
    let ((mut to_app, from_app), (out, mut outgoing)) = (app.split(), mpsc::channel(1));
    let socket = Socket {
        way: Way { wallet, desk: desk.into(), target, out, stop: stop.clone() },
        calls: JoinSet::new(),
        subscriptions: JoinSet::new(),
        names: HashMap::new(),
        calls_are_over: CancellationToken::new(),
        cause: None,
    };
    let unheard = Mutex::new(Unheard::default());
    let down = async {
        while let Some((text, owed)) = outgoing.recv().await {
            to_app.feed(Message::text(text)).await.map_err(drop)?;
            if let Some(ping) = owed.map(|it| unheard.lock().add(it)) {
                to_app.feed(ping).await.map_err(drop)?;
            }
            to_app.flush().await.map_err(drop)?;
        }
        Ok(())
    };
    let from_app = from_app.inspect(|message| {
        if let Ok(Message::Pong(number)) = message {
            unheard.lock().hear(number);
        }
    });
    let serving = async { socket.serve(from_app, stop).await.ok_or(()) };
    let (cause, ()) = tokio::try_join!(serving, down).ok()?;
    // The close waits until the app has taken them.
    unheard.into_inner().replies.into_iter().for_each(|(_, owed)| owed.has_arrived());
    Some(cause)
}

/// The replies that have been written, and whose pings the app has yet to answer. What only the kernel has is
/// wiped out if the proxy is killed and the app then sends anything.
#[derive(Default)]
struct Unheard {
    pings: u64,
    replies: VecDeque<(u64, Owed)>,
}

impl Unheard {
    /// Returns the ping to send behind that reply.
    fn add(&mut self, owed: Owed) -> Message {
        self.pings += 1;
        self.replies.push_back((self.pings, owed));
        // An app that answers no ping would fill the wallet's state.
        let is_full = self.replies.len() > limits::CONNECTIONS;
        self.replies.pop_front_if(|_| is_full).into_iter().for_each(|(_, it)| it.has_arrived());
        Message::Ping(self.pings.to_be_bytes().to_vec().into())
    }

    /// An app may answer only the last of several pings.
    fn hear(&mut self, pong: &[u8]) {
        let number = pong.try_into().map_or(0, u64::from_be_bytes);
        while let Some((_, owed)) = self.replies.pop_front_if(|(ping, _)| *ping <= number) {
            owed.has_arrived();
        }
    }
}

/// The way to the provider, and back to the app.
#[derive(Clone)]
struct Way {
    wallet: Wallet,
    desk: Arc<Desk>,
    target: String,
    out: mpsc::Sender<(String, Option<Owed>)>,
    stop: CancellationToken,
}

/// Keeps a call's app on the roll until it has its reply (U2). One that is given up at a stop stays there.
struct Owed(Option<Stay>, CancellationToken);

impl Owed {
    fn has_arrived(mut self) {
        self.0 = None;
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        if let Some(stay) = self.0.take_if(|_| self.1.is_cancelled()) {
            stay.outlive_the_proxy();
        }
    }
}

struct Socket {
    way: Way,
    calls: JoinSet<Close>,
    subscriptions: JoinSet<Close>,
    /// What the app knows those by.
    names: HashMap<String, AbortHandle>,
    calls_are_over: CancellationToken,
    /// Why it is finishing.
    cause: Close,
}

impl Socket {
    /// Returns once it has finished, or the app has gone.
    async fn serve(
        mut self,
        mut from_app: impl Stream<Item = tungstenite::Result<Message>> + Unpin,
        stop: &CancellationToken,
    ) -> Close {
        loop {
            if self.cause.is_some() && self.calls.is_empty() {
                self.calls_are_over.cancel();
                if self.subscriptions.is_empty() {
                    return self.cause;
                }
            }
            let has_room = self.calls.len() + self.subscriptions.len() < limits::CONNECTIONS;
            tokio::select! {
                biased;
                () = stop.cancelled(), if self.cause.is_none() => self.cause = stopping(),
                // Clients subscribe again when their socket closes, and have no other way to hear of a lost one.
                Some(ended) = self.subscriptions.join_next() => self.cause = self.cause.or(ended.ok().flatten()),
                Some(ended) = self.calls.join_next() => self.cause = self.cause.or(ended.ok().flatten()),
                message = from_app.next(), if has_room => {
                    if let message @ (Message::Text(_) | Message::Binary(_)) = message?.ok()?
                        && let Some(reply) = self.take(message.into_data())
                    {
                        self.way.out.send((reply, None)).await.ok()?;
                    }
                }
            }
        }
    }

    /// Begins what a message of the app's asks for, or else returns its answer.
    fn take(&mut self, text: Bytes) -> Option<String> {
        let call: Value = serde_json::from_slice(&text).unwrap_or_default();
        match call["method"].as_str() {
            // viem's sign of life, whose answer it does not read.
            Some("net_version") if call["id"].is_null() => {}
            Some("eth_unsubscribe") => {
                let task = call["params"][0].as_str().and_then(|name| self.names.remove(name));
                let result = task.inspect(AbortHandle::abort).is_some();
                return Some(
                    json!({"jsonrpc": "2.0", "id": call["id"], "result": result}).to_string(),
                );
            }
            _ if let Some((_, reason)) = &self.cause => {
                let advice =
                    format!("{reason}, so this call was not made. Make it on a new socket");
                return Some(errors(&call, &own_error(UNSENT, &advice)));
            }
            Some(SUBSCRIBE) => {
                self.names.retain(|_, task| !task.is_finished());
                // Nodes may number each connection's from 1.
                let name = format!("0x{:032x}", rand::random::<u128>() | 1 << 127);
                let task =
                    self.way.clone().subscribe(call, name.clone(), self.calls_are_over.clone());
                self.names
                    .insert(name, self.subscriptions.spawn(confined_task(task).map(or_failed)));
            }
            _ => {
                let task = self.way.clone().call(call, text).map(|()| None);
                self.calls.spawn(confined_task(task).map(or_failed));
            }
        }
        None
    }
}

/// A task that has panicked answers nothing, so its app must hear of that by a close.
fn or_failed(end: Option<Close>) -> Close {
    end.unwrap_or_else(|| Some((1011, "a call on this socket has met a bug".into())))
}

fn own_error(code: i32, cause: &str) -> Value {
    let cause = cause.replacen("insufficient funds", "out of credit", 1);
    json!({"code": code, "message": format!("quietmeter wallet: {cause}")})
}

/// That `error` for each call of a request.
fn errors(request: &Value, error: &Value) -> String {
    let answer = |call: &Value| json!({"jsonrpc": "2.0", "id": call["id"], "error": error});
    request
        .as_array()
        .map_or(answer(request), |calls| calls.iter().map(answer).collect())
        .to_string()
}

/// What the app is sent for the provider's reply to a `request`. It is empty if no answer is due. On a socket only an id
/// tells which call something is for, so a call whose reply has none would wait for ever.
fn answer_to(request: &Value, status: StatusCode, body: &[u8]) -> String {
    let has_an_id = |it: &Value| !it["id"].is_null();
    let names_a_call =
        |it: &Value| it.as_array().map_or(has_an_id(it), |all| all.iter().any(has_an_id));
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut members = items(json).chain([json]).flat_map(entries);
    let answers_one = members.any(|(key, value)| key == b"id" && value != b"null");
    if status.is_success() && (answers_one || !names_a_call(request)) {
        return String::from_utf8_lossy(body).into();
    }
    match serde_json::from_slice::<Value>(body).unwrap_or_default() {
        said if said.is_array() && (answers_one || !names_a_call(request)) => {
            String::from_utf8_lossy(body).into()
        }
        said if said["error"]["code"].is_i64() => errors(request, &said["error"]),
        said if said[0]["error"]["code"].is_i64() => errors(request, &said[0]["error"]),
        _ => errors(
            request,
            &own_error(FINAL, &format!("the provider answered {status}, with no result")),
        ),
    }
}

impl Way {
    /// Makes the paid `call`, whose JSON is `text`.
    async fn call(self, call: Value, text: Bytes) {
        let mut owed = Owed(None, self.stop);
        let reply = async {
            let request = Request::post(&self.target, text)?;
            let stay = owed.0.insert(self.desk.receive(&request).await?);
            self.desk.call(&request, &stay.guest).await
        };
        let reply = match reply.await {
            Ok((status, body)) => answer_to(&call, status, &body),
            Err(cause) => errors(&call, &own_error(FINAL, &self.wallet.explain(&cause))),
        };
        match reply.is_empty() {
            true => owed.has_arrived(),
            false => _ = self.out.send((reply, Some(owed))).await,
        }
    }

    /// Runs one subscription, which the app knows by `name`, until it is lost or has been told to `finish`.
    /// It returns a close if it had begun.
    async fn subscribe(self, call: Value, name: String, finish: CancellationToken) -> Close {
        let Self { wallet, target, out, .. } = self;
        let send = |text| out.send((text, None));
        let opening =
            json!({"id": 1, "jsonrpc": "2.0", "method": SUBSCRIBE, "params": call["params"]});
        let refuse = async |cause: String| {
            send(errors(&call, &own_error(FINAL, &cause))).await.ok().and(None)
        };
        let Session { sender, mut receiver } =
            match wallet.open_session(&target, opening.to_string().into()).await {
                Ok(session) => session,
                Err(cause) => return refuse(wallet.explain(&cause)).await,
            };
        let mut asking = pin!(finish.cancelled().then(|()| sender.send(Session::FINISH)).fuse());
        // A gateway of 0.4.0 goes on for ever. Any other may be behind a line that is down for a while.
        let mut given_up = pin!(finish.cancelled().then(|()| sleep(limits::DRAIN_TIME)));
        let (name, mut has_begun, mut ready) = (to_raw_value(&name).ok()?, false, Vec::new());
        loop {
            let heard = tokio::select! {
                biased;
                _ = &mut asking => continue,
                heard = receiver.recv() => heard?,
                () = &mut given_up => return None,
            };
            let text = match heard {
                Heard::Message(text) => text,
                Heard::Closed(code, reason) if has_begun => return Some((code, reason)),
                Heard::Closed(_, reason) => return refuse(reason).await,
            };
            let Ok(mut message) = serde_json::from_slice::<Object>(&text) else { continue };
            if let Some(Ok(mut params)) =
                message.get("params").map(|it| serde_json::from_str::<Object>(it.get()))
            {
                params.insert("subscription".into(), name.clone());
                // Under an id, the app could take it for the answer to another call.
                message.remove("id");
                message.insert("params".into(), to_raw_value(&params).ok()?);
                ready.push(message);
            } else if !has_begun && ["result", "error"].iter().any(|it| message.contains_key(*it)) {
                message.insert("id".into(), to_raw_value(&call["id"]).ok()?);
                let Some(result) = message.get_mut("result").filter(|it| it.get() != "null") else {
                    return send(serde_json::to_string(&message).ok()?).await.ok().and(None);
                };
                (*result, has_begun) = (name.clone(), true);
                ready.insert(0, message);
            }
            if has_begun {
                for message in ready.drain(..) {
                    send(serde_json::to_string(&message).ok()?).await.ok()?;
                }
            } else if ready.len() > EARLY_NOTIFICATIONS {
                return refuse("the node sends notifications and names no subscription".into())
                    .await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_gets_an_answer_under_its_id_even_if_its_reply_has_none() {
        let (call, notice) = (json!({"id": 7, "method": "m"}), json!({"method": "m"}));
        for (request, at) in [(call.clone(), ""), (json!([call]), "/0")] {
            let limited = r#"{"id":null,"error":{"code":-32005}}"#;
            let (none, errors) = (["", "\n", "OK", "{}", "[]"], [limited, &format!("[{limited}]")]);
            let bodies =
                none.map(|it| (it, FINAL)).into_iter().chain(errors.map(|it| (it, -32005)));
            for (body, code) in bodies {
                let answer = answer_to(&request, StatusCode::OK, body.as_bytes());
                let answer: Value = serde_json::from_str(&answer).unwrap_or_default();
                let answer = answer.pointer(at).unwrap_or(&answer);
                assert_eq!((&answer["id"], &answer["error"]["code"]), (&7.into(), &code.into()));
            }
        }
        let result = r#"{"id":7,"result":NaN}"#;
        assert_eq!(answer_to(&call, StatusCode::OK, result.as_bytes()), result);
        assert_eq!(answer_to(&notice, StatusCode::NO_CONTENT, b""), "");
    }
}
