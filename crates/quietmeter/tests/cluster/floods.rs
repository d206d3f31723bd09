//! Paid calls while an unpaid caller does its worst to a gateway of two threads, or to a relay.
//!
//! Each flood comes from one loopback address, and goes on until the paid calls are done.
//! `QUIETMETER_FLOOD=10` makes each ten times as large, against the default memory budget.

use crate::common;

use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use quietmeter::fetch;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::{Memory, Tls};
use quietmeter_lab::{CHAT, Lane, Terms, Testbed, chat, eventually};
use quietmeter_protocol::api::{
    PRICES_PATH, PROVING_KEY_PATH, REFUND_HEADER, REFUNDS_PATH, SEALED_PATH, SEALING_KEYS_PATH,
};
use quietmeter_protocol::{Element, Spend};
use quietmeter_seal::SealingKey;
use quietmeter_wallet::Request;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;

const MIB: usize = 1 << 20;
/// Where the paid calls come from.
const HERE: [u8; 4] = [127, 0, 0, 1];
const ELSEWHERE: [u8; 4] = [127, 0, 0, 2];
const PROOFS: &str = "quietmeter_gateway_proofs_total";
const PAYERS: usize = 4;

fn scale() -> usize {
    std::env::var("QUIETMETER_FLOOD").map_or(1, |times| times.parse().expect("a number"))
}

/// What each of a flood's connections does. One that is closed comes straight back.
#[derive(Clone, Copy, PartialEq)]
enum Habit {
    /// Sends its bytes once, and reads nothing.
    Holds,
    /// Sends them a byte at a time.
    Trickles,
    /// Sends them again and again, and reads whatever comes back.
    Repeats,
    /// Sends them and closes.
    Churns,
}

/// Runs on threads of its own, so that it does not hold up the test's paid calls. Dropping it ends it.
struct Flood {
    runtime: Option<Runtime>,
    /// How many times a connection has sent all its bytes, or been cut off.
    rounds: Arc<AtomicUsize>,
}

impl Flood {
    fn start(from: [u8; 4], to: SocketAddr, habit: Habit, senders: Vec<Bytes>) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let rounds = Arc::<AtomicUsize>::default();
        for bytes in senders {
            let rounds = rounds.clone();
            runtime.spawn(async move {
                loop {
                    _ = Self::connection(from.into(), to, habit, &bytes, &rounds).await;
                    rounds.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
        }
        Ok(Self { runtime: Some(runtime), rounds })
    }

    async fn connection(
        from: IpAddr,
        to: SocketAddr,
        habit: Habit,
        bytes: &[u8],
        rounds: &AtomicUsize,
    ) -> std::io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(64 << 10)?;
        socket.set_send_buffer_size(64 << 10)?;
        socket.bind((from, 0).into())?;
        let mut socket = socket.connect(to).await?;
        // A reset frees the port at once, and leaves none behind for other tests to lack.
        socket.set_zero_linger()?;
        socket.set_nodelay(true)?;
        let (mut replies, mut requests) = socket.split();
        let send = async {
            loop {
                for piece in bytes.chunks(if habit == Habit::Trickles { 1 } else { bytes.len() }) {
                    requests.write_all(piece).await?;
                    rounds.fetch_add(1, Relaxed);
                    tokio::task::yield_now().await;
                }
                match habit {
                    Habit::Repeats => {}
                    Habit::Churns => return Ok(()),
                    Habit::Holds | Habit::Trickles => std::future::pending().await,
                }
            }
        };
        let listen = async {
            match habit {
                Habit::Repeats => {
                    tokio::io::copy(&mut replies, &mut tokio::io::sink()).await.map(drop)
                }
                // It notices a close only while nothing else has come.
                _ if replies.peek(&mut [0]).await? == 0 => Ok(()),
                _ => std::future::pending().await,
            }
        };
        tokio::select! { sent = send => sent, heard = listen => heard }
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().expect("it is dropped once").shutdown_background();
    }
}

struct Siege {
    testbed: Testbed,
    lanes: Vec<Lane>,
    memory: usize,
    _program: tempfile::TempDir,
}

impl Siege {
    /// With room for `connections` callers.
    async fn start(connections: usize, shape: Shape) -> Result<Self> {
        quietmeter::process::raise_file_limit();
        let (scratch, binary) = (tempfile::tempdir()?, env!("CARGO_BIN_EXE_quietmeter"));
        let (program, files) = (scratch.path().join("limited"), 2 * connections + 1024);
        std::fs::write(
            &program,
            format!("#!/bin/sh\nulimit -n {files}\nexec '{binary}' \"$@\"\n"),
        )?;
        std::fs::set_permissions(&program, PermissionsExt::from_mode(0o700))?;
        let memory = Some(Memory::try_from("1GiB".to_owned()).unwrap()).filter(|_| scale() == 1);
        let shape = Shape { gateways: 1, relays: 0, threads: 2.try_into()?, memory, ..shape };
        let memory = memory.map_or(quietmeter_gateway::DEFAULT_MEMORY, Memory::bytes);
        let testbed = Testbed::start(Program::at(&program), shape).await?;
        let lanes = testbed.lanes(PAYERS).await?;
        common::until_gateways_are_current(&testbed).await?;
        Ok(Self { testbed, lanes, memory, _program: scratch })
    }

    async fn spend(&mut self, target: &str, body: &[u8]) -> Result<Spend> {
        let terms =
            Terms { head: self.testbed.head().await?, reserve: "10".parse()?, split: false };
        Ok(self.testbed.lanes(1).await?[0].spend(&self.testbed.mint, terms, target, body))
    }

    /// Every paid call must be served at its first try, some of them with a large body.
    async fn outlasts(
        &mut self,
        name: &str,
        from: [u8; 4],
        habit: Habit,
        senders: Vec<Bytes>,
    ) -> Result<()> {
        let node = self.testbed.process("gateway-0").node.clone();
        let count = senders.len();
        let flood = Flood::start(from, node.address.to_string().parse()?, habit, senders)?;
        eventually("the flood is under way", async || {
            Ok((flood.rounds.load(Relaxed) >= count).then_some(()))
        })
        .await?;

        let (testbed, began) = (&self.testbed, Instant::now());
        let terms = Terms { head: testbed.head().await?, reserve: "10".parse()?, split: false };
        let (url, calls) = (format!("{}{CHAT}", node.url()), 25 * scale());
        let pay = async |lane: &mut Lane| {
            for call in 0..calls {
                let body = chat("hello") + &" ".repeat(if call % 10 == 0 { 2 * MIB } else { 0 });
                let spend = lane.spend(&testbed.mint, terms, CHAT, body.as_bytes());
                let reply = fetch::pay(&url, &spend, &body).await?;
                ensure!(reply.status() == 200, "{:?}", reply.body());
                lane.redeem(&testbed.mint, &fetch::ticket(&reply)?)?;
            }
            Ok(())
        };
        try_join_all(self.lanes.iter_mut().map(pay)).await.with_context(|| name.to_owned())?;
        let each = began.elapsed() / calls as u32;
        assert_eq!(fetch::get(&format!("http://{}/readyz", node.admin)).await?.status(), 200);

        let peak = peak_memory(&mut self.testbed, "gateway-0")?;
        let rounds = flood.rounds.load(Relaxed);
        println!(
            "{name}: {} served, {each:.0?} each; {} MiB at most; {rounds} rounds",
            PAYERS * calls,
            peak / MIB
        );
        ensure!(peak <= self.memory, "{name}: the gateway took {} MiB", peak / MIB);
        Ok(())
    }
}

fn peak_memory(testbed: &mut Testbed, node: &str) -> Result<usize> {
    let pid = testbed.process(node).pid().context("it has died")?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(peak.context("no peak")?.trim().parse::<usize>()? << 10)
}

fn many(count: usize, bytes: impl Into<Bytes>) -> Vec<Bytes> {
    // One address has about 28,000 ports.
    vec![bytes.into(); (count * scale()).min(15_000)]
}

fn get(target: &str) -> String {
    format!("GET {target} HTTP/1.1\r\n\r\n")
}

fn head(target: &str, length: usize, spend: Option<&Spend>) -> String {
    let spend = spend.map(|it| format!("authorization: {}\r\n", it.to_authorization()));
    let rest = format!("content-type: application/json\r\ncontent-length: {length}\r\n\r\n");
    format!("POST {target} HTTP/1.1\r\n{}{rest}", spend.unwrap_or_default())
}

#[tokio::test]
async fn bodies_that_are_held_give_way_even_to_their_own_address() -> Result<()> {
    let mut siege = Siege::start(2000, Shape::default()).await?;
    let string = format!("\"{}\"", "\x7f".repeat(32 * MIB - 2));
    let whole = head(CHAT, string.len(), None) + &string;
    siege.outlasts("unread refusals", HERE, Habit::Holds, many(17, whole)).await?;
    // With a spend, so that only their stall tells them from the paid calls.
    let short = head(CHAT, string.len(), Some(&siege.spend(CHAT, b"").await?)) + &string[1..];
    siege.outlasts("uploads one byte short", HERE, Habit::Holds, many(33, short)).await?;
    let small = head(CHAT, 500_000, None) + &" ".repeat(499_999);
    siege.outlasts("smaller uploads", HERE, Habit::Holds, many(1500, small)).await
}

#[tokio::test]
async fn connections_that_are_held_give_way_even_to_their_own_address() -> Result<()> {
    let mut siege = Siege::start(1000 * scale().min(9), Shape::default()).await?;
    let alone = head(CHAT, 99, Some(&siege.spend(CHAT, b"").await?));
    siege.outlasts("heads alone", HERE, Habit::Holds, many(2000, alone)).await?;
    siege.outlasts("half heads", HERE, Habit::Holds, many(2000, "POST / HT")).await?;
    siege.outlasts("unread keys", HERE, Habit::Holds, many(1100, get(PROVING_KEY_PATH))).await?;
    let long = format!("GET /{}", "a".repeat(16_000));
    siege.outlasts("trickled heads", ELSEWHERE, Habit::Trickles, many(1100, long)).await?;
    siege.outlasts("new connections", ELSEWHERE, Habit::Churns, many(500, get(PRICES_PATH))).await
}

#[tokio::test]
async fn unpaid_requests_and_false_proofs_wait_behind_paid_calls() -> Result<()> {
    let mut siege = Siege::start(3000 * scale().min(3), Shape::default()).await?;
    siege.outlasts("prices", HERE, Habit::Repeats, many(100, get(PRICES_PATH).repeat(500))).await?;
    let look_up =
        |_| get(&format!("{REFUNDS_PATH}{}?epoch=1", Element::truncating(rand::random())));
    let look_ups: String = (0..200).map(look_up).collect();
    siege.outlasts("look-ups", HERE, Habit::Repeats, many(1200, look_ups)).await?;
    let body = chat("hello");
    let request = head(CHAT, body.len(), Some(&siege.spend(CHAT, body.as_bytes()).await?)) + &body;
    let altered = request.replace("hello", "hullo").repeat(20);
    siege.outlasts("false proofs", ELSEWHERE, Habit::Repeats, many(2500, altered)).await?;
    siege.outlasts("one proof", ELSEWHERE, Habit::Repeats, many(1000, request.repeat(20))).await?;
    let trailers = "POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n".to_owned();
    siege
        .outlasts("trailers", HERE, Habit::Repeats, many(20, trailers + &"a: b\r\n".repeat(MIB)))
        .await
}

#[tokio::test]
async fn more_connections_than_the_kernel_can_queue_keep_nobody_out() -> Result<()> {
    let mut siege = Siege::start(500, Shape::default()).await?;
    let alone = head(CHAT, 99, Some(&siege.spend(CHAT, b"").await?));
    siege.outlasts("a rush", ELSEWHERE, Habit::Holds, many(9000, alone)).await
}

#[tokio::test]
async fn false_proofs_leave_room_for_paid_calls_from_their_own_address() -> Result<()> {
    let mut siege = Siege::start(3000 * scale().min(3), Shape::default()).await?;
    let body = chat("hello");
    let request = head(CHAT, body.len(), Some(&siege.spend(CHAT, body.as_bytes()).await?)) + &body;
    let senders = many(2500, request.replace("hello", "hullo").repeat(20));
    let senders = senders[..senders.len().min(5000)].to_vec();
    let (count, node) = (senders.len(), &siege.testbed.process("gateway-0").node);
    let _flood = Flood::start(HERE, node.address.to_string().parse()?, Habit::Repeats, senders)?;
    // Until its first proof is found false, a connection of the flood is like any other.
    let proofs = async || siege.testbed.metric("gateway-0", PROOFS).await;
    eventually("each has tried", async || {
        Ok((proofs().await? > count as f64 + 500.0).then_some(()))
    })
    .await?;
    siege.outlasts("false proofs", HERE, Habit::Repeats, Vec::new()).await
}

/// An HTTP/2 connection's greeting, and then frames of one kind.
fn frames(kind: u8, flags: u8, streams: impl Iterator<Item = u32>, payload: &[u8]) -> Vec<u8> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    streams.for_each(|stream| bytes.extend(frame(kind, flags, stream, payload)));
    bytes
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A field in HPACK, which is neither packed nor remembered.
fn field(name: &str, value: &str) -> Vec<u8> {
    let text = |text: &str| match text.len().checked_sub(127) {
        None => [&[text.len() as u8], text.as_bytes()].concat(),
        Some(more) => [&[127, more as u8 | 128, (more >> 7) as u8], text.as_bytes()].concat(),
    };
    [vec![0], text(name), text(value)].concat()
}

/// A connection that takes no byte of any reply, with so many of one request.
fn unread_requests(count: u32, head: &[u8], body: &[u8], ends: bool) -> Vec<u8> {
    let mut bytes = frames(4, 0, [0].into_iter(), &[0, 4, 0, 0, 0, 0]);
    for stream in (0..count).map(|number| 2 * number + 1) {
        bytes.extend(frame(1, 4, stream, head));
        body.chunks(16 << 10).for_each(|it| bytes.extend(frame(0, ends.into(), stream, it)));
    }
    bytes
}

#[tokio::test]
async fn bodies_heads_and_sealed_replies_that_wait_in_http2_count_against_memory() -> Result<()> {
    let mut siege = Siege::start(2000, Shape::default()).await?;
    let post = |path: &str| [&[0x83, 0x86][..], &field(":path", path)].concat();
    let url = format!("{}{SEALING_KEYS_PATH}", siege.testbed.gateways()[0]);
    let (document, deployment) =
        (fetch::get(&url).await?, &siege.testbed.operator.cluster.deployment);
    let key = SealingKey::verify(document.body(), &deployment.id(), &deployment.head_key)?;

    let sealed = key.seal("GET", PROVING_KEY_PATH, [], b"").0;
    let downloads = unread_requests(1000, &post(SEALED_PATH), &sealed, true);
    let too_long = [post(CHAT), field("content-length", "99999999999")].concat();
    let refused = unread_requests(200, &too_long, &[0; 255 << 10], false);
    let long = [post(CHAT), field("x-a", &"a".repeat(16_000))].concat();
    let heads = unread_requests(4000, &long, &[], false);
    for (name, bytes) in
        [("sealed downloads", downloads), ("refused bodies", refused), ("long heads", heads)]
    {
        siege.outlasts(name, ELSEWHERE, Habit::Holds, many(30, bytes)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn streams_and_frames_of_http2_give_way_as_connections_do() -> Result<()> {
    const HEADERS: u8 = 1;
    const PRIORITY: u8 = 2;
    // `:method`, `:scheme` and `:path` from HPACK's static table.
    const GET: &[u8] = &[0x82, 0x86, 0x84];
    const POST: &[u8] = &[0x83, 0x86, 0x84];
    let mut siege = Siege::start(2000, Shape::default()).await?;
    let streams = |count: u32| (0..count).map(|number| 2 * number + 1);
    let open = frames(HEADERS, 4, streams(16_000), POST);
    siege.outlasts("open streams", ELSEWHERE, Habit::Holds, many(50, open)).await?;
    let whole = frames(HEADERS, 5, streams(200_000), GET);
    siege.outlasts("unpaid streams", ELSEWHERE, Habit::Repeats, many(50, whole)).await?;
    let idle = frames(PRIORITY, 0, streams(1_000_000), &[0; 5]);
    siege.outlasts("idle frames", ELSEWHERE, Habit::Repeats, many(200, idle)).await
}

#[tokio::test]
async fn calls_on_a_shared_connection_are_refused_unspent_once_descriptors_run_out() -> Result<()> {
    const ROOM: usize = 512;
    const EXCESS: usize = 20;
    let mut siege = Siege::start(ROOM, Shape::default()).await?;
    let (mut lanes, body) = (siege.testbed.lanes(ROOM + EXCESS).await?, chat("[sim delay=600s]"));
    let address = siege.testbed.process("gateway-0").node.address.to_string();
    let (sender, connection) =
        h2::client::handshake(tokio::net::TcpStream::connect(address).await?).await?;
    tokio::spawn(connection);
    let mut replies = FuturesUnordered::new();
    for lane in &mut lanes {
        let spend = siege.testbed.spend(lane, &body).await?.to_authorization();
        let request =
            http::Request::post(format!("http://gateway{CHAT}")).header("authorization", spend);
        let request = request.header("content-type", "application/json").body(())?;
        let (reply, mut upload) = sender.clone().ready().await?.send_request(request, false)?;
        upload.send_data(body.clone().into(), true)?;
        replies.push(reply);
        // A few at a time, so that no queue of proofs refuses any.
        if replies.len() % 64 == 0 {
            let are_running = async || {
                Ok((siege.testbed.all_runs().await? as usize >= replies.len()).then_some(()))
            };
            eventually("the calls are running", are_running).await?;
        }
    }
    for _ in 0..EXCESS {
        let reply = tokio::time::timeout(Duration::from_secs(60), replies.next()).await?;
        let reply = reply.context("no reply")??;
        ensure!(reply.status() == 503 && !reply.headers().contains_key(REFUND_HEADER), "{reply:?}");
    }
    assert_eq!(siege.testbed.all_runs().await? as usize, ROOM);
    Ok(())
}

#[tokio::test]
async fn a_relay_keeps_within_its_memory_however_many_addresses_fill_it() -> Result<()> {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    quietmeter::process::raise_file_limit();
    let memory = Memory::try_from("512MiB".to_owned()).unwrap();
    let mut testbed = common::start(Shape { memory: Some(memory), ..Shape::default() }).await;
    let wallet = testbed.wallet("w", "1").await?;
    let relay = testbed.process("relay-0").node.address.to_string().parse()?;
    // A page that is never read, and a body that the relay has no use for.
    let path =
        [&[0x82, 0x86, 4, PROVING_KEY_PATH.len() as u8], PROVING_KEY_PATH.as_bytes()].concat();
    let streams = || (0..64).map(|number| 2 * number + 1);
    let body = streams().flat_map(|stream| std::iter::repeat_n(stream, 1000));
    let greeting = frames(0, 0, [].into_iter(), &[]).len();
    let unwanted =
        [&frames(HEADERS, 4, streams(), &path), &frames(DATA, 0, body, &[0; 250])[greeting..]];
    let evictions = "quietmeter_relay_evictions_total{paid=\"false\"}";
    for (name, senders) in [
        ("unwanted bodies", many(16, unwanted.concat())),
        ("unread keys", many(200, get(PROVING_KEY_PATH))),
    ] {
        let before = testbed.metric("relay-0", evictions).await?;
        let flood = |last| Flood::start([127, 0, 1, last], relay, Habit::Holds, senders.clone());
        let _floods = (1..=8).map(flood).collect::<Result<Vec<_>>>()?;
        let is_short = async || {
            Ok((testbed.metric("relay-0", evictions).await? > before + 50.0).then_some(()))
        };
        eventually("memory is short", is_short).await?;
        for _ in 0..5 {
            let mut answer = wallet.call(&Request::post(CHAT, chat("hello"))?).await?;
            ensure!(answer.status == 200 && !answer.bytes().await?.is_empty(), "{name}");
            answer.receipt().await?;
        }
        let peak = peak_memory(&mut testbed, "relay-0")?;
        println!("{name}: {} MiB at most", peak / MIB);
        ensure!(peak <= memory.bytes(), "{name}: the relay took {} MiB", peak / MIB);
    }
    Ok(())
}

#[tokio::test]
async fn what_tls_holds_for_a_stalled_caller_is_counted() -> Result<()> {
    const CALLERS: usize = 300;
    quietmeter::process::raise_file_limit();
    let (keys, made) = (tempfile::tempdir()?, rcgen::generate_simple_self_signed(["a".into()])?);
    let tls = Tls { chain: keys.path().join("chain"), key: keys.path().join("key") };
    std::fs::write(&tls.chain, made.cert.pem())?;
    std::fs::write(&tls.key, made.signing_key.serialize_pem())?;
    let mut testbed = common::start(Shape { tls: Some(tls), ..Shape::default() }).await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone())?;
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into());
    let config = config.with_safe_default_protocol_versions()?;
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));

    let half_a_record = [&[23, 3, 3, 64, 0][..], &[0; 16_000]].concat();
    let (download, greeting) = (get(PROVING_KEY_PATH), frames(0, 0, [].into_iter(), &[]));
    // With about what each such caller was measured to take.
    for (role, text, raw, kib) in [
        ("gateway", download.as_bytes(), &[][..], 100),
        ("gateway", head(CHAT, 99, None).as_bytes(), &half_a_record, 44),
        ("relay", &greeting, &half_a_record, 44),
    ] {
        let (node, gauge) = (format!("{role}-0"), format!("quietmeter_{role}_held_bytes"));
        let address = testbed.process(&node).node.address.to_string().parse()?;
        let held = async || testbed.metric(&node, &gauge).await.map(|it| it as usize);
        let before = eventually("it shows what it holds", async || Ok(held().await.ok())).await?;
        let mut callers = Vec::new();
        for _ in 0..CALLERS {
            let socket = TcpSocket::new_v4()?;
            socket.set_recv_buffer_size(4 << 10)?;
            let mut tls =
                connector.connect("a".try_into()?, socket.connect(address).await?).await?;
            tls.write_all(text).await?;
            tls.get_mut().0.write_all(raw).await?;
            callers.push(tls);
        }
        let least = before + CALLERS * (kib << 10);
        eventually("all is counted", async || Ok((held().await? >= least).then_some(()))).await?;
        drop(callers);
        let most = before + CALLERS * (16 << 10);
        eventually("it is given back", async || Ok((held().await? < most).then_some(()))).await?;
    }
    Ok(())
}

#[tokio::test]
async fn callers_may_hold_only_half_of_what_the_deposit_tree_leaves() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let tree = 40 * testbed.head().await?.size as usize;
    for role in ["gateway", "relay"] {
        let (node, gauge) = (format!("{role}-0"), format!("quietmeter_{role}_held_bytes_limit"));
        let half = (quietmeter_gateway::DEFAULT_MEMORY - tree) / 2;
        let is_half = |limit: f64| (half - 8..=half).contains(&(limit as usize));
        let shows_it = async || Ok(is_half(testbed.metric(&node, &gauge).await?).then_some(()));
        eventually("the tree is set aside", shows_it).await?;
    }
    Ok(())
}

/// Answers an embedding with 78 MiB, and anything else with a few bytes.
async fn generous_backend() -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let usage = r#"{"choices":[{}],"usage":{"prompt_tokens":1,"completion_tokens":1}}"#;
    let long = Bytes::from(usage.to_owned() + &" ".repeat(78 * MIB));
    let answer = move |socket, long: Bytes| async move {
        let (mut socket, mut head) = (BufReader::new(socket), String::new());
        while socket.read_line(&mut head).await? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        socket.read_exact(&mut vec![0; length.unwrap_or("0").parse()?]).await?;
        let body = if head.contains("embeddings") { &long } else { usage.as_bytes() };
        let head = format!(
            "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        socket.write_all(head.as_bytes()).await?;
        anyhow::Ok(socket.write_all(body).await?)
    };
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(socket, long.clone()));
        }
    });
    Ok(url)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_replies_that_are_paid_for_and_never_read_give_way() -> Result<()> {
    let shape = Shape { backend_url: Some(generous_backend().await?), ..Shape::default() };
    let mut siege = Siege::start(2000, shape).await?;
    let (target, body) = ("/v1/embeddings", r#"{"model":"sim","input":"a"}"#);
    let mut lanes = siege.testbed.lanes(40 * scale() + 1).await?;
    let terms = Terms { head: siege.testbed.head().await?, reserve: "10".parse()?, split: false };
    let spend = |lane: &mut Lane| lane.spend(&siege.testbed.mint, terms, target, body.as_bytes());
    let mut spends: Vec<_> = lanes.iter_mut().map(spend).collect();
    let (honest, url) = (spends.remove(0), format!("{}{target}", siege.testbed.gateways()[0]));
    let requests = spends.iter().map(|it| (head(target, body.len(), Some(it)) + body).into());
    let address = siege.testbed.process("gateway-0").node.address.to_string().parse()?;
    let _hoarders = Flood::start(ELSEWHERE, address, Habit::Holds, requests.collect())?;
    let evictions = "quietmeter_gateway_evictions_total{paid=\"true\"}";
    let is_short =
        async || Ok((siege.testbed.metric("gateway-0", evictions).await? > 0.0).then_some(()));
    eventually("memory is short", is_short).await?;
    assert!(fetch::pay(&url, &honest, body).await?.body().len() > 78 * MIB);
    siege.outlasts("unread replies", ELSEWHERE, Habit::Holds, Vec::new()).await
}
