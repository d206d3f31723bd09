//! Loopback ports that stay a cluster's own while it is stopped.
//!
//! Wallets remember their gateways' addresses and a killed node returns to its own, so ports cannot
//! be left to the system. They come from below its ephemeral range, in blocks. A link in a temporary
//! directory points from each block to the cluster that has it, until that cluster is deleted.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;

/// They start above 10,080, the highest port that browsers and `fetch` refuse to connect to.
const PORTS: Range<u16> = 10_096..32_752;
const BLOCK: u16 = 16;

pub fn reserve(cluster: &Path, count: usize) -> Result<Vec<u16>> {
    let user = rustix::process::getuid().as_raw();
    let links = std::env::temp_dir().join(format!("quietmeter-ports-{user}"));
    quietmeter_files::make_private_dir(&links)
        .with_context(|| format!("cannot make {}", links.display()))?;
    let lock = File::open(&links)?;
    lock.lock()?;

    let mut blocks: Vec<u16> = PORTS.step_by(BLOCK.into()).collect();
    blocks.shuffle(&mut rand::rng());
    let mut ports = Vec::new();
    for first in blocks {
        if ports.len() >= count {
            break;
        }
        let (link, block) = (links.join(first.to_string()), first..first + BLOCK);
        if !link.exists() && block.clone().all(is_free) {
            // What is left here, if anything, points at a cluster that is gone.
            let _ = fs::remove_file(&link);
            std::os::unix::fs::symlink(cluster, &link)?;
            ports.extend(block);
        }
    }
    ensure!(ports.len() >= count, "no ports are left: delete old clusters, or {}", links.display());
    ports.truncate(count);
    Ok(ports)
}

fn is_free(port: u16) -> bool {
    TcpListener::bind(("127.0.0.1", port)).is_ok()
}
