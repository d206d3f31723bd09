//! The slots' field arithmetic against blst's, on the values where carries and bounds go wrong.

use blst::{blst_fp, blst_fp2};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fp::Fp;
use super::fp2::Fp2;
use super::ifma::constants;
use super::{Avx2, Ifma};
use crate::Engine;
use crate::field::{Field, Plain, has_slot, invert_all};
use crate::portable;

/// Raw words: small, next to the modulus, either side of every bit, and random.
fn edge_values() -> Vec<blst_fp> {
    let one = portable::Fp(blst_fp { l: [1, 0, 0, 0, 0, 0] });
    let powers = std::iter::successors(Some(one), |power| Some(power.double())).take(381);
    let mut values: Vec<_> =
        powers.flat_map(|power| [power, power - one, -power]).map(|v| v.0).collect();
    // Loading shifts by 32 bits, so these come out as sparse limbs.
    let unshift = portable::Fp(blst_fp { l: [0, 0, 0, 0, 0, 1 << 32] });
    values.extend(values.clone().into_iter().map(|value| (portable::Fp(value) * unshift).0));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    values.extend((0..500).map(|_| {
        let mut l: [u64; 6] = rng.random();
        l[5] %= constants::P[7] << 44;
        blst_fp { l }
    }));
    values
}

/// Every operation, and then the largest sums that an operand may be.
fn formulas<F: Field>(a: F, b: F) -> Vec<Vec<F::Plain>> {
    let (product, square) = (a * b, a.square());
    let (huge, negative) = (product.shift(9), -square.shift(9));
    let mut inverses = [a, product, a - b];
    invert_all(&mut inverses);
    let results = [
        a,
        a + b,
        a - b,
        -a,
        product,
        square,
        a.times_quarter_b(),
        F::sum_of_products(&a, &b, &-square, &product),
        huge * negative,
        huge.square(),
        negative.square(),
        huge.tidy(),
        negative.tidy(),
        (huge.tidy().shift(9) - b).tidy() * F::one(),
    ];
    let stored = |value: &F| {
        let (mut slots, zeros) = (Vec::new(), value.zero_slots());
        value.store(|slot, plain| {
            assert_eq!(has_slot(zeros, slot), plain.is_zero());
            slots.push(plain);
        });
        slots
    };
    results.iter().chain(&inverses).chain([&(product - b * a)]).map(stored).collect()
}

fn agree<Slots: Field, Oracle: Field<Plain = Slots::Plain>>(
    engine: Option<Engine>,
    values: &[Slots::Plain],
) {
    if engine.is_none() {
        return crate::engine::report_skipped();
    }
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for (index, a) in values.windows(Slots::SLOTS).enumerate() {
        let b = [(); 8].map(|()| values[rng.random_range(0..values.len())]);
        for b in [&b[..], a] {
            let found = formulas(Slots::load(|slot| &a[slot]), Slots::load(|slot| &b[slot]));
            for slot in 0..Slots::SLOTS {
                let expected = formulas(Oracle::splat(&a[slot]), Oracle::splat(&b[slot]));
                for (formula, (found, expected)) in found.iter().zip(expected).enumerate() {
                    assert!(
                        found[slot] == expected[0],
                        "formula {formula}, value {index} + {slot}"
                    );
                }
            }
        }
        Slots::splat(&a[0]).store(|_, plain| assert!(plain == a[0]));
    }
}

#[test]
fn the_base_field_agrees_with_blst() {
    agree::<Fp<Ifma>, portable::Fp>(Engine::ifma(), &edge_values());
    agree::<Fp<Avx2>, portable::Fp>(Engine::avx2(), &edge_values());
}

#[test]
fn the_quadratic_extension_agrees_with_blst() {
    let values = edge_values();
    let pair = |(i, &real): (usize, &blst_fp)| {
        let imaginary = [blst_fp::default(), real, values[i * 7 % values.len()]][i / 3 % 3];
        blst_fp2 { fp: if i % 2 == 0 { [real, imaginary] } else { [imaginary, real] } }
    };
    let pairs: Vec<_> = values.iter().enumerate().map(pair).collect();
    agree::<Fp2<Ifma>, portable::Fp2>(Engine::ifma(), &pairs);
    agree::<Fp2<Avx2>, portable::Fp2>(Engine::avx2(), &pairs);
}
