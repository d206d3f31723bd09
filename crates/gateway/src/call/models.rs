//! The list of models: what the backends have and the price table sells.

use std::collections::HashSet;

use futures_util::future::join_all;
use quietmeter_protocol::api::Code;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Context;
use crate::front::{Caller, ReplyHead};
use crate::limits;
use crate::load::holder::Holder;
use crate::refusal::{JSON, Refusal, WHOLE_ANSWER};
use crate::upstream::{Outgoing, Pool, Tried};

pub const PATH: &str = "/v1/models";

pub async fn answer(context: &Context, request: &Outgoing, caller: &mut impl Caller) {
    let (gateway, holder) = (&context.gateway, caller.holder().clone());
    let (pools, prices) = (&gateway.pools, gateway.prices.borrow().clone());
    let ask = |pool| timeout(limits::MODEL_LIST_TIME, list_of(context, pool, request, &holder));
    let lists = join_all(pools.all().iter().map(ask)).await;
    let (mut whole, mut models, mut seen) = (None, Vec::new(), HashSet::new());
    for (pool, list) in pools.all().iter().zip(lists) {
        let Ok(Some((mut list, listed))) = list else { continue };
        let mut is_on_sale =
            |id: &str| prices.sells(id) && pools.sends(id, pool) && seen.insert(id.to_owned());
        models
            .extend(listed.into_iter().filter(|it| it["id"].as_str().is_some_and(&mut is_on_sale)));
        // llama.cpp repeats its models here, in Ollama's form.
        if let Some(Value::Array(again)) = list.get_mut("models") {
            again.retain(|it| it["model"].as_str().is_some_and(|id| seen.contains(id)));
        }
        whole = Some(list);
    }
    // Backends take names that they do not list. A table that sells any name says nothing by its own.
    let is_paged =
        request.head.target != PATH || whole.as_ref().is_some_and(|it| it["has_more"] == true);
    if whole.is_none() && prices.sells("*") {
        let refusal = Refusal::new(Code::BackendFailed, "no backend gave a list of its models");
        return refusal.worth_a_new_call().of_a_cleared_call().send(gateway, caller).await;
    } else if whole.is_none() || !(is_paged || prices.sells("*")) {
        let unlisted = prices.model_names().filter(|id| !seen.contains(*id));
        models.extend(unlisted.map(|id| json!({"id": id, "object": "model", "type": "model", "created": 0, "owned_by": ""})));
    }
    let mut whole = whole.unwrap_or_else(|| json!({"object": "list"}));
    whole["data"] = models.into();
    let (body, mut memory) = (whole.to_string(), holder.memory());
    drop((whole, seen));
    memory.set(body.len());
    caller
        .reply(
            ReplyHead { status: 200, headers: &[JSON, WHOLE_ANSWER], ticket: None },
            body.as_bytes(),
        )
        .await;
}

/// One pool's reply, and the models taken out of it.
async fn list_of(
    Context { kept, .. }: &Context,
    pool: &Pool,
    request: &Outgoing,
    holder: &Holder,
) -> Option<(Value, Vec<Value>)> {
    let mut tried = Tried::default();
    let mut answer = loop {
        let link = kept.link(pool, request, &mut tried).await?;
        if let Some(sent) = link.send(request, &mut tried).await.ok()? {
            break sent.answer(true, &[]).await.ok().filter(|answer| answer.head.is_success())?;
        }
    };
    let mut body = Vec::new();
    answer.collect(&mut body, limits::MODEL_LIST_BYTES, &mut holder.memory()).await.ok()?;
    answer.mask().answer(&mut body);
    kept.put(answer);
    holder.turn().await;
    let mut list: Value = serde_json::from_slice(&body).ok()?;
    let Value::Array(models) = list.get_mut("data")?.take() else { return None };
    Some((list, models))
}
