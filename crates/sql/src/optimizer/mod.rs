//! Turns the logical form of a query into a plan. The passes, in order:
//!
//! 1. [`windows`]: window functions to limits and aggregations, where an index can serve those.
//! 2. [`rewrite`]: outer joins to inner joins, semi-joins to groupings, aggregates and limits below joins.
//! 3. [`lower`]: join order, predicate placement and index lookups.
//! 4. [`prune`]: removal of unused columns and operators.
//! 5. [`limits`]: limits into the right sides of joins, below `min` and `max`, and optional filters to lookups.
//! 6. [`partition`]: the proof that a scan needs only the view's partition, of its table or of a routing.
//! 7. [`time_windows`]: the operators that follow `now()`.
//!
//! No pass uses statistics, so every node derives the same plan from the same schema and query text.
//!
//! An error is a value (see [`crate::plan`]), so a pass may move an expression that can fail like any other.

mod conditions;
mod cost;
mod first_rows;
mod limits;
mod lower;
mod optional_filters;
mod order_choices;
mod partial_aggregates;
mod partition;
mod pipeline;
mod prune;
mod recursions;
mod rewrite;
mod scan;
mod time_windows;
mod uniqueness;
mod window_partitions;
mod windows;

use livejoin_data::Schema;

pub(crate) use self::partition::PartitionChoice;
use crate::binder::ClockUses;
use crate::plan::{Plan, Scalar, SortKey, Variable};
use crate::relation::{Block, Variables};

/// Returns the plan, and the expression over parameters whose partition the confined scans read.
pub(crate) fn build_plan(
    schema: &Schema,
    mut variables: Variables,
    mut block: Block,
    output: Vec<Variable>,
    order: Option<Vec<SortKey>>,
    clock: &ClockUses,
    partition_choice: PartitionChoice<'_>,
) -> (Plan, Option<Scalar>) {
    let mut rewriter = rewrite::Rewriter { schema, variables: &mut variables };
    rewriter.rewrite_windows(&mut block, None);
    let block = rewriter.rewrite_block(block);
    let mut lowering = lower::Lowering::new(schema, &mut variables);
    let root = lowering.lower_block(block);
    let required = output.iter().copied().chain(order.iter().flatten().map(|key| key.column)).collect();
    let mut root = prune::prune_node(root, &required);
    limits::LimitPushdown { schema, variables: &mut variables }.rewrite_node(&mut root);
    let partition_value = partition::confine_scans(&mut root, schema, &variables, partition_choice);
    let root = time_windows::add_time_operators(root, clock, &required, &mut variables);
    let parameters = (0..variables.parameter_count as u32).map(Variable).collect();
    let variables = variables.infos;
    let plan =
        Plan { root, variables, parameters, output, order, is_order_indexed: true, are_implied_orders_indexed: true };
    (plan, partition_value)
}
