//! Telling an app what each call cost and what is left.
//!
//! A stream's head leaves before its cost is known, and anything added to its events could upset the
//! app. So every paid reply names a receipt, which can be fetched once the reply has ended.

use std::collections::VecDeque;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_wallet::{Receipt, limits};
use serde_json::json;

use super::refusal::Refusal;

const PATH: &str = "/quietmeter/receipts/";

/// The newest receipts, each under a random name.
#[derive(Default)]
pub(super) struct Receipts(Mutex<VecDeque<(u64, Receipt)>>);

impl Receipts {
    /// The headers of the paid reply with this name. Amounts are nano-dollars.
    pub fn headers(name: u64, receipt: Option<Receipt>, headers: &mut HeaderMap) {
        let path = format!("{PATH}{name:016x}").try_into().expect("it is ASCII");
        headers.insert("quietmeter-receipt", path);
        if let Some(Receipt { charge, balance, .. }) = receipt {
            headers.insert("quietmeter-cost", charge.nanos().into());
            headers.insert("quietmeter-balance", balance.into());
        }
    }

    pub fn keep(&self, name: u64, receipt: Receipt) {
        let mut kept = self.0.lock();
        kept.truncate(limits::RECEIPTS - 1);
        kept.push_front((name, receipt));
    }

    /// `None` unless `path` asks for a receipt. An SDK may have put its base URL's `/v1` before it.
    pub fn answer(&self, path: &str) -> Option<Response<Bytes>> {
        let name = u64::from_str_radix(path.trim_start_matches("/v1").strip_prefix(PATH)?, 16).ok();
        let found = self.0.lock().iter().find(|(kept, _)| Some(*kept) == name).cloned();
        let Some((_, Receipt { charge, balance, estimated, tokens, .. })) = found else {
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
