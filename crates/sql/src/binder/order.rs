//! The order that a query without `ORDER BY` inherits from its inputs.
//!
//! SQL leaves that order open, so any choice is valid. These rules choose the one that PostgreSQL's usual plans give,
//! because queries rely on it: a scan of a subquery keeps its order, a nested loop keeps that of its outer and then of
//! its inner input, and an append reads its branches in sequence.

use livejoin_data::{Collation, DataType, Datum};

use super::Binder;
use super::from::BoundFrom;
use super::query::BoundQuery;
use crate::plan::{Scalar, SortKey, Variable};
use crate::relation::{Block, Item};
use crate::scalar::ScalarExt;

impl Binder<'_> {
    /// Returns the order of a join. `outer` is the side whose unmatched rows are kept, or else the left one.
    pub(super) fn combine_orders(&self, outer: &BoundFrom, inner: &BoundFrom, is_outer_join: bool) -> Vec<SortKey> {
        let mut order = outer.order.clone();
        if inner.order.is_empty() {
            return order;
        }
        let is_lateral = !inner.block.list_free_variables().is_disjoint(&outer.block.list_outputs());
        // Otherwise the ordered input can drive the join, and its order is that of the result.
        if is_lateral || is_outer_join || !order.is_empty() {
            order.extend(self.list_identifying_columns(&outer.block).into_iter().map(build_internal_key));
        }
        order.extend(inner.order.iter().cloned());
        order
    }

    /// Returns whether `value` reads a column of a subquery that has `ORDER BY`, or an element of an aggregate that has one.
    pub(super) fn is_sorted_value(&self, value: &Scalar) -> bool {
        !self.sorted_columns.is_empty() && !value.list_variables().is_disjoint(&self.sorted_columns)
    }

    /// Records that `variable` holds `value`.
    pub(super) fn inherit_sorting(&mut self, variable: Variable, value: &Scalar) {
        if self.is_sorted_value(value) {
            self.sorted_columns.insert(variable);
        }
        if self.is_sorted_collection(value) {
            self.sorted_collections.insert(variable);
        }
    }

    pub(super) fn is_sorted_collection(&self, value: &Scalar) -> bool {
        !self.sorted_collections.is_empty() && !value.list_variables().is_disjoint(&self.sorted_collections)
    }

    /// Returns the primary keys and group keys among the outputs of `block`. Sorting by them keeps the matches of each
    /// of its rows adjacent.
    fn list_identifying_columns(&self, block: &Block) -> Vec<Variable> {
        let list_columns = |item: &Item| match item {
            Item::Table(reference) => Vec::from_iter(reference.list_primary_key(self.schema)),
            Item::Reduce(reduce) => reduce.group_key.clone(),
            Item::Unnest(unnest) => vec![unnest.ordinal],
            Item::Left { input, .. } | Item::Windows { input, .. } => self.list_identifying_columns(input),
            Item::TopK(top_k) => self.list_identifying_columns(&top_k.input),
            _ => Vec::new(),
        };
        block.items.iter().flat_map(list_columns).collect()
    }

    /// Appends the columns that order a `UNION ALL` to `outputs` and to each branch's `columns`: the branch's number,
    /// then the sort columns of each branch, which are NULL in the others. Returns the order over them.
    pub(super) fn order_branches(
        &mut self,
        branches: &mut [BoundQuery],
        columns: &mut [Vec<Variable>],
        outputs: &mut Vec<Variable>,
    ) -> Vec<SortKey> {
        let branch_number = self.variables.create_variable("branch", DataType::Integer);
        for (index, branch) in branches.iter_mut().enumerate() {
            let number = Scalar::new_literal(Datum::Integer(index as i64 + 1), DataType::Integer);
            columns[index].push(self.define_column(&mut branch.block, "branch", number));
        }
        let mut order = vec![build_internal_key(branch_number)];
        for source_index in 0..branches.len() {
            for key in branches[source_index].order.take().unwrap_or_default() {
                let info = self.variables.get_info(key.column).clone();
                for (index, branch) in branches.iter_mut().enumerate() {
                    let null = Scalar::new_literal(Datum::Null, info.data_type.clone());
                    let is_source = index == source_index;
                    let column =
                        if is_source { key.column } else { self.define_column(&mut branch.block, &info.name, null) };
                    columns[index].push(column);
                }
                order.push(SortKey { column: self.variables.create_variable(info.name, info.data_type), ..key });
            }
        }
        outputs.extend(order.iter().map(|key| key.column));
        order
    }
}

/// Returns the leading keys of `input_order` that `block` still outputs after any grouping, if there is one.
pub(super) fn inherit_order(input_order: Vec<SortKey>, block: &Block) -> Option<Vec<SortKey>> {
    let outputs = block.list_outputs();
    let order: Vec<SortKey> = input_order.into_iter().take_while(|key| outputs.contains(&key.column)).collect();
    (!order.is_empty()).then_some(order)
}

pub(super) fn build_internal_key(column: Variable) -> SortKey {
    SortKey { column, is_descending: false, is_nulls_first: false, collation: Collation::C }
}
