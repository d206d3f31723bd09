//! The Model Context Protocol: JSON-RPC in which each tool has a price, with sessions and streams.

use super::rpc::error_for;
use crate::QuoteError;
use crate::calls::within_a_message;
use crate::json::Object;
use crate::scan::{count, member, text};
use crate::walk::{Value, Walker};

/// The header that names a session, in both directions.
pub const SESSION: &str = "mcp-session-id";
/// The header with which a client takes up a session's stream again.
pub const LAST_EVENT: &str = "last-event-id";
/// These repeat a request's method and its tool, for a balancer to route by.
pub const METHOD: &str = "mcp-method";
pub const NAME: &str = "mcp-name";
/// Likewise each argument that its tool's schema marks.
pub(crate) const PARAMETERS: &str = "mcp-param-*";
/// What every such route lists.
pub const REQUEST_HEADERS: [&str; 7] =
    ["accept", LAST_EVENT, METHOD, NAME, PARAMETERS, "mcp-protocol-version", SESSION];

/// The first event of the older transport's stream, which is its session and brings all its results.
pub const ENDPOINT: &[u8] = b"endpoint";
/// The line by which a gateway asks the wallet to end such a stream, once no result is still to come.
pub const STOPPING: &[u8] = b": quietmeter-stopping\n";
/// How the line begins that gives a stream's address, and the header in which a call names that. Every MCP route
/// lists the header, and a server ignores it if a gateway of 0.4.0 passes it on.
pub const ADDRESS: &str = ": quietmeter-stream ";
pub const STREAM: &str = "mcp-param-quietmeter-stream";
/// Likewise, the header of a call whose wallet can cross a switch of generations while it runs (T8).
pub const IN_PARTS: &str = "mcp-param-quietmeter-crosses-in-parts";
/// The header of a call's event stream that gives the address at which its wallet can ask to be charged early.
pub const KEEPER: &str = "quietmeter-keeper";

pub(crate) const INITIALIZE: &str = "initialize";
pub(crate) const CALL: &str = "tools/call";
pub(crate) const CANCELLED: &str = "notifications/cancelled";
/// Its reply is a stream of news that has no end.
pub(crate) const LISTEN: &str = "subscriptions/listen";
/// The `resultType` of a call that has stopped to ask its client something, and will be made again.
pub(crate) const ASKS_BACK: &[u8] = b"input_required";
/// MCP's own errors for a call that has not run: its user must visit a page first, or the server refuses its
/// headers, its client's capabilities or its version.
pub(crate) const TURNED_AWAY: [&[u8]; 4] = [b"-32042", b"-32020", b"-32021", b"-32022"];

/// With no session, a list of tasks is whole only if one server gets all such calls.
pub(crate) fn makes_or_lists_tasks(method: &str, call: &[u8]) -> bool {
    method == "tasks/list" || member(call, "params").and_then(|it| member(it, "task")).is_some()
}

/// The tool that a [`CALL`] names.
pub(crate) fn tool_of(call: &Object) -> Result<String, QuoteError> {
    let params = call.get::<Object>("params", "an object")?.unwrap_or_default();
    // In a header, such a name would be read as the encoding of another.
    let name = params.text("name")?.filter(|name| !name.starts_with("=?"));
    Ok(name.ok_or(QuoteError::Field { name: "params.name", expected: "a tool's name" })?.into())
}

/// The number of the call that a `message` gives up.
pub fn cancelled_by(message: &[u8]) -> Option<u32> {
    text(member(message, "method")?).filter(|it| *it == CANCELLED.as_bytes())?;
    count(member(member(message, "params")?, "requestId")?)?.try_into().ok()
}

/// The event that stands for a reply with this `status` and no answer to the call `id`.
pub fn failure_event(id: &str, status: u16) -> String {
    let error = error_for(id, -32603, &format!("the server answered {status}, with no result"));
    format!("event: message\ndata: {error}\n\n")
}

/// Finds the answers in a session's stream as it passes.
#[derive(Default)]
pub struct Results {
    walker: Walker,
    /// Of the message that is passing: its id, and whether it is an answer.
    open: (Option<u32>, bool),
}

impl Results {
    /// The ids of the answers that end in these bytes, if they are numbers.
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<u32> {
        let (Self { walker, open }, mut ended) = (self, Vec::new());
        walker.feed(bytes, |_, at, value| match (within_a_message(at), value) {
            (b"", _) => ended.push(std::mem::take(open)),
            (b"/id", Value::Scalar(id)) => open.0 = count(id).and_then(|it| it.try_into().ok()),
            (b"/result" | b"/error", _) => open.1 = true,
            _ => {}
        });
        ended.extend((!walker.is_inside()).then(|| std::mem::take(open)));
        ended.into_iter().filter_map(|(id, is_an_answer)| id.filter(|_| is_an_answer)).collect()
    }
}
