//! The rules of a calm hold beside a survived fault too, and give way only to what excuses them.

use super::super::super::history::Failing;
use super::*;

fn calm() -> Event {
    Event::Calm(between(0, 39))
}

fn survived(from: u64, to: u64, loss: Loss) -> Event {
    Event::Survived { span: between(from, to), loss }
}

fn dead(from: u64, gateway: &str) -> Event {
    survived(from, 39, Loss::Gateway(gateway.into()))
}

#[test]
fn no_call_is_refused_or_dropped() {
    let codes = [Code::ShardUnavailable, Code::RateLimited, Code::InProgress];
    for answer in codes.map(Ending::Refused).into_iter().chain([Ending::Lost]) {
        let failed = || exchange(5, Ask::Pay(0), answer.clone(), None);
        assert_eq!(with([failed()]), []);
        assert_eq!(with([calm(), failed()]), [NoRefusal]);
        assert_eq!(with([calm(), survived(4, 9, Loss::Nothing), failed()]), [NoRefusal]);
        assert_eq!(with([calm(), survived(4, 9, Loss::Ledger), failed()]), [NoRefusal]);
        assert_eq!(with([calm(), dead(4, "b"), failed()]), [NoRefusal]);
        assert_eq!(with([calm(), dead(4, "a"), failed()]), []);
        assert_eq!(with([calm(), Event::Stall(at(1)), failed()]), []);
        assert_eq!(with([calm(), Event::Stall(at(6)), failed()]), [NoRefusal]);
    }
}

#[test]
fn only_a_machine_with_other_work_is_overloaded() {
    assert_eq!(with([calm(), refused(5, 0, Code::Overloaded)]), []);
    assert_eq!(with([calm(), Event::Alone, refused(5, 0, Code::Overloaded)]), [NoRefusal]);
}

#[test]
fn stalls_may_excuse_only_half_of_a_calm_on_a_machine_with_no_other_work() {
    let stall = |second| Event::Stall(at(second));
    assert_eq!(with([calm(), Event::Alone, stall(1)]), []);
    assert_eq!(with([calm(), Event::Alone, stall(1), stall(12), stall(23)]), [NoTrouble]);
    assert_eq!(with([calm(), stall(1), stall(12), stall(23)]), []);
}

#[test]
fn a_sealed_call_is_lost_only_as_its_gateway_dies() {
    let lost = || sealed(8, Ask::Pay(0), Ending::Lost);
    assert_eq!(with([calm(), dead(7, "b"), lost()]), []);
    assert_eq!(with([calm(), dead(4, "b"), lost()]), [RelayServes]);
}

#[test]
fn a_call_that_ran_keeps_its_charge_unless_its_gateway_died() {
    assert_eq!(unanswered(0, 1, &[]), []);
    assert_eq!(unanswered(0, 1, &[calm(), survived(9, 20, Loss::Nothing)]), [RightCharge]);
    assert_eq!(unanswered(0, 1, &[calm(), dead(11, "a")]), []);
    assert_eq!(unanswered(0, 1, &[calm(), dead(16, "a")]), [RightCharge]);
    assert_eq!(unanswered(0, 1, &[calm(), Event::Stall(at(12))]), []);
}

#[test]
fn a_ticket_comes_when_its_call_ends_or_ten_seconds_after_its_gateway_died() {
    let waiting = |second| refused(second, 1, Code::InProgress);
    assert_eq!(with([calm(), Event::Alone, waiting(22)]), []);
    assert_eq!(with([calm(), Event::Alone, waiting(22), waiting(24)]), [TicketInTime]);
    assert_eq!(with([calm(), waiting(24)]), []);
    assert_eq!(with([calm(), Event::Alone, dead(15, "b"), waiting(24)]), []);
    assert_eq!(with([calm(), Event::Alone, dead(15, "b"), waiting(26)]), [TicketInTime]);
}

#[test]
fn a_root_spreads_in_time_unless_the_whole_ledger_is_down() {
    let behind = |second: u64| Event::Window {
        gateway: "a".into(),
        span: at(second),
        listed: 64,
        newest: head(HEIGHT, EPOCH),
        unseen: Vec::new(),
    };
    let beside = |loss| survived(19, 30, loss);
    assert_eq!(with([calm(), Event::Alone, beside(Loss::Nothing), behind(22)]), []);
    assert_eq!(with([calm(), Event::Alone, beside(Loss::Nothing), behind(24)]), [RootInTime]);
    assert_eq!(with([calm(), Event::Alone, beside(Loss::Ledger), behind(24)]), []);
    assert_eq!(with([calm(), beside(Loss::Nothing), behind(24)]), []);
}

#[test]
fn the_real_wallet_fails_only_for_a_cause() {
    let failed = |failing| Event::WalletFailed { span: at(8), cause: String::new(), failing };
    assert_eq!(with([failed(Failing::Final)]), [WalletPays]);
    assert_eq!(with([failed(Failing::Lost)]), []);
    assert_eq!(with([calm(), failed(Failing::Lost)]), [WalletPays]);
    assert_eq!(with([calm(), dead(7, "a"), failed(Failing::Lost)]), []);
    assert_eq!(with([calm(), dead(4, "a"), failed(Failing::Lost)]), [WalletPays]);
    assert_eq!(with([calm(), failed(Failing::Transient)]), []);
    assert_eq!(with([calm(), Event::Alone, failed(Failing::Transient)]), [WalletPays]);
}
