//! A Bloom filter that touches one cache line for each key.
//!
//! It is written here because its bits are part of the table format, and because keys arrive in
//! order: choosing the line by a key's top bits makes building it a sequential pass.

use quietmeter_store_core::Key;

use crate::key::scale;
use crate::limits::FILTER_BITS_PER_RECORD;

const LINE_BYTES: usize = 64;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

impl Line {
    /// One bit in each word, from bits of the key that had no say in the choice of line.
    fn of(key: Key) -> Self {
        Self(std::array::from_fn(|word| 1 << (key.number() as u64 >> (6 * word) & 63)))
    }
}

pub(crate) struct Filter(Vec<Line>);

impl Filter {
    pub fn bytes_for(records: u64) -> usize {
        ((records * FILTER_BITS_PER_RECORD / 8) as usize / LINE_BYTES + 1) * LINE_BYTES
    }

    pub fn with_room_for(records: u64) -> Self {
        Self(vec![Line::default(); Self::bytes_for(records) / LINE_BYTES])
    }

    pub fn insert(&mut self, key: Key) {
        let place = scale(key, self.0.len() as u64) as usize;
        for (word, bit) in self.0[place].0.iter_mut().zip(Line::of(key).0) {
            *word |= bit;
        }
    }

    /// Loads the line that [`may_hold`](Self::may_hold) will need, in very few instructions.
    #[inline]
    pub fn touch(&self, key: Key) -> u64 {
        self.0[scale(key, self.0.len() as u64) as usize].0[0]
    }

    #[inline]
    pub fn may_hold(&self, key: Key) -> bool {
        let line = &self.0[scale(key, self.0.len() as u64) as usize];
        line.0.iter().zip(Line::of(key).0).fold(0, |missing, (word, bit)| missing | bit & !word)
            == 0
    }

    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.0.iter().flat_map(|line| line.0).flat_map(u64::to_le_bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let lines = bytes.as_chunks::<LINE_BYTES>().0.iter().map(|line| {
            Line(std::array::from_fn(|word| u64::from_le_bytes(line.as_chunks().0[word])))
        });
        Self(lines.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_went_in_and_passes_few_others() {
        let key = |index: u64| {
            Key::from(*blake3::hash(&index.to_le_bytes()).as_bytes().first_chunk().unwrap())
        };
        let mut filter = Filter::with_room_for(50_000);
        (0..50_000).for_each(|index| filter.insert(key(index)));
        let filter = Filter::from_bytes(&filter.bytes().collect::<Vec<_>>());
        assert!((0..50_000).all(|index| filter.may_hold(key(index))));
        let passed = (50_000..1_050_000).filter(|&index| filter.may_hold(key(index))).count();
        assert!(passed < 60, "{passed} of a million absent keys passed");
    }
}
