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
//! Each condition of [`policy_check`] takes these passes separately.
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
mod policy_check;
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
use crate::binder::BoundStatement;
use crate::plan::{Node, Plan, Scalar};
use crate::relation::{Block, VariableSet, Variables};

/// Returns the plan, and the expression over parameters whose partition the confined scans read.
pub(crate) fn build_plan(
    schema: &Schema,
    statement: &mut BoundStatement,
    partition_choice: PartitionChoice<'_>,
) -> (Plan, Option<Scalar>) {
    let (mut variables, order) = (std::mem::take(&mut statement.variables), statement.order.take());
    let output = Vec::from_iter(statement.columns.iter().map(|(_, variable)| *variable));
    let required = output.iter().copied().chain(order.iter().flatten().map(|key| key.column)).collect();
    let mut root = build_node(schema, &mut variables, std::mem::take(&mut statement.block), &required);
    let partition_value = partition::confine_scans(&mut root, schema, &variables, partition_choice);
    let root = time_windows::add_time_operators(root, &statement.clock, &required, &mut variables);
    let checks = policy_check::build_policy_checks(schema, &variables, statement);
    let mut policy_checks = Vec::from_iter(checks.into_iter().map(|block| {
        let mut node = build_node(schema, &mut variables, block, &VariableSet::new());
        partition::confine_scans(&mut node, schema, &variables, PartitionChoice::Fixed(partition_value.as_ref()));
        time_windows::add_time_operators(node, &statement.clock, &VariableSet::new(), &mut variables)
    }));
    // Such a use of the time refuses the query, unless the query does not read that part.
    policy_checks.retain(|node| !node.bindings.iter().any(|variable| statement.clock.defines_variable(*variable)));
    let plan = Plan {
        root,
        policy_checks,
        parameters: Vec::from_iter(variables.list_parameters()),
        variables: variables.infos,
        output,
        order,
        is_order_indexed: true,
        are_implied_orders_indexed: true,
    };
    (plan, partition_value)
}

/// Runs the passes 1 to 5. The result has the `required` columns.
fn build_node(schema: &Schema, variables: &mut Variables, mut block: Block, required: &VariableSet) -> Node {
    let mut rewriter = rewrite::Rewriter { schema, variables };
    rewriter.rewrite_windows(&mut block, None);
    let block = rewriter.rewrite_block(block);
    let mut node = prune::prune_node(lower::Lowering::new(schema, variables).lower_block(block), required);
    limits::LimitPushdown { schema, variables }.rewrite_node(&mut node);
    node
}
