//! What an allowance's holder has in place of the secret (L1), and the file that brings it.

use quietmeter_credit::tree::Tracker;
use quietmeter_credit::{Membership, TicketId, WalletSecret};
use quietmeter_notes::Account;
use quietmeter_protocol::notes::Stream;
use quietmeter_protocol::{DeploymentId, Epoch};
use quietmeter_wallet_core::deposits::Mark;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::envelope::{self, Flaw, Owner};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::net::route::Setup;

const KIND: &str = "allowance";

/// Whoever has this can spend one allowance, and link its calls. Any number of workers may share it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Allowance {
    /// What its owner calls it.
    pub number: u32,
    pub(crate) deployment: DeploymentId,
    /// How the owner reaches the deployment, as in a [`Setup`].
    pub(crate) urls: Vec<String>,
    pub(crate) relays: Vec<String>,
    pub(crate) direct: bool,
    pub(crate) holding: Holding,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Holding {
    #[serde(with = "hex")]
    key: [u8; 32],
    #[serde(with = "hex")]
    membership: [u8; 64],
    /// The path of the one deposit that the membership opens, as it was in `epoch`.
    tracker: Tracker,
    epoch: Epoch,
}

impl Allowance {
    /// No such file is longer.
    pub const MAX_BYTES: usize = 1 << 16;

    /// Its file, which is text.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let json = Zeroizing::new(serde_json::to_vec(self).expect("it has no maps"));
        envelope::wrap(KIND, &Owner::of(&self.holding.stand_in()), &json)
    }

    /// Reads that file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let read = match Some(bytes)
            .filter(|it| it.len() <= Self::MAX_BYTES)
            .map(|it| envelope::unwrap(KIND, it))
        {
            Some(Ok(contents)) => serde_json::from_slice::<Self>(&contents.body).ok(),
            Some(Err(Flaw::Version(_))) => {
                return Err(Error::Input("this allowance needs a later release".into()));
            }
            _ => None,
        };
        let cause = "this is not a whole file from `quietmeter wallet allow`. Ask its owner for another copy";
        read.filter(|it| it.holding.has_its_deposit()).ok_or_else(|| Error::Input(cause.into()))
    }

    /// The holder's `choices`, and the owner's where those are silent.
    pub(crate) fn setup(&self, choices: Setup) -> Setup {
        let has_a_way = choices.direct || !choices.relays.is_empty() || choices.socks5.is_some();
        Setup {
            deployment: Some(self.deployment),
            direct: choices.direct || self.direct && !has_a_way,
            relays: if has_a_way { choices.relays } else { self.relays.clone() },
            gateways: if choices.gateways.is_empty() {
                self.urls.clone()
            } else {
                choices.gateways
            },
            ..choices
        }
    }
}

impl Holding {
    pub fn new(
        account: &Account,
        membership: &Membership,
        tracker: &Tracker,
        epoch: Epoch,
    ) -> Self {
        let tracker = tracker.only(membership.commitment());
        Self { key: *account.key(), membership: *membership.to_bytes(), tracker, epoch }
    }

    fn has_its_deposit(&self) -> bool {
        let path = |it: Membership| self.tracker.path(it.commitment(), self.tracker.frontier());
        Membership::from_bytes(&self.membership).and_then(path).is_some()
    }

    pub fn membership(&self) -> Membership {
        Membership::from_bytes(&self.membership)
            .expect("it was checked, and its file has a checksum")
    }

    pub fn account(&self) -> Account {
        Account::from_parts(&self.key, &self.membership())
    }

    /// A secret with no money, by which the holder's files name their wallet.
    pub fn stand_in(&self) -> WalletSecret {
        let mut bytes: [u8; 32] = Stream::of("holder", &[&self.key]).bytes();
        bytes[31] = 0;
        WalletSecret::from_bytes(&bytes).expect("it is below the modulus")
    }

    pub fn created(&self) -> Mark {
        Mark { epoch: self.epoch, frontier: self.tracker.frontier().clone() }
    }

    /// A state that follows the deposit's path. No deposit has its ticket, so it brings no money.
    pub fn first_state(&self) -> State {
        let (mut state, ticket) =
            (State::new(&self.created()), TicketId::first(self.epoch, 0).next());
        state.deposits.tracker = self.tracker.clone();
        state
            .deposits
            .paths
            .push((self.membership().commitment(), ticket.expect("it was the first")));
        state
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.key.zeroize();
        self.membership.zeroize();
    }
}
