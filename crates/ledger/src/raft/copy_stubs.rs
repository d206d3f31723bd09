//! Copies and scrubs the redemptions, both against the state's [`Tally`].

use std::ops::Range;

use bytes::Bytes;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::payouts::{AppendStubs, Stub, Stubs, Tally};
use quietmeter_ledger_core::state::State;
use tokio::sync::Mutex;

use crate::disk::{Applied, Disk, Reading, Writing, wrong};
use crate::limits::{LEAVES_PER_MESSAGE, SCRUB_LEAVES};
use crate::raft::copy::Part;
use crate::raft::peers::unavailable;

/// Remembers how far it got, as the copier of deposits does.
#[derive(Default)]
pub struct Copier(Mutex<(u64, Tally)>);

impl Copier {
    /// Succeeds only if this disk's redemptions and those that it fetches lead to `target`.
    pub async fn catch_up<F: Future<Output = Result<Bytes, Failure>>>(
        &self,
        disk: &Disk,
        target: &State,
        fetch: &impl Fn(Part) -> F,
    ) -> Result<(), Failure> {
        let list = |it: &State| (it.added.keeping.rewrites, it.added.payouts.tally);
        let ((rewrites, target), (copied_of, copied)) = (list(target), &mut *self.0.lock().await);
        let own = disk.read(Reading::get::<Applied>).await.map_err(unavailable)?;
        let (own_rewrites, own) = own.map(|own| list(&own.state)).unwrap_or_default();
        if (own_rewrites, own.count) > (rewrites, target.count) {
            return Ok(());
        }
        let own = if own_rewrites == rewrites { own } else { Tally::default() };
        if *copied_of != rewrites || !(own.count + 1..=target.count).contains(&copied.count) {
            (*copied_of, *copied) = (rewrites, own);
        }
        while copied.count < target.count {
            let (wanted, mut tally) = (step(*copied, target, LEAVES_PER_MESSAGE), *copied);
            let stubs =
                postcard::from_bytes::<Vec<Stub>>(&fetch(Part::Stubs(wanted.clone())).await?);
            let stubs = stubs.ok().filter(|stubs| stubs.len() as u64 == wanted.end - wanted.start);
            let stubs = stubs.ok_or_else(|| unavailable("the copied redemptions are malformed"))?;
            let write = move |mut disk: &Writing| {
                for stub in &stubs {
                    // Its earlier position would be lost from the index.
                    if disk.stub(&stub.id, tally.count)?.is_some() {
                        return Ok(None);
                    }
                    disk.append_stub(&mut tally, stub)?;
                }
                Ok(Some(tally))
            };
            let written = disk.write(write).await.map_err(unavailable)?;
            *copied = written.ok_or_else(|| unavailable("the source has redeemed an id twice"))?;
        }
        if std::mem::take(copied) != target {
            return Err(unavailable("the copied redemptions do not lead to the expected hash"));
        }
        Ok(())
    }
}

/// One step of a scrub, from `checked` towards `target`: the index finds each, and the last ends there.
pub fn scrub(disk: &Reading, mut checked: Tally, target: Tally) -> std::io::Result<Tally> {
    for stub in disk.stubs(step(checked, target, SCRUB_LEAVES))? {
        checked.add(&stub);
        if disk.stub(&stub.id, checked.count)? != Some(stub) {
            return Err(wrong("its index lacks a redemption"));
        }
    }
    match checked.count == target.count && checked != target {
        true => Err(wrong("its redemptions do not lead to its state")),
        false => Ok(checked),
    }
}

fn step(from: Tally, to: Tally, most: u64) -> Range<u64> {
    from.count..to.count.min(from.count + most)
}
