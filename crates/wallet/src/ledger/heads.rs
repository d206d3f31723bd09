//! Signed heads and their tiles, and the checks that everyone is shown the same ones (P3).

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter_credit::tree::{Frontier, TileId, Tiles, TreeError};
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use quietmeter_protocol::{Deployment, Head, Height, ROOT_WINDOW, SignedHead};
use tokio::time::sleep;

use crate::disk::identity::Identity;
use crate::error::{Error, Result};
use crate::limits;
use crate::net::gateways::Gateways;
use crate::net::round::Miss;
use crate::net::way::Hop;
use crate::wallet::Wallet;

/// Heads that one honest ledger could have published, oldest first. Never empty.
#[derive(Debug)]
pub(crate) struct Window(Vec<SignedHead>);

/// Two signed heads of which neither can follow the other, in hex.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fork(pub String, pub String);

impl From<Fork> for Error {
    fn from(Fork(one, other): Fork) -> Self {
        Self::Fork(one, other)
    }
}

impl Window {
    fn new(mut heads: Vec<SignedHead>) -> Result<Self, Fork> {
        heads.sort_by_key(|signed| {
            let Head { height, epoch, checkpoint, .. } = *signed.head();
            (height, epoch, checkpoint)
        });
        match heads.windows(2).find(|pair| !pair[1].head().may_follow(pair[0].head())) {
            Some(pair) => Err(Fork(to_hex(&pair[0]), to_hex(&pair[1]))),
            None => Ok(Self(heads)),
        }
    }

    pub fn newest(&self) -> &SignedHead {
        self.0.last().expect("a window is never empty")
    }

    pub fn at(&self, height: Height) -> Option<&Head> {
        self.0.iter().map(SignedHead::head).find(|head| head.height == height)
    }
}

pub(crate) fn to_hex(head: &SignedHead) -> String {
    hex::encode(head.to_bytes())
}

/// The heads that one gateway shows, each with the deployment's signature.
pub(crate) async fn shown_by(
    gateways: &Gateways,
    gateway: &Hop,
    deployment: &Deployment,
) -> Result<Vec<SignedHead>, Miss> {
    let id = deployment.id();
    let verify = |bytes: &[u8]| SignedHead::verify(bytes, &id, &deployment.head_key);
    let bytes = gateways.fetch(gateway, HEADS_PATH, 2 * ROOT_WINDOW * SignedHead::BYTES).await?;
    let heads: Result<Vec<_>, _> = bytes.chunks(SignedHead::BYTES).map(verify).collect();
    let heads = heads.map_err(|cause| format!("it sent a head that is refused: {cause}"))?;
    if heads.is_empty() { Err("it knows no head yet".into()) } else { Ok(heads) }
}

/// Joins two gateways' heads. So a gateway that lags holds nothing back, and one that shows this
/// wallet a root of its own is contradicted before any proof names that root.
pub(crate) async fn fetch(
    gateways: &Gateways,
    deployment: &Deployment,
) -> Result<Result<Window, Fork>> {
    let one = |gateway| async move { shown_by(gateways, &gateway, deployment).await };
    Ok(Window::new(gateways.ask(2, one).await?.concat()))
}

pub(crate) async fn tiles(
    gateways: &Gateways,
    from: &Hop,
    ids: Vec<TileId>,
) -> Result<Tiles, Miss> {
    let one = async |id: TileId| {
        let bytes = gateways.fetch(from, &format!("{TILES_PATH}{id}"), TileId::MAX_BYTES).await?;
        Ok((id, bytes.into()))
    };
    let fetches: Vec<_> = ids.into_iter().map(one).collect();
    stream::iter(fetches).buffer_unordered(limits::TILE_FETCHES).try_collect().await
}

/// The edge of the tree that `head` names.
pub(crate) async fn frontier(gateways: &Gateways, head: &Head) -> Result<Frontier> {
    let read = |gateway| async move {
        let tiles = tiles(gateways, &gateway, Frontier::tiles(head.size)).await?;
        let frontier = Frontier::from_tiles(head.size, &tiles)?;
        if frontier.root() == head.root { Ok(frontier) } else { Err(TreeError::WrongRoot.into()) }
    };
    gateways.shuffled()?.first(read).await
}

/// Fetches in a row that have all stopped short of a head that the wallet holds.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    held: SignedHead,
    shown: Head,
    first: Instant,
    last: Instant,
}

impl From<Lag> for Error {
    fn from(Lag { held, shown, .. }: Lag) -> Self {
        let place = |Head { height, epoch, checkpoint, .. }| {
            format!("height {height} (epoch {epoch}, checkpoint {checkpoint})")
        };
        Self::HeadAhead { held: place(*held.head()), shown: place(shown), signed: to_hex(&held) }
    }
}

impl Wallet {
    /// The heads on offer, with the last one seen. Halts the wallet if they contradict each other.
    /// The sealing key comes with them, so that its age shows no more than the root's.
    pub(crate) async fn window(&self) -> Result<Window> {
        let Identity { deployment, id, .. } = &self.identity;
        let (state, asked) = (self.snapshot().await?, Instant::now());
        state.check_not_halted()?;
        let held = state.head.as_deref().and_then(|held| {
            SignedHead::verify(&hex::decode(held).ok()?, id, &deployment.head_key).ok()
        });
        self.move_to_a_relay().await?;
        let (shown, ()) =
            tokio::try_join!(biased; fetch(&self.gateways, deployment), self.gateways.renew_key())?;
        let joined = shown.and_then(|mut window| {
            let shown = *window.newest().head();
            window.0.extend(held);
            Ok((shown, Window::new(window.0)?))
        });
        let (shown, window) = match joined {
            Ok(joined) => joined,
            Err(Fork(one, other)) => {
                let fork = Some((one.clone(), other.clone()));
                self.change(move |state, _| {
                    state.fork = fork;
                    Ok(())
                })
                .await?;
                return Err(Error::Fork(one, other));
            }
        };
        let (mut lag, held) = (self.freshness.lag.lock(), *window.newest());
        let first = lag.filter(|lag| lag.held == held).map_or(asked, |lag| lag.first);
        *lag = (shown != *held.head()).then_some(Lag { held, shown, first, last: asked });
        if lag.is_none() {
            *self.freshness.fallback.lock() = None;
        }
        Ok(window)
    }

    /// Has heads that are under `max_age`, and whose newest was on offer at the latest fetch.
    ///
    /// A head that was shown once and never again may be this wallet's alone, and would mark every
    /// spend made under it. An honest gateway lags by [`limits::DEPOSIT_DELAY`] at most, and
    /// after that the wallet falls back to what is on offer, if it can.
    pub(crate) async fn confirmed_head(&self, max_age: Duration) -> Result<()> {
        self.refresh(max_age).await?;
        loop {
            let Some(lag) = *self.freshness.lag.lock() else { return Ok(()) };
            if lag.last - lag.first > limits::DEPOSIT_DELAY {
                return if self.fall_back_to(lag.shown).await? { Ok(()) } else { Err(lag.into()) };
            }
            sleep(limits::DEPOSIT_MOMENT).await;
            self.refresh(limits::DEPOSIT_MOMENT).await?;
        }
    }

    pub(crate) async fn holds_a_head_from_the_future(&self) -> bool {
        matches!(self.confirmed_head(Duration::ZERO).await, Err(Error::HeadAhead { .. }))
            || self.fallback().is_some()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, HeadKey, Root};

    use super::*;

    fn head(height: Height, root: u64, size: u64, epoch: u32) -> SignedHead {
        let head = Head { height, root: Root(root.into()), size, epoch, checkpoint: 0 };
        HeadKey::from_seed(&[1; 32]).sign(&DeploymentId([2; 32]), head)
    }

    #[test]
    fn a_lagging_gateway_is_no_fork() {
        let heads = vec![head(2, 20, 5, 2), head(1, 10, 3, 1), head(2, 20, 5, 1)];
        assert_eq!(*Window::new(heads).unwrap().newest(), head(2, 20, 5, 2));
    }

    #[test]
    fn another_root_a_smaller_tree_or_an_earlier_epoch_is_one() {
        for other in [head(2, 21, 5, 2), head(3, 30, 4, 2), head(3, 30, 6, 1)] {
            assert!(Window::new(vec![head(1, 10, 3, 1), head(2, 20, 5, 2), other]).is_err());
        }
    }
}
