//! The write-ahead log's file format: a header, then one frame for each sync, then zeros.
//!
//! A frame is written only after the one before it was synced. So a bad frame with a good one after
//! it was once whole, and is corruption. A bad last frame may be a write that a power cut tore. To
//! keep confirmed writes out of that position, an empty frame follows whenever the log falls quiet.

use std::io;
use std::sync::Arc;

use crate::OpenError;
use crate::files::{Directory, File, FileKind, FileName};
use crate::limits::{LOG_FORMAT, LOG_GROWTH_BYTES};

const MAGIC: [u8; 7] = *b"QMSTORE";

/// The magic, the format, the salt, and a checksum of those.
const FILE_HEADER_BYTES: usize = 20;

/// The payload's length and checksum, the file's synced size, and a checksum of those.
const FRAME_HEADER_BYTES: usize = 20;

const SECTOR_BYTES: u64 = 512;

/// Users choose some bytes of every record. The salt keeps them from planting a frame in one.
fn header_checksum(salt: u64, offset: u64, header: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new();
    sum.update([salt, offset].map(u64::to_le_bytes).as_flattened());
    sum.update(header);
    sum.finalize().to_le_bytes()
}

pub(crate) struct LogWriter {
    file: Arc<dyn File>,
    salt: u64,
    end: u64,
    synced_size: u64,
    frame: Vec<u8>,
}

impl LogWriter {
    /// The log gets its name only once `snapshot` is durable, so a bad first frame is never torn.
    pub fn create(directory: &dyn Directory, name: FileName, snapshot: &[u8]) -> io::Result<Self> {
        let temporary = FileName { kind: FileKind::Temporary, ..name };
        let file = directory.create(temporary)?;
        let salt = getrandom::u64().map_err(io::Error::other)?;
        let mut header = [&MAGIC[..], &[LOG_FORMAT], &salt.to_le_bytes()].concat();
        header.extend(crc32fast::hash(&header).to_le_bytes());
        file.write(0, &header)?;
        let mut log =
            Self { file, salt, end: header.len() as u64, synced_size: 0, frame: Vec::new() };
        log.append(snapshot)?;
        directory.rename(temporary, name)?;
        directory.sync()?;
        Ok(log)
    }

    /// Writes one frame and syncs it.
    pub fn append(&mut self, payload: &[u8]) -> io::Result<()> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        self.frame.clear();
        self.frame.extend(length.to_le_bytes());
        self.frame.extend(crc32fast::hash(payload).to_le_bytes());
        self.frame.extend(self.synced_size.to_le_bytes());
        self.frame.extend(header_checksum(self.salt, self.end, &self.frame));
        self.frame.extend_from_slice(payload);
        let end = self.end + self.frame.len() as u64;
        let mut size = self.synced_size;
        // Grown early, so that a cut through later frames leaves one that names the larger size.
        if end + LOG_GROWTH_BYTES / 2 > size {
            let zeros_from = size.max(end);
            size = zeros_from + LOG_GROWTH_BYTES;
            self.file.write_zeros(zeros_from, LOG_GROWTH_BYTES)?;
        }
        self.file.write(self.end, &self.frame)?;
        self.file.sync()?;
        (self.end, self.synced_size) = (end, size);
        Ok(())
    }

    /// Ends the log with an empty frame that lies within one sector, so that the loss of any earlier
    /// sector is known for damage.
    pub fn vouch(&mut self) -> io::Result<()> {
        if self.end % SECTOR_BYTES + FRAME_HEADER_BYTES as u64 > SECTOR_BYTES {
            self.append(&[])?;
        }
        self.append(&[])
    }

    /// Whether an append will soon have to grow the file, which makes its sync several times longer.
    pub fn is_running_short(&self) -> bool {
        self.end + LOG_GROWTH_BYTES * 3 / 4 > self.synced_size
    }

    /// Does that growing now, while nobody waits.
    pub fn grow(&mut self) -> io::Result<()> {
        self.file.write_zeros(self.synced_size, LOG_GROWTH_BYTES)?;
        self.file.sync()?;
        self.synced_size += LOG_GROWTH_BYTES;
        Ok(())
    }
}

pub(crate) struct Frames<'a> {
    pub format: u8,
    /// All up to the first bad one. The first is the snapshot.
    pub payloads: Vec<&'a [u8]>,
    /// Why frames that were synced may be missing from `payloads`.
    pub damage: Option<&'static str>,
    /// There is no damage, and no torn frame either.
    pub is_whole: bool,
}

pub(crate) fn parse(file: FileName, bytes: &[u8]) -> Result<Frames<'_>, OpenError> {
    let header = bytes
        .first_chunk::<FILE_HEADER_BYTES>()
        .map(|header| header.split_at(FILE_HEADER_BYTES - 4));
    let Some((fields, _)) = header.filter(|(fields, sum)| {
        fields.starts_with(&MAGIC) && crc32fast::hash(fields).to_le_bytes() == *sum
    }) else {
        let damage = Some("its header is wrong");
        return Ok(Frames { format: LOG_FORMAT, payloads: Vec::new(), damage, is_whole: false });
    };
    let format = fields[MAGIC.len()];
    if !(1..=LOG_FORMAT).contains(&format) {
        return Err(OpenError::Format { file, found: format });
    }
    let salt = u64::from_le_bytes(fields.as_chunks().0[1]);

    let (mut payloads, mut offset, mut synced_size) = (Vec::new(), FILE_HEADER_BYTES, 0);
    while let Some(header) = FrameHeader::at(bytes, salt, offset) {
        let start = offset + FRAME_HEADER_BYTES;
        // The snapshot's frame names no size, but the log had grown past it before it got its name.
        let grown = (start + header.length) as u64 + LOG_GROWTH_BYTES;
        synced_size = if payloads.is_empty() { grown } else { header.synced_size };
        match bytes.get(start..start + header.length) {
            Some(payload) if crc32fast::hash(payload) == header.checksum => payloads.push(payload),
            _ => break,
        }
        offset = start + header.length;
    }
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    let is_frame =
        |at| FrameHeader::at(bytes, salt, at).is_some_and(|header| header.could_be_at(at));
    let damage = if (bytes.len() as u64) < synced_size {
        Some("it was cut short")
    } else if payloads.is_empty() || (offset + 1..used).any(is_frame) {
        Some("a frame that was synced fails its checksum")
    } else {
        None
    };
    Ok(Frames { format, payloads, damage, is_whole: damage.is_none() && used <= offset })
}

struct FrameHeader {
    length: usize,
    checksum: u32,
    synced_size: u64,
}

impl FrameHeader {
    fn at(bytes: &[u8], salt: u64, offset: usize) -> Option<Self> {
        let header = bytes.get(offset..)?.first_chunk::<FRAME_HEADER_BYTES>()?;
        let (fields, sum) = header.split_at(FRAME_HEADER_BYTES - 4);
        (header_checksum(salt, offset as u64, fields) == sum).then(|| Self {
            length: u32::from_le_bytes(fields.as_chunks().0[0]) as usize,
            checksum: u32::from_le_bytes(fields.as_chunks().0[1]),
            synced_size: u64::from_le_bytes(fields.as_chunks().0[1]),
        })
    }

    /// A search through megabytes of torn frame would now and then match 32 bits by chance.
    fn could_be_at(&self, offset: usize) -> bool {
        (offset as u64..=offset as u64 + 2 * LOG_GROWTH_BYTES).contains(&self.synced_size)
    }
}
