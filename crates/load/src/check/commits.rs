//! The versions and times of a shard's commits, which translate the versions that tabs see into model sequences.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use livejoin_progress::Version;

use crate::model::Sequence;

/// How long after its acknowledgement a commit can still be resolved, evaluated and rewound.
const RETENTION_US: u64 = 120_000_000;
const UNACKNOWLEDGED: Version = Version::new(u32::MAX, u64::MAX);

#[derive(Clone, Copy)]
pub struct Commit {
    pub version: Version,
    pub scheduled_time_us: u64,
    pub ack_time_us: u64,
    pub touches_idle_stream: bool,
    /// The model's own transaction that reverts the discarded commits. Its version is the fork.
    pub is_rewind: bool,
}

impl Commit {
    pub fn new(scheduled_time_us: u64, touches_idle_stream: bool) -> Self {
        Self { version: UNACKNOWLEDGED, scheduled_time_us, ack_time_us: 0, touches_idle_stream, is_rewind: false }
    }
}

pub struct CommitLog {
    /// Sorted by version. The first one is acknowledged, and initially stands for the bulk load.
    commits: VecDeque<Commit>,
    first_sequence: Sequence,
    acknowledged_sequence: Sequence,
    /// The commits with `is_rewind`, in ascending order.
    rewind_sequences: Vec<Sequence>,
    /// Discarded versions that may contain commits whose acknowledgement never arrived.
    ambiguous_ranges: Vec<RangeInclusive<Version>>,
}

impl CommitLog {
    pub fn new(load_version: Version) -> Self {
        let commits = VecDeque::from([Commit { version: load_version, ..Commit::new(0, false) }]);
        Self {
            commits,
            first_sequence: 0,
            acknowledged_sequence: 0,
            rewind_sequences: Vec::new(),
            ambiguous_ranges: Vec::new(),
        }
    }

    pub fn get_first_sequence(&self) -> Sequence {
        self.first_sequence
    }

    pub fn get_acknowledged_sequence(&self) -> Sequence {
        self.acknowledged_sequence
    }

    pub fn get_acknowledged_version(&self) -> Version {
        self.get_commit(self.acknowledged_sequence).version
    }

    pub fn has_unacknowledged_commits(&self) -> bool {
        self.acknowledged_sequence + 1 < self.first_sequence + self.commits.len() as u64
    }

    /// Returns the commit with `sequence`, or the oldest retained one, whose times give a lower bound for latencies.
    pub fn get_commit(&self, sequence: Sequence) -> &Commit {
        &self.commits[sequence.saturating_sub(self.first_sequence) as usize]
    }

    pub fn append_commit(&mut self, commit: Commit) {
        if commit.is_rewind {
            self.rewind_sequences.push(self.first_sequence + self.commits.len() as u64);
        }
        self.commits.push_back(commit);
    }

    /// Returns the retained rewinds in `(after, through]`.
    pub fn list_rewinds(&self, after: Sequence, through: Sequence) -> impl Iterator<Item = (Sequence, &Commit)> {
        let start = self.rewind_sequences.partition_point(|&sequence| sequence < self.first_sequence.max(after + 1));
        let sequences = self.rewind_sequences[start..].iter().take_while(move |&&sequence| sequence <= through);
        sequences.map(|&sequence| (sequence, self.get_commit(sequence)))
    }

    /// Sets the version of the oldest unacknowledged commit. `version` must not be below the previous one.
    pub fn acknowledge_commit(&mut self, version: Version, time_us: u64) -> Commit {
        self.acknowledged_sequence += 1;
        let commit = &mut self.commits[(self.acknowledged_sequence - self.first_sequence) as usize];
        (commit.version, commit.ack_time_us) = (version, time_us);
        *commit
    }

    /// Drops the commits that were superseded more than the retention period before `time_us`.
    pub fn drop_expired_commits(&mut self, time_us: u64) {
        while self.first_sequence < self.acknowledged_sequence && self.commits[1].ack_time_us + RETENTION_US < time_us {
            self.commits.pop_front();
            self.first_sequence += 1;
        }
    }

    /// Returns the last commit that the database at `version` contains. Every such commit must be acknowledged.
    ///
    /// Returns `None` if `version` precedes the end of the bulk load or the retention period, or is ambiguous.
    pub fn resolve_version(&self, version: Version) -> Option<Sequence> {
        if self.ambiguous_ranges.iter().any(|range| range.contains(&version)) {
            return None;
        }
        let index = self.commits.partition_point(|commit| commit.version <= version).checked_sub(1)?;
        Some(self.first_sequence + index as u64)
    }

    /// Returns the last acknowledged commit that survives `fork`, or `None` if it is not retained.
    ///
    /// An earlier rewind is a commit at its own fork position, so it hides the commits that it discarded.
    pub fn find_surviving_commit(&self, fork: Version) -> Option<Sequence> {
        let index = self.commits.iter().rposition(|commit| commit.version.position <= fork.position)?;
        Some(self.first_sequence + index as u64)
    }

    /// Records that the unacknowledged commits may have been visible before `fork`, at unknown versions.
    pub fn mark_ambiguous_versions(&mut self, fork: Version) {
        if self.has_unacknowledged_commits() {
            let Version { timeline, position } = self.get_acknowledged_version();
            let first_version = Version::new(timeline, position.saturating_add(1));
            self.ambiguous_ranges.push(first_version..=Version::new(fork.timeline - 1, u64::MAX));
        }
    }
}
