//! What x402 sends: JSON, which travels in headers as base64.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::values::as_text;
use crate::{Account, Network, Token, Word};

/// Of a 402.
pub const REQUIRED_HEADER: &str = "payment-required";
/// Of a request that pays.
pub const PAYMENT_HEADER: &str = "payment-signature";
/// Of the answer to that.
pub const RESPONSE_HEADER: &str = "payment-response";

/// How long a payer is asked to keep an authorization valid.
pub const VALID_FOR: Duration = Duration::from_mins(5);
const VERSION: u8 = 2;

/// What is paid with, and to whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub network: Network,
    pub token: Token,
    pub payee: Account,
}

/// EIP-3009's `TransferWithAuthorization`. Times are seconds of Unix time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Authorization {
    pub from: Account,
    pub to: Account,
    #[serde(with = "as_text")]
    pub value: u64,
    #[serde(with = "as_text")]
    pub valid_after: u64,
    #[serde(with = "as_text")]
    pub valid_before: u64,
    pub nonce: Word,
}

/// The payload of the `exact` scheme.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    pub authorization: Authorization,
    /// In hexadecimal, and unchecked. A contract's may have any length.
    pub signature: String,
}

/// The value of any of the three headers.
pub fn encode_header(json: &Value) -> String {
    BASE64_STANDARD.encode(json.to_string())
}

impl Terms {
    fn requirements(&self, units: u64) -> Value {
        json!({
            "scheme": "exact", "network": self.network, "amount": units.to_string(),
            "asset": self.token.address, "payTo": self.payee, "maxTimeoutSeconds": VALID_FOR.as_secs(),
            "extra": {"name": self.token.name, "version": self.token.version},
        })
    }

    /// For [`REQUIRED_HEADER`].
    pub fn required(&self, units: u64, url: &str, error: &str) -> Value {
        let accepts = [self.requirements(units)];
        json!({"x402Version": VERSION, "error": error, "resource": {"url": url}, "accepts": accepts})
    }

    /// For [`PAYMENT_HEADER`].
    pub fn payment(&self, signed: &Signed) -> Value {
        let accepted = self.requirements(signed.authorization.value);
        json!({"x402Version": VERSION, "accepted": accepted, "payload": signed})
    }

    /// The body of a facilitator's `/verify` and `/settle`.
    pub fn for_facilitator(&self, signed: &Signed) -> Value {
        json!({
            "x402Version": VERSION, "paymentPayload": self.payment(signed),
            "paymentRequirements": self.requirements(signed.authorization.value),
        })
    }
}

impl Signed {
    /// Reads [`PAYMENT_HEADER`]. What its sender says of the terms is ignored, since the signature must fit ours.
    pub fn from_header(header: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Payment {
            x402_version: u8,
            payload: Signed,
        }
        let json = BASE64_STANDARD.decode(header).map_err(|_| "it is not base64")?;
        match serde_json::from_slice(&json).map_err(|cause| cause.to_string())? {
            Payment { x402_version: VERSION, payload } => Ok(payload),
            _ => Err(format!("only version {VERSION} of x402 is taken")),
        }
    }
}
