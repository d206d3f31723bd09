//! Which id each call of one JSON-RPC request travels under, and which calls its reply may name.
//!
//! | Request | Its calls' ids | What knows them on another stream |
//! |---|---|---|
//! | In an MCP session | The app's, under the session's [key](super::marks) | That key |
//! | MCP with no session | Random | The mark on each event's id |
//! | MCP's older transport | Random | The stream that [awaits](super::recent) them |
//! | Any other | Random | Nothing |

use std::collections::BTreeSet;
use std::sync::Arc;

use http::{HeaderMap, HeaderValue, StatusCode};
use quietmeter_meter::dialect::mcp::{ADDRESS, ENDPOINT, SESSION, STOPPING};
use quietmeter_meter::events::Event;

use super::marks::{Key, SENT, number_in};
use super::recent::{Call, Listening, Recent, Session};
use super::rpc;
use crate::error::Result;

/// Of the calls that an event's mark holds. It comes back as a header.
const MARKED_BYTES: usize = 2048;

/// What a request says about where its calls belong.
#[derive(Clone, Copy, Default)]
pub(super) struct Context<'a> {
    pub target: &'a str,
    pub is_mcp: bool,
    /// Its reply has no end of its own.
    pub only_listens: bool,
    /// Its two headers, as the app gave them.
    pub session: Option<&'a [u8]>,
    pub last_event: Option<&'a [u8]>,
}

/// The calls that a reply may answer.
pub struct Ids {
    recent: Recent,
    /// Those of its request, or of the one that it resumes, in the order of what was sent.
    calls: Vec<Call>,
    /// The name that the app has for its session, and the key of that.
    keyed: Option<(Vec<u8>, Key)>,
    /// `None` outside MCP, and until a stream of the older transport has named it.
    session: Option<Session>,
    /// Whether it may bring the results of the session's other calls, and whether their progress.
    pub(super) has_others_results: bool,
    has_others_progress: bool,
    /// The server will answer `calls` on the session's stream.
    is_answered_elsewhere: bool,
    pub(super) listening: Option<Arc<Listening>>,
    /// The stream's, until it has named its session.
    address: Option<HeaderValue>,
    /// What a call with no session would count under, at the stream's own URL.
    sessionless: Option<Session>,
}

impl Ids {
    /// Also gives the body that is sent in place of `body`, which may be empty.
    pub(super) fn of(recent: &Recent, context: Context, body: &[u8]) -> Result<(Vec<u8>, Self)> {
        let Context { target, is_mcp, only_listens, session: header, last_event } = context;
        let is_named = header.is_some() || (is_mcp && !body.is_empty());
        let mut ids = Self::of_calls(recent, Vec::new());
        ids.keyed = header.map(|name| (name.into(), recent.key.of_session(name)));
        ids.session = is_named.then(|| Session::of(target, header));
        // One that resumes another may have a result to bring, and nothing says so.
        ids.listening = (only_listens && last_event.is_none())
            .then(|| recent.listen(ids.session.filter(|_| body.is_empty()), None, false));
        ids.sessionless = only_listens.then(|| Session::of(target, None));
        if body.is_empty() {
            let noted = last_event.and_then(|it| recent.key.unmark(it));
            ids.calls =
                noted.and_then(|(_, it)| postcard::from_bytes(&it).ok()).unwrap_or_default();
            (ids.has_others_results, ids.has_others_progress) = (true, true);
            return Ok((Vec::new(), ids));
        }
        let body = ids.disguise(&rpc::respelled(body)?);
        ids.session.map(|session| recent.add(session, &ids.calls)).transpose()?;
        Ok((body, ids))
    }

    pub(super) fn of_calls(recent: &Recent, calls: Vec<Call>) -> Self {
        Self {
            recent: recent.clone(),
            calls,
            keyed: None,
            session: None,
            has_others_results: false,
            has_others_progress: false,
            is_answered_elsewhere: false,
            listening: None,
            address: None,
            sessionless: None,
        }
    }

    fn disguise(&mut self, body: &[u8]) -> Vec<u8> {
        let (count, mut fresh, mut calls) =
            (rpc::messages(body).count(), BTreeSet::new(), Vec::new());
        while fresh.len() < count && self.keyed.is_none() {
            let id = rand::random_range(SENT);
            fresh.extend(self.earlier(|it| it.sent == id).is_none().then_some(id));
        }
        let hide = |id: &[u8], token: Option<&[u8]>| {
            if let Some((_, key)) = &self.keyed {
                calls.push(keyed_call(id.into()));
                return (key.hide(id), token.map(|it| key.hide(it)));
            }
            // They rise, for servers that sort a batch's answers and apps that go by their order.
            let sent = fresh.pop_first().expect("each has one");
            calls.push(Call { sent, id: id.into(), progress_token: token.map(Into::into) });
            (sent.to_string(), Some(sent.to_string()))
        };
        let sent = rpc::with_ids(body, hide, |id| Some(self.cancelled(id)));
        (self.calls, self.has_others_progress) =
            (calls, self.session.is_some() && rpc::is_about_a_task(body));
        sent
    }

    /// The server's id for a call that the app gives up.
    fn cancelled(&self, id: &[u8]) -> String {
        if let Some((_, key)) = &self.keyed {
            self.release(&keyed_call(id.into()));
            return key.hide(id);
        }
        let call = self.earlier(|it| it.id == id).inspect(|call| self.release(call));
        call.map_or_else(|| rand::random_range(SENT), |call| call.sent).to_string()
    }

    /// The address of the stream that alone can bring its results.
    pub(super) fn stream(&self) -> Option<HeaderValue> {
        self.recent.address_of(self.session?)
    }

    fn earlier(&self, is_it: impl Fn(&Call) -> bool) -> Option<Call> {
        self.recent.find(self.session?, is_it)
    }

    fn release(&self, call: &Call) {
        self.session.inspect(|session| self.recent.release(*session, call));
    }

    pub(super) fn let_off(&self) {
        self.session.inspect(|session| self.recent.let_off(*session, &self.calls));
    }

    /// Takes in the head of the reply, and marks the name of a session in it.
    pub fn begin(&mut self, status: StatusCode, headers: &mut HeaderMap) {
        self.is_answered_elsewhere =
            if self.keyed.is_some() { status == StatusCode::ACCEPTED } else { status.is_success() };
        let Some(value) = headers.get_mut(SESSION) else { return };
        let (name, key) = (value.as_bytes(), self.recent.key);
        let marked = match &self.keyed {
            Some((own, _)) if key.unmark(own).map_or(&own[..], |it| it.0) == name => own.clone(),
            _ => [name, &key.mark(name, &rand::random::<[u8; 12]>())].concat(),
        };
        headers.insert(SESSION, HeaderValue::try_from(marked).expect("a mark is plain text"));
    }

    /// Takes in what an event says about the stream itself.
    pub(super) fn hear(&mut self, event: &[u8]) {
        if !self.has_others_results {
            return;
        }
        if let Some(address) = event.strip_prefix(ADDRESS.as_bytes()) {
            self.address = HeaderValue::from_bytes(address.trim_ascii()).ok();
        }
        // The older transport's first event says where its client is to send its calls.
        let Event { name, data, .. } = Event::read(event);
        if name == ENDPOINT && self.session.is_none() {
            self.session = Some(Session::of(&String::from_utf8_lossy(&data), None));
            // The session's calls name this stream from now on.
            let (address, has_its_own_path) =
                (self.address.take(), self.session != self.sessionless);
            self.listening = Some(self.recent.listen(self.session, address, has_its_own_path));
        }
        if event.split_inclusive(|byte| *byte == b'\n').any(|line| line == STOPPING) {
            self.listening.iter().for_each(|it| it.finish());
        }
    }

    /// What goes behind the `name` of one of its events, if only that can lead back to its calls.
    pub(super) fn mark(&self, name: &[u8]) -> Option<Vec<u8>> {
        let is_mcp = self.session.is_some() || self.has_others_results;
        if !is_mcp || self.keyed.is_some() || self.calls.is_empty() || name.is_empty() {
            return None;
        }
        let mut bytes = 0;
        let calls =
            self.calls.iter().take_while(|call| (bytes += call.bytes(), bytes <= MARKED_BYTES).1);
        let note = postcard::to_allocvec(&Vec::from_iter(calls)).expect("it is plain data");
        Some(self.recent.key.mark(name, &note))
    }

    fn call(&self, sent: &[u8], may_be_anothers: bool) -> Option<Call> {
        let own = number_in(sent).and_then(|sent| {
            let at = self.calls.binary_search_by_key(&sent, |it| it.sent).ok();
            at.filter(|_| self.keyed.is_none()).map(|at| self.calls[at].clone())
        });
        own.or_else(|| match &self.keyed {
            Some((_, key)) => key
                .reveal(sent)
                .map(keyed_call)
                .filter(|it| may_be_anothers || self.calls.contains(it)),
            None => {
                let sent = number_in(sent).filter(|_| may_be_anothers)?;
                self.earlier(|it| it.sent == sent)
            }
        })
    }

    /// The app's id for the call that has been answered under `sent`.
    pub(super) fn answered(&self, sent: &[u8]) -> Option<Vec<u8>> {
        self.call(sent, self.has_others_results).inspect(|it| self.release(it)).map(|it| it.id)
    }

    /// The same for one that a message only mentions.
    pub(super) fn mentioned(&self, sent: &[u8]) -> Option<Vec<u8>> {
        self.call(sent, self.has_others_results).map(|it| it.id)
    }

    pub(super) fn progress_token(&self, sent: &[u8]) -> Option<Vec<u8>> {
        match &self.keyed {
            Some((_, key)) => key.reveal(sent),
            None => self.call(sent, self.has_others_progress)?.progress_token,
        }
    }
}

fn keyed_call(id: Vec<u8>) -> Call {
    Call { sent: 0, id, progress_token: None }
}

impl Drop for Ids {
    fn drop(&mut self) {
        if !self.is_answered_elsewhere {
            self.calls.iter().for_each(|call| self.release(call));
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::request::rpc::{Restorer, SUBSCRIPTION};

    const MCP: Context = Context {
        target: "/mcp",
        is_mcp: true,
        only_listens: false,
        session: None,
        last_event: None,
    };
    const OLDER: Context = Context { target: "/messages/?session=s", ..MCP };
    const OPENING: &str = "event: endpoint\r\ndata: /messages/?session=s\r\n\r\n";

    /// As a new process has it.
    fn wallet() -> Recent {
        Recent::new(&[1; 32])
    }

    fn within(session: Option<&str>) -> Context<'_> {
        Context { session: session.map(str::as_bytes), ..MCP }
    }

    fn sent(recent: &Recent, context: Context, message: Value) -> Result<(Value, Ids)> {
        let (body, ids) = Ids::of(recent, context, message.to_string().as_bytes())?;
        Ok((serde_json::from_slice(&body).unwrap(), ids))
    }

    /// The server's id for a call that it has taken with 202.
    fn accepted(recent: &Recent, context: Context, id: u32) -> Result<Value> {
        let (call, mut ids) = sent(recent, context, json!({"id": id, "method": "m"}))?;
        ids.begin(StatusCode::ACCEPTED, &mut HeaderMap::new());
        Ok(call["id"].clone())
    }

    fn stream(recent: &Recent, context: Context, start: &str) -> Restorer {
        let context = Context { only_listens: true, ..context };
        let mut stream = Restorer::new(Ids::of(recent, context, b"").unwrap().1);
        assert_eq!(stream.feed(Some(start.as_bytes())).unwrap(), start);
        stream
    }

    fn received(stream: &mut Restorer, message: Value) -> Result<Value> {
        let event = stream.feed(Some(format!("data: {message}\n\n").as_bytes()))?;
        Ok(serde_json::from_slice(&Event::read(&event).data).unwrap())
    }

    fn result(stream: &mut Restorer, id: &Value) -> Result<Value> {
        Ok(received(stream, json!({"id": id, "result": 1}))?["id"].clone())
    }

    #[test]
    fn no_counter_of_an_mcp_client_leaves_and_each_comes_back() -> Result<()> {
        let recent = wallet();
        let call = json!({"id": 7, "method": "m", "params": {"_meta": {"progressToken": "p-7!"}}});
        let news = |token: &Value, id: &Value| json!({"method": "n", "params": {"progressToken": token, "_meta": {SUBSCRIPTION: id}}});
        let all = [Some("a"), Some("b"), None, None].map(|session| {
            let (sent, ids) = sent(&recent, within(session), call.clone()).unwrap();
            let (id, token) = (&sent["id"], &sent["params"]["_meta"]["progressToken"]);
            assert!(
                SENT.contains(&(id.as_u64().unwrap() as u32))
                    && !token.to_string().contains("p-7!")
            );
            let heard = received(&mut Restorer::new(ids), news(token, id)).unwrap();
            assert_eq!(heard, news(&"p-7!".into(), &7.into()));
            id.as_u64().unwrap() as u32
        });
        assert_eq!(BTreeSet::from(all).len(), 4);

        let cancels = |session, id: u32| {
            let notice = json!({"method": "notifications/cancelled", "params": {"requestId": id}});
            sent(&recent, within(session), notice).unwrap().0["params"]["requestId"]
                .as_u64()
                .unwrap() as u32
        };
        assert_eq!([cancels(Some("a"), 7), cancels(Some("b"), 7)], all[..2]);
        for unknown in [cancels(Some("a"), 8), cancels(None, 7)] {
            assert!(SENT.contains(&unknown) && !all.contains(&unknown));
        }
        for to_the_server in [json!({"id": 7, "result": null}), news(&7.into(), &Value::Null)] {
            assert_eq!(sent(&recent, within(Some("a")), to_the_server.clone())?.0, to_the_server);
        }
        Ok(())
    }

    #[test]
    fn a_stream_answers_the_calls_of_its_own_session_only() -> Result<()> {
        let recent = wallet();
        for (context, start) in [(within(Some("a")), ""), (OLDER, OPENING)] {
            let mut own = stream(&recent, context, start);
            let sent = accepted(&recent, context, 7)?;
            assert_eq!(result(&mut own, &sent)?, 7);
            for other in [Some("b"), None] {
                assert!(result(&mut stream(&recent, within(other), ""), &sent).is_err());
            }
        }
        Ok(())
    }

    #[test]
    fn nothing_reaches_the_app_under_another_calls_id() -> Result<()> {
        for context in [MCP, within(Some("a"))] {
            let (recent, call) = (wallet(), json!({"id": 7, "method": "m"}));
            let reply = || Restorer::new(sent(&recent, context, call.clone()).unwrap().1);
            for id in [json!(7), json!(0), accepted(&recent, context, 8)?] {
                for result in [json!("another's"), Value::Null] {
                    assert!(received(&mut reply(), json!({"id": id, "result": result})).is_err());
                }
            }
            let error = received(&mut reply(), json!({"id": 8, "error": {}}))?;
            assert_eq!(error, json!({"id": null, "error": {}}));
        }
        Ok(())
    }

    #[test]
    fn a_server_that_gives_every_session_one_name_gets_other_ids_in_each() -> Result<()> {
        let named = |session: Option<&str>| {
            let mut headers = HeaderMap::from_iter([(SESSION.parse().unwrap(), 1.into())]);
            Ids::of(&wallet(), within(session), b"{}")
                .unwrap()
                .1
                .begin(StatusCode::OK, &mut headers);
            headers[SESSION].to_str().unwrap().to_owned()
        };
        let [one, other] = [None; 2].map(named);
        assert_eq!(named(Some(&one)), one);
        assert_ne!(
            accepted(&wallet(), within(Some(&one)), 1)?,
            accepted(&wallet(), within(Some(&other)), 1)?
        );
        Ok(())
    }

    #[test]
    fn a_stream_is_resumed_again_and_again_by_wallets_that_remember_nothing() -> Result<()> {
        for (context, id) in
            [MCP, within(Some("a"))].into_iter().flat_map(|it| [(it, json!(7)), (it, json!("x"))])
        {
            let (call, ids) = sent(&wallet(), context, json!({"id": id, "method": "m"}))?;
            let mut reply = Restorer::new(ids);
            for _ in 0..2 {
                let event = reply.feed(Some(b"id: e\r\ndata:\r\n\r\n"))?;
                let name = event[4..].split(|it| *it == b'\r').next();
                reply = stream(&wallet(), Context { last_event: name, ..context }, "");
            }
            assert_eq!(result(&mut reply, &call["id"])?, id);
        }
        Ok(())
    }

    #[test]
    fn a_stream_owes_the_results_that_have_neither_come_nor_been_let_off() -> Result<()> {
        let recent = wallet();
        let mut own = stream(&recent, OLDER, OPENING);
        let listening = own.listening().unwrap();
        let charged = accepted(&recent, OLDER, 1)?;
        let (_, mut refunded) = sent(&recent, OLDER, json!({"id": 2, "method": "m"}))?;
        refunded.begin(StatusCode::ACCEPTED, &mut HeaderMap::new());
        Restorer::new(refunded).let_off();
        assert!(listening.is_owed());
        result(&mut own, &charged)?;
        assert!(!listening.is_owed() && !listening.is_idle());
        Ok(())
    }

    #[test]
    fn a_session_that_a_path_names_ends_with_its_stream_unless_that_is_the_streams_own() {
        for (target, is_refused) in [("/messages/s", true), (MCP.target, false)] {
            let (recent, calls) = (wallet(), Context { target, ..MCP });
            let own = stream(&recent, MCP, &format!("event: endpoint\ndata: {target}\n\n"));
            assert!(accepted(&recent, calls, 1).is_ok());
            drop(own);
            assert_eq!(accepted(&recent, calls, 2).is_err(), is_refused);
        }
    }

    #[test]
    fn a_stream_outlasts_other_calls_and_a_stop_until_its_last_result() -> Result<()> {
        for (context, start, is_the_gateways) in
            [(OLDER, OPENING, true), (OLDER, OPENING, false), (within(Some("a")), "", false)]
        {
            let recent = wallet();
            let mut own = stream(&recent, context, start);
            let (running, _) = (accepted(&recent, context, 1)?, accepted(&recent, context, 2)?);
            sent(&recent, context, json!({"id": 3, "method": "never taken"}))?;
            (0..=crate::limits::RPC_CALLS).try_for_each(|_| accepted(&recent, MCP, 1).map(drop))?;
            if is_the_gateways {
                own.feed(Some(STOPPING))?;
                assert!(accepted(&recent, context, 4).is_err());
            } else {
                recent.stop_listening();
            }
            sent(
                &recent,
                context,
                json!({"method": "notifications/cancelled", "params": {"requestId": 2}}),
            )?;
            assert!(!own.listening().unwrap().is_over());
            assert_eq!(result(&mut own, &running)?, 1);
            assert!(own.listening().unwrap().is_over());
            drop(own);
            assert_eq!(accepted(&recent, context, 5).is_ok(), context.session.is_some());
        }
        Ok(())
    }
}
