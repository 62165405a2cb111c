//! A compact queue of the keys whose changes the log still lacks.

use std::collections::VecDeque;

use livejoin_data::{Change, ChangeReader, PartitionId, append_change};

const CHUNK_BYTES_TARGET: usize = 32 << 10;

/// Keys with their partitions, in order of insertion. Each is encoded as a delete whose position is the partition.
#[derive(Default)]
pub(crate) struct KeyQueue {
    chunks: VecDeque<Vec<u8>>,
    /// The bytes of the first chunk that were popped.
    read_offset: usize,
    length: usize,
}

impl KeyQueue {
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn push_key(&mut self, partition: PartitionId, key: &[u8]) {
        if self.chunks.back().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES_TARGET) {
            self.chunks.push_back(Vec::new());
        }
        let chunk = self.chunks.back_mut().expect("a chunk was just added");
        append_change(chunk, Change { position: partition.0.into(), key, row: None });
        self.length += 1;
    }

    pub fn pop_key(&mut self) -> Option<(PartitionId, Vec<u8>)> {
        let chunk = self.chunks.front()?;
        let mut reader = ChangeReader::new(&chunk[self.read_offset..]);
        let change = reader.next().expect("a chunk is removed with its last key");
        let entry = (PartitionId(change.position as u32), change.key.to_vec());
        self.read_offset = chunk.len() - reader.get_remaining_bytes();
        if self.read_offset == chunk.len() {
            self.chunks.pop_front();
            self.read_offset = 0;
        }
        self.length -= 1;
        Some(entry)
    }
}
