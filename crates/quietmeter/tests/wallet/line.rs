//! A line in front of a server, which can be slow, stall or break. Its connections share its rate.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::watch;
use tokio::time::sleep;

use super::port_of;

#[derive(Clone)]
pub struct Line {
    pub url: String,
    pub up: Arc<Direction>,
    pub down: Arc<Direction>,
    /// The connections so far, and how many of the first are held still.
    connections: watch::Sender<(usize, usize)>,
    is_refusing: Arc<Mutex<bool>>,
}

#[derive(Default)]
pub struct Direction {
    /// In bytes a second.
    pub rate: Mutex<Option<u32>>,
    /// The connection that carries more than so many further bytes breaks.
    pub breaks_after: Mutex<Option<usize>>,
    /// The whole line stalls once it has carried so many further bytes.
    pub stalls_after: Mutex<Option<usize>>,
    /// A header whose name is spoilt on the way.
    pub hides: Mutex<Option<&'static str>>,
    /// How long each read is held.
    pub delay: Mutex<Duration>,
    /// The bytes that have passed.
    pub carried: AtomicUsize,
    turn: tokio::sync::Mutex<()>,
}

/// A socket that holds little.
fn narrow() -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(16 << 10)?;
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket).set_tcp_mss(1448)?;
    Ok(socket)
}

impl Line {
    pub fn to(url: &str) -> Result<Self> {
        let (socket, far) = (narrow()?, ([127, 0, 0, 1], port_of(url)).into());
        socket.bind(([127, 0, 0, 1], 0).into())?;
        let (url, listener) = (format!("http://{}", socket.local_addr()?), socket.listen(128)?);
        let (up, down, connections, is_refusing) = Default::default();
        let line = Self { url, up, down, connections, is_refusing };
        let own = line.clone();
        tokio::spawn(async move {
            for number in 0.. {
                let (near, own) = (listener.accept().await.unwrap().0, own.clone());
                own.connections.send_modify(|(count, _)| *count += 1);
                tokio::spawn(async move {
                    anyhow::ensure!(!*own.is_refusing.lock().unwrap(), "the line refuses");
                    let (near, far) =
                        (near.into_split(), narrow()?.connect(far).await?.into_split());
                    tokio::try_join!(
                        own.carry(number, &own.up, near.0, far.1),
                        own.carry(number, &own.down, far.0, near.1)
                    )
                });
            }
        });
        Ok(line)
    }

    /// Has new connections closed at once.
    pub fn set_refusing(&self, is_refusing: bool) {
        *self.is_refusing.lock().unwrap() = is_refusing;
    }

    /// Holds back all bytes of the connections that exist. New ones work.
    pub fn stall_the_open(&self) {
        self.connections.send_modify(|(count, held)| *held = *count);
    }

    pub fn stall(&self) {
        self.connections.send_modify(|(_, held)| *held = usize::MAX);
    }

    pub fn is_stalled(&self) -> bool {
        self.connections.borrow().1 == usize::MAX
    }

    pub fn resume(&self) {
        self.connections.send_modify(|(_, held)| *held = 0);
    }

    async fn carry(
        &self,
        number: usize,
        direction: &Direction,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> Result<()> {
        let (mut buffer, mut connections) = ([0; 4096], self.connections.subscribe());
        loop {
            let bytes = from.read(&mut buffer).await?;
            connections.wait_for(|(_, held)| number >= *held).await?;
            if bytes == 0 {
                return Ok(to.shutdown().await?);
            }
            let rate = *direction.rate.lock().unwrap();
            if let Some(rate) = rate {
                let _turn = direction.turn.lock().await;
                sleep(Duration::from_secs(bytes as u64) / rate).await;
            }
            let delay = *direction.delay.lock().unwrap();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            direction.carried.fetch_add(bytes, Relaxed);
            let hidden = direction.hides.lock().unwrap().map(str::as_bytes);
            let find = |name: &[u8]| buffer[..bytes].windows(name.len()).position(|it| it == name);
            if let Some(at) = hidden.and_then(find) {
                buffer[at] = b'_';
            }
            to.write_all(&buffer[..bytes]).await?;
            let is_used_up = |left: &mut usize| {
                *left = left.saturating_sub(bytes);
                *left == 0
            };
            if direction.stalls_after.lock().unwrap().take_if(is_used_up).is_some() {
                self.stall();
            }
            let breaks = direction.breaks_after.lock().unwrap().take_if(is_used_up).is_some();
            anyhow::ensure!(!breaks, "the line breaks");
        }
    }
}
