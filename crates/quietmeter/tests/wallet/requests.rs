//! Nothing changes in silence between an app and its backend.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use http::HeaderValue;
use quietmeter::local::Shape;
use quietmeter_protocol::api::{
    CAP_HEADER, CHARGE_HEADER, PRICES_PATH, REFUND_COMMENT, REFUND_HEADER,
};
use serde_json::json;

use super::stand_in::{Act, StandIn};
use super::*;

/// A proxy, with a stand-in between it and its gateway.
struct Rig {
    testbed: Testbed,
    gateway: StandIn,
    cli: Cli,
    url: String,
    _proxy: Child,
}

impl Rig {
    async fn start() -> Result<Self> {
        let testbed = common::start(Shape::default()).await;
        let gateway = StandIn::to(&testbed.gateways()[0]).await?;
        wallet_via(&testbed, "w", &[&gateway.url]).await?;
        let cli = Cli(testbed.scratch("w"));
        let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
        Ok(Self { testbed, gateway, cli, url, _proxy })
    }

    /// The last request for `path` that left the wallet, if one has since the last time.
    fn sent(&self, path: &str) -> Option<http::Request<Bytes>> {
        let mut requests = self.gateway.take().into_iter().map(|seen| seen.request);
        requests.rfind(|request| request.uri() == path)
    }

    /// Without the salt that each model request gains.
    fn sent_json(&self, path: &str) -> Result<Value> {
        let mut sent: Value =
            serde_json::from_slice(self.sent(path).context("nothing was sent")?.body())?;
        if [CHAT, "/v1/messages"].contains(&path) {
            sent.as_object_mut()
                .and_then(|it| it.remove("cache_salt"))
                .context("it has no salt")?;
        }
        Ok(sent)
    }

    async fn post(&self, path: &str, coding: &str, body: Vec<u8>) -> Result<Response<Bytes>> {
        let request = http::Request::post(format!("{}{path}", self.url));
        fetch::send(request.header("content-encoding", coding).body(body.into())?).await
    }
}

fn chat_with(fields: Value) -> Value {
    let mut body = json!({"model": "sim", "messages": [{"role": "user", "content": "hello"}]});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

fn text(reply: &Response<Bytes>) -> &str {
    str::from_utf8(reply.body()).unwrap()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[tokio::test]
async fn a_field_is_kept_or_refused_by_name_unless_it_identifies() -> Result<()> {
    let rig = Rig::start().await?;
    let kept = chat_with(json!({
        "dry_multiplier": 0.8, "mirostat": 2, "enable_thinking": false, "bad_words": ["a"],
        "provider": {"sort": "price"}, "moderation": {"model": "m"}, "max_new_tokens": 20,
        "prompt_cache_retention": "in_memory", "a_switch_of_next_year": true,
    }));
    let mut named = kept.clone();
    (named["user"], named["client_metadata"]) = ("ann".into(), json!({"session": "7"}));
    let reply = post(&rig.url, &named.to_string(), &[]).await?;
    assert_eq!((reply.status().as_u16(), rig.sent_json(CHAT)?), (200, kept));

    let embedding = json!({"model": "sim", "input": "a", "input_type": "query", "truncate": "END"});
    rig.post("/v1/embeddings", "identity", embedding.to_string().into()).await?;
    assert_eq!(rig.sent_json("/v1/embeddings")?, embedding);

    let odd = chat_with(json!({"max_tokens": 9, "next_year": 3}));
    let reply = post(&rig.url, &odd.to_string(), &[]).await?;
    assert_eq!((reply.status().as_u16(), rig.sent(CHAT).is_none()), (400, true));
    for words in ["next_year", "--allow-field", "--drop-unknown-fields"] {
        assert!(text(&reply).contains(words), "{}", text(&reply));
    }
    let data = odd.to_string();
    rig.cli.run(&["call", CHAT, "--data", &data, "--allow-field", "next_year"]).await?;
    assert_eq!(rig.sent_json(CHAT)?, odd);
    rig.cli.run(&["call", CHAT, "--data", &data, "--drop-unknown-fields"]).await?;
    assert_eq!(rig.sent_json(CHAT)?, chat_with(json!({"max_tokens": 9})));
    Ok(())
}

#[tokio::test]
async fn a_cap_is_neither_lost_nor_raised() -> Result<()> {
    let rig = Rig::start().await?;
    let mut body = chat_with(json!({"max_new_tokens": 20}));
    body["messages"][0]["content"] = "[sim tokens=500]".into();
    let reply: Value =
        serde_json::from_slice(post(&rig.url, &body.to_string(), &[]).await?.body())?;
    assert_eq!(reply["usage"]["completion_tokens"], 20);

    let none = chat_with(json!({"max_tokens": 0}));
    rig.post("/v1/messages", "identity", none.to_string().into()).await?;
    assert_eq!(rig.sent_json("/v1/messages")?, none);
    Ok(())
}

#[tokio::test]
async fn a_compressed_request_is_decoded_or_refused_by_name() -> Result<()> {
    let rig = Rig::start().await?;
    let echo = rig.post("/echo", "GZIP", gzip(b"any bytes")).await?;
    assert_eq!(text(&echo), "any bytes");
    assert_eq!(rig.post(CHAT, "gzip", gzip(chat("hello").as_bytes())).await?.status(), 200);

    rig.gateway.take();
    for (coding, body, status, words) in [
        ("zstd", b"any".to_vec(), 400, "zstd"),
        ("gzip", b"not really".to_vec(), 400, "not gzip"),
        ("gzip, gzip", gzip(&gzip(b"twice")), 400, "gzip, gzip"),
        ("gzip", gzip(&vec![0; 1 << 20]).repeat(4096), 413, "32 MiB"),
    ] {
        let reply = rig.post("/echo", coding, body).await?;
        assert!(reply.status() == status && text(&reply).contains(words), "{reply:?}");
    }
    assert!(rig.sent("/echo").is_none());
    Ok(())
}

#[tokio::test]
async fn json_rpc_ids_do_not_leave_the_machine() -> Result<()> {
    let rig = Rig::start().await?;
    let call = |id: Value| json!({"jsonrpc": "2.0", "id": id, "method": "sim_ping"});
    let ids =
        |batch: &Value| Vec::from_iter(batch.as_array().unwrap().iter().map(|it| it["id"].clone()));
    let batch = json!([call(4711.into()), call("ann-12".into())]);
    let reply = rig.post("/rpc", "identity", batch.to_string().into()).await?;
    let mut sent = ids(&rig.sent_json("/rpc")?);
    assert_eq!(ids(&text(&reply).parse()?), ids(&batch));

    let printed = rig.cli.run(&["call", "/rpc", "--data", &call(4713.into()).to_string()]).await?;
    let alone = rig.sent_json("/rpc")?;
    assert_eq!(alone, call(alone["id"].clone()));
    sent.push(alone["id"].clone());
    let fresh = sent.iter().filter_map(Value::as_u64).filter(|id| id.ilog10() == 9);
    assert_eq!(std::collections::BTreeSet::from_iter(fresh).len(), 3);
    assert_eq!(printed.parse::<Value>()?["id"], 4713);

    let unknown = json!({"jsonrpc": "2.0", "id": "ann-3", "method": "no_such"});
    let reply: Value =
        text(&rig.post("/rpc", "identity", unknown.to_string().into()).await?).parse()?;
    assert_eq!((&reply["id"], &reply["error"]["code"]), (&unknown["id"], &json!(-32601)));
    let mixed = json!([call(9.into()), unknown]);
    let reply = rig.post("/rpc", "identity", mixed.to_string().into()).await?;
    assert_eq!(ids(&text(&reply).parse()?), ids(&mixed));
    Ok(())
}

#[tokio::test]
async fn only_listed_headers_and_no_ticket_reach_the_app() -> Result<()> {
    let rig = Rig::start().await?;
    rig.gateway.rule(|_| {
        Act::Alter(|reply| {
            for name in ["link", "refresh", "etag", "last-modified", "x-new", "retry-after"] {
                reply.headers_mut().insert(name, HeaderValue::from_static("1"));
            }
            if reply.body().starts_with(b"data:") {
                let shouted = HeaderValue::from_static("Text/Event-Stream ; charset=UTF-8");
                reply.headers_mut().insert("content-type", shouted);
            }
        })
    });
    let stream = chat_with(json!({"stream": true, "max_tokens": 5})).to_string();
    for body in [chat("whole"), stream] {
        let reply = post(&rig.url, &body, &[]).await?;
        let has = |name| reply.headers().contains_key(name);
        assert!(reply.status() == 200 && has("content-type") && has("retry-after"));
        let withheld = ["link", "refresh", "etag", "last-modified", "x-new", REFUND_HEADER];
        assert!(!withheld.into_iter().any(has), "{:?}", reply.headers());
        assert!(!text(&reply).contains(REFUND_COMMENT));
    }
    assert_books_balance(&rig.testbed, &Wallet::open(&rig.cli.0)?).await
}

#[tokio::test]
async fn head_is_answered_as_a_free_get() -> Result<()> {
    let rig = Rig::start().await?;
    let url = format!("{}/v1/models", rig.url);
    let head = fetch::send(http::Request::head(&url).body(Bytes::new())?).await?;
    let length = fetch::get(&url).await?.body().len().to_string();
    assert_eq!((head.status().as_u16(), head.body().len()), (200, 0));
    assert_eq!(head.headers()["content-length"], length);
    Ok(())
}

#[tokio::test]
async fn an_estimated_charge_and_a_cut_at_the_providers_cap_are_shown() -> Result<()> {
    let rig = Rig::start().await?;
    let said = async |prompt: &str, fields| {
        let mut body = chat_with(fields);
        body["messages"][0]["content"] = prompt.into();
        let output = rig.cli.command(&["call", CHAT, "--data", &body.to_string()]).output().await?;
        assert!(output.status.success() && !str::from_utf8(&output.stdout)?.contains("quietmeter"));
        anyhow::Ok(String::from_utf8(output.stderr)?)
    };
    for stream in [false, true] {
        let capped = json!({"stream": stream, "max_tokens": 5});
        assert!(said("[sim usage=off]", capped.clone()).await?.contains("(an estimate)"));
        let counted = said("[sim tokens=5000]", capped).await?;
        assert!(!counted.contains("estimate") && !counted.contains("cut off"), "{counted}");
        // Its reserve of $0.03 buys 7,500 tokens, less those that the base fee and the prompt take.
        let uncapped = said("[sim tokens=9000]", json!({"stream": stream})).await?;
        assert!(uncapped.contains("cut off at 74"), "{uncapped}");
    }
    assert_eq!(rig.cli.run(&["history"]).await?.matches("(an estimate)").count(), 2);
    let mut body = chat_with(json!({}));
    body["messages"][0]["content"] = "[sim usage=off]".into();
    let reply = post(&rig.url, &body.to_string(), &[]).await?;
    assert_eq!(reply.headers()[CHARGE_HEADER], "estimated");
    assert!((7400..7500).contains(&reply.headers()[CAP_HEADER].to_str()?.parse::<u64>()?));
    Ok(())
}

#[tokio::test]
async fn a_route_can_sell_an_unknown_field_but_not_one_that_identifies() -> Result<()> {
    let rig = Rig::start().await?;
    let prices = format!("{}{PRICES_PATH}", rig.testbed.gateways()[0]);
    let mut prices: Value = text(&fetch::get(&prices).await?).parse()?;
    prices["routes"][0]["allow"] = json!(["house_special", "user"]);
    rig.gateway.replace(PRICES_PATH, prices.to_string().into());
    let body = chat_with(json!({"house_special": "yes", "user": "ann"}));
    rig.cli.run(&["call", CHAT, "--data", &body.to_string()]).await?;
    assert_eq!(rig.sent_json(CHAT)?, chat_with(json!({"house_special": "yes"})));
    Ok(())
}

#[tokio::test]
async fn a_lower_cap_is_advised_only_where_it_would_help() -> Result<()> {
    let rig = Rig::start().await?;
    let refusal = async |prompt: String, cap: u64| {
        let body = quietmeter::local::chat(&prompt, cap as _);
        let call = ["call", CHAT, "--data", &body, "--max-call", "0.001"];
        rig.cli.run(&call).await.unwrap_err().to_string()
    };
    assert!(refusal("short".into(), 1000).await.contains("output limit"));
    let long = refusal("long ".repeat(1000), 5).await;
    assert!(long.contains("--max-call") && !long.contains("output limit"), "{long}");
    Ok(())
}

/// These have the fields that each client sends when it is given nothing but a base URL.
#[tokio::test]
async fn the_default_requests_of_coding_agents_and_langchain_are_served() -> Result<()> {
    let rig = Rig::start().await?;
    let hello = json!([{"role": "user", "content": [{"type": "text", "text": "hello"}]}]);
    let claude_code = json!({
        "model": "sim", "max_tokens": 128_000, "stream": true, "messages": hello,
        "system": [{"type": "text", "text": "Be brief", "cache_control": {"type": "ephemeral"}}],
        "tools": [{"name": "Bash", "input_schema": {"type": "object"}}],
        "context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        "thinking": {"type": "adaptive"}, "output_config": {"effort": "medium"},
        "metadata": {"user_id": "MARK"},
    });
    let tools =
        json!([{"type": "namespace", "name": "n", "tools": [{"type": "custom", "name": "c"}]}]);
    let codex = json!({
        "model": "sim", "stream": true, "store": false, "tool_choice": "auto",
        "input": [
            {"type": "additional_tools", "role": "developer", "tools": tools},
            {"type": "message", "role": "user", "content": [{"type": "input_text", "text": "hello"}]},
        ],
        "include": ["reasoning.encrypted_content"], "parallel_tool_calls": false,
        "reasoning": {"effort": "low"}, "text": {"verbosity": "low"},
        "prompt_cache_key": "MARK", "client_metadata": {"session_id": "MARK"},
    });
    let langchain =
        json!({"model": "sim", "input": vec![[104, 105]; 100], "encoding_format": "base64"});
    for (path, body) in [
        ("/v1/messages?beta=true", claude_code),
        ("/v1/responses", codex),
        ("/v1/embeddings", langchain),
    ] {
        let reply = rig.post(path, "identity", body.to_string().into()).await?;
        assert_eq!(reply.status(), 200, "{path}: {}", text(&reply));
        assert!(!rig.sent_json(path)?.to_string().contains("MARK"));
    }
    let socket =
        http::Request::get(format!("{}/v1/responses", rig.url)).header("upgrade", "websocket");
    assert_eq!(fetch::send(socket.body(Bytes::new())?).await?.status(), 426);
    Ok(())
}

#[tokio::test]
async fn only_the_turns_of_one_conversation_share_a_prompt_cache() -> Result<()> {
    let backend = StandIn::to("http://127.0.0.1:1").await?;
    let said = json!({"role": "assistant", "content": "It is so."});
    let usage = json!({"prompt_tokens": 1, "completion_tokens": 1});
    let reply = json!({"choices": [{"message": said, "finish_reason": "stop"}], "usage": usage});
    backend.rule(move |_| Act::Reply(200, reply.to_string().into()));
    let testbed =
        common::start(Shape { backend_url: Some(backend.url.clone()), ..Shape::default() }).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let asks = json!({"role": "user", "content": "Is it?"});
    let [first, next] = [json!([asks]), json!([asks, said, asks])]
        .map(|messages| json!({"model": "sim", "max_tokens": 9, "messages": messages}).to_string());
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let (_sharer, shared) = cli.serve("127.0.0.1:0", &["--share-cache"]).await?;
    for (url, body) in
        [(&url, &first), (&url, &next), (&url, &first), (&shared, &first), (&shared, &first)]
    {
        assert_eq!(post(url, body, &[]).await?.status(), 200);
    }
    for _ in 0..2 {
        let spend = wallet.sign(&Request::post(CHAT, first.clone())?).await?.to_authorization();
        post(&testbed.gateways()[0], &first, &[("authorization", &spend)]).await?;
    }
    let bodies = backend
        .take()
        .into_iter()
        .flat_map(|it| serde_json::from_slice::<Value>(it.request.body()));
    let salts =
        Vec::from_iter(bodies.filter_map(|it| it["cache_salt"].as_str().map(str::to_owned)));
    let firsts = salts.iter().filter_map(|salt| salts.iter().position(|it| it == salt));
    assert_eq!(Vec::from_iter(firsts), [0, 0, 2, 3, 3, 5, 6]);
    Ok(())
}
