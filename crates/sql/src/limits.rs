//! Limits on one query. They bound the compiler's time and stack, and the depth of a plan.

use sqlparser::tokenizer::Location;

use crate::error::SqlError;

/// Levels of nested expressions and queries. A chain of `AND`, `OR` or `UNION` is one level.
pub(crate) const NESTING_DEPTH_MAX: usize = 50;

pub(crate) const TOKEN_COUNT_MAX: usize = 10_000;

/// Table references plus `SELECT` blocks, with each use of a `WITH` query counted separately.
pub(crate) const RELATION_COUNT_MAX: usize = 100;

/// Nodes of one expression, after `BETWEEN`, `IN` and `CASE` have copied their operands.
pub(crate) const EXPRESSION_SIZE_MAX: usize = 20_000;

pub(crate) fn create_nesting_error(location: Location) -> SqlError {
    SqlError::new(location, format!("the SQL exceeds the nesting limit of {NESTING_DEPTH_MAX} levels"))
}
