//! The Model Context Protocol: JSON-RPC in which each tool has a price, with sessions and streams.

use crate::QuoteError;
use crate::json::Object;
use crate::scan::member;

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
