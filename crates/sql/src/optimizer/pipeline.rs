//! A plan as its leftmost node and the filters, maps and joins above it.

use super::lower::{build_join, build_node};
use crate::plan::{JoinKind, Node, Operator, Scalar, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

pub(super) struct Pipeline {
    /// Never a filter, map or join.
    pub source: Node,
    /// In the order of execution.
    pub steps: Vec<Step>,
}

pub(super) enum Step {
    Filter(Scalar),
    Map(Vec<(Variable, Scalar)>),
    Join(JoinKind, Node),
}

impl Step {
    pub fn can_drop_rows(&self) -> bool {
        match self {
            Self::Filter(_) => true,
            Self::Map(_) => false,
            Self::Join(kind, right) => *kind == JoinKind::Inner && !right.is_never_empty(),
        }
    }

    pub fn can_multiply_rows(&self) -> bool {
        matches!(self, Self::Join(_, right) if !right.has_at_most_one_row)
    }
}

impl From<Node> for Pipeline {
    fn from(mut node: Node) -> Self {
        let mut steps = Vec::new();
        loop {
            let (step, input) = match node.operator {
                Operator::Filter { input, predicate } => (Step::Filter(predicate), input),
                Operator::Map { input, columns } => (Step::Map(columns), input),
                Operator::Join { kind, left, right } => (Step::Join(kind, *right), left),
                _ => break,
            };
            steps.push(step);
            node = *input;
        }
        steps.reverse();
        Self { source: node, steps }
    }
}

impl Pipeline {
    /// Appends `steps`. A filter directly above a scan becomes part of it, where it can bound the read.
    pub fn extend(&mut self, steps: impl IntoIterator<Item = Step>) {
        for step in steps {
            match (step, &mut self.source.operator) {
                (Step::Filter(predicate), Operator::Scan(scan)) if self.steps.is_empty() => {
                    scan.filter = scalar::join_predicates(scan.filter.take().into_iter().chain([predicate]).collect());
                }
                (step, _) => self.steps.push(step),
            }
        }
    }

    /// Returns the columns of the source and of joins, and the bindings, from which `variable` is computed.
    pub fn list_origins(&self, variable: Variable) -> VariableSet {
        let mut origins = VariableSet::from([variable]);
        for step in self.steps.iter().rev() {
            let Step::Map(columns) = step else { continue };
            for (column, expression) in columns {
                if origins.remove(column) {
                    origins.extend(expression.list_variables());
                }
            }
        }
        origins
    }

    /// Returns the columns of the source and of all steps.
    pub fn list_columns(&self) -> VariableSet {
        let mut columns = self.list_joined_columns(0);
        columns.extend(&self.source.columns);
        for step in &self.steps {
            if let Step::Map(definitions) = step {
                columns.extend(definitions.iter().map(|(column, _)| column));
            }
        }
        columns
    }

    /// Returns the columns that the joins from step `start` on add.
    pub fn list_joined_columns(&self, start: usize) -> VariableSet {
        let list_columns =
            |step: &Step| if let Step::Join(_, right) = step { right.columns.clone() } else { Vec::new() };
        self.steps[start..].iter().flat_map(list_columns).collect()
    }

    /// Builds a tree whose columns and bindings the prune pass fills in.
    pub fn into_node(self) -> Node {
        self.steps.into_iter().fold(self.source, |node, step| {
            let has_at_most_one_row = node.has_at_most_one_row;
            let operator = match step {
                Step::Filter(predicate) => Operator::Filter { input: Box::new(node), predicate },
                Step::Map(columns) => Operator::Map { input: Box::new(node), columns },
                Step::Join(kind, right) => return build_join(kind, node, right),
            };
            build_node(operator, has_at_most_one_row)
        })
    }
}
