//! A cluster with TLS, a backend that notes when each call arrives, and a line to them of any length.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::{Bundle, NodeRole, files};
use quietmeter_wallet::{Setup, Wallet};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_util::io::InspectReader;

use crate::bench::self_signed;
use crate::caller::far::delay;
use crate::{Testbed, eventually};

pub const HALF_A_CENT: &str = "/half-a-cent";
pub const TEN_DOLLARS: &str = "/ten-dollars";
/// No spend is shorter, and no ping or acknowledgement is this long.
const SPEND_BYTES: usize = 600;
const DEPOSIT_GAP: Duration = Duration::from_secs(1);

pub struct Stage {
    pub testbed: Testbed,
    pub cpus: String,
    pub certificate: PathBuf,
    /// The URLs of a gateway and of a relay, at the far end of the line.
    pub gateway: String,
    pub relay: String,
    log: Arc<Mutex<Log>>,
    _keys: TempDir,
}

#[derive(Default)]
struct Log {
    round_trip: Duration,
    /// When the wallet last sent something that could be a spend.
    sent: Option<Instant>,
    /// For each call that has reached the backend, what `sent` was then.
    arrived: HashMap<u64, Option<Instant>>,
}

impl Stage {
    pub async fn start(program: Program, cpus: String) -> Result<Self> {
        let (log, keys) = (Arc::default(), tempfile::tempdir()?);
        let (tls, backend) = (self_signed(keys.path())?, listen(&log, backend).await?);
        let (certificate, backend_url) = (tls.chain.clone(), Some(format!("http://{backend}")));
        let shape = Shape { gateways: 1, tls: Some(tls), backend_url, ..Shape::default() };
        let testbed = Testbed::start(program, shape).await?;
        let path = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?.prices_path();
        let route = |(path, price)| {
            format!("\n[[routes]]\npath = \"{path}\"\napi = \"per-call\"\nprice = \"{price}\"\n")
        };
        let routes = [(HALF_A_CENT, "$0.005"), (TEN_DOLLARS, "$10")].map(route).concat();
        files::write(&path, std::fs::read_to_string(&path)? + &routes)?;
        let line_to = async |role| {
            let server: SocketAddr = testbed.urls(role)[0].replace("https://", "").parse()?;
            let near = listen(&log, move |log, wallet| line(log, wallet, server)).await?;
            anyhow::Ok(format!("https://{near}"))
        };
        let (gateway, relay) = (line_to(NodeRole::Gateway).await?, line_to(NodeRole::Relay).await?);
        let ca_file = Some(certificate.clone());
        let setup = Setup { ca_file, relays: vec![relay.clone()], ..Setup::new([&gateway]) };
        let wallet = Wallet::init(&testbed.scratch("prices"), setup).await?;
        eventually("the relay shows the new routes", async || {
            Ok(wallet
                .price_list(false)
                .await?
                .iter()
                .find(|it| it.name.contains(TEN_DOLLARS))
                .map(drop))
        })
        .await?;
        Ok(Self { testbed, cpus, certificate, gateway, relay, log, _keys: keys })
    }

    /// Other customers keep the root changing.
    pub async fn keep_depositing(&self) -> Result<()> {
        loop {
            self.testbed.lanes(1).await?;
            sleep(DEPOSIT_GAP).await;
        }
    }

    /// For the connections that are opened from now on.
    pub fn set_round_trip(&self, time: Duration) {
        self.log.lock().round_trip = time;
    }

    /// When the call left the wallet. Among calls that overlap, this errs on the late side.
    pub fn departure(&self, call: u64) -> Result<Instant> {
        self.log.lock().arrived.remove(&call).flatten().context("the backend never saw the call")
    }
}

/// A chat request, which the backend answers after `takes`.
pub fn request(call: u64, takes: Duration) -> String {
    crate::chat(&format!("{call} {}", takes.as_millis()))
}

async fn listen<F: Future<Output = Result<()>> + Send + 'static>(
    log: &Arc<Mutex<Log>>,
    serve: impl Fn(Arc<Mutex<Log>>, TcpStream) -> F + Send + 'static,
) -> Result<SocketAddr> {
    let (listener, log) = (TcpListener::bind("127.0.0.1:0").await?, log.clone());
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let _ = stream.set_nodelay(true);
            tokio::spawn(serve(log.clone(), stream));
        }
    });
    Ok(address)
}

async fn line(log: Arc<Mutex<Log>>, mut wallet: TcpStream, server: SocketAddr) -> Result<()> {
    let round_trip = log.lock().round_trip;
    // TCP's own handshake.
    sleep(round_trip).await;
    let mut server = TcpStream::connect(server).await?;
    server.set_nodelay(true)?;
    let ((from_wallet, to_wallet), (from_server, to_server)) = (wallet.split(), server.split());
    let from_wallet = InspectReader::new(from_wallet, |bytes: &[u8]| {
        if bytes.len() >= SPEND_BYTES {
            log.lock().sent = Some(Instant::now());
        }
    });
    let one_way = round_trip / 2;
    tokio::try_join!(delay(from_wallet, to_server, one_way), delay(from_server, to_wallet, one_way))
        .map(drop)
}

async fn backend(log: Arc<Mutex<Log>>, stream: TcpStream) -> Result<()> {
    let answer = service_fn(|request| answer(&log, request));
    Ok(hyper::server::conn::http1::Builder::new()
        .serve_connection(TokioIo::new(stream), answer)
        .await?)
}

async fn answer(log: &Mutex<Log>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
    let body = request.into_body().collect().await?.to_bytes();
    let body: Value = serde_json::from_slice(&body).unwrap_or_default();
    let prompt = body["messages"][0]["content"].as_str();
    if let Some((call, millis)) = prompt.and_then(|prompt| prompt.split_once(' ')) {
        let sent = log.lock().sent;
        log.lock().arrived.insert(call.parse()?, sent);
        sleep(Duration::from_millis(millis.parse()?)).await;
    }
    let choice =
        json!({"message": {"role": "assistant", "content": "Yes"}, "finish_reason": "stop"});
    let reply =
        json!({"choices": [choice], "usage": {"prompt_tokens": 20, "completion_tokens": 100}});
    Ok(Response::builder()
        .header("content-type", "application/json")
        .body(reply.to_string().into())?)
}
