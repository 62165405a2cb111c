use livejoin_progress::Version;
use livejoin_protocol::change::DecodeError;

/// A message from a gateway that violates the client protocol.
#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error("malformed message: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("malformed message: {0}")]
    MalformedBinary(#[from] DecodeError),
    #[error("text is not UTF-8: {0}")]
    InvalidUtf8(#[from] std::str::Utf8Error),
    #[error("member `{0}` is missing")]
    MissingMember(&'static str),
    #[error("`update` at {version} follows {previous} on the same connection")]
    UpdateNotIncreasing { version: Version, previous: Version },
    #[error("`subscribed` at {version} on a connection at {previous}")]
    SubscribedAtOtherVersion { version: Version, previous: Version },
    #[error("subscription {0} was never requested")]
    UnknownSubscription(u32),
    #[error("subscription {0} is listed twice in one message")]
    DuplicateResult(u32),
    #[error("subscription {0} is listed in an `update` before its `subscribed`")]
    UpdateBeforeSubscribed(u32),
    #[error("subscription {0} is listed in a second `subscribed`")]
    RepeatedSubscribed(u32),
    #[error("resume from {resume_version} was answered at {version}, which is lower, or equal with row changes")]
    ResumeNotIncreasing { resume_version: Version, version: Version },
    #[error("the answer to a resume needs exactly one of `resumed` and `reset`, and a first result neither")]
    InvalidResumeFlags,
    #[error("a row key appears twice in one result")]
    DuplicateKey,
    #[error("inserted row key {0:?} is already held")]
    KeyAlreadyHeld(String),
    #[error("changed row key {0:?} is not held")]
    KeyNotHeld(String),
    #[error("inserted row key {0:?} of an ordered result has no index")]
    MissingIndex(String),
    #[error("index {index} is repeated or exceeds the row count {row_count}")]
    InvalidIndex { index: usize, row_count: usize },
    #[error("an unordered result has an `index` member")]
    IndexInUnorderedResult,
    #[error("a row has {value_count} values for {column_count} columns")]
    WrongValueCount { value_count: usize, column_count: usize },
    #[error("updated column {0:?} does not exist")]
    UnknownColumn(String),
}
