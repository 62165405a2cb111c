//! When recent records were sealed and received. No result and no frontier depends on the times.

use std::collections::VecDeque;
use std::time::Instant;

use livejoin_progress::Version;

/// About a minute of records at the default commit interval. A lookup below them returns the oldest one.
const RECORD_COUNT_MAX: usize = 16_384;

#[derive(Clone, Copy, Debug)]
pub struct RecordTime {
    pub version: Version,
    /// The end of the log's preceding record.
    pub previous_version: Version,
    /// The writer's wall clock when it sealed the record.
    pub unix_time_us: u64,
    pub received_at: Instant,
}

/// Covers only the records that name a followed stream, in version order.
#[derive(Default)]
pub struct RecordTimes(VecDeque<RecordTime>);

impl RecordTimes {
    pub(crate) fn add_record(&mut self, record: RecordTime) {
        if self.0.len() == RECORD_COUNT_MAX {
            self.0.pop_front();
        }
        self.0.push_back(record);
    }

    /// Returns the oldest record at or above `version`. The newest one, which is the usual case, needs no search.
    pub fn find_record_from(&self, version: Version) -> Option<&RecordTime> {
        let newest = self.0.back().filter(|record| record.version == version);
        newest.or_else(|| self.0.get(self.0.partition_point(|record| record.version < version)))
    }

    pub fn get_newest_record(&self) -> Option<&RecordTime> {
        self.0.back()
    }

    /// Returns the oldest record above `version`.
    pub fn find_record_after(&self, version: Version) -> Option<&RecordTime> {
        self.0.get(self.0.partition_point(|record| record.version <= version))
    }
}
