//! A lane with real nullifiers, states and balances. Only its proofs are forged. With notes, the forger
//! makes the nullifiers and states too, from these as seeds.

mod hashes;

use std::cmp::Ordering;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quietmeter::operator::Operator;
use quietmeter_credit::{State, TicketId, WalletSecret, to_element};
use quietmeter_ledger_client::Deposit;
use quietmeter_protocol::api::PAYOUT_PATH;
use quietmeter_protocol::{
    Claim, DeploymentId, DepositCode, Element, Epoch, Head, Home, Money, Nullifier, RefundTicket,
    Spend,
};
use serde::{Deserialize, Serialize};

use crate::Mint;
use crate::mint::Signed;
pub(crate) use hashes::{Hashes, Unhashed};

#[derive(Clone)]
pub struct Lane {
    secret: Arc<WalletSecret>,
    ticket: TicketId,
    nullifier: Nullifier,
    balance: Money,
    home: Home,
    /// Every spend made of this ticket. Any one of them may be the one that is settled.
    offers: Vec<Offer>,
}

#[derive(Clone)]
struct Offer {
    /// As it was sent.
    claim: Claim,
    /// The seed of its state.
    sealed: Element,
    state: State,
    is_payout: bool,
    next: Nullifier,
}

#[derive(Clone, Copy)]
pub struct Terms {
    pub head: Head,
    pub reserve: Money,
    /// Also send half of what is left to a new lane.
    pub split: bool,
}

/// A lane as it is kept between runs.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptLane(Element, TicketId, Nullifier, Money);

impl From<KeptLane> for Lane {
    fn from(KeptLane(secret, ticket, nullifier, balance): KeptLane) -> Self {
        let secret = WalletSecret::from_bytes(secret.as_bytes()).expect("an element is in range");
        Self {
            secret: Arc::new(secret),
            ticket,
            nullifier,
            balance,
            home: Home::NONE,
            offers: Vec::new(),
        }
    }
}

pub struct Redeemed {
    pub charge: Money,
    /// The lane that a split opened.
    pub opened: Option<Lane>,
}

impl Lane {
    /// Makes `wallets` wallets, each with one lane that a real deposit has funded.
    pub async fn funded(operator: &Operator, wallets: usize, amount: Money) -> Result<Vec<Self>> {
        let (epoch, id) = (operator.ledger.head().await?.epoch, operator.cluster.deployment.id());
        let (lanes, deposits): (Vec<_>, Vec<_>) =
            (0..wallets).map(|_| Self::unfunded(&id, epoch, amount)).unzip();
        for outcome in operator.ledger.deposit_all(&deposits).await? {
            outcome?;
        }
        Ok(lanes)
    }

    /// A new wallet's lane, and the deposit that must be made before it is spent.
    pub(crate) fn unfunded(id: &DeploymentId, epoch: Epoch, amount: Money) -> (Self, Deposit) {
        let secret = WalletSecret::random();
        let ticket = secret.deposit_ticket(epoch, 0);
        let code = DepositCode::new(id, secret.commitment(ticket), epoch);
        (Self::new(Arc::new(secret), ticket, amount), Deposit { code, amount })
    }

    /// `None` if its ticket has been offered, and so may yet turn out to be spent.
    pub(crate) fn keep(&self) -> Option<KeptLane> {
        let secret = to_element(self.secret.expose_scalar());
        self.offers.is_empty().then_some(KeptLane(
            secret,
            self.ticket,
            self.nullifier,
            self.balance,
        ))
    }

    fn new(secret: Arc<WalletSecret>, ticket: TicketId, balance: Money) -> Self {
        Self {
            nullifier: secret.nullifier(ticket),
            secret,
            ticket,
            balance,
            home: Home::NONE,
            offers: Vec::new(),
        }
    }

    pub fn balance(&self) -> Money {
        self.balance
    }

    /// That of its ticket.
    pub fn home(&self) -> Home {
        self.home
    }

    /// Gives its tickets this home, unless the present one has been offered. A real note fixes it (N2).
    pub fn move_to(&mut self, home: Home) {
        if self.offers.is_empty() {
            self.home = home;
        }
    }

    /// For a ticket whose home has closed. A real wallet would cancel it, and pay with the next.
    pub(crate) fn leave_home(&mut self) {
        self.home = Home::NONE;
    }

    /// That of its ticket. With notes it is known only once the ticket has been offered.
    pub fn nullifier(&self) -> Nullifier {
        self.offers.last().map_or(self.nullifier, |offer| offer.claim.nullifier)
    }

    /// The first and last epoch in which this ticket was offered, if it has been.
    pub fn offered(&self) -> Option<(Epoch, Epoch)> {
        let epochs = self.offers.iter().map(|offer| offer.claim.epoch);
        epochs.clone().min().zip(epochs.max())
    }

    /// For a ticket of which no offer was accepted, and none can be any more.
    pub(crate) fn forget_offers(&mut self) {
        self.offers.clear();
    }

    /// Spends the current ticket on a `POST` of JSON. Until [`Self::redeem`], a further call proves
    /// the same ticket again.
    ///
    /// # Panics
    /// If the balance does not cover the reserve, which no real proof could show.
    pub fn spend(&mut self, mint: &Mint, terms: Terms, target: &str, body: &[u8]) -> Spend {
        let hashes = Hashes::of_all(&[self.unhashed()]).remove(0);
        let seeds = self.offer(mint, terms, hashes);
        self.prove(mint, seeds, &terms.head, target, body)
    }

    fn prove(&self, mint: &Mint, seeds: Claim, head: &Head, target: &str, body: &[u8]) -> Spend {
        mint.prove_all(&[mint.bind(seeds, head, target, body).at(self.home)]).remove(0)
    }

    /// The same under another `floor`.
    pub(crate) fn spend_from(
        &mut self,
        mint: &Mint,
        (terms, floor): (Terms, Epoch),
        target: &str,
        body: &[u8],
    ) -> Spend {
        let hashes = Hashes::of_all(&[self.unhashed()]).remove(0);
        let seeds = self.offer_from(mint, terms, floor, hashes);
        self.offers.last_mut().expect("it has just been made").is_payout = target == PAYOUT_PATH;
        self.prove(mint, seeds, &terms.head, target, body)
    }

    /// Proves the `claim` of one of this ticket's offers again, perhaps with another salt, epoch or floor.
    pub(crate) fn spend_again(
        &self,
        mint: &Mint,
        claim: Claim,
        head: &Head,
        target: &str,
        body: &[u8],
    ) -> Spend {
        let offer = self.offers.iter().find(|offer| offer.claim.state == claim.state);
        let state = offer.expect("the lane has made that offer").sealed;
        self.prove(mint, Claim { nullifier: self.nullifier, state, ..claim }, head, target, body)
    }

    pub(crate) fn unhashed(&self) -> Unhashed {
        Unhashed::new(&self.secret, self.ticket)
    }

    /// What the mint is to prove for such a spend, from the hashes of [`Self::unhashed`]. It is in the generation of its
    /// epoch: with forged proofs, a lane needs no bridge.
    pub(crate) fn offer(&mut self, mint: &Mint, terms: Terms, hashes: Hashes) -> Claim {
        let (schedule, epoch) = (mint.schedule(), terms.head.epoch);
        let first = schedule.first_epoch(schedule.of(epoch)).expect("it has begun");
        self.offer_from(mint, terms, epoch.saturating_sub(1).max(first), hashes)
    }

    fn offer_from(&mut self, mint: &Mint, terms: Terms, floor: Epoch, hashes: Hashes) -> Claim {
        let Terms { head, reserve, split } = terms;
        let rest = self.balance.checked_sub(reserve).expect("the lane covers the reserve");
        let sent =
            Money::from_nanos(if split { rest.nanos() / 2 } else { 0 }).expect("at most half");
        let to = split.then(|| TicketId::random_lane(head.epoch));
        let state = State { left: rest.saturating_sub(sent), sent, to };
        let (salt, epoch) = (hashes.salt, head.epoch);
        let sealed = hashes.seal(&state);
        let seeds = Claim { nullifier: self.nullifier, salt, state: sealed, reserve, epoch, floor };
        self.offers.push(Offer {
            claim: mint.claim(&seeds),
            sealed,
            state,
            is_payout: false,
            next: hashes.next,
        });
        seeds
    }

    /// Checks a refund ticket as a wallet does (C11), and moves on to the next ticket.
    pub fn redeem(&mut self, mint: &Mint, ticket: &RefundTicket) -> Result<Redeemed> {
        self.redeem_signed(mint.check_all(std::slice::from_ref(ticket)).remove(0)?)
    }

    pub(crate) fn redeem_signed(&mut self, ticket: Signed) -> Result<Redeemed> {
        let Signed { refund, is_last, has_notes } = ticket;
        ensure!(refund.nullifier == self.nullifier(), "the ticket is for another nullifier");
        let offer = self.offers.iter().find(|Offer { claim, is_payout, .. }| {
            let may_be_returned = has_notes && *is_payout && refund.amount == claim.reserve;
            (claim.salt, claim.state) == (refund.salt, refund.state)
                && match refund.epoch.cmp(&claim.epoch) {
                    Ordering::Less => is_last,
                    Ordering::Equal => true,
                    Ordering::Greater => may_be_returned,
                }
        });
        let &Offer { state, claim: Claim { reserve, .. }, next, .. } =
            offer.context("the ticket matches no spend that was sent")?;
        let charge =
            reserve.checked_sub(refund.amount).context("the refund is above the reserve")?;
        let opened = state.to.map(|to| Self::new(self.secret.clone(), to, state.sent));
        let balance = state.left.checked_add(refund.amount).expect("within the earlier balance");
        self.ticket = self.ticket.next().context("the lane has used every ticket")?;
        (self.nullifier, self.balance, self.offers) = (next, balance, Vec::new());
        Ok(Redeemed { charge, opened })
    }
}
