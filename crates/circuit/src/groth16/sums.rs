//! Sums of many points, each times its own scalar. They are nearly all of a proof's cost.

use std::sync::Arc;

use blstrs::Scalar;
use parking_lot::Mutex;
use quietmeter_curve::{Base, FixedBases};
use quietmeter_protocol::{Commitment, Root};
use zeroize::Zeroizing;

/// A deposit and a root, which between them fix the variables of a path.
pub type PathName = (Commitment, Root);

/// Reaches each sum from the one before, so that a scalar which stayed the same costs nothing.
/// A new ticket leaves the variables of the path alone.
///
/// For another path it starts from nothing. A new root changes more of a young deposit's path than
/// of an old one's, so the time of the differences alone would show the deposit's age.
pub struct RunningSum<G: Base> {
    bases: FixedBases<G>,
    last: Mutex<Option<Arc<Summed<G>>>>,
}

struct Summed<G: Base> {
    path: PathName,
    scalars: Zeroizing<Vec<Scalar>>,
    sum: G::Curve,
}

impl<G: Base> RunningSum<G> {
    pub fn new(bases: FixedBases<G>) -> Self {
        Self { bases, last: Mutex::new(None) }
    }

    pub fn vartime_sum(&self, path: PathName, parts: &[&[Scalar]]) -> G::Curve {
        let scalars = Zeroizing::new(parts.concat());
        // The lock is not held while summing: rayon may run another proof on this thread meanwhile.
        let sum = match self.start_for(path) {
            None => self.bases.vartime_sum(&scalars),
            Some(last) => {
                let changes = scalars.iter().zip(last.scalars.iter()).map(|(new, old)| new - old);
                last.sum + self.bases.vartime_sum(&Zeroizing::new(changes.collect::<Vec<_>>()))
            }
        };
        *self.last.lock() = Some(Arc::new(Summed { path, scalars, sum }));
        sum
    }

    fn start_for(&self, path: PathName) -> Option<Arc<Summed<G>>> {
        self.last.lock().clone().filter(|last| last.path == path)
    }
}

#[cfg(test)]
mod tests {
    use blstrs::G1Affine;
    use group::CurveAffine;
    use quietmeter_curve::Engine;

    use super::*;

    #[test]
    fn no_work_is_saved_across_roots_or_deposits() {
        let sum = RunningSum::new(FixedBases::new(Engine::detect(), &[G1Affine::generator()]));
        let path = |deposit: u64, root: u64| (Commitment(deposit.into()), Root(root.into()));
        sum.vartime_sum(path(1, 1), &[&[Scalar::from(7)]]);
        let saves = [path(1, 1), path(1, 2), path(2, 1)].map(|next| sum.start_for(next).is_some());
        assert_eq!(saves, [true, false, false]);
    }
}
