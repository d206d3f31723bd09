//! `quietmeter-lab streams`: what an open stream and each of its events cost a gateway, beside nginx.
//!
//! Each proxy is started afresh with one worker, in front of the same simulated backend. Its CPU time
//! and memory come from `/proc`, while all streams are open and none is starting or ending.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::{Request, header};
use http_body_util::{BodyExt, Full};
use quietmeter::local::{Program, Server, Shape};
use quietmeter_deploy::{Address, Node, files};
use quietmeter_protocol::api::REFUND_COMMENT;
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, sleep_until};

use crate::bench::self_signed;
use crate::caller::Route;
use crate::{CHAT, Lane, Terms, Testbed, eventually};

/// Slow enough for one nginx worker to open them while it serves the others.
const OPENED_PER_SECOND: f64 = 1000.0;
/// Keeps the measured window clear of the last stream's start and the first stream's end.
const MARGIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Each takes two of a proxy's file descriptors
    #[arg(long, value_name = "N", default_value_t = 9000)]
    streams: usize,
    /// The time between two events of one stream
    #[arg(long, value_name = "D", default_value = "500ms", value_parser = humantime::parse_duration)]
    pace: Duration,
    #[arg(long, value_name = "D", default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, value_name = "N", default_value_t = 3)]
    repeats: usize,
    /// Serve TLS to the callers
    #[arg(long)]
    tls: bool,
    /// Also measure this plain proxy, which is given its own address and the backend's
    #[arg(long, value_name = "PROGRAM", conflicts_with = "tls")]
    peer: Option<PathBuf>,
}

pub fn run(args: Args, program: Program) -> Result<()> {
    ensure!(args.streams > 0 && !args.pace.is_zero(), "--streams and --pace must be above 0");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, args.compare(program))
}

impl Args {
    async fn compare(&self, program: Program) -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let tls = self.tls.then(|| self_signed(scratch.path())).transpose()?;
        let shape = Shape {
            gateways: 1,
            tls,
            threads: 1.try_into()?,
            server: Server::Other,
            ..Shape::default()
        };
        let mut testbed = Testbed::start(program, shape).await?;
        let mut lanes = testbed.lanes(self.streams).await?;
        let gateway = testbed.process("gateway-0").node.clone();
        let backend = testbed.process("backend-0").node.address.to_string();
        let key =
            quietmeter_deploy::Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?
                .backend_key()?
                .unwrap_or_default();
        let port = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let other = Node { address: Address::loopback(port), ..gateway.clone() };
        let settings = scratch.path().join("nginx.conf");
        files::write(&settings, self.nginx_settings(&other, &backend))?;
        let mut peers = vec![("nginx", Command::new("nginx"))];
        peers[0].1.args(["-e", "stderr", "-p"]).arg(scratch.path()).arg("-c").arg(&settings);
        if let Some(program) = &self.peer {
            peers.push(("peer", Command::new(program)));
            peers[1].1.args([&other.address.to_string(), &backend]);
        }

        println!("proxy    events/s  µs/event  KiB/stream");
        for _ in 0..self.repeats {
            let process = testbed.process("gateway-0");
            process.kill();
            process.start()?;
            let pid = process.pid().context("the gateway did not start")?;
            testbed.until_healthy().await?;
            let terms = Terms { head: testbed.head().await?, reserve: "1".parse()?, split: false };
            let pay = |lane: &mut Lane, body: &str| {
                lane.spend(&testbed.mint, terms, CHAT, body.as_bytes()).to_authorization()
            };
            let calls = lanes.iter_mut().map(|lane| (lane, self.body()));
            let calls = calls.map(|(lane, body)| (pay(lane, &body), body)).collect();
            let tickets = self.measure("gateway", pid, &gateway, calls).await?;
            for (lane, ticket) in lanes.iter_mut().zip(tickets) {
                lane.redeem(&testbed.mint, &ticket.context("a stream has no ticket")?.parse()?)?;
            }
            for (name, command) in &mut peers {
                let mut child =
                    start(command, &other).await.with_context(|| format!("cannot run {name}"))?;
                let calls = (0..self.streams).map(|_| (format!("Bearer {key}"), self.body()));
                self.measure(name, child.id().context("it has exited")?, &other, calls.collect())
                    .await?;
                child.kill().await?;
            }
        }
        Ok(())
    }

    fn opening_time(&self) -> Duration {
        Duration::from_secs_f64(self.streams as f64 / OPENED_PER_SECOND)
    }

    /// Leaves usage out, so the gateway also has to ask for it and take it out of every event.
    fn body(&self) -> String {
        let tokens =
            (self.opening_time() + self.duration + MARGIN * 2).div_duration_f64(self.pace) as u64;
        let (pace, fresh) = (self.pace.as_micros(), rand::random::<u64>());
        let prompt = format!("{fresh:01000} [sim tokens={tokens} pace={pace}us]");
        let messages = [json!({"role": "user", "content": prompt})];
        json!({"model": "sim", "stream": true, "max_tokens": tokens, "messages": messages})
            .to_string()
    }

    /// Streams each `(authorization, body)`, checks the answers, and returns any refund tickets.
    async fn measure(
        &self,
        name: &str,
        pid: u32,
        proxy: &Node,
        calls: Vec<(String, String)>,
    ) -> Result<Vec<Option<String>>> {
        let (route, events, opened) = (&Route::to(proxy)?, &Cell::new(0), &Cell::new(0));
        let (idle, begun) = (resident_kib(pid)?, Instant::now());
        let streams = calls.iter().enumerate().map(async |(index, (authorization, body))| {
            sleep_until(begun + Duration::from_secs_f64(index as f64 / OPENED_PER_SECOND)).await;
            let request = Request::post(CHAT)
                .header(header::HOST, "localhost")
                .header(header::AUTHORIZATION, authorization)
                .header(header::CONTENT_TYPE, "application/json")
                .body(Full::new(Bytes::from(body.clone())))?;
            let reply = route.connect().await?.send_request(request).await?;
            ensure!(reply.status() == 200, "{name} answered {}", reply.status());
            opened.set(opened.get() + 1);
            let (mut reply, mut stream) = (reply.into_body(), String::new());
            while let Some(frame) = reply.frame().await {
                let data = frame?.into_data().unwrap_or_default();
                let text = str::from_utf8(&data)?;
                events.set(events.get() + text.matches("\n\n").count());
                stream += text;
            }
            Ok(stream)
        });
        let watch = async {
            sleep_until(begun + self.opening_time() + MARGIN).await;
            ensure!(opened.get() == self.streams, "void: the streams did not open in time");
            let (cpu, relayed, from) = (cpu_nanos(pid)?, events.get(), Instant::now());
            sleep(self.duration).await;
            let (cpu, relayed) = ((cpu_nanos(pid)? - cpu) as f64, (events.get() - relayed) as f64);
            let memory = resident_kib(pid)?.saturating_sub(idle) as f64 / self.streams as f64;
            let rate = relayed / from.elapsed().as_secs_f64();
            Ok(format!("{name:8} {rate:8.0}  {:8.2}  {memory:10.1}", cpu / relayed / 1e3))
        };
        let (streams, line) = tokio::try_join!(try_join_all(streams), watch)?;
        let tickets = calls.iter().zip(&streams).map(|((_, body), stream)| check(body, stream));
        let tickets = tickets.collect::<Result<_>>()?;
        println!("{line}");
        Ok(tickets)
    }

    /// A single process that passes each event on at once, as for any event stream.
    fn nginx_settings(&self, proxy: &Node, backend: &str) -> String {
        // Once fewer than a sixteenth of its connections are free, nginx closes new ones.
        let (address, connections) = (&proxy.address, self.streams * 3);
        let listen = proxy.tls.as_ref().map_or(format!("listen {address} backlog=4096;"), |tls| {
            let (chain, key) = (tls.chain.display(), tls.key.display());
            format!(
                "listen {address} ssl backlog=4096; ssl_protocols TLSv1.3; ssl_ecdh_curve X25519;
                ssl_certificate {chain}; ssl_certificate_key {key};"
            )
        });
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = temporary.map(|kind| format!("{kind}_temp_path .;")).concat();
        format!(
            "daemon off; master_process off; pid nginx.pid;
            events {{ worker_connections {connections}; multi_accept on; }}
            http {{ access_log off; {temporary} server {{ {listen} location / {{
                proxy_pass http://{backend}; proxy_http_version 1.1; proxy_buffering off;
            }} }} }}"
        )
    }
}

async fn start(command: &mut Command, proxy: &Node) -> Result<Child> {
    let mut child = command.stdin(Stdio::null()).kill_on_drop(true).spawn()?;
    eventually("it listens", async || {
        ensure!(child.try_wait()?.is_none(), "it exited");
        Ok(tokio::net::TcpStream::connect(proxy.address.to_string()).await.ok())
    })
    .await?;
    Ok(child)
}

/// The stream's refund ticket, if it has one, once its text has matched the backend's.
fn check(body: &str, stream: &str) -> Result<Option<String>> {
    let mut text = String::new();
    for data in stream.lines().filter_map(|line| line.strip_prefix("data: ")) {
        let event = serde_json::from_str::<Value>(data).unwrap_or_default();
        text += event["choices"][0]["delta"]["content"].as_str().unwrap_or_default();
    }
    let expected =
        quietmeter_simulated_backend::expected(CHAT, body.as_bytes(), &Default::default());
    ensure!(expected.is_ok_and(|expected| expected.text == text), "an answer is wrong");
    Ok(stream.lines().find_map(|line| line.strip_prefix(REFUND_COMMENT)).map(String::from))
}

/// Of all the process's threads.
fn cpu_nanos(pid: u32) -> Result<u64> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?;
    threads.map(|thread| first_number(&files::read_text(&thread?.path().join("schedstat"))?)).sum()
}

pub(crate) fn resident_kib(pid: u32) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    first_number(status.split_once("VmRSS:").context("the process has no memory")?.1)
}

fn first_number(text: &str) -> Result<u64> {
    Ok(text.split_whitespace().next().unwrap_or_default().parse()?)
}
