//! A mirror whose source goes down, lies and comes back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_credit::tree::{Leaf, MemoryTree, TileId};
use quietmeter_mirror::{Following, Source};
use quietmeter_protocol::{Commitment, Element, Head, Money};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

#[derive(Clone, Copy, Default)]
enum Mood {
    #[default]
    Honest,
    Down,
    Lying,
}

#[derive(Clone, Default)]
struct Ledger(Arc<Mutex<(MemoryTree, Mood, usize)>>);

impl Ledger {
    fn grow(&self, size: u64, mood: Mood) -> Head {
        let (tree, current, _) = &mut *self.0.lock();
        for number in tree.frontier().size()..size {
            let commitment = Commitment(Element::from(number + 1));
            tree.append(&Leaf { commitment, amount: Money::MAX }).unwrap();
        }
        *current = mood;
        Head { height: size, root: tree.frontier().root(), size, epoch: 1, checkpoint: 0, ahead: 0 }
    }
}

impl Source for Ledger {
    async fn fetch(&self, id: TileId) -> Result<Bytes, String> {
        let (tree, mood, fetches) = &mut *self.0.lock();
        *fetches += 1;
        let mut tile = tree.tile(id).expect("only tiles under a head are asked for").to_vec();
        match mood {
            Mood::Honest => {}
            Mood::Down => return Err("down".into()),
            Mood::Lying => tile[0] ^= 1,
        }
        Ok(tile.into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_is_shown_only_with_its_tiles_and_nothing_is_fetched_on_demand() {
    let ledger = Ledger::default();
    let first = ledger.grow(20_000, Mood::Honest);
    let (publish, heads) = watch::channel(first);
    let mirror = Following::start(heads, |head| *head, ledger.clone(), usize::MAX);
    let (covered, tile) = (mirror.covered(), |name: &str| mirror.tile(name.parse().unwrap()));
    sleep(Duration::from_secs(60)).await;
    assert!(mirror.is_complete() && tile("0/0").is_some());

    let fetches = ledger.0.lock().2;
    assert_eq!(tile("0/78.33"), None);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(ledger.0.lock().2, fetches);

    for mood in [Mood::Down, Mood::Lying] {
        publish.send_replace(ledger.grow(21_000, mood));
        sleep(Duration::from_secs(60)).await;
        assert_eq!((*covered.borrow(), tile("0/78.33")), (Some(first), None));
        assert!(tile("0/78.32").is_some());
    }

    let second = ledger.grow(21_000, Mood::Honest);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(*covered.borrow(), Some(second));
    for name in ["0/78", "0/81", "0/82.8", "1/0.82"] {
        assert_eq!(tile(name).as_deref(), ledger.0.lock().0.tile(name.parse().unwrap()));
    }
}

/// Carries 25 tiles a second, also those that were given up, and waits a second for each.
struct Narrow(Ledger, Mutex<Instant>);

impl Source for Narrow {
    async fn fetch(&self, id: TileId) -> Result<Bytes, String> {
        let arrival = {
            let mut busy_until = self.1.lock();
            *busy_until = Instant::now().max(*busy_until) + Duration::from_millis(40);
            *busy_until
        };
        timeout(Duration::from_secs(1), sleep_until(arrival)).await.map_err(|_| "too late")?;
        self.0.fetch(id).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_root_gets_through_a_slow_link() {
    let ledger = Ledger::default();
    let head = ledger.grow(30_000, Mood::Honest);
    let (_publish, heads) = watch::channel(head);
    let mirror =
        Following::start(heads, |head| *head, Narrow(ledger, Instant::now().into()), usize::MAX);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(*mirror.covered().borrow(), Some(head));
    assert!(mirror.is_complete());
}
