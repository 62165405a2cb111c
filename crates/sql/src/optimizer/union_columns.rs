//! Moves the fallible columns of a `UNION ALL` above a condition that cannot enter its branches.
//!
//! Such a condition has a subquery on the union's columns, so it follows the union. The branches then pass on the operands
//! of each fallible column, and only the rows that satisfy the condition evaluate it.

use livejoin_data::{Datum, Function};

use super::conditions::inline_computed_columns;
use super::rewrite::Rewriter;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::ScalarExt;

type Branch = (Block, Vec<Variable>);

impl Rewriter<'_> {
    pub(super) fn defer_union_columns(&mut self, block: &mut Block) {
        for index in (0..block.items.len()).rev() {
            if !matches!(block.items[index], Item::UnionAll { .. }) {
                continue;
            }
            let tested_columns = list_tested_columns(block);
            let union_columns = block.items[index].list_outputs();
            let has_later_condition = block.items[index + 1..].iter().any(|item| {
                !matches!(item, Item::Map(..))
                    && (!item.is_never_empty() || !item.list_outputs().is_disjoint(&tested_columns))
                    && !item.list_free_variables().is_disjoint(&union_columns)
            });
            if has_later_condition && let Item::UnionAll { branches, outputs } = &mut block.items[index] {
                let columns = (0..outputs.len()).filter(|&column| !tested_columns.contains(&outputs[column]));
                let maps =
                    Vec::from_iter(columns).into_iter().filter_map(|it| self.defer_column(branches, outputs, it));
                let maps = Vec::from_iter(maps);
                block.items.splice(index + 1..index + 1, maps);
            }
        }
    }

    /// Returns the item that defines the output at `index` after the union, if it can fail in a branch.
    fn defer_column(&mut self, branches: &mut [Branch], outputs: &mut Vec<Variable>, index: usize) -> Option<Item> {
        let output = outputs[index];
        let data_type = self.variables.get_info(output).data_type.clone();
        let mut arguments = Vec::new();
        for branch_index in 0..branches.len() {
            let (branch, columns) = &branches[branch_index];
            let mut value = inline_computed_columns(&branch.items, self.variables.build_reference(columns[index]));
            if !self.variables.can_fail_on_rows(&value) {
                continue;
            }
            for operand in &value.list_variables() & &branch.list_outputs() {
                let copy = self.add_column(branches, outputs, branch_index, self.variables.build_reference(operand));
                value.substitute_variables(&|variable| (variable == operand).then(|| copy.clone()));
            }
            arguments.extend([self.add_column(branches, outputs, branch_index, Scalar::new_boolean(true)), value]);
            let (branch, columns) = &mut branches[branch_index];
            columns[index] = self.define_column(branch, Scalar::new_literal(Datum::Null, data_type.clone()));
        }
        if arguments.is_empty() {
            return None;
        }
        outputs[index] = self.variables.copy_variable(output);
        arguments.push(self.variables.build_reference(outputs[index]));
        Some(Item::Map(output, Scalar::new_call(Function::Case, arguments, data_type)))
    }

    /// Adds an output that is `value` in one branch and NULL in the others, and returns a reference to it.
    fn add_column(
        &mut self,
        branches: &mut [Branch],
        outputs: &mut Vec<Variable>,
        branch_index: usize,
        value: Scalar,
    ) -> Scalar {
        let data_type = value.data_type.clone();
        let null = Scalar::new_literal(Datum::Null, data_type.clone());
        for (index, (branch, columns)) in branches.iter_mut().enumerate() {
            columns.push(self.define_column(branch, if index == branch_index { value.clone() } else { null.clone() }));
        }
        let output = *outputs.push_mut(self.variables.create_variable("operand", data_type));
        self.variables.build_reference(output)
    }

    fn define_column(&mut self, branch: &mut Block, value: Scalar) -> Variable {
        let column = self.variables.create_variable("operand", value.data_type.clone());
        branch.items.push(Item::Map(column, value));
        column
    }
}

/// Returns the variables that decide which rows `block` has.
fn list_tested_columns(block: &Block) -> VariableSet {
    let mut columns: VariableSet = block.predicates.iter().flat_map(Scalar::list_variables).collect();
    for item in block.items.iter().rev() {
        if !item.is_never_empty() || !item.list_outputs().is_disjoint(&columns) {
            columns.extend(item.list_free_variables());
        }
    }
    columns
}
