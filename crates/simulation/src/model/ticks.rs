//! The times that a writer commits. The model accepts any that do not precede their commits, and decrease only by over 2 s.

use std::collections::VecDeque;

use livejoin_data::{ChangeReader, Row, decode_clock_row};
use livejoin_progress::Version;
use livejoin_protocol::record::Part;

use super::History;
use super::history::{Commit, CommitId};

/// A change of the clock.
#[derive(Clone, Copy)]
pub struct Tick {
    position: u64,
    unix_time_us: Option<i64>,
}

/// Returns the changes in a part of the clock's stream.
pub(super) fn decode_ticks(part: &Part) -> Vec<Tick> {
    let ticks = ChangeReader::new(&part.changes).map(|change| {
        let time = change.row.and_then(|row| decode_clock_row(Row::new(row)));
        Tick { position: change.position, unix_time_us: time }
    });
    ticks.collect()
}

impl History {
    /// Adds a commit after `previous` for each of the first `ticks` up to `version`. Returns the last commit.
    pub(super) fn apply_ticks(
        &mut self,
        mut previous: CommitId,
        ticks: &mut VecDeque<Tick>,
        version: Version,
    ) -> CommitId {
        while let Some(Tick { position, unix_time_us }) = ticks.pop_front_if(|tick| tick.position <= version.position) {
            let Commit { database, upstream_commit, .. } = &self.commits[previous];
            let (mut database, upstream_commit) = (database.clone(), upstream_commit.clone());
            let previous_time = std::mem::replace(&mut database.unix_time_us, unix_time_us);
            assert!(
                previous_time
                    .zip(unix_time_us)
                    .is_none_or(|(previous, next)| !(1..1_999_000).contains(&(previous - next))),
                "time order: {unix_time_us:?} follows {previous_time:?} at {version}"
            );
            self.commits.push(Commit {
                version: Version::new(version.timeline, position),
                transaction_id: None,
                database,
                changes: Vec::new(),
                upstream_commit,
                previous: Some(previous),
            });
            previous = self.commits.len() - 1;
        }
        previous
    }
}
