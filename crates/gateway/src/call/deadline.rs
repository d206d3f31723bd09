//! When a call may hold its wallet's money no longer, though its answer has not ended (A8).

use std::future::pending;

use futures_util::future::OptionFuture;
use quietmeter_protocol::{Epoch, STALL_TIME};

use super::settle::Payment;
use crate::Gateway;
use crate::limits::DOWNLOAD_TIME;
use crate::rows::FirstLink;

/// Resolves when [`Event::Overdue`](super::finality::Event::Overdue) is to settle an answer at one price. An open
/// call holds up its wallet's repeat, and one that `is_a_feed` may have no end. A part of any other is of little use.
pub fn overdue(payment: &Payment, is_a_feed: bool) -> impl Future<Output = ()> + use<> {
    let has_a_price = payment.floor().is_some() && payment.finality().has_a_price();
    async move {
        if !has_a_price {
            return pending().await;
        }
        tokio::time::sleep(if is_a_feed { STALL_TIME } else { DOWNLOAD_TIME }).await
    }
}

/// Resolves once the generation of a spend with this `floor` has ended.
pub async fn switched(gateway: &Gateway, floor: Option<Epoch>) {
    let (own, mut window) =
        (floor.map(|it| gateway.refunds.generation_of(it)), gateway.window.clone());
    if own.is_none() || window.wait_for(|it| Some(it.generation()) > own).await.is_err() {
        pending().await
    }
}

/// Resolves once the caller has closed its link, and stayed away (A6). `None` for a call that has no row.
pub fn desertion(row: &Option<FirstLink>) -> impl Future<Output = Option<()>> {
    OptionFuture::from(row.as_ref().map(FirstLink::until_deserted))
}
