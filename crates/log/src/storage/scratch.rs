//! Temporary files of one load or merge. They are removed once they have been read or their job has ended, and at a start.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::checkpoint::{format_file_name, remove_files};
use super::space::{measure_free_bytes, tolerate_full_disk};
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogError};

pub const SCRATCH_FILE_PREFIX: &str = "scratch-";
/// The low bits of a file's number are its index in its `ScratchSpace`.
const FILE_INDEX_BITS: u32 = 24;

pub struct ScratchSpace {
    number: u64,
    /// The size of its files.
    used_bytes: AtomicU64,
    /// The free disk space that its files must leave.
    reserved_bytes: u64,
}

impl ScratchSpace {
    pub fn format_file_name(&self, file_index: usize) -> String {
        format_file_name(SCRATCH_FILE_PREFIX, self.number << FILE_INDEX_BITS | file_index as u64)
    }

    /// Returns whether its files, with another of `file_bytes`, take at most half of the space beyond `reserved_bytes`.
    /// The other half remains for commits and concurrent jobs.
    fn has_capacity(&self, file_system: &dyn FileSystem, file_bytes: u64) -> Result<bool, LogError> {
        let remaining_bytes = measure_free_bytes(file_system)?.saturating_sub(self.reserved_bytes + file_bytes);
        Ok(self.used_bytes.load(Ordering::Relaxed) + file_bytes <= remaining_bytes)
    }

    fn has_files(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) > 0
    }

    pub fn remove_files(&self, file_system: &dyn FileSystem) -> Result<(), LogError> {
        if self.has_files() {
            remove_files(file_system, SCRATCH_FILE_PREFIX, |number| number >> FILE_INDEX_BITS == self.number)?;
            self.used_bytes.store(0, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether the file fitted. Another writer can take the space between the check and the write.
    pub fn write_file(&self, file_system: &dyn FileSystem, file_index: usize, bytes: &[u8]) -> Result<bool, LogError> {
        if !self.has_capacity(file_system, bytes.len() as u64)? {
            return Ok(false);
        }
        self.used_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let name = self.format_file_name(file_index);
        let result = file_system.write_file(&name, &[bytes]).map_err(LogError::wrap_io("write", &name));
        Ok(tolerate_full_disk(file_system, result)?.is_some())
    }
}

#[derive(Default)]
pub struct ScratchSpaces {
    spaces: Vec<Arc<ScratchSpace>>,
    created_count: u64,
}

impl ScratchSpaces {
    pub fn create_space(&mut self, reserved_bytes: u64) -> Arc<ScratchSpace> {
        self.created_count += 1;
        let space =
            Arc::new(ScratchSpace { number: self.created_count, used_bytes: AtomicU64::new(0), reserved_bytes });
        self.spaces.push(space.clone());
        space
    }

    /// Removes the files of the spaces that no job holds any longer.
    pub fn remove_unused_spaces(&mut self, disk: &dyn Disk) {
        let unused_spaces = self.spaces.extract_if(.., |space| Arc::get_mut(space).is_some());
        for space in unused_spaces.filter(|space| space.has_files()) {
            JobHandle::submit(disk, Lane::Maintenance, move |file_system| {
                if let Err(error) = space.remove_files(file_system) {
                    tracing::warn!(%error, "cannot remove temporary files; the next start tries again");
                }
            });
        }
    }
}
