//! The conditions under which a log server refuses to start or stops.

use std::io;

use livejoin_protocol::record::RecordPoint;
use livejoin_protocol::replication::ServerLayout;

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error("cannot {operation} {file_name}: {cause}")]
    Io { operation: &'static str, file_name: String, cause: io::Error },
    #[error("{file_name} is corrupt at offset {offset}")]
    Corrupt { file_name: String, offset: u64 },
    #[error("{file_name} is missing")]
    MissingFile { file_name: String },
    #[error("{cause}; a rebuild from the other log servers needs {required_bytes} free bytes, but has {free_bytes}")]
    NoSpaceToRebuild { cause: Box<LogError>, required_bytes: u64, free_bytes: u64 },
    #[error("{file_name} has format version {actual}, but this program reads versions up to {expected}")]
    UnsupportedFormat { file_name: String, actual: u32, expected: u32 },
    #[error("the data directory belongs to {stored:?}, but the options give {configured:?}")]
    LayoutMismatch { stored: ServerLayout, configured: ServerLayout },
    #[error("the data directory belongs to another log than that of the other log servers")]
    ForeignLog,
    #[error("another process has started with server index {server_index}; stop the one that was replaced")]
    Superseded { server_index: usize },
    #[error("{cause}; acknowledged commits may be lost: restore the file, or start once with --accept-data-loss")]
    JournalLoss { cause: Box<LogError> },
    #[error("this server has applied records whose loss the voters have accepted")]
    LostRecords,
    #[error("a committed record follows {previous:?}, but this server has applied {head:?}")]
    BrokenChain { previous: RecordPoint, head: RecordPoint },
    #[error("entry {entry_index} of the replicated log cannot be decoded")]
    MalformedEntry { entry_index: u64 },
}

impl LogError {
    /// Returns a function for `map_err` that adds the operation and the file to an I/O error.
    pub(crate) fn wrap_io(operation: &'static str, file_name: &str) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::NotFound if operation == "read" => Self::MissingFile { file_name: file_name.to_owned() },
            _ => Self::Io { operation, file_name: file_name.to_owned(), cause },
        }
    }

    /// Returns whether stored data is lost, so that a peer's copy can replace it.
    pub(crate) fn is_data_loss(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::MissingFile { .. })
    }
}
