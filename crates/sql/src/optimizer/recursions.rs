//! Lowers and prunes `WITH RECURSIVE`.

use super::lower::{Lowering, build_node, is_key_condition, rename_for_branch};
use super::prune::{prune_node, take_node};
use crate::plan::{Node, Operator, Recursion, RecursionColumn, Scalar, Variable};
use crate::recursion::get_previous_columns;
use crate::relation::{Block, VariableSet};

/// Returns the outputs that every step copies from the previous row, and the columns of the base that supply them.
pub(super) fn list_inherited_columns(recursion: &Recursion<Block>) -> (Vec<Variable>, Vec<Variable>) {
    let columns = recursion.columns.iter().filter(|column| column.step == column.previous);
    columns.map(|column| (column.output, column.base)).unzip()
}

impl Lowering<'_> {
    /// Takes the predicates on inherited columns out of `predicates`, and applies them to the base.
    pub(super) fn lower_recursion(
        &mut self,
        recursion: Recursion<Block>,
        outputs: &VariableSet,
        predicates: &mut Vec<Scalar>,
    ) -> Node {
        let (inherited_outputs, base_columns) = list_inherited_columns(&recursion);
        let inherited = inherited_outputs.iter().copied().collect();
        let is_pushed = |predicate: &mut Scalar| is_key_condition(predicate, outputs, &inherited, self.variables);
        let pushed: Vec<Scalar> = predicates.extract_if(.., is_pushed).collect();
        let Recursion { name, mut base, step, columns, depth, is_distinct } = recursion;
        base.predicates.extend(rename_for_branch(&pushed, &inherited_outputs, &base_columns, self.variables));
        let (base, step) = (self.lower_block(base), self.lower_block(step));
        build_node(Operator::Recursion(Box::new(Recursion { name, base, step, columns, depth, is_distinct })), false)
    }
}

/// Keeps the columns that are `required`, that decide which rows exist, or from which a step computes one of these.
pub(super) fn prune_recursion(recursion: &mut Recursion, required: &VariableSet) {
    let deciding = close_columns(recursion, VariableSet::new());
    let required_columns = recursion.columns.iter().filter(|column| required.contains(&column.output));
    let kept = close_columns(recursion, required_columns.map(|it| it.previous).chain(deciding.clone()).collect());
    recursion.columns.retain(|column| kept.contains(&column.previous));
    recursion.columns.iter_mut().for_each(|column| column.is_deciding = deciding.contains(&column.previous));
    let list_variables = |select: fn(&RecursionColumn) -> Variable| recursion.columns.iter().map(select).collect();
    let (base_columns, step_columns) = (list_variables(|column| column.base), list_variables(|column| column.step));
    recursion.base = prune_node(take_node(&mut recursion.base), &base_columns);
    recursion.step = prune_node(take_node(&mut recursion.step), &step_columns);
}

/// Extends `columns`, which are `previous` variables, until a step can yield its rows with them from them alone.
fn close_columns(recursion: &Recursion, mut columns: VariableSet) -> VariableSet {
    loop {
        let selected = recursion.columns.iter().filter(|column| columns.contains(&column.previous));
        let step = prune_node(recursion.step.clone(), &selected.map(|column| column.step).collect());
        let column_count = columns.len();
        columns.extend(get_previous_columns(&step));
        if columns.len() == column_count {
            return columns;
        }
    }
}
