//! When each stream of a shard was last written, and which partitions a rewind touched.

use rustc_hash::FxHashMap;

use crate::model::{Table, WriteSet};
use crate::statistics::{FinalCounts, Recorder};

/// A stream counts as idle after this long without a commit, or if it has had none since the bulk load.
const IDLE_THRESHOLD_US: u64 = 60_000_000;
/// The period over which the share of idle streams is reported.
const IDLE_SHARE_PERIOD_US: u64 = 120_000_000;

#[derive(Default)]
struct Partition {
    /// Indexed by table.
    last_commit_times_us: [Option<u64>; Table::ALL.len()],
    measured_commit_count: u64,
    /// The newest timeline whose fork may have discarded a commit to this partition.
    rewind_timeline: u32,
}

pub struct StreamActivity {
    /// Indexed by team.
    team_partitions: Vec<u32>,
    partitions: FxHashMap<u32, Partition>,
}

impl StreamActivity {
    pub fn new(team_partitions: Vec<u32>) -> Self {
        Self { team_partitions, partitions: FxHashMap::default() }
    }

    fn get_partition_mut(&mut self, team: usize) -> &mut Partition {
        self.partitions.entry(self.team_partitions[team]).or_default()
    }

    /// Records a transaction that was scheduled at `time_us`, and returns whether it touches an idle stream.
    pub fn record_transaction(&mut self, write_set: &WriteSet, time_us: u64, recorder: &mut Recorder) -> bool {
        let mut touches_idle_stream = false;
        for (team, table) in &write_set.rows {
            let previous_time_us = self.get_partition_mut(*team).last_commit_times_us[*table as usize].replace(time_us);
            touches_idle_stream |= previous_time_us.is_none_or(|previous| previous + IDLE_THRESHOLD_US <= time_us);
        }
        if let Some(&(first_team, first_table)) = write_set.rows.first()
            && recorder.schedule.is_measured(time_us)
        {
            let first_stream = (self.team_partitions[first_team], first_table);
            let is_other_stream =
                |(team, table): &(usize, Table)| (self.team_partitions[*team], *table) != first_stream;
            let counts = &mut recorder.statistics.workload;
            counts.row_count += write_set.rows.len() as u64;
            counts.multi_stream_commit_count += u64::from(write_set.rows.iter().any(is_other_stream));
            counts.multi_team_commit_count += u64::from(write_set.rows.iter().any(|row| row.0 != first_team));
            self.get_partition_mut(first_team).measured_commit_count += 1;
        }
        touches_idle_stream
    }

    pub fn mark_rewound(&mut self, team: usize, timeline: u32) {
        self.get_partition_mut(team).rewind_timeline = timeline;
    }

    /// Returns whether a fork after `timeline` may have discarded a commit to the partition of `team`.
    pub fn is_rewound_after(&self, team: usize, timeline: u32) -> bool {
        self.partitions.get(&self.team_partitions[team]).is_some_and(|partition| partition.rewind_timeline > timeline)
    }

    pub fn add_final_counts(&self, end_time_us: u64, counts: &mut FinalCounts) {
        for partition in self.partitions.values() {
            let times_us = partition.last_commit_times_us.iter().flatten();
            counts.active_stream_count +=
                times_us.filter(|time_us| **time_us + IDLE_SHARE_PERIOD_US > end_time_us).count() as u64;
            counts.partition_commit_counts.0.push(partition.measured_commit_count);
        }
    }
}
