//! The Poseidon permutation: its authors' two published instances for this field, with S-box x^5.

mod grain;
mod matrix;

use std::array::from_fn;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;
use quietmeter_curve::scalar::SimdScalars;

use self::grain::Parameters;
use self::matrix::Matrix;
use crate::Linear;

const FULL_ROUNDS: usize = 8;
const HALF: usize = FULL_ROUNDS / 2;

pub static WIDTH_3: LazyLock<Poseidon<3>> = LazyLock::new(|| Poseidon::new(57));
pub static WIDTH_5: LazyLock<Poseidon<5>> = LazyLock::new(|| Poseidon::new(60));

/// Computes the one step that is not linear. The circuit's version also records constraints.
pub trait Sbox<T> {
    fn fifth_power(&mut self, value: T) -> T;
}

/// The S-box on plain field elements.
pub struct Native;

impl<L: SimdScalars> Sbox<L> for Native {
    #[inline(always)]
    fn fifth_power(&mut self, value: L) -> L {
        let square = value.times(value);
        square.times(square).times(value)
    }
}

/// The permutation, rearranged so that a partial round's matrix is sparse. Each round ends by adding
/// the constants with which the paper begins the next.
pub struct Poseidon<const WIDTH: usize> {
    first_constants: [Scalar; WIDTH],
    opening: [FullRound<WIDTH>; HALF],
    partial: Vec<PartialRound<WIDTH>>,
    /// The constants that the partial rounds put off.
    overdue: [Scalar; WIDTH],
    closing: [FullRound<WIDTH>; HALF],
}

struct FullRound<const WIDTH: usize> {
    constants: [Scalar; WIDTH],
    matrix: Matrix<WIDTH>,
}

/// Its matrix is the identity except for the first row and the first column.
struct PartialRound<const WIDTH: usize> {
    constant: Scalar,
    row: [Scalar; WIDTH],
    column: [Scalar; WIDTH],
}

impl<const WIDTH: usize> Poseidon<WIDTH> {
    /// A partial round's S-box touches word 0 alone. So constants for the other words can be put
    /// off to later rounds, and any mixing among those words can be done in earlier ones.
    fn new(partial_rounds: usize) -> Self {
        let Parameters { round_constants: mut constants, mds } =
            Parameters::<WIDTH>::generate(partial_rounds);
        let partial_range = HALF..HALF + partial_rounds;
        for round in partial_range.clone() {
            let mut put_off = constants[round];
            put_off[0] = Scalar::ZERO;
            constants[round][1..].fill(Scalar::ZERO);
            let mixed = matrix::apply(&mds, &put_off);
            constants[round + 1] = from_fn(|word| constants[round + 1][word] + mixed[word]);
        }

        constants.push([Scalar::ZERO; WIDTH]);

        let mut partial = Vec::new();
        let mut dense = mds;
        for round in partial_range.clone().rev() {
            let mut others = matrix::identity();
            (1..WIDTH).for_each(|row| others[row][1..].copy_from_slice(&dense[row][1..]));
            let sparse = matrix::multiply(&dense, &matrix::invert(others));
            let (row, column) = (sparse[0], sparse.map(|row| row[0]));
            partial.push(PartialRound { constant: constants[round + 1][0], row, column });
            dense = matrix::multiply(&others, &mds);
        }
        partial.reverse();

        let full = |round: usize| FullRound {
            constants: constants[round + 1],
            matrix: if round + 1 == HALF { dense } else { mds },
        };
        Self {
            first_constants: constants[0],
            opening: from_fn(full),
            partial,
            overdue: from_fn(
                |i| if i == 0 { Scalar::ZERO } else { constants[partial_range.end][i] },
            ),
            closing: from_fn(|i| full(partial_range.end + i)),
        }
    }

    /// The permutation that takes `turn * x` to `turn * self(x)`, for a fourth root of unity `turn`.
    /// The matrices are linear and `turn^5 = turn`, so only the added constants change.
    pub(crate) fn turned(&self, turn: Scalar) -> Self {
        let turned = |constants: &[Scalar; WIDTH]| constants.map(|constant| constant * turn);
        let full = |round: &FullRound<WIDTH>| FullRound {
            constants: turned(&round.constants),
            matrix: round.matrix,
        };
        let partial = |round: &PartialRound<WIDTH>| PartialRound {
            constant: round.constant * turn,
            ..*round
        };
        Self {
            first_constants: turned(&self.first_constants),
            opening: self.opening.each_ref().map(full),
            partial: self.partial.iter().map(partial).collect(),
            overdue: turned(&self.overdue),
            closing: self.closing.each_ref().map(full),
        }
    }

    /// Written with plain loops and inlined, so that all of it takes on its caller's instruction set.
    #[inline(always)]
    pub fn permute<T: Linear>(&self, sbox: &mut impl Sbox<T>, mut state: [T; WIDTH]) -> [T; WIDTH] {
        add(&mut state, &self.first_constants);
        for round in &self.opening {
            round.apply(sbox, &mut state);
        }
        for round in &self.partial {
            round.apply(sbox, &mut state);
        }
        add(&mut state, &self.overdue);
        for round in &self.closing {
            round.apply(sbox, &mut state);
        }
        state
    }
}

fn add<T: Linear>(state: &mut [T], constants: &[Scalar]) {
    for (word, constant) in state.iter_mut().zip(constants) {
        *word = word.clone() + T::from(*constant);
    }
}

impl<const WIDTH: usize> FullRound<WIDTH> {
    #[inline(always)]
    fn apply<T: Linear>(&self, sbox: &mut impl Sbox<T>, state: &mut [T; WIDTH]) {
        let mut powers = state.clone();
        for power in &mut powers {
            *power = sbox.fifth_power(power.clone());
        }
        for ((word, constant), row) in state.iter_mut().zip(&self.constants).zip(&self.matrix) {
            *word = T::from(*constant).plus_dot(&powers, row);
        }
    }
}

impl<const WIDTH: usize> PartialRound<WIDTH> {
    #[inline(always)]
    fn apply<T: Linear>(&self, sbox: &mut impl Sbox<T>, state: &mut [T; WIDTH]) {
        let power = [sbox.fifth_power(state[0].clone())];
        state[0] = power[0].clone();
        state[0] = T::from(self.constant).plus_dot(state, &self.row);
        for (word, weight) in state.iter_mut().zip(self.column).skip(1) {
            *word = word.clone().plus_dot(&power, &[weight]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_scalar;

    /// The permutation exactly as the paper writes it.
    fn plain<const N: usize>(parameters: &Parameters<N>, mut state: [Scalar; N]) -> [Scalar; N] {
        let rounds = parameters.round_constants.len();
        for (round, constants) in parameters.round_constants.iter().enumerate() {
            state = from_fn(|word| state[word] + constants[word]);
            let sboxes = if (HALF..rounds - HALF).contains(&round) { 1 } else { N };
            state[..sboxes].iter_mut().for_each(|word| *word = word.pow_vartime([5]));
            state = matrix::apply(&parameters.mds, &state);
        }
        state
    }

    fn check<const N: usize>(poseidon: &Poseidon<N>, published: [&str; N]) {
        let output = poseidon.permute(&mut Native, from_fn(|word| Scalar::from(word as u64)));
        assert_eq!(output.map(|word| hex::encode(word.to_bytes_be())), published);

        let parameters = Parameters::generate(poseidon.partial.len());
        let edges = [[Scalar::ZERO; N], [-Scalar::ONE; N]];
        for state in (0..200).map(|_| from_fn(|_| random_scalar())).chain(edges) {
            assert_eq!(
                poseidon.permute(&mut Native, state),
                plain(&parameters, state),
                "{state:?}"
            );
        }
    }

    #[test]
    fn width_3_is_the_authors_poseidonperm_x5_255_3() {
        let published = [
            "28ce19420fc246a05553ad1e8c98f5c9d67166be2c18e9e4cb4b4e317dd2a78a",
            "51f3e312c95343a896cfd8945ea82ba956c1118ce9b9859b6ea56637b4b1ddc4",
            "3b2b69139b235626a0bfb56c9527ae66a7bf486ad8c11c14d1da0c69bbe0f79a",
        ];
        check(&WIDTH_3, published);
    }

    #[test]
    fn width_5_is_the_authors_poseidonperm_x5_255_5() {
        let published = [
            "2a918b9c9f9bd7bb509331c81e297b5707f6fc7393dcee1b13901a0b22202e18",
            "65ebf8671739eeb11fb217f2d5c5bf4a0c3f210e3f3cd3b08b5db75675d797f7",
            "2cc176fc26bc70737a696a9dfd1b636ce360ee76926d182390cdb7459cf585ce",
            "4dc4e29d283afd2a491fe6aef122b9a968e74eff05341f3cc23fda1781dcb566",
            "03ff622da276830b9451b88b85e6184fd6ae15c8ab3ee25a5667be8592cce3b1",
        ];
        check(&WIDTH_5, published);
    }
}
