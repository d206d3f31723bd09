//! A wallet's secret, the one deployment that it is for, and the way there.

use quietmeter_credit::tree::Frontier;
use quietmeter_credit::{RefundPublicKey, State, TicketId, WalletSecret};
use quietmeter_protocol::{Deployment, DeploymentId, Epoch, RefundTicket};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{Error, Result};
use crate::files::{Files, Name};
use crate::route::Route;

/// Where the ledger stood when the wallet was made. None of its deposits can be older.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub epoch: Epoch,
    pub frontier: Frontier,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(with = "hex")]
    secret: [u8; 32],
    deployment: Deployment,
    route: Route,
    created: Mark,
}

impl Drop for Stored {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.secret);
    }
}

pub(crate) struct Identity {
    pub secret: WalletSecret,
    pub deployment: Deployment,
    pub id: DeploymentId,
    pub refund_key: RefundPublicKey,
    pub route: Route,
    pub created: Mark,
}

impl Identity {
    pub fn load(files: &Files) -> Result<Self> {
        let stored: Stored = files.read_json(Name::Wallet, &files.open(Name::Wallet)?)?;
        let damaged = |cause: String| files.damaged(Name::Wallet, cause);
        let deployment = stored.deployment.clone();
        deployment.check().map_err(|cause| damaged(cause.to_string()))?;
        Ok(Self {
            secret: WalletSecret::from_bytes(&stored.secret)
                .ok_or_else(|| damaged("its secret is out of range".into()))?,
            id: deployment.id(),
            refund_key: RefundPublicKey::from_bytes(&deployment.refund_key)
                .map_err(|cause| damaged(cause.to_string()))?,
            deployment,
            route: stored.route.clone(),
            created: stored.created.clone(),
        })
    }

    pub fn save(&self, files: &Files) -> Result<()> {
        let stored = Stored {
            secret: *self.secret.to_bytes(),
            deployment: self.deployment.clone(),
            route: self.route.clone(),
            created: self.created.clone(),
        };
        let json = Zeroizing::new(serde_json::to_vec(&stored).expect("it has no maps"));
        files.write(Name::Wallet, |_| json).map(drop)
    }

    /// The state in the refund ticket of `spent`, once the ticket is known to be that (C11).
    pub fn open(&self, spent: TicketId, ticket: &RefundTicket) -> Result<State> {
        let refund = &ticket.refund;
        if refund.nullifier != self.secret.nullifier(spent) {
            return Err(Error::BadTicket("it is for another spend"));
        }
        self.refund_key.verify(ticket).map_err(|_| Error::BadTicket("its signature is wrong"))?;
        let state = self.secret.open(spent, refund.salt, refund.state);
        state.ok_or(Error::BadTicket("its state is not this wallet's"))
    }
}
