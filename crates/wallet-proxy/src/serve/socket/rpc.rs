//! JSON-RPC on a WebSocket. Each subscription gets a session of its own, and any other message is one
//! paid call, so the provider does not learn that they share a socket.

use std::collections::HashMap;

use futures_util::{SinkExt, StreamExt};
use quietmeter_meter::socket::SUBSCRIBE;
use quietmeter_wallet::{Heard, Request, Wallet, limits};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio_tungstenite::tungstenite::Message;

use super::{App, Close};

type Object = std::collections::BTreeMap<String, Box<RawValue>>;
/// Takes messages for the app.
type Out = mpsc::Sender<String>;

pub(super) async fn talk(app: &mut App, wallet: Wallet, target: String) -> Close {
    let ((out, mut outgoing), mut tasks) = (mpsc::channel::<String>(1), JoinSet::<Close>::new());
    let mut subscriptions = HashMap::<String, AbortHandle>::new();
    loop {
        let text = tokio::select! {
            biased;
            Some(text) = outgoing.recv() => {
                app.send(Message::text(text)).await.ok()?;
                continue;
            }
            // Clients subscribe again when their socket closes, and have no other way to hear of a lost one.
            Some(done) = tasks.join_next() => match done {
                Ok(Some(close)) => return Some(close),
                _ => continue,
            },
            message = app.next(), if tasks.len() < limits::CONNECTIONS => match message?.ok()? {
                message @ (Message::Text(_) | Message::Binary(_)) => message.into_data(),
                _ => continue,
            },
        };
        let call: Value = serde_json::from_slice(&text).unwrap_or_default();
        let (wallet, target, out, id) =
            (wallet.clone(), target.clone(), out.clone(), call["id"].clone());
        match call["method"].as_str() {
            // viem's sign of life, whose answer it does not read.
            Some("net_version") if id.is_null() => {}
            Some(SUBSCRIBE) => {
                subscriptions.retain(|_, task| !task.is_finished());
                // Nodes may number each connection's from 1.
                let name = format!("0x{:032x}", rand::random::<u128>() | 1 << 127);
                subscriptions
                    .insert(name.clone(), tasks.spawn(subscribe(wallet, target, call, name, out)));
            }
            Some("eth_unsubscribe") => {
                let task = call["params"][0].as_str().and_then(|name| subscriptions.remove(name));
                let result = task.inspect(AbortHandle::abort).is_some();
                app.send(Message::text(
                    json!({"jsonrpc": "2.0", "id": id, "result": result}).to_string(),
                ))
                .await
                .ok()?
            }
            _ => drop(tasks.spawn(async move {
                let reply = async {
                    let mut answer = wallet.call(&Request::post(&target, text)?).await?;
                    Ok((answer.status, answer.bytes().await?))
                };
                let reply = match reply.await {
                    Ok((status, body)) if status.is_success() => {
                        String::from_utf8_lossy(&body).into()
                    }
                    Ok((status, _)) => errors(&call, &format!("the provider answered {status}")),
                    Err(cause) => errors(&call, &wallet.explain(&cause)),
                };
                if !reply.is_empty() {
                    _ = out.send(reply).await;
                }
                None
            })),
        }
    }
}

/// An error for each call of a request, under a code that clients do not retry.
fn errors(request: &Value, cause: &str) -> String {
    let message =
        format!("quietmeter wallet: {}", cause.replacen("insufficient funds", "out of credit", 1));
    let error = |call: &Value| json!({"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32000, "message": message}});
    request.as_array().map_or(error(request), |calls| calls.iter().map(error).collect()).to_string()
}

/// Runs one subscription, which the app knows by `name`. It returns a close if one that had begun is lost.
async fn subscribe(wallet: Wallet, target: String, call: Value, name: String, out: Out) -> Close {
    let opening = json!({"id": 1, "jsonrpc": "2.0", "method": SUBSCRIBE, "params": call["params"]});
    let refuse = async |cause: String| out.send(errors(&call, &cause)).await.ok().and(None);
    let mut session = match wallet.open_session(&target, opening.to_string().into()).await {
        Ok(session) => session,
        Err(cause) => return refuse(wallet.explain(&cause)).await,
    };
    let (name, mut has_begun) = (to_raw_value(&name).ok()?, false);
    loop {
        let text = match session.receiver.recv().await? {
            Heard::Message(text) => text,
            Heard::Closed(code, reason) if has_begun => return Some((code, reason)),
            Heard::Closed(_, reason) => return refuse(reason).await,
        };
        let Ok(mut message) = serde_json::from_slice::<Object>(&text) else { continue };
        if !has_begun {
            message.insert("id".into(), to_raw_value(&call["id"]).ok()?);
            has_begun = message.get_mut("result").map(|it| *it = name.clone()).is_some();
        } else if let Some(Ok(mut params)) =
            message.get("params").map(|it| serde_json::from_str::<Object>(it.get()))
        {
            params.insert("subscription".into(), name.clone());
            // Under an id, the app could take it for the answer to another call.
            message.remove("id");
            message.insert("params".into(), to_raw_value(&params).ok()?);
        } else {
            continue;
        }
        out.send(serde_json::to_string(&message).ok()?).await.ok().filter(|()| has_begun)?;
    }
}
