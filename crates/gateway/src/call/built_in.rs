//! The end of a built-in call, which runs no backend.

use quietmeter_meter::Charge;
use quietmeter_protocol::Money;
use serde::Serialize;

use super::finality::Event;
use super::settle::Payment;
use crate::exchange::{Caller, JSON, ReplyHead, WHOLE_ANSWER, ticketed};

/// Settles at once, since the refund ticket is what the caller waits for.
pub async fn answer(
    mut payment: Payment<'_>,
    amount: Money,
    reply: &impl Serialize,
    caller: &mut impl Caller,
) {
    let charge = Charge { amount, ..payment.tariff.built_in() };
    let (body, ticket) = ticketed(reply, payment.note(Event::Prepaid(charge)).ticket().await);
    caller.reply(ReplyHead { status: 200, headers: &[JSON, WHOLE_ANSWER], ticket }, &body).await;
}
