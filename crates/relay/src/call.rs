//! The life of a sealed call: gather it, wait for its turn, send it on, and pass the reply back.
//!
//! Dropping the stream to the gateway resets it, so a caller that stops stops the backend. The relay
//! itself gives no call up while its connection lasts. A silent gateway may be running it, and only the
//! wallet can ask the store, and offer the spend again beside this offer.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::FusedFuture;
use futures_util::{FutureExt, poll};
use quietmeter_budget::Paying;
use quietmeter_mux::{Error, Fields, Stream};
use quietmeter_protocol::api::{GATEWAY_SILENT, SEALED_REPLY_TYPE};
use quietmeter_protocol::waybill::{self, Waybill};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::front::Exchange;
use crate::front::browsers::ANY_ORIGIN;
use crate::gateways::{Gateways, Wish};
use crate::link::{INCREMENTAL, Link, Mark};
use crate::refusal::{NO_STORE, Refusal};
use crate::shares::{Address, Caller, Held, Holder, Memory, Resource, Turn};
use crate::waybills::Consignment;
use crate::{Relay, limits, strain};

/// Each connection to a draining gateway may turn a call away once.
const ATTEMPTS: usize = limits::LINKS + 2;

/// Which end has cut a reply short.
enum Gone {
    Caller,
    Gateway,
}

/// An error means that no reply has been begun.
pub async fn carry(
    Relay { gateways, waybills, rush, .. }: &Relay,
    caller: &Caller,
    holder: &Holder,
    wish: Wish,
    exchange: &mut impl Exchange,
) -> Result<(), Refusal> {
    // Boxed, so that an open stream does not carry the state of this phase.
    let (head, mut stream) = Box::pin(deliver(gateways, caller, holder, wish, exchange)).await?;
    // A gateway's own refusal says whether that has a rush.
    (head.status() == Some(200)).then(|| rush.took());
    let waybill = head.text(waybill::HEADER).and_then(|it| Waybill::parse(it.as_bytes()));
    let (mut consignment, mut first) = (waybill.map(|it| waybills.consign(it)), None);
    // A waybill may come long before its reply, and the caller hears of neither until then.
    if consignment.is_some() {
        let (mut piece, _getting_on) = (Vec::new(), getting_on(holder));
        let reading = poll_fn(|cx| stream.poll_read(cx, &mut piece));
        let Ok(is_last) = unless_hung_up(exchange, reading).await? else {
            consignment.take().into_iter().for_each(Consignment::broke_off);
            return Err(Refusal::LOST);
        };
        first = Some((piece, is_last));
    }
    let is_sealed =
        head.status() == Some(200) && head.text("content-type") == Some(SEALED_REPLY_TYPE);
    let passed = pass_back(head, first, stream, holder, exchange).await;
    let passed = passed.map(|packets| caller.replies().note(packets));
    let ends_early = is_sealed && matches!(passed, Err(Gone::Gateway));
    match (passed, consignment) {
        (Ok(()), Some(consignment)) => exchange.confirm(consignment),
        (Err(Gone::Gateway), Some(consignment)) => consignment.broke_off(),
        (Err(Gone::Caller), _) | (_, None) => {}
    }
    // Its missing last chunk shows the break. At a reset, HTTP libraries drop the bytes before it,
    // which may be paid for, and each resume would lose the same ones.
    if ends_early {
        exchange.send([], true).await;
    }
    Ok(())
}

/// A relay cannot tell a paid call from a false one. To the budget, a call counts as paid for as long
/// as the relay is waiting for its gateway, and not for its caller.
fn getting_on(holder: &Holder) -> Paying<Address> {
    let paying = holder.paying();
    paying.won();
    holder.settled();
    paying
}

/// Returns the head of the gateway's reply.
async fn deliver(
    gateways: &Gateways,
    caller: &Caller,
    holder: &Holder,
    wish: Wish,
    exchange: &mut impl Exchange,
) -> Result<(Fields, Stream), Refusal> {
    let mut request = Some(Request::gather(caller, holder, exchange).await?);
    let bytes = request.as_ref().map_or(0, |request| request.length);
    // The gateway would otherwise keep up to eight times the room for it. A gathered one comes all at once.
    let length = wish.length.filter(|_| bytes > limits::GATHERED_BYTES);
    for _ in 0..ATTEMPTS {
        let turn = tokio::select! {
            biased;
            () = exchange.hung_up() => return Err(Refusal::CUT_SHORT),
            turn = caller.turn() => turn?,
        };
        let link = gateways.choose_for(wish, bytes).ok_or_else(|| gateways.why_none())?;
        let Ok(mut stream) = link.post(wish.shown_sector(), wish.stamp, length) else { continue };
        let _getting_on = request.as_ref().filter(|it| it.is_whole).map(|_| getting_on(holder));
        let (mark, new_until) = (link.mark(), Instant::now() + limits::NEW_TIME);
        let mut turn = pin!(keep_turn(&link, turn, mark, new_until).fuse());
        let outcome = tokio::select! {
            biased;
            outcome = ask(&link, &mut stream, &mut request, exchange) => outcome,
            never = (&mut turn).then(|()| pending()) => never,
        };
        match outcome {
            Ok(Ok(head)) => {
                let is_overloaded = head.status() == Some(503);
                link.standing.answered(is_overloaded);
                is_overloaded.then(|| link.standing.throttle.refused(bytes));
                return Ok((head, stream));
            }
            // Any other call may have run. A second gateway's refusal would hide that from the wallet.
            Ok(Err(Error::Refused)) if request.is_some() => {}
            Ok(Err(_)) => return Err(Refusal::LOST),
            Err(refusal) => {
                // The call keeps its turn. Otherwise hanging up at once would get round the turns,
                // and would shower a shared connection with resets, for which a server may close it.
                if timeout_at(new_until, stream.head()).await.is_err() && !turn.is_terminated() {
                    drop((stream, request));
                    turn.await;
                }
                return Err(refusal);
            }
        }
    }
    Err(Refusal::NO_GATEWAY)
}

/// Ends a call's turn once it is no longer new. By time alone, one address could send calls faster than
/// a slow gateway judges them, and fill the queue that all of this relay's users share there.
async fn keep_turn(link: &Arc<Link>, _turn: Turn, mark: Mark, new_until: Instant) {
    sleep_until(new_until).await;
    link.catching_up(mark).await;
}

/// Sends the request and waits for the head of the reply. It takes the request away once that could
/// not be sent again, or need not be. A refusal is for what the caller did.
async fn ask(
    link: &Link,
    stream: &mut Stream,
    request: &mut Option<Request>,
    exchange: &mut impl Exchange,
) -> Result<Result<Fields, Error>, Refusal> {
    let whole = match request.take_if(|request| !request.is_whole) {
        Some(large) => large.pump(stream, exchange).await.map(|()| None)?,
        None => request.as_ref(),
    };
    let early_head = async {
        // A failure to send is the stream's, and shows in its head too.
        if let Some(whole) = whole {
            let _ = link.send(stream, &whole.bytes).await;
        }
        timeout(limits::CROSSING_TIME, stream.head()).await
    };
    if let Ok(head) = with_a_hint(link, exchange, early_head).await? {
        return Ok(head);
    }
    *request = None;
    unless_hung_up(exchange, stream.head()).await
}

/// Tells the caller if the gateway falls silent during this `work`.
async fn with_a_hint<T>(
    link: &Link,
    exchange: &mut impl Exchange,
    work: impl Future<Output = T>,
) -> Result<T, Refusal> {
    let mut work = pin!(work);
    tokio::select! {
        biased;
        outcome = unless_hung_up(exchange, &mut work) => return outcome,
        () = link.standing.guard.lets_down() => exchange.hint(GATEWAY_SILENT),
    }
    unless_hung_up(exchange, work).await
}

async fn unless_hung_up<T>(
    exchange: &mut impl Exchange,
    work: impl Future<Output = T>,
) -> Result<T, Refusal> {
    tokio::select! {
        biased;
        outcome = work => Ok(outcome),
        () = exchange.hung_up() => Err(Refusal::CUT_SHORT),
    }
}

/// A caller's request as it arrives.
struct Request {
    /// Those that have yet to be passed on for good.
    bytes: Vec<u8>,
    length: usize,
    is_whole: bool,
    deadline: Instant,
    /// Even what has been passed on counts, since a gateway holds it until the rest is there.
    held: Held,
    memory: Memory,
}

impl Request {
    /// The whole request, or the start of a large one.
    async fn gather(
        caller: &Caller,
        holder: &Holder,
        exchange: &mut impl Exchange,
    ) -> Result<Self, Refusal> {
        let (held, deadline) =
            (caller.take(Resource::UploadBytes, 0)?, Instant::now() + limits::UPLOAD_TIME);
        let mut request = Self {
            bytes: Vec::new(),
            length: 0,
            is_whole: false,
            deadline,
            held,
            memory: holder.memory(),
        };
        while !request.is_whole && request.length <= limits::GATHERED_BYTES {
            request.read_more(exchange).await?;
        }
        if !request.is_whole {
            request.held.grow(limits::CALLERS.window as usize)?;
        }
        Ok(request)
    }

    async fn read_more(&mut self, exchange: &mut impl Exchange) -> Result<(), Refusal> {
        let before = self.bytes.len();
        let read = timeout_at(self.deadline, exchange.read(&mut self.bytes)).await;
        self.is_whole = read.ok().flatten().ok_or(Refusal::CUT_SHORT)?;
        self.length += self.bytes.len() - before;
        if self.length > limits::REQUEST_BYTES {
            return Err(Refusal::TOO_LARGE);
        }
        self.memory.holder().progressed(self.bytes.len() - before);
        self.held.grow(self.bytes.len() - before)?;
        self.memory.set(self.bytes.capacity());
        // It reads on, or asks for a reply, only while the next bytes would fit.
        let has_room = self.memory.grow_to(self.bytes.capacity() + limits::OPEN_BYTES).await;
        has_room.then_some(()).ok_or(Refusal::NO_MEMORY)
    }

    /// Passes it on, no faster than the gateway takes it and for as long as that wants more.
    async fn pump(
        mut self,
        stream: &mut Stream,
        exchange: &mut impl Exchange,
    ) -> Result<(), Refusal> {
        let (began, mut window) = (self.deadline - limits::UPLOAD_TIME, limits::CALLERS.window);
        loop {
            let sending = timeout_at(self.deadline, stream.send(&self.bytes, self.is_whole));
            let sent = unless_hung_up(exchange, sending).await?.map_err(|_| Refusal::LOST)?;
            if sent.is_err() || self.is_whole {
                return Ok(());
            }
            let more = window_for(self.length, began.elapsed()).saturating_sub(window);
            exchange.widen(more);
            (self.bytes, window) = (Vec::new(), window + more);
            tokio::select! {
                read = self.read_more(exchange) => read?,
                _ = stream.closed() => return Ok(()),
            }
        }
    }
}

/// For an upload of which a gateway has `taken` so many bytes in this `time`. The usual one would hold it to
/// 2.6 MB a second at a round trip of 70 ms.
fn window_for(taken: usize, time: Duration) -> u32 {
    let growth =
        limits::UPLOAD_WINDOW_TIME.div_duration_f64(time).min(limits::UPLOAD_GROWTH as f64);
    (taken as f64 * growth).min(limits::UPLOAD_WINDOW_BYTES as f64) as u32
}

/// The gateway may send more only as the caller takes what has come (R7). Returns the reply's packets.
async fn pass_back(
    head: Fields,
    mut first: Option<(Vec<u8>, bool)>,
    mut stream: Stream,
    holder: &Holder,
    exchange: &mut impl Exchange,
) -> Result<u32, Gone> {
    // Only what a wallet needs is passed back, so a gateway cannot give a client a cookie to return.
    let kept = head.iter().filter(|(name, _)| matches!(*name, "content-type" | "retry-after"));
    let headers: Vec<_> =
        kept.chain([("cache-control", NO_STORE.as_bytes()), INCREMENTAL, ANY_ORIGIN]).collect();
    exchange.begin(head.status().ok_or(Gone::Gateway)?, &headers);
    drop(headers);
    drop(head);
    exchange.splice(&mut stream);
    let (mut paying, mut packets) = (getting_on(holder), 0u32);
    loop {
        let (piece, is_last) = match first.take() {
            Some(first) => first,
            None => {
                let mut piece = Vec::new();
                let reading = poll_fn(|cx| stream.poll_read(cx, &mut piece));
                let read = unless_hung_up(exchange, reading).await.map_err(|_| Gone::Caller)?;
                (piece, read.map_err(|_| Gone::Gateway)?)
            }
        };
        strain::count_work();
        packets = packets.saturating_add(quietmeter_mux::packets(piece.len()));
        let bytes = piece.capacity();
        let mut sending = pin!(exchange.send(piece, is_last));
        if let Poll::Ready(sent) = poll!(&mut sending) {
            sent.ok_or(Gone::Caller)?;
        } else {
            drop(paying);
            let mut piling_up = holder.memory();
            // A whole window for each would make a slow line look like a want of memory, and cut calls.
            let counted = poll_fn(|cx| {
                piling_up.set(bytes + stream.watch_unread(cx));
                sending.poll_unpin(cx)
            });
            counted.await.ok_or(Gone::Caller)?;
            paying = getting_on(holder);
        }
        if is_last {
            return Ok(packets.saturating_add(stream.spliced_packets()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many round trips of 70 ms so many bytes take on a line of this `rate`, and the window at their end.
    fn upload(bytes: usize, rate: f64) -> (u32, u32) {
        let (trip, mut window) = (Duration::from_millis(70), limits::CALLERS.window);
        let (mut taken, mut trips) = (0, 0);
        while taken < bytes {
            taken += (window as usize).min((rate * trip.as_secs_f64()) as usize);
            trips += 1;
            if taken > limits::GATHERED_BYTES {
                window = window.max(window_for(taken, trips * trip));
            }
        }
        (trips, window)
    }

    #[test]
    fn a_quick_line_takes_a_long_upload_in_few_round_trips_and_a_slow_one_keeps_its_window() {
        assert_eq!(upload(1 << 20, 1e9).0, 3);
        assert_eq!(upload(24 << 20, 1e9), (9, 4 << 20));
        assert_eq!(upload(24 << 20, 5e5).1, limits::CALLERS.window);
        assert_eq!(window_for(1 << 20, Duration::ZERO), 4 << 20);
    }
}
