//! The formulas of RFC 9496, and the look-ups of multiples. No branch or address depends on a scalar.

use std::array::from_fn;

use super::{PLACES, Word};
use crate::field::{Mask, mask_of};
use crate::field25519::{Numbers, Ranks, kernel};

const D: [u64; 5] =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const TWO_D: [u64; 5] =
    [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
const ROOT_OF_MINUS_ONE: [u64; 5] =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];
const OVER_ROOT_OF_A_MINUS_D: [u64; 5] =
    [278908739862762, 821645201101625, 8113234426968, 1777959178193151, 2118520810568447];

/// `X`, `Y`, `Z` and `T`, all tidy.
pub type Points<N> = [N; 4];
/// `Y + X`, `Y - X`, `2 Z` and `2 d T`, of size 3. The last is tidy, unless it has been negated.
pub type Addend<N> = [N; 4];
/// Each part of an [`Addend`], for once to eight times a point.
pub type Table<N> = [<N as Numbers>::Choices; 4];
/// The parts of the identity's.
const NO_ADDEND: [u64; 4] = [1, 1, 2, 0];

/// One signed digit of each slot's scalar.
#[derive(Clone, Copy, Default)]
pub struct Digit {
    ranks: Ranks,
    negative: Mask,
}

/// With `0x88…8` added to a scalar, each four bits less eight are a digit. Slots past the last get zeros.
fn digits(scalars: &[Word]) -> [Digit; PLACES] {
    const ONES: u64 = u64::MAX / 255;
    // Each has one byte of all the scalars.
    let mut bytes = [[0x88; 8]; 32];
    for (slot, scalar) in scalars.iter().enumerate() {
        let mut carry = false;
        for (byte, all) in scalar.iter().zip(&mut bytes) {
            (all[slot], carry) = byte.carrying_add(0x88, carry);
        }
    }
    from_fn(|place| {
        let all = u64::from_le_bytes(bytes[place / 2]) >> (4 * (place % 2));
        let negative = !all >> 3 & ONES;
        // From eight up a digit is its low bits, and below it is minus their complement and one.
        let ranks = ((all ^ negative.wrapping_mul(7)) & (7 * ONES)).wrapping_add(negative);
        let negative = (negative.wrapping_mul(0x0102_0408_1020_4080) >> 56) as Mask;
        Digit { ranks: ranks.to_le_bytes(), negative }
    })
}

/// Below the modulus, and even.
fn is_canonical(bytes: &Word) -> bool {
    let is_past = bytes[31] == 0x7f && bytes[1..31] == [0xff; 30] && bytes[0] >= 0xed;
    bytes[0] & 1 == 0 && bytes[31] < 0x80 && !is_past
}

#[inline(always)]
fn absolute<N: Numbers>(a: &N) -> N {
    N::select(a.is_negative(), &a.negated(), a)
}

/// Where `v` is a square, and one over its root.
fn inverse_root<N: Numbers>(v: &N) -> (Mask, N) {
    let cube = v.raised(1, v);
    let z = cube.raised(1, v);
    let power = z.long_power()[0].raised(2, &z);
    kernel!(N, {
        let (root, i, one) = (cube.times(&power), N::constant(ROOT_OF_MINUS_ONE), N::small(1));
        let check = v.times(&root.square());
        let (right, flipped) = (check.subtract(&one).is_zero(), check.add(&one).is_zero());
        let turns = flipped | check.add(&i).is_zero();
        (right | flipped, absolute(&N::select(turns, &root.times(&i), &root)))
    })
}

/// The slots that hold a point, and the points. Slots past the last word hold the identity.
pub fn decode<N: Numbers>(words: &[Word]) -> (Mask, Points<N>) {
    let canonical = mask_of(N::SLOTS, |slot| words.get(slot).is_none_or(is_canonical));
    let s = N::load(words);
    kernel!(N, {
        let (ss, one) = (s.square(), N::small(1));
        let (u1, u2) = (one.minus(&ss), one.plus(&ss));
        let u2_squared = u2.square();
        let v = N::constant(D).times(&u1.square()).add(&u2_squared).negated();
        let (is_square, inverse) = inverse_root(&v.times(&u2_squared));
        let over_x = inverse.times(&u2);
        let x = absolute(&s.plus(&s).times(&over_x));
        let y = u1.times(&inverse.times(&over_x).times(&v));
        let t = x.times(&y);
        (canonical & is_square & !t.is_negative() & !y.is_zero(), [x, y, one, t])
    })
}

/// The number that encodes each point.
pub fn encode<N: Numbers>([x, y, z, t]: &Points<N>) -> N {
    kernel!(N, {
        let (u1, u2) = (z.plus(y).times(&z.minus(y)), x.times(y));
        let (_, inverse) = inverse_root(&u1.times(&u2.square()));
        let (first, second) = (inverse.times(&u1), inverse.times(&u2));
        let over_z = first.times(&second).times(t);
        let (turns, i) = (t.times(&over_z).is_negative(), N::constant(ROOT_OF_MINUS_ONE));
        let (x, y) = (N::select(turns, &y.times(&i), x), N::select(turns, &x.times(&i), y));
        let factor = N::select(turns, &first.times(&N::constant(OVER_ROOT_OF_A_MINUS_D)), &second);
        let y = N::select(x.times(&over_z).is_negative(), &y.negated(), &y);
        absolute(&factor.times(&z.minus(&y)))
    })
}

pub fn identity<N: Numbers>() -> Points<N> {
    [0, 1, 1, 0].map(N::small)
}

fn addend<N: Numbers>([x, y, z, t]: &Points<N>) -> Addend<N> {
    kernel!(N, [y.plus(x), y.minus(x), z.plus(z), t.times(&N::constant(TWO_D))])
}

/// Complete: it holds for any two points.
#[inline(never)]
fn gain<N: Numbers>([x, y, z, t]: &mut Points<N>, other: &Addend<N>) {
    kernel!(N, {
        let (sum, difference) = (y.plus(x), y.minus(x));
        x.set_to_product(&sum, &other[0]);
        y.set_to_product(&difference, &other[1]);
        let (e, h) = (x.minus(y), x.plus(y));
        x.set_to_product(z, &other[2]);
        y.set_to_product(t, &other[3]);
        let (f, g) = (x.minus(y), x.plus(y));
        x.set_to_product(&e, &f);
        y.set_to_product(&g, &h);
        z.set_to_product(&f, &g);
        t.set_to_product(&e, &h);
    })
}

#[inline(never)]
fn double<N: Numbers>([x, y, z, t]: &mut Points<N>, count: usize) {
    kernel!(N, {
        for left in (0..count).rev() {
            let (xx, yy, zz) = (x.square(), y.square(), z.square());
            let (h, g) = (xx.plus(&yy), xx.minus(&yy));
            // `f` has size 5, so it must come first.
            let (e, f) = (h.subtract(&x.plus(y).square()), zz.plus(&zz).plus(&g));
            x.set_to_product(&f, &e);
            y.set_to_product(&g, &h);
            z.set_to_product(&f, &g);
            if left == 0 {
                t.set_to_product(&e, &h);
            }
        }
    })
}

/// From once to eight times each point.
pub fn multiples<N: Numbers>(row: &Points<N>) -> Table<N> {
    let (mut table, once, mut multiple) = (const { [N::NO_CHOICES; 4] }, addend(row), *row);
    kernel!(N, {
        for place in 0..8 {
            let mut parts = &once;
            let later;
            if place > 0 {
                gain(&mut multiple, &once);
                later = addend(&multiple);
                parts = &later;
            }
            for (part, choices) in parts.iter().zip(&mut table) {
                part.add_to(choices, place);
            }
        }
    });
    table
}

/// `part` chooses a part of the addend, given that of the identity.
#[inline(always)]
fn gain_signed<N: Numbers>(row: &mut Points<N>, negative: Mask, part: impl Fn(usize, u64) -> N) {
    let (sum, difference, t) =
        (part(0, NO_ADDEND[0]), part(1, NO_ADDEND[1]), part(3, NO_ADDEND[3]));
    let signed = [
        N::select(negative, &difference, &sum),
        N::select(negative, &sum, &difference),
        part(2, NO_ADDEND[2]),
        N::select(negative, &N::small(0).minus(&t), &t),
    ];
    gain(row, &signed);
}

fn gain_digit<N: Numbers>(row: &mut Points<N>, table: &Table<N>, digit: &Digit) {
    kernel!(N, {
        gain_signed(
            row,
            digit.negative,
            #[inline(always)]
            |part, otherwise| N::chosen(&table[part], &digit.ranks, otherwise),
        )
    })
}

pub fn gain_comb<N: Numbers>(row: &mut Points<N>, comb: &[Addend<N>], scalars: &[Word]) {
    for (entry, digit) in comb.iter().zip(&digits(scalars)) {
        kernel!(N, {
            gain_signed(
                row,
                digit.negative,
                #[inline(always)]
                |part, otherwise| entry[part].chosen_from_shared(&digit.ranks, otherwise),
            )
        })
    }
}

/// Entry `i` has from once to eight times `16^i` times the point, which all slots of `point` hold.
pub fn comb<N: Numbers>(mut point: Points<N>, places: usize) -> Vec<Addend<N>> {
    let next = |_| {
        let entry = multiples(&point).each_ref().map(N::shared);
        double(&mut point, 4);
        entry
    };
    (0..places).map(next).collect()
}

/// Adds each digit's multiple to the sum of its place.
pub fn spread<N: Numbers>(places: &mut [Points<N>], table: &Table<N>, scalars: &[Word]) {
    for (sum, digit) in places.iter_mut().zip(&digits(scalars)) {
        gain_digit(sum, table, digit);
    }
}

/// The sums of all places, each times its power of 16.
pub fn gather<N: Numbers>(places: &[Points<N>]) -> Points<N> {
    let mut total = identity();
    for sum in places.iter().rev() {
        double(&mut total, 4);
        gain(&mut total, &addend(sum));
    }
    total
}

/// The sum of all slots, in each.
pub fn across<N: Numbers>(mut total: Points<N>) -> Points<N> {
    for bit in 0..N::SLOTS.ilog2() {
        let other = addend(&total).map(|part| part.exchanged(1 << bit));
        gain(&mut total, &other);
    }
    total
}

/// Two multiples of each point, which share three quarters of their doublings.
pub fn times_each<N: Numbers>(mut row: Points<N>, scalars: [&[Word]; 2]) -> [Points<N>; 2] {
    let mut quarters = Vec::with_capacity(4);
    quarters.push(multiples(&row));
    for _ in 1..4 {
        double(&mut row, PLACES);
        quarters.push(multiples(&row));
    }
    scalars.map(|scalars| {
        let (mut row, digits) = (identity(), digits(scalars));
        for place in (0..PLACES / 4).rev() {
            for (quarter, table) in quarters.iter().enumerate() {
                gain_digit(&mut row, table, &digits[quarter * PLACES / 4 + place]);
            }
            double(&mut row, if place > 0 { 4 } else { 0 });
        }
        row
    })
}
