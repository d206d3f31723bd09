//! No changed spend of notes verifies or harms the one beside it, on any engine. No changed refund
//! ticket passes, and what a wallet saves has one encoding.
#![no_main]

use std::sync::LazyLock;

use quietmeter_fuzz::edited;
use quietmeter_notes::*;
use quietmeter_protocol::{DeploymentId, Element, NoteProof, RefundTicket, Root, Spend};
use quietmeter_verifier::Engine;

const LOOKBACKS: [u32; 3] = [1, 31, 365];

struct Valid {
    deployment: DeploymentId,
    refund_key: [u8; 32],
    verifying_key: Vec<u8>,
    keys: PublicKeys,
    verifiers: Vec<Verifier>,
    calls: Vec<(Vec<u8>, Root, Element, Vec<u8>)>,
}

static VALID: LazyLock<Valid> = LazyLock::new(|| {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../crates/notes/tests/vectors.json")).unwrap();
    let bytes = |name: &str| hex::decode(vectors[name].as_str().unwrap()).unwrap();
    let [deployment, refund_key, seed] =
        ["deployment_id", "refund_key", "seed"].map(|it| bytes(it).try_into().unwrap());
    let (deployment, verifying_key) = (DeploymentId(deployment), bytes("verifying_key"));
    let keys = PublicKeys::new(&deployment, &LOOKBACKS, &refund_key, &verifying_key).unwrap();
    let secret = SecretKeys::new(keys.clone(), &seed, None).unwrap();
    let verifier = |engine| {
        Verifier::of_spends(&secret, engine, |key| {
            quietmeter_verifier::Verifier::with_engine(key, engine)
        })
        .unwrap()
    };
    let call = |case: &serde_json::Value| {
        let text = |name: &str| case[name].as_str().unwrap();
        let spend = Spend::from_authorization(text("authorization").as_bytes()).unwrap().unwrap();
        let [root, digest] = ["root", "digest"].map(|name| text(name).parse().unwrap());
        let ticket: RefundTicket = text("refund_ticket").parse().unwrap();
        (spend.to_bytes(), Root(root), digest, ticket.to_bytes())
    };
    let calls = vectors["spends"].as_array().unwrap().iter().map(call).collect();
    let verifiers = Engine::available().map(verifier).collect();
    Valid { deployment, refund_key, verifying_key, keys, verifiers, calls }
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Valid { deployment, refund_key, verifying_key, keys, verifiers, calls } = &*VALID;
    let [kind, which, rest @ ..] = input else { return };
    let &(ref spend, root, digest, ref ticket) = &calls[usize::from(*which) % calls.len()];
    match kind {
        0 => {
            let changed = edited(spend, rest);
            let Ok(other) = NoteProof::from_bytes(&changed) else { return };
            assert_eq!(Spend::from(other.clone()).to_bytes(), changed);
            let both = [NoteProof::from_bytes(spend).unwrap(), other];
            let offers =
                both.each_ref().map(|proof| Offer { proof, claim: proof.claim(), root, digest });
            let verdicts =
                verifiers[usize::from(*which) / 8 % verifiers.len()].verify_batch(&offers);
            assert_eq!((verdicts[0].is_ok(), verdicts[1].is_ok()), (true, changed == *spend));
        }
        1 => {
            let changed = edited(ticket, rest);
            let Ok(other) = RefundTicket::from_bytes(&changed) else { return };
            assert_eq!(other.to_bytes(), changed);
            // Only the wallet's state vouches for the salt and the memo.
            let own = RefundTicket::from_bytes(ticket).unwrap();
            let signed = |it: &RefundTicket| {
                (
                    it.refund.nullifier,
                    it.refund.state,
                    it.refund.amount,
                    it.refund.epoch,
                    it.annex().states().to_vec(),
                )
            };
            assert!(keys.check(&other).is_err() || signed(&other) == signed(&own));
        }
        2 => {
            let mut changed = edited(verifying_key, rest);
            changed.truncate(changed.len() - usize::from(*which));
            if let Ok(other) = PublicKeys::new(deployment, &LOOKBACKS, refund_key, &changed) {
                assert_eq!(other.id() == keys.id(), changed == *verifying_key);
                _ = (other.check_setup(), other.check_file(rest));
            }
        }
        _ => {
            let note = rest.first_chunk().and_then(Note::from_bytes);
            assert!(note.is_none_or(|it| rest.starts_with(&it.to_bytes())));
            let transfer = rest.first_chunk().and_then(Transfer::from_bytes);
            assert!(transfer.is_none_or(|it| rest.starts_with(&it.to_bytes())));
            let lead = rest.first_chunk().and_then(Lead::from_bytes);
            assert!(lead.is_none_or(|it| rest.starts_with(&it.to_bytes())));
            assert!(TreeProof::from_bytes(rest).is_none());
        }
    }
});
