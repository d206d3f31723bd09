//! The newest bytes of a reply, with each event kept as its difference from an earlier one.
//!
//! The events of a stream are the same JSON but for a word and a few counts, so a chat of 80 kB takes
//! about 4. No buffer here ever moves, and each is wiped when it goes.

use std::collections::VecDeque;
use std::ops::Range;

use quietmeter_meter::events::event_end;
use quietmeter_mux::Span;
use quietmeter_seal::{Decoder, Encoder, Folded};

use super::wiped::wipe;
use crate::limits::{EVENT_BLOCK_BYTES, TAIL_BLOCK_BYTES};

/// The most that a number takes in a block's code.
const NUMBER_BYTES: usize = 3;
/// A shorter copy could take more room than its bytes, with the number that the next run needs.
const SHORTEST_COPY: usize = 3 * NUMBER_BYTES + 1;

/// So many of a block's last copies can be repeated in one byte. No copy is that short.
const RECENT_COPIES: usize = 8;

/// Bytes are added at the end, and dropped from the start a block at a time.
#[derive(Default)]
pub struct Tail {
    blocks: VecDeque<Block>,
    /// The offsets in the reply of the bytes that it has.
    kept: Range<u64>,
    memory: usize,
    /// That of the last block's folded events.
    encoder: Encoder,
}

/// Some bytes of the reply, which can be read without any other block.
struct Block {
    /// Runs of the reply. Each is twice its length and then its bytes, or one more than twice its
    /// length and then the place in this code where the same bytes stand. A length below
    /// [`RECENT_COPIES`] is no length, and names one of those. A zero is followed by a length, and so much
    /// code of [`Folded`] events.
    code: Vec<u8>,
    /// Of what the code stands for.
    length: u64,
    /// Where the event stands that the next is compared with.
    pattern: Range<usize>,
    recent: Recent,
}

/// The places and lengths of the last copies that were written out, newest first.
#[derive(Clone, Copy, Default)]
struct Recent([(u16, u16); RECENT_COPIES]);

impl Recent {
    fn add(&mut self, from: usize, length: usize) {
        const { assert!(TAIL_BLOCK_BYTES <= u16::MAX as usize && RECENT_COPIES <= SHORTEST_COPY) }
        self.0.copy_within(..RECENT_COPIES - 1, 1);
        self.0[0] = (from as u16, length as u16);
    }
}

impl Tail {
    /// For a reply whose bytes before `offset` have been dropped.
    pub fn starting_at(offset: u64) -> Self {
        Self { kept: offset..offset, ..Self::default() }
    }

    /// The offsets of the bytes that it has. It ends at the length of the reply so far.
    pub fn kept(&self) -> &Range<u64> {
        &self.kept
    }

    /// What its blocks take.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Only events are worth comparing. The bytes read back are the same either way.
    pub fn push(&mut self, mut piece: &[u8], is_events: bool) {
        self.kept.end += piece.len() as u64;
        while !piece.is_empty() {
            let room = self.blocks.back().map_or(0, Block::room);
            let most = &piece[..piece.len().min(TAIL_BLOCK_BYTES - NUMBER_BYTES)];
            let length = match room {
                _ if is_events => event_end(most, 0).unwrap_or(most.len()),
                0 => most.len(),
                _ => most.len().min(room),
            };
            if length > room {
                self.add_block(length + NUMBER_BYTES, is_events);
            }
            let (block, part) = (self.blocks.back_mut().expect("one has room"), &piece[..length]);
            block.length += length as u64;
            if is_events {
                block.put_event(part)
            } else {
                block.put_bytes(part)
            };
            piece = &piece[length..];
        }
    }

    /// As [`Self::push`] of the same events. Their code must be shorter than a block.
    pub fn push_folded(&mut self, events: Folded) {
        assert!(events.code.len() <= TAIL_BLOCK_BYTES, "places in a block have 16 bits");
        let mut change = Vec::new();
        let needs = |change: &Vec<u8>| 1 + change.len() + events.code.len();
        self.encoder.change_to(events.form, &mut change);
        if self.blocks.back().is_none_or(|it| it.room() < needs(&change)) {
            change.clear();
            Encoder::default().change_to(events.form, &mut change);
            self.add_block(needs(&change) + NUMBER_BYTES, true);
            self.encoder.change_to(events.form, &mut Vec::new());
        }
        let block = self.blocks.back_mut().expect("one has room");
        block.put_number(0);
        block.put_number(change.len() + events.code.len());
        block.code.extend_from_slice(&change);
        block.code.extend_from_slice(events.code);
        block.length += events.length as u64;
        self.kept.end += events.length as u64;
    }

    /// Frees what only [`Self::push_folded`] needs.
    pub fn forget_its_form(&mut self) {
        self.encoder = Encoder::default();
    }

    fn add_block(&mut self, least: usize, is_events: bool) {
        let Range { start, end } = if is_events { EVENT_BLOCK_BYTES } else { 0..TAIL_BLOCK_BYTES };
        let usual =
            (self.memory / if is_events { 4 } else { 2 }).next_power_of_two().clamp(start, end);
        let block = Block::new(Vec::with_capacity(usual.max(least)), 0);
        self.memory += block.memory();
        self.blocks.push_back(block);
        self.forget_its_form();
    }

    /// The memory that the next few events will touch.
    pub fn spans(&self) -> [Span; 3] {
        let Some(block @ Block { code, pattern, .. }) = self.blocks.back() else {
            return Default::default();
        };
        let end = Span::at(code.as_ptr_range().end, block.room().min(256));
        let compared = if self.encoder.has_a_form() { 0 } else { pattern.len().min(512) };
        [Span::of(block), Span::of(&code[pattern.clone()][..compared]), end]
    }

    /// What those of its blocks take that have no byte from `needed` on.
    pub fn memory_before(&self, needed: u64) -> usize {
        let mut end = self.kept.end;
        let is_needed = |block: &&Block| (end > needed, end -= block.length).0;
        self.memory
            - self.blocks.iter().rev().take_while(is_needed).map(Block::memory).sum::<usize>()
    }

    /// Drops the oldest of those, until they take at most `memory`.
    pub fn trim(&mut self, memory: usize, needed: u64) {
        if self.memory <= memory {
            return;
        }
        let most = memory + self.memory - self.memory_before(needed);
        while let Some(block) = self.blocks.pop_front_if(|_| self.memory > most) {
            self.kept.start += block.length;
            self.memory -= block.memory();
        }
    }

    /// Moves the code of its blocks to the end of `code`. Returns each one's size there, and its length.
    pub fn take_blocks(&mut self, code: &mut Vec<u8>) -> Vec<(usize, u64)> {
        self.memory = 0;
        let take = |block: Block| {
            code.extend_from_slice(&block.code);
            (block.code.len(), block.length)
        };
        std::mem::take(&mut self.blocks).into_iter().map(take).collect()
    }

    /// Undoes [`Self::take_blocks`].
    pub fn put_blocks(&mut self, mut code: &[u8], sizes: &[(usize, u64)]) {
        for &(size, length) in sizes {
            let code = code.split_off(..size).expect("it was taken from here").into();
            let block = Block::new(code, length);
            self.memory += block.memory();
            self.blocks.push_back(block);
        }
    }

    /// Up to `most` bytes from `offset`, which must be [kept](Self::kept).
    pub fn read(&self, offset: u64, most: usize) -> Vec<u8> {
        assert!(self.kept.contains(&offset), "dropped bytes would leave a hole in the answer");
        let (mut start, mut first) = (self.kept.end, self.blocks.len());
        while start > offset {
            first -= 1;
            start -= self.blocks[first].length;
        }
        let wanted = (self.kept.end - offset).min(most as u64) as usize;
        let (mut bytes, mut skipped) = (Vec::with_capacity(wanted), (offset - start) as usize);
        let mut take = |run: &[u8]| {
            let rest = run.get(skipped..).unwrap_or_default();
            skipped = skipped.saturating_sub(run.len());
            bytes.extend_from_slice(&rest[..rest.len().min(wanted - bytes.len())]);
            (bytes.len() < wanted).then_some(())
        };
        let is_short =
            self.blocks.range(first..).try_for_each(|it| it.each_run(&mut take)).is_some();
        assert!(!is_short, "the blocks hold all that is kept");
        bytes
    }
}

impl Block {
    fn new(code: Vec<u8>, length: u64) -> Self {
        Self { code, length, pattern: 0..0, recent: Recent::default() }
    }

    fn memory(&self) -> usize {
        size_of::<Self>() + self.code.capacity()
    }

    /// How many bytes it takes whatever they are. Growing would leave a copy that nobody wipes.
    fn room(&self) -> usize {
        (self.code.capacity() - self.code.len()).saturating_sub(NUMBER_BYTES)
    }

    fn put_number(&mut self, mut number: usize) {
        while number >= 0x80 {
            self.code.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.code.push(number as u8);
    }

    fn put_bytes(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.put_number(2 * bytes.len());
            self.code.extend_from_slice(bytes);
        }
    }

    fn put_copy(&mut self, from: usize, length: usize) {
        if let Some(at) = self.recent.0.iter().position(|it| *it == (from as u16, length as u16)) {
            return self.put_number(2 * at + 1);
        }
        self.put_number(2 * length + 1);
        self.put_number(from);
        self.recent.add(from, length);
    }

    /// Walks the event and the pattern side by side. Where they differ, each is in a value of JSON,
    /// so they are likely to agree again from their next quotes on.
    fn put_event(&mut self, event: &[u8]) {
        let (before, Range { start: mut from, end }) = (self.code.len(), self.pattern.clone());
        let (mut at, mut written, recent) = (0, 0, self.recent);
        while at < event.len() && from < end {
            let same = common_length(&event[at..], &self.code[from..end]);
            if same >= SHORTEST_COPY {
                self.put_bytes(&event[written..at]);
                self.put_copy(from, same);
                written = at + same;
            }
            at += same + until_quote(&event[at + same..]);
            from += same + until_quote(&self.code[from + same..end]);
        }
        self.put_bytes(&event[written..]);
        if 2 * (self.code.len() - before) > event.len() {
            self.code.truncate(before);
            self.recent = recent;
            self.put_bytes(event);
            // A keep-alive would make a poor pattern.
            if 4 * event.len() > self.pattern.len() {
                self.pattern = self.code.len() - event.len()..self.code.len();
            }
        }
    }

    /// Shows `take` its bytes, a run at a time, until that gives `None`.
    fn each_run(&self, take: &mut impl FnMut(&[u8]) -> Option<()>) -> Option<()> {
        let (mut rest, mut recent) = (&self.code[..], Recent::default());
        let (mut decoder, mut events) = (Decoder::default(), Vec::new());
        let number = |rest: &mut _| take_number(rest).expect("a run is whole");
        while !rest.is_empty() {
            let first = number(&mut rest);
            let copy = |(from, length): (u16, u16)| &self.code[from.into()..][..length.into()];
            let run = match (first % 2, first / 2) {
                (0, 0) => {
                    let length = number(&mut rest);
                    let code = rest.split_off(..length).expect("a run is whole");
                    decoder.feed(code, &mut events, usize::MAX).expect("it was folded here");
                    let taken = take(&events);
                    wipe(&mut events);
                    taken?;
                    continue;
                }
                (0, length) => rest.split_off(..length).expect("a run is whole"),
                (_, at @ ..RECENT_COPIES) => copy(recent.0[at]),
                (_, length) => copy((recent.add(number(&mut rest), length), recent.0[0]).1),
            };
            take(run)?;
        }
        Some(())
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.code.resize(self.code.capacity(), 0);
        wipe(&mut self.code);
    }
}

fn take_number(code: &mut &[u8]) -> Option<usize> {
    let bytes = code.split_off(..=code.iter().position(|byte| *byte < 0x80)?)?;
    Some(bytes.iter().rfold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)))
}

fn common_length(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(one, other)| one == other).count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

/// How far it is to the first quote that no backslash precedes, or to the end.
fn until_quote(bytes: &[u8]) -> usize {
    let mut last = 0;
    let is_one = |byte: &u8| std::mem::replace(&mut last, *byte) != b'\\' && *byte == b'"';
    bytes.iter().position(is_one).unwrap_or(bytes.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn chunk(number: usize, more: &str) -> String {
        let word = &"\\\"quoted\\\" words of uneven length"[10 * (number % 3)..][..2 + number % 6];
        format!(
            "data: {{\"id\":\"chatcmpl-Zr4Tn8Wm1xKd0q8Zr4Tn8Wm1xKd0\",\"object\":\"chat.completion.chunk\",\
             \"created\":1799000000,\"model\":\"fernhollow-large-2\",\"choices\":[{{\"index\":0,\"delta\":\
             {{\"content\":\"{word}\"}},\"logprobs\":null,\"finish_reason\":null}}]{more}}}\n\n"
        )
    }

    #[test]
    fn a_chat_takes_a_small_part_of_its_length() {
        let counts = |n| {
            format!(
                ",\"usage\":{{\"prompt_tokens\":8000,\"total_tokens\":8{n:03},\"completion_tokens\":{n}}}"
            )
        };
        for (has_counts, most) in [(false, 5 << 10), (true, 13 << 10)] {
            let mut tail = Tail::default();
            for number in 0..310 {
                let more = if has_counts { counts(number) } else { String::new() };
                tail.push(chunk(number, &more).as_bytes(), true);
            }
            println!("{} bytes take {}", tail.kept().end, tail.memory());
            assert!(tail.kept().end > 60_000 && tail.memory() <= most, "{}", tail.memory());
        }
    }

    #[test]
    fn folded_events_read_back_among_others_from_any_block() {
        let (mut tail, mut whole) = (Tail::default(), Vec::new());
        for number in 0..4000 {
            let event = chunk(number, &format!(",\"provider\":\"{}\"", number / 300)).into_bytes();
            let (form, mut code) =
                (std::sync::Arc::new(quietmeter_seal::Form::of(&event).unwrap()), Vec::new());
            form.fold(&mut &event[..], &mut code, |_, _| ());
            match number % 97 {
                0..3 => tail.push(&event, true),
                _ => tail.push_folded(Folded::new(&form, (&code, 0), &mut Vec::new(), |_, _| ())),
            }
            whole.extend(event);
        }
        assert!(tail.blocks.len() > 9 && tail.memory() < whole.len() / 10, "{}", tail.memory());
        for offset in (0..whole.len()).step_by(9973) {
            tail.trim(0, offset as u64);
            assert!(
                tail.read(offset as u64, 30_000) == whole[offset..whole.len().min(offset + 30_000)]
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn whatever_is_kept_reads_back_from_any_offset_and_no_block_moves(
            pieces in prop::collection::vec(("(\\{\"a long name\":|\"|\\\\|\n|\r\n|\n\n|[a-c]{1,3}){0,12}", 0..4u32), 1..40),
            is_events: bool,
            memory in 0..200_000usize,
            offsets: [u64; 8],
        ) {
            let (mut tail, mut whole) = (Tail::default(), Vec::new());
            for (text, times) in pieces {
                let (piece, needed) = (text.repeat(17usize.pow(times)), whole.len() as u64);
                whole.extend_from_slice(piece.as_bytes());
                tail.push(piece.as_bytes(), is_events);
                tail.trim(memory, needed);
                prop_assert!(tail.kept().start <= needed && tail.kept().end == whole.len() as u64);
                prop_assert_eq!(tail.memory(), tail.blocks.iter().map(Block::memory).sum::<usize>());
            }
            let Range { start, end } = *tail.kept();
            for offset in offsets.into_iter().filter(|_| start < end) {
                let (offset, most) = (start + offset % (end - start), 1 + offset as usize % 70_000);
                let rest = &whole[offset as usize..];
                prop_assert!(tail.read(offset, most) == rest[..rest.len().min(most)]);
            }
        }
    }
}
