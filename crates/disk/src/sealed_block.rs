//! One block of a sealed file.
//!
//! A header gives the count, the widths of three fields, the file's number of home blocks and the
//! first key. Then come the records, bit against bit: the key's distance from the first key, the
//! refund, the charge with a payout's flag above it, the salt and the state. A long state has a
//! [stub](crate::long) here.

use quietmeter_protocol::{Epoch, Money};
use quietmeter_store_core::{Key, Kind, Settlement, State, pack_amount, unpack_amount};

use crate::bits::{BitReader, BitWriter, width};
use crate::blocks::{BODY_BYTES, Body};
use crate::key::{self, KEY_BITS};

const HEADER_BITS: usize = 64 + KEY_BITS as usize;

/// A short state or a pointer is below 2^255.
const STATE_WORD_BITS: [u8; 4] = [64, 64, 64, 63];

/// The salt and the state.
const FIXED_BITS: usize = 64 + 255;

/// The widths of a block's keys, refunds and charges.
#[derive(Clone, Copy, Default)]
struct Widths([u8; 3]);

impl Widths {
    fn record_bits(self) -> usize {
        FIXED_BITS + self.0.map(usize::from).iter().sum::<usize>()
    }

    fn fit(self, records: usize) -> bool {
        HEADER_BITS + records * self.record_bits() <= BODY_BYTES * 8
    }
}

#[derive(Default)]
pub(crate) struct BlockBuilder {
    records: Vec<(Key, Settlement)>,
    widths: Widths,
}

impl BlockBuilder {
    fn fields(&self, key: Key, settlement: &Settlement) -> [u128; 3] {
        let first = self.records.first().map_or(key, |record| record.0);
        [
            key.number() - first.number(),
            settlement.refund.nanos().into(),
            pack_amount(settlement.charge, settlement.kind).into(),
        ]
    }

    /// Keys must ascend.
    pub fn try_push(&mut self, key: Key, settlement: &Settlement) -> bool {
        let needed = self.fields(key, settlement).map(width);
        let widths = Widths(std::array::from_fn(|field| needed[field].max(self.widths.0[field])));
        let fits = widths.fit(self.records.len() + 1);
        if fits {
            self.widths = widths;
            self.records.push((key, settlement.clone()));
        }
        fits
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.widths = Widths::default();
    }

    /// Leaves the builder empty.
    pub fn finish(&mut self, homes: u32) -> Body {
        let mut body = [0; BODY_BYTES];
        let mut bits = BitWriter { bytes: &mut body, at: 0 };
        bits.put(self.records.len() as u128, 8);
        self.widths.0.iter().for_each(|&width| bits.put(width.into(), 8));
        bits.put(homes.into(), 32);
        bits.put(self.records.first().map_or(0, |record| record.0.number()), KEY_BITS);
        for (key, settlement) in &self.records {
            for (field, width) in self.fields(*key, settlement).into_iter().zip(self.widths.0) {
                bits.put(field, width);
            }
            bits.put(settlement.salt.into(), 64);
            for (word, width) in settlement.state.head().as_chunks().0.iter().zip(STATE_WORD_BITS) {
                bits.put(u64::from_le_bytes(*word).into(), width);
            }
        }
        self.clear();
        body
    }
}

/// Blocks also come from peers, so every method gives `None` for what no builder could have written.
pub(crate) struct Block<'a> {
    body: &'a Body,
    widths: Widths,
    pub count: usize,
    pub homes: u32,
    pub first: u128,
}

impl<'a> Block<'a> {
    pub fn open(body: &'a Body) -> Option<Self> {
        let mut bits = BitReader { bytes: body, at: 0 };
        let count = bits.take(8) as usize;
        let widths = Widths([(); 3].map(|()| bits.take(8) as u8));
        let (homes, first) = (bits.take(32) as u32, bits.take(KEY_BITS));
        let possible = widths.fit(count) && widths.0.iter().all(|&width| width <= KEY_BITS);
        possible.then_some(Self { body, widths, count, homes, first })
    }

    fn reader_at(&self, index: usize) -> BitReader<'a> {
        BitReader { bytes: self.body, at: HEADER_BITS + index * self.widths.record_bits() }
    }

    pub fn position_of(&self, key: Key) -> Option<usize> {
        let distance = key.number().checked_sub(self.first)?;
        if width(distance) > self.widths.0[0] {
            return None;
        }
        (0..self.count).find(|&index| self.reader_at(index).take(self.widths.0[0]) == distance)
    }

    pub fn record(&self, index: usize, epoch: Epoch) -> Option<(Key, Settlement)> {
        let mut bits = self.reader_at(index);
        let [distance, refund, charge] = self.widths.0.map(|width| bits.take(width));
        let refund = Money::from_nanos(refund.try_into().ok()?)?;
        let (charge, kind) =
            unpack_amount(charge.try_into().ok()?).filter(|it| it.1 != Kind::Page)?;
        let salt = bits.take(64) as u64;
        let state = STATE_WORD_BITS.map(|width| (bits.take(width) as u64).to_le_bytes());
        let state = State::from_bytes(state.as_flattened())?;
        let settlement = Settlement { salt, state, refund, charge, epoch, kind, posting: None };
        Some((key::from_number(self.first + distance)?, settlement))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn settlement() -> impl Strategy<Value = Settlement> {
        let money = || {
            (any::<u64>(), 8..64u32)
                .prop_map(|(bits, shift)| Money::from_nanos(bits >> shift).unwrap())
        };
        let state = any::<[u8; 32]>().prop_map(|mut bytes| {
            bytes[31] %= 0x80;
            State::new(bytes, &[])
        });
        (any::<u64>(), state, money(), money(), any::<bool>()).prop_map(
            |(salt, state, refund, charge, is_payout)| Settlement {
                salt,
                state,
                refund,
                charge,
                epoch: 7,
                kind: if is_payout { Kind::Payout } else { Kind::Call },
                posting: None,
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn what_fits_comes_back(
            records in prop::collection::btree_map(0..1u128 << KEY_BITS, settlement(), 0..120),
        ) {
            let mut builder = BlockBuilder::default();
            let kept: Vec<_> = records
                .into_iter()
                .map(|(number, settlement)| (key::from_number(number).unwrap(), settlement))
                .take_while(|(key, settlement)| builder.try_push(*key, settlement))
                .collect();
            let body = builder.finish(9);
            let block = Block::open(&body).unwrap();
            prop_assert_eq!((block.count, block.homes), (kept.len(), 9));
            for (index, record) in kept.into_iter().enumerate() {
                prop_assert_eq!(block.position_of(record.0), Some(index));
                prop_assert_eq!(block.record(index, 7), Some(record));
            }
        }

        #[test]
        fn a_block_of_noise_yields_only_records_that_it_can_find(
            header in [0..110u8, 0..130u8, 0..70u8, 0..70u8], noise: [u8; 31], mask: u8,
        ) {
            let mut body: Body = std::array::from_fn(|index| noise[index % 31] & mask);
            body[..4].copy_from_slice(&header);
            let Some(block) = Block::open(&body) else { return Ok(()) };
            for (key, _) in (0..block.count).filter_map(|index| block.record(index, 7)) {
                prop_assert!(block.position_of(key).is_some());
            }
        }
    }
}
