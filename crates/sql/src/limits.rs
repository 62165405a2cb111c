//! Limits on one query. They bound the compiler's time and stack, and the depth of a plan.

use sqlparser::tokenizer::Location;

use crate::error::SqlError;

/// Levels of nested expressions and queries. A chain of `AND`, `OR` or `UNION` is one level.
pub(crate) const NESTING_DEPTH_MAX: usize = 50;

pub(crate) const TOKEN_COUNT_MAX: usize = 10_000;

/// Table references, `SELECT` blocks and distinct windows, with each use of a `WITH` query counted separately.
pub(crate) const RELATION_COUNT_MAX: usize = 100;

/// Nodes of one expression, after `BETWEEN`, `IN` and `CASE` have copied their operands.
pub(crate) const EXPRESSION_SIZE_MAX: usize = 20_000;

/// The distance that `lag` and `lead` reach. A change visits that many rows.
pub(crate) const NEIGHBOR_OFFSET_MAX: u64 = 1_000;

/// The distance that a moving frame reaches. A change aggregates that many rows for each of that many rows.
pub(crate) const FRAME_OFFSET_MAX: u64 = 100;

/// Recursive terms inside each other. Each level multiplies the time that pruning takes.
pub(crate) const RECURSION_NESTING_MAX: usize = 3;

/// The encoded parameters of one view, which gateways and engines keep. Twice the size limit of a client's message.
pub(crate) const PARAMETER_BYTES_MAX: usize = 512 << 10;

/// The distinct elements of a guarded array, or their combinations for several arrays. Each takes one view of the guard.
pub(crate) const GUARDED_ELEMENT_COUNT_MAX: usize = 256;

pub(crate) fn create_nesting_error(location: Location) -> SqlError {
    SqlError::new(location, format!("the SQL exceeds the nesting limit of {NESTING_DEPTH_MAX} levels"))
}

/// The uses of views, functions and policies in one query, including those within them.
pub(crate) const INLINED_DEFINITION_COUNT_MAX: usize = 1_000;

/// The objects and tests of a client's filter. A test can have a subquery, which counts toward `RELATION_COUNT_MAX`.
pub(crate) const FILTER_NODE_COUNT_MAX: usize = 100;

pub(crate) const FILTER_DEPTH_MAX: usize = 8;
