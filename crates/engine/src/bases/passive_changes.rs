//! The recent changes of a passive input: one that no plan reads, as on the second replica of a partition.
//!
//! They are only appended to a buffer, so they cost no allocation, index entry or eviction per row. Older ones go to the
//! store as they are. The others become the input's history once a view needs it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader, append_change};
use livejoin_dataflow::StoredLayout;
use livejoin_progress::TimelineHistory;

use crate::backlog::VersionRange;
use crate::record_parts::OrderedParts;
use crate::replica::STORED_HISTORY_DURATION;

/// A segment ends with the record that exceeds these bytes. A larger record is kept without a copy.
const SEGMENT_BYTES_MAX: usize = 16 << 10;
/// It also ends with the first record after this time.
const SEGMENT_DURATION_MAX: Duration = Duration::from_secs(10);

/// Returns whether a record is part of a bulk write, which is merged without waiting.
pub(super) fn is_bulk_record(parts: &[Bytes]) -> bool {
    count_bytes(parts) >= SEGMENT_BYTES_MAX
}

/// The changes of consecutive records.
pub(crate) struct Segment<Changes = OrderedParts> {
    /// From the predecessor of the first record to the last record.
    pub range: VersionRange,
    pub changes: Changes,
    started_at: Instant,
}

pub(super) struct PassiveChanges {
    layout: StoredLayout,
    /// Oldest first.
    closed_segments: VecDeque<Segment>,
    closed_bytes: usize,
    /// The closed segments up to the last bulk record.
    due_segment_count: usize,
    open_segment: Option<Segment<Vec<u8>>>,
}

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

impl PassiveChanges {
    pub fn new(layout: StoredLayout) -> Self {
        Self { layout, closed_segments: VecDeque::new(), closed_bytes: 0, due_segment_count: 0, open_segment: None }
    }

    pub fn get_bytes(&self) -> usize {
        self.closed_bytes + self.open_segment.as_ref().map_or(0, |segment| segment.changes.len())
    }

    /// Returns when the oldest changes arrived, unless there are none.
    pub fn get_start_time(&self) -> Option<Instant> {
        let open_start = self.open_segment.as_ref().map(|segment| segment.started_at);
        self.closed_segments.front().map(|segment| segment.started_at).or(open_start)
    }

    #[inline]
    pub fn append_record(
        &mut self,
        range: VersionRange,
        changes: OrderedParts,
        now: Instant,
        row_buffer: &mut Vec<u8>,
    ) {
        if is_bulk_record(&changes) {
            self.close_segment();
            self.due_segment_count = self.closed_segments.len() + 1;
            self.closed_bytes += count_bytes(&changes);
            return self.closed_segments.push_back(Segment { range, changes, started_at: now });
        }
        if self.open_segment.as_ref().is_some_and(|it| it.started_at + SEGMENT_DURATION_MAX < now) {
            self.close_segment();
        }
        let segment = self.open_segment.get_or_insert(Segment { range, changes: Vec::new(), started_at: now });
        segment.range.version = range.version;
        for Change { position, key, row } in changes.iter().flat_map(|part| ChangeReader::new(part)) {
            let row = row.map(|row| self.layout.select_columns(row, row_buffer));
            append_change(&mut segment.changes, Change { position, key, row });
        }
        if segment.changes.len() >= SEGMENT_BYTES_MAX {
            self.close_segment();
        }
    }

    /// Takes the changes of all records in `range`, whose ends are unknown. A segment ends with the first commit after
    /// `segment_bytes` instead, so that the oldest changes can leave the history while the newest stay for resumes.
    pub fn append_records(
        &mut self,
        mut range: VersionRange,
        parts: &[Bytes],
        timelines: &TimelineHistory,
        segment_bytes: usize,
        now: Instant,
        row_buffer: &mut Vec<u8>,
    ) {
        self.close_segment();
        let (mut changes, mut last_position) = (Vec::new(), 0);
        for Change { position, key, row } in parts.iter().flat_map(|part| ChangeReader::new(part)) {
            if changes.len() >= segment_bytes && position > last_position {
                let version = timelines.get_commit_version(last_position, range.version.timeline);
                self.push_segment(VersionRange { version, ..range }, &changes, now);
                range.previous = version;
                changes.clear();
            }
            last_position = position;
            let row = row.map(|row| self.layout.select_columns(row, row_buffer));
            append_change(&mut changes, Change { position, key, row });
        }
        self.push_segment(range, &changes, now);
    }

    /// Removes the segments that started `STORED_HISTORY_DURATION` ago or earlier, those up to the last bulk record, and
    /// more until at most `kept_bytes_max` remain.
    pub fn take_old_segments(&mut self, now: Instant, kept_bytes_max: usize) -> Vec<Segment> {
        self.close_segment();
        let mut segments = Vec::new();
        while let Some(segment) = self.closed_segments.pop_front_if(|segment| {
            segments.len() < self.due_segment_count
                || segment.started_at + STORED_HISTORY_DURATION <= now
                || self.closed_bytes > kept_bytes_max
        }) {
            self.closed_bytes -= count_bytes(&segment.changes);
            segments.push(segment);
        }
        self.due_segment_count = 0;
        segments
    }

    pub fn into_segments(mut self) -> VecDeque<Segment> {
        self.close_segment();
        self.closed_segments
    }

    fn close_segment(&mut self) {
        let Some(Segment { range, changes, started_at }) = self.open_segment.take() else { return };
        self.push_segment(range, &changes, started_at);
    }

    fn push_segment(&mut self, range: VersionRange, changes: &[u8], started_at: Instant) {
        self.closed_bytes += changes.len();
        // The copy has no spare capacity.
        self.closed_segments.push_back(Segment {
            range,
            changes: [Bytes::copy_from_slice(changes)].into(),
            started_at,
        });
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::PartitionId;
    use livejoin_dataflow::{Dataflow, Limits};
    use livejoin_progress::Version;
    use livejoin_sql::{Application, ApplicationSource};

    use super::*;

    #[test]
    fn take_the_segments_up_to_the_last_bulk_record_at_once() {
        let source = ApplicationSource {
            schema_sql: "CREATE TABLE items (id text PRIMARY KEY)".to_owned(),
            queries_sql: "-- name: items\nSELECT id FROM items;".to_owned(),
            config_toml: None,
        };
        let application = Application::compile(&source, None).unwrap();
        let input = application.list_queries()[0].get_inputs(PartitionId(0))[0];
        let layout = Dataflow::new(application.into(), [0; 16], Limits::default()).get_stored_layout(input);
        let (mut changes, now) = (PassiveChanges::new(layout), Instant::now());
        for (position, key_bytes) in [(1, 1), (2, SEGMENT_BYTES_MAX), (3, 1)] {
            let mut part = Vec::new();
            append_change(&mut part, Change { position, key: &vec![0; key_bytes], row: None });
            let range = VersionRange { previous: Version::new(1, position - 1), version: Version::new(1, position) };
            changes.append_record(range, [Bytes::from(part)].into(), now, &mut Vec::new());
        }
        let mut take_positions =
            |now| Vec::from_iter(changes.take_old_segments(now, usize::MAX).iter().map(|it| it.range.version.position));
        assert_eq!(take_positions(now), [1, 2]);
        assert!(take_positions(now).is_empty());
        assert_eq!(take_positions(now + STORED_HISTORY_DURATION), [3]);
    }
}
