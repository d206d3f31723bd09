//! Turns at a pool with `max_calls`.

use std::num::NonZeroU32;
use std::time::Duration;

use futures_util::FutureExt;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_ledger_client::Peer;
use quietmeter_meter::Scarcity;
use quietmeter_protocol::api::{
    HEADS_PATH, PACE_HEADER, PRICES_PATH, REFUNDS_PATH, SEALED_PATH, TURN_HEADER,
};
use quietmeter_testkit::until;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::client::{CHAT, Call};
use crate::resumed::name_of;
use crate::rig::*;
use crate::script::read_request;
use crate::sealed::{Link, seal};

/// A paid call whose sender says that it has had its turn. It runs until the result is dropped.
async fn stamped(rig: &Rig, gateway: &Node, from: u8, call: &Call) -> TcpStream {
    let key = Link::to(gateway).await.key(rig).await;
    let (sealed, _) = seal(&key, call);
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, from], 0).into()).unwrap();
    let mut socket = socket.connect(gateway.address.parse().unwrap()).await.unwrap();
    let head = Call::post(SEALED_PATH, "").with(TURN_HEADER, "0").head();
    let head = format!("{head}content-length: {}\r\n\r\n", sealed.len());
    socket.write_all(&[head.as_bytes(), &sealed].concat()).await.unwrap();
    socket
}

#[tokio::test]
async fn all_gateways_calls_set_the_pace_which_holds_every_call_but_a_known_relays() {
    let (rig, plain) = Rig::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Backend::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    let (max_calls, check_period) = (NonZeroU32::new(4), Duration::from_hours(1));
    let pool = BackendPool { max_calls, check_period, ..BackendPool::new("gpu", vec![server]) };
    let busy = rig.gateway_to(vec![pool.clone()], |_| ()).await;
    rig.gateways.send_replace(vec![Peer { name: name_of(&busy), address: busy.address.clone() }]);
    let idle = rig.gateway_to(vec![pool], |_| ()).await;
    let line = async |at| Scarcity::in_prices(Call::get(PRICES_PATH).to(at).await.body.as_bytes());
    assert_eq!(line(&idle).await.line(Some("sim"), CHAT), Some(0));
    assert_eq!(line(&plain).await.line(Some("sim"), CHAT), None);
    let pace = async |at| {
        let heads = Call::get(HEADS_PATH).to(at).await;
        heads.headers.get(PACE_HEADER).map(|it| it.to_str().unwrap().parse::<f64>().unwrap())
    };
    assert_eq!(pace(&plain).await, None);

    // The backend answers none. The provider's own relays call from this machine's first address.
    let run = async |gateway, from, body| {
        let caller = stamped(&rig, gateway, from, &rig.pay(Call::post("/echo", body))).await;
        let (mut socket, _) = soon(listener.accept()).await.unwrap();
        assert_eq!(read_request(&mut socket).await, body);
        (caller, socket)
    };
    let mut open = Vec::new();
    for _ in 0..17 {
        open.push(run(&busy, 1, "relayed").await);
    }
    until("the other gateway slows down", async || pace(&idle).await.is_some_and(|it| it < 1e-3))
        .await;
    for _ in 0..2 {
        open.push(run(&idle, 2, "in hand").await);
    }
    // Each turn now takes hours.
    let held = rig.pay(Call::post("/echo", "held"));
    let _stranger = stamped(&rig, &idle, 2, &held).await;
    let claim = held.spend().claim;
    let look_up = Call::get(&format!("{REFUNDS_PATH}{}?epoch={}", claim.nullifier.0, claim.epoch));
    until("it is claimed", async || look_up.to(&plain).await.refusal() == "409 in_progress").await;
    for _ in 0..2 {
        open.push(run(&idle, 1, "relayed").await);
    }
    // Its proof does not cover it, so it never runs.
    let probe = rig.pay(Call::post("/echo", "")).with("content-type", "altered");
    until("it is swamped", async || probe.to(&idle).await.refusal() == "503 overloaded").await;
    assert!(listener.accept().now_or_never().is_none());

    drop(open);
    assert_eq!(read_request(&mut soon(listener.accept()).await.unwrap().0).await, "held");
}
