//! Bottom-up rewrites of the logical form. Each one is always at least as good, so none consults a cost.

use livejoin_data::{DataType, Schema};

use super::conditions::derive_view_equalities;
use super::uniqueness::{compute_closure, is_block_unique, is_item_unique};
use crate::plan::{Aggregate, Scalar};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet, Variables};
use crate::scalar::{self, ScalarExt};

pub(super) struct Rewriter<'a> {
    pub schema: &'a Schema,
    pub variables: &'a mut Variables,
}

impl Rewriter<'_> {
    pub fn rewrite_block(&mut self, block: Block) -> Block {
        let mut result = Block { items: Vec::new(), predicates: block.predicates };
        for mut item in block.items {
            for input in item.list_inputs_mut() {
                *input = self.rewrite_block(std::mem::take(input));
            }
            result.append(match item {
                Item::Semi(input) => self.group_by_correlation(input, Vec::new()),
                Item::Reduce(reduce) if !reduce.group_key.is_empty() => {
                    self.push_down_aggregates(&reduce).unwrap_or_else(|| self.aggregate_before_joins(reduce))
                }
                // A subquery per outer row mostly aggregates few rows.
                Item::Reduce(reduce) if self.is_uncorrelated(&reduce.input) => self.aggregate_before_joins(reduce),
                Item::TopK(top_k) => self.push_down_top_k(top_k),
                Item::MaxOneRow(input) if is_block_unique(self.schema, &input, &VariableSet::new()) => input,
                item => item.into(),
            });
        }
        while let Some(index) = find_null_rejected_item(&result) {
            let Item::Left { input, .. } = result.items.remove(index) else { unreachable!("only a Left is found") };
            result.items.splice(index..index, input.items);
            result.predicates.extend(input.predicates);
        }
        derive_view_equalities(&mut result, self.variables);
        result
    }

    fn is_uncorrelated(&self, block: &Block) -> bool {
        block.list_free_variables().iter().all(|variable| variable.get_index() < self.variables.parameter_count)
    }

    /// Returns a block with one row of `aggregates` if `input` has a row, and no row otherwise.
    ///
    /// The columns that `input` equates with outer columns become a group key, and the equalities move outside. Join
    /// ordering can then look up one group per outer row, or start from the groups and look up the outer rows.
    fn group_by_correlation(&mut self, mut input: Block, mut aggregates: Vec<Aggregate>) -> Block {
        let outputs = input.list_outputs();
        let mut group_key = VariableSet::new();
        let equalities: Vec<Scalar> = (input.predicates)
            .extract_if(.., |predicate| {
                let correlation =
                    predicate.as_lookup(&outputs).filter(|(_, value)| !self.variables.is_view_constant(value));
                correlation.inspect(|(column, _)| _ = group_key.insert(*column)).is_some()
            })
            .collect();
        if !group_key.is_empty() {
            let reduce = Reduce { input, group_key: Vec::from_iter(group_key), aggregates };
            let mut block = self.push_down_aggregates(&reduce).unwrap_or_else(|| {
                // The test for a row stops at the first one, which a grouping below it would prevent.
                if reduce.aggregates.is_empty() {
                    Item::Reduce(reduce).into()
                } else {
                    self.aggregate_before_joins(reduce)
                }
            });
            block.predicates.extend(equalities);
            return block;
        }
        if aggregates.is_empty() && is_block_unique(self.schema, &input, &VariableSet::new()) {
            return input;
        }
        let input = if aggregates.is_empty() { input.take_one_row() } else { input };
        let row_count = self.variables.create_variable("count", DataType::BigInt);
        aggregates.push(scalar::build_row_count(row_count, None));
        let items = vec![Item::Reduce(Reduce { input, group_key: Vec::new(), aggregates })];
        Block { items, predicates: vec![scalar::build_is_positive(row_count)] }
    }

    /// Splits a grouped join into the items whose rows correspond one to one with the groups, and the rest, which is
    /// aggregated per such row. Without a rest and without aggregates, the grouping disappears.
    fn push_down_aggregates(&mut self, reduce: &Reduce) -> Option<Block> {
        let (mut groups, mut rest) = self.split_by_group_key(reduce)?;
        let mut aggregates = reduce.aggregates.clone();
        // These sort keys are constant within a group, and the rest may be joined before the items that define them.
        let group_outputs = groups.list_outputs();
        for aggregate in &mut aggregates {
            aggregate.order.retain(|key| !group_outputs.contains(&key.column));
        }
        if !rest.predicates.is_empty() || !rest.items.iter().all(Item::is_never_empty) {
            groups.append(self.group_by_correlation(rest, aggregates));
        } else if !aggregates.is_empty() {
            remove_ignored_null_row(&mut rest, &aggregates);
            groups.items.push(Item::Reduce(Reduce { input: rest, group_key: Vec::new(), aggregates }));
        }
        Some(groups)
    }

    fn split_by_group_key(&self, reduce: &Reduce) -> Option<(Block, Block)> {
        let group_key: VariableSet = reduce.group_key.iter().copied().collect();
        let closure = compute_closure(self.schema, &reduce.input, &group_key);
        let (mut groups, mut rest) = (Block::default(), Block::default());
        for (item, is_determined) in reduce.input.items.iter().zip(closure.is_item_determined) {
            if is_determined { &mut groups } else { &mut rest }.items.push(item.clone());
        }
        let rest_outputs = rest.list_outputs();
        (groups.predicates, rest.predicates) = (reduce.input.predicates.iter().cloned())
            .partition(|predicate| predicate.list_variables().is_disjoint(&rest_outputs));
        // Join ordering could aggregate the rest before the groups have excluded the rows on which it fails.
        let is_error_possible = !rest.items.iter().all(Item::is_never_empty)
            && reduce.aggregates.iter().flat_map(Aggregate::list_scalars).any(Scalar::can_fail);
        let is_valid = !is_error_possible
            && group_key.is_disjoint(&rest_outputs)
            && groups.items.iter().any(|item| !matches!(item, Item::Map(..)))
            && is_block_unique(self.schema, &groups, &group_key);
        is_valid.then_some((groups, rest))
    }

    /// Moves the items that have exactly one row, and that the window does not depend on, above it.
    fn push_down_top_k(&self, mut top_k: TopK) -> Block {
        let mut items = self.take_extending_items(&mut top_k.input, top_k.order.iter().map(|key| key.column).collect());
        items.insert(0, Item::TopK(top_k));
        Block { items, predicates: Vec::new() }
    }

    /// Removes the items that have exactly one row, and on which neither `required` nor the rest of `block` depends.
    pub(super) fn take_extending_items(&self, block: &mut Block, mut required: VariableSet) -> Vec<Item> {
        let mut moved_items = Vec::new();
        required.extend(block.predicates.iter().flat_map(Scalar::list_variables));
        // An item precedes the items that read its columns.
        for index in (0..block.items.len()).rev() {
            let item = &block.items[index];
            if item.is_never_empty()
                && item.list_outputs().is_disjoint(&required)
                && is_item_unique(self.schema, item, &VariableSet::new())
            {
                moved_items.push(block.items.remove(index));
            } else {
                required.extend(item.list_free_variables());
            }
        }
        moved_items.reverse();
        moved_items
    }
}

/// Finds an outer join whose row of NULLs a predicate excludes.
fn find_null_rejected_item(block: &Block) -> Option<usize> {
    block.items.iter().position(|item| {
        matches!(item, Item::Left { gate: None, .. }) && {
            let outputs = item.list_outputs();
            block.predicates.iter().any(|predicate| predicate.is_null_rejecting(&outputs))
        }
    })
}

/// Replaces a sole outer join by its input if no aggregate can observe its row of NULLs. Returns whether it did.
pub(super) fn remove_ignored_null_row(block: &mut Block, aggregates: &[Aggregate]) -> bool {
    let [Item::Left { input, gate: None }, maps @ ..] = block.items.as_mut_slice() else { return false };
    let outputs = input.list_outputs();
    let is_ignored = |aggregate: &Aggregate| {
        aggregate.filter.as_ref().is_some_and(|filter| filter.is_null_rejecting(&outputs))
            || scalar::is_null_input_ignored(aggregate)
                && aggregate.argument.as_ref().is_some_and(|argument| argument.is_null_propagating(&outputs))
    };
    let is_removable = maps.iter().all(|item| matches!(item, Item::Map(..))) && aggregates.iter().all(is_ignored);
    if is_removable {
        let mut input = std::mem::take(input);
        input.items.extend(block.items.drain(1..));
        *block = input;
    }
    is_removable
}
