//! `FULL JOIN`, as the union of a left join and of the right rows without a match.

use livejoin_data::{DataType, Datum};

use super::Binder;
use crate::block_copy::{copy_block, is_repeatable};
use crate::error::{Result, bail};
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item};

impl Binder<'_> {
    /// Returns a block that defines the outputs of `left` and `right`. `condition` has the predicates of `ON`, and their subqueries.
    pub(super) fn build_full_join(&mut self, left: Block, right: Block, condition: Block) -> Result<Block> {
        let left_outputs = left.list_outputs();
        let outputs = Vec::from_iter(&left_outputs | &right.list_outputs());
        self.non_null_variables.retain(|variable| !outputs.contains(variable));
        let operands = [left, right, condition];
        if !operands.iter().all(is_repeatable) {
            bail!(
                self.location,
                "FULL JOIN is not supported with LIMIT, a window function, a recursion or a scalar SQL function with FROM \
                 in its inputs, their views and policies, or its condition; use LEFT JOIN, and UNION ALL with NOT EXISTS"
            );
        }
        // Each further join of a chain doubles the plan.
        (0..operands.iter().map(count_sources).sum()).try_for_each(|_: usize| self.count_relation(self.location))?;

        let ([mut matched, mut right, condition], matched_columns) = self.copy_operands(&operands, &outputs);
        right.append(condition);
        matched.items.push(Item::Left { input: right, gate: None });

        let ([mut left, mut unmatched, condition], mut unmatched_columns) = self.copy_operands(&operands, &outputs);
        left.append(condition);
        let has_match = self.variables.create_variable("has_match", DataType::Boolean);
        left.items.push(Item::Map(has_match, Scalar::new_boolean(true)));
        unmatched.items.push(Item::Left { input: left, gate: None });
        unmatched.add_predicate(Scalar::new_is_null(self.variables.build_reference(has_match)));
        for (output, column) in outputs.iter().zip(&mut unmatched_columns).filter(|it| left_outputs.contains(it.0)) {
            *column = self.variables.copy_variable(*output);
            let null = Scalar::new_literal(Datum::Null, self.variables.get_info(*output).data_type.clone());
            unmatched.items.push(Item::Map(*column, null));
        }
        Ok(Item::UnionAll { branches: vec![(matched, matched_columns), (unmatched, unmatched_columns)], outputs }
            .into())
    }

    /// Returns `operands` and their `outputs` with new variables.
    fn copy_operands(&mut self, operands: &[Block; 3], outputs: &[Variable]) -> ([Block; 3], Vec<Variable>) {
        let container = Block { items: operands.clone().map(Item::Semi).into(), predicates: Vec::new() };
        let (mut copy, renaming) = copy_block(&container, &mut self.variables);
        let domain_columns = Vec::from_iter(self.domain_arrays.columns.iter().map(|it| renaming.get_copy(*it)));
        self.domain_arrays.columns.extend(domain_columns);
        let operands = std::array::from_fn(|index| std::mem::take(copy.items[index].list_inputs_mut().remove(0)));
        (operands, outputs.iter().map(|output| renaming.get_copy(*output)).collect())
    }
}

/// Counts the blocks and table references in `block`.
fn count_sources(block: &Block) -> usize {
    let table_count = block.items.iter().filter(|item| matches!(item, Item::Table(_))).count();
    table_count.max(1) + block.items.iter().flat_map(Item::list_inputs).map(count_sources).sum::<usize>()
}
