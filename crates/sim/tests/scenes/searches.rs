//! S6: gateways' questions while their wide searches are under way.

use std::time::Duration;

use quietmeter_store_core::limits::FOLLOWERS;
use quietmeter_store_core::wide::WideSearch;
use quietmeter_store_core::{Output, Question, ReplicaAnswer, Request, Tag};

use crate::costs::aged;
use crate::stage::*;

const EPOCHS: u32 = 20;

/// What process 0 has asked its driver to search, and what it has answered.
fn heard(stage: &mut Stage) -> (Vec<WideSearch>, Vec<(Tag, ReplicaAnswer)>) {
    let (mut searches, mut answers) = (Vec::new(), Vec::new());
    for output in stage.raw_outputs(0) {
        match output {
            Output::Search(search) => searches.push(search),
            Output::Reply(_, reply) => answers.push((reply.tag, reply.answer)),
            _ => {}
        }
    }
    (searches, answers)
}

fn send(stage: &mut Stage, request: Request) {
    let now = stage.now;
    stage.node(0).on_request(now, 0, request);
}

fn renew(stage: &mut Stage, tag: Tag) {
    let question = Question::Claim(terms(tag, EPOCHS, 1));
    send(stage, Request::Ask { tag, slot: slot(0), question });
}

#[test]
fn rivals_share_one_search_and_only_the_first_is_granted() {
    let mut stage = aged(EPOCHS);
    let last = FOLLOWERS as Tag + 1;
    (0..=last).for_each(|tag| renew(&mut stage, tag));
    let (searches, answers) = heard(&mut stage);
    assert_eq!((searches.len(), answers), (1, vec![(last, ReplicaAnswer::Busy)]));

    stage.search(0, &searches[0]);
    let (searches, answers) = heard(&mut stage);
    let granted = answers.iter().filter(|(_, answer)| *answer == ReplicaAnswer::Yes);
    assert!(granted.eq(&[(0, ReplicaAnswer::Yes)]) && searches.is_empty());
    assert_eq!(answers.len(), FOLLOWERS + 1);
}

#[test]
fn a_follower_that_reaches_further_back_gets_a_search_of_its_own() {
    let mut stage = aged(EPOCHS);
    for (tag, first) in [(A, 10), (B, 1)] {
        let question = Question::LookUp(first..=EPOCHS);
        send(&mut stage, Request::Ask { tag, slot: slot(0), question });
    }
    let (searches, _) = heard(&mut stage);
    stage.search(0, &searches[0]);
    let (searches, answers) = heard(&mut stage);
    assert_eq!(
        (searches[0].epochs.clone(), answers),
        (1..=EPOCHS, vec![(A, ReplicaAnswer::Nothing)])
    );
}

#[test]
fn a_mark_that_comes_during_a_search_is_learnt_before_the_claim_is_answered() {
    let settlement = charged(terms(B, EPOCHS, 1));
    for is_made in [true, false] {
        let mut stage = aged(EPOCHS);
        renew(&mut stage, A);
        send(&mut stage, Request::Decided { slot: slot(0), settlement: settlement.clone() });
        let ((searches, _), now) = (heard(&mut stage), stage.now);
        assert_eq!(stage.holds(0, slot(0)), None);

        match is_made {
            true => stage.search(0, &searches[0]),
            false => stage.node(0).on_searched(now, &searches[0], Duration::ZERO, None),
        }
        let answer =
            if is_made { ReplicaAnswer::Decided(settlement.clone()) } else { ReplicaAnswer::Busy };
        assert_eq!(heard(&mut stage).1, [(A, answer)]);
        assert_eq!(stage.holds(0, slot(0)), Some(settlement.clone()));
    }
}
