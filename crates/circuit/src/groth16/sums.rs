//! Sums of many points, each times its own scalar. They are nearly all of a proof's cost.

use std::sync::Arc;

use blstrs::Scalar;
use group::Group;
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
        Self { bases, last: Mutex::default() }
    }

    pub fn vartime_sum(&self, path: PathName, parts: &[&[Scalar]]) -> G::Curve {
        let scalars = Zeroizing::new(parts.concat());
        let (mut changes, mut sum) = (scalars.clone(), G::Curve::identity());
        // No lock is held while summing: rayon may run another proof on this thread meanwhile.
        if let Some(last) = self.start_for(path) {
            changes.iter_mut().zip(last.scalars.iter()).for_each(|(new, old)| *new -= old);
            sum = last.sum;
        }
        sum += self.bases.vartime_sum(&changes);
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
