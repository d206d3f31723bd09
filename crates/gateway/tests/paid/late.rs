//! Calls that a gateway gets to late.

use std::pin::pin;
use std::time::Duration;

use quietmeter_gateway::Backend;
use quietmeter_mux::Settings;
use quietmeter_testkit::until;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::client::Call;
use crate::rig::{BACKEND_KEY, BASE_FEE, Rig, soon};

const RELAY: Settings = Settings {
    streams: 100,
    window: 128 << 10,
    idle: Duration::MAX,
    silence: Duration::from_secs(600),
    gather: Duration::ZERO,
};

/// Whether the ticket of a call is still unspent, if a relay that has heard nothing for 2 s sends it,
/// and the relay's next bytes are held up on the way.
async fn is_unspent_after_a_silence(gives_up: bool) -> bool {
    let (rig, gateway) = Rig::start().await;
    let socket = std::net::TcpStream::connect(&gateway.address).unwrap();
    socket.set_nonblocking(true).unwrap();
    let [socket, tap] =
        [socket.try_clone().unwrap(), socket].map(|it| TcpStream::from_std(it).unwrap());
    let (relay, line) = quietmeter_mux::connect(socket, RELAY);
    let (mut line, call) = (pin!(line), rig.pay(Call::chat("late")));
    relay.ping();
    let silence = async {
        until("the pong", async || relay.pongs() == 1).await;
        sleep(Duration::from_secs(2)).await;
    };
    tokio::select! { () = &mut line => panic!("the connection ended"), () = silence => {} }

    let start =
        [(":method", "POST"), (":scheme", "http"), (":authority", "a"), (":path", &call.target)];
    let headers = call.headers.iter().map(|(name, value)| (*name, &**value));
    let fields = start.into_iter().chain(headers).map(|(name, value)| (name, value.as_bytes()));
    let mut stream = relay.request(fields, false).unwrap();
    stream.send(call.body.as_bytes(), true).await.unwrap();
    assert!(futures_util::poll!(&mut line).is_pending());
    let stream = (!gives_up).then_some(stream);
    soon(tap.peek(&mut [0])).await.unwrap();

    let outcome = async {
        match stream {
            Some(mut stream) => assert_eq!(stream.head().await.unwrap().status(), Some(200)),
            None => {
                relay.ping();
                until("the gateway has read the reset", async || relay.pongs() == 2).await
            }
        }
        call.to(&gateway).await.status == 200
    };
    tokio::select! { () = line => panic!("the connection ended"), it = soon(outcome) => it }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_its_relay_gave_up_during_a_silence_is_not_claimed_and_any_other_is() {
    assert!(is_unspent_after_a_silence(true).await);
    assert!(!is_unspent_after_a_silence(false).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_still_runs_if_its_backend_takes_longer_to_connect_than_a_first_lease_lasts() {
    let (rig, _) = Rig::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}/v1", listener.local_addr().unwrap());
    let gateway =
        rig.gateway_with(Backend::new(&url, Some(BACKEND_KEY.into())).unwrap(), None).await;
    let backend = rig.backend.address.clone();
    tokio::spawn(async move {
        let (mut near, _) = listener.accept().await?;
        sleep(Duration::from_millis(5500)).await;
        tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(backend).await?).await
    });
    let reply = rig.pay(Call::chat("patient")).to(&gateway).await;
    assert!(reply.status == 200 && rig.charge(&reply) > BASE_FEE, "{reply:?}");
}
