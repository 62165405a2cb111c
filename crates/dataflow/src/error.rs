//! Errors of views and of calls.

use livejoin_data::{EvaluationError, InputId};
use livejoin_progress::Version;

use crate::operator::BYTES_PER_ROW;

/// The reason why a view has no result at some version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum ViewError {
    /// It is first, since the lowest error is reported, and the value's NULL can cause others.
    #[error("{0}")]
    UnreadableValue(Box<str>),
    #[error(transparent)]
    Evaluation(#[from] EvaluationError),
    #[error("{kind}; the value is omitted, because it may belong to a row that the query's conditions exclude")]
    RedactedEvaluation { kind: &'static str },
    #[error("more than one row returned by a subquery used as an expression")]
    MultipleRows,
    #[error("{clause} must not be negative, but is {value}")]
    NegativeWindow { clause: &'static str, value: i64 },
    #[error(
        "recursive query \"{name}\" never ends, because its rows form a cycle; use UNION, or stop at a row that is \
         already on the path"
    )]
    RecursionCycle { name: Box<str> },
    #[error(
        "recursive query \"{name}\" exceeds the limit of {limit} iterations; if its rows form a cycle, stop at a row \
         that is already on the path"
    )]
    RecursionTooDeep { name: Box<str>, limit: i64 },
    #[error("the result has more than {limit} rows; add a LIMIT or a more selective condition")]
    TooManyResultRows { limit: usize },
    #[error("the result is larger than {limit} bytes; select fewer rows or columns")]
    ResultTooLarge { limit: usize },
    #[error(
        "the query's scans, joins and computed values exceed {limit} rows, where {BYTES_PER_ROW} computed bytes count \
         as a row; add a more selective condition"
    )]
    TooManyIntermediateRows { limit: usize },
}

impl ViewError {
    /// Removes the operands that the message of an evaluation error may quote.
    pub(crate) fn redact_values(self) -> Self {
        match self {
            Self::Evaluation(error) if let Some(kind) = error.find_redacted_message() => {
                Self::RedactedEvaluation { kind }
            }
            other => other,
        }
    }

    /// Returns the error code of the client protocol.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Evaluation(_)
            | Self::RedactedEvaluation { .. }
            | Self::UnreadableValue(_)
            | Self::MultipleRows
            | Self::RecursionCycle { .. }
            | Self::RecursionTooDeep { .. }
            | Self::NegativeWindow { .. } => "query_failed",
            Self::TooManyResultRows { .. } | Self::ResultTooLarge { .. } | Self::TooManyIntermediateRows { .. } => {
                "result_too_large"
            }
        }
    }
}

/// A call was refused, and changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataflowError {
    #[error("the application has no query with fingerprint {fingerprint:#018x}")]
    UnknownQuery { fingerprint: u64 },
    #[error("input {input:?} is not loaded")]
    InputNotLoaded { input: InputId },
    #[error("input {input:?} lacks columns that the query reads, and must be reloaded")]
    StaleInput { input: InputId },
    #[error("input {input:?}: update version {version} is not above its newest version {newest_version}")]
    UpdateBelowFrontier { input: InputId, version: Version, newest_version: Version },
    #[error("input {input:?} does not retain its state at position {position}")]
    NotRetained { input: InputId, position: u64 },
    #[error("input {input:?} needs rows of its base; repeat the call once the read requests are answered")]
    AwaitingRows { input: InputId },
    #[error("an input or the query changed during the evaluation at position {position}")]
    Interrupted { position: u64 },
    #[error(transparent)]
    Failed(#[from] ViewError),
}
