//! Compiles `WITH RECURSIVE` to the steps of its base, the steps of its recursive term, and the operator that both feed.

use livejoin_data::{DataType, Datum};
use livejoin_sql::plan::{self, Node, RecursionColumn, Variable};

use super::compiler::{Compiler, Relation, Scope};
use crate::operator::project::Project;
use crate::operator::recursion::{Recursion, RecursionDefinition};
use crate::tuple::{Location, Scalar};

fn locate_column(index: usize) -> Location {
    Location { source: 0, column: index as u32 }
}

impl<'a> Compiler<'a> {
    pub(super) fn compile_recursion(
        &mut self,
        node: &Node,
        recursion: &'a plan::Recursion,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let plan::Recursion { name, base, step, columns, depth, is_distinct } = recursion;
        let mut relation = self.create_relation(scope);
        relation.replace_sources(columns.iter().map(|column| column.output).chain([*depth]), false);

        let base = self.compile_input(base, scope, true);
        relation.has_dependent_rows = base.has_dependent_rows;
        let has_undecided_base = !base.row_errors.is_empty();
        let zeros = [0, 0].map(|value| Scalar::new_literal(Datum::Integer(value), DataType::BigInt));
        relation.producers.extend(self.project_term(base, columns.iter().map(|it| it.base), zeros, 0).producers);

        // The leftmost node is `PreviousRows`, which adds no step. So the next step is the one that consumes them.
        let feedback_consumer = self.program.steps.len();
        let step = self.compile_input(step, scope, true);
        relation.has_dependent_rows |= step.has_dependent_rows;
        let row_error = locate_column(columns.len() + 2);
        // The first row error of `step` is that of the previous row.
        if !is_distinct || has_undecided_base || step.row_errors.0.len() > 1 {
            relation.row_errors.0.push(row_error);
        }
        for column in columns {
            if [column.base, column.step].iter().any(|it| self.fallible_variables.contains(it)) {
                self.fallible_variables.insert(column.output);
                self.fallible_previous_columns.insert(column.previous);
            }
        }
        let read_columns = recursion.get_read_columns();
        let copies =
            [1, 2].map(|offset| Scalar::new_column(locate_column(read_columns.len() + offset), DataType::BigInt));
        let mut step = self.project_term(step, columns.iter().map(|it| it.step), copies, 1);
        step.replace_sources(columns.iter().map(|column| column.output), false);
        step.row_errors = relation.row_errors.clone();
        // A counter or a path would keep undecided rows from repeating, and a failed condition does not end them.
        let is_computed = |column: &&RecursionColumn| {
            column.step != column.previous
                && read_columns.contains(&column.previous)
                && self.fallible_variables.contains(&column.step)
        };
        let computed_columns: Vec<_> = columns.iter().filter(is_computed).map(|column| column.output).collect();
        relation.producers.extend(self.spread_errors(step, &computed_columns, &[]).producers);

        let locate_output = |column: &RecursionColumn| relation.locate(column.output);
        let find_column = |previous: &Variable| columns.iter().find(|column| column.previous == *previous);
        let definition = RecursionDefinition {
            name: name.as_str().into(),
            read_columns: read_columns
                .iter()
                .map(|it| locate_output(find_column(it).expect("it is kept")))
                .chain([row_error])
                .collect(),
            deciding_columns: columns
                .iter()
                .filter(|column| column.is_deciding)
                .map(locate_output)
                .chain([row_error])
                .collect(),
            output_columns: node.columns.iter().map(|&column| relation.locate(column)).chain([row_error]).collect(),
            depth: locate_column(columns.len()),
            checkpoint: locate_column(columns.len() + 1),
        };
        let relation = self.add_operator(relation, Recursion::new(definition, *is_distinct));
        self.program.steps.last_mut().expect("the operator has a step").feedback_consumer = Some(feedback_consumer);
        relation
    }

    pub(super) fn compile_previous_rows(&self, node: &Node, scope: Scope<'a>) -> Relation<'a> {
        let mut relation = self.create_relation(scope);
        relation.replace_sources(node.columns.iter().copied(), false);
        relation.row_errors.0.push(locate_column(node.columns.len()));
        relation
    }

    /// Gives the rows of `term` the layout of the operator's input. `bookkeeping` is their depth and their checkpoint.
    fn project_term(
        &mut self,
        term: Relation<'a>,
        columns: impl Iterator<Item = Variable>,
        bookkeeping: [Scalar; 2],
        branch_number: u64,
    ) -> Relation<'a> {
        let values = columns.map(|column| Scalar::new_column(term.locate(column), self.plan.get_type(column).clone()));
        let columns = values.chain(bookkeeping).chain([term.row_errors.build_error()]).collect();
        let project = Project { columns, union_branch: Some(branch_number) };
        self.add_operator(term, project)
    }
}
