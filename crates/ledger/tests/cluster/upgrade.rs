//! Ledgers of earlier releases open whole, and take a newer format only when every member can.

use std::fs;
use std::time::Duration;

use quietmeter_ledger_client::message::{FIRST_FORMAT, PROTOCOL, Request, Response, Success};
use quietmeter_ledger_client::{Error, Peer};
use quietmeter_shardmap::NodeId;
use quietmeter_testkit::{free_address, until};
use quietmeter_transport::{Client, Protocol, Role};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;

use crate::harness::{Cluster, DAY_MS};

/// Copies of three running nodes of 0.2.0, after 300 deposits and one start of `store-0`. Never write
/// them again.
const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.2.0");
const OLD: Protocol = Protocol { version: FIRST_FORMAT, ..PROTOCOL };

fn released() -> Cluster {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.billing = Some(free_address());
    for (node, Peer { name, .. }) in cluster.peers.iter().enumerate() {
        fs::create_dir(cluster.config(node).data_dir).unwrap();
        fs::write(cluster.file(node), fs::read(format!("{RELEASED}/{name}.redb")).unwrap())
            .unwrap();
    }
    cluster
}

/// Whether the state can still be given to a build of the first format.
async fn is_in_first_format(cluster: &Cluster) -> bool {
    let credentials = cluster.authority.credentials("operator", Role::Operator).unwrap();
    let old = Client::<Request, Response>::new(credentials, cluster.peers[0].clone().into(), OLD);
    cluster.operator_at(0).totals().await.unwrap();
    match old.call(&Request::BackupState, Duration::from_secs(60)).await.unwrap() {
        Ok(Success::Backup(state)) => state[0] == 1,
        other => !format!("{other:?}").contains("has been upgraded"),
    }
}

/// The whole HTTP response.
async fn deposit_with_payment(cluster: &Cluster) -> String {
    let credentials = cluster.authority.credentials("billing", Role::Billing).unwrap();
    let socket = TcpStream::connect(cluster.billing.as_ref().unwrap()).await.unwrap();
    let name = "ledger-0.ledger.quietmeter.internal".try_into().unwrap();
    let mut stream = TlsConnector::from(credentials.client()).connect(name, socket).await.unwrap();
    let item =
        json!({ "code": cluster.code(999, 1).to_string(), "nano_dollars": 5, "payment": "p" });
    let body = json!({ "deposits": [item] }).to_string();
    let head = "POST /v1/deposits HTTP/1.1\r\nconnection: close\r\ncontent-length";
    stream.write_all(format!("{head}: {}\r\n\r\n{body}", body.len()).as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn the_files_of_0_2_0_open_whole_and_are_upgraded() {
    let mut cluster = released();
    cluster.start_all();
    for node in 0..3 {
        cluster.check(node, 300).await;
    }
    let map = cluster.operator().status().await.unwrap().map;
    assert_eq!((map.node(NodeId(0)).unwrap().incarnation, map.shard_count()), (5, 12));
    until("the upgrade", async || !is_in_first_format(&cluster).await).await;
    cluster.fund(0..310).await;
    cluster.stop_all().await;
    cluster.start_all();
    cluster.check(2, 310).await;
}

#[tokio::test]
async fn a_member_of_the_first_format_holds_the_upgrade_back_and_cannot_return_after_it() {
    let mut cluster = released();
    // Stands in for an old build: it speaks only the first format, and answers nothing.
    let listener = TcpListener::bind(&cluster.peers[2].address).await.unwrap();
    let hold = |mut link: quietmeter_transport::Link| async move {
        while link.receiver.receive::<(u64, Option<u64>, u8)>().await.is_ok() {}
    };
    tokio::spawn(quietmeter_transport::serve(listener, cluster.config(2).credentials, OLD, hold));
    for node in [0, 1] {
        cluster.start(node);
        cluster.operator().vouch_for_member(&cluster.peers[node].name).await.unwrap();
    }
    let old = cluster.peers.pop().unwrap();
    cluster.fund(300..310).await;
    until("a refusal that names the old node", async || {
        let answer = deposit_with_payment(&cluster).await;
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
        answer.contains("ledger-2 runs an older release")
    })
    .await;
    assert!(is_in_first_format(&cluster).await);

    cluster.operator().remove_member(&old.name).await.unwrap();
    until("the upgrade", async || !is_in_first_format(&cluster).await).await;
    assert!(deposit_with_payment(&cluster).await.contains(r#""status":"funded""#));
    let added = cluster.operator().with_patience(Duration::from_secs(3)).add_member(old).await;
    assert!(matches!(added, Err(Error::Unavailable(cause)) if cause.contains("older release")));
}
