use quietmeter_client_core::START;
use quietmeter_protocol::Nullifier;

use super::*;
use crate::stored::reading::Reading;

const TEN_MINUTES: Millis = 600_000;

fn asker(request: u64, proxy: ProxyId, inherits: bool) -> Input {
    let visit = Some(Visit { proxy, number: 1 << 20, has_heirs: true });
    Input::Asks(Asker { inherits, ..Asker::of(request.into(), visit) })
}

/// Requests from 0 on wait at proxy 1.
fn paying(requests: u64, has_heirs: bool) -> (Once, Roll) {
    let (mut once, mut roll) = (Once::default(), Roll::default());
    for request in 0..requests {
        let visit = Visit { proxy: 1, number: roll.arrive(), has_heirs };
        let ticket = TicketId::first(1, request);
        let spends = Spends { ticket, salts: vec![7], may_repeat: false };
        once.handle(0, Input::Spends(Asker::of(request.into(), Some(visit)), spends, None));
    }
    (once, roll)
}

fn pays(once: &Once, now: Millis, asks: Input) -> bool {
    once.clone().handle(now, asks) == Some(Effect::Pay)
}

#[test]
fn an_orphan_lasts_ten_minutes_from_when_it_is_seen_or_the_machine_starts_again() {
    let ((mut once, roll), seen) = (paying(1, true), 1000 * TEN_MINUTES);
    once.handle(seen, Input::Roll { proxy: 1, roll, is_running: false });
    once.handle(seen, Input::Decided(TicketId::first(1, 0), Some((7, Money::MAX))));
    assert!(pays(&once, seen, asker(0, 2, false)), "no app comes back to a random port");
    for start in [seen, 5] {
        once.handle(start, Input::Tick);
        assert!(!pays(&once, start + TEN_MINUTES - 1, asker(0, 2, true)));
        assert!(pays(&once, start + TEN_MINUTES, asker(0, 2, true)));
    }
}

#[test]
fn a_cut_lasts_a_minute_and_stays_with_a_proxy_that_has_no_heirs() {
    let (once, mut roll) = paying(1, false);
    roll.cut(0, 0);
    let is_paid = |now, is_running, at| {
        let mut once = once.clone();
        once.handle(now, Input::Roll { proxy: 1, roll: roll.clone(), is_running });
        pays(&once, now, asker(0, at, true))
    };
    assert!(!is_paid(59_999, true, 1) && is_paid(60_000, true, 1));
    assert!(is_paid(0, true, 2) && is_paid(0, false, 2));
}

#[test]
fn an_orphaned_job_is_not_paid_again_after_a_cancel_that_may_hide_its_run() {
    for may_hide_it in [false, true] {
        let ((mut once, roll), ticket) = (paying(1, true), TicketId::first(1, 0));
        once.handle(0, Input::Roll { proxy: 1, roll, is_running: false });
        may_hide_it.then(|| once.handle(0, Input::MayHaveRun(ticket)));
        once.handle(0, Input::Decided(ticket, Some((8, Money::ZERO))));
        assert_eq!(pays(&once, 0, asker(0, 2, true)), !may_hide_it);
    }
}

#[test]
fn a_refused_spend_guards_its_repeat_until_ten_minutes_after_it_is_decided() {
    let (mut once, ticket, late) = (Once::default(), TicketId::first(1, 0), 9 * TEN_MINUTES);
    let Input::Asks(first) = asker(0, 1, true) else { unreachable!() };
    once.handle(
        0,
        Input::Refused(first, Spends { ticket, salts: vec![7], may_repeat: true }, Vec::new()),
    );
    assert_eq!(once.handle(late, asker(0, 1, true)), Some(Effect::Decide(ticket)));
    once.handle(late, Input::Decided(ticket, Some((7, Money::MAX))));
    assert!(!pays(&once, late + TEN_MINUTES - 1, asker(0, 1, true)));
    assert!(pays(&once, late + TEN_MINUTES, asker(0, 1, true)));
}

#[test]
fn a_call_that_was_given_up_in_doubt_and_never_ran_is_not_refused() {
    for (winner, has_run) in [(7, true), (8, false)] {
        let ((mut once, mut roll), ticket) = (paying(1, true), TicketId::first(1, 0));
        roll.cut(0, 0);
        once.handle(0, Input::Roll { proxy: 1, roll, is_running: true });
        let Input::Asks(repeat) = asker(0, 1, true) else { unreachable!() };
        assert_eq!(once.undecided_loss(&repeat), Some(ticket));
        once.handle(0, Input::Decided(ticket, Some((winner, Money::MAX))));
        assert_eq!(pays(&once, 0, asker(0, 1, true)), !has_run);
    }
}

/// A known issue: the roll is not synced.
#[test]
#[should_panic(expected = "a new call is refused")]
fn a_call_like_one_that_was_answered_before_a_crash_is_paid_for() {
    let (mut once, on_disk) = paying(1, true);
    on_disk.clone().leave(0, 0);
    once.handle(0, Input::Roll { proxy: 1, roll: on_disk, is_running: false });
    once.handle(0, Input::Decided(TicketId::first(1, 0), Some((7, Money::MAX))));
    assert!(pays(&once, 0, asker(0, 2, true)), "a new call is refused");
}

#[test]
fn a_repeat_of_a_call_whose_run_was_killed_is_not_paid_for() {
    let (mut once, roll) = paying(1, false);
    once.handle(0, Input::Roll { proxy: 1, roll, is_running: false });
    assert!(!pays(&once, 0, asker(0, 2, true)), "it is paid for twice");
}

#[test]
fn a_repeat_of_the_oldest_of_too_many_lost_calls_is_not_paid_for() {
    let count = 2 * limits::CONNECTIONS as u64;
    for is_running in [false, true] {
        let (mut once, mut roll) = paying(count, true);
        (0..count).filter(|_| is_running).for_each(|number| roll.cut(number, 0));
        once.handle(0, Input::Roll { proxy: 1, roll: roll.clone(), is_running });
        assert!(!pays(&once, 0, asker(0, 2, true)), "it is paid for twice");
        let later = if is_running { TEN_MINUTES } else { DAY };
        once.handle(later, Input::Roll { proxy: 1, roll, is_running });
        assert!(once.is_empty());
    }
}

#[test]
fn undecided_refusals_have_a_limit() {
    let (mut once, ticket) = (Once::default(), TicketId::first(1, 0));
    for request in 0..limits::REFUSED_CALLS as u64 {
        assert!(once.has_room_for_a_refusal());
        let Input::Asks(it) = asker(request, request, true) else { unreachable!() };
        once.handle(
            0,
            Input::Refused(it, Spends { ticket, salts: vec![7], may_repeat: true }, Vec::new()),
        );
    }
    assert!(!once.has_room_for_a_refusal());
    once.handle(0, Input::Decided(ticket, None));
    assert!(once.has_room_for_a_refusal());
}

const DAY: Millis = 86_400_000;

fn stub(salt: Salt) -> Stub {
    let (ticket, nullifier) = (TicketId::first(1, 0), Nullifier(0.into()));
    let bill = Bill { ticket, salt, nullifier, generation: None, epoch: 1, reserve: Money::MAX };
    Stub { token: Token([salt as u8; 16]), bill: Some(bill) }
}

/// Request 0 has made a spend with each of these `salts`, and has lost its answer at `now`.
fn lost(salts: &[Salt], now: Millis) -> Once {
    let spends =
        Some(Spends { ticket: TicketId::first(1, 0), salts: salts.into(), may_repeat: false });
    let stubs = salts.iter().copied().map(stub).collect();
    let call = LostCall { spends, stubs, gateway: None, block: 0, was_left: false };
    let mut once = Once::default();
    once.handle(now, Input::Lost(Asker::of(0.into(), None), call));
    once
}

/// A repeat of request 0 takes its call, and makes this `search`.
fn repeat(once: &mut Once, now: Millis, search: Search) -> (Taken, Option<Effect>) {
    let visit = Visit { proxy: 2, number: 1 << 20, has_heirs: true };
    assert_eq!(once.handle(now, asker(0, 2, false)), Some(Effect::Collect));
    (once.taken(visit).unwrap(), once.handle(now, Input::Searched(visit, search)))
}

#[test]
fn each_repeat_asks_above_all_earlier_turns_for_the_spend_that_has_won() {
    let mut once = lost(&[7, 8], 0);
    let (first, _) = repeat(&mut once, 0, Search::Unheard);
    once.handle(0, Input::Decided(TicketId::first(1, 0), Some((7, Money::MAX))));
    let (second, _) = repeat(&mut once, 0, Search::Unheard);
    assert_eq!([first.stub, second.stub], [stub(8), stub(7)]);
    assert_eq!([first.resume.turn, second.resume.turn], [TURNS, 2 * TURNS]);
}

#[test]
fn only_ten_minutes_of_repeats_that_hear_a_gateway_give_an_answer_up() {
    let mut once = lost(&[7], 0);
    for (now, search, effect) in [
        (0, Search::Unheard, Effect::Defer),
        (TEN_MINUTES, Search::OutOfReach, Effect::Defer),
        (2 * TEN_MINUTES - 1, Search::OutOfReach, Effect::Defer),
        (2 * TEN_MINUTES, Search::Unheard, Effect::Defer),
        (2 * TEN_MINUTES, Search::OutOfReach, Effect::Refuse(Loss::Known)),
    ] {
        assert_eq!(repeat(&mut once, now, search).1, Some(effect), "{now}");
    }
    assert!(pays(&once, 2 * TEN_MINUTES, asker(0, 3, true)));
}

#[test]
fn a_call_whose_charge_says_that_it_never_ran_is_paid_for() {
    let mut once = lost(&[7], 0);
    once.handle(0, Input::NeverRan(TicketId::first(1, 0)));
    assert!(once.is_empty());
}

#[test]
fn a_lost_answer_is_kept_for_a_day_of_uptime_whatever_the_date() {
    let at = |boot: u64, up, wall| Reading {
        boot: Some(boot.to_string()),
        steady: START + up,
        wall,
        relay: None,
    };
    let mut once = lost(&[7], START);
    for (boot, date) in [(1, 9 * DAY), (2, 0), (3, 99 * DAY)] {
        assert!(!pays(&once, START + DAY / 4, asker(0, 2, false)));
        once.0[0].carry_over(&at(boot - 1, DAY / 4, 0), &at(boot, 5, date));
    }
    assert!(!pays(&once, START + DAY / 4 - 1, asker(0, 2, false)));
    assert!(pays(&once, START + DAY / 4, asker(0, 2, false)));
}

#[test]
fn only_an_old_entry_goes_by_the_old_likeness() {
    let other_app = Input::Asks(Asker { old_likeness: 0.into(), ..Asker::of(1.into(), None) });
    let mut once = lost(&[7], 0);
    assert!(pays(&once, 0, other_app.clone()));
    once.upgrade([], 0);
    assert!(!pays(&once, 0, other_app));
}

/// Request 0 was running at proxy 1, which has gone.
fn orphan() -> Once {
    let (mut once, mut roll) = (Once::default(), Roll::default());
    let visit = Visit { proxy: 1, number: roll.arrive(), has_heirs: true };
    let spends = Spends { ticket: TicketId::first(1, 0), salts: vec![7], may_repeat: false };
    once.handle(0, Input::Spends(Asker::of(0.into(), Some(visit)), spends, Some(stub(7))));
    once.handle(0, Input::Roll { proxy: 1, roll, is_running: false });
    once
}

#[test]
fn an_orphan_is_collected_only_if_its_repeat_has_its_name_or_no_app_can_have_had_its_answer() {
    let (ticket, Input::Asks(plain)) = (TicketId::first(1, 0), asker(0, 2, true)) else {
        unreachable!()
    };
    let charged = Input::Decided(ticket, Some((7, Money::MAX)));
    for (news, is_named, effect) in [
        (Input::Tick, false, Effect::Decide(ticket)),
        (charged.clone(), false, Effect::Refuse(Loss::Charged(Money::MAX))),
        (Input::StillRunning(ticket), false, Effect::Collect),
        (charged, true, Effect::Collect),
    ] {
        let mut once = orphan();
        once.handle(0, news);
        assert_eq!(once.handle(0, Input::Asks(Asker { is_named, ..plain })), Some(effect));
    }
}

#[test]
fn an_orphans_ten_minutes_begin_only_once_the_store_has_decided_it() {
    let (mut once, ticket, late) = (orphan(), TicketId::first(1, 0), 9 * TEN_MINUTES);
    assert_eq!(once.handle(late, asker(0, 2, true)), Some(Effect::Decide(ticket)));
    once.handle(late, Input::Decided(ticket, Some((7, Money::MAX))));
    assert!(!pays(&once, late + TEN_MINUTES - 1, asker(0, 2, true)));
    assert!(pays(&once, late + TEN_MINUTES, asker(0, 2, true)));
}

#[test]
fn a_repeat_that_is_alike_in_all_its_headers_collects_though_others_are_sent_now() {
    let repeat = Asker { whole_likeness: 0.into(), ..Asker::of(1.into(), None) };
    assert_eq!(lost(&[7], 0).handle(0, Input::Asks(repeat)), Some(Effect::Collect));
}

/// A known issue: after a crash, a delivered call can look just like this one.
#[test]
#[should_panic(expected = "its answer is lost")]
fn a_killed_proxys_charged_answer_is_collected_without_a_key() {
    let mut once = orphan();
    once.handle(0, Input::Decided(TicketId::first(1, 0), Some((7, Money::MAX))));
    assert!(once.handle(0, asker(0, 2, true)) == Some(Effect::Collect), "its answer is lost");
}
