//! Local copies of the root window and the shard map that keep themselves current.
//!
//! The first value of each is confirmed with a majority of the ledger, so it is never a stale one from
//! a node that is cut off. After that a copy only moves forwards, and stays put during an outage.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quietmeter_protocol::{
    Deployment, Generation, Head, Height, Notices, ROOT_WINDOW, Root, SignedHead,
};
use quietmeter_shardmap::{ShardMap, Version};
use tokio::sync::watch;

use crate::limits::{ATTEMPT, LAST_RETRY, PROBE, WATCH_ATTEMPT};
use crate::message::{Request, Success};
use crate::{Error, LedgerClient, notices};

/// Where a gateway serves its whole [`Window`], which it judges spends by, in the form of the heads that
/// wallets get. Those lack any head whose tiles the gateway has yet to fetch.
pub const HELD_HEADS_PATH: &str = "/quietmeter/v1/held-heads";

/// The newest signed head of each of the last 64 roots (C8), with notices that hold every switch up to
/// the newest one's epoch. So an epoch is only ever known together with its generation (K4).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    heads: Heads,
    notices: Arc<Notices>,
}

/// Oldest first, and never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Heads(Vec<SignedHead>);

impl Window {
    pub fn heads(&self) -> &[SignedHead] {
        &self.heads.0
    }

    pub fn newest(&self) -> &Head {
        self.heads.newest().head()
    }

    pub fn notices(&self) -> &Arc<Notices> {
        &self.notices
    }

    /// That of the newest epoch.
    pub fn generation(&self) -> Generation {
        self.notices.schedule().of(self.newest().epoch)
    }

    /// `None` for a height that is too old, or above [`newest`](Self::newest) and so not yet seen.
    pub fn root_at(&self, height: Height) -> Option<Root> {
        let at = self.heads().binary_search_by_key(&height, |signed| signed.head().height).ok()?;
        Some(self.heads()[at].head().root)
    }
}

impl Heads {
    fn newest(&self) -> &SignedHead {
        self.0.last().expect("a window is never empty")
    }

    /// `news` replaces the heads from its first height on. After a long outage it begins higher,
    /// and is then the whole window.
    fn updated(old: Option<&Self>, news: Vec<SignedHead>) -> Option<Self> {
        let first = news.first()?.head().height;
        let old = old.filter(|old| first <= old.newest().head().height).map_or(&[][..], |it| &it.0);
        let kept = old.iter().filter(|signed| signed.head().height < first).copied();
        let mut heads: Vec<SignedHead> = kept.chain(news).collect();
        heads.drain(..heads.len().saturating_sub(ROOT_WINDOW));
        Some(Self(heads))
    }
}

/// The two watches that a [`Window`] is made from.
struct Parts {
    heads: watch::Receiver<Arc<Heads>>,
    notices: watch::Receiver<Arc<Notices>>,
}

impl Parts {
    /// Waits until either has news, and the notices explain the heads.
    async fn next(&mut self) -> Arc<Window> {
        loop {
            tokio::select! {
                Ok(()) = self.heads.changed() => {}
                Ok(()) = self.notices.changed() => {}
                // Only while the runtime shuts down.
                else => std::future::pending().await,
            }
            let heads = Heads::clone(&self.heads.borrow_and_update());
            let window = Window { heads, notices: self.notices.borrow_and_update().clone() };
            if window.generation() >= window.heads.newest().generation() {
                return Arc::new(window);
            }
        }
    }
}

impl LedgerClient {
    /// Waits, for as long as it takes, for the current window. A task then keeps it current until
    /// every receiver has been dropped.
    pub async fn watch_heads(&self, deployment: &Deployment) -> watch::Receiver<Arc<Window>> {
        let notices = self.watch_notices(deployment.clone());
        let (id, key) = (deployment.id(), deployment.head_key);
        let ask = |known: Option<&Heads>| Request::WatchHeads(known.map(|it| *it.newest().head()));
        let update = move |known: Option<&Heads>, answer| {
            let Success::Heads { signed, .. } = answer else { return Err(Error::Mismatch) };
            let verify = |bytes| SignedHead::verify(bytes, &id, &key);
            let news = signed.chunks(SignedHead::BYTES).map(verify).collect::<Result<_, _>>();
            let news = news.map_err(|error| {
                Error::Refused(format!("the ledger's heads are not this deployment's: {error}"))
            })?;
            Heads::updated(known, news).ok_or(Error::Mismatch)
        };
        let mut parts = Parts { heads: self.follow(ask, update).await, notices };
        parts.heads.mark_changed();
        let (sender, receiver) = watch::channel(parts.next().await);
        tokio::spawn(async move {
            let follow = async {
                loop {
                    sender.send_replace(parts.next().await);
                }
            };
            tokio::select! {
                () = follow => {}
                () = sender.closed() => {}
            }
        });
        receiver
    }

    /// It begins empty, since the ledger may have no notices to give.
    fn watch_notices(&self, deployment: Deployment) -> watch::Receiver<Arc<Notices>> {
        let ask = |known: Option<&Notices>| notices::watch(known.map(Notices::chain));
        let update = move |known: Option<&Notices>, answer| {
            let refused =
                |cause| Error::Refused(format!("the ledger's notices are refused: {cause}"));
            let news = notices::chain_in(answer)?.verify(&deployment);
            let news = news.map_err(|cause| refused(cause.to_string()))?;
            known.unwrap_or(&news).merged(&news).map_err(|fork| refused(fork.to_string()))
        };
        self.follow_from(Arc::default(), ask, update)
    }

    /// Likewise for the shard map. A store node counts as up for as long as it keeps this watch.
    pub async fn watch_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        self.watch_map_after(None).await
    }

    /// For a store node whose disk has a signed `milestone`. Each map descends from the one before (M2).
    pub async fn watch_map_after(
        &self,
        milestone: Option<Bytes>,
    ) -> watch::Receiver<Arc<ShardMap>> {
        let ask = move |known: Option<&ShardMap>| {
            let (version, own) =
                (known.map(ShardMap::version), known.and_then(ShardMap::milestone));
            match own.map(Bytes::copy_from_slice).or_else(|| milestone.clone()) {
                Some(shown) => Request::FollowMap(version, shown),
                None => Request::WatchMap(version),
            }
        };
        let update = |known: Option<&ShardMap>, answer| {
            let patched = |delta| known.and_then(|old| old.patched(delta)).ok_or(Error::Mismatch);
            match answer {
                Success::AttestedMap(map, lineage, heirs, signed) => {
                    Ok(map.with_heirs(heirs).attested(lineage, (*signed).into()))
                }
                Success::AttestedDelta(delta, lineage, heirs, signed) => {
                    Ok(patched(delta)?.with_heirs(heirs).attested(lineage, (*signed).into()))
                }
                _ => Err(Error::Mismatch),
            }
        };
        let confirmed = self.map_confirmed.clone();
        let update = move |known: Option<&ShardMap>, answer| {
            let confirm =
                |map: &ShardMap| _ = confirmed.send_replace((map.version(), Instant::now()));
            update(known, answer).inspect(confirm)
        };
        self.follow(ask, update).await
    }

    /// Changes each time that a watch of the map is answered, with news or without. It has the newest
    /// version, and when that was the newest (H4).
    pub fn map_confirmations(&self) -> watch::Receiver<(Version, Instant)> {
        self.map_confirmed.subscribe()
    }

    /// Waits, for as long as it takes, for a newer head than `known`. It hears of one when gateways do.
    pub async fn next_head(&self, known: Option<&Head>) -> Head {
        let update = |_: Option<&Head>, answer| match answer {
            Success::Heads { newest, .. } => Ok(newest),
            _ => Err(Error::Mismatch),
        };
        *self.next(known, |known| Request::WatchHeads(known.copied()), &update).await
    }

    async fn follow<T: Send + Sync + 'static>(
        &self,
        ask: impl Fn(Option<&T>) -> Request + Send + Sync + 'static,
        update: impl Fn(Option<&T>, Success) -> Result<T, Error> + Send + Sync + 'static,
    ) -> watch::Receiver<Arc<T>> {
        self.follow_from(self.next(None, &ask, &update).await, ask, update)
    }

    fn follow_from<T: Send + Sync + 'static>(
        &self,
        first: Arc<T>,
        ask: impl Fn(Option<&T>) -> Request + Send + Sync + 'static,
        update: impl Fn(Option<&T>, Success) -> Result<T, Error> + Send + Sync + 'static,
    ) -> watch::Receiver<Arc<T>> {
        let (sender, receiver) = watch::channel(first);
        let client = self.clone();
        tokio::spawn(async move {
            loop {
                let known = sender.borrow().clone();
                tokio::select! {
                    news = client.next(Some(&*known), &ask, &update) => sender.send_replace(news),
                    () = sender.closed() => return,
                };
            }
        });
        receiver
    }

    /// Neither a node that freezes nor links that fall silent may hide a root (promise 3). Silent nodes may
    /// only be far away, so the first question stays open while they are asked again.
    async fn watch_at_all(&self, request: &Request) -> Result<Success, Error> {
        let ask = || self.call_any(request, ATTEMPT, Duration::ZERO);
        let ask_anew = async {
            tokio::time::sleep(WATCH_ATTEMPT).await;
            // A silent link is replaced only once a call has timed out on it.
            match self.clone().with_patience(PROBE).call_any(request, PROBE, Duration::ZERO).await {
                Err(Error::Unavailable(_)) => ask().await,
                answer => answer,
            }
        };
        tokio::select! {
            answer = ask() => answer,
            answer = ask_anew => answer,
        }
    }

    /// A node sends only what is newer than `known`, so one that lags cannot move a copy back.
    pub(crate) async fn next<T>(
        &self,
        known: Option<&T>,
        ask: impl Fn(Option<&T>) -> Request,
        update: &impl Fn(Option<&T>, Success) -> Result<T, Error>,
    ) -> Arc<T> {
        let mut warned = false;
        loop {
            let (request, asked) = (ask(known), Instant::now());
            let answer = match request {
                Request::WatchHeads(Some(_)) => self.watch_at_all(&request).await,
                _ if known.is_some() => self.watch_at_one(&request).await,
                _ => self.call(&request).await,
            };
            if let Request::WatchMap(Some(version)) | Request::FollowMap(Some(version), _) = request
                && matches!(answer, Ok(Success::Done))
            {
                // The answer may have lain unread while this process was paused.
                self.map_confirmed
                    .send_replace((version, Instant::now().min(asked + WATCH_ATTEMPT)));
            }
            let news = match answer {
                Ok(Success::Done) => continue,
                answer => answer.and_then(|answer| update(known, answer)),
            };
            match news {
                Ok(news) => return Arc::new(news),
                Err(error) if !warned => tracing::warn!(%error, "cannot follow the ledger"),
                Err(_) => {}
            }
            warned = true;
            tokio::time::sleep(LAST_RETRY).await;
        }
    }
}
