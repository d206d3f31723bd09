//! Route: whether the gateway answers a request by itself, and if not, which backends may run it.

use quietmeter_meter::socket;
use quietmeter_protocol::api::{Code, OHTTP_KEYS_PATH, OWN_PATHS, PAGES_PATH};
use quietmeter_protocol::waybill;
use tokio::time::Instant;

use super::pay::Tender;
use super::{Purpose, instalment, models, pages, payouts};
use crate::Gateway;
use crate::exchange::{Caller, Refusal, Request};
use crate::http::RequestHead;
use crate::load::io_thread;
use crate::rows::Wish;
use crate::upstream::Pool;

/// `None` means that the gateway has answered by itself.
pub async fn route(
    gateway: &Gateway,
    mut request: Request,
    caller: &mut impl Caller,
) -> Result<Option<(Request, Tender)>, Refusal> {
    let (holder, target) = (caller.holder(), &request.head.target);
    let purpose = Purpose::at(target);
    let is_own =
        (target.starts_with(OWN_PATHS) && purpose == Purpose::Call) || target == OHTTP_KEYS_PATH;
    let (arrived, spend) = (Instant::now(), request.head.spend.take().filter(|_| !is_own));
    let in_line = request.in_line.take().filter(|_| spend.is_some() && purpose != Purpose::Payout);
    // A session has paid for its app's messages.
    let is_a_sessions = target == socket::SEND_PATH;
    request.place.take_if(|_| is_a_sessions || is_own || purpose != Purpose::Call);
    if (spend.is_none() && !is_a_sessions) || holder.source().is_suspect() {
        holder.turn().await;
    }
    if is_a_sessions {
        return Box::pin(instalment::send(gateway, request, caller)).await.map(|()| None);
    }
    if is_own && request.head.target.starts_with(PAGES_PATH) {
        return Box::pin(pages::answer_read(gateway, request, caller)).await.map(|()| None);
    }
    if request.head.target == waybill::PATH && request.head.method == "POST" {
        return Box::pin(gateway.rows.take_reports(&request.body, caller)).await.map(|()| None);
    }
    if is_own {
        let Request { head, .. } = { request };
        if let Some(wish) = Wish::at(&head.target).filter(|_| head.method == "POST") {
            let lacking =
                || Refusal::new(Code::InvalidRequest, "this route needs Quietmeter-Resume");
            let resume = { head }.resume.ok_or_else(lacking)?;
            return Box::pin(gateway.rows.answer(wish, resume, caller)).await.map(|()| None);
        }
        return gateway.public.answer(gateway, &head, caller).await.map(|()| None);
    }
    if spend.is_some() && io_thread::is_swamped().await {
        return Err(Refusal::overloaded("time"));
    }
    if purpose == Purpose::Payout {
        return Box::pin(payouts::answer(gateway, request, spend, caller)).await.map(|()| None);
    }
    Ok(Some((request, Tender { spend, purpose, in_line, arrived })))
}

/// The pool of a request for `model`, which a path may name in place of a body.
pub fn pool_of<'a>(gateway: &'a Gateway, head: &RequestHead, model: Option<&str>) -> &'a Pool {
    let target = socket::split(&head.target).map_or(&*head.target, |(target, _)| target);
    let path = target.split('?').next().unwrap_or_default();
    let in_path = path.strip_prefix(models::PATH).and_then(|rest| rest.strip_prefix('/'));
    let in_path = in_path.map(|name| name.replace("%2F", "/").replace("%2f", "/"));
    gateway.pools.choose(model.or(in_path.as_deref()), path)
}
