//! The free space of the disk. Each journal write measures it, and so does a periodic probe while it is low.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use super::journal::remove_spare_file;
use super::record_file::remove_trimmed_record_files;
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogError};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct DiskSpace {
    pub free_bytes: u64,
    probe: Option<JobHandle<Result<u64, LogError>>>,
    next_probe_at: Option<Instant>,
    /// Whether a data file has been written or removed since the last completed probe started.
    has_changed: bool,
}

pub fn measure_free_bytes(file_system: &dyn FileSystem) -> Result<u64, LogError> {
    file_system.get_free_bytes().map_err(LogError::wrap_io("stat", "the data directory"))
}

/// Returns `None` if the write of a new file has failed for lack of space and has left no file. A file that exists
/// indicates a failed sync of the directory, which must stop the server.
pub fn tolerate_full_disk<T>(file_system: &dyn FileSystem, result: Result<T, LogError>) -> Result<Option<T>, LogError> {
    match result {
        Err(LogError::Io { file_name, cause, .. })
            if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
                && file_system.get_file_bytes(&file_name).is_err_and(|error| error.kind() == ErrorKind::NotFound) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl DiskSpace {
    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// Notes that a job has written a data file, or that the removal of one is submitted.
    pub fn mark_changed(&mut self) {
        self.has_changed = true;
        self.next_probe_at = None;
    }

    /// Returns whether a probe has measured the effect of every `mark_changed`.
    pub fn is_measured(&self) -> bool {
        !self.has_changed
    }

    /// Returns whether a probe has just measured the effect of a change.
    pub fn finish_probe(&mut self) -> Result<bool, LogError> {
        let Some(free_bytes) = JobHandle::take_result(&mut self.probe).transpose()? else { return Ok(false) };
        self.free_bytes = free_bytes;
        Ok(std::mem::replace(&mut self.has_changed, self.next_probe_at.is_none()))
    }

    /// Removes the spare journal file and the record files up to `trimmed_entry_index`, and measures again,
    /// unless that was done within `PROBE_INTERVAL`.
    pub fn start_probe(&mut self, disk: &dyn Disk, trimmed_entry_index: u64, now: Instant) {
        if self.probe.is_none() && self.next_probe_at.is_none_or(|time| time <= now) {
            self.next_probe_at = Some(now + PROBE_INTERVAL);
            self.probe = Some(JobHandle::submit(disk, Lane::Maintenance, move |file_system| {
                remove_spare_file(file_system)?;
                remove_trimmed_record_files(file_system, trimmed_entry_index)?;
                measure_free_bytes(file_system)
            }));
        }
    }
}
