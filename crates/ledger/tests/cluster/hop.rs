//! A TCP hop that can be made long, narrow or silent.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quietmeter_ledger_client::Peer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// Shared by the hops that it applies to, in both directions.
#[derive(Clone, Default)]
pub struct Line {
    quality: Arc<Mutex<Quality>>,
    /// A connection carries bytes only until this changes.
    silences: Arc<AtomicUsize>,
}

#[derive(Clone, Copy, Default)]
pub struct Quality {
    pub round_trip: Duration,
    /// The time that one byte takes up.
    pub byte: Duration,
}

impl Line {
    pub fn set(&self, quality: Quality) {
        *self.quality.lock().unwrap() = quality;
    }

    pub fn set_round_trip(&self, millis: u64) {
        self.set(Quality { round_trip: Duration::from_millis(millis), ..Default::default() });
    }

    /// As a firewall does that forgets the open connections, and lets new ones through.
    pub fn forget_connections(&self) {
        self.silences.fetch_add(1, Relaxed);
    }

    /// `peer` as it is reached over this line.
    pub async fn to(&self, peer: &Peer) -> Peer {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (line, target) = (self.clone(), peer.address.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let Ok(far) = TcpStream::connect(&target).await else { continue };
                let _ = (near.set_nodelay(true), far.set_nodelay(true));
                let (near, far) = (near.into_split(), far.into_split());
                line.carry(near.0, far.1);
                line.carry(far.0, near.1);
            }
        });
        Peer { address, ..peer.clone() }
    }

    fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let ((sent, mut arriving), line) = (mpsc::unbounded_channel(), self.clone());
        let silences = line.silences.load(Relaxed);
        tokio::spawn(async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                if line.silences.load(Relaxed) != silences {
                    continue;
                }
                let Quality { round_trip, byte } = *line.quality.lock().unwrap();
                if !byte.is_zero() {
                    sleep(byte * length as u32).await;
                }
                let _ = sent.send((Instant::now() + round_trip / 2, buffer[..length].to_vec()));
            }
        });
        tokio::spawn(async move {
            while let Some((at, bytes)) = arriving.recv().await {
                sleep_until(at).await;
                if to.write_all(&bytes).await.is_err() {
                    return;
                }
            }
        });
    }
}
