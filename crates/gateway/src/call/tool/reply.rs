//! The reply to an MCP call, which gets its refund ticket from the call's keeper.
//!
//! A ticket that comes early is a comment in an event stream. If the reply has yet to begin, it becomes such
//! a stream, which every MCP client must take in place of JSON.

use std::time::Duration;

use quietmeter_meter::Label;
use quietmeter_meter::dialect::mcp;
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{ANSWER_HEADER, OPEN, REFUND_COMMENT};
use tokio::sync::{Mutex, MutexGuard, Notify, SetOnce};
use tokio::time::sleep;

use crate::call::forward::{UNBUFFERED, length_header};
use crate::exchange::{Caller, Ending, ReplyHead, Trailers};
use crate::http::{Fault, Header, header};
use crate::load::holder::Holder;
use crate::sockets::Address;

/// What a call and its keeper share.
pub struct Shared<'a, C> {
    reply: Mutex<Reply<'a, C>>,
    /// The keeper is waiting for `reply`.
    is_wanted: Notify,
    ticket: SetOnce<Option<RefundTicket>>,
}

pub struct Reply<'a, C> {
    caller: &'a mut C,
    /// The call's, as JSON.
    id: String,
    takes_events: bool,
    /// Where its wallet can reach its keeper.
    keeper: Address,
    form: Form,
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Unbegun,
    Events {
        is_between_lines: bool,
    },
    Other,
    /// The keeper has begun a stream, and the server has yet to answer.
    Opened,
    /// Its JSON is becoming that stream's event, if it has any.
    Wrapped {
        has_begun: bool,
    },
    /// Its reply has no result, so an error event or nothing has stood in for it.
    Replaced,
}

impl<'a, C: Caller> Shared<'a, C> {
    pub fn new(caller: &'a mut C, id: String, takes_events: bool, keeper: Address) -> Self {
        let reply = Mutex::new(Reply { caller, id, takes_events, keeper, form: Form::Unbegun });
        Self { reply, is_wanted: Notify::new(), ticket: SetOnce::new() }
    }

    pub fn settled(&self, ticket: Option<RefundTicket>) {
        assert!(self.ticket.set(ticket).is_ok(), "a call is settled once");
    }

    /// Waits until the reply can take a comment, if it ever can.
    pub async fn between_lines(&self) -> MutexGuard<'_, Reply<'a, C>> {
        loop {
            self.is_wanted.notify_one();
            let reply = self.reply.lock().await;
            match reply.form {
                Form::Unbegun if reply.takes_events => return reply,
                Form::Events { is_between_lines: true } => return reply,
                _ => drop(reply),
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}

impl<C: Caller> Reply<'_, C> {
    pub async fn interject(&mut self, ticket: RefundTicket) {
        if self.form == Form::Unbegun {
            let own = [header("content-type", "text/event-stream"), header(ANSWER_HEADER, OPEN)];
            let headers = &[own, UNBUFFERED].concat();
            self.caller.begin(ReplyHead { status: 200, headers, ticket: None }, Ending::Ticket);
            self.form = Form::Opened;
        }
        _ = self.caller.send(format!("{REFUND_COMMENT}{ticket}\n").as_bytes()).await;
    }

    /// Returns what goes before the body.
    fn begin(&mut self, head: ReplyHead, ending: Ending) -> Vec<u8> {
        let label = head.headers.iter().find(|(name, _)| name == "content-type");
        let label = label.filter(|_| matches!(head.status, 200..300)).map_or(&[][..], |(_, it)| it);
        let is_opened = self.form == Form::Opened;
        let (form, start) = match Label::of(label) {
            _ if label.starts_with(b"text/event-stream") => {
                (Form::Events { is_between_lines: true }, String::new())
            }
            _ if !is_opened => (Form::Other, String::new()),
            Label::Json => (Form::Wrapped { has_begun: false }, String::new()),
            // The result will come on the session's stream.
            _ if head.status == 202 => (Form::Replaced, String::new()),
            _ => (Form::Replaced, mcp::failure_event(&self.id, head.status)),
        };
        if !is_opened {
            let mut headers = head.headers.to_vec();
            if let Form::Events { .. } = form {
                headers.push((mcp::KEEPER.into(), self.keeper.to_string().into_bytes().into()));
            }
            self.caller.begin(ReplyHead { headers: &headers, ..head }, ending);
        }
        self.form = form;
        start.into()
    }

    /// What the caller gets for a `piece` of the body, and for the `head` before it.
    fn convert(&mut self, head: Option<Head>, piece: &[u8]) -> Vec<u8> {
        let mut out = head.map_or(Vec::new(), |(status, headers, ending)| {
            self.begin(ReplyHead { status, headers: &headers, ticket: None }, ending)
        });
        match &mut self.form {
            Form::Replaced => {}
            // In JSON a line break is only white space.
            Form::Wrapped { has_begun } => {
                if !piece.is_empty() && !std::mem::replace(has_begun, true) {
                    out.extend(b"event: message\ndata: ");
                }
                out.extend(piece.iter().filter(|byte| !b"\r\n".contains(byte)))
            }
            form => {
                if let (Form::Events { is_between_lines }, Some(last)) = (form, piece.last()) {
                    *is_between_lines = *last == b'\n';
                }
                out.extend_from_slice(piece);
            }
        }
        out
    }
}

type Head = (u16, Vec<Header>, Ending);

/// The call's side.
pub struct Borrower<'s, 'a, C> {
    shared: &'s Shared<'a, C>,
    holder: &'s Holder,
    /// Until it leaves with the first piece.
    head: Option<Head>,
}

impl<'s, 'a, C> Borrower<'s, 'a, C> {
    /// The caller of `shared` must take trailers.
    pub fn new(shared: &'s Shared<'a, C>, holder: &'s Holder) -> Self {
        Self { shared, holder, head: None }
    }

    /// For what comes before the request is sent, when the keeper has no claim yet.
    fn before_sending(&self) -> MutexGuard<'s, Reply<'a, C>> {
        self.shared.reply.try_lock().expect("the keeper is idle")
    }
}

impl<C: Caller> Caller for Borrower<'_, '_, C> {
    fn holder(&self) -> &Holder {
        self.holder
    }

    fn takes_trailers(&self) -> bool {
        true
    }

    async fn hung_up(&mut self) {
        loop {
            let mut reply = self.shared.reply.lock().await;
            tokio::select! {
                biased;
                () = reply.caller.hung_up() => return,
                () = self.shared.is_wanted.notified() => {}
            }
        }
    }

    fn has_left(&mut self) -> bool {
        self.before_sending().caller.has_left()
    }

    async fn hear_out(&mut self, is_behind: bool) {
        self.before_sending().caller.hear_out(is_behind).await
    }

    fn bear_stalls(&mut self, patience: Duration) {
        self.before_sending().caller.bear_stalls(patience)
    }

    /// A reply that is not ended breaks off anyway.
    fn break_off(&mut self) {
        self.shared.reply.try_lock().into_iter().for_each(|mut it| it.caller.break_off())
    }

    async fn reply(&mut self, mut head: ReplyHead<'_>, body: &[u8]) {
        let is_accepted = matches!(head.status, 200..=202);
        // The ticket of an accepted call may wait for its result, for which its client must not.
        if !is_accepted && head.ticket.is_none() {
            head.ticket.clone_from(self.shared.ticket.wait().await);
        }
        let mut reply = self.shared.reply.lock().await;
        if !is_accepted && reply.form == Form::Unbegun {
            reply.form = Form::Other;
            return reply.caller.reply(head, body).await;
        }
        drop(reply);
        let headers = [head.headers, &[length_header(body.len() as u64)]].concat();
        self.head = Some((head.status, headers, Ending::Ticket));
        if self.send(body).await.is_ok() {
            self.end(&[], Trailers::default()).await
        }
    }

    fn begin(&mut self, head: ReplyHead<'_>, ending: Ending) {
        self.head = Some((head.status, head.headers.into(), ending));
    }

    async fn send(&mut self, piece: &[u8]) -> Result<(), Fault> {
        let mut reply = self.shared.reply.lock().await;
        let piece = reply.convert(self.head.take(), piece);
        reply.caller.send(&piece).await
    }

    async fn end_body(&mut self) {
        let mut reply = self.shared.reply.lock().await;
        // Any other form may yet get a comment, or the end of its event.
        if reply.form == Form::Other {
            reply.caller.end_body().await
        }
    }

    async fn hand_over(&mut self) -> Result<(), Fault> {
        self.shared.reply.lock().await.caller.hand_over().await
    }

    async fn end(&mut self, piece: &[u8], mut trailers: Trailers) {
        trailers.ticket = trailers.ticket.or(self.shared.ticket.wait().await.clone());
        let mut reply = self.shared.reply.lock().await;
        let mut piece = reply.convert(self.head.take(), piece);
        if let Form::Wrapped { has_begun: true } = reply.form {
            piece.extend(b"\n\n");
        }
        reply.caller.end(&piece, trailers).await
    }
}
