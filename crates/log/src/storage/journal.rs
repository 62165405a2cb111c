//! The write-ahead journal: every change of durable state, for all shards and for Raft, in one sequence.
//!
//! One write is in flight at a time. It appends one frame with all events queued so far, and calls fsync once.
//!
//! A new file is normally a recycled one. Overwriting its blocks changes no file system metadata, which halves the time
//! of an fsync. The end of a file is therefore not the end of its frames: `Event::FileEnded` marks that.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_progress::EpochHistory;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{PartId, RecordPoint};
use livejoin_protocol::replication::{Gap, LogEntry, VoterRegistry};
use serde::{Deserialize, Serialize};

use super::checkpoint::{format_file_name, list_numbered_files};
use super::format_2::ShardGap;
use super::frame::encode_frame_into;
use super::parts::count_part_bytes;
use super::space::measure_free_bytes;
use super::watermark::{JournalPosition, Watermark};
use crate::consensus::{CleanStop, EntryRange, StateSnapshot, Vote};
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogConfig, LogError, LogMetrics};

pub const JOURNAL_FILE_PREFIX: &str = "journal-";
const SPARE_FILE_NAME: &str = "spare-journal";

/// The buffer of a larger frame is freed after its write.
const RETAINED_FRAME_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    Vote(Vote),
    /// Replaces the entries from `first_index` on, and stores their inline parts.
    Entries {
        first_index: u64,
        entries: Vec<LogEntry>,
    },
    Snapshot(Box<StateSnapshot>),
    /// The entries up to this index are committed and were applied before the next event.
    Applied(u64),
    Parts(Vec<(PartId, Bytes)>),
    /// This and the next occur only in format version 2.
    ShardGapOpened(ShardGap),
    ShardGapClosed(ShardGap),
    FilesChanged {
        added: Option<u64>,
        removed: Vec<u64>,
    },
    /// The next event is in the next file.
    FileEnded,
    /// The last entries that the preceding `Snapshot` covers, for the replicas that have yet to apply them.
    SkippedEntries(EntryRange),
    GapOpened(Gap),
    GapClosed(Gap),
    /// Completes the state of the preceding `Snapshot`.
    Epochs(EpochHistory),
    /// Parts as a writer has sent them.
    PartBatch(PartBatch),
    Format3Registry(super::format_3::VoterRegistry),
    /// The last event of a process.
    Stopped(CleanStop),
    /// Deletes all pending parts, which no record can name any longer.
    PendingPartsAbandoned,
    Registry(VoterRegistry),
    RetentionProgress(RetentionProgress),
}

/// The state of the server's `Retention`, relative to the time of the event.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionProgress {
    /// Applied records above the horizon, oldest first, each with a lower bound of its age.
    pub ages: Vec<(RecordPoint, Duration)>,
    /// The index of each held record, with the remaining duration of the hold.
    pub holds: Vec<(u64, Duration)>,
}

pub fn format_journal_file_name(number: u64) -> String {
    format_file_name(JOURNAL_FILE_PREFIX, number)
}

/// Returns the seed of the frames in file `number`.
pub fn compute_journal_seed(salt: u64, number: u64) -> u64 {
    salt.wrapping_add(number)
}

/// Removes the files below `first_number`, and keeps the last of them for reuse.
pub fn recycle_journal_files(file_system: &dyn FileSystem, first_number: u64) -> Result<(), LogError> {
    let files = list_numbered_files(file_system, JOURNAL_FILE_PREFIX)?;
    let mut obsolete_files = files.iter().filter(|(number, _)| *number < first_number);
    obsolete_files.try_for_each(|(_, name)| {
        file_system.rename_file(name, SPARE_FILE_NAME).map_err(LogError::wrap_io("rename", name))
    })
}

pub fn remove_spare_file(file_system: &dyn FileSystem) -> Result<(), LogError> {
    match file_system.remove_file(SPARE_FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(LogError::wrap_io("remove", SPARE_FILE_NAME)),
    }
}

fn write_frame(file_system: &dyn FileSystem, name: &str, offset: usize, frame: &[u8]) -> io::Result<()> {
    if offset == 0
        && let Err(error) = file_system.rename_file(SPARE_FILE_NAME, name)
        && error.kind() != io::ErrorKind::NotFound
    {
        return Err(error);
    }
    file_system.write_range(name, offset as u64, frame)
}

/// Counts the events since the start of the process. An event is durable once the journal's durable sequence is at
/// or above its own.
pub type Sequence = u64;

pub struct Journal {
    pub salt: u64,
    file_number: u64,
    /// The end of the durable frames in that file.
    file_offset: usize,
    watermark: Watermark,
    /// Whether the watermark follows every frame, or only the first of each file.
    marks_every_frame: bool,
    frame: Vec<u8>,
    /// The bytes written since the last checkpoint.
    pub written_bytes: usize,
    /// The bytes of the parts and entries in `queued_events`.
    pub queued_bytes: usize,
    queued_events: Vec<Event>,
    pub queued_sequence: Sequence,
    /// The last event that needs a write of its own.
    urgent_sequence: Sequence,
    pub durable_sequence: Sequence,
    write: Option<JobHandle<Result<CompletedWrite, LogError>>>,
    /// Present while a write is in flight.
    write_started_at: Option<Instant>,
    last_write_duration: Duration,
}

struct CompletedWrite {
    sequence: Sequence,
    file_number: u64,
    frame: Vec<u8>,
    watermark: Watermark,
    free_bytes: u64,
}

impl Journal {
    pub fn new(
        salt: u64,
        end: JournalPosition,
        watermark: Watermark,
        written_bytes: usize,
        config: &LogConfig,
    ) -> Self {
        let queued_events = Vec::new();
        Self {
            salt,
            file_number: end.file_number,
            file_offset: end.offset,
            watermark,
            marks_every_frame: !config.has_peers(),
            frame: Vec::new(),
            written_bytes,
            queued_bytes: 0,
            queued_events,
            queued_sequence: 0,
            urgent_sequence: 0,
            durable_sequence: 0,
            write: None,
            write_started_at: None,
            last_write_duration: Duration::ZERO,
        }
    }

    pub fn append_event(&mut self, event: Event) {
        self.append_deferred_event(event);
        self.request_write();
    }

    /// Makes all queued events durable soon.
    pub fn request_write(&mut self) {
        self.urgent_sequence = self.queued_sequence;
    }

    /// Queues `event` for the next write, and causes none.
    pub fn append_deferred_event(&mut self, event: Event) {
        self.queued_bytes += match &event {
            Event::Parts(parts) => count_part_bytes(parts.iter().map(|(_, changes)| changes)),
            Event::PartBatch(batch) => batch.get_byte_count(),
            Event::Entries { entries, .. } => entries.iter().map(|entry| entry.command.len()).sum(),
            _ => 0,
        };
        self.queued_events.push(event);
        self.queued_sequence += 1;
    }

    /// Queues `Event::Applied` for the next write. It causes none, since Raft can learn the commit index again.
    pub fn note_applied_index(&mut self, entry_index: u64) {
        self.queued_events.push(Event::Applied(entry_index));
    }

    /// Returns the disk's free bytes if a write has completed.
    pub fn finish_write(&mut self, now: Instant, metrics: &LogMetrics) -> Result<Option<u64>, LogError> {
        let Some(write) = JobHandle::take_result(&mut self.write).transpose()? else { return Ok(None) };
        self.durable_sequence = write.sequence;
        self.watermark = write.watermark;
        if write.file_number == self.file_number {
            self.written_bytes += write.frame.len();
            self.file_offset += write.frame.len();
        }
        metrics.journal_written_bytes.inc_by(write.frame.len() as u64);
        self.frame = Some(write.frame).filter(|it| it.capacity() <= RETAINED_FRAME_BYTES_MAX).unwrap_or_default();
        self.last_write_duration = now - self.write_started_at.take().expect("the write was in flight");
        metrics.journal_write_seconds.observe(self.last_write_duration.as_secs_f64());
        Ok(Some(write.free_bytes))
    }

    /// Returns the duration of the last write, or that of the write in flight once it is longer.
    pub fn get_write_delay(&self, now: Instant) -> Duration {
        self.get_running_write_duration(now).max(self.last_write_duration)
    }

    /// Returns zero if no write is in flight.
    pub fn get_running_write_duration(&self, now: Instant) -> Duration {
        self.write_started_at.map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns whether a write is needed or in flight for an event that was not deferred.
    pub fn has_urgent_events(&self) -> bool {
        self.durable_sequence < self.urgent_sequence
    }

    /// Returns whether a write is needed and none is in flight.
    pub fn is_write_due(&self) -> bool {
        self.write.is_none() && self.has_urgent_events()
    }

    /// Requires `is_write_due`.
    pub fn start_write(&mut self, disk: &dyn Disk, now: Instant) {
        let (events, mut frame) = (std::mem::take(&mut self.queued_events), std::mem::take(&mut self.frame));
        let (sequence, file_number, offset) = (self.queued_sequence, self.file_number, self.file_offset);
        let (salt, mut watermark) = (self.salt, self.watermark);
        let seed = compute_journal_seed(salt, file_number);
        let is_marked = self.marks_every_frame || watermark.position <= JournalPosition { file_number, offset: 0 };
        self.queued_bytes = 0;
        self.write_started_at = Some(now);
        self.write = Some(JobHandle::submit(disk, Lane::Journal, move |file_system| {
            let name = format_journal_file_name(file_number);
            encode_frame_into(&events, seed, &mut frame);
            write_frame(file_system, &name, offset, &frame).map_err(LogError::wrap_io("append to", &name))?;
            if is_marked {
                let end = JournalPosition { file_number, offset: offset + frame.len() };
                watermark = watermark.write_successor(file_system, end, salt)?;
            }
            Ok(CompletedWrite { sequence, file_number, frame, watermark, free_bytes: measure_free_bytes(file_system)? })
        }));
    }

    /// As `start_write`, and directs later writes to a new file. Returns its number.
    pub fn start_last_write(&mut self, disk: &dyn Disk, now: Instant) -> u64 {
        self.queued_events.push(Event::FileEnded);
        self.start_write(disk, now);
        (self.file_number, self.file_offset, self.written_bytes) = (self.file_number + 1, 0, 0);
        self.file_number
    }
}
