//! Which signed head to pay under, and the checks that everyone is shown the same ones (P3).

use std::sync::Arc;
use std::time::Duration;

use quietmeter_credit::tree::Frontier;
use quietmeter_protocol::{Head, Height, SignedHead};

use super::deposits::Deposits;
use super::{Millis, elapsed};
use crate::limits;

/// Heads that one honest ledger could have published, oldest first. Never empty.
#[derive(Debug)]
pub struct Window(Vec<SignedHead>);

/// Two signed heads of which neither can follow the other, in hex.
#[derive(Debug, PartialEq, Eq)]
pub struct Fork(pub String, pub String);

impl Window {
    pub fn new(mut heads: Vec<SignedHead>) -> Result<Self, Fork> {
        heads.sort_by_key(|signed| signed.head().order());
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

pub fn to_hex(head: &SignedHead) -> String {
    hex::encode(head.to_bytes())
}

/// Fetches in a row that have all stopped short of a head that the wallet holds.
#[derive(Clone, Copy)]
pub struct Lag {
    pub held: SignedHead,
    pub shown: Head,
    first: Millis,
    last: Millis,
}

impl Lag {
    /// Whether another process has since been shown a head beyond the one that was held.
    pub fn is_outdated(&self, deposits: &Deposits) -> bool {
        let held = self.held.head();
        deposits.head.is_some_and(|newest| newest != *held && newest.may_follow(held))
    }
}

/// Whether the wallet's newest head may be paid under.
///
/// A head that was shown once and never again may be this wallet's alone, and would mark every
/// spend made under it.
pub enum Standing {
    OnOffer,
    /// An honest gateway may lag by [`limits::DEPOSIT_DELAY`], so ask again.
    Lagging,
    /// It has lasted longer. The wallet needs a [`Fallback`], or must stop.
    Stuck(Box<Lag>),
}

/// A head on offer that is older than the wallet's, and its checked tree.
///
/// That happens when the ledger is down and the gateways that had its last root are gone too. The wallet
/// goes back only to a tree that extends one which it held moments before, in the same epoch. A provider
/// could have shown it that tree in the first place, so the step back tells it nothing new.
pub struct Fallback {
    pub head: Head,
    pub tree: Frontier,
}

impl Fallback {
    /// The tree that `shown` must extend, or `None` if the wallet may not go back to it at all.
    pub fn start<'a>(deposits: &'a Deposits, shown: &Head) -> Option<&'a Frontier> {
        let newest = deposits.tracker.frontier();
        let earlier = deposits.earlier.as_ref().unwrap_or(newest);
        let is_between = (earlier.size()..=newest.size()).contains(&shown.size);
        (shown.epoch == deposits.epoch() && is_between).then_some(earlier)
    }
}

/// What a process has learned from its fetches of heads.
#[derive(Default)]
pub struct Heads {
    /// When the last fetch began whose tree was followed to its end.
    pub followed: Option<Millis>,
    lag: Option<Lag>,
    /// The root that every proof must name, for as long as the gateways lag.
    pub fallback: Option<Arc<Fallback>>,
}

impl Heads {
    pub fn is_fresh(&self, max_age: Duration, now: Millis) -> bool {
        self.followed.is_some_and(|at| elapsed(at, now) < max_age)
    }

    /// Joins what was `shown` when `asked` with the newest head `held` before.
    pub fn join(
        &mut self,
        mut shown: Window,
        held: Option<SignedHead>,
        asked: Millis,
    ) -> Result<Window, Fork> {
        let on_offer = *shown.newest().head();
        shown.0.extend(held);
        let window = Window::new(shown.0)?;
        let held = *window.newest();
        let first = self.lag.filter(|lag| lag.held == held).map_or(asked, |lag| lag.first);
        let lag = Lag { held, shown: on_offer, first, last: asked };
        self.lag = (on_offer != *held.head()).then_some(lag);
        self.fallback.take_if(|_| self.lag.is_none());
        Ok(window)
    }

    pub fn standing(&self) -> Standing {
        match self.lag {
            None => Standing::OnOffer,
            Some(lag) if elapsed(lag.first, lag.last) > limits::DEPOSIT_DELAY => {
                Standing::Stuck(lag.into())
            }
            Some(_) => Standing::Lagging,
        }
    }
}

/// The tree for proofs that are made ahead.
///
/// A proof under the checkpoint shows that its deposit is in that tree. So the tree must be recent
/// and true, or a provider could pick one that holds few deposits.
pub enum Checkpoint {
    Known(Height, Box<Frontier>),
    /// It counts once its tree has been fetched, and the newest is seen to extend it.
    Unchecked(Head),
    /// Proofs are prepared under the newest root.
    None,
}

impl Checkpoint {
    /// The tree at `height`, which the window's newest head names as its checkpoint or as the next. `newest` is
    /// that head's own tree. Heights are the provider's word, so a tree that the wallet has not held counts only
    /// if `before` is from moments ago.
    pub fn of(
        window: &Window,
        height: Height,
        newest: &Frontier,
        before: &Deposits,
        is_recent: bool,
    ) -> Self {
        let (head, held) = (window.newest().head(), before.tracker.frontier());
        let checkpoints = before.checkpoint.iter().chain(&before.next_checkpoint);
        let mut at_hand = (checkpoints.map(|(height, tree)| (*height, tree)))
            .chain(before.head.map(|known| (known.height, held)))
            .chain([(head.height, newest)]);
        match (at_hand.find(|(it, _)| *it == height), window.at(height)) {
            (Some((height, tree)), _) => Self::Known(height, tree.clone().into()),
            (None, Some(marked)) if is_recent && marked.size >= held.size() => {
                Self::Unchecked(*marked)
            }
            (None, _) => Self::None,
        }
    }

    /// The heights of the checkpoint and of the next, unless the provider holds them too far back.
    pub fn heights(head: &Head) -> [Option<Height>; 2] {
        let next = Some(head.next_checkpoint()).filter(|_| head.ahead > 0);
        [Some(head.checkpoint), next].map(|it| {
            it.filter(|it| head.height.saturating_sub(*it) <= limits::NOTES_CHECKPOINT_ROOTS)
        })
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, HeadKey, Root};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn head(height: Height, root: u64, size: u64, epoch: u32) -> SignedHead {
        let head = Head { height, root: Root(root.into()), size, epoch, checkpoint: 0, ahead: 0 };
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

    /// Gateways show the ledger's head, an older one, or one that nobody else has been shown yet.
    #[test]
    fn a_wallet_pays_only_under_a_head_that_is_on_offer_and_waits_seconds_at_most() {
        let at = |height| head(height, height, height, 1);
        for seed in 0..200 {
            let (mut rng, mut heads) = (StdRng::seed_from_u64(seed), Heads::default());
            let (mut public, mut held, mut now, mut waits_since) = (5, None, 0, None);
            for _ in 0..200 {
                now += rng.random_range(100..1500);
                public += u64::from(rng.random_ratio(1, 10));
                let shown = at(match rng.random_range(0..20) {
                    0 => public + 2,
                    1..4 => public - 2,
                    _ => public,
                });
                let window = heads.join(Window::new(vec![shown]).unwrap(), held, now).unwrap();
                let newest = *window.newest();
                assert!(held.is_none_or(|held| newest.head().may_follow(held.head())));
                waits_since.take_if(|_| held != Some(newest) || shown == newest);
                held = Some(newest);
                match heads.standing() {
                    Standing::OnOffer => assert!(shown == newest && heads.fallback.is_none()),
                    Standing::Lagging => assert!(now - *waits_since.get_or_insert(now) <= 3000),
                    Standing::Stuck(lag) => {
                        assert!(now - waits_since.unwrap() > 3000 && lag.shown == *shown.head());
                        let tree = Frontier::default();
                        heads.fallback = Some(Arc::new(Fallback { head: lag.shown, tree }));
                    }
                }
            }
        }
    }
}
