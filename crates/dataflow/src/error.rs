//! Errors of views and of calls.

use livejoin_data::{EvaluationError, InputId};
use livejoin_progress::Version;

use crate::operator::BYTES_PER_ROW;

/// The reason why a view has no result at some version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum ViewError {
    /// A view reports its lowest error, so this one hides those that the query raises on rows with a failed policy.
    #[error(transparent)]
    Policy(EvaluationError),
    #[error(transparent)]
    Evaluation(#[from] EvaluationError),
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
    #[error("the filter and order cannot be planned: {cause}")]
    UnsupportedShape { cause: Box<str> },
}

impl ViewError {
    /// Returns the message for clients, which has no value of any row. `Display` is for the operator's log.
    pub fn get_client_message(&self) -> String {
        let redacted_message = match self {
            Self::Policy(error) | Self::Evaluation(error) => error.find_redacted_message(),
            _ => None,
        };
        redacted_message.map_or_else(|| self.to_string(), |it| format!("{it} (the engine's log has the values)"))
    }

    /// Returns the error code of the client protocol.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Policy(_) | Self::Evaluation(_) | Self::RecursionTooDeep { .. } => "query_failed",
            Self::UnsupportedShape { .. } => "invalid_params",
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
