//! Keeping up with the ledger.

pub mod codes;
pub mod fallback;
pub mod heads;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_credit::tree::{Frontier, Progress, Tracker};
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{CHECKPOINT_ROOTS, Commitment, Head, Height};
use tokio::time::sleep;

use crate::clock::now;
use crate::core::deposits::{Deposits, Pass, Rescan};
use crate::core::lanes::{Millis, elapsed};
use crate::disk::identity::Mark;
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::history::Event;
use crate::ledger::codes::Codes;
use crate::ledger::fallback::Fallback;
use crate::ledger::heads::{Lag, Window, frontier, tiles};
use crate::limits;
use crate::prices::Prices;
use crate::wallet::{Wallet, blocking};

#[derive(Default)]
pub(crate) struct Freshness {
    /// When the last successful fetch of heads began, on the clock that counts the machine's sleep.
    heads: Mutex<Option<Millis>>,
    /// The gateways are behind the newest head that this wallet holds.
    pub lag: Mutex<Option<Lag>>,
    /// Only while they are.
    pub fallback: Mutex<Option<Arc<Fallback>>>,
    pub prices: Prices,
    fetching_heads: tokio::sync::Mutex<()>,
    reading_backlog: tokio::sync::Mutex<()>,
    /// Heads are being fetched on the fixed schedule.
    pub scheduled: AtomicBool,
}

impl Freshness {
    pub fn forget(&self) {
        *self.heads.lock() = None;
        self.prices.forget();
    }
}

fn mark(head: &Head, tracker: &Tracker) -> Mark {
    Mark { epoch: head.epoch, frontier: tracker.frontier().clone() }
}

fn absorb(tracker: &mut Tracker, other: Tracker) -> Result<()> {
    tracker.absorb(other).map_err(|cause| Error::Tree(cause.to_string()))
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
        self.freshness.heads.lock().is_some_and(|at| elapsed(at, now()) <= self.max_ages().0)
    }

    /// For when a gateway has refused a spend. If it calls the root stale, this waits for the
    /// schedule: a fetch on the provider's word could be given a root that no other wallet has (R5).
    pub(crate) async fn heed(&self, refusal: Code) {
        let Freshness { heads, prices, scheduled, .. } = &self.freshness;
        if !matches!(refusal, Code::StaleRoot | Code::PaymentRequired | Code::InvalidSpend) {
            return;
        }
        if !scheduled.load(Ordering::Relaxed) {
            return self.freshness.forget();
        }
        if refusal != Code::StaleRoot {
            return prices.forget();
        }
        self.mention("a gateway calls a recent root stale: the call waits for the next one".into());
        let refused = *heads.lock();
        while *heads.lock() == refused && self.is_fresh() {
            sleep(limits::POLL).await;
        }
    }

    /// Fetches heads unless they are under `max_age`, and follows the tree to the newest.
    /// Returns the number of deposits found. If that would mean reading many leaves, they are left
    /// for [`Self::read_backlog`], since a slow link might never get to the end of them.
    pub(crate) async fn refresh(&self, max_age: Duration) -> Result<usize> {
        let (asked, max_age) = (now(), max_age.as_millis() as Millis);
        let fresh = || self.freshness.heads.lock().is_some_and(|at| at + max_age > asked);
        if fresh() {
            return Ok(0);
        }
        let _turn = self.freshness.fetching_heads.lock().await;
        if fresh() {
            return Ok(0);
        }
        let (began, mut found) = (now(), 0);
        loop {
            let may_wait = elapsed(began, now()) < limits::DEPOSIT_DELAY;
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
        let (reached, pass) = match pass.can_wait(&head) {
            true => (Some(pass.from.clone()), pass.put_off()),
            false => (None, pass),
        };
        let (codes, pass) = self.codes_for(pass, before).await;
        let mut awaited = codes.commitments();
        // Paths that were given up with a contradicted tree.
        awaited.extend(before.paths.iter().map(|(commitment, _)| *commitment));
        let tracker = if reached.is_some() || pass.from.frontier == *before.tracker.frontier() {
            self.update(&before.tracker, &head, &awaited).await?
        } else {
            let mut tracker = self.update(&before.tracker, &head, &[]).await?;
            let earlier = Tracker::starting_at(pass.from.frontier.clone());
            absorb(&mut tracker, self.update(&earlier, &head, &codes.commitments()).await?)?;
            tracker
        };
        let checkpoint = self.checkpoint(before, window, &tracker).await?;
        let reached = reached.unwrap_or_else(|| mark(&head, &tracker));

        let before = before.clone();
        self.change(move |state, wallet| {
            let Deposits { tracker: present, head: known, unread, .. } = &state.deposits;
            if (present, known, unread) != (&before.tracker, &before.head, &before.unread) {
                return Ok(None);
            }
            if present.frontier().size() < head.size {
                state.deposits.earlier = Some(present.frontier().clone());
            }
            state.head = Some(signed);
            state.deposits.head = Some(head);
            state.deposits.tracker = tracker;
            state.deposits.checkpoint = checkpoint;
            let found = wallet.take_in(state, &pass, reached, &codes);
            Ok(Some((found, state.deposits.needs_rescan())))
        })
        .await
    }

    /// Looks at every leaf up to the newest head, and returns the number of deposits found.
    pub(crate) async fn find_deposits(&self) -> Result<usize> {
        Ok(self.refresh(Duration::ZERO).await? + self.read_backlog().await?)
    }

    /// Reads the leaves that were passed over, as far as the head that is known now. It holds up no
    /// call. Returns the number of deposits found.
    pub(crate) async fn read_backlog(&self) -> Result<usize> {
        let _turn = self.freshness.reading_backlog.lock().await;
        let state = self.snapshot().await?;
        let before = &state.deposits;
        let (Some(head), Some(_), false) = (before.head, &before.unread, before.needs_rescan())
        else {
            return Ok(0);
        };
        let pass = before.pass(&head, &self.identity.deployment, self.identity.created.epoch);
        let (codes, pass) = self.codes_for(pass, before).await;
        let earlier = Tracker::starting_at(pass.from.frontier.clone());
        let mut read = self.update(&earlier, &head, &codes.commitments()).await?;
        let (reached, work) = (mark(&head, &read), Arc::new((pass, codes)));
        loop {
            // The wallet's own tree has moved on meanwhile, and the paths found must join it.
            let _still = self.freshness.fetching_heads.lock().await;
            let Some(head) = self.snapshot().await?.deposits.head else { return Ok(0) };
            read = self.update(&read, &head, &[]).await?;
            let (unread, read) = (before.unread.clone(), read.clone());
            let (reached, work) = (reached.clone(), work.clone());
            let join = move |state: &mut State, wallet: &Wallet| {
                if state.deposits.unread != unread {
                    return Ok(Some(0));
                }
                if state.deposits.tracker.frontier() != read.frontier() {
                    return Ok(None);
                }
                absorb(&mut state.deposits.tracker, read)?;
                Ok(Some(wallet.take_in(state, &work.0, reached, &work.1)))
            };
            if let Some(found) = self.change(join).await? {
                self.desk.notify();
                return Ok(found);
            }
        }
    }

    /// Credits the deposits that a pass has put in the tracker, and returns how many there were.
    fn take_in(&self, state: &mut State, pass: &Pass, reached: Mark, codes: &Codes) -> usize {
        let found: Vec<_> = (state.deposits.tracker.deposits())
            .filter_map(|(_, leaf)| Some((codes.get(leaf.commitment)?, leaf)))
            .filter(|(code, _)| !state.deposits.is_funded(*code))
            .collect();
        for &((opened, number), leaf) in &found {
            let ticket = self.identity.secret.deposit_ticket(opened, number);
            state.deposits.paths.push((leaf.commitment, ticket));
            state.lanes.deposit(ticket, leaf.amount, now());
            state.history.record(Event::Deposit, leaf.amount.nanos(), now());
        }
        let found: Vec<_> = found.iter().map(|(code, _)| *code).collect();
        if state.deposits.passed(pass, reached, &found, &self.identity.deployment) {
            state.lanes.fall_behind();
        }
        state.deposits.keep_paths(&state.lanes.unspent_deposits().collect::<Vec<_>>());
        state.reconcile();
        found.len()
    }

    pub(crate) async fn update(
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
