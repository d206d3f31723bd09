//! Revocations on links between real sockets.

use std::time::Duration;

use quietmeter_transport::{
    Authority, CertificateError, Credentials, Endpoint, Enforcement, Error, Link, Protocol,
    Revocation, Role, connect, serve,
};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

const TEST: Protocol = Protocol {
    name: "test",
    version: 1,
    oldest_version: 1,
    max_message: 64,
    max_queued: 1 << 16,
    heartbeat: Duration::from_secs(30),
};

struct Store {
    credentials: Credentials,
    endpoint: Endpoint,
    links: mpsc::Receiver<Link>,
    _task: AbortOnDropHandle<()>,
}

impl Store {
    async fn start(authority: &Authority, name: &str) -> Self {
        let credentials = authority.credentials(name, Role::Store).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (accepted, links) = mpsc::channel(8);
        let task = tokio::spawn(serve(listener, credentials.clone(), TEST, move |link| {
            let accepted = accepted.clone();
            async move { drop(accepted.send(link).await) }
        }));
        let endpoint = Endpoint { name: name.into(), role: Role::Store, address };
        Self { credentials, endpoint, links, _task: AbortOnDropHandle::new(task) }
    }

    /// The store's end and the caller's.
    async fn link(&mut self, caller: &Credentials) -> (Link, Link) {
        let theirs = connect(caller, &self.endpoint, TEST).await.unwrap();
        (self.links.recv().await.unwrap(), theirs)
    }
}

/// An authority, its operator and a gateway.
fn deployment() -> (Authority, Credentials, Credentials) {
    let authority = Authority::generate().unwrap();
    let operator = authority.credentials("operator", Role::Operator).unwrap();
    let gateway = authority.credentials("gateway-0", Role::Gateway).unwrap();
    (authority, operator, gateway)
}

fn revoke(operator: &Credentials, holder: &Credentials) {
    operator.revoke(&holder.identity().name, holder.certificate().issued).unwrap();
}

#[tokio::test]
async fn a_revoked_peer_is_heard_no_more_until_it_has_a_new_certificate() {
    let (authority, operator, gateway) = deployment();
    let mut store = Store::start(&authority, "store-0").await;
    let (mut ours, theirs) = store.link(&gateway).await;
    (0..2u8).for_each(|number| theirs.sender.queue(&number).unwrap());
    theirs.sender.flush();
    assert_eq!(ours.receiver.receive::<u8>().await.unwrap(), 0);

    revoke(&operator, &gateway);
    assert_eq!(store.link(&operator).await.1.enforcement, Enforcement::InMemory);
    // Not even what it sent before.
    assert!(matches!(ours.receiver.receive::<u8>().await, Err(Error::Closed)));
    let refusal = connect(&gateway, &store.endpoint, TEST).await.err().unwrap().to_string();
    assert!(refusal.contains("gateway-0 (gateway) has been revoked"), "{refusal}");

    let new = authority.issue_after("gateway-0", Role::Gateway, gateway.certificate().issued);
    let new = new.unwrap();
    gateway.renew(authority.certificate_pem(), &new.certificate_pem, &new.key_pem).unwrap();
    let (mut ours, theirs) = store.link(&gateway).await;
    theirs.sender.send(&7u8).unwrap();
    assert_eq!(ours.receiver.receive::<u8>().await.unwrap(), 7);
}

#[tokio::test]
async fn no_message_overtakes_a_revocation_and_a_revoked_node_is_not_dialled() {
    let (authority, operator, gateway) = deployment();
    let mut store = Store::start(&authority, "store-0").await;
    let mut leaked = Store::start(&authority, "store-1").await;
    let ((ours, mut theirs), (_, to_leaked)) =
        (store.link(&gateway).await, leaked.link(&gateway).await);
    revoke(&operator, &leaked.credentials);
    store.link(&operator).await;
    ours.sender.send(&1u8).unwrap();
    theirs.receiver.receive::<u8>().await.unwrap();
    assert!(gateway.revoked().refuses(&leaked.credentials.certificate()));
    assert!(to_leaked.sender.is_closed());
    assert!(connect(&gateway, &leaked.endpoint, TEST).await.is_err());
}

#[test]
fn only_this_deployments_operator_can_revoke_and_nobody_can_widen_it() {
    let ((_, operator, gateway), (_, stranger, _)) = (deployment(), deployment());
    let now = gateway.certificate().issued;
    assert!(matches!(gateway.revoke("store-0", now), Err(CertificateError::Revocation)));
    assert!(operator.revoke("store-0", operator.certificate().expires + 1).is_err());
    [&operator, &stranger].iter().for_each(|signer| signer.revoke("store-0", now).unwrap());
    let [mut later, mut renamed] = [(); 2].map(|()| operator.revoked().list());
    (later[0].through, renamed[0].name) = (now + 1, "store-1".into());
    for forged in [stranger.revoked().list(), later, renamed] {
        assert!(gateway.revoked().adopt(forged).is_err());
    }
    assert_eq!(gateway.revoked().list(), []);

    // An earlier revocation of the name shortens nothing.
    operator.revoke("store-0", now - 5).unwrap();
    assert_eq!(operator.revoked().list()[0].through, now);
}

#[tokio::test]
async fn the_list_is_on_disk_when_the_operator_is_told_so_and_outlasts_a_damaged_line() {
    let (authority, operator, gateway) = deployment();
    let (mut store, directory) = (Store::start(&authority, "store-0").await, tempfile::tempdir());
    let path = directory.as_ref().unwrap().path().join("revoked");
    store.credentials.revoked().keep_in(path.parent().unwrap());
    operator.revoke("billing", gateway.certificate().issued).unwrap();
    revoke(&operator, &gateway);
    assert_eq!(store.link(&operator).await.1.enforcement, Enforcement::OnDisk);
    let text = std::fs::read_to_string(&path).unwrap();
    assert_eq!(text, Revocation::to_text(&operator.revoked().list()));

    let saved = format!("\u{feff}{}", text.replace("billing", "bilking").replace('\n', "\r\n"));
    std::fs::write(&path, saved).unwrap();
    let restarted = authority.credentials("store-0", Role::Store).unwrap();
    assert_eq!(restarted.revoked().read(&path).unwrap(), 1);
    assert!(restarted.revoked().refuses(&gateway.certificate()));
}
