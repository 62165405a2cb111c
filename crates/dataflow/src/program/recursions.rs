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

        let base = self.compile_node(base, scope);
        let zeros = [0, 0].map(|value| Scalar::new_literal(Datum::Integer(value), DataType::BigInt));
        relation.producers.extend(self.project_term(base, columns.iter().map(|it| it.base), zeros, 0).producers);

        // The leftmost node is `PreviousRows`, which adds no step. So the next step is the one that consumes them.
        let feedback_consumer = self.program.steps.len();
        let step = self.compile_node(step, scope);
        let read_columns = recursion.get_read_columns();
        let copies =
            [0, 1].map(|offset| Scalar::new_column(locate_column(read_columns.len() + offset), DataType::BigInt));
        relation.producers.extend(self.project_term(step, columns.iter().map(|it| it.step), copies, 1).producers);

        let locate_output = |column: &RecursionColumn| relation.locate(column.output);
        let find_column = |previous: &Variable| columns.iter().find(|column| column.previous == *previous);
        let definition = RecursionDefinition {
            name: name.as_str().into(),
            read_columns: read_columns.iter().map(|it| locate_output(find_column(it).expect("it is kept"))).collect(),
            deciding_columns: columns.iter().filter(|column| column.is_deciding).map(locate_output).collect(),
            output_columns: node.columns.iter().map(|&column| relation.locate(column)).collect(),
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
        let project = Project { columns: values.chain(bookkeeping).collect(), union_branch: Some(branch_number) };
        self.add_operator(term, project)
    }
}
