//! Keeping up with the ledger: its heads, its tree, and the wallet's deposits in it.

mod codes;
pub mod heads;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_credit::TicketId;
use quietmeter_credit::tree::{Frontier, Progress, Tracker, TreeError};
use quietmeter_protocol::{Commitment, Epoch, Head, Height, SignedHead};
use quietmeter_wallet_core::deposits::{Deposits, Mark, Pass, Rescan};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::heads::{Checkpoint, Fallback, Heads, Standing, Window, to_hex};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::{after, elapsed};

use self::codes::Codes;
use self::heads::frontier;
use crate::clock::{now, reading};
use crate::disk::identity::Identity;
use crate::home::{Home, blocking};
use crate::limits;
use crate::notes::goals;
use crate::platform::sleep;
use crate::turns::Turns;

/// A wallet's view of the ledger.
pub(crate) struct Ledger {
    home: Home,
    heads: Mutex<Heads>,
    fetching_heads: Turns,
    reading_backlog: tokio::sync::Mutex<()>,
    is_scheduled: AtomicBool,
}

/// While this lives, its owner fetches heads on the schedule that all wallets share.
pub(crate) struct Scheduled<'a>(&'a Ledger);

impl Drop for Scheduled<'_> {
    fn drop(&mut self) {
        self.0.is_scheduled.store(false, Ordering::Relaxed);
    }
}

impl Ledger {
    pub fn new(home: Home) -> Self {
        let (fetching_heads, reading_backlog, is_scheduled, heads) = Default::default();
        Self { home, heads, fetching_heads, reading_backlog, is_scheduled }
    }

    pub fn schedule(&self) -> Scheduled<'_> {
        self.is_scheduled.store(true, Ordering::Relaxed);
        Scheduled(self)
    }

    pub fn is_scheduled(&self) -> bool {
        self.is_scheduled.load(Ordering::Relaxed)
    }

    /// Short epochs need a shorter period, or proofs would name an epoch that is over.
    pub fn period(&self) -> Duration {
        let quarter = Duration::from_millis(self.home.identity.deployment.epoch_ms / 4);
        quarter.clamp(Duration::from_millis(50), limits::HEAD_PERIOD)
    }

    /// Of heads to prove under. While the schedule works, no call brings on a fetch.
    pub fn max_age(&self) -> Duration {
        if self.is_scheduled() { 3 * self.period() } else { self.period().min(limits::HEAD_AGE) }
    }

    pub fn is_fresh(&self) -> bool {
        self.heads.lock().is_fresh(self.max_age(), now())
    }

    /// Has the next use fetch heads again.
    pub fn forget(&self) {
        self.heads.lock().followed = None;
    }

    /// Waits for the schedule's next heads, unless it is failing.
    pub async fn next_heads(&self) {
        let last = self.heads.lock().followed;
        while self.heads.lock().followed == last && self.is_fresh() {
            sleep(limits::POLL).await;
        }
    }

    /// The root that every proof must name just now, if it is not the wallet's newest.
    pub fn fallback(&self) -> Option<Arc<Fallback>> {
        self.heads.lock().fallback.clone()
    }

    /// Has heads that are under `max_age`, and one to pay under that was on offer at the latest fetch.
    pub async fn confirm(&self, max_age: Duration) -> Result<()> {
        self.refresh(max_age).await?;
        loop {
            let standing = self.heads.lock().standing();
            match standing {
                Standing::OnOffer => return Ok(()),
                Standing::Stuck(lag) if self.fall_back_to(lag.shown).await? => return Ok(()),
                Standing::Stuck(lag)
                    if !lag.is_outdated(&self.home.state.snapshot().await?.deposits) =>
                {
                    return Err((*lag).into());
                }
                Standing::Stuck(_) | Standing::Lagging => sleep(limits::DEPOSIT_MOMENT).await,
            }
            self.refresh(limits::DEPOSIT_MOMENT).await?;
        }
    }

    pub async fn holds_a_head_from_the_future(&self) -> bool {
        matches!(self.confirm(Duration::ZERO).await, Err(Error::HeadAhead { .. }))
            || self.fallback().is_some()
    }

    /// Returns whether the wallet can pay under `shown`, and if so does from now on.
    async fn fall_back_to(&self, shown: Head) -> Result<bool> {
        let deposits = &self.home.state.snapshot().await?.deposits;
        let Some(start) = Fallback::start(deposits, &shown) else { return Ok(false) };
        if self.fallback().is_some_and(|fallback| fallback.head == shown) {
            return Ok(true);
        }
        let tracker = self.update(&Tracker::starting_at(start.clone()), &shown, &[]).await?;
        let tree = tracker.frontier().clone();
        if deposits.path(None, &tree).is_none() {
            return Ok(false);
        }
        self.heads.lock().fallback = Some(Arc::new(Fallback { head: shown, tree }));
        Ok(true)
    }

    /// The heads on offer, with the last one seen. Halts the wallet if they contradict each other.
    /// The sealing key comes with them, so that its age shows no more than the root's.
    async fn window(&self) -> Result<Window> {
        let Home { identity, gateways, state, .. } = &self.home;
        let Identity { deployment, id, .. } = &**identity;
        let (before, asked) = (state.snapshot().await?, now());
        before.check_not_halted()?;
        let held = before.head.as_deref().and_then(|held| {
            SignedHead::verify(&hex::decode(held).ok()?, id, &deployment.head_key).ok()
        });
        held.iter().for_each(|held| gateways.saw_epoch(held.head().epoch));
        self.home.move_to_a_relay().await?;
        let (shown, (), ()) = tokio::try_join!(
            biased;
            heads::fetch(gateways, deployment),
            async { Ok(gateways.renew_key().await?) },
            self.home.pin_first_notice()
        )?;
        shown.iter().for_each(|shown| gateways.saw_epoch(shown.newest().head().epoch));
        let joined = shown.and_then(|shown| self.heads.lock().join(shown, held, asked));
        if let Err(fork) = &joined {
            let evidence = Some((fork.0.clone(), fork.1.clone()));
            let halt = |state: &mut State| {
                state.fork = evidence;
                Ok(())
            };
            state.change(halt).await?;
        }
        Ok(joined?)
    }

    /// Fetches heads unless they are under `max_age`, and follows the tree to the newest.
    /// Returns the number of deposits found. If that would mean reading many leaves, they are left
    /// for [`Self::read_backlog`], since a slow link might never get to the end of them.
    pub async fn refresh(&self, max_age: Duration) -> Result<usize> {
        let asked = now();
        let fresh = || self.heads.lock().followed.is_some_and(|at| after(at, max_age) > asked);
        self.fetching_heads.take(|| fresh().then_some(0), self.follow()).await
    }

    async fn follow(&self) -> Result<usize> {
        let (began, mut found) = (now(), 0);
        loop {
            let may_wait = elapsed(began, now()) < limits::DEPOSIT_DELAY;
            let window = self.window().await?;
            // Read after the heads, so that it has every code that can be funded under them.
            let before = self.home.state.snapshot().await?;
            let head = window.newest().head();
            // A repaired wallet has no head to put beside a lagging gateway's, only the tree it began at.
            if may_wait
                && before.head.is_none()
                && head.size < before.deposits.tracker.frontier().size()
            {
                sleep(limits::DEPOSIT_MOMENT).await;
                continue;
            }
            // Another process may have got further meanwhile.
            if before.deposits.head.is_some_and(|known| known != *head && known.may_follow(head)) {
                continue;
            }
            let (deposits, more) = match self.advance(&before, &window).await {
                Ok(Some(advanced)) => advanced,
                Ok(None) => continue,
                Err(Error::Tree(_)) if self.leave_a_lost_tree(&before, &window).await? => {
                    continue;
                }
                Err(cause) => return Err(cause),
            };
            found += deposits;
            if !more {
                self.heads.lock().followed = Some(began);
                self.home.signals.notify();
                return Ok(found);
            }
        }
    }

    /// Returns whether the newest root is shown not to extend the wallet's tree. A wallet that holds
    /// a head then halts, as at any fork. One that was repaired has none, and reads the whole tree.
    async fn leave_a_lost_tree(&self, before: &State, window: &Window) -> Result<bool> {
        let (own, head) = (before.deposits.tracker.frontier().clone(), window.newest().head());
        let (size, root) = (own.size(), own.root());
        let read = |shelf| async move {
            let tiles = heads::Shelf::tiles(&shelf, Frontier::tiles(size)).await?;
            let theirs = Frontier::from_tiles(size, &tiles)?;
            // The wallet's own edge does not fit the root, so that would be a cache's or a liar's.
            if theirs.root() == root { Err(TreeError::WrongRoot.into()) } else { Ok(theirs) }
        };
        let is_lost = match own.size() {
            0 => false,
            // A smaller tree of the same epoch may just be a gateway's that lags.
            size if size > head.size => {
                before.deposits.was_contradicted
                    || head.epoch > before.deposits.epoch()
                    || before.head.is_none() && self.has_an_own_deposit(head).await?
            }
            _ => match heads::read_tree(&self.home.gateways, head, read).await {
                Ok(theirs) => self.update(&Tracker::starting_at(theirs), head, &[]).await.is_ok(),
                Err(_) => false,
            },
        };
        if !is_lost {
            return Ok(false);
        }
        let (newest, identity) = (to_hex(window.newest()), self.home.identity.clone());
        let leave = move |state: &mut State| {
            match &state.head {
                // Another process has moved first.
                _ if *state.deposits.tracker.frontier() != own => {}
                Some(held) => state.fork = Some((held.clone(), newest)),
                None => state.deposits.start_from_nothing(&identity.created),
            }
            Ok(true)
        };
        self.home.state.change(leave).await
    }

    /// Reads all of the tree of `head`. If that is from before the wallet was made and has a deposit of
    /// its own, it is not the tree that the wallet was made at.
    async fn has_an_own_deposit(&self, head: &Head) -> Result<bool> {
        let Identity { deployment, created, .. } = &*self.home.identity;
        let mut blank =
            Deposits::new(&Mark { epoch: created.epoch, frontier: Frontier::default() });
        blank.ask_for(Rescan::Everything);
        let pass = blank.pass(head, deployment, created.epoch);
        let notes_since = self.home.fetch_notices().await?.notes_since(deployment);
        let (codes, _) = Codes::of(&self.home, pass, &blank, notes_since).await;
        let read = self.update(&blank.tracker, head, &codes.commitments()).await?;
        Ok(read.deposits().next().is_some())
    }

    /// One pass to the newest head. Returns the number of deposits found and whether another pass
    /// is needed, or `None` if another process moved first.
    async fn advance(&self, before: &State, window: &Window) -> Result<Option<(usize, bool)>> {
        let schedule = self.home.schedule_at(window.newest(), &before.schedule).await?;
        let notes_since = self.home.notes_since(&schedule, before).await?;
        let seen = before.deposits.head.map(|head| head.epoch);
        if before.notes_since.is_none() && notes_since.is_some_and(|it| Some(it) <= seen) {
            return self.learn_late_of_notes(notes_since).await.map(|()| None);
        }
        let before = &before.deposits;
        let (signed, head) = (to_hex(window.newest()), *window.newest().head());
        let pass =
            before.pass(&head, &self.home.identity.deployment, self.home.identity.created.epoch);
        let (reached, pass) = match pass.can_wait(&head) {
            true => (Some(pass.from.clone()), pass.put_off()),
            false => (None, pass),
        };
        let (codes, pass) = Codes::of(&self.home, pass, before, notes_since).await;
        // Paths that were given up with a contradicted tree.
        let paths: Vec<_> = before.paths.iter().map(|(commitment, _)| *commitment).collect();
        let awaited = [codes.commitments(), paths.clone()].concat();
        let tracker = if reached.is_some() || pass.from.frontier == *before.tracker.frontier() {
            self.update(&before.tracker, &head, &awaited).await?
        } else {
            let mut tracker = self.update(&before.tracker, &head, &paths).await?;
            let earlier = Tracker::starting_at(pass.from.frontier.clone());
            absorb(&mut tracker, self.update(&earlier, &head, &codes.commitments()).await?)?;
            tracker
        };
        let [checkpoint, next] = Checkpoint::heights(&head)
            .map(|height| self.checkpoint(height, before, window, &tracker));
        let checkpoints = tokio::try_join!(checkpoint, next)?.into();
        let reached = reached.unwrap_or_else(|| mark(&head, &tracker));

        let (before, identity) = (before.clone(), self.home.identity.clone());
        self.home
            .state
            .change(move |state| {
                let Deposits { tracker: present, head: known, unread, .. } = &state.deposits;
                if (present, known, unread) != (&before.tracker, &before.head, &before.unread) {
                    return Ok(None);
                }
                (state.head, state.schedule, state.notes_since) =
                    (Some(signed), schedule, notes_since);
                state.deposits.advance(head, tracker, checkpoints, now());
                let found = take_in(&identity, state, &pass, reached, &codes);
                Ok(Some((found, state.deposits.needs_rescan())))
            })
            .await
    }

    /// For a state that release 0.3.1 has taken past the switch to notes. It looked for no code with a stub.
    async fn learn_late_of_notes(&self, notes_since: Option<Epoch>) -> Result<()> {
        let identity = self.home.identity.clone();
        let learn = move |state: &mut State| {
            state.notes_since = notes_since;
            state.deposits.search_again(&identity.created);
            state.reconcile(&reading());
            Ok(())
        };
        self.home.state.change(learn).await
    }

    /// Looks at every leaf up to the newest head, and returns the number of deposits found.
    pub async fn find_deposits(&self) -> Result<usize> {
        Ok(self.refresh(Duration::ZERO).await? + self.read_backlog().await?)
    }

    /// Reads the backlog, and whatever was never searched for other devices' codes, however many leaves that is.
    pub async fn read_all_leaves(&self) -> Result<usize> {
        self.reopen_search(0).await?;
        self.read_backlog().await
    }

    /// The epochs after which upkeep reads the leaves that were passed over. After twice as many, a call waits for that.
    pub fn search_period(&self) -> Epoch {
        (self.home.identity.deployment.lifetime() / 8).max(1)
    }

    /// Has the leaves that were passed over searched for other devices' codes. If the purses show such a device, that is
    /// done from now on. One that has only paid in leaves no sign, so otherwise it is done in each eighth of a lifetime (F7).
    pub async fn notice_other_devices(&self) -> Result<()> {
        let state = self.home.state.snapshot().await?;
        let has_no_codes = self.home.identity.holding.is_some();
        if has_no_codes || state.deposits.is_shared() || state.deposits.has_searched_all() {
            return Ok(());
        }
        match goals::totals(&self.home, &state)?.elsewhere {
            0 => self.reopen_search(self.search_period()).await,
            _ => self.share().await,
        }
    }

    /// Makes a backlog of the leaves that were passed over, if the first is at least `age` epochs old.
    async fn reopen_search(&self, age: Epoch) -> Result<()> {
        let has_codes = self.home.identity.holding.is_none();
        if !has_codes || !self.home.state.snapshot().await?.deposits.has_passed_over(age) {
            return Ok(());
        }
        let reopen = |state: &mut State| {
            state.deposits.reopen_search();
            Ok(())
        };
        self.home.state.change(reopen).await
    }

    async fn share(&self) -> Result<()> {
        let share = |state: &mut State| {
            state.deposits.share();
            Ok(())
        };
        self.home.state.change(share).await
    }

    /// The state with the path of a deposit that only a page has told of: that of `leaf`, or else any.
    pub async fn with_the_path_of(&self, leaf: Option<TicketId>) -> Result<Arc<State>> {
        let state = self.home.state.snapshot().await?;
        if state.deposits.paths.iter().any(|(_, it)| leaf.is_none_or(|leaf| leaf == *it)) {
            return Ok(state);
        }
        self.share().await?;
        Box::pin(self.find_deposits()).await?;
        self.home.state.snapshot().await
    }

    /// Reads the backlog if a deposit in it could otherwise expire, and returns whether it has. For a program that may end
    /// with its call.
    pub async fn read_overdue_backlog(&self) -> Result<bool> {
        self.notice_other_devices().await?;
        let age = self.home.state.snapshot().await?.deposits.backlog_age();
        let is_overdue = age >= Some(2 * self.search_period());
        if is_overdue {
            self.read_backlog().await?;
        }
        Ok(is_overdue)
    }

    /// Reads the leaves that were passed over, as far as the head that is known now. It holds up no call, and
    /// saves as it goes, so that the next run goes on from there. Returns the number of deposits found.
    pub async fn read_backlog(&self) -> Result<usize> {
        let _turn = self.reading_backlog.lock().await;
        self.notice_other_devices().await?;
        let (mut found, mut sought) = (0, None::<Arc<(Pass, Codes)>>);
        loop {
            let state = self.home.state.snapshot().await?;
            let before = &state.deposits;
            let (Some(head), Some(_), false) = (before.head, &before.unread, before.needs_rescan())
            else {
                return Ok(found);
            };
            let Identity { deployment, created, .. } = &*self.home.identity;
            let pass = before.pass(&head, deployment, created.epoch);
            let codes = match sought.filter(|it| it.0.seeks_the_same_as(&pass)) {
                Some(earlier) => earlier,
                None => {
                    let (codes, pass) =
                        Codes::of(&self.home, pass.clone(), before, state.notes_since).await;
                    Arc::new((pass, codes))
                }
            };
            let end =
                (pass.from.frontier.size() / limits::PORTION_LEAVES + 1) * limits::PORTION_LEAVES;
            let end = (end < head.size && !codes.1.is_empty()).then_some(end);
            found += self.read_portion(before, (head, end), pass, codes.clone()).await?;
            if end.is_none() {
                return Ok(found);
            }
            sought = Some(codes);
        }
    }

    /// Makes `pass` as far as leaf number `end`, or else to `head`.
    async fn read_portion(
        &self,
        before: &Deposits,
        (head, end): (Head, Option<u64>),
        pass: Pass,
        codes: Arc<(Pass, Codes)>,
    ) -> Result<usize> {
        let goal = match end {
            // No head says when the leaf after it came, so the rest of the backlog counts as no younger.
            Some(size) => {
                let root = self.tree_within(&head, size).await?.root();
                Head { size, root, epoch: pass.from.epoch, ..head }
            }
            None => head,
        };
        let earlier = Tracker::starting_at(pass.from.frontier.clone());
        let read = self.update_part(&earlier, &goal, &codes.1.commitments(), head.size).await?;
        let reached = mark(&goal, &read);
        let (unread, identity) = (before.unread.clone(), self.home.identity.clone());
        let credit = move |state: &mut State, read| {
            if state.deposits.unread != unread {
                return Ok(0);
            }
            absorb(&mut state.deposits.tracker, read)?;
            Ok(take_in(&identity, state, &pass, reached.clone(), &codes.1))
        };
        self.join(read, credit).await
    }

    /// The edge that the tree of `head` had at an earlier `size`.
    async fn tree_within(&self, head: &Head, size: u64) -> Result<Frontier> {
        let read = |shelf| async move {
            let tiles = heads::Shelf::tiles(&shelf, Frontier::tiles(size)).await?;
            let tree = Frontier::from_tiles(size, &tiles)?;
            let mut update = Tracker::starting_at(tree.clone()).update(head.size, head.root, [])?;
            loop {
                let tiles = heads::Shelf::tiles(&shelf, update.tiles()).await?;
                match blocking(move || update.step(&tiles)).await? {
                    Progress::Done(_) => return Ok(tree),
                    Progress::More(more) => update = more,
                }
            }
        };
        heads::read_tree(&self.home.gateways, head, read).await
    }

    /// Scans for the deposits whose paths an earlier release let go. Asking for a path would name it.
    pub async fn find_dropped_paths(&self) -> Result<()> {
        let Identity { secret, created, .. } = &*self.home.identity;
        let deposits = &self.home.state.snapshot().await?.deposits;
        let dropped = deposits.dropped(|(opened, number)| secret.deposit_ticket(opened, number));
        let Some(head) = deposits.head.filter(|_| !dropped.is_empty()) else { return Ok(()) };
        let awaited: Vec<_> = dropped.iter().map(|ticket| secret.commitment(*ticket)).collect();
        let start =
            if deposits.began_at_nothing { Frontier::default() } else { created.frontier.clone() };
        let read = self.update(&Tracker::starting_at(start), &head, &awaited).await?;
        let keep = move |state: &mut State, read: Tracker| {
            let is_found = |wanted| read.deposits().any(|(_, leaf)| leaf.commitment == wanted);
            for path in awaited.iter().copied().zip(dropped.iter().copied()) {
                if is_found(path.0) && !state.deposits.paths.contains(&path) {
                    state.deposits.paths.push(path);
                }
            }
            absorb(&mut state.deposits.tracker, read).map(|()| 0)
        };
        self.join(read, keep).await.map(drop)
    }

    /// The wallet's own tree has moved on during a long scan. This brings `read` to the same tree, and
    /// then has `take` save what it found.
    async fn join(
        &self,
        mut read: Tracker,
        take: impl Fn(&mut State, Tracker) -> Result<usize> + Clone + Send + 'static,
    ) -> Result<usize> {
        loop {
            let _still = self.fetching_heads.hold().await;
            let Some(head) = self.home.state.snapshot().await?.deposits.head else { return Ok(0) };
            read = self.update(&read, &head, &[]).await?;
            let (read, take) = (read.clone(), take.clone());
            let join = move |state: &mut State| {
                let is_level = state.deposits.tracker.frontier() == read.frontier();
                is_level.then(|| take(state, read)).transpose()
            };
            if let Some(found) = self.home.state.change(join).await? {
                self.home.signals.notify();
                return Ok(found);
            }
        }
    }

    async fn update(
        &self,
        tracker: &Tracker,
        head: &Head,
        awaited: &[Commitment],
    ) -> Result<Tracker> {
        self.update_part(tracker, head, awaited, head.size).await
    }

    /// The same within a search that goes on to leaf number `end`.
    async fn update_part(
        &self,
        tracker: &Tracker,
        head: &Head,
        awaited: &[Commitment],
        end: u64,
    ) -> Result<Tracker> {
        // A tile is only known to be bad at the end, so all of them come from one gateway.
        let read = |shelf| async move {
            let mut update = tracker.update(head.size, head.root, awaited.iter().copied())?;
            loop {
                let tiles = heads::Shelf::tiles(&shelf, update.tiles()).await?;
                match blocking(move || update.step(&tiles)).await? {
                    Progress::Done(tracker) => return Ok(tracker),
                    Progress::More(more) => update = more,
                }
                let left = end - update.position();
                self.home.options.say(format_args!("searching for deposits: {left} to go"));
            }
        };
        heads::read_tree(&self.home.gateways, head, read).await
    }

    async fn checkpoint(
        &self,
        height: Option<Height>,
        before: &Deposits,
        window: &Window,
        tracker: &Tracker,
    ) -> Result<Option<(Height, Frontier)>> {
        let Some(height) = height else { return Ok(None) };
        let is_recent = self.is_scheduled() && self.is_fresh();
        match Checkpoint::of(window, height, tracker.frontier(), before, is_recent) {
            Checkpoint::Known(height, tree) => Ok(Some((height, *tree))),
            Checkpoint::Unchecked(marked) => {
                let tree = frontier(&self.home.gateways, &marked).await?;
                self.update(&Tracker::starting_at(tree.clone()), window.newest().head(), &[])
                    .await?;
                Ok(Some((marked.height, tree)))
            }
            Checkpoint::None => Ok(None),
        }
    }
}

fn mark(head: &Head, tracker: &Tracker) -> Mark {
    Mark { epoch: head.epoch, frontier: tracker.frontier().clone() }
}

fn absorb(tracker: &mut Tracker, other: Tracker) -> Result<()> {
    tracker.absorb(other).map_err(|cause| Error::Tree(cause.to_string()))
}

/// Credits the deposits that a pass has put in the tracker, and returns how many there were.
fn take_in(
    identity: &Identity,
    state: &mut State,
    pass: &Pass,
    reached: Mark,
    codes: &Codes,
) -> usize {
    let found: Vec<_> = (state.deposits.tracker.deposits())
        .filter_map(|(_, leaf)| Some((codes.get(leaf.commitment)?, leaf)))
        .filter(|(code, _)| !state.deposits.is_funded(*code))
        .collect();
    for &((opened, number), leaf) in &found {
        let ticket = identity.secret.deposit_ticket(opened, number);
        state.deposits.paths.push((leaf.commitment, ticket));
        state.deposit(ticket, leaf.amount, &reading());
    }
    let found: Vec<_> = found.iter().map(|(code, _)| *code).collect();
    if state.deposits.passed(pass, reached, &found, &identity.deployment) {
        state.lanes.fall_behind();
        state.slots.doubt();
    }
    state.slots.books.must_count |= pass.is_a_rescan() && state.slots.books.may_be_stale;
    state.reconcile(&reading());
    found.len()
}
