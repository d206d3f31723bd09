//! Keeps a checked copy of the deposit tree's tiles current, for gateways and relays.
//!
//! It fetches when a head arrives, and for somebody who asks only a tile that it has no room for. It has no socket:
//! its owner says how a tile is fetched. The rules are in [`Mirror`], and this is their runtime.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use quietmeter_credit::tree::{Errand, Mirror, TILE_WIDTH, TileId, TreeError};
use quietmeter_protocol::Head;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// The newest deposits that are held, at 40 bytes each: 336 MB once the tree has as many.
pub const KEPT_DEPOSITS: u64 = 1 << 23;
/// They take at most one part in so many of the process's memory.
const MEMORY_SHARE: u64 = 4;
/// A head is held back for at most this many of the tiles before its edge, so that a rush of
/// deposits does not delay it. The rest follow with the older ones.
const NEW_TILES: usize = 64;
/// Older tiles that are fetched at once.
const OLD_TILES: usize = 32;
/// A tile that comes this soon shows that the link has room for one more at a time.
const QUICK: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(100);
/// Each failure in a row adds a [`RETRY`] to the pause, up to so many. They take about 5 s.
const STUCK_AFTER: u32 = 10;

/// Where tiles come from. Nothing that it returns is trusted.
pub trait Source: Send + Sync + 'static {
    /// Must give up within a few seconds, and should try elsewhere after a failure.
    fn fetch(&self, id: TileId) -> impl Future<Output = Result<Bytes, String>> + Send;
}

/// The tiles, and the newest `Heads` that they are complete for. Dropping it ends the fetching.
pub struct Following<Heads> {
    mirror: Arc<RwLock<Mirror>>,
    /// How many deposits it has room for.
    room: u64,
    covered: watch::Receiver<Option<Heads>>,
    /// That of the newest tiles, and that of the older ones.
    troubles: Arc<[Trouble; 2]>,
    _task: AbortOnDropHandle<()>,
}

impl<Heads: Clone + Send + Sync + 'static> Following<Heads> {
    /// Follows the `newest` of each value of `heads`, whose signatures the caller has checked. `memory`
    /// is that of the whole process.
    pub fn start(
        heads: watch::Receiver<Heads>,
        newest: fn(&Heads) -> Head,
        source: impl Source,
        memory: usize,
    ) -> Self {
        let room = KEPT_DEPOSITS.min(memory as u64 / MEMORY_SHARE / TileId::log_bytes(0, 1));
        let mirror = Arc::new(RwLock::new(Mirror::new(room)));
        let (announce, covered) = watch::channel(None);
        let (moved, troubles) = (covered.clone(), Arc::<[Trouble; 2]>::default());
        let fetcher = Fetcher {
            mirror: mirror.clone(),
            troubles: troubles.clone(),
            source,
            width: NEW_TILES.into(),
        };
        let task = tokio::spawn(async move {
            tokio::join!(fetcher.follow(heads, newest, announce), fetcher.fill_in(moved));
        });
        Self { mirror, room, covered, troubles, _task: AbortOnDropHandle::new(task) }
    }

    /// The heads to show to wallets, or `None` before the first. They trail the newest by a fetch,
    /// so that a source which dies leaves no wallet with a root whose tiles nobody has.
    pub fn covered(&self) -> watch::Receiver<Option<Heads>> {
        self.covered.clone()
    }

    /// What the deposits' tiles take, once all that it has room for are here.
    pub fn bytes(&self) -> usize {
        TileId::log_bytes(0, self.mirror.read().size().min(self.room)) as usize
    }

    /// `None` for a tile that no head so far has, that is not fetched yet, or that is too old.
    pub fn tile(&self, id: TileId) -> Option<Bytes> {
        self.mirror.read().tile(id)
    }

    /// Whether the tile is one of those that are too old to be kept.
    pub fn has_forgotten(&self, id: TileId) -> bool {
        self.mirror.read().forgotten(id).is_some()
    }

    /// Fetches and checks such a tile, and does not keep it.
    pub async fn recall(&self, id: TileId, source: &impl Source) -> Result<Bytes, String> {
        let errand = self.mirror.read().forgotten(id).ok_or("it is not an old tile")?;
        let whole = errand.tiles()[0];
        let tile = source.fetch(whole).await?;
        let fetched = [(whole, tile.to_vec())].into();
        let checked = tokio::task::spawn_blocking(|| errand.check(fetched)).await;
        checked.map_err(|stopping| stopping.to_string())?.map_err(|flaw| flaw.to_string())?;
        Ok(tile.slice(..id.byte_range().count()))
    }

    /// Whether it holds every tile of the covered heads that it has room for.
    pub fn is_complete(&self) -> bool {
        self.covered.borrow().is_some() && self.mirror.read().gaps(0, 1).is_none()
    }

    /// Whether it has been failing to get some tile for seconds. One that is only behind is not.
    pub fn is_stuck(&self) -> bool {
        self.troubles.iter().any(|trouble| trouble.failures.load(Relaxed) == STUCK_AFTER)
    }
}

struct Fetcher<S> {
    mirror: Arc<RwLock<Mirror>>,
    troubles: Arc<[Trouble; 2]>,
    source: S,
    /// How many tiles are asked for at once. A source times each from when it is asked for, so on a
    /// slow link too many would all be late, every time.
    width: AtomicUsize,
}

enum Failure {
    Fetch(String),
    Check(TreeError),
}

impl<S: Source> Fetcher<S> {
    async fn follow<Heads: Clone>(
        &self,
        mut heads: watch::Receiver<Heads>,
        newest: fn(&Heads) -> Head,
        announce: watch::Sender<Option<Heads>>,
    ) {
        let ([trouble, _], mut covered_size) = (&*self.troubles, 0);
        loop {
            let latest = heads.borrow_and_update().clone();
            let head = newest(&latest);
            if trouble.outlast(self.cover(&head, covered_size).await).await {
                covered_size = head.size;
                announce.send_replace(Some(latest));
                if heads.changed().await.is_err() {
                    return;
                }
            }
        }
    }

    /// Gets what takes a wallet from a tree of `known` deposits to `head`.
    async fn cover(&self, head: &Head, known: u64) -> Result<(), Failure> {
        let from = known.max(head.size.saturating_sub(NEW_TILES as u64 * TILE_WIDTH));
        loop {
            let edge = self.mirror.read().edge(head);
            let Some(errand) = edge else {
                let gaps = self.mirror.read().gaps(from, NEW_TILES);
                let Some(errand) = gaps else { return Ok(()) };
                self.run(errand).await?;
                continue;
            };
            match self.run(errand).await {
                Err(Failure::Check(_)) => {
                    let errand = self.mirror.read().whole_edge(head);
                    self.run(errand).await?;
                }
                outcome => outcome?,
            }
        }
    }

    /// Fetches the older tiles, beside [`Self::follow`] so that no head waits for them.
    async fn fill_in<Heads>(&self, mut moved: watch::Receiver<Heads>) {
        let [_, trouble] = &*self.troubles;
        while moved.changed().await.is_ok() {
            while let Some(errand) = self.old_gaps() {
                trouble.outlast(self.run(errand).await).await;
            }
            // The tile that it lacked may have come with a newer head.
            trouble.outlast(Ok(())).await;
        }
    }

    fn old_gaps(&self) -> Option<Errand> {
        self.mirror.read().gaps(0, OLD_TILES)
    }

    async fn fetch(&self, id: TileId) -> Result<(TileId, Vec<u8>), String> {
        let asked = Instant::now();
        let tile = self.source.fetch(id).await?;
        if asked.elapsed() < QUICK {
            self.widen();
        }
        Ok((id, tile.to_vec()))
    }

    fn widen(&self) {
        self.width.store(NEW_TILES.min(self.width.load(Relaxed) + 1), Relaxed);
    }

    async fn run(&self, errand: Errand) -> Result<(), Failure> {
        let width = self.width.load(Relaxed);
        let fetches: Vec<_> = errand.tiles().iter().map(|id| self.fetch(*id)).collect();
        let tiles = stream::iter(fetches).buffer_unordered(width).try_collect().await;
        match tiles {
            Ok(_) => self.widen(),
            Err(_) => self.width.store(width.div_ceil(2), Relaxed),
        }
        let tiles = tiles.map_err(Failure::Fetch)?;
        let checked = tokio::task::spawn_blocking(|| errand.check(tiles)).await;
        let checked = checked.map_err(|stopping| Failure::Fetch(stopping.to_string()))?;
        self.mirror.write().keep(checked.map_err(Failure::Check)?);
        Ok(())
    }
}

/// Logs the first of a run of failures, and paces the tries that follow.
#[derive(Default)]
struct Trouble {
    failures: AtomicU32,
}

impl Trouble {
    /// Whether `outcome` is a success. If not, this returns when it is time to try again.
    async fn outlast(&self, outcome: Result<(), Failure>) -> bool {
        let cause = match outcome {
            Ok(()) => {
                self.failures.store(0, Relaxed);
                return true;
            }
            Err(Failure::Fetch(cause)) => cause,
            Err(Failure::Check(flaw)) => flaw.to_string(),
        };
        let failures = STUCK_AFTER.min(self.failures.load(Relaxed) + 1);
        if self.failures.swap(failures, Relaxed) == 0 {
            tracing::warn!(cause, "cannot copy the deposit tree's tiles");
        }
        tokio::time::sleep(RETRY * failures).await;
        false
    }
}
