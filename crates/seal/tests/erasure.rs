//! Parts of a key are small enough to be copied by every move, and must still be erased (R4).
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Barrier};
use std::thread;

use quietmeter_protocol::{DeploymentId, HeadKey};
use quietmeter_seal::{KeySecret, OpeningKey};
use zeroize::Zeroizing;

const ID: DeploymentId = DeploymentId([7; 32]);

/// The middle of the scalar, which clamping leaves alone, or of the secret that ends the lattice's key
/// before it. It is inverted, so as to be no copy itself.
fn wanted(key: &KeySecret, is_scalar: bool) -> Vec<u8> {
    let mut room = Zeroizing::new(vec![0; 8 << 10]);
    let both = postcard::to_slice(key, &mut room).unwrap().last_chunk::<64>().unwrap();
    both[32 * usize::from(is_scalar)..][16..31].iter().map(|byte| !byte).collect()
}

/// How often it is on this process's stacks and heaps, freed or not.
fn copies(wanted: &[u8], page: &mut [u8]) -> usize {
    let (memory, mut found) = (File::open("/proc/self/mem").unwrap(), 0);
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw")) {
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        for at in (start..end).step_by(page.len()) {
            if memory.read_exact_at(page, at).is_ok() {
                let is_copy = |bytes: &&[u8]| bytes.iter().zip(wanted).all(|(a, b)| *a == !b);
                found += page.windows(wanted.len()).filter(is_copy).count();
            }
            page.fill(0);
        }
    }
    found
}

#[test]
fn a_key_that_was_made_moved_used_and_dropped_leaves_no_copy_of_its_scalar() {
    let (signer, mut page) = (HeadKey::from_seed(&[1; 32]), vec![0; 4096]);
    // No request, one, and enough for them to be opened side by side.
    for (requests, is_scalar) in [(0, true), (1, true), (8, true), (0, false), (8, false)] {
        let secret = KeySecret::generate(1, 99, &signer, &ID);
        let (wanted, turn) = (wanted(&secret, is_scalar), Barrier::new(2));
        assert!(copies(&wanted, &mut page) > 0, "the search does not work");
        let left = thread::scope(|scope| {
            scope.spawn(|| {
                let keys = vec![OpeningKey::new(&secret, &ID, &signer.public()).unwrap()];
                let key = keys.into_iter().map(Arc::new).next().unwrap();
                let sealed = (0..requests).map(|_| key.public().seal("GET", "/", [], b"").0);
                let opened = key.open_all(sealed.collect());
                drop((key, secret));
                // Its stack must still be there for the search.
                (0..2).for_each(|_| _ = turn.wait());
                assert!(opened.iter().all(Result::is_ok));
            });
            turn.wait();
            let left = copies(&wanted, &mut page);
            turn.wait();
            left
        });
        assert_eq!(left, 0, "after {requests} requests, {is_scalar}");
    }
}
