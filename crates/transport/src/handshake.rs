//! From a TCP connection to a [`Link`]: TLS, a check of protocol and version, and a swap of revocations.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::WITH_REVOCATIONS;
use crate::limits::{DIAL_TIMEOUT, HANDSHAKE_TIMEOUT, REVOKED_BYTES, SAVE_WAIT};
use crate::link::Stream;
use crate::{
    Certificate, CertificateError, Credentials, Enforcement, Error, Identity, Link, Revocation,
    Revoked, Role, frame,
};

/// What is spoken on a port. Both ends use the same constant.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub name: &'static str,
    /// The newest version that this build speaks.
    pub version: u16,
    /// The oldest. A rolling upgrade needs the ranges of two releases to overlap.
    pub oldest_version: u16,
    /// The most bytes in one message.
    pub max_message: usize,
    /// A link takes no more messages while this many bytes wait to be written.
    pub max_queued: usize,
    /// How often a quiet link shows that it is alive. Four missed heartbeats end it.
    pub heartbeat: Duration,
}

/// A node to connect to. Its certificate must state this name and role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub name: String,
    pub role: Role,
    /// `host:port`, resolved at each connect.
    pub address: String,
}

/// Makes one try, bounded in time. Every failure is an [`Error::Connect`].
pub async fn connect(
    credentials: &Credentials,
    endpoint: &Endpoint,
    protocol: Protocol,
) -> Result<Link, Error> {
    dial(credentials, endpoint, protocol).await.map_err(|cause| Error::Connect {
        node: format!("{} at {}", endpoint.name, endpoint.address),
        cause: cause.to_string(),
    })
}

async fn dial(
    credentials: &Credentials,
    endpoint: &Endpoint,
    protocol: Protocol,
) -> Result<Link, Error> {
    let expected = Identity { name: endpoint.name.clone(), role: endpoint.role };
    let socket = timeout(DIAL_TIMEOUT, quietmeter_dial::connect(&endpoint.address))
        .await
        .map_err(|_| Error::Timeout)??;
    connect_over(credentials, socket, &expected, protocol).await
}

/// As [`connect`], on a connection that is open already. The other end must [`accept`] it.
pub async fn connect_over(
    credentials: &Credentials,
    socket: TcpStream,
    expected: &Identity,
    protocol: Protocol,
) -> Result<Link, Error> {
    let name = expected.dns_name().map_err(io::Error::other)?;
    let name = ServerName::try_from(name).map_err(io::Error::other)?;
    quietmeter_dial::prefer_latency(&socket)?;
    let mut tls = Arc::unwrap_or_clone(credentials.client());
    tls.alpn_protocols = vec![WITH_REVOCATIONS.into()];
    greet(credentials, TlsConnector::from(Arc::new(tls)).connect(name, socket), protocol).await
}

/// Greets one peer, within a bounded time, on a port that [`crate::serve`] does not have to itself.
pub async fn accept(
    credentials: Credentials,
    socket: TcpStream,
    protocol: Protocol,
) -> Result<Link, Error> {
    quietmeter_dial::prefer_latency(&socket)?;
    let mut tls = Arc::unwrap_or_clone(credentials.server());
    tls.alpn_protocols = vec![WITH_REVOCATIONS.into()];
    greet(&credentials, TlsAcceptor::from(Arc::new(tls)).accept(socket), protocol).await
}

async fn greet(
    credentials: &Credentials,
    secured: impl Future<Output = io::Result<impl Into<Stream>>>,
    protocol: Protocol,
) -> Result<Link, Error> {
    let revoked = credentials.revoked();
    let greeting = async {
        let mut stream: Stream = secured.await?.into();
        let session = stream.get_ref().1;
        let peer = session.peer_certificates().and_then(|chain| Certificate::read(chain.first()?));
        let peer = peer.ok_or(CertificateError::NoIdentity)?;
        let has_dialled = matches!(stream, Stream::Client(_));

        // The dialler's list leaves with its hello, and the answer says that it has been adopted.
        let mut told = 0;
        say_hello(&mut stream, protocol).await?;
        if has_dialled {
            told = send_list(&mut stream, revoked, false).await?;
        }
        let version = agree_on_version(&mut stream, protocol).await?;
        let enforcement = receive_list(&mut stream, revoked).await?;
        if !has_dialled {
            let is_saved = peer.identity.role == Role::Operator && save(revoked).await;
            told = send_list(&mut stream, revoked, is_saved).await?;
        }
        for certificate in [&peer, &credentials.certificate()] {
            if revoked.refuses(certificate) {
                return Err(CertificateError::Revoked(certificate.identity.clone()).into());
            }
        }
        let link = Link::start(stream, &peer, version, protocol, revoked.clone(), enforcement);
        revoked.enrol(peer, link.handle(), told);
        Ok(link)
    };
    timeout(HANDSHAKE_TIMEOUT, greeting).await.map_err(|_| Error::Timeout)?
}

/// Sends one frame, and returns the edition of the list in it.
async fn send_list(stream: &mut Stream, revoked: &Revoked, is_saved: bool) -> Result<u64, Error> {
    let ((list, edition), mut bytes) = (revoked.snapshot(), Vec::new());
    frame::encode(&(list, is_saved), REVOKED_BYTES, &mut bytes)?;
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    Ok(edition)
}

async fn receive_list(stream: &mut Stream, revoked: &Arc<Revoked>) -> Result<Enforcement, Error> {
    let bytes = stream.read_u32_le().await? as usize;
    if bytes > REVOKED_BYTES {
        return Err(Error::TooLarge { bytes, limit: REVOKED_BYTES });
    }
    let mut body = Vec::new();
    stream.take(bytes as u64).read_to_end(&mut body).await?;
    let (list, is_saved): (Vec<Revocation>, bool) = postcard::from_bytes(&body)?;
    revoked.adopt(list)?;
    Ok(if is_saved { Enforcement::OnDisk } else { Enforcement::InMemory })
}

async fn save(revoked: &Arc<Revoked>) -> bool {
    let revoked = revoked.clone();
    let saving = tokio::task::spawn_blocking(move || revoked.save());
    matches!(timeout(SAVE_WAIT, saving).await, Ok(Ok(Ok(true))))
}

/// Each end sends its oldest and newest version, then the protocol's name behind a length byte.
/// This layout can never change, or two releases could not even tell that they differ.
async fn say_hello(stream: &mut Stream, protocol: Protocol) -> io::Result<()> {
    let Protocol { name, version, oldest_version, .. } = protocol;
    let length = u8::try_from(name.len()).expect("a protocol's name is short");
    let hello = [&oldest_version.to_le_bytes()[..], &version.to_le_bytes(), &[length]].concat();
    stream.write_all(&[&hello, name.as_bytes()].concat()).await?;
    stream.flush().await
}

async fn agree_on_version(stream: &mut Stream, protocol: Protocol) -> Result<u16, Error> {
    let Protocol { name, version, oldest_version, .. } = protocol;
    let theirs = stream.read_u16_le().await?..=stream.read_u16_le().await?;
    let mut their_name = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut their_name).await?;
    if their_name != name.as_bytes() {
        return Err(Error::OtherProtocol(name));
    }
    let ours = oldest_version..=version;
    let agreed = version.min(*theirs.end());
    if ours.contains(&agreed) && theirs.contains(&agreed) {
        Ok(agreed)
    } else {
        Err(Error::Version { protocol: name, ours, theirs })
    }
}
