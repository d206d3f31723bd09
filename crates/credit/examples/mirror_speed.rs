//! Times a mirror's copying of a tree of two million deposits, on one core and with no network.

use std::time::Instant;

use quietmeter_credit::tree::{Leaf, MemoryTree, Mirror};
use quietmeter_protocol::{Commitment, Element, Head, Money};

const DEPOSITS: u64 = 2_000_000;

fn main() {
    let (mut tree, mut mirror) = (MemoryTree::default(), Mirror::new(1 << 23));
    for size in [DEPOSITS, DEPOSITS + 100] {
        for number in tree.frontier().size()..size {
            let commitment = Commitment(Element::from(number + 1));
            tree.append(&Leaf { commitment, amount: Money::MAX }).expect("the tree has room");
        }
        let head = Head {
            height: size,
            root: tree.frontier().root(),
            size,
            epoch: 1,
            checkpoint: 0,
            ahead: 0,
        };
        let (start, mut bytes) = (Instant::now(), 0);
        while let Some(errand) = mirror.edge(&head).or_else(|| mirror.gaps(0, 32)) {
            let tiles = tree.tiles(errand.tiles().iter().copied());
            bytes += tiles.values().map(Vec::len).sum::<usize>();
            mirror.keep(errand.check(tiles).expect("the tiles are true"));
        }
        println!("to {size} deposits: {bytes} bytes in {:.1?}", start.elapsed());
    }
}
