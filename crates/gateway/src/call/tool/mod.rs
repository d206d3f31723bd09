//! An MCP call, which is not always settled when its reply ends.
//!
//! On the older transport its result comes on the session's stream, so it is settled later (T7). If its wallet
//! cannot cross a switch in parts, its tool may be waiting for the next call, so it is settled sooner (T8). So it is if its
//! wallet needs the rest of its lane to answer the tool (T9). The reply takes its usual way, while a keeper beside it holds the claim.

mod reply;

use std::future::pending;
use std::time::Duration;

use futures_util::future::{OptionFuture, join_all};
use quietmeter_meter::dialect::mcp;
use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Epoch, Money, STALL_TIME};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use self::reply::{Borrower, Shared};
use super::deadline::switched;
use super::finality::{Event, Failure};
use super::forward::{Expected, Forward};
use super::settle::{Order, Payment};
use crate::exchange::{Caller, Refusal};
use crate::load::holder::Holder;
use crate::sockets::{Address, Due, Letter, Mail, Note, verdict};
use crate::upstream::{Outgoing, Pool};
use crate::{Gateway, limits};

/// A call that ends this soon after a switch is settled as usual.
const SWITCH_GRACE: Duration = Duration::from_secs(3);

/// A call's id and its price.
type Priced = (u32, Money);

/// A session's stream, at whichever gateway.
#[derive(Clone, Copy)]
struct Stream<'a> {
    gateway: &'a Gateway,
    holder: &'a Holder,
    address: Address,
}

impl Stream<'_> {
    /// `None` if its gateway is out of reach, and `Some(None)` if the stream has no answer.
    async fn ask(self, note: Note) -> Option<Option<u64>> {
        self.gateway.rows.write_to(self.address, note.into(), self.holder).await.ok()
    }

    async fn ask_briefly(self, note: Note) -> Option<Option<u64>> {
        timeout(limits::SOCKET_ASKING_TIME, self.ask(note)).await.ok()?
    }

    /// The same, but a link that is about to come back is waited for. The note must not be sent twice.
    async fn ask_once_linked(self, note: Note) -> Option<Option<u64>> {
        let asking = async {
            while self.gateway.rows.peers.to(self.address.0).is_empty() {
                sleep(limits::REDIAL.start).await;
            }
            self.ask(note).await
        };
        timeout(limits::SOCKET_ASKING_TIME, asking).await.ok()?
    }

    /// Tells it of these `calls` for the URL with this `ending`, and returns those whose results it will bring.
    /// `None` if it has ended or is out of reach.
    async fn expect(self, calls: Vec<Priced>, ending: &str) -> Option<Vec<Priced>> {
        let notes = calls.iter().map(|(id, _)| Note::Expect(*id, ending.into()));
        let notes = notes.chain(calls.is_empty().then(Note::probe));
        let words = join_all(notes.map(|note| self.ask_once_linked(note))).await;
        let words: Vec<_> = words.into_iter().map(Option::flatten).collect::<Option<_>>()?;
        Some(calls.into_iter().zip(words).filter(|(_, word)| *word == 1).map(|it| it.0).collect())
    }

    /// What is due for a request that its server has `accepted`, once the result of each of its `calls` has left or is lost.
    async fn charge(
        self,
        calls: &[Priced],
        accepted: Charge,
        tariff: Tariff,
        floor: Option<Epoch>,
    ) -> Charge {
        let deadline = || async move {
            tokio::select! {
                () = outlived(self.gateway, floor) => {}
                () = sleep(STALL_TIME) => {}
            }
        };
        let judge = |&(id, _): &Priced| verdict(move || self.ask(Note::Await(id)), deadline());
        let verdicts = join_all(calls.iter().map(judge)).await;
        let lost = calls.iter().zip(&verdicts).filter(|(_, due)| **due != Due::Price);
        match lost.fold(accepted.amount, |amount, ((_, price), _)| amount.saturating_sub(*price)) {
            amount if amount > tariff.failed().amount => Charge { amount, ..accepted },
            _ if verdicts.contains(&Due::Nothing) => tariff.undelivered(),
            _ => tariff.failed(),
        }
    }
}

impl<C: Caller> Forward<'_, C> {
    /// For any MCP request but one that only listens.
    pub(super) async fn tool(
        mut self,
        pool: &Pool,
        mut request: Box<Outgoing>,
        expected: Expected,
        mut payment: Payment<'_>,
    ) {
        let (gateway, holder, listed) = (self.gateway, self.holder, &mut request.head.listed);
        let takes_events = listed.iter().any(|(name, value)| {
            name == "accept" && memchr::memmem::find(value, b"text/event-stream").is_some()
        });
        let named = listed.extract_if(.., |(name, _)| name == mcp::STREAM).last();
        let crosses_in_parts = listed.extract_if(.., |(name, _)| name == mcp::IN_PARTS).count() > 0;
        let floor = payment.floor().filter(|_| !crosses_in_parts);
        let address = named.and_then(|(_, value)| Address::parse(&value));
        let stream = address.map(|address| Stream { gateway, holder, address });
        // On the newer transport, that stream brings only the server's questions.
        let is_newer = listed.iter().any(|(name, _)| name == mcp::SESSION);
        let (stream, watched) = if is_newer { (None, stream) } else { (stream, None) };
        if let Some(stream) = stream
            && let Some(id) = mcp::cancelled_by(&request.body)
        {
            stream.ask_briefly(Note::Cancel(id)).await;
        }
        // Only the server's own head can name a new session, and until then the server may ask for nothing.
        let calls = expected.calls.as_ref().filter(|it| stream.is_some() || !it.opens_a_session());
        let calls = calls.filter(|_| self.caller.takes_trailers());
        let has_a_price = payment.tariff.abandoned().amount > payment.tariff.failed().amount;
        let mut awaited = None;
        if let Some(stream) = stream.filter(|_| has_a_price) {
            let target = &request.head.target;
            let ending = &target[target.find('?').unwrap_or(0)..];
            let priced = calls.into_iter().flat_map(|it| it.priced()).collect();
            // Its server may not know yet that the stream has gone, and would run the call for nobody.
            let Some(taken) = stream.expect(priced, ending).await else {
                let cause = "this MCP session's stream has ended or is out of reach, so the call was not made";
                let refusal = Refusal::new(Code::BackendFailed, cause).worth_a_new_call();
                return self.refuse(refusal, Event::Failed(Failure::Undelivered), payment).await;
            };
            awaited = (!taken.is_empty()).then_some((stream, taken));
        }
        // An error of the gateway's own is for all of a batch.
        let id = calls.and_then(|it| it.sole_id()).or(awaited.as_ref().map(|_| "null"));
        let Some(id) = id.map(str::to_owned) else {
            return drop(Box::pin(self.begin(pool, request, expected, payment)).await);
        };
        let (keeper, orders) = mpsc::unbounded_channel();
        payment.keeper = Some(keeper);
        let Self { kept, caller, row, reads_on_until, .. } = self;
        let mail = gateway.rows.sessions().open();
        let address = Address(gateway.rows.peers.own.name, mail.token);
        let shared = Shared::new(caller, id, takes_events, address);
        let caller = &mut Borrower::new(&shared, holder);
        let mut forward = Forward { gateway, kept, holder, caller, row, reads_on_until };
        let reply = async { drop(Box::pin(forward.begin(pool, request, expected, payment)).await) };
        tokio::join!(
            reply,
            keep((gateway, floor), orders, released(mail, watched), awaited, &shared)
        );
    }
}

/// Holds a call's claim from when its request has been sent, and settles it. With a `floor`, a switch does too.
async fn keep(
    (gateway, floor): (&Gateway, Option<Epoch>),
    mut orders: mpsc::UnboundedReceiver<Order<'_>>,
    released: impl Future<Output = ()>,
    awaited: Option<(Stream<'_>, Vec<Priced>)>,
    shared: &Shared<'_, impl Caller>,
) {
    let Some(Order::Keep(mut payment)) = orders.recv().await else { return shared.settled(None) };
    let tariff = payment.tariff;
    payment.note(Event::Answering(Some(tariff.abandoned())));
    let due = async {
        let Order::Settle(charge) = orders.recv().await? else { return None };
        let awaited = awaited.as_ref().filter(|_| charge == tariff.abandoned());
        let later = awaited.map(|(stream, calls)| stream.charge(calls, charge, tariff, floor));
        Some(OptionFuture::from(later).await.unwrap_or(charge))
    };
    let is_wanted_early = async {
        tokio::select! {
            () = outlived(gateway, floor) => {}
            () = released => {}
        }
        shared.between_lines().await
    };
    tokio::select! {
        biased;
        charge = due => {
            let event = charge.map_or(Event::Failed(Failure::Undelivered), Event::Reported);
            shared.settled(payment.note(event).ticket().await)
        }
        mut reply = is_wanted_early => {
            let ticket = payment.note(Event::Overdue).ticket().await;
            shared.settled(ticket.clone());
            OptionFuture::from(ticket.map(|it| reply.interject(it))).await;
        }
    }
}

/// Resolves once the call's wallet has asked to be charged now.
async fn released(mut mail: Mail, watched: Option<Stream<'_>>) {
    let mut by_the_stream = std::pin::pin!(async {
        if OptionFuture::from(watched.map(|it| it.ask(Note::Watch)))
            .await
            .flatten()
            .flatten()
            .is_none()
        {
            pending().await
        }
    });
    loop {
        tokio::select! {
            () = &mut by_the_stream => return,
            Some((letter, answer)) = mail.letters.recv() => if let Letter::Send(0, _) = letter {
                _ = answer.send(0);
                return;
            },
        }
    }
}

/// Resolves a little after the generation of a spend with this `floor` has ended.
async fn outlived(gateway: &Gateway, floor: Option<Epoch>) {
    switched(gateway, floor).await;
    sleep(SWITCH_GRACE).await
}
