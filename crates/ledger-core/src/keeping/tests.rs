//! The rules one by one. The simulator runs them together, with seats that move.

use quietmeter_credit::tree::Leaf;
use quietmeter_protocol::{
    Commitment, DeploymentId, Money, Notices, Nullifier, PAYOUT_UNIT, VoucherKey,
};
use quietmeter_shardmap::{Command, Liveness, NodeId, Restoration};

use super::*;
use crate::deposit::Payment;
use crate::memory::{cipher, founded};
use crate::payouts::{self, PayoutSetting, Redemption, Verdict, VoucherRefusal};
use crate::state::{Change, Offer, Outcome};

#[derive(Clone)]
struct Ledger(State, Vec<Funded>, Vec<Stub>);

impl Ledger {
    /// With payouts on, which is kept. One store node has no seat.
    fn paying() -> Self {
        Self::paying_beside(4)
    }

    /// Each store node has a region of its own.
    fn paying_beside(stores: usize) -> Self {
        let mut ledger = Self(founded(stores), Vec::new(), Vec::new());
        let on = PayoutSetting::On { daily_limit: Money::MAX };
        ledger.apply(Change::Payouts(payouts::Entry::Set(on)));
        ledger.keep_all();
        ledger
    }

    fn apply(&mut self, change: Change) -> Outcome {
        self.0.apply(&change, &mut self.1, &mut self.2).unwrap()
    }

    fn keep_all(&mut self) {
        self.apply(Change::Keeping(Entry::Kept(self.facts())));
    }

    fn facts(&self) -> u64 {
        self.0.added.keeping.facts
    }

    fn redeem(&mut self, number: u64) -> Verdict {
        let (key, payee) = (VoucherKey::new(0, [1; 32]), "a".parse().unwrap());
        let voucher =
            key.sign(&DeploymentId([2; 32]), Nullifier(number.into()), PAYOUT_UNIT, payee);
        match self.apply(Change::Payouts(payouts::Entry::Redeem((&voucher).into()))) {
            Outcome::Payouts(Ok(verdicts)) => verdicts[0],
            other => panic!("{other:?}"),
        }
    }

    fn deposit(&mut self, number: u64) {
        let leaf = Leaf { commitment: Commitment(number.into()), amount: PAYOUT_UNIT };
        let payment = number.is_multiple_of(2).then(|| Payment::new(&leaf.commitment, "order"));
        self.apply(Change::deposit(vec![(Offer { leaf, opened: 1 }, payment)]));
    }

    fn publish(&mut self) {
        let (after, tree) = (self.0.head().height, &self.0.frontier);
        self.apply(Change::Publish { after, size: tree.size(), root: tree.root() });
    }

    /// With these deposits, each under a root of its own, and all of it kept.
    fn with(&self, numbers: &[u64]) -> Self {
        let mut ledger = self.clone();
        for number in numbers {
            ledger.deposit(*number);
            ledger.publish();
            ledger.keep_all();
        }
        ledger
    }

    fn record(&self) -> Record {
        let mut rows = Tally::default();
        rows.add_rows(&cipher().rows(0, &self.1));
        Record::of(&self.0, Milestone::of(&self.0)).with_deposits(&self.0, rows, &cipher())
    }

    /// Gives the first keeper's seat to the node without one, and returns their names.
    fn move_a_seat(&mut self) -> [String; 2] {
        let shard = self.0.map.shard(KEEPERS).unwrap();
        let to = (0..4).map(NodeId).find(|id| shard.seat_of(*id).is_none()).unwrap();
        let from = shard.seats[0].member.node;
        let mut map = (*self.0.map).clone();
        map.apply(&Command::Replace { shard: KEEPERS, from, to }).unwrap();
        map.apply(&Command::Keep(map.version())).unwrap();
        let before = self.0.facts();
        self.0.map = map.into();
        self.0.count_facts(before);
        [from, to].map(|id| self.0.map.node(id).unwrap().spec.name.clone())
    }

    fn keeper(&self, standing: Standing) -> Keeper {
        Keeper { record: Some(self.record()), standing, process: 7, stopped: None }
    }

    /// A process that has heard these from the present keepers, in order.
    fn hearing(&self, keepers: &[&Keeper]) -> Hearing {
        let mut hearing = Hearing::new(false);
        for ((name, _), keeper) in self.0.seats().iter().zip(keepers) {
            hearing.hear(name, Keeper::clone(keeper), &self.0);
        }
        hearing
    }

    /// The operator accepts a loss, and gives up the node that is no keeper.
    fn loss(&self) -> Vouching {
        let names = self.0.map.nodes().map(|(_, node)| node.spec.name.clone());
        Vouching {
            without: names.filter(|it| !self.0.is_keeper(it)).collect(),
            ..Vouch::Loss.into()
        }
    }

    fn waits(&self, hearing: &Hearing) -> bool {
        matches!(hearing.ruling(&self.0), Ruling::Waits(_))
    }

    /// Restored from this one as a backup, with no store node left to wait for.
    fn restored(&self, history: u64) -> Self {
        let restoration = Restoration { version: 1000 * history, ..Default::default() };
        let state = self.0.clone().restored(history, &restoration).unwrap();
        let mut restored = Self(state, self.1.clone(), self.2.clone());
        (0..self.0.map.nodes().count() as u32)
            .for_each(|id| drop(restored.apply(Change::Map(Command::WriteOff(NodeId(id))))));
        restored
    }

    fn adopt(&mut self, lost: &Self, are_lists_lost: bool) {
        let (source, from) = (lost.0.added.payouts.tally, Tally::default());
        self.apply(Change::Keeping(Entry::Take { source, from, stubs: lost.2.clone() }));
        self.take_deposits(&lost.record(), &lost.1);
        self.end(&Hearing::default(), &lost.record(), are_lists_lost);
    }

    /// A keeper hands `list` back as that of `record`, one deposit at a time and each twice, for a while.
    fn take_deposits(&mut self, record: &Record, list: &[Funded]) {
        let Some(summary) = self.0.summary_to_take(record, &cipher(), &self.1).unwrap() else {
            return;
        };
        let source = summary.digest;
        for _ in 0..20 {
            let Some(from) = self.0.wants_deposits(&source) else { return };
            let deposits = Vec::from_iter(list.get(from as usize).copied());
            let page = Change::Keeping(Entry::TakeDeposits { source, from, deposits });
            (0..2).for_each(|_| drop(self.apply(page.clone())));
        }
    }

    fn end(&mut self, hearing: &Hearing, record: &Record, are_lists_lost: bool) {
        let (own, notices) = ((&self.0, &self.1), Notices::default());
        let entry = hearing.adoption(own, record, &notices, are_lists_lost, &cipher());
        self.apply(Change::Keeping(entry.unwrap()));
    }
}

#[test]
fn without_a_roll_a_restart_needs_every_keeper_with_a_majority_whole() {
    use Standing::*;
    let ledger = Ledger::paying();
    for (standings, waits) in [
        (&[InStep, InStep][..], true),
        (&[Whole, Whole, Empty], false),
        (&[InStep], true),
        (&[InStep, Whole], true),
        (&[InStep, Damaged, Empty], true),
    ] {
        let keepers: Vec<_> = standings.iter().map(|it| ledger.keeper(*it)).collect();
        assert_eq!(
            ledger.waits(&ledger.hearing(&Vec::from_iter(&keepers))),
            waits,
            "{standings:?}"
        );
    }
}

#[test]
fn a_move_needs_both_majorities_until_it_is_kept_and_an_earlier_stay_is_not_whole() {
    let mut ledger = Ledger::paying();
    let (stale, kept) = (ledger.keeper(Standing::InStep), ledger.facts());
    let [old, _] = ledger.move_a_seat();
    let synced = ledger.keeper(Standing::InStep);
    let mut hearing = ledger.hearing(&[&synced, &synced]);
    assert!(ledger.waits(&hearing));
    hearing.end();
    assert_eq!(hearing.kept(&ledger.0), kept);
    hearing.hear(&old, synced, &ledger.0);
    assert_eq!(hearing.kept(&ledger.0), kept + 1);
    ledger.keep_all();
    assert!(!ledger.0.is_keeper(&old));

    ledger.move_a_seat();
    ledger.keep_all();
    let (whole, empty) = (ledger.keeper(Standing::InStep), Keeper::default());
    assert!(ledger.waits(&ledger.hearing(&[&stale, &whole, &empty])));
    assert!(!ledger.waits(&ledger.hearing(&[&whole, &whole, &empty])));
}

#[test]
fn a_roll_ends_a_wait_beside_a_dead_keeper_and_no_fact_passes_it_by() {
    let mut ledger = Ledger::paying();
    let before = ledger.keeper(Standing::InStep);
    let opening = ledger.hearing(&[&before, &before]).next_roll(&ledger.0, |_| true);
    ledger.apply(Change::Keeping(opening.unwrap()));
    ledger.keep_all();
    let named = ledger.keeper(Standing::InStep);
    let other = Keeper { process: 8, ..named.clone() };
    assert!(!ledger.waits(&ledger.hearing(&[&named, &named])));
    assert!([&other, &before].iter().all(|it| ledger.waits(&ledger.hearing(&[&named, it]))));

    let closing = ledger.hearing(&[&named, &named, &other]).next_roll(&ledger.0, |_| true);
    ledger.apply(Change::Keeping(closing.unwrap()));
    let (named, empty) = (ledger.keeper(Standing::InStep), Keeper::default());
    let other = Keeper { process: 8, ..named.clone() };
    assert!(ledger.waits(&ledger.hearing(&[&named, &named])));
    let successor = Keeper { stopped: Some(7), ..other.clone() };
    for (keepers, is_kept) in [
        ([&successor, &empty, &other], true),
        ([&other, &empty, &other], false),
        ([&named, &empty, &other], true),
        ([&other, &other, &empty], true),
    ] {
        let mut hearing = ledger.hearing(&keepers);
        hearing.end();
        assert_eq!(hearing.kept(&ledger.0) == ledger.facts(), is_kept);
    }
    ledger.keep_all();
    assert!(!ledger.0.added.keeping.has_roll());
}

#[test]
fn a_loss_is_accepted_only_once_every_store_node_is_heard_or_given_up() {
    let (ledger, empty) = (Ledger::paying(), Keeper::default());
    let spare =
        ledger.0.map.nodes().map(|it| it.1.spec.name.clone()).find(|it| !ledger.0.is_keeper(it));
    let (spare, added) = (spare.unwrap(), "added".to_owned());
    let mut hearing = ledger.hearing(&[&empty, &empty, &empty]);
    assert!(hearing.vouch(Vouch::Loss, &ledger.0).unwrap_err().problem.ends_with(&spare));
    hearing
        .clone()
        .vouch(Vouching { without: [spare.clone()].into(), ..Vouch::Loss.into() }, &ledger.0)
        .unwrap();

    hearing.hear(&spare, empty, &ledger.0);
    let listed = Vouching { listed: [added].into(), ..Vouch::Loss.into() };
    assert!(hearing.vouch(listed, &ledger.0).unwrap_err().problem.ends_with("does not know added"));
    hearing.vouch(Vouch::Loss, &ledger.0).unwrap();
}

#[test]
fn a_head_is_shown_and_its_epoch_runs_only_once_it_is_kept() {
    let mut ledger = Ledger::paying();
    ledger.deposit(1);
    ledger.apply(Change::Publish { after: 0, size: 1, root: ledger.0.frontier.root() });
    ledger.apply(Change::Keeping(Entry::Kept(ledger.facts() - 1)));
    assert_eq!((ledger.0.head().size, ledger.0.shown_size()), (1, 0));
    for epoch in 2..8 {
        let horizon = ledger.0.map.announced_horizon();
        (0..3).for_each(|_| drop(ledger.apply(Change::Tick(ledger.0.next_tick()))));
        let shown = ledger.0.shown_heads().back().unwrap().epoch;
        assert_eq!((ledger.0.head().epoch, shown), (epoch, epoch - 1));
        assert_eq!(ledger.0.map.announced_horizon(), horizon);
        ledger.keep_all();
    }
    assert_eq!((ledger.0.shown_size(), ledger.0.map.announced_horizon()), (1, 4));
}

#[test]
fn a_milestone_shows_a_lost_deposit_that_no_root_held() {
    let (mut lost, mut fork) = (Ledger::paying(), Ledger::paying());
    lost.deposit(1);
    let milestone = Milestone::of(&lost.0);
    for number in 2..5 {
        assert!(fork.0.lacks_in(&milestone, &fork.1, &fork.2, &Vec::new()).unwrap().is_some());
        assert_eq!(lost.0.lacks_in(&milestone, &lost.1, &lost.2, &Vec::new()).unwrap(), None);
        [&mut lost, &mut fork].into_iter().for_each(|ledger| ledger.deposit(number));
    }
}

#[test]
fn vouching_pauses_payouts_only_if_too_few_disks_are_whole() {
    let mut ledger = Ledger::paying();
    let (whole, empty) = (ledger.keeper(Standing::Whole), Keeper::default());
    let mut hearing = ledger.hearing(&[&whole, &whole]);
    hearing.vouch(Vouch::Loss, &ledger.0).unwrap();
    assert_eq!(hearing.ruling(&ledger.0), Ruling::Vouched { are_lists_lost: false });

    let mut hearing = ledger.hearing(&[&whole, &empty, &empty]);
    assert!(hearing.vouch(Vouch::Disks, &ledger.0).unwrap_err().advice.contains("--accept-loss"));
    hearing.vouch(ledger.loss(), &ledger.0).unwrap();
    assert_eq!(hearing.ruling(&ledger.0), Ruling::Vouched { are_lists_lost: true });
    let before = ledger.facts();
    ledger.apply(Change::Keeping(Entry::Vouched { are_lists_lost: true }));
    assert_eq!((ledger.redeem(1), ledger.facts()), (Err(VoucherRefusal::Paused), before + 1));
}

#[test]
fn a_restore_takes_the_list_of_the_latest_history_in_place_of_a_longer_one_and_its_own() {
    let mut first = Ledger::paying();
    let mut second = first.restored(2);
    second.adopt(&first, false);
    (1..9).for_each(|never_kept| _ = first.redeem(never_kept).unwrap());
    second.redeem(20).unwrap();

    let mut third = first.restored(3);
    let (long, late) = (first.keeper(Standing::Whole), second.keeper(Standing::Whole));
    assert!(third.waits(&third.hearing(&[&long, &late])));
    let (hearing, record) = (third.hearing(&[&long, &late, &late]), late.listed().unwrap());
    assert_eq!(hearing.ruling(&third.0), Ruling::Adopts { record, are_lists_lost: false });
    third.adopt(&second, false);
    assert_eq!(
        [20, 1].map(|it| third.redeem(it).unwrap()),
        [Redemption::AlreadyRedeemed, Redemption::Redeemed]
    );
    assert!(third.0.shown_heads().is_empty() && third.0.lacks(&record.milestone).is_none());
    assert_eq!(second.0.lacks(&Milestone::of(&third.0)), Some("a restore"));
    third.keep_all();
    assert_eq!(third.0.shown_heads().back(), Some(&third.0.head()));
}

#[test]
fn keepers_that_show_less_than_the_backup_are_not_believed() {
    let mut ledger = Ledger::paying();
    let old = ledger.keeper(Standing::Whole);
    ledger.redeem(1).unwrap();
    ledger.keep_all();
    let restored = ledger.restored(2);
    let mut hearing = restored.hearing(&[&old, &old, &old]);
    assert!(hearing.vouch(Vouch::Disks, &restored.0).is_err());
    hearing.vouch(restored.loss(), &restored.0).unwrap();
    assert_eq!(hearing.ruling(&restored.0), Ruling::AdoptsOwn);
}

#[test]
fn a_restore_also_waits_for_keepers_that_only_a_record_names() {
    let mut ledger = Ledger::paying();
    let restored = ledger.restored(2);
    let [_, new] = ledger.move_a_seat();
    let whole = ledger.keeper(Standing::Whole);
    let mut hearing = restored.hearing(&[&whole, &Keeper::default(), &whole]);
    assert!(restored.waits(&hearing));
    hearing.hear(&new, whole, &restored.0);
    assert!(!restored.waits(&hearing));
}

#[test]
fn a_false_list_is_not_adopted_and_gives_way_to_the_true_one() {
    let (mut lost, mut liar) = (Ledger::paying(), Ledger::paying());
    let mut restored = lost.restored(2);
    lost.redeem(1).unwrap();
    liar.redeem(2).unwrap();
    restored.adopt(&Ledger(lost.0.clone(), Vec::new(), liar.2), false);
    restored.apply(Change::Keeping(Hearing::default().own_adoption(&restored.0)));
    assert!(restored.0.is_recovering());
    (0..2).for_each(|_| restored.adopt(&lost, false));
    assert_eq!(restored.redeem(1), Ok(Redemption::AlreadyRedeemed));
}

#[test]
fn a_step_ends_the_ticks_and_begins_only_the_next_epoch_once_this_one_is_kept() {
    let mut ledger = Ledger::paying();
    ledger.keep_all();
    let mut epoch_after = |change| (ledger.apply(change), ledger.0.head().epoch).1;
    let changes = [Change::Step(3), Change::Tick(1000), Change::Step(2), Change::Step(3)];
    assert_eq!(changes.map(&mut epoch_after), [1, 1, 2, 2]);
    ledger.keep_all();
    ledger.apply(Change::Step(3));
    assert_eq!((ledger.0.head().epoch, ledger.0.time), (3, 2000));
}

fn roots(state: &State) -> Vec<(u64, quietmeter_protocol::Root)> {
    state.heads().map(|head| (head.height, head.root)).collect()
}

#[test]
fn a_restore_has_just_the_keepers_deposits_and_heads_whatever_its_file_had() {
    let first = Ledger::paying();
    let mut lost = first.with(&[1, 2, 3]);
    lost.deposit(4);
    for own in [&[][..], &[1, 2], &[1, 2, 3, 4], &[1, 2, 3, 4, 5], &[1, 4], &[2, 1, 3, 4]] {
        let mut restored = first.clone();
        own.iter().for_each(|number| restored.deposit(*number));
        restored.publish();
        let mut restored = restored.restored(2);
        let meanwhile = Milestone::of(&restored.0);
        restored.adopt(&lost, false);
        assert_eq!((&restored.1, restored.0.totals()), (&lost.1, lost.0.totals()), "{own:?}");
        assert_eq!(roots(&restored.0), roots(&lost.0), "{own:?}");
        assert_eq!((restored.0.is_recovering(), restored.0.wait_for_rotation()), (false, None));
        assert_eq!(restored.0.lacks(&meanwhile), None);
    }
    let (mut restored, fork) = (lost.restored(2), first.with(&[5]));
    restored.adopt(&fork, false);
    assert_eq!((restored.0.is_recovering(), restored.0.totals()), (false, fork.0.totals()));
    assert!(restored.0.wait_for_rotation().is_some(), "its file had shown those deposits");
}

#[test]
fn a_newer_backup_brings_back_what_a_restore_has_lost_and_only_all_of_it_ends_the_wait() {
    let older = Ledger::paying().with(&[1]);
    let newer = older.with(&[2]);
    let lost = newer.with(&[3]);
    for is_noticed in [true, false] {
        let (mut last, mut hearing) = (older.restored(2), Hearing::default());
        hearing.witness(&Milestone::of(if is_noticed { &lost.0 } else { &older.0 }));
        last.end(&hearing, &older.record(), true);
        for (history, (file, has)) in
            (3..).zip([(&older, &older), (&newer, &newer), (&older, &newer), (&lost, &lost)])
        {
            let mut next = file.restored(history);
            next.adopt(&last, false);
            assert_eq!((next.0.is_recovering(), next.0.totals()), (false, has.0.totals()));
            assert_eq!(roots(&next.0), roots(&has.0));
            let lacks_some = is_noticed && has.0.totals() != lost.0.totals();
            assert_eq!(next.0.wait_for_rotation().is_some(), lacks_some, "{history}");
            last = next;
        }
    }
}

#[test]
fn a_loss_of_unknown_extent_calls_for_a_rotation_whatever_is_restored() {
    let older = Ledger::paying().with(&[1]);
    let (lost, mut first, mut hearing) = (older.with(&[2]), older.restored(2), Hearing::default());
    hearing.witness(&Milestone::of(&lost.0));
    first.end(&hearing, &older.record(), true);
    first.0.added.missed = None;
    let mut second = lost.restored(3);
    second.adopt(&first, false);
    assert!(second.0.totals() == lost.0.totals() && second.0.wait_for_rotation().is_some());
}

#[test]
fn deposits_that_do_not_lead_to_the_signed_record_are_never_gone_on_from() {
    let first = Ledger::paying();
    let (lost, hearing) = (first.with(&[1, 2]), Hearing::default());
    let unpaid = vec![lost.1[0], (lost.1[1].0, None)];
    for list in [first.with(&[1, 3]).1, first.with(&[2, 1]).1, first.with(&[1]).1, unpaid] {
        let mut restored = first.restored(2);
        restored.take_deposits(&lost.record(), &list);
        restored.end(&hearing, &lost.record(), false);
        restored.end(&hearing, &Record::of(&lost.0, Milestone::of(&lost.0)), true);
        restored.apply(Change::Keeping(hearing.own_adoption(&restored.0)));
        assert!(restored.0.is_recovering());
        restored.adopt(&lost, false);
        assert_eq!((restored.0.is_recovering(), &restored.1), (false, &lost.1));
    }
}

#[test]
fn keepers_that_show_less_than_a_witness_are_not_believed_and_a_lost_deposit_calls_for_a_rotation()
{
    let backup = Ledger::paying().with(&[1]);
    let mut unpublished = backup.clone();
    unpublished.deposit(2);
    let lost = backup.with(&[2]);
    for (kept, has_lost) in [(&backup, true), (&unpublished, false)] {
        let (mut restored, old) = (backup.restored(2), kept.keeper(Standing::Whole));
        let mut hearing = restored.hearing(&[&old, &old, &old]);
        assert!(!restored.waits(&hearing));
        hearing.witness(&Milestone::of(&lost.0));
        assert!(hearing.vouch(Vouch::Disks, &restored.0).is_err());
        restored.take_deposits(&kept.record(), &kept.1);
        restored.end(&hearing, &kept.record(), true);
        assert_eq!(restored.0.wait_for_rotation().is_some(), has_lost);
        assert_eq!(roots(&restored.0) != roots(&lost.0), has_lost);

        // One more restore is no way round it.
        let mut again = backup.restored(3);
        again.adopt(&restored, false);
        assert_eq!(again.0.wait_for_rotation().is_some(), has_lost);
    }
}

#[test]
fn a_record_without_deposits_serves_a_file_that_has_them_and_no_older_one() {
    let old = Ledger::paying().with(&[1]);
    let (mut new, lost) = (old.clone(), old.with(&[2]));
    new.deposit(2);
    let record = Record::of(&lost.0, Milestone::of(&lost.0));
    let keeper = Keeper { record: Some(record.clone()), ..lost.keeper(Standing::Whole) };
    for (file, has_all) in [(old, false), (new, true)] {
        let mut restored = file.restored(2);
        let mut hearing = restored.hearing(&[&keeper, &keeper, &keeper]);
        assert_eq!(hearing.vouch(Vouch::Disks, &restored.0).is_ok(), has_all);
        hearing.vouch(restored.loss(), &restored.0).unwrap();
        restored.end(&hearing, &record, false);
        assert_eq!(restored.0.wait_for_rotation().is_none(), has_all);
        assert_eq!(roots(&restored.0) == roots(&lost.0), has_all);
    }
}

impl Ledger {
    /// Beside these dead nodes. Returns the extras that it then has.
    fn tend_extras(&mut self, dead: &[&String]) -> Vec<String> {
        let silent = dead
            .iter()
            .map(|name| (self.0.map.node_named(name).unwrap(), std::time::Duration::MAX));
        let liveness = Liveness { silent: silent.collect(), ..Liveness::default() };
        self.0
            .next_extras(&liveness)
            .into_iter()
            .for_each(|it| drop(self.apply(Change::Keeping(it))));
        self.keep_all();
        assert!(self.0.next_extras(&liveness).is_none());
        self.0.seats().into_iter().skip(3).map(|(name, _)| name).collect()
    }
}

#[test]
fn five_regions_have_five_keepers_and_a_dead_extra_stays_until_another_can_take_its_place() {
    assert!(Ledger::paying_beside(4).tend_extras(&[]).is_empty());
    let mut ledger = Ledger::paying_beside(6);
    let first = ledger.tend_extras(&[]);
    let second = ledger.tend_extras(&[&first[0]]);
    assert!(second.len() == 2 && second.contains(&first[1]) && !second.contains(&first[0]));
    assert_eq!(ledger.tend_extras(&[&first[0], &first[1]]), second);

    for (name, left) in [(&first[0], 2), (&first[1], 0)] {
        ledger.apply(Change::Map(Command::Drain(ledger.0.map.node_named(name).unwrap())));
        assert_eq!(ledger.tend_extras(&[]).len(), left);
    }
}

#[test]
fn any_three_of_five_keepers_keep_a_fact_and_a_restore_hears_all_five() {
    let mut ledger = Ledger::paying_beside(5);
    let (backup, as_a_spare) = (ledger.clone(), ledger.keeper(Standing::Whole));
    ledger.tend_extras(&[]);
    let old = ledger.keeper(Standing::InStep);
    ledger.deposit(1);
    let (new, empty) = (ledger.keeper(Standing::InStep), Keeper::default());
    for (keepers, is_kept) in
        [([&old, &old, &new, &new, &new], true), ([&new, &new, &old, &old, &old], false)]
    {
        let mut hearing = ledger.hearing(&keepers);
        hearing.end();
        assert_eq!(hearing.kept(&ledger.0) == ledger.facts(), is_kept);
    }
    assert!(ledger.waits(&ledger.hearing(&[&old, &old, &empty, &as_a_spare, &empty])));
    assert!(!ledger.waits(&ledger.hearing(&[&old, &old, &empty, &old, &empty])));

    let mut restored = backup.restored(2);
    let mut hearing = restored.hearing(&[&old, &old, &empty]);
    for (name, _) in &ledger.0.seats()[3..] {
        assert!(restored.waits(&hearing));
        hearing.hear(name, new.clone(), &restored.0);
    }
    let record = new.listed().unwrap();
    assert_eq!(hearing.ruling(&restored.0), Ruling::Adopts { record, are_lists_lost: false });
    restored.adopt(&ledger, false);
    assert_eq!(Vec::from_iter(restored.0.keepers().iter().map(Vec::len)), [5, 3]);
}
