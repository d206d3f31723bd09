//! What a [`Spender`] does in generations of notes.

use anyhow::{Context, Result};
use quietmeter::fetch;
use quietmeter_credit::TicketId;
use quietmeter_lab::{CHAT, chat};
use quietmeter_notes::{
    Account, Address, Crossing, CrossingProver, Draft, Entry, Funds, Homes, Lead, Note, Plan,
    Prover, Scene, Send, Settled, Standing, Transfer, TreeProof, Use,
};
use quietmeter_protocol::api::{NOTICES_PATH, key_path};
use quietmeter_protocol::{Epoch, Generation, Home, Notices, RefundTicket, Statement};
use quietmeter_scheme::PublicKeys;

use super::spender::{Offer, Spender, dollars};

/// One generation's keys, as a gateway publishes them.
pub struct Keys {
    pub public: PublicKeys,
    spends: Prover,
    gates: Option<CrossingProver>,
}

/// A spend's floor, the epoch that its proof names, and the one that it is filed under.
pub type When = [Epoch; 3];

/// A spend that lacks only its request.
pub struct Intent<'a> {
    pub plan: Plan,
    tree: TreeProof,
    keys: &'a Keys,
    spender: &'a Spender,
}

impl Keys {
    pub async fn fetch(spender: &Spender, gateway: &str, generation: Generation) -> Result<Self> {
        let get = async |path: &str| fetch::get(&format!("{gateway}{path}")).await;
        let notices = Notices::verify(get(NOTICES_PATH).await?.body(), &spender.deployment)?;
        let public = PublicKeys::of(&spender.deployment, &notices, generation)
            .context("it is not announced")?;
        let key = async |statement| get(&key_path(generation, statement)).await;
        let spends = public.note_prover(key(Statement::Spend).await?.body())?;
        let gates = match generation {
            0 => None,
            _ => Some(public.crossing_prover(key(Statement::Bridge).await?.body())?),
        };
        Ok(Self { public, spends, gates })
    }
}

impl Spender {
    /// The first spend of a deposit.
    pub fn enter<'a>(&'a self, keys: &'a Keys, ticket: TicketId, when: When) -> Result<Intent<'a>> {
        let (secret, path, [floor, epoch, _]) = (self.secret.clone(), self.path(ticket), when);
        let funds = Funds::Entry(Entry::deposit(&secret, ticket, path.leaf().amount));
        let standing = Standing::Deposit { secret, ticket, path, epoch, floor };
        Ok(self.intent(keys, funds, keys.spends.prove_tree(&standing)?, when))
    }

    /// The spend of a note, under the leaf that funds the ticket `deposit`.
    pub fn show<'a>(
        &'a self,
        keys: &'a Keys,
        note: &Note,
        deposit: TicketId,
        when: When,
    ) -> Result<Intent<'a>> {
        let (secret, path) = (self.secret.clone(), self.path(deposit));
        let tree = keys.spends.prove_tree(&Standing::Member { secret, ticket: deposit, path })?;
        Ok(self.intent(keys, Funds::Note(note.clone()), tree, when))
    }

    /// The spend of a deposit's gate.
    pub fn cross<'a>(
        &'a self,
        keys: &'a Keys,
        deposit_ticket: TicketId,
        transfer: &Transfer,
        switch: Epoch,
    ) -> Result<Intent<'a>> {
        let (secret, path, sent) =
            (self.secret.clone(), self.path(deposit_ticket), transfer.amount());
        let funds = Funds::Entry(Entry::gate(&secret, transfer.to(), sent));
        let crossing =
            Crossing { secret, deposit_ticket, path, switch, epoch: switch, sent, old: None };
        let tree = keys.gates.as_ref().context("it has no gates")?.prove_tree(&crossing)?;
        Ok(self.intent(keys, funds, tree, [switch; 3]).taking(transfer))
    }

    /// It reserves $0.01.
    fn intent<'a>(
        &'a self,
        keys: &'a Keys,
        funds: Funds,
        tree: TreeProof,
        when: When,
    ) -> Intent<'a> {
        let ([floor, named, epoch], (incoming, send, payout)) = (when, Default::default());
        let (scene, reserve) =
            (Scene { epoch, named, floor, height: self.height }, dollars("0.01"));
        let plan = Plan { funds, incoming, send, next_home: Home::NONE, reserve, payout, scene };
        Intent { plan, tree, keys, spender: self }
    }

    pub fn account(&self) -> Account {
        Account::of(&self.secret, &self.deployment.id())
    }
}

impl Intent<'_> {
    pub fn taking(mut self, transfer: &Transfer) -> Self {
        self.plan.incoming = Some(transfer.clone());
        self
    }

    /// `to` is a deposit's ticket or a gate.
    pub fn sending(&mut self, amount: &str, to: TicketId) -> &Self {
        let to = Address::of_entry(&self.spender.secret, to);
        let lead = Lead::Mark { purpose: Use::SamePurse, label: [0; 15] };
        self.plan.send = Some(Send::Transfer { amount: dollars(amount), to, lead });
        self
    }

    /// Each has another salt and state.
    pub fn draft(&self) -> Result<Draft> {
        Ok(self.keys.spends.draft(&self.spender.account(), &self.plan, Some(&self.tree))?)
    }

    pub fn offer(&self, target: &'static str) -> Result<Offer> {
        self.offer_body(target, if target == CHAT { chat("hello") } else { String::new() })
    }

    pub fn offer_body(&self, target: &'static str, body: String) -> Result<Offer> {
        let spend = self.draft()?.finish(self.spender.digest(target, &body));
        Ok(Offer { target, body, spend })
    }

    /// Fails unless this generation's key has signed it.
    pub fn read(&self, signed: &RefundTicket) -> Result<Settled> {
        let (keys, ticket) = (self.keys.public.notes()?, self.plan.funds.ticket());
        let nullifier = signed.refund.nullifier;
        Ok(self.spender.account().settle(&keys, ticket, nullifier, signed, &Homes::default())?)
    }

    pub async fn served(&self, target: &'static str, gateway: &str) -> Result<Settled> {
        self.read(&self.offer(target)?.served(gateway).await?)
    }
}
