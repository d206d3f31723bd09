//! The formulas of RFC 9496, and the look-ups of multiples. No branch or address depends on a scalar.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::{PLACES, Word};
use crate::field25519::*;

const D: [u64; 5] =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const TWO_D: [u64; 5] =
    [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
const ROOT_OF_MINUS_ONE: [u64; 5] =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];
const OVER_ROOT_OF_A_MINUS_D: [u64; 5] =
    [278908739862762, 821645201101625, 8113234426968, 1777959178193151, 2118520810568447];

/// `X`, `Y`, `Z` and `T`.
pub type Points = [Eight; 4];
/// `Y + X`, `Y - X`, `2 Z` and `2 d T`.
pub type Addend = [Eight; 4];
/// A scalar plus `0x88…8`, so that each four bits less eight are a signed digit.
type Digits = [__m512i; 4];

/// Below the modulus, and even.
fn is_canonical(bytes: &Word) -> bool {
    let is_past = bytes[31] == 0x7f && bytes[1..31] == [0xff; 30] && bytes[0] >= 0xed;
    bytes[0] & 1 == 0 && bytes[31] < 0x80 && !is_past
}

fn recode(scalar: &Word) -> [u64; 4] {
    let mut carry = false;
    from_fn(|i| {
        let word;
        (word, carry) =
            u64::from_le_bytes(scalar.as_chunks().0[i]).carrying_add(0x8888_8888_8888_8888, carry);
        word
    })
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn absolute(a: Eight) -> Eight {
    select(is_negative(a), negated(a), a)
}

/// Where `v` is a square, and one over its root.
#[target_feature(enable = "avx512f,avx512ifma")]
fn inverse_root(v: Eight) -> (u8, Eight) {
    let cube = raised(v, 1, v);
    let z = raised(cube, 1, v);
    let [ones_250, _] = long_power(z);
    let (root, i) = (times(cube, raised(ones_250, 2, z)), constant(ROOT_OF_MINUS_ONE));
    let check = times(v, square(root));
    let (right, flipped) = (is_zero(subtract(check, small(1))), is_zero(add(check, small(1))));
    (right | flipped, absolute(select(flipped | is_zero(add(check, i)), times(root, i), root)))
}

/// The slots that hold a point, and the points.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn decode(points: &[Word; SLOTS]) -> (u8, Points) {
    let canonical = (0..SLOTS).fold(0, |mask, i| mask | u8::from(is_canonical(&points[i])) << i);
    let s = load(points);
    let ss = square(s);
    let (u1, u2) = (subtract(small(1), ss), add(small(1), ss));
    let u2_squared = square(u2);
    let v = negated(add(times(constant(D), square(u1)), u2_squared));
    let (is_square, inverse) = inverse_root(times(v, u2_squared));
    let over_x = times(inverse, u2);
    let (x, y) = (absolute(times(add(s, s), over_x)), times(u1, times(times(inverse, over_x), v)));
    let t = times(x, y);
    (canonical & is_square & !is_negative(t) & !is_zero(y), [x, y, small(1), t])
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn encode(&[x, y, z, t]: &Points) -> [Word; SLOTS] {
    let (u1, u2, i) = (times(add(z, y), subtract(z, y)), times(x, y), constant(ROOT_OF_MINUS_ONE));
    let (_, inverse) = inverse_root(times(u1, square(u2)));
    let (first, second) = (times(inverse, u1), times(inverse, u2));
    let over_z = times(times(first, second), t);
    let turns = is_negative(times(t, over_z));
    let (x, y) = (select(turns, times(y, i), x), select(turns, times(x, i), y));
    let factor = select(turns, times(first, constant(OVER_ROOT_OF_A_MINUS_D)), second);
    let y = select(is_negative(times(x, over_z)), negated(y), y);
    store(absolute(times(factor, subtract(z, y))))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn identity() -> Points {
    [small(0), small(1), small(1), small(0)]
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn addend(&[x, y, z, t]: &Points) -> Addend {
    [add(y, x), subtract(y, x), add(z, z), times(t, constant(TWO_D))]
}

/// Complete: it holds for any two points.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn gain(row: &mut Points, other: &Addend) {
    let [x, y, z, t] = *row;
    let (b, a) = (times(add(y, x), other[0]), times(subtract(y, x), other[1]));
    let (d, c) = (times(z, other[2]), times(t, other[3]));
    let (e, f, g, h) = (subtract(b, a), subtract(d, c), add(d, c), add(b, a));
    *row = [times(e, f), times(g, h), times(f, g), times(e, h)];
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn double(row: &mut Points, count: usize) {
    let [mut x, mut y, mut z, _] = *row;
    for left in (0..count).rev() {
        let (xx, yy, zz) = (square(x), square(y), square(z));
        let (h, g) = (add(xx, yy), subtract(xx, yy));
        let (e, f) = (subtract(h, square(add(x, y))), add(add(zz, zz), g));
        (x, y, z) = (times(e, f), times(g, h), times(f, g));
        if left == 0 {
            *row = [x, y, z, times(e, h)];
        }
    }
}

/// From once to eight times each point.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiples(row: &Points) -> [Addend; 8] {
    let (mut table, mut multiple) = ([addend(row); 8], *row);
    for i in 1..8 {
        gain(&mut multiple, &table[0]);
        table[i] = addend(&multiple);
    }
    table
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn digits(scalars: &[Word; SLOTS]) -> Digits {
    let words = scalars.each_ref().map(recode);
    let words: [[u64; SLOTS]; 4] = from_fn(|word| from_fn(|slot| words[slot][word]));
    // SAFETY: both types are 256 bytes, and any bits are valid in either.
    unsafe { transmute(words) }
}

/// A digit's size, and the slots where it is negative.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn digit(digits: &Digits, place: usize) -> (__m512i, u8) {
    let shifted = _mm512_srlv_epi64(digits[place / 16], splat(4 * (place as u64 % 16)));
    let digit = _mm512_sub_epi64(_mm512_and_si512(shifted, splat(15)), splat(8));
    (_mm512_abs_epi64(digit), _mm512_cmplt_epi64_mask(digit, splat(0)))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn with_sign([sum, difference, z, t]: Addend, negative: u8) -> Addend {
    [
        select(negative, difference, sum),
        select(negative, sum, difference),
        z,
        select(negative, negated(t), t),
    ]
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn gain_digit(row: &mut Points, table: &[Addend; 8], digits: &Digits, place: usize) {
    let (size, negative) = digit(digits, place);
    let mut chosen = [small(1), small(1), small(2), small(0)];
    for (i, entry) in table.iter().enumerate() {
        let mask = _mm512_cmpeq_epi64_mask(size, splat(i as u64 + 1));
        for part in 0..4 {
            chosen[part] = select(mask, entry[part], chosen[part]);
        }
    }
    gain(row, &with_sign(chosen, negative));
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn gain_comb(row: &mut Points, comb: &[Addend], scalars: &[Word; SLOTS]) {
    let digits = digits(scalars);
    for (place, entry) in comb.iter().enumerate() {
        let (size, negative) = digit(&digits, place);
        let (used, slot) = (_mm512_test_epi64_mask(size, size), _mm512_sub_epi64(size, splat(1)));
        let mut chosen = [small(1), small(1), small(2), small(0)];
        for (limb, all) in chosen.as_flattened_mut().iter_mut().zip(entry.as_flattened()) {
            *limb = _mm512_mask_permutexvar_epi64(*limb, used, slot, *all);
        }
        gain(row, &with_sign(chosen, negative));
    }
}

/// Slot `j` of entry `i` is `(j + 1) 16^i` times the point, which all slots of `point` hold.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn comb(point: &Points, places: usize) -> Vec<Addend> {
    let (mut row, once) = (*point, addend(point));
    for slot in 1..SLOTS {
        let mut more = row;
        gain(&mut more, &once);
        row = from_fn(|part| select(u8::MAX << slot, more[part], row[part]));
    }
    let next = |_| {
        let entry = addend(&row);
        double(&mut row, 4);
        entry
    };
    (0..places).map(next).collect()
}

/// Adds each digit's multiple to the sum of its place.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn spread(places: &mut [Points], table: &[Addend; 8], scalars: &[Word; SLOTS]) {
    let digits = digits(scalars);
    for (place, sum) in places.iter_mut().enumerate() {
        gain_digit(sum, table, &digits, place);
    }
}

/// The sums of all places, each times its power of 16.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn gather(places: &[Points]) -> Points {
    let mut total = identity();
    for sum in places.iter().rev() {
        double(&mut total, 4);
        gain(&mut total, &addend(sum));
    }
    total
}

/// The sum of all slots, in each.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn across(mut total: Points) -> Points {
    for distance in [4, 2, 1] {
        let partner = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), splat(distance));
        let mut other = addend(&total);
        for limb in other.as_flattened_mut() {
            *limb = _mm512_permutexvar_epi64(partner, *limb);
        }
        gain(&mut total, &other);
    }
    total
}

/// Two multiples of each point, which share three quarters of their doublings.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn times_each(mut row: Points, scalars: [&[Word; SLOTS]; 2]) -> [Points; 2] {
    let mut quarters = vec![multiples(&row)];
    for _ in 1..4 {
        double(&mut row, PLACES);
        quarters.push(multiples(&row));
    }
    scalars.map(|scalars| {
        let (mut row, digits) = (identity(), digits(scalars));
        for place in (0..PLACES / 4).rev() {
            for (quarter, table) in quarters.iter().enumerate() {
                gain_digit(&mut row, table, &digits, quarter * PLACES / 4 + place);
            }
            double(&mut row, if place > 0 { 4 } else { 0 });
        }
        row
    })
}
