//! Whether a reference has had its payout from lanes, of which purses know nothing (W10).

use futures_util::future::try_join_all;
use quietmeter_protocol::{Money, Payee, Voucher};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::{Order, Refusal};
use quietmeter_wallet_import::{Place, SLIP_PLACES, Slip, Sought, Use, salts};

use super::{looks, view};
use crate::net::gateways::Found;
use crate::pay::withdraw::payout_request;
use crate::wallet::Wallet;

/// How `order` ends if one of its references has such a payout. Call once the lanes have been followed.
pub(crate) async fn ending_of(
    wallet: &Wallet,
    order: &Order,
) -> Result<Option<Result<Voucher, Refusal>>> {
    for payee in [&order.payee].into_iter().chain(&order.instead_of) {
        return Ok(Some(match payout_for(wallet, payee).await? {
            Ok(None) => continue,
            Ok(Some((amount, _))) if order.amount.is_some_and(|it| it != amount) => {
                Err(Refusal::OtherAmount(payee.clone(), amount))
            }
            Ok(Some((_, Some(voucher)))) if *payee == order.payee => Ok(voucher),
            Ok(Some(_)) => Err(Refusal::Closed(payee.clone())),
            Err(refusal) => Err(refusal),
        }));
    }
    Ok(None)
}

type Payout = (Money, Option<Voucher>);

async fn payout_for(wallet: &Wallet, payee: &Payee) -> Result<Result<Option<Payout>, Refusal>> {
    let (home, state) = (&wallet.home, wallet.home.state.snapshot().await?);
    let (secret, digest) = (&home.identity.secret, payout_request(payee).digest(&home.identity.id));
    match state
        .lanes
        .use_of(payee, |ticket, claim| salts::payout::is_for(secret, ticket, claim, digest))
    {
        Some(Use::Paid(amount, voucher)) => return Ok(Ok(Some((amount, voucher)))),
        Some(Use::Undecided) => return Err(Error::InProgress),
        None => {}
    }
    let read = |number| async move {
        let place = Place::new(secret, payee, number);
        Result::<_>::Ok(
            home.gateways.read_page(place.name, 0).await?.map(|it| place.open(&it.page)),
        )
    };
    for slip in try_join_all((0..SLIP_PLACES).map(read)).await?.into_iter().flatten() {
        let Some(slip) = slip else { return Ok(Err(Refusal::UsedUp(payee.clone()))) };
        if was_redeemed(wallet, slip).await? {
            return Ok(Ok(Some((slip.amount, None))));
        }
    }
    Ok(Ok(None))
}

/// Any other payout has lapsed with its generation, and an unspent ticket can no longer become one.
async fn was_redeemed(
    wallet: &Wallet,
    Slip { ticket, born, is_further, .. }: Slip,
) -> Result<bool> {
    let ((state, scene), home) = (view(wallet).await?, &wallet.home);
    let generation = scene.schedule.of(born);
    let sought = Sought { ticket, generation, since: born, is_fresh: false };
    match looks::find(wallet, (&state, &scene), sought).await? {
        Found::NotSpent => Ok(false),
        Found::InProgress | Found::PaidOut(_) => Err(Error::InProgress),
        Found::Settled(signed, _) => {
            home.identity.open(ticket, &signed, &home.refund_key(generation).await?)?;
            // Only its salt tells a redeemed payout from a call that used up its lane.
            let emptied = salts::payout::emptied_by(&home.identity.secret, ticket, &signed.refund);
            Ok(emptied.is_some_and(|claim| claim.is_marked || is_further))
        }
    }
}
