//! The one place where any front reads a body.

use tokio::time::Instant;

use super::door::Door;
use super::{TOO_LARGE, Upload};
use crate::exchange::{Refusal, Request};
use crate::http::{Fault, RequestHead};
use crate::limits;
use crate::load::holder::Memory;
use crate::load::uploads::Place;

/// A long request that `may_pay` takes its place among the [uploads](crate::load::uploads).
pub(super) async fn read(
    door: &Door,
    head: RequestHead,
    (limit, may_pay): (usize, bool),
    caller: &mut impl Upload,
) -> Result<Request, Refusal> {
    let declared = caller.declared_length();
    let most = declared.map_or(limit, |length| length as usize);
    if most > limit {
        return Err(TOO_LARGE.into());
    }
    let (mut body, mut memory) = (Vec::new(), caller.holder().memory());
    let (deadline, mut reads, mut place) = (Instant::now() + limits::BODY_TIME, 0, None);
    loop {
        let is_long = declared.map_or(body.len(), |_| most) > limits::SMALL_BODY_BYTES;
        if may_pay && is_long && place.is_none() {
            place = Some(Box::new(door.uploads.enter(caller.holder())?));
        }
        if caller.is_read() || body.len() > most {
            break;
        }
        reads += 1;
        if reads > 1 {
            caller.holder().yield_to_a_rush().await;
        }
        if reads % limits::PROMPT_READS == 0 {
            let holder = caller.holder();
            holder.held_up_by(holder.turn()).await;
        }
        door.let_wait(caller, make_room(&mut body, most, &mut memory, &mut place)).await?;
        let (before, read) = (body.len(), caller.read(&mut body, deadline));
        match &mut place {
            // Boxed, or a timer would count in the size of every stream's task.
            Some(place) => Box::pin(place.receive(read)).await?,
            None => read.await?,
        }
        if !caller.is_read() {
            caller.holder().progressed(body.len() - before);
            place.iter_mut().for_each(|it| it.received(body.len() - before));
        }
        memory.set(body.capacity());
        if body.len() > limit {
            return Err(TOO_LARGE.into());
        }
    }
    // In HTTP/2 frames end a body, and a balancer in front may have gone by its length.
    if declared.is_some_and(|length| length != body.len() as u64) {
        return Err(Fault::Malformed("its body is not as long as its Content-Length").into());
    }
    if let Some(place) = &mut place {
        let holder = memory.holder();
        Box::pin(door.let_wait(caller, holder.held_up_by(place.complete(holder, body.capacity()))))
            .await?;
    }
    Ok(Request { head, body, memory, in_line: None, place, stamp: None, whole_at: Instant::now() })
}

/// For the next read. Room follows what has arrived and not what was declared, or a head alone could claim it.
async fn make_room(
    body: &mut Vec<u8>,
    most: usize,
    memory: &mut Memory,
    place: &mut Option<Box<Place>>,
) -> Result<(), Refusal> {
    let ahead = limits::READ_BYTES.min(body.len()).min(most.saturating_sub(body.len()));
    if let Some(place) = place {
        let size = quietmeter_budget::size_to_take(body, ahead, most);
        Box::pin(memory.holder().held_up_by(place.grow_to(size))).await?;
    }
    let has_room = memory.reserve(body, ahead, most).await;
    has_room.then_some(()).ok_or_else(|| Refusal::overloaded("memory"))
}

#[cfg(test)]
mod tests;
