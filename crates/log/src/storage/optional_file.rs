//! Files of one frame on which no commit depends.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::frame::{FILE_SEED, decode_frame, encode_frame};
use crate::{FileSystem, LogError};

/// Returns the default if the file is missing or corrupt.
pub fn read_optional_file<T: DeserializeOwned + Default>(
    file_system: &dyn FileSystem,
    file_name: &str,
) -> Result<T, LogError> {
    let bytes = file_system.read_file(file_name, 0, u64::MAX).map_err(LogError::wrap_io("read", file_name));
    match bytes.and_then(|bytes| decode_frame(file_name, &bytes, 0, FILE_SEED)) {
        Err(error) if error.is_data_loss() => Ok(T::default()),
        result => Ok(result?.0),
    }
}

/// Only logs a failure.
pub fn write_optional_file(file_system: &dyn FileSystem, file_name: &str, value: &impl Serialize) {
    if let Err(error) = file_system.write_file(file_name, &[&encode_frame(value)]) {
        tracing::warn!(%error, "cannot write {file_name}");
    }
}
