//! Drives [`Once`]: tells it of apps and their spends, and has the store decide the tickets that it
//! asks about.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use quietmeter_credit::TicketId;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Element, Salt};
use quietmeter_wallet_core::elapsed;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::limits::CUT_MEMORY;
use quietmeter_wallet_core::once::{Asker, Bill, Effect, Input, Loss, Once, Spends, Stub, Visit};
use quietmeter_wallet_core::request::Likeness;
use quietmeter_wallet_core::stored::State;
use sha2::{Digest, Sha256};

use super::deliver::Outcome;
use super::money::Held;
use super::patience::Patience;
use crate::clock::now;
use crate::disk::rolls::{self, RollFile};
use crate::disk::{old_calls, old_losses};
use crate::home::Home;
use crate::net::gateways::{Found, Sought};
use crate::notes::goals;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;
use crate::{import, limits};

/// A proxy, as far as paying once goes.
pub struct Host {
    home: Home,
    roll: Arc<RollFile>,
    /// The apps of other proxies may come to this one.
    inherits: bool,
    /// Its apps may outlive it, and repeat their requests at the next proxy.
    has_heirs: bool,
    /// A spend has lately been saved, and the rolls were called with it.
    has_spent: AtomicBool,
    /// When an app was last told of a loss whose call may not have run at all.
    doubted_at: AtomicU64,
}

/// An app that waits at a proxy.
#[derive(Clone)]
pub struct Guest {
    host: Arc<Host>,
    pub(crate) visit: Visit,
    pub(crate) likeness: Likeness,
    step: Option<Element>,
    /// That of the spend that is being made, if its repeat could collect its answer.
    stub: Option<Stub>,
    /// A second run does no harm, as with a model, which only answers.
    pub(super) may_repeat: bool,
}

/// Dropping it says that the app has hung up, or that the end of its reply has left.
pub struct Stay {
    pub guest: Guest,
    is_known_to_end: bool,
}

impl Host {
    pub fn new(wallet: &Wallet, inherits: bool, has_heirs: bool) -> Arc<Self> {
        let (home, roll) = (wallet.home.clone(), RollFile::new(&wallet.home.files));
        Arc::new(Self {
            home,
            roll,
            inherits,
            has_heirs,
            has_spent: false.into(),
            doubted_at: 0.into(),
        })
    }

    pub fn receive(
        self: &Arc<Self>,
        likeness: Likeness,
        step: Option<Element>,
        may_repeat: bool,
    ) -> Stay {
        let (proxy, number) = (self.roll.proxy, self.roll.arrive());
        let visit = Visit { proxy, number, has_heirs: self.has_heirs };
        let guest = Guest { host: self.clone(), visit, likeness, step, stub: None, may_repeat };
        Stay { guest, is_known_to_end: true }
    }

    /// Calls that are dropped after this do not look as if their apps had left.
    pub fn close(&self) {
        self.roll.close();
    }

    /// The same, where the apps are then told of their loss, so that it is no news to their repeats.
    pub fn dismiss(&self) {
        self.roll.change(|roll| roll.cut_all(now()));
        self.close();
    }

    /// Takes in what earlier proxies have left, and deletes their files.
    pub async fn take_over(&self) -> Result<()> {
        self.save().await?;
        let files = self.home.files.clone();
        let sweep = move |state: &Arc<State>| {
            rolls::sweep(&files, &state.once);
            old_calls::sweep(&files);
            old_losses::sweep(&files);
            Ok(())
        };
        self.home.state.look(sweep).await
    }

    /// Saves what the rolls say, if that is news.
    pub async fn save(&self) -> Result<()> {
        let files = self.home.files.clone();
        self.home.state.change(move |state| rolls::call(&files, &mut state.once)).await
    }

    /// Does so whenever no call has for a while, so that no call waits for it. Otherwise the hash of the
    /// last request would stay on disk, and after a crash that request would be refused once.
    pub async fn keep_saving(&self) -> Infallible {
        loop {
            sleep(limits::ROLL_PERIOD).await;
            if !self.has_spent.swap(false, Relaxed) {
                // Upkeep reports a state that cannot be used.
                let _ = self.save().await;
            }
        }
    }
}

impl Guest {
    pub(super) fn spending(&self, stub: Option<Stub>) -> Self {
        Self { stub, ..self.clone() }
    }

    /// Call in the change that saves the spend.
    pub(crate) fn spends(&self, once: &mut Once, ticket: TicketId, salt: Salt) -> Result<()> {
        self.call_the_rolls(once)?;
        self.host.has_spent.store(true, Relaxed);
        let spends = Spends { ticket, salts: vec![salt], may_repeat: self.may_repeat };
        once.handle(now(), Input::Spends(self.as_a_caller().asker(), spends, self.stub));
        Ok(())
    }

    /// Before its request has been made ready to send.
    fn as_a_caller(&self) -> Caller {
        Caller { guest: Some(self.clone()), likeness: self.likeness, digest: self.likeness.own }
    }

    /// Fails if it repeats a call that this proxy has cut. It asks a gateway only if that call may never have run (U7).
    pub async fn check_for_a_cut(&self, wallet: &Wallet) -> Result<()> {
        if !self.host.roll.has_cuts() {
            return Ok(());
        }
        let caller = self.as_a_caller();
        if elapsed(self.host.doubted_at.load(Relaxed), now()) < CUT_MEMORY
            && let Some(ticket) =
                wallet.home.state.snapshot().await?.once.undecided_loss(&caller.asker())
        {
            // If that cannot be learnt, the repeat is refused.
            let _ = timeout(
                limits::RETRY_TIME,
                Box::pin(decide(wallet, ticket, &mut Patience::default())),
            )
            .await;
        }
        caller.ask(wallet, false).await.map(drop)
    }

    /// Call before the app hears of a loss by this `cause`.
    pub async fn cut_by(&self, cause: &Error) {
        self.cut();
        if matches!(cause, Error::Unsettled | Error::InDoubt(_)) {
            self.host.doubted_at.store(now(), Relaxed);
            // The state must know of the cut before it hears that the call never ran, or the repeat is refused.
            let _ = self.host.save().await;
        }
    }

    /// What the next step is known by, if its reply is a redirect.
    pub fn next_step(&self) -> Element {
        let own = self.step.unwrap_or(self.likeness.own);
        Element::truncating(
            Sha256::new_with_prefix("next step").chain_update(own.as_bytes()).finalize().into(),
        )
    }

    /// Call before the app hears that its answer is lost for good.
    pub fn cut(&self) {
        self.host.roll.change(|roll| roll.cut(self.visit.number, now()));
    }

    /// Call before the app hears that its repeat is to collect its answer. That holds even if the state cannot be saved.
    pub(super) fn lose(&self) {
        self.host.roll.change(|roll| roll.lose(self.visit.number));
    }

    /// Call once the state has that.
    pub(super) fn forget_loss(&self) {
        self.host.roll.change(|roll| roll.forget_loss(self.visit.number));
    }

    fn call_the_rolls(&self, once: &mut Once) -> Result<()> {
        self.host.roll.announce()?;
        rolls::call(&self.host.home.files, once)
    }
}

impl std::fmt::Debug for Guest {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.visit.fmt(f)
    }
}

impl Stay {
    /// For a reply that may never arrive whole. The app stays on the roll, so its repeat is not paid for.
    pub fn outlive_the_proxy(mut self) {
        self.is_known_to_end = false;
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        let Guest { host, visit, .. } = &self.guest;
        if std::thread::panicking() {
            self.guest.cut();
        } else if self.is_known_to_end {
            host.roll.change(|roll| roll.leave(visit.number, now()));
        }
    }
}

/// Dropped before its end, it leaves the lost call that its guest has taken to the next repeat.
pub(crate) struct Unfinished(pub Option<Guest>);

impl Unfinished {
    pub fn end(&mut self) {
        self.0 = None;
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.iter().for_each(Guest::lose);
    }
}

/// The stay of a caller that has no proxy, on a roll of its own. It needs one only while it collects an answer.
pub(super) struct LoneStay(Wallet, Option<Stay>);

impl LoneStay {
    pub fn begin(wallet: &Wallet, caller: &mut Caller) -> Self {
        let stay = Host::new(wallet, false, false).receive(caller.likeness, None, false);
        caller.guest = Some(stay.guest.clone());
        Self(wallet.clone(), Some(stay))
    }
}

impl Drop for LoneStay {
    fn drop(&mut self) {
        let Some(host) = self.1.take().map(|stay| stay.guest.host.clone()) else { return };
        host.close();
        // The roll has it all meanwhile, and whoever next needs that reads it.
        if tokio::runtime::Handle::try_current().is_ok() {
            self.0.pursuits.spawn(async move { drop(host.take_over().await) });
        }
    }
}

/// A request that is to be paid for, and the app behind it if it came through a proxy.
#[derive(Clone)]
pub(crate) struct Caller {
    pub guest: Option<Guest>,
    pub likeness: Likeness,
    /// See [`Asker::digest`].
    pub digest: Element,
}

impl Caller {
    pub(super) fn asker(&self) -> Asker {
        let guest = self.guest.as_ref();
        Asker {
            likeness: self.likeness.own,
            whole_likeness: self.likeness.whole,
            old_likeness: self.likeness.old,
            step: guest.and_then(|it| it.step),
            digest: self.digest,
            is_named: self.likeness.is_named,
            visit: guest.map(|it| it.visit),
            inherits: guest.is_some_and(|it| it.host.inherits),
        }
    }

    fn judge(&self, once: &mut Once) -> Result<Effect> {
        self.guest.iter().try_for_each(|guest| guest.call_the_rolls(once))?;
        Ok(once.handle(now(), Input::Asks(self.asker())).expect("a request is always judged"))
    }

    /// Fails if the request repeats a call whose answer was lost for good. It asks no gateway. Only a refusal writes
    /// anything, or the taking of a lost call if it `may_take` one.
    pub async fn ask(&self, wallet: &Wallet, may_take: bool) -> Result<Effect> {
        let (state, own) = (&wallet.home.state, self.clone());
        // Most requests repeat nothing, and need not wait for a write that is under way.
        if !state.snapshot().await?.once.knows(&self.asker()) {
            return Ok(Effect::Pay);
        }
        let is_saved = move |effect| match effect {
            Effect::Collect => may_take,
            effect => matches!(effect, Effect::Refuse(_)),
        };
        let mut effect = state.look(move |state| own.judge(&mut state.once.clone())).await?;
        if is_saved(effect) {
            let own = self.clone();
            let judge = move |state: &mut State| {
                let mut once = state.once.clone();
                let effect = own.judge(&mut once)?;
                is_saved(effect).then(|| state.once = once);
                Ok(effect)
            };
            let saved = state.change(judge);
            effect = if effect == Effect::Collect {
                self.keeping_its_call(saved).await
            } else {
                saved.await
            }?;
        }
        unless_refused(effect)
    }

    /// Does `work` on a lost call that it takes or has taken. If its app leaves meanwhile, that call stays lost.
    pub(super) async fn keeping_its_call<T>(&self, work: impl Future<Output = T>) -> T {
        let mut unfinished = Unfinished(self.guest.clone());
        let done = work.await;
        unfinished.end();
        done
    }

    /// Returns once the request may be paid for, or has an answer to collect.
    pub async fn clear(&self, wallet: &Wallet) -> Result<Effect> {
        let (began, mut patience) = (Instant::now(), Patience::default());
        loop {
            let ticket = match self.ask(wallet, self.guest.is_some()).await? {
                Effect::Decide(ticket) => ticket,
                effect => return Ok(effect),
            };
            if began.elapsed() > limits::RETRY_TIME {
                return Err(still_open());
            }
            let runs_on = async {
                sleep(limits::RETRY_TIME.saturating_sub(began.elapsed())).await;
                self.is_running(wallet, ticket).await.ok().filter(|it| *it)
            };
            tokio::select! {
                decided = decide(wallet, ticket, &mut patience) => decided.map(drop)?,
                Some(_) = runs_on => {}
            }
        }
    }

    /// Whether the call that has `ticket` is still running, and has now been left to its repeat. It may run for long.
    async fn is_running(&self, wallet: &Wallet, ticket: TicketId) -> Result<bool> {
        let (home, guest) = (&wallet.home, self.guest.clone());
        let with_the_rolls =
            move |once: &mut Once| guest.iter().try_for_each(|it| it.call_the_rolls(once));
        let call = with_the_rolls.clone();
        let find = move |state: &Arc<State>| {
            let mut once = state.once.clone();
            call(&mut once).map(|()| once.bill_of(ticket))
        };
        let bill = home.state.look(find).await?;
        let Some(Bill { nullifier, generation, epoch, .. }) = bill else { return Ok(false) };
        let found = home
            .gateways
            .look_up(Sought { nullifier, generation }, (epoch.saturating_sub(1), epoch));
        if !matches!(found.await, Ok(Found::InProgress)) {
            return Ok(false);
        }
        let note = move |state: &mut State| {
            with_the_rolls(&mut state.once)?;
            state.once.handle(now(), Input::StillRunning(ticket));
            Ok(true)
        };
        home.state.change(note).await
    }

    /// Whether the app may be told to try again, though a relay could still deliver `spends`.
    pub async fn may_retry(&self, wallet: &Wallet, spends: Spends, stubs: Vec<Stub>) -> bool {
        let (asker, home) = (self.asker(), wallet.home.clone());
        let note = move |state: &mut State| {
            // Another process may have taken the lane over, and the decision with it.
            let is_open = goals::is_next(&home, state, spends.ticket)?;
            let is_noted = is_open && state.once.has_room_for_a_refusal();
            is_noted.then(|| state.once.handle(now(), Input::Refused(asker, spends, stubs)));
            Ok(is_noted)
        };
        wallet.home.state.change(note).await.unwrap_or(false)
    }
}

/// An error, if the effect is one that the app must hear of.
pub(super) fn unless_refused(effect: Effect) -> Result<Effect> {
    match effect {
        Effect::Defer => Err(Error::Uncollected),
        Effect::Refuse(Loss::Known) => Err(Error::Repeated),
        Effect::Refuse(Loss::Charged(charge)) => Err(Error::AnswerLost(charge)),
        Effect::Refuse(Loss::MayHaveRun) => Err(Error::MayHaveRun),
        effect => Ok(effect),
    }
}

fn still_open() -> Error {
    Error::Unreachable("an earlier spend for this request is still open".into())
}

/// Takes one step towards a decision on `ticket`. It returns true if the saved state has one.
pub(super) async fn decide(
    wallet: &Wallet,
    ticket: TicketId,
    patience: &mut Patience,
) -> Result<bool> {
    // Not every ticket leaves the lanes with a refund: it may have expired, or been paid out.
    let home = wallet.home.clone();
    let is_old = home.state.snapshot().await?.lanes.is_next(ticket);
    if is_old && !import::decide(wallet, ticket).await? {
        sleep(limits::LOOK_AGAIN).await;
        return Ok(false);
    }
    let has_gone = move |state: &mut State| {
        let has_gone = !goals::is_next(&home, state, ticket)?;
        has_gone.then(|| state.once.handle(now(), Input::Decided(ticket, None)));
        Ok(has_gone)
    };
    if wallet.home.state.change(has_gone).await? {
        return Ok(true);
    }
    let outcome = match Held::of_ticket(wallet, ticket).await? {
        Some(mut held) => close(&mut held, patience).await,
        None => Outcome::Overtaken,
    };
    match outcome {
        Outcome::Failed(Error::Unsettled, _) => return Err(still_open()),
        Outcome::Failed(cause, _) => return Err(cause),
        Outcome::Overtaken => sleep(limits::RETRY_PAUSE).await,
        Outcome::Settled(..) | Outcome::Answered(..) => {}
    }
    Ok(false)
}

/// Spends the ticket of a lane on a built-in call, unless some other spend of it gets there first.
/// It has what is left of the call's `patience`.
pub(crate) async fn close(held: &mut Held, patience: &mut Patience) -> Outcome {
    let mut rationed = Patience::default();
    loop {
        let cause = match Box::pin(held.close()).await {
            Ok(settled) => {
                return settled.map_or(Outcome::Overtaken, |it| Outcome::Settled(it, None));
            }
            // An ended generation's calls are rationed, and every wallet makes them at once.
            Err(cause) if cause.code() == Some(Code::RateLimited) => {
                rationed.endure(cause).await.err()
            }
            Err(cause) => patience.endure(cause).await.err(),
        };
        if let Some(cause) = cause {
            return Outcome::Failed(cause, None);
        }
    }
}
