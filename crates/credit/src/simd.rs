//! Running one formula on many inputs, as many at a time as the processor has SIMD slots.

use std::array::from_fn;

use blstrs::Scalar;
use quietmeter_curve::scalar::SimdScalars;

/// Spare slots repeat the last item, and their results are dropped.
pub fn for_slot<T>(items: &[T], slot: usize) -> &T {
    &items[slot.min(items.len() - 1)]
}

/// `formula` of each input. Mark it `#[inline(always)]`, or it misses the slots' instructions.
pub fn in_slots<L: SimdScalars, const N: usize>(
    inputs: &[[Scalar; N]],
    formula: impl Fn([L; N]) -> L,
) -> Vec<Scalar> {
    let mut outputs = Vec::with_capacity(inputs.len());
    for inputs in inputs.chunks(L::SLOTS) {
        let words = from_fn(|word| L::from_fn(|slot| for_slot(inputs, slot)[word]));
        let output = L::compiled(
            #[inline(always)]
            || formula(words),
        );
        outputs.extend(output.slots().take(inputs.len()));
    }
    outputs
}
