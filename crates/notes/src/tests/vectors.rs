//! The frozen examples of `docs/notes.md`. Money that is in use depends on every hash in them.

use quietmeter_protocol::{Record, Refund};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::world::*;
use crate::group::encode;

fn of_note(note: &Note) -> Value {
    json!({
        "ticket": note.ticket(),
        "amount": note.amount().nanos(),
        "home": note.home(),
        "born": note.born(),
        "key": hex::encode(note.address.key.as_bytes()),
        "nullifier": note.nullifier(),
    })
}

/// An entry that splits, a paid call, a transfer, the spend that takes it, and a payout.
fn spends(world: &World, user: &User) -> Vec<Value> {
    let mut all = Vec::new();
    let mut pay = |plan: Plan, proof: &TreeProof, charge: u64| {
        let draft = FULL.prover.draft_with(
            world.version,
            &user.account,
            &plan,
            Some(proof),
            &mut repeated(),
        );
        let spend = draft.unwrap().finish_with(digest(), &mut repeated());
        world.verify(&spend.to_bytes()).unwrap();
        let refund = Refund::after(&spend.claim, money(charge)).unwrap();
        let signed = FULL.sign(&Record { refund, annex: spend.annex() });
        let ticket = plan.funds.ticket();
        let settled = user
            .account
            .settle(FULL.public(), ticket, refund.nullifier, &signed, &homes())
            .unwrap();
        all.push(json!({
            "ticket": ticket,
            "root": proof.root(),
            "digest": digest(),
            "authorization": spend.to_authorization(),
            "nullifier": refund.nullifier,
            "charge": charge,
            "refund_ticket": signed,
            "notes": Vec::from_iter([&settled.next].into_iter().chain(&settled.lanes).map(of_note)),
        }));
        settled
    };
    let ((plan, entry), member) = (world.entry(user), world.member(user));
    let lanes = pay(Plan { send: split(16, DOLLAR / 20), ..plan }, &entry, FEE).lanes;
    let paid =
        pay(Plan { next_home: home(1), ..world.plan(&lanes[9], 70_000) }, &member, 12_345).next;
    let plan = Plan { send: transfer(paid.address(), 4_000_000), ..world.plan(&lanes[0], FEE) };
    let incoming = pay(plan, &member, FEE).transfer;
    let joined = pay(Plan { incoming, ..world.plan(&paid, FEE) }, &member, FEE).next;
    pay(Plan { payout: Some([7; 7]), ..world.plan(&joined, joined.amount().nanos()) }, &member, 0);
    all
}

#[test]
fn the_frozen_vectors_still_hold() {
    let mut world = World::new(&FULL);
    let user = world.deposit(DOLLAR, 12);
    let (membership, spends) = (user.secret.membership(user.ticket), spends(&world, &user));
    let computed = json!({
        "generators": Generator::points().map(|it| hex::encode(encode(&it))),
        "seed": hex::encode([FULL.number; 32]),
        "deployment_id": DEPLOYMENT,
        "refund_key": hex::encode(public_key(&[FULL.number; 32])),
        "verifying_key": hex::encode(&FULL.verifying),
        "proving_key_sha256": hex::encode(Sha256::digest(&FULL.file)),
        "proving_key_bytes": FULL.file.len(),
        "keys": hex::encode(FULL.public().id()),
        "second_table_of_ages": hex::encode(FULL.prover.file().tables[2].0.as_flattened()),
        "wallet": {
            "secret": hex::encode(*user.secret.to_bytes()),
            "membership": hex::encode(*membership.to_bytes()),
            "commitment": membership.commitment(),
            "deposit": DOLLAR,
            "account": hex::encode(user.account.key()),
            "allowance_1": hex::encode(user.account.allowance(1).key()),
        },
        "homes": [1, 5],
        "spends": spends,
    });
    let frozen: Value = serde_json::from_str(include_str!("../../tests/vectors.json")).unwrap();
    assert!(frozen == computed, "the vectors are now\n{computed:#}");
}
