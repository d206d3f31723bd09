//! A delivered answer, compressed for the half minute in which somebody may still ask for it.
//!
//! Three of a busy gateway's four rows are such answers, and hardly any is read again. Packed, a chat
//! takes a third of the memory, and that many more fit before calls have to be refused.

use std::cell::RefCell;

use quietmeter_protocol::RefundTicket;
use zeroize::Zeroizing;
use zstd::bulk::{Compressor, decompress};

use super::row::Head;
use super::tail::Tail;
use super::wiped::Wiped;
use crate::exchange::Trailers;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("1 is a level").into();
}

/// All of an answer but its body.
pub type Wrapping = (Head, Trailers, Option<Box<RefundTicket>>);

pub struct Packed {
    bytes: Zeroizing<Box<[u8]>>,
    /// What they unpack to, and how much of that is the tail's code, which comes first.
    length: u32,
    code: u32,
}

impl Packed {
    /// Leaves `tail` without its bytes.
    pub fn new(wrapping: &Wrapping, tail: &mut Tail) -> Self {
        let wrapping = Zeroizing::new(postcard::to_stdvec(wrapping).expect("it is plain data"));
        // A block is counted as more than its sizes take here, so this never moves.
        let mut plain = Vec::with_capacity(tail.memory() + wrapping.len() + 8);
        let (sizes, code) = (tail.take_blocks(&mut plain), plain.len() as u32);
        plain.extend_from_slice(&wrapping);
        postcard::to_io(&sizes, &mut plain).expect("it is plain data");
        let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(&plain)).expect("it makes room");
        let (bytes, length) = (Zeroizing::new(packed[..].into()), plain.len() as u32);
        drop([plain, packed].map(Wiped));
        Self { bytes, length, code }
    }

    pub fn memory(&self) -> usize {
        self.bytes.len()
    }

    /// Gives `tail` its bytes back.
    pub fn unpack(self, tail: &mut Tail) -> Wrapping {
        let plain = decompress(&self.bytes, self.length as usize).expect("it was packed here");
        let plain = Zeroizing::new(plain);
        let (code, rest) = plain.split_at(self.code as usize);
        let (wrapping, sizes): (_, Vec<_>) =
            postcard::from_bytes(rest).expect("it was packed here");
        tail.put_blocks(code, &sizes);
        wrapping
    }
}
