//! Links between real sockets on loopback.

use std::time::{Duration, SystemTime};

use quietmeter_transport::{
    Authority, CertificateError, Client, Credentials, Endpoint, Error, Link, Protocol, Role,
    answer_calls, connect, serve,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

const PATIENCE: Duration = Duration::from_secs(30);
const TEST: Protocol = Protocol {
    name: "test",
    version: 3,
    oldest_version: 2,
    max_message: 1 << 16,
    max_queued: 1 << 16,
    heartbeat: Duration::from_secs(10),
};

struct Server {
    endpoint: Endpoint,
    links: mpsc::Receiver<Link>,
    _task: AbortOnDropHandle<()>,
}

async fn listen(credentials: Credentials, protocol: Protocol, address: &str) -> Server {
    let listener = TcpListener::bind(address).await.unwrap();
    let identity = credentials.identity().clone();
    let address = listener.local_addr().unwrap().to_string();
    let (accepted, links) = mpsc::channel(8);
    let task = tokio::spawn(serve(listener, credentials, protocol, move |link| {
        let accepted = accepted.clone();
        async move { drop(accepted.send(link).await) }
    }));
    let endpoint = Endpoint { name: identity.name, role: identity.role, address };
    Server { endpoint, links, _task: AbortOnDropHandle::new(task) }
}

/// A store that speaks `protocol`, and the credentials of a gateway that it trusts.
async fn store_and_gateway(protocol: Protocol) -> (Server, Credentials) {
    let authority = Authority::generate().unwrap();
    let store = authority.credentials("store-0", Role::Store).unwrap();
    let gateway = authority.credentials("gateway-0", Role::Gateway).unwrap();
    (listen(store, protocol, "127.0.0.1:0").await, gateway)
}

async fn pair(server_speaks: Protocol, client_speaks: Protocol) -> (Link, Link) {
    let (mut server, gateway) = store_and_gateway(server_speaks).await;
    let client = connect(&gateway, &server.endpoint, client_speaks).await.unwrap();
    (server.links.recv().await.unwrap(), client)
}

async fn refusal(credentials: &Credentials, endpoint: &Endpoint, protocol: Protocol) -> String {
    connect(credentials, endpoint, protocol).await.err().expect("a refusal").to_string()
}

#[tokio::test]
async fn each_end_learns_the_other_and_messages_keep_their_order() {
    let (mut server, client) = pair(TEST, Protocol { version: 7, ..TEST }).await;
    assert_eq!((server.peer.name.as_str(), server.peer.role), ("gateway-0", Role::Gateway));
    assert_eq!((client.peer.name.as_str(), client.peer.role), ("store-0", Role::Store));
    assert_eq!((server.version, client.version), (3, 3));
    tokio::spawn(async move {
        for number in 0..100_000u32 {
            client.sender.send_when_ready(&number).await.unwrap();
        }
        drop(client);
    });
    for number in 0..100_000u32 {
        assert_eq!(server.receiver.receive::<u32>().await.unwrap(), number);
    }
    assert!(matches!(server.receiver.receive::<u32>().await, Err(Error::Closed)));
}

#[tokio::test]
async fn a_client_refuses_another_node_or_role_at_the_address() {
    let (server, gateway) = store_and_gateway(TEST).await;
    let other_name = Endpoint { name: "store-1".into(), ..server.endpoint.clone() };
    let other_role = Endpoint { role: Role::Ledger, ..server.endpoint.clone() };
    for endpoint in [other_name, other_role] {
        assert!(refusal(&gateway, &endpoint, TEST).await.contains("not valid for name"));
    }
}

#[tokio::test]
async fn a_server_refuses_a_certificate_from_another_authority() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let store = ours.credentials("store-0", Role::Store).unwrap();
    let mut server = listen(store, TEST, "127.0.0.1:0").await;
    let issued = theirs.issue("gateway-0", Role::Gateway).unwrap();
    let both = format!("{}{}", ours.certificate_pem(), theirs.certificate_pem());
    let stranger = Credentials::from_pem(&both, &issued.certificate_pem, &issued.key_pem).unwrap();
    assert!(connect(&stranger, &server.endpoint, TEST).await.is_err());
    assert!(server.links.try_recv().is_err());
}

#[tokio::test]
async fn a_version_or_protocol_mismatch_is_named() {
    let (server, gateway) = store_and_gateway(TEST).await;
    let newer = Protocol { version: 5, oldest_version: 4, ..TEST };
    let error = refusal(&gateway, &server.endpoint, newer).await;
    assert!(error.contains("4..=5") && error.contains("2..=3"), "{error}");
    let error = refusal(&gateway, &server.endpoint, Protocol { name: "other", ..TEST }).await;
    assert!(error.contains("does not speak the other protocol"), "{error}");
}

#[tokio::test]
async fn an_oversized_message_is_refused_by_both_ends() {
    let (mut server, client) = pair(Protocol { max_message: 100, ..TEST }, TEST).await;
    assert!(matches!(server.sender.send(&vec![0u8; 200]), Err(Error::TooLarge { .. })));
    client.sender.send(&vec![0u8; 200]).unwrap();
    assert!(matches!(server.receiver.receive::<Vec<u8>>().await, Err(Error::TooLarge { .. })));
    assert!(server.sender.is_closed());
}

#[tokio::test]
async fn the_queue_to_a_peer_that_does_not_read_is_bounded() {
    let (_server, client) = pair(TEST, TEST).await;
    let block = "x".repeat(60_000);
    let mut taken = 0;
    for _ in 0..5000 {
        taken += usize::from(client.sender.send(&block).is_ok());
        tokio::task::yield_now().await;
    }
    assert!(taken < 2500, "{taken} blocks were taken");
}

#[tokio::test]
async fn silence_ends_a_link_and_heartbeats_keep_one() {
    let eager = Protocol { heartbeat: Duration::from_millis(50), ..TEST };
    let (_server, mut client) = pair(TEST, eager).await;
    assert!(matches!(client.receiver.receive::<u8>().await, Err(Error::Timeout)));

    let (_server, mut client) = pair(eager, eager).await;
    let wait = tokio::time::timeout(eager.heartbeat * 12, client.receiver.receive::<u8>());
    assert!(wait.await.is_err(), "the link ended");
}

#[tokio::test]
async fn silent_strangers_do_not_keep_nodes_out() {
    let (server, gateway) = store_and_gateway(TEST).await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(&server.endpoint.address).await.unwrap());
    }
    assert!(connect(&gateway, &server.endpoint, TEST).await.is_ok());
}

#[tokio::test]
async fn answers_overtake_each_other_and_a_client_reconnects() {
    let (mut server, gateway) = store_and_gateway(TEST).await;
    let client = Client::<u32, u32>::new(gateway, server.endpoint.clone(), TEST);
    tokio::spawn(async move {
        while let Some(link) = server.links.recv().await {
            let sender = link.sender.clone();
            tokio::spawn(answer_calls(link, move |number: u32| {
                if number == 1 {
                    sender.close();
                }
                async move { if number < 2 { std::future::pending().await } else { number * 2 } }
            }));
        }
    });
    let (stuck, ()) = tokio::join!(client.call(&0, PATIENCE), async {
        assert_eq!(client.call(&21, PATIENCE).await.unwrap(), 42);
        assert!(matches!(client.call(&1, PATIENCE).await, Err(Error::Closed)));
    });
    assert!(matches!(stuck, Err(Error::Closed)));
    assert_eq!(client.call(&4, PATIENCE).await.unwrap(), 8);
}

#[tokio::test]
async fn renewal_moves_a_running_server_to_a_new_authority() {
    let (old, new) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let store = old.credentials("store-0", Role::Store).unwrap();
    let server = listen(store.clone(), TEST, "127.0.0.1:0").await;
    let gateway = new.credentials("gateway-0", Role::Gateway).unwrap();
    assert!(connect(&gateway, &server.endpoint, TEST).await.is_err());

    let renew = |name| {
        let issued = new.issue_for(name, Role::Store, Duration::from_secs(3600)).unwrap();
        store.renew(new.certificate_pem(), &issued.certificate_pem, &issued.key_pem)
    };
    assert!(matches!(renew("store-1"), Err(CertificateError::OtherIdentity { .. })));
    renew("store-0").unwrap();
    assert!(store.expires() <= SystemTime::now() + Duration::from_secs(3600));
    assert!(connect(&gateway, &server.endpoint, TEST).await.is_ok());
}

#[test]
fn files_from_any_editor_load_and_bad_ones_name_the_cause() {
    let saved = |pem: &str| format!("\u{feff}{}", pem.replace('\n', "\r\n"));
    let made = Authority::generate().unwrap();
    let root = saved(made.certificate_pem());
    let authority = Authority::from_pem(&root, &saved(&made.key_pem())).unwrap();
    let (a, b) =
        (authority.issue("a", Role::Billing).unwrap(), made.issue("b", Role::Store).unwrap());
    let loaded = Credentials::from_pem(&root, &saved(&a.certificate_pem), &saved(&a.key_pem));
    assert_eq!(loaded.unwrap().identity().role, Role::Billing);

    let other = Authority::generate().unwrap();
    let error = |root, certificate, key| Credentials::from_pem(root, certificate, key).unwrap_err();
    assert!(matches!(error(&root, &a.certificate_pem, &b.key_pem), CertificateError::WrongKey));
    assert!(matches!(error(&root, "", &a.key_pem), CertificateError::Pem { .. }));
    let untrusted = error(other.certificate_pem(), &a.certificate_pem, &a.key_pem);
    assert!(matches!(untrusted, CertificateError::Untrusted(_)));
    assert!(Authority::from_pem(&root, &other.key_pem()).is_err());
    assert!(matches!(made.issue("a.operator", Role::Store), Err(CertificateError::Name(_))));
}

#[tokio::test]
async fn a_client_dials_anew_beside_a_link_that_has_fallen_silent() {
    // No missed heartbeat ends the first link within the test.
    let protocol = Protocol { heartbeat: 100 * PATIENCE, ..TEST };
    let (mut server, gateway) = store_and_gateway(protocol).await;
    let client = Client::<u32, u32>::new(gateway, server.endpoint.clone(), protocol);
    let (thaw, thawed) = tokio::sync::oneshot::channel();
    let (is_linked, linked) = tokio::sync::oneshot::channel();
    tokio::spawn(async move {
        let silent = server.links.recv().await.unwrap();
        is_linked.send(()).unwrap();
        tokio::spawn(async {
            thawed.await.unwrap();
            answer_calls(silent, async |_: u32| 1u32).await
        });
        answer_calls(server.links.recv().await.unwrap(), async |_: u32| 2u32).await
    });
    let (patient, ()) = tokio::join!(client.call(&0, 3 * PATIENCE), async {
        linked.await.unwrap();
        assert!(matches!(client.call(&0, Duration::from_secs(1)).await, Err(Error::Timeout)));
        assert_eq!(client.call(&0, PATIENCE).await.unwrap(), 2);
        thaw.send(()).unwrap();
    });
    assert_eq!(patient.unwrap(), 1);
}
