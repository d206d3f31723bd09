//! Store processes that are killed, paused, wiped, rolled back and moved while calls are paid.

use crate::common;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter::operator::NodeState;
use quietmeter_deploy::{Credit, NodeRole, Store};
use quietmeter_lab::{CHAT, Lane, Mint, Terms, Testbed, chat, eventually};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{RefundTicket, Spend};
use quietmeter_testkit::copy_dir;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const LANES: usize = 12;

/// Something that happens to a dead node's directory.
type Harm<'a> = &'a dyn Fn(&Path) -> Result<()>;

type Heads = tokio::sync::watch::Receiver<Arc<quietmeter_ledger_client::Window>>;

struct Paid {
    spend: Spend,
    ticket: RefundTicket,
    charge: u128,
    /// Answers without a ticket that came first.
    refusals: usize,
}

/// Lanes that pay, each retrying as a wallet would, until they are stopped.
struct Traffic {
    lanes: JoinSet<Result<Vec<Paid>>>,
    paid: Arc<AtomicUsize>,
    stop: CancellationToken,
}

impl Traffic {
    async fn start(testbed: &Testbed) -> Result<Self> {
        let (mut tasks, paid, stop) = (JoinSet::new(), Arc::default(), CancellationToken::new());
        let (lanes, gateways) = (testbed.lanes(LANES).await?, testbed.gateways());
        // Otherwise a `root_unknown` from before any fault would count as a refusal.
        common::until_gateways_are_current(testbed).await?;
        let heads = testbed.operator.ledger.watch_heads(&testbed.operator.cluster.deployment).await;
        for (mut lane, gateway) in lanes.into_iter().zip(gateways.iter().cycle()) {
            let (mint, url) = (testbed.mint.clone(), format!("{gateway}{CHAT}"));
            let (paid, stop): (Arc<AtomicUsize>, _) = (Arc::clone(&paid), stop.clone());
            let heads = heads.clone();
            tasks.spawn(async move {
                let mut calls = Vec::new();
                while !stop.is_cancelled() {
                    calls.push(pay(&mut lane, &mint, &heads, &url).await?);
                    paid.fetch_add(1, Ordering::Relaxed);
                    tokio::time::sleep(Duration::from_millis(40)).await;
                }
                Ok(calls)
            });
        }
        let traffic = Self { lanes: tasks, paid, stop };
        traffic.pays(100).await?;
        Ok(traffic)
    }

    async fn pays(&self, more: usize) -> Result<()> {
        let paid = || self.paid.load(Ordering::Relaxed);
        let goal = paid() + more;
        eventually("more calls are paid", async || Ok((paid() >= goal).then_some(()))).await
    }

    /// Stops, replays every spend, and checks the backend's count and the audit. Returns how many
    /// refusals there were along the way.
    async fn check(self, testbed: &Testbed) -> Result<usize> {
        self.stop.cancel();
        let lanes: Vec<_> = self.lanes.join_all().await.into_iter().collect::<Result<_>>()?;
        let calls: Vec<Paid> = lanes.into_iter().flatten().collect();
        let (runs, gateway) = (testbed.all_runs().await?, &testbed.gateways()[0]);
        let charged = calls.iter().filter(|call| call.charge > 0).count();
        assert!((charged..=calls.len()).contains(&(runs as usize)), "{runs} runs for {charged}");

        let replay = async |call: &Paid| {
            match testbed.settle(gateway, &call.spend, &chat("hi")).await {
                Ok(ticket) => assert_eq!(ticket, call.ticket),
                Err(refusal) => {
                    let age = testbed.head().await?.epoch - call.spend.claim.epoch;
                    let is_pruned = age > testbed.operator.cluster.deployment.lifetime();
                    ensure!(is_pruned && refusal.to_string().contains("too old to know"), refusal);
                }
            }
            anyhow::Ok(())
        };
        stream::iter(&calls).map(replay).buffer_unordered(32).try_collect::<()>().await?;
        assert_eq!(testbed.all_runs().await?, runs, "a replay ran the backend");

        let audit = testbed.operator.audit().await?;
        let charged: u128 = calls.iter().map(|call| call.charge).sum();
        assert_eq!((audit.spends, audit.charged), (calls.len() as u64, charged));
        Ok(calls.iter().map(|call| call.refusals).sum())
    }
}

async fn pay(lane: &mut Lane, mint: &Mint, heads: &Heads, url: &str) -> Result<Paid> {
    let body = chat("hi");
    let reserve = "1".parse()?;
    let prove = |lane: &mut Lane| {
        let terms = Terms { head: *heads.borrow().newest(), reserve, split: false };
        lane.spend(mint, terms, CHAT, body.as_bytes())
    };
    let (mut spend, mut was_served) = (prove(lane), false);
    for refusals in 0..1000 {
        let reply = fetch::pay(url, &spend, &body).await?;
        let is_served = reply.status().is_success();
        ensure!(!(is_served && was_served), "one spend was served twice");
        was_served |= is_served;
        if let Ok(ticket) = fetch::ticket(&reply) {
            let charge = lane.redeem(mint, &ticket)?.charge.nanos().into();
            return Ok(Paid { spend, ticket, charge, refusals });
        }
        match fetch::refusal(&reply) {
            // The majority was lost between claim and settlement. Asking again must get the ticket.
            None if is_served => {}
            Some(Code::StaleRoot) if !was_served => spend = prove(lane),
            Some(code) if code.retryable() => {}
            _ => anyhow::bail!("{}", String::from_utf8_lossy(reply.body())),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    anyhow::bail!("a spend never got its ticket")
}

/// Kills the node, lets `harm` at its data, and waits for nothing but `status`.
async fn restart(testbed: &mut Testbed, name: &str, harm: Harm<'_>) -> Result<()> {
    let process = testbed.process(name);
    process.kill();
    harm(&process.data_dir)?;
    process.start()?;
    testbed.until_healthy().await
}

fn node_command(testbed: &Testbed, verb: &str, name: &str) -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    let output =
        command.args(["node", verb, name, "--cluster"]).arg(testbed.directory()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn until_seatless(testbed: &Testbed, name: &str) -> Result<()> {
    eventually("its seats have moved", async || {
        let map = testbed.operator.ledger.status().await?.map;
        let node = map.node_named(name).context("no such node")?;
        let filled = map.shards().all(|(_, shard)| shard.is_caught_up());
        Ok((filled && map.shards_of(node).count() == 0).then_some(()))
    })
    .await
}

async fn until_positive(testbed: &Testbed, node: &str, name: &str) -> Result<()> {
    let is_positive = async || Ok((testbed.metric(node, name).await? > 0.0).then_some(()));
    eventually(&format!("{node} shows {name}"), is_positive).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_replica_in_turn_comes_back_old_and_then_empty() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    let backup = |dir: &Path| dir.with_extension("backup");
    let harms: [Harm; 3] = [
        &|dir| Ok(copy_dir(dir, &backup(dir))?),
        &|dir| Ok(copy_dir(&backup(dir), dir)?),
        &|dir| Ok(fs::remove_dir_all(dir)?),
    ];
    for harm in harms {
        for name in ["store-0", "store-1", "store-2"] {
            restart(&mut testbed, name, harm).await?;
        }
        traffic.pays(100).await?;
    }
    traffic.check(&testbed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_or_killed_node_refuses_no_call() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    testbed.process("store-0").signal(Signal::STOP);
    // Long enough for the gateways to give its links up.
    traffic.pays(1000).await?;
    testbed.process("store-0").signal(Signal::CONT);
    traffic.pays(400).await?;
    testbed.until_healthy().await?;
    testbed.process("store-1").kill();
    traffic.pays(200).await?;
    assert_eq!(traffic.check(&testbed).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_stores_and_the_ledger_die_at_once() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    for _ in 0..2 {
        let holds_state = |role| matches!(role, NodeRole::Store | NodeRole::Ledger);
        let mut nodes: Vec<_> =
            testbed.processes.iter_mut().filter(|process| holds_state(process.node.role)).collect();
        nodes.iter_mut().for_each(|process| process.kill());
        nodes.iter_mut().try_for_each(|process| process.start())?;
        testbed.until_healthy().await?;
        traffic.pays(100).await?;
    }
    traffic.check(&testbed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rejoin_copies_what_was_missed_and_not_the_shard() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    traffic.pays(2500).await?;
    let before = traffic.paid.load(Ordering::Relaxed);
    // A restart reads the open batch again (O4), and at this rate none would close for minutes.
    let close_batch = |dir: &Path| {
        let config =
            quietmeter_disk::Config { batch_records: 1, ..quietmeter_disk::Config::new(dir) };
        Ok(quietmeter_disk::Disk::open(config, Arc::new(|| ()))?.stop()?)
    };
    for store in ["store-1", "store-2", "store-0"] {
        restart(&mut testbed, store, &close_batch).await?;
    }
    restart(&mut testbed, "store-0", &|_| Ok(())).await?;
    let copied = testbed.metric("store-0", "quietmeter_store_copied_records_total").await?;
    // Each of two sources sends what is new since the end of its last batch.
    let since = traffic.paid.load(Ordering::Relaxed) - before;
    assert!((copied as usize) < 2 * since + before * 3 / 4, "{copied} after {before} and {since}");
    traffic.check(&testbed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_are_added_drained_and_replaced_unasked() -> Result<()> {
    let store = Store { replace_after: Duration::from_secs(8), ..Store::default() };
    let mut testbed = common::start(Shape { store, ..Shape::default() }).await;
    let traffic = Traffic::start(&testbed).await?;
    for _ in 0..2 {
        let name = testbed.grow(NodeRole::Store)?;
        node_command(&testbed, "add", &name)?;
    }
    node_command(&testbed, "drain", "store-0")?;
    until_seatless(&testbed, "store-0").await?;
    testbed.process("store-0").kill();
    testbed.process("store-1").kill();
    until_seatless(&testbed, "store-1").await?;
    // The last of the founders, so every early spend is now known only from copies.
    testbed.process("store-2").kill();
    traffic.pays(100).await?;
    assert_eq!(traffic.check(&testbed).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adding_a_node_gives_the_ledger_the_topologys_round_trips() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let map = async || anyhow::Ok(testbed.operator.ledger.status().await?.map);
    let regions: Vec<_> = map().await?.nodes().map(|(_, node)| node.spec.region.clone()).collect();
    let path = testbed.directory().join("topology.toml");
    let rest = fs::read_to_string(&path)?.replace("round_trips = []", "");
    let trip = format!("[[round_trips]]\nbetween = {:?}\ntime = '70ms'\n", &regions[..2]);
    fs::write(&path, format!("{rest}\n{trip}"))?;
    node_command(&testbed, "add", "store-0")?;
    assert_eq!(map().await?.round_trips().iter().map(|it| it.millis).collect::<Vec<_>>(), [70]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_asks_for_a_vouch_when_a_restart_meets_a_dead_node() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    testbed.process("store-0").kill();
    testbed.process("store-1").kill();
    testbed.process("store-1").start()?;
    eventually("status says what to do", async || {
        let status = testbed.operator.status().await.to_string();
        Ok((status.contains("vouch") && status.contains("store-1")).then_some(()))
    })
    .await?;
    node_command(&testbed, "vouch", "store-1")?;
    traffic.pays(100).await?;
    assert!(traffic.check(&testbed).await? > 0, "the shards served with one trusted disk");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_a_covered_node_a_kill_and_a_lost_disk_need_no_command() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let traffic = Traffic::start(&testbed).await?;
    // A frozen process closes no socket, so only pings can show that it is gone.
    testbed.process("store-0").signal(Signal::STOP);
    let died = Instant::now();
    eventually("status shows the cover", async || {
        let status = testbed.operator.status().await.to_string();
        Ok(status
            .contains("12 of 12 shards lack a replica, with store-0 benched and")
            .then_some(()))
    })
    .await?;
    println!("covered after {:?}", died.elapsed());
    for (name, loses_disk) in [("store-1", false), ("store-2", true)] {
        let (process, killed) = (testbed.process(name), Instant::now());
        process.kill();
        if loses_disk {
            fs::remove_dir_all(&process.data_dir)?;
        }
        process.start()?;
        let is_ready =
            async || Ok((NodeState::probe(&process.node).await == NodeState::Ready).then_some(()));
        eventually("it votes again", is_ready).await?;
        println!("{name} voted again after {:?}", killed.elapsed());
        traffic.pays(100).await?;
    }
    testbed.process("store-0").signal(Signal::CONT);
    testbed.until_healthy().await?;
    traffic.check(&testbed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_lose_a_disk_while_another_node_is_dead() -> Result<()> {
    let store = Store { replicas: 5, ..Store::default() };
    let mut testbed =
        common::start(Shape { stores: 5, regions: 5, store, ..Shape::default() }).await;
    let traffic = Traffic::start(&testbed).await?;
    testbed.process("store-0").kill();
    let wiped = testbed.process("store-1");
    wiped.kill();
    fs::remove_dir_all(&wiped.data_dir)?;
    wiped.start()?;
    let ready = format!("http://{}/readyz", wiped.node.admin);
    let is_ready = async || fetch::get(&ready).await.is_ok_and(|reply| reply.status().is_success());
    eventually("it has rejoined", async || Ok(is_ready().await.then_some(()))).await?;
    testbed.process("store-2").kill();
    traffic.pays(100).await?;
    assert_eq!(traffic.check(&testbed).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sealed_files_are_copied_whole_scrubbed_and_in_the_end_pruned() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(1), lifetime: 16, ..Credit::default() };
    let store = Store { scrub_interval: Duration::from_secs(1), ..Store::default() };
    let mut testbed = common::start(Shape { credit, store, ..Shape::default() }).await;
    let traffic = Traffic::start(&testbed).await?;
    let first_epochs = testbed.head().await?.epoch;
    for name in ["store-1", "store-2"] {
        until_positive(&testbed, name, r#"quietmeter_store_records{tier="sealed"}"#).await?;
    }
    restart(&mut testbed, "store-0", &|dir| Ok(fs::remove_dir_all(dir)?)).await?;
    until_positive(&testbed, "store-0", "quietmeter_store_copied_sealed_bytes_total").await?;

    for file in fs::read_dir(&testbed.process("store-1").data_dir)? {
        let path = file?.path();
        if path.extension().is_some_and(|kind| kind == "sealed")
            && let Ok(file) = fs::File::options().write(true).open(path)
        {
            file.write_all_at(b"rot", 100)?;
        }
    }
    until_positive(&testbed, "store-1", "quietmeter_store_damage_total").await?;
    testbed.until_healthy().await?;

    eventually("the first epochs are pruned", async || {
        let map = testbed.operator.ledger.status().await?.map;
        Ok(map.shards().all(|(_, shard)| shard.horizon > first_epochs).then_some(()))
    })
    .await?;
    restart(&mut testbed, "store-2", &|dir| Ok(fs::remove_dir_all(dir)?)).await?;
    traffic.check(&testbed).await.map(drop)
}

/// A limit of 0 on the size of its files makes the kernel fail each write, as on a full disk.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_write_stops_voting_and_returns_when_it_can() -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let mut testbed = common::start(Shape::default()).await;
    // Without this, the limit's signal would end the process before it saw an error.
    let unsignalled = ["sh", "-c", r#"trap '' XFSZ; exec "$@""#, "sh"].map(String::from);
    testbed.process("store-0").argv.splice(..0, unsignalled);
    restart(&mut testbed, "store-0", &|_| Ok(())).await?;
    let pid = testbed.process("store-0").pid().context("it runs")?;
    let limit = |to| prlimit(Pid::from_raw(pid as i32), Resource::Fsize, to);
    let traffic = Traffic::start(&testbed).await?;
    traffic.pays(100).await?;

    let usual = limit(Rlimit { current: Some(0), ..getrlimit(Resource::Fsize) })?;
    until_positive(&testbed, "store-0", "quietmeter_store_disk_failures_total").await?;
    traffic.pays(400).await?;
    assert_eq!(testbed.metric("store-0", "quietmeter_ready").await?, 0.0);

    limit(usual)?;
    testbed.until_healthy().await?;
    assert_eq!(testbed.process("store-0").pid(), Some(pid));
    // Now every answer depends on what that node holds.
    restart(&mut testbed, "store-1", &|dir| Ok(fs::remove_dir_all(dir)?)).await?;
    testbed.process("store-2").kill();
    traffic.pays(100).await?;
    assert_eq!(traffic.check(&testbed).await?, 0);
    Ok(())
}
