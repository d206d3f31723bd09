//! A sound history passes, and each way of doctoring it breaks the promise that it should.

mod calm;

use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, Element, Money, Refund, Root};

use super::super::history::{Standing, VERSION};
use super::Promise::*;
use super::*;

const SECOND: Micros = 1_000_000;
const RESERVE: u64 = 1000;
const BASE_FEE: u64 = 10;
const PRICE: u64 = 70;
const EPOCH: Epoch = 5;
const HEIGHT: u64 = 100;

fn at(second: u64) -> Span {
    Span { from: second * SECOND, to: second * SECOND + 1000 }
}

fn between(from: u64, to: u64) -> Span {
    Span { from: from * SECOND, to: to * SECOND }
}

fn element(byte: u8) -> Element {
    Element::truncating([byte; 32])
}

fn head(height: u64, epoch: Epoch) -> Head {
    Head { height, root: Root(element(height as u8)), size: height, epoch, checkpoint: 0, ahead: 0 }
}

/// Marks 0 and 1 are two proofs of one ticket. Mark 2 is another ticket's.
fn offer(mark: Mark) -> Offer {
    let claim = Claim {
        nullifier: Nullifier(element((mark / 2) as u8)),
        salt: mark,
        state: element(9),
        reserve: Money::from_nanos(RESERVE).unwrap(),
        epoch: EPOCH,
        floor: EPOCH - 1,
    };
    Offer {
        mark,
        claim,
        height: HEIGHT,
        price: PRICE,
        for_backend: true,
        asks_to_fail: false,
        last_epoch: None,
        home: 0,
    }
}

fn ticket(mark: Mark, charge: u64) -> Option<RefundTicket> {
    let refund = Refund::after(&offer(mark).claim, Money::from_nanos(charge).unwrap()).unwrap();
    Some(RefundTicket { refund, signature: quietmeter_protocol::Signature::Schnorr([0; 64]) })
}

fn exchange(second: u64, ask: Ask, answer: Ending, ticket: Option<RefundTicket>) -> Event {
    Event::Exchange(Exchange {
        span: at(second),
        gateway: "a".into(),
        key: None,
        ask,
        answer,
        ticket,
    })
}

fn refused(second: u64, mark: Mark, code: Code) -> Event {
    exchange(second, Ask::Pay(mark), Ending::Refused(code), None)
}

fn not_spent(second: u64) -> Event {
    exchange(second, Ask::LookUp(offer(0).claim.nullifier), Ending::Refused(Code::NotSpent), None)
}

fn ran(second: u64, mark: Mark, runs: u32) -> Event {
    Event::Ran { at: second * SECOND, runs: vec![(mark, runs)] }
}

fn deposit(second: u64, code: &str, standing: Standing) -> Event {
    Event::Deposit { code: code.into(), amount: 500, span: at(second), standing }
}

fn funded(index: u64) -> Standing {
    Standing::Funded { index, amount: 500 }
}

fn window(listed: usize, newest: Head) -> Event {
    Event::Window { gateway: "a".into(), span: at(1), listed, newest, unseen: Vec::new() }
}

const AUDIT: Totals = Totals {
    deposits: 1,
    deposited: 500,
    spends: 1,
    charged: PRICE as u128,
    open_claims: 0,
    paid_out: 0,
    redeemed: 0,
};

/// One spend is served at second 10. Its root ages at second 30, and its credit expires at second 40.
fn sound(served: Option<RefundTicket>) -> Vec<Event> {
    let before = Totals::default();
    vec![
        Event::Begin { version: VERSION, unix_ms: 0, lifetime: 30, base_fee: BASE_FEE, before },
        Event::Ledger { span: at(1), head: head(HEIGHT, EPOCH) },
        window(64, head(HEIGHT, EPOCH)),
        deposit(2, "one", funded(7)),
        Event::Offer(offer(0)),
        Event::Offer(offer(1)),
        exchange(10, Ask::Pay(0), Ending::Whole, served),
        refused(10, 1, Code::InProgress),
        ran(11, 0, 1),
        Event::Ledger { span: at(20), head: head(HEIGHT + 63, EPOCH + 1) },
        Event::Ledger { span: at(30), head: head(HEIGHT + 64, EPOCH + 30) },
        Event::Ledger { span: at(40), head: head(HEIGHT + 65, EPOCH + 31) },
        Event::Audit(AUDIT),
    ]
}

fn broken(events: &[Event]) -> Vec<Promise> {
    let mut promises: Vec<_> = all(&Index::new(events)).into_iter().map(|it| it.promise).collect();
    promises.dedup();
    promises
}

fn with<const N: usize>(more: [Event; N]) -> Vec<Promise> {
    broken(&[sound(ticket(0, PRICE)), more.into()].concat())
}

#[test]
fn a_sound_history_passes() {
    let replay = exchange(12, Ask::Pay(1), Ending::Refused(Code::AlreadySpent), ticket(0, PRICE));
    assert_eq!(with([replay]), []);
}

#[test]
fn a_generation_is_called_ended_only_after_its_switch_and_never_to_the_spend_that_won() {
    let ended = |mark| refused(15, mark, Code::GenerationEnded);
    assert_eq!(with([Event::Switch(EPOCH + 1), ended(1)]), []);
    assert_eq!(with([ended(1)]), [RightAnswer]);
    assert_eq!(with([Event::Switch(EPOCH + 2), ended(1)]), [RightAnswer]);
    assert_eq!(with([Event::Switch(EPOCH + 1), ended(0)]), [NeverForgotten]);
}

#[test]
fn a_second_run_is_found_at_the_backend_or_at_the_client() {
    assert_eq!(with([ran(12, 0, 2)]), [RunsOnce]);
    assert_eq!(with([ran(12, 1, 1)]), [RunsOnce, RightCharge]);
    assert_eq!(with([exchange(12, Ask::Pay(0), Ending::Part, None)]), [RunsOnce]);
}

#[test]
fn nothing_may_be_accepted_without_a_majority() {
    let outage = |from, to, gateway: Option<&str>| Event::Outage {
        span: between(from, to),
        gateway: gateway.map(String::from),
    };
    assert_eq!(with([outage(9, 12, None)]), [NeedsMajority]);
    assert_eq!(with([outage(9, 12, Some("a"))]), [NeedsMajority]);
    assert_eq!(with([outage(9, 12, Some("b"))]), []);
    // The caller hears nothing, but the backend has run.
    let lost = || exchange(5, Ask::Pay(0), Ending::Lost, None);
    let mut history = sound(ticket(0, PRICE));
    history.splice(6..6, [lost(), ran(6, 0, 1), outage(4, 7, None)]);
    assert_eq!(broken(&history), [NeedsMajority]);
    // It may have been claimed before the outage began.
    assert_eq!(with([lost(), outage(9, 12, None)]), []);
}

#[test]
fn an_honest_call_gets_an_honest_answer() {
    assert_eq!(with([refused(5, 0, Code::InvalidSpend)]), [RightAnswer]);
    assert_eq!(with([refused(12, 0, Code::AlreadySpent)]), [RightAnswer]);
    assert_eq!(with([exchange(5, Ask::Pay(0), Ending::Garbled("?".into()), None)]), [RightAnswer]);
    let mut history = sound(ticket(0, PRICE));
    history.retain(|event| !matches!(event, Event::Ran { .. }));
    assert_eq!(broken(&history), [RightAnswer, RightCharge]);
}

/// Through the relay `r`.
fn sealed(second: u64, ask: Ask, answer: Ending) -> Event {
    let (gateway, key) = ("r".into(), Some(1));
    Event::Exchange(Exchange { span: at(second), gateway, key, ask, answer, ticket: None })
}

#[test]
fn an_error_outside_the_seal_says_nothing_about_the_spend() {
    for code in Code::ALL.map(Some).into_iter().chain([None]) {
        for ask in [Ask::Pay(0), Ask::LookUp(offer(0).claim.nullifier)] {
            assert_eq!(with([sealed(15, ask, Ending::Outer(code))]), [], "{code:?}");
        }
    }
    let look_up = Ask::LookUp(offer(0).claim.nullifier);
    assert_eq!(with([sealed(15, look_up, Ending::Refused(Code::NotSpent))]), [NeverForgotten]);
    // The backend may have run a call that a relay refused, and it must not run again.
    let refused = || sealed(5, Ask::Pay(0), Ending::Outer(Some(Code::Overloaded)));
    assert_eq!(with([refused(), ran(12, 0, 2)]), [RunsOnce]);
}

#[test]
fn a_relay_that_is_well_fails_no_call_in_a_calm_cluster() {
    let calm = || Event::Calm(between(1, 9));
    let down = |relay: &str| Event::Down { span: between(2, 3), relay: relay.into() };
    for answer in [Ending::Lost, Ending::Outer(Some(Code::UnknownKey))] {
        let failed = |second| sealed(second, Ask::Pay(0), answer.clone());
        assert_eq!(with([calm(), failed(5)]), [RelayServes]);
        assert_eq!(with([calm(), down("another"), failed(5)]), [RelayServes]);
        assert_eq!(with([calm(), down("r"), failed(5)]), []);
        assert_eq!(with([calm(), down("r"), failed(7)]), [RelayServes]);
        assert_eq!(with([calm(), failed(3)]), []);
    }
}

#[test]
fn the_last_64_roots_are_accepted() {
    assert_eq!(with([refused(15, 1, Code::StaleRoot)]), [RootWindow]);
    assert_eq!(with([refused(25, 1, Code::StaleRoot)]), []);
    assert_eq!(with([window(63, head(HEIGHT, EPOCH))]), [RootWindow]);
}

#[test]
fn a_healthy_cluster_spreads_a_root_within_three_seconds() {
    let calm = || Event::Calm(between(0, 9));
    assert_eq!(with([calm(), refused(5, 0, Code::RootUnknown)]), [RootInTime]);
    assert_eq!(with([calm(), refused(3, 0, Code::RootUnknown)]), []);
    assert_eq!(with([refused(5, 0, Code::RootUnknown)]), []);
}

#[test]
fn a_spend_has_one_ticket_and_it_fits() {
    let replay = exchange(12, Ask::Pay(0), Ending::Refused(Code::AlreadySpent), ticket(0, 0));
    assert_eq!(with([replay]), [OneTicket]);
    assert_eq!(broken(&sound(ticket(2, PRICE))), [RightTicket, AuditExact]);
    let mut generous = ticket(0, 0).unwrap();
    generous.refund.amount = Money::from_nanos(RESERVE + 1).unwrap();
    assert_eq!(broken(&sound(Some(generous))), [RightTicket, AuditExact]);
}

#[test]
fn the_charge_is_the_price_of_the_offer_that_ran() {
    assert_eq!(broken(&sound(ticket(0, PRICE + 1))), [RightCharge, AuditExact]);
    assert_eq!(broken(&sound(ticket(1, PRICE))), [RightCharge]);
}

/// One offer, whose caller hears nothing and then looks its ticket up.
fn unanswered(charge: u64, runs: u32, more: &[Event]) -> Vec<Promise> {
    let mut history = sound(None);
    let found =
        exchange(15, Ask::LookUp(offer(0).claim.nullifier), Ending::Whole, ticket(0, charge));
    history.splice(6..9, [exchange(10, Ask::Pay(0), Ending::Part, None), found]);
    match runs {
        0 => history[6] = exchange(10, Ask::Pay(0), Ending::Lost, None),
        _ => history.push(ran(11, 0, runs)),
    }
    history.push(Event::Fault { at: 0, kind: "Kill".into(), nodes: Vec::new() });
    history.push(Event::Audit(Totals { charged: charge.into(), ..AUDIT }));
    broken(&[&history, more].concat())
}

#[test]
fn a_charge_says_truly_whether_the_call_ran() {
    assert_eq!(unanswered(BASE_FEE - 1, 0, &[]), []);
    assert_eq!(unanswered(BASE_FEE - 1, 1, &[]), [RightCharge]);
    assert_eq!(unanswered(BASE_FEE, 1, &[]), []);
    assert_eq!(unanswered(BASE_FEE, 0, &[]), [RightCharge]);
    assert_eq!(unanswered(BASE_FEE, 0, &[Event::BackendDied(at(10))]), []);
    assert_eq!(unanswered(BASE_FEE - 2, 0, &[]), [RightCharge]);
}

#[test]
fn a_stopped_call_costs_no_more_than_the_finished_one() {
    assert_eq!(unanswered(PRICE, 1, &[]), []);
    assert_eq!(unanswered(PRICE + 1, 1, &[]), [RightCharge]);
}

#[test]
fn a_reopening_excuses_only_the_real_wallets_later_charges() {
    let audited = |second: u64, charged: u64| {
        with([
            Event::Reopened { remembers_before_unix_ms: 20_000, lost_at: 25 * SECOND },
            Event::Wallet { paid: 1, charged: 30, expired: 0 },
            Event::WalletCharge { unix_ms: second * 1000, amount: 30 },
            Event::Audit(Totals { charged: charged.into(), ..AUDIT }),
        ])
    };
    assert_eq!(audited(21, PRICE), []);
    assert_eq!(audited(21, PRICE + 30), []);
    assert_eq!(audited(19, PRICE + 30), []);
    assert_eq!(audited(19, PRICE), [AuditExact]);
}

#[test]
fn only_a_fault_makes_a_whole_answer_free() {
    let free = |calm| {
        let audit = Event::Audit(Totals { charged: 0, ..AUDIT });
        broken(&[sound(ticket(0, 0)), vec![Event::Calm(calm), audit]].concat())
    };
    assert_eq!(free(between(9, 11)), [RightCharge]);
    assert_eq!(free(between(9, 10)), []);
    assert_eq!(free(between(11, 12)), []);
}

#[test]
fn an_accepted_spend_is_known_until_it_expires() {
    assert_eq!(with([not_spent(9)]), []);
    assert_eq!(with([not_spent(25)]), [NeverForgotten]);
    assert_eq!(with([refused(25, 0, Code::StaleRoot)]), [NeverForgotten]);
    assert_eq!(with([not_spent(35), refused(35, 0, Code::StaleRoot)]), []);
}

#[test]
fn a_spend_without_a_ticket_is_stranded() {
    assert_eq!(broken(&sound(None)), [NoStrandedRefund, AuditExact]);
}

#[test]
fn heads_neither_fork_nor_go_back() {
    let fork = Head { root: Root(element(1)), ..head(HEIGHT, EPOCH) };
    let shrunk = Head { size: 1, ..head(HEIGHT + 1, EPOCH) };
    for doctored in [fork, shrunk, head(HEIGHT - 1, EPOCH), head(HEIGHT, EPOCH - 1)] {
        assert_eq!(with([window(64, doctored)]), [HeadsNeverFork]);
    }
    let stale = Event::Ledger { span: at(50), head: head(HEIGHT + 64, EPOCH + 31) };
    assert_eq!(with([stale]), [HeadsNeverFork]);
}

#[test]
fn a_confirmed_deposit_stays_as_it_was() {
    let resized = Standing::Funded { index: 7, amount: 499 };
    for standing in [Standing::Unfunded, funded(8), resized] {
        assert_eq!(with([deposit(3, "one", standing)]), [DepositsKept]);
    }
    let two = || Event::Audit(Totals { deposits: 2, deposited: 1000, ..AUDIT });
    assert_eq!(with([deposit(3, "two", funded(8)), two()]), []);
    assert_eq!(with([deposit(3, "two", funded(7)), two()]), [DepositsKept]);
    assert_eq!(with([deposit(3, "two", funded(9999)), two()]), [DepositsKept]);
    assert_eq!(with([deposit(3, "two", funded(8))]), [DepositsKept]);
    assert_eq!(with([two()]), [DepositsKept]);
}

#[test]
fn the_audit_is_the_sum_of_the_tickets() {
    let doctored = [
        Totals { charged: AUDIT.charged - 1, ..AUDIT },
        Totals { charged: AUDIT.charged + 1, ..AUDIT },
        Totals { spends: 0, ..AUDIT },
        Totals { open_claims: 1, ..AUDIT },
        Totals { paid_out: 1, ..AUDIT },
        Totals { redeemed: 1, ..AUDIT },
    ];
    for audit in doctored {
        assert_eq!(with([Event::Audit(audit)]), [AuditExact]);
    }
    let overdrawn = Event::Audit(Totals { charged: AUDIT.charged + 500, ..AUDIT });
    assert_eq!(
        with([Event::Wallet { paid: 0, charged: 500, expired: 0 }, overdrawn]),
        [AuditExact]
    );
    let lost = |expired: u64| Event::Wallet { paid: 0, charged: expired.into(), expired };
    let switch = || Event::Switch(EPOCH + 1);
    assert_eq!(with([switch(), lost(2 * BASE_FEE)]), []);
    assert_eq!(with([switch(), switch(), lost(2 * BASE_FEE + 1)]), [AuditExact]);
    assert_eq!(with([lost(1)]), [AuditExact]);
    let mut unaudited = sound(ticket(0, PRICE));
    unaudited.pop();
    assert_eq!(broken(&unaudited), [AuditExact]);
}

#[test]
fn trouble_is_a_violation() {
    assert_eq!(with([Event::Trouble("a node panicked".into())]), [NoTrouble]);
}

#[test]
fn a_revoked_certificate_that_is_let_in_is_a_violation() {
    let took = Event::TookRevoked { at: 0, node: "a".into(), holder: "b".into() };
    assert_eq!(with([took]), [RevokedStaysOut]);
}

#[test]
fn a_backends_death_fails_only_the_calls_that_it_was_running() {
    let failed = |death| {
        let mut history = sound(ticket(0, PRICE));
        history[6] =
            exchange(10, Ask::Pay(0), Ending::Refused(Code::BackendFailed), ticket(0, PRICE));
        history.extend([Event::Calm(between(0, 20)), Event::BackendDied(death)]);
        broken(&history)
    };
    assert_eq!(failed(between(9, 10)), []);
    assert_eq!(failed(between(8, 9)), [PoolServes]);
    assert_eq!(failed(between(11, 12)), [PoolServes]);
}

#[test]
fn a_reopened_shard_may_forget_only_inside_its_window_and_only_once() {
    let reopened = |from: u64, to: u64| Event::Reopened {
        remembers_before_unix_ms: from * 1000,
        lost_at: to * SECOND,
    };
    let again = || exchange(15, Ask::Pay(1), Ending::Whole, ticket(1, PRICE));
    let audit = |charged: u64| Event::Audit(Totals { charged: charged.into(), ..AUDIT });
    assert_eq!(with([reopened(9, 12), not_spent(14), again(), ran(16, 1, 1)]), []);
    assert_eq!(with([reopened(9, 12), audit(0)]), []);
    assert_eq!(with([reopened(9, 12), again(), ran(16, 1, 2)]), [RunsOnce]);
    assert_eq!(with([reopened(9, 12), again(), ran(16, 1, 1), audit(2 * PRICE)]), [AuditExact]);
    // Nothing is excused before the disks were lost.
    assert_eq!(with([reopened(9, 18), not_spent(14)]), [NeverForgotten]);
    assert_eq!(with([reopened(9, 18), again(), ran(16, 1, 1)]), [RunsOnce, OneTicket]);
    let undercharged = [sound(ticket(0, PRICE - 1)), vec![reopened(9, 12)]].concat();
    assert_eq!(broken(&undercharged), [RightCharge]);
    for (from, to) in [(11, 12), (5, 9)] {
        assert_eq!(with([reopened(from, to), not_spent(14)]), [NeverForgotten]);
        assert_eq!(with([reopened(from, to), audit(0)]), [AuditExact]);
        let twice = with([reopened(from, to), again(), ran(16, 1, 1)]);
        assert_eq!(twice, [RunsOnce, OneTicket, RightCharge]);
    }
}
