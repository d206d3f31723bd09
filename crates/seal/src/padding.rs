//! The sizes that a relay may see (R6).
//!
//! Binary HTTP allows zeros only after a message's end, which does nothing for the events of a stream.
//! But it lets content come in any number of parts, each behind a length that may be written in more
//! bytes than it needs. A piece is padded by cutting it up that way, so every decoder reads it back
//! unchanged, whatever its media type. A stream of [differences](crate::differences) has zeros of its own.

use crate::binary::{put_string, put_wide};
use crate::differences::{Coded, Encoder, Folded, put_bytes};

/// Look-ups, built-in calls and short prompts all look alike. A spend of notes has 2,531 characters.
const LEAST_REQUEST: usize = 4 << 10;
/// Requests double in size up to here, and then grow by this much.
pub const REQUEST_STEP: usize = 1 << 20;
const LEAST_REPLY: usize = 512;
/// A piece's size is a multiple of this,
const PIECE_STEP: usize = 128;
/// with so much room for longer tokens in the pieces to come.
const PIECE_ROOM: usize = 96;
/// For pieces of under about 30 bytes, which have too few bytes to carry more padding.
const SMALL_PIECES: [usize; 2] = [64, 16];

/// A piece of differences takes that room, and one part in so many of the rest of its plain size.
pub const SHRINKING: usize = 8;
/// A longer piece stands for itself.
pub const SHRUNK_PIECE_BYTES: usize = 64 << 10;
/// The width of the length that it travels behind.
const LENGTH_BYTES: usize = 4;

/// The length of a single byte, in the most room that a length can take. Most padding is this.
pub const WIDEST_ONE: [u8; WIDEST] = [0xc0, 0, 0, 0, 0, 0, 0, 1];
const WIDEST: usize = 8;

pub fn request_size(bytes: usize) -> usize {
    match bytes {
        ..=REQUEST_STEP => bytes.next_power_of_two().max(LEAST_REQUEST),
        _ => bytes.next_multiple_of(REQUEST_STEP),
    }
}

/// For a whole reply, or the end of one: four sizes for each doubling.
pub fn reply_size(bytes: usize) -> usize {
    bytes.max(1).next_multiple_of(LEAST_REPLY.max(bytes.next_power_of_two() / 8))
}

/// Pads the pieces of one reply.
///
/// Rounding each piece by itself would show, of every token, on which side of a step its event falls.
/// So a size is kept for as long as the pieces fit it and fill a third of it.
#[derive(Default)]
pub struct Pieces {
    size: usize,
}

impl Pieces {
    /// Appends `piece` as content.
    pub fn put(&mut self, piece: &[u8], out: &mut Vec<u8>) {
        if piece.is_empty() {
            return;
        }
        let mut sizes = self.sizes(piece.len()).into_iter().chain(SMALL_PIECES);
        match sizes.find(|size| put_exactly(piece, *size, out)) {
            Some(size) => self.size = size,
            None => put_string(out, piece),
        }
    }

    /// The sizes for a piece of this length. It gets the first that it fits.
    fn sizes(&self, length: usize) -> [usize; 2] {
        let fresh = (length + PIECE_ROOM).next_multiple_of(PIECE_STEP);
        [if 3 * length >= self.size { self.size } else { fresh }, fresh]
    }

    /// The size that [`Self::put`] would give it, unless it is tiny.
    fn next_size(&mut self, length: usize) -> usize {
        let [kept, fresh] = self.sizes(length);
        self.size = if length + WIDEST <= kept { kept } else { fresh };
        self.size
    }
}

/// Codes and pads the pieces of an event stream.
///
/// A piece has the size that it would have had as plain events, or else a *small* one that follows from that.
/// So all that a relay can learn beyond the plain sizes is which pieces fit their small ones.
#[derive(Default)]
pub struct Shrunk {
    pub encoder: Encoder,
    /// How often long tokens have outgrown the small size. Each time doubles its room, so few can show.
    misses: u32,
}

impl Shrunk {
    /// Appends `piece` as content.
    pub fn put(&mut self, piece: &[u8], plain: &mut Pieces, out: &mut Vec<u8>) {
        if piece.is_empty() {
            return;
        }
        let (size, start, before) = (plain.next_size(piece.len()), out.len(), self.encoder.clone());
        out.extend_from_slice(&[0; LENGTH_BYTES]);
        let coded = (piece.len() <= SHRUNK_PIECE_BYTES).then(|| self.encoder.put(piece, out));
        match coded.filter(|_| out.len() - start <= size) {
            Some(coded) => self.pad(coded, size, start, out),
            None => {
                self.encoder = before;
                out.truncate(start + LENGTH_BYTES);
                put_bytes(piece, out);
                pad_to(size, start, out);
            }
        }
    }

    /// The same for events of the encoder's form.
    pub fn put_folded(&mut self, events: Folded, plain: &mut Pieces, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; LENGTH_BYTES]);
        out.extend_from_slice(events.code);
        self.pad(
            Coded { strings: None, is_steady: true },
            plain.next_size(events.length),
            start,
            out,
        );
    }

    fn pad(&mut self, coded: Coded, plain: usize, start: usize, out: &mut Vec<u8>) {
        let room = PIECE_ROOM << self.misses;
        let small = (room + (plain - PIECE_ROOM) / SHRINKING).clamp(PIECE_STEP, plain);
        // Beside a change of form, a token of any usual length must fit or not fit alike.
        let unused =
            coded.strings.filter(|_| !coded.is_steady).map_or(0, |it| room.saturating_sub(it));
        let fits = self.encoder.has_a_form() && out.len() - start + unused <= small;
        self.misses += u32::from(coded.is_steady && !fits);
        pad_to(if fits { small } else { plain }, start, out);
    }
}

/// Fills the part that begins at `start` with zeros, and writes its length.
fn pad_to(size: usize, start: usize, out: &mut Vec<u8>) {
    assert!(out.len() - start <= size, "padding cuts nothing off");
    out.resize(start + size, 0);
    put_wide(out, size - LENGTH_BYTES, LENGTH_BYTES);
    out.copy_within(start + size.., start);
    out.truncate(start + size);
}

/// Appends `piece` in exactly `size` bytes, if that can be done: single bytes first, and then the rest
/// behind a length of the greatest width.
fn put_exactly(piece: &[u8], size: usize, out: &mut Vec<u8>) -> bool {
    let Some(spare) = size.checked_sub(piece.len() + WIDEST) else { return false };
    let (wide, odd) = (spare / WIDEST, spare % WIDEST);
    let Some((singles, rest @ [_, ..])) = piece.split_at_checked(wide + odd.count_ones() as usize)
    else {
        return false;
    };
    out.reserve(size);
    let (odd_ones, wide_ones) = singles.split_at(singles.len() - wide);
    for (byte, bytes) in odd_ones.iter().zip([4, 2, 1].into_iter().filter(|it| odd & it != 0)) {
        put_wide(out, 1, bytes);
        out.push(*byte);
    }
    for byte in wide_ones {
        let mut part = [*byte; WIDEST + 1];
        part[..WIDEST].copy_from_slice(&WIDEST_ONE);
        out.extend_from_slice(&part);
    }
    put_wide(out, rest.len(), WIDEST);
    out.extend_from_slice(rest);
    true
}
