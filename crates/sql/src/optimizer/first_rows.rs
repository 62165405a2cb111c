//! Limits the input of an aggregation that needs one row: `min`, `max`, and the test whether a group exists.

use livejoin_data::AggregateFunction;

use super::limits::{LimitPushdown, Window, has_limitable_scan};
use super::lower::{build_join, build_node};
use super::pipeline::{Pipeline, Step};
use super::prune::take_node;
use crate::plan::{Aggregate, JoinKind, Node, Operator, Scalar, SortKey};
use crate::scalar::ScalarExt;

impl LimitPushdown<'_> {
    /// Rewrites a `Reduce` with at most one group. Returns whether it did; the result is then not pruned.
    ///
    /// Beside other aggregates of one table, each `min` or `max` gets a scan of its own.
    pub(super) fn limit_aggregate_input(&mut self, node: &mut Node) -> bool {
        let Operator::Reduce { input, group_key, aggregates } = &mut node.operator else { return false };
        if !node.has_at_most_one_row || !has_limitable_scan(input) {
            return false;
        }
        let is_extreme = |aggregate: &Aggregate| {
            let reads_input = |it: &Scalar| it.list_variables().iter().any(|it| input.columns.contains(it));
            matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
                && aggregate.argument.as_ref().is_some_and(reads_input)
                && !aggregate.list_scalars().any(Scalar::can_fail)
        };
        let extreme_indexes: Vec<_> = (0..aggregates.len()).filter(|&index| is_extreme(&aggregates[index])).collect();
        match (&aggregates[..], &extreme_indexes[..]) {
            ([], _) => **input = Window::from_first_row(Vec::new()).apply_to(take_node(input)),
            // A group exists even if the filter rejects all its rows.
            ([aggregate], [_]) if group_key.is_empty() || aggregate.filter.is_none() => {
                **input = self.select_extreme_row(take_node(input), aggregate);
            }
            (_, [_, ..]) if matches!(input.operator, Operator::Scan(_)) => {
                let mut extremes = Vec::new();
                for &index in extreme_indexes.iter().rev() {
                    extremes.push(self.build_separate_reduce(input, aggregates.remove(index)));
                }
                let join_right = |left, right| build_join(JoinKind::Inner, left, right);
                *node = extremes.into_iter().rev().fold(take_node(node), join_right);
            }
            _ => return false,
        }
        true
    }

    fn build_separate_reduce(&mut self, scan: &Node, mut aggregate: Aggregate) -> Node {
        let Operator::Scan(scan) = &scan.operator else { unreachable!("the caller has checked the operator") };
        let (copy, find_copy) = self.copy_scan(scan);
        aggregate.argument.iter_mut().chain(&mut aggregate.filter).for_each(|it| it.substitute_variables(&find_copy));
        aggregate.order.clear();
        let input = Box::new(build_node(Operator::Scan(copy), false));
        build_node(Operator::Reduce { input, group_key: Vec::new(), aggregates: vec![aggregate] }, true)
    }

    fn select_extreme_row(&mut self, input: Node, aggregate: &Aggregate) -> Node {
        let argument = aggregate.argument.as_ref().expect("min and max have an argument");
        let mut input = Pipeline::from(input);
        input.extend(aggregate.filter.clone().map(Step::Filter));
        let column = argument.as_variable().unwrap_or_else(|| {
            let column = self.variables.create_variable(aggregate.function.get_name(), argument.data_type.clone());
            input.steps.push(Step::Map(vec![(column, argument.clone())]));
            column
        });
        let is_descending = aggregate.function == AggregateFunction::Max;
        // For a column without NULL, the default order shares its index with the pages of that table.
        let is_nulls_first = is_descending
            && matches!(&input.source.operator, Operator::Scan(scan) if scan.columns.iter().any(|(index, variable)| {
                let table = self.schema.get_table(scan.table).expect("a scanned table exists");
                *variable == column && table.primary_key.contains(index)
            }));
        let key = SortKey { column, is_descending, is_nulls_first, collation: aggregate.collation };
        Window::from_first_row(vec![key]).apply_to(input.into_node())
    }
}
