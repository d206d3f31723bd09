//! Puts a node far away, by holding back all that it sends to those who dial it.

use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// Relays from `public` to `private` for as long as the process lives. It has a thread of its own,
/// so that the load does not add to the delay.
pub fn relay<F: Future<Output = io::Result<()>> + Send>(
    public: &str,
    private: String,
    carry: impl FnOnce(TcpStream, TcpStream) -> F + Clone + Send + 'static,
) {
    let listener = std::net::TcpListener::bind(public).unwrap();
    listener.set_nonblocking(true).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let accepting = async move {
        let listener = TcpListener::from_std(listener).unwrap();
        while let Ok((caller, _)) = listener.accept().await {
            let (private, carry) = (private.clone(), carry.clone());
            tokio::spawn(async move {
                let node = TcpStream::connect(private).await?;
                caller.set_nodelay(true).and(node.set_nodelay(true))?;
                carry(caller, node).await
            });
        }
    };
    std::thread::Builder::new()
        .name("relay".into())
        .spawn(move || runtime.block_on(accepting))
        .unwrap();
}

pub async fn delay(
    caller: &mut TcpStream,
    mut node: TcpStream,
    round_trip: Duration,
) -> io::Result<()> {
    let ((mut from_caller, mut to_caller), (mut from_node, mut to_node)) =
        (caller.split(), node.split());
    let (hold, mut held) = mpsc::unbounded_channel();
    let reading = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from_node.read(&mut buffer).await {
            let _ = hold.send((Instant::now() + round_trip, buffer[..length].to_vec()));
        }
    };
    let writing = async {
        while let Some((due, bytes)) = held.recv().await {
            sleep_until(due).await;
            to_caller.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        copied = io::copy(&mut from_caller, &mut to_node) => copied.map(drop),
        () = reading => Ok(()),
        written = writing => written,
    }
}

/// As a machine that is reset: a caller learns that its link has ended only by sending on it.
pub async fn hide_end(mut caller: TcpStream, node: TcpStream) -> io::Result<()> {
    // The delay loses the node's farewell.
    let _ = delay(&mut caller, node, Duration::from_millis(50)).await;
    caller.read_u8().await.map(drop)
}
