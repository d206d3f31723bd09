//! Drives [`Once`]: tells it of apps and their spends, and has the store decide the tickets that it
//! asks about.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Element, Salt};
use quietmeter_wallet_core::elapsed;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::limits::CUT_MEMORY;
use quietmeter_wallet_core::once::{Asker, Effect, Input, Loss, Once, Spends, Visit};
use quietmeter_wallet_core::stored::State;
use sha2::{Digest, Sha256};

use super::deliver::Outcome;
use super::money::Held;
use super::patience::Patience;
use crate::clock::now;
use crate::disk::claim_checks::{self, ClaimCheck};
use crate::disk::old_calls;
use crate::disk::rolls::{self, RollFile};
use crate::home::Home;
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
    visit: Visit,
    likeness: Element,
    step: Option<Element>,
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
        likeness: Element,
        step: Option<Element>,
        may_repeat: bool,
    ) -> Stay {
        let (proxy, number) = (self.roll.proxy, self.roll.arrive());
        let visit = Visit { proxy, number, has_heirs: self.has_heirs };
        let guest = Guest { host: self.clone(), visit, likeness, step, may_repeat };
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
            claim_checks::sweep(&files);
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
    /// Call in the change that saves the spend.
    pub(crate) fn spends(&self, once: &mut Once, ticket: TicketId, salt: Salt) -> Result<()> {
        let Self { ref host, visit, likeness, step, may_repeat } = *self;
        self.call_the_rolls(once)?;
        host.has_spent.store(true, Relaxed);
        let spends = Spends { ticket, salts: vec![salt], may_repeat };
        once.handle(now(), Input::Spends { visit, likeness, step, spends });
        Ok(())
    }

    /// Fails if it repeats a call that this proxy has cut, and whose answer it cannot collect (U8). It asks a
    /// gateway only if that call may never have run (U7).
    pub async fn check_for_a_cut(&self, wallet: &Wallet) -> Result<()> {
        let caller = Caller { guest: Some(self.clone()), digest: self.likeness };
        if !self.host.roll.has_cuts() || caller.claim_check(wallet, Duration::ZERO).is_there() {
            return Ok(());
        }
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
        caller.ask(wallet).await.map(drop)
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
        let own = self.step.unwrap_or(self.likeness);
        Element::truncating(
            Sha256::new_with_prefix("next step").chain_update(own.as_bytes()).finalize().into(),
        )
    }

    /// Call before the app hears that its answer is lost.
    pub fn cut(&self) {
        self.host.roll.change(|roll| roll.cut(self.visit.number, now()));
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

/// A request that is to be paid for, and the app behind it if it came through a proxy.
#[derive(Clone)]
pub(crate) struct Caller {
    pub guest: Option<Guest>,
    /// See [`Asker::digest`].
    pub digest: Element,
}

impl Caller {
    fn asker(&self) -> Asker {
        let (guest, digest) = (self.guest.as_ref(), self.digest);
        Asker {
            likeness: guest.map_or(digest, |it| it.likeness),
            step: guest.and_then(|it| it.step),
            digest,
            visit: guest.map(|it| it.visit),
            inherits: guest.is_some_and(|it| it.host.inherits),
        }
    }

    pub fn claim_check(&self, wallet: &Wallet, life: Duration) -> ClaimCheck {
        ClaimCheck::of(&wallet.home.files, self.asker().likeness, life)
    }

    fn judge(&self, once: &mut Once) -> Result<Effect> {
        self.guest.iter().try_for_each(|guest| guest.call_the_rolls(once))?;
        Ok(once.handle(now(), Input::Asks(self.asker())).expect("a request is always judged"))
    }

    /// Fails if the request repeats a call whose answer was lost, or else names a ticket that must be
    /// decided first. It asks no gateway, and only a refusal writes anything.
    pub async fn ask(&self, wallet: &Wallet) -> Result<Option<TicketId>> {
        let (state, own) = (&wallet.home.state, self.clone());
        // Most requests repeat nothing, and need not wait for a write that is under way.
        if !state.snapshot().await?.once.knows(&self.asker()) {
            return Ok(None);
        }
        let mut effect = state.look(move |state| own.judge(&mut state.once.clone())).await?;
        if let Effect::Refuse(_) = effect {
            let own = self.clone();
            effect = state.change(move |state| own.judge(&mut state.once)).await?;
        }
        match effect {
            Effect::Pay => Ok(None),
            Effect::Decide(ticket) => Ok(Some(ticket)),
            Effect::Refuse(Loss::Known) => Err(Error::Repeated),
            Effect::Refuse(Loss::Charged(charge)) => Err(Error::AnswerLost(charge)),
            Effect::Refuse(Loss::MayHaveRun) => Err(Error::MayHaveRun),
        }
    }

    /// Returns once the request may be paid for.
    pub async fn clear(&self, wallet: &Wallet) -> Result<()> {
        let (began, mut patience) = (Instant::now(), Patience::default());
        while let Some(ticket) = self.ask(wallet).await? {
            if began.elapsed() > limits::RETRY_TIME {
                return Err(still_open());
            }
            decide(wallet, ticket, &mut patience).await?;
        }
        Ok(())
    }

    /// Whether the app may be told to try again, though a relay could still deliver `spends`.
    pub async fn may_retry(&self, wallet: &Wallet, spends: Spends) -> bool {
        let (asker, home) = (self.asker(), wallet.home.clone());
        let note = move |state: &mut State| {
            // Another process may have taken the lane over, and the decision with it.
            let is_open = goals::is_next(&home, state, spends.ticket)?;
            let is_noted = is_open && state.once.has_room_for_a_refusal();
            is_noted.then(|| state.once.handle(now(), Input::Refused(asker, spends)));
            Ok(is_noted)
        };
        wallet.home.state.change(note).await.unwrap_or(false)
    }
}

fn still_open() -> Error {
    Error::Unreachable("an earlier spend for this request is still open".into())
}

/// Takes one step towards a decision on `ticket`.
async fn decide(wallet: &Wallet, ticket: TicketId, patience: &mut Patience) -> Result<()> {
    // Not every ticket leaves the lanes with a refund: it may have expired, or been paid out.
    let home = wallet.home.clone();
    let is_old = home.state.snapshot().await?.lanes.is_next(ticket);
    if is_old && !import::decide(wallet, ticket).await? {
        sleep(limits::LOOK_AGAIN).await;
        return Ok(());
    }
    let has_gone = move |state: &mut State| {
        let has_gone = !goals::is_next(&home, state, ticket)?;
        has_gone.then(|| state.once.handle(now(), Input::Decided(ticket, None)));
        Ok(has_gone)
    };
    if wallet.home.state.change(has_gone).await? {
        return Ok(());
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
    Ok(())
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
