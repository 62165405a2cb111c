//! The file that keeps the checksums of the writers' application directories across restarts.

use serde::{Deserialize, Serialize};

use super::frame::{FILE_SEED, decode_frame, encode_frame};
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
    let bytes = file_system.read_file(DIRECTORY_CHECKSUMS_FILE_NAME, 0, u64::MAX);
    let bytes = bytes.map_err(LogError::wrap_io("read", DIRECTORY_CHECKSUMS_FILE_NAME));
    match bytes.and_then(|bytes| decode_frame(DIRECTORY_CHECKSUMS_FILE_NAME, &bytes, 0, FILE_SEED)) {
        Err(error) if error.is_data_loss() => Ok(Vec::new()),
        result => Ok(result?.0),
    }
}

/// Only logs a failure, since no commit depends on the file.
pub fn write_directory_checksums(file_system: &dyn FileSystem, checksums: &[DirectoryChecksum]) {
    if let Err(error) = file_system.write_file(DIRECTORY_CHECKSUMS_FILE_NAME, &[&encode_frame(&checksums)]) {
        tracing::warn!(%error, "cannot write {DIRECTORY_CHECKSUMS_FILE_NAME}");
    }
}
