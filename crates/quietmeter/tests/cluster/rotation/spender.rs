//! A client that makes real proofs of whatever it is told to, with none of a wallet's scruples.

use std::collections::HashMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::Response;
use quietmeter::fetch;
use quietmeter_circuit::{Prover, ProvingKey, Witness};
use quietmeter_credit::tree::{Leaf, MemoryTree, Path};
use quietmeter_credit::{Form, TicketId, WalletSecret};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::{
    Claim, Deployment, DepositCode, Element, Epoch, Generation, Height, Money, Proof, RefundReply,
    RefundTicket, Scheme, Spend, Statement, api, request_digest,
};

use super::common;

pub type Key = (Generation, Statement);

/// It makes all of its cluster's deposits, and so knows the tree.
pub struct Spender {
    pub secret: WalletSecret,
    pub deployment: Deployment,
    tree: MemoryTree,
    pub height: Height,
    deposits: Vec<TicketId>,
    provers: HashMap<Key, Prover>,
}

/// A request that has been paid for.
#[derive(Clone)]
pub struct Offer {
    pub target: &'static str,
    pub body: String,
    pub spend: Spend,
}

pub fn dollars(amount: &str) -> Money {
    amount.parse().expect("it is an amount")
}

impl Spender {
    pub fn new(testbed: &Testbed) -> Self {
        let (secret, deployment) =
            (WalletSecret::random(), testbed.operator.cluster.deployment.clone());
        let (tree, height, deposits, provers) = Default::default();
        Self { secret, deployment, tree, height, deposits, provers }
    }

    pub async fn fetch_key(&mut self, gateway: &str, key: Key) -> Result<()> {
        let bytes = fetch::get(&format!("{gateway}{}", api::key_path(key.0, key.1))).await?;
        self.provers.insert(key, Prover::new(ProvingKey::from_bytes(bytes.body())?));
        Ok(())
    }

    /// Funds a new lane that was opened in `opened`.
    pub async fn deposit(
        &mut self,
        testbed: &Testbed,
        opened: Epoch,
        amount: &str,
    ) -> Result<TicketId> {
        let ticket = TicketId::random_lane(opened);
        let form = Form::of(opened, (self.deployment.scheme() == Scheme::Notes).then_some(0));
        let leaf =
            Leaf { commitment: self.secret.commitment_in(form, ticket), amount: dollars(amount) };
        let code = DepositCode::new(&self.deployment.id(), leaf.commitment, opened);
        testbed.operator.deposit(code, leaf.amount).await?;
        self.tree.append(&leaf)?;
        self.deposits.push(ticket);
        self.height = testbed.head().await?.height;
        Ok(ticket)
    }

    /// As [`Self::deposit`], on a cluster whose gateways all follow the ledger.
    pub async fn deposit_everywhere(
        &mut self,
        testbed: &Testbed,
        opened: Epoch,
        amount: &str,
    ) -> Result<TicketId> {
        let ticket = self.deposit(testbed, opened, amount).await?;
        common::until_gateways_are_current(testbed).await.map(|()| ticket)
    }

    /// That of the leaf which funds `deposit`.
    pub fn path(&self, deposit: TicketId) -> Path {
        let index = self.deposits.iter().position(|it| *it == deposit).expect("it was funded");
        self.tree.path(index as u64).expect("it is in the tree")
    }

    pub fn digest(&self, target: &str, body: &str) -> Element {
        let headers: [&[u8]; 3] = [b"application/json", b"", b""];
        request_digest(&self.deployment.id(), "POST", target, headers, body.as_bytes())
    }

    /// For `ticket`, under the leaf that funds `deposit`, with no refund tickets and a reserve of $0.01.
    pub fn witness(
        &self,
        ticket: TicketId,
        deposit: TicketId,
        floor: Epoch,
        epoch: Epoch,
    ) -> Witness {
        Witness {
            secret: self.secret.clone(),
            ticket,
            deposit_ticket: deposit,
            path: self.path(deposit),
            carried: None,
            transferred: None,
            send: None,
            reserve: dollars("0.01"),
            epoch,
            floor,
        }
    }

    /// Proves `witness` with `key`, to be filed under the epoch `filed`.
    pub fn offer(
        &self,
        key: Key,
        witness: &Witness,
        target: &'static str,
        filed: Epoch,
    ) -> Result<Offer> {
        let body = if target == CHAT { chat("hello") } else { String::new() };
        self.offer_body(key, witness, target, body, filed)
    }

    pub fn offer_body(
        &self,
        key: Key,
        witness: &Witness,
        target: &'static str,
        body: String,
        filed: Epoch,
    ) -> Result<Offer> {
        let (claim, proof) = self.provers[&key].prove(witness, self.digest(target, &body))?;
        Ok(Offer {
            target,
            body,
            spend: Spend {
                height: self.height,
                claim: Claim { epoch: filed, ..claim },
                proof: Proof::Groth16(proof),
            },
        })
    }

    /// What the next ticket of `ticket`'s lane holds, by its refund ticket.
    pub fn kept(
        &self,
        ticket: TicketId,
        RefundTicket { refund, .. }: &RefundTicket,
    ) -> Result<u64> {
        let state =
            self.secret.open(ticket, refund.salt, refund.state).context("it does not open")?;
        Ok(state.left.nanos() + refund.amount.nanos())
    }
}

/// The first reply that does not say to try again.
pub async fn final_answer(
    ask: impl AsyncFn() -> Result<Response<Bytes>>,
) -> Result<Response<Bytes>> {
    eventually("a final answer", async || {
        let reply = ask().await?;
        Ok((!fetch::refusal(&reply).is_some_and(api::Code::retryable)).then_some(reply))
    })
    .await
}

impl Offer {
    pub async fn once(&self, gateway: &str) -> Result<Response<Bytes>> {
        fetch::pay(&format!("{gateway}{}", self.target), &self.spend, &self.body).await
    }

    /// Sends it until it is not told to try again.
    pub async fn to(&self, gateway: &str) -> Result<Response<Bytes>> {
        final_answer(async || self.once(gateway).await).await
    }

    /// The refund ticket, if `gateway` serves this offer.
    pub async fn served(&self, gateway: &str) -> Result<RefundTicket> {
        let reply = self.to(gateway).await?;
        anyhow::ensure!(reply.status().is_success(), "it was refused: {:?}", reply.body());
        // That of a spend which sends notes is too long for a header.
        let in_body = serde_json::from_slice::<RefundReply>(reply.body());
        in_body.map(|it| it.refund_ticket).or_else(|_| fetch::ticket(&reply))
    }
}
