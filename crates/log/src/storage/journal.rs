//! The write-ahead journal: every change of durable state, for all shards and for Raft, in one sequence.
//!
//! One write is in flight at a time. It appends one frame with all events queued so far, and calls fsync once.

use std::time::Instant;

use bytes::Bytes;
use livejoin_protocol::record::PartId;
use livejoin_protocol::replication::{Gap, LogEntry};
use serde::{Deserialize, Serialize};

use super::frame::encode_frame;
use super::parts::count_part_bytes;
use crate::consensus::{StateSnapshot, Vote};
use crate::disk::JobHandle;
use crate::{Disk, Lane, LogError, LogMetrics};

pub const JOURNAL_FILE_PREFIX: &str = "journal-";

#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    Vote(Vote),
    /// Replaces the entries from `first_index` on.
    Entries {
        first_index: u64,
        entries: Vec<LogEntry>,
    },
    Snapshot(Box<StateSnapshot>),
    /// The entries up to this index are committed and were applied before the next event.
    Applied(u64),
    Parts(Vec<(PartId, Bytes)>),
    GapOpened(Gap),
    GapClosed(Gap),
    FilesChanged {
        added: Option<u64>,
        removed: Vec<u64>,
    },
}

pub fn format_journal_file_name(number: u64) -> String {
    format!("{JOURNAL_FILE_PREFIX}{number:010}")
}

/// Counts the events since the start of the process. An event is durable once the journal's durable sequence is at
/// or above its own.
pub type Sequence = u64;

pub struct Journal {
    file_number: u64,
    /// The bytes written since the last checkpoint.
    pub written_bytes: usize,
    /// The bytes of the parts in `queued_events`.
    pub queued_bytes: usize,
    queued_events: Vec<Event>,
    /// The last event that needs a write of its own.
    pub queued_sequence: Sequence,
    pub durable_sequence: Sequence,
    write: Option<JobHandle<Result<CompletedWrite, LogError>>>,
}

struct CompletedWrite {
    sequence: Sequence,
    file_number: u64,
    byte_count: usize,
    started_at: Instant,
}

impl Journal {
    pub fn new(file_number: u64, written_bytes: usize) -> Self {
        let queued_events = Vec::new();
        Self {
            file_number,
            written_bytes,
            queued_bytes: 0,
            queued_events,
            queued_sequence: 0,
            durable_sequence: 0,
            write: None,
        }
    }

    pub fn append_event(&mut self, event: Event) {
        if let Event::Parts(parts) = &event {
            self.queued_bytes += count_part_bytes(parts.iter().map(|(_, changes)| changes));
        }
        self.queued_events.push(event);
        self.queued_sequence += 1;
    }

    /// Queues `Event::Applied` for the next write. It causes none, since Raft can learn the commit index again.
    pub fn note_applied_index(&mut self, entry_index: u64) {
        self.queued_events.push(Event::Applied(entry_index));
    }

    fn is_durable(&self) -> bool {
        self.durable_sequence == self.queued_sequence
    }

    pub fn finish_write(&mut self, now: Instant, metrics: &LogMetrics) -> Result<(), LogError> {
        if let Some(write) = JobHandle::take_result(&mut self.write).transpose()? {
            self.durable_sequence = write.sequence;
            self.written_bytes += if write.file_number == self.file_number { write.byte_count } else { 0 };
            metrics.journal_written_bytes.inc_by(write.byte_count as u64);
            metrics.journal_write_seconds.observe((now - write.started_at).as_secs_f64());
        }
        Ok(())
    }

    /// Starts a write if one is needed and none is in flight, and returns whether it did.
    pub fn start_write(&mut self, disk: &dyn Disk, now: Instant) -> bool {
        if self.write.is_some() || self.is_durable() {
            return false;
        }
        let events = std::mem::take(&mut self.queued_events);
        let (sequence, file_number) = (self.queued_sequence, self.file_number);
        self.queued_bytes = 0;
        self.write = Some(JobHandle::submit(disk, Lane::Journal, move |file_system| {
            let (name, frame) = (format_journal_file_name(file_number), encode_frame(&events));
            file_system.append_to_file(&name, &frame).map_err(LogError::wrap_io("append to", &name))?;
            Ok(CompletedWrite { sequence, file_number, byte_count: frame.len(), started_at: now })
        }));
        true
    }

    /// Directs later writes to a new file, and returns its number. No event may be queued.
    pub fn rotate_file(&mut self) -> u64 {
        assert!(self.queued_events.is_empty(), "the journal rotates only at the start of a write");
        (self.file_number, self.written_bytes) = (self.file_number + 1, 0);
        self.file_number
    }
}
