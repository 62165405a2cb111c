//! Before-images of recent changes, which take a row store back to an earlier position without reading the log.

use std::collections::VecDeque;

use livejoin_data::{Change, ChangeReader, StreamId, append_change};

use crate::RowStore;

const CHUNK_BYTES: usize = 256 << 10;

struct Chunk {
    /// Each change restores the row that its key had before its position.
    changes: Vec<u8>,
    /// The stream of each change.
    streams: Vec<StreamId>,
    last_position: u64,
}

/// Holds all uncommitted changes, whose size the log writer bounds, and the newest committed ones up to a byte limit.
pub struct UndoLog {
    chunks: VecDeque<Chunk>,
    /// The oldest position that can be restored.
    oldest_position: u64,
}

impl UndoLog {
    /// Creates the undo log of a store that is at `position`.
    pub fn new(position: u64) -> Self {
        Self { chunks: VecDeque::new(), oldest_position: position }
    }

    /// Records that the commit at `before.position` replaced `before.row`, which is `None` for an insert.
    pub fn add_before_image(&mut self, stream: StreamId, before: Change<'_>) {
        if self.chunks.back().is_none_or(|chunk| chunk.changes.len() >= CHUNK_BYTES) {
            let changes = Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 16);
            self.chunks.push_back(Chunk { changes, streams: Vec::new(), last_position: 0 });
        }
        let chunk = self.chunks.back_mut().expect("a chunk was just added");
        append_change(&mut chunk.changes, before);
        chunk.streams.push(stream);
        chunk.last_position = before.position;
    }

    /// Drops the oldest before-images at or below `committed_position` while more than about `bytes_max` are held.
    pub fn trim_history(&mut self, committed_position: u64, bytes_max: usize) {
        while self.chunks.len() * CHUNK_BYTES > bytes_max
            && let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.last_position <= committed_position)
        {
            self.oldest_position = chunk.last_position;
        }
    }

    pub fn can_restore(&self, position: u64) -> bool {
        position >= self.oldest_position
    }

    /// Undoes the changes above `position` in `store`. Requires `can_restore(position)`.
    pub fn restore_position(&mut self, store: &mut RowStore, position: u64) {
        assert!(self.can_restore(position), "position {position} is below the undo log at {}", self.oldest_position);
        while let Some(chunk) = self.chunks.pop_back_if(|chunk| chunk.last_position > position) {
            let changes: Vec<_> = chunk.streams.iter().copied().zip(ChangeReader::new(&chunk.changes)).collect();
            let (retained, undone) = changes.split_at(changes.partition_point(|(_, it)| it.position <= position));
            for &(stream, change) in undone.iter().rev() {
                store.apply_change(stream, Change { position, ..change });
            }
            retained.iter().for_each(|&(stream, change)| self.add_before_image(stream, change));
        }
    }
}
