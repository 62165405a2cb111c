//! Compiles groupings and aggregates.

use livejoin_data::{Accumulator, AggregateFunction, Collation, DataType};
use livejoin_sql::plan::{self, Node, Variable};

use super::compiler::{Compiler, Relation, Scope};
use super::errors::build_is_error;
use super::scans::ScanDemand;
use crate::operator::aggregate::AggregateDefinition;
use crate::operator::errors::{RowErrors, SpreadErrors};
use crate::operator::reduce::{Reduce, ReduceDefinition};
use crate::operator::sorted_rows::RowOrder;
use crate::tuple::{Location, Scalar};

/// Returns whether `node` stores no rows: it has only scans, filters, maps and unions.
fn is_mapped_scan(node: &Node) -> bool {
    match &node.operator {
        plan::Operator::Filter { input, .. }
        | plan::Operator::Map { input, .. }
        | plan::Operator::CompareTime { input, .. } => is_mapped_scan(input),
        plan::Operator::UnionAll { branches, .. } => branches.iter().all(|(branch, _)| is_mapped_scan(branch)),
        operator => matches!(operator, plan::Operator::Scan(_)),
    }
}

/// Returns whether `aggregate` stores none of its inputs.
fn is_accumulated(aggregate: &plan::Aggregate) -> bool {
    let data_type = aggregate.argument.as_ref().map_or(&DataType::Boolean, |argument| &argument.data_type);
    !aggregate.is_distinct && Accumulator::new(&aggregate.function, data_type).is_some()
}

/// Returns whether the result of `aggregate` can exceed the range or the size limit of its type.
fn can_overflow(aggregate: &plan::Aggregate) -> bool {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
    match aggregate.function {
        Count | Min | Max | BoolAnd | BoolOr => false,
        Sum | Avg => !aggregate.argument.as_ref().is_some_and(|argument| argument.data_type.is_integer()),
        _ => true,
    }
}

/// Returns aggregates whose disjunction fails for an undecided group, and is true for any other. One decided row proves
/// that its group exists, unless it may depend on an undecided one.
fn build_existence_tests(input: &Relation<'_>) -> [AggregateDefinition; 2] {
    let is_decided = Scalar::new_not(build_is_error(input.row_errors.build_error()));
    [input.has_dependent_rows, true].map(|has_checks| AggregateDefinition {
        function: AggregateFunction::BoolOr,
        argument: Some(is_decided.clone()),
        is_distinct: false,
        collation: Collation::C,
        filter: None,
        order: RowOrder::default(),
        checked_locations: if has_checks { input.row_errors.0.clone() } else { Vec::new() },
    })
}

impl<'a> Compiler<'a> {
    /// A row with an error value in its key forms an undecided group, which stands for each group that it could join.
    pub(super) fn compile_reduce(
        &mut self,
        input: &'a Node,
        group_key: &[Variable],
        aggregates: &[plan::Aggregate],
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let is_accumulation = is_mapped_scan(input) && aggregates.iter().all(is_accumulated);
        if is_accumulation {
            self.scan_demand = ScanDemand::Accumulation;
        }
        let can_ignore_rows = !group_key.is_empty() || aggregates.iter().any(|aggregate| aggregate.filter.is_some());
        let relation = self.compile_input(input, scope, can_ignore_rows);
        let mut relation = self.check_keys(relation, group_key.iter().copied());
        let mut definition = ReduceDefinition {
            group_key: group_key.iter().map(|&variable| relation.locate(variable)).collect(),
            aggregates: aggregates.iter().map(|it| self.compile_aggregate(it, it.output, &relation)).collect(),
            are_groups_counted: is_accumulation,
        };
        let has_undecided_groups = !group_key.is_empty() && !relation.row_errors.is_empty();
        if has_undecided_groups {
            definition.aggregates.extend(build_existence_tests(&relation));
        }
        let has_fallible_key = group_key.iter().any(|column| self.fallible_variables.contains(column));
        relation.has_dependent_rows |= has_fallible_key && !aggregates.is_empty();
        let outputs = group_key.iter().copied().chain(aggregates.iter().map(|aggregate| aggregate.output));
        relation.replace_sources(outputs, group_key.is_empty());
        let mut relation = self.add_operator(relation, Reduce::new(definition));
        if has_fallible_key && aggregates.iter().any(|aggregate| aggregate.filter.is_some()) {
            // An aggregate that ignores the rows of such a group has other values in the groups that it stands for.
            let results: Vec<_> = aggregates.iter().map(|aggregate| aggregate.output).collect();
            let columns = self.select_error_columns(&relation, &results, &[]);
            let row_errors = RowErrors(self.locate_fallible(group_key.iter().copied(), &relation));
            relation = self.add_operator(relation, SpreadErrors { row_errors, columns });
        }
        if !has_undecided_groups {
            return relation;
        }
        let first_test = (group_key.len() + aggregates.len()) as u32;
        let read_test = |column| Scalar::new_column(Location { source: 0, column }, DataType::Boolean);
        self.add_fallible_filter(relation, Scalar::new_or(vec![read_test(first_test), read_test(first_test + 1)]))
    }

    /// Also records whether the result, which defines `output`, can be an error value.
    pub(super) fn compile_aggregate(
        &mut self,
        aggregate: &plan::Aggregate,
        output: Variable,
        input: &Relation<'_>,
    ) -> AggregateDefinition {
        let mut checked_locations = input.row_errors.0.clone();
        checked_locations.extend(self.locate_fallible(aggregate.order.iter().map(|key| key.column), input));
        let mut operands = aggregate.argument.iter().chain(&aggregate.filter);
        if !checked_locations.is_empty() || can_overflow(aggregate) || operands.any(|it| self.can_fail(it)) {
            self.fallible_variables.insert(output);
        }
        AggregateDefinition {
            function: aggregate.function.clone(),
            argument: aggregate.argument.as_ref().map(|argument| input.resolve(argument)),
            collation: aggregate.collation,
            is_distinct: aggregate.is_distinct,
            filter: aggregate.filter.as_ref().map(|filter| input.resolve(filter)),
            order: self.compile_order(&aggregate.order, input),
            checked_locations,
        }
    }
}
