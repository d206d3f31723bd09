//! A proof or a key has one encoding, and no changed proof verifies or harms the one beside it.
#![no_main]

use std::sync::LazyLock;

use quietmeter_circuit::{ProvingKey, Trapdoor, setup};
use quietmeter_credit::{RefundKey, RefundPublicKey, Scalar, public_inputs};
use quietmeter_fuzz::{edited, vectors};
use quietmeter_protocol::{Deployment, Root, Spend};
use quietmeter_verifier::{Proof, ProofBytes, Verifier, VerifyingKey};

struct Valid {
    deployment: Deployment,
    verifier: Verifier,
    proof: ProofBytes,
    inputs: Vec<Scalar>,
}

static VALID: LazyLock<Valid> = LazyLock::new(|| {
    let vectors = vectors();
    let text = |name: &str| vectors["spend"][name].as_str().unwrap();
    let deployment: Deployment = serde_json::from_value(vectors["deployment"].clone()).unwrap();
    let verifier = Verifier::new(&VerifyingKey::from_bytes(&deployment.verifying_key).unwrap());
    let spend = Spend::from_authorization(text("authorization").as_bytes()).unwrap().unwrap();
    let [root, digest] = ["root", "digest"].map(|name| text(name).parse().unwrap());
    let inputs = public_inputs(&spend.claim, Root(root), digest).into();
    Valid { deployment, verifier, proof: spend.proof.as_bytes().try_into().unwrap(), inputs }
});

static PROVING_KEY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let refund_key = RefundPublicKey::from_bytes(&RefundKey::from_seed(&[1; 32]).public()).unwrap();
    setup(&Trapdoor::random(), &refund_key).0.to_bytes()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Valid { deployment, verifier, proof, inputs } = &*VALID;
    match input {
        [0, edits @ ..] => {
            let changed: ProofBytes = edited(proof, edits).try_into().unwrap();
            assert!(Proof::from_bytes(&changed).ok().is_none_or(|read| read.to_bytes() == changed));
            let verdicts = verifier.verify_batch(&[(proof, inputs), (&changed, inputs)]);
            assert_eq!((verdicts[0].is_ok(), verdicts[1].is_ok()), (true, changed == *proof));
        }
        [1, cut, edits @ ..] => {
            let mut bytes = edited(&deployment.verifying_key, edits);
            bytes.truncate(bytes.len() - usize::from(*cut));
            assert!(VerifyingKey::from_bytes(&bytes).ok().is_none_or(|k| k.to_bytes() == bytes));
        }
        // Megabytes long, so it gets a small share of the time.
        [2, 2, edits @ ..] if edits.len() <= 6 => {
            let bytes = edited(&PROVING_KEY, edits);
            assert!(ProvingKey::from_bytes(&bytes).ok().is_none_or(|k| k.to_bytes() == bytes));
        }
        _ => {
            let Some(bytes) = input.last_chunk() else { return };
            assert!(RefundPublicKey::from_bytes(bytes).ok().is_none_or(|k| k.to_bytes() == *bytes));
        }
    }
});
