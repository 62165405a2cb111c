//! Turns a limited window with partitions into a list of the partitions, joined with one window per partition.
//!
//! Each of those windows reads a page. That pays only if an index can select the rows of one partition, and if doing so
//! uses all keys that the query has; otherwise every partition would read the whole input, or more.

use livejoin_data::{DataType, Datum};

use super::lower::{is_key, is_pushable};
use super::rewrite::Rewriter;
use super::uniqueness::{compute_closure, is_block_unique};
use super::windows::Enclosure;
use crate::block_copy::copy_block;
use crate::plan::{Scalar, Variable, Window};
use crate::relation::{Block, Item, Reduce, TableReference, VariableSet};
use crate::scalar::{self, ScalarExt};

/// If the partition columns' types have at most this many combinations of values, a view opens a page for each instead
/// of reading its key to find those that occur.
const ENUMERATED_PARTITION_COUNT_MAX: usize = 32;

impl Rewriter<'_> {
    /// Returns a block with a row per partition, or with more rows. `input` and `window` then refer to its columns, and
    /// are those of one partition.
    pub(super) fn split_partitions(
        &mut self,
        input: &mut Block,
        window: &mut Window,
        enclosure: &Enclosure<'_>,
    ) -> Option<Block> {
        if window.partition.is_empty() {
            return None;
        }
        let partitions = match self.find_partitioned_table(input, &window.partition).cloned() {
            Some(reference) => self.list_partition_values(input, reference, &window.partition, enclosure),
            None => self.take_parent_items(input, window)?,
        };
        window.partition.clear();
        Some(partitions)
    }

    /// Returns the table that has all columns of `partition`, if a join can start with its rows of one partition, and
    /// each of them has at most one row of `input`.
    pub(super) fn find_partitioned_table<'b>(
        &self,
        input: &'b Block,
        partition: &[Variable],
    ) -> Option<&'b TableReference> {
        let partition: VariableSet = partition.iter().copied().collect();
        let (index, reference) = input.items.iter().enumerate().find_map(|(index, item)| match item {
            Item::Table(reference) if partition.is_subset(&reference.list_outputs()) => Some((index, reference)),
            _ => None,
        })?;
        let columns = reference.list_outputs();
        // A scan has one union or one array of keys, and the match of NULL may need that union.
        let is_competing_key = |predicate: &Scalar| {
            predicate.as_lookup(&columns).is_none()
                && is_key(predicate, &columns)
                && !(&predicate.list_variables() & &columns).is_subset(&partition)
        };
        let is_valid = partition.iter().filter(|column| self.is_nullable(input, **column)).count() <= 1
            && !input.predicates.iter().any(is_competing_key)
            && has_all_keys(input, |other| other == index)
            && is_block_unique(self.schema, input, &columns);
        is_valid.then_some(reference)
    }

    /// Returns false only if no row of `block` has NULL in `column`.
    pub(super) fn is_nullable(&self, block: &Block, column: Variable) -> bool {
        let is_declared_not_null = |item: &Item| {
            matches!(item, Item::Table(reference) if reference.list_outputs().contains(&column)
                && !reference.get_table(self.schema).columns[reference.get_column_index(column)].is_nullable)
        };
        !block.items.iter().any(is_declared_not_null) && !is_null_rejected(&block.predicates, column)
    }

    /// Returns the condition that `column` is in the partition `value`, in a form that an index can serve.
    pub(super) fn build_partition_match(&self, column: Variable, value: Variable, is_nullable: bool) -> Scalar {
        let [column, value] = [column, value].map(|variable| self.variables.build_reference(variable));
        let equality = scalar::build_equality(&column, &value);
        if !is_nullable {
            return equality;
        }
        Scalar::new_or(vec![equality, Scalar::new_and(vec![Scalar::new_is_null(value), Scalar::new_is_null(column)])])
    }

    /// Returns a block with at least the values that `partition` has in `reference`, and restricts `input` to one.
    fn list_partition_values(
        &mut self,
        input: &mut Block,
        reference: TableReference,
        partition: &[Variable],
        enclosure: &Enclosure<'_>,
    ) -> Block {
        let is_nullable =
            |column: Variable| self.is_nullable(input, column) && !is_null_rejected(enclosure.predicates, column);
        let nullable_columns: VariableSet = partition.iter().copied().filter(|column| is_nullable(*column)).collect();
        let (mut block, values) = self
            .enumerate_values(partition, &nullable_columns)
            .unwrap_or_else(|| self.group_table(input, reference, partition));
        for (&column, value) in partition.iter().zip(values) {
            let is_nullable = nullable_columns.contains(&column);
            let condition = self.build_partition_match(column, value, is_nullable);
            // Through this equality, a join on `column` selects the partitions.
            let is_joined = enclosure.predicates.iter().any(|it| it.list_variables().contains(&column));
            block.predicates.extend((is_joined && !is_nullable).then(|| condition.clone()));
            input.predicates.insert(0, condition);
        }
        block
    }

    /// Returns a block with all values of the types of `partition`, and its columns, unless they are too many.
    fn enumerate_values(
        &mut self,
        partition: &[Variable],
        nullable_columns: &VariableSet,
    ) -> Option<(Block, Vec<Variable>)> {
        let list_literals = |column: &Variable| {
            let data_type = &self.variables.get_info(*column).data_type;
            let mut values: Vec<Datum<'_>> = match data_type {
                DataType::Boolean => vec![false.into(), true.into()],
                DataType::Enum(enum_type) if !enum_type.labels.is_empty() => {
                    enum_type.labels.iter().map(|label| label.as_str().into()).collect()
                }
                _ => return None,
            };
            values.extend(nullable_columns.contains(column).then_some(Datum::Null));
            Some(values.into_iter().map(|value| Scalar::new_literal(value, data_type.clone())).collect())
        };
        let literals: Vec<Vec<Scalar>> = partition.iter().map(list_literals).collect::<Option<_>>()?;
        if literals.iter().map(Vec::len).fold(1, usize::saturating_mul) > ENUMERATED_PARTITION_COUNT_MAX {
            return None;
        }
        let (mut block, mut values) = (Block::default(), Vec::new());
        for (&column, literals) in partition.iter().zip(literals) {
            let build_branch = |literal| {
                let variable = self.variables.copy_variable(column);
                (Item::Map(variable, literal).into(), vec![variable])
            };
            let branches = literals.into_iter().map(build_branch).collect();
            let value = *values.push_mut(self.variables.copy_variable(column));
            block.items.push(Item::UnionAll { branches, outputs: vec![value] });
        }
        Some((block, values))
    }

    /// Returns a block that groups a copy of `reference` by `partition`, and its columns. It stores no rows.
    fn group_table(
        &mut self,
        input: &Block,
        reference: TableReference,
        partition: &[Variable],
    ) -> (Block, Vec<Variable>) {
        let (outputs, columns) = (input.list_outputs(), reference.list_outputs());
        let predicates = input.predicates.iter().filter(|it| is_pushable(it, &outputs, &columns)).cloned().collect();
        let (copy, renaming) = copy_block(&Block { items: vec![Item::Table(reference)], predicates }, self.variables);
        let values: Vec<Variable> = partition.iter().map(|column| renaming.get_copy(*column)).collect();
        (Item::Reduce(Reduce { input: copy, group_key: values.clone(), aggregates: Vec::new() }).into(), values)
    }

    /// Takes the items whose rows correspond one to one with the partitions out of `input`, such as the issues in a join
    /// of issues and comments that is partitioned by `comments.issue_id`.
    fn take_parent_items(&self, input: &mut Block, window: &mut Window) -> Option<Block> {
        let partition: VariableSet = window.partition.iter().copied().collect();
        let is_parent = compute_closure(self.schema, input, &partition).is_item_determined;
        let (mut parents, mut children) = (Block::default(), Block::default());
        for (item, is_parent) in input.items.iter().zip(&is_parent) {
            if *is_parent { &mut parents } else { &mut children }.items.push(item.clone());
        }
        let (parent_outputs, child_outputs) = (parents.list_outputs(), children.list_outputs());
        let is_valid = parents.items.iter().any(|item| matches!(item, Item::Table(_)))
            && children.items.iter().any(|item| !matches!(item, Item::Map(..)))
            && has_all_keys(input, |index| is_parent[index])
            && partition.is_subset(&compute_closure(self.schema, input, &parent_outputs).fixed)
            && window.calls.iter().flat_map(|call| call.function.list_operands()).all(|it| child_outputs.contains(&it));
        if !is_valid {
            return None;
        }
        for predicate in std::mem::take(&mut input.predicates) {
            let is_child_predicate = !predicate.list_variables().is_disjoint(&child_outputs);
            if is_child_predicate { &mut children } else { &mut parents }.predicates.push(predicate);
        }
        window.order.retain(|key| child_outputs.contains(&key.column));
        *input = children;
        Some(parents)
    }
}

fn is_null_rejected(predicates: &[Scalar], column: Variable) -> bool {
    predicates.iter().any(|predicate| predicate.is_null_rejecting(&[column].into()))
}

/// Returns whether the items of `block` that `is_selected` accepts by index are looked up by every parameter and outer
/// column that can select the rows of another item. A join then loses nothing by starting with them.
fn has_all_keys(block: &Block, is_selected: impl Fn(usize) -> bool) -> bool {
    let outputs = block.list_outputs();
    let (mut selected_keys, mut other_keys) = (VariableSet::new(), VariableSet::new());
    for (index, item) in block.items.iter().enumerate().filter(|(_, item)| !item.is_never_empty()) {
        let columns = item.list_outputs();
        let is_own_key = |it: &&Scalar| is_key(it, &columns) && (&it.list_variables() & &outputs).is_subset(&columns);
        let mut keys = item.list_free_variables();
        keys.extend(block.predicates.iter().filter(is_own_key).flat_map(Scalar::list_variables));
        if is_selected(index) { &mut selected_keys } else { &mut other_keys }.extend(&keys - &outputs);
    }
    other_keys.is_subset(&selected_keys)
}
