//! The text that a user hands to the operator's billing in order to be funded.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};

use crate::typed::without_blanks;
use crate::wire::{Reader, concat};
use crate::{Commitment, DecodeError, DeploymentId, Epoch};

const VERSION: u8 = 1;
const BYTES: usize = 41;
const PREFIX: &str = "qm1";
const HRP: Hrp = Hrp::parse_unchecked("qm");

/// Written in Bech32m, so a mistyped code is refused before money goes to nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DepositCode {
    deployment: [u8; 4],
    pub commitment: Commitment,
    /// When the lane was opened. Only a hint: the commitment is what binds it (C10).
    pub opened: Epoch,
}

impl DepositCode {
    pub fn new(deployment: &DeploymentId, commitment: Commitment, opened: Epoch) -> Self {
        Self { deployment: std::array::from_fn(|i| deployment.0[i]), commitment, opened }
    }

    /// Catches a code taken to the wrong provider, where it could never be spent.
    pub fn is_for(&self, deployment: &DeploymentId) -> bool {
        deployment.0.starts_with(&self.deployment)
    }
}

impl fmt::Display for DepositCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes: [u8; BYTES] = concat(&[
            &[VERSION],
            &self.deployment,
            self.commitment.0.as_bytes(),
            &self.opened.to_le_bytes(),
        ]);
        bech32::encode_lower_to_fmt::<Bech32m, _>(f, HRP, &bytes).map_err(|_| fmt::Error)
    }
}

impl FromStr for DepositCode {
    type Err = DecodeError;

    /// Ignores case and white space, which mail and chat programs change.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let text = without_blanks(text).to_ascii_lowercase();
        if !text.starts_with(PREFIX) {
            return Err(DecodeError::Prefix(PREFIX));
        }
        let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| DecodeError::Checksum)?;
        if checked.hrp() != HRP {
            return Err(DecodeError::Prefix(PREFIX));
        }
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let mut reader = Reader::open(&bytes, VERSION, BYTES)?;
        Ok(Self {
            deployment: reader.bytes(),
            commitment: Commitment(reader.element("commitment")?),
            opened: reader.u32(),
        })
    }
}
