//! Tables of signed numbers. Showing an entry shows that a hidden number is in the table's range.

use std::sync::LazyLock;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use quietmeter_protocol::notes::{Stream, Word};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::group::{
    ByteTable, Draw, Generator, Point, Scalar, decode, decode_scalar, encode, encode_doubles,
};

/// The entries that one thread takes at a time.
const PIECE: usize = 4096;

/// Entry `d` is `G / (y + d)`. The last two words prove that all are under the one key `y G` (N12).
#[derive(Clone, Copy)]
pub struct Table<'a>(pub &'a [Word]);

/// The words of a table of the numbers below `count`, under the key `secret`.
pub fn sign_numbers(secret: &Scalar, count: usize) -> Vec<Word> {
    let mut logs =
        Zeroizing::new(Vec::from_iter((0..count as u64).map(|d| secret + Scalar::from(d))));
    Scalar::invert_batch_alloc(&mut logs);
    vouch_for(secret, &logs)
}

/// The entries with these logarithms, and their proof. Like the rest of a setup, its timing depends
/// on secrets, so it belongs on a machine that runs nobody else's code.
pub fn vouch_for(secret: &Scalar, logs: &[Scalar]) -> Vec<Word> {
    static HALVES: LazyLock<ByteTable> =
        LazyLock::new(|| ByteTable::new(Generator::Base.times(&Scalar::ONE.div_by_2()), 32));
    let half = |log: &Scalar| HALVES.vartime_add(Point::default(), log.as_bytes());
    let piece = |logs: &[Scalar]| encode_doubles(&Vec::from_iter(logs.iter().map(half)));
    let mut words: Vec<_> = logs.par_chunks(PIECE).flat_map_iter(piece).collect();

    let id = id(&encode(&Generator::Base.times(secret)), &words);
    let sum = Zeroizing::new(
        weights(&id, logs.len()).iter().zip(logs.iter()).map(|(w, log)| w * log).sum::<Scalar>(),
    );
    let nonce = Zeroizing::new(Stream::of("table nonce", &[secret.as_bytes(), &id]).scalar());
    let challenge = challenge(&id, [*nonce * *sum, *nonce].map(|log| Generator::Base.times(&log)));
    words.extend([challenge, *nonce + challenge * secret].map(|it| it.to_bytes()));
    words
}

impl Table<'_> {
    /// How many words one of `count` entries has.
    pub const fn words(count: usize) -> usize {
        count + 2
    }

    pub fn entries(&self) -> &[Word] {
        &self.0[..self.0.len() - 2]
    }

    /// A wrong entry would fail only the spends that use it, and so show a digit of their balance.
    pub fn holds(&self, key: &Word) -> bool {
        self.check(key).is_some()
    }

    /// For a random sum `S` of the entries, `y S` is `(Σ w) G - Σ w d W[d]`.
    fn check(&self, key: &Word) -> Option<()> {
        let (entries, [c, z]) = self.0.split_last_chunk()?;
        let (c, z, id) = (decode_scalar(c)?, decode_scalar(z)?, id(key, entries));
        let weights = weights(&id, entries.len());
        let piece = |(number, (entries, weights)): (usize, (&[Word], &[Scalar]))| {
            let points = entries.iter().map(decode).collect::<Option<Vec<_>>>()?;
            let numbers = (number * PIECE..).map(|d| Scalar::from(d as u64));
            let by_number = Vec::from_iter(weights.iter().zip(numbers).map(|(w, d)| w * d));
            Some([weights, &by_number].map(|it| Point::vartime_multiscalar_mul(it, &points)))
        };
        let pieces = entries.par_chunks(PIECE).zip(weights.par_chunks(PIECE)).enumerate();
        let pieces = pieces.map(piece).collect::<Option<Vec<_>>>()?;
        let [sum, by_number] = [0, 1].map(|i| pieces.iter().map(|it| it[i]).sum::<Point>());
        let keyed = Generator::Base.times(&weights.iter().sum()) - by_number;
        let announced = [sum * z - keyed * c, Generator::Base.times(&z) - decode(key)? * c];
        (c == challenge(&id, announced)).then_some(())
    }
}

fn id(key: &Word, entries: &[Word]) -> Word {
    Stream::of("table", &[key, entries.as_flattened()]).bytes()
}

fn weights(id: &Word, count: usize) -> Vec<Scalar> {
    let mut bytes = vec![[0; 16]; count];
    Stream::of("table weights", &[id]).fill(bytes.as_flattened_mut());
    bytes.into_iter().map(|it| u128::from_le_bytes(it).into()).collect()
}

fn challenge(id: &Word, announced: [Point; 2]) -> Scalar {
    Stream::of("table proof", &[id, &encode(&announced[0]), &encode(&announced[1])]).scalar()
}
