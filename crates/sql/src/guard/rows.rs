//! Recognizes guards whose condition does not decide whether they return a row.

use livejoin_data::{AggregateFunction, Comparison, DataType, Function};

use crate::plan::{JoinKind, Node, Operator, Plan, Scalar, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// Returns true only if `plan` has a row for all data, given a positive `LIMIT` and an `OFFSET` of 0 where a client sets them.
pub(super) fn always_has_row(plan: &Plan) -> bool {
    RowFacts::default().analyze_node(&plan.root)
}

/// Returns the index of a parameter or claim that has no effect on whether `plan` has a row.
pub(super) fn find_untested_parameter(plan: &Plan) -> Option<usize> {
    let mut variables = VariableSet::new();
    add_tested_variables(&plan.root, &mut variables);
    plan.parameters.iter().position(|parameter| !variables.contains(parameter))
}

/// Adds every variable that may decide whether `node` has a row, or that the columns among `variables` may depend on.
fn add_tested_variables(node: &Node, variables: &mut VariableSet) {
    let has_tested_column = |node: &Node, variables: &VariableSet| node.columns.iter().any(|it| variables.contains(it));
    match &node.operator {
        Operator::Filter { input, predicate } => {
            variables.extend(predicate.list_variables());
            add_tested_variables(input, variables);
        }
        Operator::Map { input, columns } => {
            for (column, value) in columns {
                if variables.contains(column) {
                    variables.extend(value.list_variables());
                }
            }
            add_tested_variables(input, variables);
        }
        Operator::Join { kind, left, right } => {
            if *kind == JoinKind::Inner || has_tested_column(right, variables) {
                add_tested_variables(right, variables);
            }
            add_tested_variables(left, variables);
        }
        Operator::Reduce { input, group_key, aggregates }
            if aggregates.iter().all(|aggregate| !variables.contains(&aggregate.output)) =>
        {
            if !group_key.is_empty() {
                add_tested_variables(input, variables);
            }
        }
        Operator::TopK { input, limit, offset: None, .. } if !has_tested_column(node, variables) => {
            variables.extend(limit.iter().flat_map(Scalar::list_variables));
            add_tested_variables(input, variables);
        }
        Operator::UnionAll { branches, .. } if !has_tested_column(node, variables) => {
            branches.iter().for_each(|(branch, _)| add_tested_variables(branch, variables));
        }
        _ => variables.extend(&node.bindings),
    }
}

/// What holds in every row of the analyzed nodes.
#[derive(Clone, Default)]
struct RowFacts {
    true_predicates: Vec<Scalar>,
    /// Results of `count`, and those among them that are positive.
    counts: VariableSet,
    positive_counts: VariableSet,
    /// Computed columns that are not NULL.
    non_null_columns: VariableSet,
}

impl RowFacts {
    /// Adds the facts about the rows of `node`. Returns true only if it always has a row.
    fn analyze_node(&mut self, node: &Node) -> bool {
        match &node.operator {
            Operator::SingleRow | Operator::TimeWindow { .. } => true,
            Operator::Elements { .. } | Operator::Unnest(_) | Operator::PreviousRows { .. } => false,
            Operator::Scan(scan) => {
                for (index, column) in &scan.columns {
                    if scan.key.iter().any(|(key_index, value)| key_index == index && self.is_true(value)) {
                        self.add_true_column(*column);
                    }
                }
                scan.filter.iter().for_each(|filter| self.add_predicate(filter));
                false
            }
            Operator::Filter { input, predicate } => {
                let has_row = self.analyze_node(input) && self.is_true(predicate);
                self.add_predicate(predicate);
                has_row
            }
            Operator::Map { input, columns } => {
                let has_row = self.analyze_node(input);
                for (column, value) in columns {
                    if self.is_true(value) {
                        self.add_true_column(*column);
                    }
                    if self.is_non_null(value) {
                        self.non_null_columns.insert(*column);
                    }
                }
                has_row
            }
            Operator::Join { kind, left, right } => {
                let has_left_row = self.analyze_node(left);
                // No expression reads a subquery whose gate is false.
                if let Some(subquery) = as_gated_subquery(right).filter(|_| *kind == JoinKind::Left) {
                    let mut facts = self.clone();
                    if facts.analyze_node(subquery) {
                        *self = facts;
                    }
                }
                (*kind == JoinKind::Left || self.analyze_node(right)) && has_left_row
            }
            Operator::Reduce { input, group_key, aggregates } => {
                // Without a group key, a row exists even if the input's conditions on outer columns are false.
                let has_input_row =
                    if group_key.is_empty() { self.clone().analyze_node(input) } else { self.analyze_node(input) };
                for count in aggregates.iter().filter(|aggregate| aggregate.function == AggregateFunction::Count) {
                    self.counts.insert(count.output);
                    if has_input_row && count.list_scalars().next().is_none() {
                        self.positive_counts.insert(count.output);
                    }
                }
                has_input_row || group_key.is_empty()
            }
            Operator::TopK { input, limit, offset, .. } => {
                let [limit, offset] = [limit, offset].map(|bound| bound.as_ref().and_then(Scalar::as_integer_literal));
                self.analyze_node(input) && limit != Some(0) && offset.unwrap_or(0) == 0
            }
            Operator::UnionAll { branches, outputs } => self.analyze_union(branches, outputs),
            Operator::Recursion(recursion) => self.analyze_node(&recursion.base),
            Operator::CompareTime { input, .. } | Operator::MaxOneRow { input } | Operator::Window { input, .. } => {
                self.analyze_node(input)
            }
        }
    }

    fn analyze_union(&mut self, branches: &[(Node, Vec<Variable>)], outputs: &[Variable]) -> bool {
        let mut true_indexes = Vec::from_iter(0..outputs.len());
        let mut has_row = false;
        for (branch, columns) in branches {
            let mut facts = self.clone();
            has_row |= facts.analyze_node(branch);
            true_indexes.retain(|&index| facts.is_column_true(columns[index]));
        }
        true_indexes.into_iter().for_each(|index| self.add_true_column(outputs[index]));
        has_row
    }

    fn add_predicate(&mut self, predicate: &Scalar) {
        let predicate = strip_comparison_with_true(predicate);
        match predicate.as_call() {
            Some((Function::And, operands)) => operands.iter().for_each(|operand| self.add_predicate(operand)),
            _ => self.true_predicates.push(predicate.clone()),
        }
    }

    fn add_true_column(&mut self, column: Variable) {
        self.true_predicates.push(Scalar::new_column(column, DataType::Boolean));
    }

    fn is_column_true(&self, column: Variable) -> bool {
        self.is_true(&Scalar::new_column(column, DataType::Boolean))
    }

    fn is_true(&self, predicate: &Scalar) -> bool {
        let predicate = strip_comparison_with_true(predicate);
        self.true_predicates.contains(predicate)
            || match predicate.as_call() {
                Some((Function::And, operands)) => operands.iter().all(|it| self.is_true(it)),
                Some((Function::Or, operands)) => operands.iter().any(|operand| self.is_true(operand)),
                Some((Function::Not, [operand])) => {
                    matches!(operand.as_call(), Some((Function::IsNull, [value])) if self.is_non_null(value))
                }
                Some((Function::Compare(comparison), [left, right])) => {
                    self.is_lower_bound(left, *comparison, right)
                        || self.is_lower_bound(right, comparison.swap_operands(), left)
                }
                _ => *predicate == Scalar::new_boolean(true),
            }
    }

    /// Returns whether `count comparison bound` holds because a count has a minimum.
    fn is_lower_bound(&self, count: &Scalar, comparison: Comparison, bound: &Scalar) -> bool {
        let count = count.as_variable().filter(|variable| self.counts.contains(variable));
        count.zip(bound.as_integer_literal()).is_some_and(|(count, bound)| {
            let minimum = i64::from(self.positive_counts.contains(&count));
            match comparison {
                Comparison::GreaterOrEqual => minimum >= bound,
                Comparison::Greater | Comparison::NotEqual => minimum > bound,
                _ => false,
            }
        })
    }

    fn is_non_null(&self, value: &Scalar) -> bool {
        match (value.as_variable(), value.as_call()) {
            (Some(variable), _) => self.counts.contains(&variable) || self.non_null_columns.contains(&variable),
            (_, Some((Function::Compare(_) | Function::Not, operands))) => {
                operands.iter().all(|it| self.is_non_null(it))
            }
            _ => value.as_literal().is_some_and(|datum| !datum.is_null()),
        }
    }
}

fn as_gated_subquery(node: &Node) -> Option<&Node> {
    let Operator::Join { kind: JoinKind::Inner, left, right } = &node.operator else { return None };
    matches!(&left.operator, Operator::Filter { input, .. } if input.operator == Operator::SingleRow).then_some(right)
}

/// Removes `= true` and `IS TRUE`.
fn strip_comparison_with_true(predicate: &Scalar) -> &Scalar {
    let predicate = scalar::strip_is_true(predicate);
    let operands = match predicate.as_call() {
        Some((Function::Compare(Comparison::Equal), operands)) => operands,
        Some((Function::Not, [operand])) if let Some((Function::IsDistinctFrom, operands)) = operand.as_call() => {
            operands
        }
        _ => return predicate,
    };
    if operands[1] == Scalar::new_boolean(true) { &operands[0] } else { predicate }
}
