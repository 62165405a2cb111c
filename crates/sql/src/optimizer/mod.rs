//! Turns the logical form of a query into a plan. The passes, in order:
//!
//! 1. [`rewrite`]: outer joins to inner joins, semi-joins to groupings, aggregates and limits below joins.
//! 2. [`lower`]: join order, predicate placement and index lookups.
//! 3. [`prune`]: removal of unused columns and operators.
//! 4. [`partition`]: the proof that a scan is confined to the view's partition.
//!
//! No pass uses statistics, so every node derives the same plan from the same schema and query text.
//!
//! An expression that can fail, such as a division, is never evaluated on a row that PostgreSQL reliably excludes
//! first: it follows the predicates that cannot fail, a selected expression follows all joins and predicates, and a
//! subquery below `CASE` keeps its gate.

mod conditions;
mod cost;
mod lower;
mod partition;
mod prune;
mod rewrite;
mod scan;
mod uniqueness;

use livejoin_data::Schema;

use crate::plan::{Plan, Scalar, SortKey, Variable};
use crate::relation::{Block, Variables};

/// Returns the plan, and the expression over parameters whose partition the confined scans read.
pub(crate) fn build_plan(
    schema: &Schema,
    mut variables: Variables,
    block: Block,
    output: Vec<Variable>,
    order: Option<Vec<SortKey>>,
) -> (Plan, Option<Scalar>) {
    let block = rewrite::Rewriter { schema, variables: &mut variables }.rewrite_block(block);
    let root = lower::Lowering::new(schema, &mut variables).lower_block(block);
    let required = output.iter().copied().chain(order.iter().flatten().map(|key| key.column)).collect();
    let mut root = prune::prune_node(root, &required);
    let partition_value = partition::confine_scans(&mut root, schema, &variables);
    let parameters = (0..variables.parameter_count as u32).map(Variable).collect();
    (Plan { root, variables: variables.infos, parameters, output, order }, partition_value)
}
