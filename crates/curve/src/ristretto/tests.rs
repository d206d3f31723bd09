use std::array::from_fn;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::prelude::*;

use super::*;

fn slots() -> Option<Slots> {
    Slots::new(Engine::ifma().unwrap_or(Engine::PORTABLE)).or_else(|| {
        crate::engine::report_skipped();
        None
    })
}

#[test]
fn it_decodes_just_what_the_library_does() {
    let Some(slots) = slots() else { return };
    let mut random = StdRng::seed_from_u64(1);
    let near = |middle: u8, top: u8| {
        (0..=255).map(move |low| from_fn(|at| [low, middle, top][usize::from(at > 0) + at / 31]))
    };
    let mut words: Vec<Word> = near(0, 0).chain(near(0xff, 0x7f)).chain(near(0, 0x80)).collect();
    words.extend((0..4000).map(|_| random.random::<Word>()));
    for words in words.as_chunks().0 {
        let (valid, row) = slots.decode(words);
        for (slot, (word, again)) in words.iter().zip(row.encode()).enumerate() {
            let is_point = CompressedRistretto(*word).decompress().is_some();
            assert_eq!(valid >> slot & 1 == 1, is_point);
            assert!(!is_point || again == *word);
        }
    }
}

#[test]
fn its_multiples_are_the_librarys() {
    let Some(slots) = slots() else { return };
    let mut random = StdRng::seed_from_u64(2);
    let encoded =
        |point: &dyn Fn(usize) -> RistrettoPoint| from_fn(|slot| point(slot).compress().0);
    for bits in [1, 32, 56, 128, 253].repeat(8) {
        let mut scalar = |slot: usize| {
            let fill: Word = [[0; 32], [0xff; 32], [0x88; 32], [0x77; 32]]
                .get(slot)
                .copied()
                .unwrap_or(random.random());
            Scalar::from_bytes_mod_order(from_fn(|at| {
                fill[at] & ((1u16 << (bits - bits.min(8 * at)).min(8)) - 1) as u8
            }))
        };
        let [a, mut b]: [[Scalar; SLOTS]; 2] = [(); 2].map(|()| from_fn(&mut scalar));
        b.reverse();
        let mut points: [_; SLOTS] =
            from_fn(|_| RistrettoPoint::mul_base(&Scalar::from_bytes_mod_order(random.random())));
        (points[5], points[6]) = (RistrettoPoint::default(), points[7]);
        let [first, second] = [a, b].map(|it| it.map(|scalar| scalar.to_bytes()));
        let (_, mut row) = slots.decode(&encoded(&|slot| points[slot]));

        let each = row.times_each([&first, &second]).map(|it| it.encode());
        assert_eq!(each, [a, b].map(|it| encoded(&|slot| points[slot] * it[slot])));

        let mut sums = slots.sums();
        sums.add(&row.multiples(), &first, bits);
        sums.add(&row.negated().multiples(), &second, bits);
        let expected = |slot: usize| points[slot] * (a[slot] - b[slot]);
        assert_eq!(sums.finish().encode(), encoded(&expected));
        assert_eq!(sums.finish().total().encode(), encoded(&|_| (0..SLOTS).map(expected).sum()));
        let vanish =
            (0..SLOTS).map(|slot| u8::from(expected(slot) == RistrettoPoint::default()) << slot);
        assert_eq!(sums.finish().identity_slots(), vanish.sum());

        row.add(&slots.comb(&points[7].compress().0, bits).unwrap(), &first);
        assert_eq!(row.encode(), encoded(&|slot| points[slot] + points[7] * a[slot]));
    }
}
