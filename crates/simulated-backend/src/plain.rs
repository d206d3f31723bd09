//! The replies that involve no model: errors, the model list and JSON-RPC.

use serde_json::{Value, json};

use crate::script::CREATED;

/// An event whose name is also the `type` of its data. Each of `members` starts with a comma.
pub(crate) fn named_event(name: &str, members: &str) -> String {
    format!("event: {name}\ndata: {{\"type\":\"{name}\"{members}}}\n\n")
}

/// Has the fields that either vendor's SDK reads.
pub(crate) fn error(message: &str) -> String {
    json!({"type": "error", "error": {"type": "api_error", "message": message}}).to_string()
}

/// Has the fields that either vendor's SDK reads.
pub(crate) fn model() -> Value {
    json!({
        "id": "sim", "object": "model", "created": CREATED, "owned_by": "quietmeter",
        "type": "model", "display_name": "Simulated", "created_at": "2023-11-14T22:13:20Z",
    })
}

pub(crate) fn models() -> Value {
    json!({
        "object": "list", "data": [model()], "has_more": false, "first_id": "sim", "last_id": "sim",
    })
}

/// Every method returns its own parameters.
pub(crate) fn json_rpc(body: &[u8]) -> Result<String, String> {
    let answer =
        |call: &Value| json!({"jsonrpc": "2.0", "id": call["id"], "result": call["params"]});
    let reply = match serde_json::from_slice(body).map_err(|error| error.to_string())? {
        Value::Array(batch) => batch.iter().map(answer).collect(),
        call => answer(&call),
    };
    Ok(reply.to_string())
}
