//! The ways in which a request reaches the gateway.
//!
//! A front parses a [`RequestHead`] and offers a [`Caller`]. Everything behind it is the same for
//! every front, and knows nothing of sockets or framing.

mod http1;
mod http2;
mod idle;
mod listen;
mod opener;
mod sealed;
mod tls;
mod workers;

use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{CHARGE_HEADER, ESTIMATED, REFUND_HEADER, SEALED_PATH};
use quietmeter_seal::sealed_limit;
use tokio::time::Instant;

pub use listen::{Listener, bind, connection_limit};
pub use opener::Opener;
pub use tls::PublicTls;

use crate::call::{self, Context};
use crate::http::{Fault, Header, RequestHead, header};
use crate::limits;
use crate::load::holder::{Holder, Memory};
use crate::load::unjudged::InLine;
use crate::refusal::Refusal;

const TOO_LARGE: Fault = Fault::TooLarge { what: "the body, in bytes,", limit: limits::BODY_BYTES };

/// A request that has arrived whole.
pub struct Request {
    pub head: RequestHead,
    pub body: Vec<u8>,
    /// What the body takes of the gateway's memory.
    pub memory: Memory,
    /// Its relay may be waiting to hear that it has been judged.
    pub in_line: Option<InLine>,
}

/// What a reply says before its body.
pub struct ReplyHead<'a> {
    pub status: u16,
    pub headers: &'a [Header],
    pub ticket: Option<RefundTicket>,
}

/// What follows the body of a reply that is sent in pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Plain,
    /// The refund ticket, as a trailer.
    Ticket,
}

/// What a reply says after its body.
#[derive(Clone, Copy, Default)]
pub struct Trailers {
    pub ticket: Option<RefundTicket>,
    /// The charge is an estimate, which the head was too early to say.
    pub is_estimate: bool,
}

impl Trailers {
    fn fields(self) -> Vec<Header> {
        let mark = self.is_estimate.then_some(header(CHARGE_HEADER, ESTIMATED));
        let ticket =
            self.ticket.map(|it| (REFUND_HEADER.into(), it.to_string().into_bytes().into()));
        mark.into_iter().chain(ticket).collect()
    }
}

/// Where one request's reply goes: either [`Caller::reply`], or [`Caller::begin`], any number of
/// [`Caller::send`] and then [`Caller::end`]. A reply that is begun and not ended reaches the caller
/// as a broken one.
pub trait Caller: Send {
    /// What everything that is held for this request is counted against.
    fn holder(&self) -> &Holder;

    /// Whether a refund ticket may follow the body.
    fn takes_trailers(&self) -> bool;

    /// Resolves when the caller has left.
    fn hung_up(&mut self) -> impl Future<Output = ()> + Send;

    /// Resolves when a hang-up cannot be waiting behind other callers' requests.
    fn hear_out(&mut self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Sends a whole reply.
    fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) -> impl Future<Output = ()> + Send;

    /// The head leaves with the first piece.
    fn begin(&mut self, head: ReplyHead<'_>, ending: Ending);

    /// Waits while the caller is behind, and fails once it has left or stopped reading.
    fn send(&mut self, piece: &[u8]) -> impl Future<Output = Result<(), Fault>> + Send;

    /// Sends the last piece.
    fn end(&mut self, piece: &[u8], trailers: Trailers) -> impl Future<Output = ()> + Send;
}

/// A caller whose request has a body still to be read.
trait Upload: Caller {
    /// The length that the caller gave for the body.
    fn declared_length(&self) -> Option<u64>;

    fn is_read(&self) -> bool;

    /// Appends at least one more byte to `body`, unless the body ends first.
    fn read(
        &mut self,
        body: &mut Vec<u8>,
        deadline: Instant,
    ) -> impl Future<Output = Result<(), Fault>> + Send;
}

/// Reads the rest of a request and answers it.
async fn serve(context: &Context, head: RequestHead, caller: &mut impl Upload) {
    let gateway = &context.gateway;
    let is_sealed = head.method == "POST" && is_sealed_path(&head.target);
    let may_pay = is_sealed || head.spend.is_some();
    if may_pay && !caller.holder().source().is_suspect() {
        caller.holder().renew();
    }
    caller.holder().may_pay(may_pay);
    let limit = match is_sealed {
        true => sealed_limit(limits::HEAD_BYTES + limits::BODY_BYTES),
        false => limits::BODY_BYTES,
    };
    match read(head, limit, caller).await {
        Ok(request) if is_sealed => sealed::serve(context, request, caller).await,
        Ok(request) => call::serve(context, request, caller).await,
        Err(refusal) => refusal.send(gateway, caller).await,
    }
}

/// A relay that is a plain proxy passes on the sector that a wallet appends for it.
fn is_sealed_path(target: &str) -> bool {
    let rest = target.strip_prefix(SEALED_PATH).map(str::as_bytes);
    matches!(rest, Some([] | [b'/', b'0'..=b'9', b'0'..=b'9']))
}

/// The one place where any front reads a body.
async fn read(
    head: RequestHead,
    limit: usize,
    caller: &mut impl Upload,
) -> Result<Request, Refusal> {
    let most = caller.declared_length().map_or(limit, |length| length as usize);
    if most > limit {
        return Err(TOO_LARGE.into());
    }
    let (mut body, mut memory) = (Vec::new(), caller.holder().memory());
    let (deadline, mut reads) = (Instant::now() + limits::BODY_TIME, 0);
    while !caller.is_read() {
        reads += 1;
        if reads > 1 {
            caller.holder().yield_to_a_rush().await;
        }
        if reads % limits::PROMPT_READS == 0 {
            let holder = caller.holder();
            holder.held_up_by(holder.turn()).await;
        }
        // Room follows what has arrived and not what was declared, or a head alone could claim it.
        let ahead = limits::READ_BYTES.min(body.len()).min(most.saturating_sub(body.len()));
        if !memory.reserve(&mut body, ahead, most).await {
            return Err(Refusal::overloaded("memory"));
        }
        let before = body.len();
        caller.read(&mut body, deadline).await?;
        if !caller.is_read() {
            caller.holder().progressed(body.len() - before);
        }
        memory.set(body.capacity());
        if body.len() > limit {
            return Err(TOO_LARGE.into());
        }
    }
    Ok(Request { head, body, memory, in_line: None })
}
