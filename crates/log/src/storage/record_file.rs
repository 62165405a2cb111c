//! Record files: the applied Raft entries, from which a restarted server restores the records that it had in memory.
//!
//! A checkpoint is rewritten by every flush, so it holds only the newest entries. Each flush therefore also writes the
//! entries that were applied since the previous one, to a file whose number is the index of the last of them.
//!
//! The files only spare lagging readers and peers a reload. No state depends on them, so a missing or corrupt one just
//! ends the restored records, also on a single server.

use super::checkpoint::{format_file_name, list_numbered_files, remove_files};
use super::frame::{decode_frame, encode_frame_into};
use crate::consensus::{EntryRange, RecordLog};
use crate::{FileSystem, LogConfig, LogError, LogMetrics};

pub const RECORD_FILE_PREFIX: &str = "records-";

/// Writes nothing if `range` is empty. The frame is seeded with `salt`, so it is invalid in another directory.
pub fn write_record_file(file_system: &dyn FileSystem, range: &EntryRange, salt: u64) -> Result<(), LogError> {
    if range.entries.is_empty() {
        return Ok(());
    }
    let name = format_file_name(RECORD_FILE_PREFIX, range.base_id.index + range.entries.len() as u64);
    let mut frame = Vec::new();
    encode_frame_into(range, salt, &mut frame);
    file_system.write_file(&name, &[&frame]).map_err(LogError::wrap_io("write", &name))
}

pub fn remove_trimmed_record_files(file_system: &dyn FileSystem, trimmed_entry_index: u64) -> Result<(), LogError> {
    remove_files(file_system, RECORD_FILE_PREFIX, |last_index| last_index <= trimmed_entry_index)
}

fn read_record_file(file_system: &dyn FileSystem, name: &str, salt: u64) -> Result<EntryRange, LogError> {
    let bytes = file_system.read_file(name, 0, u64::MAX).map_err(LogError::wrap_io("read", name))?;
    Ok(decode_frame(name, &bytes, 0, salt)?.0)
}

/// Extends the `log` of a checkpoint backwards, and removes the files that do not adjoin it. Returns the index of the
/// last entry in the remaining files, or 0.
pub fn restore_records(
    file_system: &dyn FileSystem,
    log: &mut RecordLog,
    salt: u64,
    config: &LogConfig,
    metrics: &LogMetrics,
) -> Result<u64, LogError> {
    let (applied_index, mut used_numbers) = (log.get_applied_id().index, Vec::new());
    let files = list_numbered_files(file_system, RECORD_FILE_PREFIX)?;
    // A later file belongs to a flush that did not replace the checkpoint.
    for (last_index, name) in files.into_iter().rev().filter(|(last_index, _)| *last_index <= applied_index) {
        let range = match read_record_file(file_system, &name, salt) {
            Err(error) if error.is_data_loss() => {
                tracing::error!(%error, "discarding the records up to entry {last_index}; no rows are lost");
                metrics.corruptions.inc();
                break;
            }
            result => result?,
        };
        if !log.prepend_entries(range, config.record_bytes_max) {
            break;
        }
        used_numbers.push(last_index);
    }
    remove_files(file_system, RECORD_FILE_PREFIX, |number| !used_numbers.contains(&number))?;
    Ok(used_numbers.first().copied().unwrap_or(0))
}
