//! Local copies of the root window and the shard map that keep themselves current.
//!
//! The first value of each is confirmed with a majority of the ledger, so it is never a stale one from
//! a node that is cut off. After that a copy only moves forwards, and stays put during an outage.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_protocol::{Deployment, Head, Height, ROOT_WINDOW, Root, SignedHead};
use quietmeter_shardmap::ShardMap;
use tokio::sync::watch;

use crate::limits::{ATTEMPT, LAST_RETRY, WATCH_ATTEMPT};
use crate::message::{Answer, Request};
use crate::{Error, LedgerClient};

/// The newest signed head of each of the last 64 roots (C8), oldest first. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window(Vec<SignedHead>);

impl Window {
    pub fn heads(&self) -> &[SignedHead] {
        &self.0
    }

    pub fn newest(&self) -> &Head {
        self.0.last().expect("a window is never empty").head()
    }

    /// `None` for a height that is too old, or above [`newest`](Self::newest) and so not yet seen.
    pub fn root_at(&self, height: Height) -> Option<Root> {
        let at = self.0.binary_search_by_key(&height, |signed| signed.head().height).ok()?;
        Some(self.0[at].head().root)
    }

    /// `news` replaces the heads from its first height on. After a long outage it begins higher,
    /// and is then the whole window.
    fn updated(old: Option<&Self>, news: Vec<SignedHead>) -> Option<Self> {
        let first = news.first()?.head().height;
        let old = old.filter(|old| first <= old.newest().height).map_or(&[][..], Self::heads);
        let kept = old.iter().filter(|signed| signed.head().height < first).copied();
        let mut heads: Vec<SignedHead> = kept.chain(news).collect();
        heads.drain(..heads.len().saturating_sub(ROOT_WINDOW));
        Some(Self(heads))
    }
}

impl LedgerClient {
    /// Waits, for as long as it takes, for the current window. A task then keeps it current until
    /// every receiver has been dropped.
    pub async fn watch_heads(&self, deployment: &Deployment) -> watch::Receiver<Arc<Window>> {
        let (id, key) = (deployment.id(), deployment.head_key);
        let ask = |known: Option<&Window>| Request::WatchHeads(known.map(|old| *old.newest()));
        let update = move |known: Option<&Window>, answer| {
            let Answer::Heads { signed, .. } = answer else { return Err(Error::Mismatch) };
            let verify = |bytes| SignedHead::verify(bytes, &id, &key);
            let news = signed.chunks(SignedHead::BYTES).map(verify).collect::<Result<_, _>>();
            let news = news.map_err(|error| {
                Error::Refused(format!("the ledger's heads are not this deployment's: {error}"))
            })?;
            Window::updated(known, news).ok_or(Error::Mismatch)
        };
        self.follow(ask, update).await
    }

    /// Likewise for the shard map. A store node counts as up for as long as it keeps this watch.
    pub async fn watch_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        let ask = |known: Option<&ShardMap>| Request::WatchMap(known.map(ShardMap::version));
        let update = |known: Option<&ShardMap>, answer| match (known, answer) {
            (_, Answer::Map(map)) => Ok(*map),
            (Some(old), Answer::MapDelta(delta)) => old.patched(delta).ok_or(Error::Mismatch),
            _ => Err(Error::Mismatch),
        };
        self.follow(ask, update).await
    }

    async fn follow<T: Send + Sync + 'static>(
        &self,
        ask: fn(Option<&T>) -> Request,
        update: impl Fn(Option<&T>, Answer) -> Result<T, Error> + Send + Sync + 'static,
    ) -> watch::Receiver<Arc<T>> {
        let (sender, receiver) = watch::channel(self.next(None, ask, &update).await);
        let client = self.clone();
        tokio::spawn(async move {
            loop {
                let known = sender.borrow().clone();
                tokio::select! {
                    news = client.next(Some(&*known), ask, &update) => sender.send_replace(news),
                    () = sender.closed() => return,
                };
            }
        });
        receiver
    }

    /// A node sends only what is newer than `known`, so one that lags cannot move a copy back.
    async fn next<T>(
        &self,
        known: Option<&T>,
        ask: fn(Option<&T>) -> Request,
        update: &impl Fn(Option<&T>, Answer) -> Result<T, Error>,
    ) -> Arc<T> {
        let limit = if known.is_some() { WATCH_ATTEMPT } else { ATTEMPT };
        let mut warned = false;
        loop {
            let answer = match ask(known) {
                // Every node is watched at once, so one that freezes hides no root (promise 3).
                heads @ Request::WatchHeads(Some(_)) => {
                    self.call_any(&heads, limit, Duration::ZERO).await
                }
                request => self.call_within(&request, limit).await,
            };
            let news = match answer {
                Ok(Answer::Done) => continue,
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
