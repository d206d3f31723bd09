//! Asking for memory before it is used.
//!
//! A stream's state has left the processor's cache by the time that its next piece comes, and waiting
//! for each part in turn takes several times as long as the piece's own work. Whoever runs many streams
//! in a row knows which come next, and can have their parts fetched side by side.

const LINE_BYTES: usize = 64;

/// Where some bytes were. They may have moved since, which costs only time.
#[derive(Clone, Copy, Default)]
pub struct Span {
    address: usize,
    bytes: usize,
}

impl Span {
    /// The value itself, and nothing that it points to.
    pub fn of<T: ?Sized>(value: &T) -> Self {
        Self::at(value, size_of_val(value))
    }

    /// So many bytes from `start` on.
    pub fn at<T: ?Sized>(start: *const T, bytes: usize) -> Self {
        Self { address: start.addr(), bytes }
    }

    /// Returns at once.
    #[inline]
    pub fn prefetch(self) {
        let first = self.address - self.address % LINE_BYTES;
        // Any address is allowed. That of a task is a guess, and wraps round for a waker with no data.
        let end = self.address.saturating_add(self.bytes);
        (first..end).step_by(LINE_BYTES).for_each(prefetch_line);
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the safe form is not stable")]
#[inline]
fn prefetch_line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has SSE, and a prefetch reads nothing and cannot fault, at any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: usize) {}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_span_may_pass_the_end_of_memory() {
        let span = Span::at(Waker::noop().data().wrapping_byte_sub(16), 64);
        assert!(span.address.checked_add(span.bytes).is_none());
        span.prefetch();
    }
}
