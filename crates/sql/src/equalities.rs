//! What the equalities of scans imply about their rows.

use std::collections::BTreeMap;

use livejoin_data::DataType;

use crate::plan::{JoinKind, Node, Operator, Scalar, Scan, Variable};
use crate::scalar::{self, ScalarExt};

impl Scan {
    /// Returns the column indexes that every row equates with an expression over bindings.
    pub(crate) fn list_equalities(&self) -> Vec<(usize, Scalar)> {
        let outputs = self.columns.iter().map(|(_, variable)| *variable).collect();
        let mut equalities = self.key.clone();
        for conjunct in self.filter.iter().cloned().flat_map(scalar::split_conjunction) {
            if let Some((column, value)) = conjunct.as_lookup(&outputs) {
                let indexes = self.columns.iter().filter(|(_, variable)| *variable == column);
                equalities.extend(indexes.map(|(index, _)| (*index, value.clone())));
            }
        }
        equalities
    }

    /// Returns a key that finds the possible matches if a value of `self.key` fails. It has no literal, and may be empty.
    pub fn list_infallible_key(&self, can_fail: &impl Fn(&Scalar) -> bool) -> Vec<(usize, Scalar)> {
        let mut key = self.list_equalities();
        key.retain(|(_, value)| !can_fail(value) && !value.list_variables().is_empty());
        key.sort_by_key(|(index, _)| *index);
        key.dedup_by_key(|(index, _)| *index);
        key
    }
}

/// Variables that are equal in all rows of an instance, each with its value as an expression over the bindings.
type FixedValues = BTreeMap<Variable, Scalar>;

impl Node {
    /// Returns variables that are equal in all rows of one instance, including its bindings.
    pub fn list_fixed_variables(&self, can_fail: &impl Fn(&Scalar) -> bool) -> Vec<Variable> {
        let build_entry = |&variable| (variable, Scalar::new_column(variable, DataType::Unknown));
        let mut values: FixedValues = self.bindings.iter().map(build_entry).collect();
        self.add_fixed_values(can_fail, &mut values);
        values.into_keys().collect()
    }

    fn add_fixed_values(&self, can_fail: &impl Fn(&Scalar) -> bool, values: &mut FixedValues) {
        if let Operator::Join { kind: JoinKind::Left, left, .. } = &self.operator {
            return left.add_fixed_values(can_fail, values);
        }
        self.list_inputs().into_iter().for_each(|input| input.add_fixed_values(can_fail, values));
        let mut add_equality = |variable: Variable, value: &Scalar| {
            if !can_fail(value) && value.list_variables().iter().all(|it| values.contains_key(it)) {
                let mut value = value.clone();
                value.substitute_variables(&|it| values.get(&it).cloned());
                values.entry(variable).or_insert(value);
            }
        };
        match &self.operator {
            Operator::Scan(scan) => {
                for (index, value) in scan.list_equalities() {
                    scan.columns.iter().filter(|it| it.0 == index).for_each(|it| add_equality(it.1, &value));
                }
            }
            Operator::Filter { input, predicate } => {
                let columns = input.columns.iter().copied().collect();
                for conjunct in scalar::split_conjunction(predicate.clone()) {
                    if let Some((column, value)) = conjunct.as_lookup(&columns) {
                        add_equality(column, value);
                    }
                }
            }
            Operator::Map { columns, .. } => columns.iter().for_each(|(column, value)| add_equality(*column, value)),
            Operator::UnionAll { branches, outputs } => {
                for (index, &output) in outputs.iter().enumerate() {
                    let mut branch_values = branches.iter().map(|(_, columns)| values.get(&columns[index]));
                    let first_value = branch_values.next().flatten();
                    let common_value = first_value.filter(|_| branch_values.all(|it| it == first_value)).cloned();
                    values.extend(common_value.map(|value| (output, value)));
                }
            }
            Operator::Recursion(recursion) => {
                for column in recursion.columns.iter().filter(|column| column.step == column.previous) {
                    values.extend(values.get(&column.base).cloned().map(|value| (column.output, value)));
                }
            }
            _ => {}
        }
    }
}
