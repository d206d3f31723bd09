//! Anonymous Credit Tokens, whose issuer checks a spend and signs its refund in one call. Decoding is
//! not counted.

use std::sync::Arc;

use anonymous_credit_tokens::{CreditToken, Params, PreIssuance, PrivateKey, Scalar};
use rand::thread_rng;

use crate::Case;

const AMOUNT_BITS: usize = 40;
const SPENDS: usize = 16;

pub fn cases() -> [Case; 2] {
    let (params, key) = (Params::random(thread_rng()), PrivateKey::random(thread_rng()));
    let token = |_| {
        let secret = PreIssuance::random(thread_rng());
        let request = secret.request(&params, thread_rng());
        let credit = Scalar::from(1_000_000_000u64);
        let issued = key
            .issue::<AMOUNT_BITS>(&params, &request, credit, Scalar::ZERO, thread_rng())
            .unwrap();
        secret.to_credit_token::<AMOUNT_BITS>(&params, key.public(), &request, &issued).unwrap()
    };
    let (price, returned) = (Scalar::from(1000u64), Scalar::from(400u64));
    let call = |token: CreditToken| {
        let (spend, waiting) =
            token.prove_spend::<AMOUNT_BITS>(&params, price, thread_rng()).unwrap();
        let refund = key.refund(&params, &spend, returned, thread_rng()).unwrap();
        (token, spend, waiting, refund)
    };
    let calls: Vec<_> = (0..SPENDS).map(token).map(call).collect();
    let server = Arc::new((params, key, calls));
    let client = server.clone();
    [
        Case::new("Credit Tokens, verify and refund", SPENDS, move || {
            let (params, key, calls) = &*server;
            for (_, spend, ..) in calls {
                key.refund(params, spend, returned, thread_rng()).unwrap();
            }
        }),
        Case::new("Credit Tokens, client", SPENDS, move || {
            let (params, key, calls) = &*client;
            for (token, spend, waiting, refund) in calls {
                token.prove_spend::<AMOUNT_BITS>(params, price, thread_rng()).unwrap();
                waiting.to_credit_token(params, spend, refund, key.public()).unwrap();
            }
        }),
    ]
}
