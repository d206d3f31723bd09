//! Every order of what can befall one call of the older transport, on the production rules of both gateways.

use std::cell::{Cell, RefCell};

use futures_util::FutureExt;
use futures_util::future::maybe_done;
use tokio::time::advance;
use tokio_util::sync::CancellationToken;

use super::tests::tell;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    ResultLeaves,
    ClientCancels,
    ClientLeaves,
    WalletReleases,
    ServerEnds,
    /// The link breaks, and loses any answer that is on its way.
    Reset,
    /// The stream's gateway dies, and starts again with no link.
    Kill,
    Relink,
    /// The call's generation or its time has ended.
    Deadline,
    /// The call's gateway runs. The first time, the server has just accepted the call.
    Moment,
    Age,
}
use Event::*;

const ENDS: [Event; 6] =
    [ResultLeaves, ClientCancels, ClientLeaves, WalletReleases, ServerEnds, Kill];
const OTHERS: [Event; 5] = [Reset, Relink, Deadline, Moment, Age];
const DEPTH: u32 = 5;

/// What the call is settled for, and after how many events.
async fn run(events: &[Event]) -> Option<(Due, usize)> {
    let stream = &RefCell::new(Awaited { endpoint: Some(b"s".into()), ..Awaited::default() });
    let (link, deadline) = (&RefCell::new(CancellationToken::new()), CancellationToken::new());
    let say = |letter: Letter| tell(&mut stream.borrow_mut(), letter);
    say(Note::Expect(1, "s".into()).into());
    let is_dead = Cell::new(false);
    let ask = || async {
        let link = link.borrow().clone();
        tokio::select! {
            biased;
            () = link.cancelled() => None,
            () = async {}, if is_dead.get() => Some(None),
            word = async { say(Note::Await(1).into()).await } => Some(word.ok()),
        }
    };
    let mut call = pin!(maybe_done(verdict(ask, deadline.cancelled())));
    for (count, event) in (1..).zip(events) {
        match event {
            ResultLeaves => stream.borrow_mut().end(1),
            ClientCancels => drop(say(Note::Cancel(1).into())),
            ClientLeaves => _ = stream.borrow_mut().close(),
            WalletReleases => drop(say(Letter::Send(0, Default::default()))),
            ServerEnds => stream.borrow_mut().fail(),
            Reset => link.borrow().cancel(),
            Kill => (link.borrow().cancel(), is_dead.set(true)).0,
            Relink if link.borrow().is_cancelled() => drop(link.take()),
            Relink => {}
            Deadline => deadline.cancel(),
            Moment | Age => {
                call.as_mut().now_or_never();
                for time in
                    [2 * ASKING_PAUSE].into_iter().chain((*event == Age).then_some(RELINKING_TIME))
                {
                    advance(time).await;
                    call.as_mut().now_or_never();
                }
            }
        }
        if let Some(due) = call.as_mut().take_output() {
            return Some((due, count));
        }
    }
    None
}

/// Whether the link was down at an `Age`, or when the call's gateway ran after its deadline.
fn has_an_outage(events: &[Event]) -> bool {
    let (mut is_down, mut is_in_doubt, mut is_late) = (false, false, false);
    events.iter().any(|event| {
        match event {
            Reset => (is_down, is_in_doubt) = (true, true),
            Relink => is_down = false,
            Deadline => is_late = true,
            Moment | Age if is_late && is_in_doubt => return true,
            Moment | Age => is_in_doubt = is_down,
            _ => {}
        }
        is_down && *event == Age
    })
}

#[tokio::test(start_paused = true)]
async fn in_every_order_a_tool_is_charged_by_what_became_of_its_result() {
    let (all, mut seen) = ([&ENDS[..], &OTHERS].concat(), Vec::new());
    for number in 0..all.len().pow(DEPTH) {
        let chosen = (0..DEPTH).map(|place| all[number / all.len().pow(place) % all.len()]);
        let events = Vec::from_iter(chosen.chain([Moment, Deadline, Moment]));
        let (due, count) = run(&events).await.unwrap_or_else(|| panic!("unsettled: {events:?}"));
        let before = &events[..count];
        let is_lost = before.contains(&Kill) || has_an_outage(before);
        let is_right = match (due, before.iter().find(|it| ENDS.contains(it))) {
            (Due::Nothing, _) => is_lost,
            (due, Some(ServerEnds)) => due == Due::BaseFee,
            (Due::BaseFee, _) | (_, Some(Kill)) => false,
            (Due::Price, end) => end.is_some() || before.contains(&Deadline),
        };
        assert!(is_right, "{due:?} after {before:?}");
        let late = before.iter().skip_while(|it| **it != Deadline);
        assert!(late.filter(|it| matches!(it, Moment | Age)).count() <= 1, "{before:?}");
        seen.extend((!seen.contains(&due)).then_some(due));
    }
    assert_eq!(seen.len(), 3);
}
