//! The chain of notices that announces each generation's keys, and the switches to them (K1).
//!
//! Notice 0 is signed by the head key, and names an offline key. That key signs notice `g`, which has
//! the public keys of generation `g`. The ledger then signs switch `g`, which gives that generation's
//! first epoch. Both lists only grow.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::wire::{from_base64, to_base64};
use crate::{
    DecodeError, Deployment, Document, Epoch, Generation, HeadKey, Schedule, Scheme, Statement,
};

/// What the setup of one statement made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    #[serde(with = "hex")]
    pub proving_key_sha256: [u8; 32],
}

impl Setup {
    /// Whether `proving_key` is this setup's.
    pub fn made(&self, proving_key: &[u8]) -> bool {
        Sha256::digest(proving_key)[..] == self.proving_key_sha256
    }
}

/// The public keys of a generation after 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// It says what the refund key and the setups mean. The default is left out, since a notice that is
    /// made again from the same secrets must have the same bytes, or wallets would take it for a fork.
    #[serde(default, skip_serializing_if = "Scheme::is_default")]
    pub scheme: Scheme,
    /// The key that signs refund tickets.
    #[serde(with = "hex")]
    pub refund_key: [u8; 32],
    /// The Ed25519 key that signs vouchers.
    #[serde(with = "hex")]
    pub voucher_key: [u8; 32],
    pub spend: Setup,
    /// From the generation before, whose refund key is a constant in it.
    pub bridge: Setup,
}

/// Notice 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Charter {
    number: Generation,
    #[serde(with = "hex")]
    notice_key: [u8; 32],
    #[serde(with = "hex")]
    voucher_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Announcement {
    number: Generation,
    /// The hash of the notice before.
    #[serde(with = "hex")]
    previous: [u8; 32],
    #[serde(flatten)]
    keys: Keys,
}

#[derive(Serialize, Deserialize)]
struct Switch {
    generation: Generation,
    epoch: Epoch,
    /// The hash of that generation's notice.
    #[serde(with = "hex")]
    notice: [u8; 32],
}

/// Two chains that no honest provider could both have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fork {
    #[error("there are two different notices with the number {0}")]
    Notice(Generation),
    #[error("there are two different switches to generation {0}")]
    Switch(Generation),
}

/// How long a chain's two lists are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    notices: usize,
    switches: usize,
}

impl Extent {
    /// Whether a chain of this extent has anything that one of the `other` lacks.
    pub fn exceeds(self, other: Self) -> bool {
        self.notices > other.notices || self.switches > other.switches
    }
}

/// A chain as it is stored and sent: signed documents in base64url, unchecked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    notices: Vec<String>,
    switches: Vec<String>,
}

impl Chain {
    pub fn extent(&self) -> Extent {
        Extent { notices: self.notices.len(), switches: self.switches.len() }
    }

    /// Whether any generation after 0 has been given a first epoch.
    pub fn has_switched(&self) -> bool {
        !self.switches.is_empty()
    }

    /// What the notice of a generation after 0 names. It is for a chain that was checked before it was stored.
    pub fn scheme(&self, generation: Generation) -> Option<Scheme> {
        #[derive(Deserialize)]
        struct Named {
            #[serde(default)]
            scheme: Scheme,
        }
        let signed = from_base64(self.notices.get(generation as usize)?.as_bytes()).ok()?;
        let named: Named = serde_json::from_slice(Document::parts(&signed).ok()?.0).ok()?;
        (generation > 0).then_some(named.scheme)
    }

    /// All that either has.
    pub fn merged(&self, other: &Self) -> Result<Self, Fork> {
        let longer = |one: &[String], other: &[String]| match one
            .iter()
            .zip(other)
            .position(|(one, other)| one != other)
        {
            Some(at) => Err(at as Generation),
            None => Ok(if one.len() < other.len() { other } else { one }.to_vec()),
        };
        Ok(Self {
            notices: longer(&self.notices, &other.notices).map_err(Fork::Notice)?,
            switches: longer(&self.switches, &other.switches).map_err(|at| Fork::Switch(at + 1))?,
        })
    }

    /// Checks every signature, number and link.
    pub fn verify(&self, deployment: &Deployment) -> Result<Notices, DecodeError> {
        let mut checked = Notices::default();
        for notice in &self.notices {
            checked = checked.with_notice(deployment, &from_base64(notice.as_bytes())?)?;
        }
        for switch in &self.switches {
            checked = checked.with_switch(deployment, &from_base64(switch.as_bytes())?)?;
        }
        Ok(checked)
    }
}

/// A chain that has been checked against its deployment. The default is the empty one, which a
/// deployment has until it is provisioned by a release that knows generations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notices {
    chain: Chain,
    charter: Option<Charter>,
    /// From generation 1 on.
    keys: Vec<Keys>,
    /// Of each notice.
    hashes: Vec<[u8; 32]>,
    schedule: Schedule,
}

impl Notices {
    /// No chain announces a later generation.
    pub const MOST_GENERATIONS: Generation = 250;
    /// No chain is longer.
    pub const MAX_BYTES: usize = 4 << 20;

    /// Reads what [`Self::to_bytes`] made.
    pub fn verify(bytes: &[u8], deployment: &Deployment) -> Result<Self, DecodeError> {
        let chain = serde_json::from_slice::<Chain>(bytes);
        chain.map_err(|_| DecodeError::Range("chain of notices"))?.verify(deployment)
    }

    /// The JSON that gateways and relays serve. One chain always gives the same bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        json(&self.chain)
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// All that either has. Both must be of one deployment.
    pub fn merged(&self, other: &Self) -> Result<Self, Fork> {
        let chain = self.chain.merged(&other.chain)?;
        let announced = if self.hashes.len() < other.hashes.len() { other } else { self };
        let switched = if self.schedule.newest() < other.schedule.newest() { other } else { self };
        Ok(Self { chain, schedule: switched.schedule.clone(), ..announced.clone() })
    }

    /// The last generation whose keys are known.
    pub fn announced(&self) -> Generation {
        self.keys.len() as Generation
    }

    /// `None` for generation 0, whose keys are the deployment's, and for one that is not announced.
    pub fn keys(&self, generation: Generation) -> Option<&Keys> {
        self.keys.get(generation.checked_sub(1)? as usize)
    }

    /// The key that signs the refund tickets of any announced generation, or of generation 0.
    pub fn refund_key(&self, deployment: &Deployment, generation: Generation) -> Option<[u8; 32]> {
        match generation {
            0 => Some(deployment.refund_key),
            _ => self.keys(generation).map(|keys| keys.refund_key),
        }
    }

    /// Likewise for its scheme.
    pub fn scheme(&self, deployment: &Deployment, generation: Generation) -> Option<Scheme> {
        match generation {
            0 => Some(deployment.scheme()),
            _ => self.keys(generation).map(|keys| keys.scheme),
        }
    }

    /// N17: the first epoch of the first generation of notes, once that has one.
    pub fn notes_since(&self, deployment: &Deployment) -> Option<Epoch> {
        let has_notes = |it: &Generation| self.scheme(deployment, *it) == Some(Scheme::Notes);
        self.schedule.first_epoch((0..=self.announced()).find(has_notes)?)
    }

    /// The key that signs the vouchers of a generation, though the empty chain has none.
    pub fn voucher_key(&self, generation: Generation) -> Option<[u8; 32]> {
        match generation {
            0 => self.charter.as_ref().map(|charter| charter.voucher_key),
            _ => self.keys(generation).map(|keys| keys.voucher_key),
        }
    }

    /// What the setup of a generation's statement made.
    pub fn setup(
        &self,
        deployment: &Deployment,
        generation: Generation,
        statement: Statement,
    ) -> Option<Setup> {
        match statement {
            Statement::Spend if generation == 0 => Some(Setup {
                verifying_key: deployment.verifying_key.clone(),
                proving_key_sha256: deployment.proving_key_sha256,
            }),
            Statement::Spend => self.keys(generation).map(|keys| keys.spend.clone()),
            Statement::Bridge => self.keys(generation).map(|keys| keys.bridge.clone()),
        }
    }

    /// A chain of notice 0 alone. `voucher_key` is that of generation 0.
    pub fn begin(
        deployment: &Deployment,
        head_key: &HeadKey,
        notice_key: [u8; 32],
        voucher_key: [u8; 32],
    ) -> Result<Self, DecodeError> {
        let charter = json(&Charter { number: 0, notice_key, voucher_key });
        let signed = Document::Notice.sign(head_key, &deployment.id(), &charter);
        Self::default().with_notice(deployment, &signed)
    }

    /// With a notice of the next generation's keys.
    pub fn announce(
        self,
        deployment: &Deployment,
        notice_key: &HeadKey,
        keys: Keys,
    ) -> Result<Self, DecodeError> {
        let previous = *self.hashes.last().ok_or(DecodeError::Range("first notice"))?;
        let notice = json(&Announcement { number: self.announced() + 1, previous, keys });
        self.with_notice(deployment, &Document::Notice.sign(notice_key, &deployment.id(), &notice))
    }

    /// With a switch in `epoch` to the first announced generation that has none.
    pub fn switch(
        self,
        deployment: &Deployment,
        head_key: &HeadKey,
        epoch: Epoch,
    ) -> Result<Self, DecodeError> {
        let generation = self.schedule.newest() + 1;
        let notice = *self.hashes.get(generation as usize).ok_or(DecodeError::Range("switch"))?;
        let switch = json(&Switch { generation, epoch, notice });
        self.with_switch(deployment, &Document::Switch.sign(head_key, &deployment.id(), &switch))
    }

    fn with_notice(mut self, deployment: &Deployment, signed: &[u8]) -> Result<Self, DecodeError> {
        let is_sound = match &self.charter {
            None => {
                let charter: Charter =
                    open(Document::Notice, signed, deployment, &deployment.head_key)?;
                self.charter.insert(charter).number == 0
            }
            Some(charter) => {
                let Announcement { number, previous, keys } =
                    open(Document::Notice, signed, deployment, &charter.notice_key)?;
                // Two generations with one key would each honour the other's refund tickets.
                let is_new = (0..=self.announced())
                    .all(|earlier| self.refund_key(deployment, earlier) != Some(keys.refund_key));
                self.keys.push(keys);
                let is_next = number == self.announced() && Some(&previous) == self.hashes.last();
                is_new && is_next && number <= Self::MOST_GENERATIONS
            }
        };
        self.hashes.push(Sha256::digest(signed).into());
        self.chain.notices.push(to_base64(signed));
        is_sound.then_some(self).ok_or(DecodeError::Range("notice"))
    }

    fn with_switch(mut self, deployment: &Deployment, signed: &[u8]) -> Result<Self, DecodeError> {
        let Switch { generation, epoch, notice } =
            open(Document::Switch, signed, deployment, &deployment.head_key)?;
        let is_next = generation == self.schedule.newest() + 1
            && self.hashes.get(generation as usize) == Some(&notice);
        let schedule = self.schedule.then(epoch).filter(|_| is_next);
        self.schedule = schedule.ok_or(DecodeError::Range("switch"))?;
        self.chain.switches.push(to_base64(signed));
        Ok(self)
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a notice is plain data")
}

/// Fields that this release does not know are skipped.
fn open<T: DeserializeOwned>(
    kind: Document,
    signed: &[u8],
    deployment: &Deployment,
    key: &[u8; 32],
) -> Result<T, DecodeError> {
    let content = kind.verify(signed, &deployment.id(), key)?;
    serde_json::from_slice(content).map_err(|_| DecodeError::Range("content"))
}
