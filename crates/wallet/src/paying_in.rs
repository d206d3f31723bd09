//! What a top-up or a claim needs of the wallet. The commands have the rest.

use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use quietmeter_client::address::Address;
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::RELAYS_PATH;
use quietmeter_protocol::billing::Listing;
use quietmeter_protocol::{DepositCode, Money, RelayList};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::stored::State;
use zeroize::Zeroizing;

use crate::net::round::Miss;
use crate::platform::timeout;
use crate::{Wallet, limits};

/// Billing answers within 20 s, unless what it asks is slow too.
const BILLING_TIME: Duration = Duration::from_secs(90);

#[doc(hidden)]
impl Wallet {
    /// The provider's ways to pay, fetched anew and checked against its key.
    pub async fn listing(&self) -> Result<Option<Listing>> {
        self.home.move_to_a_relay().await?;
        let (gateways, identity) = (&self.home.gateways, &self.home.identity);
        let seen = gateways.way()?.route.provider.as_ref().map_or(0, |(number, _)| *number);
        let one = |hop| async move {
            let signed = gateways.fetch_if_known(&hop, RELAYS_PATH, RelayList::MAX_BYTES).await?;
            let verify =
                |it: Bytes| match Listing::verify(&it, &identity.id, &identity.deployment.head_key)
                {
                    // It may name a payee whose key the provider has lost.
                    Ok(old) if old.list.number < seen => {
                        Err("its list of relays is out of date".into())
                    }
                    checked => {
                        checked.map_err(|cause| format!("its list of relays is refused: {cause}"))
                    }
                };
            Ok(signed.map(verify).transpose()?)
        };
        Ok(gateways.ask(2, one).await?.into_iter().flatten().max_by_key(|it| it.list.number))
    }

    /// Reads the tree's new leaves, for any device's deposits.
    pub async fn find_deposits(&self) -> Result<()> {
        self.ledger.find_deposits().await.map(drop)
    }

    /// What `code` has been funded with, by the signed tree.
    pub async fn deposit_to(&self, code: &DepositCode) -> Result<Option<Money>> {
        self.ledger.find_deposits().await?;
        let state = self.home.state.snapshot().await?;
        let mut leaves = state.deposits.tracker.deposits().map(|(_, leaf)| leaf);
        Ok(leaves.find(|leaf| leaf.commitment == code.commitment).map(|leaf| leaf.amount))
    }

    /// The nonce of every authorization that pays for `code`, so that the token takes at most one of them. Without
    /// the secret in it, anyone could match the chain's payments with the tree's leaves.
    pub fn payment_nonce(&self, code: &DepositCode) -> [u8; 32] {
        self.nonce("quietmeter wallet x402 nonce 1", code.commitment.0.as_bytes())
    }

    /// That of the automatic top-up which follows so many nano-dollars of others in `month`. Every copy of the wallet
    /// comes to the same, so the token takes one of theirs.
    pub fn monthly_nonce(&self, month: &str, after: u64) -> [u8; 32] {
        self.nonce("quietmeter wallet x402 monthly nonce 1", format!("{month} {after}").as_bytes())
    }

    fn nonce(&self, purpose: &str, of: &[u8]) -> [u8; 32] {
        let identity = &self.home.identity;
        let parts = [&identity.secret.to_bytes()[..], &identity.id.0, of];
        blake3::derive_key(purpose, &Zeroizing::new(parts.concat()))
    }

    /// An allowance's wallet cannot.
    pub fn check_can_pay_in(&self) -> Result<()> {
        self.home.identity.check_is_the_owner()
    }

    /// One request to billing, by the wallet's proxy if it has one. No relay carries it.
    /// The inner error is worth another try.
    pub async fn ask_billing(
        &self,
        to: &Address,
        request: Request<Bytes>,
    ) -> Result<Result<Response<Bytes>, String>> {
        let connector = self.home.gateways.way()?.connector.clone();
        let exchange = async {
            let (mut head, body) = connector.connect(to).await?.send(request).await?.into_parts();
            let body = body.whole(&mut head, limits::REFUSAL_BYTES, BILLING_TIME).await?;
            Ok(Response::from_parts(head, body))
        };
        let at = format!("billing at {}", to.url);
        match timeout(BILLING_TIME, exchange).await {
            Ok(Ok(reply)) => Ok(Ok(reply)),
            Ok(Err(Miss::Distrusted(cause))) => Err(Error::Input(format!("{at}: {cause}"))),
            Ok(Err(Miss::Unreachable(cause))) => Ok(Err(format!("{at} is out of reach ({cause})"))),
            _ => Ok(Err(format!("{at} gave no answer"))),
        }
    }

    /// Keeps this process from making the first spend of the deposit to `code`, until it is told otherwise.
    pub fn hold_back(&self, code: Option<DepositCode>) {
        *self.held_back.lock() = code.map(|it| it.commitment);
    }

    /// That deposit, once it is in the tree.
    pub(crate) fn deposit_held_back(&self, state: &State) -> Option<TicketId> {
        let held = (*self.held_back.lock())?;
        state.deposits.paths.iter().find(|(commitment, _)| *commitment == held).map(|it| it.1)
    }
}
