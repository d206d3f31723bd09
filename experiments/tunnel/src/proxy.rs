//! The other design's relay: each CONNECT stream becomes a new TCP connection to the gateway.

use std::future::poll_fn;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::{RecvStream, SendStream};
use quietmeter_gateway::PublicTls;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

/// It has no limits, cache or failover, so its cost is a lower bound. It goes to `gateway` alone.
pub async fn run(listen: &str, gateway: &'static str, chain: &Path, key: &Path) -> Result<()> {
    let [chain, key] = [chain, key].map(std::fs::read_to_string);
    let acceptor = TlsAcceptor::from(PublicTls::from_pem(&chain?, &key?)?.for_relay());
    let listener = TcpListener::bind(listen).await?;
    println!("ready https://{}", listener.local_addr()?);
    loop {
        let (socket, acceptor) = (listener.accept().await?.0, acceptor.clone());
        tokio::spawn(async move {
            socket.set_nodelay(true)?;
            let mut connection = h2::server::handshake(acceptor.accept(socket).await?).await?;
            while let Some((request, mut respond)) = connection.accept().await.transpose()? {
                tokio::spawn(async move {
                    let far = TcpStream::connect(gateway).await?;
                    far.set_nodelay(true)?;
                    let back = respond.send_response(http::Response::new(()), false)?;
                    splice(async { Ok(request.into_body()) }, back, far).await
                });
            }
            anyhow::Ok(())
        });
    }
}

/// Copies both ways between a stream and a socket. Sending begins before `from` is there.
pub async fn splice(
    from: impl Future<Output = Result<RecvStream>>,
    mut to: SendStream<Bytes>,
    socket: impl AsyncRead + AsyncWrite,
) -> Result<()> {
    let (mut reading, mut writing) = tokio::io::split(socket);
    let inwards = async {
        let mut from = from.await?;
        while let Some(piece) = from.data().await.transpose()? {
            writing.write_all(&piece).await?;
            from.flow_control().release_capacity(piece.len())?;
        }
        anyhow::Ok(writing.shutdown().await?)
    };
    let outwards = async {
        loop {
            let mut piece = Vec::with_capacity(16 << 10);
            if reading.read_buf(&mut piece).await? == 0 {
                return anyhow::Ok(to.send_data(Bytes::new(), true)?);
            }
            to.reserve_capacity(piece.len());
            while to.capacity() == 0 {
                poll_fn(|cx| to.poll_capacity(cx)).await.context("the stream was reset")??;
            }
            to.send_data(piece.into(), false)?;
        }
    };
    tokio::try_join!(inwards, outwards).map(drop)
}
