//! APIs that are no model's chat, from an app through a running wallet to a backend that the test
//! plays. Each case runs direct and sealed.

use crate::common;

use std::convert::Infallible;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::stream;
use http::{Request, Response};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_lab::{Testbed, eventually};
use quietmeter_protocol::api::{PRICES_PATH, UNITS_HEADER};
use quietmeter_testkit::PATIENCE;
use quietmeter_wallet::{Event, Options, Setup, Wallet};
use quietmeter_wallet_proxy::Proxy;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

const FEE: u64 = 1000;
const UNIT: u64 = 1_000_000;
const ROUTES: &str = r#"
[[routes]]
path = "/work"
api = "per-unit"
unit_price = "$0.001"
max_units = 100
unreported_file = "reserve"

[[routes]]
path = "/jobs"
api = "per-call"
price = "$0.001"
request_headers = ["accept", "range", "x-page", "x-seat", "cookie", "if-none-match", "user-agent", "x-api-key"]
reply_headers = ["location", "link", "content-range", "set-cookie", "etag"]

[[routes]]
path = "/shards"
api = "per-call"
price = "$0.001"
reply_headers = ["x-page", "x-total", "x-api-key", "content-range"]

[[routes]]
path = "/chat/completions"
api = "per-call"
price = "$0.001"
request_headers = ["content-range"]

[[routes]]
path = "/openai/*"
api = "per-call"
price = "$0.001"

[[routes]]
method = "GET"
path = "/free"
api = "free"
"#;

type Reply = Response<UnsyncBoxBody<Bytes, Infallible>>;
type Asked = (Request<Bytes>, oneshot::Sender<Reply>);

struct Rig {
    testbed: Testbed,
    backend: String,
    asked: Mutex<mpsc::UnboundedReceiver<Asked>>,
}

/// A wallet, and the URL of its proxy.
struct App(Wallet, String);

impl Rig {
    async fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (backend, (ask, asked)) =
            (format!("http://{}", listener.local_addr()?), mpsc::unbounded_channel());
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            let (ask, (head, body), (answer, reply)) =
                (ask.clone(), request.into_parts(), oneshot::channel());
            async move {
                _ = ask.send((Request::from_parts(head, body.collect().await?.to_bytes()), answer));
                anyhow::Ok::<Reply>(reply.await?)
            }
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let server = hyper::server::conn::http1::Builder::new();
                tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
            }
        });
        let shape = Shape { gateways: 1, backend_url: Some(backend.clone()), ..Shape::default() };
        let testbed = common::start(shape).await;
        let prices = testbed.directory().join("nodes/gateway-0/prices.toml");
        std::fs::write(&prices, std::fs::read_to_string(&prices)? + ROUTES)?;
        let published = async || {
            let table = fetch::get(&(testbed.gateways().remove(0) + PRICES_PATH)).await?;
            Ok(str::from_utf8(table.body())?.contains("/jobs").then_some(()))
        };
        eventually("the routes are published", published).await?;
        Ok(Self { testbed, backend, asked: asked.into() })
    }

    /// One that calls direct, and one that seals its calls.
    async fn apps(&self, options: [Options; 2]) -> Result<Vec<App>> {
        let (gateways, mut apps) = (self.testbed.gateways(), Vec::new());
        let setups = [("direct", Setup::direct(&gateways)), ("sealed", Setup::new(&gateways))];
        for ((name, setup), options) in setups.into_iter().zip(options) {
            let directory = self.testbed.scratch(name);
            let code = Wallet::init(&directory, setup).await?.deposit_code().await?;
            self.testbed.operator.deposit(code, "20".parse()?).await?;
            let wallet = Wallet::open_with(&directory, options)?;
            eventually("its relay shows the routes", async || {
                let prices = wallet.price_list(true).await?;
                Ok(prices.iter().any(|price| price.name.contains("/jobs")).then_some(()))
            })
            .await?;
            apps.push(App::serving(wallet).await?);
        }
        Ok(apps)
    }

    /// What the backend gets of an app's request, and the head that the app gets of `reply`.
    async fn exchange(
        &self,
        request: http::request::Builder,
        body: &str,
        reply: Reply,
    ) -> Result<(Request<Bytes>, Response<Incoming>)> {
        self.exchange_with(request, body, |_| reply).await
    }

    /// The same, with a reply that depends on what the backend was sent.
    async fn exchange_with(
        &self,
        request: http::request::Builder,
        body: &str,
        reply: impl FnOnce(&Request<Bytes>) -> Reply,
    ) -> Result<(Request<Bytes>, Response<Incoming>)> {
        let backend = async {
            let (seen, answer) = self.asked.lock().await.recv().await.context("no backend")?;
            answer.send(reply(&seen)).ok().context("the gateway has left").map(|()| seen)
        };
        let client = Client::builder(TokioExecutor::new()).build_http();
        let request = request.body(Full::new(Bytes::from(body.to_owned())))?;
        let app = async { Ok(client.request(request).await?) };
        timeout(PATIENCE, async { tokio::try_join!(backend, app) }).await?
    }

    async fn settled_as(&self, basis: &str) -> Result<f64> {
        let name = format!("quietmeter_gateway_calls_total{{basis=\"{basis}\"}}");
        self.testbed.metric("gateway-0", &name).await
    }
}

impl App {
    async fn serving(wallet: Wallet) -> Result<Self> {
        let proxy = Proxy::bind(wallet.clone(), "127.0.0.1:0", &[]).await?;
        let url = format!("http://{}", proxy.address());
        tokio::spawn(proxy.run());
        Ok(Self(wallet, url))
    }

    fn to(&self, path: &str) -> http::request::Builder {
        Request::builder()
            .method(if path == "/free" { "GET" } else { "POST" })
            .uri(format!("{}{path}", self.1))
    }

    /// The charge of its newest call, which makes so many `calls`. Ask after each.
    async fn last_charge(&self, calls: usize) -> Result<u64> {
        Ok(self.charges(calls).await?[calls - 1])
    }

    /// The charges of its calls, once there are so many. An answer comes before its ticket (A8), so they
    /// may be in another order than the calls.
    async fn charges(&self, calls: usize) -> Result<Vec<u64>> {
        eventually("the calls are settled", async || {
            self.0.balance().await?;
            let history = self.0.history().await?.into_iter();
            let charges = history.filter(|entry| matches!(entry.event, Event::Call { .. }));
            let charges: Vec<_> = charges.map(|entry| entry.amount).collect();
            Ok((charges.len() == calls).then_some(charges))
        })
        .await
    }
}

fn whole(status: u16, headers: &[(&str, &str)], body: impl Into<Bytes>) -> Reply {
    let head = Response::builder().status(status);
    let head = headers.iter().fold(head, |head, (name, value)| head.header(*name, *value));
    head.body(Full::new(body.into()).boxed_unsync()).unwrap()
}

/// A reply that has begun, and where to put the rest.
fn begun(headers: &[(&str, &str)]) -> (Reply, mpsc::UnboundedSender<Frame<Bytes>>) {
    let (sender, mut frames) = mpsc::unbounded_channel();
    sender.send(Frame::data("first".into())).unwrap();
    let frames = stream::poll_fn(move |cx| frames.poll_recv(cx).map(|frame| frame.map(Ok)));
    (whole(200, headers, "").map(|_| StreamBody::new(frames).boxed_unsync()), sender)
}

async fn first_piece(reply: &mut Response<Incoming>) -> Result<Bytes> {
    let frame = timeout(PATIENCE, reply.frame()).await?.context("it is empty")??;
    frame.into_data().ok().context("it is no data")
}

#[tokio::test]
async fn each_report_is_charged_and_counted_and_a_hang_up_reads_on_to_it() -> Result<()> {
    let rig = Rig::start().await?;
    for app in rig.apps(Default::default()).await? {
        let reports = [("1", 1), ("75", 75), ("750", 100), ("many", 0), ("", 0)];
        for (earlier, (report, units)) in reports.into_iter().enumerate() {
            let header = [(if report.is_empty() { "x-other" } else { UNITS_HEADER }, report)];
            let (is_valid, reply) = (report.parse::<u64>().is_ok(), whole(200, &header, "done"));
            // The proxy refuses the repeat of a job that ran and got 502. Any other may be repeated.
            let job = if is_valid { String::new() } else { format!("job {report}") };
            let (_, reply) = rig.exchange(app.to("/work"), &job, reply).await?;
            assert_eq!(reply.status(), if is_valid { 200 } else { 502 });
            assert_eq!(reply.collect().await?.to_bytes() == "done", is_valid);
            assert_eq!(app.last_charge(earlier + 1).await?, FEE + units * UNIT, "{report}");
        }

        let (reply, rest) = begun(&[("trailer", UNITS_HEADER)]);
        let (_, mut reply) = rig.exchange(app.to("/work"), "", reply).await?;
        assert_eq!(first_piece(&mut reply).await?, "first");
        drop(reply);
        // More than the sockets hold, so the gateway has noticed before the report comes.
        rest.send(Frame::data(vec![b'a'; 64 << 20].into()))?;
        rest.send(Frame::trailers([(UNITS_HEADER.parse()?, 9.into())].into_iter().collect()))?;
        drop(rest);
        assert_eq!(app.last_charge(6).await?, FEE + 9 * UNIT);
    }
    for basis in ["units_over", "units_invalid", "units_missing"] {
        assert_eq!(rig.settled_as(basis).await?, 2.0, "{basis}");
    }
    Ok(())
}

#[tokio::test]
async fn a_guess_is_marked_though_its_reply_has_no_length() -> Result<()> {
    let rig = Rig::start().await?;
    for app in rig.apps(Default::default()).await? {
        let (reply, rest) = begun(&[("content-type", "video/mp4")]);
        let (_, mut reply) = rig.exchange(app.to("/work"), "", reply).await?;
        assert_eq!(first_piece(&mut reply).await?, "first");
        drop(rest);
        reply.collect().await?;
        assert_eq!(app.charges(1).await?, [FEE + 100 * UNIT]);
        assert!(app.0.history().await?.iter().any(|entry| entry.estimated));
    }
    Ok(())
}

#[tokio::test]
async fn speech_with_a_length_reaches_the_app_before_the_backend_has_sent_it_all() -> Result<()> {
    let rig = Rig::start().await?;
    for app in rig.apps(Default::default()).await? {
        for (path, body, paid_calls, charge) in [
            ("/v1/audio/speech", r#"{"input":"four"}"#, 1, FEE + 4 * 15_000),
            ("/echo", "", 2, FEE + UNIT),
            ("/free", "", 2, FEE + UNIT),
        ] {
            let (reply, rest) = begun(&[("content-length", "9"), ("content-type", "audio/mpeg")]);
            let (_, mut reply) = rig.exchange(app.to(path), body, reply).await?;
            assert_eq!(first_piece(&mut reply).await?, "first");
            rest.send(Frame::data("last".into()))?;
            assert_eq!(reply.collect().await?.to_bytes(), "last");
            assert_eq!(app.last_charge(paid_calls).await?, charge, "{path}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn listed_headers_pass_unless_they_tag_or_lead_past_the_wallet() -> Result<()> {
    let rig = Rig::start().await?;
    let trusting =
        Options { allow_headers: vec!["Cookie".into(), "etag".into()], ..Options::default() };
    let apps = rig.apps([trusting, Options::default()]).await?;
    let (backend, gateway) = (&rig.backend, &rig.testbed.gateways()[0]);
    for (app, is_trusting) in apps.iter().zip([true, false]) {
        for (status, location, followed) in [
            (202, &*format!("{backend}/jobs/1"), Some("/jobs/1")),
            (303, &format!("{gateway}/jobs/2"), Some("/jobs/2")),
            (303, "https://far.example/jobs/3", None),
        ] {
            let names = "accept range x-page cookie if-none-match user-agent x-api-key x-unlisted";
            let request = names.split(' ').fold(app.to("/jobs"), |it, name| it.header(name, "2"));
            let request = request.header("x-seat", "ann");
            let links = format!("<{backend}/jobs?page=2>; rel=next, <//far.example>; rel=preload");
            let mut headers = vec![("location", location), ("link", &links)];
            headers
                .extend(["content-range", "set-cookie", "etag", "x-unlisted"].map(|it| (it, "b")));
            let (seen, reply) = rig.exchange(request, "", whole(status, &headers, "")).await?;

            let sent: Vec<_> =
                names.split(' ').filter(|it| seen.headers().contains_key(*it)).collect();
            assert_eq!(
                sent,
                ["accept", "range", "x-page", "cookie"][..3 + usize::from(is_trusting)]
            );
            assert!(!seen.headers().contains_key("x-seat"));
            let got = |name| reply.headers().get(name).map(|value| value.to_str().unwrap());
            assert_eq!((reply.status().as_u16(), got("location")), (status, followed));
            assert_eq!(got("link"), Some("</jobs?page=2>; rel=next"));
            let others = ["content-range", "etag", "set-cookie", "x-unlisted"].map(got);
            assert_eq!(others, [Some("b"), is_trusting.then_some("b"), None, None]);
        }
        assert_eq!(app.charges(3).await?, [FEE + UNIT; 3]);
    }
    Ok(())
}

#[tokio::test]
async fn nothing_that_names_the_sender_of_an_image_or_a_recording_reaches_the_provider()
-> Result<()> {
    let rig = Rig::start().await?;
    let part = |head, content| {
        format!("--ann\r\nContent-Disposition: form-data; {head}\r\n\r\n{content}\r\n")
    };
    let form = part(r#"name="user""#, "ann")
        + &part(r#"name="file"; filename="ann.wav""#, "kept")
        + "--ann--\r\n";
    let json = r#"{"prompt":"kept","input":"a","user":"ann","safety_identifier":"ann"}"#;
    for app in rig.apps(Default::default()).await? {
        for (path, content_type, body) in [
            ("/v1/images/generations", "application/json", json),
            ("/v1/audio/speech", "application/json", json),
            ("/v1/images/edits", "multipart/form-data; boundary=ann", &form),
            ("/v1/audio/transcriptions", "multipart/form-data; boundary=ann", &form),
        ] {
            let request = app.to(path).header("content-type", content_type);
            let (seen, _) = rig.exchange(request, body, whole(200, &[], "{}")).await?;
            let seen = format!("{seen:?}");
            assert!(seen.contains("kept") && !seen.contains("ann"), "{seen}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_model_request_loses_its_ids_wherever_and_however_it_is_sold() -> Result<()> {
    let rig = Rig::start().await?;
    let body = r#"{"model":"kept","messages":[],"user":"ann"}"#;
    for app in rig.apps(Default::default()).await? {
        for path in ["/chat/completions", "/openai/v1/responses", "/openai/m/images/generations/"] {
            let (seen, _) = rig.exchange(app.to(path), body, whole(200, &[], "{}")).await?;
            assert_eq!(seen.body(), r#"{"messages":[],"model":"kept"}"#, "{path}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn another_api_keeps_its_body_though_its_path_ends_as_a_vendors_does() -> Result<()> {
    let rig = Rig::start().await?;
    for app in rig.apps(Default::default()).await? {
        for (path, body) in [
            ("/openai/7/messages", r#"{"model": "Golf", "text": "a noise", "metadata": {}}"#),
            ("/openai/v1/responses", r#"{"model": "Golf", "mileage": 9000}"#),
            ("/openai/embeddings", r#"{"model": "nomic", "prompt": "hi", "keep_alive": "5m"}"#),
            ("/openai/7/images/edits", r#"{"crop": 3, "user": "ann"}"#),
        ] {
            let (seen, _) = rig.exchange(app.to(path), body, whole(200, &[], "{}")).await?;
            assert_eq!(seen.body(), body);
        }
    }
    Ok(())
}

/// Sells each of `routes`, a method and a path, at $0.01, and waits until `apps` know of it.
async fn add_dear_routes(rig: &Rig, apps: &[App], routes: &[(&str, &str)]) -> Result<()> {
    let prices = rig.testbed.directory().join("nodes/gateway-0/prices.toml");
    let route = |(method, path): &(&str, &str)| {
        format!(
            "[[routes]]\nmethod = '{method}'\npath = '{path}'\napi = 'per-call'\nprice = '$0.01'\n"
        )
    };
    let more: String = routes.iter().map(route).collect();
    quietmeter_deploy::files::write(&prices, std::fs::read_to_string(&prices)? + &more)?;
    for app in apps {
        eventually("the wallet is shown the routes", async || {
            Ok(app.0.price_list(false).await?.into_iter().find(|it| it.name.contains(routes[0].1)))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_link_stops_no_route_that_the_app_chose() -> Result<()> {
    let rig = Rig::start().await?;
    let apps = rig.apps(Default::default()).await?;
    add_dear_routes(&rig, &apps, &[("GET", "/paid"), ("GET", "/unnamed")]).await?;
    for app in apps {
        let get = |path| app.to(path).method("GET");
        rig.exchange(get("/paid"), "", whole(200, &[], "")).await?;
        let links = [("link", "</jobs?page=2>; rel=next, </paid>; rel=related")];
        rig.exchange(app.to("/jobs"), "{}", whole(200, &links, "")).await?;
        for path in ["/paid", "/unnamed"] {
            assert_eq!(rig.exchange(get(path), "", whole(200, &[], "")).await?.1.status(), 200);
        }
    }
    Ok(())
}

/// As `curl -L -X POST` does.
#[tokio::test]
async fn a_redirect_that_is_followed_with_the_same_method_leads_to_no_dear_new_route() -> Result<()>
{
    let rig = Rig::start().await?;
    let apps = rig.apps(Default::default()).await?;
    add_dear_routes(&rig, &apps, &[("POST", "/dear")]).await?;
    for (app, location) in apps.iter().zip(["/v1/dear?a", "/jobs/../%64ear"]) {
        rig.exchange(app.to("/jobs"), "{}", whole(302, &[("location", location)], "")).await?;
        let followed = fetch::send(app.to("/dear").body(Bytes::new())?);
        assert_eq!(timeout(PATIENCE, followed).await??.status(), 402);
    }
    Ok(())
}

#[tokio::test]
async fn a_redirect_has_nothing_sent_again_and_leads_to_no_dear_new_route() -> Result<()> {
    let rig = Rig::start().await?;
    let apps = rig.apps(Default::default()).await?;
    let prices = rig.testbed.directory().join("nodes/gateway-0/prices.toml");
    let dear = "[[routes]]\nmethod = 'GET'\npath = '/dear'\napi = 'per-call'\nprice = '$9'\n";
    std::fs::write(&prices, std::fs::read_to_string(&prices)? + dear)?;
    for app in apps {
        eventually("the wallet is shown the route", async || {
            Ok(app.0.price_list(false).await?.into_iter().find(|it| it.name.contains("/dear")))
        })
        .await?;
        for (status, is_passed) in [(307, false), (308, false), (302, true), (303, true)] {
            let redirect = whole(status, &[("location", "/dear")], "");
            let (_, reply) = rig.exchange(app.to("/jobs"), "{}", redirect).await?;
            assert_eq!(reply.headers().contains_key("location"), is_passed, "{status}");
        }
        let followed = timeout(PATIENCE, fetch::get(&format!("{}/dear", app.1))).await??;
        assert_eq!(followed.status(), 402);
    }
    Ok(())
}

#[tokio::test]
async fn a_header_that_the_wallet_would_send_back_is_kept_from_the_app() -> Result<()> {
    let rig = Rig::start().await?;
    let trusting = Options { allow_headers: vec!["x-page".into()], ..Options::default() };
    let names = ["x-page", "x-total", "x-api-key", "content-range"];
    for (app, withheld) in rig.apps([trusting, Options::default()]).await?.iter().zip([0, 1]) {
        let reply = whole(200, &names.map(|name| (name, "4711")), "");
        let (_, reply) = rig.exchange(app.to("/shards"), "", reply).await?;
        let passed = names.into_iter().filter(|name| reply.headers().contains_key(*name));
        assert_eq!(Vec::from_iter(passed), names[withheld..]);
    }
    Ok(())
}

#[tokio::test]
async fn a_header_that_the_app_was_once_handed_is_not_sent_back() -> Result<()> {
    let rig = Rig::start().await?;
    let apps = rig.apps(Default::default()).await?;
    for app in &apps {
        let tagged = whole(200, &[("x-total", "4711")], "");
        assert_eq!(
            rig.exchange(app.to("/shards"), "", tagged).await?.1.headers()["x-total"],
            "4711"
        );
    }
    let prices = rig.testbed.directory().join("nodes/gateway-0/prices.toml");
    let listed = std::fs::read_to_string(&prices)?.replace("\"x-seat\"", "\"x-total\"");
    quietmeter_deploy::files::write(&prices, listed)?;
    add_dear_routes(&rig, &apps, &[("POST", "/later")]).await?;
    // Neither new consent nor a new process forgets it.
    for (name, allowed) in [("direct", None), ("sealed", None), ("sealed", Some("x-total"))] {
        let allow_headers = Vec::from_iter(allowed.map(String::from));
        let options = Options { allow_headers, ..Options::default() };
        let wallet = Wallet::open_with(&rig.testbed.scratch(name), options)?;
        wallet.price_list(true).await?;
        let echo = App::serving(wallet).await?.to("/jobs").header("x-total", 4711);
        let (seen, _) = rig.exchange(echo.header("x-page", 2), "", whole(200, &[], "")).await?;
        assert_eq!(seen.headers().contains_key("x-total"), allowed.is_some());
        assert_eq!(seen.headers()["x-page"], "2");
    }
    Ok(())
}

#[tokio::test]
async fn a_json_rpc_reply_gets_its_ids_back_whatever_it_is_labelled_as() -> Result<()> {
    let rig = Rig::start().await?;
    let call = r#"{"jsonrpc":"2.0","id":4711,"method":"sim_ping"}"#;
    for app in rig.apps(Default::default()).await? {
        for (label, body) in [
            ("text/event-stream", "{\"id\":1,\n\n\"result\":0}"),
            ("application/json", "data: {\"id\":1,\"result\":0}\n\n"),
        ] {
            let reply = |seen: &Request<Bytes>| {
                let seen: serde_json::Value = serde_json::from_slice(seen.body()).unwrap();
                whole(200, &[("content-type", label)], body.replace('1', &seen["id"].to_string()))
            };
            let reply = rig.exchange_with(app.to("/rpc"), call, reply).await?.1;
            let reply = reply.collect().await?.to_bytes();
            assert_eq!(str::from_utf8(&reply)?.trim_end(), body.replace('1', "4711").trim_end());
        }
    }
    Ok(())
}

/// Some clients send their body again after a 301 or a 302, and none does after a 303.
#[tokio::test]
async fn a_body_that_the_wallet_has_cleaned_is_not_asked_for_again() -> Result<()> {
    let rig = Rig::start().await?;
    let rpc = r#"{"jsonrpc":"2.0","id":4711,"method":"sim_ping"}"#;
    let chat = r#"{"model":"m","messages":[],"user":"ann"}"#;
    for app in rig.apps(Default::default()).await? {
        for (path, body, shown) in
            [("/rpc", rpc, 303), ("/chat/completions", chat, 303), ("/jobs", "{}", 302)]
        {
            let (_, reply) = rig.exchange(app.to(path), body, whole(302, &[], "")).await?;
            assert_eq!(reply.status(), shown, "{path}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_head_that_no_gateway_takes_is_refused_before_it_is_paid_for() -> Result<()> {
    let rig = Rig::start().await?;
    let long = "a".repeat(17_000);
    for app in rig.apps(Default::default()).await? {
        let with_header = app.to("/jobs").header("anthropic-beta", &long);
        for request in [with_header, app.to(&format!("/jobs?{long}"))] {
            let refusal = fetch::send(request.body(Bytes::new())?).await?;
            assert!(
                str::from_utf8(refusal.body())?.contains("path and headers are at most 16 KiB")
            );
        }
        let is_settled = async || Ok((app.0.balance().await?.pending == 0).then_some(()));
        eventually("nothing is pending", is_settled).await?;
        let unsent = app.to("/jobs").header("cookie", &long);
        assert_eq!(rig.exchange(unsent, "", whole(200, &[], "")).await?.1.status(), 200);
    }
    Ok(())
}
