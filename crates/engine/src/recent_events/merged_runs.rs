//! Merges the deltas of a view since a resume point, in steps of bounded work that all its resumes share.
//!
//! A step merges one *run* of consecutive deltas, and stores the result with the newest of them. Later steps skip that run. So
//! each delta is merged once, and a resume merges only the stored results and the deltas at both ends.

use livejoin_progress::Version;
use livejoin_protocol::change::merge_changes;
use livejoin_protocol::view::ResultChange;

use super::{EventChain, RecentEvent, RecentEvents};

/// The last merge of a resume reads at most this many times the bytes of a run.
const INPUT_BYTES_FACTOR: usize = 4;

pub(super) struct MergedRun {
    /// The entry before the run.
    previous: EventChain,
    /// That of its oldest delta.
    first_version: Version,
    previous_checksum: u64,
    change: ResultChange,
}

impl MergedRun {
    pub(super) fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.change.body.get_size_bytes()
    }
}

pub(crate) enum DeltaMerge {
    /// `change` leads from the result with `previous_checksum` to the newest one.
    Complete { previous_checksum: u64, change: ResultChange },
    /// The call has merged a run, and must be repeated.
    Unfinished,
    /// There is no delta, one may be missing, or their merge is too large.
    Unavailable,
}

/// Consecutive deltas that belong to no run.
struct OpenRun {
    newest_entry: EventChain,
    first_version: Version,
    /// The index of its newest delta among all collected changes.
    start_index: usize,
    byte_count: usize,
}

impl RecentEvents {
    /// Merges the deltas of `chain` above `version` into a change of at most `bytes_max`, which is also the size of a run.
    pub fn merge_deltas_after(&mut self, mut chain: EventChain, version: Version, bytes_max: usize) -> DeltaMerge {
        // Newest first.
        let mut changes: Vec<&ResultChange> = Vec::new();
        let (mut input_bytes, mut checksum, mut open_run) = (0, 0, None::<OpenRun>);
        while let Some(entry) = self.find_entry(chain).filter(|entry| entry.version > version) {
            let stored_run = entry.merged_run.as_ref().filter(|run| run.first_version > version);
            if let Some(run) = open_run.take_if(|run| run.byte_count >= bytes_max || stored_run.is_some())
                && changes.len() - run.start_index > 1
            {
                let change = merge_newest_first(&changes[run.start_index..]);
                let OpenRun { newest_entry, first_version, .. } = run;
                self.store_run(
                    newest_entry,
                    MergedRun { previous: chain, first_version, previous_checksum: checksum, change },
                );
                return DeltaMerge::Unfinished;
            }
            let (previous, change) = match (stored_run, &entry.event) {
                (Some(run), _) => (run.previous, Some((run.previous_checksum, &run.change))),
                (None, Some(RecentEvent::Delta { previous_checksum, change, .. })) => {
                    let (first_version, start_index) = (entry.version, changes.len());
                    let run = open_run.get_or_insert(OpenRun {
                        newest_entry: chain,
                        first_version,
                        start_index,
                        byte_count: 0,
                    });
                    run.first_version = first_version;
                    run.byte_count += count_input_bytes(change);
                    (entry.previous, Some((*previous_checksum, change)))
                }
                (None, Some(RecentEvent::Skipped { .. } | RecentEvent::Emptied)) => (entry.previous, None),
                (None, None) => return DeltaMerge::Unavailable,
            };
            if let Some((previous_checksum, change)) = change {
                input_bytes += count_input_bytes(change);
                if change.body.get_expanded_bytes() > bytes_max || input_bytes > INPUT_BYTES_FACTOR * bytes_max {
                    return DeltaMerge::Unavailable;
                }
                checksum = previous_checksum;
                changes.push(change);
            }
            chain = previous;
        }
        if changes.is_empty() || (self.find_entry(chain).is_none() && self.evicted_version > version) {
            return DeltaMerge::Unavailable;
        }
        match merge_newest_first(&changes) {
            change if change.body.get_expanded_bytes() > bytes_max => DeltaMerge::Unavailable,
            change => DeltaMerge::Complete { previous_checksum: checksum, change },
        }
    }

    /// The next event evicts entries if this exceeds the buffer's size.
    fn store_run(&mut self, newest_entry: EventChain, run: MergedRun) {
        let entry = &mut self.entries[(newest_entry.0 - self.evicted_count - 1) as usize];
        self.size_bytes -= entry.get_size_bytes();
        entry.merged_run = Some(Box::new(run));
        self.size_bytes += entry.get_size_bytes();
    }
}

/// An empty change counts too, so that the bytes bound the number of changes.
fn count_input_bytes(change: &ResultChange) -> usize {
    1 + change.body.get_expanded_bytes()
}

fn merge_newest_first(changes: &[&ResultChange]) -> ResultChange {
    let body = merge_changes(changes.iter().rev().copied()).expect("the engine has encoded the changes");
    ResultChange { body, ..*changes[0] }
}
