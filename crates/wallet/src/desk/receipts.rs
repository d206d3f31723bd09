//! Telling an app what each call cost and what is left.
//!
//! A reply leaves before its cost is known, which takes a round trip between regions, and anything added
//! to its body could upset the app. So every paid reply names a receipt, which can be fetched afterwards.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::Shared;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_wallet_core::error::Result;
use serde_json::json;
use tokio::sync::oneshot;

use super::refusal::Refusal;
use crate::{Answer, Receipt, limits};

const PATH: &str = "/quietmeter/receipts/";

/// Whether an app asks for the cost in the head of its reply, and so waits for the store.
pub(super) fn is_cost_wanted(request: &HeaderMap) -> bool {
    request.get("quietmeter-wait").is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"cost"))
}

/// The newest receipts, each under a random name. Their refund tickets may still be on the way.
#[derive(Default)]
pub(super) struct Receipts(Mutex<VecDeque<(u64, Shared<oneshot::Receiver<Receipt>>)>>);

/// An answer whose receipt is collected once its body has arrived. Dropping it before then stops the call.
pub(super) struct Followed {
    answer: Option<Answer>,
    /// Where a paid call's receipt goes, and under which name.
    receipt: Option<(Arc<Receipts>, u64)>,
    /// Who else hears of it, even if the call is stopped.
    hearer: Option<oneshot::Sender<Receipt>>,
}

impl Drop for Followed {
    fn drop(&mut self) {
        self.hearer.is_some().then(|| self.collect());
    }
}

impl Followed {
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let Some(answer) = &mut self.answer else { return Ok(None) };
        let chunk = answer.chunk_before_ticket().await?;
        // An app may act on a stream's last event, so its receipt is due before that leaves.
        if answer.is_read() {
            self.collect();
        }
        Ok(chunk)
    }

    fn collect(&mut self) {
        let Some((answer, (receipts, name))) = self.answer.take().zip(self.receipt.take()) else {
            return;
        };
        let (give, receipt) = oneshot::channel();
        let all = self.hearer.take().into_iter().chain([give]);
        answer.collect_later(|receipt| {
            all.for_each(|to| _ = receipt.clone().map(|it| to.send(it).is_ok()))
        });
        let mut kept = receipts.0.lock();
        kept.truncate(limits::RECEIPTS - 1);
        kept.push_front((name, receipt.shared()));
    }
}

impl Receipts {
    /// Adds the headers of a paid reply to `head`. Amounts are nano-dollars.
    pub fn follow(
        self: &Arc<Self>,
        answer: Answer,
        with_cost: bool,
        hearer: Option<oneshot::Sender<Receipt>>,
        head: &mut HeaderMap,
    ) -> Followed {
        let receipt = (!answer.is_free()).then(|| (self.clone(), rand::random()));
        if let Some((_, name)) = &receipt {
            let path = format!("{PATH}{name:016x}").try_into().expect("it is ASCII");
            head.insert("quietmeter-receipt", path);
        }
        // Never unasked, or an app would come to rely on a race.
        if let Some(Receipt { charge, balance, .. }) = answer.receipt_so_far().filter(|_| with_cost)
        {
            head.insert("quietmeter-cost", charge.nanos().into());
            head.insert("quietmeter-balance", balance.into());
        }
        let is_read = answer.is_read();
        let mut followed = Followed { answer: Some(answer), receipt, hearer };
        is_read.then(|| followed.collect());
        followed
    }

    /// `None` unless `path` asks for a receipt. An SDK may have put its base URL's `/v1` before it.
    pub async fn answer(&self, path: &str) -> Option<Response<Bytes>> {
        let name = u64::from_str_radix(path.trim_start_matches("/v1").strip_prefix(PATH)?, 16).ok();
        let due = self.0.lock().iter().find(|(kept, _)| Some(*kept) == name).map(|it| it.1.clone());
        let Some(Receipt { charge, balance, estimated, tokens, .. }) =
            async { due?.await.ok() }.await
        else {
            let cause = "that call has not ended, was cut off, or is too old. \
                `quietmeter wallet history` has every charge";
            return Some(Refusal::new(StatusCode::NOT_FOUND, "no_receipt", cause).into_response());
        };
        let receipt = json!({
            "cost": charge,
            "balance": balance,
            "estimated": estimated,
            "input_tokens": tokens.map(|it| it.input),
            "output_tokens": tokens.map(|it| it.output),
        });
        let reply = Response::builder().header(CONTENT_TYPE, "application/json");
        Some(reply.body(receipt.to_string().into()).expect("the header is valid"))
    }
}
