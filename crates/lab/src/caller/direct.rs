//! One direct call, on a connection to a gateway.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderValue, Request, header};
use http_body_util::{BodyExt, Full};
use quietmeter_protocol::api::DEPLOYMENT_PATH;

use super::{Connection, Listener, Reading, Reply, Route};

const LEAVE_TIME: Duration = Duration::from_secs(10);

/// Ends a connection as a wallet does, with a request that confirms its last answer (A9).
pub fn take_leave(mut connection: Connection, route: &Route) {
    let request = Request::head(DEPLOYMENT_PATH).header(header::HOST, &*route.address);
    let Ok(request) = request.header(header::CONNECTION, "close").body(Full::default()) else {
        return;
    };
    tokio::spawn(tokio::time::timeout(LEAVE_TIME, async move {
        connection.ready().await?;
        connection.send_request(request).await.map(drop)
    }));
}

/// Whatever was read stays in `reply`, even if this fails or is dropped.
pub async fn exchange(
    connection: &mut Connection,
    route: &Route,
    mut request: Request<Bytes>,
    reading: Reading,
    listener: Listener<'_>,
    reply: &mut Option<Reply>,
) -> Result<()> {
    request.headers_mut().insert(header::HOST, route.address.parse()?);
    // As from a wallet. Without it no answer counts as having arrived, and all are parked (A9).
    request.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("te"));
    let (head, mut body) = connection.send_request(request.map(Full::new)).await?.into_parts();
    let header = |name: &str| head.headers.get(name).map(HeaderValue::as_bytes);
    let reply = reply.insert(Reply::begun(head.status, header));
    while let Some(frame) = body.frame().await.transpose()? {
        match frame.trailers_ref() {
            Some(trailers) => {
                reply.take_trailers(|name| trailers.get(name).map(HeaderValue::as_bytes))
            }
            None => reply.push(frame.data_ref().map_or(&[], |data| data), listener),
        }
        if !reply.wants_more(reading).await {
            return Ok(());
        }
    }
    reply.is_whole = true;
    Ok(())
}
