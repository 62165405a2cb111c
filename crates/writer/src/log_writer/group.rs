//! Collects the changes of one group commit and splits them into parts.

use std::ops::Range;

use bytes::Bytes;
use livejoin_data::{Change, StreamId, append_change};
use livejoin_protocol::record::{PART_BYTES_TARGET, Part};

/// A part exceeds `PART_BYTES_TARGET` by at most this and one change.
const RUN_BYTES_TARGET: usize = 8 << 10;

/// All changes share one buffer, and so do all parts, so that the number of allocations is independent of the number
/// of streams.
#[derive(Default)]
pub(super) struct Group {
    bytes: Vec<u8>,
    /// Ranges of `bytes` with consecutive changes of one stream.
    runs: Vec<(StreamId, Range<usize>)>,
}

impl Group {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn add_change(&mut self, stream: StreamId, change: Change<'_>) {
        let start = self.bytes.len();
        append_change(&mut self.bytes, change);
        extend_runs(&mut self.runs, stream, start..self.bytes.len(), RUN_BYTES_TARGET);
    }

    /// Empties the group and returns its parts, ordered by stream. The stable sort keeps each stream in position order.
    pub fn take_parts(&mut self, record_index: u64) -> Vec<Part> {
        self.runs.sort_by_key(|(stream, _)| *stream);
        let mut sorted_bytes = Vec::with_capacity(self.bytes.len());
        let mut ranges: Vec<(StreamId, Range<usize>)> = Vec::with_capacity(self.runs.len());
        for (stream, source) in self.runs.drain(..) {
            let start = sorted_bytes.len();
            sorted_bytes.extend_from_slice(&self.bytes[source]);
            extend_runs(&mut ranges, stream, start..sorted_bytes.len(), PART_BYTES_TARGET);
        }
        self.bytes.clear();
        let sorted_bytes = Bytes::from(sorted_bytes);
        let create_part = |(stream, range)| Part { record_index, stream, changes: sorted_bytes.slice(range) };
        ranges.into_iter().map(create_part).collect()
    }
}

/// Adds `range`, which follows the last run, to that run if it has the same stream and is below `bytes_target`.
#[inline]
fn extend_runs(runs: &mut Vec<(StreamId, Range<usize>)>, stream: StreamId, range: Range<usize>, bytes_target: usize) {
    match runs.last_mut() {
        Some((last_stream, last)) if *last_stream == stream && last.len() < bytes_target => last.end = range.end,
        _ => runs.push((stream, range)),
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{ChangeReader, PartitionId, TableId};

    use super::*;

    #[test]
    fn split_a_large_stream_in_position_order() {
        let streams = [7, 3].map(|partition| StreamId { table: TableId(1), partition: PartitionId(partition) });
        let large_row = vec![0; PART_BYTES_TARGET / 2];
        let mut group = Group::default();
        for position in 1..=3 {
            group.add_change(streams[0], Change { position, key: b"a", row: Some(&large_row) });
            group.add_change(streams[1], Change { position, key: b"b", row: None });
        }
        let list_positions = |part: &Part| ChangeReader::new(&part.changes).map(|change| change.position).collect();
        let parts: Vec<(StreamId, Vec<u64>)> =
            group.take_parts(1).iter().map(|part| (part.stream, list_positions(part))).collect();
        assert_eq!(parts, [(streams[1], vec![1, 2, 3]), (streams[0], vec![1, 2]), (streams[0], vec![3])]);
        assert!(group.take_parts(2).is_empty());
    }
}
