//! The errors of the primary's API, with their HTTP statuses and codes.

use livejoin_data::EvaluationError;
use livejoin_progress::Version;
use livejoin_sql::BreakingChanges;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApiError {
    #[error("{0}")]
    MalformedRequest(String),
    #[error("table \"{table}\" does not exist")]
    UnknownTable { table: String },
    #[error("column \"{column}\" of table \"{table}\" does not exist")]
    UnknownColumn { table: String, column: String },
    /// The table or column is declared, but is not stored.
    #[error("{0}")]
    Unsupported(String),
    #[error("column \"{column}\" of table \"{table}\": {cause}")]
    InvalidValue { table: String, column: String, cause: EvaluationError },
    #[error("column \"{column}\" of table \"{table}\" must not be NULL")]
    NullValue { table: String, column: String },
    #[error(
        "column \"{column}\" of table \"{table}\" needs a value or null, because only PostgreSQL computes its default"
    )]
    MissingValue { table: String, column: String },
    #[error("{0}")]
    InvalidApplication(String),
    #[error(transparent)]
    BreakingChanges(#[from] BreakingChanges),
    #[error("expected the header `Authorization: Bearer` with the value of LIVEJOIN_ADMIN_TOKEN")]
    Unauthorized,
    #[error("table \"{table}\" already has a row with key {key}")]
    DuplicateKey { table: String, key: String },
    #[error("table \"{table}\" has no row with key {key}")]
    MissingKey { table: String, key: String },
    #[error("the commit at version {version} has used this idempotency key with other operations")]
    IdempotencyKeyReused { version: Version },
    #[error("timeline {timeline} is not current: the log is at version {version}")]
    TimelineNotCurrent { timeline: u32, version: Version },
    #[error("position {position} is not retained: the log is at version {version}")]
    PositionNotRetained { position: u64, version: Version },
    #[error("{quantity} exceeds the limit of {limit}")]
    TooLarge { quantity: &'static str, limit: usize },
    /// The outcome of the request is unknown.
    #[error("{0}; retry at the next primary with the same idempotency key")]
    Unavailable(&'static str),
    #[error("operation {index}: {cause}")]
    Operation { index: usize, cause: Box<ApiError> },
    /// The stored answer to an earlier attempt of the transaction.
    #[error("{message}")]
    Replayed { status: u16, code: String, message: String },
}

impl ApiError {
    pub fn get_status(&self) -> u16 {
        self.classify_error().0
    }

    pub fn get_code(&self) -> &str {
        self.classify_error().1
    }

    fn classify_error(&self) -> (u16, &str) {
        match self {
            Self::MalformedRequest(_) => (400, "malformed_request"),
            Self::UnknownTable { .. } => (400, "unknown_table"),
            Self::UnknownColumn { .. } => (400, "unknown_column"),
            Self::Unsupported(_) => (400, "unsupported"),
            Self::InvalidValue { .. } => (400, "invalid_value"),
            Self::NullValue { .. } | Self::MissingValue { .. } => (400, "null_value"),
            Self::InvalidApplication(_) => (400, "invalid_application"),
            Self::BreakingChanges(_) => (400, BreakingChanges::ERROR_CODE),
            Self::Unauthorized => (401, "unauthorized"),
            Self::DuplicateKey { .. } => (409, "duplicate_key"),
            Self::MissingKey { .. } => (409, "missing_key"),
            Self::IdempotencyKeyReused { .. } => (409, "idempotency_key_reused"),
            Self::TimelineNotCurrent { .. } => (409, "timeline_not_current"),
            Self::PositionNotRetained { .. } => (409, "position_not_retained"),
            Self::TooLarge { .. } => (413, "too_large"),
            Self::Unavailable(_) => (503, "unavailable"),
            Self::Operation { cause, .. } => cause.classify_error(),
            Self::Replayed { status, code, .. } => (*status, code),
        }
    }

    #[cold]
    pub(crate) fn add_operation_index(self, index: usize) -> Self {
        Self::Operation { index, cause: Box::new(self) }
    }
}

impl From<serde_json::Error> for ApiError {
    fn from(error: serde_json::Error) -> Self {
        Self::MalformedRequest(format!("invalid JSON request: {error}"))
    }
}

pub(crate) fn check_limit(quantity: &'static str, value: usize, limit: usize) -> Result<(), ApiError> {
    if value > limit { Err(ApiError::TooLarge { quantity, limit }) } else { Ok(()) }
}
