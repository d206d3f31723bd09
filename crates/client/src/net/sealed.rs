//! A request in the form that a relay carries, and the reply as it comes out again (R1, R6).

use std::collections::VecDeque;

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use hyper::body::Frame;
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::{
    AGAIN_HEADER, Code, DETOUR_HEADER, ErrorDetail, GATEWAY_LOST, IN_A_RUSH, SEALED_PATH,
    SEALED_REPLY_TYPE, SEALED_REQUEST_TYPE, TURN_HEADER, URGENT_HEADER, asks_for_relief,
    tells_of_a_rush,
};
use quietmeter_seal::{Field, Part, ReplyReader, SealingKey};
use rand::seq::IteratorRandom;

use crate::limits;
use crate::net::Body;
use crate::net::gateways::refusal_in;
use crate::reply::has_media_type;

/// Marks a reply that came out of the seal, and so from a gateway.
#[derive(Clone, Copy)]
pub struct Authentic;

/// Why a sealed request has no reply. None of this is authentic, so it says nothing about a spend.
pub struct Unanswered {
    pub cause: String,
    pub wants_a_new_key: bool,
}

impl From<String> for Unanswered {
    fn from(cause: String) -> Self {
        Self { cause, wants_a_new_key: false }
    }
}

const NO_KEY: &str = "it says that no gateway has the sealing key";
const UNSEALED: &str = "in place of a sealed reply";
const OVERLOADED: &str = "it is overloaded";

/// Whether the relay's word for a request that failed for this `cause` asks for relief.
pub fn was_shed(cause: &str) -> bool {
    cause.starts_with(OVERLOADED)
}

/// The refusal behind such a `cause`, in words that no relay has chosen.
pub fn shedding_in(cause: &str) -> Option<ErrorDetail> {
    let message = match cause.contains(IN_A_RUSH) {
        true => format!("a relay or its gateway is overloaded; {IN_A_RUSH}"),
        false => "a relay or its gateway is overloaded".into(),
    };
    let (code, (price, rates, payout)) = (Code::Overloaded, Default::default());
    was_shed(cause).then_some(ErrorDetail { code, message, retryable: true, price, rates, payout })
}

/// Whether a request that failed for this `cause` is said to have been turned away unopened.
pub fn was_turned_away(cause: &str) -> bool {
    cause == NO_KEY || cause.ends_with(UNSEALED)
}

pub fn any_sector() -> Sector {
    Sector::all().choose(&mut rand::rng()).expect("there are sectors")
}

/// The request for the relay, under a fresh context. One without a `sector` names a random one, so
/// that a relay cannot tell look-ups from calls.
pub fn seal(
    key: &SealingKey,
    inner: Request<Bytes>,
    sector: Option<Sector>,
) -> (Request<Bytes>, ReplyReader) {
    let (mut head, body) = inner.into_parts();
    head.headers.remove(CONNECTION);
    let hints = [AGAIN_HEADER, DETOUR_HEADER, URGENT_HEADER, TURN_HEADER]
        .map(|name| Some((name, head.headers.remove(name)?)));
    let mut headers: Vec<_> =
        head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
    headers.sort();
    let (sealed, reader) = key.seal(head.method.as_str(), &head.uri.to_string(), headers, &body);

    let sector = sector.unwrap_or_else(any_sector).number();
    let mut outer = Request::post(format!("{SEALED_PATH}/{sector:02}"))
        .header(CONTENT_TYPE, SEALED_REQUEST_TYPE)
        .header("incremental", "?1");
    for (name, value) in hints.into_iter().flatten() {
        outer = outer.header(name, value);
    }
    (outer.body(sealed.into()).expect("its parts are valid"), reader)
}

/// Reads as far as the inner reply's head.
pub async fn open(
    outer: Response<Body>,
    reader: ReplyReader,
) -> Result<Response<Body>, Unanswered> {
    let (mut head, outer) = outer.into_parts();
    if head.status != StatusCode::OK || !has_media_type(&head.headers, SEALED_REPLY_TYPE) {
        let body = outer.whole(&mut head, limits::REFUSAL_BYTES, limits::READ_TIME);
        let body = body.await.unwrap_or_default();
        let refusal = refusal_in(&body).filter(|it| it.message != GATEWAY_LOST);
        let wants_a_new_key = refusal.as_ref().is_some_and(|it| it.code == Code::UnknownKey);
        let may_have_passed = refusal.is_none() && head.status.is_server_error();
        let is_rushed = refusal.as_ref().is_some_and(|it| tells_of_a_rush(it.code, &it.message));
        let cause = match (wants_a_new_key, head.status) {
            (true, _) => NO_KEY.into(),
            (false, status) if may_have_passed => {
                format!("it answered {status} {UNSEALED}, and may have passed the request on")
            }
            (false, status) if is_rushed => {
                format!("{OVERLOADED} ({IN_A_RUSH}): it answered {status} {UNSEALED}")
            }
            (false, status) if refusal.is_some_and(|it| asks_for_relief(it.code, &it.message)) => {
                format!("{OVERLOADED}: it answered {status} {UNSEALED}")
            }
            (false, status) => format!("it answered {status} {UNSEALED}"),
        };
        return Err(Unanswered { cause, wants_a_new_key });
    }
    let mut opener = Opener { outer, reader: Some(reader), parts: VecDeque::new() };
    while opener.is_waiting() {
        opener.read_more().await?;
    }
    let Some(Part::Head { status, headers }) = opener.parts.pop_front() else {
        unreachable!("a reader gives the head first, or an error");
    };
    let mut inner = Response::new(Body::Sealed(Box::new(opener)));
    *inner.status_mut() = StatusCode::from_u16(status).expect("a reader checks its range");
    *inner.headers_mut() = header_map(headers)?;
    inner.extensions_mut().insert(Authentic);
    Ok(inner)
}

fn header_map(fields: Vec<Field>) -> Result<HeaderMap, String> {
    let mut headers = HeaderMap::new();
    for (name, value) in fields {
        let header = HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok());
        header
            .and_then(|(name, value)| headers.try_append(name, value).ok())
            .ok_or("the sealed reply has a malformed header")?;
    }
    Ok(headers)
}

/// Opens a reply as it arrives. One that is altered or cut short ends in an error.
pub struct Opener {
    outer: Body,
    /// Until the outer body has ended.
    reader: Option<ReplyReader>,
    parts: VecDeque<Part>,
}

impl Opener {
    fn is_waiting(&self) -> bool {
        self.parts.is_empty() && self.reader.is_some()
    }

    async fn read_more(&mut self) -> Result<(), String> {
        let frame = self.outer.frame().await?;
        let mut reader = self.reader.take().expect("it has not ended");
        let parts = match frame {
            None => reader.finish(),
            Some(frame) => {
                let parts = reader.feed(frame.data_ref().map_or(&[][..], |data| data));
                self.reader = Some(reader);
                parts
            }
        };
        self.parts.extend(parts.map_err(|cause| format!("the sealed reply is refused: {cause}"))?);
        Ok(())
    }

    /// An empty piece shows that part of a sealed one has come, which on a slow line takes long.
    pub async fn frame(&mut self) -> Result<Option<Frame<Bytes>>, String> {
        let has_the_body = self.reader.as_ref().is_some_and(ReplyReader::has_the_body);
        if self.is_waiting()
            && let Err(cause) = self.read_more().await
        {
            // Only the refund ticket is then missing, and that can be looked up.
            self.reader.take_if(|_| has_the_body);
            return if has_the_body { Ok(None) } else { Err(cause) };
        }
        Ok(match self.parts.pop_front() {
            Some(Part::Body(piece)) => Some(Frame::data(piece.into())),
            Some(Part::End { trailers }) => Some(Frame::trailers(header_map(trailers)?)),
            Some(Part::Head { .. }) => unreachable!("a reply has one head"),
            None => self.reader.is_some().then(|| Frame::data(Bytes::new())),
        })
    }
}
