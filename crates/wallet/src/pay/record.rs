//! Leaves a call's answer to its repeat, when the app cannot have it now (U8).

use std::sync::Arc;

use quietmeter_client::trail::Trail;
use quietmeter_protocol::Salt;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::once::{Bill, Input, LostCall, Spends, Stub, Taken};
use quietmeter_wallet_core::stored::State;

use super::money::Sent;
use super::once::{Caller, LoneStay};
use crate::clock::now;
use crate::limits;
use crate::notes::goals;
use crate::platform::sleep;
use crate::wallet::Wallet;

/// What one try knows of its call's entry. It writes nothing unless the answer is lost.
///
/// Dropping it while it follows a trail says that the app has left.
pub(crate) struct Record {
    wallet: Wallet,
    caller: Caller,
    /// Those of its newest ticket, until that is decided.
    spends: Option<Spends>,
    stubs: Vec<Stub>,
    block: u16,
    /// Of the pursuit that may bring the answer.
    trail: Option<Trail>,
    _stay: Option<Arc<LoneStay>>,
}

impl Record {
    pub fn new(wallet: &Wallet, caller: &Caller) -> Self {
        let (spends, stubs, block, trail, _stay) = Default::default();
        Self { wallet: wallet.clone(), caller: caller.clone(), spends, stubs, block, trail, _stay }
    }

    /// For a repeat that is asking for an answer.
    pub(super) fn of_a_repeat(
        (wallet, caller): (&Wallet, &Caller),
        Taken { stub, block, .. }: Taken,
        trail: Trail,
        _stay: Option<Arc<LoneStay>>,
    ) -> Self {
        let (wallet, caller) = (wallet.clone(), caller.clone());
        Self { wallet, caller, spends: None, stubs: vec![stub], block, trail: Some(trail), _stay }
    }

    /// Call before a spend is saved.
    pub fn spends(&mut self, sent: &Sent, trail: Trail, may_repeat: bool) -> Stub {
        let Sent { ticket, claim, generation, .. } = *sent;
        if self.spends.as_ref().is_none_or(|it| it.ticket != ticket) {
            (self.spends, self.stubs) = (None, Vec::new());
        }
        let spends = self.spends.get_or_insert(Spends { ticket, salts: Vec::new(), may_repeat });
        spends.salts.push(claim.salt);
        let (salt, nullifier, epoch, reserve) =
            (claim.salt, claim.nullifier, claim.epoch, claim.reserve);
        let bill = Some(Bill { ticket, salt, nullifier, generation, epoch, reserve });
        let stub = Stub { token: trail.left().token, bill };
        self.stubs.push(stub);
        self.trail = Some(trail);
        stub
    }

    pub fn stubs(&self) -> Vec<Stub> {
        self.stubs.clone()
    }

    /// The store has charged the spend with this salt. Returns whether that is one of this call's.
    pub fn won_by(&mut self, winner: Salt) -> bool {
        self.stubs.retain(|stub| stub.bill.is_some_and(|bill| bill.salt == winner));
        self.spends = None;
        !self.stubs.is_empty()
    }

    /// Whether the trail is that of the spend which has won, or else of the newest.
    pub fn is_on(&self, trail: &Trail) -> bool {
        self.stubs.last().is_some_and(|stub| stub.token == trail.left().token)
    }

    pub fn trail_if_put_off(&self) -> Option<&Trail> {
        self.trail.as_ref().filter(|it| it.is_put_off())
    }

    /// Its pursuit has ended, with the answer or without.
    pub fn leave_the_trail(&mut self) -> Option<Trail> {
        self.trail.take()
    }

    /// Call before the app hears of the loss, with the `trail` of the last pursuit. Says whether a repeat will collect.
    pub async fn lose(&self, trail: Option<&Trail>) -> bool {
        if self.stubs.is_empty() {
            return false;
        }
        self.caller.guest.iter().for_each(|guest| guest.lose());
        let saved =
            self.saving(trail, false).await.inspect_err(|it| self.wallet.home.options.say(it));
        saved.is_ok() || self.caller.guest.is_some()
    }

    fn saving(
        &self,
        trail: Option<&Trail>,
        was_left: bool,
    ) -> impl Future<Output = Result<()>> + use<> {
        let gateway = trail.filter(|it| self.is_on(it)).and_then(|it| it.left().gateway);
        let (spends, stubs, block) = (self.spends.clone(), self.stubs(), self.block);
        let mut call = LostCall { spends, stubs, gateway, block, was_left };
        let (home, asker, guest) =
            (self.wallet.home.clone(), self.caller.asker(), self.caller.guest.clone());
        let file = home.state.clone();
        let save = move |state: &mut State| {
            // With no entry, nothing has noted a decision.
            if let Some(Spends { ticket, .. }) = call.spends
                && !call.stubs.iter().any(|stub| state.once.has(stub.token))
                && !goals::is_next(&home, state, ticket)?
            {
                call.spends = None;
            }
            state.once.handle(now(), Input::Lost(asker, call));
            Ok(())
        };
        async move { file.change(save).await.inspect(|()| guest.iter().for_each(|it| it.forget_loss())) }
    }
}

/// A call whose stop is not heard runs on and is charged, so its repeat may as well have the answer.
impl Drop for Record {
    fn drop(&mut self) {
        let Some(trail) = self.trail.take().filter(|it| it.is_put_off() || !it.is_over()) else {
            return;
        };
        // A repeat that has had none of the answer has changed nothing.
        let was_left = !trail.is_put_off() && !trail.is_collecting();
        // An outage may just have begun. A repeat with the same name can always be given this answer.
        let is_lost = !was_left || self.caller.likeness.is_named;
        if is_lost || trail.is_unheard() {
            self.caller.guest.iter().for_each(|guest| guest.lose());
        }
        if tokio::runtime::Handle::try_current().is_err() {
            return;
        }
        let (wallet, block, saving) =
            (self.wallet.clone(), self.block, self.saving(Some(&trail), was_left));
        self.wallet.pursuits.spawn(async move {
            if (is_lost || trail.goes_on_unstopped().await) && saving.await.is_ok() {
                stop_until_it_is_taken(&wallet, &trail, block).await
            }
        });
    }
}

/// The repeat may come to any process.
async fn stop_until_it_is_taken(wallet: &Wallet, trail: &Trail, block: u16) {
    while !trail.is_over() && !wallet.pursuits.is_closed() {
        let state = wallet.home.state.snapshot().await;
        if state.is_ok_and(|it| it.once.is_taken_after(trail.left().token, block)) {
            return trail.hand_over();
        }
        sleep(limits::RETRY_PAUSE).await;
    }
}
