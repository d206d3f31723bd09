//! `status` and `node` where the topology and the running cluster disagree.

use crate::common;

use std::process::Command;

use anyhow::{Context, Result, ensure};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter::operator::{NodeState, Operator, Status};
use quietmeter_deploy::{Address, Cluster, Node, NodeRole, Pool, Topology, files};
use quietmeter_lab::{Testbed, eventually};
use quietmeter_protocol::api::PRICES_PATH;
use quietmeter_protocol::{Commitment, DepositCode, Element};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

fn quietmeter(testbed: &Testbed, words: &[&str]) -> Result<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    let output = command.args(words).arg("--cluster").arg(testbed.directory()).output()?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), said);
    Ok(said)
}

/// The status by a topology that differs from the one in force.
async fn status_if(testbed: &Testbed, change: impl FnOnce(&mut Topology)) -> Status {
    let mut operator = testbed.operator.clone();
    change(&mut operator.cluster.topology);
    operator.status().await
}

fn node<'a>(topology: &'a mut Topology, name: &str) -> &'a mut Node {
    topology.nodes.iter_mut().find(|it| &*it.name == name).expect("it is listed")
}

fn says(status: &Status, text: &str) -> bool {
    status.attention.iter().any(|it| it.problem.contains(text))
}

/// Stands in for an admin port that is ready, and shows `metrics`.
async fn showing(metrics: String) -> Result<Address> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = Address::loopback(listener.local_addr()?.port());
    let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{metrics}", metrics.len());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let _ = socket.read(&mut [0; 4096]).await;
            let _ = socket.write_all(reply.as_bytes()).await;
        }
    });
    Ok(address)
}

fn new_code(testbed: &Testbed) -> DepositCode {
    let commitment = Commitment(Element::truncating(rand::random()));
    DepositCode::new(&testbed.operator.cluster.deployment.id(), commitment, 1)
}

#[tokio::test]
async fn a_topology_that_the_ledger_contradicts_is_not_healthy() {
    let testbed = common::start(Shape::default()).await;
    let moved = status_if(&testbed, |it| node(it, "store-1").address = Address::loopback(1)).await;
    assert!(!moved.healthy && says(&moved, "another address in the shard map: store-1"), "{moved}");
    let region = "elsewhere".to_owned().try_into().unwrap();
    let moved = status_if(&testbed, |it| node(it, "store-1").region = region).await;
    assert!(!moved.healthy && says(&moved, "another region in the shard map: store-1"), "{moved}");
    for name in ["ledger-0", "store-0"] {
        let unlisted = status_if(&testbed, |it| it.nodes.retain(|it| &*it.name != name)).await;
        let problem = format!("in service, and not in the topology: {name}");
        assert!(!unlisted.healthy && says(&unlisted, &problem), "{unlisted}");
    }
}

#[tokio::test]
async fn a_full_disk_a_stale_gateway_and_a_followers_word_of_an_audit_are_named() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.operator.deposit(new_code(&testbed), "1".parse()?).await?;
    let epoch = testbed.head().await?.epoch;
    let stale = format!("quietmeter_gateway_root_height 0\nquietmeter_gateway_epoch {epoch}\n");
    for (names, metrics, problem) in [
        (&["store-2"][..], "quietmeter_store_disk_shortage 2\n", "for lack of disk space: store-2"),
        (&["gateway-1"], &stale, "behind the ledger's newest head: gateway-1"),
        (
            &["relay-0"],
            "quietmeter_relay_root_height 0\n",
            "behind the ledger's newest head: relay-0",
        ),
        (&["ledger-0", "ledger-1", "ledger-2"], "quietmeter_ledger_audit_failed 1\n", "last audit"),
    ] {
        let admin = showing(metrics.into()).await?;
        let redirect =
            |it: &mut Topology| names.iter().for_each(|name| node(it, name).admin = admin.clone());
        let status = status_if(&testbed, redirect).await;
        assert!(!status.healthy && says(&status, problem), "{status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_drain_ends_only_when_the_node_has_deleted_its_files() -> Result<()> {
    let testbed = common::start(Shape { stores: 4, ..Shape::default() }).await;
    let is_drained = |status: &Status| status.nodes.iter().any(|it| it.state == NodeState::Drained);
    let keeps = "keeping the files of seats that have moved: store-3";
    quietmeter(&testbed, &["node", "drain", "store-3"])?;
    eventually("it is drained", async || {
        Ok(is_drained(&testbed.operator.status().await).then_some(()))
    })
    .await?;

    let admin = showing("quietmeter_store_shards_leaving 1\n".into()).await?;
    let status = status_if(&testbed, |it| node(it, "store-3").admin = admin).await;
    assert!(says(&status, keeps) && !is_drained(&status), "{status}");
    Ok(())
}

#[tokio::test]
async fn nodes_are_drained_by_the_ledgers_names_and_the_cluster_is_then_healthy() -> Result<()> {
    let mut testbed = common::start(Shape { stores: 4, ..Shape::default() }).await;
    for _ in 0..2 {
        let name = testbed.grow(NodeRole::Ledger)?;
        eventually("it joins", async || Ok(quietmeter(&testbed, &["node", "add", &name]).ok()))
            .await?;
        testbed.until_healthy().await?;
    }
    // This one stays listed and running, as the manual has it.
    quietmeter(&testbed, &["node", "drain", "ledger-4"])?;
    testbed.until_healthy().await?;
    assert!(says(&testbed.operator.status().await, "not a member of the ledger: ledger-4"));

    let (mut topology, gone) = (testbed.operator.cluster.topology.clone(), ["ledger-3", "store-3"]);
    topology.nodes.retain(|it| !gone.contains(&&*it.name));
    topology.write(&Cluster::topology_path(testbed.directory()))?;
    testbed.operator = Operator::open(testbed.directory())?;
    for name in gone {
        quietmeter(&testbed, &["node", "drain", name])?;
    }
    let said = quietmeter(&testbed, &["node", "drain", "store-9"]).unwrap_err().to_string();
    assert!(said.contains("neither the topology nor the ledger"), "{said}");
    testbed.until_healthy().await?;

    quietmeter(&testbed, &["node", "drain", "ledger-2"])?;
    let is_named =
        async || Ok(says(&testbed.operator.status().await, "too few members").then_some(()));
    eventually("a ledger of two is named", is_named).await
}

#[tokio::test]
async fn a_gateway_takes_no_new_prices_while_its_pools_wait_for_a_restart() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateway, directory) = (testbed.gateways().remove(0), testbed.directory().to_owned());
    let sells = async || {
        let table = fetch::get(&format!("{gateway}{PRICES_PATH}")).await.ok()?;
        Some(String::from_utf8_lossy(table.body()).contains("private"))
    };
    let mut topology = testbed.operator.cluster.topology.clone();
    let (routes, regions, key_file, key_header, ca_file, health) = Default::default();
    let (name, url) = ("own".to_owned().try_into().unwrap(), topology.backend.url.clone());
    let models = vec!["private".into()];
    topology.pools.push(Pool {
        max_calls: None,
        name,
        url,
        models,
        routes,
        regions,
        key_file,
        key_header,
        ca_file,
        health,
    });
    topology.pools[0].key_file = topology.backend.key_file.clone();
    topology.write(&Cluster::topology_path(&directory))?;
    let model = "\n[models.private]\ninput = '$1'\noutput = '$4'\ncontext_tokens = 9000\nmax_output_tokens = 99\n";
    files::write(&topology.prices, files::read_text(&topology.prices)? + model)?;

    let away = testbed.scratch("away");
    std::fs::rename(directory.join("secrets"), &away)?;
    let said = quietmeter(&testbed, &["provision"]).err().context("it wrote the prices alone")?;
    assert!(said.to_string().contains("pools"), "{said}");
    std::fs::rename(away, directory.join("secrets"))?;

    quietmeter(&testbed, &["provision"])?;
    eventually("it says that it keeps the old prices", async || {
        ensure!(sells().await != Some(true), "it sells the model without its pool");
        let status = testbed.operator.status().await;
        Ok(says(&status, "gateway-0 cannot read its new prices").then_some(()))
    })
    .await?;
    testbed.process("gateway-0").kill();
    testbed.process("gateway-0").start()?;
    eventually("it sells the model", async || Ok(sells().await.filter(|it| *it))).await.map(drop)
}

#[tokio::test]
async fn of_overlapping_deposits_to_one_code_only_one_says_plainly_that_it_was_made() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    for _ in 0..3 {
        let code = new_code(&testbed).to_string();
        let said = std::thread::scope(|scope| {
            let runs =
                [(); 6].map(|()| scope.spawn(|| quietmeter(&testbed, &["deposit", &code, "5"])));
            runs.map(|run| run.join().unwrap().unwrap())
        });
        assert!(said.iter().filter(|it| it.trim() == "deposited $5.00").count() <= 1, "{said:?}");
        assert!(said.iter().any(|it| it.starts_with("deposited $5.00")), "{said:?}");
    }
    Ok(())
}
