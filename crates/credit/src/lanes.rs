//! Running one formula on many inputs, as many at a time as the processor has lanes.

use std::array::from_fn;

use blstrs::Scalar;
use quietmeter_curve::scalar::ScalarLanes;

/// Spare lanes repeat the last item, and their results are dropped.
pub fn for_lane<T>(items: &[T], lane: usize) -> &T {
    &items[lane.min(items.len() - 1)]
}

/// `formula` of each input. Mark it `#[inline(always)]`, or it misses the lanes' instructions.
pub fn in_lanes<L: ScalarLanes, const N: usize>(
    inputs: &[[Scalar; N]],
    formula: impl Fn([L; N]) -> L,
) -> Vec<Scalar> {
    let mut outputs = Vec::with_capacity(inputs.len());
    for inputs in inputs.chunks(L::LANES) {
        let words = from_fn(|word| L::from_fn(|lane| for_lane(inputs, lane)[word]));
        let output = L::compiled(
            #[inline(always)]
            || formula(words),
        );
        outputs.extend(output.lanes().take(inputs.len()));
    }
    outputs
}
