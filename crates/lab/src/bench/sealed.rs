//! One sealed call on a wallet's kept connection to a relay.

use std::time::Instant;

use anyhow::{Context, Result};
use http::StatusCode;
use quietmeter_backend::TIMING_HEADER;
use quietmeter_mux::Client;
use quietmeter_protocol::api::{DETOUR_HEADER, REFUND_HEADER, SEALED_REQUEST_TYPE};
use quietmeter_seal::{Field, Part};

use super::client::{Reply, backend_time};
use super::relays::Sealed;
use super::route::Route;

/// With `hang_up`, it leaves after the first piece of a successful reply's body.
pub async fn exchange(
    client: &Client,
    route: &Route,
    sealed: Sealed,
    hang_up: bool,
) -> Result<Reply> {
    let Sealed { path, is_detour, bytes, mut reader, .. } = sealed;
    let kind = ("content-type", SEALED_REQUEST_TYPE.as_bytes());
    let detour = is_detour.then_some((DETOUR_HEADER, &b"1"[..]));
    let mut stream =
        client.request(route.head("POST", &path).chain([kind]).chain(detour), false)?;
    // A refusal may come before all of the request has left.
    _ = stream.send(&{ bytes }, true).await;
    let status = stream.head().await?.status().context("a head has a status")?;
    let mut reply = Reply::begun(StatusCode::from_u16(status)?);
    let mut bytes = Vec::new();
    if status != 200 {
        reply.is_outer = true;
        while stream.read(&mut reply.body).await? {}
        return Ok(reply);
    }
    while stream.read(&mut bytes).await? {
        take(&mut reply, reader.feed(&std::mem::take(&mut bytes))?)?;
        if hang_up && reply.status.is_success() && !reply.body.is_empty() {
            return Ok(reply);
        }
    }
    take(&mut reply, reader.finish()?)?;
    Ok(reply)
}

fn take(reply: &mut Reply, parts: Vec<Part>) -> Result<()> {
    let find = |fields: &[Field], wanted: &str| {
        let (_, value) = fields.iter().find(|(name, _)| name == wanted)?;
        http::HeaderValue::from_bytes(value).ok()
    };
    for part in parts {
        match part {
            Part::Head { status, headers } => {
                reply.status = StatusCode::from_u16(status)?;
                reply.ticket = find(&headers, REFUND_HEADER);
                reply.backend_time = backend_time(find(&headers, TIMING_HEADER).as_ref());
            }
            Part::Body(piece) => reply.push(&piece),
            Part::End { trailers } => {
                reply.ticket = reply.ticket.take().or_else(|| find(&trailers, REFUND_HEADER));
                reply.last_byte = Instant::now();
            }
        }
    }
    Ok(())
}
