//! Proves which scans read only the view's partition.
//!
//! The proof is relative to one expression over parameters, the partition value. A variable is *pinned* if each of its
//! values is NULL or equals the partition value. A scan that equates a column with a pinned variable or the partition
//! value defines a pinned variable. Outer joins preserve the property, because they only add NULL. A scan whose
//! partition column is pinned is confined: no row equals NULL, and every other match lies in the view's partition.

use livejoin_data::Schema;

use crate::plan::{Node, Operator, Scalar, Scan};
use crate::relation::{VariableSet, Variables};
use crate::scalar::{self, ScalarExt};

/// Marks the confined scans for the partition value that confines the most, and returns that value.
pub(super) fn confine_scans(root: &mut Node, schema: &Schema, variables: &Variables) -> Option<Scalar> {
    let mut candidates: Vec<Scalar> = Vec::new();
    for (_, value) in root.list_scans().into_iter().flat_map(list_equalities) {
        if variables.is_view_constant(&value) && !candidates.contains(&value) {
            candidates.push(value);
        }
    }
    let mut mark_scans = |partition_value: &Scalar| {
        let mut analysis = Analysis { schema, partition_value, pinned: VariableSet::new(), confined_scan_count: 0 };
        analysis.visit_node(root);
        analysis.confined_scan_count
    };
    let best = candidates.into_iter().rev().max_by_key(&mut mark_scans)?;
    (mark_scans(&best) > 0).then_some(best)
}

/// Returns the column indexes that every row of `scan` equates with an expression over bindings.
fn list_equalities(scan: &Scan) -> Vec<(usize, Scalar)> {
    let outputs = scan.columns.iter().map(|(_, variable)| *variable).collect();
    let mut equalities = scan.key.clone();
    for conjunct in scan.filter.iter().cloned().flat_map(scalar::split_conjunction) {
        if let Some((column, value)) = conjunct.as_lookup(&outputs) {
            let indexes = scan.columns.iter().filter(|(_, variable)| *variable == column);
            equalities.extend(indexes.map(|(index, _)| (*index, value.clone())));
        }
    }
    equalities
}

struct Analysis<'a> {
    schema: &'a Schema,
    partition_value: &'a Scalar,
    pinned: VariableSet,
    confined_scan_count: usize,
}

impl Analysis<'_> {
    fn is_pinned(&self, expression: &Scalar) -> bool {
        expression == self.partition_value
            || expression.as_variable().is_some_and(|variable| self.pinned.contains(&variable))
    }

    fn visit_node(&mut self, node: &mut Node) {
        match &mut node.operator {
            Operator::Scan(scan) => self.visit_scan(scan),
            Operator::SingleRow | Operator::Elements { .. } => {}
            Operator::Map { input, columns } => {
                self.visit_node(input);
                for (variable, expression) in columns {
                    if self.is_pinned(expression) {
                        self.pinned.insert(*variable);
                    }
                }
            }
            Operator::Filter { input, .. }
            | Operator::Reduce { input, .. }
            | Operator::TopK { input, .. }
            | Operator::MaxOneRow { input } => self.visit_node(input),
            Operator::Join { left, right, .. } => {
                self.visit_node(left);
                self.visit_node(right);
            }
            Operator::UnionAll { branches, outputs } => {
                branches.iter_mut().for_each(|(branch, _)| self.visit_node(branch));
                for (index, output) in outputs.iter().enumerate() {
                    if branches.iter().all(|(_, columns)| self.pinned.contains(&columns[index])) {
                        self.pinned.insert(*output);
                    }
                }
            }
        }
    }

    fn visit_scan(&mut self, scan: &mut Scan) {
        let pinned_equalities = list_equalities(scan).into_iter().filter(|(_, value)| self.is_pinned(value));
        let pinned_indexes: Vec<usize> = pinned_equalities.map(|(index, _)| index).collect();
        let pinned_columns = scan.columns.iter().filter(|(index, _)| pinned_indexes.contains(index));
        self.pinned.extend(pinned_columns.map(|(_, variable)| *variable));
        let partition_column = self.schema.get_table(scan.table).and_then(|table| table.partition_column);
        scan.is_confined = partition_column.is_some_and(|index| pinned_indexes.contains(&index));
        self.confined_scan_count += usize::from(scan.is_confined);
    }
}
