//! Errors that point at the source text.

use std::fmt;

use sqlparser::tokenizer::Location;

use crate::query_directory::locate_line;

/// A refusal of an application. Displays as `file:line:column: message`, followed by the line and a caret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct CompileError {
    pub file_name: Box<str>,
    /// Starts at 1.
    pub line: usize,
    /// In characters. Starts at 1.
    pub column: usize,
    pub message: String,
    pub source_line: String,
    /// Further errors, each of which is independent of this one and has none of its own.
    pub other_errors: Box<[CompileError]>,
}

impl CompileError {
    /// Fails with all distinct `errors`, if there are any.
    pub(crate) fn check_none(errors: impl IntoIterator<Item = Self>) -> Result<(), Self> {
        let mut errors = errors.into_iter();
        let Some(first) = errors.next() else { return Ok(()) };
        let mut other_errors = Vec::new();
        for error in errors {
            if error != first && !other_errors.contains(&error) {
                other_errors.push(error);
            }
        }
        Err(Self { other_errors: other_errors.into(), ..first })
    }

    /// Formats each error, with `prefix` before its file name.
    pub fn format_with_prefix(&self, prefix: &str) -> String {
        let first = Self { other_errors: Box::default(), ..self.clone() };
        let errors = std::iter::once(&first).chain(&self.other_errors);
        errors.map(|error| format!("{prefix}{error}")).collect::<Vec<_>>().join("\n")
    }
}

impl fmt::Display for CompileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const CONTEXT_CHARACTER_COUNT: usize = 120;
        let Self { file_name, line, column, message, source_line, other_errors } = self;
        if !other_errors.is_empty() {
            return formatter.write_str(&self.format_with_prefix(""));
        }
        write!(formatter, "{file_name}:{line}:{column}: {message}")?;
        if source_line.trim().is_empty() {
            return Ok(());
        }
        let start = column.saturating_sub(CONTEXT_CHARACTER_COUNT);
        let characters = source_line.chars().skip(start).take(2 * CONTEXT_CHARACTER_COUNT);
        let excerpt: String = characters.map(|character| if character == '\t' { ' ' } else { character }).collect();
        write!(formatter, "\n  {excerpt}\n  {:>width$}", "^", width = column - start)
    }
}

/// An error at a location of a file that the caller knows.
#[derive(Clone, Debug)]
pub(crate) struct SqlError {
    pub location: Location,
    pub message: String,
}

pub(crate) type Result<T, E = SqlError> = std::result::Result<T, E>;

impl SqlError {
    pub fn new(location: Location, message: impl fmt::Display) -> Self {
        Self { location, message: message.to_string() }
    }

    pub fn attach_source(self, file_name: &'static str, text: &str) -> CompileError {
        let (line, column) = (self.location.line.max(1) as usize, self.location.column.max(1) as usize);
        let source_line = text.lines().nth(line - 1).unwrap_or_default().to_owned();
        let (file_name, line) = locate_line(file_name, text, line);
        CompileError {
            file_name: file_name.into(),
            line,
            column,
            message: self.message,
            source_line,
            other_errors: Box::default(),
        }
    }
}

/// Returns an error at a location, with a formatted message.
macro_rules! bail {
    ($location:expr, $($message:tt)+) => {
        return Err($crate::error::SqlError::new($location, format!($($message)+)))
    };
}
pub(crate) use bail;

/// Returns `; did you mean "x"?` for the candidate that is closest to `name`, or an empty string if none is close.
pub(crate) fn format_suggestion<'a>(name: &str, candidates: impl IntoIterator<Item = &'a str>) -> String {
    let name = name.to_lowercase();
    let distance_max = (name.len() / 3).clamp(1, 3);
    candidates
        .into_iter()
        .filter(|candidate| candidate.len().abs_diff(name.len()) <= distance_max)
        .map(|candidate| (strsim::osa_distance(&name, &candidate.to_lowercase()), candidate))
        .filter(|(distance, _)| *distance <= distance_max && *distance < name.len().max(1))
        .min()
        .map_or_else(String::new, |(_, candidate)| format!("; did you mean \"{candidate}\"?"))
}

/// Shortens a name or an expression for quotation in an error message.
pub(crate) fn abbreviate_text(text: &str) -> String {
    const CHARACTER_COUNT_MAX: usize = 100;
    text.chars().take(CHARACTER_COUNT_MAX).collect()
}
