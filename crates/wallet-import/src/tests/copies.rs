//! Copies of one wallet: backups that are too old, and two that are in use at once.

use super::*;
use crate::model::Store;

fn renew(world: &mut World, lane: LaneId) {
    turn(world, Step::Turn { lane, purpose: Purpose::Renew });
}

/// Both halves of a merge, or with an `amount` of a refill.
fn merge(world: &mut World, source: LaneId, target: LaneId, amount: Option<u64>) {
    let hold = turn(world, Step::Hold { target, source }).hold.unwrap();
    let mut draft = world.lanes.draft(Step::Merge(hold), &world.scene()).unwrap();
    draft.send = draft.send.map(|(to, all)| (to, amount.map_or(all, money)));
    let salt = world.rng.random();
    let message = world.begin(draft, salt).unwrap();
    accepted(world, &message);
}

#[track_caller]
fn assert_all_is_spendable(world: &mut World) {
    tend(world);
    assert_eq!(current(world), world.store.deposited - world.store.charged);
}

/// A backup that cannot follow the lane of the `old` deposit, which is still alive, and a `young` deposit.
fn too_old(old: u64, young: u64) -> (World, Backup, LaneId, LaneId) {
    behind_by(1, old, young)
}

/// The same, where no search finds the old lane either.
fn far_too_old(old: u64, young: u64) -> (World, Backup, LaneId, LaneId) {
    behind_by(crate::unmarked::PROBES as usize + 1, old, young)
}

fn behind_by(forgotten: usize, old: u64, young: u64) -> (World, Backup, LaneId, LaneId) {
    let mut world = funded(old);
    let (backup, old) = (world.backup(), holding(&world, old));
    for epoch in std::iter::repeat_n(2, forgotten).chain([200, 400]) {
        world.epoch = epoch;
        renew(&mut world, old);
    }
    world.store.forget_before(30);
    world.deposit(young);
    let young = holding(&world, young);
    (world, backup, old, young)
}

#[test]
fn two_copies_of_any_age_destroy_no_money_through_any_faults() {
    let runs = for_each_seed(1000, |seed| {
        let lifetime = [3, 4, 8, 1000][seed as usize / 2 % 4];
        let switches = seed.is_multiple_of(2);
        let mut world = World::new(seed, lifetime);
        world.may_miss_a_deposit = seed.is_multiple_of(5);
        world.deposit(DOLLAR);
        run_in(&mut world, Weather { restores: true, switches, has_a_twin: true, payouts: false });
        world.kill();
        world.lanes.fall_behind();
        tend(&mut world);
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let (held, alive) = (balance + pending, world.store.alive(world.epoch, lifetime));
        assert!(held <= alive, "it counts money that is gone");
        let lost = expired + unresolved + world.store.lost_at_meetings;
        assert!(alive <= held + lost, "money has vanished");
        (world.lanes.has_lost_track(), !world.lanes.meetings.is_empty())
    });
    let lost_track = runs.iter().filter(|run| run.0).count();
    let met = runs.iter().filter(|run| run.1).count();
    println!("a copy lost track in {lost_track} runs, and went to a meeting in {met}");
    assert!(lost_track.min(met) > runs.len() / 20, "the faults left too little to check");
}

#[test]
fn two_copies_that_give_up_what_they_cannot_reach_destroy_no_money() {
    for_each_seed(500, |seed| {
        let mut world = World::new(seed, [8, 12][seed as usize % 2]);
        world.accepts_losses = true;
        world.deposit(DOLLAR);
        let weather = Weather { restores: true, switches: true, has_a_twin: true, payouts: false };
        run_in(&mut world, weather);
        world.kill();
        world.lanes.fall_behind();
        tend(&mut world);
    });
}

#[test]
fn a_call_from_a_copy_between_the_halves_of_a_merge_destroys_nothing() {
    let mut world = funded(10 * DOLLAR);
    world.deposit(DOLLAR);
    let (source, target) = (holding(&world, 10 * DOLLAR), holding(&world, DOLLAR));
    let backup = world.backup();
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    let late = begun(&mut world, Step::Merge(hold), 1);
    put_back(&mut world, &backup);
    small_call(&mut world);
    world.store.claim(&late, world.epoch);
    world.finish();
    world.lanes.fall_behind();
    assert_eq!(world.paid, 1);
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_copy_keeps_a_hold_whose_source_has_expired_with_its_merge_on_the_way() {
    let mut world = funded(10 * DOLLAR);
    world.epoch = 366;
    world.deposit(DOLLAR);
    let (source, target) = (holding(&world, 10 * DOLLAR), holding(&world, DOLLAR));
    let backup = world.backup();
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    let late = begun(&mut world, Step::Merge(hold), 1);
    world.switch();
    put_back(&mut world, &backup);
    small_call(&mut world);
    world.store.claim(&late, world.epoch);
    world.finish();
    world.lanes.fall_behind();
    assert_eq!(world.paid, 1);
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_backup_that_cannot_follow_a_merges_source_still_takes_in_its_transfer() {
    for amount in [None, Some(DOLLAR / 2)] {
        let (mut world, backup, old, young) = too_old(100 * DOLLAR, DOLLAR);
        merge(&mut world, old, young, amount);
        let newer = world.backup();
        put_back(&mut world, &backup);
        small_call(&mut world);
        assert!(world.paid == 1 && world.totals().balance > DOLLAR + DOLLAR / 3);
        put_back(&mut world, &newer);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_hold_for_a_source_out_of_reach_ends_once_no_second_half_can_arrive() {
    let (mut world, backup, source, target) = too_old(100 * DOLLAR, DOLLAR);
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    world.epoch += 1;
    let (late, newer) = (begun(&mut world, Step::Merge(hold), 1), world.backup());
    put_back(&mut world, &backup);
    for paid in [0, 1] {
        world.epoch += 1;
        small_call(&mut world);
        assert_eq!(world.paid, paid);
    }
    assert!(!world.store.claim(&late, world.epoch));
    world.restore(&newer);
    assert_eq!(world.lanes.draft(Step::Merge(hold), &world.scene()), None);
}

#[test]
fn the_secret_alone_follows_a_young_deposit_into_an_old_lane() {
    for later_calls in 0..3 {
        let (mut world, _, old, young) = too_old(20 * DOLLAR, 10 * DOLLAR);
        merge(&mut world, young, old, None);
        (0..later_calls).for_each(|_| small_call(&mut world));
        put_back(&mut world, &Backup::default());
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn the_secret_alone_finds_what_an_old_lane_split_off_between_two_merges() {
    let (mut world, _, old, young) = too_old(DOLLAR, 10 * DOLLAR);
    merge(&mut world, young, old, Some(9 * DOLLAR));
    split(&mut world, old, 8 * DOLLAR);
    merge(&mut world, young, old, None);
    put_back(&mut world, &Backup::default());
    assert_all_is_spendable(&mut world);
}

#[test]
fn money_sent_to_a_lane_that_cannot_be_found_counts_as_out_of_reach() {
    let (mut world, backup, target, source) = too_old(20 * DOLLAR, 10 * DOLLAR);
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    world.epoch += 1;
    turn(&mut world, Step::Merge(hold));
    // The first half is forgotten an epoch before the second.
    world.store.forget_before(world.epoch);
    put_back(&mut world, &backup);
    tend(&mut world);
    let totals = world.totals();
    assert_eq!([totals.out_of_reach, totals.expired], [30 * DOLLAR - FEE; 2]);
}

#[test]
fn a_backup_that_is_too_old_leaves_the_gates_that_a_newer_one_needs() {
    // What the old and the young deposit were, and what the old has since sent to the young.
    for (old, young, sent) in [(100, 1, 0), (1, 100, 0), (100, 1, 30), (100, 60, 70)] {
        let (mut world, backup, old, young) = too_old(old * DOLLAR, young * DOLLAR);
        if sent > 0 {
            merge(&mut world, old, young, Some(sent * DOLLAR));
            renew(&mut world, young);
        }
        let newer = world.backup();
        world.switch();
        put_back(&mut world, &backup);
        small_call(&mut world);
        assert_eq!(world.paid, 1, "what has a gate of its own pays on");
        put_back(&mut world, &newer);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_snapshot_that_took_its_lane_for_expired_sends_to_no_gate_that_has_been_spent() {
    let (mut world, snapshot, old, young) = too_old(100 * DOLLAR, DOLLAR);
    merge(&mut world, young, old, None);
    world.switch();
    tend(&mut world);
    world.lanes = snapshot.0;
    world.kill();
    tend(&mut world);
    // Together they fit only the old deposit's gate.
    (0..2).for_each(|_| world.fund_a_code_of(400, 30 * DOLLAR));
    assert_all_is_spendable(&mut world);
}

#[test]
fn money_that_waits_for_a_gate_crosses_when_the_rest_is_given_up_or_before_it_expires() {
    for accepts_the_loss in [false, true] {
        let (mut world, backup, old, young) = too_old(100 * DOLLAR, DOLLAR);
        merge(&mut world, old, young, Some(30 * DOLLAR));
        renew(&mut world, young);
        world.switch();
        put_back(&mut world, &backup);
        tend(&mut world);
        let totals = world.totals();
        assert!(current(&world) < DOLLAR && totals.balance > 30 * DOLLAR, "{totals:?}");
        match accepts_the_loss {
            true => world.lanes.accept_loss(),
            false => world.epoch += 300,
        }
        tend(&mut world);
        assert!(current(&world) > 30 * DOLLAR);
    }
}

#[test]
fn no_gate_is_used_while_a_spend_of_an_expired_lane_may_yet_arrive() {
    let mut world = funded(10 * DOLLAR);
    let lane = holding(&world, 10 * DOLLAR);
    split(&mut world, lane, CENT);
    world.epoch = 300;
    let small = holding(&world, CENT);
    renew(&mut world, small);
    world.switch();
    // The large lane's last epoch. The first half of its merge leaves, and is held up.
    world.epoch = 366;
    world.start(Goal::Import);
    while world.network.is_empty() {
        world.round();
    }
    world.kill();
    world.epoch += 1;
    tend(&mut world);
    let late = world.network[0].clone();
    world.store.claim(&late, world.epoch);
    world.run(Goal::Follow);
    assert_all_is_spendable(&mut world);
}

#[test]
fn many_sources_that_have_just_expired_are_spent_and_not_looked_up_for_ever() {
    let mut world = funded(DOLLAR);
    (1..=8).for_each(|cents| world.deposit(cents * CENT));
    world.epoch = 300;
    for cents in 1..=8 {
        world.deposit(2 * DOLLAR);
        let [source, target] = [cents * CENT, 2 * DOLLAR].map(|it| holding(&world, it));
        turn(&mut world, Step::Hold { target, source });
    }
    world.switch();
    world.epoch = 367;
    small_call(&mut world);
    assert_eq!((world.paid, world.totals().expired), (1, DOLLAR));
}

#[test]
fn copies_lose_no_unmarked_merge_that_is_in_the_store() {
    for_each_seed(500, |seed| {
        let mut world = World::new(seed, 1000);
        world.deposit(DOLLAR);
        let (backup, switches) = (world.backup(), seed.is_multiple_of(2));
        let weather =
            |copies| Weather { restores: copies, switches, has_a_twin: copies, payouts: false };
        unmarked(&mut world, |world| run_in(world, weather(false)));
        // From here on, gateways refuse what such a wallet has sent.
        world.network.clear();
        put_back(&mut world, &backup);
        run_in(&mut world, weather(true));
        world.kill();
        world.lanes.fall_behind();
        tend(&mut world);
        assert!(world.store.collisions.is_empty());
        let alive = world.store.alive(world.epoch, world.lifetime);
        let Totals { balance, pending, expired, .. } = world.totals();
        assert_eq!(balance + pending + expired, alive, "money has vanished");
    });
}

/// Makes spends as 0.3.0 does.
fn unmarked<T>(world: &mut World, spend: impl FnOnce(&mut World) -> T) -> T {
    world.spends_unmarked = true;
    let made = spend(world);
    world.spends_unmarked = false;
    made
}

/// What is lost if a copy makes a call after the first half of an unmarked merge. The second half was
/// accepted just before the gateways' upgrade, and still runs, or else is refused.
fn lost_of_an_unmarked_merge(
    amounts: [u64; 2],
    is_accepted: bool,
    prelude: impl FnOnce(&mut World, LaneId),
) -> u64 {
    let mut world = funded(amounts[0]);
    world.deposit(amounts[1]);
    let ([source, target], backup) = (amounts.map(|it| holding(&world, it)), world.backup());
    let second_half = unmarked(&mut world, |world| {
        prelude(world, source);
        let hold = turn(world, Step::Hold { target, source }).hold.unwrap();
        begun(world, Step::Merge(hold), 1)
    });
    put_back(&mut world, &backup);
    assert!(!is_accepted || world.store.claim(&second_half, world.epoch));
    small_call(&mut world);
    world.lanes.fall_behind();
    tend(&mut world);
    assert_eq!(world.paid, 1);
    world.store.deposited - world.store.charged - current(&world)
}

#[test]
fn a_call_from_a_copy_after_half_of_an_unmarked_merge_destroys_nothing() {
    for amounts in [[10 * DOLLAR, DOLLAR], [DOLLAR, 10 * DOLLAR], [DOLLAR + FEE, DOLLAR]] {
        for is_accepted in [false, true] {
            for renewed in [None, Some(1), Some(2)] {
                let lost = lost_of_an_unmarked_merge(amounts, is_accepted, |world, source| {
                    if let Some(epoch) = renewed {
                        world.epoch = epoch;
                        renew(world, source);
                    }
                    world.epoch = 2;
                });
                assert_eq!(lost, 0, "of {amounts:?}, renewed in {renewed:?}");
            }
            let lost = lost_of_an_unmarked_merge(amounts, is_accepted, |world, source| {
                world.switch();
                renew(world, source);
            });
            assert_eq!(lost, 0, "of {amounts:?}, in a crossing");
        }
    }
}

#[test]
fn a_payout_that_has_come_back_is_not_taken_for_half_of_a_merge() {
    let (mut world, backup, _, lane) = too_old(100 * DOLLAR, DOLLAR);
    // No payout's salt has the mark of other spends.
    let payout = unmarked(&mut world, |world| acted(world, Act::PayOut, lane, 1));
    assert!(world.store.claim(&payout, world.epoch));
    world.store.settle(payout.draft.ticket, 0);
    put_back(&mut world, &backup);
    small_call(&mut world);
    assert_eq!((world.paid, world.totals().out_of_reach), (1, 100 * DOLLAR));
}

#[test]
fn a_backup_that_cannot_follow_an_unmarked_merges_source_still_takes_in_its_transfer() {
    [1, 2, 300]
        .map(|it| behind_by(it, 100 * DOLLAR, DOLLAR))
        .into_iter()
        .for_each(takes_in_a_merge);
}

#[test]
fn a_search_that_has_ended_goes_on_each_time_that_the_owner_catches_up() {
    let (mut world, backup, old, young) = behind_by(2500, 100 * DOLLAR, DOLLAR);
    unmarked(&mut world, |world| merge(world, old, young, None));
    put_back(&mut world, &backup);
    for is_found in [false, false, true] {
        world.lanes.search_further();
        world.lanes.fall_behind();
        world.run(Goal::Follow);
        assert_eq!(world.totals().balance > 100 * DOLLAR, is_found);
    }
    assert_all_is_spendable(&mut world);
}

/// Known issue: the source may be any ticket of any lane, and the search must end somewhere.
#[test]
#[should_panic(expected = "a transfer is left behind")]
fn so_does_a_backup_whose_search_for_that_source_ends_too_soon() {
    takes_in_a_merge(far_too_old(100 * DOLLAR, DOLLAR));
}

fn takes_in_a_merge((mut world, backup, old, young): (World, Backup, LaneId, LaneId)) {
    unmarked(&mut world, |world| merge(world, old, young, None));
    give_up_the_rest(&mut world, &backup);
    small_call(&mut world);
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_backup_that_cannot_follow_an_unmarked_merges_source_leaves_its_transfer_to_a_newer_one() {
    for switches in [false, true] {
        let (mut world, backup, old, young) = far_too_old(100 * DOLLAR, DOLLAR);
        unmarked(&mut world, |world| merge(world, old, young, None));
        let newer = world.backup();
        if switches {
            world.switch();
        }
        put_back(&mut world, &backup);
        small_call(&mut world);
        tend(&mut world);
        assert_eq!(world.lanes.kept_back(world.epoch, 365, &world.store.schedule), DOLLAR - FEE);
        put_back(&mut world, &newer);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_lane_that_may_be_an_unmarked_target_pays_once_the_rest_is_given_up_or_before_it_expires() {
    for accepts_the_loss in [false, true] {
        let (mut world, backup, _, young) = far_too_old(100 * DOLLAR, DOLLAR);
        unmarked(&mut world, |world| renew(world, young));
        put_back(&mut world, &backup);
        small_call(&mut world);
        let kept = |it: &World| it.lanes.kept_back(it.epoch, it.lifetime, &it.store.schedule);
        assert_eq!((world.paid, kept(&world)), (0, DOLLAR - FEE));
        match accepts_the_loss {
            true => world.lanes.accept_loss(),
            false => world.epoch += 300,
        }
        small_call(&mut world);
        assert_eq!(world.paid, 1);
    }
}

/// Each copy can follow only one of two deposits. The first stops after so many rounds of its crossing.
#[test]
fn two_copies_that_each_lost_track_of_other_money_send_to_different_gates() {
    for rounds in 0..60 {
        let mut world = funded(10 * DOLLAR);
        world.deposit(10 * DOLLAR);
        let start = world.backup();
        let lanes: Vec<_> = world.lanes.lanes.keys().copied().collect();
        let [first, second] = [lanes[0], lanes[1]].map(|lane| {
            world.restore(&start);
            for epoch in [2, 200, 400] {
                world.epoch = epoch;
                renew(&mut world, lane);
            }
            world.backup()
        });
        world.store.forget_before(30);
        world.switch();

        put_back(&mut world, &first);
        world.start(Goal::Import);
        (0..rounds).for_each(|_| world.round());
        assert!(rounds < 59 || world.tasks() == 0, "it is not stopped at every step");
        let first = world.backup();
        put_back(&mut world, &second);
        tend(&mut world);
        put_back(&mut world, &first);
        tend(&mut world);
        let Store { deposited, charged, .. } = world.store;
        let lost = deposited - charged - world.store.alive(world.epoch, world.lifetime);
        // The first may have sent two fees to a meeting ticket that the second takes.
        assert!(lost <= 2 * FEE + 1 && charged < 30 * FEE, "{lost} is lost after {rounds} rounds");
    }
}

/// A copy that knows all of the money crosses so many `switches`, and stops before it spends the last gate.
/// Returns a backup that is too old to follow it.
fn stopped_before_its_gate(switches: usize) -> (World, Backup) {
    let mut world = funded(10 * DOLLAR);
    let (too_old, lane) = (world.backup(), holding(&world, 10 * DOLLAR));
    for epoch in [2, 200, 400] {
        world.epoch = epoch;
        renew(&mut world, lane);
    }
    world.store.forget_before(30);
    (0..switches).for_each(|_| world.switch());
    world.start(Goal::Import);
    while !world.lanes.lanes.values().any(|lane| lane.is_gate() && lane.born == world.epoch) {
        world.round();
    }
    world.kill();
    (world, too_old)
}

/// Together they fit only the gate that has been sent to.
fn fund_two_late_codes(world: &mut World) {
    (0..2).for_each(|_| world.fund_a_code_of(400, 3 * DOLLAR));
}

fn give_up_the_rest(world: &mut World, too_old: &Backup) {
    put_back(world, too_old);
    world.run(Goal::Follow);
    world.lanes.accept_loss();
    tend(world);
}

#[test]
fn a_late_deposit_keeps_out_of_the_gate_that_a_stopped_copy_has_sent_to() {
    for switches in [1, 2] {
        let (mut world, too_old) = stopped_before_its_gate(switches);
        let first = world.backup();
        give_up_the_rest(&mut world, &too_old);
        fund_two_late_codes(&mut world);
        tend(&mut world);
        put_back(&mut world, &first);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_late_deposit_takes_its_own_gate_after_a_meeting_too() {
    let (mut world, too_old) = stopped_before_its_gate(1);
    let first = world.backup();
    give_up_the_rest(&mut world, &too_old);
    world.may_miss_a_deposit = true;
    // The gate that has been sent to is the smallest that it fits.
    world.fund_a_code_of(400, 10 * DOLLAR + 1);
    tend(&mut world);
    assert_eq!(world.lanes.meetings.len(), 1);
    put_back(&mut world, &first);
    assert_all_is_spendable(&mut world);
}

#[test]
fn late_deposits_that_the_stopped_copy_has_begun_to_move_keep_out_of_its_gate_too() {
    for (switches, steps) in [1, 2].into_iter().flat_map(|it| (0..100).map(move |n| (it, n))) {
        let (mut world, too_old) = stopped_before_its_gate(switches);
        // Its gate's shard is down.
        let gate = world.lanes.lanes.values().find(|lane| lane.is_gate()).unwrap().ticket;
        fund_two_late_codes(&mut world);
        tend_for(&mut world, steps, true);
        assert!(world.lanes.is_next(gate), "the gate has been spent");
        assert!(steps < 99 || world.tasks() == 0, "it is not stopped at every step");
        let first = world.backup();
        give_up_the_rest(&mut world, &too_old);
        put_back(&mut world, &first);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_copy_that_slept_while_a_lane_expired_asks_again_before_it_takes_that_lanes_gate() {
    let mut world = funded(10 * DOLLAR);
    let (old, mut twin) = (holding(&world, 10 * DOLLAR), Twin::default());
    world.epoch = 300;
    // Together they fit only the old deposit's gate.
    [3, 4].into_iter().for_each(|dollars| world.deposit(dollars * DOLLAR));
    let [source, target] = [3, 4].map(|dollars| holding(&world, dollars * DOLLAR));
    merge(&mut world, source, target, None);
    world.switch();
    // The first copy catches up, and is suspended.
    world.start(Goal::Import);
    while !world.scene().may_cross || world.lanes.is_behind() {
        world.step(world.tasks() - 1, false);
    }
    let first = world.backup();
    world.swap(&mut twin);
    world.restore(&first);
    world.may_miss_a_deposit = true;
    world.start(Goal::Import);
    while world.lanes.lanes.contains_key(&old) {
        world.round();
    }
    world.may_miss_a_deposit = false;
    world.swap(&mut twin);
    world.epoch = 367;
    world.finish();
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_late_deposit_keeps_out_of_a_stopped_copys_gate_in_its_last_epoch_too() {
    let (mut world, too_old) = stopped_before_its_gate(1);
    fund_two_late_codes(&mut world);
    world.epoch = 400 + world.lifetime;
    give_up_the_rest(&mut world, &too_old);
}

#[test]
fn a_late_deposit_does_not_join_what_is_left_beside_an_unspent_gate() {
    for steps in 0..40 {
        let mut world = funded(10 * DOLLAR);
        // What is left after the first gate fits no other.
        (0..2).for_each(|_| world.deposit(6 * DOLLAR));
        let too_old = renewed_out_of_reach(&mut world);
        world.start(Goal::Import);
        while !world.lanes.lanes.values().any(Lane::is_gate) {
            world.round();
        }
        world.kill();
        world.fund_a_code_of(400, 3 * DOLLAR);
        tend_for(&mut world, steps, true);
        let first = world.backup();
        give_up_the_rest(&mut world, &too_old);
        put_back(&mut world, &first);
        assert_all_is_spendable(&mut world);
    }
}

/// Keeps all lanes alive until a switch in epoch 401. Returns a backup that is too old to follow them.
fn renewed_out_of_reach(world: &mut World) -> Backup {
    let (too_old, lanes) = (world.backup(), Vec::from_iter(world.lanes.lanes.keys().copied()));
    for epoch in [2, 200, 400] {
        world.epoch = epoch;
        lanes.iter().for_each(|lane| renew(world, *lane));
    }
    world.store.forget_before(30);
    world.switch();
    too_old
}

fn tend_for(world: &mut World, steps: usize, are_gates_down: bool) {
    world.are_gates_down = are_gates_down;
    world.start(Goal::Import);
    (0..steps).for_each(|_| world.round());
    world.are_gates_down = false;
}

/// Three copies take turns, and each stops anywhere, mostly while no gate can be spent. One knows all of the
/// money, one is its snapshot, and one is too old to follow it. Codes from before the switch are funded meanwhile.
#[test]
fn late_money_is_conserved_wherever_copies_stop() {
    for_each_seed(1000, |seed| {
        let mut world = World::new(seed, 365);
        let dollars = |world: &mut World| world.rng.random_range(1..=10) * DOLLAR;
        for _ in 0..world.rng.random_range(1..=4) {
            let amount = dollars(&mut world);
            world.deposit(amount);
        }
        let too_old = renewed_out_of_reach(&mut world);
        world.accepts_losses = true;
        let mut copies = [world.backup(), world.backup(), too_old];
        let jumps_at = world.rng.random_range(0..24);
        for turn in 0..8 {
            if turn == jumps_at {
                world.epoch = 400 + world.lifetime;
            }
            if world.epoch < 430 && world.rng.random() {
                let (opened, amount) = (world.rng.random_range(390..=400), dollars(&mut world));
                world.fund_a_code_of(opened, amount);
            }
            let copy = if turn == 0 { 0 } else { world.rng.random_range(0..copies.len()) };
            put_back(&mut world, &copies[copy]);
            let are_gates_down = world.rng.random_ratio(3, 4);
            let steps = world.rng.random_range(0..200);
            tend_for(&mut world, steps, are_gates_down);
            copies[copy] = world.backup();
        }
        put_back(&mut world, &copies[0]);
        tend(&mut world);
        let Store { deposited, charged, lost_at_meetings, .. } = world.store;
        let kept: u64 = world.store.unspent().map(|(_, value)| value).sum();
        assert!(deposited <= kept + charged + lost_at_meetings, "money has vanished");
    });
}
