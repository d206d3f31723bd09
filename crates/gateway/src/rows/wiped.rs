//! Overwriting an answer's bytes. `zeroize` writes them one by one, which took most of a parked answer's cost.

use std::ops::Deref;

/// Overwrites and empties it.
pub fn wipe(bytes: &mut Vec<u8>) {
    bytes.fill(0);
    zeroize::optimization_barrier(&bytes[..]);
    bytes.clear();
}

/// Bytes that are overwritten when they go.
pub struct Wiped(pub Vec<u8>);

impl Deref for Wiped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Wiped {
    fn drop(&mut self) {
        wipe(&mut self.0);
    }
}
