//! A sealing key whose time is over is nowhere in any node's memory, freed or not (R4).

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};
use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{CHAT, chat, eventually};
use quietmeter_seal::KeySecret;
use quietmeter_wallet::Request;

use crate::{as_a_gateway, common, sealing_keys, short_epochs};

/// The private part of an ML-KEM key. Nothing opens without it.
const LATTICE_BYTES: usize = 1152;
const BLOCK: usize = 1 << 20;

fn pieces(key: &KeySecret) -> Result<Vec<Vec<u8>>> {
    let secret: Vec<u8> = serde_json::from_value(serde_json::to_value(key)?["secret"].take())?;
    Ok(secret[..LATTICE_BYTES].chunks(64).map(Vec::from).collect())
}

/// Which of `keys` a child process has a piece of.
fn held_by(pid: u32, keys: &[&KeySecret]) -> Result<BTreeSet<u64>> {
    let pieces = keys.iter().map(|key| pieces(key)).collect::<Result<Vec<_>>>()?;
    let (search, memory) =
        (AhoCorasick::new(pieces.concat())?, File::open(format!("/proc/{pid}/mem"))?);
    let (mut held, mut block, unused) = (BTreeSet::new(), vec![0; BLOCK], vec![0; BLOCK]);
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
    for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw")) {
        let (start, end) = range.split_once('-').context("it is a range")?;
        let (start, end) = (u64::from_str_radix(start, 16)?, u64::from_str_radix(end, 16)?);
        for at in (start..end).step_by(BLOCK) {
            let block = &mut block[..BLOCK.min((end - at) as usize)];
            // A mapping may have gone meanwhile.
            if memory.read_exact_at(block, at).is_ok() && !unused.starts_with(block) {
                let key_of = |piece: usize| keys[piece / pieces[0].len()].number();
                held.extend(search.find_iter(&*block).map(|it| key_of(it.pattern().as_usize())));
            }
        }
    }
    Ok(held)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_keeps_a_piece_of_a_key_that_has_left_the_ring() -> Result<()> {
    let mut testbed = common::start(Shape { gateways: 1, ..short_epochs() }).await;
    let ledger = as_a_gateway(&testbed)?;
    let (first, wallet) = (sealing_keys(&ledger).await?, testbed.wallet("w", "1").await?);
    wallet.call(&Request::post(CHAT, chat("hello"))?).await?.bytes().await?;
    let (old, mut ring) = (first.current(), first.clone());
    while ring.keys().any(|key| key == old) {
        let turned = async || Ok(Some(sealing_keys(&ledger).await?).filter(|new| *new != ring));
        ring = eventually("the keys turn", turned).await?;
    }
    let has_keys = |role| matches!(role, NodeRole::Gateway | NodeRole::Ledger);
    for process in testbed.processes.iter_mut().filter(|it| has_keys(it.node.role)) {
        let pid = process.pid().context("it is not running")?;
        // A node has the newest key only once it has dropped the oldest, and that shows the search to work.
        let held = eventually("the node has the newest key", async || {
            let ring = sealing_keys(&ledger).await?;
            let newest = ring.keys().max_by_key(|key| key.number()).context("a ring has keys")?;
            Ok(held_by(pid, &[newest])?.pop_first())
        });
        held.await?;
        assert_eq!(held_by(pid, &[old])?, [].into(), "{} has an old key", process.node.name);
    }
    Ok(())
}
