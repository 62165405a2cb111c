//! Reassembles the bodies of large events from their chunks. A link carries one such body per view at a time.
//!
//! The engine's limits on withheld events bound the buffers.

use std::time::Instant;

use livejoin_protocol::change::ChangeBody;
use livejoin_protocol::frame::PAYLOAD_BYTES_MAX;
use livejoin_protocol::view::ViewId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct ChunkBuffers(FxHashMap<ViewId, ChunkBuffer>);

struct ChunkBuffer {
    /// The size of the whole body.
    body_bytes: usize,
    bytes: Vec<u8>,
    started_at: Instant,
}

pub struct TransferProgress {
    /// When the first chunk arrived.
    pub started_at: Instant,
    pub received_bytes: usize,
    pub remaining_bytes: usize,
}

/// The chunks of a body have a gap or a duplicate.
pub struct BrokenBodyError;

impl ChunkBuffers {
    pub fn append_chunk(
        &mut self,
        view: ViewId,
        offset: usize,
        body_bytes: usize,
        chunk: &[u8],
        now: Instant,
    ) -> Result<(), BrokenBodyError> {
        if body_bytes == 0 {
            self.remove_view(view);
            return Ok(());
        }
        if offset == 0 && body_bytes <= PAYLOAD_BYTES_MAX {
            self.0.insert(view, ChunkBuffer { body_bytes, bytes: Vec::with_capacity(body_bytes), started_at: now });
        }
        let buffer = self.0.get_mut(&view).filter(|buffer| offset == buffer.bytes.len()).ok_or(BrokenBodyError)?;
        buffer.bytes.extend_from_slice(chunk);
        Ok(())
    }

    /// Prepends the chunks of `view` to `body`, if there are any.
    pub fn complete_body(&mut self, view: ViewId, body: &mut ChangeBody) -> Result<(), BrokenBodyError> {
        let Some(ChunkBuffer { body_bytes, bytes, .. }) = self.0.remove(&view) else { return Ok(()) };
        body.prepend_chunks(bytes);
        if body.get_size_bytes() == body_bytes { Ok(()) } else { Err(BrokenBodyError) }
    }

    pub fn list_progress(&self) -> impl Iterator<Item = (ViewId, TransferProgress)> {
        self.0.iter().map(|(&view, buffer)| {
            let received_bytes = buffer.bytes.len();
            let remaining_bytes = buffer.body_bytes.saturating_sub(received_bytes);
            (view, TransferProgress { started_at: buffer.started_at, received_bytes, remaining_bytes })
        })
    }

    pub fn has_view(&self, view: ViewId) -> bool {
        self.0.contains_key(&view)
    }

    pub fn remove_view(&mut self, view: ViewId) {
        self.0.remove(&view);
    }
}
