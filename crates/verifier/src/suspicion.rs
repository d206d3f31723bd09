//! The recent share of invalid proofs. It picks a method and has no bearing on any verdict.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// About how many proofs the share remembers.
const MEMORY: f32 = 256.0;

/// With this many invalid proofs expected, a batch fails nearly half the time, and trying it as one
/// wastes more than it saves.
const HOPELESS: f32 = 0.6;

/// From this share on, so many sets have to be taken apart that it is cheaper to start with single proofs.
const SWAMPED: f32 = 0.35;

/// The bits of an `f32`. Threads may overwrite one another's updates, which loses only a sample.
#[derive(Default)]
pub struct Suspicion(AtomicU32);

impl Suspicion {
    /// Whether a batch of this size is better taken apart from the start.
    pub fn expects_failure(&self, batch_size: usize) -> bool {
        self.share() * batch_size as f32 > HOPELESS
    }

    pub(crate) fn is_swamped(&self) -> bool {
        self.share() > SWAMPED
    }

    /// Takes the verdicts of a batch.
    pub fn record<E>(&self, verdicts: &[Result<(), E>]) {
        let share = verdicts.iter().fold(self.share(), |share, verdict| {
            share + (f32::from(verdict.is_err()) - share) / MEMORY
        });
        // Left to decay, the share would end among the subnormal numbers, where arithmetic can be slow.
        self.0.store(share.max(1e-9).to_bits(), Relaxed);
    }

    fn share(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rejection;

    #[test]
    fn a_flood_raises_suspicion_and_one_false_proof_does_not() {
        let suspicion = Suspicion::default();
        suspicion.record(&[Err(Rejection::False)]);
        assert!(!suspicion.expects_failure(64));

        let mut tenth_false = [Ok(()); 10];
        tenth_false[0] = Err(Rejection::False);
        suspicion.record(&tenth_false.repeat(10));
        assert!(suspicion.expects_failure(32) && !suspicion.is_swamped());

        suspicion.record(&[Err(Rejection::False); 128]);
        assert!(suspicion.is_swamped());

        suspicion.record::<Rejection>(&[Ok(()); 1200]);
        assert!(!suspicion.expects_failure(64));
    }
}
