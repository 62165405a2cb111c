//! Bounds the functions whose worst case is the product of their arguments' sizes.

use crate::EvaluationError;
use crate::error::Result;

/// A call may compare each byte of its argument this many times, in addition to [`BASE_BYTES`].
pub(crate) const PASS_COUNT_MAX: usize = 64;
const BASE_BYTES: usize = 1 << 20;

/// The bytes that one call may still compare.
pub(crate) struct WorkBudget {
    remaining_bytes: usize,
    argument_bytes: usize,
    /// The start of the error message.
    cause: &'static str,
}

impl WorkBudget {
    pub fn new(argument_bytes: usize, cause: &'static str) -> Self {
        Self { remaining_bytes: BASE_BYTES + PASS_COUNT_MAX * argument_bytes, argument_bytes, cause }
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(bytes).ok_or_else(|| self.create_error())?;
        Ok(())
    }

    fn create_error(&self) -> EvaluationError {
        let Self { cause, argument_bytes, .. } = self;
        let message =
            format!("{cause}: it needs more than {PASS_COUNT_MAX} passes over a value of {argument_bytes} bytes");
        EvaluationError::OutOfRange(message.into())
    }
}
