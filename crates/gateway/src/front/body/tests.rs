//! Reading bodies while memory or time is short.

use std::future::pending;
use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, poll};
use quietmeter_protocol::api::Code;
use tokio::sync::Semaphore;
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::exchange::{Caller, Ending, ReplyHead, Trailers};
use crate::load::budget::Budget;
use crate::load::holder::Holder;

/// Its body comes in so many more pieces, each after a pause.
struct Sender {
    holder: Holder,
    pieces: usize,
    piece: usize,
    pause: Duration,
}

impl Upload for Sender {
    fn declared_length(&self) -> Option<u64> {
        None
    }

    fn is_read(&self) -> bool {
        self.pieces == 0
    }

    async fn read(&mut self, body: &mut Vec<u8>, _: Instant) -> Result<(), Fault> {
        if !self.pause.is_zero() {
            sleep(self.pause).await;
        }
        body.extend_from_slice(&[7; PIECE][..self.piece]);
        self.pieces -= 1;
        Ok(())
    }
}

impl Caller for Sender {
    fn holder(&self) -> &Holder {
        &self.holder
    }
    fn takes_trailers(&self) -> bool {
        false
    }
    async fn hung_up(&mut self) {
        pending().await
    }
    async fn hear_out(&mut self, _: bool) {}
    fn bear_stalls(&mut self, _: Duration) {}
    fn break_off(&mut self) {}
    async fn reply(&mut self, _: ReplyHead<'_>, _: &[u8]) {}
    fn begin(&mut self, _: ReplyHead<'_>, _: Ending) {}
    async fn send(&mut self, _: &[u8]) -> Result<(), Fault> {
        Ok(())
    }
    async fn end(&mut self, _: &[u8], _: Trailers) {}
}

#[tokio::test(start_paused = true)]
async fn only_128_of_relays_requests_wait_for_memory_and_the_rest_are_refused_at_once() {
    let budget = Budget::new(64 << 20, 99, 1);
    let door = &Door::new(1, &budget);
    let connection = || budget.connection([127, 0, 0, 1].into(), 0);
    let links = [connection(), connection()];
    let stream = |number: usize| links[number % 2].stream(0).unwrap();
    let _running = Vec::from_iter((0..200).map(|number| stream(number).paying()));
    let request = |holder| {
        Box::pin(async move {
            let head = RequestHead::new("POST", "/", &[]).unwrap();
            let mut caller = Sender { holder, pieces: 2, piece: 100, pause: Duration::ZERO };
            let request = read(door, head, (999, true), &mut caller).await;
            request.map(|it| it.body.len()).map_err(|it| it.code)
        })
    };
    // Twice, since each place must come back, whether its request is served or leaves.
    for _ in 0..2 {
        let mut all_memory = connection().memory();
        all_memory.set(budget.limit());
        let mut waiting = Vec::from_iter((0..128).map(stream).chain([connection()]).map(request));
        for request in &mut waiting {
            assert!(poll!(request).is_pending());
        }
        assert_eq!(poll!(request(stream(0))), Err(Code::Overloaded).into());
        drop(all_memory);
        assert_eq!(join_all(waiting.drain(..).skip(9)).await, [Ok(200); 120]);
    }
}

/// What has come of a rush of long requests.
#[derive(Debug, Default)]
struct Tally {
    /// For each that was served: when it came, and how long it took.
    served: Vec<(Duration, Duration)>,
    refused: usize,
    evicted: usize,
}

/// A gateway of 2 GiB that prices 120 MB a second, one request at a time, and takes sources in turn.
struct Rig {
    budget: Arc<Budget>,
    door: Door,
    thread: Semaphore,
    started: Instant,
}

impl Rig {
    fn start() -> Arc<Self> {
        let budget = Budget::new(2 << 30, 99_999, 1);
        let (door, started) = (Door::new(1, &budget), Instant::now());
        let rig = Arc::new(Self { budget, door, thread: Semaphore::new(1), started });
        let kept = rig.budget.clone();
        tokio::spawn(async move { kept.keep(|| 0).await });
        rig
    }

    /// The same steps as a sealed call's, up to its price.
    async fn serve(&self, mut caller: Sender, place: &Semaphore) -> Result<(), Refusal> {
        let head = RequestHead::new("POST", "/", &[]).unwrap();
        caller.holder.may_pay(true);
        let mut request = read(&self.door, head, (limits::BODY_BYTES, true), &mut caller).await?;
        let (length, size) = (request.body.len(), request.body.capacity());
        if !request.memory.grow_to(size + length).await {
            return Err(Refusal::overloaded("memory"));
        }
        let turn = async { (place.acquire().await, self.thread.acquire().await) };
        let _turn = caller.holder.held_up_by(turn).await;
        sleep(Duration::from_millis(length as u64 / 120_000)).await;
        Ok(())
    }

    /// One source sends a request of so many pieces after each of the `gaps`, in microseconds.
    async fn offer(
        self: &Arc<Self>,
        source: u8,
        (pieces, pause): (usize, Duration),
        gaps: impl Iterator<Item = u64>,
    ) -> Tally {
        let (mut calls, mut due, mut tally) = (Vec::new(), Instant::now(), Tally::default());
        let place = Arc::new(Semaphore::new(1));
        for gap in gaps {
            due += Duration::from_micros(gap);
            sleep_until(due).await;
            let (rig, holder) =
                (self.clone(), self.budget.connection([10, 0, 0, source].into(), 0));
            let caller = Sender { holder: holder.clone(), pieces, piece: PIECE, pause };
            let place = place.clone();
            calls.push(tokio::spawn(holder.unless_evicted(async move {
                rig.serve(caller, &place).await.map(|()| (due - rig.started, due.elapsed())).ok()
            })));
        }
        for outcome in join_all(calls).await {
            match outcome.unwrap() {
                Some(Some(times)) => tally.served.push(times),
                Some(None) => tally.refused += 1,
                None => tally.evicted += 1,
            }
        }
        tally
    }
}

const PIECE: usize = 60_000;
/// Requests of 600 kB, of which the gateway serves 200 a second.
const PROMPT: (usize, Duration) = (10, Duration::from_millis(1));

#[tokio::test(start_paused = true)]
async fn a_rush_of_long_requests_is_served_at_capacity_and_leaves_nothing_behind() {
    for (request, capacity) in [(PROMPT, 200), ((4, PROMPT.1), 500), ((100, PROMPT.1), 20)] {
        let gap = 1_000_000 / capacity as u64;
        let rush = repeat_n(gap / 5, 5 * capacity * 6);
        let tally =
            Rig::start().offer(1, request, rush.chain(repeat_n(2 * gap, 3 * capacity))).await;
        let second = |at: Duration| at.as_secs();
        let in_the_rush = tally.served.iter().filter(|(at, took)| second(*at + *took) < 6).count();
        assert!(in_the_rush > capacity * 6 * 9 / 10, "{in_the_rush} at {capacity} a second");
        let later = Vec::from_iter(tally.served.iter().filter(|(at, _)| second(*at) >= 9));
        assert!(later.len() >= capacity * 3 / 2, "{} at {capacity} a second", later.len());
        assert!(later.iter().all(|(_, took)| took.as_millis() < 250), "{capacity} a second");
        assert_eq!(tally.evicted, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_and_many_slow_callers_are_served_whole() {
    let rig = Rig::start();
    let burst = rig.offer(1, PROMPT, repeat_n(0, 500)).await;
    let largest = rig.offer(1, (500, PROMPT.1), repeat_n(100_000, 12)).await;
    let slow = rig.offer(1, (10, Duration::from_millis(1500)), repeat_n(50_000, 400)).await;
    assert_eq!([burst, largest, slow].map(|it| it.served.len()), [500, 12, 400]);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_floods_or_dawdles_gets_no_others_request_refused() {
    for (flood, gap) in [(PROMPT, 1000), ((500, Duration::from_millis(900)), 10_000)] {
        let rig = Rig::start();
        let honest = rig.offer(2, PROMPT, repeat_n(100_000, 80));
        let flood = rig.offer(1, flood, repeat_n(gap, 8_000_000 / gap as usize));
        let honest = tokio::select! { honest = honest => honest, _ = flood.then(|_| pending::<()>()) => unreachable!() };
        assert_eq!(honest.served.len(), 80, "{honest:?}");
    }
}

/// Known issue. All prompts come while the large ones are still arriving, so the gateway is idle.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a prompt has waited")]
async fn a_prompt_does_not_wait_for_its_relays_large_uploads() {
    let rig = Rig::start();
    let large = rig.offer(1, (500, Duration::from_millis(12)), repeat_n(0, 20));
    let (large, prompts) = tokio::join!(large, rig.offer(1, (2, PROMPT.1), repeat_n(200_000, 25)));
    assert_eq!([&large, &prompts].map(|it| it.served.len()), [20, 25]);
    assert!(
        prompts.served.iter().all(|(_, took)| took.as_millis() < 500),
        "a prompt has waited: {prompts:?}"
    );
}
