//! Finds the conditions that keep only those rows of an array parameter's elements which match a claim.
//!
//! Another tenant's element has no row after such a condition, so no aggregate of the remaining rows can test it.

use livejoin_data::Function;

use crate::plan::{JoinKind, Node, Operator, Plan, Scalar, Scan, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// The default has no claims, and finds no restriction.
#[derive(Default)]
pub(crate) struct ClaimRestrictions {
    /// The array, its elements, and the columns of the rows that they select.
    element_variables: VariableSet,
    /// The claims, and the columns of the rows that they select by equality.
    claim_variables: VariableSet,
}

impl ClaimRestrictions {
    pub fn new(plan: &Plan, array: Variable, claims: &VariableSet) -> Self {
        let mut restrictions = Self { element_variables: [array].into(), claim_variables: claims.clone() };
        restrictions.add_columns(&plan.root);
        restrictions
    }

    fn add_columns(&mut self, node: &Node) {
        node.list_inputs().into_iter().for_each(|input| self.add_columns(input));
        match &node.operator {
            Operator::Elements { array, output } if self.reads_element(array) => {
                self.element_variables.insert(*output);
            }
            Operator::Elements { array, output } if self.reads_claim(array) => {
                self.claim_variables.insert(*output);
            }
            Operator::Scan(scan) => {
                let (reads_element, reads_claim) = (self.is_selected_by_element(scan), self.is_selected_by_claim(scan));
                let columns = scan.columns.iter().map(|(_, column)| *column);
                self.element_variables.extend(columns.clone().filter(|_| reads_element));
                self.claim_variables.extend(columns.filter(|_| reads_claim));
            }
            _ => {}
        }
    }

    /// Returns whether a restriction decides which rows `node` has or aggregates.
    pub fn is_node_restricted(&self, node: &Node) -> bool {
        match &node.operator {
            Operator::Scan(scan) => self.is_selected_by_element(scan) && self.is_selected_by_claim(scan),
            Operator::Filter { predicate, .. } if self.is_restriction(predicate) => true,
            Operator::Join { kind, left, right } => {
                let is_extension = |side: &Node| side.is_never_empty() && !node.is_never_empty();
                !is_extension(left) && self.is_node_restricted(left)
                    || *kind == JoinKind::Inner && !is_extension(right) && self.is_node_restricted(right)
            }
            _ => node.list_inputs().into_iter().any(|input| self.is_node_restricted(input)),
        }
    }

    pub fn is_restriction(&self, predicate: &Scalar) -> bool {
        list_equalities(predicate).into_iter().any(|it| self.reads_element(it) && self.reads_claim(it))
    }

    fn is_selected_by_element(&self, scan: &Scan) -> bool {
        let reads_column = |it: &Scalar| scan.columns.iter().any(|(_, column)| it.list_variables().contains(column));
        let mut conjuncts = scan.filter.iter().cloned().flat_map(Scalar::into_conjuncts);
        scan.key.iter().any(|(_, value)| self.reads_element(value))
            || conjuncts.any(|conjunct| self.reads_element(&conjunct) && reads_column(&conjunct))
    }

    fn is_selected_by_claim(&self, scan: &Scan) -> bool {
        let keys = scan.key.iter().map(|(_, value)| value);
        keys.chain(scan.filter.iter().flat_map(list_equalities)).any(|operand| self.reads_claim(operand))
    }

    fn reads_element(&self, scalar: &Scalar) -> bool {
        !scalar.list_variables().is_disjoint(&self.element_variables)
    }

    fn reads_claim(&self, scalar: &Scalar) -> bool {
        !scalar.list_variables().is_disjoint(&self.claim_variables)
    }
}

/// Returns the conjuncts `a = b` and `a = ANY(b)` of `predicate`.
fn list_equalities(predicate: &Scalar) -> Vec<&Scalar> {
    let predicate = scalar::strip_is_true(predicate);
    match predicate.as_call() {
        Some((Function::And, operands)) => operands.iter().flat_map(list_equalities).collect(),
        _ if predicate.as_equality().or(predicate.as_array_membership()).is_some() => vec![predicate],
        _ => Vec::new(),
    }
}
