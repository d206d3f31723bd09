//! What a wallet knows about a deposit, and how that becomes a tree statement's values.

use quietmeter_credit::tree::Path;
use quietmeter_credit::{Form, Membership, RefundPublicKey, TicketId, WalletSecret};
use quietmeter_protocol::{Epoch, Money, SchnorrTicket};

use super::statement::{Inputs, Values};
use crate::ProveError;
use crate::statement::DepositValues;
use crate::witness::OpenedRefund;

/// A deposit of this generation or an earlier one, under the root that spends will name.
#[derive(Clone)]
pub enum Standing {
    /// For the spends of notes.
    Member {
        /// The wallet's.
        secret: WalletSecret,
        /// The one that the leaf in `path` funds.
        ticket: TicketId,
        /// Of any deposit of this secret.
        path: Path,
    },
    /// The same for the holder of an allowance (N18).
    Granted {
        /// That of the leaf in `path`.
        membership: Membership,
        /// Of a deposit with a stub.
        path: Path,
    },
    /// For a deposit's first spend.
    Deposit {
        /// The wallet's.
        secret: WalletSecret,
        /// The one that enters, which the leaf in `path` funds.
        ticket: TicketId,
        /// Of that deposit.
        path: Path,
        /// That of the spend, but no later than its generation's last (K3).
        epoch: Epoch,
        /// That of the spend.
        floor: Epoch,
    },
}

/// Credit of the generation before, at the gate of a deposit from before the switch (K5, K6).
#[derive(Clone)]
pub struct Crossing {
    /// The wallet's.
    pub secret: WalletSecret,
    /// The one that the leaf in `path` funds.
    pub deposit_ticket: TicketId,
    /// Of the deposit whose gate it is.
    pub path: Path,
    /// The generation's first epoch, which is the spend's floor.
    pub switch: Epoch,
    /// That of the spend, but no later than its generation's last (K3).
    pub epoch: Epoch,
    /// What was sent to the gate.
    pub sent: Money,
    /// After a generation of the first scheme: the ticket whose spend sent it, with its refund ticket.
    pub old: Option<(TicketId, SchnorrTicket)>,
}

impl Standing {
    pub(super) fn values(&self) -> Result<(Inputs, Values), ProveError> {
        match *self {
            Self::Member { ref secret, ticket, ref path } => {
                let inputs = Inputs::of_member(path.root(), secret.owner());
                Ok((inputs, own_leaf(inputs, secret, ticket, path)?))
            }
            Self::Granted { ref membership, ref path } => {
                if path.leaf().commitment != membership.commitment() {
                    return Err(ProveError::ForeignDeposit);
                }
                let inputs = Inputs::of_member(path.root(), membership.owner());
                Ok((inputs, leaf(inputs, Form::Stubbed, membership, path)))
            }
            Self::Deposit { ref secret, ticket, ref path, epoch, floor } => {
                if !(floor..=epoch).contains(&ticket.opened()) {
                    return Err(ProveError::NotAlive { born: ticket.opened(), floor, epoch });
                }
                let (name, credit) = (secret.nullifier(ticket).0, path.leaf().amount);
                let member = Inputs::of_member(path.root(), secret.owner());
                let inputs = Inputs { epoch, floor, name, credit, ..member };
                Ok((inputs, own_leaf(inputs, secret, ticket, path)?))
            }
        }
    }
}

impl Crossing {
    /// `previous` is the refund key of the generation before, if that had the first scheme.
    pub(super) fn values(
        &self,
        previous: Option<&RefundPublicKey>,
    ) -> Result<(Inputs, Values), ProveError> {
        let Self { ref secret, deposit_ticket, ref path, switch, epoch, sent, old } = *self;
        let gate = deposit_ticket.gate(switch).ok_or(ProveError::NotAGate)?;
        if sent > path.leaf().amount {
            return Err(ProveError::OverTheDeposit);
        }
        let member = Inputs::of_member(path.root(), secret.owner());
        let name = secret.nullifier(gate).0;
        let inputs = Inputs { epoch, floor: switch, name, credit: sent, ..member };
        let mut values = own_leaf(inputs, secret, deposit_ticket, path)?;
        if let Some(key) = previous {
            let (source, ticket) = old.ok_or(ProveError::NotAGate)?;
            let opened = OpenedRefund::new(secret, key, source, &ticket)?;
            if (opened.state.to, opened.state.sent) != (Some(gate), sent) {
                return Err(ProveError::MisaddressedTransfer);
            }
            (values.source, values.transferred) = (source.to_scalar(), opened.values);
        }
        Ok((inputs, values))
    }
}

fn own_leaf(
    inputs: Inputs,
    secret: &WalletSecret,
    ticket: TicketId,
    path: &Path,
) -> Result<Values, ProveError> {
    let form = secret.form_of(path.leaf().commitment, ticket).ok_or(ProveError::ForeignDeposit)?;
    let mut values = leaf(inputs, form, &secret.membership(ticket), path);
    (values.secret, values.ticket) = (secret.expose_scalar(), ticket.fields());
    values.deposit.ticket = ticket.to_scalar();
    Ok(values)
}

fn leaf(inputs: Inputs, form: Form, membership: &Membership, path: &Path) -> Values {
    let (amount, families) = (path.leaf().amount.nanos().into(), *path.families());
    Values {
        inputs: inputs.to_scalars(),
        is_stubbed: u64::from(form == Form::Stubbed).into(),
        membership: membership.expose_scalars(),
        deposit: DepositValues { amount, families, ..DepositValues::default() },
        ..Values::default()
    }
}
