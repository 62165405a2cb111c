//! Allocates the bodies of small deltas one after another in shared blocks.
//!
//! [Recent events](crate::recent_events) keep every delta for many seconds and free them in order, so a block of its own would be
//! a cache miss at its allocation and at its release. A body keeps its whole block allocated: any other holder that can outlast
//! the next batch must call [`detach_body`].

use bytes::{Bytes, BytesMut};
use livejoin_protocol::change::ChangeBody;

const BLOCK_BYTES: usize = 32 << 10;
/// Bounds the unused end of a block.
const BODY_BYTES_MAX: usize = BLOCK_BYTES / 16;

#[derive(Default)]
pub(crate) struct DeltaSlab {
    /// The unused end of the newest block.
    remainder: BytesMut,
}

impl DeltaSlab {
    pub fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > BODY_BYTES_MAX {
            return Bytes::copy_from_slice(bytes);
        }
        if self.remainder.capacity() < bytes.len() {
            self.remainder = BytesMut::with_capacity(BLOCK_BYTES);
        }
        self.remainder.extend_from_slice(bytes);
        self.remainder.split().freeze()
    }
}

/// Moves `body` out of its block, if it may be in one.
pub(crate) fn detach_body(body: &mut ChangeBody) {
    if body.get_size_bytes() <= BODY_BYTES_MAX {
        body.wrap_buffer(|bytes| Bytes::copy_from_slice(&bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fill_each_block_with_adjacent_bodies() {
        let mut slab = DeltaSlab::default();
        let bodies = Vec::from_iter((0..=255).map(|byte| slab.copy_bytes(&[byte; 1000])));
        assert!((0..=255).zip(&bodies).all(|(byte, body)| body[..] == [byte; 1000]));
        let blocks = bodies.chunk_by(|left, right| left.as_ptr_range().end == right.as_ptr());
        assert_eq!(blocks.count(), bodies.len().div_ceil(BLOCK_BYTES / 1000));
    }
}
