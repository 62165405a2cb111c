//! What the equalities of scans imply about their rows.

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

impl Node {
    /// Returns variables that are equal in all rows of one instance, including its bindings.
    pub fn list_fixed_variables(&self, can_fail: &impl Fn(&Scalar) -> bool) -> Vec<Variable> {
        let mut variables = self.bindings.clone();
        self.add_fixed_variables(can_fail, &mut variables);
        variables
    }

    fn add_fixed_variables(&self, can_fail: &impl Fn(&Scalar) -> bool, variables: &mut Vec<Variable>) {
        match &self.operator {
            Operator::Scan(scan) => {
                for (index, value) in scan.list_equalities() {
                    if !can_fail(&value) && value.list_variables().iter().all(|it| variables.contains(it)) {
                        variables.extend(scan.columns.iter().find(|column| column.0 == index).map(|column| column.1));
                    }
                }
            }
            Operator::Join { kind: JoinKind::Left, left, .. } => left.add_fixed_variables(can_fail, variables),
            _ => self.list_inputs().into_iter().for_each(|input| input.add_fixed_variables(can_fail, variables)),
        }
    }
}
