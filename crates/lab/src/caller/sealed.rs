//! One sealed call on a wallet's kept connection to a relay.

use anyhow::{Context, Result};
use http::StatusCode;
use quietmeter_mux::Client;
use quietmeter_protocol::api::{DETOUR_HEADER, SEALED_REQUEST_TYPE};
use quietmeter_seal::{Field, Part};

use super::{Listener, Reading, Reply, Route, Sealed};

/// Whatever was read stays in `reply`, even if this fails or is dropped.
pub async fn exchange(
    client: &Client,
    route: &Route,
    sealed: Sealed,
    reading: Reading,
    listener: Listener<'_>,
    reply: &mut Option<Reply>,
) -> Result<()> {
    let Sealed { path, is_detour, hints, bytes, mut reader, .. } = sealed;
    let kind = ("content-type", SEALED_REQUEST_TYPE.as_bytes());
    let hints = hints.into_iter().chain(is_detour.then_some(DETOUR_HEADER));
    let hints = hints.map(|name| (name, &b"1"[..]));
    let mut stream = client.request(route.head("POST", &path).chain([kind]).chain(hints), false)?;
    // A refusal may come before all of the request has left.
    _ = stream.send(&{ bytes }, true).await;
    let status = stream.head().await?.status().context("a head has a status")?;
    if status != 200 {
        let outer = reply.insert(Reply::begun(StatusCode::from_u16(status)?, |_| None));
        outer.is_outer = true;
        while stream.read(&mut outer.body).await? {}
        outer.is_whole = true;
        return Ok(());
    }
    let mut bytes = Vec::new();
    while stream.read(&mut bytes).await? {
        take(reply, reader.feed(&std::mem::take(&mut bytes))?, listener)?;
        if let Some(reply) = reply
            && !reply.wants_more(reading).await
        {
            return Ok(());
        }
    }
    take(reply, reader.finish()?, listener)
}

fn take(reply: &mut Option<Reply>, parts: Vec<Part>, listener: Listener) -> Result<()> {
    for part in parts {
        match (part, reply.as_mut()) {
            (Part::Head { status, headers }, _) => {
                let status = StatusCode::from_u16(status)?;
                *reply = Some(Reply::begun(status, |name| find(&headers, name)));
            }
            (Part::Body(piece), Some(reply)) => reply.push(&piece, listener),
            (Part::End { trailers }, Some(reply)) => {
                reply.take_trailers(|name| find(&trailers, name));
                reply.is_whole = true;
            }
            (_, None) => unreachable!("a reader gives the head first"),
        }
    }
    Ok(())
}

fn find<'a>(fields: &'a [Field], wanted: &str) -> Option<&'a [u8]> {
    fields.iter().find(|(name, _)| name == wanted).map(|(_, value)| &value[..])
}
