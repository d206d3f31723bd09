//! Several backends: which one a call goes to, and what happens when one fails.

use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_testkit::until;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::client::{CHAT, Call, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

const PONG: &str = "HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\npong";

/// A backend whose key is its name, and whose answers say both. Its health is `status`.
/// `big` refuses a query on its list of models, and `rest` has its own past the first page.
async fn named(name: &'static str, status: watch::Receiver<u16>) -> Backend {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = move |mut socket: TcpStream, status: u16| async move {
        let head = read_until(&mut socket, "\r\n\r\n").await;
        let status = if head.starts_with("GET /health") { status } else { 200 };
        let has_key = head.contains(&format!("Bearer {name}\r\n"));
        let status = if name == "big" && head.contains("/v1/models?") { 400 } else { status };
        let has_more = name == "rest" && !head.contains("limit=1000");
        let data = &[json!({"id": "secret"}), json!({"id": name})][..if has_more { 1 } else { 2 }];
        let body =
            json!({"by": name, "has_key": has_key, "data": data, "has_more": has_more}).to_string();
        let reply = format!(
            "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        _ = socket.write_all(reply.as_bytes()).await;
        _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
    };
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(socket, *status.borrow()));
        }
    });
    Backend::new(&url, Some(name.into())).unwrap()
}

/// An address that stays taken, and refuses every connection.
fn dead() -> (Backend, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (Backend::new(&format!("http://{}", socket.local_addr().unwrap()), None).unwrap(), socket)
}

fn pool(servers: Vec<Backend>) -> BackendPool {
    BackendPool { check_period: Duration::from_hours(1), ..BackendPool::new("pool", servers) }
}

#[tokio::test]
async fn a_call_goes_to_the_pool_of_its_model_or_route_and_the_list_is_of_what_is_on_sale() {
    let (rig, _) = Rig::start().await;
    let model =
        |name| format!("[models.{name}]\ninput = \"$1\"\noutput = \"$1\"\ncontext_tokens = 999\n");
    let prices = [SAMPLE_PRICES.into(), model("big"), model("rest")].concat();
    rig.prices.send_replace(PriceTable::from_toml(&prices).unwrap().into());
    let well = || watch::channel(200).1;
    let pools = vec![
        BackendPool { models: vec!["bi*".into()], ..pool(vec![named("big", well()).await]) },
        BackendPool { routes: vec!["/echo".into()], ..pool(vec![named("echo", well()).await]) },
        pool(vec![named("rest", well()).await]),
    ];
    let gateway = rig.gateway_to(pools, |_| ()).await;
    for (target, model, expected) in [
        (CHAT, "big", "big"),
        (CHAT, "sim", "rest"),
        ("/v1/messages/count_tokens", "big", "big"),
        ("/echo", "sim", "echo"),
    ] {
        let reply = rig.pay(Call::post(target, json!({"model": model}))).to(&gateway).await.json();
        assert_eq!((&reply["by"], &reply["has_key"]), (&json!(expected), &json!(true)));
    }
    assert_eq!(Call::get("/v1/models/big").to(&gateway).await.json()["by"], "big");
    let list = Call::get("/v1/models").to(&gateway).await.json();
    let ids: Vec<_> = list["data"].as_array().unwrap().iter().map(|it| &it["id"]).collect();
    assert_eq!(ids, ["big", "rest", "sim"]);
    assert_eq!(
        list["data"].as_array().unwrap()[..2],
        [json!({"id": "big"}), json!({"id": "rest"})]
    );
    assert_eq!(Call::get("/v1/models/big%2Fone").to(&gateway).await.json()["by"], "big");
    for (query, id, has_more) in [
        ("", "big", true),
        ("&after_id=bi%67", "rest", true),
        ("&after_id=rest", "sim", false),
        ("&before_id=sim", "rest", true),
    ] {
        let page = Call::get(&format!("/v1/models?limit=1{query}")).to(&gateway).await.json();
        assert_eq!(page["data"].as_array().unwrap().len(), 1);
        assert_eq!((&page["last_id"], &page["has_more"]), (&json!(id), &json!(has_more)));
    }
}

#[tokio::test]
async fn a_dead_or_sick_server_gets_no_calls_and_gets_them_again_once_it_is_well() {
    let (rig, _) = Rig::start().await;
    let ((health, status), (dead, _taken)) = (watch::channel(200), dead());
    let servers = vec![dead, named("a", status).await, named("b", watch::channel(200).1).await];
    let check_period = Duration::from_millis(20);
    let pool = BackendPool { health: Some("/health".into()), check_period, ..pool(servers) };
    let gateway = rig.gateway_to(vec![pool], |_| ()).await;
    let served_by_a = async || {
        let calls = [(); 8].map(|()| rig.pay(Call::post("/echo", "")));
        let replies = join_all(calls.iter().map(|call| call.to(&gateway))).await;
        assert!(replies.iter().all(|reply| reply.status == 200));
        replies.iter().any(|reply| reply.json()["by"] == "a")
    };
    assert!(served_by_a().await);
    health.send_replace(503);
    until("it is passed over", async || !served_by_a().await).await;
    health.send_replace(200);
    until("it is used again", served_by_a).await;
}

#[tokio::test]
async fn a_401_counts_against_a_server_only_if_the_gateways_own_request_gets_one() {
    let (rig, _) = Rig::start().await;
    for (key, keeps_its_turn) in [("right", true), ("wrong", false)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (asked, mut seen) = watch::channel(Vec::<String>::new());
        // It turns every call away, as it would if callers knew how to provoke that.
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let head = read_until(&mut socket, "\r\n\r\n").await;
                let is_listed = head.starts_with("GET /v1/models") && head.contains("Bearer right");
                let status = if is_listed || head.starts_with("GET /health") { 200 } else { 401 };
                asked.send_modify(|asked| asked.push(head));
                let reply = format!(
                    "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                );
                _ = socket.write_all(reply.as_bytes()).await;
            }
        });
        let doubted = Backend::new(&url, Some(key.into())).unwrap();
        let servers = vec![doubted, named("b", watch::channel(200).1).await];
        let (health, check_period) = (Some("/health".into()), Duration::from_millis(500));
        let pool = BackendPool { health, check_period, ..pool(servers) };
        let gateway = rig.gateway_to(vec![pool], |_| ()).await;
        let refused_of = async |calls| {
            let calls = Vec::from_iter((0..calls).map(|_| rig.pay(Call::post("/echo", ""))));
            let mut refused = 0;
            for call in calls {
                refused += usize::from(call.to(&gateway).await.status == 502);
            }
            refused
        };
        assert!(refused_of(4).await > 0);
        // The key has been judged once a later check begins.
        let is_judged = |asked: &Vec<String>| {
            let mut since = asked.iter().skip_while(|head| !head.contains("/v1/models"));
            since.any(|head| head.contains("/health"))
        };
        soon(seen.wait_for(is_judged)).await.unwrap();
        let checks = || seen.borrow().iter().filter(|head| head.contains("/health")).count();
        let (before, refused) = (checks(), refused_of(40).await);
        // Each check lets a failing server have one more call, and takes a turn from a good one.
        let checks = checks() - before + 1;
        match keeps_its_turn {
            true => assert!(refused + 3 * checks >= 18, "{refused} after {checks} checks"),
            false => assert!(refused <= checks + 1, "{refused} after {checks} checks"),
        }
    }
}

#[tokio::test]
async fn the_least_loaded_server_gets_the_call_and_one_that_may_have_run_is_not_repeated() {
    let (rig, _) = Rig::start().await;
    let slow = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", slow.local_addr().unwrap());
    let servers =
        vec![Backend::new(&url, None).unwrap(), named("quick", watch::channel(200).1).await];
    let gateway = rig.gateway_to(vec![pool(servers)], |_| ()).await;
    let call = rig.pay(Call::post("/echo", "stuck"));
    let (reply, ()) = tokio::join!(call.to(&gateway), async {
        let (mut socket, _) = soon(slow.accept()).await.unwrap();
        read_request(&mut socket).await;
        for _ in 0..6 {
            assert_eq!(rig.pay(Call::post("/echo", "")).to(&gateway).await.json()["by"], "quick");
        }
    });
    assert_eq!((reply.refusal(), rig.charge(&reply)), ("502 backend_failed".into(), BASE_FEE));
    assert_eq!(reply.headers["x-should-retry"], "false");
}

/// A backend that reads each request and says 429. It counts them.
async fn limited() -> (Backend, watch::Receiver<usize>) {
    const REPLY: &str =
        "HTTP/1.1 429 X\r\nconnection: close\r\nretry-after: 60\r\ncontent-length: 2\r\n\r\n{}";
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (asked, count) = watch::channel(0);
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            read_request(&mut socket).await;
            asked.send_modify(|asked| *asked += 1);
            _ = socket.write_all(REPLY.as_bytes()).await;
        }
    });
    (Backend::new(&url, None).unwrap(), count)
}

#[tokio::test]
async fn a_server_that_says_429_is_rested_and_the_call_tries_another() {
    let (rig, _) = Rig::start().await;
    let routes = "[[routes]]\npath = '/mcp'\napi = 'mcp'\ntools = { cheap = '$0.001' }\n\
        [[routes]]\npath = '/chain'\napi = 'json-rpc'\nmethods = { '*' = '$0.001' }";
    rig.prices
        .send_replace(PriceTable::from_toml(&[SAMPLE_PRICES, routes].concat()).unwrap().into());
    let tool = json!({"id": 1, "method": "tools/call", "params": {"name": "cheap"}});
    let filter = json!({"jsonrpc": "2.0", "id": 1, "method": "eth_newBlockFilter"});
    let calls: [&dyn Fn() -> Call; 3] = [
        &|| Call::post("/echo", "ping"),
        &|| Call::post("/mcp", &tool).with("te", "trailers"),
        &|| Call::post("/chain", &filter),
    ];
    for call in calls {
        let ((first, asked), (second, also_asked)) = (limited().await, limited().await);
        let servers = vec![first, second, named("well", watch::channel(200).1).await];
        let gateway = rig.gateway_to(vec![pool(servers)], |_| ()).await;
        for _ in 0..6 {
            assert_eq!(rig.pay(call()).to(&gateway).await.status, 200);
        }
        assert_eq!((*asked.borrow(), *also_asked.borrow()), (1, 1));
    }
}

#[tokio::test]
async fn where_all_say_429_the_caller_hears_it_and_resting_ones_are_asked_once_a_call() {
    let (rig, _) = Rig::start().await;
    let ((first, asked), (second, also_asked)) = (limited().await, limited().await);
    let gateway = rig.gateway_to(vec![pool(vec![first, second])], |_| ()).await;
    for tries in [2, 3, 4] {
        let reply = rig.pay(Call::chat("")).to(&gateway).await;
        assert_eq!((reply.status, rig.charge(&reply)), (429, BASE_FEE));
        assert_eq!(reply.headers["retry-after"], "60");
        assert_eq!(*asked.borrow() + *also_asked.borrow(), tries);
    }
}

#[tokio::test]
async fn a_call_that_reaches_no_backend_costs_nothing() {
    let ((rig, _), (first, _taken), (second, _also_taken)) = (Rig::start().await, dead(), dead());
    let gateway = rig.gateway_to(vec![pool(vec![first, second])], |_| ()).await;
    let reply = rig.pay(Call::chat("")).to(&gateway).await;
    assert_eq!((reply.refusal(), rig.charge(&reply)), ("502 backend_failed".into(), 0));
    assert_eq!(reply.headers["x-should-retry"], "true");
    assert_eq!(Call::get("/v1/models").to(&gateway).await.json()["data"][0]["id"], "sim");
}

/// The backend closes each connection about when the next request leaves, and so on both sides of it.
#[tokio::test]
async fn a_request_that_crosses_a_close_runs_at_most_once_and_is_not_advised_again() {
    let stage = Stage::start("").await;
    let (runs, count) = watch::channel(0);
    let Stage { rig, gateway, listener } = stage;
    tokio::spawn(async move {
        for round in 0.. {
            let (mut socket, _) = listener.accept().await.unwrap();
            read_request(&mut socket).await;
            runs.send_modify(|runs| *runs += 1);
            socket.write_all(PONG.as_bytes()).await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(round % 16)).await;
                drop(socket);
            });
        }
    });
    let (mut caller, mut served) = (send_raw(&gateway, "").await, 0);
    // Only the connection of a call without a body is kept.
    for body in [["ping"; 200], [""; 200]].concat() {
        caller.write_all(rig.pay(Call::post("/echo", body)).bytes().as_bytes()).await.unwrap();
        let head = read_until(&mut caller, "\r\n\r\n").await;
        let is_served = head.starts_with("HTTP/1.1 200");
        assert!(is_served || head.contains("x-should-retry: false"), "{head}");
        read_until(&mut caller, if is_served { "pong" } else { "}}" }).await;
        served += u32::from(is_served);
    }
    assert_eq!(*count.borrow(), served);
}
