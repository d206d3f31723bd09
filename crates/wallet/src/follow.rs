//! Keeping up with the ledger.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_credit::tree::{Frontier, Progress, Tracker};
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{CHECKPOINT_ROOTS, Commitment, Head, Height};
use tokio::time::sleep;

use crate::deposits::{Code, Deposits, Rescan};
use crate::error::{Error, Result};
use crate::heads::{self, Lag, Window, frontier, tiles};
use crate::history::Event;
use crate::limits;
use crate::prices::Prices;
use crate::state::{State, now};
use crate::wallet::{Wallet, blocking};

#[derive(Default)]
pub(crate) struct Freshness {
    /// When the last successful fetch of heads began.
    heads: Mutex<Option<Instant>>,
    /// The gateways are behind the newest head that this wallet holds.
    pub lag: Mutex<Option<Lag>>,
    pub prices: Prices,
    fetching_heads: tokio::sync::Mutex<()>,
    /// Heads are being fetched on the fixed schedule.
    pub scheduled: AtomicBool,
}

impl Freshness {
    /// For when a gateway has said that they are out of date.
    pub fn forget(&self) {
        *self.heads.lock() = None;
        self.prices.forget();
    }
}

impl Wallet {
    /// Short epochs need a shorter period, or proofs would name an epoch that is over.
    pub(crate) fn head_period(&self) -> Duration {
        let quarter = Duration::from_millis(self.identity.deployment.epoch_ms / 4);
        quarter.clamp(Duration::from_millis(50), limits::HEAD_PERIOD)
    }

    /// The prices, with heads that are new enough to prove under.
    pub(crate) async fn up_to_date(&self) -> Result<Arc<PriceTable>> {
        let (heads_age, prices_age) = self.max_ages();
        Ok(tokio::try_join!(biased; self.confirmed_head(heads_age), self.prices(prices_age))?.1)
    }

    /// Of heads and of prices. While the schedule works, no call brings on a fetch.
    fn max_ages(&self) -> (Duration, Duration) {
        match self.freshness.scheduled.load(Ordering::Relaxed) {
            true => (3 * self.head_period(), 3 * limits::PRICE_AGE),
            false => (self.head_period().min(limits::HEAD_AGE), limits::PRICE_AGE),
        }
    }

    pub(crate) fn is_fresh(&self) -> bool {
        self.freshness.heads.lock().is_some_and(|at| at.elapsed() <= self.max_ages().0)
    }

    /// Fetches heads unless they are under `max_age`, and follows the tree to the newest.
    /// Returns the number of deposits found.
    pub(crate) async fn refresh(&self, max_age: Duration) -> Result<usize> {
        let asked = Instant::now();
        let fresh = || self.freshness.heads.lock().is_some_and(|at| at + max_age >= asked);
        if fresh() {
            return Ok(0);
        }
        let _turn = self.freshness.fetching_heads.lock().await;
        if fresh() {
            return Ok(0);
        }
        let (began, mut found) = (Instant::now(), 0);
        loop {
            let may_wait = began.elapsed() < limits::DEPOSIT_DELAY;
            let window = self.window().await?;
            // Read after the heads, so that it has every code that can be funded under them.
            let before = self.snapshot().await?;
            let head = window.newest().head();
            // A repaired wallet has no head to put beside a lagging gateway's, only the tree it began at.
            if may_wait && head.size < self.identity.created.frontier.size() {
                sleep(limits::DEPOSIT_MOMENT).await;
                continue;
            }
            // Another process may have got further meanwhile.
            if before.deposits.head.is_some_and(|known| known != *head && known.may_follow(head)) {
                continue;
            }
            let Some((deposits, more)) = self.advance(&before.deposits, &window).await? else {
                continue;
            };
            found += deposits;
            if !more {
                *self.freshness.heads.lock() = Some(began);
                self.desk.notify();
                return Ok(found);
            }
        }
    }

    /// One pass to the newest head. Returns the number of deposits found and whether another pass
    /// is needed, or `None` if another process moved first.
    async fn advance(&self, before: &Deposits, window: &Window) -> Result<Option<(usize, bool)>> {
        let (signed, head) = (heads::to_hex(window.newest()), *window.newest().head());
        let pass = before.pass(&head, &self.identity.deployment, self.identity.created.epoch);
        let wallet = self.clone();
        let (codes, pass) =
            blocking(move || (pass.commitments(&wallet.identity.secret), pass)).await;
        let mut awaited: Vec<_> = codes.keys().copied().collect();
        // Paths that were given up with a contradicted tree.
        awaited.extend(before.paths.iter().map(|(commitment, _)| *commitment));
        let tracker = match pass.from.clone() {
            None => self.update(&before.tracker, &head, &awaited).await?,
            Some(from) => {
                let mut tracker = self.update(&before.tracker, &head, &[]).await?;
                let rescanned = self.update(&Tracker::starting_at(from), &head, &awaited).await?;
                tracker.absorb(rescanned).map_err(|cause| Error::Tree(cause.to_string()))?;
                tracker
            }
        };
        let checkpoint = self.checkpoint(before, window, &tracker).await?;

        let before = before.clone();
        self.change(move |state, wallet| {
            if (&state.deposits.tracker, state.deposits.head) != (&before.tracker, before.head) {
                return Ok(None);
            }
            let found: Vec<_> = (tracker.deposits())
                .filter_map(|(_, leaf)| Some((*codes.get(&leaf.commitment)?, leaf)))
                .filter(|(code, _)| !state.deposits.is_funded(*code))
                .collect();
            state.head = Some(signed);
            state.deposits.head = Some(head);
            state.deposits.tracker = tracker;
            state.deposits.checkpoint = checkpoint;
            for &(code, leaf) in &found {
                wallet.credit(state, code, leaf.commitment, leaf.amount);
            }
            let codes: Vec<_> = found.iter().map(|(code, _)| *code).collect();
            if state.deposits.passed(&pass, &codes, &wallet.identity.deployment) {
                state.lanes.fall_behind();
            }
            state.deposits.keep_paths(&state.lanes.unspent_deposits().collect::<Vec<_>>());
            state.reconcile();
            Ok(Some((found.len(), state.deposits.needs_rescan())))
        })
        .await
    }

    fn credit(
        &self,
        state: &mut State,
        (opened, counter): Code,
        commitment: Commitment,
        amount: quietmeter_protocol::Money,
    ) {
        let ticket = self.identity.secret.deposit_ticket(opened, counter);
        state.deposits.paths.push((commitment, ticket));
        state.lanes.deposit(ticket, amount, now());
        state.history.record(Event::Deposit, amount.nanos(), now());
    }

    async fn update(
        &self,
        tracker: &Tracker,
        head: &Head,
        awaited: &[Commitment],
    ) -> Result<Tracker> {
        // A tile is only known to be bad at the end, so all of them come from one gateway.
        let read = |gateway| async move {
            let mut update = tracker.update(head.size, head.root, awaited.iter().copied())?;
            loop {
                let tiles = tiles(&self.gateways, &gateway, update.tiles()).await?;
                match blocking(move || update.step(&tiles)).await? {
                    Progress::Done(tracker) => return Ok(tracker),
                    Progress::More(more) => update = more,
                }
                let left = head.size - update.position();
                self.options.say(format_args!("searching for deposits: {left} to go"));
            }
        };
        self.gateways.shuffled()?.first(read).await
    }

    /// A proof under the checkpoint shows that its deposit is in that tree. So the tree must be
    /// recent and true, or a provider could pick one that holds few deposits. Without a checkpoint,
    /// proofs are prepared under the newest root.
    async fn checkpoint(
        &self,
        before: &Deposits,
        window: &Window,
        tracker: &Tracker,
    ) -> Result<Option<(Height, Frontier)>> {
        let head = window.newest().head();
        if head.height.saturating_sub(head.checkpoint) >= CHECKPOINT_ROOTS {
            return Ok(None);
        }
        let at_hand = [
            before.checkpoint.clone(),
            before.head.map(|known| (known.height, before.tracker.frontier().clone())),
            Some((head.height, tracker.frontier().clone())),
        ];
        let known = at_hand.into_iter().flatten().find(|(height, _)| *height == head.checkpoint);
        // Heights are the provider's word. A tree that this wallet saw moments ago is not.
        let is_recent = |marked: &Head| {
            self.freshness.scheduled.load(Ordering::Relaxed)
                && self.is_fresh()
                && marked.size >= before.tracker.frontier().size()
        };
        match window.at(head.checkpoint) {
            Some(marked) if known.is_none() && is_recent(marked) => {
                let tree = frontier(&self.gateways, marked).await?;
                self.update(&Tracker::starting_at(tree.clone()), head, &[]).await?;
                Ok(Some((marked.height, tree)))
            }
            _ => Ok(known),
        }
    }

    /// Has the next command search for deposits that another copy of the wallet was given.
    pub(crate) fn met_other_copy(&self, state: &mut State) {
        self.options.say("another copy of this wallet has been spending: catching up");
        state.deposits.ask_for(Rescan::Everything);
        self.freshness.forget();
    }
}
