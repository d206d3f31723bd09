//! Files for what only this process will read. They have no names, and their keys never leave memory (P1).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zeroize::Zeroizing;

/// What a block takes in a file beside its bytes.
pub const TAG_BYTES: usize = 16;

/// Where the files of one kind lie, and the bytes that they may take in all.
#[derive(Clone)]
pub struct Space(Arc<Path>, Arc<Semaphore>);

/// Its methods block. Each block has a number, and no number may be written twice.
pub struct Scratch(File, LessSafeKey);

impl Space {
    /// As much of the disk as the gateway has `memory`, or a quarter of what is free.
    pub fn new(dir: &Path, memory: usize) -> Option<Self> {
        let disk = rustix::fs::statvfs(dir).ok()?;
        let bytes = (disk.f_bavail.saturating_mul(disk.f_frsize) / 4).min(memory as u64);
        Some(Self(dir.into(), Semaphore::new(bytes as usize).into()))
    }

    /// Room for so many bytes, until it is dropped.
    pub fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.1.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// It blocks.
    pub fn create(&self) -> io::Result<Scratch> {
        let key = UnboundKey::new(&AES_256_GCM, &*Zeroizing::new(rand::random::<[u8; 32]>()));
        Ok(Scratch(
            tempfile::tempfile_in(&self.0)?,
            LessSafeKey::new(key.expect("it has 32 bytes")),
        ))
    }
}

impl Scratch {
    /// `block` needs room for its tag, or growing would leave a copy of it.
    pub fn write(&self, number: u64, at: u64, mut block: Vec<u8>) -> io::Result<()> {
        assert!(block.capacity() >= block.len() + TAG_BYTES, "nobody would wipe that copy");
        self.1
            .seal_in_place_append_tag(nonce(number), Aad::empty(), &mut block)
            .expect("it is short");
        self.0.write_all_at(&block, at)
    }

    /// `None` if the disk has failed, or has changed it.
    pub fn read(&self, number: u64, at: u64, bytes: usize) -> Option<Vec<u8>> {
        let mut block = vec![0; bytes + TAG_BYTES];
        self.0.read_exact_at(&mut block, at).ok()?;
        self.1.open_in_place(nonce(number), Aad::empty(), &mut block).ok()?;
        block.truncate(bytes);
        Some(block)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
