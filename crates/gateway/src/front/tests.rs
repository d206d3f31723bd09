//! Reading bodies while memory is short.

use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::poll;
use quietmeter_protocol::api::Code;

use super::*;
use crate::exchange::{Ending, ReplyHead, Trailers};
use crate::load::budget::Budget;
use crate::load::holder::Holder;

/// Its body comes in so many more reads.
struct Sender(Holder, usize);

impl Upload for Sender {
    fn declared_length(&self) -> Option<u64> {
        None
    }

    fn is_read(&self) -> bool {
        self.1 == 0
    }

    async fn read(&mut self, body: &mut Vec<u8>, _: Instant) -> Result<(), Fault> {
        body.extend([7; 100]);
        self.1 -= 1;
        Ok(())
    }
}

impl Caller for Sender {
    fn holder(&self) -> &Holder {
        &self.0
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
    let (budget, door) = (Budget::new(64 << 20, 99, 1), &Door::new(1));
    let connection = || budget.connection([127, 0, 0, 1].into(), 0);
    let links = [connection(), connection()];
    let stream = |number: usize| links[number % 2].stream(0).unwrap();
    let _running = Vec::from_iter((0..200).map(|number| stream(number).paying()));
    let request = |holder| {
        Box::pin(async move {
            let head = RequestHead::new("POST", "/", &[]).unwrap();
            let request = read(door, head, 999, &mut Sender(holder, 2)).await;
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
