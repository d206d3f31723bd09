//! All that the client is told about money.

use std::time::Duration;

use futures_util::future::BoxFuture;
use quietmeter_client::courier::Spender;
use quietmeter_client::net::gateways::Sought;
use quietmeter_client::pursuit::{Client, Payment};
use quietmeter_client::{Error, Result};
use quietmeter_protocol::quoted::Rates;
use quietmeter_protocol::{Epoch, Money, RefundTicket};
use quietmeter_wallet_core::request::Request;

use super::money::{Sent, Signed};
use super::once::Guest;
use super::settlement::says_unrun;
use crate::wallet::Wallet;

impl Wallet {
    pub(crate) fn client(&self) -> Client {
        Client { gateways: self.home.gateways.clone(), pursuits: self.pursuits.clone() }
    }
}

/// With the app that waits for the answer at a proxy.
pub(crate) struct Spending<'a>(pub &'a Signed<'a>, pub Option<&'a Guest>);

fn handed_over(cause: crate::Error) -> Error {
    Error::Wallet(cause.into())
}

impl Spender for Spending<'_> {
    async fn save(&self) -> Result<bool> {
        self.0.save(self.1).await.map_err(handed_over)
    }

    fn leaves(&self) {
        self.0.sent.leaves()
    }

    fn missed(&self) {
        self.0.sent.missed()
    }

    async fn agrees_to(&self, request: &Request, rates: &Rates<'_>) -> Result<bool> {
        let prices = &self.0.wallet.prices;
        let table = prices.get(Duration::MAX).await.map_err(handed_over)?;
        let agrees = prices.consent.allows(&table, request, rates).await.map_err(handed_over)?;
        agrees.then(|| prices.doubt());
        Ok(agrees)
    }
}

pub(crate) struct Paid {
    pub wallet: Wallet,
    pub sent: Sent,
    pub base_fee: Money,
    pub region: Option<String>,
}

impl Payment for Paid {
    fn sought(&self) -> (Sought, Epoch) {
        (self.sent.sought(), self.sent.claim.epoch)
    }

    fn region(&self) -> Option<&str> {
        self.region.as_deref()
    }

    fn has_paid_for_a_run(&self, RefundTicket { refund, .. }: &RefundTicket) -> bool {
        let charge = self.sent.claim.reserve.saturating_sub(refund.amount);
        refund.salt == self.sent.claim.salt
            && charge != Money::ZERO
            && !says_unrun(charge, self.base_fee)
    }

    fn is_awaited(&self) -> bool {
        self.wallet.home.signals.is_short()
    }

    fn settled(&self, ticket: RefundTicket) -> BoxFuture<'_, ()> {
        // Whoever next needs the lane looks the ticket up if this fails.
        Box::pin(async { drop(self.sent.absorb(ticket, None).await) })
    }
}
