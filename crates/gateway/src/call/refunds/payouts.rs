//! The refund ticket of a payout, which it has only once the ledger has closed its id (W1, W3).

use quietmeter_ledger_client::{Fate, IfOpen, Unpaid, Window};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Counterfoil, Generation, Money, PayoutClaim, Refund, RefundReply};
use quietmeter_store_client::Payout;

use super::Refunds;
use super::fates::Ending;
use super::lapses::Naming;
use crate::exchange::Refusal;
use crate::load::holder::Holder;

impl Refunds {
    /// That of a payout that the store may have forgotten (W8).
    pub async fn find_by(
        &self,
        counterfoil: &Counterfoil,
        generation: Option<Generation>,
        holder: &Holder,
    ) -> Result<RefundReply, Refusal> {
        let payout = counterfoil.payout();
        let generation = generation.unwrap_or_else(|| self.generation_of(payout.epoch));
        if !self.era(generation)?.voucher_key.has_made(counterfoil) {
            return Err(Refusal::new(Code::InvalidRequest, "no gateway has made that counterfoil"));
        }
        Box::pin(self.ticket_of(generation, payout, IfOpen::Renew, holder)).await
    }

    /// That of one which the store has. Asking for that of an old one closes it (W6).
    pub async fn close(
        &self,
        generation: Generation,
        payout: Payout,
        holder: &Holder,
    ) -> Result<RefundReply, Refusal> {
        // A wallet of 0.3.0 would refuse a refund of another epoch.
        let if_expired =
            if self.era(generation)?.has_notes() { IfOpen::Renew } else { IfOpen::Leave };
        self.ticket_of(generation, payout.lapsed(), if_expired, holder).await
    }

    /// `payout` is the refund of its whole amount.
    async fn ticket_of(
        &self,
        generation: Generation,
        payout: Refund,
        if_expired: IfOpen,
        holder: &Holder,
    ) -> Result<RefundReply, Refusal> {
        let (era, _room) = (self.era(generation)?, self.room(holder)?);
        let Refund { nullifier, salt, state, amount, epoch } = payout;
        let unpaid = Unpaid { id: era.voucher_key.id(nullifier), generation, amount };
        let window = self.window.borrow().clone();
        let if_open = match window.newest().epoch.saturating_sub(epoch) {
            age if age >= self.void_ages.end => if_expired,
            age if age >= self.void_ages.start => IfOpen::Void,
            _ => IfOpen::Leave,
        };
        let known = match era.has_notes() {
            true => self.fates.returned(unpaid, if_open, epoch, &window).await,
            false => self.ending_before_notes(unpaid, &payout, if_open, &window, holder).await?,
        };
        let is_unsure = known.is_none();
        // That is true whatever the ledger knows, and no crossing waits for more.
        let open = (generation == window.generation()).then(|| Fate::Open.into());
        let Ending { fate, paid_to, renewed_in } = known.or(open).ok_or_else(Refusal::no_ledger)?;
        let refund = match fate {
            Fate::Open => {
                let counterfoil = Some(era.voucher_key.counterfoil(payout));
                let claim = PayoutClaim { salt, state, epoch, counterfoil, is_unsure };
                return Err(Refusal::paid_out(claim));
            }
            Fate::Redeemed => Refund { amount: Money::ZERO, ..payout },
            Fate::Lapsed => Refund { epoch: epoch.max(renewed_in.unwrap_or(epoch)), ..payout },
        };
        let refund_ticket = self.sign(generation, &refund.into(), holder)?;
        Ok(RefundReply { refund_ticket, paid_to, proved_in: era.has_notes().then_some(epoch) })
    }

    /// By W8 and W9. `None` if neither the ledger nor the gateway's copy says.
    async fn ending_before_notes(
        &self,
        unpaid: Unpaid,
        payout: &Refund,
        mut if_open: IfOpen,
        window: &Window,
        holder: &Holder,
    ) -> Result<Option<Ending>, Refusal> {
        let generation = unpaid.generation;
        let last = window.notices().schedule().named(generation, window.newest().epoch);
        let has_ended = generation < window.generation();
        let may_be_renewed = last.saturating_sub(payout.epoch) >= self.void_ages.end;
        let agree_on = |naming| self.agree_on(naming, (generation, last), payout, holder);
        let as_copied = || self.fates.as_copied(&unpaid, may_be_renewed);
        // Another gateway may have told of its lapse without the ledger.
        if if_open == IfOpen::Renew
            && has_ended
            && !may_be_renewed
            && (as_copied() == Some(Fate::Redeemed) || !agree_on(Naming::Later).await?)
        {
            if_open = IfOpen::Void;
        }
        if let Ok(ending) = self.fates.of(unpaid, if_open).await {
            return Ok(Some(ending));
        }
        match as_copied() {
            Some(Fate::Lapsed) if !has_ended || !agree_on(Naming::Own).await? => {
                Err(Refusal::no_ledger())
            }
            fate => Ok(fate.map(Ending::from)),
        }
    }
}
