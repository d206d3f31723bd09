//! What a wallet knows about one spend, and how that becomes the statement's values.

use quietmeter_credit::tree::Path;
use quietmeter_credit::{RefundPublicKey, State, TicketId, WalletSecret, public_inputs, schnorr};
use quietmeter_protocol::{Claim, Element, Epoch, Money, Refund, Salt, SchnorrTicket};

use crate::statement::{DepositValues, Kind, RefundValues, Values};

/// Everything that a proof depends on except the request. What is neither reserved nor sent stays
/// in the lane.
///
/// For a bridge, `floor` is the switch's epoch, `ticket` is the [gate](TicketId::gate) of
/// `deposit_ticket`, and `transferred` is signed with the previous generation's key.
#[derive(Clone)]
pub struct Witness {
    pub secret: WalletSecret,
    /// The ticket to spend.
    pub ticket: TicketId,
    /// The ticket that the leaf in `path` funds. If `ticket` has a deposit, this must be it (C12).
    pub deposit_ticket: TicketId,
    /// Any deposit of this secret, under the root that the spend will name.
    pub path: Path,
    /// The refund ticket of the previous ticket, unless `ticket` is its lane's first.
    pub carried: Option<SchnorrTicket>,
    /// The ticket whose spend sent money to `ticket`, with its refund ticket.
    pub transferred: Option<(TicketId, SchnorrTicket)>,
    /// A transfer that this spend makes.
    pub send: Option<(TicketId, Money)>,
    pub reserve: Money,
    pub epoch: Epoch,
    pub floor: Epoch,
}

/// Why a witness gives no proof. Nothing has been spent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    #[error("the path leads to a deposit that is not this wallet's for the ticket named")]
    ForeignDeposit,
    #[error("every ticket but a lane's first needs the previous one's refund ticket, and no other")]
    Carried,
    #[error("a refund ticket is not this deployment's, or not for the ticket named")]
    ForeignRefund,
    #[error("the transfer is addressed to another ticket")]
    MisaddressedTransfer,
    #[error("a ticket cannot send money to itself")]
    SendsToItself,
    #[error("the ticket holds less than the reserve and the transfer")]
    Insolvent,
    #[error("more than {} would be left in the lane: send some to another", Money::MAX)]
    TooMuchLeft,
    #[error("the ticket was born in epoch {born}, outside {floor} to {epoch}")]
    NotAlive { born: Epoch, floor: Epoch, epoch: Epoch },
    #[error("a bridge spends the gate of a deposit from before the switch, with a transfer to it")]
    NotAGate,
    #[error("more was sent to the gate than its deposit")]
    OverTheDeposit,
    #[error("{0}")]
    Plan(&'static str),
    #[error("the witness breaks the statement at: {0}")]
    Unsatisfied(String),
}

pub(crate) struct OpenedRefund {
    refund: Refund,
    pub state: State,
    pub values: RefundValues,
}

impl Witness {
    pub(crate) fn values(
        &self,
        kind: Kind,
        key: &RefundPublicKey,
        salt: Salt,
        digest: Element,
    ) -> Result<(Claim, Values), ProveError> {
        let Self { ref secret, ticket, ref path, reserve, epoch, floor, .. } = *self;
        if path.leaf().commitment != secret.commitment(self.deposit_ticket) {
            return Err(ProveError::ForeignDeposit);
        }
        let carried = match (ticket.previous(), &self.carried) {
            (Some(previous), Some(refund)) => {
                Some(OpenedRefund::new(secret, key, previous, refund)?)
            }
            (None, None) => None,
            _ => return Err(ProveError::Carried),
        };
        let transferred = self
            .transferred
            .map(|(source, refund)| OpenedRefund::new(secret, key, source, &refund));
        let transferred = transferred.transpose()?;
        if transferred.as_ref().is_some_and(|opened| opened.state.to != Some(ticket)) {
            return Err(ProveError::MisaddressedTransfer);
        }
        let born = carried.as_ref().map_or(ticket.opened(), |opened| opened.refund.epoch);
        if !(floor..=epoch).contains(&born) {
            return Err(ProveError::NotAlive { born, floor, epoch });
        }
        let numbered = match kind {
            Kind::Spend => ticket,
            Kind::Bridge => self.check_gate(transferred.as_ref()).map(|()| self.deposit_ticket)?,
        };

        let state = self.state()?;
        let (nullifier, sealed) = (secret.nullifier(ticket), secret.seal(ticket, salt, &state));
        let claim = Claim { nullifier, salt, state: sealed, reserve, epoch, floor };
        let values = Values {
            public: public_inputs(&claim, path.root(), digest),
            secret: secret.expose_scalar(),
            ticket: numbered.fields(),
            deposit: DepositValues {
                ticket: self.deposit_ticket.to_scalar(),
                amount: path.leaf().amount.nanos().into(),
                families: *path.families(),
            },
            carried: carried.map(|opened| opened.values).unwrap_or_default(),
            has_transfer: u64::from(transferred.is_some()).into(),
            source: self.transferred.map(|(source, _)| source.to_scalar()).unwrap_or_default(),
            transferred: transferred.map(|opened| opened.values).unwrap_or_default(),
            state: state.fields(),
        };
        Ok((claim, values))
    }

    /// K5 and K6.
    fn check_gate(&self, transferred: Option<&OpenedRefund>) -> Result<(), ProveError> {
        let is_gate = self.deposit_ticket.gate(self.floor) == Some(self.ticket);
        let sent = transferred.filter(|_| is_gate).ok_or(ProveError::NotAGate)?.state.sent;
        if sent <= self.path.leaf().amount { Ok(()) } else { Err(ProveError::OverTheDeposit) }
    }

    /// The state that balances this spend (C4).
    pub fn state(&self) -> Result<State, ProveError> {
        let open = |(spent, SchnorrTicket { refund, .. })| {
            self.secret.open(spent, refund.salt, refund.state).ok_or(ProveError::ForeignRefund)
        };
        let carried = self.ticket.previous().zip(self.carried).map(open).transpose()?;
        let transferred = self.transferred.map(open).transpose()?;
        let (to, sent) = self.send.unzip();
        if to == Some(self.ticket) {
            return Err(ProveError::SendsToItself);
        }
        let sent = sent.unwrap_or_default();
        let credits = [
            (self.deposit_ticket == self.ticket).then_some(self.path.leaf().amount),
            carried.map(|state| state.left),
            self.carried.map(|ticket| ticket.refund.amount),
            transferred.map(|state| state.sent),
        ];
        let credit: u64 = credits.into_iter().flatten().map(Money::nanos).sum();
        let left = credit.checked_sub(self.reserve.nanos() + sent.nanos());
        let left = Money::from_nanos(left.ok_or(ProveError::Insolvent)?);
        Ok(State { left: left.ok_or(ProveError::TooMuchLeft)?, sent, to })
    }
}

impl OpenedRefund {
    pub fn new(
        secret: &WalletSecret,
        key: &RefundPublicKey,
        ticket: TicketId,
        signed: &SchnorrTicket,
    ) -> Result<OpenedRefund, ProveError> {
        let refund = signed.refund;
        let opened = key
            .signature(signed)
            .filter(|_| refund.nullifier == secret.nullifier(ticket))
            .zip(secret.open(ticket, refund.salt, refund.state));
        let (signature, state) = opened.ok_or(ProveError::ForeignRefund)?;
        let values = RefundValues {
            state: state.fields(),
            terms: schnorr::terms(&refund),
            challenge: signature.challenge,
            response: signature.response,
        };
        Ok(Self { refund, state, values })
    }
}
