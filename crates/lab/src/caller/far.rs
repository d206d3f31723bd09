//! Distance without privileges: bytes are held back, and nothing is lost or slowed otherwise.

use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const READ_BYTES: usize = 1 << 16;
/// Reads that can be on their way over one distant connection.
const READS_IN_FLIGHT: usize = 256;

/// The same connection, as a caller `round_trip` away would have it.
pub fn lengthen(mut socket: TcpStream, round_trip: Duration) -> DuplexStream {
    let (far, near) = tokio::io::duplex(READ_BYTES);
    tokio::spawn(async move {
        let ((from_server, to_server), (from_caller, to_caller)) =
            (socket.split(), tokio::io::split(near));
        let one_way = round_trip / 2;
        tokio::try_join!(
            delay(from_caller, to_server, one_way),
            delay(from_server, to_caller, one_way)
        )
    });
    far
}

/// Passes each byte on `by` later, however many others are on their way.
pub async fn delay(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    by: Duration,
) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(READS_IN_FLIGHT);
    let reading = async move {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            sender.send((Instant::now() + by, buffer[..length].to_vec())).await?;
        }
        anyhow::Ok(())
    };
    let writing = async {
        while let Some((due, bytes)) = receiver.recv().await {
            sleep_until(due).await;
            to.write_all(&bytes).await?;
        }
        Ok(to.shutdown().await?)
    };
    tokio::try_join!(reading, writing).map(drop)
}
