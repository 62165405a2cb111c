//! Errors of type resolution and of evaluation. Messages follow PostgreSQL's.

use std::fmt::Display;
use std::sync::LazyLock;

use bumpalo::Bump;
use regex::Regex;

use crate::{DataType, EncodedValue, build_unreadable};

/// A value could not be parsed, converted or computed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum EvaluationError {
    #[error("division by zero")]
    DivisionByZero,
    /// The value does not fit its type, or exceeds a stated limit.
    #[error("{0}")]
    OutOfRange(Box<str>),
    /// Text or JSON is not a value of the expected type.
    #[error("{0}")]
    InvalidInput(Box<str>),
    /// A function is not defined for this argument.
    #[error("{0}")]
    InvalidArgument(Box<str>),
    /// An operand is an error value.
    #[error("{}", .0.message)]
    Propagated(Box<ErrorMessages>),
}

/// The content of an error value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ErrorMessages {
    message: Box<str>,
    /// Empty if `message` quotes nothing of a row.
    redacted_message: Box<str>,
}

pub(crate) type Result<T, E = EvaluationError> = std::result::Result<T, E>;

impl EvaluationError {
    /// `redacted_message` replaces a `message` that quotes something of a row, and is otherwise empty.
    #[cold]
    pub fn from_messages(message: &str, redacted_message: &str) -> Self {
        Self::Propagated(Box::new(ErrorMessages { message: message.into(), redacted_message: redacted_message.into() }))
    }

    /// Builds the error value in `arena` for which [`EncodedValue::try_decode`] returns the messages of this error.
    #[cold]
    pub fn encode<'a>(&self, arena: &'a Bump) -> EncodedValue<'a> {
        build_unreadable(&format!("{self}\0{}", self.find_redacted_message().unwrap_or_default()), 0, arena)
    }

    #[cold]
    pub(crate) fn decode(value: EncodedValue<'_>) -> Self {
        let cause = value.get_unreadable_cause().unwrap_or_default();
        let (message, redacted_message) = cause.rsplit_once('\0').unwrap_or((cause, ""));
        Self::from_messages(message, redacted_message)
    }

    /// Returns the message without its operands, or `None` if it has none. A client gets only this, since no plan proves
    /// that its subscriber may read the row of an operand.
    #[cold]
    pub fn find_redacted_message(&self) -> Option<String> {
        match self {
            Self::DivisionByZero => None,
            Self::Propagated(messages) => Some(messages.redacted_message.to_string()).filter(|it| !it.is_empty()),
            Self::OutOfRange(message) | Self::InvalidInput(message) | Self::InvalidArgument(message) => {
                redact_operands(message)
            }
        }
    }

    #[cold]
    pub(crate) fn from_overflow(type_name: impl Display) -> Self {
        Self::OutOfRange(format!("{type_name} out of range").into())
    }

    /// `direction` is "overflow" or "underflow".
    #[cold]
    pub(crate) fn from_float_range(direction: &str) -> Self {
        Self::OutOfRange(format!("value out of range: {direction}").into())
    }

    #[cold]
    pub(crate) fn from_syntax(type_name: impl Display, input: &str) -> Self {
        Self::InvalidInput(format!("invalid input syntax for type {type_name}: \"{}\"", abbreviate_input(input)).into())
    }

    #[cold]
    pub(crate) fn from_argument(message: impl Display) -> Self {
        Self::InvalidArgument(message.to_string().into())
    }
}

/// Returns `None` if `message` has no operand. An operand is a separate number, or quoted text that may contain quotes.
pub fn redact_operands(message: &str) -> Option<String> {
    static OPERAND: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"(?s)".*"|(?<space>^| )-?\d[\w.+-]*"#).expect("the pattern is constant"));
    OPERAND.is_match(message).then(|| OPERAND.replace_all(message, "${space}...").into_owned())
}

/// Shortens `input` for quotation in an error message.
pub(crate) fn abbreviate_input(input: &str) -> String {
    const CHARACTER_COUNT_MAX: usize = 80;
    match input.char_indices().nth(CHARACTER_COUNT_MAX) {
        Some((end, _)) => format!("{}...", &input[..end]),
        None => input.to_owned(),
    }
}

/// An expression or a type name is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TypeError {
    #[error("{0} does not exist or is not supported")]
    Undefined(String),
    #[error("{0} is not unique; add an explicit cast")]
    Ambiguous(String),
    #[error("{0} is not supported: a live result must depend only on the data and the parameters; pass a parameter")]
    Volatile(String),
    #[error("{0}")]
    Mismatch(String),
    #[error(transparent)]
    InvalidLiteral(#[from] EvaluationError),
}

impl TypeError {
    /// Adds the accepted form to the syntax error of a type of which PostgreSQL accepts more forms.
    pub(crate) fn from_literal(error: EvaluationError, data_type: &DataType) -> Self {
        let example = match data_type {
            DataType::Date => "'2024-02-29'",
            DataType::Timestamp(_) => "'2024-02-29 23:30'",
            DataType::TimestampTz(_) => {
                "'2024-02-29 23:30+01' or timestamp '2024-02-29 23:30' AT TIME ZONE 'Europe/Berlin'"
            }
            DataType::Interval => "'1 year 2 days 03:04:05' or 'P1Y2DT3H'",
            _ => return error.into(),
        };
        match error {
            EvaluationError::InvalidInput(message) if message.starts_with("invalid input syntax") => {
                EvaluationError::InvalidInput(format!("{message}; write it like {example}").into()).into()
            }
            other => other.into(),
        }
    }
}
