//! Reassembles the body of a large event from its chunks. A link carries one such body at a time.

use livejoin_protocol::change::ChangeBody;
use livejoin_protocol::frame::PAYLOAD_BYTES_MAX;
use livejoin_protocol::view::ViewId;

#[derive(Default)]
pub(super) struct ChunkBuffer {
    view: Option<ViewId>,
    /// The size of the whole body.
    body_bytes: usize,
    bytes: Vec<u8>,
}

/// The chunks of a body have a gap or a duplicate.
pub(super) struct BrokenBodyError;

impl ChunkBuffer {
    pub fn append_chunk(
        &mut self,
        view: ViewId,
        offset: usize,
        body_bytes: usize,
        chunk: &[u8],
    ) -> Result<(), BrokenBodyError> {
        if offset == 0 && body_bytes <= PAYLOAD_BYTES_MAX {
            *self = Self { view: Some(view), body_bytes, bytes: Vec::with_capacity(body_bytes) };
        }
        if self.view != Some(view) || offset != self.bytes.len() {
            return Err(BrokenBodyError);
        }
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }

    /// Prepends the chunks of `view` to `body`, if there are any.
    pub fn complete_body(&mut self, view: ViewId, body: &mut ChangeBody) -> Result<(), BrokenBodyError> {
        if self.view != Some(view) {
            return Ok(());
        }
        let Self { body_bytes, bytes, .. } = std::mem::take(self);
        body.prepend_chunks(bytes);
        if body.get_size_bytes() == body_bytes { Ok(()) } else { Err(BrokenBodyError) }
    }

    pub fn remove_view(&mut self, view: ViewId) {
        if self.view == Some(view) {
            *self = Self::default();
        }
    }
}
