//! What no equation stops. Only the store's and the ledger's single decisions do (N9).

use quietmeter_protocol::{Element, Nullifier, Record, Refund};

use super::world::*;

#[test]
fn a_second_reading_of_one_nullifier_would_double_its_money() {
    let (mut world, user, note) = World::start(&LEAN);
    let record = |plan: Plan| world.record(&user, &plan, None, 0).unwrap();
    let settle = |record| {
        user.account
            .settle(LEAN.public(), note.ticket(), note.nullifier(), &LEAN.sign(record), &homes())
            .unwrap()
    };
    let (first, second) = (record(world.plan(&note, FEE)), record(world.plan(&note, 2 * FEE)));
    let sender = record(Plan { send: split(2, DOLLAR / 2), ..world.plan(&note, 0) });
    let (next, another_state, lane) =
        (settle(&first).next, settle(&second).next, settle(&sender).lanes.remove(0));

    let with = |refund: Refund| world.resigned((&refund.into(), 0), (&first, 0), &next);
    let another_spelling = with(Refund { nullifier: Nullifier(Element::from(1)), ..first.refund });
    let another_epoch = with(Refund { epoch: 40, ..first.refund });
    let mixed = Record { annex: sender.annex.clone(), ..first.clone() };
    let another_annex = world.resigned((&mixed, 1), (&sender, 1), &lane);

    for it in [next, another_state, another_spelling, another_annex] {
        world.pay(&user, &world.plan(&it, it.amount().nanos()), None, it.amount().nanos()).unwrap();
    }
    world.epoch = 40;
    world.store.retain(|_, it| it.refund.epoch >= 39);
    world.pay(&user, &world.plan(&another_epoch, DOLLAR), None, DOLLAR).unwrap();
}
