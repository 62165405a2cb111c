//! The file that keeps the checksums of the writers' application directories across restarts.

use serde::{Deserialize, Serialize};

use super::optional_file::{read_optional_file, write_optional_file};
use crate::{FileSystem, LogError};

const DIRECTORY_CHECKSUMS_FILE_NAME: &str = "directory-checksums";

/// The stored fields of a `WriterReport`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryChecksum {
    pub writer_name: String,
    pub checksum: u64,
    pub is_outdated: bool,
}

/// A missing or corrupt file counts as empty.
pub fn read_directory_checksums(file_system: &dyn FileSystem) -> Result<Vec<DirectoryChecksum>, LogError> {
    read_optional_file(file_system, DIRECTORY_CHECKSUMS_FILE_NAME)
}

/// Only logs a failure, since no commit depends on the file.
pub fn write_directory_checksums(file_system: &dyn FileSystem, checksums: &[DirectoryChecksum]) {
    write_optional_file(file_system, DIRECTORY_CHECKSUMS_FILE_NAME, &checksums);
}
