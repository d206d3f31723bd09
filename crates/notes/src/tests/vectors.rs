//! The frozen examples of `docs/notes.md`. Money that is in use depends on every hash in them.

use quietmeter_protocol::{Record, Refund, Root};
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

/// Adds the example of one spend to `all`.
fn pay(
    all: &mut Vec<Value>,
    (world, user): (&World, &User),
    plan: Plan,
    proof: Option<&TreeProof>,
    charge: u64,
) -> Settled {
    let Generation { prover, .. } = world.generation;
    let draft = prover.draft_with(world.version, &user.account, &plan, proof, &mut repeated());
    let spend = draft.unwrap().finish_with(digest(), &mut repeated());
    world.verify(&spend.to_bytes()).unwrap();
    let refund = Refund::after(&spend.claim, money(charge)).unwrap();
    let signed = world.generation.sign(&Record { refund, annex: spend.annex() });
    let ticket = plan.funds.ticket();
    let settled =
        user.account.settle(prover.keys(), ticket, refund.nullifier, &signed, &homes()).unwrap();
    let notes = [&settled.next].into_iter().chain(&settled.lanes).chain(&settled.room);
    all.push(json!({
        "ticket": ticket,
        "root": proof.map_or(Root(0.into()), TreeProof::root),
        "digest": digest(),
        "authorization": spend.to_authorization(),
        "nullifier": refund.nullifier,
        "charge": charge,
        "refund_ticket": signed,
        "notes": Vec::from_iter(notes.map(of_note)),
    }));
    settled
}

/// An entry that splits, a paid call, a transfer, the spend that takes it, and a payout.
fn spends(world: &World, user: &User) -> Vec<Value> {
    let mut all = Vec::new();
    let ((plan, entry), member) = (world.entry(user), world.member(user));
    let mut pay = |plan, proof, charge| pay(&mut all, (world, user), plan, Some(proof), charge);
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

/// An entry and a paid call under the keys above. In the next generation, a gate that leaves room, and a spend of that room.
#[test]
fn those_of_version_4_do_too() {
    let mut old = World { version: Version::Four, ..World::new(&FULL) };
    let mut new = World { version: Version::Four, epoch: 20, ..World::new(&NEXT) };
    let (user, _) = (old.deposit(DOLLAR, 12), new.deposit(DOLLAR, 12));
    let ((plan, entry), member) = (old.entry(&user), old.member(&user));
    let (mut spends, mut crossings) = (Vec::new(), Vec::new());
    let entered = pay(&mut spends, (&old, &user), plan, Some(&entry), FEE).next;
    let mut note =
        pay(&mut spends, (&old, &user), old.plan(&entered, 70_000), Some(&member), 12_345).next;

    let mut cross = |plan: Plan, to: &Address, proof, (amount, left, lane)| {
        let send = Some(Send::Transfer { amount: money(amount), to: to.clone(), lead: Lead::ROOM });
        let sending = Plan { send, ..old.plan(&note, FEE) };
        let sent = pay(&mut spends, (&old, &user), sending, Some(&member), FEE);
        note = sent.next;
        let send = Some(Send::Room { left: money(left), ticket: TicketId::first(20, lane) });
        let plan = Plan { incoming: sent.transfer, send, ..plan };
        pay(&mut crossings, (&new, &user), plan, proof, FEE).room.unwrap()
    };
    let gate = Entry::gate(&user.secret, user.ticket.gate(20).unwrap(), money(DOLLAR));
    let proof = NEXT.crossing().0.prove_tree(&new.crossing(&user, DOLLAR)).unwrap();
    let part = DOLLAR / 4;
    let room =
        cross(new.plan_entry(gate.clone()), &gate.address(), Some(&proof), (part, 3 * part, 64));
    cross(new.plan(&room, FEE), room.address(), None, (2 * part, part, 128));

    let (_, gates) = set_up_crossing(&trapdoor(NEXT.number), TreeStatement::Gate);
    let computed = json!({
        "spends": spends,
        "next_generation": {
            "seed": hex::encode([NEXT.number; 32]),
            "verifying_key": hex::encode(&NEXT.verifying),
            "verifying_key_of_gates": hex::encode(gates),
            "spends": crossings,
        },
    });
    let frozen: Value = serde_json::from_str(include_str!("../../tests/vectors-4.json")).unwrap();
    assert!(frozen == computed, "the vectors are now\n{computed:#}");
}
