//! The rules, on a list in memory.

use quietmeter_protocol::{DeploymentId, Element, Nullifier, VoucherKey};

use super::*;

fn stub(generation: Generation, number: u64, dollars: &str, payee: &str) -> Stub {
    let (key, nullifier) = (VoucherKey::new(generation, [1; 32]), Nullifier(Element::from(number)));
    let (amount, payee) = (dollars.parse().unwrap(), payee.parse().unwrap());
    Stub::from(&key.sign(&DeploymentId([2; 32]), nullifier, amount, payee))
}

#[derive(Clone)]
struct Rig(Payouts, Vec<Stub>, Now);

impl Rig {
    /// With a daily limit of $10.
    fn open() -> Self {
        let now = Now { epoch: 1, ..Now::default() };
        let mut rig = Self(Payouts::default(), Vec::new(), now);
        assert_eq!(rig.redeem(stub(0, 0, "1", "a")), Err(VoucherRefusal::Off));
        rig.set(PayoutSetting::On { daily_limit: "10".parse().unwrap() }).unwrap();
        rig
    }

    fn apply(&mut self, entry: Entry) -> Result<Vec<Verdict>, String> {
        self.0.apply(&entry, self.2, &mut self.1).unwrap()
    }

    fn set(&mut self, setting: PayoutSetting) -> Result<(), String> {
        self.apply(Entry::Set(setting)).map(drop)
    }

    fn redeem(&mut self, stub: Stub) -> Verdict {
        self.apply(Entry::Redeem(stub)).unwrap()[0]
    }

    fn replay(&mut self, stub: Stub) -> Verdict {
        self.apply(Entry::Replay(vec![stub])).unwrap()[0]
    }

    fn void(&mut self, voider: Voider, stub: Stub) -> Verdict {
        self.apply(Entry::Void(voider, stub.into())).unwrap()[0]
    }

    fn fate(&self, stub: Stub) -> Fate {
        self.0.fate(stub.generation, &stub.id, self.2, &self.1).unwrap()
    }
}

#[test]
fn a_repeat_gets_its_answer_whatever_has_happened_since() {
    let (mut rig, paid) = (Rig::open(), stub(0, 1, "10", "a"));
    assert_eq!(rig.redeem(paid), Ok(Redemption::Redeemed));
    rig.set(PayoutSetting::Off).unwrap();
    rig.0.pause(Pause::Restored);
    rig.2.generation = 1;
    let before = rig.0.clone();
    assert_eq!(rig.redeem(paid), Ok(Redemption::AlreadyRedeemed));
    assert_eq!(rig.redeem(stub(0, 1, "10", "b")), Err(VoucherRefusal::OtherPayee));
    assert_eq!(rig.redeem(stub(0, 1, "9", "a")), Err(VoucherRefusal::OtherPayee));
    assert_eq!((rig.fate(paid), rig.0), (Fate::Redeemed, before));
}

#[test]
fn no_24_hours_pass_the_daily_limit() {
    let mut rig = Rig::open();
    rig.2.time = HOUR_MS - 1;
    assert_eq!(rig.redeem(stub(0, 1, "6", "a")), Ok(Redemption::Redeemed));
    rig.2.time += 24 * HOUR_MS;
    assert_eq!(rig.redeem(stub(0, 2, "4.01", "b")), Err(VoucherRefusal::DailyLimit));
    assert_eq!(rig.redeem(stub(0, 3, "4", "c")), Ok(Redemption::Redeemed));
    rig.2.time += 1;
    assert_eq!(rig.redeem(stub(0, 2, "4.01", "b")), Ok(Redemption::Redeemed));
    assert_eq!(rig.0.redeemed[&0], 14_010_000_000);
}

#[test]
fn only_the_current_generation_is_redeemed_and_an_ended_one_lapses() {
    let (mut rig, old, new) = (Rig::open(), stub(0, 1, "1", "a"), stub(1, 2, "1", "b"));
    assert_eq!((rig.fate(old), rig.redeem(new)), (Fate::Open, Err(VoucherRefusal::InvalidVoucher)));
    rig.2.generation = 1;
    assert_eq!((rig.fate(old), rig.redeem(old)), (Fate::Lapsed, Err(VoucherRefusal::Lapsed)));
    assert_eq!(rig.replay(old), Err(VoucherRefusal::NotReplaying));
    assert_eq!(rig.redeem(new), Ok(Redemption::Redeemed));
}

#[test]
fn a_restored_ledger_neither_redeems_nor_lapses_until_billing_has_replayed() {
    let (mut rig, paid, unpaid) = (Rig::open(), stub(0, 1, "50", "a"), stub(0, 2, "1", "b"));
    rig.0.pause(Pause::Restored);
    rig.0.pause(Pause::Reopened);
    assert_eq!(rig.redeem(paid), Err(VoucherRefusal::Paused));
    rig.2.generation = 1;
    assert_eq!((rig.fate(paid), rig.redeem(paid)), (Fate::Open, Err(VoucherRefusal::Paused)));
    let resume = |redemptions| PayoutSetting::Resume { redemptions };
    assert!(rig.set(resume(None)).is_err() && rig.set(resume(Some(1))).is_err());
    assert_eq!(rig.replay(paid), Ok(Redemption::Redeemed));
    rig.2.is_unsure = true;
    assert!(rig.set(resume(Some(1))).is_err());
    rig.2.is_unsure = false;
    rig.set(resume(Some(1))).unwrap();
    assert_eq!((rig.fate(paid), rig.fate(unpaid)), (Fate::Redeemed, Fate::Lapsed));
    assert_eq!(rig.redeem(stub(1, 3, "1", "c")), Err(VoucherRefusal::DailyLimit));
}

#[test]
fn a_payout_is_redeemed_or_voided_and_never_both() {
    let (mut rig, paid, unpaid) = (Rig::open(), stub(0, 1, "1", "a"), stub(0, 2, "2", "b"));
    assert_eq!(rig.redeem(paid), Ok(Redemption::Redeemed));
    assert_eq!(rig.void(Voider::Billing, paid), Err(VoucherRefusal::TooLate));
    for _ in 0..2 {
        assert_eq!(rig.void(Voider::Billing, unpaid), Ok(Redemption::Voided));
    }
    for voucher in [unpaid, stub(0, 2, "2", "another")] {
        assert_eq!(rig.redeem(voucher), Err(VoucherRefusal::Lapsed));
    }
    assert_eq!((rig.fate(paid), rig.fate(unpaid)), (Fate::Redeemed, Fate::Lapsed));
    assert_eq!((rig.0.redemptions(), rig.0.recent(rig.2)), (1, 1_000_000_000));
    assert_eq!((rig.0.voids.by_billing, rig.0.voids.amounts[&0]), (1, 2_000_000_000));
}

#[test]
fn gateways_void_only_in_an_old_generation_and_only_so_many_a_day() {
    let (mut rig, old) = (Rig::open(), stub(0, 1, "1", "a"));
    assert!(rig.void(Voider::Gateway, old).is_err());
    rig.2.has_old_payouts = true;
    add_to_day(&mut rig.0.recent_voids, OLD_VOIDS_A_DAY - 1, rig.2);
    assert_eq!(
        (rig.fate(old), rig.void(Voider::Gateway, old)),
        (Fate::Open, Ok(Redemption::Voided))
    );
    assert_eq!(rig.void(Voider::Billing, old), Err(VoucherRefusal::Lapsed));
    assert!(rig.void(Voider::Gateway, stub(0, 2, "1", "a")).is_err());
    assert_eq!(rig.void(Voider::Billing, stub(0, 3, "1", "a")), Ok(Redemption::Voided));
    rig.2.time += 25 * HOUR_MS;
    assert_eq!(rig.void(Voider::Gateway, stub(0, 2, "1", "a")), Ok(Redemption::Voided));
}

#[test]
fn a_replay_that_may_have_been_refunded_is_held_until_billing_decides_it() {
    let endings: [fn(&mut Now); 2] = [|now| now.generation = 1, |now| now.has_old_payouts = true];
    for end in endings {
        let (mut rig, [early, paid, unpaid]) =
            (Rig::open(), [1, 2, 3].map(|it| stub(0, it, "1", "a")));
        rig.set(PayoutSetting::Off).unwrap();
        rig.2.minds_gaps = true;
        rig.restore();
        assert_eq!(rig.replay(early), Ok(Redemption::Redeemed));
        end(&mut rig.2);
        assert_eq!([paid, unpaid].map(|it| rig.replay(it)), [Err(VoucherRefusal::InDoubt); 2]);
        let resume = PayoutSetting::Resume { redemptions: Some(1) };
        for decision in [Entry::Confirm(vec![paid]), Entry::ReplayVoids(vec![unpaid.into()])] {
            assert!(rig.set(resume).unwrap_err().contains("in doubt"));
            assert_eq!(rig.fate(unpaid), Fate::Open);
            assert!(rig.apply(decision).unwrap()[0].is_ok());
        }
        rig.set(resume).unwrap();
        let fates = [Ok(Redemption::AlreadyRedeemed), Err(VoucherRefusal::Lapsed)];
        assert_eq!([paid, unpaid].map(|it| rig.redeem(it)), fates);
    }
}

#[test]
fn a_restored_ledger_voids_only_what_billing_replays() {
    let (mut rig, paid, unpaid) = (Rig::open(), stub(0, 1, "1", "a"), stub(0, 2, "2", "b"));
    let replay =
        |rig: &mut Rig, stub: Stub| rig.apply(Entry::ReplayVoids(vec![stub.into()])).unwrap()[0];
    assert_eq!(replay(&mut rig, unpaid), Err(VoucherRefusal::NotReplaying));
    rig.0.pause(Pause::Restored);
    rig.2.has_old_payouts = true;
    for voider in [Voider::Billing, Voider::Gateway] {
        assert_eq!(rig.void(voider, paid), Err(VoucherRefusal::Paused));
    }
    assert_eq!(replay(&mut rig, unpaid), Ok(Redemption::Voided));
    let resume = PayoutSetting::Resume { redemptions: Some(1) };
    assert!(rig.set(resume).is_err(), "a void is no redemption");
    assert_eq!(
        (rig.replay(paid), rig.replay(unpaid)),
        (Ok(Redemption::Redeemed), Err(VoucherRefusal::Lapsed))
    );
    assert_eq!(replay(&mut rig, paid), Err(VoucherRefusal::TooLate));
    rig.set(resume).unwrap();
}

#[test]
fn a_restored_ledger_that_is_reminded_of_a_fate_keeps_to_it() {
    let [paid, voided, lapsed] = [1, 2, 3].map(|number| stub(0, number, "1", "a"));
    let (mut lost, mut restored) = (Rig::open(), Rig::open());
    lost.redeem(paid).unwrap();
    lost.void(Voider::Billing, voided).unwrap();
    assert_eq!(lost.0.closed(lapsed.into(), lost.2, &lost.1).unwrap(), None);
    (lost.2.generation, restored.2.generation) = (1, 1);
    let signed = |it: Stub| lost.0.closed(it.into(), lost.2, &lost.1).unwrap().unwrap().1;
    let reminder = Entry::Remind([paid, voided, lapsed].map(signed).into());
    assert_eq!(restored.apply(reminder.clone()), Ok(Vec::new()), "only during the pause");
    restored.0.pause(Pause::Restored);
    for news in [3, 0] {
        assert_eq!(restored.apply(reminder.clone()).unwrap().len(), news);
    }
    assert_eq!(restored.replay(lapsed), Err(VoucherRefusal::Lapsed));
    assert_eq!(restored.redeem(paid), Ok(Redemption::AlreadyRedeemed));
    for it in [paid, voided, lapsed] {
        assert_eq!(restored.fate(it), lost.fate(it));
    }
    assert_eq!((restored.0.redemptions(), restored.0.voids.by_billing), (1, 1));
}

#[test]
fn a_restored_ledger_that_has_all_of_an_ended_generation_replays_no_more_of_it() {
    let [early, late, unsent] = [1, 2, 3].map(|number| stub(0, number, "1", "a"));
    let mut lost = Rig::open();
    lost.redeem(early).unwrap();
    let mut restored = lost.clone();
    lost.redeem(late).unwrap();
    lost.2.generation = 1;
    let mut from_a_late_backup = lost.clone();
    for rig in [&mut restored, &mut from_a_late_backup] {
        // The second restore is from a backup that was made during the pause.
        for _ in 0..2 {
            rig.0.note_whole_generations(rig.2);
            rig.0.pause(Pause::Restored);
            rig.2.generation = 1;
        }
    }
    let recall = Entry::Recall(lost.0.ended_before(1));
    for (entry, fate) in [
        (recall.clone(), Fate::Open),
        (Entry::Remind(vec![late]), Fate::Open),
        (recall, Fate::Lapsed),
    ] {
        restored.apply(entry).unwrap();
        assert_eq!(restored.fate(unsent), fate);
    }
    for mut rig in [restored, from_a_late_backup] {
        assert_eq!(rig.replay(unsent), Err(VoucherRefusal::Lapsed));
        assert_eq!(rig.replay(late), Ok(Redemption::AlreadyRedeemed));
        assert_eq!(rig.replay(stub(1, 4, "1", "b")), Ok(Redemption::Redeemed));
    }
}

#[test]
fn payouts_that_are_off_resume_under_an_old_key_and_stay_off_until_a_switch() {
    let (mut rig, voided) = (Rig::open(), stub(0, 1, "1", "a"));
    rig.0.note_whole_generations(rig.2);
    rig.0.pause(Pause::Restored);
    rig.2.has_old_payouts = true;
    assert!(rig.0.awaits_a_switch(rig.2));
    let mut turned_on_meanwhile = rig.clone();
    rig.set(PayoutSetting::Off).unwrap();
    assert!(!rig.0.awaits_a_switch(rig.2));
    let on = PayoutSetting::On { daily_limit: Money::MAX };
    for rig in [&mut rig, &mut turned_on_meanwhile] {
        rig.set(PayoutSetting::Resume { redemptions: Some(0) }).unwrap();
        assert!(rig.set(on).is_err());
        assert_eq!((rig.0.pause, rig.redeem(voided)), (None, Err(VoucherRefusal::Off)));
        rig.2.generation = 1;
        rig.set(on).unwrap();
        assert_eq!(rig.redeem(voided), Err(VoucherRefusal::Lapsed));
    }
}

#[test]
fn a_payout_is_renewed_once_and_only_if_it_never_had_a_refund_ticket() {
    let (mut rig, [open, paid, voided]) = (Rig::open(), [1, 2, 3].map(|it| stub(0, it, "1", "a")));
    let renewed_in = |rig: &mut Rig, stub: Stub, epoch| {
        rig.apply(Entry::Renew(stub.into(), epoch)).unwrap();
        rig.0.closed(stub.into(), rig.2, &rig.1).unwrap().and_then(|(_, it)| it.renewed_in())
    };
    rig.2.has_old_payouts = true;
    rig.redeem(paid).unwrap();
    rig.void(Voider::Gateway, voided).unwrap();
    let backup = rig.clone();
    for epoch in [400, 401] {
        let found = [open, paid, voided].map(|it| renewed_in(&mut rig, it, epoch));
        assert_eq!(found, [Some(400), None, None]);
    }
    assert_eq!((rig.redeem(open), rig.0.voids.by_age), (Err(VoucherRefusal::Lapsed), 2));
    rig.2.generation = 1;
    assert_eq!(rig.fate(open), Fate::Open, "a gateway of 0.3.0 would sign the old epoch");

    let mut restored = backup;
    restored.0.note_whole_generations(restored.2);
    restored.0.pause(Pause::Restored);
    let mut reminded = restored.clone();
    reminded.apply(Entry::Remind(rig.1)).unwrap();
    assert_eq!(renewed_in(&mut reminded, open, 402), Some(400));
    assert_eq!(renewed_in(&mut restored, open, 402), None);
    restored.set(PayoutSetting::Resume { redemptions: Some(1) }).unwrap();
    assert_eq!(renewed_in(&mut restored, open, 402), None, "it may have forgotten a void");
}

impl Rig {
    fn recording() -> Self {
        let mut rig = Self::open();
        rig.0.record_tellings_from(0);
        rig
    }

    /// The epoch of the refund, after a gateway has asked for this one.
    fn tell(&mut self, stub: Stub, epoch: Option<Epoch>) -> Option<Epoch> {
        self.apply(Entry::Tell(stub.into(), epoch)).unwrap();
        let (fate, stub) = self.0.closed(stub.into(), self.2, &self.1).unwrap().unwrap();
        assert_eq!(fate, Fate::Lapsed);
        stub.renewed_in()
    }

    fn restore(&mut self) {
        self.0.note_whole_generations(self.2);
        self.0.pause(Pause::Restored);
    }
}

#[test]
fn the_first_telling_of_a_void_or_a_lapse_decides_its_epoch() {
    for by_a_switch in [false, true] {
        let mut rig = Rig::recording();
        let [early, late, paid] = [1, 2, 3].map(|it| stub(0, it, "1", "a"));
        rig.redeem(paid).unwrap();
        rig.apply(Entry::Tell(early.into(), Some(7))).unwrap();
        assert_eq!(rig.1.len(), 1, "an open payout has nothing to tell");
        match by_a_switch {
            true => rig.2.generation = 1,
            false => drop([early, late].map(|it| rig.void(Voider::Billing, it).unwrap())),
        }
        assert_eq!([early, late].map(|it| rig.fate(it)), [Fate::Open; 2]);
        assert_eq!([None, Some(400)].map(|it| rig.tell(early, it)), [None; 2]);
        assert_eq!([Some(400), None, Some(401)].map(|it| rig.tell(late, it)), [Some(400); 3]);
        rig.apply(Entry::Tell(paid.into(), Some(400))).unwrap();
        let fates = [early, late, paid].map(|it| rig.fate(it));
        assert_eq!(fates, [Fate::Lapsed, Fate::Open, Fate::Redeemed]);
        assert_eq!([early, late].map(|it| rig.redeem(it)), [Err(VoucherRefusal::Lapsed); 2]);
        assert_eq!(rig.0.redemptions(), 1);
    }
}

#[test]
fn nothing_is_renewed_that_may_have_been_told_without_a_record() {
    let resume = PayoutSetting::Resume { redemptions: Some(0) };
    let [lapsed, voided, later] = [(0, 1), (1, 2), (1, 3)].map(|(of, it)| stub(of, it, "1", "a"));
    let mut upgraded = Rig::open();
    upgraded.2.generation = 1;
    upgraded.0.record_tellings_from(1);
    assert_eq!(upgraded.tell(lapsed, Some(400)), None);

    let mut restored = Rig::recording();
    restored.2.generation = 1;
    restored.void(Voider::Billing, voided).unwrap();
    restored.restore();
    let mut old = restored.clone();
    for _ in 0..2 {
        assert_eq!([lapsed, voided].map(|it| restored.tell(it, Some(400))), [None; 2]);
        restored.set(resume).unwrap();
    }
    restored.void(Voider::Billing, later).unwrap();
    assert_eq!(restored.tell(later, Some(400)), Some(400));

    old.2.has_old_payouts = true;
    old.set(resume).unwrap();
    old.void(Voider::Billing, later).unwrap();
    assert_eq!(old.tell(later, Some(400)), None, "a gateway's void may have been lost");

    let mut flooded = Rig::recording();
    flooded.2.generation = 1;
    add_to_day(&mut flooded.0.recent_voids, OLD_VOIDS_A_DAY, flooded.2);
    assert_eq!((flooded.tell(lapsed, None), flooded.1.len()), (None, 0));
    flooded.2.time += 48 * HOUR_MS;
    assert_eq!(flooded.tell(lapsed, Some(400)), None);
}

#[test]
#[should_panic(expected = "its refund has expired")]
fn a_void_from_before_a_restore_comes_back_to_a_late_wallet() {
    let (mut rig, voided) = (Rig::recording(), stub(0, 1, "1", "a"));
    rig.void(Voider::Billing, voided).unwrap();
    rig.restore();
    rig.set(PayoutSetting::Resume { redemptions: Some(0) }).unwrap();
    assert_eq!(rig.tell(voided, Some(400)), Some(400), "its refund has expired");
}

#[test]
#[should_panic(expected = "its refund has expired")]
fn a_lapse_from_before_the_upgrade_comes_back_to_a_late_wallet() {
    let (mut rig, lapsed) = (Rig::open(), stub(0, 1, "1", "a"));
    rig.2.generation = 1;
    rig.0.record_tellings_from(rig.2.generation);
    assert_eq!(rig.tell(lapsed, Some(400)), Some(400), "its refund has expired");
}

#[test]
#[should_panic(expected = "its refund has expired")]
fn a_void_whose_answer_was_lost_comes_back_to_a_late_wallet() {
    let (mut rig, voided) = (Rig::recording(), stub(0, 1, "1", "a"));
    rig.void(Voider::Billing, voided).unwrap();
    rig.tell(voided, None);
    assert_eq!(rig.tell(voided, Some(400)), Some(400), "its refund has expired");
}
