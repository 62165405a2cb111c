//! Row count estimates from keys alone. They only need to order the candidates of one join.

use livejoin_data::{DataType, Function};

use super::conditions::Conditions;
use super::lower::{Lowering, is_pushable, rename_for_branch};
use super::recursions::list_inherited_columns;
use super::scan::{find_array_lookup, split_keyed_disjunction};
use crate::plan::Scalar;
use crate::relation::{Block, Item, TableReference, VariableSet};
use crate::scalar::ScalarExt;
use crate::shapes::VALUE_PARAMETER_PREFIX;
use crate::window::list_common_partition_columns;

const TABLE_ROW_COUNT: f64 = 1e6;
/// A join column ranks above a parameter, so that a lookup wins a tie with a cross product.
const JOIN_KEY_SELECTIVITY: f64 = 1.0 / 200.0;
const PARAMETER_KEY_SELECTIVITY: f64 = 1.0 / 100.0;
/// The one conjunct of a client's filter that the optimizer sees is meant to start the join.
const FILTER_DRIVER_SELECTIVITY: f64 = 1.0 / 100_000.0;
const MULTIPLE_KEY_SELECTIVITY: f64 = 1.0 / 30.0;
/// A literal, a boolean or an enum usually selects a category, not an entity.
const CATEGORY_SELECTIVITY: f64 = 1.0 / 4.0;
const FILTER_SELECTIVITY: f64 = 1.0 / 2.0;
const JOIN_FAN_OUT: f64 = 4.0;

impl Lowering<'_> {
    /// Estimates the rows of one instance of `item` that satisfy `predicates`.
    pub(super) fn estimate_item(&self, item: &Item, predicates: &[Scalar]) -> f64 {
        let outputs = item.list_outputs();
        let filter_pushable = |columns: &VariableSet| -> Vec<Scalar> {
            predicates.iter().filter(|predicate| is_pushable(predicate, &outputs, columns)).cloned().collect()
        };
        match item {
            Item::Table(reference) => self.estimate_table(reference, &outputs, predicates),
            Item::Reduce(reduce) if !reduce.group_key.is_empty() => {
                let group_key = reduce.group_key.iter().copied().collect();
                if are_all_keyed(&group_key, &outputs, predicates) {
                    FILTER_SELECTIVITY
                } else {
                    self.estimate_block(&reduce.input, filter_pushable(&group_key))
                }
            }
            // A join predicate cannot enter a window, so a window that came later would be compared with every row.
            Item::TopK(_) | Item::Unnest(_) => 1.0 + FILTER_SELECTIVITY,
            Item::UnionAll { branches, outputs: union_outputs } => {
                let predicates = filter_pushable(&outputs);
                let estimate_branch = |(branch, columns): &(Block, Vec<_>)| {
                    self.estimate_block(branch, rename_for_branch(&predicates, union_outputs, columns, self.variables))
                };
                branches.iter().map(estimate_branch).sum()
            }
            // Only a condition on certain columns can enter these two, so they win a tie with a table.
            Item::Windows { input, windows } => match list_common_partition_columns(windows) {
                columns if columns.is_empty() => 1.0 + FILTER_SELECTIVITY,
                columns => FILTER_SELECTIVITY * self.estimate_block(input, filter_pushable(&columns)),
            },
            Item::Recursion(recursion) => match list_inherited_columns(recursion) {
                (columns, _) if columns.is_empty() => 1.0 + FILTER_SELECTIVITY,
                (columns, base_columns) => {
                    let predicates = filter_pushable(&columns.iter().copied().collect());
                    let predicates = rename_for_branch(&predicates, &columns, &base_columns, self.variables);
                    FILTER_SELECTIVITY * self.estimate_block(&recursion.base, predicates)
                }
            },
            Item::PreviousRows(_)
            | Item::Map(..)
            | Item::Left { .. }
            | Item::Semi(_)
            | Item::Reduce(_)
            | Item::MaxOneRow(_) => 1.0,
        }
    }

    /// Estimates a block by its most selective first item, which keeps estimation linear in the query's size.
    fn estimate_block(&self, block: &Block, predicates: Vec<Scalar>) -> f64 {
        let unbound = block.list_outputs();
        let mut conditions = Conditions::new(&block.items, block.predicates.iter().cloned().chain(predicates));
        conditions.take_ready(&unbound, &self.known_values, self.variables);
        let items = block.items.iter().filter(|item| !item.is_never_empty());
        let first_items = items.clone().filter(|item| item.list_free_variables().is_disjoint(&unbound));
        let row_count = first_items.map(|item| self.estimate_candidate(item, &conditions, &unbound)).reduce(f64::min);
        row_count.unwrap_or(1.0) * if items.count() > 1 { JOIN_FAN_OUT } else { 1.0 }
    }

    /// Estimates `item` as the next one of a join in which the `unbound` variables are not yet defined.
    pub(super) fn estimate_candidate(&self, item: &Item, conditions: &Conditions, unbound: &VariableSet) -> f64 {
        let unbound = unbound - &item.list_outputs();
        self.estimate_item(item, &conditions.clone().take_ready(&unbound, &self.known_values, self.variables))
    }

    fn estimate_table(&self, reference: &TableReference, outputs: &VariableSet, predicates: &[Scalar]) -> f64 {
        if are_all_keyed(&reference.list_primary_key(self.schema), outputs, predicates) {
            return 1.0;
        }
        let has_filter_value = |predicate: &Scalar| {
            predicate
                .list_variables()
                .iter()
                .any(|it| self.variables.get_info(*it).name.starts_with(VALUE_PARAMETER_PREFIX))
        };
        let estimate_selectivity = |predicate: &Scalar| match predicate.as_lookup(outputs) {
            Some((column, value)) => {
                let data_type = &self.variables.get_info(column).data_type;
                if value.list_variables().is_empty() || matches!(data_type, DataType::Boolean | DataType::Enum(_)) {
                    CATEGORY_SELECTIVITY
                } else if has_filter_value(value) {
                    FILTER_DRIVER_SELECTIVITY
                } else if self.variables.is_view_constant(value) {
                    PARAMETER_KEY_SELECTIVITY
                } else {
                    JOIN_KEY_SELECTIVITY
                }
            }
            // Every filter of a client must lead to the join order whose indexes the deploy has built.
            None if matches!(predicate.as_call(), Some((Function::Coalesce, _))) && has_filter_value(predicate) => 1.0,
            None if find_array_lookup(predicate, outputs).is_some() => MULTIPLE_KEY_SELECTIVITY,
            None if split_keyed_disjunction(predicate, outputs).is_some() => MULTIPLE_KEY_SELECTIVITY,
            None => FILTER_SELECTIVITY,
        };
        2.0 + TABLE_ROW_COUNT * predicates.iter().map(estimate_selectivity).product::<f64>()
    }
}

/// Returns whether `predicates` equate each of `columns` with an expression that reads none of `outputs`.
pub(super) fn are_all_keyed(columns: &VariableSet, outputs: &VariableSet, predicates: &[Scalar]) -> bool {
    let keyed_columns = predicates.iter().filter_map(|predicate| Some(predicate.as_lookup(outputs)?.0));
    columns.is_subset(&keyed_columns.collect())
}
