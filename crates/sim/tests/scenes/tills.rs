//! S27: no record keeps its charge, and every audit has each charge once.

use quietmeter_protocol::Money;
use quietmeter_shardmap::{Command, NodeId};
use quietmeter_store_core::limits::{
    AUDIT_LAG, PORTION_SUBTOTALS, SETTLE_DEADLINE, TILL_CLOSING_INTERVAL,
};
use quietmeter_store_core::{
    Coordinator, Effect, Line, Outcome, Request, Settlement, ShardAudit, Slot, Terms, Till, Totals,
    subtotals_of,
};

use crate::stage::{A, Pid, SHARD, Stage, accept, charged, proof, slot, terms};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;
const ALL: [Pid; 3] = [X, Y, Z];
const TILL: Till = Till([7; _]);
const CHARGE: u128 = 7;

fn money(nanos: u128) -> Money {
    Money::from_nanos(nanos as u64).unwrap()
}

impl Stage {
    /// Wins a claim, and has the gateway begin to settle it.
    fn serve_call(&mut self, gateway: &mut Coordinator, number: u64, terms: Terms, charge: Money) {
        gateway.claim(self.now, 0, slot(number), terms);
        let Outcome::Won(permit) = self.serve(gateway, &ALL) else { panic!("it is fresh") };
        gateway.settle(self.now, 0, permit, charge, 0);
    }

    fn pay(
        &mut self,
        gateway: &mut Coordinator,
        number: u64,
        epoch: u32,
        charge: Money,
    ) -> Settlement {
        self.serve_call(gateway, number, terms(number, epoch, epoch - 1), charge);
        let Outcome::Settled(filed) = self.serve(gateway, &ALL) else { panic!("all are up") };
        filed
    }

    fn stop_gateway(&mut self, mut gateway: Coordinator) {
        gateway.close_tills();
        for effect in gateway.effects() {
            if let Effect::Send { to, request: mark @ Request::Decided { .. }, .. } = effect {
                self.tell(to.0 as Pid, mark);
            }
        }
    }

    fn mark(&mut self, pid: Pid, number: u64) {
        let settlement = charged(proof(number)).posted(TILL, number);
        self.tell(pid, Request::Decided { slot: slot(number), settlement });
    }

    /// The spends and charges that the first of `pids` finds.
    pub fn audit(&mut self, pids: &[Pid]) -> (u64, u128) {
        self.tell(pids[0], Request::Audit { tag: 9, shard: SHARD });
        self.talk(pids, 500 + 2 * AUDIT_LAG);
        let epochs = self.audits.pop().unwrap().epochs.into_values();
        epochs.fold((0, 0), |(spends, sum), it| (spends + it.count, sum + it.charged))
    }

    fn subtotals(&mut self, pid: Pid) -> usize {
        subtotals_of(self.node(pid).storage(), SHARD, Line::first_in(0)..=Line::LAST).count()
    }
}

#[test]
fn the_charges_of_a_dead_gateway_are_one_sum_that_outlives_every_disk() {
    let mut stage = Stage::new(3, 0);
    let (mut gateway, mut pids) = (stage.coordinator(), ALL);
    (1..=20).for_each(|number| _ = stage.pay(&mut gateway, number, 5, money(number.into())));
    for at in ALL {
        pids[at] = stage.wipe(pids[at]);
        stage.talk(&pids, 1_500);
        assert_eq!((stage.audit(&pids), stage.subtotals(pids[at])), ((20, 210), 1));
        assert!((1..=20).all(|it| stage.holds(pids[at], slot(it)).unwrap().charge == Money::ZERO));
    }
}

#[test]
fn a_till_closes_when_its_epoch_has_turned_when_it_is_full_and_when_its_gateway_stops() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    stage.pay(&mut gateway, 1, 5, money(CHARGE));
    stage.talk(&ALL, TILL_CLOSING_INTERVAL);
    (2..=3).for_each(|number| _ = stage.pay(&mut gateway, number, 6, Money::MAX));
    let all = (3, CHARGE + 2 * u128::from(Money::MAX.nanos()));
    assert_eq!((stage.audit(&ALL), stage.subtotals(X)), (all, 1));
    stage.stop_gateway(gateway);
    assert_eq!((stage.audit(&ALL), stage.subtotals(X)), (all, 0));
}

#[test]
fn a_charge_that_a_refund_has_overtaken_is_in_no_sum() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    stage.pay(&mut gateway, 1, 5, money(CHARGE));
    stage.serve_call(&mut gateway, 2, proof(2), money(100));
    stage.talk(&ALL, 10_000);
    assert!(
        matches!(stage.serve(&mut gateway, &ALL), Outcome::Settled(it) if it.refund == Money::MAX)
    );
    (3..=5).for_each(|number| _ = stage.pay(&mut gateway, number, 5, money(CHARGE)));
    assert_eq!((stage.audit(&ALL), stage.subtotals(X)), ((5, 4 * CHARGE), 1));
}

#[test]
fn a_till_stays_open_if_its_gateway_never_hears_how_a_posting_ended() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    stage.pay(&mut gateway, 1, 5, money(CHARGE));
    stage.serve_call(&mut gateway, 2, proof(2), money(CHARGE));
    for effect in Vec::from_iter(gateway.effects()) {
        if let Effect::Send { to, request, .. } = effect {
            stage.tell(to.0 as Pid, request);
        }
    }
    stage.talk(&ALL, SETTLE_DEADLINE);
    gateway.tick(stage.now);
    stage.stop_gateway(gateway);
    assert_eq!(stage.audit(&ALL), (2, 2 * CHARGE));
}

#[test]
fn a_replica_keeps_the_posting_that_it_accepted_when_the_decision_comes_without_it() {
    let mut stage = Stage::new(3, 0);
    let posted = charged(proof(A)).posted(TILL, 0);
    for (pid, settlement) in [(X, posted.clone()), (Y, posted.filed())] {
        stage.ask(pid, 0, accept(0, proof(A), posted.clone()));
        stage.tell(pid, Request::Decided { slot: slot(0), settlement });
    }
    assert_eq!(stage.audit(&[Z, Y]), (1, CHARGE));
}

#[test]
fn nothing_that_comes_after_a_tills_record_counts_again() {
    let mut stage = Stage::new(3, 0);
    let closed = Request::Decided {
        slot: Slot { shard: SHARD, key: TILL.key() },
        settlement: Till::closed(5, money(3 * CHARGE)),
    };
    stage.tell(X, closed);
    [(X, 0), (Y, 0), (Y, 1), (Z, 2)].into_iter().for_each(|(pid, number)| stage.mark(pid, number));
    for pids in [[X, Y, Z], [Y, X, Z], [Z, X, Y]] {
        stage.audit(&pids);
        assert_eq!((stage.audit(&pids), stage.subtotals(pids[0])), ((3, 3 * CHARGE), 0));
    }
}

#[test]
fn more_subtotals_than_fit_one_summary_are_all_copied_and_become_one_when_their_gap_is_filled() {
    let (mut stage, count) = (Stage::new(3, 0), PORTION_SUBTOTALS as u64 + 5);
    for number in 1..=count {
        let settlement = charged(proof(A)).posted(TILL, number);
        stage.tell(X, Request::Decided { slot: slot(1), settlement });
    }
    assert_eq!(stage.audit(&[Y, X]).1, u128::from(count) * CHARGE);
    stage.mark(Y, 0);
    assert_eq!((stage.audit(&[X, Y]).1, stage.subtotals(X)), (u128::from(count + 1) * CHARGE, 1));
}

#[test]
fn a_reopened_shard_keeps_no_later_charge_singly_and_counts_no_forgotten_one() {
    for hears_the_ledger in [true, false] {
        let mut stage = Stage::new(3, 0);
        let mut gateway = stage.coordinator();
        gateway.claim(stage.now, 0, slot(1), proof(1));
        let Outcome::Won(permit) = stage.serve(&mut gateway, &[X, Y]) else {
            panic!("it is fresh")
        };
        gateway.settle(stage.now, 0, permit, money(CHARGE), 0);
        assert!(matches!(stage.serve(&mut gateway, &[X, Y]), Outcome::Settled(_)));
        gateway.effects();
        let [x, y] = [X, Y].map(|pid| stage.wipe(pid));
        stage.processes.swap(X, x);
        stage.processes.swap(Y, y);
        gateway.on_map(stage.map.clone().into());
        let (view, lost) =
            (stage.map.shard(SHARD).unwrap().view_number, vec![NodeId(0), NodeId(1)]);
        stage.map.apply(&Command::Reopen { shard: SHARD, view, lost }).unwrap();
        stage.talk(&ALL, 3_000);
        if hears_the_ledger {
            gateway.on_map(stage.map.clone().into());
        }
        (1..=9).for_each(|number| _ = stage.pay(&mut gateway, number, 5, money(CHARGE)));
        assert_eq!((stage.audit(&ALL), stage.subtotals(Z)), ((9, 9 * CHARGE), 1));
        stage.stop_gateway(gateway);
        assert_eq!(stage.audit(&ALL), (9, 9 * CHARGE));
    }
}

impl Stage {
    /// Audits while a call is settled every 25 ms. X hears of each 100 ms after the others. One node gets
    /// each first from a gateway that only found it, and so has no posting.
    fn audit_amid_calls(&mut self, hears_halves: Pid) -> ShardAudit {
        for number in 0..1_000 {
            [Y, Z].into_iter().for_each(|pid| self.mark(pid, number));
            number.checked_sub(4).into_iter().for_each(|late| self.mark(X, late));
            let settlement = charged(proof(number + 1)).posted(TILL, number + 1).filed();
            self.tell(hears_halves, Request::Decided { slot: slot(number + 1), settlement });
            if number == 20 {
                self.tell(X, Request::Audit { tag: 9, shard: SHARD });
            }
            self.talk(&ALL, 25);
            if let Some(audit) = self.audits.pop() {
                return audit;
            }
        }
        panic!("calls that go on hold the audit up");
    }
}

#[test]
fn an_audit_amid_calls_charges_exactly_the_spends_that_it_counts() {
    let audit = Stage::new(3, 0).audit_amid_calls(Y);
    let Totals { count, charged, .. } = audit.epochs[&5];
    assert!(count > 20 && !audit.is_torn, "{audit:?}");
    assert_eq!(charged, u128::from(count) * CHARGE);
}

#[test]
fn a_replica_that_keeps_getting_halves_still_audits_and_says_that_it_may_be_torn() {
    assert!(Stage::new(3, 0).audit_amid_calls(X).is_torn);
}
