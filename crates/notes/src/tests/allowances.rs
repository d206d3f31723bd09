//! What the holder of a membership, an account key and one leaf can do (N18).

use super::world::*;

/// A holder, and its tree proof, made with no secret and no ticket number.
fn holder(world: &mut World, owner: &User) -> (User, TreeProof) {
    let membership = owner.secret.membership(owner.ticket);
    let account = Account::from_parts(owner.account.allowance(1).key(), &membership);
    let holder = User { account, ..world.deposit(1, 12) };
    (
        holder,
        FULL.prover.prove_tree(&Standing::Granted { membership, path: world.path(owner) }).unwrap(),
    )
}

#[test]
fn a_holder_spends_its_lane_and_reads_nothing_of_the_owners() {
    let (mut world, owner, note) = World::start(&FULL);
    let (holder, proof) = holder(&mut world, &owner);
    let plan = Plan { send: split(1, 5000), ..world.plan(&note, FEE) };
    let lane = world.pay(&owner, &plan, Some(&proof), 0).unwrap().lanes.remove(0);
    let rest = world.pay(&holder, &world.plan(&lane, FEE), Some(&proof), FEE).unwrap().next;
    world.pay(&owner, &world.plan(&rest, FEE), Some(&proof), 0).unwrap();

    let reads =
        |account: &Account, it: &Note| world.follow(account, it.ticket(), it.nullifier()).is_some();
    assert!(
        reads(&owner.account.allowance(1), &lane) && !reads(&owner.account.allowance(2), &lane)
    );
    assert!(!reads(&holder.account, &note) && !reads(&holder.account, &rest));
}

/// No equation stops this, so a grant must be a split into one.
#[test]
fn a_granted_lane_that_shared_its_state_would_give_away_the_others() {
    let (mut world, owner, note) = World::start(&FULL);
    let (holder, proof) = holder(&mut world, &owner);
    let plan = Plan { send: split(16, 5000), ..world.plan(&note, FEE) };
    let lanes = world.pay(&owner, &plan, Some(&proof), 0).unwrap().lanes;
    let record = &world.store[&note.nullifier()];
    let taken = world.resigned((record, 9), (record, 1), &lanes[0]);
    world.pay(&holder, &world.plan(&taken, 5000), Some(&proof), 5000).unwrap();
    assert!(world.store.contains_key(&lanes[8].nullifier()));
}

#[test]
fn a_returned_lane_with_a_false_number_shares_no_state() {
    let (mut world, owner, note) = World::start(&LEAN);
    let plan = Plan { send: split(2, 5000), ..world.plan(&note, FEE) };
    let mut lanes = world.pay(&owner, &plan, None, 0).unwrap().lanes;
    lanes[1].address.ticket = lanes[0].ticket();
    let state = |lane| {
        LEAN.prover
            .draft_with(
                world.version,
                &owner.account,
                &world.plan(lane, FEE),
                None,
                &mut repeated(),
            )
            .unwrap()
            .claim()
            .state
    };
    assert_ne!(state(&lanes[0]), state(&lanes[1]));
}
