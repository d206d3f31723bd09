//! Connections move between I/O threads as the load changes.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use quietmeter_gateway::{Backend, PublicTls};
use quietmeter_testkit::until;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::client::{Call, connect_with_tls, read_until};
use crate::rig::{BACKEND_KEY, Node, Rig, soon};

/// More than are dealt to one thread in a row.
const CALLERS: usize = 20;

/// A gateway, and the number of connections that it has open to the backend.
async fn watched(rig: &Rig, tls: Option<PublicTls>) -> (Node, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (open, backend) = (Arc::<AtomicUsize>::default(), rig.backend.address.clone());
    let count = open.clone();
    tokio::spawn(async move {
        while let Ok((mut front, _)) = listener.accept().await {
            let (mut back, open) = (TcpStream::connect(&backend).await.unwrap(), count.clone());
            open.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                _ = tokio::io::copy_bidirectional(&mut front, &mut back).await;
                open.fetch_sub(1, Relaxed);
            });
        }
    });
    (rig.gateway_with(Backend::new(&url, Some(BACKEND_KEY.into())).unwrap(), tls).await, open)
}

/// Each thread has its own connections to the backend, so their number shows how many take calls.
async fn calls_gather_on_one_thread(
    rig: &Rig,
    open: &AtomicUsize,
    mut callers: Vec<impl AsyncRead + AsyncWrite + Unpin>,
) {
    let mut round = 0;
    until("one thread takes every call", async || {
        round += 1;
        for (number, caller) in callers.iter_mut().enumerate() {
            let text = format!("<{round}, {number}>");
            let call = Call::post("/rpc", serde_json::json!({"id": text, "method": "sim_ping"}));
            caller.write_all(rig.pay(call).bytes().as_bytes()).await.unwrap();
            let head = read_until(caller, "\r\n\r\n").await;
            assert!(head.starts_with("HTTP/1.1 200"), "{head}");
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.unwrap().parse().unwrap()];
            soon(caller.read_exact(&mut body)).await.unwrap();
            assert_eq!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["id"], text);
        }
        open.load(Relaxed) == 1
    })
    .await;
    until("an idle gateway lets the backend go", async || open.load(Relaxed) == 0).await;
}

#[tokio::test]
async fn a_light_load_gathers_on_one_thread_and_keeps_its_connections() {
    let (rig, _) = Rig::start().await;
    let (gateway, open) = watched(&rig, None).await;
    let mut callers = Vec::new();
    for _ in 0..CALLERS {
        callers.push(TcpStream::connect(&gateway.address).await.unwrap());
    }
    calls_gather_on_one_thread(&rig, &open, callers).await;
}

#[tokio::test]
async fn a_tls_session_goes_on_at_another_thread() {
    let (rig, _) = Rig::start().await;
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = PublicTls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let (gateway, open) = watched(&rig, Some(tls)).await;
    let mut callers = Vec::new();
    for _ in 0..CALLERS {
        callers.push(connect_with_tls(&gateway, &made.cert).await);
    }
    calls_gather_on_one_thread(&rig, &open, callers).await;
}
