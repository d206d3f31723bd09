//! One line that all links to store nodes share, in turns, and that a test can make thin.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Mutex;
use tokio::time::sleep;

#[derive(Default)]
pub struct Line {
    /// Bytes a second, or 0 for no limit.
    pub rate: AtomicU64,
    /// The bytes that it has carried under a limit.
    pub carried: AtomicU64,
    turn: Mutex<()>,
}

impl Line {
    pub async fn carry(
        self: Arc<Self>,
        mut caller: TcpStream,
        mut node: TcpStream,
    ) -> io::Result<()> {
        let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
        tokio::try_join!(self.pass(from_caller, to_node), self.pass(from_node, to_caller)).map(drop)
    }

    async fn pass(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = [0; 4096];
        while let length @ 1.. = from.read(&mut buffer).await? {
            if let rate @ 1.. = self.rate.load(Ordering::Relaxed) {
                let _turn = self.turn.lock().await;
                sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
                self.carried.fetch_add(length as u64, Ordering::Relaxed);
            }
            to.write_all(&buffer[..length]).await?;
        }
        to.shutdown().await
    }
}
