//! Ristretto255, its generators, and scalars drawn from hashes.

use std::iter::successors;
use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_POINT, RISTRETTO_BASEPOINT_TABLE};
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
pub use curve25519_dalek::{RistrettoPoint as Point, Scalar};
use quietmeter_protocol::notes::{Stream, Word};
use subtle::ConditionallySelectable;
use zeroize::Zeroizing;

/// No scalar is longer.
pub const SCALAR_BITS: usize = 253;
/// The length of challenges and weights.
pub const SHORT_BITS: usize = u128::BITS as usize;

/// Nobody knows a relation between these. Each says which field of a note it carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Generator {
    /// `G`, the group's own.
    Base,
    /// `U`, of which every note has one.
    Unit,
    /// `Y`.
    Kind,
    /// `V`.
    Amount,
    /// `Q`.
    Key,
    /// `O`.
    Owner,
    /// `L`.
    Home,
    /// `H`.
    Blind,
    /// `E`.
    Epoch,
    /// `Z`, which a ticket's key turns into its name.
    Name,
    /// `I`.
    Index,
}

impl Generator {
    /// How many there are.
    pub const COUNT: usize = 11;

    /// All of them, in the order of their discriminants.
    pub fn points() -> &'static [Point; Self::COUNT] {
        static POINTS: LazyLock<[Point; Generator::COUNT]> = LazyLock::new(|| {
            std::array::from_fn(|i| match i {
                0 => RISTRETTO_BASEPOINT_POINT,
                _ => Point::from_uniform_bytes(&Stream::of("generator", &[&[i as u8]]).bytes()),
            })
        });
        &POINTS
    }

    /// Their encodings.
    pub fn words() -> &'static [Word; Self::COUNT] {
        static WORDS: LazyLock<[Word; Generator::COUNT]> =
            LazyLock::new(|| Generator::points().each_ref().map(encode));
        &WORDS
    }

    /// Its point.
    pub fn point(self) -> Point {
        Self::points()[self as usize]
    }

    /// Its multiple, in constant time, from a table that takes about 30 multiplications to make.
    pub fn times(self, scalar: &Scalar) -> Point {
        static TABLES: [OnceLock<Box<RistrettoBasepointTable>>; Generator::COUNT] =
            [const { OnceLock::new() }; _];
        let create = || Box::new(RistrettoBasepointTable::create(&self.point()));
        match self {
            Self::Base => RISTRETTO_BASEPOINT_TABLE * scalar,
            _ => &**TABLES[self as usize].get_or_init(create) * scalar,
        }
    }
}

/// Each value of each byte of a number, times one point. It takes 40 kB for each byte.
pub struct ByteTable(Vec<Vec<Point>>);

impl ByteTable {
    /// For numbers of so many `bytes`.
    pub fn new(point: Point, bytes: usize) -> Self {
        let row =
            |base| successors(Some(Point::default()), |it| Some(it + base)).take(256).collect();
        let places = successors(Some(point), |it| Some((0..8).fold(*it, |it, _| it + it)));
        Self(places.take(bytes).map(row).collect())
    }

    /// `start`, plus the point times `number`, whose lowest byte comes first.
    pub fn vartime_add(&self, start: Point, number: &[u8]) -> Point {
        let terms = self.0.iter().zip(number).filter(|(_, byte)| **byte != 0);
        terms.fold(start, |sum, (row, byte)| sum + row[usize::from(*byte)])
    }
}

/// `point` times a `number` of so many `bits`, in a time that depends only on those.
pub fn short_multiple(point: &Point, number: u64, bits: u32) -> Point {
    (0..bits).rev().fold(Point::default(), |sum, bit| {
        let (double, is_set) = (sum + sum, (number >> bit & 1) as u8);
        Point::conditional_select(&double, &(double + point), is_set.into())
    })
}

/// A point's one encoding.
pub fn encode(point: &Point) -> Word {
    point.compress().0
}

/// The encodings of twice each point, which take one inversion between them.
pub fn encode_doubles<'a>(halves: impl IntoIterator<Item = &'a Point>) -> Vec<Word> {
    Point::double_and_compress_batch(halves).iter().map(|it| it.0).collect()
}

/// `None` for any bytes but a point's one encoding.
pub fn decode(word: &Word) -> Option<Point> {
    CompressedRistretto(*word).decompress()
}

/// `None` for a number that is not below the group's order.
pub fn decode_scalar(word: &Word) -> Option<Scalar> {
    Scalar::from_canonical_bytes(*word).into()
}

/// The same integer in the field of tree proofs, whose order is the larger.
pub fn lift(scalar: &Scalar) -> blstrs::Scalar {
    blstrs::Scalar::from_bytes_le(scalar.as_bytes()).expect("it is below the larger order")
}

/// Scalars from a hash.
pub trait Draw {
    /// Uniform.
    fn scalar(&mut self) -> Scalar;
    /// Of 128 bits, for challenges and weights.
    fn short(&mut self) -> Scalar;
}

impl Draw for Stream {
    fn scalar(&mut self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&Zeroizing::new(self.bytes()))
    }

    fn short(&mut self) -> Scalar {
        u128::from_le_bytes(self.bytes()).into()
    }
}

/// Randomness that nobody else can foresee.
pub fn fresh() -> Stream {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *seed).expect("the operating system has randomness");
    Stream::of("random", &[&*seed])
}
