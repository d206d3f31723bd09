//! Withdrawing from purses.

use std::sync::Arc;

use quietmeter_protocol::{Money, Payee, PayoutReply, Voucher};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::{Order, Refusal};
use quietmeter_wallet_core::purses::{Draft, PaidOut, Withdrawn};

use super::device::{Device, Told};
use super::job::Job;
use super::spends;
use crate::pay::deliver::{IfRunning, Outcome, offer};
use crate::pay::withdraw::payout_request;
use crate::wallet::Wallet;

/// The voucher for `order`, or why there is to be none.
pub(crate) async fn withdraw(wallet: &Wallet, order: &Order) -> Result<Result<Voucher, Refusal>> {
    let device = Device::up_to_date(wallet).await?.0;
    device.adopt_free_slots().await?;
    device.keep_findable().await;
    device.peek(|inner| inner.trouble = None);
    let mut most: Option<Money> = None;
    loop {
        let asker = device.asker();
        let told = asker.ask(|purses, now| purses.withdraw(asker.id, order.clone(), most, now));
        let told = device.while_it_moves(told).await;
        device.save().await?;
        return match told {
            Some(Told::Withdrawn(Withdrawn::Voucher(voucher))) => Ok(Ok(voucher)),
            Some(Told::Withdrawn(Withdrawn::Refused(refusal))) => Ok(Err(refusal)),
            Some(Told::Withdrawn(Withdrawn::NeedsOffer)) => {
                most = Some(wallet.offer_for(order).await?);
                continue;
            }
            None if device.peek(|inner| inner.trouble.is_none()) => Ok(Err(Refusal::HeldUp)),
            _ => Err(match device.trouble() {
                cause @ Error::Refused(_) if !cause.is_transient() => {
                    Error::NoVoucher(cause.to_string())
                }
                cause => cause,
            }),
        };
    }
}

/// Asks for the voucher of a payout's ticket.
pub(super) async fn pay_out(job: &Arc<Job>, draft: Draft, payee: &Payee) -> Result<()> {
    let (wallet, request) = (&job.device.wallet, payout_request(payee));
    let fee = Device::up_to_date(wallet).await?.1.base_fee();
    let asked = (draft.generation, draft.reserve, payee);
    let signed = spends::prove(job, draft, &request).await.map(Some);
    match offer(signed, fee, None, IfRunning::Wait).await {
        Outcome::Answered(reply, _) => {
            let PayoutReply { voucher, counterfoil, .. } = wallet.read_json(reply).await?;
            wallet.check_voucher(&voucher, asked).await?;
            let (epoch, counterfoil) = (counterfoil.payout().epoch, Some(counterfoil));
            job.paid_out(PaidOut { epoch, counterfoil, voucher: Some(voucher) });
        }
        Outcome::Failed(cause, _) => return Err(cause),
        Outcome::Settled(..) | Outcome::Overtaken => {}
    }
    Ok(())
}
