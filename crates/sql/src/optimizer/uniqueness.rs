//! Functional dependencies: which items have at most one row once some of their columns are fixed.
//!
//! Free variables always count as fixed.

use livejoin_data::Schema;

use crate::plan::{RankLimit, Ranking, Scalar, Window};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::ScalarExt;

pub(super) struct Closure {
    /// Per item, whether two rows of the block that agree on the given variables contain the same row of that item.
    pub is_item_determined: Vec<bool>,
    /// The variables on which such rows agree.
    pub fixed: VariableSet,
}

pub(super) fn compute_closure(schema: &Schema, block: &Block, given: &VariableSet) -> Closure {
    let mut undetermined = block.list_outputs();
    let mut fixed = given & &undetermined;
    let mut is_item_determined = vec![false; block.items.len()];
    // An item is examined again only after more of its columns are fixed.
    let mut examined_fixed_counts = vec![None; block.items.len()];
    let equalities: Vec<_> = block.predicates.iter().filter_map(Scalar::as_equality).collect();
    loop {
        let progress = (fixed.len(), undetermined.len());
        for (column, value) in equalities.iter().flat_map(|&(left, right)| [(left, right), (right, left)]) {
            if value
                .list_variables()
                .iter()
                .all(|variable| fixed.contains(variable) || !undetermined.contains(variable))
            {
                fixed.extend(column.as_variable());
            }
        }
        for (index, item) in block.items.iter().enumerate() {
            if is_item_determined[index] || !item.list_free_variables().is_disjoint(&undetermined) {
                continue;
            }
            let outputs = item.list_outputs();
            let fixed_count = Some(outputs.intersection(&fixed).count());
            if std::mem::replace(&mut examined_fixed_counts[index], fixed_count) != fixed_count
                && is_item_unique(schema, item, &fixed)
            {
                is_item_determined[index] = true;
                undetermined = &undetermined - &outputs;
                fixed.extend(outputs);
            }
        }
        if progress == (fixed.len(), undetermined.len()) {
            return Closure { is_item_determined, fixed };
        }
    }
}

pub(super) fn is_block_unique(schema: &Schema, block: &Block, fixed: &VariableSet) -> bool {
    !compute_closure(schema, block, fixed).is_item_determined.contains(&false)
}

pub(super) fn is_item_unique(schema: &Schema, item: &Item, fixed: &VariableSet) -> bool {
    match item {
        Item::Table(reference) => reference.list_primary_key(schema).is_subset(fixed),
        Item::Map(..) | Item::Semi(_) | Item::MaxOneRow(_) => true,
        Item::Left { input, .. } => is_block_unique(schema, input, fixed),
        Item::Reduce(reduce) => {
            reduce.group_key.is_empty() || {
                let fixed = compute_closure(schema, &reduce.input, fixed).fixed;
                reduce.group_key.iter().all(|variable| fixed.contains(variable))
            }
        }
        Item::TopK(top_k) => is_single_row_limit(top_k.limit.as_ref()) || is_block_unique(schema, &top_k.input, fixed),
        Item::Windows { input, windows } => {
            let has_one_row = |window: &Window| {
                window.partition.iter().all(|column| fixed.contains(column))
                    && matches!(&window.limit, Some(RankLimit { ranking: Ranking::RowNumber, count })
                        if is_single_row_limit(Some(count)))
            };
            windows.iter().any(has_one_row) || is_block_unique(schema, input, fixed)
        }
        Item::UnionAll { .. } | Item::Unnest(_) | Item::Recursion(_) | Item::PreviousRows(_) => false,
    }
}

pub(super) fn is_single_row_limit(limit: Option<&Scalar>) -> bool {
    limit.and_then(Scalar::as_integer_literal).is_some_and(|limit| limit <= 1)
}
