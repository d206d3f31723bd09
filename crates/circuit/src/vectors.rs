//! Holds the formats, the hashes and the statement to `tests/vectors.json`.
//!
//! A difference means that existing wallets, keys or ledgers would stop working.

use quietmeter_credit::poseidon::Native;
use quietmeter_credit::tree::{Frontier, Leaf, MemoryTree};
use quietmeter_credit::{Scalar, State, TicketId, hash, public_inputs, to_element};
use quietmeter_protocol::{
    Commitment, Deployment, DepositCode, Head, HeadKey, Keys, Notices, Proof, Refund, Scheme,
    Setup, Spend, VoucherKey, request_digest, voucher_seed,
};
use quietmeter_verifier::{Verifier, VerifyingKey};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::fixture::*;
use crate::statement::{Kind, Statement};
use crate::{Prover, ProvingKey, Trapdoor, Witness};

const HEAD_SEED: [u8; 32] = [9; 32];

fn deployment() -> Deployment {
    Deployment {
        version: Deployment::VERSION,
        refund_key: REFUND_KEY.public(),
        head_key: HeadKey::from_seed(&HEAD_SEED).public(),
        verifying_key: KEYS.1.to_bytes(),
        proving_key_sha256: Sha256::digest(KEYS.0.to_bytes()).into(),
        reserve_tiers: vec![money(100), money(1_000_000)],
        lookbacks: vec![1, 30, 365],
        epoch_ms: 86_400_000,
    }
}

/// With a fixed trapdoor, the proving key's hash in the deployment pins every constraint.
fn statement(kind: Kind, trapdoor: Trapdoor) -> Value {
    let recorded = Statement::new(kind, REFUND_KEY.public_key()).record();
    let secrets = [trapdoor.tau, trapdoor.alpha, trapdoor.beta, trapdoor.gamma, trapdoor.delta];
    json!({
        "constraints": recorded.constraints.len(),
        "variables": recorded.variables,
        "tau_alpha_beta_gamma_delta": secrets.map(to_element),
    })
}

fn wallet(deployment: &Deployment) -> Value {
    let (secret, first) = (secret(), secret().deposit_ticket(10, 2));
    let ticket = first.next().unwrap();
    let state = State { left: money(900), sent: money(25), to: Some(TicketId::first(19, 77)) };
    let sealed = secret.seal(ticket, SALT, &state);
    let nullifier = secret.nullifier(ticket);
    let refund = Refund { nullifier, salt: SALT, state: sealed, amount: money(40), epoch: 20 };
    let commitment = secret.commitment(first);
    json!({
        "secret": hex::encode(*secret.to_bytes()),
        "deposit": {
            "counter": 2,
            "ticket": first,
            "commitment": commitment,
            "code": DepositCode::new(&deployment.id(), commitment, first.opened()).to_string(),
        },
        "ticket": ticket,
        "nullifier": nullifier,
        "salt": SALT.to_string(),
        "state": state,
        "sealed_state": sealed,
        "refund": refund.amount,
        "epoch": refund.epoch,
        "refund_key_seed": hex::encode([7; 32]),
        "refund_ticket": REFUND_KEY.sign(&deployment.id(), &refund),
    })
}

/// A payout of the wallet's ticket, under the seed of its refund key.
fn voucher(deployment: &Deployment) -> Value {
    let nullifier = secret().nullifier(secret().deposit_ticket(10, 2).next().unwrap());
    let (key, amount, payee) = (VoucherKey::new(0, voucher_seed(&[7; 32])), 20_000_000, "réf 1");
    json!({
        "generation": 0,
        "amount": amount,
        "payee": payee,
        "voucher_key": hex::encode(key.public()),
        "id": hex::encode(key.id(nullifier).0),
        "voucher": key.sign(&deployment.id(), nullifier, money(amount), payee.parse().unwrap()),
    })
}

fn tree(deployment: &Deployment) -> Value {
    let leaf = |i: u64| Leaf { commitment: Commitment((i + 1).into()), amount: money(1000 * i) };
    let mut tree = MemoryTree::default();
    let mut roots = Vec::new();
    for size in [0, 1, 5, 259] {
        (tree.frontier().size()..size).for_each(|i| _ = tree.append(&leaf(i)).unwrap());
        roots.push(json!({ "size": size, "root": tree.frontier().root() }));
    }
    let tiles = tree.tiles(Frontier::tiles(259));
    let tiles = tiles.iter().map(|(id, bytes)| (id.to_string(), hex::encode(bytes).into()));
    let head = Head {
        height: 3,
        root: tree.frontier().root(),
        size: 259,
        epoch: 21,
        checkpoint: 2,
        ahead: 0,
    };
    json!({
        "leaves": "leaf i has commitment i + 1 and amount 1000 i",
        "hash_of_leaf_1": to_element(leaf(1).hash()),
        "hash_of_children_1_2_3_4": to_element(hash::node(&mut Native, [1, 2, 3, 4].map(Scalar::from))),
        "roots": roots,
        "tiles": Value::Object(tiles.collect()),
        "head": head,
        "head_key_seed": hex::encode(HEAD_SEED),
        "signed_head": hex::encode(HeadKey::from_seed(&HEAD_SEED).sign(&deployment.id(), head).to_bytes()),
    })
}

/// A chain that switches to generation 1 in epoch 20, and a head from after that. Its setups are mere bytes.
fn notices(deployment: &Deployment) -> Value {
    let [head_key, notice_key] = [HEAD_SEED, [10; 32]].map(|seed| HeadKey::from_seed(&seed));
    let setup = |byte| Setup { verifying_key: vec![byte; 4], proving_key_sha256: [byte; 32] };
    let keys = Keys {
        scheme: Scheme::Groth16,
        refund_key: [1; 32],
        voucher_key: [2; 32],
        spend: setup(3),
        bridge: setup(4),
    };
    let notices = Notices::begin(deployment, &head_key, notice_key.public(), [5; 32])
        .and_then(|it| it.announce(deployment, &notice_key, keys))
        .and_then(|it| it.switch(deployment, &head_key, 20));
    let head = Head {
        height: 4,
        root: first_spend().path.root(),
        size: 21,
        epoch: 21,
        checkpoint: 2,
        ahead: 0,
    };
    json!({
        "notice_key_seed": hex::encode([10; 32]),
        "chain": notices.unwrap().chain(),
        "head": head,
        "signed_head": hex::encode(head_key.sign_in(&deployment.id(), head, 1).to_bytes()),
    })
}

/// The bridge out of the deployment's generation, and a spend of a gate.
fn bridge(deployment: &Deployment, frozen: &Value) -> Value {
    let (witness, request) = (crossing(), ["/quietmeter/v1/bridge", "", ""]);
    json!({
        "statement": statement(Kind::Bridge, bridge_trapdoor()),
        "verifying_key": hex::encode(BRIDGE_KEYS.1.to_bytes()),
        "proving_key_sha256": hex::encode(Sha256::digest(BRIDGE_KEYS.0.to_bytes())),
        "leaf_ticket": witness.deposit_ticket,
        "gate": witness.ticket,
        "spend": spend(deployment, &BRIDGE_KEYS, &witness, request, &frozen["spend"]),
    })
}

/// Proofs are random, so the frozen one is kept for as long as it verifies.
fn spend(
    deployment: &Deployment,
    (key, verifying_key): &(ProvingKey, VerifyingKey),
    witness: &Witness,
    [target, content_type, body]: [&str; 3],
    frozen: &Value,
) -> Value {
    let headers = [content_type.as_bytes(), b"", b""];
    let digest = request_digest(&deployment.id(), "POST", target, headers, body.as_bytes());
    let verifier = Verifier::new(verifying_key);
    let inputs = |spend: &Spend| public_inputs(&spend.claim, witness.path.root(), digest);
    let spend = (frozen["authorization"].as_str())
        .and_then(|text| Spend::from_authorization(text.as_bytes())?.ok())
        .filter(|spend| {
            verifier.verify(spend.proof.as_bytes().try_into().unwrap(), &inputs(spend)).is_ok()
        })
        .unwrap_or_else(|| {
            let (claim, proof) = Prover::new(key.clone()).prove(witness, digest).unwrap();
            Spend { height: 3, claim, proof: Proof::Groth16(proof) }
        });
    json!({
        "request": { "method": "POST", "target": target, "content-type": content_type, "body": body },
        "digest": digest,
        "root": witness.path.root(),
        "authorization": spend.to_authorization(),
        "public_inputs": inputs(&spend).map(to_element),
    })
}

#[test]
fn the_frozen_vectors_still_hold() {
    let frozen: Value = serde_json::from_str(include_str!("../tests/vectors.json")).unwrap();
    let deployment = deployment();
    let request = ["/v1/chat/completions?x=1", "application/json", r#"{"model":"sim"}"#];
    let computed = json!({
        "statement": statement(Kind::Spend, trapdoor()),
        "deployment": deployment,
        "deployment_id": deployment.id(),
        "wallet": wallet(&deployment),
        "voucher": voucher(&deployment),
        "tree": tree(&deployment),
        "spend": spend(&deployment, &KEYS, &later_spend(), request, &frozen["spend"]),
        "notices": notices(&deployment),
        "bridge": bridge(&deployment, &frozen["bridge"]),
    });
    assert!(computed == frozen, "the vectors would now be:\n{computed:#}\n");
}
