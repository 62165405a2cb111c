//! Temporary files of one load or merge. They are removed once their job has ended, and at a start.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::checkpoint::{format_file_name, remove_files};
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogError};

pub const SCRATCH_FILE_PREFIX: &str = "scratch-";
/// The low bits of a file's number are its index in its `ScratchSpace`.
const FILE_INDEX_BITS: u32 = 24;

pub struct ScratchSpace {
    number: u64,
    has_files: AtomicBool,
}

impl ScratchSpace {
    pub fn format_file_name(&self, file_index: usize) -> String {
        format_file_name(SCRATCH_FILE_PREFIX, self.number << FILE_INDEX_BITS | file_index as u64)
    }

    pub fn write_file(&self, file_system: &dyn FileSystem, file_index: usize, bytes: &[u8]) -> Result<(), LogError> {
        self.has_files.store(true, Ordering::Relaxed);
        let name = self.format_file_name(file_index);
        file_system.write_file(&name, &[bytes]).map_err(LogError::wrap_io("write", &name))
    }
}

#[derive(Default)]
pub struct ScratchSpaces {
    spaces: Vec<Arc<ScratchSpace>>,
    created_count: u64,
}

impl ScratchSpaces {
    pub fn create_space(&mut self) -> Arc<ScratchSpace> {
        self.created_count += 1;
        let space = Arc::new(ScratchSpace { number: self.created_count, has_files: AtomicBool::new(false) });
        self.spaces.push(space.clone());
        space
    }

    /// Removes the files of the spaces that no job holds any longer.
    pub fn remove_unused_spaces(&mut self, disk: &dyn Disk) {
        let unused_spaces = self.spaces.extract_if(.., |space| Arc::get_mut(space).is_some());
        for space in unused_spaces.filter(|space| space.has_files.load(Ordering::Relaxed)) {
            JobHandle::submit(disk, Lane::Maintenance, move |file_system| {
                let is_own_file = |number| number >> FILE_INDEX_BITS == space.number;
                if let Err(error) = remove_files(file_system, SCRATCH_FILE_PREFIX, is_own_file) {
                    tracing::warn!(%error, "cannot remove temporary files; the next start tries again");
                }
            });
        }
    }
}
