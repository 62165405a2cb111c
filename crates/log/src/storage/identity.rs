//! The file that says which log a directory belongs to if its checkpoint cannot.

use livejoin_protocol::record::LogId;
use livejoin_protocol::replication::ServerLayout;
use serde::{Deserialize, Serialize};

use super::frame::{FILE_SEED, decode_frame, encode_frame};
use crate::{FileSystem, LogError};

const IDENTITY_FILE_NAME: &str = "identity";

/// Invariant: all files of the directory belong to this log, the quarantined ones included.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub layout: ServerLayout,
    pub log_id: LogId,
}

impl Identity {
    /// Returns `None` if the file is missing or corrupt.
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Option<Self>, LogError> {
        let bytes = file_system.read_file(IDENTITY_FILE_NAME, 0, u64::MAX);
        let bytes = bytes.map_err(LogError::wrap_io("read", IDENTITY_FILE_NAME));
        match bytes.and_then(|bytes| decode_frame(IDENTITY_FILE_NAME, &bytes, 0, FILE_SEED)) {
            Err(error) if error.is_data_loss() => Ok(None),
            result => Ok(Some(result?.0)),
        }
    }

    pub fn write_file(self, file_system: &dyn FileSystem) -> Result<(), LogError> {
        let result = file_system.write_file(IDENTITY_FILE_NAME, &[&encode_frame(&self)]);
        result.map_err(LogError::wrap_io("write", IDENTITY_FILE_NAME))
    }
}
