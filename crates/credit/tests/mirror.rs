//! The mirror against a whole tree in memory.

use std::sync::LazyLock;

use quietmeter_credit::tree::{
    Errand, Frontier, Leaf, MemoryTree, Mirror, Progress, TileId, Tracker, TreeError,
};
use quietmeter_protocol::{Commitment, Element, Head, Money};

/// On both sides of the end of a tile of each of the two lowest levels.
const SIZES: [u64; 9] = [0, 1, 255, 256, 257, 1000, 65_535, 65_536, 66_000];

fn leaf(number: u64) -> Leaf {
    Leaf { commitment: Commitment(Element::from(number + 1)), amount: Money::MAX }
}

fn head(tree: &MemoryTree) -> Head {
    let (size, root) = (tree.frontier().size(), tree.frontier().root());
    Head { height: size, root, size, epoch: 1, checkpoint: 0, ahead: 0 }
}

fn tree_of(numbers: impl IntoIterator<Item = u64>) -> MemoryTree {
    let mut tree = MemoryTree::default();
    numbers.into_iter().for_each(|number| _ = tree.append(&leaf(number)).unwrap());
    tree
}

static TREE: LazyLock<(MemoryTree, Vec<Head>)> = LazyLock::new(|| {
    let mut tree = MemoryTree::default();
    let heads = SIZES.map(|size| {
        (tree.frontier().size()..size).for_each(|number| _ = tree.append(&leaf(number)).unwrap());
        head(&tree)
    });
    (tree, heads.into())
});

fn run(mirror: &mut Mirror, errand: Errand, tree: &MemoryTree) -> Result<usize, TreeError> {
    let tiles = tree.tiles(errand.tiles().iter().copied());
    let fetched = tiles.len();
    mirror.keep(errand.check(tiles)?);
    Ok(fetched)
}

/// Returns how many tiles that took.
fn catch_up(mirror: &mut Mirror, head: &Head, tree: &MemoryTree) -> usize {
    let mut fetched = 0;
    while let Some(errand) = mirror.edge(head).or_else(|| mirror.gaps(0, 64)) {
        fetched += run(mirror, errand, tree).unwrap();
    }
    fetched
}

fn id(name: &str) -> TileId {
    name.parse().unwrap()
}

#[test]
fn it_serves_a_wallet_that_goes_from_any_root_to_any_later_one() {
    let ((tree, heads), mut mirror) = (&*TREE, Mirror::new(1 << 20));
    // It skips heads, as it does when they come quickly.
    let fetched: usize =
        heads.iter().step_by(2).map(|head| catch_up(&mut mirror, head, tree)).sum();
    assert!(fetched < 66_000 / 256 + 15, "{fetched} tiles were fetched");
    let served = |ids: Vec<TileId>| {
        ids.into_iter().map(|id| (id, mirror.tile(id).expect("it is held").into())).collect()
    };
    for (at, old) in heads.iter().enumerate() {
        let start = Frontier::from_tiles(old.size, &served(Frontier::tiles(old.size))).unwrap();
        for new in &heads[at..] {
            let awaited = (new.size > old.size).then(|| leaf(new.size - 1).commitment);
            let scan = awaited.filter(|_| old.size == 0 || new.size - old.size < 2000);
            let tracker = Tracker::starting_at(start.clone());
            let mut update = tracker.update(new.size, new.root, scan).unwrap();
            let tracker = loop {
                let tiles = served(update.tiles());
                match update.step(&tiles).unwrap() {
                    Progress::More(more) => update = more,
                    Progress::Done(tracker) => break tracker,
                }
            };
            assert_eq!(tracker.deposits().count(), scan.iter().count());
        }
    }
    assert_eq!(mirror.tile(id("0/257.209")), None, "no root has that deposit");
    assert_eq!(catch_up(&mut mirror, &heads[3], tree), 0, "an older head needs no fetch");
    assert!(mirror.tile(id("0/257.208")).is_some(), "and costs no tile");
}

#[test]
fn a_tile_with_any_wrong_byte_is_refused() {
    let ((tree, heads), mut mirror) = (&*TREE, Mirror::new(512));
    let next = |mirror: &Mirror| mirror.edge(&heads[8]).or_else(|| mirror.gaps(0, 1));
    let mut spoilt = 0;
    while let Some(errand) = next(&mirror) {
        let honest = tree.tiles(errand.tiles().iter().copied());
        for (id, bytes) in &honest {
            for at in (0..bytes.len()).step_by(397).chain([bytes.len() - 1]) {
                let mut tiles = honest.clone();
                tiles.get_mut(id).unwrap()[at] ^= 1;
                assert!(next(&mirror).unwrap().check(tiles).is_err(), "byte {at} of {id}");
            }
            spoilt += 1;
        }
        mirror.keep(errand.check(honest).unwrap());
    }
    assert_eq!(spoilt, 6, "three at the edge, one full tile of nodes and two of deposits");
}

#[test]
fn past_its_room_it_keeps_the_newest_deposits_and_every_level_above() {
    let ((tree, heads), mut mirror) = (&*TREE, Mirror::new(1024));
    heads.iter().for_each(|head| _ = catch_up(&mut mirror, head, tree));
    let held = |name: &&str| mirror.tile(id(name)).is_some();
    assert!(["0/253", "0/256", "0/257.208", "1/0", "1/1.1", "2/0.1"].iter().all(held));
    assert!(!["0/0", "0/252"].iter().any(held));
}

#[test]
fn it_leaves_a_history_that_the_ledger_has_given_up() {
    let old = tree_of(0..600);
    for (shared, size) in [(100, 600), (100, 700), (520, 700), (520, 900), (100, 900)] {
        let (new, mut mirror) =
            (tree_of((0..shared).chain(5000..5000 + size - shared)), Mirror::new(9999));
        catch_up(&mut mirror, &head(&old), &old);
        let errand = mirror.edge(&head(&new)).unwrap();
        if run(&mut mirror, errand, &new).is_err() {
            let errand = mirror.whole_edge(&head(&new));
            run(&mut mirror, errand, &new).unwrap();
        }
        catch_up(&mut mirror, &head(&new), &new);
        for name in ["0/0", "0/1", "0/2.88", "1/0.2"] {
            assert_eq!(mirror.tile(id(name)).as_deref(), new.tile(id(name)), "{name} of {size}");
        }
    }
}

#[test]
fn it_follows_a_restored_tree_that_is_smaller_than_the_lost_one() {
    let old = tree_of(0..600);
    for (shared, size) in [(1, 2), (100, 300), (520, 599)] {
        let mut mirror = Mirror::new(9999);
        catch_up(&mut mirror, &head(&old), &old);
        let restored = tree_of(0..shared);
        catch_up(&mut mirror, &head(&restored), &restored);

        let new = tree_of((0..shared).chain(5000..5000 + size - shared));
        let errand = mirror.edge(&head(&new)).expect("this tree has not been checked");
        assert!(run(&mut mirror, errand, &new).is_err());
        let errand = mirror.whole_edge(&head(&new));
        run(&mut mirror, errand, &new).unwrap();
        catch_up(&mut mirror, &head(&new), &new);
        for tile in Frontier::tiles(size) {
            assert_eq!(mirror.tile(tile).as_deref(), new.tile(tile), "{tile} of {size}");
        }
    }
}
