//! The list of models: what the backends have and the price table sells.

use std::collections::HashSet;

use futures_util::future::join_all;
use percent_encoding::percent_decode_str;
use quietmeter_protocol::api::Code;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Context;
use crate::cause::Cause;
use crate::exchange::{Caller, JSON, Refusal, ReplyHead, WHOLE_ANSWER};
use crate::limits;
use crate::load::holder::Holder;
use crate::upstream::{Ahead, Outgoing, Pool, Tried};

pub const PATH: &str = "/v1/models";

/// The part of a list that a caller asks for, in the terms of Anthropic's API.
#[derive(Default)]
struct Page {
    limit: Option<usize>,
    after_id: Option<String>,
    before_id: Option<String>,
}

impl Page {
    /// Takes it out of `target`.
    fn take(target: &mut String) -> Self {
        let (mut page, mut all) = (Self::default(), PATH.to_owned());
        let query = target.split_once('?').unwrap_or_default().1;
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let decoded = |id| percent_decode_str(id).decode_utf8_lossy().into_owned();
            match pair.split_once('=') {
                Some(("limit", count)) => page.limit = count.parse().ok().filter(|it| *it > 0),
                Some(("after_id", id)) => page.after_id = Some(decoded(id)),
                Some(("before_id", id)) => page.before_id = Some(decoded(id)),
                _ => add_to_query(&mut all, pair),
            }
        }
        *target = all;
        page
    }

    /// Cuts `models` down to it, and says in `list` how to go on.
    fn cut(self, models: &mut Vec<Value>, list: &mut Value) {
        let place = |id: &String| models.iter().position(|it| it["id"] == *id);
        let from =
            self.after_id.as_ref().map_or(0, |id| place(id).map_or(models.len(), |at| at + 1));
        let to =
            self.before_id.as_ref().map_or(models.len(), |id| place(id).unwrap_or(0)).max(from);
        let count = self.limit.unwrap_or(usize::MAX).min(to - from);
        let start = if self.before_id.is_some() { to - count } else { from };
        *models = models.drain(start..start + count).collect();
        list["has_more"] = (count < to - from).into();
        for (name, model) in [("first_id", models.first()), ("last_id", models.last())] {
            list[name] = model.map_or(Value::Null, |it| it["id"].clone());
        }
    }
}

fn add_to_query(target: &mut String, pair: &str) {
    target.extend([if target.contains('?') { "&" } else { "?" }, pair]);
}

pub async fn answer(context: &Context, request: &mut Outgoing, caller: &mut impl Caller) {
    let (gateway, holder) = (&context.gateway, caller.holder().clone());
    let (pools, prices) = (&gateway.pools, gateway.prices.borrow().clone());
    // One pool's place in its list means nothing to another, so the merged list is paged here.
    let page = (pools.all().len() > 1).then(|| Page::take(&mut request.head.target));
    let ask = |pool| list_in_time(context, pool, request, &holder);
    let mut lists = join_all(pools.all().iter().map(ask)).await;
    if page.is_some() {
        // A backend that does not page its list may refuse the parameter.
        add_to_query(&mut request.head.target, "limit=1000");
        let (request, holder) = (&*request, &holder);
        let again = pools.all().iter().zip(&mut lists).map(|(pool, list)| async move {
            if list.as_ref().is_some_and(|(list, _)| list["has_more"] == true) {
                *list = list_in_time(context, pool, request, holder).await.or(list.take());
            }
        });
        join_all(again).await;
    }
    let (mut whole, mut models, mut seen) = (None, Vec::new(), HashSet::new());
    for (pool, list) in pools.all().iter().zip(lists) {
        let Some((mut list, listed)) = list else { continue };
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
    let has_more = whole.as_ref().is_some_and(|it| it["has_more"] == true);
    let is_paged = page.is_none() && (request.head.target != PATH || has_more);
    if whole.is_none() && prices.sells("*") {
        let refusal = Refusal::new(Code::BackendFailed, "no backend gave a list of its models");
        return refusal.worth_a_new_call().of_a_cleared_call().send(gateway, caller).await;
    } else if whole.is_none() || !(is_paged || prices.sells("*")) {
        let unlisted = prices.model_names().filter(|id| !seen.contains(*id));
        models.extend(unlisted.map(|id| json!({"id": id, "object": "model", "type": "model", "created": 0, "owned_by": ""})));
    }
    let mut whole = whole.unwrap_or_else(|| json!({"object": "list"}));
    if let Some(page) = page {
        page.cut(&mut models, &mut whole);
    }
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

async fn list_in_time(
    context: &Context,
    pool: &Pool,
    request: &Outgoing,
    holder: &Holder,
) -> Option<(Value, Vec<Value>)> {
    timeout(limits::MODEL_LIST_TIME, list_of(context, pool, request, holder)).await.ok()?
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
    answer
        .collect(
            &mut body,
            limits::MODEL_LIST_BYTES,
            (&mut holder.memory(), Ahead::Nowhere(Cause::Gateway), None),
        )
        .await
        .ok()?;
    answer.mask().answer(&mut body);
    kept.put(answer);
    holder.turn().await;
    let mut list: Value = serde_json::from_slice(&body).ok()?;
    let Value::Array(models) = list.get_mut("data")?.take() else { return None };
    Some((list, models))
}
