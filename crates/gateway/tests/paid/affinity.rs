//! Servers that each keep their own things, behind gateways that share nothing.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::client::{CHAT, Call, Reply, read_until};
use crate::rig::*;

const RESPONSES: &str = "/v1/responses";
const EACH_CALL: u64 = 10_000;
const ROUTES: &str = r#"routes = [
    { path = "/v1/chat/completions", api = "openai-chat" },
    { path = "/v1/responses", api = "openai-responses" },
    { path = "/v1/responses/*", api = "per-call", price = "$0", method = "GET" },
    { path = "/v1/files", api = "per-call", price = "$0" },
    { path = "/v1/files/*", api = "per-call", price = "$0", method = "GET" },
    { path = "/v1/batches", api = "per-call", price = "$0" },
    { path = "/v1/fine_tuning/jobs", api = "per-call", price = "$0" },
    { path = "/v1/uploads", api = "per-call", price = "$0", ids = [] },
    { path = "/jobs", api = "per-call", price = "$0", ids = ["/id", "location"], reply_headers = ["location"] },
    { path = "/jobs/*", api = "per-call", price = "$0", method = "GET", ids = ["/id"] },
    { path = "/rpc", api = "json-rpc", methods = { "*" = "$0.00001" }, refused_methods = ["admin"] },
]"#;

/// Numbers what it makes from 1, as every other does, and says in each answer who it is and what it was sent.
struct Server {
    backend: Backend,
    /// The size of each JSON-RPC batch.
    batches: Arc<Mutex<Vec<usize>>>,
    task: AbortOnDropHandle<()>,
}

fn answer(by: usize, number: usize, target: &str, body: &Value) -> (u16, String) {
    let call = |call: &Value| match call["method"].as_str().unwrap() {
        "eth_newFilter" => json!({"id": call["id"], "result": format!("0x{by}")}),
        "unknown" => json!({"id": call["id"], "error": {"code": -32601}}),
        _ => json!({"id": call["id"], "result": [by, call["params"][0]]}),
    };
    let usage = json!({"input_tokens": 1, "output_tokens": 1});
    let made = json!({
        "id": format!("x_{number}"), "by": by, "target": target, "got": body, "usage": usage,
        "previous_response_id": body["previous_response_id"], "output": [{"id": format!("item_{number}")}],
    });
    match body.as_array() {
        Some(calls) if calls.iter().any(|it| it["method"] == "crash") => (500, "{}".into()),
        Some(calls) => (200, Value::from_iter(calls.iter().rev().map(call)).to_string()),
        None if target == "/rpc" => (200, call(body).to_string()),
        None if body["stream"] == true => {
            (200, format!("data: {}\n\n", json!({"type": "response.completed", "response": made})))
        }
        None => (200, made.to_string()),
    }
}

async fn server(by: usize) -> Server {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend =
        Backend::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    let batches = Arc::<Mutex<Vec<usize>>>::default();
    let sizes = batches.clone();
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        for number in 1.. {
            let mut socket = listener.accept().await.unwrap().0;
            let head = read_until(&mut socket, "\r\n\r\n").await;
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
            socket.read_exact(&mut body).await.unwrap();
            let body: Value = serde_json::from_slice(&body).unwrap_or_default();
            sizes.lock().extend(body.as_array().map(Vec::len));
            let (status, reply) = answer(by, number, head.split(' ').nth(1).unwrap(), &body);
            let kind =
                if body["stream"] == true { "text/event-stream" } else { "application/json" };
            let head = format!(
                "connection: close\r\ncontent-type: {kind}\r\nlocation: /jobs/{number}?a\r\ncontent-length: {}",
                reply.len()
            );
            socket
                .write_all(format!("HTTP/1.1 {status} \r\n{head}\r\n\r\n{reply}").as_bytes())
                .await
                .unwrap();
        }
    }));
    Server { backend, batches, task }
}

struct Site {
    rig: Rig,
    servers: Vec<Server>,
}

impl Site {
    async fn start() -> Self {
        let rig = Rig::with_epoch(Duration::from_hours(24)).await;
        let model = &SAMPLE_PRICES[SAMPLE_PRICES.find("[models.sim]").unwrap()..];
        let prices = format!("base_fee = \"$0.000001\"\n{ROUTES}\n{model}");
        rig.prices.send_replace(PriceTable::from_toml(&prices).unwrap().into());
        Self { rig, servers: join_all((0..5).map(server)).await }
    }

    fn pool(&self, servers: &[usize]) -> BackendPool {
        let servers = servers.iter().map(|at| self.servers[*at].backend.clone()).collect();
        BackendPool { check_period: Duration::from_hours(1), ..BackendPool::new("pool", servers) }
    }

    async fn gateway(&self, servers: &[usize]) -> Node {
        self.rig.gateway_to(vec![self.pool(servers)], |_| ()).await
    }

    async fn post(&self, gateway: &Node, target: &str, mut body: Value) -> Reply {
        if [CHAT, RESPONSES].contains(&target) {
            (body["model"], body["max_tokens"]) = ("sim".into(), 9.into());
        }
        self.rig.pay(Call::post(target, body)).to(gateway).await
    }

    async fn get(&self, gateway: &Node, target: &str) -> Value {
        self.rig.pay(Call::get(target)).to(gateway).await.json()
    }

    async fn kill(&mut self, server: usize) {
        self.servers[server].task.abort();
        _ = (&mut self.servers[server].task).await;
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[tokio::test]
async fn a_salt_keeps_its_server_at_every_gateway_and_moves_only_to_a_new_one_or_from_a_dead_one() {
    let mut site = Site::start().await;
    let (one, other) = (site.gateway(&[0, 1, 2, 3]).await, site.gateway(&[3, 1, 0, 2]).await);
    let grown = site.gateway(&[0, 1, 2, 3, 4]).await;
    let homes = async |site: &Site, gateway| {
        let mut homes = Vec::new();
        for salt in 0..40 {
            let reply = site.post(gateway, CHAT, json!({"cache_salt": format!("s{salt}")})).await;
            homes.push(reply.json()["by"].as_u64().unwrap());
        }
        homes
    };
    let first = homes(&site, &one).await;
    assert!(HashSet::<&u64>::from_iter(&first).len() > 2, "{first:?}");
    assert_eq!(first, homes(&site, &other).await);
    assert!(first.iter().zip(homes(&site, &grown).await).all(|(was, is)| is == *was || is == 4));
    site.kill(0).await;
    let moved = homes(&site, &one).await;
    assert!(first.iter().zip(&moved).all(|(was, is)| (was == is) == (*was != 0)));
    assert_eq!(moved, homes(&site, &other).await);
}

#[tokio::test]
async fn a_response_is_continued_on_its_server_and_under_its_salt_or_not_at_all() {
    let mut site = Site::start().await;
    let (one, other) = (site.gateway(&[0, 1, 2]).await, site.gateway(&[3, 2, 1, 0]).await);
    let mut on_first = None;
    for turn in 0..12 {
        let first = site.post(&one, RESPONSES, json!({"stream": turn % 2 == 0})).await;
        let first = match first.body_without_ticket().strip_prefix("data: ") {
            Some(event) => serde_json::from_str::<Value>(event).unwrap()["response"].take(),
            None => first.json(),
        };
        let fresh = format!("{turn:032x}");
        let (id, item) = (&first["id"], &first["output"][0]["id"]);
        for next in [
            json!({"previous_response_id": id, "cache_salt": fresh}),
            json!({"input": [{"type": "item_reference", "id": item}], "cache_salt": fresh}),
        ] {
            let reply = site.post(&other, RESPONSES, next.clone()).await.json();
            assert_eq!(
                (&reply["by"], &reply["got"]["cache_salt"]),
                (&first["by"], &first["got"]["cache_salt"])
            );
            assert_eq!(reply["previous_response_id"], next["previous_response_id"]);
            assert!(!reply["got"].to_string().contains("_qm"), "{reply}");
        }
        let fetched = site
            .get(&other, &format!("{RESPONSES}/{}/input_items?after={}", text(id), text(item)))
            .await;
        assert!(
            fetched["by"] == first["by"] && !text(&fetched["target"]).contains("_qm"),
            "{fetched}"
        );
        on_first = on_first.or((first["by"] == 0).then(|| (id.clone(), item.clone())));
    }
    let (id, item) = on_first.unwrap();
    let (without, continued) = (site.gateway(&[1, 2]).await, json!({"previous_response_id": id}));
    let gone = site.post(&without, RESPONSES, continued.clone()).await;
    assert_eq!((gone.status, site.rig.charge(&gone)), (404, 0));
    // A transcript has the items themselves.
    assert_eq!(site.post(&without, RESPONSES, json!({"input": [{"id": item}]})).await.status, 200);
    site.kill(0).await;
    let down = site.post(&one, RESPONSES, continued).await;
    assert_eq!((down.status, site.rig.charge(&down)), (502, 0));
    assert_eq!(down.headers["x-should-retry"], "true");
}

#[tokio::test]
async fn what_one_server_made_is_still_found_when_the_pool_grows() {
    let site = Site::start().await;
    let (alone, grown) = (site.gateway(&[2]).await, site.gateway(&[2, 0, 1]).await);
    let file = site.post(&alone, "/v1/files", json!({})).await.json()["id"].take();
    assert_eq!(file, "x_1");
    let first = site.post(&alone, RESPONSES, json!({})).await.json();
    let mut salts = HashSet::new();
    for gateway in [&alone, &grown, &grown, &grown] {
        assert_eq!(site.get(gateway, "/v1/files/x_1").await["by"], 2);
        assert_eq!(
            site.post(gateway, "/v1/batches", json!({"input_file_id": file})).await.json()["by"],
            2
        );
        let next = site
            .post(gateway, RESPONSES, json!({"previous_response_id": first["id"]}))
            .await
            .json();
        assert_eq!(
            (&next["by"], &next["got"]["cache_salt"]),
            (&json!(2), &first["got"]["cache_salt"])
        );
        let stored = site.post(gateway, RESPONSES, json!({"conversation": "c"})).await.json();
        salts.insert((stored["by"].to_string(), stored["got"]["cache_salt"].to_string()));
    }
    assert_eq!(salts.len(), 1);
}

#[tokio::test]
async fn files_batches_and_a_routes_own_ids_lead_back_to_their_servers() {
    let site = Site::start().await;
    let (one, other) = (site.gateway(&[0, 1, 2]).await, site.gateway(&[2, 0, 1, 3]).await);
    let mut used = HashSet::new();
    for _ in 0..3 {
        let file = site.post(&one, "/v1/files", json!({})).await.json();
        let batch =
            site.post(&other, "/v1/batches", json!({"input_file_id": file["id"]})).await.json();
        let content = site.get(&other, &format!("/v1/files/{}/content", text(&file["id"]))).await;
        let part = json!({"type": "file", "file": {"file_id": file["id"]}});
        let chat = site.post(&other, CHAT, json!({"messages": [{"content": [part]}]})).await.json();
        assert_eq!([&batch["by"], &content["by"], &chat["by"]], [&file["by"]; 3]);
        assert!(!content.to_string().contains("_qm") && !chat.to_string().contains("_qm"));
        used.insert(file["by"].as_u64());
    }
    assert_eq!(used.len(), 3);
    for _ in 0..3 {
        let job = site.post(&one, "/jobs", json!({})).await;
        for path in [
            job.headers["location"].to_str().unwrap(),
            &format!("/jobs/{}", text(&job.json()["id"])),
        ] {
            let polled = site.get(&other, path).await;
            assert!(polled["by"] == job.json()["by"] && !text(&polled["target"]).contains("_qm"));
        }
    }
    assert!(!site.post(&one, "/v1/uploads", json!({})).await.body.contains("_qm"));
}

#[tokio::test]
async fn a_response_is_fetched_from_its_models_pool() {
    let site = Site::start().await;
    let pools =
        vec![BackendPool { models: vec!["sim".into()], ..site.pool(&[1]) }, site.pool(&[0])];
    let gateway = site.rig.gateway_to(pools, |_| ()).await;
    let id = site.post(&gateway, RESPONSES, json!({})).await.json()["id"].take();
    assert_eq!(site.get(&gateway, &format!("{RESPONSES}/{}", text(&id))).await["by"], 1);
    // Nothing else is sent there for naming one of its ids.
    assert_eq!(
        site.post(&gateway, "/v1/batches", json!({"input_file_id": id})).await.json()["by"],
        0
    );
}

fn call(id: usize, method: &str, param: &Value) -> Value {
    json!({"id": id, "method": method, "params": [param]})
}

#[tokio::test]
async fn one_batch_polls_the_filters_of_several_servers_and_pays_for_those_that_answer() {
    let mut site = Site::start().await;
    let (one, other) = (site.gateway(&[0, 1, 2]).await, site.gateway(&[3, 2, 1, 0]).await);
    let mut filters = Vec::new();
    for _ in 0..3 {
        let made = site.post(&one, "/rpc", call(1, "eth_newFilter", &json!({}))).await;
        assert_eq!(site.rig.charge(&made), BASE_FEE + EACH_CALL);
        filters.push(made.json()["result"].take());
    }
    filters.sort_by_key(|it| text(it).chars().last());
    let polls = filters.iter().enumerate().map(|(id, it)| call(id, "eth_getFilterChanges", it));
    let batch =
        Value::from_iter(polls.chain([call(3, "admin", &json!(0)), call(4, "other", &json!(9))]));
    let outcomes = |reply: &Reply| {
        let outcome = |it: &Value| json!([it["id"], it["result"][1], it["error"]["code"]]);
        Value::from_iter(reply.json().as_array().unwrap().iter().map(outcome))
    };
    let reply = site.post(&other, "/rpc", batch.clone()).await;
    let mut expected = json!([
        [0, "0x0", null],
        [1, "0x1", null],
        [2, "0x2", null],
        [3, null, -32601],
        [4, 9, null]
    ]);
    assert_eq!(
        (outcomes(&reply), site.rig.charge(&reply)),
        (expected.clone(), BASE_FEE + 4 * EACH_CALL)
    );
    assert!((0..3).all(|at| reply.json()[at]["result"][0] == at), "{reply:?}");
    site.kill(1).await;
    let reply = site.post(&other, "/rpc", batch).await;
    expected[1] = json!([1, null, -32000]);
    assert_eq!((outcomes(&reply), site.rig.charge(&reply)), (expected, BASE_FEE + 3 * EACH_CALL));
    let lone = site.post(&one, "/rpc", call(7, "eth_getFilterChanges", &filters[1])).await;
    assert_eq!(
        (&lone.json()["error"]["message"], site.rig.charge(&lone)),
        (&json!("filter not found"), 0)
    );
}

#[tokio::test]
async fn a_long_batch_goes_to_one_server_in_parts_and_only_what_ran_is_charged() {
    let mut site = Site::start().await;
    let gateway = site.gateway(&[0, 1]).await;
    let batch = |calls, odd: &[(usize, &str)]| {
        let method = |id| odd.iter().find(|(at, _)| *at == id).map_or("read", |(_, method)| method);
        Value::from_iter((0..calls).map(|id| call(id, method(id), &id.into())))
    };
    let served = |reply: &Reply| {
        let answers = reply.json().as_array().unwrap().clone();
        assert!(answers.iter().enumerate().all(|(id, it)| it["id"] == id));
        let served = answers.iter().filter(|it| it["result"][1] == it["id"]).count();
        assert_eq!(site.rig.charge(reply), BASE_FEE + served as u64 * EACH_CALL);
        (answers.len(), served)
    };
    assert_eq!(
        served(&site.post(&gateway, "/rpc", batch(1000, &[(5, "unknown"), (150, "admin")])).await),
        (1000, 998)
    );
    let sizes = [0, 1].map(|at| site.servers[at].batches.lock().clone());
    assert!(
        sizes.contains(&Vec::new()) && sizes.concat() == [&[100; 9][..], &[99]].concat(),
        "{sizes:?}"
    );
    assert_eq!(
        served(&site.post(&gateway, "/rpc", batch(350, &[(250, "crash")])).await),
        (350, 200)
    );
    let failed = site.post(&gateway, "/rpc", batch(350, &[(0, "crash")])).await;
    assert_eq!((failed.status, site.rig.charge(&failed)), (500, BASE_FEE));
    assert_eq!(
        Call::post("/rpc", batch(1001, &[])).to(&gateway).await.refusal(),
        "400 invalid_request"
    );
    site.kill(0).await;
    site.kill(1).await;
    let unsent = site.post(&gateway, "/rpc", batch(350, &[])).await;
    assert_eq!((unsent.status, site.rig.charge(&unsent)), (502, 0));
}

#[tokio::test]
async fn a_tag_comes_off_an_id_on_any_route_and_inside_a_url() {
    let site = Site::start().await;
    let gateway = site.gateway(&[0, 1, 2, 3, 4]).await;
    for _ in 0..5 {
        let file = site.post(&gateway, "/v1/files", json!({})).await.json();
        let id = text(&file["id"]);
        let named = |id| json!({"training_file": id, "input": [format!("files://{id}/content")]});
        let job = site.post(&gateway, "/v1/fine_tuning/jobs", named(id)).await.json();
        assert_eq!(
            (&job["by"], &job["got"]),
            (&file["by"], &named(id.split("_qm").next().unwrap()))
        );
    }
}

#[tokio::test]
async fn signed_thinking_keeps_its_line_whatever_salt_a_later_turn_has() {
    use crate::script::{Stage, event, ok};
    let stage = Stage::start("[models.m]\ninput = 1\noutput = 1\ncontext_tokens = 9000").await;
    let turn = async |salt: &str, signature: &Value, reply: &str| {
        let thought = json!({"role": "assistant", "content": [{"signature": signature}]});
        let body =
            json!({"model": "m", "max_tokens": 9, "cache_salt": salt, "messages": [thought]});
        let (reply, sent) = stage.exchange(Call::post("/v1/messages", body), reply).await;
        (reply.body, sent.parse::<Value>().unwrap())
    };
    let whole = ok("application/json", json!({"content": [{"signature": "Eo+o/A=="}]}));
    let delta = json!({"type": "content_block_delta", "delta": {"signature": "Eo+o/A=="}});
    let stream = ok("text/event-stream", event(delta) + &event(json!({"type": "message_stop"})));
    for reply in [&whole, &stream] {
        let (got, first) = turn("one", &Value::Null, reply).await;
        let signature = json!(got[got.find("Eo+").unwrap()..].split('"').next());
        let later = turn("another", &signature, &whole).await.1;
        assert_eq!(later["system"], first["system"]);
        assert_eq!(later["messages"][0]["content"][0]["signature"], "Eo+o/A==");
        assert_ne!(turn("another", &Value::Null, &whole).await.1["system"], first["system"]);
    }
}

#[tokio::test]
async fn a_call_with_no_cap_gets_the_one_that_its_reserve_buys() {
    let stage = crate::script::Stage::start("").await;
    let reply = crate::script::ok(
        "application/json",
        r#"{"usage":{"prompt_tokens":1,"completion_tokens":1}}"#,
    );
    let call = Call::post(CHAT, json!({"model": "sim"}));
    let claim = quietmeter_protocol::Claim {
        reserve: 100_000_000.try_into().unwrap(),
        ..stage.rig.claim()
    };
    let call = call.clone().spending(&stage.rig.prove(&call, claim));
    let backend = async {
        let (mut socket, body) = stage.request().await;
        socket.write_all(reply.as_bytes()).await.unwrap();
        body.parse::<Value>().unwrap()
    };
    let (_, sent) = tokio::join!(call.to(&stage.gateway), backend);
    assert_eq!(sent["max_tokens"], 24_995);
}
