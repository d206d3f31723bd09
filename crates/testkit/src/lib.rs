//! What the tests of several crates share.

use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

/// Generous, since tests must pass on a small, busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Asks until `look` has a value, and panics after [`PATIENCE`].
pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            if let Some(found) = look().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("never saw: {what}"))
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually(what, async || holds().await.then_some(())).await
}

/// A loopback host of its own, so that no other test takes the port before its node starts, or while
/// it is stopped.
pub fn free_address() -> String {
    let [a, b] = rand::random::<[u8; 2]>();
    let host = format!("127.{}.{a}.{b}", rand::random_range(1..255));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

/// Makes `to` hold the files of `from` and no others.
pub fn copy_dir(from: &Path, to: &Path) -> io::Result<()> {
    let _ = fs::remove_dir_all(to);
    fs::create_dir(to)?;
    for file in fs::read_dir(from)? {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}
