//! A delivered answer, compressed for the half minute in which somebody may still ask for it.
//!
//! Three of a busy gateway's four rows are such answers, and hardly any is read again. Packed, a chat
//! takes half of the memory or less. [Stowed](super::stowing), its bytes take none.

use std::cell::RefCell;
use std::sync::Arc;

use quietmeter_protocol::RefundTicket;
use tokio::sync::OwnedSemaphorePermit;
use zeroize::Zeroizing;
use zstd::bulk::{Compressor, decompress};

use super::deed::Head;
use super::tail::Tail;
use super::wiped::Wiped;
use crate::exchange::Trailers;
use crate::scratch::{Scratch, TAG_BYTES};

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("1 is a level").into();
}

/// All of an answer but its body.
pub type Wrapping = (Head, Trailers, Option<Box<RefundTicket>>);

pub struct Packed {
    pub bytes: Lying,
    /// What they unpack to, and how much of that is the tail's code, which comes first.
    length: u32,
    code: u32,
}

pub enum Lying {
    Here(Wiped),
    Stowed(Place),
}

/// Where in a file some bytes lie. The file goes with its last place.
#[derive(Clone)]
pub struct Place {
    pub file: Arc<(Scratch, OwnedSemaphorePermit)>,
    pub at: u32,
    pub bytes: u32,
}

impl Place {
    /// It blocks, and so does [`Self::read`]. A place is written once.
    pub fn write(&self, block: Vec<u8>) -> std::io::Result<()> {
        assert!(block.len() == self.bytes as usize, "it would overlap the next");
        self.file.0.write(self.at.into(), self.at.into(), block)
    }

    pub fn read(&self) -> Option<Wiped> {
        self.file.0.read(self.at.into(), self.at.into(), self.bytes as usize).map(Wiped)
    }
}

impl Packed {
    /// Leaves `tail` without its bytes.
    pub fn new(wrapping: &Wrapping, tail: &mut Tail) -> Self {
        let wrapping = Wiped(postcard::to_stdvec(wrapping).expect("it is plain data"));
        // A block is counted as more than its sizes take here, so this never moves.
        let mut plain = Vec::with_capacity(tail.memory() + wrapping.len() + 8);
        let (sizes, code) = (tail.take_blocks(&mut plain), plain.len() as u32);
        plain.extend_from_slice(&wrapping);
        postcard::to_io(&sizes, &mut plain).expect("it is plain data");
        let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(&plain)).expect("it makes room");
        let (bytes, length) = (Lying::Here(Wiped(packed[..].into())), plain.len() as u32);
        drop([plain, packed].map(Wiped));
        Self { bytes, length, code }
    }

    /// None once it is stowed.
    pub fn memory(&self) -> usize {
        if let Lying::Here(bytes) = &self.bytes { bytes.len() } else { 0 }
    }

    /// Its bytes for a [`Place`], unless it is stowed.
    pub fn block(&self) -> Option<Vec<u8>> {
        let Lying::Here(bytes) = &self.bytes else { return None };
        let mut block = Vec::with_capacity(bytes.len() + TAG_BYTES);
        block.extend_from_slice(bytes);
        Some(block)
    }

    /// Gives `tail` its bytes back.
    pub fn unpack(self, tail: &mut Tail) -> Wrapping {
        let Lying::Here(bytes) = self.bytes else { panic!("a stowed row must be fetched first") };
        let plain = decompress(&bytes, self.length as usize).expect("it was packed here");
        let plain = Zeroizing::new(plain);
        let (code, rest) = plain.split_at(self.code as usize);
        let (wrapping, sizes): (_, Vec<_>) =
            postcard::from_bytes(rest).expect("it was packed here");
        tail.put_blocks(code, &sizes);
        wrapping
    }
}
