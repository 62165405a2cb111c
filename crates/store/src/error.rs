use std::io;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the block at offset {offset} of {file_name} is corrupt")]
    Corrupt { file_name: String, offset: u64 },
    #[error("cannot read {file_name}: {source}")]
    Read { file_name: String, source: io::Error },
    /// The store retries the write, so no event carries this error.
    #[error("cannot write {file_name}: {source}")]
    Write { file_name: String, source: io::Error },
    /// The store repeats the read in a job, so no event carries this error.
    #[error("the read needs a job")]
    NotCached,
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;
