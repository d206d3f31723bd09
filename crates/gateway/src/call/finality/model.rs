//! Every order of a call's events, on the production rules. The promises are restated here from the events alone.

use quietmeter_meter::Basis;
use quietmeter_protocol::Money;

use super::Event::*;
use super::*;
use crate::cause::tests::tariff;

const DEPTH: usize = 6;
type Rules = fn(&mut Finality, &Tariff, Event) -> Step;

/// Each charge differs from every other, so a settlement shows where it came from.
fn events() -> [Event; 18] {
    let [price, prepaid, ended, reported] =
        [11, 12, 13, 14].map(|it| Charge::new(Money::from_nanos(it).unwrap(), Basis::Fixed));
    [
        Sending,
        Sent,
        Answering(None),
        Answering(Some(price)),
        Failed(Failure::Undelivered),
        Failed(Failure::Misconfigured),
        Failed(Failure::Backend),
        Stopped(Cause::Caller),
        Stopped(Cause::Backend),
        Stopped(Cause::Gateway),
        Prepaid(prepaid),
        Ended(ended),
        Reported(reported),
        HandedOver,
        Unheard,
        Parked,
        Overdue,
        Waived,
    ]
}

/// The step that the last of `events` must bring, for a call that none before it has settled.
fn promised(tariff: &Tariff, events: &[Event]) -> Step {
    let (last, before) = events.split_last().unwrap();
    let first = |wanted: fn(&Event) -> bool| before.iter().position(wanted);
    let settle = |charge, urgency| match before.contains(&Waived) {
        true => Step::Settle(tariff.undelivered(), urgency),
        false => Step::Settle(charge, urgency),
    };
    // Once an answer has ended, nothing changes its charge, and only a second machine or a disk lets it be charged.
    if let Some(at) = first(|it| matches!(it, Ended(_))) {
        let Ended(charge) = before[at] else { unreachable!() };
        return match (before[at..].contains(&Unheard), last) {
            (false, HandedOver) | (true, Parked) => settle(charge, Urgency::Unhurried),
            (false, Unheard) => Step::Park,
            _ => Step::Wait,
        };
    }
    let answer = first(|it| matches!(it, Answering(_))).map(|at| before[at]);
    let progress = before.iter().rfind(|it| matches!(it, Sending | Sent));
    match (*last, answer, progress) {
        (Ended(_), ..) => Step::HandOver,
        (Stopped(_), None, None) => settle(tariff.unrun(), Urgency::Unhurried),
        // A caller pays for what it never got only if it caused that.
        (Stopped(Cause::Caller), None, Some(Sent)) => {
            settle(tariff.abandoned(), Urgency::Unhurried)
        }
        (Stopped(_), None, Some(_)) => settle(tariff.failed(), Urgency::Unhurried),
        (Failed(Failure::Backend), ..) => settle(tariff.failed(), Urgency::Now),
        (Failed(Failure::Undelivered), ..) => settle(tariff.undelivered(), Urgency::Now),
        (Failed(Failure::Misconfigured), ..) => settle(tariff.misconfigured(), Urgency::Now),
        (Prepaid(charge), ..) | (Overdue, Some(Answering(Some(charge))), _) => {
            settle(charge, Urgency::Now)
        }
        (Reported(charge), ..) => settle(charge, Urgency::Unhurried),
        _ => Step::Wait,
    }
}

/// How many orders go on from `before`, or the first that breaks a promise.
fn search(
    rules: Rules,
    tariff: &Tariff,
    call: Finality,
    before: &mut Vec<Event>,
) -> Result<usize, Vec<Event>> {
    let mut orders = 0;
    for event in events() {
        let mut call = call;
        let step = rules(&mut call, tariff, event);
        before.push(event);
        // Settling consumes the claim, so it must be the last step. And no silence may put it off for good.
        let steps = |mut call, events: &[Event]| {
            Vec::from_iter(events.iter().map(|it| rules(&mut call, tariff, *it)))
        };
        let holds = step == promised(tariff, before)
            && match step {
                Step::Settle(..) => call.is_settled() && steps(call, &events()) == [Step::Wait; 18],
                _ => steps(call, &[events()[11], Unheard, Parked])
                    .iter()
                    .any(|it| matches!(it, Step::Settle(..))),
            };
        if !holds {
            return Err(before.clone());
        }
        let goes_on = before.len() < DEPTH && !call.is_settled();
        orders += if goes_on { search(rules, tariff, call, before)? } else { 1 };
        before.pop();
    }
    Ok(orders)
}

#[test]
fn in_every_order_a_call_is_settled_once_and_an_answer_only_when_it_is_safe() {
    let orders = search(Finality::step, &tariff(), Finality::default(), &mut Vec::new()).unwrap();
    println!("{orders} orders");
    assert!(orders > 1_000_000);
}

#[test]
fn the_search_catches_planted_mistakes() {
    let mistakes: [Rules; 6] = [
        // Every closing passes for the caller's leaving.
        |call, tariff, event| match event {
            Stopped(_) => call.step(tariff, Stopped(Cause::Caller)),
            event => call.step(tariff, event),
        },
        // Silence passes for a hand-over.
        |call, tariff, event| call.step(tariff, if event == Unheard { HandedOver } else { event }),
        // The charge waits for an acknowledgement.
        |call, tariff, event| if event == Unheard { Step::Wait } else { call.step(tariff, event) },
        // A deadline settles an answer that is being parked.
        |call, tariff, event| call.step(tariff, if event == Overdue { Parked } else { event }),
        // A request that was half sent counts as run.
        |call, tariff, event| call.step(tariff, if event == Sending { Sent } else { event }),
        // Progress forgets a waiver.
        |call, tariff, event| (call.is_waived &= event != Sent, call.step(tariff, event)).1,
    ];
    for (number, rules) in mistakes.into_iter().enumerate() {
        assert!(
            search(rules, &tariff(), Finality::default(), &mut Vec::new()).is_err(),
            "{number}"
        );
    }
}

/// A known issue: a call has one refund ticket, and that of an overdue reply is signed before its end. One of known
/// length is only [late](crate::cause::Progress::Late) for its first day.
#[test]
#[should_panic(expected = "charged in full")]
fn a_reply_that_breaks_off_after_it_is_overdue_costs_the_base_fee() {
    let (tariff, mut call) = (tariff(), Finality::default());
    let price = Charge::new(Money::from_nanos(11).unwrap(), Basis::Fixed);
    let events = [Sent, Answering(Some(price)), Overdue, Failed(Failure::Backend)];
    let steps = events.map(|event| call.step(&tariff, event));
    assert!(steps.contains(&Step::Settle(tariff.failed(), Urgency::Now)), "charged in full");
}
