//! Unpacks a reply. The gateway asks for no encoding, but some servers pack theirs all the same.

use compression_codecs::core::util::{PartialBuffer, WriteBuffer};
use compression_codecs::zstd::params::DParameter;
use compression_codecs::{BrotliDecoder, DecodeV2, GzipDecoder, ZlibDecoder, ZstdDecoder};

use crate::http::Fault;
use crate::limits::{DECODER_BYTES, READ_BYTES};

const BAD_ENCODING: Fault = Fault::Malformed("its content encoding is broken");
/// How much of its output a decoder may keep: Brotli's limit, and twice what HTTP allows zstd.
const WINDOW_BITS: u32 = 24;

/// A proxy may pack what its server has packed already.
const LAYERS: usize = 2;
/// What servers write for no packing at all.
const PLAIN: [&str; 7] = ["", "8bit", "binary", "identity", "none", "utf-8", "utf8"];

/// The codings that all of a reply's `Content-Encoding` lines name, in the order of packing.
pub(super) fn codings<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Vec<&'a [u8]> {
    let all = lines.flat_map(|line| line.split(|byte| *byte == b',')).map(<[u8]>::trim_ascii);
    all.filter(|it| !PLAIN.iter().any(|plain| it.eq_ignore_ascii_case(plain.as_bytes()))).collect()
}

pub(super) struct Unpacker {
    /// For what this one makes, if that is packed too.
    inner: Option<Box<Self>>,
    decoder: Box<dyn DecodeV2 + Send + Sync>,
    /// What has arrived and is yet to be unpacked.
    pub packed: Vec<u8>,
    /// The decoder may have more to give without being fed.
    is_full: bool,
    /// It is at the end of a stream. In gzip and zstd another may follow.
    has_ended: bool,
    /// What it may keep of its output, and how much it has made.
    window: usize,
    unpacked: usize,
}

impl Unpacker {
    /// `None` if there are no `codings`, too many, or an unknown one.
    pub fn of(codings: &[&[u8]]) -> Option<Box<Self>> {
        let (coding, earlier) = codings.split_last().filter(|_| codings.len() <= LAYERS)?;
        let inner = if earlier.is_empty() { None } else { Some(Self::of(earlier)?) };
        let zstd = || ZstdDecoder::new_with_params(&[DParameter::window_log_max(WINDOW_BITS)]);
        let (decoder, window): (Box<dyn DecodeV2 + Send + Sync>, _) =
            match &coding.to_ascii_lowercase()[..] {
                b"gzip" | b"x-gzip" => (Box::new(GzipDecoder::new()), 0),
                b"deflate" => (Box::new(ZlibDecoder::new()), 0),
                b"br" => (Box::new(BrotliDecoder::new()), 1 << WINDOW_BITS),
                b"zstd" => (Box::new(zstd()), 1 << WINDOW_BITS),
                _ => return None,
            };
        let (packed, is_full, has_ended, unpacked) = Default::default();
        Some(Self { inner, decoder, packed, is_full, has_ended, window, unpacked }.into())
    }

    /// What it takes of the gateway's memory.
    pub fn bytes(&self) -> usize {
        DECODER_BYTES
            + self.unpacked.min(self.window)
            + self.inner.as_ref().map_or(0, |it| it.bytes())
    }

    /// Whether it has nothing to give until more arrives.
    pub fn is_hungry(&self) -> bool {
        self.is_drained() && self.inner.as_ref().is_none_or(|it| it.is_hungry())
    }

    fn is_drained(&self) -> bool {
        self.packed.is_empty() && !self.is_full
    }

    /// Appends at most half a read's worth, since a few bytes can stand for a great many.
    /// With `is_last`, nothing more will arrive. True once all has been unpacked.
    pub fn unpack(&mut self, data: &mut Vec<u8>, is_last: bool) -> Result<bool, Fault> {
        let Some(mut inner) = self.inner.take() else { return self.unpack_layer(data, is_last) };
        // Once drained it makes nothing, and only says whether it has ended.
        let is_due = inner.is_hungry() || self.is_drained();
        let is_over = is_due && self.unpack_layer(&mut inner.packed, is_last)?;
        self.inner.insert(inner).unpack(data, is_over)
    }

    fn unpack_layer(&mut self, data: &mut Vec<u8>, is_last: bool) -> Result<bool, Fault> {
        let mut room = [0; READ_BYTES / 2];
        let mut output = WriteBuffer::new_initialized(&mut room);
        let mut input = PartialBuffer::new(&self.packed[..]);
        while !output.has_no_spare_space() && (self.is_full || !input.unwritten().is_empty()) {
            if std::mem::take(&mut self.has_ended) {
                self.decoder.reinit().map_err(|_| BAD_ENCODING)?;
            }
            let before = (input.written_len(), output.written_len(), self.is_full);
            let is_starved = input.unwritten().is_empty();
            self.has_ended = match self.decoder.decode(&mut input, &mut output) {
                // Deflate reports an error when it has nothing more to give. A real one shows again
                // with the next input, or as a body that stops short of its end.
                Err(_) if is_starved => false,
                decoded => decoded.map_err(|_| BAD_ENCODING)?,
            };
            self.is_full = output.has_no_spare_space() && !self.has_ended;
            if before == (input.written_len(), output.written_len(), false) {
                return Err(BAD_ENCODING);
            }
        }
        data.extend_from_slice(output.written());
        self.unpacked += output.written_len();
        self.packed = input.unwritten().to_vec();
        match is_last && self.is_drained() {
            true if !self.has_ended => Err(BAD_ENCODING),
            is_over => Ok(is_over),
        }
    }
}
