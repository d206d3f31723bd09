//! The statement under a prover who may give any variable any value.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use ff::Field;
use rayon::prelude::*;

use super::cheats::Cheat;
use super::*;
use crate::Witness;
use crate::fixture::*;
use crate::system::{Evaluator, Group};

const KINDS: [Kind; 2] = [Kind::Spend, Kind::Bridge];

fn statement(kind: Kind) -> &'static Statement {
    static BOTH: LazyLock<[Statement; 2]> =
        LazyLock::new(|| KINDS.map(|kind| Statement::new(kind, REFUND_KEY.public_key())));
    &BOTH[kind as usize]
}

fn cheats(kind: Kind) -> Vec<Cheat> {
    match kind {
        Kind::Spend => super::cheats::cheats(),
        Kind::Bridge => super::bridge_cheats::cheats(),
    }
}

pub fn honest(kind: Kind, witness: &Witness) -> Values {
    witness.values(kind, REFUND_KEY.public_key(), SALT, 5.into()).unwrap().1
}

/// Changes one variable as it is made. All that follows is computed from the changed value.
pub struct Lie {
    pub variable: usize,
    pub change: Box<dyn Fn(Scalar) -> Scalar + Send + Sync>,
}

#[derive(Default)]
struct Liar<'a> {
    evaluator: Evaluator,
    lie: Option<&'a Lie>,
    /// The group of each variable after the constant.
    groups: Vec<Group>,
}

impl System for Liar<'_> {
    type Wire = Scalar;

    fn variable(&mut self, value: Scalar) -> Scalar {
        self.groups.push(self.evaluator.group);
        let lie = self.lie.filter(|lie| lie.variable == self.groups.len());
        self.evaluator.variable(lie.map_or(value, |lie| (lie.change)(value)))
    }

    fn enforce(&mut self, a: &Scalar, b: &Scalar, c: &Scalar) {
        self.evaluator.enforce(a, b, c);
    }

    fn begin(&mut self, rule: &'static str, purpose: &'static str) {
        self.evaluator.begin(rule, purpose);
    }
}

fn run<'a>(kind: Kind, values: &Values, lie: Option<&'a Lie>) -> Liar<'a> {
    let mut liar = Liar { lie, ..Liar::default() };
    statement(kind).run(&mut liar, values);
    liar
}

pub fn violated(kind: Kind, values: &Values, lie: Option<&Lie>) -> Vec<String> {
    run(kind, values, lie).evaluator.violated.iter().map(Group::to_string).collect()
}

pub fn last_variable_of(kind: Kind, group: &str) -> usize {
    let groups = run(kind, &Values::default(), None).groups;
    1 + groups.iter().rposition(|other| other.to_string() == group).unwrap()
}

#[test]
fn honest_spends_satisfy_the_recorded_constraints() {
    let no_transfer = Witness { transferred: None, ..later_spend() };
    let all_reserved = Witness { reserve: money(1000), ..first_spend() };
    satisfy(Kind::Spend, [first_spend(), later_spend(), no_transfer, all_reserved]);
}

#[test]
fn honest_crossings_satisfy_the_recorded_constraints() {
    let (whole_leaf, least) = (crossing_with(1000), Witness { send: None, ..crossing_with(10) });
    satisfy(Kind::Bridge, [crossing(), whole_leaf, least, Witness { epoch: 20, ..crossing() }]);
}

/// Known issue: closing it needs a new statement, and so new keys.
#[test]
#[should_panic(expected = "credit outlives its lifetime")]
fn money_cannot_be_sent_to_a_lane_that_opens_in_a_far_off_epoch() {
    let far_off = TicketId::first(first_spend().epoch + 1_000_000, 1);
    let parked = Witness { send: Some((far_off, money(1))), ..first_spend() };
    let violated = violated(Kind::Spend, &honest(Kind::Spend, &parked), None);
    assert!(!violated.is_empty(), "credit outlives its lifetime");
}

fn satisfy(kind: Kind, witnesses: [Witness; 4]) {
    let recorded = statement(kind).record();
    for witness in witnesses {
        let evaluated = run(kind, &honest(kind, &witness), None).evaluator;
        assert_eq!(evaluated.violated, []);
        for (side, values) in evaluated.sides.iter().enumerate() {
            let sums = recorded.constraints.iter().map(|(_, sums)| &sums[side]);
            assert!(sums.map(|sum| sum.evaluate(&evaluated.variables)).eq(values.iter().copied()));
        }
    }
}

/// Since only one group stands in each cheat's way, taking that group out would let it through.
#[test]
fn each_cheat_is_stopped_by_exactly_one_group() {
    for Cheat { kind, aim, group, values, lie } in KINDS.into_iter().flat_map(cheats) {
        assert_eq!(violated(kind, &values, lie.as_ref()), [group], "{kind:?}: {aim}");
    }
}

#[test]
fn no_group_can_be_removed() {
    KINDS.into_iter().for_each(needs_every_group);
}

fn needs_every_group(kind: Kind) {
    let constraints = statement(kind).record().constraints;
    let groups: BTreeSet<_> = constraints.iter().map(|(group, _)| *group).collect();
    let assignments: Vec<_> = (cheats(kind).iter())
        .map(|cheat| run(kind, &cheat.values, cheat.lie.as_ref()).evaluator.variables.clone())
        .collect();
    groups.par_iter().for_each(|removed| {
        let rest =
            || constraints.iter().filter(|(group, _)| group != removed).map(|(_, sums)| sums);
        let cheat_passes = assignments.iter().any(|variables| {
            rest().all(|[a, b, c]| {
                a.evaluate(variables) * b.evaluate(variables) == c.evaluate(variables)
            })
        });
        let digest_is_free = rest().flatten().all(|sum| sum.0.iter().all(|term| term.0 != DIGEST));
        assert!(cheat_passes || digest_is_free, "{kind:?}: nothing misses {removed}");
    });
}

/// Finds a variable that is computed but never constrained.
#[test]
fn no_single_variable_can_be_changed() {
    needs_every_variable(Kind::Spend, &later_spend());
    needs_every_variable(Kind::Bridge, &crossing());
}

fn needs_every_variable(kind: Kind, witness: &Witness) {
    let values = honest(kind, witness);
    let free: Vec<_> = (1..kind.variables())
        .into_par_iter()
        .filter(|&variable| {
            let change = Box::new(|value| value + Scalar::from(1000));
            violated(kind, &values, Some(&Lie { variable, change })).is_empty()
        })
        .collect();
    // A later epoch is as true as this one, and the proof itself is what binds the digest.
    let epoch = 2;
    assert_eq!(free, [epoch, DIGEST]);
}

#[test]
fn a_range_check_takes_its_whole_range_and_no_more() {
    let fits = |number: Scalar| {
        let mut cs = Evaluator::default();
        cs.bits(&number, 56);
        cs.violated.is_empty()
    };
    let limit = Scalar::ONE.shl(56);
    assert!([Scalar::ZERO, limit.shr(1), limit - Scalar::ONE].into_iter().all(fits));
    assert!(![limit, -Scalar::ONE, Scalar::ONE.shr(1)].into_iter().any(fits));
}

/// Only the constraint on the changed bit stands in the way of each of these.
#[test]
fn a_range_check_constrains_every_bit() {
    for bit in 0..7 {
        let change = Box::new(move |_| Scalar::from(256 >> bit));
        let lie = Lie { variable: 1 + bit, change };
        let mut cs = Liar { lie: Some(&lie), ..Liar::default() };
        cs.bits(&Scalar::from(256), 8);
        assert_eq!(cs.evaluator.violated.len(), 1, "bit {bit}");
    }
}

#[test]
fn a_nonce_point_at_the_identity_is_refused() {
    let mut values = honest(Kind::Spend, &first_spend());
    values.carried.response = Scalar::ZERO;
    assert_eq!(violated(Kind::Spend, &values, None), ["C2 signature's nonce"]);
}
