//! TLS handshakes that one address begins and never finishes.

use quietmeter_gateway::{Backend, PublicTls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

use crate::client::{Call, Reply, connect_with_tls};
use crate::rig::*;

fn hello() -> Vec<u8> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config =
        config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let name = "localhost".try_into().unwrap();
    let (mut client, mut hello) =
        (rustls::ClientConnection::new(config.into(), name).unwrap(), Vec::new());
    client.write_tls(&mut hello).unwrap();
    hello
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_hellos_costs_another_address_no_call() {
    let (rig, _) = Rig::start().await;
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = PublicTls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let backend =
        Backend::new(&format!("http://{}", rig.backend.address), Some(BACKEND_KEY.into()));
    let gateway = rig.gateway_with(backend.unwrap(), Some(tls)).await;
    let (address, hello, mut flood) = (gateway.address.parse().unwrap(), hello(), JoinSet::new());
    let greet = async move |hello: &[u8]| {
        let socket = TcpSocket::new_v4()?;
        socket.bind("127.0.0.2:0".parse().unwrap())?;
        let mut socket = socket.connect(address).await?;
        socket.set_zero_linger()?;
        socket.write_all(hello).await?;
        socket.read(&mut [0]).await
    };
    for hello in std::iter::repeat_n(hello, 3000) {
        flood.spawn(async move {
            loop {
                _ = greet(&hello).await;
            }
        });
    }
    for _ in 0..40 {
        let call = rig.pay(Call::chat("hello"));
        let socket = connect_with_tls(&gateway, &made.cert).await;
        assert_eq!(Reply::read(call.over(socket).await).await.status, 200);
    }
}
