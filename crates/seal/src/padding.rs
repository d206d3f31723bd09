//! The sizes that a relay may see (R6).
//!
//! Binary HTTP allows zeros only after a message's end, which does nothing for the events of a stream.
//! But it lets content come in any number of parts, each behind a length that may be written in more
//! bytes than it needs. A piece is padded by cutting it up that way, so every decoder reads it back
//! unchanged, whatever its media type.

use crate::binary::{put_string, put_wide};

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

/// The length of a single byte, in the most room that a length can take. Most padding is this.
pub const WIDEST_ONE: [u8; 8] = [0xc0, 0, 0, 0, 0, 0, 0, 1];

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
        let fresh = (piece.len() + PIECE_ROOM).next_multiple_of(PIECE_STEP);
        let kept = if 3 * piece.len() >= self.size { self.size } else { fresh };
        let mut sizes = [kept, fresh].into_iter().chain(SMALL_PIECES);
        match sizes.find(|size| put_exactly(piece, *size, out)) {
            Some(size) => self.size = size,
            None => put_string(out, piece),
        }
    }
}

/// Appends `piece` in exactly `size` bytes, if that can be done: single bytes first, and then the rest
/// behind a length of the greatest width.
fn put_exactly(piece: &[u8], size: usize, out: &mut Vec<u8>) -> bool {
    const WIDEST: usize = 8;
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
