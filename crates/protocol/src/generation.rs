//! Generations of the refund key: which one a spend belongs to, and what its proof names (K3).

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Claim, Deployment, Epoch};

/// The number of a refund key. The deployment names that of generation 0, and notices the others.
pub type Generation = u32;

/// How a generation's spends are proved, and its refunds signed. `quietmeter-scheme` has each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    /// That of a notice which names none.
    #[default]
    Groth16,
    /// A spend shows a keyed signature, and a proof against the tree that serves many spends.
    Notes,
    /// A later release's. It is announced a generation ahead, so its notice must spoil no chain.
    #[serde(other)]
    Unknown,
}

impl Scheme {
    /// Whether it is the one that stored forms leave out.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// What a proof shows. Each generation has its own keys for each, but generation 0 has no bridge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statement {
    /// C1 to C6.
    Spend,
    /// K6: credit of the generation before has been sent to a deposit's gate.
    Bridge,
}

/// The key under which gateways file the records of the generation that has this `seed`.
pub fn store_key(seed: &[u8; 32]) -> [u8; 32] {
    Sha256::new_with_prefix(b"quietmeter store key").chain_update(seed).finalize().into()
}

/// The seed of the Ed25519 key that signs the vouchers of the generation that has this `seed`.
pub fn voucher_seed(seed: &[u8; 32]) -> [u8; 32] {
    Sha256::new_with_prefix(b"quietmeter voucher key").chain_update(seed).finalize().into()
}

/// The first epoch of each generation after 0, ascending. The last may be still to come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule(Vec<Epoch>);

impl Schedule {
    /// With one more switch, unless `epoch` would leave the generation before it no epoch at all.
    pub fn then(mut self, epoch: Epoch) -> Option<Self> {
        let is_later = epoch > self.0.last().copied().unwrap_or(1);
        self.0.push(epoch);
        is_later.then_some(self)
    }

    /// The last generation that has a first epoch, whether or not that has begun.
    pub fn newest(&self) -> Generation {
        self.0.len() as Generation
    }

    /// The generation that is current in `epoch`. A spend belongs to that of its floor, and a lane to
    /// that of the epoch in which it was opened.
    pub fn of(&self, epoch: Epoch) -> Generation {
        self.0.partition_point(|first| *first <= epoch) as Generation
    }

    /// Whether a switch may be less than an hour old in `epoch`, so that wallets' running calls can hold up their crossings.
    pub fn has_just_switched(&self, deployment: &Deployment, epoch: Epoch) -> bool {
        let epochs =
            Epoch::try_from(3_600_000u64.div_ceil(deployment.epoch_ms)).unwrap_or(Epoch::MAX);
        self.of(epoch.saturating_sub(epochs)) < self.of(epoch)
    }

    /// That of generation 0 is 0, which is the lowest floor.
    pub fn first_epoch(&self, generation: Generation) -> Option<Epoch> {
        generation.checked_sub(1).map_or(Some(0), |before| self.0.get(before as usize).copied())
    }

    /// `None` for a generation to which no end has been set.
    pub fn last_epoch(&self, generation: Generation) -> Option<Epoch> {
        self.0.get(generation as usize).map(|next| next - 1)
    }

    /// The epoch in the proof and the refund ticket of a spend that is filed under `epoch`. It stops at
    /// the generation's last, so no ticket is born in two generations.
    pub fn named(&self, generation: Generation, epoch: Epoch) -> Epoch {
        self.last_epoch(generation).map_or(epoch, |last| epoch.min(last))
    }

    /// The claim that a spend's proof is about, given the one that it is sent and filed with.
    pub fn as_proved(&self, claim: &Claim) -> Claim {
        Claim { epoch: self.named(self.of(claim.floor), claim.epoch), ..*claim }
    }

    /// The floors on offer to a generation's spends in `epoch`, highest first, perhaps with repeats.
    /// There are none before it begins, or once its credit has run out.
    pub fn floors(
        &self,
        deployment: &Deployment,
        generation: Generation,
        epoch: Epoch,
    ) -> impl Iterator<Item = Epoch> {
        let (first, last) = (self.first_epoch(generation), self.named(generation, epoch));
        let raised = deployment.floors(epoch).filter_map(move |floor| Some(floor.max(first?)));
        raised.filter(move |floor| *floor <= last)
    }

    /// The floor of every spend that crosses into `generation` in `epoch`, while that bridge is open.
    pub fn bridge_floor(
        &self,
        deployment: &Deployment,
        generation: Generation,
        epoch: Epoch,
    ) -> Option<Epoch> {
        let first = self.first_epoch(generation).filter(|_| generation > 0)?;
        (epoch.checked_sub(first)? <= deployment.lifetime()).then_some(first)
    }
}
