//! What each variable of a statement depends on: the parameters that a client chooses, and the relations that it reads.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Comparison, Function};

use super::PROOF_VERSION;
use super::definitions::{add_derived_columns, list_expressions, list_nested_items, split_quantified_subquery};
use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::{ScalarExt, strip_is_true};

pub(super) struct Dependencies<'a> {
    /// The table that stores each column, or the item that computes it.
    items: BTreeMap<Variable, &'a Item>,
    /// The values of stored rows and of tested parameters. Excludes constants and the time, with which two unrelated tables
    /// may both be compared.
    pub joinable: VariableSet,
    /// The untested parameters, and the values that are computed from one.
    pub untested: VariableSet,
    /// Also each output of an item that reads one of these anywhere, since that can select its rows.
    pub influenced: VariableSet,
    /// The results of scalar subqueries that only one condition reads.
    pub operand_subqueries: VariableSet,
}

impl<'a> Dependencies<'a> {
    /// The parameters of `statement` that are not among `tested` are untested.
    pub fn new(statement: &'a BoundStatement, tested: &VariableSet) -> Self {
        let (mut items, mut definitions, mut stored) = (BTreeMap::new(), Vec::new(), tested.clone());
        let bounds = statement.clock.bounds.iter();
        let mut value_dependencies =
            Vec::from_iter(bounds.map(|(variable, bound)| (*variable, bound.list_variables())));
        let mut row_dependencies = Vec::new();
        for item in list_nested_items(&statement.block) {
            let (outputs, free_variables) = (item.list_outputs(), item.list_free_variables());
            for &output in &outputs {
                items.entry(output).or_insert(item);
                row_dependencies.push((output, free_variables.clone()));
            }
            definitions.extend(item.list_definitions());
            if let Item::Table(_) = item {
                stored.extend(outputs);
            } else if let Item::Recursion(recursion) = item {
                value_dependencies.extend(recursion.columns.iter().map(|it| (it.previous, [it.output].into())));
                // A counter takes as many values as the conditions of the step allow.
                let previous = VariableSet::from_iter(recursion.columns.iter().map(|it| it.previous));
                let step =
                    Vec::from_iter(list_nested_items(&recursion.step).iter().flat_map(|it| it.list_definitions()));
                let computed = &add_derived_columns(previous.clone(), &step) - &previous;
                let counters = recursion.columns.iter().filter(|it| computed.contains(&it.step));
                if statement.cluster_version >= PROOF_VERSION {
                    value_dependencies.extend(counters.map(|it| (it.output, free_variables.clone())));
                }
            }
        }
        value_dependencies.extend(definitions.iter().cloned());
        row_dependencies.extend(value_dependencies.iter().cloned());
        let untested = &statement.variables.list_parameters() - tested;
        Self {
            items,
            operand_subqueries: list_operand_subqueries(statement, &definitions),
            joinable: add_derived_columns(stored, &definitions),
            influenced: add_derived_columns(untested.clone(), &row_dependencies),
            untested: add_derived_columns(untested, &value_dependencies),
        }
    }

    /// Returns the *sources* of `variables` that are not `joined`: the relations whose rows can vary independently of each
    /// other. Each is represented by its first output.
    pub fn list_sources(&self, variables: &VariableSet, joined: &VariableSet) -> VariableSet {
        let (mut sources, mut visited, mut stack) =
            (VariableSet::new(), joined.clone(), Vec::from_iter(variables.clone()));
        while let Some(variable) = stack.pop() {
            let Some(item) = self.items.get(&variable).filter(|_| visited.insert(variable)) else { continue };
            match item {
                Item::Unnest(_) if !self.joinable.contains(&variable) => sources.extend(item.list_outputs().first()),
                Item::Map(..) | Item::Unnest(_) => stack.extend(item.list_free_variables()),
                // Such an aggregate is a fixed function of these variables.
                Item::Reduce(reduce) if !self.influenced.contains(&variable) => {
                    stack.extend(item.list_free_variables().iter().chain(&reduce.group_key));
                }
                Item::Reduce(_) | Item::Windows { .. } => _ = sources.insert(variable),
                _ => sources.extend(item.list_outputs().first()),
            }
        }
        sources
    }

    pub fn is_stored(&self, column: Variable) -> bool {
        matches!(self.items.get(&column), Some(Item::Table(_)))
    }

    /// Returns whether a client can give `column` a value that no row has, as with a count of rows that it selects.
    pub fn is_chosen_total(&self, column: Variable) -> bool {
        use AggregateFunction::{ArrayAgg, Max, Min};
        let Some(Item::Reduce(reduce)) = self.items.get(&column) else { return false };
        self.influenced.contains(&column)
            && reduce.aggregates.iter().any(|it| it.output == column && !matches!(it.function, Min | Max | ArrayAgg))
    }

    /// Returns a subquery that has a row whenever `condition` is true.
    pub fn find_required_subquery(&self, condition: &Scalar) -> Option<&'a Block> {
        let condition = strip_is_true(condition);
        if let Some((has_match, _)) = split_quantified_subquery(condition) {
            return self.find_required_subquery(has_match);
        }
        let count = match condition.as_call() {
            Some((Function::Compare(Comparison::Greater), [count, bound])) if bound.as_integer_literal()? >= 0 => count,
            Some(_) => return None,
            None => {
                let Item::Map(_, value) = self.items.get(&condition.as_variable()?)? else { return None };
                return self.find_required_subquery(value);
            }
        };
        let count = count.as_variable()?;
        let Item::Reduce(reduce) = self.items.get(&count)? else { return None };
        let is_count = reduce.aggregates.iter().any(|it| it.output == count && it.function == AggregateFunction::Count);
        (is_count && reduce.group_key.is_empty()).then_some(&reduce.input)
    }
}

fn list_operand_subqueries(statement: &BoundStatement, definitions: &[(Variable, VariableSet)]) -> VariableSet {
    let count_readers = |block: &Block, column: &Variable| {
        list_expressions(block).into_iter().filter(|expression| expression.list_variables().contains(column)).count()
    };
    let selected = statement.columns.iter().map(|(_, column)| *column);
    let exposed = VariableSet::from_iter(selected.chain(definitions.iter().flat_map(|(_, operands)| operands.clone())));
    let read = VariableSet::from_iter(list_expressions(&statement.block).into_iter().flat_map(Scalar::list_variables));
    let mut columns = VariableSet::new();
    for item in list_nested_items(&statement.block) {
        let Item::MaxOneRow(input) = item else { continue };
        let has_one_reader = |column: &_| count_readers(&statement.block, column) == count_readers(input, column) + 1;
        columns.extend((&(&item.list_outputs() & &read) - &exposed).into_iter().filter(has_one_reader));
    }
    columns
}
