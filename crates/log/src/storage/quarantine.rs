//! Replaces a directory whose checkpoint is corrupt or missing by an empty one, without deleting a possible last copy.
//!
//! 1. The server starts empty in memory and writes nothing, until recovery has found the other voters intact.
//! 2. It renames its files to `quarantine-GENERATION-NAME`, writes an empty checkpoint, and copies the log from its peers.
//! 3. It removes the renamed files once it durably holds everything that was committed before its start. Unless
//!    the directory's `Identity` proves that they are of the same log, it renames them to `retained-*` and keeps them.
//!
//! What a replay discards of a damaged journal or data file is quarantined too, and waits for step 3.
//!
//! The old checkpoint is renamed first and the new one is written last, so a crash in step 2 leads to step 1 again.

use super::checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint, format_file_name, list_file_names, list_numbered_files};
use super::data_file::DATA_FILE_PREFIX;
use super::identity::Identity;
use super::journal::JOURNAL_FILE_PREFIX;
use super::record_file::RECORD_FILE_PREFIX;
use super::space::measure_free_bytes;
use super::watermark::Watermark;
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogError};

const QUARANTINE_PREFIX: &str = "quarantine-";
const RETAINED_PREFIX: &str = "retained-";
/// The files that are meaningless without their checkpoint.
const DEPENDENT_FILE_PREFIXES: [&str; 3] = [JOURNAL_FILE_PREFIX, DATA_FILE_PREFIX, RECORD_FILE_PREFIX];

#[derive(Default)]
pub enum Quarantine {
    #[default]
    Absent,
    /// Step 1, with the empty checkpoint.
    Pending(Box<Checkpoint>),
    Renaming(Option<JobHandle<Result<(), LogError>>>),
    /// Renamed files exist.
    Retained,
}

/// Returns the generation and name of each quarantined file. A directory that loses its checkpoint again before step 3
/// has several generations.
fn list_quarantined_files(file_system: &dyn FileSystem) -> Result<Vec<(u32, String)>, LogError> {
    let parse_name =
        |name: String| Some((name.strip_prefix(QUARANTINE_PREFIX)?.split_once('-')?.0.parse().ok()?, name));
    Ok(list_file_names(file_system)?.into_iter().filter_map(parse_name).collect())
}

fn list_dependent_files(file_system: &dyn FileSystem) -> Result<Vec<String>, LogError> {
    let mut names = Vec::new();
    for prefix in DEPENDENT_FILE_PREFIXES {
        names.extend(list_numbered_files(file_system, prefix)?.into_iter().map(|(_, name)| name));
    }
    Ok(names)
}

/// Returns whether a name such as `data-1`, which no log server writes, shows that this is the wrong directory.
fn has_foreign_file(file_system: &dyn FileSystem) -> Result<bool, LogError> {
    for prefix in DEPENDENT_FILE_PREFIXES {
        let files = list_numbered_files(file_system, prefix)?;
        if files.iter().any(|(number, name)| *name != format_file_name(prefix, *number)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether a directory without a checkpoint has never had one.
pub fn is_directory_new(file_system: &dyn FileSystem) -> Result<bool, LogError> {
    Ok(list_dependent_files(file_system)?.is_empty()
        && list_quarantined_files(file_system)?.is_empty()
        && !Watermark::has_advanced(file_system)?
        && Identity::read_file(file_system)?.is_none())
}

/// Quarantines files under names that no earlier generation has.
pub struct QuarantineGeneration(u64);

impl QuarantineGeneration {
    pub fn find_next(file_system: &dyn FileSystem) -> Result<Self, LogError> {
        let last_generation = list_quarantined_files(file_system)?.into_iter().map(|(generation, _)| generation).max();
        Ok(Self(u64::from(last_generation.unwrap_or(0)) + 1))
    }

    fn format_name(&self, name: &str) -> String {
        format!("{QUARANTINE_PREFIX}{}-{name}", self.0)
    }

    pub fn move_file(&self, file_system: &dyn FileSystem, name: &str) -> Result<(), LogError> {
        file_system.rename_file(name, &self.format_name(name)).map_err(LogError::wrap_io("rename", name))
    }

    /// Quarantines `bytes` as the content of file `name`, which stays.
    pub fn write_copy(&self, file_system: &dyn FileSystem, name: &str, bytes: &[u8]) -> Result<(), LogError> {
        let name = self.format_name(name);
        file_system.write_file(&name, &[bytes]).map_err(LogError::wrap_io("write", &name))
    }
}

fn rename_files(file_system: &dyn FileSystem) -> Result<(), LogError> {
    let generation = QuarantineGeneration::find_next(file_system)?;
    let checkpoint_name = list_file_names(file_system)?.into_iter().find(|name| name == CHECKPOINT_FILE_NAME);
    let mut names = checkpoint_name.into_iter().chain(list_dependent_files(file_system)?);
    names.try_for_each(|name| generation.move_file(file_system, &name))
}

/// Performs step 3. With a `retention_id`, which makes their new names unique, the files are kept.
pub fn release_quarantined_files(file_system: &dyn FileSystem, retention_id: Option<u64>) -> Result<(), LogError> {
    for (_, name) in list_quarantined_files(file_system)? {
        if let Some(id) = retention_id {
            let new_name = format!("{RETAINED_PREFIX}{id:016x}-{}", &name[QUARANTINE_PREFIX.len()..]);
            tracing::warn!("keeping {new_name}, which may hold data that the log lacks; remove it if it is not needed");
            file_system.rename_file(&name, &new_name).map_err(LogError::wrap_io("rename", &name))?;
        } else {
            tracing::info!("the data directory is rebuilt; removing {name}");
            file_system.remove_file(&name).map_err(LogError::wrap_io("remove", &name))?;
        }
    }
    Ok(())
}

impl Quarantine {
    /// Returns the state of a directory whose checkpoint is intact.
    pub fn read_state(file_system: &dyn FileSystem) -> Result<Self, LogError> {
        Ok(if list_quarantined_files(file_system)?.is_empty() { Self::Absent } else { Self::Retained })
    }

    /// Enters step 1 because of `cause`. Fails unless the disk has space for a second copy of the files.
    pub fn plan_rebuild(
        file_system: &dyn FileSystem,
        empty_checkpoint: Checkpoint,
        cause: LogError,
    ) -> Result<Self, LogError> {
        if has_foreign_file(file_system)? {
            return Err(cause);
        }
        let get_file_bytes = |name: &String| file_system.get_file_bytes(name).map_err(LogError::wrap_io("stat", name));
        let required_bytes = list_dependent_files(file_system)?.iter().map(get_file_bytes).sum::<Result<_, _>>()?;
        let free_bytes = measure_free_bytes(file_system)?;
        if free_bytes < required_bytes {
            return Err(LogError::NoSpaceToRebuild { cause: cause.into(), required_bytes, free_bytes });
        }
        tracing::error!(%cause, "the data directory will be rebuilt once every other voter reports an intact one");
        Ok(Self::Pending(empty_checkpoint.into()))
    }

    /// Returns whether the directory's checkpoint matches the state in memory.
    pub fn is_directory_writable(&self) -> bool {
        matches!(self, Self::Absent | Self::Retained)
    }

    pub fn is_rebuilding(&self) -> bool {
        !matches!(self, Self::Absent)
    }

    /// Starts step 2 if it is pending.
    pub(super) fn start_renaming(&mut self, disk: &dyn Disk) {
        *self = match std::mem::take(self) {
            Self::Pending(checkpoint) => {
                tracing::warn!("renaming the files to {QUARANTINE_PREFIX}* and copying the log from the other servers");
                Self::Renaming(Some(JobHandle::submit(disk, Lane::Maintenance, move |file_system| {
                    rename_files(file_system)?;
                    checkpoint.initialize_directory(file_system)
                })))
            }
            state => state,
        };
    }

    pub(super) fn finish_renaming(&mut self) -> Result<(), LogError> {
        if let Self::Renaming(job) = self
            && JobHandle::take_result(job).transpose()?.is_some()
        {
            *self = Self::Retained;
        }
        Ok(())
    }
}
