use std::array::from_fn;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::prelude::*;

use super::*;

fn on<W: Width>(test: impl FnOnce(Slots<W>)) {
    W::engine().and_then(Slots::new).map_or_else(crate::engine::report_skipped, test);
}

#[test]
fn it_decodes_just_what_the_library_does() {
    on::<Eight>(decodes_as_the_library);
    on::<Four>(decodes_as_the_library);
}

#[test]
fn its_multiples_are_the_librarys() {
    on::<Eight>(multiplies_as_the_library);
    on::<Four>(multiplies_as_the_library);
}

fn decodes_as_the_library<W: Width>(slots: Slots<W>) {
    let mut random = StdRng::seed_from_u64(1);
    let near = |middle: u8, top: u8| {
        (0..=255).map(move |low| from_fn(|at| [low, middle, top][usize::from(at > 0) + at / 31]))
    };
    let mut words: Vec<Word> = near(0, 0).chain(near(0xff, 0x7f)).chain(near(0, 0x80)).collect();
    words.extend((0..4001).map(|_| random.random::<Word>()));
    for words in words.chunks(W::SLOTS) {
        let (valid, row) = slots.decode(words);
        for (slot, again) in row.encode().iter().enumerate().take(W::SLOTS) {
            let word = words.get(slot).unwrap_or(&[0; 32]);
            let is_point = CompressedRistretto(*word).decompress().is_some();
            assert_eq!(valid >> slot & 1 == 1, is_point);
            assert!(!is_point || again == word);
        }
    }
}

fn multiplies_as_the_library<W: Width>(slots: Slots<W>) {
    let (mut random, all) = (StdRng::seed_from_u64(2), || 0..W::SLOTS);
    let encoded = |point: &dyn Fn(usize) -> RistrettoPoint| -> [Word; MOST_SLOTS] {
        from_fn(|slot| if slot < W::SLOTS { point(slot).compress().0 } else { [0; 32] })
    };
    for bits in [1, 32, 56, 128, 253].repeat(24) {
        let mut scalar = |_| {
            let fills: [Word; 4] = [[0; 32], [0xff; 32], [0x88; 32], [0x77; 32]];
            let fill = fills.get(random.random_range(0..8)).copied().unwrap_or(random.random());
            Scalar::from_bytes_mod_order(from_fn(|at| {
                fill[at] & ((1u16 << (bits - bits.min(8 * at)).min(8)) - 1) as u8
            }))
        };
        let [a, mut b] = [(); 2].map(|()| Vec::from_iter(all().map(&mut scalar)));
        // The second list is short.
        b[W::SLOTS - 1] = Scalar::ZERO;
        let [first, second] =
            [&a[..], &b[..W::SLOTS - 1]].map(|it| Vec::from_iter(it.iter().map(Scalar::to_bytes)));
        let point = |_| RistrettoPoint::mul_base(&Scalar::from_bytes_mod_order(random.random()));
        let mut points = Vec::from_iter(all().map(point));
        if random.random() {
            (points[1], points[2]) = (RistrettoPoint::default(), points[3]);
        }
        let (_, mut row) = slots.decode(&encoded(&|slot| points[slot])[..W::SLOTS]);

        let each = row.times_each([&first, &second]).map(|it| it.encode());
        assert_eq!(each, [&a, &b].map(|it| encoded(&|slot| points[slot] * it[slot])));

        let mut sums = slots.sums();
        sums.add(&row.multiples(), &first, bits);
        sums.add(&row.negated().multiples(), &second, bits);
        let expected = |slot: usize| points[slot] * (a[slot] - b[slot]);
        assert_eq!(sums.finish().encode(), encoded(&expected));
        assert_eq!(sums.finish().total().encode(), encoded(&|_| all().map(expected).sum()));
        let vanish =
            all().map(|slot| u8::from(expected(slot) == RistrettoPoint::default()) << slot);
        assert_eq!(sums.finish().identity_slots(), vanish.sum());

        row.add(&slots.comb(&points[3].compress().0, bits).unwrap(), &first);
        assert_eq!(row.encode(), encoded(&|slot| points[slot] + points[3] * a[slot]));
    }
}
