//! Collects the changes of one group commit and splits them into parts.

use std::collections::BTreeSet;
use std::ops::Range;

use livejoin_data::{Change, StreamId, append_change};
use livejoin_protocol::part_batch::{PartBatch, PartSpan};
use livejoin_protocol::record::{LogTopology, PART_BYTES_TARGET};

use crate::prefetch_memory;

/// A part exceeds `PART_BYTES_TARGET` by at most this and one change.
const RUN_BYTES_TARGET: usize = 8 << 10;

/// The parts of an incomplete commit are taken once they have this mean size. That bounds their number in a record.
const EARLY_PART_BYTES_MIN: usize = 8 << 10;

/// A larger record is stored in several batches, so that a slow link keeps showing progress to both of its ends.
pub(super) const BATCH_BYTES_TARGET: usize = 1 << 20;

const PREFETCH_DISTANCE_RUN_COUNT: usize = 8;

const RETAINED_BUFFER_BYTES_MAX: usize = 16 << 20;

/// Parts that the same servers store.
pub(super) struct AddressedBatch {
    /// See `LogTopology::get_replica_set`.
    pub replica_set: u32,
    pub parts: PartBatch,
}

/// All changes share one buffer, and so do the parts of a batch, so that the number of allocations is independent of the number
/// of streams.
#[derive(Default)]
pub(super) struct Group {
    bytes: Vec<u8>,
    /// Ranges of `bytes` with consecutive changes of one stream.
    runs: Vec<(StreamId, Range<usize>)>,
    /// A lower bound on the number of streams in `runs`.
    stream_count_min: usize,
}

impl Group {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn add_change(&mut self, stream: StreamId, change: Change<'_>) {
        let start = self.bytes.len();
        append_change(&mut self.bytes, change);
        match self.runs.last_mut() {
            Some((last_stream, last)) if *last_stream == stream && last.len() < RUN_BYTES_TARGET => {
                last.end = self.bytes.len()
            }
            _ => self.runs.push((stream, start..self.bytes.len())),
        }
    }

    /// Returns whether `take_batches` would return parts with a mean size of `EARLY_PART_BYTES_MIN`.
    pub fn has_large_parts(&mut self) -> bool {
        if self.bytes.len() >= self.stream_count_min * EARLY_PART_BYTES_MIN {
            self.stream_count_min = self.runs.iter().map(|(stream, _)| *stream).collect::<BTreeSet<_>>().len();
        }
        self.bytes.len() >= self.stream_count_min * EARLY_PART_BYTES_MIN
    }

    /// Empties the group and returns its parts, ordered by replica set and stream.
    pub fn take_batches(
        &mut self,
        record_index: u64,
        topology: &LogTopology,
        batch_bytes_target: usize,
    ) -> Vec<AddressedBatch> {
        // Integers are sorted without branches. The index keeps each stream in position order.
        let create_key = |(index, (stream, _)): (usize, &(StreamId, _))| {
            let fields = [topology.get_replica_set(*stream), stream.table.0, stream.partition.0, index as u32];
            fields.into_iter().fold(0, |key, field| key << u32::BITS | u128::from(field))
        };
        let mut keys = Vec::from_iter(self.runs.iter().enumerate().map(create_key));
        keys.sort_unstable();
        let get_run = |key: &u128| &self.runs[*key as u32 as usize];
        let get_replica_set = |key: &u128| (key >> (3 * u32::BITS)) as u32;
        let mut batches = Vec::new();
        for set_keys in keys.chunk_by(|left, right| get_replica_set(left) == get_replica_set(right)) {
            let replica_set = get_replica_set(&set_keys[0]);
            let set_runs = Vec::from_iter(set_keys.iter().map(get_run));
            let mut remaining_bytes: usize = set_runs.iter().map(|(_, range)| range.len()).sum();
            let mut set_runs = set_runs.iter();
            while remaining_bytes > 0 {
                let mut changes = Vec::with_capacity(remaining_bytes.min(batch_bytes_target + 2 * RUN_BYTES_TARGET));
                let mut spans = Vec::new();
                while changes.len() < batch_bytes_target
                    && let Some((stream, range)) = set_runs.next()
                {
                    if let Some((_, upcoming)) = set_runs.as_slice().get(PREFETCH_DISTANCE_RUN_COUNT) {
                        prefetch_memory(&self.bytes[upcoming.clone()]);
                    }
                    changes.extend_from_slice(&self.bytes[range.clone()]);
                    extend_spans(&mut spans, PartSpan { stream: *stream, byte_count: range.len() });
                }
                remaining_bytes -= changes.len();
                batches
                    .push(AddressedBatch { replica_set, parts: PartBatch::new(record_index, &spans, changes.into()) });
            }
        }
        self.runs.clear();
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_BUFFER_BYTES_MAX);
        self.stream_count_min = 0;
        batches
    }
}

/// Adds `run` to the last part if that has the same stream and is below `PART_BYTES_TARGET`.
fn extend_spans(spans: &mut Vec<PartSpan>, run: PartSpan) {
    match spans.last_mut() {
        Some(last) if last.stream == run.stream && last.byte_count < PART_BYTES_TARGET => {
            last.byte_count += run.byte_count
        }
        _ => spans.push(run),
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{ChangeReader, PartitionId, TableId};
    use livejoin_protocol::record::Part;

    use super::*;

    fn create_topology(server_count: usize) -> LogTopology {
        LogTopology { servers: (0..server_count).map(|index| index.to_string()).collect(), shard_count: 64 }
    }

    fn get_stream(partition: u32) -> StreamId {
        StreamId { table: TableId(0), partition: PartitionId(partition) }
    }

    #[test]
    fn split_a_large_stream_in_position_order() {
        let streams = [7, 3].map(get_stream);
        let large_row = vec![0; PART_BYTES_TARGET / 2];
        let mut group = Group::default();
        for position in 1..=3 {
            group.add_change(streams[0], Change { position, key: b"a", row: Some(&large_row) });
            group.add_change(streams[1], Change { position, key: b"b", row: None });
        }
        let list_positions = |part: &Part| ChangeReader::new(&part.changes).map(|change| change.position).collect();
        let batches = group.take_batches(1, &create_topology(3), BATCH_BYTES_TARGET);
        let parts = batches.iter().flat_map(|batch| batch.parts.iterate_parts());
        let parts: Vec<(StreamId, Vec<u64>)> = parts.map(|part| (part.stream, list_positions(&part))).collect();
        assert_eq!(parts, [(streams[1], vec![1, 2, 3]), (streams[0], vec![1, 2]), (streams[0], vec![3])]);
        assert!(group.take_batches(2, &create_topology(3), BATCH_BYTES_TARGET).is_empty());
    }

    #[test]
    fn end_a_batch_at_its_size_and_at_each_replica_set() {
        let large_row = vec![0; BATCH_BYTES_TARGET];
        let mut group = Group::default();
        for (partition, row) in [(11, None), (5, None), (6, Some(&large_row[..])), (1, None), (0, None)] {
            group.add_change(get_stream(partition), Change { position: 1, key: b"a", row });
        }
        let describe_batch = |batch: AddressedBatch| {
            (batch.replica_set, batch.parts.iterate_parts().map(|part| part.stream.partition.0).collect())
        };
        let batches: Vec<(u32, Vec<u32>)> =
            group.take_batches(1, &create_topology(5), BATCH_BYTES_TARGET).into_iter().map(describe_batch).collect();
        assert_eq!(batches, [(0, vec![0, 5]), (1, vec![1, 6]), (1, vec![11])]);
    }
}
